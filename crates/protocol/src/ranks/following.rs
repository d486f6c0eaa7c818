//! A local rank that has been left behind: when it replays, when it asks to return, and when it gives up.
//!
//! To views, a follower is only an absent replica, and one that returns is empty until it has voted. So nothing here bears on
//! who holds the state.

use std::time::Duration;

use super::{LocalRank, LocalRanks, RankState};
use crate::local::{FeedNotice, Notice};
use crate::view::{Replicas, View};
use crate::{Epoch, Item, Label, Memory, Rank, StateName, Time};

/// A rank that needs more snapshots than this between two of its commits gains nothing by following, and is healed instead.
const MOST_SNAPSHOTS: u32 = 2;

/// A follower that has replayed so many records in a row, and for `patience`, may be no quicker than the job.
const LONG_CHASE: u32 = 16;

/// How far one rank has come in following, since its last commit.
#[derive(Default)]
pub(crate) struct Following {
    /// When it was sent the record or snapshot that it has yet to answer.
    pub replaying_since: Option<Time>,
    /// It was behind when its replica began to take part, and has yet to enter. So all others wait for it.
    pub is_awaited: bool,
    /// For how long they had waited when it entered. It is as much behind them in the body.
    pub lag: Duration,
    snapshots: u32,
    /// When it began to replay, and how many records it has had since, without having caught up.
    chase: Option<(Time, u32)>,
    /// It has to be healed inside an iteration.
    has_given_up: bool,
    /// It has returned once, and then found its next record gone.
    pub has_stepped_out: bool,
    /// Its body has asked who takes part before it had any sum: since its last commit, and in that commit's attempt.
    reads_early: [bool; 2],
    /// For so many more commits it may be late because it copies its state.
    copies_for: u8,
}

impl Following {
    pub fn handle_commit(&mut self) {
        let (reads_early, copies_for) =
            ([false, self.reads_early[0]], self.copies_for.saturating_sub(1));
        *self = Following { reads_early, copies_for, ..Following::default() };
    }

    /// The rank is to copy its state as it next enters, for a checkpoint or a snapshot. If it were dropped for that, another
    /// rank would be asked in its place, and be as late.
    pub fn expect_copy(&mut self) {
        self.copies_for = 2;
    }

    /// Whether the job waits for the rank on purpose: to copy its state, or to replay the last iteration.
    pub fn is_excused(&self) -> bool {
        self.is_awaited || self.copies_for > 0
    }

    /// Whether the rank had better return as it is. The job then waits for it, which is all that lets it gain.
    pub fn chases_in_vain(&self, now: Time, patience: Duration) -> bool {
        self.chase.is_some_and(|(since, records)| records >= LONG_CHASE && now - since >= patience)
    }
}

impl<I> LocalRank<I> {
    /// It comes before the rank's gate hears of that.
    pub fn handle_members_read(&mut self) {
        self.following.reads_early[0] |= !self.gate.counts_on_members();
    }

    /// Whether going on without this rank would abort the attempt, as far as its own program shows. If that asks early who
    /// takes part, then ranks that are on time have asked by now.
    pub fn counts_on_members(&self) -> bool {
        self.gate.counts_on_members() || self.following.reads_early[1]
    }

    /// Whether the rank is listed as one that catches up by itself, is waited for, and has not done so yet.
    pub fn lacks_first_state(&self, rank: Rank, view: &View) -> bool {
        let is_listed = view.replicas.iter().any(|it| it.takes_part(rank) && it.catches_up(rank));
        let state = self.gate.holding().state;
        let has_voted = state.is_some_and(|it| it == view.state_after(it.count));
        self.is_member && is_listed && !has_voted
    }

    /// Whether the job may have gone on without the rank, and it could follow.
    pub fn may_be_behind(&self, rank: Rank, view: &View) -> bool {
        let Some(replicas) = view.replicas.as_ref().filter(|it| it.ending().is_none()) else {
            return false;
        };
        let holding = self.gate.holding();
        if self.state != RankState::Running || holding.vote.is_some() || self.following.has_given_up
        {
            false
        } else if replicas.is_stalled() {
            // All wait anyway, so a snapshot would gain nothing over a heal.
            holding.state.is_some_and(|state| state != view.state)
        } else {
            !self.is_member || !replicas.is_present(rank) || self.lacks_first_state(rank, view)
        }
    }

