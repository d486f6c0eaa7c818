//! The agent's end of the socket to its launcher: see [`driftsum_ipc::launcher`]. The node decides what the launcher should
//! do. This passes that on, and gives the node the one thing that only the launcher sees: how each rank has exited.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::io::ErrorKind::{BrokenPipe, UnexpectedEof};
use std::os::fd::OwnedFd;
use std::time::Duration;

use driftsum_ipc::auth::Hello;
use driftsum_ipc::launcher::{self, Briefing, FromLauncher, Report, ToLauncher};
use driftsum_ipc::{Options, Receiver, Sender};
use driftsum_protocol::local::{EndsBy, Notice, Request};
use driftsum_protocol::{
    Duty, Fate, Fault, Launch, Node, Oath, Rank, Step, Time, Verdict, iteration,
};

use crate::memory::{Buffer, HostMemory, Input};
use crate::poller::{Interest, Poller, Source};

/// Orders list every host, so they are read no more often than this.
const REPORT_GAP: Duration = Duration::from_millis(20);

/// What the launcher has said to a new agent.
pub enum Reception {
    Serve(Box<Launcher>),
    /// The agent has no launcher that restarts its ranks.
    Alone,
    Refused(Box<Fault>),
    /// The launcher has died, or has no use for this agent any more.
    HungUp,
}

/// How far a rank's processes have come.
#[derive(Default)]
struct Progress {
    /// The count of commits that its last attempt would lead to, and that of the last commit it was in.
    attempted: Step,
    committed: Step,
    /// A process has failed since that commit.
    has_failed: bool,
    /// See [`Report::too_late`].
    is_too_late: bool,
    ends_by: Option<EndsBy>,
}

pub struct Launcher {
    sender: Sender,
    receiver: Receiver,
    pub launch: Launch,
    /// Where the log goes while no rank is connected.
    pub log: Option<OwnedFd>,
    hang_timeout: Option<Duration>,
    /// The `timeout` of the last rank that came.
    timeout: Duration,
    /// The last report that was sent.
    sent: Report,
    /// These follow the next report, so that the launcher knows of a verdict before it acts on them.
    fates: Vec<(Rank, Fate)>,
    has_served: bool,
    joined: BTreeSet<Rank>,
    progress: BTreeMap<Rank, Progress>,
    tied_replica_size: Option<u32>,
    replica_size: Option<u32>,
    /// The ranks whose last word was `Closing`, and those of them that have since failed.
    closing: BTreeSet<Rank>,
    failed_after_closing: BTreeSet<Rank>,
    is_stopping: bool,
    is_superseded: bool,
    /// The launcher's ranks have ended, and it has left or is about to.
    pub has_left: bool,
    /// The agent should exit at once, since another takes its seat.
    pub must_give_way: bool,
    /// A rank has joined or left. Should this agent die, the next must know that the job had come so far.
    is_urgent: bool,
    next_report: Time,
    oath: Oath,
    wake_at: Option<Time>,
}

impl Launcher {
    /// Waits for the launcher's briefing, and adds its seeds to `options`.
    pub fn call(options: &mut Options) -> io::Result<Reception> {
        let (briefing, sender, mut receiver) = match launcher::call(options) {
            Ok(Some(answer)) => answer,
            Ok(None) => return Ok(Reception::Alone),
            Err(error) if matches!(error.kind(), UnexpectedEof | BrokenPipe) => {
                return Ok(Reception::HungUp);
            }
            Err(error) => return Err(error),
        };
        let (launch, mut seeds, hang_timeout) = match briefing {
            Briefing::Serve { launch, seeds, hang_timeout } => (launch, seeds, hang_timeout),
            Briefing::Apart => return Ok(Reception::Alone),
            Briefing::Refuse(fault) => return Ok(Reception::Refused(fault.into())),
        };
        let known = BTreeSet::from_iter(seeds.clone());
        seeds.extend(options.seeds.drain(..).filter(|seed| !known.contains(seed)));
        options.seeds = seeds;
        Ok(Reception::Serve(Box::new(Launcher {
            log: Some(receiver.take_descriptor()?),
            sender,
            receiver,
            launch,
            hang_timeout,
            timeout: options.timeout,
            sent: Report::default(),
            fates: Vec::new(),
            has_served: false,
            joined: BTreeSet::new(),
            progress: BTreeMap::new(),
            tied_replica_size: None,
            replica_size: None,
            closing: BTreeSet::new(),
            failed_after_closing: BTreeSet::new(),
            is_stopping: false,
            is_superseded: false,
            has_left: false,
            must_give_way: false,
            is_urgent: false,
            oath: Oath::default(),
            next_report: Time::ZERO,
            wake_at: Some(Time::ZERO),
        })))
    }

