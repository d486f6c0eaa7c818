//! A goodbye that waits to learn whether the process is failing.
//!
//! To close says that the rank leaves on purpose, and its peers then give the job up. But cleanup code also closes on
//! the way out of an error, and then they should wait for the replacement. Only the exit code tells the two apart.

use std::ffi::{c_int, c_void};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use driftsum_ipc::Silence;
use parking_lot::Mutex;

use super::{Session, State};

/// How long a goodbye waits for an exit code. Peers are promised an error within a second of a close, and they ask for
/// it once in each [`TICK`](super::wait::TICK).
const EXIT_WITHIN: Duration = Duration::from_millis(500);
// The tests of failing processes set a longer wait, so they would not notice.
const _: () = assert!(EXIT_WITHIN.as_millis() >= 100);

/// The sessions whose goodbye may still be waiting.
static POSTPONED: Mutex<Vec<Weak<Session>>> = Mutex::new(Vec::new());

/// When a rank whose calls have ended will tell the agent how it has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goodbye {
    /// At the exit, or else after [`EXIT_WITHIN`], unless the process is bound to fail.
    Soon,
    /// At the exit, which has begun.
    AtExit,
}

impl Session {
    /// Leaves on purpose, unless the process exits at once with a code other than 0.
    ///
    /// If it `is_bound_to_fail`, it may take as long as it likes for that.
    pub fn leave_unless_failing(self: &Arc<Self>, is_bound_to_fail: bool) {
        // Otherwise nobody is known to restart the rank, no state is at stake, and its peers should hear at once.
        let is_worth_waiting =
            self.has_launcher() || self.options.agent.settings.replica_size.is_some();
        if !(self.options.replacements && is_worth_waiting) {
            return self.leave(true);
        }
        let mut was_open = false;
        self.end(|state| {
            (was_open, state.goodbye) = (true, Some(Goodbye::Soon));
            self.prepare_for_silence(state);
        });
        if !was_open {
            return;
        }
        POSTPONED.lock().push(Arc::downgrade(self));
        let session = self.clone();
        let timer = thread::Builder::new().name("driftsum-close".into()).spawn(move || {
            let wait = session.options.exit_within.unwrap_or(EXIT_WITHIN);
            thread::sleep(if is_bound_to_fail { Duration::MAX } else { wait });
            session.stop_waiting_for_the_exit(true);
        });
        if timer.is_err() || !say_goodbye_at_exit(self) {
            self.say_goodbye(true);
        }
    }

    /// `_exit` runs no handlers, so the goodbye may never be said. Only `driftsum run` can then tell the agent the exit
    /// code. Without it, the agent goes by what the program last said, which is that it has closed.
    fn prepare_for_silence(&self, state: &mut State) {
        if !self.has_launcher() {
            state.to_agent.if_silent(Silence::Close, None);
        } else if let Some(record) = self.options.launcher_dir.exit_record() {
            state.to_agent.if_silent(Silence::AskLauncher, Some(record));
        }
    }

    /// Whether `driftsum run` has started this process.
    fn has_launcher(&self) -> bool {
        self.options.launcher_dir.path().is_some()
    }

    /// Ends all calls, but keeps the connection until [`Session::say_goodbye`].
    pub fn leave_without_goodbye(&self) {
        self.end(|state| state.goodbye = Some(Goodbye::AtExit));
        // Under another launcher the exit may wait for the peers, in `MPI_Finalize`, so a goodbye that is due soon stays so.
        if self.has_launcher() {
            self.with_state(|state| state.goodbye = state.goodbye.and(Some(Goodbye::AtExit)));
        }
    }

    /// Says the goodbye that has been put off, if there is one.
    pub fn say_goodbye(&self, on_purpose: bool) {
        self.with_state(|state| {
            if state.goodbye.take().is_some() {
                self.hang_up(state, on_purpose);
            }
        });
    }

    /// Says a goodbye that is due soon. Once the exit has begun, only its code decides, whatever finalizers do.
    pub(super) fn stop_waiting_for_the_exit(&self, on_purpose: bool) {
        self.with_state(|state| {
            if state.goodbye.take_if(|it| *it == Goodbye::Soon).is_some() {
                self.hang_up(state, on_purpose);
            }
        });
    }
}

/// A process that joins a job again is not failing, so the ranks that it has closed have left on purpose.
pub(super) fn say_all_postponed() {
    let sessions = std::mem::take(&mut *POSTPONED.lock());
    sessions.iter().filter_map(Weak::upgrade).for_each(|it| it.stop_waiting_for_the_exit(true));
}

/// Returns whether it could arrange that. Only glibc shows a handler the exit code.
fn say_goodbye_at_exit(session: &Arc<Session>) -> bool {
    type Handler = extern "C" fn(c_int, *mut c_void);
    type OnExit = unsafe extern "C" fn(Handler, *mut c_void) -> c_int;
    extern "C" fn handler(code: c_int, session: *mut c_void) {
        // SAFETY: it is the reference below, and this runs once.
        let session = unsafe { Weak::from_raw(session.cast::<Session>()) };
        session.upgrade().inspect(|it| it.say_goodbye(code as u8 == 0));
    }
    // SAFETY: the name is a C string, and glibc's function of that name has this signature.
    let on_exit: Option<OnExit> =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"on_exit".as_ptr())) };
    let session = Arc::downgrade(session).into_raw().cast_mut().cast();
    // SAFETY: the handler takes this very argument.
    on_exit.is_some_and(|on_exit| unsafe { on_exit(handler, session) } == 0)
}
