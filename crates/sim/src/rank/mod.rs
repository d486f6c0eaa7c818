//! A rank: the program, and what the client library does for it.
//!
//! When a rank skips its compute, applies and draws an iteration's boundary is left to the client's own machines,
//! [`Comeback`] and [`Boundary`], so they are under test too.

mod notices;
mod place;

use std::collections::VecDeque;
use std::time::Duration;

use driftsum_protocol::local::{Bookmark, Boundary, Comeback, Notice, Request};
use driftsum_protocol::{GroupId, Incarnation, Place, Rank, Signature, Step, Time};

use crate::dice::Dice;
use crate::memory::{Call, Origin, Simulated};
use crate::program::{Planned, Program};
use crate::world::Observation;

/// What makes a rank act.
pub enum Cue<M: Simulated> {
    Notice(Notice<M::Buffer>),
    /// This life's compute or copy is over.
    Resume(Incarnation),
    /// Give up on all calls. `with_state` counts only if the program has any.
    Rejoin {
        with_state: bool,
    },
    Explain,
}

/// What a rank does.
pub enum Effect<M: Simulated> {
    Request(Request<M::Input>),
    Alarm(Time, Cue<M>),
    Observe(Observation<M>),
    Exit,
}

/// What a rank is in the middle of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Starting,
    /// Waiting to hear where it stands in its groups.
    Joining {
        founder: bool,
    },
    Rejoining,
    /// Rejoining, with another rank's state.
    AwaitingState,
    /// Finding out where its groups go on.
    Locating,
    /// Between rounds.
    Idle,
    Computing,
    /// Its compute has run over.
    Late,
    Calling,
    CopyingIn,
    CopyingOut,
}

/// A group that the rank belongs to.
struct Seat<M: Simulated> {
    /// An index into the program's groups.
    group: usize,
    id: GroupId,
    /// The rank's number in the group.
    index: usize,
    unanswered: VecDeque<Unanswered<M>>,
}

struct Unanswered<M: Simulated> {
    call: Call,
    input: M::Input,
    /// The attempt that it has copied early results from, and how many bytes.
    copied: (u64, u64),
}

/// A call whose input is still being copied.
struct Filling<M: Simulated> {
    call: Call,
    id: GroupId,
    input: M::Input,
    filled: u64,
    bytes: u64,
}

/// One process of a rank.
pub struct Process<M: Simulated> {
    rank: Rank,
    pub incarnation: Incarnation,
    pub phase: Phase,
    pub round: u64,
    /// It holds the application's state, and offers it.
    pub sharing: bool,
    seats: Vec<Seat<M>>,
    comeback: Comeback,
    boundary: Boundary,
    /// The boundary at which this life begins, with the steps that are known so far.
    origin: Option<Bookmark>,
    /// The round that begins there.
    first_round: u64,
    has_snapshot: bool,
    /// The group whose members say where its next life begins.
    guide: GroupId,
    /// The round's calls that it has yet to make, each with its seat.
    to_call: VecDeque<(usize, Planned)>,
    /// Whether it skipped the compute for the iteration that it is in.
    junk: Option<bool>,
    filling: Option<Filling<M>>,
    /// When it will have copied all the results that it has been told of.
    copied_at: Time,
    /// Requests for its state that came while it was computing.
    tickets: Vec<u64>,
    dice: Dice,
    effects: Vec<Effect<M>>,
}

impl<M: Simulated> Process<M> {
    pub fn new(rank: Rank, incarnation: Incarnation, program: &Program, dice: Dice) -> Self {
        let seats = program.groups.iter().enumerate().filter_map(|(at, group)| {
            let index = group.index_of(rank)?;
            Some(Seat { group: at, id: group.id(), index, unanswered: VecDeque::new() })
        });
        Process {
            rank,
            incarnation,
            phase: Phase::Starting,
            round: 0,
            sharing: false,
            seats: seats.collect(),
            comeback: Comeback::default(),
            boundary: Boundary::default(),
            origin: None,
            first_round: 0,
            has_snapshot: false,
            guide: GroupId::WORLD,
            to_call: VecDeque::new(),
            junk: None,
            filling: None,
            copied_at: Time::ZERO,
            tickets: Vec::new(),
            dice,
            effects: Vec::new(),
        }
    }

