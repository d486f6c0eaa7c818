//! Asking for one frame again.
//!
//! A socket or an RDMA device may read a payload straight from a rank's input, some time after it was sent. If another copy
//! of the frame has overtaken it, the input may have changed by then, and the frame fails its CRC. Its lane is healthy, so
//! the receiver only *refuses* that frame, in place of an ack.

use super::{Command, QueuedMessage, Transport};
use crate::wire::Message;
use crate::{AgentId, LaneId, Time};

impl<V: Clone> Transport<V> {
    /// The message with this number has arrived without its payload.
    pub fn refuse(&mut self, id: LaneId, number: u32) {
        let Some(&agent) = self.lanes.get(&id) else { return };
        let lanes = self.peers.get_mut(&agent).into_iter().flat_map(|peer| &mut peer.lanes);
        lanes.filter(|lane| lane.id == id).for_each(|lane| lane.to_refuse.push(number));
        self.dirty.insert(agent);
    }

    /// A refusal starts out superseded, since its number means nothing on another lane. If its own lane breaks, the frame is
    /// sent again anyway.
    pub(super) fn next_refusal(&mut self, agent: AgentId) -> Option<(usize, QueuedMessage<V>)> {
        self.peers.get_mut(&agent)?.lanes.iter_mut().enumerate().find_map(|(index, lane)| {
            let refusal = QueuedMessage::control(Message::Refusal(lane.to_refuse.pop()?));
            Some((index, QueuedMessage { superseded: true, ..refusal }))
        })
    }

    /// Queues a refused message again. If it was refused before, the lane itself is suspect, and is hung up.
    pub fn handle_refusal(&mut self, now: Time, id: LaneId, number: u32) {
        let Some(peer) = self.lanes.get(&id).and_then(|it| self.peers.get_mut(it)) else { return };
        let lane = peer.lanes.iter_mut().find(|lane| lane.id == id);
        let Some(msg) = lane.and_then(|lane| lane.take_back(now, number)) else { return };
        self.bytes_in_flight -= msg.bytes;
        self.dirty.insert(peer.addr.id);
        let is_second = msg.was_refused;
        if !msg.superseded {
            peer.enqueue(QueuedMessage { was_refused: true, ..msg });
        }
        if is_second {
            self.handle_lane_down(now, id);
            self.commands.push_back(Command::HangUp(id));
        }
    }
}
