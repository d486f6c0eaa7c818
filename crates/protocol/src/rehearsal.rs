//! All the planning that one host does, without the rest of a node, so that a benchmark can time it.

use crate::ledger::Ledger;
use crate::transfer::Transfer;
use crate::view::View;
use crate::wire::Heading;
use crate::{Group, Host, Memory, Signature, Step};

/// One host's plans for one group.
pub struct Rehearsal(Ledger<()>);

impl Rehearsal {
    /// What is worked out once a view: the group's rows, this host's neighbours, and who must acknowledge.
    pub fn new(view: &View, group: Group, me: Host) -> Rehearsal {
        Rehearsal(Ledger::new(group, view, Some(me), u32::MAX))
    }

    /// What is worked out once a step: its slices, and which are this host's. Says whether the step could begin.
    pub fn step<M: Memory>(&self, step: Step, signature: Signature, memory: &mut M) -> bool {
        let heading = Heading { step, signature, witness: 0 };
        let open = |team| Transfer::open(team, heading, 0, memory).ok();
        std::hint::black_box(self.0.working_team().cloned().and_then(open)).is_some()
    }
}
