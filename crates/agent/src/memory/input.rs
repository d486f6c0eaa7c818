//! A rank's input to a call, and the checksums that the rank has made of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, Mutex};

use driftsum_ipc::checksum::Prefixes;
use driftsum_ipc::{Segment, Span};

use super::Array;
use super::corruption::{self, Damage};
use crate::lock;

/// A rank's input to a call, in shared memory.
#[derive(Clone)]
pub struct Input {
    pub(super) segment: Option<Arc<Segment>>,
    span: Span,
    /// Shared by all clones, and by the rank's connection.
    pub checks: Arc<InputChecks>,
    /// Where the call's result may be stored.
    pub(super) array: Option<Arc<Array>>,
}

/// What an input's bytes must be, and for how long.
pub struct InputChecks {
    prefixes: Mutex<Prefixes>,
    /// The start and the end of each slice that its result has overwritten, or is about to.
    spent: Mutex<BTreeMap<usize, usize>>,
    is_programs_array: AtomicBool,
    is_returned: AtomicBool,
    /// The count of [`corruption::suspicions`] at the call.
    cleared: u32,
}

impl Default for InputChecks {
    fn default() -> InputChecks {
        let (prefixes, spent, is_programs_array, is_returned) = Default::default();
        let cleared = corruption::suspicions();
        InputChecks { prefixes, spent, is_programs_array, is_returned, cleared }
    }
}

impl InputChecks {
    /// Takes the rank's next [`Prefixes`], and returns how many blocks have one now.
    pub fn append(&self, prefixes: &[u32], is_programs_array: bool) -> usize {
        self.is_programs_array.store(is_programs_array, Ordering::Relaxed);
        let all = &mut lock(&self.prefixes).0;
        all.extend(prefixes);
        all.len()
    }

    /// The call is about to be answered, after which the rank may write to its input. The bytes can still be read, for a
    /// frame that is sent again, but its receiver has no use for them.
    pub fn end(&self) {
        self.is_returned.store(true, Ordering::SeqCst);
    }

    /// Whether [`InputChecks::end`] has been called.
    pub(super) fn is_returned(&self) -> bool {
        // A thread that has seen the rank's later writes must also see that they were allowed.
        fence(Ordering::SeqCst);
        self.is_returned.load(Ordering::SeqCst)
    }

    /// A slice of the input is about to be overwritten by its result.
    pub(super) fn spend(&self, input: &[u8], slice: Range<usize>) {
        if ![slice.start, slice.end].iter().all(|&at| lock(&self.prefixes).cut(input, at)) {
            corruption::stop(Damage::SharedArray);
        }
        lock(&self.spent).insert(slice.start, slice.end);
    }

    fn is_spent(&self, range: &Range<usize>) -> bool {
        lock(&self.spent).range(..range.end).next_back().is_some_and(|(_, &end)| end > range.start)
    }
}

impl Input {
    /// The bytes that `span` names, if they lie in `segment`.
    pub fn new(segment: Option<&Arc<Segment>>, span: Span) -> Option<Input> {
        if span.len == 0 {
            return Some(Input::unmapped(Span::EMPTY));
        }
        segment?.locate(span)?;
        Some(Input { segment: segment.cloned(), span, checks: Arc::default(), array: None })
    }

    /// Stands for the bytes that `span` names, in a segment that the agent can't map. Its call will fail.
    pub fn unmapped(span: Span) -> Input {
        Input { segment: None, span, checks: Arc::default(), array: None }
    }

    /// Lets the result be stored in the bytes that `span` names, if they are fit for that. The rank has `calls_ahead` other
    /// calls in flight.
    pub fn with_array(
        self,
        segment: &Arc<Segment>,
        span: Span,
        calls_ahead: usize,
    ) -> Option<Input> {
        let array = Array::new(segment, span, (self.span, self.checks.clone()), calls_ahead)?;
        Some(Input { array: Some(array.into()), ..self })
    }

    /// Whether the call's result may be stored over these very bytes.
    pub(super) fn may_be_overwritten(&self) -> bool {
        self.array.as_ref().is_some_and(|array| array.is_input)
    }

    /// Makes the checksums of the bytes as they are now, for tests that have no rank to do so.
    pub fn with_checksums(self) -> Input {
        lock(&self.checks.prefixes).append(self.bytes());
        self
    }

    /// The rank's name for the bytes.
    pub fn span(&self) -> Span {
        self.span
    }

    /// How many bytes it has.
    pub fn size(&self) -> u64 {
        self.span.len
    }

    pub(super) fn bytes(&self) -> &[u8] {
        let len = self.span.len as usize;
        let start = super::address_in(self.segment.as_deref(), self.span, 0, len);
        // SAFETY: `address_in` has checked the bounds, `self` keeps the mapping alive, and seals keep it from shrinking.
        // If the rank writes meanwhile, only numbers change: no length, index or branch that guards memory depends on them.
        unsafe { slice::from_raw_parts(start, len) }
    }

    /// The CRC that the rank has given for `range`, for a frame's receiver to check. There is none if the bytes may no
    /// longer have it, since that frame could then be refused for ever.
    pub(super) fn known_crc(&self, range: Range<usize>) -> Option<u32> {
        let InputChecks { prefixes, is_returned, cleared, .. } = &*self.checks;
        if is_returned.load(Ordering::SeqCst) || *cleared != corruption::suspicions() {
            return None;
        }
        if self.checks.is_spent(&range) {
            return None;
        }
        lock(prefixes).crc_of(self.bytes(), range)
    }

    /// Ends the agent unless `range`, which was read with this CRC, is what the rank handed over. Once a slice has its result,
    /// only the sum that `makes_result` has any use for its bytes.
    pub(super) fn check(&self, range: Range<usize>, crc: u32, makes_result: bool) {
        let InputChecks { prefixes, is_programs_array, .. } = &*self.checks;
        if lock(prefixes).confirm(self.bytes(), range.clone(), crc) {
            return;
        }
        if !self.checks.is_returned() && (makes_result || !self.checks.is_spent(&range)) {
            corruption::stop(match is_programs_array.load(Ordering::Relaxed) {
                true => Damage::SharedArray,
                false => Damage::CopyOfInput,
            });
        }
    }
}
