//! Who stores each slice of a result: the thread that has read it, or the node.
//!
//! This touches no bytes itself, so `loom` can try every interleaving of it.

use std::sync::PoisonError;

use super::{Mutex, MutexGuard};

/// A reader holds a slice's lock while it stores. Only a repeated frame or the end of a try at a step ever waits for one, and
/// then for one copy.
pub struct Claims(Box<[Mutex<Claim>]>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    Free,
    Landed,
    /// No reader may write to it any more.
    Withdrawn,
}

impl Claims {
    pub fn new(slices: usize) -> Claims {
        Claims((0..slices).map(|_| Mutex::new(Claim::Free)).collect())
    }

    /// For a reader: runs `store` if the slice is free. That returns nothing if the bytes were damaged, which leaves the slice free
    /// for its next copy.
    pub fn land<T>(&self, slice: usize, store: impl FnOnce() -> Option<T>) -> Option<T> {
        let mut claim = self.0[slice].try_lock().ok().filter(|claim| **claim == Claim::Free)?;
        store().inspect(|_| *claim = Claim::Landed)
    }

    /// For the node: returns whether a reader has stored the slice. Either way no reader writes to it from now on.
    pub fn withdraw(&self, slice: usize) -> bool {
        std::mem::replace(&mut *self.lock(slice), Claim::Withdrawn) == Claim::Landed
    }

    pub fn withdraw_all(&self) {
        (0..self.0.len()).for_each(|slice| _ = self.withdraw(slice));
    }

    fn lock(&self, slice: usize) -> MutexGuard<'_, Claim> {
        self.0[slice].lock().unwrap_or_else(PoisonError::into_inner)
    }
}
