//! Which ranks hold the job up, without a common clock.
//!
//! A step commits on all hosts within a few round trips, so that moment is the clock. Each host notes how long before
//! it each rank called. A rank has called late by as much as it waited less than the middle rank did.
//!
//! But in a sharded job, all ranks that have waited for a slow one in one group are then late in the next. So a rank
//! is blamed only as far as it has also spent more time outside calls, which is less time in them, since the group's last
//! commit. In a transactional job only that time counts, from one iteration's commit to the next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::Serialize;

use super::median;
use crate::wire::status::{Wait, WaitRecord};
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
/// A rank that was late less often has stalled if it was so by this long, and by so many times the usual wait.
const LEAST_STALL_MS: u32 = 1000;
const STALL_WAITS: u32 = 4;

impl WaitRecord {
    /// The latest comes first.
    fn waits(&self) -> impl Iterator<Item = ((GroupId, Step), Wait)> {
        let steps = (0..self.next).rev().map(|step| (self.group, step));
        steps.zip(self.waits.iter().rev().copied())
    }
}

struct Kept {
    updated: Time,
    /// All the rank's time in calls by then.
    in_calls: Duration,
    record: WaitRecord,
}

/// The waits of this host's ranks.
#[derive(Default)]
pub(crate) struct Waits(BTreeMap<(Rank, GroupId), Kept>);

impl Waits {
    pub fn add(
        &mut self,
        now: Time,
        rank: Rank,
        group: GroupId,
        step: Step,
        wait: Duration,
        in_calls: Duration,
    ) {
        let kept = self.0.entry((rank, group)).or_insert_with(|| {
            let record = WaitRecord { rank, group, next: Step::MAX, waits: VecDeque::new() };
            Kept { updated: now, in_calls, record }
        });
        let Kept { record, in_calls: before, updated } = kept;
        let since = in_calls.checked_sub(*before).filter(|_| record.next == step);
        (*updated, *before, record.next) = (now, in_calls, step + 1);
        // A rank's first step has no commit to count from, and ranks take very different times to start.
        let Some(since) = since else { return record.waits.clear() };
        if record.waits.len() == STEPS_KEPT {
            record.waits.pop_front();
        }
        let ms = |time: Duration| time.as_millis().try_into().unwrap_or(u32::MAX);
        // A slow rank's vote is not late, since the iteration's calls have made the others wait for it.
        let in_call_ms = ms(if group == GroupId::COMMITS { since } else { wait });
        record.waits.push_back(Wait { in_call_ms, in_all_calls_ms: ms(since).max(in_call_ms) });
    }

    pub fn retain(&mut self, is_known: impl Fn(GroupId) -> bool) {
        self.0.retain(|&(_, group), _| is_known(group));
    }

    pub fn latest(&self) -> Vec<WaitRecord> {
        let mut all = Vec::from_iter(self.0.values());
        all.sort_by_key(|kept| Reverse(kept.updated));
        all.into_iter().take(RECORDS_REPORTED).map(|kept| kept.record.clone()).collect()
    }
}

/// A rank that often calls well after most others, and not because it has waited for another.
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

/// A rank that has held a step up for long, though it is not often late.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RankStall {
    /// By the job's numbering.
    pub rank: Rank,
    /// How long after the middle rank it called.
    pub for_ms: u32,
    /// How many steps have completed since.
    pub steps_ago: usize,
}

/// What is usual in each step, by one of the measures of a [`Wait`].
struct Norms {
    measure: fn(Wait) -> u32,
    /// The middle rank's wait, and by how much less a rank must have waited to be late.
    steps: BTreeMap<(GroupId, Step), (u32, u32)>,
}

impl Norms {
    fn new(records: &[&WaitRecord], measure: fn(Wait) -> u32) -> Norms {
        let mut steps: BTreeMap<_, Vec<u32>> = BTreeMap::new();
        for (step, wait) in records.iter().flat_map(|record| record.waits()) {
            steps.entry(step).or_default().push(measure(wait));
        }
        steps.values_mut().for_each(|waits| waits.sort_unstable());
        // Where processors are short, a step in which most ranks happen to be close together proves little.
        let usual = median(steps.values().map(|waits| scatter(waits))).unwrap_or(0);
        let norms = steps.into_iter().map(|(step, waits)| {
            let (middle, scatter) = (waits[waits.len() / 2], scatter(&waits).max(usual));
            (step, (middle, scatter.saturating_mul(SCATTERS).max(middle / 10).max(LEAST_LATE_MS)))
        });
        Norms { measure, steps: norms.collect() }
    }

    fn late_by(&self, (step, wait): ((GroupId, Step), Wait)) -> Option<u32> {
        let (middle, margin) = self.steps[&step];
        middle.checked_sub((self.measure)(wait)).filter(|&late| late > margin)
    }
}

