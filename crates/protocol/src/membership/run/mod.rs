//! An agent that knows a view: it keeps up with newer ones, and is a voter or a learner in each.

mod claims;
mod electors;
mod stall;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub(super) use self::stall::Condition;
use super::departures::Departures;
use super::learner::Learner;
use super::linger::Witnesses;
use super::local::Local;
use super::message::{Actions, Body, RunTag};
use super::refusals::Refusals;
use super::start::{Anchor, SILENCE};
use super::voter::Voter;
use super::watch::Watch;
use super::{Action, Bits, Change, ChangeRequests, Voters, Waiting};
use crate::view::View;
use crate::{
    AgentId, Assignment, Fault, Host, Incarnation, MAX_STEPS, PeerAddress, Rank, Seat, Step, Time,
};

/// The least time between two requests for a newer view, which can be large.
const FETCH_GAP: Duration = Duration::from_millis(100);

/// While a host is absent, this many voters probe the seeds: it may be restarted with only itself for a seed.
const SEARCHERS: usize = 3;

/// In a job of up to so many hosts, each that finds another dead probes them.
const ALL_SEARCH_UP_TO: u32 = 16;

/// How many voters a learner without ranks asks whether the job still has any.
const SPONSORS: usize = 8;

enum Role {
    Voter(Box<Voter>),
    Learner(Learner),
}

/// One agent's part in a running job.
pub(super) struct Run {
    voters: Arc<Voters>,
    role: Role,
    /// This agent's position. A spare has none, nor has a restarted agent without a launcher until it has a rank.
    host: Option<Host>,
    /// Whether it has ever been in a view. Until then its ranks are told of none, since they may yet be refused.
    pub admitted: bool,
    /// Whether it is one of the voters that probe the seeds for a host that the view lacks.
    searches: bool,
    /// The same for a host that refuses connections.
    searches_for_dead: bool,
    /// The last agent of each absent host, and how far the probes have come through their addresses.
    former: BTreeMap<Host, PeerAddress>,
    former_probes: usize,
    /// The last agent of the run that it heard from, and when.
    pub contact: Option<PeerAddress>,
    contact_at: Time,
    found_at: Time,
    /// The agent that told this one of the run was offering, and no voter has been heard since.
    pub is_said_to_be_stalled: bool,
    /// The change that led to the view.
    change: Option<Arc<Change>>,
    refusals: Refusals,
    /// Whether anything has waited for a dead host, in this view.
    misses_dead: bool,
    /// Whether this host's requests may have changed.
    dirty: bool,
    fetch_at: Time,
    pub departures: Departures,
    /// How many commits this agent knew of when it last heard that a rank had left for good.
    pub departed_at: Option<Step>,
    /// The most commits that this agent knew of, or was told of, as ranks left.
    pub heard_commits: Step,
    /// Members elsewhere that have closed, and have yet to exit.
    closed: BTreeMap<Rank, Incarnation>,
    watch: Watch,
    /// Since when each spare among the electors has not been heard of.
    unheard_spares: BTreeMap<Seat, Time>,
    /// As of the last review.
    pub condition: Condition,
    /// It has installed a view since then.
    pub has_new_view: bool,
    /// The folder of checkpoints has shown a later run while this one could go on, so the agent has left this one for good.
    pub is_outranked: bool,
}

impl Run {
    /// `last` is the run that the agent was in before, unless the job has gone back to its start since.
    pub fn new(
        now: Time,
        view: Arc<View>,
        last: Option<Run>,
        local: &mut Local,
        out: &mut Actions,
    ) -> Run {
        let last = last.filter(|last| last.view().layout == view.layout && last.admitted);
        let mut run = Run {
            voters: Arc::new(Voters::new(view, local.settings.max_missing)),
            role: Role::Learner(Learner::new(now, local.settings.patience)),
            host: last.as_ref().and_then(|last| last.host),
            admitted: last.is_some(),
            searches: false,
            searches_for_dead: false,
            former: BTreeMap::new(),
            former_probes: 0,
            contact: None,
            contact_at: now,
            found_at: now,
            is_said_to_be_stalled: false,
            change: None,
            refusals: Refusals::default(),
            misses_dead: false,
            dirty: true,
            fetch_at: now,
            departed_at: last.as_ref().and_then(|last| last.departed_at),
            departures: last.map(|last| last.departures).unwrap_or_default(),
            heard_commits: 0,
            closed: BTreeMap::new(),
            watch: Watch::default(),
            unheard_spares: BTreeMap::new(),
            condition: Condition::Well,
            has_new_view: true,
            is_outranked: false,
        };
        run.departures.set(local.post.iter().flat_map(|post| &post.finished).copied(), true);
        run.departures.announce_again();
        run.bring_seats_back(None, local);
        run.choose_role(now, local, out);
        run
    }

