//! An attempt at an iteration, in a transactional job.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use driftsum_protocol::client::{BlockId, Entered};
use driftsum_protocol::iteration::{Entry, Heal};
use driftsum_protocol::{Rank, Ranks, Step};
use parking_lot::Mutex;

use crate::communicator::GroupMember;
use crate::heal::{Sharing, Transfer};
use crate::session::Session;
use crate::{BoxError, Communicator, Error, ErrorKind, Part, Result, clock};

impl Communicator {
    /// How many ranks hold one copy of the model, if the job is transactional.
    pub fn replica_size(&self) -> Option<u32> {
        self.session().options.agent.settings.replica_size
    }

    /// Which copy of the model this rank holds a part of.
    pub fn replica(&self) -> u32 {
        self.session().options.rank / self.replica_size().unwrap_or(1)
    }

    /// Which part of the model this rank holds.
    pub fn shard(&self) -> u32 {
        self.session().options.rank % self.replica_size().unwrap_or(1)
    }

    /// How many iterations the job has committed, as far as this rank knows. A rank that was away learns of more only
    /// when it loads the state, so a loop that runs up to some count never ends with a stale one.
    pub fn committed(&self) -> Step {
        self.session().committed()
    }

    /// Says how this rank gives its state to another that holds the same shard, or takes it: `load` gets a copy of
    /// the parts that a donor's `save` returned. Both run inside [`iteration`](Self::iteration), and make no call.
    /// If the job has not committed since one of its own checkpoints, `load` also runs at once, since the loop may be
    /// over already. If that fails, so does this call.
    pub fn share_state(
        &self,
        save: impl FnMut() -> Result<Vec<Part>, BoxError> + Send + 'static,
        load: impl FnMut(Vec<Vec<u8>>) -> Result<(), BoxError> + Send + 'static,
    ) -> Result<()> {
        self.session().check_process()?;
        let busy = || Error::argument("share_state() can't be called from save or load");
        let sharing = Sharing { save: Box::new(save), load: Box::new(load) };
        let mut slot = self.session().sharing.try_lock().ok_or_else(busy)?;
        let replaced = slot.take();
        let loaded = self.session().load_early(slot.insert(sharing), |values| {
            let size = self.replica_size().unwrap_or(1);
            let mates = Vec::from_iter(self.replica() * size..(self.replica() + 1) * size);
            self.named_group(&mates, "driftsum resumes")?
                .all_reduce(values, crate::Op::Max)
                .map(drop)
        });
        // A program that goes on regardless must not enter, since its loop may be over.
        let refused = slot.take_if(|_| loaded.is_err());
        drop((slot, replaced, refused));
        loaded
    }

    /// Enters an attempt at the next iteration. Until it ends, this rank's calls in all groups belong to it.
    ///
    /// It waits until this rank's replica is present, starts another agent if that has died, and gives or takes the
    /// state if a rank has come back. It fails with `Closed` if the job has finished, and with `StateLost` if no copy
    /// of some shard is left. All of it must end within `timeout`, not counting the time in which pieces of the state
    /// arrive.
    ///
    /// ```no_run
    /// # use driftsum::Op;
    /// # fn main() -> driftsum::Result<()> {
    /// # let (comm, mut weight) = (driftsum::init()?, 0.0);
    /// while comm.committed() < 1000 {
    ///     let iteration = comm.iteration()?;
    ///     let mut gradient = [weight - f64::from(comm.rank())];
    ///     match comm.all_reduce(&mut gradient, Op::Avg) {
    ///         Err(error) if !error.ends_attempt() => return Err(error),
    ///         _ => iteration.commit(|| Ok(weight -= 0.1 * gradient[0]))?,
    ///     };
    /// }
    /// # Ok(()) }
    /// ```
    pub fn iteration(&self) -> Result<Iteration> {
        loop {
            let Some(iteration) = self.enter(None)? else { continue };
            iteration.heal()?;
            if !iteration.is_aborted() {
                return Ok(iteration);
            }
            self.session().enter_by(*iteration.enter_by.lock());
        }
    }

