//! Keeps a forked child, such as a data loader's worker, out of its parent's part in the job.
//!
//! The agent detects a rank's death by its socket closing, so a child must not keep the socket open. And the agent
//! reads shared buffers in place, so a child's writes to its copy of one must not reach the shared pages.
//!
//! A child never sees bytes that were written after its fork. It gets [snapshots](snapshot) of shared buffers, and
//! borrowed results [stay on loan](heir) while it lives.

mod heir;
mod snapshot;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};

use driftsum_ipc::SegmentId;

use self::heir::Heir;
pub(crate) use self::heir::mapped_file;
use self::snapshot::Snapshot;
use crate::agent_channel::{Export, Loan};

/// What a child must let go of.
struct Inheritance {
    sockets: BTreeSet<RawFd>,
    buffers: BTreeMap<SegmentId, Arc<Export>>,
    /// The results that the program has borrowed, each by its `Arc`'s address.
    loans: BTreeMap<usize, Arc<Loan>>,
    heirs: VecDeque<Heir>,
    /// These two are for the fork that is under way.
    snapshots: Vec<Snapshot>,
    heir: Option<Heir>,
}

const NOTHING: Inheritance = Inheritance {
    sockets: BTreeSet::new(),
    buffers: BTreeMap::new(),
    loans: BTreeMap::new(),
    heirs: VecDeque::new(),
    snapshots: Vec::new(),
    heir: None,
};

/// The standard library's lock is one word, so a child can unlock it whoever was waiting in the parent.
static INHERITANCE: Mutex<Inheritance> = Mutex::new(NOTHING);
static FORKS: AtomicU64 = AtomicU64::new(0);
/// Spares each call the lock, if there are none.
static HAS_HEIRS: AtomicBool = AtomicBool::new(false);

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

/// While this lives, children get a snapshot in place of a buffer.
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

/// A loan that children take over, if they are forked while this lives.
#[derive(Debug)]
pub(crate) struct InheritedLoan(Arc<Loan>);

impl InheritedLoan {
    pub fn new(loan: Loan) -> Self {
        let loan = Arc::new(loan);
        inheritance().loans.insert(Arc::as_ptr(&loan).addr(), loan.clone());
        InheritedLoan(loan)
    }
}

impl Drop for InheritedLoan {
    fn drop(&mut self) {
        inheritance().loans.remove(&Arc::as_ptr(&self.0).addr());
    }
}

/// Ends the loans of children that have ended. It stops at the first that lives, and goes on from there next time.
pub(crate) fn forget_ended_children() {
    if HAS_HEIRS.load(SeqCst) {
        let heirs = &mut inheritance().heirs;
        while heirs.pop_front_if(|heir| heir.has_ended()).is_some() {}
        heirs.rotate_left(heirs.len().min(1));
        HAS_HEIRS.store(!heirs.is_empty(), SeqCst);
    }
}

extern "C" fn before_fork() {
    let mut it = inheritance();
    it.heirs.retain(|heir| !heir.has_ended());
    let mut snapshots = snapshot::take(it.buffers.values().map(|buffer| &buffer.segment));
    if !it.loans.is_empty() {
        it.heir = Heir::new(it.loans.values().cloned().collect()).ok();
        if it.heir.is_none() {
            snapshots.extend(it.loans.values().map(|it| Snapshot::hidden(it.region.addresses())));
        }
    }
    it.snapshots = snapshots;
    FORKING.set(Some(ManuallyDrop::new(it)));
}

extern "C" fn in_parent() {
    let Some(mut locked) = FORKING.take().map(ManuallyDrop::into_inner) else { return };
    locked.snapshots.clear();
    if let Some(mut heir) = locked.heir.take() {
        heir.leave_to_child();
        locked.heirs.push_back(heir);
        HAS_HEIRS.store(true, SeqCst);
    }
}

extern "C" fn in_child() {
    FORKS.fetch_add(1, SeqCst);
    let Some(mut locked) = FORKING.take().map(ManuallyDrop::into_inner) else { return };
    // Empty the lists, or a grandchild would map the buffers anew and lose this child's writes. Leak them, because
    // the allocator may not work yet.
    let mut inherited = ManuallyDrop::new(std::mem::replace(&mut *locked, NOTHING));
    inherited.sockets.iter().for_each(|&socket| replace_by_null(socket));
    if !snapshot::put_in_place(std::mem::take(&mut inherited.snapshots).leak()) {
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
