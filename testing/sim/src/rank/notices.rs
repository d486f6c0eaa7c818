//! What a rank's program sees of its agent's notices, and checks that they are allowed.

use driftsum_protocol::client::{Binding, ErrorKind, Failure};
use driftsum_protocol::local::{Completed, Notice};
use driftsum_protocol::{Fault, GroupId, StateName, Step, Time};

use super::calls::Calls;
use super::{Activity, Effect, Process};
use crate::faults::have_one_formula;
use crate::memory::Simulated;
use crate::program::Program;
use crate::world::Observation;

impl<M: Simulated> Process<M> {
    pub(super) fn hear(&mut self, now: Time, notice: Notice<M::Buffer>, program: &Program) {
        let rank = self.rank;
        // The connection closes next. An answer that fits no call is reported below.
        if !matches!(notice, Notice::Refused(_)) {
            self.client.handle_notice(now, notice.clone()).ok();
        }
        match notice {
            Notice::Ready { run, step, founder, state, .. }
                if self.activity == Activity::Starting =>
            {
                self.begin_at(run, founder.then_some(state), step, program);
            }
            Notice::NewRun { run, step } if self.has_run() && program.training.is_some() => {
                tracing::debug!(step, "is in a new run");
                self.run = Some(run);
            }
            Notice::NewRun { .. } => {
                self.confused("moved to a new run, and had none to leave".into())
            }
            Notice::Ready { .. } => self.confused("told twice that the job runs".into()),
            Notice::Rejoined { step } if self.activity == Activity::Rejoining => {
                self.begin_at(
                    self.run.expect("only a running job is rejoined"),
                    None,
                    step,
                    program,
                );
            }
            Notice::Rejoined { .. } => self.confused("rejoined without asking".into()),

            Notice::GiveUp => self.was_hurried = true,
            Notice::HostLeaves | Notice::Feed(_) => {}
            Notice::Save
            | Notice::List
            | Notice::Away(_)
            | Notice::Sought(_)
            | Notice::Passed(_) => {}
            Notice::Peeked { .. } => unreachable!("no simulated rank asks"),
            Notice::Refused(_) => self.activity = Activity::Denied,
            Notice::Stuck { fault, .. } => self.observe(Observation::Stuck { rank, fault }),
            // The rest may still be about the incarnation that it has given up.
            _ if self.activity == Activity::Rejoining => {}
            Notice::Iteration(notice) => {
                tracing::debug!("hears {notice:?}");
                self.follow_attempt();
            }
            Notice::Partial { group, step, attempt, result, bytes } => {
                match self.calls.copy_early(now, (group, step), attempt, &bytes, program) {
                    Some(call) => {
                        self.observe(Observation::Partial { call, attempt, result, bytes })
                    }
                    None => self.confused(format!("told of part of call {step}, which is over")),
                }
            }
            Notice::Done { group, .. } if self.client.is_own_barrier(group) => self.pass_barrier(),
            Notice::Done { group, step, outcome } => self.done(now, group, step, outcome, program),
        }
    }

    /// An incarnation begins: at this step of the world in a plain job, or else after so many iterations.
    fn begin_at(&mut self, run: u64, founded: Option<StateName>, step: Step, program: &Program) {
        tracing::debug!(step, "begins");
        let is_first = self.run.replace(run).is_none();
        (self.activity, self.start) = (Activity::Idle, None);
        self.client.confirm();
        match &program.training {
            Some(training) => {
                self.name = founded.or(self.name);
                if self.has_voted() {
                    self.activity = Activity::Leaving;
                    return;
                }
                self.round = self.committed();
                if is_first {
                    training.hooks.inspect(|_| self.client.follow(self.rank));
                    self.plan(super::Part::Outside, None, &training.set_up, program);
                }
            }
            None => {
                (self.calls, self.counts) = (Calls::new(), [(0, step)].into());
                // A rank that is there from the start also makes the subgroup calls that come before the world's first
                // step.
                let place = program.locate(step).filter(|_| !is_first || step > 0);
                (self.round, self.skipped) = place.unwrap_or((self.round, 0));
            }
        }
    }

    fn done(
        &mut self,
        now: Time,
        id: GroupId,
        number: Step,
        outcome: Result<Completed<M::Buffer>, Fault>,
        program: &Program,
    ) {
        let Some((call, oldest)) = self.calls.answer(now, id, outcome.as_ref().ok(), program)
        else {
            return self.confused(format!("answered for call {number}, which it doesn't await"));
        };
        let outcome = match call.step.attempt() {
            Some(attempt) => self.client.participant().screen(attempt, outcome),
            None => outcome,
        };
        if program.is_kept(call.step) {
            self.client.keep_results(self.block);
        }
        match &outcome {
            Ok(completed) => tracing::debug!("has {}, lacking {}", call.step, completed.missing),
            Err(fault) => tracing::debug!("fails in {}: {fault}", call.step),
        }
        if call.step.attempt().is_some() {
            // Bytes that differ from rank to rank can't go into a state that replicas share.
            let shared = outcome.iter().filter(|_| have_one_formula(call.signature.collective));
            self.results.extend(shared.map(|it| (call.step, it.result.clone())));
        }
        self.observe(Observation::Answered { call, is_in_order: number == oldest, outcome });
    }

    /// What the program does about a call that has failed.
    pub(super) fn handle_error(
        &mut self,
        now: Time,
        call: Binding,
        error: &Failure,
        program: &Program,
    ) {
        match error.kind {
            ErrorKind::GroupLost if self.is_launched && call.group.base() == GroupId::WORLD => {
                self.activity = Activity::Denied;
                self.exit(Effect::Restart);
            }
            ErrorKind::FellBehind if program.training.is_none() => self.rejoin(now, program),
            _ => {}
        }
    }

    pub(super) fn confused(&mut self, why: String) {
        self.observe(Observation::Confused { rank: self.rank, why });
    }
}
