//! The state of the whole job, the turns that it may take, and what must always hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use driftsum_protocol::commit::Ack;
use driftsum_protocol::iteration::{Attempt, Replicas};
use driftsum_protocol::view::View;
use driftsum_protocol::{Epoch, Group, GroupId, Host, Incarnation, Rank, Step};
use stateright::{Model, Property};

use super::agent::Agent;
use super::rank::Process;
use super::{Choice, Kind, Log, Scenario, Turn};
use crate::shared::Shared;

pub(super) const FOLD: &str = "a current rank's state is the fold of the committed iterations";
pub(super) const ATOMIC: &str = "an iteration commits once, with the vote of every present rank";
pub(super) const MEMBERS: &str = "a commit has the members of its sums, and those that were read";
pub(super) const LIMIT: &str = "no attempt lacks more than max_missing";
pub(super) const OUTSIDE: &str = "a call outside an iteration ends alike for all survivors";
pub(super) const LOSS: &str = "the state is lost only with its holders";
pub(super) const ADMISSION: &str = "an admission aborts nothing";

/// What a rank has put into a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Input {
    /// A donor's state, for this iteration.
    State(Step, Option<Step>),
    /// A gradient for this iteration, computed from this state.
    Gradient(Step, Option<Step>),
    /// A vote or a call outside an iteration: for this step of its log, after so many commits.
    Call(Log, Step, Step),
}

/// Everything that exists at one moment.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Job {
    pub(super) processes: Vec<Shared<Process>>,
    pub(super) agents: Vec<Shared<Agent>>,
    /// The views that were chosen.
    pub(super) views: Shared<Vec<Arc<View>>>,
    /// What has been sent in the latest view. Acknowledgements are by their receiver.
    pub(super) inputs: Shared<BTreeSet<(Rank, Input)>>,
    pub(super) acks: Shared<BTreeSet<(Host, Log, Ack)>>,
    /// The epoch in which each iteration committed.
    pub(super) commits: Vec<Epoch>,
    /// For the outside call after so many commits: whether a rank got its result, or else a survivor its failure.
    pub(super) outcomes: BTreeSet<(Step, bool)>,
    pub(super) faults: u32,
    /// The property that has been seen not to hold.
    pub(super) broken: Option<&'static str>,
}

impl Model for Scenario {
    type State = Job;
    type Action = Turn;

    fn init_states(&self) -> Vec<Job> {
        let mut job = Job::new(self);
        self.crashed.iter().for_each(|&rank| job.crash_rank(self, rank));
        vec![job]
    }

    fn actions(&self, job: &Job, turns: &mut Vec<Turn>) {
        let (ranks, hosts) = (0..self.world_size(), 0..self.hosts.len() as Host);
        let latest = job.view().epoch;
        turns.extend(ranks.clone().map(Turn::Proceed));
        turns.extend(self.readers.iter().copied().map(Turn::Read));
        let firsts = ranks.clone().step_by(self.replica_size as usize);
        turns.extend(firsts.filter(|_| self.other_library).map(Turn::Meet));
        for host in hosts.clone() {
            let logs = self.logs().filter(|_| job.agents[host as usize].epoch == Some(latest));
            turns.extend(logs.flat_map(|log| [Turn::Prepare(host, log), Turn::Release(host, log)]));
            let first = job.agents[host as usize].epoch.map_or(latest, |epoch| epoch + 1);
            turns.extend((first..=latest).map(|epoch| Turn::Install(host, epoch)));
        }
        let plain = Choice::default();
        turns.extend([plain, Choice { is_hasty: true, ..plain }].map(Turn::Change));
        for kind in self.kinds.iter().filter(|_| job.faults < self.faults) {
            let (ranks, hosts) = (ranks.clone(), hosts.clone());
            let silence = |host| Turn::Change(Choice { silent: Some(host), ..plain });
            let lateness = |rank| Turn::Change(Choice { late: Some(rank), ..plain });
            match kind {
                Kind::RankCrash => turns.extend(ranks.map(Turn::CrashRank)),
                Kind::HostCrash => turns.extend(hosts.map(Turn::CrashHost)),
                Kind::Silence => turns.extend(hosts.map(silence)),
                Kind::Lateness => turns.extend(ranks.map(lateness)),
                Kind::Exception => turns.extend(ranks.map(Turn::Raise)),
                Kind::Withdrawal => turns.extend(ranks.map(Turn::Withdraw)),
            }
        }
    }

