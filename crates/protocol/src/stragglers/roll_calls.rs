//! Two rules for roll calls, with which ranks ask who else has come to save a checkpoint.
//!
//! A script may save on only some ranks, so a roll call may never be answered. No call can be taken back, and ranks
//! that are only late need its contents. So a rank that stops waiting makes the group's next call too, and nobody is
//! late for a step from which all callers have withdrawn in that way. And a rank that still waits is told once it
//! does so in vain. Neither rule changes what any step returns.

use std::time::Duration;

use super::{News, Snapshot, StragglerDetector, Wait};
use crate::collective::GroupView;
use crate::{Fault, Group, GroupId, Memory, Rank, Ranks, Time};

/// How long two ranks must have waited for each other in different calls. It is many times the pace of gossip, and
/// gives a rank's worker threads the time to make the calls that its program has already started.
const DEADLOCKED_AFTER: Duration = Duration::from_secs(2);

impl StragglerDetector {
    /// Stops the clock on a roll call that nobody waits for. Returns who has withdrawn, if that is news.
    pub(super) fn count_withdrawals<M: Memory>(
        &mut self,
        job: &Snapshot<M>,
        group_view: &GroupView,
        wait: &mut Wait,
    ) -> Option<News> {
        let (group, next) = (group_view.tag.group, wait.step + 1);
        let callers = self.arrivals.get(&(group, wait.step))?.ranks.clone();
        let withdrawn = self.arrivals.entry((group, next)).or_default();
        withdrawn.add(group_view, job.arrived(group, next));
        if callers.iter().all(|index| withdrawn.ranks.contains(index)) {
            wait.held_up = None;
        }
        let news = withdrawn.news(group_view, &mut self.allowance);
        // An entry, even an empty one, would say that the next step is under way.
        if withdrawn.ranks.is_empty() {
            self.arrivals.remove(&(group, next));
        }
        news
    }

    /// The error for a rank's roll call, if one of those that it waits for is waiting for it in another call.
    pub fn desertion<M: Memory>(
        &self,
        now: Time,
        job: &Snapshot<M>,
        rank: Rank,
        group: GroupId,
    ) -> Option<Fault> {
        let logs = job.collectives.logs();
        let log = logs.get(&group).filter(|log| log.group.is_roll_call())?;
        let callers = self.lasting_callers(now, job, group)?;
        let call = job.ranks.get(rank)?.oldest(group)?;
        if now.saturating_sub(call.made) < DEADLOCKED_AFTER {
            return None;
        }
        let ranks = log.group.ranks.iter().copied();
        let absent = Ranks::from_iter(ranks.filter(|it| callers.0.binary_search(it).is_err()));
        // Nobody is known to wait for a roll call, or for a message that was posted ahead of time.
        let binds = |it: &Group| !it.is_roll_call() && !it.name.starts_with(Group::MESSAGES);
        let awaiting_rank = logs.iter().filter(|&(&id, log)| {
            binds(&log.group)
                && log.group.index_of(rank).is_some()
                && !job.ranks.has_arrived(rank, id, log.completed)
        });
        let waiting = awaiting_rank.filter_map(|(&id, _)| self.lasting_callers(now, job, id));
        let is_absent = |it: &Rank| absent.0.binary_search(it).is_ok();
        let elsewhere = Ranks::from_iter(waiting.flat_map(|it| it.0).filter(is_absent));
        (!elsewhere.0.is_empty()).then_some(Fault::Deserted { step: call.step, absent, elsewhere })
    }

    /// The ranks that have called a group's oldest step, if that has been under way for [`DEADLOCKED_AFTER`].
    fn lasting_callers<M: Memory>(
        &self,
        now: Time,
        job: &Snapshot<M>,
        group: GroupId,
    ) -> Option<Ranks> {
        let (log, wait) = (job.collectives.logs().get(&group)?, self.waits.get(&group)?);
        let is_lasting =
            wait.step == log.completed && now.saturating_sub(wait.began) >= DEADLOCKED_AFTER;
        let arrivals = self.arrivals.get(&(group, wait.step)).filter(|_| is_lasting)?;
        let rank_at = |index: u32| log.group.ranks.get(index as usize).copied();
        Some(arrivals.ranks.iter().filter_map(rank_at).collect())
    }
}