    /// The first half of [`iteration`](Self::iteration), for a replica whose ranks also talk through another library.
    ///
    /// They must all be in one attempt, or their calls there would pair wrongly. So each waits here for about `limit`,
    /// and then they compare [`Iteration::id`]s through that library. If all have the same one, they go on to
    /// [`Iteration::heal`]. Otherwise those that have entered [`Iteration::step_back`], and all try again. These tries
    /// share one `timeout`.
    pub fn try_enter(&self, limit: Duration) -> Result<Option<Iteration>> {
        self.session().with_client(|client| client.tie_to_replica());
        self.enter(Some(limit))
    }

    /// For a binding whose own checks have failed a call: aborts the call's attempt, as any other failure would.
    #[doc(hidden)]
    pub fn note_failed_call(&self, cause: &str) {
        self.session().with_client(|client| client.handle_failed_call(self.member.attempt, cause));
    }

    /// The run of the last commit that this rank knows of, and the job's count of commits then.
    #[doc(hidden)]
    pub fn last_commit(&self) -> (u64, Step) {
        let state = self.session().with_client(|it| it.participant().holding().known.state);
        state.map_or((0, 0), |it| (it.run, it.count))
    }

    /// For a library that saves a checkpoint of its own, and makes no call meanwhile. It says so ten times a second, and
    /// once when it has done. This gives the ranks that have been lost, or nothing if the rank has no agent to ask.
    #[doc(hidden)]
    pub fn say_writing(&self, is_writing: bool) -> Option<Vec<Rank>> {
        self.session().read_news();
        self.session().with_client(|client| client.say_writing(is_writing)).map(|it| it.0)
    }

    /// Tells these ranks that such a save waits for them. Gives those that have said the same since it was last called.
    #[doc(hidden)]
    pub fn seek(&self, ranks: &[Rank]) -> Vec<Rank> {
        Vec::from_iter(self.session().with_client(|client| client.seek(ranks)))
    }

    /// Tells `driftsum run --restart` that when one rank of this replica fails, it must restart all of them. They need
    /// that if they also talk through another library, which can't take a new process in.
    pub fn restart_with_replica(&self) {
        self.session().with_client(|client| client.tie_to_replica());
    }

    fn enter(&self, limit: Option<Duration>) -> Result<Option<Iteration>> {
        let entered = self.session().enter(limit)?;
        Ok(entered.map(|Entered { block_id, entry, run, deadline }| Iteration {
            comm: self.clone(),
            block_id,
            entry,
            missing: OnceLock::new(),
            run,
            enter_by: self.session().instant_of(deadline).into(),
        }))
    }
}

/// An attempt at an iteration: see [`Communicator::iteration`]. It commits for all surviving ranks, or for none.
#[must_use = "dropping it aborts the attempt"]
pub struct Iteration {
    comm: Communicator,
    block_id: BlockId,
    entry: Entry,
    /// Set once the program has asked, or the attempt has committed.
    missing: OnceLock<Ranks>,
    run: u64,
    /// The deadline of the entering that led here. If no body runs in this attempt, the next one inherits it.
    enter_by: Mutex<Instant>,
}

impl Iteration {
    /// How many iterations the job had committed when this one began.
    pub fn number(&self) -> Step {
        self.entry.attempt.number
    }

    /// The job's ranks that take no part in this attempt, ascending. They are whole replicas.
    ///
    /// The answer never changes. So once the body has asked, the loss of a replica aborts the attempt, which could
    /// otherwise have gone on without it. Ask in `update`, or after the commit, if that is soon enough.
    pub fn missing(&self) -> &[Rank] {
        if self.missing.get().is_none() {
            let latest = self.session().read_missing(self.block_id);
            self.missing.get_or_init(|| latest.unwrap_or_else(|| self.entry.missing.clone()));
        }
        &self.missing.get().expect("it has just been set").0
    }

    /// For a library whose own calls begin an attempt: their results, which it has waited for, stay good if replicas are
    /// lost. So they don't keep the attempt from going on without those. All ranks must call it at the same point.
    #[doc(hidden)]
    pub fn keep_results(&self) {
        self.session().with_client(|client| client.keep_results(self.block_id));
    }

