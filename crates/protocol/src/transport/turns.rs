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
    /// One of this host's last leaves, which have the most hops ahead of them.
    LastLeaf,
    #[default]
    Usual,
}

/// The peers that have a frame waiting, each with the rails on which its lanes have room.
///
/// A host has few peers, and most changes are to the first. So a scan costs less than keeping them sorted.
#[derive(Default)]
pub(super) struct Waiting(Vec<(Turn, AgentId, Rails)>);

impl Waiting {
    fn set(&mut self, agent: AgentId, entry: Option<(Turn, Rails)>) {
        if let Some(at) = self.0.iter().position(|&(_, other, _)| other == agent) {
            self.0.swap_remove(at);
        }
        self.0.extend(entry.map(|(turn, rails)| (turn, agent, rails)));
    }

    /// The first that can use one of these rails.
    fn first(&self, among: Rails) -> Option<AgentId> {
        let able = self.0.iter().filter(|(_, _, rails)| rails.meets(among));
        able.map(|&(turn, agent, _)| (turn, agent)).min().map(|(_, agent)| agent)
    }
}

impl<V: Clone> Transport<V> {
    /// Brings a peer's place in the order up to date.
    pub(super) fn line_up(&mut self, now: Time, agent: AgentId, source: &impl FrameSource<V>) {
        let entry = self.peers.get(&agent).and_then(|peer| {
            let queue = peer.queue(source)?;
            Some((queue.turn, peer.rails_for(now, &self.estimates, queue)))
        });
        self.waiting.set(agent, entry.filter(|(_, rails)| !rails.is_empty()));
    }

    /// Sends frames in their order while a NIC has room, and adds their peers to `served`.
    pub(super) fn deal_frames(
        &mut self,
        now: Time,
        source: &mut impl FrameSource<V>,
        served: &mut Vec<AgentId>,
    ) {
        self.outlets.iter_mut().for_each(Outlet::handle_turn);
        while !self.waiting.0.is_empty() {
            let rails = 0..self.outlets.len();
            let free = rails.filter(|&it| self.outlets[it].full_until(now).is_none()).collect();
            let Some(agent) = self.waiting.first(free) else {
                let wanted = self.waiting.0.iter().fold(Rails::default(), |all, it| all.or(it.2));
                wanted.iter().for_each(|rail| self.outlets[rail].handle_wait());
                let lapse = self.outlets.iter().filter_map(|it| it.full_until(now)).min();
                return self.set_alarm(self.waiting.0[0].1, lapse.expect("its NICs are full"));
            };
            served.extend(self.send_frame(now, agent, free, source).map(|()| agent));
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
            let bytes = match peer.weak_here.slow.contains(lane.rail) {
                true => (tuning::SLOW_NIC_FRAMES as f32 - 0.5) * queue.frame_bytes as f32,
                false => {
                    let rails = peer.major_rails(&self.estimates);
                    window::nic_budget(queue, rails, rates, peer.base_rtt.get())
                        * lane.network_share.window_growth()
                }
            };
            let lasts = self.estimates.round_trip().max(nic.usual).min(DEAD_AFTER / 8);
            self.outlets[lane.rail].set_limit(bytes as u64, now + lasts);
        }
        self.transmit(now, agent, index, Some(msg), source);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nic_takes_the_most_pressing_frame_that_can_use_it() {
        let mut waiting = Waiting::default();
        let mut wait = |agent, urgency, place, rails: &[usize]| {
            let turn = Turn { urgency, place, rotation: 0 };
            waiting.set(AgentId(agent), Some((turn, rails.iter().copied().collect())));
        };
        wait(1, Urgency::Usual, 0, &[0, 1, 2, 3]);
        wait(2, Urgency::Usual, 5, &[0, 1]);
        wait(3, Urgency::Onward, 9, &[0]);
        wait(1, Urgency::Usual, 7, &[0, 1, 2]);
        let first = [0, 1, 2, 3].map(|it| waiting.first(Rails::from_iter([it])).map(|it| it.0));
        assert_eq!(first, [Some(3), Some(2), Some(1), None]);
    }
}
