//! A rank's part in the job's own checkpoints: when it copies its state, and what it tells its agent of the folder.
//!
//! As a rule it copies as the program enters an iteration. That is where a donor's `save` runs too, so a file can stand in for a
//! donor, and a program that resumes finds the place in its loop at which the state was taken.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::{BlockId, Client, Driver, ErrorKind, Failure, Told};
use crate::iteration::Stage;
use crate::local::{EndsBy, Request};
use crate::{Fault, Listing, Rank, Ranks, StateName, Time};

/// How often a rank looks whether its pledge has been matched.
const PLEDGE_EVERY: Duration = Duration::from_millis(500);

/// Where a program can give its last commit's state, besides as it enters an iteration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SavePlace {
    /// In the open attempt's vote, which leaves the body's work as it is.
    Vote,
    /// There too, but no `update` can follow.
    VoteInPlaceOfUpdate,
    /// Between iterations.
    Between,
}

#[derive(Default)]
pub(super) struct Saves {
    /// The last state that this process has applied. A program that saves only on entry may have yet to apply one that it has
    /// only loaded.
    pub updated_to: Option<StateName>,
    /// See [`Client::allow_save_of_loaded`].
    pub applied_in: Option<BlockId>,
    /// How often the agent has asked for a copy that has yet to be taken.
    pub asked: u32,
    /// The copies that are being written, oldest first, each with how many answers the agent is owed for it.
    writing: VecDeque<(StateName, u32)>,
    copied: Option<StateName>,
    /// The last state that is known to be on the disk, or to be of no more use to the job.
    pub receipt: Option<StateName>,
    /// A wait has run out, so the rank saves unasked as soon as it can.
    pub is_overdue: bool,
    /// So it was as the latest copy began.
    was_overdue: bool,
    /// The agent can't wait until the rank next enters.
    must_hurry: bool,
    /// The program's `save` is running.
    pub is_copying: bool,
    /// Since when the program has been waiting to enter.
    pub waiting_since: Option<Time>,
    /// How many times `patience` that must last before the rank saves unasked.
    turn: u32,
    /// See [`crate::local::Notice::HostLeaves`].
    pub host_leaves: bool,
    /// The rank has applied a commit since then.
    pub has_trained_on: bool,
    pub saves_only_on_entry: bool,
    /// Where else such a program has said that it can save, until it next enters or updates.
    also_saves: Option<SavePlace>,
    /// `save` has run in the open attempt's vote by a pledge, and may have overwritten what `update` would read.
    pub has_spoilt_body: bool,
    /// See [`Client::poll_pledge`]. With it goes the time at which to ask again.
    pledged: Option<(StateName, Time)>,
    pub must_list: bool,
    is_listing: bool,
    /// While the program saves a checkpoint of its own: the agent's last word on who is away.
    pub away: Option<Ranks>,
    pub seekers: BTreeSet<Rank>,
}

impl Saves {
    fn can_save(&self, place: SavePlace) -> bool {
        self.also_saves == Some(place) || !self.saves_only_on_entry && place != SavePlace::Vote
    }

    /// The rank has entered an iteration or has applied one, so the job is not stalled.
    pub fn handle_progress(&mut self) {
        (self.waiting_since, self.is_overdue, self.must_hurry) = (None, false, false);
        (self.also_saves, self.has_spoilt_body, self.pledged) = (None, false, None);
    }

    /// Whoever has asked is gone, or has forgotten.
    pub fn end_incarnation(&mut self) {
        self.asked = 0;
        self.writing.iter_mut().for_each(|(_, owed)| *owed = 0);
    }
}

impl<D: Driver> Client<D> {
    /// In a job that is stalled, replicas save in turns, and most then find that their files exist.
    pub fn take_turn_to_save(&mut self, rank: Rank) {
        self.saves.turn = (rank / self.settings.replica_size.unwrap_or(1) + 1).ilog2();
    }

