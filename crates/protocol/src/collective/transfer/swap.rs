//! A small sum with no owner: the hosts of one row *swap* their leaves, and each adds them up itself.
//!
//! An owner would take in a message from every host and then send one to each, while the others idle. In a swap all work at
//! once, in one hop within a [quad](quads), and a second between quads. The additions are the same, and so are the bits.

use super::reduce::Slots;
use super::{Context, Transfer};
use crate::collective::{GroupView, quads};
use crate::record::Who;
use crate::transport::QueuedMessage;
use crate::wire::{Frame, GroupMessage, Message, Owner, Part, SliceSize, Way};
use crate::{Collective, Host, Memory, Signature};

/// A swap moves more bytes than owners do. Above this size, those take longer than the hop that it saves.
const MOST_SUMMED_BYTES: u64 = 16 << 10;
/// In a larger step, the barrier route is done long before the other routes.
const MOST_MOVED_BYTES: u64 = 2 << 20;

/// What a host holds of a swap, by column: its own quad's leaves, and each quad's sum.
#[derive(Debug)]
pub(super) struct Swap<V> {
    leaves: Slots<V>,
    sums: Slots<V>,
}

impl<V> Swap<V> {
    /// A host of this quad whose leaf has yet to come, or else the first host of a quad whose sum has.
    pub fn laggard(&self, host_at: impl Fn(u32) -> Host) -> Option<Who> {
        let mate = self.leaves.first_lacking().map(|at| Who::Host(host_at(at)));
        mate.or_else(|| Some(Who::RowOf(host_at(self.sums.first_lacking()?))))
    }
}

impl Way {
    /// The way for a step that has no earlier one of its group under way. Others go by owners, which take fewer messages.
    pub fn choose(view: &GroupView, call: &Signature, size: SliceSize, needs_commit: bool) -> Way {
        let bytes = call.result_bytes(view.group.ranks.len());
        match call.collective {
            _ if view.grid.rows().len() > 1 || view.row.peers.is_empty() => Way::Owners,
            Collective::AllReduce(_) if bytes > size.bytes().min(MOST_SUMMED_BYTES) => Way::Owners,
            Collective::AllReduce(_) | Collective::Barrier if !needs_commit => Way::UncommittedSwap,
            _ if bytes > MOST_MOVED_BYTES => Way::Owners,
            _ => Way::Swap,
        }
    }
}

impl<M: Memory> Transfer<M> {
    /// Whether this slice is swapped.
    pub(super) fn swaps(&self, slice: u32) -> bool {
        slice == 0 && self.header.way != Way::Owners && self.group_view.grid.rows().len() == 1
    }

    /// Whether its result waits for the commit. If not, the transfer may end as soon as it has the result: all that other
    /// hosts need from this one is with the transport by then.
    pub fn needs_commit(&self) -> bool {
        let is_all_swapped = self.swaps(0) && self.plan.slices == 1;
        let is_provisional = self.group_view.tag.group.is_provisional();
        !(self.header.way == Way::UncommittedSwap && is_all_swapped && is_provisional)
    }

    /// Sends this host's leaf to the rest of its quad.
    pub(super) fn swap_leaf(&mut self, cx: &mut Context<M>) {
        let me = self.group_view.me;
        if !self.swap().leaves.lacks(me) {
            return;
        }
        // The result may be here before the leaf has left, and the ranks may then write to their inputs.
        let leaf = self.own_leaf(cx.memory, 0).map(|leaf| cx.memory.detach(leaf));
        let mates = quads::members(&self.group_view.grid.rows()[0], me).iter().copied();
        self.tell(cx, mates.filter(|&at| at != me), Part::Leaf { column: me as u8 }, &leaf);
        self.take_swapped_leaf(cx, me, leaf);
    }

    pub(super) fn take_swapped_leaf(
        &mut self,
        cx: &mut Context<M>,
        at: u32,
        leaf: Option<M::Value>,
    ) {
        let Some(leaves) = self.swap().leaves.complete(at, leaf) else { return };
        let (sum, me) = (self.add(cx.memory, 0, leaves), self.group_view.me);
        let (first, row) = (quads::span(me).start, &self.group_view.grid.rows()[0]);
        self.tell(cx, quads::listeners(row, me), Part::Quad { first: first as u8 }, &sum);
        self.take_quad_sum(cx, first, sum);
    }

    pub(super) fn take_quad_sum(&mut self, cx: &mut Context<M>, first: u32, sum: Option<M::Value>) {
        if let Some(sums) = self.swap().sums.complete(first, sum) {
            let result = self.finish(cx.memory, 0, sums);
            self.keep(cx, 0, result.as_ref());
        }
    }

    fn swap(&mut self) -> &mut Swap<M::Value> {
        let (row, me) = (&self.group_view.grid.rows()[0], self.group_view.me);
        self.swap.get_or_insert_with(|| Swap {
            leaves: Slots::new(quads::members(row, me).iter().copied().collect()),
            sums: Slots::new(row.iter().map(|&at| quads::span(at).start).collect()),
        })
    }

    /// These frames bypass the scheduler, from which the step's end would withdraw them.
    fn tell(
        &self,
        cx: &mut Context<M>,
        to: impl Iterator<Item = u32>,
        part: Part,
        value: &Option<M::Value>,
    ) {
        let frame = Frame { slice: 0, part, owner: Owner::default(), top: None };
        let message = Message::Group(self.group_view.tag, GroupMessage::Frame(self.header, frame));
        let bytes = value.as_ref().map_or(0, |value| cx.memory.value_bytes(value));
        for host in to.map(|at| self.group_view.hosts[at as usize]) {
            let msg = QueuedMessage::new(message.clone(), value.clone(), bytes);
            let is_light = cx.transport.takes_light_frame(cx.now, host, bytes);
            cx.transport.post_to(cx.now, host, if is_light { msg.light() } else { msg });
        }
    }
}
