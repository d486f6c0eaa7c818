//! Asks the agent in which groups another rank is waiting, as a receive from any source must before it calls one.
//!
//! The agent keeps nothing of a question, so neither a view change nor a new agent needs any care. The caller asks again.

use std::collections::BTreeMap;

use super::{Client, Driver, Failure, Need, PROBE_EVERY, Poll, Progress};
use crate::iteration::Attempt;
use crate::local::Request;
use crate::{Fault, GroupId, Time};

#[derive(Default)]
pub(super) struct Peeks {
    asked: u64,
    /// Of the questions that somebody waits for.
    answers: BTreeMap<u64, Option<Vec<GroupId>>>,
}

impl Peeks {
    pub fn handle_answer(&mut self, ticket: u64, groups: Vec<GroupId>) {
        self.answers.entry(ticket).and_modify(|it| *it = Some(groups));
    }
}

/// One question.
#[derive(Debug)]
pub struct Peek {
    ticket: u64,
    deadline: Time,
}

impl<D: Driver> Client<D> {
    /// Asks which of these groups have a step that another member has called, and this rank has not. That is in the
    /// attempt that a call would belong to. `is_waiting` says that the program can't go on until there is one.
    pub fn begin_peek(
        &mut self,
        now: Time,
        mut groups: Vec<GroupId>,
        bound: Option<Attempt>,
        is_waiting: bool,
    ) -> Result<Peek, Failure> {
        self.check_running()?;
        if let Some(attempt) = if bound.is_some() { bound } else { self.attempt_for_call()? } {
            if !self.participant.is_live(attempt) {
                return Err(Fault::Aborted { iteration: attempt.number }.into());
            }
            self.come_to_barriers(Some(attempt));
            groups.iter_mut().for_each(|it| *it = it.provisional());
        }
        if is_waiting {
            self.say_waiting(now);
        }
        let ticket = self.peeks.asked;
        self.peeks.asked += 1;
        self.peeks.answers.insert(ticket, None);
        self.request(Request::Peek { ticket, groups });
        Ok(Peek { ticket, deadline: now + 10 * PROBE_EVERY })
    }

    /// Gives no groups if the agent is lost or silent.
    pub fn poll_peek(&mut self, now: Time, peek: &Peek) -> Poll<Vec<GroupId>> {
        let is_awaited = self.peeks.answers.get(&peek.ticket).is_some_and(Option::is_none);
        if is_awaited && now < peek.deadline && self.is_running() {
            return Ok(Progress::Needs(Need::Linger(peek.deadline)));
        }
        let groups = self.peeks.answers.remove(&peek.ticket).flatten().unwrap_or_default();
        Ok(Progress::Ready(groups.into_iter().map(GroupId::base).collect()))
    }
}
