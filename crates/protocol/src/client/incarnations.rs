//! How a rank's incarnations begin and end: joining, replacing an agent, rejoining and closing.

use super::standing::Phase;
use super::{Client, Driver, ErrorKind, Failure, Need, Poll, Progress, Wait};
use crate::local::Request;
use crate::{Fault, GroupId, Holding, Incarnation, StateName, Step, Time};

/// Where the rank stands.
impl<D: Driver> Client<D> {
    /// The run of the job that the agent serves, once it has said.
    pub fn run(&self) -> Option<u64> {
        self.standing.run()
    }

    /// Whether this incarnation was in the job's first view.
    pub fn is_founder(&self) -> bool {
        self.standing.is_founder()
    }

    /// The process id of the latest agent.
    pub fn agent_pid(&self) -> u32 {
        self.standing.agent_pid()
    }

    /// It changes whenever the agent may be left with inputs that it will never answer for.
    pub fn incarnation(&self) -> Incarnation {
        self.standing.incarnation()
    }

    /// Whether the rank can make calls.
    pub fn is_running(&self) -> bool {
        matches!(self.standing.phase(), Phase::Running)
    }

    /// Whether the agent is gone, and the rank is still open.
    pub fn lacks_agent(&self) -> bool {
        matches!(self.standing.phase(), Phase::Lost(_))
    }

    /// Whether the rank is open, and has an agent.
    pub fn is_connected(&self) -> bool {
        !matches!(self.standing.phase(), Phase::Lost(_) | Phase::Closed)
    }

    /// Fails once the rank has closed.
    pub fn check_open(&self) -> Result<(), Failure> {
        if let Phase::Closed = self.standing.phase() { Err(Failure::closed()) } else { Ok(()) }
    }

    pub(super) fn check_running(&self) -> Result<(), Failure> {
        Err(match (self.standing.phase(), self.is_transactional()) {
            (Phase::Running, _) => return Ok(()),
            (Phase::Stranded(failure) | Phase::Lost(failure), _) => failure.clone(),
            (Phase::Closed, _) => Failure::closed(),
            (Phase::Rejoining, true) => {
                Fault::Uncommitted { iteration: self.participant.committed() }.into()
            }
            (_, true) => Failure::new(
                ErrorKind::AgentLost,
                "this rank has a new agent, and has yet to return to the job. Enter the next iteration",
            ),
            (_, false) => Failure::new(
                ErrorKind::FellBehind,
                "this rank's rejoin has not finished. Call rejoin() again",
            ),
        })
    }
}

/// Coming, and coming back.
impl<D: Driver> Client<D> {
    /// The program waits until `deadline` for a run to admit the rank.
    pub fn begin_start(&mut self, now: Time, deadline: Time) -> Wait {
        Wait::new(now, deadline)
    }

    /// Once it is ready, the driver may [`Client::confirm`]. It fails if the agent is lost.
    pub fn poll_start(&mut self, now: Time, wait: &mut Wait) -> Poll<()> {
        match self.standing.phase() {
            Phase::Starting | Phase::Rejoining => self.wait_on(now, wait, GroupId::WORLD),
            Phase::Joined => Ok(Progress::Ready(())),
            _ => self.check_running().map(Progress::Ready),
        }
    }

    /// The process belongs in the run that has admitted it.
    pub fn confirm(&mut self) {
        self.standing.confirm();
        if self.standing.take_owed_rejoin() {
            self.ask_to_rejoin();
        }
    }

    /// The program gives up all its calls to a plain job, and begins a new incarnation. `None` if it has made no call:
    /// it has then missed nothing, and a new incarnation would lose its subgroups.
    pub fn begin_rejoin(&mut self, now: Time) -> Result<Option<Wait>, Failure> {
        match self.standing.phase() {
            _ if self.is_transactional() => {
                let text =
                    "a transactional job needs no rejoin(). Enter the next iteration instead";
                return Err(Failure::misuse(text));
            }
            Phase::Running if !self.standing.has_called() => return Ok(None),
            Phase::Running | Phase::Stranded(_) => self.ask_to_rejoin(),
            // An earlier rejoin ran out of time, and its request still stands; or else there is no agent to ask.
            _ => self.calls.abandon_held(&self.ended_with_its_incarnation()),
        }
        Ok(Some(Wait::new(now, now.saturating_add(self.timeout))))
    }

    /// It is ready once the rank can make calls.
    pub fn poll_rejoin(&mut self, now: Time, wait: &mut Wait) -> Poll<()> {
        let text = "every agent of the job was lost, so a new run has begun at step 0. Load a \
                    checkpoint before going on";
        match self.poll_running(now, wait)? {
            Progress::Ready(()) if self.is_founder() => {
                Err(Failure::new(ErrorKind::GroupLost, text))
            }
            progress => Ok(progress),
        }
    }

    /// The connection to the agent has ended. `failure` is the error of the calls that were unanswered.
    pub fn handle_agent_lost(&mut self, failure: Failure) {
        if self.is_connected() {
            self.participant.handle_agent_lost();
            self.end_incarnation(Phase::Lost(failure.clone()), &failure);
        }
    }

