//! Making groups and calls, and waiting for calls.

use std::collections::BTreeSet;
use std::time::Duration;

use super::calls::{Status, Told};
use super::unclaimed::UnclaimedCall;
use super::{
    Binding, CallId, Cause, Client, Driver, ErrorKind, Extent, Failure, GroupToken, Need,
    PROBE_EVERY, Poll, Progress, Reuse, Wait,
};
use crate::iteration::Attempt;
use crate::local::{MAX_CALLS_IN_FLIGHT, Request};
use crate::{Group, GroupId, Step, Time};

/// How long a call bears with an unclaimed one ahead of it, for which another thread may be about to wait again.
const CLAIM_WITHIN: Duration = Duration::from_secs(2);
const NOT_MADE: &str = "this call was not made, and has used no step";
const HELD_BACK: &str = "this call's result is held back";

/// How the program makes a call. That tells one which goes on from an unclaimed call from one which repeats it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Intent {
    /// Its thread does nothing else until the call has ended.
    pub blocks: bool,
    /// The address of its input, or of its output if it gives nothing. Calls with neither, such as barriers, all have 0.
    pub array: Option<usize>,
    /// Its input.
    pub reads: Extent,
    /// What it changes while the program goes on.
    pub writes: Extent,
}

/// A call that has no step yet.
#[derive(Debug)]
pub struct Submission {
    pub(super) group: GroupId,
    pub(super) made_in: Option<Attempt>,
    /// The incarnation in which it first found room.
    incarnation: Option<crate::Incarnation>,
    wait: Wait,
    intent: Intent,
    forbidden_since: Option<Time>,
}

impl Submission {
    /// The same, for a driver that knows how the program makes it.
    pub fn with_intent(self, intent: Intent) -> Submission {
        Submission { intent, ..self }
    }
}

/// A wait for a call.
#[derive(Debug)]
pub struct CallWait {
    id: CallId,
    timeout: Option<Duration>,
    only_asks: bool,
    /// `None` until the call is found to be waiting.
    wait: Option<Wait>,
    held_back_since: Option<Time>,
}

impl CallWait {
    /// The call that it is for.
    pub fn id(&self) -> CallId {
        self.id
    }

    /// One that gives the outcome of the call's latest wait, and starts no other. A callback asks so.
    pub fn asking(id: CallId) -> CallWait {
        CallWait { id, timeout: None, only_asks: true, wait: None, held_back_since: None }
    }
}

/// Groups.
impl<D: Driver> Client<D> {
    /// Makes a group. The nth that one process makes of some ranks, with one name, is the nth that another makes.
    pub fn make_group(
        &mut self,
        mut group: Group,
        reuse: Reuse,
    ) -> Result<(GroupId, GroupToken), Failure> {
        // This works without an agent: the next call reports the loss.
        self.check_open()?;
        self.groups.name(&mut group, reuse);
        Ok(self.hold_group(group))
    }

    /// Lets the rank call a group whose name is final, for as long as the token lasts.
    pub fn hold_group(&mut self, group: Group) -> (GroupId, GroupToken) {
        let id = group.id();
        if self.groups.is_crowded_by(id) {
            self.free_unused_groups();
        }
        (id, self.groups.hold(id, group))
    }

    /// Frees the groups that have neither a token nor an unfinished call.
    pub fn free_unused_groups(&mut self) {
        let busy = self.calls.bindings().map(|it| it.group).chain(self.blocks.groups());
        for (id, is_joined) in self.groups.free_unused(&busy.map(GroupId::base).collect()) {
            self.forget_sequence(id);
            self.forget_sequence(id.provisional());
            if is_joined {
                self.request(Request::Leave(id));
            }
        }
    }

    /// The number of the call that the program would make to `group` now.
    pub fn next_step(&self, group: GroupId) -> Step {
        let attempt = self.blocks.attempt().and(self.participant.attempt());
        self.groups.next(sequence(group, attempt), (attempt, self.participant.committed()))
    }

    pub(super) fn forget_sequence(&mut self, sequence: GroupId) {
        self.groups.forget(sequence);
        self.inquiries.forget(sequence);
    }
}

