//! What one local rank keeps for the followers of its shard: its last records, and perhaps a snapshot.
//!
//! No commit waits for a follower, and nothing is kept for one in particular. The oldest record goes first, whoever may
//! need it. A follower that has fallen further behind takes a snapshot instead.

use std::collections::VecDeque;
use std::time::Duration;

use super::pace::Pace;
use crate::local::FeedNotice;
use crate::wire::feed::Answer;
use crate::{Item, Label, StateName};

/// Records are kept until they outweigh the state, since a follower that is further behind does better with a snapshot. The
/// state's size is known only from a snapshot. With Adam's moments it is about that of so many records.
pub(super) const LEAST_RECORDS: u64 = 8;
/// Small records come from quick iterations, of which the same delay costs more. So more are kept, within these bounds.
const SMALL_RECORDS_BYTES: u64 = 64 << 20;
const MOST_RECORDS: u64 = 1024;

/// A record or a snapshot, in the memory that its rank has handed over.
pub(super) struct Kept<I> {
    pub label: Label,
    pub input: I,
    pub bytes: u64,
}

/// What this host knows of the job, and of the keeper's place in it.
#[derive(Clone, Copy)]
pub(super) struct Scene {
    pub run: u64,
    /// The newest committed state.
    pub head: StateName,
    /// The rank has a vote in the next commit.
    pub is_present: bool,
    /// It has `head`, too.
    pub is_holder: bool,
}

#[derive(Default)]
enum Snapshot<I> {
    #[default]
    None,
    Wanted,
    Asked,
    /// The rank could not make one. It is asked again after the next commit.
    Declined,
    Kept(Kept<I>),
}

pub(super) struct Keeper<I> {
    /// The oldest comes first.
    records: VecDeque<Kept<I>>,
    snapshot: Snapshot<I>,
    /// How many records there is reason to keep, by the size of the last.
    capacity: u64,
    /// The size of the last snapshot, or 0.
    state_bytes: u64,
    /// The commits since the kept snapshot was last asked for.
    snapshot_idle_for: u64,
    /// The last snapshot that went because the records after it outweighed it.
    outrun: Option<StateName>,
    /// The commits since somebody last wanted a record, or might have. With none, no records are made.
    unwanted_for: Option<u64>,
    /// What the rank was last told about making records.
    told: Option<bool>,
    /// This incarnation has asked to enter, so it is ready for notices.
    has_entered: bool,
    /// The rank is making the record after this state.
    due: Option<StateName>,
    pub pace: Pace,
}

impl<I> Keeper<I> {
    pub fn new() -> Self {
        Keeper {
            records: VecDeque::new(),
            snapshot: Snapshot::None,
            capacity: LEAST_RECORDS,
            state_bytes: 0,
            snapshot_idle_for: 0,
            outrun: None,
            unwanted_for: None,
            told: None,
            has_entered: false,
            due: None,
            pace: Pace::default(),
        }
    }

    /// Some replica may need the records of the coming iterations.
    pub fn want(&mut self) {
        self.unwanted_for = Some(0);
    }

    /// Frees everything, and has no more records made until they are wanted again.
    pub fn clear(&mut self) {
        self.records.clear();
        (self.snapshot, self.unwanted_for, self.due) = (Snapshot::None, None, None);
    }

    /// An iteration has committed. If the rank has voted for it, it `began_from` this state. `is_whole`: every replica has.
    pub fn handle_commit(&mut self, began_from: Option<StateName>, is_whole: bool) {
        self.unwanted_for = self.unwanted_for.map(|commits| commits + 1);
        if is_whole || self.unwanted_for.is_none_or(|commits| commits > self.capacity) {
            return self.clear();
        }
        self.due = began_from;
        self.snapshot_idle_for += 1;
        // The next newcomer would have little time left to fetch an old snapshot, and many records to replay.
        let is_stale = self.kept_snapshot().is_some() && self.snapshot_idle_for > self.capacity / 4;
        if is_stale || matches!(self.snapshot, Snapshot::Declined) {
            self.snapshot = Snapshot::None;
        }
    }

    /// The rank asks to enter, and so has offered whatever record it has made. It has spent so long `in_calls` in all.
    pub fn handle_enter(&mut self, in_calls: Duration) {
        (self.has_entered, self.due) = (true, None);
        self.pace.handle_enter(in_calls);
    }

