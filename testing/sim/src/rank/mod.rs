//! A rank: the program, and the little that the client library adds to a plain job's calls.
//!
//! In a transactional job, all decisions are left to the client's own [`Participant`], so it is under test too.

mod calls;
mod notices;
mod training;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftsum_protocol::iteration::{Attempt, Participant, Stage};
use driftsum_protocol::local::{Notice, Request, WAITING_EVERY};
use driftsum_protocol::{GroupId, Holding, Incarnation, Rank, Signature, StateName, Step, Time};
use driftsum_simnet::Rng;

use self::calls::Calls;
pub use self::training::{Exception, Milestone};
use crate::memory::{Call, Simulated, State, StepName};
use crate::program::{Planned, Program};
use crate::world::Observation;

/// An input to a rank's process.
pub enum RankEvent<M: Simulated> {
    Notice(Notice<M::Buffer>),
    /// This incarnation's computing or copying is over.
    Resume(Incarnation),
    /// Give up on all calls, as after a timeout.
    Rejoin,
    /// The application will raise this at its next chance.
    Raise(Exception),
    /// The connection to the agent has closed.
    AgentLost,
    Explain,
    /// It is time to tell the agent again, if the program is still waiting.
    Tick,
    /// Ask whether the present wait can still end.
    Probe,
}

/// What a rank does.
pub enum Effect<M: Simulated> {
    Request(Request<M::Input>),
    Alarm(Time, RankEvent<M>),
    Observe(Observation<M>),
    /// Connect to the host's agent again, and start one if there is none.
    Reconnect,
    Exit,
    /// Exit with an error, so that the launcher starts another process.
    Restart,
}

/// What a rank is in the middle of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Activity {
    Starting,
    Rejoining,
    /// Between rounds.
    Idle,
    /// Its [`Participant`] says what comes next.
    Following,
    Calling(Part),
    CopyingIn(Part),
    CopyingOut(Part),
    Loading,
    Computing,
    /// It is computing for longer than usual, because of an injected fault.
    Late,
    Updating,
    /// It has been told that there will be no more iterations.
    Denied,
}

/// Which part of the program some calls are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Healing,
    Body,
    Outside,
}

/// The copy of its shard that a process really has, whatever it tells its agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Copy {
    pub state: State,
    /// The name of the state, once the process has founded a run with it, loaded it or updated to it.
    pub name: Option<StateName>,
    /// The outcome of an attempt that it has voted for, and could still apply.
    pub vote: Option<StateName>,
}

/// One process of a rank.
pub struct Process<M: Simulated> {
    rank: Rank,
    pub incarnation: Incarnation,
    pub round: u64,
    pub state: State,
    /// See [`Copy`].
    name: Option<StateName>,
    activity: Activity,
    participant: Participant,
    /// The attempt that the program is in.
    attempt: Option<Attempt>,
    /// The run of the latest attempt, and the state that it would lead to.
    aim: (u64, StateName),
    calls: Calls<M>,
    /// The calls that the program has made, and that have yet to be submitted.
    to_call: VecDeque<(StepName, Signature)>,
    /// Calls of an earlier attempt, which a worker thread will submit during the next body.
    delayed: Vec<(StepName, Signature)>,
    /// How many steps of each group came before, in this part of a training loop or in all of a plain program.
    counts: BTreeMap<usize, Step>,
    /// The results of this attempt that `load` or `update` will read.
    results: BTreeMap<StepName, M::Buffer>,
    /// How many of the round's calls the job had made before this rank came.
    skipped: usize,
    exception: Option<Exception>,
    /// It has lost its agent, and connects again once it has left its attempt.
    is_disconnected: bool,
    /// Whether a [`RankEvent::Tick`] is on its way.
    is_ticking: bool,
    run: Option<u64>,
    /// Whether a launcher sees its exit code.
    is_launched: bool,
    replica_size: u32,
    rng: Rng,
    effects: Vec<Effect<M>>,
}

