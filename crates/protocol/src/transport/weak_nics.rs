//! A host finds out which of its own NICs are slow or down, and says so in every packet.
//!
//! Left to themselves, its peers would each find that out with a frame of their own. Those frames would clog a slow NIC
//! for much of a step, and two hosts whose dead NICs leave them no common rail would wait for a timeout.
//!
//! - A **slow** NIC has a fraction of its best sister's capacity. Only a few invited peers send frames to it, so its queue
//!   stays short. More are invited as it carries more, or else it could never show that it has recovered.
//! - A **silent** NIC hears nothing, while peers that owe it an answer are heard on other rails. It gets no frames. TCP
//!   would notice its return only at the next retransmission, so its host keeps dialling on it.
//!
//! A few lost packets look the same at first. So a NIC that is in doubt pings some idle peers, and any prompt ack clears it.

use std::cmp::Reverse;
use std::time::Duration;

use super::lane::Lane;
use super::peer::{Dial, Path, Peer};
use super::relay::DEAD_AFTER;
use super::{Command, FrameSource, QueuedMessage, Transport};
use crate::wire::{Rails, WeakNics};
use crate::{AgentId, Rail, Time, tuning};

/// A lane lags if it takes this many times as long as its peer's other lanes. So many of them put a NIC in doubt.
const LAG: f32 = 3.0;
const WITNESSES: usize = 3;
/// Round trips for which a NIC must be in doubt before that counts.
const DOUBT_RTTS: f32 = 1.5;
/// A slow NIC hears something at least once in the time that a healthy one needs for this many frames. The second
/// figure is for one that has been heard while in doubt, and so is known to be slow and not dead.
const QUIET_FRAMES: [u32; 2] = [12, 48];
/// Round trips without an answer on the only rail that is left to a peer, after which relays take over.
const LAST_RAIL_RTTS: u32 = 4;
/// The least and the most time between two dials on a silent NIC. In between it is this fraction of the silence so far.
const DIAL_GAPS: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(1)];
const DIAL_GAP_DIVISOR: u32 = 32;
/// A NIC that no longer seems slow has so many estimates to prove that in both directions. At four a round trip, they
/// outlast the start of a step, when little comes in. After that, one direction is taken to have had nothing to carry.
const PROOF_ESTIMATES: u32 = 256;

/// What a host knows of its own NICs.
pub(super) struct NicWatch {
    weak: WeakNics,
    nics: Vec<Signs>,
    /// The peers that may send frames to the slow NICs, and when that list may next change.
    invited: Vec<AgentId>,
    next_invitation: Time,
}

#[derive(Clone, Copy, Default)]
struct Signs {
    heard: Time,
    /// When it last came into doubt, and whether it has had no prompt ack since.
    doubted: Time,
    is_in_doubt: bool,
    /// When it last dialled while silent, and how often it has.
    dialled: Time,
    dials: usize,
    recovery: Recovery,
    /// While it is slow, how many of the invited peers may send to it.
    guests: usize,
}

/// A NIC that is slow only inward sends at full speed while its queue is short, and so seems to have recovered. All peers
/// would then flood it. So it counts as slow until it has been fast in each direction.
#[derive(Clone, Copy, Default)]
struct Recovery {
    was_fast: [bool; 2],
    estimates_left: u32,
}

impl Recovery {
    /// Whether the NIC is slow, given whether its capacity says so, and whether it is now fast inward and outward.
    fn judge(&mut self, seems_slow: bool, is_fast: [bool; 2]) -> bool {
        if seems_slow {
            *self = Recovery { was_fast: [false; 2], estimates_left: PROOF_ESTIMATES };
            return true;
        }
        self.was_fast = [0, 1].map(|way| self.was_fast[way] || is_fast[way]);
        self.estimates_left = self.estimates_left.saturating_sub(1);
        self.estimates_left > 0 && self.was_fast != [true; 2]
    }
}

impl NicWatch {
    pub fn new(now: Time, rails: usize) -> NicWatch {
        let nics = vec![Signs { heard: now, ..Signs::default() }; rails];
        NicWatch { weak: WeakNics::default(), nics, invited: Vec::new(), next_invitation: now }
    }

    pub fn weak(&self) -> WeakNics {
        self.weak
    }

    pub fn invites(&self, agent: AgentId) -> bool {
        self.invited.iter().take(tuning::SLOW_NIC_FRAMES).any(|&guest| guest == agent)
    }

    /// What a peer is told. The first few guests are invited to all slow NICs. To a NIC that has room for more, the next
    /// ones are invited by not hearing that it is slow.
    pub fn weak_for(&self, agent: AgentId) -> WeakNics {
        let mut further = self.invited.iter().enumerate().skip(tuning::SLOW_NIC_FRAMES);
        let Some((place, _)) = further.find(|it| *it.1 == agent) else { return self.weak };
        let slow = self.weak.slow.iter().filter(|&rail| self.nics[rail].guests <= place).collect();
        WeakNics { slow, ..self.weak }
    }

