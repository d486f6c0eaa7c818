//! Each call's way from its submission to its end, and so whose turn it is to use the program's buffers.
//!
//! ```text
//!   Waiting --a wait fails--> Parked --the program waits again--> Waiting
//!      |                        |
//!      +--the answer--> Ended <-+--the answer, unless the program has been told of the failure
//! ```
//!
//! A program that knows of a failure may be using its buffers again. So the answer is then held until it waits once more,
//! and so are the answers of the calls behind it: see [`super::unclaimed`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::outputs::{Extent, Outputs};
use super::unclaimed::{Line, Unclaimed, UnclaimedCall};
use super::{Driver, Failure, Intent};
use crate::iteration::Attempt;
use crate::local::Completed;
use crate::{GroupId, Step, Time};

/// Names a call among all that a client ever makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(u64);

impl CallId {
    /// Below that of any call.
    pub(super) const NONE: CallId = CallId(0);
}

/// The step that a call is bound to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Binding {
    /// The client's name for the call.
    pub id: CallId,
    /// The group's sequence of steps, and the call's number in it, for [`crate::local::Request::Call`].
    pub group: GroupId,
    /// See `group`.
    pub step: Step,
    /// For the call's signature.
    pub iteration: Step,
    /// The attempt that it was made in, if it is provisional.
    pub made_in: Option<Attempt>,
    /// The [`Completed::host_rate`] of the sequence's last answer.
    pub host_rate: f32,
}

impl Binding {
    /// The step number to show in errors. Inside an attempt, that is the iteration's number.
    pub fn public_step(&self) -> Step {
        self.made_in.map_or(self.step, |attempt| attempt.number)
    }
}

/// Work on one call's buffers. Threads may do two chores of a call in either order, and the first outcome stands.
#[derive(Debug)]
pub enum Chore<B> {
    /// One or more [`crate::local::Notice::Partial`]s. It is optional, and is not reported as done.
    #[allow(missing_docs)]
    Stream { attempt: u64, result: B, parts: Vec<Range<u64>> },
    /// Give the program its buffers back as they were, while the agent keeps the input. The call goes on.
    Withdraw,
    /// End the call with the agent's answer. After an error the buffers must be as they were.
    Deliver(Result<Completed<B>, Failure>),
    /// As `Withdraw`, and end the call with this error. No answer will come.
    Abandon(Failure),
    /// End the call with this error, and never touch its buffers again. The agent keeps the input until `Release`.
    Detach(Failure),
    /// The agent is done with a call whose answer nobody will take.
    Release,
}

/// What the program knows of the failure with which its call was parked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Told {
    /// It takes the call to be in flight, and may never wait for it. So an answer is delivered as usual.
    Nothing,
    /// By polling, or by a callback. The next wait still gives the error.
    ThatItIsDone,
    /// A wait has given the error, so the next one starts afresh.
    TheError,
}

#[derive(Debug)]
pub(super) enum Status {
    /// The result goes to the program's buffer as it comes.
    Waiting { deadline: Time },
    /// A wait has failed, while the step `behind` was the oldest unanswered one of the call's group.
    Parked { failure: Failure, behind: Step, told: Told },
    /// The driver has the outcome, or has the chore that gives it.
    Ended,
}

impl Status {
    /// Whether the program takes the call to be in flight.
    fn is_in_flight(&self) -> bool {
        matches!(self, Status::Waiting { .. } | Status::Parked { told: Told::Nothing, .. })
    }

    /// Whether the program knows that the call's latest wait has failed.
    pub fn is_told(&self) -> bool {
        matches!(self, Status::Parked { told, .. } if *told > Told::Nothing)
    }
}

struct Record<D: Driver> {
    call: D::Call,
    binding: Binding,
    line: Line,
    intent: Intent,
    status: Status,
    /// The agent's answer, while the call is parked or stands behind an unclaimed one.
    held: Option<Result<Completed<D::Output>, Failure>>,
    /// When a poll first found that answer behind an unclaimed call, in the present wait.
    polled_since: Option<Time>,
    expects_answer: bool,
    /// How many of its chores have yet to be reported as done. Until all are, the program hears nothing new of it.
    chores: u32,
    /// It must make progress, and time out, also while no thread waits for it.
    is_watched: bool,
    /// The program has left a callback for the end of the present wait.
    is_promised: bool,
    /// A wait or a callback for it means that the program itself is waiting.
    is_awaited: bool,
    /// The program has no way left to wait for it.
    is_forgotten: bool,
    /// The program has said that it goes on without the result.
    is_given_up: bool,
    /// How long the present wait may last.
    limit: Duration,
}

/// The calls that have yet to end, or to be answered.
pub(super) struct Calls<D: Driver> {
    records: BTreeMap<CallId, Box<Record<D>>>,
    count: u64,
    era: u64,
    unclaimed: Unclaimed,
    outputs: Outputs,
    /// How long a wait lasts, unless it has a limit of its own.
    timeout: Duration,
    chores: Vec<(CallId, Chore<D::Output>)>,
}