/// Making a call.
impl<D: Driver> Client<D> {
    /// The program calls `group`: in the attempt that its communicator is `bound` to, or else in whichever is open.
    pub fn begin_submission(
        &mut self,
        now: Time,
        group: GroupId,
        bound: Option<Attempt>,
    ) -> Result<Submission, Failure> {
        let made_in = if bound.is_some() { bound } else { self.attempt_for_call()? };
        let wait = Wait::new(now, now.saturating_add(self.timeout));
        let (incarnation, intent, forbidden_since) = Default::default();
        Ok(Submission { group, made_in, incarnation, wait, intent, forbidden_since })
    }

    /// Waits until the call's input is whole and its group has room for it, and gives the number of that group's calls in flight.
    pub fn poll_room(&mut self, now: Time, submission: &mut Submission) -> Poll<usize> {
        self.check_running()?;
        let group = sequence(submission.group, submission.made_in);
        let may_count = submission.made_in.is_none_or(|it| self.participant.is_live(it));
        if may_count && let Some(&unclaimed) = self.calls.forbidding(group, submission.intent) {
            let since = *submission.forbidden_since.get_or_insert(now);
            let until = submission.wait.deadline.min(since + CLAIM_WITHIN);
            if now < until {
                return Ok(Progress::Needs(Need::Sleep(until)));
            }
            let stuck = self.groups.find(group, unclaimed.step).and_then(|id| self.parked_with(id));
            return Err(match stuck {
                // A program that ends or restarts ranks for want of them must still hear of that.
                Some(it) if matches!(it.kind, ErrorKind::TooManyMissing | ErrorKind::NoQuorum) => {
                    it.clone()
                        .prefixed(&format!("{NOT_MADE}, since an earlier one is still bound: "))
                }
                _ => self.refuse(submission.made_in, unclaimed.obstacle(NOT_MADE)),
            });
        }
        if may_count && let Some(writer) = self.calls.writer_of(submission.intent.reads) {
            return self.wait_for_writer(now, &mut submission.wait, writer);
        }
        if may_count && submission.made_in.is_some() {
            self.come_to_barriers(submission.made_in);
            if self.crosses_replicas(submission.group)
                && let Progress::Needs(need) = self.poll_barriers(now, &mut submission.wait)?
            {
                return Ok(Progress::Needs(need));
            }
        }
        let (depth, incarnation) = (self.groups.depth(group), self.standing.incarnation());
        if depth < MAX_CALLS_IN_FLIGHT {
            return match *submission.incarnation.get_or_insert(incarnation) == incarnation {
                true => Ok(Progress::Ready(depth)),
                false => Err(self.ended_with_its_incarnation()),
            };
        }
        self.wait_on(now, &mut submission.wait, group).map_err(|failure| {
            failure.at(self.groups.oldest(group).expect("the queue is full")).prefixed(&format!(
                "this call was not made and has used no step, so make it again. It waited behind \
                 {MAX_CALLS_IN_FLIGHT} others. As for the first of those: "
            ))
        })
    }

    /// See [`super::outputs`].
    fn wait_for_writer(&mut self, now: Time, wait: &mut Wait, writer: Binding) -> Poll<usize> {
        let outcome = match self.calls.held_behind(writer.id) {
            Some(unclaimed) if now >= wait.deadline => Err(unclaimed.obstacle(HELD_BACK)),
            None if !self.calls.is_busy(writer.id) => self.wait_on(now, wait, writer.group),
            _ => Ok(Progress::Needs(Need::Sleep(now + PROBE_EVERY))),
        };
        outcome.map_err(|failure| {
            failure.at(writer.public_step()).prefixed(&format!(
                "{NOT_MADE}, since its input is the output of an unfinished call. As for that one: "
            ))
        })
    }

