//! What an operator does once the faults have stopped, which is as little as the rules allow. A host stays dead if the job
//! must get over that by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use driftsum_protocol::view::View;
use driftsum_protocol::{Host, Rank};

use super::{Phase, Runner};
use crate::faults::endings;
use crate::memory::symbolic::Symbolic;
use crate::rank::Process;
use crate::trace::mark;
use crate::world::{InjectedFault, Launchers, Site};

/// A job is left to give up by itself only if that takes no longer than this.
const LONGEST_GIVING_UP: Duration = Duration::from_secs(20);

/// An operator first sees whether the hosts find each other again. Evicting a live one would be a lie.
const OPERATORS_WAIT: Duration = Duration::from_secs(8);

impl Runner {
    /// Ends every fault, except for crashes and hangs that the job should survive.
    pub(super) fn stop_faults(&mut self) {
        tracing::info!("the faults stop");
        self.end_all_notices();
        self.phase = Phase::Recovery { since: self.world.now(), round: self.round + 1 };
        self.may_evict = self.world.cluster.launchers.is_some() && self.rng.chance(60);
        for (id, fault) in self.active.clone() {
            use InjectedFault::*;
            let may_last = match fault {
                KillHost { .. } | Drain(_) | HangRank(_) => true,
                KillRank(_) | CloseRank(_) => self.world.cluster.launchers.is_none(),
                _ => false,
            };
            if !may_last || self.schedule[id].length.is_some() {
                self.end(id);
            }
        }
        self.repair();
    }

    /// Does whatever the job can't go on without.
    pub(super) fn repair(&mut self) {
        let needs_the_dead = match self.world.cluster.launchers.clone() {
            Some(launchers) => self.tend_launchers(&launchers),
            None => {
                self.evict_the_moved();
                self.main_group == 0 && !self.can_do_without_the_dead()
            }
        };
        for (id, fault) in self.active.clone() {
            let ends = match fault {
                InjectedFault::HangRank(rank) => !self.must_be_killed(rank),
                _ => needs_the_dead,
            };
            if ends {
                self.end(id);
            }
        }
    }

    /// A place's ranks that start at another address prove nothing of its last agent, so the operator must vouch for that.
    fn evict_the_moved(&mut self) {
        if self.world.now() < self.last_fault_change + OPERATORS_WAIT {
            return;
        }
        let has_moved = |&host: &Host| {
            let moves = |it: &InjectedFault| matches!(*it, InjectedFault::KillHost { host: at, moves: true, .. } | InjectedFault::Stray(at) if at == host);
            !self.log.intervals(moves).is_empty()
        };
        let hosts = 0..self.world.cluster.host_count();
        let stalls = hosts.filter_map(|at| Some((at, self.world.stall(at)?)));
        let absent = stalls.flat_map(|(at, stall)| {
            stall.absent.into_iter().filter(has_moved).map(move |it| (at, it))
        });
        for (at, host) in Vec::from_iter(absent) {
            mark("an operator evicts a host that has moved".into());
            self.world.evict(at, host);
        }
    }

    /// Starts the launchers that have given up, and evicts dead hosts if need be. Says whether those must boot instead.
    fn tend_launchers(&mut self, launchers: &Launchers) -> bool {
        for host in self.jobless.clone() {
            if self.world.orders(host).is_none() {
                self.jobless.remove(&host);
                self.world.start_launcher(host);
            }
        }
        let dead = self.dead_hosts();
        if !self.has_spares_for_the_dead() {
            return !self.can_do_without_the_dead();
        } else if dead.is_empty() || self.goes_on_by_itself(launchers, dead.len() as u32) {
            return false;
        } else if self.may_evict {
            mark("an operator evicts dead hosts".into());
            let living = Vec::from_iter(
                (0..self.world.cluster.host_count()).filter(|it| !dead.contains(it)),
            );
            let at = self.rng.pick(&living);
            dead.into_iter().for_each(|host| self.world.evict(at, host));
        }
        !self.may_evict
    }

