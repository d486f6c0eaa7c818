//! What an agent has consented to. As in Paxos, it never acts in a run that is older than its newest consent.
//!
//! A plan may start at any time after its last consent, so an agent that has consented takes no more part in its old run.
//! If the plan fails while that run goes on, the agent would be out for good. So it may return on proof that the plan
//! can never start: the word of another agent that the plan needs, and that will never consent to it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Plan;
use crate::{AgentId, Generation, PeerAddress};

#[derive(Default)]
pub struct Pledges {
    /// The newest plan that it has consented to.
    promised: Generation,
    /// The same, as of the last time that its offer had to say so. A consent must not itself change the offer.
    announced: Generation,
    /// The newest plan that it has seen carried out.
    floor: Generation,
    /// The plans that it has consented to since, and that may yet start.
    open: Vec<Arc<Plan>>,
    /// It has refused a plan that counted on its term, since one of those may have ended that.
    has_doubted: bool,
}

/// The word of an agent that no plan binds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unbound {
    floor: Generation,
    promised: Generation,
    /// The version of its offer.
    version: u64,
}

impl Pledges {
    /// For an agent whose predecessor had consented to a plan of this generation.
    pub fn after(promised: Generation) -> Pledges {
        Pledges { promised, announced: promised, ..Pledges::default() }
    }

    /// The plans that it has consented to, and that may yet start.
    pub fn open(&self) -> impl Iterator<Item = &Plan> {
        self.open.iter().map(|plan| &**plan)
    }

    /// Forgets the plans that fail this test.
    pub fn keep_only(&mut self, may_matter: impl Fn(&Plan) -> bool) {
        self.open.retain(|plan| may_matter(plan));
    }

    /// Whether its offer has to say that it can't vouch for its term.
    pub fn is_in_doubt(&self) -> bool {
        self.has_doubted && self.is_bound()
    }

    /// The job may have been another, whose generations say nothing of this one's.
    pub fn forget_floor(&mut self) {
        self.floor = 0;
    }