impl<M: Simulated> Process<M> {
    pub fn new(rank: Rank, replica_size: u32, is_launched: bool, mut rng: Rng) -> Self {
        Process {
            rank,
            incarnation: Incarnation(rng.next_u64()),
            round: 0,
            state: State::initial(rank % replica_size),
            activity: Activity::Starting,
            participant: Participant::default(),
            name: None,
            attempt: None,
            aim: Default::default(),
            is_launched,
            calls: Calls::new(0),
            to_call: VecDeque::new(),
            delayed: Vec::new(),
            counts: BTreeMap::new(),
            results: BTreeMap::new(),
            skipped: 0,
            exception: None,
            is_disconnected: false,
            is_ticking: false,
            run: None,
            replica_size,
            rng,
            effects: Vec::new(),
        }
    }

    /// Whether it has voted, and has yet to act on the outcome.
    pub fn has_voted(&self) -> bool {
        matches!(self.participant.stage(), Stage::Deciding | Stage::Updating)
    }

    pub fn copy(&self) -> Copy {
        Copy { state: self.state, name: self.name, vote: self.has_voted().then_some(self.aim.1) }
    }

    /// What it tells a new agent.
    pub fn holding(&self) -> Holding {
        self.participant.holding()
    }

    /// How many commits it knows of.
    pub fn committed(&self) -> Step {
        self.participant.committed()
    }

    /// Whether it waits for calls, none of which this rank takes part in.
    pub fn is_held_up_apart_from(&self, rank: Rank, program: &Program) -> bool {
        let mut groups =
            self.calls.unanswered().map(|(_, call)| &program.groups[call.step.group]).peekable();
        groups.peek().is_some() && groups.all(|group| group.index_of(rank).is_none())
    }

    pub fn is_disconnected(&self) -> bool {
        self.is_disconnected
    }

    pub fn is_denied(&self) -> bool {
        self.activity == Activity::Denied
    }

    /// Whether it has ever been told that a job runs.
    pub fn has_run(&self) -> bool {
        self.run.is_some()
    }

    /// Where it stands, for a report.
    pub fn describe(&self) -> String {
        let (stage, attempt) = (self.participant.stage(), self.participant.attempt());
        let calls = self.calls.unanswered().map(|(_, call)| format!("; awaits {}", call.step));
        let (activity, round, calls) = (self.activity, self.round, String::from_iter(calls));
        format!("{activity:?} in round {round}, {stage:?} {attempt:?}{calls}")
    }

    pub fn handle(
        &mut self,
        now: Time,
        event: RankEvent<M>,
        program: &mut Program,
    ) -> Vec<Effect<M>> {
        match event {
            RankEvent::Notice(notice) => self.hear(now, notice, program),
            RankEvent::Resume(incarnation) if incarnation == self.incarnation => {
                self.resume(now, program)
            }
            RankEvent::Resume(_) => {}
            RankEvent::Rejoin if self.has_run() && !self.is_disconnected => self.rejoin(),
            RankEvent::Rejoin => {}
            RankEvent::Raise(exception) => self.exception = Some(exception),
            RankEvent::AgentLost if program.training.is_none() && self.has_run() => {
                return vec![Effect::Restart];
            }
            RankEvent::AgentLost => self.lose_agent(),
            RankEvent::Tick => {
                self.is_ticking = false;
                if self.is_waiting() {
                    self.request(Request::Waiting);
                }
            }
            RankEvent::Explain => self.request(Request::Explain { group: self.awaited_group() }),
            RankEvent::Probe => self.request(Request::Probe { group: self.awaited_group() }),
        }
        while self.step(now, program) {}
        if self.is_waiting() && !std::mem::replace(&mut self.is_ticking, true) {
            self.effects.push(Effect::Alarm(now + WAITING_EVERY, RankEvent::Tick));
        }
        std::mem::take(&mut self.effects)
    }

