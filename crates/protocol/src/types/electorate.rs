//! Which hosts count when a run forms, and which runs can be compared by their numbers. `SAFETY.md` has the arguments.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AgentId, Bits, Epoch, Generation, MAX_HOSTS, Seat};

/// Leaves room for as many spares as places.
pub(crate) const MAX_SEATS: u32 = 2 * MAX_HOSTS;

/// A sequence of runs, each formed by hosts that knew of the one before. Only within one does a greater generation mean a
/// later run, since hosts that have booted count from the start again.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Lineage {
    /// A random number. 0 before a job's first plan, and always in a job without launchers.
    pub id: u64,
    /// The lineage that its founders took for the newest, which is thus older.
    pub parent: u64,
    /// Its oldest ancestor, whose founders knew of no run.
    pub family: u64,
    /// The generation of its first plan.
    pub born: Generation,
}

impl Lineage {
    /// Whether the numbers of one say nothing about the other.
    pub(crate) fn is_foreign_to(self, other: Lineage) -> bool {
        self.id != 0 && other.id != 0 && self.id != other.id
    }
}

/// The time from a plan, or from a view that adds an elector, to the next such. Within it, electors only get fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term {
    pub lineage: Lineage,
    pub generation: Generation,
    pub since: Epoch,
}

/// The launchers that a view counts on: those of all seats but the retired. Every voter's is among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Electors {
    /// The last view of the run that added one, or 0.
    pub since: Epoch,
    /// The seats that the job has agreed to go on without.
    pub retired: Bits,
    /// The agent through which each spare became one, so that it can tell.
    pub spares: BTreeMap<Seat, AgentId>,
}

impl Electors {
    pub(crate) fn fit(&self) -> bool {
        self.retired.fits(MAX_SEATS) && self.spares.keys().all(|&seat| seat < MAX_SEATS)
    }
}

/// What one host knows of the electors. Its launcher keeps it from one agent to the next, and it ends with the launcher.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Electorate {
    /// The newest that it has heard of.
    pub term: Term,
    pub retired: Bits,
    /// A view or plan of that lineage has listed this very launcher, which has agreed to no later term.
    pub is_listed: bool,
}

impl Electorate {
    /// Takes in a view or plan, which may name this host.
    pub fn follow(&mut self, term: Term, retired: &Bits, is_named: bool) {
        let is_kin = term.lineage == self.term.lineage;
        if !is_kin || term > self.term {
            *self =
                Electorate { term, retired: Bits::default(), is_listed: self.is_listed && is_kin };
        }
        if term == self.term {
            self.retired.merge(retired);
            self.is_listed |= is_named;
        }
    }

    /// A program's next job begins with the electors of its last, and draws a lineage of its own.
    pub fn for_next_job(&self) -> Electorate {
        let mut next = self.clone();
        if self.term.lineage.id != 0 {
            next.term.lineage = Lineage { parent: self.term.lineage.id, ..Lineage::default() };
        }
        next
    }
}
