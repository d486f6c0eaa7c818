//! All the planning that one host does, without the rest of a node, so that a benchmark can time it.

use super::CommitLog;
use super::transfer::Transfer;
use crate::transport::Rates;
use crate::view::View;
use crate::wire::{SliceSize, StepHeader, Way};
use crate::{Group, Host, Memory, Signature, Step};

/// One host's plans for one group.
pub struct Rehearsal(CommitLog<()>);

impl Rehearsal {
    /// What is worked out once a view: the group's rows, this host's neighbours, and who must acknowledge.
    pub fn new(view: &View, group: Group, me: Host) -> Rehearsal {
        Rehearsal(CommitLog::new(group.id(), group, view, Some(me), u32::MAX))
    }

    /// What is worked out once a step: its slices, and which are this host's. Says whether the step could begin.
    pub fn step<M: Memory>(&self, step: Step, signature: Signature, memory: &mut M) -> bool {
        let Some(group_view) = self.0.active_view().cloned() else { return false };
        let slice_size = SliceSize::choose(&group_view, &signature, Rates::default(), false);
        let header = StepHeader { step, signature, witness: 0, slice_size, way: Way::Owners };
        std::hint::black_box(Transfer::new(group_view, header, 0)).result.reserve(memory, &|_| true)
    }
}
