//! Copying into buffers that may be too large for the caches.

use std::marker::PhantomData;

use crate::pass::{Sink, fence, pass};

/// A buffer of this size would have left the cache before anybody reads it.
const BEYOND_CACHE_BYTES: usize = 8 << 20;

/// From this size on, another core reads a part sooner from memory than from this core's cache, unless both share a cache.
const HANDED_OVER_BYTES: usize = 64 << 10;

/// One thread's copies into parts of a buffer. Other threads may be told of the bytes once this has been dropped.
///
/// An ordinary store first fetches the cache line that it overwrites. `memcpy` avoids that only within one huge call, and
/// our copies come in parts, so for a large buffer this uses non-temporal stores.
pub struct Stores {
    streams: bool,
    /// Only the thread that has made non-temporal stores can wait for them.
    stays_on_its_thread: PhantomData<*const ()>,
}

impl Stores {
    /// For a buffer that competes for the cache with `whole_bytes`, its own included.
    pub fn new(whole_bytes: usize) -> Stores {
        Stores { streams: whole_bytes >= BEYOND_CACHE_BYTES, stays_on_its_thread: PhantomData }
    }

    /// The same, for a part of `len` bytes that another process reads next.
    pub fn handing_over(len: usize, whole_bytes: usize) -> Stores {
        Stores::new(if len >= HANDED_OVER_BYTES { usize::MAX } else { whole_bytes })
    }

    /// Copies `len` bytes, and [extends](crate::checksum::extend) `crc` by them. That is the CRC of what was stored, even
    /// if `from` is being written to.
    ///
    /// # Safety
    /// As for [`std::ptr::copy_nonoverlapping`].
    pub unsafe fn copy(&self, crc: u32, from: *const u8, to: *mut u8, len: usize) -> u32 {
        // SAFETY: our caller's promise is the same.
        unsafe { pass(crc, from, len, self.sink(to)) }
    }

    /// For a [`Kernel`](crate::pass::Kernel) that stores from `to` on, and ends before this is dropped.
    pub fn sink(&self, to: *mut u8) -> Sink {
        if self.streams { Sink::Memory(to) } else { Sink::Cache(to) }
    }
}

impl Drop for Stores {
    fn drop(&mut self) {
        if self.streams {
            fence();
        }
    }
}

/// One [`Stores::copy`], which returns the CRC of its bytes.
///
/// # Safety
/// As for [`std::ptr::copy_nonoverlapping`].
pub unsafe fn copy_part(from: *const u8, to: *mut u8, len: usize, whole_bytes: usize) -> u32 {
    // SAFETY: our caller's promise is the same.
    unsafe { Stores::new(whole_bytes).copy(0, from, to, len) }
}