    pub fn view(&self) -> &Arc<View> {
        &self.voters.view
    }

    pub fn voter(&mut self) -> Option<&mut Voter> {
        match &mut self.role {
            Role::Voter(voter) => Some(voter),
            Role::Learner(_) => None,
        }
    }

    pub fn votes(&self) -> bool {
        matches!(self.role, Role::Voter(_))
    }

    /// The place that it has had in some view.
    pub fn own_place(&self) -> Option<Host> {
        self.host.filter(|_| self.admitted)
    }

    /// The agents that it is in touch with: its neighbours and the learners that call on it, or else its sponsor.
    pub fn peers(&self) -> impl Iterator<Item = &PeerAddress> {
        let learner = if let Role::Learner(learner) = &self.role { Some(learner) } else { None };
        let sponsor = learner.and_then(|it| self.view().agent(self.view().host_of(it.sponsor()?)?));
        self.neighbours().chain(self.watch.guests()).chain(sponsor)
    }

    /// What a formation may conclude from this agent's part in its view.
    pub fn anchor(&self) -> Option<Anchor> {
        let (Role::Voter(voter), Some(host)) = (&self.role, self.host) else { return None };
        let Voters { all, committers, .. } = &*self.voters;
        let blocks_commits = committers.is_empty() || committers.contains(host);
        (!voter.has_seen_proposal() && self.view().knows_commits())
            .then_some(Anchor { voters: all.len(), blocks_commits })
    }

    /// Whether steps could go on if this rank were missing too.
    pub fn can_do_without(&self, rank: Rank) -> bool {
        let mut missing = self.voters.missing_without(&Bits::default());
        missing.insert(rank);
        self.voters.can_afford(&missing)
    }

    pub fn lacks_a_host_of_its_replica(&self, now: Time, rank: Rank) -> bool {
        let Some(replicas) = &self.view().replicas else { return false };
        let empty = self.watch.empty_for(now, Duration::ZERO);
        let mates = replicas.widen(&[rank].into_iter().collect());
        mates.iter().any(|mate| empty.contains(self.view().layout.home(mate)))
    }

    pub fn has_requests(&self) -> bool {
        matches!(&self.role, Role::Voter(voter) if voter.has_requests())
    }

    pub fn has_admits(&self) -> bool {
        matches!(&self.role, Role::Voter(voter) if voter.has_admits())
    }

    /// The agents to ask whether the job still has ranks. A learner has none, unless its claim may yet be granted.
    pub fn witnesses(&self, now: Time, patience: Duration) -> Witnesses {
        let hosts = match (&self.role, self.host) {
            (Role::Voter(voter), _) => Vec::from_iter(voter.neighbours.all()),
            (Role::Learner(learner), Some(host)) if learner.sponsor().is_some() => {
                let all = self.voters.hosts();
                let others = (1..all).map(|step| (host + step) % all);
                others.filter(|&it| self.voters.all.contains(it)).take(SPONSORS).collect()
            }
            (Role::Learner(_), _) => Vec::new(),
        };
        let works = |&rank: &Rank| self.view().has(rank) && !self.departures.ranks().contains(rank);
        // Only an agent whose ranks may be restarted has a reason to outwait a silent host.
        let is_needed = self.host.is_some_and(|me| !self.has_departed(me));
        let working =
            hosts.iter().filter(|&&it| is_needed && self.voters.ranks(it).iter().any(works));
        let working = working.filter_map(|&host| Some(self.view().agent(host)?.id));
        // A refusal may come from a firewall, which gets `patience` to go away.
        let may_be_alive =
            |&agent: &AgentId| self.refusals.dead_since(agent).is_none_or(|at| now - at < patience);
        let working = working.filter(may_be_alive).collect();
        let agents = hosts.into_iter().filter_map(|host| self.view().agent(host).cloned());
        let (dead, living): (Vec<_>, _) = agents.partition(|it| self.refusals.is_dead(it.id));
        let votes = matches!(self.role, Role::Voter(_));
        Witnesses { living, dead: dead.len(), working, votes, unknown: false }
    }

