//! One order of frames for the whole host: whenever a NIC has room, it takes the most pressing frame of any peer.
//!
//! A result needs a leaf from every host, so a stream that runs ahead of the others only takes bandwidth from those that
//! everyone is waiting for. With one order, each peer gets the rate that its share of the slices calls for. Frames for
//! other peers fill in only while that peer's lanes are full.

use super::outlet::Outlet;
use super::relay::DEAD_AFTER;
use super::{FrameSource, Transport, window};
use crate::wire::Rails;
use crate::{AgentId, Time, tuning};

/// A frame's place in the order. The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    pub urgency: Urgency,
    /// How far into its group's open steps it lies, in bytes.
    pub place: u64,
    /// Each host begins with another peer, so that they don't all send to the same one at once.
    pub rotation: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// The receiver must pass it on.
    Onward,
    /// One of this host's last leaves, which have the most hops ahead of them. Or any frame for a much slower host.
    LastLeaf,
    #[default]
    Usual,
}

/// A peer that has a frame waiting.
#[derive(Clone, Copy)]
struct Waiter {
    agent: AgentId,
    turn: Turn,
    /// Those on which its lanes have room.
    rails: Rails,
    /// Those of them on which it is owed an ack, and when that was so.
    owed: (Rails, Time),
}

/// A host has few peers, and most changes are to the first. So a scan costs less than keeping them sorted.
#[derive(Default)]
pub(super) struct Waiting(Vec<Waiter>);

impl Waiting {
    fn set(&mut self, agent: AgentId, waiter: Option<Waiter>) {
        if let Some(at) = self.0.iter().position(|it| it.agent == agent) {
            self.0.swap_remove(at);
        }
        self.0.extend(waiter);
    }

    /// Whose frame goes next, and on which of the `free` rails it may.
    ///
    /// A packet costs both ends much the same whatever its size. So a frame that can carry an ack, which would otherwise
    /// go alone, may jump `slack` bytes ahead.
    fn first(&self, now: Time, free: Rails, slack: u64) -> Option<(AgentId, Rails)> {
        let bids = self.0.iter().filter(|it| !it.rails.and(free).is_empty()).map(|it| {
            let owed = it.owed.0.and(free);
            match it.owed.1 == now && !owed.is_empty() {
                true => (it.turn, it.agent, owed),
                false => {
                    (Turn { place: it.turn.place.saturating_add(slack), ..it.turn }, it.agent, free)
                }
            }
        });
        bids.min_by_key(|&(turn, agent, _)| (turn, agent)).map(|(_, agent, rails)| (agent, rails))
    }
}

impl<V: Clone> Transport<V> {
    /// Brings a peer's place in the order up to date.
    pub(super) fn line_up(&mut self, now: Time, agent: AgentId, source: &impl FrameSource<V>) {
        let waiter = self.peers.get(&agent).and_then(|peer| {
            let queue = peer.queue(source)?;
            let rails = peer.rails_for(now, &self.estimates, queue);
            let owed = peer.lanes.iter().filter(|lane| !lane.unacked.is_empty()).map(|it| it.rail);
            let mut turn = queue.turn;
            // A much slower host needs all of the step for its results, and can never make up for an idle moment.
            if peer.speed < tuning::MUCH_SLOWER * self.estimates.speed {
                turn.urgency = turn.urgency.min(Urgency::LastLeaf);
            }
            Some(Waiter { agent, turn, rails, owed: (rails.and(owed.collect()), now) })
        });
        self.waiting.set(agent, waiter.filter(|it| !it.rails.is_empty()));
    }

    /// Sends frames in their order while a NIC has room, and adds their peers to `served`.
    pub(super) fn deal_frames(
        &mut self,
        now: Time,
        source: &mut impl FrameSource<V>,
        served: &mut Vec<AgentId>,
    ) {
        self.outlets.iter_mut().for_each(Outlet::handle_turn);
        let stretch = self.outlets.iter().map(Outlet::stretch).fold(0.0, f32::max);
        let slack = ((tuning::ACK_SLACK_RTTS + stretch) * self.round_trip_bytes()) as u64;
        while !self.waiting.0.is_empty() {
            let rails = 0..self.outlets.len();
            let free = rails.filter(|&it| self.outlets[it].full_until(now).is_none()).collect();
            let Some((agent, rails)) = self.waiting.first(now, free, slack) else {
                let wanted =
                    self.waiting.0.iter().fold(Rails::default(), |all, it| all.or(it.rails));
                wanted.iter().for_each(|rail| self.outlets[rail].handle_wait());
                let lapse = self.outlets.iter().filter_map(|it| it.full_until(now)).min();
                return self.set_alarm(self.waiting.0[0].agent, lapse.expect("its NICs are full"));
            };
            served.extend(self.send_frame(now, agent, rails, source).map(|()| agent));
            self.line_up(now, agent, source);
        }
    }

