//! A rank's side of a job: the order of its calls, their deadlines, its votes, and how it rejoins and closes.
//!
//! The library's session and the simulator's ranks both drive this one machine. A driver reports notices and the time,
//! and after every input it sends what [`Client::poll_request`] gives and does what [`Client::take_chores`] gives.
//!
//! Whatever a program can block in is a pair of methods. `begin_*` gives a value that stands for the wait, and `poll_*`
//! is then called with it until it is [`Progress::Ready`] or fails. Any number of threads may wait at once.
//!
//! | part | owns |
//! |---|---|
//! | `standing` | whether the rank is in the job, and has an agent |
//! | `groups` | each group's unanswered calls, and the number of its next |
//! | `calls` | whether each call may write to the program's buffers, and what the program has been told |
//! | `saves` | which copies of the state are due, or are being written |
//! | `following` | which record or snapshot the program must make, or apply |
//! | `barriers` | whether the rank's replica has come far enough for a call across replicas |
//! | `overdue` | whether a wait that has run out goes on, for the sake of the state |
//! | `array_loan` | one call's shared array, while the agent may store into it |
//! | `peeks` | the questions of receives from any source |
//! | `inquiries` | what the agent was asked when a wait was about to run out |
//!
//! `collectives`, `iterations` and `incarnations` hold the waits, and no state.

mod array_loan;
mod barriers;
mod calls;
mod collectives;
mod failure;
mod following;
mod groups;
mod incarnations;
mod inquiries;
mod iterations;
mod outputs;
mod overdue;
mod peeks;
mod saves;
mod standing;
#[cfg(test)]
mod tests;
mod unclaimed;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

pub use self::array_loan::{ArrayLoan, Found, LentArray};
use self::barriers::Barriers;
pub use self::calls::{Binding, CallId, Chore};
use self::calls::{Calls, Told};
pub use self::collectives::{CallWait, Intent, Submission};
pub use self::failure::{Cause, ErrorKind, Failure};
use self::following::Following;
use self::groups::Groups;
pub use self::groups::{GroupToken, Reuse};
use self::inquiries::{Inquiries, Verdict};
use self::iterations::Blocks;
pub use self::iterations::{BlockId, Entered, Entering, Exit, REPORT_EVERY};
pub use self::outputs::Extent;
use self::overdue::Overdue;
pub use self::peeks::Peek;
use self::peeks::Peeks;
pub use self::saves::SavePlace;
use self::saves::Saves;
use self::standing::{Phase, Standing};
use crate::iteration::{Participant, Stage};
use crate::local::{Completed, Notice, Request, WAITING_EVERY};
use crate::{Fault, GroupId, Holding, Incarnation, Item, Settings, StateName, Step, Time};

/// How often a wait asks the agent whether it can still end.
pub const PROBE_EVERY: Duration = Duration::from_millis(100);

/// How a driver names memory. The client only passes these on.
pub trait Driver {
    /// The bytes that a call hands over.
    type Input;
    /// The bytes that the agent hands back.
    type Output;
    /// The driver's record of a call, with its buffers.
    type Call: Clone;

    /// The input, of no bytes, for a barrier that the client makes by itself: see [`Client::is_own_barrier`].
    fn no_input(barrier: Binding) -> Self::Input;
}

/// What a poll of a wait gives.
pub type Poll<T> = Result<Progress<T>, Failure>;

/// How far a wait has come.
#[derive(Debug, PartialEq, Eq)]
pub enum Progress<T> {
    /// It is over.
    Ready(T),
    /// The driver must see to this, and then poll again. If there are chores, it does those instead.
    Needs(Need),
}

/// What a wait needs of the driver.
#[derive(Debug, PartialEq, Eq)]
pub enum Need {
    /// Wait for a notice, or for another thread's input, but no longer than until this time.
    Sleep(Time),
    /// The same, in a wait that will end within a second, and that the program can't interrupt.
    Linger(Time),
    /// Pass on the notices that have come. A process that was stopped finds its time up, with the answer unread.
    CatchUp,
    /// Find or start an agent by this time, with [`Client::offer`]. Then call [`Client::handle_connected`], or else
    /// [`Client::handle_no_agent`].
    Agent(Time),
    /// A run has admitted the rank. If the process belongs in it, call [`Client::confirm`].
    Confirmation,
    /// Tell the user this, in the log.
    Warning(String),
    /// Copy the program's state, which is this one, even if there are chores. Write it in the background, and then call
    /// [`Client::handle_saved`].
    Save(StateName),
    /// Seal the record of the last commit, or copy the whole state, even if there are chores. Either leads to this state. Then call
    /// [`Client::handle_made`].
    Make(Item, StateName),
    /// Apply the record or the snapshot that [`Client::begin_replay`] gives, even if there are chores.
    Replay,
}