/// The ranks that are often late, and the others that have stalled, the costliest first. One in several groups is listed
/// for the worst of them.
pub(super) fn judge(records: &[&WaitRecord]) -> (Vec<LateRank>, Vec<RankStall>) {
    let of_call = Norms::new(records, |it| it.in_call_ms);
    let of_all_calls = Norms::new(records, |it| it.in_all_calls_ms);
    let (mut late, mut stalls, mut costs) = (Vec::new(), Vec::new(), BTreeMap::<Rank, u64>::new());
    for record @ &WaitRecord { rank, .. } in records.iter().copied() {
        let late_by = |wait| of_call.late_by(wait).min(of_all_calls.late_by(wait));
        let by_step = Vec::from_iter(record.waits().map(late_by));
        let delays = || by_step.iter().flatten().copied();
        let Some((median_ms, worst_ms)) = median(delays()).zip(delays().max()) else { continue };
        *costs.entry(rank).or_default() += delays().map(u64::from).sum::<u64>();
        let (late_steps, steps) = (delays().count(), by_step.len());
        let in_a_row = by_step.windows(OFTEN).any(|run| run.iter().all(Option::is_some));
        let usual = median(record.waits().map(|(step, _)| of_call.steps[&step].0)).unwrap_or(0);
        if in_a_row || late_steps >= (2 * OFTEN).max(steps / 4) {
            late.push(LateRank { rank, late_steps, steps, median_ms, worst_ms });
        } else if worst_ms >= usual.saturating_mul(STALL_WAITS).max(LEAST_STALL_MS) {
            let steps_ago = by_step.iter().take_while(|&&it| it != Some(worst_ms)).count();
            stalls.push(RankStall { rank, for_ms: worst_ms, steps_ago });
        }
    }
    late.sort_by_key(|it| {
        Reverse((costs[&it.rank], it.late_steps as u64 * u64::from(it.median_ms)))
    });
    stalls.sort_by_key(|it| Reverse(it.for_ms));
    let mut listed = BTreeSet::new();
    late.retain(|it| listed.insert(it.rank));
    stalls.retain(|it| listed.insert(it.rank));
    (late, stalls)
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
        let (mut waits, mut in_calls) = (Waits::default(), [Duration::ZERO; 16]);
        for (step, rank) in (0..100).flat_map(|step| (0..16).map(move |rank| (step, rank))) {
            let wait = Duration::from_millis(wait_ms(rank, step));
            in_calls[rank as usize] += wait;
            waits.add(Time::ZERO, rank, GroupId::WORLD, step, wait, in_calls[rank as usize]);
        }
        judge(&Vec::from_iter(&waits.latest())).0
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

    /// Four replicas of 8 ranks make 20 training steps, in each of which rank 13 takes `delay_ms` longer. Each waits for
    /// its replica, and then for the holders of its shard. Only the votes count if the job `iterates`.
    fn sharded(iterates: bool, delay_ms: impl Fn(Step) -> u64) -> (Vec<LateRank>, Vec<RankStall>) {
        let records = (0..32).flat_map(|rank: Rank| {
            let (mut waits, mut in_calls) = (Waits::default(), Duration::ZERO);
            for step in 0..20 {
                let inside = if rank / 8 == 1 && rank != 13 { delay_ms(step) } else { 0 };
                let across = if rank / 8 == 1 { 0 } else { delay_ms(step) };
                let groups = [2 + rank / 8, 6 + rank % 8].map(|it| GroupId(it.into()));
                for (group, ms) in [(groups[0], inside), (groups[1], across), (GroupId::COMMITS, 0)]
                {
                    let wait = Duration::from_millis(ms + 100);
                    in_calls += wait;
                    if iterates == (group == GroupId::COMMITS) {
                        waits.add(Time::ZERO, rank, group, step, wait, in_calls);
                    }
                }
            }
            waits.latest()
        });
        judge(&Vec::from_iter(&Vec::from_iter(records)))
    }

    #[test]
    fn ranks_that_only_waited_for_the_slow_one_are_not_blamed() {
        let slow = LateRank { rank: 13, late_steps: 19, steps: 19, median_ms: 350, worst_ms: 350 };
        for iterates in [false, true] {
            assert_eq!(sharded(iterates, |_| 350), (vec![slow.clone()], vec![]));
        }
    }

    #[test]
    fn one_long_stall_is_named_unless_it_was_at_the_start() {
        for iterates in [false, true] {
            let stall = |at, ms| sharded(iterates, move |step| if step == at { ms } else { 0 });
            let named = RankStall { rank: 13, for_ms: 5000, steps_ago: 7 };
            assert_eq!(stall(12, 5000), (vec![], vec![named]));
            assert_eq!([stall(0, 5000), stall(12, 900)], [(vec![], vec![]), (vec![], vec![])]);
        }
    }
}