impl<D: Driver> Calls<D> {
    pub fn new(timeout: Duration) -> Self {
        let (records, unclaimed, outputs, chores) = Default::default();
        Calls { records, count: 0, era: 0, unclaimed, outputs, timeout, chores }
    }

    pub fn new_id(&mut self) -> CallId {
        self.count += 1;
        CallId(self.count)
    }

    /// Its first wait ends at `deadline`.
    pub fn insert(&mut self, call: D::Call, binding: Binding, intent: Intent, deadline: Time) {
        let record = Record {
            call,
            binding,
            line: Line { era: self.era, group: binding.group },
            intent,
            status: Status::Waiting { deadline },
            held: None,
            polled_since: None,
            expects_answer: true,
            chores: 0,
            is_watched: false,
            is_promised: false,
            is_awaited: true,
            is_forgotten: false,
            is_given_up: false,
            limit: self.timeout,
        };
        self.outputs.insert(binding.id, intent.writes);
        self.records.insert(binding.id, Box::new(record));
    }

    pub fn call(&self, id: CallId) -> Option<&D::Call> {
        self.records.get(&id).map(|it| &it.call)
    }

    pub fn binding(&self, id: CallId) -> Option<Binding> {
        self.records.get(&id).map(|it| it.binding)
    }

    pub fn bindings(&self) -> impl Iterator<Item = Binding> {
        self.records.values().filter(|it| it.expects_answer).map(|it| it.binding)
    }

    pub fn status(&self, id: CallId) -> &Status {
        self.records.get(&id).map_or(&Status::Ended, |it| &it.status)
    }

    /// Whether some chore of the call is under way.
    pub fn is_busy(&self, id: CallId) -> bool {
        self.records.get(&id).is_some_and(|it| it.chores > 0)
    }

    /// Whether the next wait would deliver an answer.
    pub fn holds_answer(&self, id: CallId) -> bool {
        self.records.get(&id).is_some_and(|it| it.held.is_some()) && self.held_behind(id).is_none()
    }

    /// The oldest unclaimed call that keeps this one's answer back, if that has come.
    pub fn held_behind(&self, id: CallId) -> Option<&UnclaimedCall> {
        let record = self.records.get(&id).filter(|it| it.held.is_some())?;
        self.unclaimed.ahead_of(record.line, id).last()
    }

    /// The same for a waiting call that the program polls. It also gives when a poll first found the answer kept back.
    pub fn poll_held(&mut self, now: Time, id: CallId) -> Option<(UnclaimedCall, Time)> {
        let unclaimed = *self.held_behind(id)?;
        let record = self.records.get_mut(&id)?;
        let is_waiting = matches!(record.status, Status::Waiting { .. });
        is_waiting.then(|| (unclaimed, *record.polled_since.get_or_insert(now)))
    }

    /// An unclaimed call that forbids a new one. An attempt can't commit without its unclaimed calls, so a retry does no harm
    /// there, and only a call that could never succeed is forbidden.
    pub fn forbidding(&self, group: GroupId, intent: Intent) -> Option<&UnclaimedCall> {
        let ahead = self.unclaimed.ahead_of(Line { era: self.era, group }, CallId(u64::MAX));
        let is_repeated = |it: &UnclaimedCall| it.array.is_some() && it.array == intent.array;
        let is_hopeless = |it| intent.blocks || is_repeated(it) || it.is_forgotten;
        ahead.filter(|it| !group.is_provisional() || is_hopeless(it)).last()
    }

    /// A call that has some of these bytes, and has yet to write them or to give them back.
    pub fn writer_of(&self, extent: Extent) -> Option<Binding> {
        let mut writers = self.outputs.writers(extent).map(|id| &self.records[&id]);
        writers.find(|it| it.status.is_in_flight() || it.chores > 0).map(|it| it.binding)
    }

    /// The calls that have their buffers, but can't succeed before an unclaimed one does.
    pub fn stuck(&self) -> Vec<(CallId, UnclaimedCall)> {
        let waiting =
            self.records.iter().filter(|it| matches!(it.1.status, Status::Waiting { .. }));
        waiting
            .filter_map(|(&id, it)| Some((id, *self.unclaimed.ahead_of(it.line, id).last()?)))
            .collect()
    }

    /// The program gives up all its calls, so no answer is held for it any longer.
    pub fn abandon_held(&mut self, failure: &Failure) {
        let held = self.records.iter_mut().filter_map(|(&id, it)| it.held.take().map(|_| id));
        for id in Vec::from_iter(held) {
            self.abandon(id, failure.clone());
        }
    }

