//! The launcher's end of the socket to its host's agents: see [`driftsum_ipc::launcher`].
//!
//! The launcher starts an agent before any rank, to be told its place, and starts it again if it dies. It knows only the
//! environment's settings, though. If the program passes others to `init`, or goes on to another job, its rank starts an
//! agent as it would under any launcher, and that one calls here too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftsum_ipc::auth::{self, Challenge, Nonce};
use driftsum_ipc::checksum::CORRUPT_EXIT_CODE;
use driftsum_ipc::launcher::{Briefing, FromLauncher, Proof, Report, ToLauncher};
use driftsum_ipc::{Options, Receiver, Sender, random, split, version};
use driftsum_protocol::{Assignment, Fate, Fault, Launch, Rank, Record, Verdict};
use rustix::net::{SocketFlags, accept_with};
use rustix::process::Pid;
use serde::Serialize;

use super::output::{Relays, Sink};
use super::ranks::Ranks;
use super::say;

/// Keeps an agent that dies at once from spinning.
const START_GAP: Duration = Duration::from_millis(250);

/// The agents of a job that has ended stay for about this long.
const LINGER: Duration = Duration::from_millis(1500);

/// Any user can call, so only this many are kept waiting for their proof.
const MOST_CALLERS: usize = 16;

/// How long a launcher that exits waits for its agents to tell the other hosts. In a container they end with it.
const LEAVE_WITHIN: Duration = Duration::from_secs(2);

/// What the supervisor has to act on.
pub enum Event {
    /// The agents want other ranks, or the same with other peers.
    Assigned(Assignment),
    Fate(Rank, Fate),
    /// These ranks are in the job of this name. See [`Report::too_late`] for the others.
    Joined {
        job: String,
        ranks: driftsum_protocol::Ranks,
        too_late: driftsum_protocol::Ranks,
    },
    /// An agent has come that knows of no exit so far. With `is_next_job`, a rank has started it for another job.
    Briefed {
        is_next_job: bool,
    },
    /// The job's verdict has changed, in the run of this number.
    Verdict(Option<Verdict>, Option<u64>),
}

struct Socket {
    sender: Sender,
    receiver: Receiver,
    pid: Option<Pid>,
}

impl Socket {
    /// It never waits. An agent that has gone is noticed by reading.
    fn send(&mut self, message: &impl Serialize) {
        self.sender.push(message);
        let _ = self.sender.flush(Some(Duration::ZERO));
    }
}

/// A connection that has yet to be briefed.
struct Caller {
    socket: Socket,
    /// The challenge, until it has been met.
    nonce: Option<Nonce>,
    options: Option<Options>,
    /// The earlier agents have been told that it has come.
    is_announced: bool,
}

struct Agent {
    socket: Socket,
    options: Options,
    report: Report,
    /// It is about to exit, and needs no successor.
    is_retiring: bool,
}

pub struct Agents {
    listener: OwnedFd,
    plan: Plan,
    callers: VecDeque<Caller>,
    /// The oldest first.
    agents: Vec<Agent>,
    /// The agent to start, unless one calls first.
    wanted: Option<Options>,
    next_start: Instant,
    /// An agent has died in a run with other hosts, and no other has found a run since.
    has_lost_touch: bool,
    assignment: Option<Assignment>,
    /// For the next agent of each job, and for the first of any other.
    records: BTreeMap<String, Record>,
    next_record: Record,
    /// What a process gets that would begin one of these jobs again.
    ended_jobs: BTreeMap<String, Fault>,
    pids: BTreeSet<i32>,
    /// How many agents have aborted because their memory was corrupt.
    pub corruptions: u32,
    /// Why the last agent could not work.
    pub fault: Option<Fault>,
    pub events: VecDeque<Event>,
}

/// What [`Agents`] tells each agent, and how it starts one.
pub struct Plan {
    pub key: String,
    pub command: Vec<OsString>,
    /// What the environment says.
    pub guess: Options,
    /// But for `record` and `survivors`.
    pub launch: Launch,
    pub seeds: Vec<String>,
    pub hang_timeout: Option<Duration>,
    /// No launcher of this launch can have run on this host before.
    pub is_first: bool,
}