    pub fn handle_ack(&mut self, rail: Rail, rtt: Duration, usual: Duration) {
        let nic = &mut self.nics[rail];
        nic.is_in_doubt = nic.is_in_doubt && rtt > usual.mul_f32(tuning::LATE);
    }

    /// Fills the list of invited peers with those that have the most `queued` for this host. A peer whose invitation ends
    /// may still have a frame on its way, so only one is replaced at a time.
    fn invite(&mut self, mut queued: Vec<(u64, AgentId)>) {
        queued.sort_unstable();
        let (guests, mut others): (Vec<_>, Vec<_>) =
            queued.into_iter().partition(|&(_, agent)| self.invited.contains(&agent));
        let is_outbid = guests.first().zip(others.last()).is_some_and(|(it, by)| 2 * it.0 < by.0);
        others.reverse();
        let next = guests.into_iter().skip(is_outbid.into()).chain(others);
        let most = self.nics.iter().map(|it| it.guests).fold(tuning::SLOW_NIC_FRAMES, usize::max);
        self.invited = next.take(most).map(|(_, agent)| agent).collect();
    }
}

impl<V: Clone> Transport<V> {
    /// Whether frames take far longer on this rail than on the others, for a reason that lies at this host.
    pub(super) fn is_lagging(
        &mut self,
        now: Time,
        rail: Rail,
        source: &impl FrameSource<V>,
    ) -> bool {
        let round_trip = self.round_trip();
        let (mut late, mut timely) = (0, 0);
        for peer in self.at_work.iter().map(|agent| &self.peers[agent]) {
            let Some(lane) = peer.lanes.iter().find(|lane| lane.rail == rail) else { continue };
            if !lane.is_fresh(now, round_trip) {
                continue;
            }
            let sisters = peer
                .lanes
                .iter()
                .filter(|it| it.rail != rail && it.is_measured() && !peer.is_silent(it.rail));
            let Some(best) = sisters.map(|it| it.delay(now)).min() else { continue };
            if lane.network_delay(now) > best.max(round_trip).max(lane.far_nic.usual).mul_f32(LAG) {
                late += usize::from(!peer.weak_there.contains(rail));
            } else {
                timely += usize::from(now <= lane.measured + round_trip);
            }
        }
        late >= WITNESSES && late > 2 * timely && self.doubt(now, rail, source)
    }

    /// Updates the lists of weak NICs, and acts on them.
    pub(super) fn watch_nics(&mut self, now: Time, source: &impl FrameSource<V>) {
        let mut weak = self.watch.weak;
        let best = self.nics.iter().map(|nic| nic.capacity()).fold(0.0, f32::max);
        let busiest = self.nics.iter().map(|nic| nic.recent_rates()[0]).fold(0.0, f32::max);
        for rail in 0..self.nics.len() {
            let nic = &mut self.nics[rail];
            let was_slow = weak.slow.contains(rail);
            let bar = tuning::SLOW_NIC[usize::from(was_slow)];
            let seems_slow = nic.line > 0.0 && nic.capacity() < bar * best;
            let is_fast = nic.recent_rates().map(|rate| rate > tuning::SLOW_NIC[0] * best);
            let signs = &mut self.watch.nics[rail];
            let is_slow = signs.recovery.judge(seems_slow, is_fast);
            let [inward, _] = nic.frames_while_slow(self.estimates.round_trip());
            signs.guests = if is_slow { inward as usize } else { 0 };
            weak.slow.set(rail, is_slow);
            nic.demand_inward_proof(is_slow && busiest > tuning::SLOW_NIC[1] * best);
            if weak.silent.contains(rail) {
                self.dial_silent(now, rail);
            } else if nic.line > 0.0 {
                weak.silent.set(rail, self.is_silent(now, rail, source));
            }
        }
        self.set_weak(now, weak);
        if weak.slow.is_empty() {
            self.watch.invited.truncate(tuning::SLOW_NIC_FRAMES);
        } else if now >= self.watch.next_invitation {
            self.watch.next_invitation = now + self.round_trip();
            let queued =
                |peer: &Peer<V>| Some((source.heard_load(peer.host?).queued, peer.addr.id));
            self.watch.invite(self.peers.values().filter_map(queued).collect());
        }
    }