    pub fn register(&self, poller: &Poller) -> io::Result<()> {
        poller.registry.add(&self.receiver, Source::Launcher, Interest::READ)
    }

    pub fn unregister(&self, poller: &Poller) {
        let _ = poller.registry.remove(&self.receiver);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.wake_at
    }

    /// Whether no rank has come since this host's ranks were last started together. Until one has, the agent's options
    /// are not known to be those that the program wants.
    pub fn is_unused(&self) -> bool {
        !self.has_served
    }

    pub fn is_spare(&self) -> bool {
        self.sent.orders.assignment.as_ref().is_some_and(|it| it.place.is_none())
    }

    /// Sends a last message, before the agent exits.
    pub fn say(&mut self, message: &ToLauncher) {
        self.sender.push(message);
        self.flush();
    }

    /// Has the agent exit at once, and says why.
    pub fn give_way(&mut self, why: &ToLauncher) {
        self.must_give_way = true;
        self.say(why);
    }

    pub fn handle_hello(&mut self, hello: &Hello) {
        (self.has_served, self.timeout) = (true, hello.timeout);
        self.replica_size = hello.settings.replica_size;
        self.progress.entry(hello.rank).and_modify(|it| it.ends_by = None);
        self.closing.remove(&hello.rank);
        self.failed_after_closing.remove(&hello.rank);
    }

    pub fn handle_notice(&mut self, rank: Rank, notice: &Notice<Buffer>) {
        match notice {
            Notice::Ready { .. } => {
                self.joined.insert(rank);
                self.is_urgent = true;
            }
            Notice::Iteration(iteration::Notice::Entered(entry)) => {
                self.progress.entry(rank).or_default().attempted = entry.to.count
            }
            Notice::Iteration(iteration::Notice::Committed) => {
                let progress = self.progress.entry(rank).or_default();
                (progress.committed, progress.has_failed) = (progress.attempted, false);
            }
            Notice::Iteration(iteration::Notice::Denied(Fault::Finished { committed })) => {
                if let Some(progress) = self.progress.get_mut(&rank) {
                    progress.is_too_late = progress.has_failed && progress.committed >= *committed;
                    self.is_urgent |= progress.is_too_late;
                }
            }
            _ => {}
        }
    }

    /// Returns whether the node should hear of the request. If not, it should count the rank as lost.
    pub fn handle_request(&mut self, rank: Rank, request: &Request<Input>) -> bool {
        self.is_urgent |= matches!(request, Request::Close | Request::Closing | Request::Ends(_));
        let has_finished =
            self.progress.get(&rank).is_some_and(|it| it.ends_by == Some(EndsBy::Itself));
        let is_stopped = self.is_stopping && !has_finished;
        match request {
            Request::Ends(cause) => self.progress.entry(rank).or_default().ends_by = Some(*cause),
            Request::TiedToReplica => self.tied_replica_size = self.replica_size,
            Request::Closing if !is_stopped => drop(self.closing.insert(rank)),
            _ => {}
        }
        // A host that is being drained leaves its place to a spare, or to its own next launcher.
        let is_drained = is_stopped && self.launch.slots.len() > 1;
        !(is_drained && matches!(request, Request::Close | Request::Closing))
    }

    /// The launcher's new messages. Pass each to [`Launcher::handle`].
    pub fn receive(&mut self, poller: &Poller) -> Vec<FromLauncher> {
        let mut messages = Vec::new();
        while !self.has_left {
            match self.receiver.receive(Some(Duration::ZERO)) {
                Ok(None) => break,
                Ok(Some(FromLauncher::Leaving)) | Err(_) => {
                    self.unregister(poller);
                    self.has_left = true;
                    messages.push(FromLauncher::Leaving);
                }
                Ok(Some(message)) => {
                    // This must take effect before the ranks' requests of the same turn.
                    self.is_stopping |=
                        matches!(message, FromLauncher::Notice | FromLauncher::Stopping);
                    messages.push(message);
                }
            }
        }
        messages
    }

    /// Whether an exit is that of a rank which the node has asked for.
    pub fn is_current(node: &Node<HostMemory>, duty: Duty) -> bool {
        node.orders().assignment.is_none_or(|ours| ours.duty() == duty)
    }

