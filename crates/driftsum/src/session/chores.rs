//! Does what the client asks for: sends its requests, and moves calls' bytes.

use driftsum_protocol::client::{Chore, Failure};
use driftsum_protocol::health::Trouble;
use driftsum_protocol::local::{Completed, Request};

use super::{Locked, Session, State};
use crate::agent_channel::Loan;
use crate::buffers::Buffers;
use crate::call::Call;
use crate::staging::{Staging, no_memory};
use crate::{Borrowed, ErrorKind, Report};

const INPUT_CHANGED: &str = "this call's shared array changed while the call was in flight, which \
    ends the agent. Leave a call's arrays alone until it is done. As it is, ";
const BAD_RESULT: &str = "memory is corrupt: this call's result no longer has its checksum, so this \
    host's agent was ended. Other ranks may have the result. Call rejoin(), or enter the next \
    iteration, to start another agent, and test this host's memory";

impl State {
    /// Queues the client's requests for the agent.
    pub(super) fn take_requests(&mut self) {
        while let Some(request) = self.client.poll_request() {
            // Requests that are only repeated must not pile up in front of an agent that is stopped.
            if !matches!(
                request,
                Request::Probe { .. }
                    | Request::Waiting
                    | Request::WaitingElsewhere
                    | Request::WriteHangs
            ) || self.to_agent.flush()
            {
                self.to_agent.push(request);
            }
        }
    }

    /// Sends as much as fits, and returns whether that was all.
    pub(super) fn flush(&mut self) -> bool {
        self.take_requests();
        self.to_agent.flush()
    }
}

impl Session {
    /// Must follow every input to the client, before the state is unlocked. Returns whether it was unlocked meanwhile.
    pub(super) fn settle(&self, state: &mut Locked<'_>) -> bool {
        state.flush();
        let (chores, incarnation) = (state.client.take_chores(), state.client.incarnation());
        let has_ended = std::mem::replace(&mut state.staged_in, incarnation) != incarnation;
        let report = state.client.poll_report();
        let has_work = has_ended || !chores.is_empty() || report.is_some();
        if has_ended {
            // The agent may go on reading the old incarnation's inputs, so their memory is never used again.
            Locked::unlocked(state, || *self.staging.lock() = Staging::default());
            self.changed.notify_all();
        }
        for (call, chore) in chores {
            let is_reported = !matches!(chore, Chore::Stream { .. });
            Locked::unlocked(state, || self.do_chore(&call, chore));
            if is_reported {
                let outcome = call.outcome.get().map(|it| it.as_ref().map(drop));
                if state.client.handle_chore_done(call.id(), outcome) {
                    self.keep_promises(state, &call);
                }
                self.changed.notify_all();
            }
        }
        if let Some(text) = report {
            // Standard error may block, and other threads need the state meanwhile.
            Locked::unlocked(state, || self.say(&text));
        }
        has_work
    }

    fn do_chore(&self, call: &Call, chore: Chore<Loan>) {
        let mut locked = call.buffers.lock();
        let Some(buffers) = &mut *locked else { return };
        let outcome = match chore {
            Chore::Stream { attempt, result, parts } => {
                let parts = parts.iter().map(|it| it.start as usize..it.end as usize).collect();
                // SAFETY: the loan keeps the result mapped.
                return unsafe { buffers.stream(attempt, result.region, parts) };
            }
            Chore::Withdraw => {
                self.fill_the_rest(call, buffers);
                return buffers.withdraw();
            }
            Chore::Detach(failure) => {
                self.fill_the_rest(call, buffers);
                // SAFETY: no region is given.
                unsafe { buffers.redirect(None, [None, None]) };
                return drop(call.outcome.set(Err(failure)));
            }
            Chore::Release => Err(Failure::new(ErrorKind::Aborted, "the call was given up")),
            Chore::Abandon(failure) => {
                let is_to_blame =
                    failure.kind == ErrorKind::AgentLost && buffers.shared_input_has_changed();
                buffers.withdraw();
                Err(if is_to_blame { failure.prefixed(INPUT_CHANGED) } else { failure })
            }
            Chore::Deliver(answer) => {
                let outcome = answer.and_then(|completed| self.deliver(call, buffers, completed));
                buffers.rewind();
                outcome
            }
        };
        // Free the staging memory before the caller wakes, so that its next call can reuse it.
        *locked = None;
        let _ = call.outcome.set(outcome);
    }

    fn deliver(
        &self,
        call: &Call,
        buffers: &mut Buffers,
        completed: Completed<Loan>,
    ) -> Result<Report, Failure> {
        let Completed { result, offset, attempt, missing, trouble, .. } = completed;
        let part = offset as usize..offset as usize + call.output_bytes;
        // SAFETY: the loan keeps the result readable.
        let is_sound =
            unsafe { buffers.complete(attempt, result.region, part.clone(), result.checksum) };
        let unmapped =
            |cause| no_memory(part.len(), &cause).failure().clone().at(call.binding.public_step());
        if !is_sound.map_err(unmapped)? {
            let mut state = self.state.lock();
            if state.client.incarnation() == call.incarnation {
                state.to_agent.report_bad_result();
            }
            return Err(
                Failure::new(ErrorKind::AgentLost, BAD_RESULT).at(call.binding.public_step())
            );
        }
        let missing = missing.0.iter().filter_map(|rank| call.ranks.binary_search(rank).ok());
        let Trouble { slow_nics, slow_paths } = trouble;
        Ok(Report {
            step: call.binding.step,
            missing: missing.map(|index| index as u32).collect(),
            included: true,
            world_size: call.ranks.len() as u32,
            slow_nics,
            slow_paths,
            result: buffers.borrows().then(|| Borrowed::new(result, part)),
        })
    }
}
