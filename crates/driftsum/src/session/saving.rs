//! Does the work on the folder of checkpoints that the client asks for. Only copying and reading hold the program up.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use driftsum_protocol::{Generation, StateName};
use parking_lot::Mutex;

use super::last_copy::Fingerprint;
use super::sweeper::with_signals_blocked;
use super::wait::TICK;
use super::{Client, Locked, Session};
use crate::checkpoints::{Claim, Folder, Header, Snapshot, Unread};
use crate::{Error, Part, Result};

pub(super) struct Saver {
    pub claim: Arc<Claim>,
    /// See [`crate::Communicator::set_pre_empted`].
    pub is_pre_empted: AtomicBool,
    session: Weak<Session>,
    /// The memory of the last copy, once that has been written.
    spare: Mutex<Snapshot<'static>>,
    /// The thread of the latest write. Each waits for the one before.
    writer: Mutex<Option<JoinHandle<()>>>,
    has_failed_to_list: AtomicBool,
    /// The newest generation that this rank has set out to note in the folder.
    noted: AtomicU32,
    /// What the program's `save` has just vouched for.
    digest: Mutex<Option<u64>>,
    /// The state, the CRC and the digest of the latest copy.
    vouched: Mutex<Option<(StateName, u32, u64)>>,
    /// The checkpoint that this rank's replica has agreed on, until the rank reads one as it enters.
    pub agreed: Mutex<Option<StateName>>,
    /// See [`Session::note_state`].
    pub fingerprint: Mutex<Option<(StateName, Fingerprint)>>,
    /// See [`Session::copy_for_exit`].
    for_exit: Mutex<Option<(StateName, Snapshot<'static>)>>,
}

impl Saver {
    pub fn new(claim: Arc<Claim>, session: Weak<Session>) -> Arc<Saver> {
        let (spare, writer, has_failed_to_list, digest, vouched, agreed) = Default::default();
        Arc::new(Saver {
            claim,
            is_pre_empted: AtomicBool::default(),
            session,
            spare,
            writer,
            has_failed_to_list,
            noted: AtomicU32::new(0),
            digest,
            vouched,
            agreed,
            fingerprint: Mutex::default(),
            for_exit: Mutex::default(),
        })
    }

    fn queue(self: &Arc<Self>, work: impl FnOnce(&Saver) + Send + 'static) -> io::Result<()> {
        let (own, last) = (self.clone(), self.writer.lock().take());
        let thread = in_background(move || {
            let _ = last.map(JoinHandle::join);
            work(&own);
        })?;
        *self.writer.lock() = Some(thread);
        Ok(())
    }

    fn store(&self, state: StateName, copy: &Snapshot) -> io::Result<()> {
        let generation = || self.session.upgrade().map_or(0, |it| it.generation());
        self.claim.folder.progress.watch(|| self.claim.write(state, copy, generation))
    }

    fn write(&self, state: StateName, mut copy: Snapshot<'static>) {
        let outcome = self.store(state, &copy);
        copy.release();
        *self.spare.lock() = copy;
        self.report(state, outcome);
    }

    fn report(&self, state: StateName, outcome: io::Result<()>) {
        let Some(session) = self.session.upgrade() else { return };
        if let Err(error) = &outcome {
            let folder = &self.claim.folder;
            let newest = folder.newest().map_or("There is no whole checkpoint".into(), |it| {
                format!("The newest whole checkpoint has {} iterations", it.count)
            });
            session.say(&format!(
                "failed to save the checkpoint of {} iterations in {}: {error}. {newest}",
                state.count,
                folder.path.display()
            ));
        }
        session.with_client(|client| client.handle_saved(state, outcome.is_ok()));
        session.changed.notify_all();
    }

