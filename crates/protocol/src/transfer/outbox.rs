//! The frames of one step that wait for a lane.

use std::collections::BTreeMap;

use super::{Context, Transfer};
use crate::Memory;
use crate::links::{Parcel, Queue};
use crate::wire::{Frame, Message, Owner, Part, TeamMessage};

/// A peer is behind if its queue is this much longer than the mean.
const BEHIND_FACTOR: f32 = 1.25;
const BEHIND_FRAMES: f32 = 3.0;

/// Frames leave in this order. Every host works through the slices alike, so each one completes soon after it starts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// Nobody but the receiver is waiting for it.
    can_wait: bool,
    slice: u32,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Leaf,
    Row(u8),
    Result,
}

impl Turn {
    fn of(slice: u32, part: Part) -> Turn {
        let (can_wait, kind) = match part {
            Part::Leaf { .. } => (true, Kind::Leaf),
            Part::Row { row } => (false, Kind::Row(row)),
            Part::Result { columns, rows } => (columns.is_empty() && rows.is_empty(), Kind::Result),
        };
        Turn { can_wait, slice, kind }
    }
}

/// This host's own leaves have no value here: each is summed only as it leaves.
pub(super) struct Outbox<V> {
    queues: BTreeMap<u32, BTreeMap<Turn, (Part, Option<V>)>>,
    len: u32,
    allowance_bytes: u64,
    cushion_bytes: u64,
}

impl<V> Outbox<V> {
    pub fn new(allowance_bytes: u64, cushion_bytes: u64) -> Self {
        Outbox { queues: BTreeMap::new(), len: 0, allowance_bytes, cushion_bytes }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// Takes back this host's leaf, if it has not left yet.
    pub fn withdraw_leaf(&mut self, to: u32, slice: u32) {
        let turn = Turn { can_wait: true, slice, kind: Kind::Leaf };
        self.len -=
            u32::from(self.queues.get_mut(&to).and_then(|queue| queue.remove(&turn)).is_some());
    }
}

impl<M: Memory> Transfer<M> {
    pub(super) fn send(
        &mut self,
        cx: &mut Context<M>,
        to: u32,
        slice: u32,
        part: Part,
        value: Option<M::Value>,
    ) {
        let queue = self.outbox.queues.entry(to).or_default();
        self.outbox.len += u32::from(queue.insert(Turn::of(slice, part), (part, value)).is_none());
        cx.links.stir(cx.now, self.team.hosts[to as usize]);
    }

    pub(super) fn queue(&self, to: u32) -> Option<Queue> {
        let queue = self.outbox.queues.get(&to).filter(|queue| !queue.is_empty())?;
        let mean = self.outbox.len as f32 / self.duties.mates.len().max(1) as f32;
        Some(Queue {
            frames: queue.len(),
            frame_bytes: self.plan.frame_bytes.min(self.plan.result_bytes),
            allowance_bytes: self.outbox.allowance_bytes,
            cushion_bytes: self.outbox.cushion_bytes,
            behind: queue.len() as f32 > BEHIND_FACTOR * mean + BEHIND_FRAMES,
        })
    }

    pub(super) fn take(&mut self, memory: &mut M, to: u32) -> Option<Parcel<M::Value>> {
        let (Turn { slice, .. }, (part, value)) = self.outbox.queues.get_mut(&to)?.pop_first()?;
        self.outbox.len -= 1;
        let value = if let Part::Leaf { .. } = part { self.own_leaf(memory, slice) } else { value };
        let bytes = value.as_ref().map_or(0, |value| memory.value_bytes(value));
        let upward_in_row =
            self.team.grid.row_of(to) == self.row && !matches!(part, Part::Result { .. });
        let owner = if upward_in_row { self.title(slice) } else { Owner::default() };
        let message = TeamMessage::Frame(self.heading, Frame { slice, part, owner });
        Some(Parcel::new(Message::Team(self.team.stamp, message), value, bytes))
    }
}
