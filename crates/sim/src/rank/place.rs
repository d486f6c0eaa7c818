//! How a rank finds its place in the program.

use driftsum_protocol::local::{Bookmark, Boundary, Request};
use driftsum_protocol::{GroupId, Moment, Step};

use super::{Phase, Process, Seat};
use crate::memory::Simulated;
use crate::program::Program;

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
            let round = program.locate(group, step).map_or(u64::MAX, |(round, _)| round);
            self.round = self.round.min(round);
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
    /// Only a group that has had no member can be elsewhere. This program then makes up the rounds that it missed.
    pub(super) fn check_place(&mut self, program: &Program) {
        let (round, moment) = (self.round, self.boundary.moment());
        let is_astray = |seat: &&Seat<M>| {
            let (next, due) = (self.comeback.next(seat.id), program.first_step(seat.group, round));
            let is_excused =
                [&program.abandoned, &program.orphaned].iter().any(|it| it.contains(&seat.group));
            let calls = program.first_step(seat.group, round + 1) > due;
            !is_excused && if self.is_making_up() { calls && next <= due } else { next != due }
        };
        if let Some(group) = self.seats.iter().find(is_astray).map(|seat| seat.group) {
            self.confused(format!("in round {round}, but elsewhere in group {group}"));
        } else if !self.is_making_up()
            && moment != program.moment(round)
            && !program.orphaned.contains(&0)
        {
            self.confused(format!("in round {round}, but at {moment:?}"));
        }
    }

    fn is_making_up(&self) -> bool {
        self.round < self.first_round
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