    fn next_state(&self, before: &Job, turn: Turn) -> Option<Job> {
        if before.broken.is_some() || before.replicas().ending().is_some() {
            return None;
        }
        let mut job = before.clone();
        match turn {
            Turn::Proceed(rank) => job.proceed(self, rank)?,
            Turn::Read(rank) => job.read(self, rank)?,
            Turn::Meet(rank) => job.meet(self, rank)?,
            Turn::Prepare(host, log) => job.prepare(self, host, log)?,
            Turn::Release(host, log) => job.release(self, host, log)?,
            Turn::Install(host, epoch) => job.install(self, host, epoch)?,
            Turn::Change(choice) => job.change(self, choice)?,
            Turn::Raise(rank) => job.raise(self, rank)?,
            Turn::Withdraw(rank) => job.withdraw(self, rank)?,
            Turn::CrashRank(rank) => job.crash_rank(self, rank),
            Turn::CrashHost(host) => job.crash_host(self, host),
        }
        job.faults += u32::from(turn.is_fault());
        (job != *before).then_some(job)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FOLD, |_, job: &Job| job.broken != Some(FOLD)),
            Property::always(ATOMIC, |_, job: &Job| job.broken != Some(ATOMIC)),
            Property::always(MEMBERS, |_, job: &Job| job.broken != Some(MEMBERS)),
            Property::always(LIMIT, |_, job: &Job| job.broken != Some(LIMIT)),
            Property::always(OUTSIDE, |_, job: &Job| job.broken != Some(OUTSIDE)),
            Property::always(LOSS, |_, job: &Job| job.broken != Some(LOSS)),
            Property::always(ADMISSION, |_, job: &Job| job.broken != Some(ADMISSION)),
            Property::always("the job never hangs", |scenario: &Self, job| !scenario.hangs(job)),
            Property::sometimes("a newcomer commits the last iteration", |it: &Self, job: &Job| {
                let has_healed = |process: &Process| process.is_healed_by(it.iterations);
                job.processes.iter().any(|process| has_healed(process))
            }),
            Property::sometimes(
                "an attempt outlives a view, and commits",
                |it: &Self, job: &Job| {
                    let is_carried = |(number, &epoch): (Step, &Epoch)| {
                        job.views[epoch as usize].attempt(number).epoch < epoch
                    };
                    let may_carry = it.max_missing >= it.replica_size && it.crashed.is_empty();
                    let may_lose = it.kinds.contains(&Kind::RankCrash);
                    !(may_carry && may_lose) || (0..).zip(&job.commits).any(is_carried)
                },
            ),
        ]
    }
}

impl Scenario {
    pub(super) fn world_size(&self) -> u32 {
        self.hosts.iter().map(|ranks| ranks.len() as u32).sum()
    }

    pub(super) fn logs(&self) -> impl Iterator<Item = Log> + use<> {
        [Log::Commits, Log::Outside].into_iter().take(1 + usize::from(!self.outside.is_empty()))
    }

    pub(super) fn group(&self, log: Log) -> Group {
        match log {
            Log::Commits => Group::commits(self.world_size()),
            Log::Outside => Group { ranks: self.outside[..].into(), name: "outside".into() },
        }
    }

    pub(super) fn id(&self, log: Log) -> GroupId {
        self.group(log).id()
    }

