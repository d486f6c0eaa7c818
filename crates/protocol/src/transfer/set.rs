//! All the steps that are under way on a host, oldest first. They share its lanes, and the older goes first.

use super::{Context, Transfer};
use crate::links::{Feed, Parcel, Queue};
use crate::wire::{Load, Stamp};
use crate::{GroupId, Host, Memory, Step};

pub(crate) struct Transfers<M: Memory> {
    open: Vec<Transfer<M>>,
    attempts: u64,
}

impl<M: Memory> Transfers<M> {
    pub fn new() -> Self {
        Transfers { open: Vec::new(), attempts: 0 }
    }

    /// A number that no earlier result buffer had.
    pub fn next_attempt(&mut self) -> u64 {
        self.attempts += 1;
        self.attempts
    }

    pub fn insert(&mut self, transfer: Transfer<M>) {
        let later = |other: &Transfer<M>| {
            other.team.stamp == transfer.team.stamp && other.heading.step > transfer.heading.step
        };
        let index = self.open.iter().position(later).unwrap_or(self.open.len());
        self.open.insert(index, transfer);
    }

    pub fn get(&self, group: GroupId, step: Step) -> Option<&Transfer<M>> {
        self.index(group, step).map(|index| &self.open[index])
    }

    pub fn get_mut(&mut self, group: GroupId, step: Step) -> Option<&mut Transfer<M>> {
        self.index(group, step).map(|index| &mut self.open[index])
    }

    pub fn remove(&mut self, group: GroupId, step: Step) {
        if let Some(index) = self.index(group, step) {
            self.open.remove(index);
        }
    }

    /// The sizes of the results that no rank of this host has asked for yet.
    pub fn uncalled_bytes(&self) -> impl Iterator<Item = u64> {
        self.open.iter().filter(|open| !open.is_called).map(|open| open.result.bytes)
    }

    /// Considers shedding slices, once for each survey of the links. That batches the news of moves.
    pub fn rebalance(&mut self, cx: &mut Context<M>) {
        let survey = Some(cx.links.surveys());
        for transfer in &mut self.open {
            if std::mem::replace(&mut transfer.rebalanced, survey) != survey {
                transfer.shed(cx);
            }
        }
    }

    pub fn clear(&mut self) {
        self.open.clear();
    }

    fn index(&self, group: GroupId, step: Step) -> Option<usize> {
        self.open
            .iter()
            .position(|open| open.heading.step == step && open.team.stamp.group == group)
    }
}

/// The steps' frames, with the memory to work them out.
pub(crate) struct Supply<'a, M: Memory> {
    pub transfers: &'a mut Transfers<M>,
    pub memory: &'a mut M,
}

impl<M: Memory> Feed<M::Value> for Supply<'_, M> {
    fn queue(&self, host: Host) -> Option<Queue> {
        let queues =
            self.transfers.open.iter().filter_map(|open| open.queue(open.team.position(host)?));
        queues.reduce(|first, later| Queue { frames: first.frames + later.frames, ..first })
    }

    fn take(&mut self, host: Host) -> Option<Parcel<M::Value>> {
        self.transfers
            .open
            .iter_mut()
            .find_map(|open| open.take(self.memory, open.team.position(host)?))
    }

    fn load(&self, (stamp, step): (Stamp, Step)) -> Option<Load> {
        let transfer = self.transfers.get(stamp.group, step)?;
        (transfer.team.stamp == stamp).then(|| transfer.load())
    }
}
