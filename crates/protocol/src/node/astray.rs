//! Keeping the newcomers to a subgroup that lost all its members in one iteration.
//!
//! Such a group may have stopped in the middle of an iteration. A newcomer that starts later goes on at the step where
//! it stopped, but another may yet be sent back to that iteration, and has the same step for that. Two rules meet this:
//! until a step has completed, the earlier iteration wins; and a step never adds calls of different iterations.

use super::Node;
use crate::local::Notice;
use crate::seat::Phase;
use crate::timeline::Timeline;
use crate::wire::{Bearing, Verdict};
use crate::{Fault, GroupId, Memory, Moment, Rank, Step};

impl<M: Memory> Node<M> {
    /// Whether a subgroup has no member left that was in any of its steps, so that nothing ties it to an iteration.
    pub(super) fn is_restarting(&self, group: GroupId) -> bool {
        let account = self.view.as_ref().zip(self.ledgers.get(&group));
        group != GroupId::WORLD
            && account.is_some_and(|(view, ledger)| !ledger.lost && ledger.is_untried(view))
    }

    /// A newcomer wants to start a group at `moment`. Says why it can't yet, if a rank here has started it later.
    pub(super) fn give_way(
        &mut self,
        group: GroupId,
        asker: Rank,
        moment: Moment,
    ) -> Option<Bearing> {
        let mut ahead = Vec::new();
        for (&rank, seat) in &mut self.seats {
            let is_rival = rank != asker && seat.phase != Phase::Closed;
            let Some(calls) = seat.groups.get_mut(&group).filter(|_| is_rival) else { continue };
            match &mut calls.search {
                _ if calls.sought.is_none_or(|sought| sought <= moment) => {}
                // The asker's host may have answered before there was an asker.
                Some(search) => search.ask_again(),
                None if calls.tentative => ahead.push(rank),
                None => {}
            }
        }
        ahead.first()?;
        // While the job runs on, nobody is stuck in the earlier iteration, and the asker's state is merely old.
        if !self.is_stalled() {
            return Some(Bearing::Stuck);
        }
        let completed = self.ledgers.get(&group)?.completed;
        ahead.into_iter().for_each(|rank| self.send_back(rank, group, completed));
        Some(Bearing::Later)
    }

    /// A rank has called a step that belongs to another iteration, for some other rank.
    pub(super) fn found_astray(&mut self, rank: Rank, group: GroupId, step: Step, at: Moment) {
        tracing::debug!(rank, step, "a call is in another iteration than its step");
        // No rank can get past a step that was given up for this, so none is sent to it again.
        let record = self.history.get(group, step);
        if record.is_some_and(|record| matches!(record.verdict, Verdict::Skipped(_)))
            && let Some(ledger) = self.ledgers.get_mut(&group)
        {
            (ledger.floor, ledger.timeline) = (ledger.floor.max(step + 1), Timeline::default());
        }
        if let Some(seat) = self.seats.get_mut(&rank) {
            seat.meet_dead_end(group, at);
            seat.groups.entry(group).and_modify(|calls| calls.tentative = true);
        }
        self.notify(rank, Notice::Astray(Fault::Astray { step }));
    }

    /// Makes a rank look for its place again.
    fn send_back(&mut self, rank: Rank, group: GroupId, step: Step) {
        let Some(seat) = self.seats.get_mut(&rank).filter(|seat| seat.phase == Phase::Running)
        else {
            return;
        };
        let Some(calls) = seat.groups.get(&group) else { return };
        if let Some(moment) = calls.sought {
            seat.setbacks.note(moment);
        }
        if calls.upcoming.is_some() {
            tracing::debug!(rank, "a newcomer gives way to one in an earlier iteration");
            seat.phase = Phase::Behind;
            return self.notify(rank, Notice::Astray(Fault::Astray { step }));
        }
        // It has yet to begin, and its other groups may be waiting for the asker in turn.
        for other in Vec::from_iter(seat.groups.keys().copied()) {
            self.end_search(rank, other, None);
        }
    }
}