    /// The state for a [`Need::Save`](super::Need::Save), if the agent has asked. A rank that has long waited to enter saves
    /// too: its job may be about to lose what is left of it.
    pub(super) fn poll_save(&mut self, now: Time) -> Option<StateName> {
        self.settings.checkpoints?;
        let (state, saves) = (self.own_state(), &mut self.saves);
        let waited = now.saturating_sub(*saves.waiting_since.get_or_insert(now));
        let is_stalled = waited >= self.settings.patience.saturating_mul(1 + saves.turn)
            && saves.copied != state;
        let is_due = (is_stalled || saves.is_overdue) && saves.writing.is_empty();
        self.begin_copy(is_due)
    }

    /// The state that the driver must save in the wait for a vote's outcome, which may never end. `save` may share the body's
    /// buffers and locks, so it runs there only if the program has allowed that, or else by a [pledge](Client::poll_pledge).
    ///
    /// It never runs in a call between iterations, where the program may have swapped other weights in.
    pub fn poll_save_in_wait(&mut self) -> Option<StateName> {
        let saves = &self.saves;
        let is_whole =
            self.participant.stage() == Stage::Deciding && saves.can_save(SavePlace::Vote);
        let is_due = saves.is_overdue && saves.writing.is_empty();
        let is_wanted = is_due || saves.must_hurry && saves.asked > 0;
        (is_wanted && is_whole && !saves.is_copying).then(|| self.begin_copy(is_due))?
    }

    /// The state of a rank that is about to be ended in its vote, which may still commit. No `update` can follow its `save`. So
    /// the driver offers that state to the other shards' holders, and calls [`Client::keep_pledge`] once they all save it too.
    pub fn poll_pledge(&mut self, now: Time) -> Option<StateName> {
        let saves = &self.saves;
        let is_wanted =
            saves.must_hurry && saves.asked > 0 && saves.can_save(SavePlace::VoteInPlaceOfUpdate);
        let is_due = !saves.is_copying && saves.pledged.is_none_or(|it| it.1 <= now);
        (is_wanted && is_due && self.participant.stage() == Stage::Deciding).then_some(())?;
        let state = self.own_state()?;
        self.saves.pledged = Some((state, now + PLEDGE_EVERY));
        Some(state)
    }

    /// The state that the rank has offered in this vote, and has yet to save.
    pub fn open_pledge(&self) -> Option<StateName> {
        self.saves.pledged.filter(|_| !self.saves.has_spoilt_body).map(|it| it.0)
    }

    /// Gives the state that the driver must save. If the vote commits, the rank gives its state up, and runs no `update`.
    pub fn keep_pledge(&mut self) -> Option<StateName> {
        let state = self.saves.pledged.filter(|_| self.has_voted())?.0;
        let saves = &mut self.saves;
        saves.writing.push_back((state, std::mem::take(&mut saves.asked)));
        (saves.copied, saves.is_copying, saves.has_spoilt_body) = (Some(state), true, true);
        Some(state)
    }

    /// Whether the rank waits to enter an iteration, on a host that is about to be ended. It may never get further.
    pub fn is_held_by_notice(&self) -> bool {
        self.saves.host_leaves && self.participant.stage() == Stage::Entering
    }

    /// The program [is held](Client::is_held_by_notice) in another job. Gives the state that the driver must save.
    pub fn poll_waiting_elsewhere(&mut self) -> Option<StateName> {
        let is_between = self.is_running() && self.blocks.attempt().is_none();
        (self.saves.host_leaves && is_between).then(|| self.request(Request::WaitingElsewhere))?;
        let is_due = self.saves.asked > 0 && self.saves.can_save(SavePlace::Between);
        is_due.then(|| self.begin_copy(false))?
    }

    /// The state that the driver must save before the program leaves. One that handles SIGTERM may have committed again since
    /// the agent last had it save. And all other ranks may have timed out in the same attempt as this one.
    pub fn poll_last_save(&mut self, has_timed_out: bool) -> Option<StateName> {
        let is_unfinished = self.participant.is_aborted()
            || matches!(self.participant.stage(), Stage::Entering | Stage::Failed);
        // After a commit the loop may be over, and the program may have put its state to another use.
        let is_due = if has_timed_out { is_unfinished } else { self.saves.host_leaves };
        (is_due && !self.saves.saves_only_on_entry).then(|| self.poll_save_now())?
    }

