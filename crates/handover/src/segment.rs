//! Shared memory that one process writes and others read.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{self, FallocateFlags, MemfdFlags, SealFlags};
use rustix::mm::{self, MapFlags, ProtFlags};

use crate::{SegmentId, Span, headroom};

/// A mapped, sealed `memfd`. Only its creator can write to it, and nobody can resize it.
///
/// Another process may be using the same bytes, so access is by pointer, and the protocol says whose turn it is.
#[derive(Debug)]
pub struct Segment {
    id: SegmentId,
    map: MmapRaw,
    /// Only the creator needs it, to pass it on.
    pub(crate) descriptor: Option<Arc<OwnedFd>>,
}

impl Segment {
    /// A zeroed, page-aligned segment whose memory is claimed at once, so that the next one sees what is left.
    /// Fails with [`io::ErrorKind::OutOfMemory`] if it would not fit.
    pub fn create(bytes: u64) -> io::Result<Segment> {
        Segment::new(bytes, true)
    }

    /// Like [`Segment::create`], but pages are claimed as they are written, for a caller that must not stall.
    pub fn create_lazily(bytes: u64) -> io::Result<Segment> {
        Segment::new(bytes, headroom::is_strict())
    }

    fn new(bytes: u64, claim: bool) -> io::Result<Segment> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let bytes = bytes.max(1);
        let available = headroom::available_bytes();
        if bytes > available {
            let text = format!("{bytes} bytes of memory are needed, and {available} are available");
            return Err(io::Error::new(io::ErrorKind::OutOfMemory, text));
        }
        let file = fs::memfd_create("driftsum", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, bytes)?;
        if claim {
            rustix::io::retry_on_intr(|| fs::fallocate(&file, FallocateFlags::empty(), 0, bytes))
                .map_err(|error| io::Error::new(io::ErrorKind::OutOfMemory, error))?;
        }
        let map = MmapOptions::new().map_raw(&file)?;
        let seals = SealFlags::SHRINK | SealFlags::GROW | SealFlags::FUTURE_WRITE | SealFlags::SEAL;
        fs::fcntl_add_seals(&file, seals)?;
        let id = SegmentId(NEXT_ID.fetch_add(1, Ordering::Relaxed));
        Ok(Segment { id, map, descriptor: Some(Arc::new(file)) })
    }

    /// Maps another process's segment, read-only. Refuses any file that could make a read raise SIGBUS.
    pub fn open(id: SegmentId, file: OwnedFd) -> io::Result<Segment> {
        let ordinary = fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC;
        if !ordinary || !fs::fcntl_get_seals(&file)?.contains(SealFlags::SHRINK) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a segment is not sealed"));
        }
        Ok(Segment { id, map: MmapOptions::new().map_raw_read_only(&file)?, descriptor: None })
    }

    /// The name that spans use.
    pub fn id(&self) -> SegmentId {
        self.id
    }

    /// The size in bytes. Never 0.
    pub fn bytes(&self) -> u64 {
        self.map.len() as u64
    }

    /// The first byte. It may be written only by the process that created the segment.
    pub fn as_ptr(&self) -> *mut u8 {
        self.map.as_mut_ptr()
    }

    /// Stops sharing this process's writes, at once and for good. Readers keep the bytes as they are now, and the
    /// creator keeps the same address and contents, on pages that are copied when it first writes to them.
    pub fn make_private(&self) -> io::Result<()> {
        let file = self.descriptor.as_ref().ok_or(io::ErrorKind::PermissionDenied)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        // SAFETY: this replaces exactly our own mapping, by one of the same file, so no byte changes or goes away.
        unsafe { mm::mmap(self.as_ptr().cast(), self.map.len(), access, flags, file, 0) }?;
        Ok(())
    }

    /// Claims the creator's pages ahead of their use. A kernel before 5.14 refuses, and they are claimed when written.
    pub fn touch(&self) {
        // In parts, since nothing else can be mapped meanwhile.
        const PART_BYTES: usize = 2 << 20;
        for at in (0..self.map.len()).step_by(PART_BYTES) {
            let len = PART_BYTES.min(self.map.len() - at);
            let _ = self.map.advise_range(Advice::PopulateWrite, at, len);
        }
    }

    /// Names some of the bytes.
    pub fn span(&self, offset: u64, len: u64) -> Span {
        Span { segment: self.id, offset, len }
    }

    /// The first byte of a span, if all of the span lies in this segment.
    pub fn locate(&self, span: Span) -> Option<*mut u8> {
        let fits = span.segment == self.id && span.offset.checked_add(span.len)? <= self.bytes();
        fits.then(|| self.as_ptr().wrapping_add(span.offset as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_can_neither_write_nor_resize() {
        let segment = Segment::create(8192).unwrap();
        let file = segment.descriptor.as_ref().unwrap().try_clone().unwrap();
        assert!(fs::ftruncate(&file, 0).is_err());
        assert!(rustix::io::write(&file, b"x").is_err());
        assert!(MmapOptions::new().map_raw(&file).is_err());
        assert_eq!(Segment::open(segment.id(), file).unwrap().bytes(), 8192);
    }

    #[test]
    fn a_reader_sees_no_write_to_a_segment_made_private() {
        let segment = Segment::create(2).unwrap();
        let file = segment.descriptor.as_ref().unwrap().try_clone().unwrap();
        let reader = Segment::open(segment.id(), file).unwrap();
        // SAFETY: both mappings have two bytes, and no other thread uses them.
        unsafe {
            segment.as_ptr().write_bytes(1, 2);
            segment.make_private().unwrap();
            segment.as_ptr().write(2);
            assert_eq!(segment.as_ptr().cast::<[u8; 2]>().read(), [2, 1]);
            assert_eq!(reader.as_ptr().cast::<[u8; 2]>().read(), [1, 1]);
        }
    }

    #[test]
    fn a_file_that_could_shrink_is_refused() {
        let file = fs::memfd_create("loose", MemfdFlags::ALLOW_SEALING).unwrap();
        fs::ftruncate(&file, 4096).unwrap();
        assert!(Segment::open(SegmentId(1), file).is_err());
    }

    #[test]
    fn too_little_memory_is_an_error() {
        let error = Segment::create_lazily(1 << 46).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::OutOfMemory);
    }

    #[test]
    fn spans_must_fit() {
        let segment = Segment::create(100).unwrap();
        assert!(segment.locate(segment.span(60, 40)).is_some());
        assert!(segment.locate(segment.span(61, 40)).is_none());
        assert!(segment.locate(segment.span(u64::MAX, 2)).is_none());
    }
}
