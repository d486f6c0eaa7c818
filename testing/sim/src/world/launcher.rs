//! A stand-in for `driftsum run --restart`: it starts its host's agent, tells it of every exit, and obeys its orders.
//!
//! Like the real one it decides nothing about other hosts, and it forgets everything when its host boots.

use std::collections::BTreeMap;
use std::time::Duration;

use driftsum_protocol::{
    AgentId, Assignment, Fate, Host, Launch, Leave, Orders, Rank, Ranks, Record, Verdict,
};

use super::agent::AgentEvent;
use super::{Event, Observation, Site, World};
use crate::memory::Simulated;
use crate::trace::{self, Actor};

/// The longest that a launcher takes to start an agent in the place of one that has died.
const AGENT_RESTART: Duration = Duration::from_millis(100);

/// So long after its SIGTERM, a scheduler kills the ranks.
pub const GRACE_PERIOD: Duration = Duration::from_secs(12);

/// How a host is asked to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// By SIGTERM, of which its ranks die.
    Signal,
    /// The same, but its ranks handle the signal, and train on for this long.
    Handled(Duration),
    /// By `driftsum drain`.
    Drain,
}

/// The options with which every host's launcher is started.
#[derive(Clone, Debug)]
pub struct Launchers {
    /// How many hosts begin without a place.
    pub spares: u32,
    /// It is also how long a rank may hang.
    pub host_timeout: Duration,
    pub give_up_after: Duration,
    /// `--restart`. Without it, the ranks of a plain job say that they have no replacements.
    pub restarts_ranks: bool,
    /// `--restart-job`.
    pub restarts_job: bool,
}

/// One launcher's process.
#[derive(Default)]
pub struct Launcher {
    /// The latest that it has read.
    pub orders: Orders,
    /// The exits that no agent has answered yet, and whether each was a success.
    exits: BTreeMap<Rank, bool>,
    has_notice: bool,
    /// The events that arrived while its host was paused.
    pub held: Vec<LauncherEvent>,
}

/// An input to a launcher.
pub enum LauncherEvent {
    Orders(Box<Orders>),
    Fate(Rank, Fate),
    /// Time to start an agent, if there is none.
    StartAgent,
    /// Time to look at the ranks that hang, and at whether all have exited.
    Review,
}

/// Why a launcher has killed a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dismissal {
    Hung,
    /// Its host has lost its place, or has been given another.
    Moved,
    /// The job starts again, with new processes.
    WentBack,
}

impl<M: Simulated> World<M> {
    /// What a host's launcher has last been told, while it runs.
    pub fn orders(&self, host: Host) -> Option<&Orders> {
        Some(&self.machines[host as usize].launcher.as_ref()?.orders)
    }

    /// Whether some launcher has been told not to replace a rank that has failed.
    pub fn awaits_a_whole_restart(&self) -> bool {
        let machines = self
            .machines
            .iter()
            .filter(|it| it.launcher.as_ref().is_some_and(|it| it.exits.is_empty()));
        machines.flat_map(|it| it.slots.values()).any(|slot| slot.has_left && !slot.finished)
    }

    /// The highest `DRIFTSUM_RUN` that any launcher has been given.
    pub fn orders_restarts(&self) -> u32 {
        self.machines.iter().map(|it| it.restarts).max().unwrap_or(0)
    }

    /// The `DRIFTSUM_RUN` in the last orders of a host's agent, which its launcher may have yet to read.
    pub fn restarts_ordered_by(&self, host: Host) -> Option<u32> {
        let agent = self.machines[host as usize].agent.as_ref()?;
        Some(agent.orders.assignment.as_ref()?.seating.restarts)
    }

    /// Starts a host's launcher, unless it has one or is down.
    pub fn start_launcher(&mut self, host: Host) {
        let machine = &mut self.machines[host as usize];
        if machine.launcher.is_none() && machine.kills == 0 {
            let mut launcher = Launcher::default();
            launcher.orders.record = Record::new(machine.boots == 0);
            (machine.launcher, machine.place) = (Some(launcher), None);
            machine.boots += 1;
            machine.slots.values_mut().for_each(|slot| slot.has_left = false);
            // The agent of an earlier launcher may still be taking its leave.
            self.stop_agent(host, true);
            self.start_agent(host);
        }
    }

    pub(super) fn ask_to_leave(&mut self, host: Host, how: Departure) {
        let Some(launcher) = &mut self.machines[host as usize].launcher else { return };
        launcher.has_notice |= how != Departure::Drain;
        self.tell_own_agent(
            host,
            if how == Departure::Drain { AgentEvent::Drain } else { AgentEvent::Notice },
        );
    }

    /// A host has a new agent, which must hear that the host is about to leave.
    pub(super) fn repeat_notice(&mut self, host: Host) {
        if self.machines[host as usize].launcher.as_ref().is_some_and(|it| it.has_notice) {
            self.tell_own_agent(host, AgentEvent::Notice);
        }
    }