    /// Whether the rank holds the state, and would follow if it were left behind. `moved`: the view has committed.
    pub fn would_follow(&self, rank: Rank, view: &View, moved: bool) -> bool {
        let holds = |it: &Replicas| match moved {
            true => it.is_present(rank),
            false => it.is_current(rank),
        };
        self.follows && self.is_member && view.replicas.as_ref().is_some_and(holds)
    }
}

impl<M: Memory> LocalRanks<M> {
    /// Says whether a rank's program can follow in this job, and whether the job now waits for it to catch up.
    pub fn set_follows(&mut self, rank: Rank, view: &View, has_hooks: bool) {
        let Some(local) = self.ranks.get_mut(&rank) else { return };
        local.follows = has_hooks && view.replicas.iter().any(|it| it.can_lack_one());
        let takes_part = local.is_member && view.replicas.iter().any(|it| it.takes_part(rank));
        // One that is dropped while the job waits for it has to earn another try.
        local.following.chase.take_if(|_| local.following.is_awaited && !takes_part);
        local.following.is_awaited =
            takes_part && (local.following.is_awaited || local.lacks_first_state(rank, view));
    }

    /// Whether the rank could be sent a record or a snapshot now. One that has saved for its host's end keeps that state.
    pub fn can_replay(&self, rank: Rank) -> bool {
        !self.is_barred && self.get(rank).is_some_and(|local| local.gate.can_replay())
    }

    /// Has the rank replay a record or load a snapshot, and gives the state that this leads to. A rank gives up on one that it
    /// may not take.
    pub fn replay(
        &mut self,
        now: Time,
        rank: Rank,
        label: Label,
        bytes: M::Buffer,
    ) -> Option<StateName> {
        let local = self.ranks.get_mut(&rank)?;
        if !local.gate.replay(&label) {
            tracing::debug!(rank, "what was fetched doesn't lead on from a follower's state");
            local.following.has_given_up = true;
            return None;
        }
        let Following { snapshots, chase, replaying_since, .. } = &mut local.following;
        if label.item == Item::Snapshot {
            tracing::debug!(rank, label.to.count, "a follower loads a snapshot");
            (*snapshots, *chase) = (*snapshots + 1, None);
        } else {
            tracing::debug!(rank, label.to.count, "a follower replays");
            let (since, records) = chase.unwrap_or((now, 0));
            *chase = Some((since, records.saturating_add(1)));
        }
        (*replaying_since, self.has_new_holdings) = (Some(now), true);
        self.notify(rank, Notice::Feed(FeedNotice::Replay(label, bytes)));
        Some(label.to)
    }

    pub fn handle_replayed(&mut self, rank: Rank) {
        if let Some(local) = self.ranks.get_mut(&rank) {
            local.gate.handle_replayed();
            local.following.replaying_since = None;
        }
    }

    /// The rank has the state that the job's open iteration began from.
    pub fn handle_caught_up(&mut self, rank: Rank) {
        self.ranks.entry(rank).and_modify(|local| local.following.chase = None);
    }

    /// No record leads on from the rank's state. Returns whether it is to wait for a snapshot, if one `can_be_had`.
    pub fn handle_gap(&mut self, rank: Rank, can_be_had: bool) -> bool {
        let Some(LocalRank { following, .. }) = self.ranks.get_mut(&rank) else { return false };
        if !can_be_had || following.snapshots >= MOST_SNAPSHOTS {
            tracing::debug!(rank, "a follower gives up, and asks to be healed");
            following.has_given_up = true;
        }
        !following.has_given_up
    }

    /// Keeps a rank that has asked to be dropped from entering in this view. Returns whether that is news.
    pub fn step_out(&mut self, rank: Rank, epoch: Epoch) -> bool {
        let Some(local) = self.ranks.get_mut(&rank) else { return false };
        local.following.has_stepped_out = true;
        local.gate.bar(epoch)
    }
}