    /// The calls from now on stand behind none of those so far.
    pub fn begin_era(&mut self) {
        self.era += 1;
        let oldest = self.records.values().next().map_or(self.era, |it| it.line.era);
        self.unclaimed.forget_before(oldest);
    }

    /// The program goes on without the call's result, on purpose.
    pub fn give_up(&mut self, id: CallId) {
        self.records.entry(id).and_modify(|it| it.is_given_up = true);
        self.review_claim(id);
    }

    /// Follows a change of the call's status. If it no longer stands in the way, the calls behind it get their answers.
    fn review_claim(&mut self, id: CallId) {
        let Some(record) = self.records.get(&id) else { return };
        let Record { line, intent, is_forgotten, binding: Binding { step, .. }, .. } = **record;
        if record.status.is_told() && !record.is_given_up {
            self.unclaimed.insert(
                line,
                id,
                UnclaimedCall { step, array: intent.array, is_forgotten },
            );
        } else if self.unclaimed.remove(line, id) {
            let behind = self.records.range_mut(id..).skip(1).filter(|(_, it)| it.line == line);
            let held = behind.filter_map(|(&id, it)| Some((id, it.held.take()?)));
            for (id, answer) in Vec::from_iter(held) {
                self.handle_answer(id, answer);
            }
        }
    }

    pub fn is_awaited(&self, id: CallId) -> bool {
        self.records.get(&id).is_some_and(|it| it.is_awaited)
    }

    /// How many calls are unanswered, of whose failure the program has heard nothing.
    pub fn in_flight(&self) -> usize {
        let unanswered = self.records.values().filter(|it| it.expects_answer);
        unanswered.filter(|it| it.status.is_in_flight()).count()
    }

    pub fn any_is_waiting(&self) -> bool {
        let mut unanswered = self.records.values().filter(|it| it.expects_answer);
        unanswered.any(|it| matches!(it.status, Status::Waiting { .. }))
    }

    pub fn any_is_promised(&self) -> bool {
        self.records.values().any(|it| it.is_promised && it.is_awaited)
    }

    /// Whether the program takes some watched call to be in flight.
    pub fn any_is_watched(&self) -> bool {
        self.records.values().any(|it| it.is_watched && it.status.is_in_flight())
    }

    /// The watched calls that have a deadline, oldest first.
    pub fn deadlines(&self) -> impl Iterator<Item = (Binding, Time)> {
        self.records.values().filter_map(|it| match it.status {
            Status::Waiting { deadline } if it.is_watched => Some((it.binding, deadline)),
            _ => None,
        })
    }

    pub fn watch(&mut self, id: CallId, is_promised: bool) {
        if let Some(record) = self.records.get_mut(&id) {
            record.is_watched = true;
            record.is_promised |= is_promised;
        }
    }

    pub fn set_awaited(&mut self, id: CallId, is_awaited: bool) {
        self.records.entry(id).and_modify(|it| it.is_awaited = is_awaited);
    }

    /// Gives a waiting call at least its whole timeout from now.
    pub fn postpone(&mut self, now: Time, id: CallId) {
        let limit = self.records.get(&id).map_or(self.timeout, |it| it.limit);
        self.prolong(id, now.saturating_add(limit));
    }

    /// Lets a waiting call wait at least until then.
    pub fn prolong(&mut self, id: CallId, until: Time) {
        if let Some(record) = self.records.get_mut(&id)
            && let Status::Waiting { deadline } = &mut record.status
        {
            *deadline = until.max(*deadline);
        }
    }

    pub fn has_short_limit(&self, id: CallId) -> bool {
        // A binding may pass the whole `timeout` on, as a rounded number of seconds.
        self.records.get(&id).is_some_and(|it| it.limit < self.timeout - self.timeout / 1000)
    }

    /// Records that the program learns this much, if the call is parked.
    pub fn tell(&mut self, id: CallId, news: Told) {
        if let Some(Status::Parked { told, .. }) =
            self.records.get_mut(&id).map(|it| &mut it.status)
        {
            *told = news.max(*told);
            self.review_claim(id);
        }
    }

    /// A wait has failed. The call stays in its step, but the program gets its buffers back.
    pub fn park(&mut self, id: CallId, failure: Failure, behind: Step, told: Told) {
        match self.records.get_mut(&id).map(|it| &mut it.status) {
            Some(status @ Status::Waiting { .. }) => {
                *status = Status::Parked { failure, behind, told };
                self.assign(id, Chore::Withdraw);
                self.review_claim(id);
            }
            // Another thread may have parked it first.
            _ => self.tell(id, told),
        }
    }

