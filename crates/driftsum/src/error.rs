//! Why a call failed.

use driftsum_protocol::client::{ErrorKind, Failure};
use driftsum_protocol::{Fault, Rank, Step};

use crate::{Handle, Report};

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error from the application's own code: `save`, `load`, `update` or an interrupt check.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// An error that names the step, the ranks concerned and the remedy. The caller's buffers are as they were, unless
/// it has a [`report`](Error::report), or the call was in an iteration.
#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub struct Error(Box<Details>);

#[derive(Clone, Debug)]
struct Details {
    failure: Failure,
    handle: Option<Handle>,
    report: Option<Report>,
    source: Option<std::sync::Arc<dyn std::error::Error + Send + Sync>>,
}

impl std::fmt::Display for Details {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.failure.message)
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
        Failure::new(kind, message).into()
    }

    /// What went wrong.
    pub fn kind(&self) -> ErrorKind {
        self.0.failure.kind
    }

    /// The step concerned, if there is one.
    pub fn step(&self) -> Option<Step> {
        self.0.failure.step
    }

    /// The ranks concerned, numbered across the whole job.
    pub fn ranks(&self) -> &[Rank] {
        &self.0.failure.ranks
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
        self.0.failure.kind = ErrorKind::Aborted;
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
        self.0.failure.step.get_or_insert(step);
        self
    }

    pub(crate) fn is_timeout(&self) -> bool {
        self.0.failure.is_timeout()
    }

    /// The error without its handle, its report and its source.
    pub(crate) fn failure(&self) -> &Failure {
        &self.0.failure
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

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Error(Box::new(Details { failure, handle: None, report: None, source: None }))
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        Failure::from(fault).into()
    }
}
