//! Who is often late, without a common clock.
//!
//! A step commits on all hosts within a few round trips, so that moment is the clock. Each host notes how long before
//! it each rank called. A rank is late by as much as it waited less than the middle rank did.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::Serialize;

use super::median;
use crate::wire::status::WaitRecord;
use crate::{GroupId, Rank, Step, Time};

/// How many of a rank's steps in a group are remembered, and how many such records a host reports.
const STEPS_KEPT: usize = 64;
const RECORDS_REPORTED: usize = 64;
/// A smaller delay is ordinary scheduling noise.
const LEAST_LATE_MS: u32 = 50;
/// A rank is late only if it trails the middle rank by this many times the scatter, and by a tenth of the wait.
const SCATTERS: u32 = 5;
/// A rank is often late if it was so in this many steps in a row, or in twice as many and a quarter of all.
const OFTEN: usize = 3;

impl WaitRecord {
    fn waits(&self) -> impl Iterator<Item = ((GroupId, Step), u32)> {
        let steps = (0..self.next).rev().map(|step| (self.group, step));
        steps.zip(self.waits_ms.iter().rev().copied())
    }
}

/// The waits of this host's ranks.
#[derive(Default)]
pub(crate) struct Waits(BTreeMap<(Rank, GroupId), (Time, WaitRecord)>);

impl Waits {
    pub fn add(&mut self, now: Time, rank: Rank, group: GroupId, step: Step, wait: Duration) {
        let new = || (now, WaitRecord { rank, group, next: step, waits_ms: VecDeque::new() });
        let (updated, record) = self.0.entry((rank, group)).or_insert_with(new);
        if record.next != step {
            record.waits_ms.clear();
        } else if record.waits_ms.len() == STEPS_KEPT {
            record.waits_ms.pop_front();
        }
        record.waits_ms.push_back(wait.as_millis().try_into().unwrap_or(u32::MAX));
        (*updated, record.next) = (now, step + 1);
    }

    pub fn retain(&mut self, is_known: impl Fn(GroupId) -> bool) {
        self.0.retain(|&(_, group), _| is_known(group));
    }

    pub fn latest(&self) -> Vec<WaitRecord> {
        let mut records = Vec::from_iter(self.0.values());
        records.sort_by_key(|(updated, _)| std::cmp::Reverse(*updated));
        records.into_iter().take(RECORDS_REPORTED).map(|(_, record)| record.clone()).collect()
    }
}

/// A rank that often calls well after most others.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LateRank {
    /// By the job's numbering.
    pub rank: Rank,
    /// How many of its latest steps it was late for.
    pub late_steps: usize,
    /// How many were looked at.
    pub steps: usize,
    /// How long after the middle rank it called in those that it was late for: the median.
    pub median_ms: u32,
    /// And the most.
    pub worst_ms: u32,
}

/// The ranks that are often late, the costliest first. One in several groups is listed for the worst of them.
pub(super) fn often_late(records: &[&WaitRecord]) -> Vec<LateRank> {
    let mut steps: BTreeMap<_, Vec<u32>> = BTreeMap::new();
    for (step, wait) in records.iter().flat_map(|record| record.waits()) {
        steps.entry(step).or_default().push(wait);
    }
    steps.values_mut().for_each(|waits| waits.sort_unstable());
    // Where processors are short, a step in which most ranks happen to be close together proves little.
    let usual = median(steps.values().map(|waits| scatter(waits))).unwrap_or(0);
    let norms = BTreeMap::from_iter(steps.iter().map(|(step, waits)| {
        let (middle, scatter) = (waits[waits.len() / 2], scatter(waits).max(usual));
        (step, (middle, scatter.saturating_mul(SCATTERS).max(middle / 10).max(LEAST_LATE_MS)))
    }));
    let mut late = Vec::from_iter(records.iter().filter_map(|record| {
        let by_step = Vec::from_iter(record.waits().map(|(step, wait)| {
            let (middle, margin) = norms[&step];
            middle.checked_sub(wait).filter(|&late| late > margin)
        }));
        let delays = || by_step.iter().flatten().copied();
        let (late_steps, steps) = (delays().count(), by_step.len());
        let in_a_row = by_step.windows(OFTEN).any(|run| run.iter().all(Option::is_some));
        let (median_ms, worst_ms) = (median(delays())?, delays().max()?);
        (in_a_row || late_steps >= (2 * OFTEN).max(steps / 4)).then_some(LateRank {
            rank: record.rank,
            late_steps,
            steps,
            median_ms,
            worst_ms,
        })
    }));
    late.sort_by_key(|late| std::cmp::Reverse(late.late_steps as u64 * u64::from(late.median_ms)));
    let mut listed = std::collections::BTreeSet::new();
    late.retain(|late| listed.insert(late.rank));
    late
}

/// The spread of a step's waits: their range without the latest tenth of the ranks and the earliest quarter. The widest
/// gap is left out too, so that a whole host that is late together doesn't count as spread.
fn scatter(sorted: &[u32]) -> u32 {
    let most = &sorted[(sorted.len() + 5) / 10..=sorted.len() * 3 / 4];
    let gaps = || most.windows(2).map(|pair| pair[1] - pair[0]);
    gaps().sum::<u32>() - gaps().max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn late(wait_ms: impl Fn(Rank, Step) -> u64) -> Vec<LateRank> {
        let mut waits = Waits::default();
        for (step, rank) in (0..100).flat_map(|step| (0..16).map(move |rank| (step, rank))) {
            let wait = Duration::from_millis(wait_ms(rank, step));
            waits.add(Time::ZERO, rank, GroupId::WORLD, step, wait);
        }
        often_late(&Vec::from_iter(&waits.latest()))
    }

    #[test]
    fn a_rank_that_waits_least_is_the_late_one() {
        let found = late(|rank, step| if rank == 5 && step % 2 == 0 { 100 } else { 400 });
        let five = LateRank { rank: 5, late_steps: 32, steps: 64, median_ms: 300, worst_ms: 300 };
        assert_eq!(found, [five]);
    }

    #[test]
    fn half_of_the_ranks_can_be_late_together() {
        let found = late(|rank, _| if rank < 8 { 100 } else { 400 });
        assert_eq!(Vec::from_iter(found.iter().map(|late| late.rank)), Vec::from_iter(0..8));
    }

    #[test]
    fn neither_taking_turns_nor_a_wide_spread_is_being_often_late() {
        assert_eq!(late(|rank, step| if u64::from(rank) == step % 16 { 100 } else { 900 }), []);
        assert_eq!(late(|rank, _| 500 + 20 * u64::from(rank)), []);
    }
}