    /// The node must already know that the ranks which the message is about have gone.
    pub fn handle(&mut self, now: Time, node: &mut Node<HostMemory>, message: FromLauncher) {
        match message {
            FromLauncher::Exited { rank, succeeded, duty } => {
                if Self::is_current(node, duty) {
                    let fate = self.handle_exit(now, node, rank, succeeded);
                    self.fates.push((rank, fate));
                }
            }
            FromLauncher::Superseded => {
                self.is_superseded = true;
                for rank in std::mem::take(&mut self.failed_after_closing) {
                    node.handle_rank_exited(now, rank, true);
                }
            }
            FromLauncher::Dismissed => self.must_give_way = true,
            FromLauncher::Unfit => node.handle_unfit(now),
            FromLauncher::GivenUp(rank) => node.handle_rank_given_up(rank),
            FromLauncher::SeesCheckpoint(sees) => node.set_sees_checkpoint(sees),
            FromLauncher::Notice => node.handle_notice(now),
            FromLauncher::Stopping => node.handle_ranks_signalled(now),
            FromLauncher::Leaving => node.handle_launcher_left(now),
        }
        self.next_report = now;
    }

    fn handle_exit(
        &mut self,
        now: Time,
        node: &mut Node<HostMemory>,
        rank: Rank,
        succeeded: bool,
    ) -> Fate {
        self.joined.remove(&rank);
        self.progress.entry(rank).or_default().has_failed |= !succeeded;
        if self.closing.remove(&rank) && !succeeded {
            if self.is_superseded {
                node.handle_rank_exited(now, rank, true);
                return Fate::Restart;
            }
            self.failed_after_closing.insert(rank);
        }
        node.handle_rank_exited(now, rank, succeeded)
    }

    /// Tells the launcher what has changed. It never waits for a launcher that doesn't read.
    pub fn report(&mut self, now: Time, node: &Node<HostMemory>, is_last: bool) {
        let oath = node.oath();
        let has_sworn = std::mem::replace(&mut self.oath, oath) != oath;
        let is_urgent = std::mem::take(&mut self.is_urgent) || is_last;
        if !is_urgent && (now < self.next_report || !self.flush()) {
            if has_sworn {
                self.sent.orders.record = node.orders().record;
                self.sender.push(&ToLauncher::Report(self.sent.clone().into()));
                self.flush();
            }
            self.wake_at = Some(now + REPORT_GAP);
            return;
        }
        let mut orders = node.orders();
        // A program that takes long to call `init`, or never does, has not missed its job.
        let is_waiting = !self.has_served && !self.is_spare();
        orders.verdict.take_if(|it| is_waiting && matches!(it, Verdict::NoJob(_)));
        if let (Some(old), Some(new)) = (&self.sent.orders.assignment, &orders.assignment)
            && old.duty() != new.duty()
        {
            (self.has_served, self.tied_replica_size, self.is_superseded) = (false, None, false);
            (self.joined, self.progress, self.closing, self.failed_after_closing) =
                Default::default();
        }
        // At half of `timeout`, the ranks that wait have time left to see the replacement start.
        let limit = self.hang_timeout.unwrap_or(self.timeout / 2);
        let waiting = orders.hung.extract_if(.., |hung| now < hung.since + limit);
        self.wake_at = waiting.map(|hung| hung.since + limit).min();
        let report = Report {
            orders,
            run: node.run_number(),
            has_served: self.has_served,
            joined: self.joined.iter().copied().collect(),
            too_late: self.progress.iter().filter(|it| it.1.is_too_late).map(|it| *it.0).collect(),
            tied_replica_size: self.tied_replica_size,
            ends_by: self.progress.iter().filter_map(|it| Some((*it.0, it.1.ends_by?))).collect(),
        };
        if report != self.sent {
            self.sender.push(&ToLauncher::Report(report.clone().into()));
        }
        for (rank, fate) in self.fates.drain(..) {
            self.sender.push(&ToLauncher::Fate(rank, fate));
        }
        (self.sent, self.next_report) = (report, now + node.between_orders(REPORT_GAP));
        if !self.flush() {
            self.wake_at = Some(self.next_report);
        }
    }

    /// Returns whether nothing is left to send. A launcher that has gone is noticed by reading.
    fn flush(&mut self) -> bool {
        self.sender.flush(Some(Duration::ZERO)).unwrap_or(true)
    }
}
