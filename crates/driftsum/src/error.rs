//! Why a call failed.

use driftsum_protocol::{Fault, Rank, Step};

use crate::{Handle, Report};

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error from the application's own code: `save`, `load`, `update` or an interrupt check.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// What went wrong, for programs. [`Error`]'s text says it for people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The wait ran out. A step's outcome is unknown: wait again on [`Error::handle`], or rejoin.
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

/// An error that names the step, the ranks concerned and the remedy. The caller's buffers are as they were, unless
/// it has a [`report`](Error::report), or the call was in an iteration.
#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub struct Error(Box<Details>);

#[derive(Clone, Debug)]
struct Details {
    kind: ErrorKind,
    message: String,
    step: Option<Step>,
    ranks: Vec<Rank>,
    handle: Option<Handle>,
    report: Option<Report>,
    source: Option<std::sync::Arc<dyn std::error::Error + Send + Sync>>,
}

impl std::fmt::Display for Details {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Details {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.source.as_deref().map(|source| source as _)
    }
}

impl Error {
    /// An error of any kind, for layers on top of this crate.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        let (message, ranks) = (message.into(), Vec::new());
        Error(Box::new(Details {
            kind,
            message,
            step: None,
            ranks,
            handle: None,
            report: None,
            source: None,
        }))
    }

    /// What went wrong.
    pub fn kind(&self) -> ErrorKind {
        self.0.kind
    }

    /// The step concerned, if there is one.
    pub fn step(&self) -> Option<Step> {
        self.0.step
    }

    /// The ranks concerned, numbered across the whole job.
    pub fn ranks(&self) -> &[Rank] {
        &self.0.ranks
    }

    /// The call, if it is still bound to its step. Waiting on it again may yet give the result.
    pub fn handle(&self) -> Option<&Handle> {
        self.0.handle.as_ref()
    }

    /// For an interrupt that came too late: the call had just completed, so its buffer holds the result.
    pub fn report(&self) -> Option<&Report> {
        self.0.report.as_ref()
    }

    /// Whether it only means that the open attempt is over, so that the caller should go on to the next one.
    pub fn ends_attempt(&self) -> bool {
        matches!(self.kind(), ErrorKind::Aborted | ErrorKind::AgentLost)
    }

    pub(crate) fn into_abort(mut self) -> Self {
        self.0.kind = ErrorKind::Aborted;
        self
    }

    pub(crate) fn config(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::Config, message)
    }

    pub(crate) fn argument(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::InvalidArgument, message)
    }

    pub(crate) fn interrupted(source: BoxError) -> Self {
        let mut error = Error::new(ErrorKind::Interrupted, format!("interrupted: {source}"));
        error.0.source = Some(source.into());
        error
    }

    pub(crate) fn at(mut self, step: Step) -> Self {
        self.0.step.get_or_insert(step);
        self
    }

    /// Changes how the message refers to the step, if it does: for example, as "iteration 7".
    pub(crate) fn renamed(mut self, name: &str, number: Step) -> Self {
        if let Some(step) = &mut self.0.step {
            let old = format!("step {}", std::mem::replace(step, number));
            self.0.message = self.0.message.replacen(&old, &format!("{name} {number}"), 1);
        }
        self
    }

    /// Whether a wait has run out, for whichever reason.
    pub(crate) fn is_timeout(&self) -> bool {
        matches!(self.kind(), ErrorKind::Timeout | ErrorKind::TooManyMissing | ErrorKind::NoQuorum)
    }

    pub(crate) fn prefixed(mut self, text: &str) -> Self {
        self.0.message.insert_str(0, text);
        self
    }

    pub(crate) fn with_handle(mut self, handle: Handle) -> Self {
        self.0.handle = Some(handle);
        self
    }

    pub(crate) fn with_report(mut self, report: Report) -> Self {
        self.0.report = Some(report);
        self
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        use ErrorKind as Kind;
        let message = fault.to_string();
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
            Fault::Deserted { step, absent, .. } => (Kind::Timeout, Some(step), absent.0),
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
        let mut error = Error::new(kind, message);
        (error.0.step, error.0.ranks) = (step, ranks);
        error
    }
}
