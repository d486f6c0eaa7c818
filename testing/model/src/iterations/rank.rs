//! A rank's program: in each iteration, one sum across the replicas, and perhaps one call outside it.

use driftsum_protocol::commit::Commit;
use driftsum_protocol::iteration::{Gate, Notice, Participant, Stage};
use driftsum_protocol::{Fault, Group, GroupId, Incarnation, Rank, Ranks, Step};

use super::job::{ATOMIC, FOLD, Input, Job, LIMIT, MEMBERS};
use super::{Log, Scenario};

/// A collective of another library, in which the ranks of a replica wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Meeting {
    /// To agree on an attempt's epoch.
    Binding,
    InBody,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Program {
    /// It has yet to try the call outside an iteration.
    owes_call: bool,
    meeting: Option<Meeting>,
    /// Its gradient is on the way.
    awaits_sum: bool,
    /// It has the sum of gradients that were all computed from the right state, which lacks these ranks' replicas.
    sum: Option<Ranks>,
    /// Whom the body has been told that the attempt lacks.
    read: Option<Ranks>,
}

/// One process of a rank, and its agent's gate for it.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Process {
    pub incarnation: Incarnation,
    pub participant: Participant,
    pub gate: Gate,
    /// How many committed iterations its state results from. Nothing if the state is not the result of exactly the
    /// first few.
    pub state: Option<Step>,
    /// It has been a member ever since it voted for the last commit, or since the start.
    pub is_holder: bool,
    /// Its unanswered call outside an iteration: the step, and how many commits it follows.
    pub outside: Option<(Step, Step)>,
    program: Program,
    unread: Vec<Notice>,
    has_loaded: bool,
}

impl Process {
    pub fn founder(owes_call: bool) -> Process {
        Process {
            incarnation: Incarnation(0),
            participant: Participant::default(),
            gate: Gate::default(),
            state: Some(0),
            is_holder: true,
            outside: None,
            program: Program { owes_call, ..Program::default() },
            unread: Vec::new(),
            has_loaded: false,
        }
    }

    pub fn is_healed_by(&self, iterations: Step) -> bool {
        self.has_loaded && self.state == Some(iterations)
    }

    /// Whether it waits for nothing but another iteration.
    pub fn is_at_rest(&self) -> bool {
        let is_outside = matches!(self.participant.stage(), Stage::Between | Stage::Entering);
        self.outside.is_none() && (is_outside || self.program.meeting.is_some())
    }

    fn catch_up(&mut self) {
        self.unread.drain(..).for_each(|notice| self.participant.handle_notice(notice));
    }

    /// Its agent has installed a view, which discards all provisional steps, unless the attempt is carried over.
    pub fn notify(&mut self, notice: Option<Notice>, is_slow: bool) {
        let Some(notice) = notice else { return };
        if let Notice::CarriedOver { .. } = notice {
            return if is_slow {
                self.unread.push(notice)
            } else {
                self.participant.handle_notice(notice)
            };
        }
        self.catch_up();
        if let Some(attempt) = self.participant.attempt().filter(|_| self.program.awaits_sum) {
            let fault = Fault::Aborted { iteration: attempt.number };
            self.participant.handle_answer(attempt, Some(&fault));
        }
        self.program.awaits_sum = false;
        self.participant.handle_notice(notice);
    }
}

impl Job {
    /// With another library, the launcher restarts all ranks of a replica together.
    pub(super) fn crash_rank(&mut self, scenario: &Scenario, rank: Rank) {
        let size = if scenario.other_library { scenario.replica_size } else { 1 };
        for rank in (0..size).map(|shard| rank - rank % size + shard) {
            self.begin_incarnation(rank, Participant::default());
            self.processes[rank as usize].edit().program.owes_call =
                scenario.outside.contains(&rank);
        }
    }

    fn begin_incarnation(&mut self, rank: Rank, mut participant: Participant) {
        let agent = &self.agents[self.home(rank) as usize];
        if let Some(view) = agent.epoch.map(|epoch| &self.views[epoch as usize]) {
            let committed = agent.logs.get(&Log::Commits).map_or(view.commits(), Commit::committed);
            participant.handle_ready(None, committed);
        }
        let process = self.processes[rank as usize].edit();
        let (incarnation, fresh) =
            (Incarnation(process.incarnation.0 + 1), Process::founder(false));
        *process = Process { incarnation, participant, state: None, is_holder: false, ..fresh };
    }

