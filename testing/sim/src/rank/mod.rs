//! A rank: the program, on top of the library's own [`Client`], which is thereby under test too.

mod arrays;
mod calls;
mod client;
mod following;
mod notices;
mod training;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use driftsum_protocol::client::{
    BlockId, CallWait, Client, Entering, Exit, Progress, Submission, Wait,
};
use driftsum_protocol::iteration::Attempt;
use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::{
    GroupId, Holding, Incarnation, Item, Label, Listing, Rank, Signature, StateName, Step, Time,
};
use driftsum_simnet::Rng;

use self::arrays::Arrays;
use self::calls::Calls;
pub use self::training::{Exception, Milestone};
use crate::memory::{Call, Simulated, State, StepName};
use crate::program::{Planned, Program};
use crate::world::{Cluster, DiskWork, Observation};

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
    /// The client has asked to be polled at this time.
    Tick,
    /// Ask whether the present wait can still end.
    Probe,
    /// The disk has written a file, or has failed to.
    Saved(StateName, bool),
    Listed(Listing),
    /// What this state's file holds, if it can be read.
    Read(StateName, Option<State>),
}

/// What a rank does.
pub enum Effect<M: Simulated> {
    Request(Request<M::Input>),
    Alarm(Time, RankEvent<M>),
    Observe(Observation<M>),
    Disk(DiskWork),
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
    Entering,
    /// It waits to leave an iteration's block.
    Leaving,
    Calling(Part),
    CopyingIn(Part),
    CopyingOut(Part),
    /// It waits for its shard's file of this state.
    Reading(StateName),
    Loading,
    Computing,
    /// It is computing for longer than usual, because of an injected fault.
    Late,
    Updating,
    /// It applies a record or a snapshot, as it enters.
    Replaying,
    /// It makes a snapshot of this state, as it enters.
    Copying(StateName),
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
    /// The outcome of an attempt that it has voted for, and could still apply. Or that of a replay which is due.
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
    /// What it has read from a file in this attempt, and has yet to load.
    file: Option<State>,
    /// Its state before its last `update`.
    recorded_from: State,
    /// What it is replaying, and what that holds.
    replay: Option<(Label, State)>,
    /// See [`Process::due`].
    due: Option<StateName>,
    /// The barriers of this attempt that have no answer yet.
    barriers: Range<Step>,
    activity: Activity,
    client: Client<Process<M>>,
    /// The waits that the program is in. Its vote's goes on while it waits for a new agent.
    start: Option<Wait>,
    entering: Option<Entering>,
    call_wait: Option<CallWait>,
    submission: Option<(StepName, Submission)>,
    /// Its agent has told it to give up what it waits for, and save.
    was_hurried: bool,
    exit: Option<Exit>,
    /// The program's latest block.
    block: BlockId,
    /// The attempt that the program is in.
    attempt: Option<Attempt>,
    /// The run of the latest attempt, and the state that it would lead to.
    aim: (u64, StateName),
    calls: Calls<M>,
    arrays: Arrays<M>,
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
    /// When the next [`RankEvent::Tick`] comes.
    tick_at: Time,
    /// Since when the program has made no call, and has waited for nothing.
    computing_since: Option<Time>,
    run: Option<u64>,
    /// Whether a launcher sees its exit code.
    is_launched: bool,
    replica_size: u32,
    rng: Rng,
    effects: Vec<Effect<M>>,
}

impl<M: Simulated> Process<M> {
    pub fn new(rank: Rank, cluster: &Cluster, mut rng: Rng) -> Self {
        let (settings, incarnation) = (cluster.settings.clone(), Incarnation(rng.next_u64()));
        let (replica_size, is_launched) =
            (settings.replica_size.unwrap_or(1), cluster.launchers.is_some());
        Process {
            rank,
            incarnation,
            round: 0,
            state: State::initial(rank % replica_size),
            activity: Activity::Starting,
            client: Client::new(settings, cluster.timeout, Holding::default(), 0, incarnation.0),
            start: None,
            entering: None,
            call_wait: None,
            submission: None,
            was_hurried: false,
            exit: None,
            block: BlockId::default(),
            name: None,
            file: None,
            recorded_from: State::DAMAGED,
            replay: None,
            due: None,
            barriers: 0..0,
            attempt: None,
            aim: Default::default(),
            is_launched,
            calls: Calls::new(),
            arrays: Arrays::new(),
            to_call: VecDeque::new(),
            delayed: Vec::new(),
            counts: BTreeMap::new(),
            results: BTreeMap::new(),
            skipped: 0,
            exception: None,
            tick_at: Time::MAX,
            computing_since: None,
            run: None,
            replica_size,
            rng,
            effects: Vec::new(),
        }
    }

