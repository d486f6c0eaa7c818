//! Stand-ins for bytes: symbols that know how they were computed, or mere lengths.

mod lengths;
pub mod symbolic;

use std::fmt;
use std::rc::Rc;

use driftsum_protocol::{GroupId, Incarnation, Memory, Rank, Signature, Step};
pub use lengths::Lengths;

/// One rank's call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub rank: Rank,
    pub incarnation: Incarnation,
    /// An index into the program's groups.
    pub group: usize,
    pub step: Step,
    pub signature: Signature,
    pub round: u64,
    /// The rank was catching up, and skipped its compute.
    pub junk: bool,
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Call { rank, group, step, signature, .. } = self;
        let junk = if self.junk { "junk " } else { "" };
        write!(f, "rank {rank}'s {junk}{signature} for step {step} of group {group}")
    }
}

/// What the bytes of an input are.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    Call(Call),
    /// The application's state, as of the start of this round and these steps.
    State {
        rank: Rank,
        round: u64,
        steps: Rc<[(GroupId, Step)]>,
    },
}

/// The ranks' and the experiment's side of a [`Memory`].
pub trait Simulated: Memory + Default {
    /// An input with nothing filled in yet.
    fn input(origin: Origin, bytes: u64) -> Self::Input;

    /// From now on, only this much of the input may be read.
    fn set_valid(input: &Self::Input, bytes: u64);

    /// Makes allocations fail, or work again.
    fn set_exhausted(&mut self, exhausted: bool);
}