    /// Whether the program is blocked in the client. It is not while it computes or copies.
    fn is_waiting(&self) -> bool {
        matches!(self.activity, Activity::Calling(_) | Activity::Following)
    }

    fn awaited_group(&self) -> GroupId {
        let waits_in = self.calls.unanswered().next().map(|(id, _)| id);
        let follows = (self.activity == Activity::Following).then_some(GroupId::COMMITS);
        waits_in.or(follows).unwrap_or(GroupId::WORLD)
    }

    fn request(&mut self, request: Request<M::Input>) {
        if !self.is_disconnected {
            self.effects.push(Effect::Request(request));
        }
    }

    fn observe(&mut self, observation: Observation<M>) {
        self.effects.push(Effect::Observe(observation));
    }

    fn busy_until(&mut self, activity: Activity, time: Time) {
        self.activity = activity;
        self.effects.push(Effect::Alarm(time, RankEvent::Resume(self.incarnation)));
    }

    /// Takes the program one step further, unless it is blocked.
    fn step(&mut self, now: Time, program: &mut Program) -> bool {
        self.pass_on_requests();
        match self.activity {
            Activity::Idle if self.is_disconnected => self.reconnect(),
            Activity::Idle | Activity::Denied if self.is_done(program) => {
                tracing::debug!("closes");
                if self.is_launched {
                    self.request(Request::Closing);
                }
                // A program may leave by `_exit`, which skips the client's last word.
                if !self.is_launched || self.rng.chance(50) {
                    self.request(Request::Close);
                }
                self.effects.push(Effect::Exit);
                return false;
            }
            Activity::Idle if program.training.is_some() => self.enter_iteration(),
            Activity::Idle => self.compute(now, program),
            Activity::Following => return self.follow(now, program),
            Activity::Calling(part) => return self.go_on_calling(now, part, program),
            _ => return false,
        }
        true
    }

    /// A rank that is denied stays until the program ends, so that the run shows whether all others are told too.
    fn is_done(&self, program: &Program) -> bool {
        self.round >= program.rounds || self.is_denied() && program.rounds < u64::MAX
    }

    fn compute(&mut self, now: Time, program: &Program) {
        let compute = program.compute + self.rng.up_to(program.compute_jitter);
        self.busy_until(Activity::Computing, now + compute);
    }

    fn resume(&mut self, now: Time, program: &Program) {
        match self.activity {
            Activity::Computing => match program.extra_delay(self.rank, self.round) {
                Duration::ZERO => self.begin_body(program),
                delay => self.busy_until(Activity::Late, now + delay),
            },
            Activity::Late => self.begin_body(program),
            Activity::CopyingIn(part) => {
                let request = self.calls.fill(program);
                self.request(request);
                self.copy_in(now, part, program);
            }
            Activity::CopyingOut(part) => self.activity = Activity::Calling(part),
            Activity::Loading => self.load(),
            Activity::Updating => self.update(program),
            activity => unreachable!("no alarm is set while {activity:?}"),
        }
    }

    fn begin_body(&mut self, program: &Program) {
        self.observe(Observation::Entered { rank: self.rank, round: self.round });
        let calls = &program.round(self.round).calls[std::mem::take(&mut self.skipped)..];
        self.to_call.extend(self.delayed.drain(..));
        self.plan(Part::Body, self.attempt, calls, program);
    }

    /// Queues those of `calls` that this rank takes part in, each with the name of its step.
    fn plan(&mut self, part: Part, attempt: Option<Attempt>, calls: &[Planned], program: &Program) {
        if program.training.is_some() {
            self.counts.clear();
        }
        let iteration = attempt.map_or(self.participant.committed(), |attempt| attempt.number);
        let epoch = attempt.map(|attempt| attempt.epoch);
        let run = attempt.map_or(self.run.expect("it has begun"), |_| self.aim.0);
        for &Planned { group, signature, mismatch } in calls {
            if program.groups[group].index_of(self.rank).is_some() {
                let count = self.counts.entry(group).or_default();
                let index = std::mem::replace(count, *count + 1);
                let mistake = mismatch.filter(|&(rank, _)| rank == self.rank).map(|(_, it)| it);
                let step = StepName { run, iteration, epoch, group, index };
                self.to_call.push_back((step, mistake.unwrap_or(signature)));
            }
        }
        let is_posted = |step: &StepName| program.posted_ahead.contains(&(self.rank, step.group));
        self.to_call.make_contiguous().sort_by_key(|(step, _)| !is_posted(step));
        self.activity = Activity::Calling(part);
    }