    /// Whether it has voted, and has yet to act on the outcome.
    pub fn has_voted(&self) -> bool {
        self.client.has_voted()
    }

    pub fn copy(&self) -> Copy {
        let vote = self.has_voted().then_some(self.aim.1).or(self.due);
        Copy { state: self.state, name: self.name, vote }
    }

    /// What it tells a new agent.
    pub fn holding(&self) -> Holding {
        self.client.participant().holding()
    }

    /// How many commits it knows of.
    pub fn committed(&self) -> Step {
        self.client.participant().committed()
    }

    /// Whether it waits for calls, none of which this rank takes part in.
    pub fn is_held_up_apart_from(&self, rank: Rank, program: &Program) -> bool {
        let mut groups =
            self.calls.unanswered().map(|(_, call)| &program.groups[call.step.group]).peekable();
        groups.peek().is_some() && groups.all(|group| group.index_of(rank).is_none())
    }

    pub fn is_disconnected(&self) -> bool {
        self.client.lacks_agent()
    }

    /// For how long the program has done nothing but compute.
    pub fn computed_for(&self, now: Time) -> Duration {
        self.computing_since.map_or(Duration::ZERO, |since| now - since)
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
        let (stage, attempt) =
            (self.client.participant().stage(), self.client.participant().attempt());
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
            RankEvent::Rejoin if self.has_run() && !self.is_disconnected() => {
                self.rejoin(now, program)
            }
            RankEvent::Rejoin => {}
            RankEvent::Raise(exception) => self.exception = Some(exception),
            RankEvent::AgentLost if program.training.is_none() && self.has_run() => {
                return vec![Effect::Restart];
            }
            RankEvent::AgentLost => self.lose_agent(),
            RankEvent::Tick if now >= self.tick_at => self.tick_at = Time::MAX,
            RankEvent::Tick => {}
            RankEvent::Saved(name, is_on_disk) => self.client.handle_saved(name, is_on_disk),
            RankEvent::Listed(listing) => self.client.handle_listing(Some(listing)),
            RankEvent::Read(name, state) if self.activity == Activity::Reading(name) => {
                self.take_file(now, state, program)
            }
            RankEvent::Read(..) => {}
            RankEvent::Explain => self.request(Request::Explain { group: self.awaited_group() }),
            RankEvent::Probe => self.request(Request::Probe { group: self.awaited_group() }),
        }
        self.settle(now, program);
        while !self.has_exited() && (self.step(now, program) | self.settle(now, program)) {}
        std::mem::take(&mut self.effects)
    }

    fn has_exited(&self) -> bool {
        matches!(self.effects.last(), Some(Effect::Exit | Effect::Restart))
    }

    /// Ends the process, once the client has sent all that it has to say.
    fn exit(&mut self, effect: Effect<M>) {
        self.pass_on_requests();
        self.effects.push(effect);
    }

    fn awaited_group(&self) -> GroupId {
        let waits_in = self.calls.unanswered().next().map(|(binding, _)| binding.group);
        let follows = matches!(self.activity, Activity::Entering | Activity::Leaving);
        waits_in.or(follows.then_some(GroupId::COMMITS)).unwrap_or(GroupId::WORLD)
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
        match self.activity {
            Activity::Starting | Activity::Rejoining => return self.await_start(now),
            Activity::Idle if self.is_disconnected() => self.reconnect(),
            Activity::Idle | Activity::Denied if self.is_done(program) => {
                tracing::debug!("closes");
                if self.is_launched {
                    self.client.announce_closing();
                }
                // A program may leave by `_exit`, which skips the client's last word.
                if !self.is_launched || self.rng.chance(50) {
                    self.client.say_goodbye();
                }
                self.exit(Effect::Exit);
            }
            Activity::Idle if program.training.is_some() => self.activity = Activity::Entering,
            Activity::Idle => self.compute(now, program),
            Activity::Entering => return self.await_entry(now, program),
            Activity::Leaving => return self.await_exit(now, program),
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
        self.computing_since.get_or_insert(now);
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
            Activity::Loading => self.load(now, program),
            Activity::Updating => self.update(now, program),
            Activity::Copying(state) => {
                self.make(Item::Snapshot, state, program);
                self.activity = Activity::Entering;
            }
            Activity::Replaying => self.end_replay(now, program),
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
        let iteration =
            attempt.map_or(self.client.participant().committed(), |attempt| attempt.number);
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
        let is_of_the_part = |(_, call): &(_, &Call)| call.step.attempt() == self.attempt;
        let unanswered = self.calls.unanswered().filter(is_of_the_part).count();
        let posted = self.calls.unanswered().filter(is_of_the_part);
        let posted =
            posted.filter(|it| program.posted_ahead.contains(&(self.rank, it.1.step.group)));
        let awaited = unanswered - posted.count();
        if part == Part::Body && self.leaves_early(now, program) {
            return true;
        } else if self.to_call.is_empty() && unanswered == 0 {
            self.end_part(now, part, program);
            return true;
        } else if awaited >= program.round(self.round).window {
            return self.await_call(now, program);
        }
        let Some((step, signature)) = self.to_call.pop_front() else {
            return self.await_call(now, program);
        };
        let waiting = self.submission.take().filter(|it| it.0 == step).map(|it| it.1);
        if waiting.is_none() && part == Part::Body && program.reads_members_before(self.rank, step)
        {
            self.read_members();
        }
        let group = &program.groups[step.group];
        // The agent knows the world, and makes a heal's group itself.
        let is_own = part != Part::Healing && step.group != 0;
        let held = is_own.then(|| self.client.hold_group(group.clone()));
        let id = held.as_ref().map_or_else(|| group.id(), |(id, _)| *id);
        let begun =
            waiting.map_or_else(|| self.client.begin_submission(now, id, step.attempt()), Ok);
        let Ok(mut submission) = begun else { return true };
        match self.client.poll_room(now, &mut submission) {
            Ok(Progress::Ready(_)) => {}
            // The client waits for the rank's replica, before a call across replicas.
            Ok(Progress::Needs(need)) => {
                assert!(program.has_hooks(), "no program has that many calls in flight");
                self.to_call.push_front((step, signature));
                self.submission = Some((step, submission));
                return self.meet(need);
            }
            Err(failure) if failure.is_timeout() => {
                self.to_call.push_front((step, signature));
                return true;
            }
            Err(_) => return true,
        }
        let Ok(binding) = self.client.bind(submission, |binding| binding) else { return true };
        let lends = program.lends_array(self.rank, step, &signature);
        let Process { rank, incarnation, round, state, .. } = *self;
        let state = self.file.filter(|_| part == Part::Healing).unwrap_or(state);
        let signature = Signature { iteration: binding.iteration, ..signature };
        let call = Call { rank, incarnation, step, signature, round, state };
        tracing::debug!("calls {signature} as {step}");
        self.computing_since = None;
        self.observe(Observation::Called(call));
        let request = self.calls.make(binding, call, program);
        if let (true, Request::Call { input, .. }) = (lends, &request) {
            self.arrays.lend(binding.id, input.clone());
        }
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
            (Part::Healing, Some(_)) => self.end_healing(now, program),
            (Part::Body, Some(_)) => self.leave_iteration(now),
            (Part::Outside, _) => self.activity = Activity::Idle,
            (_, None) => {
                self.observe(Observation::Left { rank: self.rank, round: self.round });
                (self.activity, self.round) = (Activity::Idle, self.round + 1);
            }
        }
    }

    fn rejoin(&mut self, now: Time, program: &Program) {
        if matches!(self.activity, Activity::Starting | Activity::Rejoining | Activity::Denied) {
            return;
        }
        match program.training {
            Some(_) => self.client.resign(),
            None => match self.client.begin_rejoin(now).expect("the job is plain") {
                Some(wait) => self.start = Some(wait),
                None => return,
            },
        }
        self.name = None;
        self.begin_incarnation(Activity::Rejoining);
    }

    fn begin_incarnation(&mut self, activity: Activity) {
        (self.activity, self.incarnation) = (activity, self.client.incarnation());
        tracing::debug!("goes on as {:02x}", self.incarnation.0 as u8);
        if !self.has_voted() {
            (self.attempt, self.exit) = (None, None);
        }
        (self.calls, self.entering) = (Calls::new(), None);
        (self.replay, self.due, self.submission) = (None, None, None);
        self.delayed.clear();
        self.to_call.clear();
    }
}