/// One thread's wait for its agent.
#[derive(Debug)]
pub struct Wait {
    deadline: Time,
    probed: Time,
    has_caught_up: bool,
    /// It has yet to look for an agent, and will do so whatever became of the last one.
    is_new: bool,
}

impl Wait {
    fn new(now: Time, deadline: Time) -> Wait {
        Wait { deadline, probed: now, has_caught_up: false, is_new: true }
    }
}

/// The agent's answer fits no call, so the connection is of no more use.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("its answer does not fit the call")]
pub struct Misfit;

/// One rank's side of a job.
pub struct Client<D: Driver> {
    settings: Settings,
    timeout: Duration,
    standing: Standing,
    groups: Groups,
    calls: Calls<D>,
    inquiries: Inquiries,
    participant: Participant,
    blocks: Blocks,
    saves: Saves,
    following: Following<D::Output>,
    barriers: Option<Barriers>,
    overdue: Overdue,
    peeks: Peeks,
    /// When the agent may next be told that the program is waiting.
    next_waiting: Time,
    /// When watched calls may next be asked about, and each group's oldest as of the last time.
    watched: (Time, BTreeSet<CallId>),
    requests: VecDeque<Request<D::Input>>,
}

impl<D: Driver> Client<D> {
    /// A rank that holds this, and has just connected to the agent with this process id. Its waits last for `timeout`.
    /// The names of its later incarnations follow from `seed`, which must be random.
    pub fn new(
        settings: Settings,
        timeout: Duration,
        holding: Holding,
        agent_pid: u32,
        seed: u64,
    ) -> Self {
        Client {
            standing: Standing::new(agent_pid, Incarnation(seed)),
            groups: Groups::new(settings.world_size),
            settings,
            timeout,
            calls: Calls::new(timeout),
            inquiries: Inquiries::default(),
            participant: Participant::new(holding),
            blocks: Blocks::default(),
            saves: Saves::default(),
            following: Following::default(),
            barriers: None,
            overdue: Overdue::default(),
            peeks: Peeks::default(),
            next_waiting: Time::ZERO,
            watched: Default::default(),
            requests: VecDeque::new(),
        }
    }

    /// The agent has said something.
    pub fn handle_notice(&mut self, now: Time, notice: Notice<D::Output>) -> Result<(), Misfit> {
        self.inquiries.handle_word();
        match notice {
            Notice::Partial { group, step, attempt, result, bytes } => {
                if let Some(id) = self.groups.find(group, step) {
                    self.calls.handle_partial(id, attempt, result, bytes);
                }
            }
            Notice::Done { group, step, outcome } if self.is_own_barrier(group) => {
                self.handle_barrier(step, outcome.as_ref().err());
            }
            Notice::Done { group, step, outcome } => {
                self.handle_answer(now, group, step, outcome)?
            }
            Notice::Stuck { group, fault: fault @ Fault::Departed { .. } } => {
                let failure = self.failure(group, fault);
                for id in Vec::from_iter(self.groups.unanswered(group)) {
                    self.park(id, failure.clone(), Told::Nothing);
                }
            }
            Notice::Stuck { group, fault } => self.inquiries.handle_reason(group, fault),
            Notice::Ready { run, founder, step, state, .. } => {
                self.handle_ready(run, founder.then_some(state), step);
            }
            Notice::Rejoined { step } if self.standing.is_rejoining() => {
                self.begin_incarnation(None, step);
            }
            Notice::Rejoined { .. } => {}
            Notice::Feed(notice) => self.handle_feed(notice),
            Notice::NewRun { run, .. } => self.standing.handle_run(run),
            // Until the new incarnation has begun, these are about the old one.
            Notice::Iteration(_) | Notice::Save if self.standing.is_rejoining() => {}
            Notice::Save => self.saves.asked += 1,
            Notice::Sought(by) => _ = self.saves.seekers.insert(by),
            Notice::Away(ranks) => self.saves.away = self.saves.away.take().map(|_| ranks),
            Notice::Passed(state) => self.saves.receipt = Some(state),
            Notice::List => self.saves.must_list = true,
            Notice::Peeked { ticket, groups } => self.peeks.handle_answer(ticket, groups),
            Notice::Iteration(notice) => {
                let was_deciding = self.participant.stage() == Stage::Deciding;
                self.participant.handle_notice(notice);
                if let (true, Stage::Updating, Some(entry)) =
                    (was_deciding, self.participant.stage(), self.participant.entry())
                {
                    self.following.handle_commit(entry.from, entry.to);
                }
            }
            Notice::HostLeaves => self.saves.host_leaves = true,
            Notice::GiveUp => self.hurry_to_save(),
            Notice::Refused(fault) => self.handle_agent_lost(fault.into()),
        }
        Ok(())
    }

    /// The next thing to tell the agent.
    pub fn poll_request(&mut self) -> Option<Request<D::Input>> {
        self.requests
            .pop_front()
            .or_else(|| self.participant.poll_request().map(Request::Iteration))
    }

