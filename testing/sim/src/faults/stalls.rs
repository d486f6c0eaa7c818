//! Checks that a job goes on without its stragglers when it may, and doesn't merely outwait them.
//!
//! The rule is about standstills. If no rank has called or been answered for longer than `patience` allows, and no view
//! or fault has come or gone, then the job must have a reason to wait.

use std::collections::BTreeSet;
use std::time::Duration;

use driftsum_protocol::view::View;
use driftsum_protocol::{Host, Rank, Time};
use driftsum_simnet::Impairment;

use super::causes::Causes;
use super::log::FaultLog;
use super::views::Views;
use super::{Rule, Verdict};
use crate::memory::StepName;
use crate::memory::symbolic::Symbolic;
use crate::world::{InjectedFault, Place, World, host_at};

/// The time for noticing a wait and for a view change, in which a proposer may be passed over.
const VIEW_CHANGE: Duration = Duration::from_secs(1);

/// After packets were lost, a lane may take this long to break and be dialled again.
const RECONNECT: Duration = Duration::from_secs(2);

/// The longest that a host takes to give up on a dead path and use a relay, once outages have made it wary.
const DETOUR: Duration = Duration::from_secs(3);

/// An agent takes in the successor of a rank that has closed only after this long, in case it belongs to the next job.
const BETWEEN_JOBS: Duration = Duration::from_secs(2);

/// What the rule needs to know of a run.
pub struct Standstill<'a> {
    pub world: &'a World<Symbolic>,
    pub log: &'a FaultLog,
    pub causes: &'a Causes,
    pub views: &'a Views,
    /// The ranks that hold the latest state. In a plain job, all do.
    pub holders: BTreeSet<Rank>,
    /// Whether state is on the move, for which a rank gets several times `patience`.
    pub is_healing: bool,
}

/// When a standstill that began at `since` has lasted too long.
pub fn deadline(world: &World<Symbolic>, log: &FaultLog, since: Time) -> Time {
    let is_lossy = |it: &Impairment| matches!(it, Impairment::Cut { .. } | Impairment::Loss { .. });
    let past = log.impairments().filter(|&(fault, end)| is_lossy(fault) && end < Time::MAX);
    let reconnected = past.map(|(_, end)| end + RECONNECT);
    // Liveness rounds take longer than their share of `patience` if round trips are long.
    let patience = world.cluster.settings.patience.mul_f64(1.25);
    reconnected.fold(since.max(world.last_install()), Time::max) + patience + VIEW_CHANGE
}