    pub fn is_member(&self) -> bool {
        self.comeback.is_member()
    }

    /// Where it stands, for a report.
    pub fn describe(&self) -> String {
        let seats = self.seats.iter().map(|seat| {
            let next = self.comeback.next(seat.id);
            let (oldest, standing) =
                (next - seat.unanswered.len() as u64, self.comeback.standing(seat.id));
            format!("; group {} awaits {oldest}..{next}, {standing:?}", seat.group)
        });
        format!("{:?} in round {}{}", self.phase, self.round, String::from_iter(seats))
    }

    pub fn handle(&mut self, now: Time, cue: Cue<M>, program: &Program) -> Vec<Effect<M>> {
        match cue {
            Cue::Notice(notice) => self.hear(now, notice, program),
            Cue::Resume(life) if life == self.incarnation => self.resume(now, program),
            Cue::Resume(_) => {}
            Cue::Rejoin { with_state } if self.has_started() => {
                self.rejoin(with_state && program.state_bytes.is_some());
            }
            Cue::Rejoin { .. } => {}
            Cue::Explain => {
                let waits = self.seats.iter().find(|seat| !seat.unanswered.is_empty());
                let group = waits.map_or(GroupId::WORLD, |seat| seat.id);
                self.request(Request::Explain { group });
            }
        }
        self.go_on(now, program);
        std::mem::take(&mut self.effects)
    }

    fn has_started(&self) -> bool {
        !matches!(self.phase, Phase::Starting | Phase::Joining { .. })
    }

    fn is_running(&self) -> bool {
        self.has_started() && !self.is_rejoining() && self.phase != Phase::Locating
    }

    fn is_rejoining(&self) -> bool {
        matches!(self.phase, Phase::Rejoining | Phase::AwaitingState)
    }

    fn request(&mut self, request: Request<M::Input>) {
        self.effects.push(Effect::Request(request));
    }

    fn observe(&mut self, observation: Observation<M>) {
        self.effects.push(Effect::Observe(observation));
    }

    fn busy_until(&mut self, phase: Phase, time: Time) {
        self.phase = phase;
        self.effects.push(Effect::Alarm(time, Cue::Resume(self.incarnation)));
    }

    /// Runs the program until it blocks.
    fn go_on(&mut self, now: Time, program: &Program) {
        loop {
            if self.is_running() && self.comeback.apply() {
                tracing::debug!("applies");
                self.request(Request::Apply);
            }
            if self.is_running() && self.comeback.withdraw() {
                self.request(Request::Withdraw);
            }
            let unanswered: usize = self.seats.iter().map(|seat| seat.unanswered.len()).sum();
            let is_through = self.to_call.is_empty() && unanswered == 0;
            // The client saves only as it calls or waits, and a training loop's count depends on that.
            let is_updating = is_through && program.training.is_some();
            if matches!(self.phase, Phase::Idle | Phase::Calling) && !is_updating {
                self.serve_state(program);
            }
            match self.phase {
                Phase::Idle if self.round >= program.rounds => return self.close(),
                Phase::Idle if program.training.is_some() => self.begin_iteration(now, program),
                Phase::Idle => self.begin_round(now, program),
                Phase::Calling if is_through => self.end_round(now, program),
                Phase::Calling if unanswered < program.round(self.round).window => {
                    let Some((seat, planned)) = self.to_call.pop_front() else { return };
                    self.call(now, seat, &planned, program);
                }
                _ => return,
            }
        }
    }