    /// Binds a call that has just found room to its step, for good. `make` gives the driver's record of it.
    /// The driver then sends the client's requests, and after them the call's [`Request::Call`].
    pub fn bind(
        &mut self,
        submission: Submission,
        make: impl FnOnce(Binding) -> D::Call,
    ) -> Result<D::Call, Failure> {
        let Submission { group: base, made_in, incarnation, wait, intent, .. } = submission;
        assert_eq!(incarnation, Some(self.standing.incarnation()), "the call has just found room");
        let (group, iteration) = match self.is_transactional() {
            true => self.participant.call(base, made_in)?,
            false => (base, 0),
        };
        if let Some(group) = self.groups.introduce(base) {
            self.request(Request::Join(group));
        }
        let id = self.calls.new_id();
        let (step, host_rate) = self.groups.push(group, (made_in, iteration), id);
        let binding = Binding { id, group, step, iteration, made_in, host_rate };
        let call = make(binding);
        self.calls.insert(call.clone(), binding, intent, wait.deadline);
        self.blocks.handle_call(binding);
        self.standing.handle_call();
        Ok(call)
    }

    /// The unanswered call with this number.
    pub fn find_call(&self, group: GroupId, step: Step) -> Option<&D::Call> {
        self.calls.call(self.groups.find(group, step)?)
    }
}

/// Waiting for a call.
impl<D: Driver> Client<D> {
    /// The program waits for a call, or waits for it again. `timeout` replaces the client's, from now.
    ///
    /// If the call [is parked](Client::is_parked), the driver first passes on the notices that have come.
    pub fn begin_call_wait(
        &mut self,
        now: Time,
        id: CallId,
        timeout: Option<Duration>,
    ) -> CallWait {
        let resumes = match self.calls.status(id) {
            Status::Waiting { .. } => timeout.is_some(),
            Status::Parked { .. } => self.calls.holds_answer(id) || !self.owes_failure(id),
            Status::Ended => false,
        };
        if resumes {
            self.calls.resume(now, id, timeout);
        }
        CallWait { id, timeout, only_asks: false, wait: None, held_back_since: None }
    }

    /// It is ready once the call has ended, and the driver has its outcome. After an error the call is parked.
    pub fn poll_call(&mut self, now: Time, call: &mut CallWait) -> Poll<()> {
        let id = call.id;
        let Some(Binding { group, step, .. }) = self.calls.binding(id) else {
            return Ok(Progress::Ready(()));
        };
        let is_waiting = matches!(self.calls.status(id), Status::Waiting { .. });
        if self.calls.is_awaited(id) && (is_waiting || self.calls.is_busy(id)) {
            self.say_waiting(now);
        }
        match *self.calls.status(id) {
            _ if self.calls.is_busy(id) => {
                return Ok(Progress::Needs(Need::Sleep(now + PROBE_EVERY)));
            }
            Status::Ended => return Ok(Progress::Ready(())),
            Status::Waiting { deadline } if let Some(&unclaimed) = self.calls.held_behind(id) => {
                let until = deadline.min(*call.held_back_since.get_or_insert(now) + CLAIM_WITHIN);
                if now < until {
                    return Ok(Progress::Needs(Need::Sleep(until)));
                }
                self.hold_back(id, unclaimed);
            }
            Status::Waiting { deadline } => {
                let wait = call.wait.get_or_insert_with(|| Wait::new(now, deadline));
                match self.wait_quietly(now, wait, group) {
                    Err(failure) => self.time_out(now, id, failure),
                    needs => return needs,
                }
                call.wait = None;
            }
            Status::Parked { ref failure, behind, told } => {
                // The call may have timed out just as the step in its way completed.
                let is_stale = told < Told::TheError && behind < self.in_the_way(id).min(step);
                if call.only_asks || !is_stale {
                    let failure = failure.clone();
                    self.calls
                        .tell(id, if call.only_asks { Told::ThatItIsDone } else { Told::TheError });
                    return Err(failure);
                }
                *call = self.begin_call_wait(now, id, call.timeout);
            }
        }
        self.poll_call(now, call)
    }

    /// The program stops waiting, and takes its buffers back. They are its own once the call is no longer
    /// [busy](Client::is_busy). By then it may have ended after all.
    pub fn interrupt_call(&mut self, id: CallId, failure: Failure) {
        self.park(id, failure, Told::TheError);
    }

    /// The program can no longer wait for this call. If the answer would be held for such a wait, it is dropped.
    pub fn forget_call(&mut self, id: CallId) {
        self.calls.forget(id);
    }