    pub fn is_bound(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn is_bound_by(&self, plan: &Plan) -> bool {
        self.open.last().is_some_and(|last| last.id == plan.id)
    }

    pub fn floor(&self) -> Generation {
        self.floor
    }

    /// What a plan's generation must exceed, for this agent to consent.
    pub fn promised(&self) -> Generation {
        self.promised
    }

    /// What its offer says of that.
    pub fn announced(&self) -> Generation {
        self.announced
    }

    /// The agents that can most likely say that a plan has failed.
    pub fn authors(&self) -> impl Iterator<Item = &PeerAddress> {
        self.open.iter().map(|plan| &plan.author)
    }

    /// Consents to a plan that was made from this agent's present offer, unless it has consented to a newer one.
    pub fn consent(&mut self, plan: &Arc<Plan>) -> bool {
        // An author that takes part in this plan has withdrawn its own, or else offers what came of it.
        let may_have_started = |it: &Plan| it.adds_electors && plan.find(it.author.id).is_none();
        self.has_doubted &= self.is_bound();
        if plan.counts_on_electors
            && !self.has_doubted
            && self.open().any(|it| it.id != plan.id && may_have_started(it))
        {
            tracing::debug!("an earlier plan may have added electors");
            self.has_doubted = true;
        } else if plan.generation > self.promised {
            tracing::debug!(plan.generation, "consents to a plan");
            self.promised = plan.generation;
            self.open.push(plan.clone());
        } else if !self.is_bound_by(plan) {
            tracing::debug!("a plan is older than this agent's last consent");
            self.announced = self.promised;
        }
        self.is_bound_by(plan)
    }

    /// Whether it may act in a run of this generation.
    pub fn allow(&self, generation: Generation) -> bool {
        self.floor <= generation && self.open.iter().all(|plan| plan.generation <= generation)
    }

    /// A plan of this generation has been carried out, which supersedes all before it.
    pub fn handle_formed(&mut self, generation: Generation) {
        self.floor = self.floor.max(generation);
        self.promised = self.promised.max(generation);
        self.announced = self.announced.max(generation);
        self.open.retain(|plan| plan.generation > generation);
    }

    /// This agent made the plan, and will never give the word to start it.
    pub fn withdraw(&mut self, plan: &Plan) {
        self.open.retain(|open| open.id != plan.id);
    }

    /// What to tell an agent that is bound, if this one isn't.
    pub fn word(&self, version: u64) -> Option<Unbound> {
        let Pledges { floor, promised, .. } = *self;
        (!self.is_bound()).then_some(Unbound { floor, promised, version })
    }

    /// Forgets the plans that need this agent, and that it has passed over.
    pub fn handle_unbound(&mut self, agent: AgentId, word: Unbound) {
        self.open.retain(|plan| {
            let is_outdated = |(_, version)| version < word.version;
            let never_consents = |seen| plan.generation <= word.promised || is_outdated(seen);
            word.floor >= plan.generation || !plan.find(agent).is_some_and(never_consents)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::super::Aim;
    use super::*;
    use crate::{Seating, Settings};

    const OTHER: AgentId = AgentId(2);

    /// A plan that relies on version 5 of the other agent's offer.
    fn plan(generation: Generation) -> Arc<Plan> {
        let rails = ["127.0.0.1:1".parse().unwrap()].into();
        let author = PeerAddress { id: AgentId(1), rack: None, order: Default::default(), rails };
        let patience = Default::default();
        let settings = Settings {
            world_size: 2,
            max_missing: 0,
            patience,
            silence: None,
            max_slowdown: None,
            replica_size: None,
            checkpoints: None,
        };
        let (offers, aim) = (vec![(AgentId(1), 1), (OTHER, 5)], Aim::Seat(Seating::default()));
        Arc::new(Plan {
            id: generation.into(),
            lineage: Default::default(),
            generation,
            retired: Default::default(),
            counts_on_electors: true,
            adds_electors: false,
            author,
            offers,
            settings,
            timeout: Default::default(),
            aim,
        })
    }

    #[test]
    fn a_consent_rules_out_older_plans_and_runs() {
        let mut pledges = Pledges::default();
        assert!(pledges.consent(&plan(3)) && pledges.consent(&plan(3)));
        assert_eq!(pledges.announced(), 0, "the offer must stay as the plan has it");
        assert!(!pledges.consent(&plan(2)) && pledges.announced() == 3);
        assert!(!pledges.allow(2) && pledges.allow(3));
    }

    #[test]
    fn an_elector_that_may_have_added_others_says_so_before_it_is_counted_again() {
        let mut pledges = Pledges::default();
        assert!(pledges.consent(&Arc::new(Plan { adds_electors: true, ..(*plan(3)).clone() })));
        assert!(pledges.consent(&plan(4)) && !pledges.is_in_doubt(), "its author takes part");
        let without = |it| Arc::new(Plan { offers: vec![(OTHER, 5)], ..(*plan(it)).clone() });
        assert!(!pledges.consent(&without(5)) && pledges.is_in_doubt());
        assert!(pledges.consent(&without(6)) && pledges.is_in_doubt());
    }

    #[test]
    fn only_an_agent_that_will_never_consent_frees_another() {
        let is_freed_by = |agent, floor, promised, version| {
            let mut pledges = Pledges::default();
            pledges.consent(&plan(3));
            pledges.handle_unbound(agent, Unbound { floor, promised, version });
            !pledges.is_bound()
        };
        assert!(is_freed_by(OTHER, 1, 1, 6), "its offer has changed");
        assert!(is_freed_by(OTHER, 1, 3, 5), "it has seen the plan fail");
        assert!(!is_freed_by(OTHER, 1, 1, 5), "it may yet consent");
        assert!(!is_freed_by(OTHER, 3, 3, 6), "it may be in the plan's run");
        assert!(!is_freed_by(AgentId(9), 1, 3, 6), "the plan doesn't need it");
    }
}
