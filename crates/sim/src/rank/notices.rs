//! What a rank makes of its agent's notices.

use std::ops::Range;

use driftsum_protocol::local::{Bookmark, Completed, Notice, Request};
use driftsum_protocol::{Fault, GroupId, Step, Time};

use super::{Phase, Process, Seat, Unanswered};
use crate::memory::Simulated;
use crate::program::Program;
use crate::world::Observation;

impl<M: Simulated> Process<M> {
    pub(super) fn hear(&mut self, now: Time, notice: Notice<M::Buffer>, program: &Program) {
        match notice {
            Notice::Ready { founder, .. } if self.phase == Phase::Starting => {
                self.phase = Phase::Joining { founder };
                for seat in 1..self.seats.len() {
                    self.request(Request::Join(program.groups[self.seats[seat].group].clone()));
                }
            }
            Notice::Ready { .. } => self.confused("told twice that the job runs".into()),
            Notice::Refused(fault) => self.confused(format!("refused: {fault}")),
            Notice::Standing { group, standing } => {
                tracing::debug!("hears {standing:?} in {group:?}");
                self.comeback.hear(group, standing);
            }
            Notice::Stuck { fault, .. } => {
                self.observe(Observation::Stuck { rank: self.rank, fault })
            }
            // The answer to a request that a later one has replaced.
            Notice::Rejoined { state }
                if self.is_rejoining()
                    && state.is_some() != (self.phase == Phase::AwaitingState) => {}
            Notice::Rejoined { state } if self.is_rejoining() => {
                let standing = |seat: &Seat<M>| Some((seat.id, self.comeback.standing(seat.id)?));
                let standings: Vec<_> = self.seats.iter().filter_map(standing).collect();
                self.comeback.restart();
                standings.into_iter().for_each(|(id, standing)| self.comeback.hear(id, standing));
                let origin = state.as_ref().map(|(origin, _)| origin.clone());
                self.observe(Observation::Rejoined { rank: self.rank, state });
                self.take_place(program, origin);
            }
            Notice::Rejoined { .. } => self.confused("rejoined without asking".into()),
            Notice::Located { .. } if self.phase != Phase::Locating => {}
            // The rest may still be about the life that it has given up.
            _ if self.is_rejoining() => {}
            Notice::Located { group, at, found } => self.located(program, group, at, found),
            // The client doesn't listen for this until it has its place.
            Notice::Astray(_) if self.phase == Phase::Locating && program.training.is_some() => {}
            Notice::Astray(_) => self.rejoin(program.state_bytes.is_some()),
            Notice::WantState { ticket } => self.tickets.push(ticket),
            Notice::Partial { group, step, attempt, result, bytes } => {
                self.copy_early(now, (group, step), attempt, result, bytes, program);
            }
            Notice::Done { group, step, outcome } => self.done(now, group, step, outcome, program),
        }
        if let Phase::Joining { founder } = self.phase
            && self.seats.iter().all(|seat| self.comeback.standing(seat.id).is_some())
        {
            if founder {
                let steps = self.seats.iter().map(|seat| (seat.id, 0)).collect();
                self.take_place(program, Some(Bookmark { steps, ..Bookmark::default() }));
            } else if program.state_bytes.is_none() {
                self.take_place(program, None);
            } else {
                self.rejoin(true);
            }
        }
    }

    fn copy_early(
        &mut self,
        now: Time,
        (group, step): (GroupId, Step),
        attempt: u64,
        result: M::Buffer,
        bytes: Range<u64>,
        program: &Program,
    ) {
        let seat = self.seats.iter_mut().find(|seat| seat.id == group);
        let calls = seat.into_iter().flat_map(|seat| &mut seat.unanswered);
        let Some(Unanswered { call, copied, .. }) = { calls }.find(|it| it.call.step == step)
        else {
            return self.confused(format!("told of part of step {step}, which it doesn't await"));
        };
        let (call, length) = (*call, bytes.end - bytes.start);
        *copied = (attempt, if copied.0 == attempt { copied.1 + length } else { length });
        self.copied_at = self.copied_at.max(now) + program.copy_time(length);
        self.observe(Observation::Partial { call, attempt, result, bytes });
    }

    fn done(
        &mut self,
        now: Time,
        group: GroupId,
        step: Step,
        outcome: Result<Completed<M::Buffer>, Fault>,
        program: &Program,
    ) {
        let seat = self.seats.iter_mut().find(|seat| seat.id == group);
        let Some(Unanswered { call, input, copied }) = seat.and_then(|s| s.unanswered.pop_front())
        else {
            return self.confused(format!("answered for step {step}, which it doesn't await"));
        };
        M::set_valid(&input, 0);
        match &outcome {
            Ok(Completed { attempt, missing, included, .. }) => {
                tracing::debug!(group = call.group, step, included, "is done, lacking {missing}");
                let whole = call.signature.result_bytes(program.groups[call.group].ranks.len());
                let rest = whole.saturating_sub(if copied.0 == *attempt { copied.1 } else { 0 });
                self.copied_at = self.copied_at.max(now) + program.copy_time(rest);
            }
            Err(fault) => tracing::debug!(group = call.group, "fails: {fault}"),
        }
        match &outcome {
            Err(Fault::FellBehind { .. } | Fault::Astray { .. }) => {
                self.rejoin(program.state_bytes.is_some())
            }
            _ => {
                self.comeback.answered(group, step);
                self.boundary.hand(group, step);
            }
        }
        self.observe(Observation::Answered { call, step, outcome });
    }
}
