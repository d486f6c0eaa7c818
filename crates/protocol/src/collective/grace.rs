//! Lets the steps that are under way end before a view change, which would throw their work away.
//!
//! A rank's return doesn't concern such a step. Nor does its crash, once the step has all of its input: the step keeps
//! that memory alive, and the rank is a member of the sum. So a host puts off its wedge until it has acknowledged them.
//! That is only a delay, so safety doesn't depend on it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::CommitLog;
use super::transfer::Transfers;
use crate::membership::{Haste, Reports};
use crate::{GroupId, Memory, Step, Time};

/// Steps that get no frame for this long may be waiting for the view change itself. It outlasts TCP's
/// shortest timeout. A step that has taken longer gets as long again, since that is what starting it anew would cost.
const QUIET: Duration = Duration::from_millis(250);

type Logs<M> = BTreeMap<GroupId, CommitLog<<M as Memory>::Buffer>>;

/// The steps for which one host is putting off its wedge.
pub(super) struct Grace {
    /// The end of each group's steps. Later ones are not added, or a busy job would never change its view.
    ends: Vec<(GroupId, Step)>,
    limit: Time,
}

impl Grace {
    /// Covers the steps that need nothing more from this host's ranks. Without haste, it covers all that are open.
    pub fn new<M: Memory>(haste: Haste, logs: &Logs<M>, open: &Transfers<M>) -> Grace {
        let end_of = |(&group, log): (&GroupId, &CommitLog<_>)| {
            let is_covered = |&step: &Step| {
                open.get(group, step).is_some_and(|it| it.is_offered() || haste == Haste::None)
            };
            Some((group, (log.prepared()..).take_while(is_covered).last()? + 1))
        };
        let ends = Vec::from_iter(logs.iter().filter_map(end_of));
        if !ends.is_empty() {
            tracing::debug!("a view change waits for the steps under way");
        }
        Grace { ends, limit: Time::MAX }
    }

    /// Something waits for the view change, so the steps get no longer than this.
    pub fn end_by(&mut self, limit: Time) {
        self.limit = self.limit.min(limit);
    }

    /// Whether to go on waiting. `reports` are those of the hosts that have wedged.
    pub fn lasts<M: Memory>(
        &self,
        now: Time,
        logs: &Logs<M>,
        open: &Transfers<M>,
        reports: &Reports,
    ) -> bool {
        let is_moving = |&(group, end): &(GroupId, Step)| {
            let log = &logs[&group];
            let hosts = log.group_view().expect("it has had an open step").working_hosts();
            let steps = log.prepared()..reports.highest_cut(group, &hosts).min(end);
            let mut moves = steps.filter_map(|step| open.get(group, step)?.moved);
            moves.any(|(first, last)| now < last + QUIET.max(last.saturating_sub(first)))
        };
        now < self.limit && self.ends.iter().any(is_moving)
    }
}