    pub(super) fn raise(&mut self, scenario: &Scenario, rank: Rank) -> Option<()> {
        let process = self.processes[rank as usize].edit();
        match process.participant.stage() {
            Stage::Draining if !process.participant.is_aborted() => {
                process.participant.abort("its body raised");
                self.serve(scenario, rank);
            }
            Stage::Updating => {
                let mut participant = process.participant.clone();
                participant.resign();
                self.begin_incarnation(rank, participant);
            }
            _ => return None,
        }
        Some(())
    }

    pub(super) fn withdraw(&mut self, scenario: &Scenario, rank: Rank) -> Option<()> {
        let participant = &mut self.processes[rank as usize].edit().participant;
        (participant.stage() == Stage::Deciding).then_some(())?;

        participant.withdraw("its wait has run out");
        self.serve(scenario, rank);
        Some(())
    }

    pub(super) fn read(&mut self, scenario: &Scenario, rank: Rank) -> Option<()> {
        let Process { participant, program, .. } = self.processes[rank as usize].edit();
        (participant.stage() == Stage::Draining && !participant.is_aborted()).then_some(())?;
        program.read = participant.read_missing().cloned();
        self.serve(scenario, rank);
        Some(())
    }

    /// A call whose attempt has been carried over is done again, from the same input.
    pub(super) fn repeat_sum(&mut self, rank: Rank) {
        let Process { gate, program, state, .. } = &*self.processes[rank as usize];
        if let Some(number) = gate.iteration().filter(|_| program.awaits_sum) {
            self.send(rank, Input::Gradient(number, *state));
        }
    }

    pub(super) fn proceed(&mut self, scenario: &Scenario, rank: Rank) -> Option<()> {
        let process = &self.processes[rank as usize];
        self.agents[self.home(rank) as usize].epoch?;
        (process.outside.is_none() && process.program.meeting.is_none()).then_some(())?;
        match process.participant.stage() {
            _ if !process.unread.is_empty() => self.processes[rank as usize].edit().catch_up(),
            _ if process.program.awaits_sum => self.take_sum(scenario, rank)?,
            Stage::Healing => self.load(scenario, rank)?,
            Stage::Updating => {
                self.update(rank)?;
                self.go_on_between(scenario, rank);
            }
            Stage::Between => self.go_on_between(scenario, rank),
            _ => return None,
        }
        self.serve(scenario, rank);
        Some(())
    }

    /// Tries the call outside an iteration, whether the last attempt committed or not, or else asks to enter.
    fn go_on_between(&mut self, scenario: &Scenario, rank: Rank) {
        let Process { participant, program, outside, .. } = self.processes[rank as usize].edit();
        (program.sum, program.read) = (None, None);

        let call = std::mem::take(&mut program.owes_call).then(|| scenario.id(Log::Outside));
        if let Some((_, commits)) = call.and_then(|id| participant.call(id, None).ok()) {
            *outside = Some((0, commits));
            self.submit_outside(scenario, rank);
        } else if participant.committed() < scenario.iterations {
            participant.enter().expect("it is between iterations");
        }
    }

    /// A rank's gate has let it in.
    pub(super) fn entered(&mut self, scenario: &Scenario, rank: Rank) {
        let process = self.processes[rank as usize].edit();
        let Some(entry) = process.participant.entry() else { return };
        let is_within_limit = entry.missing.0.len() <= scenario.max_missing as usize;
        process.program.owes_call = scenario.outside.contains(&rank);
        match scenario.other_library {
            true => process.program.meeting = Some(Meeting::Binding),
            false => self.begin_attempt(scenario, rank),
        }
        self.require(LIMIT, is_within_limit);
    }

    fn begin_attempt(&mut self, scenario: &Scenario, rank: Rank) {
        let process = &self.processes[rank as usize];
        let entry = process.participant.entry().expect("it has entered");
        let is_live = !process.participant.is_aborted();
        if is_live && entry.heal.as_ref().is_some_and(|heal| heal.donor == rank) {
            self.send(rank, Input::State(entry.attempt.number, process.state));
        } else if is_live && process.participant.stage() == Stage::Healing {
            return;
        }
        self.begin_body(scenario, rank);
    }

