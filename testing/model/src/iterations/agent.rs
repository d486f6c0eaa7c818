//! A minimal agent that drives the real machines: two commit logs, and a gate for each rank.

use std::collections::BTreeMap;

use driftsum_protocol::commit::Commit;
use driftsum_protocol::grid::Grid;
use driftsum_protocol::iteration::{Abort, Attempt, Duty};
use driftsum_protocol::view::View;
use driftsum_protocol::{AgentId, Epoch, Host, PeerAddress, Rank, Step};

use super::job::{Input, Job, OUTSIDE};
use super::{Log, Scenario};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Agent {
    pub id: AgentId,
    /// The view that it has installed.
    pub epoch: Option<Epoch>,
    /// The logs in which it takes part.
    pub logs: BTreeMap<Log, Commit>,
    pub abort: Option<Abort>,
    pub redo: bool,
}

impl Agent {
    pub fn new(id: u32) -> Agent {
        Agent {
            id: AgentId(id.into()),
            epoch: None,
            logs: BTreeMap::new(),
            abort: None,
            redo: false,
        }
    }

    pub fn addr(&self) -> PeerAddress {
        PeerAddress {
            id: self.id,
            rack: None,
            order: Default::default(),
            rails: [([127, 0, 0, 1], 7000).into()].into(),
        }
    }
}

impl Job {
    pub(super) fn crash_host(&mut self, scenario: &Scenario, host: Host) {
        let agent = self.agents[host as usize].edit();
        *agent = Agent::new(agent.id.0 as u32 + scenario.hosts.len() as u32);
        scenario.hosts[host as usize].iter().for_each(|&rank| self.crash_rank(scenario, rank));
    }

    /// Whether what a rank sends can reach anybody.
    pub(super) fn is_in_latest_view(&self, rank: Rank) -> bool {
        self.agents[self.home(rank) as usize].epoch == Some(self.view().epoch)
    }

    pub(super) fn send(&mut self, rank: Rank, input: Input) {
        if self.is_in_latest_view(rank) {
            self.inputs.edit().insert((rank, input));
        }
    }

    /// Passes a participant's requests to its gate, and lets it enter if it waits and may.
    pub(super) fn serve(&mut self, scenario: &Scenario, rank: Rank) {
        let (at, host) = (rank as usize, self.home(rank) as usize);
        while let Some(request) = self.processes[at].edit().participant.poll_request() {
            match self.processes[at].edit().gate.handle_request(request) {
                Some(Duty::Vote(number)) => {
                    self.send(rank, Input::Call(Log::Commits, number, number))
                }
                Some(Duty::Abort(cause)) => {
                    self.agents[host].edit().abort = Some(Abort { lacks_file: false, rank, cause })
                }
                Some(Duty::LacksFile) => unreachable!("the model has no checkpoints"),
                Some(Duty::Redo) => self.agents[host].edit().redo = true,
                None => {}
            }
        }
        if !self.is_in_latest_view(rank) {
            return;
        }
        let (view, log) = (self.view().clone(), self.agents[host].logs.get(&Log::Commits));
        let next = log.map_or(view.commits(), Commit::committed);
        let is_open = self.is_member(rank, &view) && !log.is_some_and(Commit::is_finished);
        let next = Some(next).filter(|&next| is_open && next < scenario.iterations);
        let process = self.processes[at].edit();
        if let Some(notice) = process.gate.poll_entry(&view, rank, next) {
            process.participant.handle_notice(notice);
            self.entered(scenario, rank);
        }
    }

    /// Takes a rank's call outside an iteration, if it has one, into the installed view, or else fails it.
    pub(super) fn submit_outside(&mut self, scenario: &Scenario, rank: Rank) {
        let agent = &self.agents[self.home(rank) as usize];
        let Some((epoch, (_, commits))) = agent.epoch.zip(self.processes[rank as usize].outside)
        else {
            return;
        };
        let (view, group) = (&self.views[epoch as usize], scenario.group(Log::Outside));
        if !self.is_member(rank, view) || !view.away(&group, commits).0.is_empty() {
            let since = commits.checked_sub(1).map_or(0, |last| self.commits[last as usize]);
            let mut views = self.views.iter().take(epoch as usize + 1).skip(since as usize);
            let is_survivor = since <= epoch && views.all(|view| self.is_member(rank, view));
            return self.end_outside(rank, is_survivor.then_some(false));
        }
        let step = agent.logs.get(&Log::Outside).map_or(0, Commit::committed);
        self.processes[rank as usize].edit().outside = Some((step, commits));
        self.send(rank, Input::Call(Log::Outside, step, commits));
    }

    fn end_outside(&mut self, rank: Rank, has_result: Option<bool>) {
        let call = self.processes[rank as usize].edit().outside.take();
        if let Some(((_, commits), has_result)) = call.zip(has_result) {
            self.outcomes.insert((commits, has_result));
            self.require(OUTSIDE, !self.outcomes.contains(&(commits, !has_result)));
        }
    }