    /// Something waits for these hosts, so the dead must be left out if one of them is among these.
    pub fn hosts_needed(&mut self, hosts: &Bits) {
        if !self.misses_dead && !self.dead_hosts().and(hosts).is_empty() {
            tracing::debug!("something waits for a dead host");
            (self.misses_dead, self.dirty) = (true, true);
        }
    }

    /// Whether all of a host's ranks have left for good.
    fn has_departed(&self, host: Host) -> bool {
        self.voters.ranks(host).iter().all(|&rank| self.departures.ranks().contains(rank))
    }

    fn neighbours(&self) -> impl Iterator<Item = &PeerAddress> {
        let voter = if let Role::Voter(voter) = &self.role { Some(voter) } else { None };
        let hosts = voter.into_iter().flat_map(|voter| voter.neighbours.all());
        hosts
            .filter_map(|host| self.view().agent(host))
            .filter(|addr| !self.refusals.is_dead(addr.id))
    }

    /// Whether this agent has never been let in, and nobody answers it any more.
    pub fn is_abandoned(&self, now: Time) -> bool {
        !self.admitted && self.contact_at + SILENCE <= now
    }

    /// How the job has ended, if it has, and this agent has long waited to be let in. Its ranks would hear of that as they
    /// enter, but without a quorum they never will.
    pub fn end_for_outsiders(&self, now: Time) -> Option<Fault> {
        let view =
            Some(self.view()).filter(|_| !self.admitted && self.found_at + SILENCE <= now)?;
        let finished = self
            .has_finished()
            .then_some(Fault::Finished { committed: view.commits().max(self.heard_commits) });
        finished.or_else(|| view.replicas.as_ref()?.fault(view.commits()))
    }

    /// Whether to probe the seeds. A dead host may stay in the view until its replacement is found.
    /// And an agent that reaches too few of its view may have missed the views in which they were all replaced.
    pub fn searches(&self) -> bool {
        match &self.role {
            Role::Voter(voter) => {
                self.searches
                    || voter.is_cut_off()
                    || self.searches_for_dead && !self.refusals.is_empty()
            }
            Role::Learner(learner) => learner.is_ignored(),
        }
    }

    /// The next address to probe at which a host that is absent or dead last listened. Seeds name one NIC of a host. If
    /// that has failed, the host's next agent can neither reach a seed nor be found at one.
    pub fn next_former_address(&mut self) -> Option<SocketAddr> {
        let dead = self.dead_hosts();
        let dead = dead.iter().filter_map(|host| self.view().agent(host));
        let agents = self.former.values().chain(dead).filter(|addr| addr.rails.len() > 1);
        let addresses = Vec::from_iter(agents.flat_map(|addr| addr.rails.iter().copied()));
        self.former_probes = (self.former_probes + 1).checked_rem(addresses.len())?;
        Some(addresses[self.former_probes])
    }

    /// Stops this run, here and on all hosts that this one can reach.
    pub fn handle_outranked(&mut self, out: &mut Actions) {
        if !std::mem::replace(&mut self.is_outranked, true) {
            tracing::debug!("leaves a run that a later one outranks");
            self.peers().for_each(|addr| out.send(addr, Body::Outranked));
        }
    }

    pub fn ranks_changed(&mut self) {
        self.dirty = true;
    }

