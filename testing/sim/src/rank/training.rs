//! The training loop of a transactional job, as a user would write it.

use driftsum_protocol::iteration::{self, Attempt, Entry, Heal, Stage};
use driftsum_protocol::local::Request;
use driftsum_protocol::{Collective, DataType, Fault, Signature, Time};

use super::{Activity, Effect, Part, Process};
use crate::memory::{Simulated, State, StepName};
use crate::program::{Planned, Program, Training};
use crate::world::Observation;

/// An error in the application's own code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exception {
    /// In an iteration's body, after some of its calls.
    InBody,
    /// In `load` or `update`, which leave the state half changed.
    InCallback,
    /// The wait for a vote's outcome runs out, so the client asks for an abort and waits on.
    VoteTimesOut,
}

/// How far a rank has come in its training loop.
#[derive(Clone, Debug)]
pub enum Milestone {
    /// It has asked to enter an iteration.
    Asked,
    /// It has entered an attempt, and perhaps has state to send or load first.
    Entered(Entry),
    /// It begins the body of an attempt that may yet commit, from this state.
    Running(Attempt, State),
    Voted(Attempt),
    /// It has asked for the attempt to be aborted.
    GaveUp(Attempt),
    /// It has heard that the attempt committed, and is about to run `update`.
    Committed(Attempt),
    /// It has run `update`, which gave this state.
    Updated(Attempt, State),
    /// It has left an attempt, and won't run `update`.
    Forgot,
    Denied(Fault),
}

impl<M: Simulated> Process<M> {
    fn reach(&mut self, milestone: Milestone) {
        let Process { rank, incarnation, .. } = *self;
        let run = self.attempt.map_or(self.run.expect("it has begun"), |_| self.aim.0);
        self.observe(Observation::Reached { run, rank, incarnation, milestone });
    }

    /// Forwards the participant's requests to the agent. They must precede any later call.
    pub(super) fn pass_on_requests(&mut self) {
        while let Some(request) = self.participant.poll_request() {
            tracing::debug!("says {request:?}");
            match (&request, self.attempt) {
                (iteration::Request::Vote, Some(it)) => self.reach(Milestone::Voted(it)),
                (iteration::Request::Abort(_), Some(it)) => self.reach(Milestone::GaveUp(it)),
                (iteration::Request::Loaded, _) => {}
                _ => self.reach(Milestone::Asked),
            }
            self.request(Request::Iteration(request));
        }
    }

    pub(super) fn enter_iteration(&mut self) {
        // An error also shows in the participant's stage, and is handled there.
        self.participant.enter().ok();
        self.activity = Activity::Following;
    }

    /// Does what the participant's stage calls for, unless that is to wait.
    pub(super) fn follow(&mut self, now: Time, program: &mut Program) -> bool {
        if let Some(entry) = self.participant.entry().filter(|_| self.attempt.is_none()).cloned() {
            (self.attempt, self.round) = (Some(entry.attempt), entry.attempt.number);
            self.aim = (self.run.expect("it has begun"), entry.to);
            // It is about to load, and may keep no other state.
            self.name = self.name.filter(|&it| it == entry.from);
            self.results.clear();
            self.reach(Milestone::Entered(entry));
        }
        match (self.participant.stage(), self.attempt) {
            (Stage::Healing, _) => self.begin_healing(program),
            (Stage::Running, Some(attempt)) => {
                if !self.participant.is_aborted() {
                    self.reach(Milestone::Running(attempt, self.state));
                }
                self.compute(now, program);
            }
            (Stage::Deciding, _) if self.is_disconnected => self.reconnect(),
            (Stage::Deciding, _) if self.exception == Some(Exception::VoteTimesOut) => {
                self.exception = None;
                self.participant.withdraw("its vote timed out");
            }
            (Stage::Updating, Some(attempt)) => {
                self.reach(Milestone::Committed(attempt));
                let update = program.training.as_ref().expect("it trains").update;
                self.busy_until(Activity::Updating, self.calls.copied_at.max(now) + update);
            }
            (Stage::Between, _) => {
                self.reach(Milestone::Forgot);
                self.calls.reclaim_inputs();
                self.go_outside(program);
            }
            (Stage::Failed, _) => {
                let fault = self.participant.failure().expect("it has failed").clone();
                tracing::debug!("is denied: {fault}");
                // Other ranks may be let in later, if a replacement comes. They must not wait for this one.
                let ends = matches!(fault, Fault::Departed { .. }) && program.rounds == u64::MAX;
                self.reach(Milestone::Denied(fault));
                self.activity = Activity::Denied;
                if ends {
                    if !self.is_launched {
                        self.request(Request::Close);
                    }
                    self.effects.push(Effect::Restart);
                    return false;
                }
            }
            _ => return false,
        }
        true
    }