    /// Whether a host's launcher has been asked to leave, and has not refused.
    pub fn is_leaving(&self, host: Host) -> bool {
        let machine = &self.machines[host as usize];
        let is_drained = machine.agent.as_ref().is_some_and(|it| {
            matches!(it.node.leave_status(), Leave::Pending | Leave::Granted)
                || it.held.iter().any(|it| matches!(it, AgentEvent::Drain))
        });
        machine.launcher.as_ref().is_some_and(|it| it.has_notice || is_drained)
    }

    /// Whether a host's agent has allowed its ranks to end.
    pub fn may_leave(&self, host: Host) -> bool {
        let agent = self.machines[host as usize].agent.as_ref();
        agent.is_some_and(|it| it.orders.leave == Leave::Granted)
    }

    fn tell_own_agent(&mut self, host: Host, event: AgentEvent<M>) {
        if let Some(agent) = self.agent(host) {
            self.events.after(self.cluster.local_delay, Event::Agent(host, agent, Box::new(event)));
        }
    }

    /// Ends a launcher in good order. Its ranks must have gone.
    pub(super) fn stop_launcher(&mut self, host: Host) {
        if let Some(agent) = self.machines[host as usize].launcher.take().and(self.agent(host)) {
            // The agent has read of its ranks' ends by then.
            let event = Event::Agent(host, agent, Box::new(AgentEvent::LauncherLeft));
            self.events.after(2 * self.cluster.local_delay, event);
        }
    }

    /// What a host's launcher tells a new agent.
    pub(super) fn launch_options(&self, host: Host) -> Option<Launch> {
        let (options, machine) = (self.cluster.launchers.as_ref()?, &self.machines[host as usize]);
        let slots = (0..self.cluster.host_count()).map(|it| self.cluster.slots(it)).collect();
        let survivors = machine.slots.iter().filter(|(_, slot)| slot.process.is_some());
        Some(Launch {
            seat: host,
            slots,
            names: (0..self.cluster.host_count().into()).collect(),
            places: self.cluster.hosts.len() as u32,
            host_timeout: options.host_timeout,
            give_up_after: Some(options.give_up_after),
            restarts_job: options.restarts_job,
            record: machine.launcher.as_ref()?.orders.record.clone(),
            survivors: Ranks::from_iter(survivors.map(|(&rank, _)| rank)),
        })
    }

    /// A host has a new agent, which must hear of the exits that the last one left unanswered.
    pub(super) fn repeat_exits(&mut self, host: Host, agent: AgentId) {
        let launcher = self.machines[host as usize].launcher.as_ref();
        for (rank, succeeded) in launcher.map(|it| it.exits.clone()).unwrap_or_default() {
            self.tell_agent_of((host, rank), agent, AgentEvent::Exited(rank, succeeded));
        }
    }

    /// A rank's process has exited, and not by its launcher's hand.
    pub(super) fn witness_exit(&mut self, site @ (host, rank): Site, succeeded: bool) {
        let Some(launcher) = &mut self.machines[host as usize].launcher else { return };
        launcher.exits.insert(rank, succeeded);
        self.slot_mut(site).has_left = true;
        if let Some(agent) = self.agent(host) {
            self.tell_agent_of(site, agent, AgentEvent::Exited(rank, succeeded));
        }
        self.tell_launcher(host, LauncherEvent::Review);
    }

    pub(super) fn replace_agent_soon(&mut self, host: Host) {
        if self.machines[host as usize].launcher.is_some() {
            let delay = self.rng.up_to(AGENT_RESTART);
            self.alarm_launcher(host, delay, LauncherEvent::StartAgent);
        }
    }

    /// Passes a node's orders on, if they have changed.
    pub(super) fn forward_orders(&mut self, host: Host) {
        if self.machines[host as usize].launcher.is_none() {
            return;
        }
        let agent = self.agent_mut(host);
        let orders = agent.node.orders();
        if orders != agent.orders {
            let old = std::mem::replace(&mut agent.orders, orders.clone());
            if orders.leave != old.leave
                && matches!(orders.leave, Leave::Granted | Leave::Refused(_))
            {
                self.observations.push_back(Observation::Leave(host, orders.leave.clone()));
            }
            self.tell_launcher(host, LauncherEvent::Orders(Box::new(orders)));
        }
    }

    pub(super) fn tell_launcher(&mut self, host: Host, event: LauncherEvent) {
        let due = self.now() + self.rng.up_to(self.cluster.local_delay);
        let machine = &mut self.machines[host as usize];
        machine.orders_due = machine.orders_due.max(due);
        self.events.at(machine.orders_due, Event::Launcher(host, machine.boots, event));
    }

    fn alarm_launcher(&mut self, host: Host, delay: Duration, event: LauncherEvent) {
        self.events.after(delay, Event::Launcher(host, self.machines[host as usize].boots, event));
    }