    /// Sends a peer's first frame, unless that or the room for it has gone since the peer lined up.
    fn send_frame(
        &mut self,
        now: Time,
        agent: AgentId,
        free: Rails,
        source: &mut impl FrameSource<V>,
    ) -> Option<()> {
        let peer = self.peers.get_mut(&agent)?;
        let queue = peer.queue(source)?;
        let rails = peer.rails_for(now, &self.estimates, queue);
        let index = peer.quickest(now, |it| rails.contains(it.rail) && free.contains(it.rail))?;
        let msg = peer.take(source)?;
        let (lane, rates) = (&peer.lanes[index], self.estimates.rates);
        if rates.nic > 0.0 {
            let nic = &self.nics[lane.rail];
            let queue =
                super::Queue { frame_bytes: queue.frame_bytes.max(nic.frame_bytes), ..queue };
            let rails = peer.major_rails(&self.estimates);
            let mut bytes = window::nic_budget(queue, rails, rates, peer.base_rtt.get())
                * lane.network_share.window_growth();
            if peer.weak_here.slow.contains(lane.rail) {
                let [_, frames] = nic.frames_while_slow(self.estimates.round_trip());
                let [least, most] = [tuning::SLOW_NIC_FRAMES as f32, frames]
                    .map(|it| (it - 0.5) * queue.frame_bytes as f32);
                bytes = bytes.clamp(least, most);
            }
            let lasts = self.estimates.round_trip().max(nic.usual).min(DEAD_AFTER / 8);
            self.outlets[lane.rail].set_limit(bytes as u64, now + lasts);
        }
        let base_rtt = peer.base_rtt.get();
        self.extend_burst(now, base_rtt);
        self.transmit(now, agent, index, Some(msg), source);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(waiting: &mut Waiting, agent: u64, urgency: Urgency, place: u64, rails: [&[usize]; 2]) {
        let [rails, owed] = rails.map(|it| it.iter().copied().collect());
        let (agent, turn) = (AgentId(agent), Turn { urgency, place, rotation: 0 });
        waiting.set(agent, Some(Waiter { agent, turn, rails, owed: (owed, Time::ZERO) }));
    }

    #[test]
    fn a_nic_takes_the_most_pressing_frame_that_can_use_it() {
        let waiting = &mut Waiting::default();
        wait(waiting, 1, Urgency::Usual, 0, [&[0, 1, 2, 3], &[]]);
        wait(waiting, 2, Urgency::Usual, 5, [&[0, 1], &[]]);
        wait(waiting, 3, Urgency::Onward, 9, [&[0], &[]]);
        wait(waiting, 1, Urgency::Usual, 7, [&[0, 1, 2], &[]]);
        let first = |rail| Some(waiting.first(Time::ZERO, Rails::from_iter([rail]), 0)?.0.0);
        assert_eq!([0, 1, 2, 3].map(first), [Some(3), Some(2), Some(1), None]);
    }

    #[test]
    fn a_frame_that_can_carry_an_ack_jumps_ahead_but_not_far() {
        let (waiting, both) = (&mut Waiting::default(), Rails::from_iter([0, 1]));
        wait(waiting, 1, Urgency::Usual, 0, [&[0, 1], &[]]);
        wait(waiting, 2, Urgency::Usual, 5, [&[0, 1], &[1]]);
        assert_eq!(waiting.first(Time::ZERO, both, 6), Some((AgentId(2), Rails::from_iter([1]))));
        assert_eq!(waiting.first(Time::ZERO, both, 4), Some((AgentId(1), both)));
        assert_eq!(waiting.first(Time::from_millis(1), both, 6), Some((AgentId(1), both)));
    }
}