    /// Whether a job with enough hosts for every place must go on, though this many others never answer again.
    fn goes_on_by_itself(&mut self, launchers: &Launchers, absent: u32) -> bool {
        let cluster = &self.world.cluster;
        let to_commit = cluster.hosts_to_commit();
        if absent >= to_commit.min(cluster.hosts_to_change_a_view()) {
            return self.world.view().is_some() && self.can_do_without_the_dead();
        }
        // A host also forgets if it loses both its agent and a rank.
        let has_lost_a_rank = |host: Host| {
            let is_its = |it: &InjectedFault| matches!(*it, InjectedFault::KillRank(rank) | InjectedFault::CloseRank(rank) if self.world.hosts_of(rank).any(|it| it == host));
            !self.log.intervals(is_its).is_empty()
        };
        let has_booted = |fault: &InjectedFault| match *fault {
            InjectedFault::KillHost { .. } | InjectedFault::Drain(_) => true,
            InjectedFault::KillAgent(host) => has_lost_a_rank(host),
            _ => false,
        };
        let is_sure = self.history.newest_lives(&self.world)
            && (self.log.intervals(has_booted).len() as u32) < to_commit;
        // A plain job that replaces its ranks one by one waits for a silent host which could give it a quorum again.
        let is_plain = self.world.program.training.is_none();
        if is_sure || is_plain && (!launchers.restarts_ranks || endings::has_quorum(&self.world)) {
            mark("the job must get over its dead hosts by itself".into());
            return true;
        }
        self.waits_to_give_up = launchers.restarts_job
            && launchers.give_up_after <= LONGEST_GIVING_UP.min(cluster.timeout / 2);
        self.waits_to_give_up
    }

    /// The time that launchers add to a recovery.
    pub(super) fn launchers_delay(&self) -> Duration {
        let Some(launchers) = &self.world.cluster.launchers else { return Duration::ZERO };
        let giving_up =
            if self.waits_to_give_up { launchers.give_up_after } else { Duration::ZERO };
        2 * launchers.host_timeout + giving_up
    }

    /// Whether the job can know both that a stuck rank hangs, and that it can do without that rank's state.
    fn must_be_killed(&self, rank: Rank) -> bool {
        let world = &self.world;
        let (Some(view), Some(record)) = (world.view(), self.history.current(world)) else {
            return false;
        };
        // A process that has yet to be a member may be loading its data, and ranks that are late together may be computing.
        let has_begun = record.views.since(0).iter().any(|view| world.member(view, rank).is_some());
        let is_alone =
            (0..world.cluster.settings.world_size).all(|it| it == rank || !world.hangs(it));
        // Only a rank that waits for it, or goes on without it, is known not to hang too.
        let size = world.cluster.settings.replica_size.unwrap_or(1);
        let stands_in = |((_, other), process): (Site, &Process<Symbolic>)| {
            let holds = view.replicas.is_none()
                || self.holds_state(other) && self.history.is_newest(world, other, process.copy());
            other != rank
                && other % size == rank % size
                && holds
                && (!view.has(rank) || !process.is_held_up_apart_from(rank, &world.program))
        };
        let is_stalled = (0..world.cluster.host_count()).any(|host| world.stall(host).is_some());
        has_begun && is_alone && !is_stalled && world.processes().any(stands_in)
    }

    fn dead_hosts(&self) -> BTreeSet<Host> {
        let hosts = self.active.values().filter_map(|fault| match *fault {
            InjectedFault::KillHost { host, .. } | InjectedFault::Drain(host) => Some(host),
            _ => None,
        });
        hosts.collect()
    }

    /// Whether each place whose host is dead can have a living one with enough slots.
    pub(super) fn has_spares_for_the_dead(&self) -> bool {
        let (cluster, dead, holders) =
            (&self.world.cluster, self.dead_hosts(), self.world.holders());
        let vacant = (0..).zip(holders).filter(|(_, host)| dead.contains(host));
        // A host that has lost its place keeps its ranks until it sees a later commit, and the job may be too short for one.
        let keeps_state = |host| {
            self.world.processes().any(|(site, it)| site.0 == host && it.copy().name.is_some())
        };
        let free = (0..cluster.host_count())
            .filter(|it| !dead.contains(it) && !holders.contains(it) && !keeps_state(*it));
        let mut needs = Vec::from_iter(vacant.map(|(place, _)| cluster.slots(place)));
        let mut offers = Vec::from_iter(free.map(|host| cluster.slots(host)));
        [&mut needs, &mut offers].into_iter().for_each(|it| it.sort_unstable_by(|a, b| b.cmp(a)));
        cluster.launchers.is_some()
            && needs.len() <= offers.len()
            && needs.iter().zip(offers).all(|(&need, offer)| need <= offer)
    }

    pub(super) fn dead(&self) -> BTreeSet<Rank> {
        let hosts = self.dead_hosts();
        let is_dead = |&rank: &Rank| {
            let kills = |fault: &InjectedFault| matches!(*fault, InjectedFault::KillRank(it) | InjectedFault::CloseRank(it) if it == rank);
            hosts.contains(&self.world.host_of(rank)) || self.active.values().any(kills)
        };
        (0..self.world.cluster.settings.world_size).filter(is_dead).collect()
    }

