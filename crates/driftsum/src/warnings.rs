//! Notes whether the program has had one of the signals with which schedulers warn of SIGTERM. It may have stopped on that.

use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::reprieve::action_of;

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// The program's handler for each. Only one function is ever wrapped, or handlers could form a cycle.
static HANDLERS: [(c_int, OnceLock<libc::sigaction>); 2] =
    [(libc::SIGUSR1, OnceLock::new()), (libc::SIGUSR2, OnceLock::new())];
static HAS_COME: AtomicBool = AtomicBool::new(false);

/// Wraps the program's handlers, which still run at once.
pub(crate) fn watch() {
    for (signal, programs) in &HANDLERS {
        if let Some(mut action) = unwatched(*signal)
            && programs.get_or_init(|| action).sa_sigaction == action.sa_sigaction
        {
            action.sa_sigaction = note as Handler as libc::sighandler_t;
            action.sa_flags |= libc::SA_SIGINFO;
            // SAFETY: the handler has the signature that SA_SIGINFO asks for, and itself only sets a flag.
            unsafe { libc::sigaction(*signal, &action, std::ptr::null_mut()) };
        }
    }
}

/// Whether one has come, or could have come unseen.
pub(crate) fn may_have_come() -> bool {
    HAS_COME.load(SeqCst) || HANDLERS.iter().any(|it| unwatched(it.0).is_some())
}

fn unwatched(signal: c_int) -> Option<libc::sigaction> {
    let known = [libc::SIG_DFL, libc::SIG_IGN, note as Handler as libc::sighandler_t];
    Some(action_of(signal)).filter(|it| !known.contains(&it.sa_sigaction))
}

extern "C" fn note(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    HAS_COME.store(true, SeqCst);
    let programs = HANDLERS.iter().find(|it| it.0 == signal).and_then(|it| it.1.get());
    let Some(action) = programs else { return };
    // SAFETY: it is the program's handler, which is called as its flags say.
    unsafe {
        match action.sa_flags & libc::SA_SIGINFO {
            0 => transmute::<usize, extern "C" fn(c_int)>(action.sa_sigaction)(signal),
            _ => transmute::<usize, Handler>(action.sa_sigaction)(signal, info, context),
        }
    }
}
