//! The ranks' processes, and their connections to their hosts' agents.

use driftsum_protocol::local::Request;
use driftsum_protocol::view::View;
use driftsum_protocol::{AgentId, Host, Past, Rank, Time};

use super::agent::AgentEvent;
use super::{Event, Place, World, host_at};
use crate::memory::Simulated;
use crate::rank::{Effect, Process, RankEvent};
use crate::trace::{self, Actor};

/// A rank on one host. A host that has lost its place to a spare may still run the same rank as that spare.
pub type Site = (Host, Rank);

/// What a rank has on every host.
pub struct RankState {
    pub home: Place,
    /// How many faults currently pause its processes, and keep it dead.
    pub pauses: u32,
    pub kills: u32,
}

/// The state of one [`Site`], which outlasts its processes.
pub struct Slot<M: Simulated> {
    /// How many connections to an agent its processes have made.
    pub number: u32,
    pub process: Option<Process<M>>,
    pub agent: AgentId,
    /// When the process was started, and when its launcher will next look whether it hangs.
    pub started: Time,
    pub review_at: Time,
    /// The `DRIFTSUM_RUN` of the last process that connected.
    pub restarts: u32,
    /// A process has come to the end of the program.
    pub finished: bool,
    /// No process may be started: the last one has finished, or its launcher has yet to learn its fate.
    pub has_left: bool,
    /// Its program is stuck, for as long as this process lives.
    pub hangs: bool,
    /// Its program has closed the job, and is yet to exit.
    pub is_closing: bool,
    /// The events that arrived while it was paused.
    pub held: Vec<RankEvent<M>>,
    /// When the latest message in each direction arrives. Later ones may not pass it.
    request_due: Time,
    notice_due: Time,
}

impl<M: Simulated> World<M> {
    pub fn home(&self, rank: Rank) -> Place {
        self.ranks[rank as usize].home
    }

    /// The [holder](World::holder) of this rank's place.
    pub fn host_of(&self, rank: Rank) -> Host {
        self.holder(self.home(rank))
    }

    /// Every host on which this rank has run.
    pub fn hosts_of(&self, rank: Rank) -> impl Iterator<Item = Host> {
        self.sites(rank).into_iter().map(|(host, _)| host)
    }

    /// The rank's process on [its present host](World::host_of).
    pub fn process(&self, rank: Rank) -> Option<&Process<M>> {
        self.slot((self.host_of(rank), rank))?.process.as_ref()
    }

    /// Every process, on every host.
    pub fn processes(&self) -> impl Iterator<Item = (Site, &Process<M>)> {
        (0..).zip(&self.machines).flat_map(|(host, machine)| {
            let slots = machine.slots.iter();
            slots.filter_map(move |(&rank, slot)| Some(((host, rank), slot.process.as_ref()?)))
        })
    }

    /// The process that is this member of a view, while it lives and keeps that incarnation.
    pub fn member(&self, view: &View, rank: Rank) -> Option<&Process<M>> {
        let host = host_at(view.agent(self.home(rank))?);
        let process = self.slot((host, rank))?.process.as_ref();
        process.filter(|it| Some(it.incarnation) == view.members[rank as usize])
    }

    /// Whether a process of this rank has come to the end of the program.
    pub fn has_finished(&self, rank: Rank) -> bool {
        self.sites(rank).into_iter().any(|site| self.slot(site).is_some_and(|it| it.finished))
    }

    /// Whether its program has closed the job, and only its exit will tell whether it has finished.
    pub fn is_closing(&self, rank: Rank) -> bool {
        self.slot((self.host_of(rank), rank)).is_some_and(|it| it.is_closing)
    }

    /// Whether some process of this rank is stuck.
    pub fn hangs(&self, rank: Rank) -> bool {
        self.sites(rank).into_iter().any(|site| self.slot(site).is_some_and(|it| it.hangs))
    }

    /// Has a rank ask what it is waiting for.
    pub fn explain(&mut self, rank: Rank) {
        self.deliver_to_rank((self.host_of(rank), rank), RankEvent::Explain);
        trace::enter(self.now(), Actor::Experiment);
    }

    /// Has every rank ask whether its wait is hopeless, as the client does all through a wait.
    pub fn probe_all(&mut self) {
        for site in Vec::from_iter(self.processes().map(|(site, _)| site)) {
            self.deliver_to_rank(site, RankEvent::Probe);
        }
        trace::enter(self.now(), Actor::Experiment);
    }

    pub(super) fn slot(&self, (host, rank): Site) -> Option<&Slot<M>> {
        self.machines[host as usize].slots.get(&rank)
    }

    pub(super) fn slot_mut(&mut self, (host, rank): Site) -> &mut Slot<M> {
        self.machines[host as usize].slots.entry(rank).or_insert_with(Slot::new)
    }

    /// Wherever this rank has run.
    pub(super) fn sites(&self, rank: Rank) -> Vec<Site> {
        let sites = (0..self.machines.len() as Host).map(|host| (host, rank));
        sites.filter(|&site| self.slot(site).is_some()).collect()
    }

    /// Every rank that has run on this host.
    pub(super) fn sites_on(&self, host: Host) -> Vec<Site> {
        self.machines[host as usize].slots.keys().map(|&rank| (host, rank)).collect()
    }

