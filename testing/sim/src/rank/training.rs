//! The training loop of a transactional job, as a user would write it.

use driftsum_protocol::client::{Cause, Entered, Need, Progress};
use driftsum_protocol::iteration::{self, Attempt, Entry, Heal, Stage};
use driftsum_protocol::{
    Collective, DataType, Epoch, Fault, Item, Ranks, Signature, StateName, Step, Time,
};

use super::client::note_timeout;
use super::{Activity, Effect, Part, Process};
use crate::memory::{Simulated, State, StepName};
use crate::program::{Planned, Program};
use crate::trace::mark;
use crate::world::{DiskWork, Observation};

/// An error in the application's own code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exception {
    /// In an iteration's body, after some of its calls.
    InBody,
    /// In `load` or `update`, which leave the state half changed.
    InCallback,
    /// Another thread asks for an abort once the rank has voted, as the client does when the vote's wait runs out.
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
    /// Its body has asked which ranks the attempt lacks.
    Read(Attempt, Ranks),
    /// It has voted, for a commit in this view.
    Voted(Attempt, Epoch),
    /// It has asked for the attempt to be aborted.
    GaveUp(Attempt),
    /// It has heard that the attempt committed in this view, and is about to run `update`.
    Committed(Attempt, Epoch),
    /// It has run `update`, which gave this state.
    Updated(Attempt, State),
    /// Its client has come to this barrier of its replica, counted from 0 in the attempt, or has had the answer to it.
    AtBarrier(Attempt, Step),
    PastBarrier(Attempt, Step),
    /// It has replayed a record or loaded a snapshot that leads to the state with this name, and now has this state.
    Replayed(StateName, State),
    /// It has left an attempt, and won't run `update`.
    Forgot,
    Denied(Fault),
}

impl<M: Simulated> Process<M> {
    pub(super) fn reach(&mut self, milestone: Milestone) {
        let Process { rank, incarnation, .. } = *self;
        let run = self.attempt.map_or(self.run.expect("it has begun"), |_| self.aim.0);
        self.observe(Observation::Reached { run, rank, incarnation, milestone });
    }

    pub(super) fn note_request(&mut self, request: &iteration::Request) {
        tracing::debug!("says {request:?}");
        match (request, self.attempt) {
            (iteration::Request::Vote, Some(it)) => {
                self.reach(Milestone::Voted(it, self.aim.1.epoch))
            }
            (iteration::Request::Abort(_) | iteration::Request::LacksFile, Some(it)) => {
                self.reach(Milestone::GaveUp(it))
            }
            (iteration::Request::Enter, _) => self.reach(Milestone::Asked),
            _ => {}
        }
    }

    /// The program waits to enter an iteration, however often that times out.
    pub(super) fn await_entry(&mut self, now: Time, program: &mut Program) -> bool {
        let is_denied = self.client.participant().failure().is_some();
        let begin = || self.client.begin_entering(now, None).expect("no block is open");
        let entering = self.entering.get_or_insert_with(begin);
        match self.client.poll_entering(now, entering) {
            Ok(Progress::Needs(Need::Make(Item::Snapshot, to))) => {
                let copy = program.training.as_ref().expect("it trains").load;
                self.busy_until(Activity::Copying(to), now + copy);
                return true;
            }
            Ok(Progress::Needs(Need::Make(item, to))) => {
                self.make(item, to, program);
                return true;
            }
            Ok(Progress::Needs(Need::Replay)) => {
                self.begin_replay(now, program);
                return true;
            }
            Ok(Progress::Needs(need)) => return self.meet(need),
            Ok(Progress::Ready(entered)) => {
                self.enter(now, entered.expect("it has no limit"), program)
            }
            Err(failure) => match failure.cause {
                Cause::Fault(fault) if is_denied => self.deny(*fault, program),
                _ => note_timeout("an entering", &failure),
            },
        }
        self.entering = None;
        true
    }

