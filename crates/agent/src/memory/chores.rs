//! Sums and stores that other threads do. Whoever needs one sooner does it itself, or waits for the thread that is.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use driftsum_handover::{Span, copy_part};

use super::{Buffer, Value};
use crate::lock;

/// A value to work out, and perhaps to store.
pub struct Chore {
    /// Locked while it runs, and empty afterwards, so that it keeps no memory alive.
    work: Mutex<Option<(Value, Option<Buffer>)>>,
    /// The result that it writes, if any, and which of its bytes.
    result: Option<Span>,
    range: Range<u64>,
}

impl Chore {
    pub(super) fn compute(value: Value) -> Chore {
        Chore { result: None, range: 0..value.size() as u64, work: Some((value, None)).into() }
    }

    pub(super) fn store(value: Value, buffer: Buffer, offset: u64) -> Chore {
        let (result, range) = (Some(buffer.span()), offset..offset + value.size() as u64);
        Chore { result, range, work: Some((value, Some(buffer))).into() }
    }

    pub(super) fn bytes(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Returns once the work is done, by this thread or another.
    pub fn run(&self) {
        let mut work = lock(&self.work);
        let Some((value, buffer)) = work.take() else { return };
        let bytes = value.bytes();
        if let Some(buffer) = buffer {
            let to = buffer.address(self.range.start, bytes.len());
            // SAFETY: `address` has checked the bounds, and `buffer` keeps our writable mapping alive. Each part is
            // stored once, and nobody reads it before this has run, so the source lies elsewhere too.
            unsafe { copy_part(bytes.as_ptr(), to, bytes.len(), buffer.span().len as usize) };
        }
    }

    fn is_done(&self) -> bool {
        self.work.try_lock().is_ok_and(|work| work.is_none())
    }
}

/// The chores that may not be done yet, oldest first.
#[derive(Default)]
pub struct Chores {
    fresh: Vec<Arc<Chore>>,
    handed_out: Vec<Arc<Chore>>,
}

impl Chores {
    pub(super) fn add(&mut self, chore: Chore) {
        self.fresh.push(chore.into());
    }

    /// The next chore needs `operand`, so one thread may as well do both while the bytes are in its cache.
    pub(super) fn absorb(&mut self, operand: &Value) {
        let computes_it = |chore: &Arc<Chore>| match &*lock(&chore.work) {
            Some((value, None)) => value.is_clone_of(operand),
            _ => false,
        };
        self.fresh.pop_if(|last| computes_it(last));
    }

    /// Gives each new chore to `worker`.
    pub fn hand_out(&mut self, worker: impl FnMut(Arc<Chore>)) {
        self.handed_out.retain(|chore| !chore.is_done());
        self.fresh.iter().cloned().for_each(worker);
        self.handed_out.append(&mut self.fresh);
    }

    /// Returns once every store to these bytes has been made.
    pub fn finish_stores(&self, buffer: &Buffer, bytes: &Range<u64>) {
        let overlaps = |chore: &&Arc<Chore>| {
            chore.result == Some(buffer.span())
                && chore.range.start < bytes.end
                && bytes.start < chore.range.end
        };
        self.newest_first().filter(overlaps).for_each(|chore| chore.run());
    }

    /// Returns once every chore is done.
    pub fn finish_all(&self) {
        self.newest_first().for_each(|chore| chore.run());
    }

    /// The other threads start from the oldest.
    fn newest_first(&self) -> impl Iterator<Item = &Arc<Chore>> {
        self.handed_out.iter().chain(&self.fresh).rev()
    }
}