impl Agents {
    pub fn new(listener: OwnedFd, plan: Plan) -> Agents {
        Agents {
            wanted: Some(plan.guess.clone()),
            next_record: Record::new(plan.is_first),
            listener,
            plan,
            callers: VecDeque::new(),
            agents: Vec::new(),
            next_start: Instant::now(),
            has_lost_touch: false,
            assignment: None,
            records: BTreeMap::new(),
            ended_jobs: BTreeMap::new(),
            pids: BTreeSet::new(),
            corruptions: 0,
            fault: None,
            events: VecDeque::new(),
        }
    }

    /// Each live agent's last report.
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.agents.iter().filter(|it| !it.is_retiring).map(|it| &it.report)
    }

    /// Whether no agent runs.
    pub fn is_empty(&self) -> bool {
        self.agents.is_empty()
    }

    /// Whether no agent runs, or is to be started.
    pub fn are_gone(&self) -> bool {
        self.agents.is_empty() && self.wanted.is_none()
    }

    /// Whether a job has ended that the program has named itself, as one must that runs several.
    pub fn has_ended_a_named_job(&self) -> bool {
        self.ended_jobs.keys().any(|job| job != self.plan.guess.token.job())
    }

    /// Replaces the agents with one that looks for the launch's next job.
    pub fn look_again(&mut self) {
        self.tell(&FromLauncher::Dismissed);
        (self.wanted, self.next_start) = (Some(self.plan.guess.clone()), Instant::now() + LINGER);
    }

    pub fn tell(&mut self, message: &FromLauncher) {
        self.agents.iter_mut().for_each(|agent| agent.socket.send(message));
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let callers = self.callers.iter().map(|it| &it.socket);
        let sockets = callers.chain(self.agents.iter().map(|it| &it.socket));
        sockets.map(|it| it.receiver.as_fd()).chain([self.listener.as_fd()])
    }

    /// Agents are daemons, whose exits come to the launcher as those of orphans.
    pub fn handle_exit(&mut self, pid: Pid, status: ExitStatus) {
        if self.pids.remove(&pid.as_raw_pid()) && status.code() == Some(CORRUPT_EXIT_CODE.into()) {
            self.corruptions += 1;
        }
    }

    /// Reads what has come, briefs new agents, and starts one if that is due.
    pub fn poll(&mut self, ranks: Option<&Ranks>, relays: &mut Relays) -> io::Result<()> {
        self.accept();
        for index in (0..self.agents.len()).rev() {
            if self.read(index).is_err() {
                self.handle_gone(index);
            }
        }
        for mut caller in std::mem::take(&mut self.callers) {
            match self.greet(&mut caller) {
                Err(_) => auth::close_aside(caller),
                Ok(Some(options)) => match self.briefing(&mut caller, &options, ranks) {
                    Some(briefing) => self.brief(caller.socket, options, &briefing, relays)?,
                    None => self.callers.push_back(caller),
                },
                Ok(None) => self.callers.push_back(caller),
            }
        }
        let is_awaited = self.callers.iter().any(|it| it.options.is_some());
        if self.is_empty()
            && !is_awaited
            && Instant::now() >= self.next_start
            && let Some(options) = &self.wanted
        {
            self.next_start = Instant::now() + START_GAP;
            if let Err(error) = driftsum_ipc::start_agent(&self.plan.command, options) {
                self.fault = Some(Fault::Config(format!("cannot start an agent: {error}")));
            }
        }
        Ok(())
    }

    /// Tells the agents that the ranks have ended, and waits a moment for them to exit.
    pub fn leave(&mut self, relays: &mut Relays) -> io::Result<()> {
        // If the agent has just died, its successor has to find the other hosts first.
        let began = Instant::now();
        while self.has_lost_touch && began.elapsed() < LEAVE_WITHIN {
            relays.copy_until(self.sockets(), Some(START_GAP))?;
            self.poll(None, relays)?;
        }
        self.tell(&FromLauncher::Leaving);
        let deadline = Instant::now() + LEAVE_WITHIN;
        for Agent { socket, .. } in &mut self.agents {
            let left = || Some(deadline.saturating_duration_since(Instant::now()));
            while let Ok(Some(_)) = socket.receiver.receive::<ToLauncher>(left()) {}
        }
        Ok(())
    }

    fn accept(&mut self) {
        while let Ok(socket) = accept_with(&self.listener, SocketFlags::CLOEXEC) {
            let (pid, nonce) = (auth::peer_process(&socket), random());
            let (sender, receiver) = split(socket);
            let mut socket = Socket { sender, receiver, pid };
            socket.send(&Challenge { version: version(), nonce });
            self.callers.push_back(Caller {
                socket,
                nonce: Some(nonce),
                options: None,
                is_announced: false,
            });
            if self.callers.len() > MOST_CALLERS {
                let oldest = self.callers.iter().position(|it| it.nonce.is_some());
                return auth::close_aside(oldest.and_then(|it| self.callers.remove(it)));
            }
        }
    }

    /// Returns the caller's options, once it has proved itself and sent them.
    fn greet(&mut self, caller: &mut Caller) -> io::Result<Option<Options>> {
        let Caller { socket, nonce, options, .. } = caller;
        if let Some(challenge) = nonce {
            // A proof fits one datagram, so a stranger can't make us buffer more.
            if socket.receiver.read()? {
                let theirs: Option<Proof> = socket.receiver.buffered()?;
                let ours = theirs.and_then(|it| it.check(&self.plan.key, challenge));
                socket.send(&ours.ok_or(io::ErrorKind::PermissionDenied)?);
                *nonce = None;
            }
        } else if let Some(sent) = socket.receiver.receive(Some(Duration::ZERO))? {
            *options = Some(sent);
        }
        Ok(options.clone())
    }

    /// What to tell a new agent. Nothing while an earlier one has its port.
    fn briefing(
        &mut self,
        caller: &mut Caller,
        new: &Options,
        ranks: Option<&Ranks>,
    ) -> Option<Briefing> {
        let job = new.token.job();
        if new.token.is_guess() && !self.is_empty() {
            return Some(Briefing::Refuse(Fault::Config("a rank has started an agent".into())));
        }
        // A program may run one name twice in turn. But a replacement that finds its job over must not do it all again.
        if let Some(fault) = self.ended_jobs.get(job)
            && ranks.is_some_and(|it| it.has_newcomer_to(job))
        {
            return Some(Briefing::Refuse(fault.clone()));
        }
        let is_ours = new.settings.world_size == self.plan.guess.settings.world_size;
        let shares_port = |old: &Agent| new.port.is_some() && old.options.port == new.port;
        if !std::mem::replace(&mut caller.is_announced, true) {
            let is_other = |it: &&Agent| it.report.has_served && it.options.token.job() != job;
            if let Some(old) = self.agents.iter().filter(is_other).find(|it| shares_port(it)) {
                let old = old.options.token.job();
                say(&format!("the job {job:?} begins once {old:?}, which has its port, has ended"));
            }
            for old in self.agents.iter_mut().filter(|it| is_ours || shares_port(it)) {
                old.socket.send(&FromLauncher::Superseded);
            }
        }
        if self.agents.iter().any(shares_port) {
            return None;
        }
        let Plan { launch, seeds, hang_timeout, .. } = &self.plan;
        let launch = Launch {
            record: self.records.get(job).unwrap_or(&self.next_record).clone(),
            survivors: ranks.map(|it| it.members_of(job)).unwrap_or_default(),
            ..launch.clone()
        };
        let serve =
            || Briefing::Serve { launch, seeds: seeds.clone(), hang_timeout: *hang_timeout };
        Some(if is_ours { serve() } else { Briefing::Apart })
    }

    fn brief(
        &mut self,
        mut socket: Socket,
        options: Options,
        briefing: &Briefing,
        relays: &mut Relays,
    ) -> io::Result<()> {
        if !matches!(briefing, Briefing::Serve { .. }) {
            socket.send(briefing);
            return Ok(());
        }
        socket.sender.push_descriptor(briefing, Arc::new(relays.open(Sink::Stderr, "")?.into()));
        let _ = socket.sender.flush(Some(LEAVE_WITHIN));
        let is_next_job =
            !options.token.is_guess() && !self.records.contains_key(options.token.job());
        self.events.push_back(Event::Briefed { is_next_job });
        self.pids.extend(socket.pid.map(Pid::as_raw_pid));
        self.agents.push(Agent { socket, options, report: Report::default(), is_retiring: false });
        (self.wanted, self.fault) = (None, None);
        Ok(())
    }

    fn read(&mut self, index: usize) -> io::Result<()> {
        let _ = self.agents[index].socket.sender.flush(Some(Duration::ZERO));
        while let Some(message) =
            self.agents[index].socket.receiver.receive(Some(Duration::ZERO))?
        {
            let is_newest = index + 1 == self.agents.len();
            let agent = &mut self.agents[index];
            match message {
                ToLauncher::Report(report) if !agent.is_retiring => {
                    self.handle_report(index, *report)
                }
                ToLauncher::Fate(rank, fate) if is_newest => {
                    self.events.push_back(Event::Fate(rank, fate))
                }
                ToLauncher::Report(_) | ToLauncher::Fate(..) => {}
                ToLauncher::Failed(fault) => (agent.is_retiring, self.fault) = (true, Some(fault)),
                ToLauncher::GivesWay => agent.is_retiring = true,
                ToLauncher::Found { job, encrypts } => {
                    let token = agent.options.token.clone().for_job(job).with_encryption(encrypts);
                    (agent.options.token, self.next_start) = (token, Instant::now());
                }
            }
        }
        Ok(())
    }

    fn handle_report(&mut self, index: usize, report: Report) {
        let before = std::mem::replace(&mut self.agents[index].report, report.clone()).orders;
        let (job, orders) = (self.agents[index].options.token.job().to_owned(), report.orders);
        if let Some(new) =
            orders.assignment.as_ref().filter(|it| before.assignment.as_ref() != Some(it))
        {
            self.follow(index, new);
        }
        self.events.push_back(Event::Joined {
            job: job.clone(),
            ranks: report.joined,
            too_late: report.too_late,
        });
        self.has_lost_touch &= report.run.is_none();
        self.next_record = orders.record.for_next_job();
        let ending = match &orders.verdict {
            Some(Verdict::Finished { committed, .. }) => {
                Some(Fault::Finished { committed: *committed })
            }
            Some(Verdict::Lost(fault)) => Some(fault.clone()),
            Some(Verdict::NoJob(_)) | None => None,
        };
        match ending {
            Some(fault) => {
                self.records.remove(&job);
                self.ended_jobs.insert(job, fault);
            }
            None => drop(self.records.insert(job, orders.record)),
        }
        // One job's end is not the program's while another goes on.
        let goes_on = |(at, it): (usize, &Agent)| {
            at != index && !it.is_retiring && it.report.orders.verdict.is_none()
        };
        if orders.verdict != before.verdict && !self.agents.iter().enumerate().any(goes_on) {
            self.events.push_back(Event::Verdict(orders.verdict, report.run));
        }
    }

    fn follow(&mut self, index: usize, new: &Assignment) {
        if self.assignment.as_ref().is_some_and(|old| old.duty() != new.duty()) {
            // The program begins anew, so whatever other jobs it had are over.
            for (_, other) in self.agents.iter_mut().enumerate().filter(|(at, _)| *at != index) {
                other.socket.send(&FromLauncher::Dismissed);
                other.is_retiring = true;
            }
            (self.callers, self.records, self.ended_jobs) = Default::default();
        }
        self.assignment = Some(new.clone());
        self.events.push_back(Event::Assigned(new.clone()));
    }

    fn handle_gone(&mut self, index: usize) {
        let agent = self.agents.remove(index);
        let has_ended = matches!(
            agent.report.orders.verdict,
            Some(Verdict::Finished { .. } | Verdict::Lost(_))
        );
        if !agent.is_retiring && !has_ended && self.is_empty() {
            self.has_lost_touch |= agent.report.run.is_some() && self.plan.seeds.len() > 1;
            self.wanted = Some(agent.options);
        }
    }
}