    pub fn handle_heard(&mut self, now: Time, agent: AgentId) {
        if self.refusals.handle_heard(agent) {
            tracing::debug!("an agent that refused a connection is heard again");
            (self.misses_dead, self.dirty) = (false, true);
            self.departures.announce_again();
        }
        match &mut self.role {
            Role::Voter(voter) => voter.handle_heard(now, agent),
            Role::Learner(learner) => learner.handle_heard(now, agent),
        }
    }

    pub fn handle_refused(&mut self, now: Time, agent: AgentId, local: &Local) {
        let Some(host) = self.view().host_of(agent) else { return };
        // An eviction can be undone, unless the job then lacks ranks that nobody replaces. So in that case a firewall gets
        // `patience` to go away, like any other fault of the network.
        let is_final =
            !local.expects_replacements && !self.has_departed(host) && !self.could_lose(host);
        let grace = if is_final { local.settings.patience } else { Duration::ZERO };
        self.suspect_death(now, host, agent, grace);
    }

    /// All of a dead host's neighbours find that out at once. In a large job, only the nearest look for its replacement.
    fn suspect_death(&mut self, now: Time, host: Host, agent: AgentId, grace: Duration) {
        self.searches_for_dead &= !self.refusals.is_empty();
        self.dirty |= self.refusals.handle_refused(now, agent, grace);
        let me = self.host.unwrap_or(host);
        let between = (host.min(me) + 1..host.max(me)).filter_map(|it| self.view().agent(it));
        let is_near =
            between.filter(|it| !self.refusals.has_refused(it.id)).nth(SEARCHERS).is_none();
        self.searches_for_dead |= is_near || self.voters.hosts() <= ALL_SEARCH_UP_TO;
    }

    /// Whether steps and view changes could go on without this host, and those that are taken for dead already.
    fn could_lose(&self, host: Host) -> bool {
        let mut dead = self.dead_hosts();
        dead.insert(host);
        self.voters.can_afford(&self.voters.missing_without(&dead))
            && self.voters.is_quorum(&self.voters.all.minus(&dead))
    }

    /// Whether the view runs iterations, and every rank that takes part in them has left for good.
    pub fn has_finished(&self) -> bool {
        // This is asked at every entry, so it must not look at each rank unless some rank has left.
        let replicas =
            self.view().replicas.as_ref().filter(|_| !self.departures.ranks().is_empty());
        let running = replicas.filter(|it| !it.is_stalled());
        running.is_some_and(|it| it.present_ranks().minus(self.departures.ranks()).is_empty())
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        from: &PeerAddress,
        (tag, body): (RunTag, Body),
        local: &mut Local,
        out: &mut Actions,
    ) {
        self.handle_heard(now, from.id);
        let view = self.view().clone();
        let ahead = i64::from(tag.epoch) - i64::from(view.epoch);
        if self.is_said_to_be_stalled && view.host_of(from.id).is_some() {
            self.is_said_to_be_stalled = false;
            self.watch.handle_invitation(now);
        }
        // Learners that hear only each other have no sign that the job still runs.
        if self.admitted || ahead > 0 || view.host_of(from.id).is_some() {
            (self.contact, self.contact_at) = (Some(from.clone()), now);
        }
        match body {
            Body::Chosen(change) if ahead == 1 && change.fits(&self.voters) => {
                self.install(now, change.apply(&view), Some(change), local, out);
            }
            Body::View(new) if new.epoch > view.epoch => {
                let same_job = new.run == view.run && new.layout == view.layout;
                if same_job && new.origin == view.origin && new.suits(&local.settings) {
                    self.install(now, new, None, local, out);
                }
            }
            Body::Departed(counts, commits) => {
                self.heard_commits = self.heard_commits.max(commits.min(MAX_STEPS));
                if counts.fits(local.settings.world_size) {
                    self.departures.merge(&counts);
                }
            }
            Body::Closed(rank, incarnation) if rank < local.settings.world_size => {
                self.closed.insert(rank, incarnation);
            }
            _ if ahead > 0 && self.fetch_at <= now => {
                self.fetch_at = now + FETCH_GAP;
                out.send(from, Body::Fetch);
            }
            _ if ahead > 0 => {}
            Body::Fetch if ahead < 0 => {
                let change = self.change.clone().filter(|_| ahead == -1);
                out.send(from, change.map_or(Body::View(view), Body::Chosen));
            }
            _ if ahead < 0 => out.send(from, Body::Pong),
            Body::Ping => out.send(from, Body::Pong),
            Body::Claim(host, seat) => self.handle_claim(now, from, (host, seat), local, out),
            Body::Taken(head) => self.handle_taken(now, (from, head), local, out),
            Body::Spare(seat, elects) => self.handle_spare(now, from, (seat, elects), local, out),
            Body::SpareSeen(seat, tells_row) => {
                self.handle_spare_seen(now, (seat, tells_row), local, out)
            }
            Body::Vacant(places, head) => self.handle_vacancies(from, (&places, head), local),
            body => {
                self.voter().into_iter().for_each(|voter| voter.handle_message(now, from.id, &body))
            }
        }
    }