    /// The job's ranks that take part in this attempt, ascending.
    pub fn members(&self) -> impl Iterator<Item = Rank> + '_ {
        let ranks = 0..self.session().options.agent.settings.world_size;
        ranks.filter(|rank| self.missing().binary_search(rank).is_err())
    }

    /// A number from 1 to 2^62 that is the same on all ranks that have entered this attempt with the same members, and on
    /// no others.
    pub fn id(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.run, self.entry.attempt, self.entry.to.epoch).hash(&mut hasher);
        (hasher.finish() >> 2) + 1
    }

    /// The number of the view in which the attempt began. If two commits have the same, no rank came or was healed between
    /// them.
    pub fn epoch(&self) -> u64 {
        self.entry.attempt.epoch.into()
    }

    /// Whether this rank held the job's state on entering.
    pub fn had_state(&self) -> bool {
        let is_donor = |heal: &Heal| heal.donor == self.session().options.rank;
        !self.entry.reads_file && self.entry.heal.as_ref().is_none_or(is_donor)
    }

    /// Asks the same as [`Iteration::is_aborted`], but first reads what the agent has said. Nothing else does that
    /// while no call is waiting, so use this to end a wait in another library.
    pub fn poll_aborted(&self) -> bool {
        self.session().read_news();
        self.is_aborted()
    }

    /// Whether the attempt is over, or known not to commit.
    pub fn is_aborted(&self) -> bool {
        !self.session().with_client(|client| client.is_live(self.block_id))
    }

    /// A view of `group` whose calls belong to this attempt, whenever they are made. Give it to a thread that may
    /// outlast the attempt. Its late calls then fail, where they would otherwise enter a later one.
    pub fn bind(&self, group: &Communicator) -> Communicator {
        let mut bound = group.clone();
        bound.member.attempt = Some(self.entry.attempt);
        bound
    }

    /// Gives or takes the state, if this rank has to. Only a caller of [`Communicator::try_enter`] needs it.
    pub fn heal(&self) -> Result<()> {
        let (session, block_id) = (self.session(), self.block_id);
        let must_heal = || session.with_client(|client| client.must_heal(block_id));
        let moved = match &self.entry.heal {
            heal if self.entry.reads_file && must_heal() => self.resume(heal.as_ref()),
            Some(heal) if must_heal() => self.transfer(heal),
            _ => return Ok(()),
        };
        let Err(error) = moved else {
            session.with_client(|client| client.healed(block_id));
            return Ok(());
        };
        // Newcomers run out of time or memory one by one, and their aborts would add up to `TooManyAborts`. A crash isn't
        // counted, and costs nothing to a rank without the state.
        let is_short = error.is_timeout() || error.kind() == ErrorKind::OutOfMemory;
        match is_short && !self.had_state() {
            true => session.resign(block_id),
            false => self.abort(&error.to_string()),
        }
        if error.ends_attempt() { Ok(()) } else { Err(error) }
    }

    /// Leaves an attempt in which no body has run, without aborting it: see [`Communicator::try_enter`].
    pub fn step_back(&self) {
        self.session().with_client(|client| client.step_back(self.block_id));
        self.session().enter_by(*self.enter_by.lock());
    }

    /// Waits for the attempt's calls, votes, and waits for the outcome. Only if the iteration has committed does it
    /// run `update`, and return true. Afterwards no call of the attempt touches its buffers.
    ///
    /// `update` must be deterministic, and make no call. If it fails, this rank counts as crashed, and loads the
    /// job's state when it next enters.
    ///
    /// It returns only with the outcome. At `timeout` it asks for an abort, says so on standard error, and waits on,
    /// for as long as the job has no quorum. An interrupt ends the wait, and then the rank counts as crashed, unless it
    /// learns within a second that the attempt is aborted.
    pub fn commit(&self, update: impl FnOnce() -> Result<(), BoxError>) -> Result<bool> {
        let session = self.session();
        if !session.decide(self.block_id)? {
            return Ok(false);
        }
        // The session forgets the final members with the block.
        self.missing();
        self.change_state(|| session.record(self.block_id).and_then(|()| update()))?;
        session.with_client(|client| client.updated(self.block_id));
        session.note_notice();
        Ok(true)
    }

    /// Ends the attempt on all ranks. If one iteration is aborted again and again, all of them get the last `cause`.
    /// If another thread is in [`commit`](Self::commit) it may be too late, and that call gives the outcome.
    pub fn abort(&self, cause: &str) {
        self.session().abort(self.block_id, cause);
    }

    /// Ends the attempt, and gives this rank's state up, as a crash would. It loads the job's when it next enters.
    pub fn resign(&self) {
        self.session().resign(self.block_id);
    }

    fn session(&self) -> &Session {
        self.comm.session()
    }

    fn end_of(&self, heal: &Heal) -> Transfer<'_> {
        let (session, Heal { group, donor }) = (self.session(), heal);
        let index = |rank| group.index_of(rank).expect("a transfer's group has its ranks");
        let (ranks, attempt) = (group.ranks.clone(), Some(self.entry.attempt));
        let me = index(session.options.rank);
        let member = GroupMember { group: group.id(), ranks, index: me, attempt, _token: None };
        Transfer { session, member, root: index(*donor) as u32, deadline: &self.enter_by }
    }

    /// Reads this rank's shard from its checkpoint, sends it to the other ranks that have that shard, and loads it.
    fn resume(&self, heal: Option<&Heal>) -> Result<()> {
        let (session, began) = (self.session(), clock::now());
        let parts = session.read_checkpoint(self.entry.from).map_err(|unread| {
            if unread.is_set_aside {
                session.say(&format!(
                    "has the job look for another checkpoint, since {}",
                    unread.text
                ));
            }
            session.with_client(|client| client.lacks_file(self.block_id));
            let kind = if unread.is_set_aside { ErrorKind::Aborted } else { ErrorKind::Config };
            Error::new(kind, unread.text)
        })?;
        *self.enter_by.lock() += clock::now() - began;
        if let Some(heal) = heal {
            self.end_of(heal).send(Some(&Vec::from_iter(parts.iter().map(Vec::as_slice))))?;
        }
        let mut sharing = session.sharing.lock();
        let sharing = sharing.as_mut().expect("a job with checkpoints enters only with a state");
        self.change_state(|| (sharing.load)(parts))
    }

    fn transfer(&self, heal: &Heal) -> Result<()> {
        let (session, donor, transfer) = (self.session(), &heal.donor, self.end_of(heal));
        let mut sharing = session.sharing.lock();
        if self.had_state() {
            let parts = sharing.as_mut().map(|it| (it.save)()).transpose();
            let parts = parts.map_err(Error::interrupted)?;
            let slices =
                parts.as_ref().map(|it| Vec::from_iter(it.iter().map(|it| (**it).as_ref())));
            return transfer.send(slices.as_deref());
        }
        match (transfer.receive()?, &mut *sharing) {
            (Some(parts), Some(sharing)) => self.change_state(|| (sharing.load)(parts)),
            (None, None) => Ok(()),
            (parts, _) => Err(Error::config(format!(
                "rank {} can't take the job's state from rank {donor}, since rank {} has not called \
                 share_state(). Call it on every rank, before the first iteration",
                session.options.rank,
                if parts.is_some() { session.options.rank } else { *donor },
            ))),
        }
    }

    /// Runs `load` or `update`. If that fails or panics, the rank discards its state, since a half-changed state must
    /// never be used or given to another rank.
    fn change_state(&self, change: impl FnOnce() -> Result<(), BoxError>) -> Result<()> {
        struct DiscardStateGuard<'a>(&'a Iteration);
        impl Drop for DiscardStateGuard<'_> {
            fn drop(&mut self) {
                self.0.session().resign(self.0.block_id);
            }
        }
        let unless_it_succeeds = DiscardStateGuard(self);
        change().map_err(Error::interrupted)?;
        std::mem::forget(unless_it_succeeds);
        Ok(())
    }
}

impl Drop for Iteration {
    fn drop(&mut self) {
        self.abort("it left the iteration without a vote");
    }
}

impl fmt::Debug for Iteration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Iteration").field("number", &self.number()).finish_non_exhaustive()
    }
}