    /// What to tell the new agent that the driver is about to look for.
    pub fn offer(&mut self) -> Holding {
        self.standing.take_owed_rejoin();
        self.participant.holding()
    }

    /// The driver could not meet a [`Need::Agent`]. That ends the wait, or counts as its timeout.
    pub fn handle_no_agent(&mut self, failure: Failure) {
        self.standing.handle_no_agent(failure);
    }

    /// The driver has found a new agent, with this process id.
    pub fn handle_connected(&mut self, agent_pid: u32) {
        self.standing.handle_connected(agent_pid);
        self.inquiries.handle_new_agent();
        self.groups.handle_new_agent();
        self.following.forget_requests();
        while self.poll_request().is_some() {}
    }

    /// Waits until the rank can make calls, and has an agent that dies meanwhile replaced.
    pub(super) fn poll_running(&mut self, now: Time, wait: &mut Wait) -> Poll<()> {
        let is_new = std::mem::take(&mut wait.is_new);
        let may_retry = |lost: &Failure| lost.kind == ErrorKind::AgentLost && now < wait.deadline;
        match (self.standing.take_no_agent().filter(|_| !is_new), self.standing.phase()) {
            (Some(failure), _) => Err(failure),
            (_, Phase::Lost(lost)) if is_new || may_retry(lost) => {
                Ok(Progress::Needs(Need::Agent(wait.deadline)))
            }
            (_, Phase::Joined) => Ok(Progress::Needs(Need::Confirmation)),
            _ => self.poll_start(now, wait),
        }
    }

    /// An agent that replaces a dead one has to be told again what that one knew.
    pub(super) fn handle_ready(&mut self, run: u64, founded: Option<StateName>, step: Step) {
        if let Phase::Starting = self.standing.phase() {
            self.standing.handle_run(run);
            if self.standing.is_tied() {
                self.request(Request::TiedToReplica);
            }
            self.say_follows();
            self.begin_incarnation(founded, step);
        }
    }

    pub(super) fn begin_incarnation(&mut self, founded: Option<StateName>, step: Step) {
        self.standing.begin_incarnation(founded.is_some());
        self.groups.begin_incarnation(if self.is_transactional() { 0 } else { step });
        if self.is_transactional() {
            self.participant.handle_ready(founded, step);
        }
    }

    pub(super) fn ask_to_rejoin(&mut self) {
        self.end_incarnation(Phase::Rejoining, &self.ended_with_its_incarnation());
        self.request(Request::Rejoin { incarnation: self.standing.incarnation() });
    }

    /// The error of a call whose rank has begun a new incarnation.
    pub(super) fn ended_with_its_incarnation(&self) -> Failure {
        let (kind, text) = match self.is_transactional() {
            true => {
                (ErrorKind::Aborted, "this rank has left the iteration, to load the job's state")
            }
            false => {
                (ErrorKind::Closed, "the call was given up by rejoin(), and its outcome is unknown")
            }
        };
        Failure::new(kind, text)
    }

    /// Fails every unanswered call, and leaves their inputs to the agent.
    fn end_incarnation(&mut self, next: Phase, failure: &Failure) {
        // An agent's death is no decision of the program's, which may still claim the results that have come.
        if !matches!(next, Phase::Lost(_)) {
            self.calls.abandon_held(failure);
        }
        self.standing.end_incarnation(next);
        self.saves.end_incarnation();
        self.following.end_incarnation();
        for id in self.groups.end_incarnation() {
            self.calls.abandon(id, failure.clone());
        }
        self.calls.begin_era();
    }
}

/// Leaving.
impl<D: Driver> Client<D> {
    /// The program is about to close, and gives its calls in flight some time to complete.
    pub fn begin_drain(&mut self, now: Time) -> Wait {
        Wait::new(now, now + self.settings.patience.min(self.timeout))
    }

    /// It is ready once every call has its answer, or has timed out.
    pub fn poll_drain(&mut self, now: Time, wait: &mut Wait) -> Poll<()> {
        match self.calls.any_is_waiting() {
            true => self.wait_on(now, wait, GroupId::WORLD),
            false => Ok(Progress::Ready(())),
        }
    }

    /// How many calls are in flight, as far as the program knows.
    pub fn calls_in_flight(&self) -> usize {
        self.calls.in_flight()
    }

    /// The program says that it is done, but only its exit code will show that: see [`Request::Closing`].
    pub fn announce_closing(&mut self) {
        if self.is_connected() {
            self.request(Request::Closing);
        }
    }

    /// Tells the job that the rank leaves on purpose. It may come before [`Client::close`], or long after.
    pub fn say_goodbye(&mut self) {
        self.request(Request::Close);
    }

    /// Ends all calls and waits, for good. It tells the agent nothing.
    pub fn close(&mut self) {
        self.participant.resign();
        self.end_incarnation(Phase::Closed, &Failure::closed());
    }
}