    /// The program goes on without this call's result, on purpose. So later calls don't stand behind it.
    pub fn give_call_up(&mut self, id: CallId) {
        // After a failed wait, giving up may be mere tidying, and `update` may still count on the result.
        if let (Status::Waiting { .. }, Some(call)) =
            (self.calls.status(id), self.calls.binding(id))
        {
            self.blocks.handle_outcome(call, Ok(()));
        }
        self.calls.give_up(id);
    }

    /// Delivers the answer that is held for the call's next wait. Returns whether there was one.
    pub fn claim_answer(&mut self, now: Time, id: CallId) -> bool {
        let is_held = self.calls.holds_answer(id);
        if is_held {
            self.calls.resume(now, id, None);
        }
        is_held
    }

    /// Whether some chore of the call has yet to be reported as done.
    pub fn is_busy(&self, id: CallId) -> bool {
        self.calls.is_busy(id)
    }

    /// Whether the call's latest wait has failed, and it is still bound to its step.
    pub fn is_parked(&self, id: CallId) -> bool {
        self.parked_with(id).is_some()
    }

    /// Whether the program knows that the call's latest wait has failed, and so may be using its buffers.
    pub fn is_unclaimed(&self, id: CallId) -> bool {
        self.calls.status(id).is_told()
    }

    /// The error of the call's latest wait, if it is parked.
    pub fn parked_with(&self, id: CallId) -> Option<&Failure> {
        let Status::Parked { failure, .. } = self.calls.status(id) else { return None };
        Some(failure)
    }

    /// The program asks whether a wait would return at once. Polling is a way to wait.
    pub fn is_done(&mut self, now: Time, id: CallId) -> bool {
        self.say_waiting(now);
        if let Some((unclaimed, since)) = self.calls.poll_held(now, id)
            && now >= since + CLAIM_WITHIN
        {
            self.hold_back(id, unclaimed);
        }
        let is_done = |id| match self.calls.status(id) {
            _ if self.calls.is_busy(id) => false,
            Status::Waiting { .. } => false,
            Status::Parked { .. } => self.calls.holds_answer(id) || self.owes_failure(id),
            Status::Ended => true,
        };
        // A call that has timed out is not done before those that it is queued behind.
        let queued =
            self.calls.binding(id).into_iter().flat_map(|it| self.groups.unanswered(it.group));
        let is_done = queued.take_while(|&other| other < id).chain([id]).all(is_done);
        if is_done {
            self.calls.tell(id, Told::ThatItIsDone);
        }
        is_done
    }

    /// A chore is done. If it has ended the call, `outcome` says how. Returns whether the call's callbacks are due.
    pub fn handle_chore_done(&mut self, id: CallId, outcome: Option<Result<(), &Failure>>) -> bool {
        if let Some((binding, outcome)) = self.calls.binding(id).zip(outcome) {
            self.blocks.handle_outcome(binding, outcome);
        }
        self.calls.handle_chore_done(id)
    }

    /// The program goes on to an iteration. So the calls behind an unclaimed one give their buffers back now, and not at
    /// their deadlines, when those may be in use again.
    pub(super) fn leave_calls_behind(&mut self) {
        for (id, unclaimed) in self.calls.stuck() {
            self.hold_back(id, unclaimed);
        }
        self.calls.begin_era();
    }

    /// Ends the present wait for a call that stands behind an unclaimed one.
    fn hold_back(&mut self, id: CallId, unclaimed: UnclaimedCall) {
        let made_in = self.calls.binding(id).and_then(|it| it.made_in);
        let failure = self.refuse(made_in, unclaimed.obstacle(HELD_BACK));
        self.park(id, failure, Told::Nothing);
        self.calls.review_answer(id);
    }

    /// An attempt can be made again, so there a refusal is an abort, which ends no process.
    fn refuse(&mut self, made_in: Option<Attempt>, failure: Failure) -> Failure {
        if made_in.is_none() {
            return failure;
        }
        self.handle_failed_call(made_in, &failure.message);
        Failure { kind: ErrorKind::Aborted, ..failure }
    }

    pub(super) fn park(&mut self, id: CallId, failure: Failure, told: Told) {
        let Some(binding) = self.calls.binding(id) else { return };
        let (failure, oldest) = (failure.at(binding.public_step()), self.in_the_way(id));
        // In an attempt, the failure's step is the iteration.
        let named = failure.step.filter(|_| binding.made_in.is_none());
        // An unclaimed step has been answered already, which must not make this failure stale.
        let named = named.filter(|_| self.calls.held_behind(id).is_none());
        self.calls.park(id, failure, named.map_or(oldest, |step| step.min(oldest)), told);
    }