    fn enter(
        &mut self,
        now: Time,
        Entered { block_id, entry, run, .. }: Entered,
        program: &mut Program,
    ) {
        (self.attempt, self.round) = (Some(entry.attempt), entry.attempt.number);
        (self.block, self.aim) = (block_id, (run, entry.to));
        // It is about to load, and may keep no other state.
        self.name = self.name.filter(|&it| it == entry.from);
        self.results.clear();
        self.barriers = 0..0;
        let (from, reads_file) = (entry.from, entry.reads_file);
        self.file = None;
        self.reach(Milestone::Entered(entry));
        match self.client.must_heal(block_id) {
            true if reads_file => {
                self.activity = Activity::Reading(from);
                self.effects.push(Effect::Disk(DiskWork::Read(from)));
            }
            true => self.begin_healing(program),
            false => self.run_body(now, program),
        }
    }

    fn deny(&mut self, fault: Fault, program: &Program) {
        tracing::debug!("is denied: {fault}");
        // Other ranks may be let in later, if a replacement comes. They must not wait for this one.
        let ends = matches!(fault, Fault::Departed { .. }) && program.rounds == u64::MAX;
        self.reach(Milestone::Denied(fault));
        self.activity = Activity::Denied;
        if ends {
            if !self.is_launched {
                self.client.say_goodbye();
            }
            self.exit(Effect::Restart);
        }
    }

    fn run_body(&mut self, now: Time, program: &Program) {
        if let Some(attempt) = self.attempt.filter(|_| self.client.is_live(self.block)) {
            self.reach(Milestone::Running(attempt, self.state));
        }
        self.compute(now, program);
    }

    pub(super) fn read_members(&mut self) {
        if let Some((attempt, missing)) = self.attempt.zip(self.client.read_missing(self.block)) {
            self.reach(Milestone::Read(attempt, missing));
        }
    }

    /// An attempt that is carried over leads to a state of another name.
    pub(super) fn follow_attempt(&mut self) {
        let entry = self.client.participant().entry();
        if let Some(entry) = entry.filter(|it| Some(it.attempt) == self.attempt) {
            self.aim.1 = entry.to;
        }
    }

    /// The program waits to leave its block.
    pub(super) fn await_exit(&mut self, now: Time, program: &Program) -> bool {
        let exit = self.exit.as_mut().expect("the program has begun to leave");
        let progress = self.client.poll_exit(now, exit);
        let stage = self.client.participant().stage();
        if stage == Stage::Deciding
            && self.exception.take_if(|it| *it == Exception::VoteTimesOut).is_some()
        {
            self.client.begin_abort(now, self.block, "its vote timed out");
        }
        self.pass_on_requests();
        match progress {
            Ok(Progress::Needs(need)) => return self.meet(need),
            Ok(Progress::Ready(true)) => {
                self.read_members();
                self.reach(Milestone::Committed(
                    self.attempt.expect("it has voted"),
                    self.aim.1.epoch,
                ));
                let update = program.training.as_ref().expect("it trains").update;
                self.busy_until(Activity::Updating, self.calls.copied_at.max(now) + update);
                return true;
            }
            Ok(Progress::Ready(false)) => {}
            Err(failure) => note_timeout("a call before a vote", &failure),
        }
        self.reach(Milestone::Forgot);
        match stage {
            // The client has left the inputs of its unanswered calls to the agent.
            Stage::Draining => mark("a block is left before its calls have their answers".into()),
            _ => self.calls.reclaim_inputs(),
        }
        self.attempt.take_if(|_| stage == Stage::Failed);
        self.go_outside(program);
        true
    }

    fn heal(&self) -> Option<&Heal> {
        self.client.participant().entry()?.heal.as_ref()
    }