    fn close(&mut self) {
        tracing::debug!("closes");
        self.request(Request::Close);
        self.effects.push(Effect::Exit);
    }

    /// A training loop makes all of a round's calls to its groups, wherever they stand.
    fn begin_iteration(&mut self, now: Time, program: &Program) {
        self.check_clock(program);
        for planned in &program.round(self.round).calls {
            let seat = self.seats.iter().position(|seat| seat.group == planned.group);
            self.to_call.extend(seat.map(|seat| (seat, planned.clone())));
        }
        self.comeback.open_block();
        self.compute(now, program);
    }

    fn begin_round(&mut self, now: Time, program: &Program) {
        self.abandon(program);
        let round = program.round(self.round);
        let first_step = |seat: &Seat<M>| program.first_step(seat.group, self.round);
        let mut steps: Vec<Step> = self.seats.iter().map(first_step).collect();
        for planned in &round.calls {
            let Some(at) = self.seats.iter().position(|s| s.group == planned.group) else {
                continue;
            };
            // A newcomer may be further on in one group than in another.
            if steps[at] >= self.comeback.next(self.seats[at].id)
                && !program.abandoned.contains(&planned.group)
            {
                self.to_call.push_back((at, planned.clone()));
            }
            steps[at] += 1;
        }
        if round.is_iteration {
            self.check_place(program);
        }
        if self.to_call.is_empty() {
            if round.is_iteration {
                self.close_block();
            }
            self.next_round();
            return;
        }
        if round.is_iteration {
            self.comeback.open_block();
        }
        self.compute(now, program);
    }

    fn compute(&mut self, now: Time, program: &Program) {
        if self.decide_on_junk(program) || self.is_making_up_in_vain(program) {
            self.enter();
        } else {
            let compute = program.compute + self.dice.up_to(program.compute_jitter);
            self.busy_until(Phase::Computing, now + compute);
        }
    }

    /// A rank is never behind in a group that it no longer calls.
    fn abandon(&mut self, program: &Program) {
        for seat in self.seats.iter().filter(|seat| program.abandoned.contains(&seat.group)) {
            self.comeback.start(seat.id, Step::MAX);
        }
    }

    /// The application skips an iteration's compute if the library says that it lags.
    fn decide_on_junk(&mut self, program: &Program) -> bool {
        let reads_all = program.training.is_none_or(|training| training.reads_every_lag);
        let seats = self.seats.iter().filter(|seat| reads_all || seat.id == GroupId::WORLD);
        *self.junk.get_or_insert_with(|| {
            seats.map(|seat| self.comeback.read_lag(seat.id)).sum::<u64>() > 0
        })
    }

    fn enter(&mut self) {
        self.phase = Phase::Calling;
        self.observe(Observation::Entered { rank: self.rank, round: self.round });
    }

    fn end_round(&mut self, now: Time, program: &Program) {
        if self.copied_at > now {
            return self.busy_until(Phase::CopyingOut, self.copied_at);
        }
        if program.training.is_some() && self.boundary.moment() == program.moment(self.round) {
            self.close_block();
        }
        self.observe(Observation::Left { rank: self.rank, round: self.round });
        (self.phase, self.junk) = (Phase::Idle, None);
        self.next_round();
    }

    fn resume(&mut self, now: Time, program: &Program) {
        match self.phase {
            Phase::Computing => match program.extra_delay(self.rank, self.round) {
                Duration::ZERO => self.enter(),
                delay => self.busy_until(Phase::Late, now + delay),
            },
            Phase::Late => self.enter(),
            Phase::CopyingIn => self.fill(now, program),
            Phase::CopyingOut => self.phase = Phase::Calling,
            phase => unreachable!("no alarm is set while {phase:?}"),
        }
    }

