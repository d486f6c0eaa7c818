//! A rank's own array, into which the agent stores that rank's result.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use driftsum_ipc::{Segment, Span};

use super::InputChecks;

/// The bytes that one call has lent to the agent for writing.
pub struct Array {
    pub(super) segment: Arc<Segment>,
    span: Span,
    /// The rank's arrays that are being written in turn take this much memory.
    pub(super) cycle_bytes: u64,
    /// Whether these very bytes are the call's input.
    pub(super) is_input: bool,
    pub(super) checks: Arc<InputChecks>,
    /// The node has ordered a store, which may be yet to run.
    is_written: AtomicBool,
}

impl Array {
    /// The bytes that `span` names, if the agent may write to them. They must have the size of the call's `input`, and
    /// either be that input or lie apart from it.
    pub(super) fn new(
        segment: &Arc<Segment>,
        span: Span,
        (input, checks): (Span, Arc<InputChecks>),
        calls_ahead: usize,
    ) -> Option<Array> {
        segment.locate(span)?;
        let is_input = span == input;
        let overlaps =
            span.segment == input.segment && span.offset.abs_diff(input.offset) < span.len;
        (segment.is_writable() && span.len == input.len && is_input == overlaps).then(|| Array {
            segment: segment.clone(),
            span,
            cycle_bytes: span.len.saturating_mul(calls_ahead as u64 + 1),
            is_input,
            checks,
            is_written: AtomicBool::new(false),
        })
    }

    /// Whether it can take a result of this size. Only one try at a step gets it, since the stores of an earlier try may
    /// still be with the workers.
    pub(super) fn is_free_for(&self, bytes: u64) -> bool {
        self.span.len == bytes && !self.is_written()
    }

    pub(super) fn is_written(&self) -> bool {
        self.is_written.load(Ordering::Relaxed)
    }

    pub(super) fn expect_store(&self) {
        self.is_written.store(true, Ordering::Relaxed);
    }

    /// The address of `len` bytes at `offset`, which must lie inside.
    pub(super) fn address(&self, offset: u64, len: usize) -> *mut u8 {
        super::address_in(Some(&self.segment), self.span, offset, len)
    }

    /// Like [`Array::address`], for bytes that are about to be written.
    pub(super) fn prepare(&self, offset: u64, len: usize) -> *mut u8 {
        let (address, all) = (self.address(offset, len), self.span.len as usize);
        if self.is_input {
            // SAFETY: as in `Input::bytes`.
            let input = unsafe { std::slice::from_raw_parts(self.address(0, all), all) };
            self.checks.spend(input, offset as usize..offset as usize + len);
        }
        address
    }
}