    fn go_on_calling(&mut self, now: Time, part: Part, program: &Program) -> bool {
        let is_of_the_part = |(_, call): &(GroupId, &Call)| call.step.attempt() == self.attempt;
        let unanswered = self.calls.unanswered().filter(is_of_the_part).count();
        let posted = self.calls.unanswered().filter(is_of_the_part);
        let posted =
            posted.filter(|it| program.posted_ahead.contains(&(self.rank, it.1.step.group)));
        let awaited = unanswered - posted.count();
        if part == Part::Body && self.leaves_early(program) {
            return true;
        } else if self.to_call.is_empty() && unanswered == 0 {
            self.end_part(now, part, program);
            return true;
        } else if awaited >= program.round(self.round).window {
            return false;
        }
        let Some((step, signature)) = self.to_call.pop_front() else { return false };
        let id = program.groups[step.group].id();
        let named = match program.training {
            _ if self.is_disconnected => return true,
            Some(_) => self.participant.call(id, step.attempt()),
            None => Ok((id, 0)),
        };
        let Ok((id, iteration)) = named else { return true };
        let Process { rank, incarnation, round, state, .. } = *self;
        let signature = Signature { iteration, ..signature };
        let call = Call { rank, incarnation, step, signature, round, state };
        tracing::debug!("calls {signature} as {step}");
        self.observe(Observation::Called(call));
        if program.leaves_groups && part != Part::Healing && step.group != 0 {
            self.request(Request::Join(program.groups[step.group].clone()));
        }
        let request = self.calls.make(id, call, program);
        self.request(request);
        self.copy_in(now, part, program);
        true
    }

    fn copy_in(&mut self, now: Time, part: Part, program: &Program) {
        match self.calls.next_chunk(program) {
            Ok(time) => self.busy_until(Activity::CopyingIn(part), now + time),
            Err(call) => {
                self.observe(Observation::Filled(call));
                self.activity = Activity::Calling(part);
            }
        }
    }

    /// All of a part's calls have their answers.
    fn end_part(&mut self, now: Time, part: Part, program: &Program) {
        match (part, &program.training) {
            _ if self.calls.copied_at > now => {
                self.busy_until(Activity::CopyingOut(part), self.calls.copied_at);
            }
            (Part::Healing, Some(training)) => self.end_healing(now, training),
            (Part::Body, Some(_)) => self.leave_iteration(),
            (Part::Outside, _) => self.activity = Activity::Idle,
            (_, None) => {
                self.observe(Observation::Left { rank: self.rank, round: self.round });
                (self.activity, self.round) = (Activity::Idle, self.round + 1);
            }
        }
    }

    fn rejoin(&mut self) {
        if matches!(self.activity, Activity::Starting | Activity::Rejoining | Activity::Denied) {
            return;
        }
        self.participant.resign();
        self.name = None;
        self.begin_incarnation(Activity::Rejoining);
        self.request(Request::Rejoin { incarnation: self.incarnation });
    }

    fn begin_incarnation(&mut self, activity: Activity) {
        (self.activity, self.incarnation) = (activity, Incarnation(self.rng.next_u64()));
        tracing::debug!("goes on as {:02x}", self.incarnation.0 as u8);
        (self.attempt, self.calls) = (self.attempt.filter(|_| self.has_voted()), Calls::new(0));
        self.delayed.clear();
        self.to_call.clear();
    }
}
