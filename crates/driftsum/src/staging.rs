//! Shared memory into which inputs are copied, reused from step to step.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};
use std::time::{Duration, Instant};

use driftsum_ipc::{Segment, Span, headroom};

use crate::agent_channel::Export;
use crate::{Error, ErrorKind, Region, Result};

const ALIGNMENT: usize = 64;
const MIN_SLAB_BYTES: usize = 256 << 10;
/// Slabs double up to this size while calls pile up, so that thousands of small calls need few descriptors.
const MAX_DOUBLING_BYTES: usize = 64 << 20;
const KEEP_IDLE: Duration = Duration::from_secs(60);

/// A copy of this size gets huge pages, which are cheaper to fill, to add and to send.
const LEAST_HUGE_BYTES: usize = 8 << 20;

/// Copies that only buy speed take at most `available memory / this` in each rank.
const SPARE_SHARE: u64 = 16;

/// Bytes that the agent can read. They stay as they are until this is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Exported {
    pub export: Arc<Export>,
    pub offset: usize,
    pub len: usize,
    /// From here on, the bytes have never been written, and so their pages aren't mapped yet.
    pub fresh_from: usize,
}

impl Exported {
    pub fn span(&self) -> Span {
        self.export.segment.span(self.offset as u64, self.len as u64)
    }

    /// Maps those pages of `bytes` that are fresh, since they are about to be written.
    pub fn prepare(&self, bytes: Range<usize>) {
        let [start, end] =
            [bytes.start.max(self.fresh_from), bytes.end].map(|at| (self.offset + at) as u64);
        if start < end {
            self.export.segment.populate_range(start..end, self.len >= LEAST_HUGE_BYTES);
        }
    }

    pub fn region(&self) -> Region {
        Region::new(self.export.segment.as_ptr().wrapping_add(self.offset), self.len)
    }
}

/// Calls complete in order, so a slab is filled from one end and used again when all of it is free.
#[derive(Debug)]
struct Slab {
    export: Arc<Export>,
    top: usize,
    /// The highest that `top` has been.
    extent: usize,
    last_used: Instant,
}

impl Slab {
    fn bytes(&self) -> usize {
        self.export.segment.bytes() as usize
    }
}

/// One rank's slabs. Their total size is a small multiple of the recent peak of bytes in flight.
#[derive(Debug, Default)]
pub(crate) struct Staging {
    slabs: Vec<Slab>,
}

impl Staging {
    /// Room for `len` bytes.
    pub fn take(&mut self, len: usize) -> Result<Exported> {
        let now = Instant::now();
        self.take_idle(now);

        let roomy =
            self.slabs.iter().enumerate().filter(|(_, slab)| slab.bytes() - slab.top >= len);
        let index = match roomy.min_by_key(|(_, slab)| slab.bytes()) {
            Some((index, _)) => index,
            None => self.grow(len, now).map_err(|error| no_memory(len, &error))?,
        };
        let slab = &mut self.slabs[index];
        let (offset, fresh_from) = (slab.top, slab.extent - slab.top);
        let exported = Exported { export: slab.export.clone(), offset, len, fresh_from };
        (slab.top, slab.last_used) = ((slab.top + len).next_multiple_of(ALIGNMENT), now);
        slab.extent = slab.extent.max(slab.top);
        Ok(exported)
    }

    /// The same, for a call that can do without, and so must not take memory that others may need.
    pub fn take_spare(&mut self, len: usize) -> Option<Exported> {
        self.take_idle(Instant::now());
        let wanted = (self.slabs.iter().map(Slab::bytes).sum::<usize>() + len) as u64;
        let is_spare = self.slabs.iter().any(|slab| slab.bytes() - slab.top >= len)
            || wanted <= headroom::available_bytes() / SPARE_SHARE
                && headroom::available_addresses().is_none();
        is_spare.then(|| self.take(len).ok())?
    }

    /// Empties the slabs that no call uses, and removes those that none has used for long.
    pub fn take_idle(&mut self, now: Instant) -> Vec<Arc<Export>> {
        for slab in self.slabs.iter_mut().filter(|slab| Arc::strong_count(&slab.export) == 1) {
            slab.top = 0;
        }
        // Another thread may have read a slab just before dropping its reference. Order that read before our writes.
        fence(Ordering::Acquire);
        let is_idle = |slab: &mut Slab| slab.top == 0 && now - slab.last_used >= KEEP_IDLE;
        self.slabs.extract_if(.., is_idle).map(|slab| slab.export).collect()
    }

    fn grow(&mut self, len: usize, now: Instant) -> io::Result<usize> {
        self.slabs.retain(|slab| slab.top > 0);
        let busy = self.slabs.iter().map(Slab::bytes).sum::<usize>();
        // Round up, so that slowly growing calls don't need a new slab at every step.
        let rounded = len.next_multiple_of((len.next_power_of_two() / 16).max(MIN_SLAB_BYTES));
        let segment = match busy.min(MAX_DOUBLING_BYTES) {
            // Later calls will fill the rest, when memory may have run out.
            doubled if doubled > rounded => Segment::create(doubled as u64),
            _ => Segment::create_to_fill(rounded as u64),
        };
        self.slabs.push(Slab { export: Export::new(segment?)?, top: 0, extent: 0, last_used: now });
        Ok(self.slabs.len() - 1)
    }
}

pub(crate) fn no_memory(bytes: usize, cause: &io::Error) -> Error {
    let text = format!("no shared memory for {bytes} bytes: {cause}. Use fewer or smaller buffers");
    Error::new(ErrorKind::OutOfMemory, text)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    fn held(staging: &Staging) -> usize {
        staging.slabs.iter().map(Slab::bytes).sum()
    }

    #[test]
    fn changing_sizes_need_no_more_than_the_largest() {
        let mut staging = Staging::default();
        for step in 1..500 {
            staging.take(step * 7919 * 131 % (8 << 20) + 1).unwrap();
            assert!(held(&staging) <= 8 << 20);
        }
    }

    #[test]
    fn only_slabs_that_no_call_has_used_for_long_are_idle() {
        let mut staging = Staging::default();
        let (kept, done) = (staging.take(1 << 20).unwrap(), staging.take(4 << 20).unwrap());
        let last_used = staging.slabs[1].last_used;
        drop(done);
        assert!(staging.take_idle(last_used + KEEP_IDLE / 2).is_empty());
        assert_eq!(staging.take_idle(last_used + KEEP_IDLE).len(), 1);
        assert_eq!(held(&staging), kept.len);
    }

    #[test]
    fn calls_in_flight_share_few_slabs_and_never_overlap() {
        let (mut staging, mut window) = (Staging::default(), VecDeque::<Exported>::new());
        for _ in 0..5000 {
            let new = staging.take(4000).unwrap();
            let at = new.region().addresses();
            let mut others = window.iter().map(|other| other.region().addresses());
            assert!(others.all(|other| other.end <= at.start || at.end <= other.start));
            window.push_back(new);
            window.drain(..window.len().saturating_sub(1000));
        }
        assert!(staging.slabs.len() <= 8 && held(&staging) <= 4 * 4000 * 1000);
    }
}
