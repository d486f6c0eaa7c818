//! A shared mapping of a file, placed so that it can have huge pages.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::ptr::{NonNull, null_mut};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

/// The size of a huge page wherever small ones have 4 KiB.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// From Linux 6.1 on. It works even where huge pages for shared memory are off by default, as they usually are.
const MADV_COLLAPSE: libc::c_int = 25;

#[derive(Debug)]
pub(crate) struct Mapping {
    /// The reserved address range. The file is mapped at an aligned address inside it.
    reserved: (NonNull<c_void>, usize),
    start: NonNull<u8>,
    len: usize,
}

// SAFETY: it only hands out raw pointers, and any thread may unmap it.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(file: impl AsFd, len: usize, access: ProtFlags) -> io::Result<Mapping> {
        let align = if len >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { 1 };
        let (room, unused) =
            (len.saturating_add(align - 1), MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel picks addresses that nothing uses.
        let reserved = unsafe { mm::mmap_anonymous(null_mut(), room, ProtFlags::empty(), unused) }?;
        let reserved = NonNull::new(reserved).ok_or(io::ErrorKind::OutOfMemory)?;
        // SAFETY: the offset is below `align`, and so within `room`.
        let start = unsafe { reserved.cast::<u8>().add(reserved.cast::<u8>().align_offset(align)) };
        let mapping = Mapping { reserved: (reserved, room), start, len };
        // SAFETY: nothing has used these addresses yet.
        unsafe { mapping.replace(file, access, MapFlags::SHARED) }?;
        Ok(mapping)
    }

    /// Maps a file over the same addresses.
    ///
    /// # Safety
    /// Whoever uses them must find the bytes and the access that it expects.
    pub unsafe fn replace(
        &self,
        file: impl AsFd,
        access: ProtFlags,
        how: MapFlags,
    ) -> io::Result<()> {
        // SAFETY: the addresses are ours, and our caller vouches for their users.
        unsafe { mm::mmap(self.start().cast(), self.len, access, how | MapFlags::FIXED, file, 0) }?;
        Ok(())
    }

    pub fn start(&self) -> *mut u8 {
        self.start.as_ptr()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Pre-faults pages that are about to be written, as one huge page if possible. No byte changes. If the kernel
    /// refuses, they fault in one by one.
    pub fn populate(&self, bytes: Range<usize>) {
        // The kernel makes no huge page of a range that is wholly empty.
        self.populate_small(bytes.start..bytes.start + 1);
        assert!(bytes.end <= self.len, "the pages lie in the mapping");
        let start = self.start().wrapping_add(bytes.start).cast();
        // SAFETY: the range is mapped, and the advice doesn't change what it holds.
        let collapse = || unsafe { libc::madvise(start, bytes.len(), MADV_COLLAPSE) == 0 };
        if bytes.len() < HUGE_PAGE_BYTES || !collapse() {
            self.populate_small(bytes);
        }
    }

    /// The same for each whole huge page that begins in a range.
    pub fn populate_huge(&self, bytes: Range<usize>) {
        let end = bytes.end.div_ceil(HUGE_PAGE_BYTES).min(self.len / HUGE_PAGE_BYTES);
        for page in bytes.start.div_ceil(HUGE_PAGE_BYTES)..end {
            self.populate(page * HUGE_PAGE_BYTES..(page + 1) * HUGE_PAGE_BYTES);
        }
    }

    /// The same with small pages, for any range.
    pub fn populate_small(&self, bytes: Range<usize>) {
        assert!(bytes.start < bytes.end && bytes.end <= self.len, "the pages lie in the mapping");
        let first = bytes.start - bytes.start % rustix::param::page_size();
        let start = self.start().wrapping_add(first).cast();
        // SAFETY: the range is mapped, and the advice doesn't change what it holds.
        let _ = unsafe { mm::madvise(start, bytes.end - first, Advice::LinuxPopulateWrite) };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the addresses are ours, and pointers into them don't outlive the mapping.
        let _ = unsafe { mm::munmap(self.reserved.0.as_ptr(), self.reserved.1) };
    }
}
