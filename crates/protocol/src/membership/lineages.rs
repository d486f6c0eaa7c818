//! How an agent passes from one lineage to another. Numbers can't say which is the newer, so it takes proof.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Membership;
use super::milestone::Milestone;
use super::start::{Count, Message, Standing};
use crate::types::Electorate;
use crate::view::View;
use crate::{AgentId, Lineage, Oath, PeerAddress, Seat, Settings, Time};

/// The least time between two rounds of questions to all voters of another lineage's view.
const CANVASS_GAP: Duration = Duration::from_millis(500);

/// The hosts that were of another lineage after this agent's was born. All older ones together keep too few to form a run,
/// so if these are enough, theirs is the newer.
#[derive(Default)]
pub(super) struct Canvass {
    ours: Lineage,
    theirs: Lineage,
    witnesses: BTreeMap<Seat, AgentId>,
    ask_at: Time,
}

impl Membership {
    pub(super) fn lineage(&self) -> Lineage {
        self.local.electorate.term.lineage
    }

    /// What this agent's offer says of the electors. One that may have voted for more of them can't vouch for its term.
    pub(super) fn offered_electorate(&self) -> Electorate {
        Electorate { is_listed: self.vouches(), ..self.local.electorate.clone() }
    }

    /// The same for those who can't ask for its consent, such as its successor.
    pub(super) fn lasting_electorate(&self) -> Electorate {
        Electorate { is_listed: self.vouches_for_good(), ..self.local.electorate.clone() }
    }

    fn vouches(&self) -> bool {
        self.local.electorate.is_listed
            && !self.run.as_ref().is_some_and(|run| run.may_have_added_electors())
    }

    fn vouches_for_good(&self) -> bool {
        self.vouches() && !self.pledges.is_bound()
    }

    /// See [`Node::oath`](crate::Node::oath).
    pub fn oath(&self) -> Oath {
        let (term, promised) = (self.local.electorate.term, self.pledges.promised());
        Oath { is_listed: self.vouches_for_good(), term, promised }
    }

    /// Whether another lineage is known to be newer than this agent's.
    pub(super) fn yields_to(&self, view: &View, settings: &Settings) -> bool {
        let theirs = view.origin.lineage;
        theirs.parent == self.lineage().id
            || self.pledges.open().any(|plan| plan.lineage == theirs)
            || self.is_outnumbered_by(view, settings)
                && !(self.holds_state() && self.is_accident(theirs))
    }

    fn holds_state(&self) -> bool {
        self.local.is_unsettled() || self.local.ranks.holdings.values().any(|it| it.state.is_some())
    }

    /// Whether the newer of two lineages began from nothing, though nobody had allowed the job to give a state up. A `--new`
    /// or an eviction was then mistaken, and the older one's ranks may hold all that there is of its work.
    fn is_accident(&self, theirs: Lineage) -> bool {
        theirs.family != self.lineage().family
            && self.local.settings.checkpoints.is_none()
            && self.local.post.as_ref().is_some_and(|post| post.launch.give_up_after.is_none())
    }

    /// An agent of another lineage has greeted this one. Each learns the other's view, if it may have to yield.
    pub(super) fn handle_foreigner(&mut self, now: Time, from: &PeerAddress, theirs: Standing) {
        self.tell_of_run(from);
        if theirs.run.is_none() {
            return;
        }
        if self.start.is_some() || theirs.lineage.parent == self.lineage().id {
            self.ask_for_run(now, from);
        } else if self.is_accident(theirs.lineage)
            && self.local.is_transactional()
            && !std::mem::replace(&mut self.has_met_a_rival, true)
        {
            tracing::warn!(
                "{} is still in an earlier run of this job, and may hold a newer state. To go on \
                 from that, end all other launchers and start them again. To give it up, restart \
                 the launcher there",
                from.rails[0]
            );
        }
    }

    fn is_outnumbered_by(&self, view: &View, settings: &Settings) -> bool {
        let Canvass { ours, theirs, witnesses, .. } = &self.canvass;
        (*ours, *theirs) == (self.lineage(), view.origin.lineage)
            && !Count::new(&view.layout, settings).outnumbers(witnesses.len())
    }

    /// This agent has been told of another lineage's view. If its own run is stalled, it asks who else is of that lineage.
    pub(super) fn canvass(&mut self, now: Time, view: &View, settings: &Settings) {
        let (ours, theirs) = (self.lineage(), view.origin.lineage);
        if self.is_outnumbered_by(view, settings) {
            // Whatever becomes of a plan that leaves so many out, its run can do nothing.
            let witnesses = self.canvass.witnesses.values();
            self.pledges.keep_only(|plan| witnesses.clone().any(|&it| plan.find(it).is_some()));
        } else if self.start.is_some() && self.canvass.ask_at <= now {
            if (self.canvass.ours, self.canvass.theirs) != (ours, theirs) {
                self.canvass = Canvass { ours, theirs, ..Canvass::default() };
            }
            self.canvass.ask_at = now + CANVASS_GAP + 4 * self.out.ack_delay;
            for addr in view.agents.iter().flatten().filter(|it| it.id != self.local.me.id) {
                self.out.send_start(addr, Message::Canvass(ours.id));
            }
        }
    }

    pub(super) fn handle_canvass(&mut self, from: &PeerAddress, asker: u64) {
        if let Some(seat) = self.local.seat().filter(|_| self.vouches_for_good()) {
            self.out.send_start(from, Message::Witness { asker, lineage: self.lineage().id, seat });
        }
    }

    pub(super) fn handle_witness(&mut self, from: &PeerAddress, pair: (u64, u64), seat: Seat) {
        let seats = self.local.post.as_ref().map_or(0, |post| post.launch.slots.len());
        if pair == (self.canvass.ours.id, self.canvass.theirs.id) && (seat as usize) < seats {
            self.canvass.witnesses.insert(seat, from.id);
        }
    }

    /// The job has gone on without this host, in a lineage whose numbers its own would outrank. So it forgets all of them,
    /// and has its ranks started again, as if it had booted.
    pub(super) fn discard_past(&mut self) {
        if self.holds_state() {
            let count = self.local.known.state.map_or(0, |state| state.count);
            tracing::warn!(
                "the job has given up this host's state of {count} iterations, and gone on without \
                 it. The ranks here start again"
            );
        }
        tracing::debug!("discards a past that the job has given up");
        self.leave_runs(0);
        self.pledges.forget_floor();
        (self.local.remembers, self.local.since_start) = (false, Milestone::default());
        self.local.post.iter_mut().for_each(|post| post.discards += 1);
    }
}
