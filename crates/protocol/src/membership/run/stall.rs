//! Whether a run can go on. If not, its agents offer what they hold to a formation, which binds nobody.

use std::time::Duration;

use super::{Role, Run};
use crate::membership::local::Local;
use crate::membership::{Bits, Waiting};
use crate::view::{Ending, Replicas, Units};
use crate::{GroupId, Host, Need, PeerAddress, Stall, Time};

/// How an agent finds its run, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// It goes on or has finished, or a view change or a restarted rank will get it going.
    #[default]
    Well,
    /// It waits for hosts, and can't change its view without them.
    Stalled,
    /// It won't commit again, but its ranks may go on in another run.
    Over,
    /// Its ranks have to start again.
    Broken,
}

impl Run {
    /// Takes stock. Called a few times a second while anything may be wrong.
    pub fn review(&mut self, now: Time, waiting: Waiting, local: &mut Local) {
        let view = self.view().clone();
        for (host, &seat) in (0..).zip(&view.seating.seats).filter(|_| !local.deaths.is_empty()) {
            let agent = view.agent(host).map(|addr| addr.id).filter(|&id| id != local.me.id);
            if let Some(agent) = agent.filter(|&agent| local.deaths.names(seat, agent)) {
                self.bury(now, host, agent);
            }
        }
        // A silence that nothing here waits out neither stalls the run nor gives a place away.
        let (unheard, is_quorum) = match &self.role {
            Role::Voter(voter) if voter.detector.is_only_watching() => {
                let dead = voter.dead();
                (dead.iter().collect(), voter.voters().is_quorum(&self.voters.all.minus(&dead)))
            }
            _ => self.silent(now),
        };
        let agentless = (0..self.voters.hosts()).filter(|&host| view.agent(host).is_none());
        let empty = agentless.chain(unheard).filter(|&host| !self.has_departed(host));
        self.watch.set_empty(now, &empty.collect());

        let is_invited = self.watch.is_invited(now);
        let is_stalled = match &self.role {
            Role::Learner(learner) => {
                is_invited || self.is_said_to_be_stalled || learner.is_ignored()
            }
            Role::Voter(voter) => {
                let lacks_a_host =
                    !voter.detector.long_silent().and(&self.voters.working).is_empty();
                let is_troubled = !is_quorum
                    || voter.is_blocked()
                    || lacks_a_host && (is_invited || waiting != Waiting::No);
                let is_stalled = self.watch.set_troubled(now, is_troubled);
                if is_stalled
                    && lacks_a_host
                    && self.condition == Condition::Well
                    && view.replicas.is_some()
                {
                    tracing::debug!("the run stalls for a silent host");
                }
                is_stalled
            }
        };
        let restarts_job = local.post.as_ref().is_some_and(|post| post.launch.restarts_job);
        self.condition = match view.replicas.as_ref().map(Replicas::ending) {
            _ if self.has_finished() => Condition::Well,
            Some(Some(Ending::Stranded)) => Condition::Over,
            Some(Some(Ending::KeepsFailing(_))) if restarts_job => Condition::Broken,
            Some(Some(_)) => Condition::Well,
            None if local.post.is_none() || !self.departures.ranks().is_empty() => Condition::Well,
            None if self.is_broken(now, is_quorum, local) => Condition::Broken,
            _ if is_stalled => Condition::Stalled,
            _ => Condition::Well,
        };
        self.retire_lost_spares(now, local);
    }

    /// Whether a plain job's ranks have to start again.
    fn is_broken(&self, now: Time, is_quorum: bool, local: &mut Local) -> bool {
        let is_lost = self.view().cuts[&GroupId::WORLD].lost;
        let is_whole = local.restarts_as_a_whole();
        let is_short = is_whole && self.lacks_too_many();
        let Some(post) = &mut local.post else { return false };
        post.is_broken |= is_lost || is_short;
        // Silence is not kept as a fact, so the job goes on if the host returns before a spare has its place.
        let silent = self.watch.empty_for(now, local.settings.patience).and(&self.voters.all);
        let is_needed =
            !is_quorum || !self.voters.can_afford(&self.voters.missing_without(&silent));
        post.is_broken || is_whole && post.launch.restarts_job && !silent.is_empty() && is_needed
    }

    /// Whether the view lacks more ranks than `max_missing` allows.
    fn lacks_too_many(&self) -> bool {
        !self.voters.can_afford(&self.voters.missing_without(&Bits::default()))
    }

    /// Whether [`Run::review`] may find something new, though nothing happens.
    pub fn needs_review(&self) -> bool {
        let is_changing = matches!(&self.role, Role::Voter(voter) if voter.is_wedged());
        is_changing || self.watch.is_timing() || !self.refusals.is_empty() || !self.votes()
    }

    /// Another agent offers. If it is a voter, a learner follows it. A voter looks for itself whether the run is stalled.
    pub fn handle_invitation(&mut self, now: Time, from: &PeerAddress) {
        if self.votes() || self.view().host_of(from.id).is_some() {
            self.watch.handle_invitation(now);
        }
        self.voter().into_iter().for_each(|voter| voter.look_around(now));
    }

    /// The places that a spare may take now.
    pub(super) fn vacancies(&self, now: Time, local: &Local) -> Bits {
        let Some(post) = &local.post else { return Bits::default() };
        let is_dead =
            |&host: &Host| local.deaths.contains(self.view().seating.seats[host as usize]);
        let mut places = self.watch.empty_for(now, post.launch.host_timeout);
        let empty = self.watch.empty_for(now, Duration::ZERO);
        if let Some(replicas) = &self.view().replicas {
            let moved = local.known.state.is_some_and(|it| it.count > self.view().commits());
            let home = |rank| self.view().layout.home(rank);
            let may_hold =
                replicas.holders(moved).iter().filter(|&it| !is_dead(&home(it))).collect();
            let units = Units::new(local.settings.replica_size, post.is_tied);
            let is_heard = |it| !empty.contains(home(it));
            if units.await_silent(&may_hold, is_heard) {
                places = places.iter().filter(is_dead).collect();
            }
        }
        // A broken job is about to give all places out anew, unless too many hosts are absent for that.
        if self.condition != Condition::Broken {
            places.merge(&empty.iter().filter(is_dead).collect());
        }
        let is_open = self.view().replicas.as_ref().is_none_or(|it| it.ending().is_none());
        // A claim made on the smaller side of a split would stand once that has healed, and evict a sound host.
        if is_open && self.has_majority(now) { places } else { Bits::default() }
    }

    /// What the run waits for, if it can't go on until some empty place has a host again.
    pub fn shortage(&self, now: Time, local: &Local) -> Option<Stall> {
        let empty = self.watch.empty_for(now, Duration::ZERO);
        let hostless = empty.iter().flat_map(|host| self.voters.ranks(host)).copied().collect();
        let seats = empty.iter().map(|host| self.view().seating.seats[host as usize]);
        let absent = seats.filter(|&seat| !local.deaths.contains(seat)).collect();
        let is_short = !self.voters.can_afford(&hostless) && !self.has_finished();
        is_short.then_some(Stall { need: Need::MoreHosts, absent })
    }
}
