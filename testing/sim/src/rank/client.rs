//! Drives the rank's [`Client`](driftsum_protocol::client::Client), as the library's session does.

use driftsum_protocol::client::{
    Binding, Cause, Chore, Driver, ErrorKind, Failure, Need, Progress,
};
use driftsum_protocol::local::Request;
use driftsum_protocol::{Collective, DataType, Incarnation, Signature, Time};

use super::{Activity, Effect, Process, RankEvent};
use crate::memory::{Call, Simulated, State, StepName};
use crate::program::Program;
use crate::trace::mark;
use crate::world::DiskWork;

impl<M: Simulated> Driver for Process<M> {
    type Input = M::Input;
    type Output = M::Buffer;
    type Call = Binding;

    fn no_input(Binding { step: index, iteration, made_in, .. }: Binding) -> M::Input {
        let step =
            StepName { run: 0, iteration, epoch: made_in.map(|it| it.epoch), group: 0, index };
        let signature = Signature::new(Collective::Barrier, DataType::U8, 0);
        let (incarnation, state) = (Incarnation(0), State::DAMAGED);
        M::input(Call { rank: 0, incarnation, step, signature, round: iteration, state }, 0)
    }
}

impl<M: Simulated> Process<M> {
    /// Sends a request, behind all that the client has to say.
    pub(super) fn request(&mut self, request: Request<M::Input>) {
        self.pass_on_requests();
        self.send(request);
    }

    pub(super) fn pass_on_requests(&mut self) {
        while let Some(request) = self.client.poll_request() {
            match &request {
                Request::Iteration(request) => self.note_request(request),
                &Request::Call { group, .. } if self.client.is_own_barrier(group) => {
                    self.come_to_barrier()
                }
                _ => {}
            }
            self.send(request);
        }
    }

    fn send(&mut self, request: Request<M::Input>) {
        if !self.is_disconnected() {
            self.effects.push(Effect::Request(request));
        }
    }

    /// Does what the client asks for, and says whether there were chores.
    pub(super) fn settle(&mut self, now: Time, program: &Program) -> bool {
        let chores = self.client.take_chores();
        let has_chores = !chores.is_empty();
        for (binding, chore) in chores {
            if let Err(why) = self.arrays.do_chore(binding, &chore) {
                self.confused(why.into());
            }
            let outcome = match &chore {
                Chore::Stream { .. } => continue,
                Chore::Withdraw | Chore::Release => None,
                Chore::Deliver(answer) => Some(answer.as_ref().map(drop)),
                Chore::Abandon(failure) | Chore::Detach(failure) => Some(Err(failure)),
            };
            self.client.handle_chore_done(binding.id, outcome);
            if program.leaves_groups {
                self.client.free_unused_groups();
            }
            if let Chore::Deliver(Err(failure)) = chore {
                self.handle_error(now, binding, &failure, program);
            }
        }
        self.effects.extend(self.client.poll_listing().then_some(Effect::Disk(DiskWork::List)));
        self.pass_on_requests();
        has_chores
    }

    /// Sees to what a wait needs, and says whether the program can go on at once.
    pub(super) fn meet(&mut self, need: Need) -> bool {
        self.computing_since = None;
        match need {
            Need::Sleep(until) | Need::Linger(until) => {
                if until < self.tick_at {
                    self.tick_at = until;
                    self.effects.push(Effect::Alarm(until, RankEvent::Tick));
                }
                return false;
            }
            // Each notice is handled as it comes. Those that a pause has held back find the wait failed, and begun again.
            Need::CatchUp => {}
            Need::Agent(_) => self.reconnect(),
            Need::Confirmation => unreachable!("a run is confirmed as soon as it admits the rank"),
            Need::Save(name) => self.effects.push(Effect::Disk(DiskWork::Write(name, self.state))),
            Need::Make(..) | Need::Replay => unreachable!("hooks run only while a rank enters"),
            Need::Warning(_) => mark("a vote times out".into()),
        }
        true
    }

    /// The program waits for a run to admit it, however often that times out.
    pub(super) fn await_start(&mut self, now: Time) -> bool {
        let deadline = now + self.client.timeout();
        let wait = self.start.get_or_insert_with(|| self.client.begin_start(now, deadline));
        match self.client.poll_start(now, wait) {
            Ok(Progress::Needs(need)) => return self.meet(need),
            Ok(Progress::Ready(())) => unreachable!("the notice that admits a rank ends this wait"),
            Err(failure) => note_timeout("a start", &failure),
        }
        self.start = None;
        true
    }

    /// The program waits for its oldest call, and after a timeout it waits again. Calls that it has posted ahead come last.
    pub(super) fn await_call(&mut self, now: Time, program: &Program) -> bool {
        let calls = self.calls.unanswered().filter(|(_, call)| call.step.attempt() == self.attempt);
        let is_posted = |group| program.posted_ahead.contains(&(self.rank, group));
        let oldest = calls.map(|(binding, call)| (is_posted(call.step.group), binding.id)).min();
        let (_, id) = oldest.expect("the program waits only if it has a call in flight");
        self.call_wait.take_if(|wait| wait.id() != id);
        let wait = self.call_wait.get_or_insert_with(|| self.client.begin_call_wait(now, id, None));
        match self.client.poll_call(now, wait) {
            Ok(Progress::Needs(need)) => return self.meet(need),
            Ok(Progress::Ready(())) => panic!("a call has ended without an answer"),
            Err(failure) if failure.kind == ErrorKind::Aborted => {
                self.to_call.clear();
                self.abort_iteration(now, "its host leaves");
            }
            // A pre-empted program catches this and goes on to its next entry, where it can save.
            Err(failure) if failure.kind == ErrorKind::Incomplete && self.attempt.is_none() => {
                assert!(self.was_hurried, "a wait between iterations has failed: {failure}");
                mark("a call between iterations gives way to a save".into());
                self.to_call.clear();
                self.activity = Activity::Idle;
            }
            Err(failure) => note_timeout("a call", &failure),
        }
        self.call_wait = None;
        true
    }

    pub(super) fn lose_agent(&mut self) {
        tracing::debug!("loses its agent");
        self.client.handle_agent_lost(Failure::new(ErrorKind::AgentLost, "the agent has died"));
        self.calls.forget();
        self.due = self.replay.map(|(label, _)| label.to);
        if matches!(self.activity, Activity::Starting | Activity::Rejoining | Activity::Denied) {
            self.reconnect();
        }
    }

    pub(super) fn reconnect(&mut self) {
        self.begin_incarnation(Activity::Starting);
        self.client.offer();
        self.client.handle_connected(0);
        // The old connection's alarms are lost with it.
        self.tick_at = Time::MAX;
        self.effects.push(Effect::Reconnect);
    }
}

/// Leaves a mark of a wait that has failed, which only a timeout may do.
pub(super) fn note_timeout(what: &str, failure: &Failure) {
    assert!(failure.is_timeout(), "the wait for {what} has failed: {failure}");
    mark(format!("{what} times out"));
    if failure.cause == Cause::AgentSilent {
        mark("a rank finds its agent silent".into());
    }
}
