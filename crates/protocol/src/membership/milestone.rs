//! Tells when the job has committed an iteration that began after some moment.
//!
//! A host that has lost its memory may have voted for commits that nobody else in a formation knows of. That stops
//! mattering once the job is known to have committed without it.

use crate::{Head, StateName};

#[derive(Default)]
pub(super) struct Milestone {
    /// The first state that was seen, of the newest view in which any was.
    first: Option<StateName>,
}

impl Milestone {
    /// Takes the newest state that a voter knows of now. The next commit may have been under way already, so it takes two.
    pub fn is_passed_by(&mut self, head: Head) -> bool {
        let Some(state) = head.state else { return false };
        self.first.take_if(|first| (first.run, first.epoch) != (state.run, state.epoch));
        state.count.saturating_sub(self.first.get_or_insert(state).count) >= 2
    }
}