impl Standstill<'_> {
    /// To be called once the [`deadline`] has passed, by `overdue`.
    pub fn check(&self, overdue: Duration) -> Verdict {
        match self.world.view().and_then(|view| self.needless_wait(view, overdue)) {
            Some(what) => Err(Rule::Progress.broken(format!("the job stands still, {what}"))),
            None => Ok(()),
        }
    }

    /// What the job waits for, if it need not.
    fn needless_wait(&self, view: &View, overdue: Duration) -> Option<String> {
        let world = self.world;
        let quorum = self.quorum(view).filter(|_| !self.has_slow_link())?;
        // If only hosts that are now away have installed the view, the rest need a quorum of the one before to learn it.
        let hosts = Vec::from_iter(quorum.iter().filter_map(|&it| view.agent(it)).map(host_at));
        let knows_it = |&host: &Host| {
            world.view_of(host).is_some_and(|it| (it.run, it.epoch) == (view.run, view.epoch))
        };
        if !hosts.iter().any(knows_it) {
            self.quorum(self.views.since(view.epoch.saturating_sub(1)).first()?)?;
        }
        if overdue < DETOUR && self.has_dead_path(&hosts) {
            return None;
        }
        let takes_part = |&rank: &Rank| match &view.replicas {
            Some(replicas) => replicas.takes_part(rank),
            None => view.has(rank),
        };
        let member = |rank: Rank| view.members[rank as usize].expect("it takes part");
        let (reachable, lost): (BTreeSet<_>, BTreeSet<_>) =
            (0..view.members.len() as Rank).filter(takes_part).partition(|&rank| {
                world.is_closing(rank)
                    || world.member(view, rank).is_some() && quorum.contains(&world.home(rank))
            });
        let awaited = |rank: Rank| self.causes.awaited(member(rank), view);
        let idle =
            BTreeSet::from_iter(reachable.iter().filter(|&&it| awaited(it).next().is_none()));
        // A stopped rank may only seem to wait: it doesn't read its answer.
        let is_stopped = |rank| {
            world.is_closing(rank)
                || self
                    .log
                    .pauses(rank, world.host_of(rank))
                    .iter()
                    .any(|during| during.end == Time::MAX)
        };
        let waits = |&rank: &Rank| !idle.contains(&rank) && !is_stopped(rank);
        let waiting = BTreeSet::from_iter(reachable.iter().copied().filter(waits));
        if !self.suffice(&waiting) {
            return None;
        }
        // A rank that has left on purpose stays a member until some step needs it.
        let is_missed = |&rank: &Rank| {
            let closes =
                self.log.intervals(|it| matches!(*it, InjectedFault::CloseRank(r) if r == rank));
            let mut steps = waiting.iter().flat_map(|&it| awaited(it));
            // Its successor ends that, but the agent first keeps the new process waiting.
            let has_successor =
                world.process(rank).is_some_and(|it| it.incarnation != member(rank))
                    && quorum.contains(&world.home(rank));
            let wait = if has_successor { BETWEEN_JOBS + VIEW_CHANGE } else { Duration::ZERO };
            closes.iter().all(|during| during.end.saturating_add(wait) <= world.now())
                || steps.any(|step| {
                    world.program.groups[step.group].index_of(rank).is_some()
                        && awaited(rank).all(|called| called != step)
                })
        };
        if waiting == reachable || lost.iter().any(is_missed) {
            return Some(format!("though it could do without the unreachable ranks {lost:?}"));
        }
        let is_held_up = |step: &StepName| {
            let ranks = world.program.groups[step.group].ranks.iter().copied().filter(takes_part);
            let callers = waiting.iter().filter(|&&rank| awaited(rank).any(|it| it == *step));
            2 * callers.count() > ranks.clone().count() && { ranks }.any(|it| idle.contains(&it))
        };
        let mut steps = waiting.iter().flat_map(|&rank| awaited(rank));
        let step = steps.find(is_held_up).filter(|_| !self.is_healing)?;
        Some(format!("though most have called {step}, and it could do without the ranks {idle:?}"))
    }

    /// The voters that reach each other, if they are a majority and house most ranks.
    fn quorum(&self, view: &View) -> Option<Vec<Place>> {
        let connectivity = self.log.connectivity(self.world, view).pop()?;
        let ranks = |&host: &Host| view.layout.hosts()[host as usize].len();
        let is_quorum = |hosts: &&[Host]| {
            2 * hosts.len() > view.agents.iter().flatten().count()
                && 2 * hosts.iter().map(ranks).sum::<usize>() > view.members.len()
        };
        let mut sides = (0..view.agents.len() as Host).map(|host| connectivity.reached_by(host));
        sides.find(is_quorum).map(Vec::from)
    }

    /// A step over such a link may well take longer than `patience`.
    fn has_slow_link(&self) -> bool {
        let mut active = self.log.impairments().filter(|&(_, end)| end == Time::MAX);
        active.any(|(fault, _)| !matches!(fault, Impairment::Cut { .. }))
    }

    fn has_dead_path(&self, among: &[Host]) -> bool {
        let any = |hosts: &[Host]| hosts.iter().any(|host| among.contains(host));
        let mut active = self.log.impairments().filter(|&(_, end)| end == Time::MAX);
        active.any(|(it, _)| matches!(it, Impairment::Cut { from, to, .. } if any(from) && any(to)))
    }

    /// Whether the job may go on with only these ranks.
    fn suffice(&self, ranks: &BTreeSet<Rank>) -> bool {
        let settings = &self.world.cluster.settings;
        let size = settings.replica_size.unwrap_or(1);
        let is_whole =
            |&&rank: &&Rank| (0..size).all(|it| ranks.contains(&(rank / size * size + it)));
        let present = Vec::from_iter(ranks.iter().filter(is_whole));
        let is_held =
            |shard| present.iter().any(|&it| it % size == shard && self.holders.contains(it));
        settings.world_size - present.len() as u32 <= settings.max_missing && (0..size).all(is_held)
    }
}