    /// A host holds a step once every rank that takes part has called it.
    pub(super) fn prepare(&mut self, scenario: &Scenario, host: Host, log: Log) -> Option<()> {
        let step = self.agents[host as usize].logs.get(&log)?.prepared();
        let call_of = |rank: Rank| {
            self.inputs.iter().find_map(|it| match *it {
                (from, Input::Call(of, at, commits)) if (from, of, at) == (rank, log, step) => {
                    Some(commits)
                }
                _ => None,
            })
        };
        let ranks = self.view().participants(scenario.id(log), &scenario.group(log));
        let calls: Vec<Step> = ranks.iter().map(call_of).collect::<Option<_>>()?;
        self.require(OUTSIDE, calls.iter().all(|&commits| commits == calls[0]));
        let is_last = log == Log::Commits && self.requests(scenario) != Default::default();
        let commit = self.agents[host as usize].edit().logs.get_mut(&log)?;
        if is_last {
            commit.finish();
        }
        let (before, acks) = (commit.committed(), commit.prepare(step + 1));
        self.acks.edit().extend(acks.into_iter().map(|(to, ack)| (to, log, ack)));
        self.hand_over(scenario, host, log, before);
        Some(())
    }

    /// Acknowledgements that release nothing may as well come later.
    pub(super) fn release(&mut self, scenario: &Scenario, host: Host, log: Log) -> Option<()> {
        let is_mine = |&(to, of, _): &(Host, Log, _)| (to, of) == (host, log);
        self.acks.iter().find(|it| is_mine(it))?;
        let commit = self.agents[host as usize].edit().logs.get_mut(&log)?;
        let before = commit.committed();
        for (.., ack) in self.acks.edit().extract_if(.., is_mine) {
            commit.receive(ack);
        }
        (commit.committed() > before).then(|| self.hand_over(scenario, host, log, before))
    }

    fn hand_over(&mut self, scenario: &Scenario, host: Host, log: Log, before: Step) {
        for step in before..self.agents[host as usize].logs[&log].committed() {
            if log == Log::Commits {
                self.commit(scenario, Attempt { epoch: self.view().epoch, number: step });
            }
            for &rank in &scenario.hosts[host as usize] {
                let process = self.processes[rank as usize].edit();
                match log {
                    Log::Commits => {
                        let notice = process.gate.handle_commit(step);
                        notice.into_iter().for_each(|it| process.participant.handle_notice(it));
                    }
                    Log::Outside => self.end_outside(rank, Some(true)),
                }
            }
        }
    }

    fn takes_part(&self, rank: Rank, view: &View) -> bool {
        self.is_member(rank, view) && view.replicas.iter().any(|it| it.takes_part(rank))
    }

    /// Whether one of a host's ranks in `view` keeps the attempt of `epoch` from going on, after so many `commits`.
    pub(super) fn objects(&self, host: Host, view: &View, epoch: Epoch, commits: Step) -> bool {
        view.layout.hosts()[host as usize].iter().any(|&rank| {
            self.takes_part(rank, view)
                && !self.processes[rank as usize].gate.can_go_on(epoch, commits)
        })
    }

    pub(super) fn install(&mut self, scenario: &Scenario, host: Host, epoch: Epoch) -> Option<()> {
        let view = self.views[epoch as usize].clone();
        let votes = self.votes(host, &view);
        let agent = self.agents[host as usize].edit();
        let before = agent.epoch.replace(epoch);
        // A new agent hears of no view until one admits it.
        (votes || before.is_some()).then_some(())?;
        let outside =
            agent.logs.get(&Log::Outside).filter(|_| before.map(|it| it + 1) == Some(epoch));
        let released =
            outside.map_or(0, |it| it.prepared().min(view.cut(scenario.id(Log::Outside))));
        (agent.abort, agent.redo) = (None, false);
        agent.logs.clear();
        for log in scenario.logs().filter(|_| votes) {
            let ranks = view.participants(scenario.id(log), &scenario.group(log));
            let takes_part =
                |host: Host| scenario.hosts[host as usize].iter().any(|&r| ranks.contains(r));
            let grid = || Grid::new(scenario.hosts.len() as u32, takes_part);
            let commit = || (log, Commit::new(grid(), host, view.cut(scenario.id(log))));
            agent.logs.extend(takes_part(host).then(commit));
        }
        let is_carried = votes && before.map(|it| it + 1) == Some(epoch) && view.carries_over();
        let objects = is_carried && self.objects(host, &view, epoch - 1, view.commits());
        self.agents[host as usize].edit().redo = objects;
        for &rank in &scenario.hosts[host as usize] {
            let stays = is_carried && self.takes_part(rank, &view);
            let process = self.processes[rank as usize].edit();
            if before.is_none() {
                process.participant.handle_ready(None, view.commits());
            }
            let notice = match stays {
                true => process.gate.carry_over(&view, !objects),
                false => process.gate.handle_view(&view),
            };
            process.notify(notice, scenario.readers.contains(&rank));
            if process.outside.is_some_and(|(step, _)| step < released) {
                self.end_outside(rank, Some(true));
            }
            self.submit_outside(scenario, rank);
            self.repeat_sum(rank);
            self.serve(scenario, rank);
        }
        Some(())
    }
}
