//! When the job saves itself, and which of this host's ranks are writing.

use std::mem::{replace, take};
use std::time::Duration;

use super::{LocalRanks, RankState};
use crate::local::Notice;
use crate::view::{Ending, Replicas, View};
use crate::{GroupId, Memory, Rank, SaveMark, StateName, Step, Time};

/// A save that has waited this long for the last one to be written is logged.
const OVERDUE: Duration = Duration::from_secs(60);

/// How many replicas try each shard of a save that is made [again](SaveMark::Again). They take turns in the folder. If all
/// tried, a full disk would keep hundreds of them busy.
const WRITERS_AGAIN: u32 = 3;

/// One rank's writing.
#[derive(Default)]
pub(crate) struct Saving {
    /// How many [`Notice::Save`]s have no answer yet.
    unanswered: u32,
    /// The save that is under way has no other writer of this shard, but could have.
    is_sole_writer: bool,
    /// See [`crate::local::Request::WriteHangs`].
    hangs: bool,
    /// The last save that was asked for has left nothing on the disk.
    has_failed: bool,
    /// A save has failed, and the rank has not been a sole writer since. Any other succeeds even on a read-only mount, if it
    /// finds that its file exists.
    is_doubted: bool,
    saved: Option<StateName>,
    /// The last state of which another host has said that it has saved this shard.
    stored: Option<StateName>,
    /// The last state that the rank's own vote has led to.
    pub(super) made: Option<StateName>,
}

impl Saving {
    pub fn is_busy(&self) -> bool {
        self.unanswered > 0
    }

    /// Whether the rank's write hangs, or it has yet to show that it can write again.
    pub fn is_in_vain(&self) -> bool {
        self.hangs || self.is_doubted
    }

    /// Whether the rank's write hangs, or its last has failed and it has no other to try.
    pub fn has_tried_in_vain(&self) -> bool {
        self.hangs || self.has_failed && !self.is_busy()
    }

    pub fn has_made(&self, state: StateName) -> bool {
        self.made == Some(state)
    }

    pub fn is_stored_by_another(&self, state: StateName) -> bool {
        self.stored == Some(state)
    }

    /// Whether the rank has said that its shard of this state is on the disk.
    pub fn has_saved(&self, state: StateName) -> bool {
        self.saved == Some(state)
    }
}

/// This host's clock for the next save. Any host's starts one, and that sets them all.
#[derive(Default)]
pub(super) struct Schedule {
    /// Nothing if the job doesn't save itself.
    pub every: Option<Duration>,
    /// Nothing until this host's first commit.
    due: Option<Time>,
    /// No commit has shown yet that all writers of the last save have ended.
    is_under_way: bool,
    /// A sole writer on this host has failed.
    must_repeat: bool,
    /// Another replica could write in place of one here.
    has_others: bool,
    has_warned: bool,
}

impl Schedule {
    /// The view may have lost a writer, and its checkpoint would then never be whole. So the job saves again.
    pub fn handle_view(&mut self, now: Time) {
        if self.is_under_way {
            self.due = self.due.min(Some(now));
        }
    }
}

impl<M: Memory> LocalRanks<M> {
    /// Has a rank write the state with which it next enters an iteration, or with which it is waiting to.
    pub fn ask_to_save(&mut self, rank: Rank) {
        let Some(local) = self.ranks.get_mut(&rank) else { return };
        if matches!(local.state, RankState::Starting | RankState::Running) {
            local.saving.unanswered += 1;
            local.following.expect_copy();
            self.notices.push_back((rank, Notice::Save));
        }
    }

    /// Has all holders save if no tied replica is whole in a new view. They all have to start again, and the job can then go on
    /// from their files.
    pub(super) fn save_if_all_must_end(&mut self, view: &View) {
        let has_several = |it: &&Replicas| (it.size() as usize) < view.members.len();
        let Some(replicas) = view.replicas.as_ref().filter(has_several) else { return };
        // A shard that no member has may be in a file, from a host that has left.
        let may_go_on = matches!(replicas.ending(), None | Some(Ending::Stranded));
        let (units, holders) = (self.units(Some(replicas.size())), replicas.holders(false));
        let must_end = units.are_replicas() && !units.has_whole_replica(&holders, |_| true);
        if must_end && may_go_on && self.schedule.every.is_some() {
            let is_due = |it: &Saving| !it.has_saved(view.state);
            let due = self.numbered().filter(|it| holders.contains(it.0) && is_due(&it.1.saving));
            Vec::from_iter(due.map(|it| it.0)).into_iter().for_each(|it| self.ask_to_save(it));
        }
    }

    /// See [`crate::wire::Word::Stored`].
    pub fn handle_stored(&mut self, rank: Rank, state: StateName) {
        self.ranks.entry(rank).and_modify(|local| local.saving.stored = Some(state));
    }