    /// A new wait begins, for `timeout` or else the call's own. So the call may write to its buffers again.
    pub fn resume(&mut self, now: Time, id: CallId, timeout: Option<Duration>) {
        let Some(record) = self.records.get_mut(&id) else { return };
        if matches!(record.status, Status::Ended) {
            return;
        }
        (record.limit, record.polled_since) = (timeout.unwrap_or(self.timeout), None);
        record.status = Status::Waiting { deadline: now.saturating_add(record.limit) };
        if let Some(answer) = record.held.take() {
            self.handle_answer(id, answer);
        }
        self.review_claim(id);
    }

    pub fn handle_partial(
        &mut self,
        id: CallId,
        attempt: u64,
        result: D::Output,
        bytes: Range<u64>,
    ) {
        match self.chores.iter_mut().rfind(|(other, _)| *other == id) {
            Some((_, Chore::Stream { attempt: last, parts, .. })) if *last == attempt => {
                parts.push(bytes)
            }
            _ => self.chores.push((id, Chore::Stream { attempt, result, parts: vec![bytes] })),
        }
    }

    pub fn handle_answer(&mut self, id: CallId, answer: Result<Completed<D::Output>, Failure>) {
        let record = self.records.get_mut(&id).expect("a call is kept until its answer");
        record.expects_answer = false;
        let is_behind = answer.is_ok() && self.unclaimed.ahead_of(record.line, id).next().is_some();
        let is_lost = || self.unclaimed.ahead_of(record.line, id).any(|it| it.is_forgotten);
        match record.status {
            Status::Parked { .. } if record.is_forgotten && is_lost() => {
                self.end(id, Chore::Release)
            }
            Status::Parked { told, .. } if told > Told::Nothing => match record.is_forgotten {
                true => self.end(id, Chore::Release),
                false => record.held = Some(answer),
            },
            Status::Waiting { .. } | Status::Parked { .. } if is_behind => {
                record.held = Some(answer)
            }
            _ => self.end(id, Chore::Deliver(answer)),
        }
    }

    /// Nobody will wait for the call again, so there is no use in holding its answer.
    pub fn forget(&mut self, id: CallId) {
        let Some(record) = self.records.get_mut(&id) else { return };
        record.is_forgotten = true;
        let held = record.held.take();
        self.review_claim(id);
        if let Some(answer) = held {
            self.handle_answer(id, answer);
        }
    }

    /// Lets go of a held answer that nobody can claim any more.
    pub fn review_answer(&mut self, id: CallId) {
        if let Some(answer) = self.records.get_mut(&id).and_then(|it| it.held.take()) {
            self.handle_answer(id, answer);
        }
    }

    /// The call will get no answer, or none that counts.
    pub fn abandon(&mut self, id: CallId, failure: Failure) {
        let record = self.records.get_mut(&id).expect("a call is kept until its answer");
        record.expects_answer = false;
        let failure = failure.at(record.binding.step);
        self.end(id, Chore::Abandon(failure));
        self.review_claim(id);
    }

    /// Fails a call for good. Other ranks may still get its sum.
    ///
    /// A call that another thread is about to deliver gets the chore too, since that delivery must not come later.
    pub fn detach(&mut self, id: CallId, failure: Failure) {
        let Some(record) = self.records.get_mut(&id) else { return };
        record.status = Status::Ended;
        let had_answer = record.held.take().is_some();
        self.assign(id, Chore::Detach(failure));
        if had_answer {
            self.assign(id, Chore::Release);
        }
    }

    pub fn take_chores(&mut self) -> Vec<(D::Call, Chore<D::Output>)> {
        self.chores.drain(..).map(|(id, chore)| (self.records[&id].call.clone(), chore)).collect()
    }

    /// Returns whether the call's callbacks are due.
    pub fn handle_chore_done(&mut self, id: CallId) -> bool {
        let record = self.records.get_mut(&id).expect("a call is kept until its chores are done");
        record.chores -= 1;
        if record.chores > 0 || matches!(record.status, Status::Waiting { .. }) {
            return false;
        }
        let is_due = std::mem::take(&mut record.is_promised);
        if matches!(record.status, Status::Ended) && !record.expects_answer {
            self.outputs.remove(id, record.intent.writes);
            self.records.remove(&id);
        } else if is_due {
            self.tell(id, Told::ThatItIsDone);
        }
        is_due
    }

    /// Ends a call that the agent is done with.
    fn end(&mut self, id: CallId, chore: Chore<D::Output>) {
        let record = self.records.get_mut(&id).expect("the caller has found it");
        let has_ended =
            matches!(std::mem::replace(&mut record.status, Status::Ended), Status::Ended);
        self.assign(id, if has_ended { Chore::Release } else { chore });
    }

    fn assign(&mut self, id: CallId, chore: Chore<D::Output>) {
        let record = self.records.get_mut(&id).expect("the caller has found it");
        record.chores += 1;
        // Parts that are still unread are best read together with the rest.
        self.chores.pop_if(|(other, last)| *other == id && matches!(last, Chore::Stream { .. }));
        self.chores.push((id, chore));
    }
}
