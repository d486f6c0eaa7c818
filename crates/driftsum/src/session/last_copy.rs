//! The saves that can't wait until the program next enters an iteration, since it may never do so.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::thread;

use driftsum_protocol::StateName;
use driftsum_protocol::client::REPORT_EVERY;

use super::wait::TICK;
use super::{Client, Locked, Session};
use crate::Result;

thread_local! {
    /// The jobs in which this thread has entered an iteration.
    static JOBS: RefCell<Vec<Weak<Session>>> = const { RefCell::new(Vec::new()) };
}

impl Session {
    /// This thread is about to enter an iteration.
    pub(super) fn note_thread(self: &Arc<Self>, state: &mut Locked<'_>) {
        let id = thread::current().id();
        if state.iterates_on.replace(id) != Some(id) {
            if self.saver.get().is_some() {
                crate::reprieve::defer_the_programs_handler();
            }
            JOBS.with_borrow_mut(|jobs| {
                jobs.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(self));
                jobs.push(Arc::downgrade(self));
            });
        }
    }

    /// See [`Client::poll_last_save`].
    pub fn save_before_closing(&self) -> Result<()> {
        self.save_if(|client| client.poll_last_save(false))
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
        match is_iterating.then(|| state.client.poll_save_in_wait()).flatten() {
            Some(name) => Locked::unlocked(state, || self.save_and_go_on(name)),
            None => Ok(()),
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
                            "has failed, and is still writing its shard. Check the disk of \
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