    /// Whether the call is parked with a failure that no wait has given yet, and that still applies.
    fn owes_failure(&self, id: CallId) -> bool {
        let Status::Parked { failure, behind, told } = self.calls.status(id) else { return false };
        *told < Told::TheError
            && *behind == self.in_the_way(id)
            && (failure.cause != Cause::AgentSilent || self.inquiries.is_agent_silent())
    }

    /// The step that a call is waiting behind, or else its own.
    fn in_the_way(&self, id: CallId) -> Step {
        let Binding { group, step, .. } = self.calls.binding(id).expect("the call has not ended");
        self.groups.oldest(group).map_or(step, |oldest| oldest.min(step))
    }
}

/// Calls that no thread waits for.
impl<D: Driver> Client<D> {
    /// The call must make progress, and time out, without its caller: see [`Client::is_watching`].
    pub fn watch(&mut self, id: CallId) {
        self.calls.watch(id, false);
    }

    /// Makes a call time out this long from now, unless it has ended or timed out already. With `None` it never does,
    /// and its callbacks don't mean that the program is waiting.
    pub fn set_timeout(&mut self, now: Time, id: CallId, timeout: Option<Duration>) {
        self.calls.set_awaited(id, timeout.is_some());
        if let Status::Waiting { .. } = self.calls.status(id) {
            self.calls.resume(now, id, timeout.or(Some(Duration::MAX)));
        }
    }

    /// The program has got the error that a callback was given, as if from a wait.
    pub fn acknowledge(&mut self, id: CallId) {
        self.calls.tell(id, Told::TheError);
    }

    /// The program leaves a callback for the end of the call's latest wait. Returns false if it is due at once.
    /// Otherwise [`Client::handle_chore_done`] says when.
    pub fn promise(&mut self, id: CallId) -> bool {
        let is_later =
            self.calls.is_busy(id) || matches!(self.calls.status(id), Status::Waiting { .. });
        match is_later {
            true => self.calls.watch(id, true),
            false => self.calls.tell(id, Told::ThatItIsDone),
        }
        is_later
    }

    /// Whether the driver must pass on notices, and call [`Client::handle_timeout`], although no thread may be waiting.
    pub fn is_watching(&self) -> bool {
        self.calls.any_is_watched()
    }

    /// Parks the watched calls whose time is up, and returns when to look again. The driver first passes on the notices
    /// that have come.
    pub fn handle_timeout(&mut self, now: Time) -> Time {
        if now >= self.watched.0 {
            self.probe_watched(now);
        }
        let mut next = self.watched.0;
        // A program that has left a callback may be waiting for it, in a way that we can't see.
        if self.calls.any_is_promised() {
            self.say_waiting(now);
        }
        for (Binding { id, group, .. }, deadline) in Vec::from_iter(self.calls.deadlines()) {
            let checked = match self.calls.held_behind(id) {
                Some(_) if now < deadline => Ok(deadline),
                Some(&unclaimed) => {
                    self.hold_back(id, unclaimed);
                    continue;
                }
                None => self.check_deadline(now, group, deadline),
            };
            match checked {
                Ok(time) => next = next.min(time),
                Err(failure) => self.time_out(now, id, failure),
            }
        }
        next
    }

    /// Only a call that was already waiting last time is asked about, which spares fast calls a message.
    fn probe_watched(&mut self, now: Time) {
        let mut groups = BTreeSet::new();
        let calls = self.calls.deadlines().map(|(call, _)| call);
        let oldest = Vec::from_iter(calls.filter(|call| groups.insert(call.group)));
        let watched = (now + PROBE_EVERY, oldest.iter().map(|call| call.id).collect());
        let (_, before) = std::mem::replace(&mut self.watched, watched);
        oldest
            .iter()
            .filter(|call| before.contains(&call.id))
            .for_each(|call| self.probe(call.group));
    }
}

fn sequence(group: GroupId, made_in: Option<Attempt>) -> GroupId {
    if made_in.is_some() { group.provisional() } else { group }
}