    /// The rank offers an item, or says that it can't make it.
    pub fn handle_offer(&mut self, item: Item, kept: Option<Kept<I>>) {
        match item {
            Item::Snapshot if matches!(self.snapshot, Snapshot::Asked) => {
                self.state_bytes = kept.as_ref().map_or(self.state_bytes, |it| it.bytes);
                self.snapshot_idle_for = 0;
                self.snapshot = kept.map_or(Snapshot::Declined, Snapshot::Kept);
            }
            Item::RecordAfter(from) if self.unwanted_for.is_some() => {
                self.due.take_if(|due| *due == from);
                let Some(record) = kept else { return };
                let worth = SMALL_RECORDS_BYTES.max(self.state_bytes) / record.bytes.max(1);
                self.capacity = worth.clamp(LEAST_RECORDS, MOST_RECORDS);
                self.records.push_back(record);
                let snapshot = self.kept_snapshot().map(|it| it.label.to);
                while self.records.len() as u64 > self.capacity {
                    self.free_oldest();
                }
                if self.kept_snapshot().is_none() && worth <= MOST_RECORDS {
                    self.outrun = snapshot.or(self.outrun);
                }
            }
            _ => {}
        }
    }

    /// The memory that its items take.
    pub fn bytes(&self) -> u64 {
        self.records.iter().chain(self.kept_snapshot()).map(|it| it.bytes).sum()
    }

    /// Frees the oldest record, and a snapshot that would be of no use without it. With no records, the snapshot goes.
    pub fn free_oldest(&mut self) {
        let freed = self.records.pop_front().map(|record| record.label.to.count);
        let is_stranded = |it: &Kept<I>| freed.is_none_or(|count| it.label.to.count < count);
        if self.kept_snapshot().is_some_and(is_stranded) {
            // Another would be no likelier to fit until something has changed.
            self.snapshot = if freed.is_none() { Snapshot::Declined } else { Snapshot::None };
        }
    }

    /// The item that a follower has asked for, or else the answer. With `to`, the follower has part of the item that leads
    /// there. Only a question that `is_new` has the rank make anything.
    pub fn find(
        &mut self,
        item: Item,
        to: Option<StateName>,
        scene: Scene,
        is_new: bool,
    ) -> Result<&Kept<I>, Answer> {
        if is_new {
            self.want();
            self.snapshot_idle_for *= u64::from(item != Item::Snapshot);
        }
        if item == Item::Snapshot && to.is_none() && scene.is_holder {
            if is_new && matches!(self.snapshot, Snapshot::None) {
                self.snapshot = Snapshot::Wanted;
            }
            if matches!(self.snapshot, Snapshot::Wanted | Snapshot::Asked) {
                return Err(Answer::NotYet);
            }
        }
        let mut kept = self.records.iter().rev().chain(self.kept_snapshot());
        let fits = |it: &&Kept<I>| it.label.item == item && to.is_none_or(|to| to == it.label.to);
        kept.find(fits).ok_or(match item {
            Item::Snapshot if to.is_some() && to == self.outrun => Answer::Outrun,
            _ if to.is_some() => Answer::Gone,
            Item::RecordAfter(from) if self.due == Some(from) => Answer::NotYet,
            _ if !scene.is_present => Answer::Gone,
            Item::RecordAfter(from) if from == scene.head => Answer::Current,
            // The follower has learnt of a commit before this host has.
            Item::RecordAfter(from) if from.run == scene.run && from.count > scene.head.count => {
                Answer::NotYet
            }
            Item::RecordAfter(_) | Item::Snapshot => Answer::Gone,
        })
    }

    /// The next thing to tell the rank. Take these before it is told of a commit.
    pub fn poll_notice<B>(&mut self) -> Option<FeedNotice<B>> {
        let makes_records = self.unwanted_for.is_some();
        if !self.has_entered {
            None
        } else if self.told.replace(makes_records) != Some(makes_records) {
            Some(FeedNotice::MakeRecords(makes_records))
        } else if matches!(self.snapshot, Snapshot::Wanted) {
            self.snapshot = Snapshot::Asked;
            Some(FeedNotice::MakeSnapshot)
        } else {
            None
        }
    }

    fn kept_snapshot(&self) -> Option<&Kept<I>> {
        match &self.snapshot {
            Snapshot::Kept(snapshot) => Some(snapshot),
            _ => None,
        }
    }
}
