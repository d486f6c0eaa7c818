//! Keeping the newcomers to a subgroup that lost all its members in one iteration.
//!
//! Such a group may have stopped in the middle of an iteration. A newcomer that starts later goes on at the step where
//! it stopped, but another may yet be sent back to that iteration, and has the same step for that. Two rules meet this:
//! until a step has completed, the earlier iteration wins; and a step never adds calls of different iterations.

use super::Node;
use crate::local::Notice;
use crate::seat::{Phase, Seat};
use crate::wire::{Bearing, PastMessage, Verdict};
use crate::{Fault, GroupId, Memory, Moment, Place, Rank, Step, Time};

impl<M: Memory> Node<M> {
    /// Whether a subgroup has no member left that was in any of its steps, so that nothing ties it to an iteration.
    pub(super) fn is_restarting(&self, group: GroupId) -> bool {
        let account = self.view.as_ref().zip(self.ledgers.get(&group));
        group != GroupId::WORLD
            && account.is_some_and(|(view, ledger)| !ledger.lost && ledger.is_untried(view))
    }

    /// Whether a newcomer can't take its donor's word for a step, and has to ask. The donor may yet have to give up a
    /// step that has not completed, and in a lost group, each host has its own count.
    pub(super) fn is_open(&self, group: GroupId, step: Step) -> bool {
        let Some(ledger) = self.ledgers.get(&group).filter(|_| group != GroupId::WORLD) else {
            return false;
        };
        ledger.lost || self.is_restarting(group) && step >= ledger.completed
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

    /// Tells a subgroup's hosts which iteration a member here has called its step in. A rank that took its place while
    /// this host was out of reach may have that step for a later one, and wait for this member elsewhere.
    ///
    /// Once a step has completed that is rare, so only neighbours are told, and only if the wait `is_long`.
    pub(super) fn claim_step(&mut self, now: Time, group: GroupId, step: Step, is_long: bool) {
        let calls = self.seats.values().filter_map(|seat| seat.call(group, step));
        let in_blocks = calls.filter(|call| call.signature.place != Place::Alone);
        let first = in_blocks.map(|call| (call.moment, call.signature.place)).min_by_key(|it| it.0);
        let Some(((moment, place), view)) = first.zip(self.view.as_ref()) else { return };
        let team = self.ledgers.get(&group).and_then(|ledger| ledger.working_team());
        let hosts = match team.filter(|team| is_long && team.compares_moments(place)) {
            _ if self.is_restarting(group) => self.hosts_of(group),
            Some(team) => team.neighbours().filter_map(|it| view.agent(it).cloned()).collect(),
            None => return,
        };
        self.hear_claim(group, step, moment, place);
        let me = self.config.me.id;
        for host in hosts.iter().filter(|host| host.id != me) {
            self.tell_past(now, host, PastMessage::Claim(group, step, moment, place), None);
        }
    }

    pub(super) fn hear_claim(&mut self, group: GroupId, step: Step, moment: Moment, place: Place) {
        let (is_opening, is_restarting) = (place.offset() == 0, self.is_restarting(group));
        // After any call, the next step is noted for the moment after, though it may be in the same iteration.
        let is_rival = |seat: &Seat<_>| {
            let upcoming = seat.groups.get(&group).and_then(|calls| calls.upcoming);
            upcoming.is_some_and(|(next, since)| next <= step && since > moment)
                && (is_opening || seat.moment > Some(moment))
        };
        let rivals = self.seats.iter().filter(|(_, seat)| is_rival(seat)).map(|(&rank, _)| rank);
        let rivals = Vec::from_iter(rivals);
        // What this host has seen of that iteration on older steps would only lead newcomers astray again.
        if let Some(ledger) = self.ledgers.get_mut(&group).filter(|_| is_opening) {
            let older = step.checked_sub(1).and_then(|last| ledger.timeline.step_at(moment, last));
            if older.is_some() && is_restarting || !rivals.is_empty() {
                ledger.forget_steps_before(step);
            }
        }
        rivals.into_iter().for_each(|rank| self.send_back(rank, group, step));
    }

    /// A rank has called a step that belongs to another iteration, for some other rank.
    pub(super) fn found_astray(&mut self, rank: Rank, group: GroupId, step: Step, at: Moment) {
        tracing::debug!(rank, step, "a call is in another iteration than its step");
        // No rank can get past a step that was given up for this, so none is sent to it again.
        let record = self.history.get(group, step);
        if record.is_some_and(|record| {
            matches!(record.verdict, Verdict::Skipped(Fault::Astray { .. }, _))
        }) && let Some(ledger) = self.ledgers.get_mut(&group)
        {
            ledger.forget_steps_before(step + 1);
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
        seat.phase = Phase::Behind;
        if calls.upcoming.is_some() {
            tracing::debug!(rank, "a newcomer gives way to one in an earlier iteration");
            return self.notify(rank, Notice::Astray(Fault::Astray { step }));
        }
        // It has yet to begin, and its other groups may be waiting for the asker in turn.
        for other in Vec::from_iter(seat.groups.keys().copied()) {
            self.end_search(rank, other, None);
        }
    }
}
