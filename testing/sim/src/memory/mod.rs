//! Two replacements for payload memory: symbolic formulas, for checking results, and bare lengths, for timing.

mod lengths;
pub mod symbolic;

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use driftsum_lab::Data;
use driftsum_protocol::iteration::Attempt;
use driftsum_protocol::{Epoch, Incarnation, Memory, Rank, Signature, Step};
pub use lengths::{Length, Lengths};

/// What the calls that make up one step have in common. No two steps of a job have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StepName {
    /// The run that the caller was in.
    pub run: u64,
    /// The iteration that the step is in, or that comes after it. Always 0 in a plain job.
    pub iteration: Step,
    /// The view of the attempt that the step is in, if it is in one.
    pub epoch: Option<Epoch>,
    /// An index into the program's groups.
    pub group: usize,
    /// How many steps with the same other fields came before.
    pub index: Step,
}

impl StepName {
    pub fn attempt(&self) -> Option<Attempt> {
        self.epoch.map(|epoch| Attempt { epoch, number: self.iteration })
    }
}

impl fmt::Display for StepName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "g{}s{}", self.group, self.index)?;
        match (self.iteration, self.epoch) {
            (0, None) => Ok(()),
            (iteration, None) => write!(f, "i{iteration}"),
            (iteration, Some(epoch)) => write!(f, "i{iteration}e{epoch}"),
        }
    }
}

/// One rank's call. It is also the symbol for that call's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub rank: Rank,
    pub incarnation: Incarnation,
    pub step: StepName,
    pub signature: Signature,
    pub round: u64,
    /// What the input was computed from.
    pub state: State,
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "rank {}'s {} for {}", self.rank, self.signature, self.step)
    }
}

/// A rank's share of a model, as a digest of all that went into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State(u64);

impl State {
    /// The state after a callback has failed, or after loading bytes that were not a state.
    pub const DAMAGED: State = State(0);

    /// What a process starts with.
    pub fn initial(shard: u32) -> State {
        State(digest(shard))
    }

    /// The state after an `update` with these results, each given by its digest.
    pub fn update(self, results: &[u64]) -> State {
        State(digest((self, results)))
    }

    /// The difference between two states, or a state with such a difference applied.
    pub fn xor(self, other: State) -> State {
        State(self.0 ^ other.0)
    }
}

/// What a host has for frames that wait, in place of the usual amounts.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub spare_bytes: u64,
    pub window_bytes: u64,
}

pub fn digest(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// The ranks' and the experiment's side of a [`Memory`].
pub trait Simulated: Memory + Default {
    /// An input with nothing filled in yet.
    fn input(call: Call, bytes: u64) -> Self::Input;

    /// From now on, only this much of the input may be read.
    fn set_valid(input: &Self::Input, bytes: u64);

    /// Lets the agent store the result in the call's array. The input is a copy of it.
    fn lend_array(_input: &Self::Input) {}

    /// From now on the program would see any store to that array, so there must be none.
    fn return_array(_input: &Self::Input) {}

    /// How many bytes the agent has stored in it.
    fn stored_bytes(_input: &Self::Input) -> u64 {
        0
    }

    /// Whether a result is in its ranks' arrays.
    fn is_in_place(_result: &Self::Buffer) -> bool {
        false
    }

    /// A digest of a result's formulas, which doesn't depend on how the result was cut into slices.
    fn digest(result: &Self::Buffer) -> u64;

    /// The state that a broadcast has brought.
    fn state_in(result: &Self::Buffer) -> State;

    /// What a record or a snapshot holds, if all its bytes are of one item and in their places.
    fn state_in_item(item: &Self::Buffer) -> State {
        Self::state_in(item)
    }

    /// Says what the ranks contribute, which decides how far compression shrinks each value.
    fn set_data(&mut self, _data: Data) {}

    /// Gives the host a budget of its own.
    fn set_budget(&mut self, _budget: Budget) {}

    /// If it has one, the most that may wait here now: the spare memory, and the windows that the node has reserved.
    fn most_waiting_bytes(&self) -> Option<u64> {
        None
    }

    /// Makes allocations fail, or work again.
    fn set_exhausted(&mut self, exhausted: bool);
}
