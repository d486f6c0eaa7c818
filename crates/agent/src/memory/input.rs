//! A rank's input to a call, and the checksums that the rank has made of it.

use std::ops::Range;
use std::slice;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, Mutex};

use driftsum_ipc::checksum::Prefixes;
use driftsum_ipc::{Segment, Span};

use super::corruption::{self, Damage};
use crate::lock;

/// A rank's input to a call, in shared memory.
#[derive(Clone)]
pub struct Input {
    pub(super) segment: Option<Arc<Segment>>,
    span: Span,
    /// Shared by all clones, and by the rank's connection.
    pub checks: Arc<InputChecks>,
}

/// What an input's bytes must be, and for how long.
pub struct InputChecks {
    prefixes: Mutex<Prefixes>,
    is_programs_array: AtomicBool,
    is_returned: AtomicBool,
    /// The count of [`corruption::suspicions`] at the call.
    cleared: u32,
}

impl Default for InputChecks {
    fn default() -> InputChecks {
        let (prefixes, is_programs_array, is_returned) = Default::default();
        InputChecks { prefixes, is_programs_array, is_returned, cleared: corruption::suspicions() }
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
}

impl Input {
    /// The bytes that `span` names, if they lie in `segment`.
    pub fn new(segment: Option<&Arc<Segment>>, span: Span) -> Option<Input> {
        if span.len == 0 {
            return Some(Input::unmapped(Span::EMPTY));
        }
        segment?.locate(span)?;
        Some(Input { segment: segment.cloned(), span, checks: Arc::default() })
    }

    /// Stands for the bytes that `span` names, in a segment that the agent can't map. Its call will fail.
    pub fn unmapped(span: Span) -> Input {
        Input { segment: None, span, checks: Arc::default() }
    }

    /// Makes the checksums of the bytes as they are now, for tests that have no rank to do so.
    pub fn with_checksums(self) -> Input {
        lock(&self.checks.prefixes).append(self.bytes());
        self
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
        lock(prefixes).crc_of(self.bytes(), range)
    }

    /// Ends the agent unless `range`, which was read with this CRC, is what the rank handed over.
    pub(super) fn check(&self, range: Range<usize>, crc: u32) {
        let InputChecks { prefixes, is_programs_array, is_returned, .. } = &*self.checks;
        if lock(prefixes).confirm(self.bytes(), range, crc) {
            return;
        }
        // A thread that has seen the rank's later writes must also see that they were allowed.
        fence(Ordering::SeqCst);
        if !is_returned.load(Ordering::SeqCst) {
            corruption::stop(match is_programs_array.load(Ordering::Relaxed) {
                true => Damage::SharedArray,
                false => Damage::CopyOfInput,
            });
        }
    }
}
