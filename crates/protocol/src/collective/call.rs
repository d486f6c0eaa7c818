//! A local rank's call to a collective, and how steps find the calls that are bound to them.

use crate::{GroupId, Rank, SaveMark, Signature, Splits, Step, Time};

/// The unanswered calls of this host's ranks. Steps only read them.
pub(crate) trait Calls<I> {
    /// Whether the rank runs on this host.
    fn is_local(&self, rank: Rank) -> bool;
    /// The call by which a rank takes part in a step, if it has made one.
    fn call(&self, rank: Rank, group: GroupId, step: Step) -> Option<&Call<I>>;
    /// The most unanswered calls that any one rank has in a group.
    fn depth(&self, group: GroupId) -> usize;
    /// Whether any rank has joined a group, or has unanswered calls to it.
    fn is_in_use(&self, group: GroupId) -> bool;
    /// What goes with the ranks' votes for an iteration.
    fn save_mark(&self, now: Time) -> SaveMark;
    /// Whether the loss of a replica would abort the rank's open attempt, whatever becomes of its unanswered calls.
    fn counts_on_members(&self, rank: Rank) -> bool;
}

/// One unanswered call.
pub(crate) struct Call<I> {
    pub step: Step,
    /// The rank's own number for it.
    pub ticket: Step,
    pub signature: Signature,
    pub splits: Splits,
    /// Nothing, for a vote.
    pub input: Option<I>,
    pub made: Time,
    /// How many of the input's bytes have yet to be handed over.
    pub unfilled: u64,
    pub filled: u64,
}

impl<I> Call<I> {
    /// A call that has no step yet, and waits for no bytes.
    pub fn new(made: Time, ticket: Step, signature: Signature, input: Option<I>) -> Self {
        let splits = Splits::default();
        Call { step: 0, ticket, signature, splits, input, made, unfilled: 0, filled: 0 }
    }

    /// Whether all the input in the first so many bytes has been handed over, so that they may be written over.
    pub fn has_filled(&self, bytes: u64) -> bool {
        self.unfilled == 0 || self.filled >= bytes
    }
}