    pub(super) fn deliver_to_launcher(&mut self, host: Host, event: LauncherEvent) {
        trace::enter(self.now(), Actor::Launcher(host));
        let machine = &mut self.machines[host as usize];
        let Some(launcher) = &mut machine.launcher else { return };
        if machine.pauses > 0 {
            return launcher.held.push(event);
        }
        match event {
            LauncherEvent::Orders(orders) => self.obey(host, *orders),
            LauncherEvent::Fate(rank, fate) if launcher.exits.remove(&rank).is_some() => {
                tracing::debug!(rank, "is told: {fate:?}");
                trace::mark(format!("a rank's fate is {fate:?}"));
                if matches!(fate, Fate::Restart | Fate::RestartFreely) {
                    self.slot_mut((host, rank)).has_left = false;
                    self.launch_soon((host, rank));
                }
            }
            LauncherEvent::StartAgent if machine.agent.is_none() => drop(self.start_agent(host)),
            LauncherEvent::Fate(..) | LauncherEvent::StartAgent | LauncherEvent::Review => {}
        }
        self.review(host);
    }

    fn obey(&mut self, host: Host, mut orders: Orders) {
        let launcher = self.machines[host as usize].launcher.as_mut().expect("it runs");
        // A new agent may have no word at first, which takes nothing back.
        orders.assignment = orders.assignment.or(launcher.orders.assignment.clone());
        orders.verdict = launcher.orders.verdict.clone().or(orders.verdict);
        let old = std::mem::replace(&mut launcher.orders, orders.clone());
        if orders.leave == Leave::Granted && old.leave != Leave::Granted {
            self.ask_to_leave(host, Departure::Signal);
            self.tell_own_agent(host, AgentEvent::RanksSignalled);
        }
        if let Some(verdict) = orders.verdict.clone().filter(|_| old.verdict.is_none()) {
            tracing::debug!("is told: {verdict:?}");
            self.observations.push_back(Observation::Verdict(host, verdict));
        }
        let task = |it: &Orders| it.assignment.as_ref().map(Assignment::duty);
        let Some((place, restarts, _)) = task(&orders).filter(|&it| Some(it) != task(&old)) else {
            return;
        };
        tracing::debug!(?place, restarts, "is assigned");
        let has_gone_back = task(&old).is_some_and(|(_, before, _)| before != restarts);
        for site in self.sites_on(host) {
            self.dismiss(site, if has_gone_back { Dismissal::WentBack } else { Dismissal::Moved });
            self.slot_mut(site).has_left = false;
        }
        let machine = &mut self.machines[host as usize];
        machine.launcher.iter_mut().for_each(|it| it.exits.clear());
        (machine.place, machine.restarts) = (place, restarts);
        self.observations.push_back(Observation::Assigned { host, place });
        let ranks = place.map(|place| self.cluster.hosts[place as usize].clone());
        ranks.into_iter().flatten().for_each(|rank| self.launch_soon((host, rank)));
    }

    fn review(&mut self, host: Host) {
        let (now, options) = (self.now(), self.cluster.launchers.as_ref().expect("it has some"));
        let limit = options.host_timeout;
        let Some(Orders { hung, last_copies, verdict, .. }) = self.orders(host).cloned() else {
            return;
        };
        let is_out =
            |rank| matches!(&verdict, Some(Verdict::Finished { out, .. }) if out.0.contains(&rank));
        for hung in
            hung.into_iter().filter(|it| !last_copies.0.contains(&it.rank) || is_out(it.rank))
        {
            let (site, due) = ((host, hung.rank), hung.since + limit);
            let slot = self.slot_mut(site);
            if slot.process.is_none() || slot.started > hung.since {
                continue;
            } else if now >= due {
                self.dismiss(site, Dismissal::Hung);
                self.witness_exit(site, false);
            } else if std::mem::replace(&mut slot.review_at, due) != due {
                self.alarm_launcher(host, due - now, LauncherEvent::Review);
            }
        }
        if let Some(Verdict::NoJob(_)) = verdict {
            self.sites_on(host).into_iter().for_each(|site| self.dismiss(site, Dismissal::Moved));
        }
        let machine = &self.machines[host as usize];
        let has_succeeded =
            |&rank: &Rank| self.slot((host, rank)).is_some_and(|it| it.finished && it.has_left);
        let is_done = machine.launcher.as_ref().is_some_and(|it| it.exits.is_empty())
            && machine
                .place
                .is_some_and(|it| self.cluster.hosts[it as usize].iter().all(has_succeeded));
        if is_done || verdict.is_some() && machine.slots.values().all(|slot| slot.process.is_none())
        {
            tracing::debug!("exits");
            self.stop_launcher(host);
        }
    }

    fn dismiss(&mut self, site @ (_, rank): Site, why: Dismissal) {
        if let Some(process) = self.kill(site) {
            tracing::debug!(rank, "kills a rank: {why:?}");
            let (had, computed_for) = (process.copy(), process.computed_for(self.now()));
            self.observations.push_back(Observation::Dismissed { site, why, had, computed_for });
        }
    }
}
