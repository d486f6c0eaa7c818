//! Every interleaving of a few iterations of a transactional job, with healing, faults and view changes.
//!
//! [`Participant`](driftsum_protocol::iteration::Participant), [`Gate`](driftsum_protocol::iteration::Gate),
//! [`Commit`](driftsum_protocol::commit::Commit), [`Change`](driftsum_protocol::membership::Change) and the views
//! are the code that ships. A rank's state is just the number of committed iterations that it results from.
//!
//! Three things keep it small:
//!
//! - Choosing a view is one turn, since the crate's other model shows that Paxos chooses one. A host that wedged
//!   earlier is one that took no turn to acknowledge.
//! - Once a view is chosen, an agent in an older one does nothing but install another. Whatever else it might do, it
//!   could have done before the choice, with the same reports.
//! - A rank and its agent hear each other at once, except that a reader may be late to hear that its attempt is carried
//!   over. The simulator delays all those messages.
//!
//! Faults and iterations are both limited, so every path ends, and one that ends too early is a hang.

mod agent;
mod change;
mod job;
mod rank;

use driftsum_protocol::{Epoch, Host, Rank, Step};

pub use self::job::Job;

/// What may happen in one exploration.
#[derive(Clone, Default)]
pub struct Scenario {
    /// The ranks of each host.
    pub hosts: Vec<Vec<Rank>>,
    /// How many ranks a replica has.
    pub replica_size: u32,
    /// How many ranks an iteration may lack.
    pub max_missing: u32,
    /// How many iterations the job commits.
    pub iterations: Step,
    /// The ranks that crash as soon as the job has begun.
    pub crashed: Vec<Rank>,
    /// How many more faults there may be.
    pub faults: u32,
    /// Of which kinds.
    pub kinds: Vec<Kind>,
    /// The ranks that make a call before the first iteration, and after each.
    pub outside: Vec<Rank>,
    /// Whether each replica's ranks also meet in another library, which knows nothing of views.
    pub other_library: bool,
    /// The ranks whose bodies may read who takes part, at any moment.
    pub readers: Vec<Rank>,
    /// Hosts don't say as they wedge that the attempt can't go on, as if that had come about only afterwards.
    pub objects_late: bool,
}

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A rank crashes, and another process takes its place.
    RankCrash,
    /// A host crashes, and another takes its place.
    HostCrash,
    /// A host that runs is taken for silent.
    Silence,
    /// A rank that runs is taken for late.
    Lateness,
    /// An iteration's body raises, or `update` does.
    Exception,
    /// A rank tires of waiting for its vote's outcome, and asks for an abort. If the vote commits all the same, it updates.
    Withdrawal,
}

/// One of the job's two sequences of steps that have a commit and a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Log {
    /// The commits of iterations.
    Commits,
    /// The calls outside iterations.
    Outside,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Turn {
    /// A rank's program goes on until it next waits.
    Proceed(Rank),
    /// A rank's body reads who takes part.
    Read(Rank),
    /// The ranks of this rank's replica meet in the other library.
    Meet(Rank),
    /// A host holds the next step of a log, and acknowledges it.
    Prepare(Host, Log),
    /// A host hears the others' acknowledgements.
    Release(Host, Log),
    /// A host installs this view.
    Install(Host, Epoch),
    /// The next view is chosen.
    Change(Choice),
    /// A rank's body or `update` raises.
    Raise(Rank),
    /// A rank withdraws its vote.
    Withdraw(Rank),
    /// A rank crashes.
    CrashRank(Rank),
    /// A host crashes.
    CrashHost(Host),
}

/// What a view change is free to choose.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Choice {
    /// It goes on without this host, although that runs.
    pub silent: Option<Host>,
    /// It is asked to drop this rank, although that runs.
    pub late: Option<Rank>,
    /// It comes before the agents that want to join have been heard of.
    pub is_hasty: bool,
}

impl Turn {
    fn is_fault(self) -> bool {
        match self {
            Turn::Raise(_) | Turn::CrashRank(_) | Turn::CrashHost(_) => true,
            Turn::Withdraw(_) => true,
            Turn::Change(choice) => choice.silent.is_some() || choice.late.is_some(),
            _ => false,
        }
    }
}
