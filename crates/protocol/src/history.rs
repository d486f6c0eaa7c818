//! Committed results, kept for ranks that have yet to be handed them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::Verdict;
use crate::{Fault, GroupId, Moment, Step, Time};

/// However small results are, each has a cost of its own.
pub(crate) const MAX_RECORDS: usize = 4096;
/// A newcomer needs the steps from where it starts until it is admitted, so a limit below that would keep it out for
/// good. For its sake, and for an unfinished iteration, the limit is at least this, and at least a few results.
const RESERVE_BYTES: u64 = 32 << 20;
const RESERVE_RESULTS: u64 = 4;
/// How long a sign of somebody catching up keeps the reserve open.
const RESERVE_LEASE: Duration = Duration::from_secs(5);

/// How a step ended, and its bytes.
#[derive(Clone)]
pub(crate) struct Record<B> {
    pub verdict: Verdict,
    /// Nothing if the step was skipped.
    pub result: Option<B>,
    pub bytes: u64,
    pub attempt: u64,
}

impl<B> Record<B> {
    pub fn skipped(fault: Fault, moment: Option<Moment>) -> Self {
        Record { verdict: Verdict::Skipped(fault, moment), result: None, bytes: 0, attempt: 0 }
    }
}

type Key = (GroupId, Step);

pub(crate) struct History<B> {
    records: BTreeMap<Key, (u64, Record<B>)>,
    by_age: BTreeMap<u64, Key>,
    /// Each group's first step that a newcomer would need, if another group is stuck on an older call.
    pins: BTreeMap<GroupId, Step>,
    added: u64,
    bytes: u64,
    limit_bytes: u64,
    reserve_bytes: u64,
    reserved_until: Time,
}

impl<B> History<B> {
    pub fn new(limit_bytes: u64) -> Self {
        History {
            records: BTreeMap::new(),
            by_age: BTreeMap::new(),
            pins: BTreeMap::new(),
            added: 0,
            bytes: 0,
            limit_bytes,
            reserve_bytes: RESERVE_BYTES,
            reserved_until: Time::ZERO,
        }
    }

    pub fn get(&self, group: GroupId, step: Step) -> Option<&Record<B>> {
        self.records.get(&(group, step)).map(|(_, record)| record)
    }

    /// Adds a record. It stays at least until the next [`History::trim`], so that waiting calls can be answered.
    pub fn insert(&mut self, group: GroupId, step: Step, record: Record<B>) {
        self.remove((group, step));
        self.added += 1;
        self.bytes += record.bytes;
        self.reserve_bytes = self.reserve_bytes.max(RESERVE_RESULTS * record.bytes);
        self.by_age.insert(self.added, (group, step));
        self.records.insert((group, step), (self.added, record));
    }

    /// Every member has been handed the steps before `served`. The iteration that holds that step is kept whole,
    /// since the replacement of a rank that dies in it will have to go through it again.
    pub fn forget_served(&mut self, group: GroupId, served: Step) {
        let Some(record) = self.get(group, served) else { return };
        let keep_from = served.saturating_sub(record.verdict.place().offset());
        let keep_from = self.pins.get(&group).map_or(keep_from, |&pin| pin.min(keep_from));
        while let Some((&key, _)) = self.records.range((group, 0)..(group, keep_from)).next() {
            self.remove(key);
        }
    }

    /// Keeps a group's results from this step on, in place of the last such step, as far as the reserve allows.
    pub fn pin(&mut self, group: GroupId, step: Option<Step>) {
        match step {
            Some(step) => self.pins.insert(group, step),
            None => self.pins.remove(&group),
        };
    }

    /// Somebody is catching up, and will want the next steps too.
    pub fn reserve(&mut self, now: Time) {
        self.reserved_until = now + RESERVE_LEASE;
    }

    /// Forgets the oldest records until the rest fit.
    pub fn trim(&mut self, now: Time) {
        let most_bytes = self.limit_bytes.max(self.reserve_bytes);
        while self.bytes > most_bytes || self.records.len() > MAX_RECORDS {
            let Some((_, &oldest)) = self.by_age.first_key_value() else { return };
            self.remove(oldest);
        }
        while self.bytes > self.limit_bytes && now >= self.reserved_until {
            let is_pinned = |(group, step)| self.pins.get(&group).is_some_and(|&pin| step >= pin);
            let is_spent = |&&key: &&Key| !is_pinned(key) && !self.is_in_last_iteration(key);
            let spent = self.by_age.values().find(is_spent);
            let Some(&oldest) = spent else { return };
            self.remove(oldest);
        }
    }

    /// Whether a step is part of an iteration that may be unfinished, which is where a newcomer would start.
    fn is_in_last_iteration(&self, (group, step): Key) -> bool {
        let last = self.records.range((group, step)..=(group, Step::MAX)).next_back();
        last.is_some_and(|(&(_, last), (_, record))| step >= record.verdict.boundary(last))
    }

    fn remove(&mut self, key: Key) {
        if let Some((age, record)) = self.records.remove(&key) {
            self.by_age.remove(&age);
            self.bytes -= record.bytes;
        }
    }
}
