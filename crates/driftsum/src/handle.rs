//! Calls that are under way.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::Step;
use driftsum_protocol::client::Failure;
use parking_lot::Mutex;

use crate::call::Call;
use crate::session::Session;
use crate::{Element, Error, ErrorKind, Region, Report, Result};

/// A call that is bound to its step. It goes on even if every handle is dropped.
///
/// Once a wait has failed, nothing is written to the call's buffer until somebody waits again. Until then the group
/// takes no new call and completes no later one, unless this one is [given up](Handle::give_up).
#[derive(Clone)]
pub struct Handle(Arc<Holder>);

struct Holder {
    session: Arc<Session>,
    call: Arc<Call>,
}

impl Drop for Holder {
    fn drop(&mut self) {
        if self.call.outcome.get().is_none() {
            self.session.with_client(|client| client.forget_call(self.call.id()));
        }
    }
}

impl Handle {
    pub(crate) fn new(session: Arc<Session>, call: Arc<Call>) -> Handle {
        Handle(Arc::new(Holder { session, call }))
    }

    /// The call's step.
    pub fn step(&self) -> Step {
        self.0.call.binding.step
    }

    /// Waits for the result. After an error with an [`Error::handle`], it may be called again.
    pub fn wait(&self) -> Result<Report> {
        self.wait_within(None)
    }

    /// Like [`Handle::wait`], but for this long instead of the communicator's `timeout`.
    pub fn wait_for(&self, timeout: Duration) -> Result<Report> {
        self.wait_within(Some(timeout))
    }

    /// Waits again for a call that borrowed its buffer, and failed. `output` takes that buffer's place.
    pub fn wait_into<T: Element>(&self, output: &mut [T]) -> Result<Report> {
        // SAFETY: the borrow lasts until this returns.
        unsafe { self.wait_into_region(Region::of_mut(output)) }
    }

    /// Like [`Handle::wait_into`], for untyped memory.
    ///
    /// # Safety
    /// `output` must be writable, and not otherwise used, until this returns.
    pub unsafe fn wait_into_region(&self, output: Region) -> Result<Report> {
        let Holder { session, call } = &*self.0;
        session.check_process()?;
        let mut locked = call.buffers.lock();
        let Some(buffers) = &mut *locked else {
            drop(locked);
            return self.wait().and(Err(Error::argument("the result was already taken")));
        };
        if !buffers.lacks_output() || output.len() != call.output_bytes {
            return Err(Error::argument(format!(
                "step {} needs a buffer of {} bytes, and only if it has none of its own",
                call.binding.step, call.output_bytes
            )));
        }
        let claims = session.shared.claim([Region::EMPTY, output]);
        // SAFETY: `wait_borrowing` takes the region back before it returns.
        unsafe { buffers.redirect(Some(output), claims) };
        drop(locked);
        self.wait_borrowing()
    }

    /// Whether [`Handle::wait`] would return at once. If it would succeed, the result is now in the call's buffer.
    pub fn is_done(&self) -> bool {
        self.0.session.is_done(&self.0.call, self.check_output().is_ok())
    }

    /// Like [`Handle::is_done`], but after a failed wait it leaves the buffer alone.
    pub fn is_ready(&self) -> bool {
        self.0.session.is_done(&self.0.call, false)
    }

    /// Goes on without the result, unless that is there already. The call still counts in its step, and never touches its
    /// buffers again.
    pub fn give_up(&self) {
        let Holder { session, call } = &*self.0;
        if !session.is_forked() && call.outcome.get().is_none() {
            session.with_client(|client| client.give_call_up(call.id()));
            self.take_buffers_back();
        }
    }

    /// Makes the call time out this long from now, unless it has ended or timed out already.
    ///
    /// `None` is for a call that the program has yet to wait for, such as a receive that is posted long ahead. It never
    /// times out, and its callbacks don't excuse the rank for being late.
    pub fn set_timeout(&self, timeout: Option<Duration>) {
        let Holder { session, call } = &*self.0;
        session.with_client(|client| client.set_timeout(session.now(), call.id(), timeout));
    }

    /// Says that the program has got the error that a callback was given, as if from a wait. The call is then not done
    /// until its result has come, and the next wait or callback starts afresh.
    pub fn acknowledge(&self) {
        self.0.session.with_client(|client| client.acknowledge(self.0.call.id()));
    }

    /// Calls `callback` once, with the result or with the error that a wait would give, also if nobody waits.
    ///
    /// It runs on a background thread, in step order, or here and now if the call is done. It should be brief.
    ///
    /// After a failed wait, no wait or poll on that thread writes to the buffer of a call that another thread has made. To wait
    /// again from there, call this once more.
    pub fn on_done(&self, callback: impl FnOnce(Result<Report>) + Send + 'static) {
        match self.check_output() {
            Ok(()) => self.0.session.on_done(&self.0.call, Box::new(callback)),
            Err(error) => callback(Err(error)),
        }
    }

    /// Waits, and sees to it that the call's buffers are never touched afterwards, even after a panic.
    pub(crate) fn wait_borrowing(&self) -> Result<Report> {
        struct Loan<'a>(&'a Handle);
        impl Drop for Loan<'_> {
            fn drop(&mut self) {
                self.0.take_buffers_back();
            }
        }
        let _loan = Loan(self);
        self.wait()
    }

    fn take_buffers_back(&self) {
        let Holder { session, call } = &*self.0;
        if session.is_forked() || call.outcome.get().is_some() {
            return;
        }
        session.park(
            call,
            Failure::new(ErrorKind::InvalidArgument, "the call's buffer was taken back"),
        );
        if let Some(buffers) = call.buffers.lock().as_mut().filter(|_| call.output_bytes > 0) {
            // SAFETY: no region is given.
            unsafe { buffers.redirect(None, [None, None]) };
        }
    }

    fn check_output(&self) -> Result<()> {
        let Holder { session, call } = &*self.0;
        session.check_process()?;
        let parked = session.is_parked(call);
        if parked && call.buffers.lock().as_ref().is_some_and(|buffers| buffers.lacks_output()) {
            return Err(Error::argument("the call no longer has a buffer. Use wait_into()"));
        }
        Ok(())
    }

    pub(crate) fn wait_within(&self, timeout: Option<Duration>) -> Result<Report> {
        self.check_output()?;
        let Holder { session, call } = &*self.0;
        session.wait(call, timeout).map_err(|error| {
            let has_ended = call.outcome.get().is_some();
            if has_ended { error } else { error.with_handle(self.clone()) }
        })
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Handle").field("step", &self.step()).finish_non_exhaustive()
    }
}

/// An asynchronous call that owns its buffer.
#[must_use = "dropping it loses the result, though the call still goes on"]
pub struct Pending<B> {
    pub(crate) handle: Handle,
    /// The call holds it too, so that it stays in place if this is dropped.
    pub(crate) buffer: Arc<Mutex<Option<B>>>,
}

/// Leaves the buffer out, since another thread may be writing to it.
impl<B> fmt::Debug for Pending<B> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pending").field("step", &self.handle.step()).finish_non_exhaustive()
    }
}

impl<B> Pending<B> {
    /// The call, for [`Handle::is_done`], [`Handle::on_done`] and so on.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Waits until the buffer holds the result: see [`Handle::wait`].
    pub fn wait(&self) -> Result<Report> {
        self.handle.wait()
    }

    /// The buffer: with the result if the call has succeeded, and otherwise as it was given. An unfinished call is
    /// [given up](Handle::give_up).
    pub fn into_inner(self) -> B {
        self.handle.give_up();
        self.buffer.lock().take().expect("only this takes the buffer")
    }
}
