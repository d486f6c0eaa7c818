//! A rank's part in the job's own checkpoints: when it copies its state, and what it tells its agent of the folder.
//!
//! It copies only as the program enters an iteration. That is where a donor's `save` runs too, so a file can stand in for a
//! donor, and a program that resumes finds the place in its loop at which the state was taken.

use std::collections::{BTreeSet, VecDeque};

use super::{Client, Driver};
use crate::local::Request;
use crate::{Listing, Rank, Ranks, StateName, Time};

#[derive(Default)]
pub(super) struct Saves {
    /// The state that this process's last `update` made. One that it has only loaded may be of no use to it yet.
    pub updated_to: Option<StateName>,
    /// How often the agent has asked for a copy that has yet to be taken.
    pub asked: u32,
    /// The copies that are being written, oldest first, each with how many answers the agent is owed for it.
    writing: VecDeque<(StateName, u32)>,
    copied: Option<StateName>,
    /// The program's `save` is running.
    pub is_copying: bool,
    /// Since when the program has been waiting to enter.
    pub waiting_since: Option<Time>,
    /// How many times `patience` that must last before the rank saves unasked.
    turn: u32,
    /// See [`crate::local::Notice::HostLeaves`].
    pub host_leaves: bool,
    pub saves_only_on_entry: bool,
    pub must_list: bool,
    is_listing: bool,
    /// While the program saves a checkpoint of its own: the agent's last word on who is away.
    pub away: Option<Ranks>,
    pub seekers: BTreeSet<Rank>,
}

impl Saves {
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
        let saves = &mut self.saves;
        let state = self.participant.holding().state.filter(|&it| Some(it) == saves.updated_to);
        let waited = now.saturating_sub(*saves.waiting_since.get_or_insert(now));
        let is_stalled = waited >= self.settings.patience.saturating_mul(1 + saves.turn)
            && saves.copied != state
            && saves.writing.is_empty();
        let asked = std::mem::take(&mut saves.asked);
        let state = state.filter(|_| asked > 0 || is_stalled);
        saves.is_copying = state.is_some();
        match state {
            Some(state) => {
                saves.writing.push_back((state, asked));
                saves.copied = Some(state);
            }
            None => (0..asked).for_each(|_| self.request(Request::Saved(None))),
        }
        state
    }

    /// The state that the driver must save before the program closes, if its host is about to be ended. A program that handles
    /// SIGTERM may have committed again since the agent last had it save.
    pub fn poll_last_save(&mut self, now: Time) -> Option<StateName> {
        let is_at_rest = self.blocks.attempt().is_none() && !self.saves.saves_only_on_entry;
        (self.saves.host_leaves && is_at_rest).then_some(())?;
        self.saves.asked += 1;
        self.poll_save(now)
    }

    /// The program could not resume from a state that was taken as it closes. Nor does it load one before it enters.
    pub fn save_only_on_entry(&mut self) {
        self.saves.saves_only_on_entry = true;
    }

    /// Whether this rank's host is about to be ended, in a job that can then resume from its own checkpoint.
    pub fn expects_resume(&self) -> bool {
        self.saves.host_leaves && self.settings.checkpoints.is_some()
    }

    /// In the program's `save`: whether the state goes to a file, and not to a live rank.
    pub fn saves_to_file(&self) -> bool {
        self.saves.is_copying
    }

    /// The driver has ended a [`Need::Save`](super::Need::Save).
    pub fn handle_saved(&mut self, state: StateName, is_on_disk: bool) {
        let at = self.saves.writing.iter().position(|it| it.0 == state);
        let owed = at.and_then(|at| self.saves.writing.remove(at)).map_or(0, |it| it.1);
        self.saves.is_copying &= !self.saves.writing.is_empty();
        (0..owed).for_each(|_| self.request(Request::Saved(is_on_disk.then_some(state))));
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
