//! The thread that frees shared memory, and replaces a dead agent, while the program makes no calls.
//!
//! Shared pages last as long as any process maps them, and only a call reads from the agent or writes to it. So without
//! this thread an idle rank would keep the segments that its agent has freed, and the agent those that the rank has.
//! While the agent lives it acts on no notice, and it runs none of the program's code.
//!
//! A rank of a transactional job may hold the last copy of its shard, and only an agent can offer that to the others. If
//! it waited for the end of a long evaluation, the job might give the state up meanwhile.

use std::mem::MaybeUninit;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use super::Session;
use crate::clock;

const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// How many sweeps the program has to replace a dead agent itself.
const SWEEPS_WITHOUT_AGENT: u32 = 3;
/// How long one try at that lasts. The program's threads wait for it.
const CONNECT_WITHIN: Duration = Duration::from_secs(2);

pub(super) struct Sweeper {
    /// The thread ends when this is dropped. While the agent lives it never waits on a `parking_lot` lock, since a forked child
    /// would inherit its entry in that crate's table of waiting threads.
    keep_going: mpsc::SyncSender<()>,
    thread: JoinHandle<()>,
}

impl Sweeper {
    /// `None` if no thread can be started. Calls work all the same, and each frees what is due.
    pub fn start(session: Arc<Session>) -> Option<Sweeper> {
        let (keep_going, stop) = mpsc::sync_channel(0);
        let run = move || {
            let _ = stop.recv();
            let mut sweeps_without_agent = 0;
            while stop.recv_timeout(SWEEP_EVERY) == Err(mpsc::RecvTimeoutError::Timeout)
                && !main_thread_has_ended()
            {
                // Or the clock would take a long computation for a stop.
                clock::now();
                session.sweep();
                crate::reprieve::renew();
                session.limit_deferral();
                session.watch_write();
                session.watch_folder();
                sweeps_without_agent =
                    if session.lacks_an_agent() { sweeps_without_agent + 1 } else { 0 };
                if sweeps_without_agent >= SWEEPS_WITHOUT_AGENT {
                    session.offer_state();
                }
            }
        };
        let builder = thread::Builder::new().name("driftsum-sweep".into());
        let thread = with_signals_blocked(|| builder.spawn(run)).ok()?;
        // A new thread's first allocation maps addresses. Wait for that, or it could race with a limit that the program sets.
        keep_going.send(()).ok()?;
        Some(Sweeper { keep_going, thread })
    }

    pub fn stop(self) {
        drop(self.keep_going);
        // The last thread to end runs the exit handlers, so this may be that very thread.
        if !self.thread.is_finished() {
            // A panic has been printed, so there is nothing more to report.
            let _ = self.thread.join();
        }
    }
}

impl Session {
    /// Whether the rank holds a state, and its agent has died.
    fn lacks_an_agent(&self) -> bool {
        self.state.try_lock().is_some_and(|state| {
            let has_ended = state.from_agent.as_ref().is_some_and(|it| it.has_ended());
            state.client.participant().holding().state.is_some()
                && state.client.participant().failure().is_none()
                && (has_ended || state.client.lacks_agent())
        })
    }

    fn limit_deferral(&self) {
        let is_between = self.state.try_lock().map(|it| it.client.is_between_iterations());
        if let Some(is_between) = is_between {
            crate::reprieve::limit_deferral(is_between, self.options.agent.settings.patience);
        }
    }

    fn offer_state(&self) {
        let mut state = self.state.lock();
        self.catch_up(&mut state);
        // The next sweep tries again, and the program's next entering reports what is wrong.
        let _ = self.replace_lost_agent(&mut state, None, clock::now() + CONNECT_WITHIN);
    }

    /// Skips whatever another thread is using. Unmapping takes long, so it happens outside the locks.
    fn sweep(&self) {
        drop(self.staging.try_lock().map(|mut staging| staging.take_idle(Instant::now())));
        let Some(mut state) = self.state.try_lock() else { return };
        let freed = state.from_agent.as_mut().map(|from_agent| from_agent.read_ahead());
        // Nothing may pile up in front of an agent that is stopped.
        if state.client.is_connected() && !state.to_agent.has_backlog() {
            state.to_agent.give_back();
            state.to_agent.flush();
        }
        drop(state);
        drop(freed);
    }
}

/// After `pthread_exit` in `main`, a process ends with its last thread, so this one must not stay. Linux then has no
/// link to the program any more. Without `/proc` there is no telling, so the answer is yes from the start.
pub(crate) fn main_thread_has_ended() -> bool {
    fs::read_link("/proc/self/exe").is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// A thread that starts meanwhile never takes a signal, so one that the program blocks in order to wait for it stays
/// pending.
pub(crate) fn with_signals_blocked<T>(f: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: both sets are filled before they are read.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
    }
    let value = f();
    // SAFETY: as above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), std::ptr::null_mut()) };
    value
}