    /// The dead, and the other ranks of their replicas.
    pub(super) fn out_for_good(&self) -> BTreeSet<Rank> {
        let size = self.world.cluster.settings.replica_size.unwrap_or(1);
        let replicas = self.dead().into_iter().map(|rank| rank / size);
        replicas.flat_map(|replica| replica * size..(replica + 1) * size).collect()
    }

    /// Whether the present run can go on, with no formation.
    fn can_do_without_the_dead(&self) -> bool {
        let (cluster, dead, out) = (&self.world.cluster, self.dead(), self.out_for_good());
        let is_gone = |ranks: &&Vec<Rank>| ranks.iter().all(|rank| dead.contains(rank));
        let size = cluster.settings.replica_size.unwrap_or(1);
        let ranks_on_dead_hosts: usize = cluster.hosts.iter().filter(is_gone).map(Vec::len).sum();
        // The job waits for a silent host that may have the last copy of a shard, or for the rest of its replica.
        let has_donor = |shard: Rank| {
            let mut holders = (shard..cluster.settings.world_size).step_by(size as usize);
            holders.any(|rank| !out.contains(&rank) && self.holds_state(rank))
        };
        // A run that has lost every rank is over, and the next needs all hosts in order to start.
        (0..cluster.host_count()).any(|host| self.world.view_of(host).is_some())
            && (self.cannot_form_again() || endings::has_quorum(&self.world))
            && !self.are_agents_in_doubt()
            && !self.world.awaits_a_whole_restart()
            && out.len() <= cluster.settings.max_missing as usize
            && 2 * ranks_on_dead_hosts < cluster.settings.world_size as usize
            && (cluster.launchers.is_some() || !is_gone(&&cluster.hosts[cluster.seeds[0] as usize]))
            && (0..size).all(has_donor)
    }

    /// A plain job's ranks hold nothing that a new run could begin from, so only launchers can start it again.
    pub(super) fn cannot_form_again(&self) -> bool {
        self.world.program.training.is_none() && self.world.cluster.launchers.is_none()
    }

    /// Whether a plain job that nobody may start again has lost too many agents. Launchers let it go on with half.
    pub(super) fn has_lost_its_quorum_for_good(&self) -> bool {
        self.world.program.training.is_none()
            && match &self.world.cluster.launchers {
                None => !endings::has_quorum(&self.world),
                Some(it) => {
                    it.restarts_ranks && !it.restarts_job && endings::has_lost_most(&self.world)
                }
            }
    }

    /// Whether a rank's process would be a current member if the view changed now. In a plain job all are.
    pub(super) fn holds_state(&self, rank: Rank) -> bool {
        let Some((view, record)) = self.world.view().zip(self.history.current(&self.world)) else {
            return true;
        };
        let Some(replicas) = &view.replicas else { return true };
        let holds = match record.iterations.commits() > view.commits() {
            true => replicas.is_present(rank),
            false => {
                replicas.is_current(rank) && (replicas.is_present(rank) || replicas.is_stalled())
            }
        };
        holds && self.world.member(view, rank).is_some()
    }

    /// Whether the run has lost every rank, and one of its voters can't know that: in its view, a host has a member whose
    /// machine has lost power or moved before it refused any dial of the voter's. To the voter, that host may be paused.
    /// An agent with a launcher never ends for lack of ranks, and so has no such doubt.
    pub(super) fn are_agents_in_doubt(&self) -> bool {
        let world = &self.world;
        let hosts = || 0..world.cluster.hosts.len() as Host;
        let ranks = |host: Host| world.cluster.hosts[host as usize].iter().copied();
        let voters = Vec::from_iter(hosts().filter_map(|host| {
            let view = world.view_of(host).filter(|_| world.cluster.launchers.is_none())?;
            view.host_of(world.agent(host)?).map(|_| (host, view))
        }));
        let may_have_a_rank = |voter: Host, view: &View, host| {
            let is_silent = |it| !world.has_machine_at(it) && !world.has_found_dead(voter, it);
            ranks(host).any(|rank| view.has(rank)) && view.agent(host).is_some_and(is_silent)
        };
        !voters.iter().any(|&(host, _)| ranks(host).any(|rank| world.is_taken(rank)))
            && voters.iter().any(|&(it, view)| hosts().any(|host| may_have_a_rank(it, view, host)))
    }
}