    /// Starts a process, if the host has the rank's place and no fault forbids it.
    pub(super) fn launch(&mut self, site @ (host, rank): Site) {
        let machine = &self.machines[host as usize];
        let is_launched = self.cluster.launchers.is_none()
            || self.orders(host).is_some_and(|it| it.verdict.is_none());
        let is_wanted = is_launched && machine.place == Some(self.home(rank));
        let may_run = is_wanted && self.ranks[rank as usize].kills + machine.kills == 0;
        if !may_run {
            return;
        }
        let (now, slot) = (self.now(), self.slot_mut(site));
        if slot.process.is_none() && !slot.has_left && !slot.is_closing {
            slot.started = now;
            self.slot_mut(site).process = Some(Process::new(rank, &self.cluster, self.rng.fork()));
            self.connect(site);
        }
    }

    /// Ends a process. Its agent sees the connection close.
    pub(super) fn kill(&mut self, site @ (_, rank): Site) -> Option<Process<M>> {
        let slot = self.slot_mut(site);
        slot.held.clear();
        slot.hangs = false;
        let (process, was_closing) = (slot.process.take(), std::mem::take(&mut slot.is_closing));
        if process.is_some() || was_closing {
            self.tell_agent(site, AgentEvent::Lost(rank));
        }
        process
    }

    /// Ends a process with an error, which its launcher sees.
    pub(super) fn crash(&mut self, site: Site) {
        let was_closing = self.slot_mut(site).is_closing;
        if self.kill(site).is_some() || was_closing {
            self.witness_exit(site, false);
        }
    }

    pub(super) fn launch_soon(&mut self, site: Site) {
        self.events.after(self.rng.up_to(self.cluster.launch_spread), Event::Launch(site));
    }

    /// Connects a rank's process to its host's agent, which is started if there is none.
    fn connect(&mut self, site @ (host, rank): Site) {
        let agent = self.agent(host).unwrap_or_else(|| self.start_agent(host));
        trace::enter(self.now(), Actor::Rank(rank));
        let restarts = self.machines[host as usize].restarts;
        let slot = self.slot_mut(site);
        (slot.number, slot.agent, slot.restarts) = (slot.number + 1, agent, restarts);
        let (number, process) = (slot.number, slot.process.as_ref().expect("it runs"));
        let (incarnation, past) =
            (process.incarnation, Past { holding: process.holding(), restarts, ..Past::default() });
        tracing::debug!(host, "connects as {:02x}", incarnation.0 as u8);
        self.tell_agent(site, AgentEvent::Joined(rank, number, incarnation, past));
        if self.cluster.launchers.as_ref().is_some_and(|it| !it.restarts_ranks) {
            self.tell_agent(site, AgentEvent::Request(rank, Request::NoReplacements));
        }
    }

    pub(super) fn deliver_to_rank(&mut self, site @ (host, rank): Site, event: RankEvent<M>) {
        let (now, machine) = (self.now(), &mut self.machines[host as usize]);
        let Some(slot) = machine.slots.get_mut(&rank) else { return };
        let Some(process) = &mut slot.process else { return };
        if self.ranks[rank as usize].pauses + machine.pauses > 0 || slot.hangs {
            return slot.held.push(event);
        }
        trace::enter(now, Actor::Rank(rank));
        for effect in process.handle(now, event, &mut self.program) {
            match effect {
                Effect::Request(request) => {
                    self.tell_agent(site, AgentEvent::Request(rank, request))
                }
                Effect::Alarm(time, event) => {
                    let number = self.slot_mut(site).number;
                    self.events.at(time, Event::Rank(site, number, Box::new(event)));
                }
                Effect::Observe(observation) => self.observations.push_back(observation),
                Effect::Disk(work) => self.begin_disk_work(site, work),
                Effect::Reconnect => self.connect(site),
                Effect::Restart => {
                    self.crash(site);
                    self.launch_soon(site);
                }
                Effect::Exit => {
                    let slot = self.slot_mut(site);
                    (slot.process, slot.finished, slot.has_left) = (None, true, true);
                    self.tell_agent(site, AgentEvent::Lost(rank));
                    self.witness_exit(site, true);
                }
            }
        }
    }

    /// Sends on a rank's own connection.
    pub(super) fn tell_agent(&mut self, site: Site, event: AgentEvent<M>) {
        let agent = self.slot_mut(site).agent;
        self.tell_agent_of(site, agent, event);
    }

    /// Tells an agent something about a rank, after all that the rank has said.
    pub(super) fn tell_agent_of(
        &mut self,
        site @ (host, _): Site,
        agent: AgentId,
        event: AgentEvent<M>,
    ) {
        let due = self.now() + self.rng.up_to(self.cluster.local_delay);
        let slot = self.slot_mut(site);
        slot.request_due = slot.request_due.max(due);
        let due = slot.request_due;
        self.events.at(due, Event::Agent(host, agent, Box::new(event)));
    }

    pub(super) fn tell_rank(&mut self, site: Site, number: u32, event: RankEvent<M>) {
        let due = self.now() + self.rng.up_to(self.cluster.local_delay);
        let slot = self.slot_mut(site);
        slot.notice_due = slot.notice_due.max(due);
        let due = slot.notice_due;
        self.events.at(due, Event::Rank(site, number, Box::new(event)));
    }
}

impl<M: Simulated> Slot<M> {
    fn new() -> Self {
        Slot {
            number: 0,
            process: None,
            agent: AgentId(0),
            finished: false,
            started: Time::ZERO,
            review_at: Time::ZERO,
            restarts: 0,
            has_left: false,
            hangs: false,
            is_closing: false,
            held: Vec::new(),
            request_due: Time::ZERO,
            notice_due: Time::ZERO,
        }
    }
}