    /// The work on calls' buffers that is due, in order. The driver may do it outside its locks, and reports each with
    /// [`Client::handle_chore_done`], unless it says otherwise.
    pub fn take_chores(&mut self) -> Vec<(D::Call, Chore<D::Output>)> {
        self.calls.take_chores()
    }

    /// How long a wait lasts, unless it has a limit of its own.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The rank's part in iterations.
    pub fn participant(&self) -> &Participant {
        &self.participant
    }

    /// Matches an answer to its call. Answers for an earlier incarnation find none, and are ignored.
    fn handle_answer(
        &mut self,
        now: Time,
        group: GroupId,
        step: Step,
        mut outcome: Result<Completed<D::Output>, Fault>,
    ) -> Result<(), Misfit> {
        let host_rate = outcome.as_ref().ok().map(|it| it.host_rate);
        let Some(id) = self.groups.handle_answer(group, step, host_rate)? else { return Ok(()) };
        // The agent's explanation was about the step that has just ended. The calls behind it have yet to have their turn.
        if self.inquiries.forget(group) {
            self.groups.unanswered(group).for_each(|later| self.calls.postpone(now, later));
        }
        if let (Err(fault @ Fault::FellBehind { .. }), false) = (&outcome, self.is_transactional())
        {
            self.standing.strand(fault.clone().into());
        }
        if let Some(attempt) = self.calls.binding(id).and_then(|it| it.made_in) {
            outcome = self.participant.screen(attempt, outcome);
            self.participant.handle_answer(attempt, outcome.as_ref().err());
        }
        let outcome = outcome.map_err(|fault| self.failure(group, fault));
        self.calls.handle_answer(id, outcome);
        Ok(())
    }

    fn is_transactional(&self) -> bool {
        self.settings.replica_size.is_some()
    }

    /// Queues a request, behind all that the participant has said so far.
    fn request(&mut self, request: Request<D::Input>) {
        let earlier = std::iter::from_fn(|| self.participant.poll_request());
        self.requests.extend(earlier.map(Request::Iteration).chain([request]));
    }

    /// Converts a fault of `group` into the user's error. The agent's step numbers inside an attempt are internal, so
    /// they are not shown.
    fn failure(&self, group: GroupId, fault: Fault) -> Failure {
        let (failure, iteration) = (Failure::from(fault), self.participant.committed());
        match group {
            GroupId::COMMITS => failure.renamed("iteration", iteration),
            _ if group.is_provisional() => failure.renamed("a call in iteration", iteration),
            _ => failure,
        }
    }

    /// The program goes on waiting for something in `group`, unless its time is up.
    fn wait_on<T>(&mut self, now: Time, wait: &mut Wait, group: GroupId) -> Poll<T> {
        self.say_waiting(now);
        self.wait_quietly(now, wait, group)
    }

    /// The same, without telling the agent that the program is waiting.
    fn wait_quietly<T>(&mut self, now: Time, wait: &mut Wait, group: GroupId) -> Poll<T> {
        if now >= wait.probed + PROBE_EVERY {
            wait.probed = now;
            self.probe(group);
        }
        let checked = self.check_deadline(now, group, wait.deadline);
        match (std::mem::replace(&mut wait.has_caught_up, checked.is_err()), checked) {
            (_, Ok(until)) => {
                Ok(Progress::Needs(Need::Sleep(until.min(wait.probed + PROBE_EVERY))))
            }
            (false, Err(_)) => Ok(Progress::Needs(Need::CatchUp)),
            (true, Err(failure)) => Err(failure),
        }
    }

    /// When to look at a wait for `group` again, or the error that ends it.
    fn check_deadline(
        &mut self,
        now: Time,
        group: GroupId,
        deadline: Time,
    ) -> Result<Time, Failure> {
        match self.inquiries.check(now, group, deadline) {
            Verdict::WaitUntil(time) => Ok(time),
            Verdict::AskAndWaitUntil(time) => {
                self.request(Request::Explain { group });
                Ok(time)
            }
            Verdict::Stuck(fault) => Err(self.failure(group, fault)),
            Verdict::AgentSilent => Err(Failure::agent_silent(self.standing.agent_pid())),
        }
    }

    /// Asks the agent whether a group waits for ranks that have left for good. It answers only if so.
    fn probe(&mut self, group: GroupId) {
        if matches!(self.standing.phase(), Phase::Starting | Phase::Running) {
            self.request(Request::Probe { group });
        }
    }

    /// Tells the agent that the program is waiting, unless it was told lately. A rank that stops saying so can be
    /// dropped for holding up a step, whatever other calls it has made.
    fn say_waiting(&mut self, now: Time) {
        if now >= self.next_waiting && self.is_running() {
            self.next_waiting = now + WAITING_EVERY;
            self.request(Request::Waiting);
        }
    }
}