    pub(super) fn take_file(&mut self, now: Time, file: Option<State>, program: &mut Program) {
        mark("a rank reads its shard's file".into());
        self.file = file;
        if file.is_none() {
            self.client.lacks_file(self.block);
            self.abort_iteration(now, "its file can't be read");
        } else if self.heal().is_some() {
            self.begin_healing(program);
        } else {
            self.load(now, program);
        }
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

    pub(super) fn end_healing(&mut self, now: Time, program: &Program) {
        let training = program.training.as_ref().expect("it trains");
        let has_all_pieces = self.results_of_attempt().count() == training.state.len();
        let is_empty = self.file.is_some() || self.heal().is_some_and(|it| it.donor != self.rank);
        if has_all_pieces && is_empty {
            self.busy_until(Activity::Loading, now + training.load);
        } else if has_all_pieces {
            self.go_on_to_body(now, program);
        } else {
            self.abort_iteration(now, "its state has not moved");
        }
    }

    pub(super) fn load(&mut self, now: Time, program: &Program) {
        let mut pieces = Vec::from_iter(self.results_of_attempt().map(|(_, it)| M::state_in(it)));
        pieces.extend(self.file);
        pieces.dedup();
        self.state = if let [state] = pieces[..] { state } else { State::DAMAGED };
        if !self.callback_raises(now, program) {
            self.name = self.client.participant().entry().map(|entry| entry.from);
            self.go_on_to_body(now, program);
        }
    }

    fn go_on_to_body(&mut self, now: Time, program: &Program) {
        self.results.clear();
        self.client.healed(self.block);
        self.run_body(now, program);
    }

    /// Leaves the body before all its results are in, if it raises, unwinds or doesn't wait. Says whether it did.
    pub(super) fn leaves_early(&mut self, now: Time, program: &Program) -> bool {
        let Some(training) = &program.training else { return false };
        let is_last_chance = self.to_call.is_empty();
        if self.exception == Some(Exception::InBody) && (is_last_chance || self.rng.chance(30)) {
            self.exception = None;
            self.abort_iteration(now, "its body raised");
        } else if self.client.participant().is_aborted()
            || is_last_chance && !training.waits_for_results
        {
            self.leave_iteration(now);
        } else {
            return false;
        }
        self.delayed.extend(self.to_call.drain(..).filter(|_| training.has_worker));
        true
    }

    pub(super) fn leave_iteration(&mut self, now: Time) {
        let exit = self.client.begin_vote(now, self.block).expect("it votes once");
        (self.activity, self.exit) = (Activity::Leaving, Some(exit));
    }

    pub(super) fn abort_iteration(&mut self, now: Time, cause: &str) {
        let exit = self.client.begin_abort(now, self.block, cause);
        (self.activity, self.exit) = (Activity::Leaving, Some(exit));
    }

    /// The update reads the results that every replica gets: those of the groups that span all holders of the shard.
    pub(super) fn update(&mut self, now: Time, program: &Program) {
        self.recorded_from = self.state;
        let is_shared =
            |step: &StepName| program.spans_shard(step.group, self.rank, self.replica_size);
        let shared = self.results_of_attempt().filter(|(step, _)| is_shared(step));
        self.state = self.state.update(&Vec::from_iter(shared.map(|(_, it)| M::digest(it))));
        if self.callback_raises(now, program) {
            return;
        }
        self.name = Some(self.aim.1);
        self.reach(Milestone::Updated(self.attempt.expect("it committed"), self.state));
        self.observe(Observation::Left { rank: self.rank, round: self.round });
        self.client.updated(self.block);
        self.go_outside(program);
    }

    /// The program makes the calls that follow an iteration whether it committed or not.
    fn go_outside(&mut self, program: &Program) {
        let after = self.attempt.take().map(|it| &program.round(it.number).after[..]);
        self.round = self.client.participant().committed();
        self.plan(Part::Outside, None, after.unwrap_or_default(), program);
    }

    pub(super) fn callback_raises(&mut self, now: Time, program: &Program) -> bool {
        let raises = self.exception.take_if(|it| *it == Exception::InCallback).is_some();
        if raises {
            (self.state, self.name) = (State::DAMAGED, None);
            if self.is_disconnected() {
                self.client.resign();
                self.reconnect();
            } else {
                self.rejoin(now, program);
            }
        }
        raises
    }

    fn results_of_attempt(&self) -> impl Iterator<Item = (&StepName, &M::Buffer)> {
        self.results.iter().filter(|(step, _)| step.attempt() == self.attempt)
    }
}