    /// The state that a program would lose if it left now, on a host that is about to be ended.
    pub fn parting_state(&self) -> Option<StateName> {
        let is_whole = !self.saves.saves_only_on_entry && self.blocks.attempt().is_none();
        self.unsaved_state().filter(|_| self.expects_resume() && is_whole)
    }

    /// The same, for a program that saves only on entry, but has kept a copy of its last commit's state.
    pub fn kept_state(&self) -> Option<StateName> {
        let is_kept = self.saves.also_saves == Some(SavePlace::Between);
        let is_between = self.participant.stage() == Stage::Between && self.is_running();
        let is_due = is_kept && is_between && self.expects_resume();
        self.unsaved_state().filter(|&it| is_due && Some(it) == self.own_state())
    }

    /// The program's `save` is about to run, for a file that is written only as the process exits.
    pub fn begin_copy_for_exit(&mut self) {
        self.saves.is_copying = true;
    }

    /// Whether no other save may follow the one that is being copied. It is then worth holding the program up for.
    pub fn may_be_last_save(&self) -> bool {
        self.saves.host_leaves || self.saves.was_overdue
    }

    /// The state that the driver must save, given that the program could resume from it as it is now.
    pub fn poll_save_now(&mut self) -> Option<StateName> {
        let is_over = matches!(
            self.participant.failure(),
            Some(Fault::Finished { .. } | Fault::StateLost { .. })
        );
        let is_written = |state| self.saves.writing.iter().any(|it| it.0 == state);
        self.unsaved_state().filter(|&it| !is_written(it))?;
        (!is_over && self.blocks.attempt().is_none()).then(|| self.begin_copy(true))?
    }

    /// The program's `save` has returned, elsewhere than in a wait to enter.
    pub fn handle_copied(&mut self) {
        self.saves.is_copying = false;
    }

    /// See [`crate::local::Notice::GiveUp`].
    pub(super) fn hurry_to_save(&mut self) {
        self.saves.must_hurry = true;
        self.give_up();
        if let Err(failure) = self.check_may_wait_outside() {
            let outside = self.calls.bindings().filter(|it| it.made_in.is_none());
            for id in Vec::from_iter(outside.map(|it| it.id)) {
                self.park(id, failure.clone(), Told::Nothing);
            }
        }
    }

    /// The program must get to its next entry to save, so its calls on the way fail as if they had lost a rank.
    pub(super) fn check_may_wait_outside(&self) -> Result<(), Failure> {
        let text = "this call can't wait for a silent host, since this one has had SIGTERM and must save. \
             Catch this error, and go on to the next iteration";
        let saves = self.saves.saves_only_on_entry || self.settings.checkpoints.is_some();
        let is_held_up = self.saves.must_hurry && saves;
        match is_held_up && self.blocks.attempt().is_none() && !self.participant.is_aborted() {
            true => Err(Failure::new(ErrorKind::Incomplete, text)),
            false => Ok(()),
        }
    }

    /// The state that the rank holds, if that has had an iteration and the rank has no receipt for it.
    pub(super) fn unsaved_state(&self) -> Option<StateName> {
        self.participant
            .holding()
            .state
            .filter(|&it| it.count > 0 && Some(it) != self.saves.receipt)
    }

    /// The state that the rank is able to save.
    pub(super) fn own_state(&self) -> Option<StateName> {
        self.settings.checkpoints.and(self.whole_state())
    }

    /// The state that the program's `save` would give.
    pub(super) fn whole_state(&self) -> Option<StateName> {
        let may_be_loaded = !self.saves.saves_only_on_entry;
        let state = self.participant.holding().state;
        state.filter(|&it| Some(it) == self.saves.updated_to || may_be_loaded && it.count > 0)
    }

    fn begin_copy(&mut self, even_unasked: bool) -> Option<StateName> {
        let asked = std::mem::take(&mut self.saves.asked);
        let state = self.own_state().filter(|_| asked > 0 || even_unasked);
        let saves = &mut self.saves;
        saves.is_copying = state.is_some();
        match state {
            Some(state) => {
                saves.writing.push_back((state, asked));
                (saves.copied, saves.was_overdue) =
                    (Some(state), std::mem::take(&mut saves.is_overdue));
            }
            None => (0..asked).for_each(|_| self.request(Request::Saved(None))),
        }
        state
    }

