//! Keeps a run's electors in step with its spares. Voters come and go with their places, and need none of this.

use std::time::Duration;

use super::{Condition, Role, Run};
use crate::membership::ChangeRequests;
use crate::membership::local::Local;
use crate::{AgentId, Bits, Seat, Time};

/// A shorter silence of a spare is not worth two view changes.
const SPARES_SILENCE: Duration = Duration::from_secs(60);

impl Run {
    /// Whether this agent may have accepted a view that begins a new term.
    pub fn may_have_added_electors(&self) -> bool {
        matches!(&self.role, Role::Voter(voter) if voter.may_have_added_electors())
    }

    /// A spare that is no elector has called.
    pub(super) fn enrol(&mut self, now: Time, seat: Seat, agent: AgentId, local: &Local) {
        if !self.view().voting_seats().contains(seat) {
            tracing::debug!(seat, "asks to make a spare an elector");
            let enrols = [(seat, agent)].into();
            self.amend(now, &ChangeRequests { enrols, ..ChangeRequests::default() }, local);
        }
    }

    /// Asks to retire the spares that are dead, or have long been silent.
    pub(super) fn retire_lost_spares(&mut self, now: Time, local: &Local) {
        let Some(post) = local.post.as_ref().filter(|_| self.votes()) else { return };
        let (view, seats) = (self.view(), Bits::below(post.launch.slots.len() as u32));
        let spares = seats.minus(&view.electors.retired).minus(&view.voting_seats());
        let unheard = spares.minus(&self.watch.spares().collect());
        let since = |seat| (seat, self.unheard_spares.get(&seat).copied().unwrap_or(now));
        self.unheard_spares = unheard.iter().map(since).collect();
        let is_lost = |seat: &Seat| {
            let since = self.unheard_spares.get(seat);
            since.is_some_and(|&it| local.deaths.contains(*seat) || now - it >= SPARES_SILENCE)
        };
        let retires: Bits = spares.iter().filter(is_lost).collect();
        if !retires.is_empty() {
            self.amend(now, &ChangeRequests { retires, ..ChangeRequests::default() }, local);
        }
    }

    /// Nothing waits for such a view, so it is not asked of a run that has yet to commit, is in trouble, or is ending.
    fn amend(&mut self, now: Time, requests: &ChangeRequests, local: &Local) {
        let view = self.view();
        let has_committed = local.known.state.is_some_and(|it| it.count > view.commits());
        let is_calm = (view.replicas.is_none() || has_committed)
            && self.condition == Condition::Well
            && self.departures.ranks().is_empty()
            && self.silent(now).0.is_empty();
        if let Some(voter) = self.voter().filter(|_| is_calm) {
            voter.request(now, requests);
        }
    }
}
