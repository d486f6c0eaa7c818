//! Lets a rank outlive a SIGTERM that a scheduler has sent to all of a job's processes, until its host has come to a commit.
//!
//! The handler connects to the launcher, which hangs up once the rank may end. The kernel reports that with another SIGTERM,
//! and the rank then dies as it would have. So this needs no thread, and works even if the program hangs.

use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::os::fd::{BorrowedFd, IntoRawFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use driftsum_ipc::launcher::reprieve_address;
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{Pid, getpid};

/// Linux's number, which the libc crate lacks.
const F_SETSIG: c_int = 10;

const NOT_CALLED: c_int = -1;
const CALLING: c_int = -2;

/// The launcher's socket, and the rank's process. A forked child inherits the handler, but gets no reprieve.
static LAUNCHER: OnceLock<(SocketAddrUnix, Pid)> = OnceLock::new();
static CONNECTION: AtomicI32 = AtomicI32::new(NOT_CALLED);
/// A signal has come that the program's own handler has yet to get.
static IS_DEFERRED: AtomicBool = AtomicBool::new(false);
/// The handler that puts the program's off, once there is one.
static DEFERRING: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);
/// Since the program last entered an iteration, a signal could have reached it unseen.
static WAS_UNWATCHED: AtomicBool = AtomicBool::new(false);
/// See [`limit_deferral`].
static HAS_RUN_OUT: AtomicBool = AtomicBool::new(false);

/// Installs the handler, unless the program handles or ignores SIGTERM itself.
pub(crate) fn arrange(launchers_key: &str) {
    LAUNCHER.get_or_init(|| (reprieve_address(launchers_key), getpid()));
    renew();
}

/// A script that puts back the handler which Python gave it installs the default, since Python doesn't know of ours.
pub(crate) fn renew() {
    if LAUNCHER.get().is_some_and(|it| it.1 == getpid()) && disposition() == libc::SIG_DFL {
        // SAFETY: zeros are a valid `sigaction`. The handler makes only system calls, and neither allocates nor takes a lock.
        unsafe {
            let [mut ours, mut old]: [libc::sigaction; 2] = std::mem::zeroed();
            (ours.sa_sigaction, ours.sa_flags) = (handler(), libc::SA_RESTART);
            libc::sigaction(libc::SIGTERM, &ours, &mut old);
            // Another thread has just installed one.
            if old.sa_sigaction != libc::SIG_DFL {
                libc::sigaction(libc::SIGTERM, &old, std::ptr::null_mut());
            }
        }
    }
    WAS_UNWATCHED.fetch_or(!is_watched(), SeqCst);
}

/// The program enters an iteration, so no earlier signal has ended it.
pub(crate) fn watch_anew() {
    WAS_UNWATCHED.store(false, SeqCst);
    renew();
}

/// Whether it is sure that no SIGTERM is why the program ends.
pub(crate) fn is_unsignalled() -> bool {
    // SAFETY: zeros are a valid set, and with no new one the call only reads this thread's.
    let may_be_awaited = unsafe {
        let mut blocked: libc::sigset_t = std::mem::zeroed();
        libc::pthread_sigmask(libc::SIG_BLOCK, std::ptr::null(), &mut blocked);
        libc::sigismember(&blocked, libc::SIGTERM) == 1
    };
    // Even a signal that is held may have ended a child, and so the program's data.
    let is_harmless = CONNECTION.load(SeqCst) == NOT_CALLED;
    is_watched() && !may_be_awaited && !WAS_UNWATCHED.load(SeqCst) && is_harmless
}

/// Whether the rank has a launcher, and has not told it of a SIGTERM.
pub(crate) fn has_a_launcher_and_no_call() -> bool {
    LAUNCHER.get().is_some() && CONNECTION.load(SeqCst) == NOT_CALLED
}

/// Whether a signal would come to one of our handlers first, or else end the process.
fn is_watched() -> bool {
    [libc::SIG_DFL, handler(), DEFERRING.load(SeqCst)].contains(&disposition())
}

/// Has the handler that the program has installed run only when the launcher agrees. It may exit at once, and the state would
/// be lost. Only one function is ever put off, or handlers could form a cycle. All of Python's handlers are one function.
pub(crate) fn defer_the_programs_handler() {
    static PROGRAMS: OnceLock<libc::sigaction> = OnceLock::new();
    type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
    extern "C" fn defer(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
        // A later handler that calls this one has run already, so there is nothing left to put off.
        let is_early = disposition() == defer as Handler as libc::sighandler_t
            && !HAS_RUN_OUT.load(SeqCst)
            && is_reprieved();
        IS_DEFERRED.store(is_early, SeqCst);
        let Some(action) = PROGRAMS.get().filter(|_| !is_early) else { return };
        // SAFETY: it is the program's handler, which is called as its flags say.
        unsafe {
            match action.sa_flags & libc::SA_SIGINFO {
                0 => transmute::<usize, extern "C" fn(c_int)>(action.sa_sigaction)(signal),
                _ => transmute::<usize, Handler>(action.sa_sigaction)(signal, info, context),
            }
        }
    }
    let mut action = action_of(libc::SIGTERM);
    let is_programs = ![libc::SIG_DFL, libc::SIG_IGN, handler()].contains(&action.sa_sigaction);
    if is_programs
        && LAUNCHER.get().is_some()
        && PROGRAMS.get_or_init(|| action).sa_sigaction == action.sa_sigaction
    {
        action.sa_sigaction = defer as Handler as libc::sighandler_t;
        DEFERRING.store(action.sa_sigaction, SeqCst);
        action.sa_flags = (action.sa_flags | libc::SA_SIGINFO) & !libc::SA_RESETHAND;
        // SAFETY: the handler has the signature that SA_SIGINFO asks for, and itself makes only system calls.
        unsafe { libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut()) };
    }
}