    /// Whether only a fault could happen next, although the job is neither done nor over.
    fn hangs(&self, job: &Job) -> bool {
        let mut turns = Vec::new();
        self.actions(job, &mut turns);
        let is_done = job.commits.len() as Step == self.iterations
            && job.processes.iter().all(|process| process.is_at_rest());
        let voters = (0..).zip(&job.view().agents).filter(|(_, addr)| addr.is_some());
        let alive = voters.clone().filter(|&(host, _)| job.votes(host, job.view())).count();
        let agents = voters.count();
        // No view evicts a host if that would strand the run, since the host may be alive. A formation takes over.
        let is_stranded = alive < agents && job.would_be_stranded(self);
        let is_over = 2 * alive <= agents || is_stranded || job.replicas().ending().is_some();
        !(is_done || is_over || job.broken.is_some())
            && turns.into_iter().all(|turn| turn.is_fault() || self.next_state(job, turn).is_none())
    }
}

impl Job {
    fn new(scenario: &Scenario) -> Job {
        let agents = Vec::from_iter((0..scenario.hosts.len() as Host).map(Agent::new));
        let incarnations =
            |ranks: &Vec<Rank>| Vec::from_iter(ranks.iter().map(|&it| (it, Incarnation(0))));
        let hosts = Vec::from_iter(
            agents.iter().map(Agent::addr).zip(scenario.hosts.iter().map(incarnations)),
        );
        let hosts =
            Vec::from_iter(hosts.iter().map(|(addr, incarnations)| (addr, &incarnations[..])));
        let view = View::first(&hosts).expect("every rank is there once");
        let view = view.with_replicas(scenario.replica_size, scenario.max_missing);
        let founder = |rank| Shared::new(Process::founder(scenario.outside.contains(&rank)));
        let mut job = Job {
            processes: (0..scenario.world_size()).map(founder).collect(),
            agents: agents.into_iter().map(Shared::new).collect(),
            views: Shared::new(vec![Arc::new(view)]),
            inputs: Shared::new(BTreeSet::new()),
            acks: Shared::new(BTreeSet::new()),
            commits: Vec::new(),
            outcomes: BTreeSet::new(),
            faults: 0,
            broken: None,
        };
        for host in 0..scenario.hosts.len() as Host {
            job.install(scenario, host, 0);
        }
        job
    }

    /// The latest view.
    pub(super) fn view(&self) -> &Arc<View> {
        self.views.last().expect("there is a first view")
    }

    pub(super) fn replicas(&self) -> &Replicas {
        self.view().replicas.as_ref().expect("the job is transactional")
    }

    pub(super) fn home(&self, rank: Rank) -> Host {
        self.view().layout.home(rank)
    }

    /// Whether the host's running agent is the one that a view has for it.
    pub(super) fn votes(&self, host: Host, view: &View) -> bool {
        view.agent(host).is_some_and(|addr| addr.id == self.agents[host as usize].id)
    }

    /// Whether the rank's running process is a member of a view.
    pub(super) fn is_member(&self, rank: Rank, view: &View) -> bool {
        view.members[rank as usize] == Some(self.processes[rank as usize].incarnation)
    }

    pub(super) fn require(&mut self, property: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(property));
    }

    /// Some host has released this attempt's commit, or a cut has passed it.
    pub(super) fn commit(&mut self, scenario: &Scenario, Attempt { epoch, number }: Attempt) {
        if let Some(&known) = self.commits.get(number as usize) {
            return self.require(ATOMIC, known == epoch);
        }
        let (view, size) = (self.view().clone(), scenario.replica_size);
        for rank in 0..scenario.world_size() {
            let is_present = (0..size).all(|shard| view.has(rank - rank % size + shard));
            let vote = (rank, Input::Call(Log::Commits, number, number));
            self.require(ATOMIC, !is_present || self.inputs.contains(&vote));
            let is_holder = is_present && self.is_member(rank, &view);
            self.processes[rank as usize].edit().is_holder = is_holder;
        }
        self.require(ATOMIC, number == self.commits.len() as Step);
        self.commits.push(epoch);
    }
}