    /// The program could not resume from a state that was taken as it closes. Nor does it load one before it enters.
    pub fn save_only_on_entry(&mut self) {
        (self.saves.saves_only_on_entry, self.saves.also_saves) = (true, None);
    }

    /// Whether this rank's host is about to be ended, in a job that can then resume from its own checkpoint.
    pub fn expects_resume(&self) -> bool {
        self.saves.host_leaves && self.settings.checkpoints.is_some()
    }

    /// In the program's `save`: whether the state goes to a file, and not to a live rank.
    pub fn saves_to_file(&self) -> bool {
        self.saves.is_copying
    }

    /// Such a program's `save` may run there too, until the rank next enters or updates.
    pub fn allow_save(&mut self, place: SavePlace) {
        self.saves.also_saves = Some(place);
    }

    /// Such a program's `load` or replay has applied all of the state, so it can save that before any commit.
    pub fn allow_save_of_loaded(&mut self) {
        self.saves.applied_in = Some(self.blocks.latest);
    }

    /// The driver has ended a [`Need::Save`](super::Need::Save).
    pub fn handle_saved(&mut self, state: StateName, is_on_disk: bool) {
        let at = self.saves.writing.iter().position(|it| it.0 == state);
        let owed = at.and_then(|at| self.saves.writing.remove(at)).map_or(0, |it| it.1);
        self.saves.receipt = is_on_disk.then_some(state).or(self.saves.receipt);
        self.saves.is_copying &= !self.saves.writing.is_empty();
        (0..owed).for_each(|_| self.request(Request::Saved(is_on_disk.then_some(state))));
    }

    /// Whether the program is in no iteration, waits for none, and has no copy to write.
    pub fn is_between_iterations(&self) -> bool {
        self.participant.stage() == Stage::Between
            && self.blocks.attempt().is_none()
            && !self.is_saving()
    }

    /// Whether some warning of the scheduler's may have cut the program's loop short. One that saves only on entry
    /// [says so](EndsBy::PreEmption) itself.
    pub fn may_have_stopped_early(&self, handles_warnings: bool) -> bool {
        !self.saves.saves_only_on_entry && (self.saves.has_trained_on || handles_warnings)
    }

    /// See [`Request::Ends`].
    pub fn announce_cause(&mut self, cause: EndsBy) {
        if self.is_connected() {
            self.request(Request::Ends(cause));
        }
    }

    /// See [`Request::WriteHangs`].
    pub fn say_write_hangs(&mut self) {
        if self.is_running() {
            self.request(Request::WriteHangs);
        }
    }

    /// Whether some copy has yet to be written.
    pub fn is_saving(&self) -> bool {
        !self.saves.writing.is_empty()
    }

    /// See [`Request::Writing`]. Gives the agent's last answer, or nothing if no agent will answer.
    pub fn say_writing(&mut self, is_writing: bool) -> Option<Ranks> {
        self.saves.away = is_writing.then(|| self.saves.away.take().unwrap_or_default());
        self.is_running().then(|| self.request(Request::Writing(is_writing)))?;
        self.saves.away.clone()
    }

    /// See [`Request::Seek`]. Gives the ranks that have sought this one since it last asked.
    pub fn seek(&mut self, ranks: &[Rank]) -> BTreeSet<Rank> {
        if self.is_running() {
            ranks.iter().for_each(|&rank| self.request(Request::Seek(rank)));
        }
        std::mem::take(&mut self.saves.seekers)
    }

    /// Whether the driver must now list the folder, and then call [`Client::handle_listing`].
    pub fn poll_listing(&mut self) -> bool {
        let is_due = !self.saves.is_listing && std::mem::take(&mut self.saves.must_list);
        self.saves.is_listing |= is_due;
        is_due
    }

    /// What the folder holds. If it can't be read the agent is told nothing, since the job must not take it for empty.
    pub fn handle_listing(&mut self, listing: Option<Listing>) {
        self.saves.is_listing = false;
        let shards = self.settings.replica_size.unwrap_or(1);
        if let Some(listing) = listing.filter(|_| self.is_connected()) {
            self.request(Request::Listed(listing.shortened(shards)));
        }
    }
}
