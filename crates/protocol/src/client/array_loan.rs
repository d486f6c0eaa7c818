//! Lending a shared array to the agent, which stores a sum straight into it while the rest is still on the network.
//!
//! The agent writes before the step has committed, so the call may yet fail, and a stopped agent may write at any later
//! time. The program must still find its array as it was after any error, and must never see a store once it has the
//! array back. So the agent reads a copy, which the rank makes as it takes the input's checksums, and the array is
//! restored from that copy. An iteration needs it too: a wait may time out in an attempt that goes on to commit.
//!
//! The agent's half is [`crate::Memory::in_place`].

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
#[derive(Clone, Copy, Debug, Default)]
pub struct ArrayLoan {
    /// The program has the array back, and may have written to it.
    is_over: bool,
}

impl ArrayLoan {
    /// The program gets its array back, although the agent has not answered.
    pub fn withdraw(&mut self, array: &mut impl LentArray) {
        if !self.is_over {
            array.take_back();
        }
        self.handle_failure(array);
    }

    /// The call has failed, and the agent will store nothing more that the program could see.
    pub fn handle_failure(&mut self, array: &mut impl LentArray) {
        if !std::mem::replace(&mut self.is_over, true) {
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