/// Lets the program's handler run once the rank has spent `patience` between iterations since the signal. It may be waiting for
/// that very handler, while the launcher waits for it. Each of the process's jobs calls this about once a second.
pub(crate) fn limit_deferral(is_between_iterations: bool, patience: Duration) {
    static SINCE_MS: AtomicU64 = AtomicU64::new(u64::MAX);
    let connection = CONNECTION.load(SeqCst);
    if !is_between_iterations || !IS_DEFERRED.load(SeqCst) || connection < 0 {
        return SINCE_MS.store(u64::MAX, SeqCst);
    }
    let now = crate::running_time().as_millis() as u64;
    let waited = Duration::from_millis(now.saturating_sub(SINCE_MS.fetch_min(now, SeqCst)));
    if waited >= patience && IS_DEFERRED.swap(false, SeqCst) {
        HAS_RUN_OUT.store(true, SeqCst);
        // SAFETY: the connection is never closed. Without O_ASYNC its end sends no second signal.
        unsafe {
            libc::fcntl(connection, libc::F_SETFL, libc::O_NONBLOCK);
            libc::kill(libc::getpid(), libc::SIGTERM);
        }
    }
}

/// For a process that a rank needs until its own end, such as a data loader's worker. From now on it ignores SIGTERM, unless
/// that comes from the process `rank`, which is how that asks it to exit.
#[doc(hidden)]
pub fn leave_sigterm_to(rank: i32) {
    static RANK: AtomicI32 = AtomicI32::new(0);
    extern "C" fn heed_only_the_rank(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
        // SAFETY: the kernel passes a valid record, and `_exit` may be called in a handler.
        unsafe {
            if (*info).si_pid() == RANK.load(SeqCst) {
                libc::_exit(0);
            }
        }
    }
    RANK.store(rank, SeqCst);
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature that SA_SIGINFO asks for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = heed_only_the_rank as extern "C" fn(_, _, _) as libc::sighandler_t;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut());
    }
}

fn handler() -> libc::sighandler_t {
    handle as extern "C" fn(c_int) as libc::sighandler_t
}

fn disposition() -> libc::sighandler_t {
    action_of(libc::SIGTERM).sa_sigaction
}

pub(crate) fn action_of(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only reads the present one.
    unsafe {
        let mut present: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut present);
        present
    }
}

extern "C" fn handle(_: c_int) {
    // The program may have installed a handler since, which also calls the one before it.
    if disposition() == handler() && !is_reprieved() {
        // SAFETY: both may be called in a handler. The signal is delivered as this returns.
        unsafe {
            libc::signal(libc::SIGTERM, libc::SIG_DFL);
            libc::raise(libc::SIGTERM);
        }
    }
}

fn is_reprieved() -> bool {
    let Some((address, _)) = LAUNCHER.get().filter(|it| it.1 == getpid()) else { return false };
    if CONNECTION.compare_exchange(NOT_CALLED, CALLING, SeqCst, SeqCst).is_ok() {
        let Ok(connection) = call(address) else { return false };
        CONNECTION.store(connection, SeqCst);
    }
    match CONNECTION.load(SeqCst) {
        // The thread that is calling decides.
        CALLING => true,
        connection => {
            // SAFETY: the connection is never closed.
            let connection = unsafe { BorrowedFd::borrow_raw(connection) };
            net::recv(connection, &mut [0], RecvFlags::empty()) == Err(Errno::AGAIN)
        }
    }
}

/// Returns a connection whose end sends this process SIGTERM.
fn call(address: &SocketAddrUnix) -> Result<c_int, Errno> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
    net::connect(&socket, address)?;
    let socket = socket.into_raw_fd();
    // SAFETY: these calls change only the new descriptor.
    let is_armed = unsafe {
        libc::fcntl(socket, libc::F_SETOWN, libc::getpid()) == 0
            && libc::fcntl(socket, F_SETSIG, libc::SIGTERM) == 0
            && libc::fcntl(socket, libc::F_SETFL, libc::O_ASYNC | libc::O_NONBLOCK) == 0
    };
    is_armed.then_some(socket).ok_or(Errno::NOTSUP)
}