    fn list(&self) {
        let listing = self.claim.list();
        let Some(session) = self.session.upgrade() else { return };
        let had_failed = self.has_failed_to_list.swap(listing.is_err(), Ordering::Relaxed);
        if let (Err(error), false) = (&listing, had_failed) {
            let path = self.claim.folder.path.display();
            session.say(&format!("can't list the checkpoints in {path}: {error}"));
        }
        session.with_client(|client| client.handle_listing(listing.ok()));
    }
}

impl Session {
    /// Copies the program's state, and starts to write it. Only the program's own `save` can make this fail.
    pub(super) fn save(&self, state: StateName) -> Result<()> {
        let saver = self.saver.get().expect("only a job with a folder saves itself");
        let parts = self
            .parts()
            .inspect_err(|_| self.with_client(|client| client.handle_saved(state, false)))?;
        let mut copy = std::mem::take(&mut *saver.spare.lock());
        let copied = copy.take(&Vec::from_iter(parts.iter().map(|it| (**it).as_ref())));
        let digest = saver.digest.lock().take();
        let vouch = |copy: &mut Snapshot| {
            copy.vote = digest.map(|it| (self.options.rank, it));
            *saver.vouched.lock() = digest.map(|it| (state, copy.crc, it));
        };
        if copied.is_err() && self.with_client(|client| client.may_be_last_save()) {
            let (mut lent, last) = (Snapshot::in_place(&parts), saver.writer.lock().take());
            vouch(&mut lent);
            let _ = last.map(JoinHandle::join);
            saver.report(state, saver.store(state, &lent));
            return Ok(());
        }
        vouch(&mut copy);
        if let Err(error) = copied.and_then(|()| saver.queue(move |own| own.write(state, copy))) {
            saver.report(state, Err(error));
        }
        Ok(())
    }

    /// Copies the state of a program whose exit code has yet to show whether it has failed. A file could not be taken back.
    pub(super) fn copy_for_exit(&self, state: StateName) -> Result<()> {
        let saver = self.saver.get().expect("only a job with a folder saves itself");
        self.with_client(Client::begin_copy_for_exit);
        let parts = self.parts();
        self.with_client(Client::handle_copied);
        let (parts, mut copy) = (parts?, std::mem::take(&mut *saver.spare.lock()));
        copy.vote = saver.digest.lock().take().map(|it| (self.options.rank, it));
        match copy.take(&Vec::from_iter(parts.iter().map(|it| (**it).as_ref()))) {
            Ok(()) => *saver.for_exit.lock() = Some((state, copy)),
            Err(error) => saver.report(state, Err(error)),
        }
        Ok(())
    }

    /// The program ends well, or as one that is pre-empted does.
    pub(super) fn write_at_exit(&self) {
        if let Some(saver) = self.saver.get().filter(|_| !self.is_forked())
            && let Some((state, copy)) = saver.for_exit.lock().take()
        {
            saver.write(state, copy);
        }
    }

    /// Runs the program's `save`.
    pub(super) fn parts(&self) -> Result<Vec<Part>> {
        let parts = self.sharing.lock().as_mut().map(|it| (it.save)()).transpose();
        Ok(parts.map_err(Error::interrupted)?.unwrap_or_default())
    }

    /// See [`crate::Communicator::vouch`].
    pub fn vouch(&self, digest: u64) {
        self.saver.get().into_iter().for_each(|it| *it.digest.lock() = Some(digest));
    }

    /// See [`crate::Communicator::withdraw`].
    pub fn withdraw(&self, digest: u64) {
        if let Some(saver) = self.saver.get()
            && let Some((state, crc, _)) = saver.vouched.lock().take_if(|it| it.2 == digest)
        {
            let _ = saver.queue(move |own| {
                if own.claim.folder.withdraw(state, crc)
                    && let Some(session) = own.session.upgrade()
                {
                    session.say(&format!("withdraws its checkpoint of {} iterations", state.count));
                }
            });
        }
    }

    /// For the sweeper. A write may stand still until the next save is due, since it holds nothing up before.
    pub(super) fn watch_write(&self) {
        if let Some((saver, settings)) =
            self.saver.get().zip(self.options.agent.settings.checkpoints)
            && saver.claim.folder.write_hangs(settings.every)
            && let Some(mut state) = self.state.try_lock()
        {
            state.client.say_write_hangs();
            state.flush();
        }
    }

    /// For the sweeper. An agent that is cut off from a later run can learn of it only from a listing.
    pub(super) fn watch_folder(&self) {
        if let Some(saver) = self.saver.get().filter(|it| it.claim.has_seen_a_later_run()).cloned()
        {
            let _ = in_background(move || saver.list());
        }
    }

    /// Starts to list the folder, if the agent has asked.
    pub(super) fn list_if_asked(&self, client: &mut Client) {
        if let Some(saver) = self.saver.get().filter(|_| client.poll_listing()).cloned()
            && in_background(move || saver.list()).is_err()
        {
            client.handle_listing(None);
        }
    }

