//! The shared arrays that a rank lends to its agent, and a check of what the program finds in them.

use std::collections::BTreeMap;

use driftsum_protocol::client::{ArrayLoan, Binding, CallId, Chore, Found, LentArray};

use crate::memory::Simulated;
use crate::trace::mark;

/// An array as the program sees it. The result that the agent stores is checked elsewhere, so this only counts bytes.
struct Array<M: Simulated> {
    input: M::Input,
    /// How many bytes the agent had stored when the array was taken back, when it was restored, and when the program got
    /// it back.
    taken_at: Option<u64>,
    restored_at: u64,
    returned_at: Option<u64>,
    /// The input was put back over whatever the program had written since.
    has_lost_writes: bool,
}

impl<M: Simulated> Array<M> {
    /// How many of the agent's bytes have reached the program's pages.
    fn reached(&self) -> u64 {
        self.taken_at.unwrap_or_else(|| M::stored_bytes(&self.input))
    }
}

impl<M: Simulated> LentArray for Array<M> {
    fn is_shared(&self) -> bool {
        self.taken_at.is_none()
    }

    fn take_back(&mut self) {
        self.taken_at = Some(self.reached());
    }

    fn restore(&mut self) {
        self.restored_at = self.reached();
        self.has_lost_writes |= self.returned_at.is_some();
        if self.restored_at > 0 {
            mark("an array is restored".into());
        }
    }
}

/// The loans of calls that have not ended.
pub struct Arrays<M: Simulated>(BTreeMap<CallId, (ArrayLoan, Array<M>)>);

impl<M: Simulated> Arrays<M> {
    pub fn new() -> Self {
        Arrays(BTreeMap::new())
    }

    pub fn lend(&mut self, id: CallId, input: M::Input) {
        M::lend_array(&input);
        let (taken_at, restored_at, returned_at, has_lost_writes) = Default::default();
        let array = Array { input, taken_at, restored_at, returned_at, has_lost_writes };
        self.0.insert(id, (ArrayLoan::default(), array));
    }

    /// Does to a call's array what the library would. An error says what the program would find wrong.
    pub fn do_chore(
        &mut self,
        call: Binding,
        chore: &Chore<M::Buffer>,
    ) -> Result<(), &'static str> {
        let Some((loan, array)) = self.0.get_mut(&call.id) else { return Ok(()) };
        let (mut found, mut is_in_place) = (None, false);
        match chore {
            Chore::Stream { .. } => return Ok(()),
            Chore::Withdraw | Chore::Detach(_) | Chore::Abandon(_) => loan.withdraw(array),
            Chore::Deliver(Err(_)) => loan.handle_failure(array),
            Chore::Deliver(Ok(it)) => {
                is_in_place = M::is_in_place(&it.result);
                found = Some(loan.find_result(is_in_place, array));
            }
            Chore::Release => {}
        }
        let (reached, stored) = (array.reached(), M::stored_bytes(&array.input));
        match found {
            Some(Found::InTheOldPages) => mark("a result is found in an array's old pages".into()),
            Some(Found::WithTheAgent) if stored > 0 && call.made_in.is_some() => {
                mark("a sum in place is carried over".into());
            }
            Some(Found::WithTheAgent) if stored > 0 => mark("a sum in place is done again".into()),
            _ => {}
        }
        let is_whole = is_in_place && array.returned_at.is_none() && reached == stored;
        let verdict = match found {
            _ if *array.returned_at.get_or_insert(reached) != reached || array.has_lost_writes => {
                Err("using an array that was written to after it got it back")
            }
            Some(Found::InTheArray) if !is_whole => Err("given an array that lacks its result"),
            None if reached > array.restored_at => Err("given an array back that is not as it was"),
            _ => Ok(()),
        };
        if !matches!(chore, Chore::Withdraw | Chore::Detach(_)) {
            if array.is_shared() {
                M::return_array(&array.input);
            }
            self.0.remove(&call.id);
        }
        verdict
    }
}