    pub fn poll(&mut self, now: Time, waiting: Waiting, local: &mut Local, out: &mut Actions) {
        if std::mem::take(&mut self.dirty) {
            self.refuse_misplaced(now, local, out);
            self.request(now, local);
            self.announce_closed(local, out);
            // If a view can follow, that view says who is really dead.
            if local.loses_for_good() && !self.silent(now).1 {
                let dead = self.dead_hosts();
                let others = dead.iter().filter(|&host| Some(host) != self.host);
                let ranks = others.flat_map(|host| self.voters.ranks(host));
                self.departures.set(ranks.copied(), true);
            }
        }
        // This runs at every turn, so it must not look at each rank unless some rank has left.
        if !self.departures.ranks().is_empty() && !self.is_displaced(local) {
            self.departures.set(local.ranks.incarnations.keys().copied(), false);
        }
        if self.departures.take_news() {
            let commits = local.known.state.map_or(0, |state| state.count);
            (self.departed_at, self.heard_commits) =
                (Some(commits), self.heard_commits.max(commits));
        }
        let flood_delay = self.voter().map(|voter| voter.flood_delay(out)).unwrap_or_default();
        if let Some(counts) = self.departures.poll(now, flood_delay) {
            let peers = self.neighbours().chain(self.watch.guests());
            peers.for_each(|addr| {
                out.send(addr, Body::Departed(counts.clone(), self.heard_commits))
            });
        }
        let view = self.view().clone();
        match &mut self.role {
            Role::Voter(voter) => {
                // At the end of a job, agents go without a word.
                voter.detector.set_has_ranks(!local.linger.is_empty());
                if let Some(change) = voter.poll(now, waiting, out) {
                    self.install(now, change.apply(&view), Some(change), local, out);
                }
            }
            Role::Learner(learner) if wants_a_place(local) => {
                learner.poll(now, &view, self.host, local, out);
            }
            Role::Learner(_) => {}
        }
    }

    pub fn poll_timeout(&self, local: &Local) -> Option<Time> {
        let role = match &self.role {
            Role::Voter(voter) => Some(voter.poll_timeout()),
            Role::Learner(learner) => wants_a_place(local).then(|| learner.poll_timeout()),
        };
        role.into_iter().chain(self.departures.poll_timeout()).min()
    }

    /// The hosts that are dead or seem silent, and whether the rest are a quorum.
    pub fn silent(&self, now: Time) -> (Vec<Host>, bool) {
        let unheard = match &self.role {
            Role::Voter(voter) => voter.unheard(now),
            Role::Learner(_) => self.dead_hosts(),
        };
        let rest = self.voters.all.minus(&unheard);
        (unheard.iter().collect(), self.electorate().is_quorum(&rest))
    }

    /// Whether a view could follow, if replacements came. They can make up the ranks of a quorum, but not its votes.
    pub fn has_majority(&self, now: Time) -> bool {
        let unheard = self.silent(now).0.into_iter().collect();
        self.electorate().is_majority(&self.voters.all.minus(&unheard))
    }