    fn heal(&self) -> Option<&Heal> {
        self.participant.entry()?.heal.as_ref()
    }

    fn begin_healing(&mut self, program: &mut Program) {
        let Heal { group, donor } = self.heal().expect("there is state to move");
        let root = group.index_of(*donor).expect("the donor is in its group") as u32;
        let (group, collective) = (program.index_of(group), Collective::Broadcast { root });
        let piece = |&count| {
            let signature = Signature::new(collective, DataType::U8, count);
            Planned { group, signature, mismatch: None }
        };
        let pieces = Vec::from_iter(program.training.iter().flat_map(|it| &it.state).map(piece));
        self.plan(Part::Healing, self.attempt, &pieces, program);
    }

    pub(super) fn end_healing(&mut self, now: Time, training: &Training) {
        let has_all_pieces = self.results_of_attempt().count() == training.state.len();
        if has_all_pieces && self.heal().is_some_and(|heal| heal.donor != self.rank) {
            self.busy_until(Activity::Loading, now + training.load);
        } else {
            self.go_on_to_body();
        }
    }

    pub(super) fn load(&mut self) {
        let mut pieces = Vec::from_iter(self.results_of_attempt().map(|(_, it)| M::state_in(it)));
        pieces.dedup();
        self.state = if let [state] = pieces[..] { state } else { State::DAMAGED };
        if !self.callback_raises() {
            self.name = self.participant.entry().map(|entry| entry.from);
            self.participant.loaded();
            self.go_on_to_body();
        }
    }

    fn go_on_to_body(&mut self) {
        self.results.clear();
        self.participant.healed();
        self.activity = Activity::Following;
    }

    /// Leaves the body before all its results are in, if it raises, unwinds or doesn't wait. Says whether it did.
    pub(super) fn leaves_early(&mut self, program: &Program) -> bool {
        let Some(training) = &program.training else { return false };
        let is_last_chance = self.to_call.is_empty();
        if self.exception == Some(Exception::InBody) && (is_last_chance || self.rng.chance(30)) {
            self.exception = None;
            self.participant.abort("its body raised");
            self.activity = Activity::Following;
        } else if self.participant.is_aborted() || is_last_chance && !training.waits_for_results {
            self.leave_iteration();
        } else {
            return false;
        }
        self.delayed.extend(self.to_call.drain(..).filter(|_| training.has_worker));
        true
    }

    pub(super) fn leave_iteration(&mut self) {
        self.participant.leave();
        self.activity = Activity::Following;
    }

    /// The update reads the results that every replica gets: those of the groups that span all holders of the shard.
    pub(super) fn update(&mut self, program: &Program) {
        let is_shared =
            |step: &StepName| program.spans_shard(step.group, self.rank, self.replica_size);
        let shared = self.results_of_attempt().filter(|(step, _)| is_shared(step));
        self.state = self.state.update(&Vec::from_iter(shared.map(|(_, it)| M::digest(it))));
        if self.callback_raises() {
            return;
        }
        self.name = Some(self.aim.1);
        self.reach(Milestone::Updated(self.attempt.expect("it committed"), self.state));
        self.observe(Observation::Left { rank: self.rank, round: self.round });
        self.participant.updated();
        self.go_outside(program);
    }

    /// The program makes the calls that follow an iteration whether it committed or not.
    fn go_outside(&mut self, program: &Program) {
        let after = self.attempt.take().map(|it| &program.round(it.number).after[..]);
        self.round = self.participant.committed();
        self.plan(Part::Outside, None, after.unwrap_or_default(), program);
    }

    fn callback_raises(&mut self) -> bool {
        let raises = self.exception.take_if(|it| *it == Exception::InCallback).is_some();
        if raises {
            (self.state, self.name) = (State::DAMAGED, None);
            self.participant.resign();
            match self.is_disconnected {
                true => self.reconnect(),
                false => self.rejoin(),
            }
        }
        raises
    }

    fn results_of_attempt(&self) -> impl Iterator<Item = (&StepName, &M::Buffer)> {
        self.results.iter().filter(|(step, _)| step.attempt() == self.attempt)
    }

    pub(super) fn lose_agent(&mut self) {
        tracing::debug!("loses its agent");
        self.is_disconnected = true;
        self.participant.handle_agent_lost();
        self.calls.forget();
        if matches!(self.activity, Activity::Starting | Activity::Rejoining | Activity::Denied) {
            self.reconnect();
        }
    }

    pub(super) fn reconnect(&mut self) {
        self.begin_incarnation(Activity::Starting);
        // The old connection's alarms are lost with it.
        (self.is_disconnected, self.is_ticking) = (false, false);
        self.effects.push(Effect::Reconnect);
    }
}
