//! The saves that can't wait until the program next enters an iteration, since it may never do so.
//!
//! Between iterations a program may swap other weights in, or scale them for an export. So there a state is saved only if the
//! program asks for that, or if it has the very bytes that it had right after the last `update`.

use std::cell::RefCell;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::thread;

use driftsum_ipc::checksum;
use driftsum_protocol::StateName;
use driftsum_protocol::client::REPORT_EVERY;
use driftsum_protocol::local::EndsBy;

use super::saving::Saver;
use super::wait::TICK;
use super::{Client, Locked, Session};
use crate::Result;

/// The size and the CRC of each part of a state.
pub(super) type Fingerprint = Vec<(usize, u32)>;

thread_local! {
    /// The jobs in which this thread has entered an iteration.
    static JOBS: RefCell<Vec<Weak<Session>>> = const { RefCell::new(Vec::new()) };
}

impl Session {
    /// This thread is about to enter an iteration.
    pub(super) fn note_thread(self: &Arc<Self>, state: &mut Locked<'_>) {
        let id = thread::current().id();
        if self.saver.get().is_some() {
            crate::reprieve::defer_the_programs_handler();
            if state.client.may_have_stopped_early(true) {
                crate::warnings::watch();
            }
        }
        crate::reprieve::watch_anew();
        if state.iterates_on.replace(id) != Some(id) {
            JOBS.with_borrow_mut(|jobs| {
                jobs.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(self));
                jobs.push(Arc::downgrade(self));
            });
        }
    }

    /// See [`Client::poll_last_save`].
    pub fn save_before_closing(&self) -> Result<()> {
        if self.kept_state().is_some() {
            // The program may have taken its model apart, and must still be able to close.
            if let Err(error) = self.save_if(Client::poll_save_now) {
                self.say(&format!("leaves its last commit unsaved: {error}"));
            }
            return Ok(());
        }
        match self.unchanged_state()? {
            Some(_) => self.save_if(|client| client.poll_last_save(false)),
            None => Ok(()),
        }
    }

    /// See [`Client::kept_state`]. Nothing if the job has finished, or has saved for its pre-emption already.
    fn kept_state(&self) -> Option<StateName> {
        (self.saver.get().is_some() && !self.is_forked() && !self.sharing.is_locked())
            .then(|| self.read_news())?;
        self.with_client(|client| client.kept_state().filter(|_| self.cause(client).is_none()))
    }

    /// See [`crate::Communicator::note_state`]. The loop may end here, and the program may then put its state to another use.
    pub fn note_state(&self) -> Result<()> {
        if let Some(saver) = self.saver.get()
            && let Some(state) = self.with_client(|client| client.parting_state())
        {
            let print = self.fingerprint()?;
            *saver.fingerprint.lock() = Some((state, print));
        }
        Ok(())
    }

    fn fingerprint(&self) -> Result<Fingerprint> {
        let parts = self.parts()?;
        Ok(parts.iter().map(|it| (**it).as_ref()).map(|it| (it.len(), checksum::crc(it))).collect())
    }

    /// The state that needs a save, if the program still has it as it was [noted](Session::note_state).
    fn unchanged_state(&self) -> Result<Option<StateName>> {
        let saver = self.saver.get().filter(|_| !self.is_forked() && !self.sharing.is_locked());
        let Some(saver) = saver else { return Ok(None) };
        let due = self.with_client(|it| it.parting_state());
        let noted = saver.fingerprint.lock().clone().filter(|it| Some(it.0) == due);
        let Some((state, print)) = noted else { return Ok(None) };
        if print != self.fingerprint()? {
            self.say(&format!(
                "leaves its last commit unsaved, since save() gives another state than it did \
                 after {} iterations. If that state is good, call save_now()",
                state.count
            ));
            return Ok(None);
        }
        Ok(Some(state))
    }

    /// See [`crate::Communicator::save_if_unchanged`].
    pub fn save_if_unchanged(&self) -> Result<()> {
        if self.unchanged_state()?.is_some() {
            self.save_if(|client| client.poll_last_save(false))?;
            self.await_writes()?;
        }
        Ok(())
    }

    /// The same, for a program whose exit code is not known yet.
    pub fn save_at_exit_if_unchanged(&self) -> Result<()> {
        let state = self.unchanged_state()?.or_else(|| self.kept_state());
        state.map_or(Ok(()), |state| self.copy_for_exit(state))
    }

    /// See [`crate::Communicator::save_now`].
    pub fn save_now(&self) -> Result<()> {
        self.save_if(Client::poll_save_now)?;
        self.await_writes()
    }

    /// See [`crate::Communicator::set_pre_empted`].
    pub fn set_pre_empted(&self, is_so: bool) -> Result<()> {
        let was_so = self.saver.get().map(|it| it.is_pre_empted.swap(is_so, Ordering::Relaxed));
        if is_so && was_so == Some(false) { self.save_if(Client::poll_save_now) } else { Ok(()) }
    }

    /// Tells the launcher why the program ends, if that is known. Only a job that saves itself is asked for again by its exit code.
    pub(super) fn announce_cause(&self) {
        self.with_client(|it| {
            self.cause(it).into_iter().for_each(|cause| it.announce_cause(cause))
        });
    }

    pub(super) fn cause(&self, client: &Client) -> Option<EndsBy> {
        if self.saver.get()?.is_pre_empted.load(Ordering::Relaxed) {
            return Some(EndsBy::PreEmption);
        }
        let may_be_early = client.may_have_stopped_early(crate::warnings::may_have_come());
        (crate::reprieve::is_unsignalled() && !may_be_early).then_some(EndsBy::Itself)
    }

    /// Whether no next launch is to go on. Whatever has stopped the program, a launcher asks for one only after SIGTERM.
    pub(super) fn is_end_of_job(&self, client: &Client) -> bool {
        match self.cause(client) {
            Some(cause) => cause == EndsBy::Itself,
            None => !client.expects_resume() && crate::reprieve::has_a_launcher_and_no_call(),
        }
    }

    /// Leaves as a crash would, once the rank's shard is on the disk. The job must not hear of it before: if all ranks have
    /// timed out alike, it would go back to an older checkpoint, and their launchers would kill them.
    pub fn fail(&self) -> Result<()> {
        let saved = self.save_if(|client| client.poll_last_save(true));
        let saved = saved.and_then(|()| self.await_writes());
        self.leave(false);
        saved
    }

    /// See [`Client::poll_save_in_wait`]. The program's `save` runs only on the thread that it runs its iterations on.
    pub(super) fn save_in_wait(&self, state: &mut Locked<'_>) -> Result<()> {
        let is_iterating = state.iterates_on == Some(thread::current().id());
        if is_iterating && state.client.is_held_by_notice() {
            Locked::unlocked(state, || self.save_other_jobs())?;
        }
        if !is_iterating {
            return Ok(());
        }
        let is_first = state.client.open_pledge().is_none();
        let pledged = state.client.poll_pledge(self.now());
        let is_matched = |&name: &_| Locked::unlocked(state, || self.pledge(name, is_first));
        let name = match pledged.filter(is_matched) {
            Some(_) => state.client.keep_pledge(),
            None => state.client.poll_save_in_wait(),
        };
        name.map_or(Ok(()), |it| Locked::unlocked(state, || self.save_and_go_on(it)))
    }

    /// See [`Client::poll_pledge`].
    fn pledge(&self, name: StateName, is_first: bool) -> bool {
        let is_matched = self.saver.get().is_some_and(|saver| saver.claim.pledge(name));
        if is_first && !is_matched {
            self.say(
                "saves once its vote has an outcome, or every other shard is being saved too. Send \
                 its launcher SIGINT to end it now",
            );
        }
        is_matched
    }

    /// Follows a commit. Says whether the rank has saved the state from before it, and so must not update.
    pub(super) fn honour_pledge(&self, state: &mut Locked<'_>) -> Result<bool> {
        let is_binding = |(saver, name): (&Arc<Saver>, _)| saver.claim.folder.holds_to_pledge(name);
        let pledge = self.saver.get().zip(state.client.open_pledge());
        let must_save = pledge.is_some_and(|it| Locked::unlocked(state, || is_binding(it)));
        match must_save.then(|| state.client.keep_pledge()).flatten() {
            Some(name) => Locked::unlocked(state, || self.save_and_go_on(name)).map(|()| true),
            None => Ok(false),
        }
    }

    /// The program will not come to their next iterations, where they would save.
    fn save_other_jobs(&self) -> Result<()> {
        let jobs = JOBS.with_borrow(|jobs| Vec::from_iter(jobs.iter().filter_map(Weak::upgrade)));
        let id = Some(thread::current().id());
        let others = jobs.iter().filter(|it| !std::ptr::eq(Arc::as_ptr(it), self));
        let mut ours = others.filter(|it| it.with_state(|state| state.iterates_on == id));
        ours.try_for_each(|it| it.save_if(Client::poll_waiting_elsewhere))
    }

    pub(super) fn save_if(
        &self,
        poll: impl FnOnce(&mut Client) -> Option<StateName>,
    ) -> Result<()> {
        // No other thread may begin an iteration meanwhile.
        let Some(_between) = (!self.is_forked()).then(|| self.rejoining.try_lock()).flatten()
        else {
            return Ok(());
        };
        self.read_news();
        self.with_client(poll).map_or(Ok(()), |it| self.save_and_go_on(it))
    }

    fn save_and_go_on(&self, name: StateName) -> Result<()> {
        let copied = self.save(name);
        self.with_client(Client::handle_copied);
        copied
    }

    fn await_writes(&self) -> Result<()> {
        let interrupt = self.with_state(|state| {
            let mut report_at = self.now() + REPORT_EVERY;
            while state.client.is_saving() {
                self.changed.wait_for(state, TICK);
                let checked = Locked::unlocked(state, || {
                    if report_at <= self.now() {
                        report_at += REPORT_EVERY;
                        self.say(
                            "is ending, and is still writing its shard. Check the disk of \
                             DRIFTSUM_CHECKPOINTS, or kill the rank to give that up",
                        );
                    }
                    self.check_interrupt()
                });
                if checked.is_err() {
                    return checked.err();
                }
            }
            None
        });
        interrupt.map_or(Ok(()), Err)
    }
}