    /// Whether the silent hosts may be only paused or cut off, and would then be no majority without those on this side.
    pub fn needs_its_vote(&self, now: Time) -> bool {
        let dead = self.dead_hosts();
        let silent = Bits::from_iter(self.silent(now).0).minus(&dead);
        self.own_place().is_some_and(|me| !self.has_departed(me))
            && self.voters.is_majority(&self.voters.all.minus(&dead))
            && !self.voters.is_majority(&silent)
    }

    pub fn quorum_lost_with(&self, now: Time) -> Option<Bits> {
        let gone: Bits =
            self.silent(now).0.into_iter().filter(|&it| self.has_departed(it)).collect();
        // A host that is far behind may hear that others have finished before their last acks of its own step arrive.
        let is_behind = matches!(&self.role, Role::Voter(it) if it.detector.hears_any(now, &gone));
        (!is_behind && !self.voters.is_quorum(&self.voters.all.minus(&gone))).then_some(gone)
    }

    /// Whether a member on another host is known to have closed.
    pub fn has_closed(&self, rank: Rank) -> bool {
        self.closed.get(&rank).is_some_and(|&it| self.view().members[rank as usize] == Some(it))
    }

    fn announce_closed(&self, local: &Local, out: &mut Actions) {
        let (view, Some(size)) = (self.view(), local.settings.replica_size) else { return };
        for &rank in &local.ranks.closing {
            let Some(&incarnation) = local.ranks.incarnations.get(&rank) else { continue };
            let shard = (rank % size..self.voters.world_size()).step_by(size as usize);
            let hosts = shard.filter(|&it| !view.has(it)).map(|it| view.layout.home(it));
            let hosts = hosts.filter(|&it| Some(it) != self.host);
            out.send_to(view, hosts, Body::Closed(rank, incarnation));
        }
    }

    /// Whether another seat has this agent's place. The ranks that linger here then replace none that have left there.
    fn is_displaced(&self, local: &Local) -> bool {
        let seats = &self.view().seating.seats;
        self.host.zip(local.seat()).is_some_and(|(host, seat)| seats[host as usize] != seat)
    }

    /// The voters, with those that this agent knows to be buried.
    fn electorate(&self) -> &Voters {
        if let Role::Voter(voter) = &self.role { voter.voters() } else { &self.voters }
    }

    /// The agent that has this place has died before a witness.
    fn bury(&mut self, now: Time, host: Host, agent: AgentId) {
        self.suspect_death(now, host, agent, Duration::ZERO);
        self.voter().into_iter().for_each(|voter| voter.bury(now, host));
    }

    fn dead_hosts(&self) -> Bits {
        self.refusals.dead_hosts(self.view())
    }

    fn request(&mut self, now: Time, local: &Local) {
        let Some(host) = self.host else { return };
        let mut requests = local.ranks.requests(&self.voters, host);
        // Once any rank has left for good, a dead host is left out only when it is needed, or along with another change.
        // Most hosts may be about to go, and a change that loses its quorum stops even the groups that need none of them.
        // Which hosts have finished is no guide: a launcher may kill an agent before it has said so.
        let dead = self.dead_hosts();
        let is_ending = !self.departures.ranks().is_empty();
        let had_member =
            dead.iter().flat_map(|it| self.voters.ranks(it)).any(|&it| self.view().has(it));
        let is_wanted =
            self.misses_dead || requests != ChangeRequests::default() || had_member && !is_ending;
        // At the end of a job agents go one by one, and nobody needs a view that says so.
        let is_alive = local.linger.job_is_alive(now);
        let mut idle_dead = Bits::default();
        if is_alive && is_wanted || self.voter().is_some_and(|voter| voter.is_changing()) {
            if self.view().replicas.is_none() {
                let finished = dead.iter().filter(|&host| self.has_departed(host));
                requests.closed.extend(finished.flat_map(|host| self.voters.ranks(host)));
            }
            requests.dead = dead;
        } else if !is_alive {
            self.dirty = !dead.is_empty();
        } else if !is_ending {
            idle_dead = dead;
        }
        if let Some(voter) = self.voter() {
            voter.set_idle_dead(idle_dead);
        }
        let idle = requests == ChangeRequests::default();
        if let Some(voter) = self.voter().filter(|voter| !idle || voter.is_changing()) {
            voter.request(now, &requests);
        }
    }