    /// A packet or a new lane has arrived on a rail.
    pub(super) fn hear_nic(&mut self, now: Time, rail: Rail, is_new_lane: bool) {
        self.watch.nics[rail].heard = now;
        let mut weak = self.watch.weak;
        if !weak.silent.contains(rail) {
            return;
        }
        weak.silent.set(rail, false);
        self.watch.nics[rail].recovery = Recovery::default();
        // At a NIC that is only very slow, a handshake would have waited behind packets.
        if is_new_lane {
            weak.slow.set(rail, false);
            self.nics[rail].restore();
            for peer in self.peers.values_mut().filter(|peer| peer.proven.contains(&rail)) {
                peer.dials[rail] = Dial::Due(now);
            }
        }
        self.set_weak(now, weak);
    }

    /// Replaces the lanes to `agent` that are still in TCP's back-off, though their NIC is back.
    pub(super) fn renew_lanes(&mut self, now: Time, agent: AgentId) {
        let Some(peer) = self.peers.get_mut(&agent) else { return };
        let overdue = 2 * self.estimates.round_trip();
        for index in 0..peer.lanes.len() {
            let rail = peer.lanes[index].rail;
            if peer.is_silent(rail) {
                peer.lanes[index].handle_outage(now);
            } else if !peer.is_slow(rail) && peer.lanes[index].take_stranded(now, overdue) {
                self.commands.push_back(Command::Dial(peer.addr.clone(), rail));
            }
        }
    }

    fn is_silent(&mut self, now: Time, rail: Rail, source: &impl FrameSource<V>) -> bool {
        let (Signs { heard, doubted, is_in_doubt, .. }, nic) =
            (self.watch.nics[rail], &self.nics[rail]);
        let frame_time = Duration::try_from_secs_f32(nic.frame_bytes as f32 / nic.line);
        let frame_time =
            frame_time.unwrap_or_default().clamp(self.estimates.rates.noise(), DEAD_AFTER);
        let frames = QUIET_FRAMES[usize::from(is_in_doubt && heard > doubted)];
        let quiet = self.round_trip().mul_f32(tuning::LATE).max(frames * frame_time);
        let is_overdue = |lane: &Lane<V>| lane.rail != rail || lane.oldest_age(now) > quiet / 2;
        let owes = |peer: &&Peer<V>| {
            peer.heard > heard + quiet / 4
                && peer.proven.contains(&rail)
                && !peer.weak_there.silent.contains(rail)
                && peer.lanes.iter().all(is_overdue)
        };
        now > heard + quiet / 2
            && self.peers.values().filter(owes).count() > 1
            && self.doubt(now, rail, source)
            && now > heard + quiet
    }

    /// Puts a NIC in doubt, and says whether it has had time enough to clear itself.
    fn doubt(&mut self, now: Time, rail: Rail, source: &impl FrameSource<V>) -> bool {
        let (round_trip, nic) = (self.estimates.round_trip(), &mut self.watch.nics[rail]);
        if nic.is_in_doubt {
            return now > nic.doubted + round_trip.mul_f32(DOUBT_RTTS);
        }
        if now > nic.doubted + round_trip.mul_f32(tuning::LATE) {
            (nic.is_in_doubt, nic.doubted) = (true, now);
            let is_idle = |lane: &Lane<V>| lane.rail == rail && lane.in_flight.is_empty();
            let sound = self.peers.values().filter(|it| !it.is_silent(rail) && !it.is_slow(rail));
            let mut idle = Vec::from_iter(sound.filter_map(|peer| {
                Some((Reverse(peer.heard), peer.addr.id, peer.lanes.iter().position(is_idle)?))
            }));
            idle.sort_unstable();
            for (_, agent, lane) in idle.into_iter().take(WITNESSES) {
                self.dirty.insert(agent);
                self.transmit(now, agent, lane, Some(QueuedMessage::tail_probe()), source);
            }
        }
        false
    }

    /// Dials the peers in turn. A lane that opens replaces the old one.
    fn dial_silent(&mut self, now: Time, rail: Rail) {
        let (nic, [least, most]) = (&mut self.watch.nics[rail], DIAL_GAPS);
        let gap = ((now - nic.heard) / DIAL_GAP_DIVISOR).clamp(least, most);
        if now < nic.dialled.max(nic.heard + least) + gap {
            return;
        }
        (nic.dialled, nic.dials) = (now, nic.dials + 1);
        let answers = |it: &&Peer<V>| it.kept && it.path == Path::Good && it.proven.contains(&rail);
        let peers = Vec::from_iter(self.peers.values().filter(answers));
        if let Some(turn) = nic.dials.checked_rem(peers.len()) {
            self.commands.push_back(Command::Dial(peers[turn].addr.clone(), rail));
        }
    }

    fn set_weak(&mut self, now: Time, weak: WeakNics) {
        if std::mem::replace(&mut self.watch.weak, weak) == weak {
            return;
        }
        tracing::debug!(?weak, "the weak NICs have changed");
        for (id, peer) in &mut self.peers {
            peer.weak_here = weak;
            self.dirty.insert(*id);
            // An ack carries the news.
            if let Some(lane) = peer.quickest(now, |_| true) {
                peer.lanes[lane].ack_due = Some(now);
            }
        }
    }
}