    fn call(&mut self, now: Time, seat: usize, planned: &Planned, program: &Program) {
        let junk = self.decide_on_junk(program);
        if !program.round(self.round).is_iteration {
            self.junk = None;
        }
        let Seat { group, id, index, .. } = self.seats[seat];
        let (step, place) = self.comeback.call(id);
        self.boundary.call(id, step, place);
        if place != planned.signature.place && !program.is_lost(group, step) {
            return self.observe(Observation::Misplaced { rank: self.rank, group, step });
        }
        let deviation = planned.deviant.filter(|(rank, _)| *rank == self.rank);
        let signature = Signature { place, ..deviation.map_or(planned.signature, |(_, it)| it) };
        let Process { rank, incarnation, round, .. } = *self;
        let call = Call { rank, incarnation, group, step, signature, round, junk };
        tracing::debug!(round, group, step, junk, "calls {signature}");
        let bytes = signature.input_bytes(index);
        let input = M::input(Origin::Call(call), bytes);
        self.seats[seat].unanswered.push_back(Unanswered {
            call,
            input: input.clone(),
            copied: (0, 0),
        });
        self.observe(Observation::Called(call));

        let filled = if program.copy_time(bytes).is_zero() { bytes } else { 0 };
        M::set_valid(&input, filled);
        self.request(Request::Call { group: id, step, signature, input: input.clone(), filled });
        // As with asynchronous calls, the block is left before its answers have come.
        let waits = program.training.is_some_and(|training| training.waits_in_block);
        if self.to_call.is_empty() && place != Place::Alone && !waits {
            self.close_block();
        }
        self.filling = Some(Filling { call, id, input, filled, bytes });
        self.copy_in(now, program);
    }

    /// Starts on the next chunk of the input, if there is one.
    fn copy_in(&mut self, now: Time, program: &Program) {
        let filling = self.filling.as_ref().expect("a call has begun");
        let chunk = program.copy_chunk_bytes.min(filling.bytes - filling.filled);
        if chunk > 0 {
            return self.busy_until(Phase::CopyingIn, now + program.copy_time(chunk));
        }
        self.observe(Observation::Filled(filling.call));
        (self.phase, self.filling) = (Phase::Calling, None);
    }

    fn fill(&mut self, now: Time, program: &Program) {
        let filling = self.filling.as_mut().expect("a call has begun");
        filling.filled = filling.bytes.min(filling.filled + program.copy_chunk_bytes);
        let &mut Filling { id: group, call: Call { step, .. }, filled, .. } = filling;
        M::set_valid(&filling.input, filled);
        self.request(Request::Filled { group, step, filled });
        self.copy_in(now, program);
    }

    fn serve_state(&mut self, program: &Program) {
        for ticket in std::mem::take(&mut self.tickets) {
            let (bookmark, size) = (self.boundary.bookmark(), program.state_bytes.unwrap_or(0));
            let steps = &bookmark.steps;
            tracing::debug!("gives its state as of {steps:?}");
            let Process { rank, round, .. } = *self;
            let bytes = M::input(Origin::State { rank, round, steps: steps[..].into() }, size);
            M::set_valid(&bytes, size);
            self.request(Request::State { ticket, bookmark, bytes });
        }
    }

    fn rejoin(&mut self, with_state: bool) {
        let phase = if with_state { Phase::AwaitingState } else { Phase::Rejoining };
        if std::mem::replace(&mut self.phase, phase) == phase {
            return;
        }
        self.incarnation = Incarnation(self.dice.word());
        tracing::debug!(with_state, "rejoins as {:02x}", self.incarnation.0 as u8);
        self.comeback.close_block();
        self.seats.iter_mut().for_each(|seat| seat.unanswered.clear());
        self.to_call.clear();
        self.tickets.clear();
        (self.junk, self.filling, self.sharing) = (None, None, false);
        self.request(Request::Rejoin {
            incarnation: self.incarnation,
            state_from: with_state.then_some(self.guide),
        });
    }

    fn confused(&mut self, why: String) {
        self.observe(Observation::Confused { rank: self.rank, why });
    }
}