    fn install(
        &mut self,
        now: Time,
        view: Arc<View>,
        change: Option<Arc<Change>>,
        local: &mut Local,
        out: &mut Actions,
    ) {
        let before: BTreeSet<_> = self.neighbours().cloned().collect();
        let old = self.view().clone();
        // A forged view may have used up all epochs, and then the next is equal.
        assert!(view.run == old.run && view.epoch >= old.epoch, "views only follow each other");
        let agents = (0..).zip(&old.agents).filter_map(|(host, it)| Some((host, it.as_ref()?)));
        let gone = agents.filter(|&(host, _)| view.agent(host).is_none());
        self.former.extend(gone.map(|(host, addr)| (host, addr.clone())));
        self.former.retain(|&host, _| view.agent(host).is_none());
        self.departures.announce_again();
        if local.loses_for_good() {
            let dead = self.dead_hosts();
            let left = dead.iter().filter(|&host| view.agent(host).is_none());
            self.departures.set(left.flat_map(|host| self.voters.ranks(host)).copied(), true);
        }
        self.refusals.handle_view(&view);
        self.misses_dead = false;
        self.voters = Arc::new(Voters::new(view, local.settings.max_missing));
        (self.change, self.fetch_at, self.has_new_view) = (change, now, true);
        self.bring_seats_back(Some(&old), local);
        self.choose_role(now, local, out);
        // Those who came or went had no vote, and must be told.
        let after: BTreeSet<_> = self.neighbours().cloned().collect();
        for addr in before.symmetric_difference(&after) {
            if old.host_of(addr.id) != self.view().host_of(addr.id) {
                out.send(addr, Body::Pong);
            }
        }
    }

    /// A seat that has a new agent in the view is not dead any more. New neighbours are told of those that are.
    fn bring_seats_back(&self, old: Option<&View>, local: &mut Local) {
        let view = self.view();
        local.has_news_of_deaths = !local.deaths.is_empty();
        for (host, &seat) in (0..).zip(&view.seating.seats) {
            if let Some(agent) =
                view.agent(host).filter(|&it| old.and_then(|old| old.agent(host)) != Some(it))
            {
                local.deaths.handle_alive(seat, agent.id);
            }
        }
    }

    fn choose_role(&mut self, now: Time, local: &mut Local, out: &mut Actions) {
        let (view, patience) = (self.view().clone(), local.settings.patience);
        (out.tag.run, out.tag.generation, out.tag.epoch) =
            (view.run, view.origin.generation, view.epoch);
        self.dirty = true;
        if let Some(post) = &local.post {
            self.host = view.host_of(local.me.id).or_else(|| post.place_outside(&view));
            local.assign(now, Assignment::new(self.host, view.seating.clone()), out);
        }
        local.ranks.installed(&view);
        if let Some(host) = view.host_of(local.me.id) {
            (self.host, self.admitted) = (Some(host), true);
            local.remembers |= view.knows_commits();
            let voter = Voter::new(now, self.voters.clone(), host, &local.settings);
            self.role = Role::Voter(Box::new(voter));
        } else {
            self.role = Role::Learner(Learner::new(now, patience));
        }
        let Voters { all, .. } = &*self.voters;
        self.searches = all.len() < self.voters.hosts()
            && all.iter().take(SEARCHERS).any(|host| Some(host) == self.host);
        self.refuse_misplaced(now, local, out);
        // Any other agent may have met the remains of an earlier job.
        if self.admitted || local.post.is_some() {
            local.known = local.known.newer(view.head());
            local.follow(&view);
        }
        if let Some(post) = local.post.as_mut().filter(|_| self.votes() && view.knows_commits()) {
            post.seated_at.get_or_insert(view.commits());
        }
        if self.admitted {
            out.push(Action::Install(view));
        }
    }
}

/// Whether a learner asks for a place, or which are vacant.
fn wants_a_place(local: &Local) -> bool {
    let is_launched = local.post.as_ref().is_some_and(|it| it.verdict.is_none() && !it.is_done());
    is_launched || !local.ranks.incarnations.is_empty()
}
