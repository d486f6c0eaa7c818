//! Lending a shared array to the agent, which stores a sum straight into it while the rest is still on the network.
//!
//! The agent writes before the step has committed, so the call may yet fail, and a stopped agent may write at any later
//! time. The program must still find its array as it was after any error outside an iteration, and must never see a
//! store once it has the array back.
//!
//! | the call | the agent reads | after an error the array has |
//! |---|---|---|
//! | in an iteration, across replicas, unless [`ArrayLoan::with_copy`] | the array itself, and writes over it | any bytes |
//! | any other | a copy, which the rank makes as it takes the input's checksums | its input, from that copy |
//!
//! The agent's half is [`crate::Memory::in_place`].

use super::{Client, Driver, Submission};

/// What a driver can do to an array that it has lent.
pub trait LentArray {
    /// Whether the program still sees the agent's stores. Another call may have taken the same pages back.
    fn is_shared(&self) -> bool;
    /// Gives the program pages of its own, and leaves the old ones to the agent. It needs nothing from the agent.
    fn take_back(&mut self);
    /// Puts the input back, from its copy.
    fn restore(&mut self);
}

/// Where a completed call's result is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// The program has it already.
    InTheArray,
    /// In the pages that the array had before it was taken back.
    InTheOldPages,
    /// In the agent's own memory, as any other call's is.
    WithTheAgent,
}

/// One call's loan of its array.
#[derive(Clone, Copy, Debug)]
pub struct ArrayLoan {
    has_copy: bool,
    /// The program has the array back, and may have written to it.
    is_over: bool,
}

impl ArrayLoan {
    /// Whether the agent must be given a copy of the input. If not, the result overwrites the only one.
    pub fn has_copy(&self) -> bool {
        self.has_copy
    }

    /// Keeps a copy in an iteration too. The library always does: a wait may time out in an attempt that goes on to commit,
    /// and the program is then promised its input.
    pub fn with_copy(self) -> ArrayLoan {
        ArrayLoan { has_copy: true, ..self }
    }

    /// The program gets its array back, although the agent has not answered.
    pub fn withdraw(&mut self, array: &mut impl LentArray) {
        if !self.is_over {
            array.take_back();
        }
        self.handle_failure(array);
    }

    /// The call has failed, and the agent will store nothing more that the program could see.
    pub fn handle_failure(&mut self, array: &mut impl LentArray) {
        if !std::mem::replace(&mut self.is_over, true) && self.has_copy {
            array.restore();
        }
    }

    /// Where to get the result from. It `is_in_place` if the agent has stored it in the pages that it was lent.
    pub fn find_result(&self, is_in_place: bool, array: &impl LentArray) -> Found {
        match is_in_place {
            true if array.is_shared() => Found::InTheArray,
            true => Found::InTheOldPages,
            false => Found::WithTheAgent,
        }
    }
}

impl<D: Driver> Client<D> {
    /// The terms on which this call, a sum in place, may lend its array.
    pub fn lend_array(&self, submission: &Submission) -> ArrayLoan {
        // When a replica is lost, the others go on with their attempt, and do its unfinished calls again. That ends with
        // the first result from across replicas anyway, so only such calls give their inputs up.
        let whole = (0, self.settings.world_size - 1);
        let (first, last) = self.groups.outermost_ranks(submission.group).unwrap_or(whole);
        let is_across = self.settings.replica_size.is_some_and(|size| first / size != last / size);
        ArrayLoan { has_copy: !(submission.made_in.is_some() && is_across), is_over: false }
    }
}
