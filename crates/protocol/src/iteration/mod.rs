//! Iterations as transactions: enter, heal, vote, commit or abort. `crates/protocol/SAFETY.md` has the argument.
//!
//! | machine | runs in | decides |
//! |---|---|---|
//! | [`Participant`] | a rank | when it may enter, call, vote and update |
//! | [`Gate`] | an agent, one for each rank | which view an attempt is in, whether it can go on in the next, and how it ended |
//! | [`Replicas`] | a view | who is present, who holds the state, and who sends it to whom |
//!
//! The first two talk in [`Request`]s and [`Notice`]s, on a channel that is reliable and ordered. So neither names
//! the attempt: a message is about the one that the last [`Notice::Entered`] began.

mod gate;
mod participant;

use serde::{Deserialize, Serialize};

pub use self::gate::{Duty, Gate};
pub use self::participant::{Participant, Stage};
pub use crate::view::{Abort, Attempt, Ending, Heal, MAX_ATTEMPTS, MAX_CAUSE_BYTES, Replicas};
use crate::{Fault, Ranks, StateName};

/// What a rank needs to know about the attempt that it has entered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// Which attempt.
    pub attempt: Attempt,
    /// The state that it begins from, and the one that it leads to if it commits: see [`crate::Holding`].
    pub from: StateName,
    /// See `from`.
    pub to: StateName,
    /// The ranks outside present replicas, which take no part.
    pub missing: Ranks,
    /// The state that this rank has to send or receive before the body runs.
    pub heal: Option<Heal>,
    /// The rank has to read the state from its checkpoint first.
    pub reads_file: bool,
}

/// From a [`Participant`] to its [`Gate`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// Answered once, by [`Notice::Entered`] or [`Notice::Denied`]. A rank that is no member thereby asks to be one.
    Enter,
    /// The rank has loaded the state that its attempt begins from. If its donor dies now, it may be the last copy.
    Loaded,
    /// All of the rank's calls in this attempt have succeeded.
    Vote,
    /// The rank can't vote, for this cause, and so asks for a view change. After a vote it asks for the same, and the
    /// attempt is aborted unless the view's cut shows that it has committed.
    Abort(String),
    /// The program has been told who takes part in this attempt, so that may not change any more.
    ReadMembers,
    /// The results that the rank has had in this attempt stay good if replicas are lost.
    KeepResults,
    /// Answers [`Notice::CarriedOver`]. Whatever the rank said before this, it said of the old members.
    Heard,
    /// As `Abort`, but only because the attempt was carried over, so it doesn't count towards [`MAX_ATTEMPTS`].
    Redo,
    /// As `Abort`, since the rank could not read its file. The run then counts on no file any more.
    LacksFile,
}

/// From a [`Gate`] to its [`Participant`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Notice {
    /// An attempt has begun.
    Entered(Entry),
    /// The attempt goes on in a new view, with fewer replicas. Its unanswered calls are being done again.
    CarriedOver {
        /// Replaces [`Entry::to`].
        to: StateName,
        /// Replaces [`Entry::missing`].
        missing: Ranks,
    },
    /// No rank will enter another iteration in this run, unless ranks that have left for good are replaced after all.
    Denied(Fault),
    /// The attempt has committed. A rank that connects with a vote gets this or `Aborted` unasked, after `Ready`, as soon
    /// as the outcome is final. Either may come from a later run than the vote's.
    Committed,
    /// The attempt's view has ended, and the rank must forget the attempt. This comes unasked, and after the
    /// answers to all calls that the agent had taken.
    Aborted,
}
