//! Why something that a program asked of its client has failed.

use crate::{Fault, Rank, Step};

/// What went wrong, for programs. The error's text says it for people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The wait ran out. A step's outcome is unknown: wait again on the error's handle, or rejoin.
    Timeout,
    /// More than `max_missing` ranks are gone, and the wait ran out or they left for good. The call stays bound.
    TooManyMissing,
    /// Half of the hosts or more couldn't be reached until the wait ran out. The call stays bound.
    NoQuorum,
    /// In a plain job, every host with a member of the group was lost at once.
    GroupLost,
    /// This rank was dropped from a plain job, and steps went on without it. Call `rejoin`.
    FellBehind,
    /// The attempt that the call belongs to, or follows, will not commit. Enter the next one.
    Aborted,
    /// Ranks gave up attempt after attempt at one iteration. The text has the last cause.
    TooManyAborts,
    /// No copy of some shard is left. Start the job again, from a checkpoint.
    StateLost,
    /// Ranks disagree on a call or on their settings. A call's step is used up, and the next one works.
    Mismatch,
    /// A collective that needs certain ranks lacked one. The step is used up.
    Incomplete,
    /// There was no room for a buffer.
    OutOfMemory,
    /// A mistake in how the job was started.
    Config,
    /// A mistake in a call's arguments. No step was used.
    InvalidArgument,
    /// The token is wrong.
    Auth,
    /// The host's agent has died. `rejoin`, or the next iteration, starts another.
    AgentLost,
    /// The communicator was closed, the job has finished, or `rejoin` gave the call up.
    Closed,
    /// The application's own code failed or asked to stop: see [`std::error::Error::source`].
    Interrupted,
}

/// An error for the program: a [`Fault`] that the agent has reported, or one that the client has found by itself.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    /// What went wrong.
    pub kind: ErrorKind,
    /// The same for people, with the remedy.
    pub message: String,
    /// The step concerned, if there is one.
    pub step: Option<Step>,
    /// The ranks concerned, numbered across the whole job.
    pub ranks: Vec<Rank>,
    /// Where it comes from.
    pub cause: Cause,
}

/// Where a [`Failure`] comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The job, as the agent or the rank's participant sees it.
    Fault(Box<Fault>),
    /// A wait has run out, and the agent has not even said why.
    AgentSilent,
    /// Anything else in the rank's own process.
    Local,
}

impl Failure {
    /// One that concerns no step and no rank.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Failure {
            kind,
            message: message.into(),
            step: None,
            ranks: Vec::new(),
            cause: Cause::Local,
        }
    }

    /// Names the step, unless it names one already.
    pub fn at(mut self, step: Step) -> Self {
        self.step.get_or_insert(step);
        self
    }

    /// Puts `text` in front of the message.
    pub fn prefixed(mut self, text: &str) -> Self {
        self.message.insert_str(0, text);
        self
    }

    /// Whether a wait has run out, for whichever reason.
    pub fn is_timeout(&self) -> bool {
        matches!(self.kind, ErrorKind::Timeout | ErrorKind::TooManyMissing | ErrorKind::NoQuorum)
    }

    /// Whether only a wait has failed, so that its call may yet succeed.
    pub fn ends_only_the_wait(&self) -> bool {
        self.is_timeout() || self.kind == ErrorKind::Interrupted
    }

    /// Changes how the message refers to the step, if it does: for example, as "iteration 7".
    pub(super) fn renamed(mut self, name: &str, number: Step) -> Self {
        if let Some(step) = &mut self.step {
            let old = format!("step {}", std::mem::replace(step, number));
            self.message = self.message.replacen(&old, &format!("{name} {number}"), 1);
        }
        self
    }

    pub(super) fn misuse(message: &str) -> Self {
        Failure::new(ErrorKind::InvalidArgument, message)
    }

    /// The program enters an iteration while it is in one, or is entering one on another thread.
    pub fn nested() -> Self {
        Failure::misuse("iterations can't be nested. Leave the open one first")
    }

    pub(super) fn closed() -> Self {
        Failure::new(ErrorKind::Closed, "the communicator is closed")
    }

    pub(super) fn agent_silent(pid: u32) -> Self {
        let text = format!(
            "timed out, and this host's agent (process {pid}) does not answer: it is stopped, or starved \
             of CPU. The outcome is unknown: let the agent run and wait again, or kill it and call rejoin()"
        );
        Failure { cause: Cause::AgentSilent, ..Failure::new(ErrorKind::Timeout, text) }
    }
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        use ErrorKind as Kind;
        let (message, cause) = (fault.to_string(), Cause::Fault(fault.clone().into()));
        let (kind, step, mut ranks) = match fault {
            Fault::NeverCame { absent } | Fault::NotStarted { absent, .. } => {
                (Kind::Timeout, None, absent.0)
            }
            Fault::NoAgent { .. }
            | Fault::NoSeed { .. }
            | Fault::NotAdmitted
            | Fault::StillOpen { .. } => (Kind::Timeout, None, vec![]),
            Fault::ReplicaAbsent { absent, .. } => (Kind::Timeout, None, absent.0),
            Fault::Timeout { step, absent, silent } => {
                (Kind::Timeout, Some(step), [absent.0, silent.0].concat())
            }
            Fault::TooManyMissing { step, missing, .. } => {
                (Kind::TooManyMissing, Some(step), missing.0)
            }
            Fault::Departed { step, ranks } => (Kind::TooManyMissing, Some(step), ranks.0),
            Fault::NoQuorum { step, unreachable } => (Kind::NoQuorum, Some(step), unreachable.0),
            Fault::GroupLost { step, ranks } => (Kind::GroupLost, Some(step), ranks.0),
            Fault::FellBehind { step } => (Kind::FellBehind, Some(step), vec![]),
            Fault::LeftGroup { rank } => (Kind::Config, None, vec![rank]),
            Fault::Aborted { .. } | Fault::Uncommitted { .. } => (Kind::Aborted, None, vec![]),
            Fault::GroupBroken { away } => (Kind::Incomplete, None, away.0),
            Fault::KeepsFailing { rank, .. } => (Kind::TooManyAborts, None, vec![rank]),
            Fault::StateLost { .. } => (Kind::StateLost, None, vec![]),
            Fault::Finished { .. } => (Kind::Closed, None, vec![]),
            Fault::Mismatch { step, one, other } => {
                (Kind::Mismatch, Some(step), vec![one.0, other.0])
            }
            Fault::SplitsDiffer { step, sender, receiver } => {
                (Kind::Mismatch, Some(step), vec![sender.0, receiver.0])
            }
            Fault::Incomplete { step, missing, .. } => (Kind::Incomplete, Some(step), missing.0),
            Fault::OutOfMemory { step, rank, .. } => (Kind::OutOfMemory, Some(step), vec![rank]),
            Fault::SettingsDiffer(_) => (Kind::Mismatch, None, vec![]),
            Fault::Config(_) | Fault::RankTaken { .. } => (Kind::Config, None, vec![]),
            Fault::Auth(_) => (Kind::Auth, None, vec![]),
        };
        ranks.sort_unstable();
        ranks.dedup();
        Failure { step, ranks, cause, ..Failure::new(kind, message) }
    }
}
