//! Keeps a forked child, such as a data loader's worker, out of its parent's part in the job.
//!
//! The agent detects a rank's death by its socket closing, so a child must not keep the socket open. And the agent
//! reads shared buffers in place, so a child's writes to its copy of one must not reach the shared pages.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};

use driftsum_ipc::SegmentId;

use crate::agent_channel::Export;

/// What a child must let go of.
struct Inheritance {
    sockets: BTreeSet<RawFd>,
    buffers: BTreeMap<SegmentId, Arc<Export>>,
}

const NOTHING: Inheritance = Inheritance { sockets: BTreeSet::new(), buffers: BTreeMap::new() };

/// The standard library's lock is one word, so a child can unlock it whoever was waiting in the parent.
static INHERITANCE: Mutex<Inheritance> = Mutex::new(NOTHING);
static FORKS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// A thread holds the lock while it forks, so that the child finds no change half made.
    static FORKING: Cell<Option<ManuallyDrop<MutexGuard<'static, Inheritance>>>> = const { Cell::new(None) };
}

fn inheritance() -> MutexGuard<'static, Inheritance> {
    INHERITANCE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Distinguishes a process from its forked children, without a system call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Process(u64);

impl Process {
    pub fn current() -> Process {
        static HANDLER: Once = Once::new();
        // SAFETY: the child's handler makes only system calls. It neither allocates nor waits for a lock.
        HANDLER.call_once(|| unsafe {
            libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child));
        });
        Process(FORKS.load(SeqCst))
    }
}

/// While this lives, children don't inherit a socket. It must be dropped before the socket is closed.
#[derive(Debug)]
pub(crate) struct NotInherited(RawFd, Process);

impl NotInherited {
    pub fn new(socket: BorrowedFd<'_>) -> Self {
        let process = Process::current();
        inheritance().sockets.insert(socket.as_raw_fd());
        NotInherited(socket.as_raw_fd(), process)
    }
}

impl Drop for NotInherited {
    fn drop(&mut self) {
        if self.1 == Process::current() {
            inheritance().sockets.remove(&self.0);
        }
    }
}

/// While this lives, children map a buffer copy-on-write.
#[derive(Debug)]
pub(crate) struct PrivateInChildren(Arc<Export>);

impl PrivateInChildren {
    pub fn new(buffer: Arc<Export>) -> Self {
        // This installs the handlers.
        Process::current();
        inheritance().buffers.insert(buffer.segment.id(), buffer.clone());
        PrivateInChildren(buffer)
    }
}

impl Drop for PrivateInChildren {
    fn drop(&mut self) {
        inheritance().buffers.remove(&self.0.segment.id());
    }
}

extern "C" fn before_fork() {
    FORKING.set(Some(ManuallyDrop::new(inheritance())));
}

extern "C" fn in_parent() {
    drop(FORKING.take().map(ManuallyDrop::into_inner));
}

extern "C" fn in_child() {
    FORKS.fetch_add(1, SeqCst);
    let Some(mut locked) = FORKING.take().map(ManuallyDrop::into_inner) else { return };
    // Empty the lists, or a grandchild would map the buffers anew and lose this child's writes. Leak them, because
    // the allocator may not work yet.
    let inherited = ManuallyDrop::new(std::mem::replace(&mut *locked, NOTHING));
    inherited.sockets.iter().for_each(|&socket| replace_by_null(socket));
    if inherited.buffers.values().any(|buffer| buffer.segment.make_private().is_err()) {
        // A fork can't fail any more, and this child could change its parent's contribution.
        std::process::abort();
    }
}

/// If the socket were closed instead, its number could be reused, and its Rust owner would later close an unrelated file.
fn replace_by_null(socket: RawFd) {
    // SAFETY: the path is a C string, and the only descriptors touched are the new one and our own socket.
    unsafe {
        let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
        libc::dup3(null, socket, libc::O_CLOEXEC);
        libc::close(null);
    }
}
