//! What a forked child finds at a shared buffer's address: a copy, or pages that it can't touch.
//!
//! The kernel has no lazy snapshot of shared memory, since a private mapping shows later writes to its file.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::OnceLock;

use driftsum_ipc::Segment;
use memmap2::MmapMut;

/// The most that a fork copies. A data loader's workers would otherwise each get all gradients, and read none.
const MOST_COPIED_BYTES: usize = 64 << 20;

const EXPLANATION: &str = "driftsum: a forked child has touched a shared array that it did not get, since a fork \
    copies at most 64 MiB of them. Copy the array or gradient before the fork, and give the child that\n";

thread_local! {
    /// Those of this child, for the thread that it began with.
    static INHERITED: Cell<&'static [Snapshot]> = const { Cell::new(&[]) };
}
static EARLIER_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

pub(super) struct Snapshot {
    addresses: Range<usize>,
    copy: Option<MmapMut>,
}

/// For the parent, before the fork. The smallest are copied first.
pub(super) fn take<'a>(segments: impl Iterator<Item = &'a Segment>) -> Vec<Snapshot> {
    let (mut segments, mut total) = (Vec::from_iter(segments), 0);
    segments.sort_by_key(|it| it.bytes());
    let snapshot = |segment: &Segment| {
        let (start, len) = (segment.as_ptr(), segment.bytes() as usize);
        total += len;
        let mut copy = (total <= MOST_COPIED_BYTES).then(|| MmapMut::map_anon(len).ok()).flatten();
        if let Some(copy) = &mut copy {
            // SAFETY: both mappings have that size.
            unsafe { copy.as_mut_ptr().copy_from_nonoverlapping(start, len) };
        }
        Snapshot { addresses: start.addr()..start.addr() + len, copy }
    };
    segments.into_iter().map(snapshot).collect()
}

/// For the child. Returns whether all shared pages are gone. It neither allocates nor waits.
pub(super) fn put_in_place(snapshots: &'static [Snapshot]) -> bool {
    if snapshots.iter().any(|it| it.copy.is_none()) {
        INHERITED.set(snapshots);
        // SAFETY: zeros are a valid action, and the handler has the form that `SA_SIGINFO` asks for.
        EARLIER_HANDLER.get_or_init(|| unsafe {
            let [mut ours, mut earlier]: [libc::sigaction; 2] = std::mem::zeroed();
            ours.sa_sigaction = explain as *const () as usize;
            ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(libc::SIGSEGV, &ours, &mut earlier);
            earlier
        });
    }
    snapshots.iter().all(|it| it.addresses.is_empty() || it.put_in_place())
}

impl Snapshot {
    pub fn hidden(addresses: Range<usize>) -> Snapshot {
        Snapshot { addresses, copy: None }
    }

    fn put_in_place(&self) -> bool {
        let Range { start, end } = self.addresses;
        // SAFETY: the addresses are those of our own shared memory, and this child has no other thread.
        let placed = unsafe {
            let first = start - start % libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let (to, len) = (first as *mut c_void, end - first);
            if let Some(copy) = &self.copy {
                let how = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
                libc::mremap(copy.as_ptr().cast_mut().cast(), len, len, how, to)
            } else {
                let how = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
                libc::mmap(to, len, libc::PROT_NONE, how, -1, 0)
            }
        };
        placed != libc::MAP_FAILED
    }
}

/// Names the cause, and leaves the fault to the earlier handler, which gets it when the access is tried again.
extern "C" fn explain(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel gives a valid `info`, and a handler may make all of these calls.
    unsafe {
        if let Some(earlier) = EARLIER_HANDLER.get() {
            libc::sigaction(signal, earlier, null_mut());
        }
        if (*info).si_code <= 0 {
            // A process has sent it, so it won't recur.
            libc::raise(signal);
        } else if INHERITED.get().iter().any(|it| it.addresses.contains(&(*info).si_addr().addr()))
        {
            libc::write(libc::STDERR_FILENO, EXPLANATION.as_ptr().cast(), EXPLANATION.len());
        }
    }
}