    fn load(&mut self, scenario: &Scenario, rank: Rank) -> Option<()> {
        let participant = &self.processes[rank as usize].participant;
        if !participant.is_aborted() {
            self.is_in_latest_view(rank).then_some(())?;
            let entry = participant.entry()?;
            let wanted = (entry.heal.as_ref()?.donor, entry.attempt.number);
            let state = self.inputs.iter().find_map(|&(from, input)| match input {
                Input::State(number, state) if (from, number) == wanted => Some(state),
                _ => None,
            })?;
            let process = self.processes[rank as usize].edit();
            (process.state, process.has_loaded) = (state, true);
        }
        self.begin_body(scenario, rank);
        Some(())
    }

    fn begin_body(&mut self, scenario: &Scenario, rank: Rank) {
        let process = self.processes[rank as usize].edit();
        process.participant.healed();
        match scenario.other_library {
            true => process.program.meeting = Some(Meeting::InBody),
            false => self.sum_and_leave(rank),
        }
    }

    /// Makes the call and leaves the block without waiting, so the participant must hold the vote back.
    fn sum_and_leave(&mut self, rank: Rank) {
        let Process { participant, program, state, .. } = self.processes[rank as usize].edit();
        let (call, state) = (participant.call(GroupId::WORLD, participant.attempt()), *state);
        program.awaits_sum = call.is_ok();
        participant.leave();
        if let Ok((_, number)) = call {
            self.require(FOLD, state == Some(number));
            self.send(rank, Input::Gradient(number, state));
        }
    }

    fn take_sum(&mut self, scenario: &Scenario, rank: Rank) -> Option<()> {
        self.is_in_latest_view(rank).then_some(())?;
        let attempt = self.processes[rank as usize].participant.attempt()?;
        let size = scenario.replica_size;
        let holders = (rank % size..scenario.world_size()).step_by(size as usize);
        let group = Group { ranks: holders.collect(), name: "shard".into() };
        let has_called = |rank| {
            let gradient = Input::Gradient(attempt.number, Some(attempt.number));
            self.inputs.contains(&(rank, gradient))
        };
        let ranks = self.view().participants(GroupId::WORLD.provisional(), &group);
        (!ranks.is_empty() && ranks.iter().all(has_called)).then_some(())?;
        let missing = self.replicas().missing();
        let Process { participant, program, gate, .. } = self.processes[rank as usize].edit();
        (program.awaits_sum, program.sum) = (false, Some(missing));
        gate.handle_shared_result();
        participant.handle_answer(attempt, None);
        Some(())
    }

    fn update(&mut self, rank: Rank) -> Option<()> {
        let process = self.processes[rank as usize].edit();
        let entry = process.participant.entry()?;
        let (epoch, number) = (entry.to.epoch, entry.attempt.number);
        let Program { sum, read, .. } = &process.program;
        let is_fold = sum.is_some() && process.state == Some(number);
        let missing = self.views[epoch as usize].replicas.as_ref()?.missing();
        let is_as_told = sum.iter().chain(read).chain([&entry.missing]).all(|it| *it == missing);
        process.state = Some(number + 1);
        process.participant.updated();
        self.require(FOLD, is_fold);
        self.require(MEMBERS, is_as_told);
        self.require(ATOMIC, self.commits.get(number as usize) == Some(&epoch));
        Some(())
    }

    /// The other library pairs calls by their order alone, so ranks that come for different ones wait for ever.
    pub(super) fn meet(&mut self, scenario: &Scenario, first: Rank) -> Option<()> {
        let peers = first..first + scenario.replica_size;
        let processes = || peers.clone().map(|rank| &self.processes[rank as usize]);
        let are_in_body = processes().all(|it| it.program.meeting == Some(Meeting::InBody));
        // A rank that has waited a moment to enter comes too, and says that it hasn't.
        let binds = |it: &Process| {
            it.program.meeting == Some(Meeting::Binding)
                || it.participant.stage() == Stage::Entering
        };
        (are_in_body || processes().all(|it| binds(it))).then_some(())?;
        let oldest = processes().map(|it| it.participant.attempt().map(|it| it.epoch)).min()?;
        for rank in peers {
            let process = self.processes[rank as usize].edit();
            process.program.meeting = None;
            if are_in_body {
                self.sum_and_leave(rank);
            } else {
                process.participant.bind(oldest);
                oldest.inspect(|_| self.begin_attempt(scenario, rank));
            }
            self.serve(scenario, rank);
        }
        Some(())
    }
}