impl<V> Peer<V> {
    /// Whether the NIC at either end of this rail is silent.
    pub(super) fn is_silent(&self, rail: Rail) -> bool {
        self.weak_here.silent.contains(rail) || self.weak_there.silent.contains(rail)
    }

    /// Whether the NIC at either end is slow.
    pub(super) fn is_slow(&self, rail: Rail) -> bool {
        self.weak_here.slow.contains(rail) || self.weak_there.slow.contains(rail)
    }

    /// Whether a lane may carry frames. One to a slow NIC needs an invitation, unless there is no better way.
    pub(super) fn admits_frames(&self, now: Time, lane: &Lane<V>, round_trip: Duration) -> bool {
        let is_better = |other: &Lane<V>| {
            let stalled = lane.delay(now).max(round_trip.mul_f32(tuning::STALLED_RTTS));
            !self.is_silent(other.rail) && !self.is_slow(other.rail) && other.delay(now) < stalled
        };
        let is_welcome = self.is_invited || !self.weak_there.slow.contains(lane.rail);
        !self.is_silent(lane.rail) && (is_welcome || !self.lanes.iter().any(is_better))
    }

    /// This host's weak NICs, by the peer's numbers for the rails that lead to them.
    pub(super) fn weak_as_seen_there(&self, weak: WeakNics) -> WeakNics {
        let far = |rails: Rails| rails.iter().filter_map(|rail| self.far_rails[rail]).collect();
        WeakNics { slow: far(weak.slow), silent: far(weak.silent) }
    }

    /// When to give the path up, if silent NICs leave it at most one rail. A host whose NIC on that rail is down too has
    /// no way to say so.
    pub(super) fn deadline_of_last_rail(&self, round_trip: Duration) -> Option<Time> {
        let has_silence = !self.weak_here.silent.is_empty() || !self.weak_there.silent.is_empty();
        if !has_silence || self.lanes.is_empty() || matches!(self.path, Path::Dead(_)) {
            return None;
        }
        let left = || self.lanes.iter().filter(|lane| !self.is_silent(lane.rail));
        let Some(last) = left().next() else { return Some(Time::ZERO) };
        let sent = left().filter_map(|lane| Some(lane.in_flight.front()?.sent)).min()?;
        let patience = LAST_RAIL_RTTS * round_trip.max(last.rtt);
        let due = sent.max(self.heard) + patience.max(2 * tuning::MIN_PROBE_TIMEOUT);
        left().all(|lane| lane.rail == last.rail).then_some(due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nic_has_recovered_once_it_has_been_fast_both_ways_or_long_one_way() {
        let mut recovery = Recovery::default();
        let mut slow_for = |(seems_slow, is_fast, count)| {
            (0..count).filter(|_| recovery.judge(seems_slow, is_fast)).count()
        };
        let (slow, inward, outward) = ((true, [false; 2], 9), [true, false], [false, true]);
        let spells = [slow, (false, outward, 9), (false, inward, 9), slow, (false, outward, 999)];
        assert_eq!(spells.map(&mut slow_for), [9, 9, 0, 9, 255]);
    }

    #[test]
    fn only_the_slow_nic_that_carries_more_gets_more_guests() {
        let mut watch = NicWatch::new(Time::ZERO, 3);
        watch.weak.slow = Rails::from_iter([0, 1]);
        (watch.nics[0].guests, watch.nics[1].guests) = (5, 7);
        watch.invite((0..9).map(|agent| (9 - agent, AgentId(agent))).collect());
        let may_use = |rail, agent| watch.invites(agent) || !watch.weak_for(agent).contains(rail);
        let guests = |rail| (0..9).filter(|&it| may_use(rail, AgentId(it))).count();
        assert_eq!([0, 1, 2].map(guests), [5, 7, 9]);
    }

    #[test]
    fn invitations_follow_the_backlogs_one_at_a_time() {
        let mut watch = NicWatch::new(Time::ZERO, 2);
        let mut invited = |queued: [u64; 8]| {
            watch.invite(queued.into_iter().zip((0..).map(AgentId)).collect());
            Vec::from_iter((0..8).filter(|&it| watch.invites(AgentId(it))))
        };
        assert_eq!(invited([9, 8, 7, 6, 5, 4, 3, 2]), [0, 1, 2, 3, 4]);
        assert_eq!(invited([9, 8, 7, 6, 5, 9, 9, 9]), [0, 1, 2, 3, 4]);
        assert_eq!(invited([0, 1, 7, 6, 5, 8, 9, 8]), [1, 2, 3, 4, 6]);
    }
}
