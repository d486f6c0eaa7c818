//! How a rank finds its place in the program.

use driftsum_protocol::local::{Bookmark, Boundary, Request};
use driftsum_protocol::{GroupId, Moment, Place, Step};

use super::{Phase, Process};
use crate::memory::Simulated;
use crate::program::{Halt, Program};
use crate::world::Observation;

impl<M: Simulated> Process<M> {
    /// Starts from `origin`, or else from where its guide's members are.
    pub(super) fn take_place(&mut self, program: &Program, origin: Option<Bookmark>) {
        (self.phase, self.has_snapshot, self.origin) = (Phase::Locating, origin.is_some(), origin);
        self.locate_next(program);
    }

    pub(super) fn located(
        &mut self,
        program: &Program,
        group: GroupId,
        at: Option<Moment>,
        found: Option<(Moment, Step)>,
    ) {
        match (found, &mut self.origin) {
            (Some((_, step)), Some(origin)) => origin.steps.push((group, step)),
            (Some((moment, step)), origin) => {
                *origin = Some(Bookmark { moment, steps: vec![(GroupId::WORLD, step)] });
            }
            (None, _) => {
                self.guide = if at.is_some() { group } else { GroupId::WORLD };
                return self.rejoin(self.has_snapshot);
            }
        }
        self.locate_next(program);
    }

    fn locate_next(&mut self, program: &Program) {
        let Some(origin) = self.origin.clone() else {
            return self.request(Request::Locate { group: self.guide, at: None });
        };
        let mut steps = Vec::new();
        for seat in self.seats.iter().filter(|seat| !program.abandoned.contains(&seat.group)) {
            let Some(&(_, step)) = origin.steps.iter().find(|(id, _)| *id == seat.id) else {
                return self.request(Request::Locate { group: seat.id, at: Some(origin.moment) });
            };
            steps.push((seat.group, seat.id, step));
        }
        self.boundary = Boundary::new(origin.moment);
        self.first_round = program.round_at(origin.moment);
        self.round = self.first_round;
        for (group, id, step) in steps {
            self.comeback.start(id, step);
            self.boundary.start(id, step);
            self.request(Request::Begin { group: id, step, moment: origin.moment });
            if program.training.is_none() {
                let round = program.locate(group, step).map_or(u64::MAX, |(round, _)| round);
                self.round = self.round.min(round);
            }
        }
        tracing::debug!("goes on from {:?}", self.boundary.bookmark());
        self.abandon(program);
        self.comeback.settle();
        (self.phase, self.guide) = (Phase::Idle, GroupId::WORLD);
        if program.state_bytes.is_some() {
            self.sharing = true;
            self.request(Request::Sharing);
        }
    }

    /// An application has one loop, so at the start of an iteration all its groups must be at that very iteration.
    /// Only a group that has had no member can be elsewhere: where it stopped, or on its way from there through the
    /// rounds that it missed, which this program makes up. In a group that is lost, the step makes no difference.
    pub(super) fn check_place(&mut self, program: &Program) {
        let (round, moment) = (self.round, self.boundary.moment());
        // If the world has had no member either, no iteration is gone through again with a group that is past it.
        let is_repeated = |it: &Halt| it.group == 0 && self.comeback.next(GroupId::WORLD) < it.step;
        let before_repeat = program.halts.iter().take_while(|it| !is_repeated(it));
        let is_astray = |&(group, next): &(usize, Step)| {
            let due = program.first_step(group, round);
            let calls = program.first_step(group, round + 1) > due;
            let explains = |halt: &Halt| {
                let missed = halt.step..=halt.made_up.unwrap_or(Step::MAX);
                let is_older = before_repeat.clone().any(|it| (it.group, it.step) == (group, next));
                next == halt.step && (next <= due || is_older)
                    || self.is_making_up() && missed.contains(&next)
            };
            !program.abandoned.contains(&group)
                && !program.is_lost(group, next)
                && !program.halts_of(group).any(explains)
                && if self.is_making_up() { calls && next <= due } else { next != due }
        };
        let mut places = self.seats.iter().map(|seat| (seat.group, self.comeback.next(seat.id)));
        let is_off = !self.is_making_up() && !is_on_time(program, moment, round);
        let world = is_off.then(|| (0, self.comeback.next(GroupId::WORLD)));
        let Some((group, step)) = places.find(is_astray).or(world) else { return };
        match program.locate(group, step).map(|(_, call)| call.signature.place) {
            Some(Place::Within(1..)) => {
                self.observe(Observation::Misplaced { rank: self.rank, group, step });
            }
            _ => self.confused(format!(
                "in round {round} at {moment:?}, but elsewhere in group {group}"
            )),
        }
    }

    /// A training loop relies only on the world's steps, from which one without state reads its iteration.
    pub(super) fn check_clock(&mut self, program: &Program) {
        let (round, moment) = (self.round, self.boundary.moment());
        let step = self.comeback.next(GroupId::WORLD);
        if step != program.first_step(0, round) {
            self.observe(Observation::Misplaced { rank: self.rank, group: 0, step });
        } else if moment != program.moment(round) {
            self.confused(format!("in round {round} at {moment:?}"));
        }
    }

    pub fn is_making_up(&self) -> bool {
        self.round < self.first_round
    }

    /// Whether all the calls of a round that it makes up are to lost groups. They only bring this program's count of
    /// steps into line, and no application would compute for them.
    pub(super) fn is_making_up_in_vain(&self, program: &Program) -> bool {
        let mut seats = self.to_call.iter().map(|&(at, _)| &self.seats[at]);
        self.is_making_up() && seats.all(|it| program.is_lost(it.group, self.comeback.next(it.id)))
    }

    pub(super) fn close_block(&mut self) {
        self.comeback.close_block();
        if !self.is_making_up() {
            self.boundary.close_block();
            self.request(Request::Reached(self.boundary.moment()));
        }
    }

    /// Rounds that are made up don't move the clock, since the other ranks have counted them already.
    pub(super) fn next_round(&mut self) {
        if self.is_making_up() {
            self.boundary = Boundary::new(self.boundary.moment());
            for seat in &self.seats {
                self.boundary.start(seat.id, self.comeback.next(seat.id));
            }
        }
        self.round += 1;
    }
}

/// The count of blocks since the world was last called is lost with the world's last member.
fn is_on_time(program: &Program, moment: Moment, round: u64) -> bool {
    let due = program.moment(round);
    moment == due || moment.world == due.world && program.halts_of(0).next().is_some()
}
