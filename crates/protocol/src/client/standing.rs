//! Whether a rank is in its job, and has an agent.

use super::Failure;
use crate::Incarnation;

#[derive(Debug)]
pub(super) enum Phase {
    /// The agent has yet to say that the job runs.
    Starting,
    /// The agent has yet to say that the new incarnation has begun.
    Rejoining,
    /// The agent has said either, and the driver has yet to confirm that the process belongs in that run.
    Joined,
    Running,
    /// Calls fail with this until the rank rejoins.
    Stranded(Failure),
    /// As `Stranded`, and the agent is gone too.
    Lost(Failure),
    Closed,
}

pub(super) struct Standing {
    phase: Phase,
    agent_pid: u32,
    /// It changes whenever an incarnation ends, and a rejoin gives it to the agent as the new one's name.
    incarnation: Incarnation,
    /// The run of the job that the agent serves, once it has said.
    run: Option<u64>,
    /// This incarnation was in the job's first view.
    is_founder: bool,
    has_called: bool,
    /// The rank has lost its state since it last offered that, and could not say so at the time.
    owes_rejoin: bool,
    /// The rank also talks to the rest of its replica through another library.
    is_tied: bool,
    /// Why the driver has found no new agent, until the wait that asked for one has been told.
    no_agent: Option<Failure>,
}

impl Standing {
    pub fn new(agent_pid: u32, incarnation: Incarnation) -> Standing {
        let (run, is_founder, has_called, owes_rejoin, is_tied, no_agent) = Default::default();
        let phase = Phase::Starting;
        Standing {
            phase,
            agent_pid,
            incarnation,
            run,
            is_founder,
            has_called,
            owes_rejoin,
            is_tied,
            no_agent,
        }
    }

    pub fn phase(&self) -> &Phase {
        &self.phase
    }

    pub fn is_rejoining(&self) -> bool {
        matches!(self.phase, Phase::Rejoining)
    }

    pub fn agent_pid(&self) -> u32 {
        self.agent_pid
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn run(&self) -> Option<u64> {
        self.run
    }

    pub fn is_founder(&self) -> bool {
        self.is_founder
    }

    /// Whether this incarnation has made a call.
    pub fn has_called(&self) -> bool {
        self.has_called
    }

    pub fn is_tied(&self) -> bool {
        self.is_tied
    }

    /// Returns whether that is news.
    pub fn tie(&mut self) -> bool {
        !std::mem::replace(&mut self.is_tied, true)
    }

    pub fn handle_call(&mut self) {
        self.has_called = true;
    }

    pub fn handle_run(&mut self, run: u64) {
        self.run = Some(run);
    }

    pub fn handle_no_agent(&mut self, failure: Failure) {
        self.no_agent = Some(failure);
    }

    pub fn take_no_agent(&mut self) -> Option<Failure> {
        self.no_agent.take()
    }

    pub fn handle_connected(&mut self, agent_pid: u32) {
        assert!(matches!(self.phase, Phase::Lost(_)), "only a lost agent is replaced");
        (self.phase, self.agent_pid) = (Phase::Starting, agent_pid);
    }

    pub fn begin_incarnation(&mut self, is_founder: bool) {
        (self.phase, self.is_founder) = (Phase::Joined, is_founder);
    }

    pub fn confirm(&mut self) {
        assert!(
            matches!(self.phase, Phase::Joined),
            "only a run that has admitted the rank is confirmed"
        );
        self.phase = Phase::Running;
    }

    /// A plain job has gone on without the rank.
    pub fn strand(&mut self, failure: Failure) {
        if let Phase::Running = self.phase {
            self.phase = Phase::Stranded(failure);
        }
    }

    pub fn end_incarnation(&mut self, next: Phase) {
        (self.phase, self.has_called) = (next, false);
        self.incarnation.0 = self.incarnation.0.wrapping_add(1);
    }

    pub fn owe_rejoin(&mut self) {
        self.owes_rejoin = true;
    }

    pub fn take_owed_rejoin(&mut self) -> bool {
        std::mem::take(&mut self.owes_rejoin)
    }
}
