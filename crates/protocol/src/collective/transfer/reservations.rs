//! Memory for the frames that a slice's owner keeps until the last one has come.
//!
//! Once a host has sent its part of a step, it can no longer fail that step. So **a host gathers only slices for which it
//! has reserved memory.** It reserves for the slices that it owns at first before it sends its part, and keeps that until
//! the step ends. It reserves for any other slice when that moves here. If it can't, it hands the slice back to the first
//! owner, which therefore always has room.
//!
//! Frames that come before this host's ranks call are counted one by one, so that they can't take another step's room.

use std::collections::BTreeMap;

use super::Transfer;
use crate::{FrameNeed, FramePurpose, Memory};

/// What one step holds of [`Memory::reserve_for_frames`].
#[derive(Default)]
pub(super) struct Reservations {
    /// For the slices of which this host is the first owner, wherever they are now.
    share: Option<Box<dyn Send>>,
    /// For each other slice that it owns.
    taken: BTreeMap<u32, Box<dyn Send>>,
    /// For the frames that neither covers yet, by slice.
    early: BTreeMap<u32, Vec<Box<dyn Send>>>,
}

impl Reservations {
    /// A slice has moved, so this host keeps no frames of it.
    pub fn release(&mut self, slice: u32) {
        self.taken.remove(&slice);
        self.early.remove(&slice);
    }
}

impl<M: Memory> Transfer<M> {
    /// Reserves for the slices of which this host is the first owner, and says whether there was room.
    pub(super) fn reserve_share(&mut self, memory: &mut M) -> bool {
        self.reservations.early.clear();
        let (row, summed) = (&self.group_view.row, 0..self.plan.summed);
        let share = summed.filter(|&slice| self.first_column(slice) == row.column);
        let Some(need) = self.need(share, FramePurpose::Share) else { return true };
        self.reservations.share = memory.reserve_for_frames(need);
        self.reservations.share.is_some()
    }

    /// Reserves for a slice that has moved here, and says whether there was room.
    pub(super) fn reserve_moved(&mut self, memory: &mut M, slice: u32) -> bool {
        let is_extra = self.first_column(slice) != self.group_view.row.column;
        let Some(need) = self.need(is_extra.then_some(slice), FramePurpose::Extra) else {
            return true;
        };
        let Some(reservation) = memory.reserve_for_frames(need) else { return false };
        self.reservations.taken.insert(slice, reservation);
        true
    }

    /// Reserves for a frame's value that will wait for this host's ranks to call, and says whether there was room.
    pub(super) fn reserve_early(
        &mut self,
        memory: &mut M,
        slice: u32,
        value: Option<&M::Value>,
    ) -> bool {
        let is_covered = self.has_contributions || self.reservations.taken.contains_key(&slice);
        let Some(value) = value.filter(|_| !is_covered) else { return true };
        let frame_bytes = memory.value_bytes(value);
        let need = FrameNeed { frames: 1, frame_bytes, purpose: FramePurpose::Early };
        let Some(reservation) = memory.reserve_for_frames(need) else { return false };
        self.reservations.early.entry(slice).or_default().push(reservation);
        true
    }

    /// The frames that may wait at the owner of these slices, if any: a leaf from each row peer but the last, and the other
    /// rows' sums. Those count for every slice, since any slice's top row may move to this row.
    fn need(
        &self,
        slices: impl IntoIterator<Item = u32>,
        purpose: FramePurpose,
    ) -> Option<FrameNeed> {
        let (row, dtype) = (&self.group_view.row, self.header.signature.dtype);
        let sizes = slices.into_iter().map(|it| self.plan.slice(it).bytes()).filter(|&it| it > 0);
        let (count, largest) = sizes.fold((0, 0), |all, bytes| (all.0 + 1, bytes.max(all.1)));
        let frames = count * u64::from(row.peers.len().saturating_sub(1) + row.far_blocks.len());
        (frames > 0).then(|| FrameNeed {
            frames,
            frame_bytes: largest / dtype.bytes() * dtype.widened().bytes(),
            purpose,
        })
    }
}