    pub fn handle_saved(&mut self, rank: Rank, state: Option<StateName>) {
        if let Some(saving) = self.ranks.get_mut(&rank).map(|local| &mut local.saving) {
            saving.unanswered = saving.unanswered.saturating_sub(1);
            (saving.saved, saving.hangs) = (state.or(saving.saved), false);
            let was_sole_writer = take(&mut saving.is_sole_writer);
            saving.has_failed = state.is_none();
            saving.is_doubted = saving.has_failed || saving.is_doubted && !was_sole_writer;
            self.schedule.must_repeat |= was_sole_writer && saving.has_failed;
        }
    }

    pub fn handle_write_hangs(&mut self, rank: Rank) {
        let saving = self.ranks.get_mut(&rank).map(|local| &mut local.saving);
        if let Some(saving) = saving.filter(|it| it.is_busy() && self.schedule.has_others)
            && !replace(&mut saving.hangs, true)
        {
            tracing::warn!(
                "the write of rank {rank}'s checkpoint stands still, so other replicas write in its \
                 place. Check this host's mount of DRIFTSUM_CHECKPOINTS"
            );
            self.schedule.must_repeat |= take(&mut saving.is_sole_writer);
        }
    }

    /// See [`crate::local::Request::Writing`]. Other ranks' calls must outlast the rank's eviction if its disk hangs.
    pub fn handle_writing(&mut self, now: Time, rank: Rank, is_writing: bool, timeout: Duration) {
        let Some(local) = self.ranks.get_mut(&rank) else { return };
        let since = local.writing_since.unwrap_or(now);
        local.writing_since = is_writing.then_some(since);
        local.following.expect_copy();
        if now - since < timeout / 2 || !is_writing {
            local.free_since = now;
        }
    }

    pub fn handle_sought(&mut self, rank: Rank, by: Rank) {
        if self.get(rank).is_some_and(|it| it.is_member && it.writing_since.is_some()) {
            self.notify(rank, Notice::Sought(by));
        }
    }

    /// Asks every rank what the folder holds, since any of them may be computing.
    pub fn ask_for_listing(&mut self) {
        for rank in Vec::from_iter(self.ranks.keys().copied()) {
            self.notify(rank, Notice::List);
        }
    }

    /// What this host says with its acknowledgement of a commit. A writer that hangs or is dropped holds nothing up.
    pub(super) fn own_save_mark(&self, now: Time) -> SaveMark {
        let mut voters = self.all().filter(|it| it.oldest(GroupId::COMMITS).is_some());
        if voters.any(|it| it.saving.is_busy() && !it.saving.hangs) {
            SaveMark::Busy
        } else if self.schedule.must_repeat {
            SaveMark::Again
        } else if self.schedule.due.is_some_and(|due| due <= now) {
            SaveMark::Due
        } else {
            SaveMark::None
        }
    }

    /// A commit with this mark has brought the job to `count` iterations. It must come before the ranks hear of the commit,
    /// or a writer could enter the next iteration unasked.
    pub fn handle_save_mark(&mut self, now: Time, view: &View, count: Step, mark: SaveMark) {
        let (Some(every), Some(replicas)) = (self.schedule.every, &view.replicas) else { return };
        let due = *self.schedule.due.get_or_insert(now.saturating_add(every));
        self.schedule.is_under_way = mark != SaveMark::None;
        self.schedule.has_others = replicas.are_several();
        if matches!(mark, SaveMark::Due | SaveMark::Again) {
            tracing::debug!(count, "the job saves itself");
            (self.schedule.due, self.schedule.has_warned) =
                (Some(now.saturating_add(every)), false);
            self.ask_writers(replicas, count, mark == SaveMark::Again);
        } else if due.saturating_add(OVERDUE) <= now
            && self.all().any(|local| local.saving.is_busy())
            && !replace(&mut self.schedule.has_warned, true)
        {
            tracing::warn!(
                "a checkpoint is overdue, since this host is still writing the last one. Check the \
                 disk of DRIFTSUM_CHECKPOINTS"
            );
        }
    }

    fn ask_writers(&mut self, replicas: &Replicas, count: Step, is_again: bool) {
        let each = if is_again { WRITERS_AGAIN } else { 1 };
        let (is_sole, mut asked) = (!is_again && self.schedule.has_others, Vec::new());
        self.schedule.must_repeat = false;
        for (&rank, local) in self.ranks.iter_mut().filter(|it| replicas.writes(count, *it.0, each))
        {
            if local.saving.hangs {
                self.schedule.must_repeat |= is_sole;
            } else {
                local.saving.is_sole_writer = is_sole;
                asked.push(rank);
            }
        }
        asked.into_iter().for_each(|rank| self.ask_to_save(rank));
    }
}