    /// This rank's shard of a checkpoint. One rank tells the user where the job's state comes from.
    pub fn read_checkpoint(&self, state: StateName) -> Result<Vec<Vec<u8>>, Unread> {
        let saver = self.saver.get().expect("only a job with a folder resumes");
        let folder = &saver.claim.folder;
        let early = saver.agreed.lock().take();
        // This shard's file may be sound. But with its count, the loop could end on this rank alone.
        if early.is_some_and(|it| it.age() < state.age() && it.count == self.committed()) {
            let text = format!("{} has lost a file", folder.subfolder(state).display());
            return Err(Unread { text, is_set_aside: true });
        }
        let has_told = early == Some(state) && self.options.rank == 0;
        let (header, parts) = folder.read(state)?;
        if !has_told && (folder.shard == 0 || !self.has_resumed()) {
            self.tell_of_resuming(folder, state, &header);
        }
        Ok(parts)
    }

    pub(super) fn tell_of_resuming(&self, folder: &Folder, state: StateName, header: &Header) {
        let listing = folder.list().unwrap_or_default();
        let newer = listing.entries().iter().filter(|it| it.state.age() > state.age());
        for lost in newer.filter(|it| it.was_whole && it.shards.len() < folder.shards) {
            let path = folder.subfolder(lost.state);
            self.say(&format!("finds that the checkpoint {} has lost a file", path.display()));
        }
        self.say(&format!(
            "resumes after {} iterations, from the checkpoint {}, which job {:?} wrote at {}",
            state.count,
            folder.subfolder(state).display(),
            header.job,
            header.written_at
        ));
    }

    fn generation(&self) -> Generation {
        self.with_client(|client| client.participant().holding().known.generation)
    }

    /// The work of noting this rank's generation in the folder, if that is new.
    fn generation_to_note(&self) -> Option<impl FnOnce() + Send + use<>> {
        let (saver, generation) = (self.saver.get()?, self.generation());
        let is_new = saver.noted.fetch_max(generation, Ordering::Relaxed) < generation;
        let claim = is_new.then(|| saver.claim.clone())?;
        Some(move || claim.note_generation(generation))
    }

    /// Follows each entry, which may be into a new run. A disk that hangs must not hold up a job that has its state.
    pub(super) fn note_generation(&self) {
        let _ = self.generation_to_note().map(in_background);
    }

    /// Follows each `update`. The note comes before this state's file, and so before the host may leave.
    pub(crate) fn note_notice(&self) {
        if let Some(saver) = self.saver.get()
            && self.with_client(|client| client.may_have_stopped_early(false))
        {
            let (generation, commits) = (self.generation(), self.committed());
            let _ = saver.queue(move |own| own.claim.note_notice(generation, commits));
        }
    }

    /// Follows `init`.
    pub(super) fn take_folder(&self) {
        if self.joined_late() {
            crate::checkpoints::mount::note_late_start();
        }
        let Some((saver, run)) = self.saver.get().zip(self.with_client(|it| it.run())) else {
            return;
        };
        saver.claim.enter(run, !self.joined_late());
        self.generation_to_note().into_iter().for_each(|note| note());
        if self.options.rank == 0 && !self.joined_late() {
            let path = saver.claim.folder.path.display();
            self.say(&format!("finds no whole checkpoint in {path}, so the job starts afresh"));
        }
    }

    /// A job that resumed without a state would go on counting, with the weights that it began with.
    pub(super) fn check_has_state_to_save(&self) -> Result<()> {
        let text = "DRIFTSUM_CHECKPOINTS is set, but this rank has no state to save. Call \
                    share_state() before the first iteration";
        let has_none = || self.sharing.try_lock().is_some_and(|it| it.is_none());
        if self.saver.get().is_some() && has_none() { Err(Error::config(text)) } else { Ok(()) }
    }

    /// The program is closing. A write that is under way gets up to `timeout`. Only an interrupt makes this fail.
    pub(super) fn finish_saving(&self, state: &mut Locked<'_>) -> Result<()> {
        let Some(saver) = self.saver.get() else { return Ok(()) };
        let participant = state.client.participant();
        if state.client.committed() > 0
            && !participant.is_aborted()
            && participant.failure().is_none()
        {
            let is_done = self.is_end_of_job(&state.client);
            saver.claim.finish(is_done.then(|| state.client.committed()));
        }
        let deadline = Instant::now() + self.options.agent.timeout;
        while state.client.is_saving() && Instant::now() < deadline {
            self.changed.wait_for(state, TICK);
            Locked::unlocked(state, || self.check_interrupt())?;
        }
        Ok(())
    }

    pub fn say(&self, text: &str) {
        self.options.say(text);
    }
}

fn in_background(work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    with_signals_blocked(|| thread::Builder::new().name("driftsum-save".into()).spawn(work))
}
