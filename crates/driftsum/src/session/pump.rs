//! Reads the agent's notices and acts on them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftsum_ipc::Span;
use driftsum_protocol::health::Trouble;
use driftsum_protocol::local::{Completed, Notice};
use driftsum_protocol::{Fault, GroupId, Step};

use super::{JoinState, Locked, Session, State};
use crate::agent_channel::AgentReceiver;
use crate::call::{Answer, Call, Status, Told};
use crate::{Error, ErrorKind, Report};

impl Session {
    /// Waits up to `timeout` for the state to change, by reading from the agent or by waiting for the thread that does.
    /// Returns whether a signal interrupted the wait. In that case nothing was read, so the interrupt is seen before any
    /// answer.
    pub(super) fn pump(&self, state: &mut Locked<'_>, timeout: Duration) -> bool {
        let Some(mut from_agent) = state.from_agent.take() else {
            self.changed.wait_for(state, timeout);
            return false;
        };
        let for_room = !state.flush();
        let mut signalled = false;
        let outcome = Locked::unlocked(state, || {
            signalled = from_agent.wait(timeout, for_room);
            if signalled { Ok(()) } else { self.read(&mut from_agent).map(drop) }
        });
        self.put_back(state, from_agent, outcome);
        signalled
    }

    /// Acts on all that the agent has said so far, unless another thread is doing so.
    pub(super) fn catch_up(&self, state: &mut Locked<'_>) {
        let Some(mut from_agent) = state.from_agent.take() else { return };
        let outcome = Locked::unlocked(state, || {
            while self.read(&mut from_agent)? {}
            Ok(())
        });
        self.put_back(state, from_agent, outcome);
    }

    fn put_back(&self, state: &mut Locked<'_>, from_agent: AgentReceiver, outcome: io::Result<()>) {
        match outcome {
            _ if state.check_connected().is_err() => {}
            Ok(()) => {
                state.from_agent = Some(from_agent);
                state.flush();
            }
            Err(cause) => {
                let pid = state.to_agent.agent_pid;
                let error = cause.downcast().unwrap_or_else(|cause| agent_lost(pid, &cause));
                state.to_agent.hang_up(Duration::ZERO);
                state.participant.handle_agent_lost();
                self.end_incarnation(state, JoinState::Lost(error.clone()), &error);
            }
        }
        self.changed.notify_all();
    }

    fn read(&self, from_agent: &mut AgentReceiver) -> io::Result<bool> {
        // Notices may have been read together with the handshake, and the agent may send nothing after them.
        self.act_on_all(from_agent)?;
        let any = from_agent.read()?;
        self.act_on_all(from_agent).map(|()| any)
    }

    fn act_on_all(&self, from_agent: &mut AgentReceiver) -> io::Result<()> {
        while let Some(notice) = from_agent.next()? {
            self.act_on(notice, from_agent)?;
        }
        Ok(())
    }

    fn act_on(&self, notice: Notice<Span>, from_agent: &AgentReceiver) -> io::Result<()> {
        let mut state = self.state.lock();
        state.is_agent_silent = false;
        match notice {
            Notice::Partial { group, step, attempt, result, bytes } => {
                let (call, result) = (state.find(group, step), from_agent.locate(result)?);
                drop(state);
                if let Some(call) = call
                    && let Some(buffers) = &mut *call.buffers.lock()
                {
                    let bytes = bytes.start as usize..bytes.end as usize;
                    // SAFETY: the receiver keeps the result mapped until the next notice.
                    unsafe { buffers.stream(attempt, result, bytes) };
                }
            }
            Notice::Done { group, step, outcome } => {
                let answer = state.answer(
                    group,
                    step,
                    outcome,
                    from_agent,
                    Instant::now() + self.options.agent.timeout,
                )?;
                drop(state);
                if let Some((call, answer)) = answer {
                    self.finish(&call, answer);
                }
            }
            Notice::Stuck { group, fault: fault @ Fault::Departed { .. } } => {
                let calls = state.queues.get(&group).map(|queue| queue.calls.clone());
                let error = state.error(group, fault);
                drop(state);
                for call in calls.iter().flatten() {
                    self.park(call, error.clone(), Told::Nothing);
                }
            }
            Notice::Stuck { group, fault: fault @ Fault::Deserted { .. } } => {
                state.hopeless = Some((group, fault));
            }
            Notice::Stuck { group, fault } => {
                let inquiry = state.queues.get_mut(&group).and_then(|queue| queue.inquiry.as_mut());
                if let Some((_, reason)) = inquiry {
                    *reason = Some(fault);
                }
            }
            Notice::Ready { run, layout, founder, step, state: name } => {
                let host = layout.iter().find(|host| host.contains(&self.options.rank));
                state.local_ranks = host.map_or(1, Vec::len);
                self.recognise_run(run, name);
                state.ready(run, layout, founder.then_some(name), step);
            }
            Notice::Rejoined { step } => state.rejoined(step),
            Notice::NewRun { run, .. } => self.follow_run(&mut state, run),
            // Until the new incarnation has begun, these are about the old one.
            Notice::Iteration(_) if matches!(state.join_state, JoinState::Rejoining) => {}
            Notice::Iteration(notice) => state.participant.handle_notice(notice),
            Notice::Refused(fault) => return Err(io::Error::other(Error::from(fault))),
        }
        Ok(())
    }
}

impl State {
    fn find(&self, group: GroupId, step: Step) -> Option<Arc<Call>> {
        let calls = &self.queues.get(&group)?.calls;
        calls.get(step.checked_sub(calls.front()?.step)? as usize).cloned()
    }

    /// Matches an answer to its call. Answers for an earlier incarnation are ignored.
    fn answer(
        &mut self,
        group: GroupId,
        step: Step,
        outcome: Result<Completed<Span>, Fault>,
        from_agent: &AgentReceiver,
        afresh: Instant,
    ) -> io::Result<Option<(Arc<Call>, crate::Result<Answer>)>> {
        let fault = outcome.as_ref().err().cloned();
        let outcome = match outcome {
            Ok(completed) => Ok((from_agent.borrow(completed.result)?, completed)),
            Err(fault) => Err(self.error(group, fault)),
        };
        let Some(queue) = self.queues.get_mut(&group) else { return Ok(None) };
        let Some(oldest) = queue.calls.front() else { return Ok(None) };
        let offset = outcome.as_ref().map_or(0, |(_, completed)| completed.offset as usize);
        let part = offset..offset.saturating_add(oldest.output_bytes);
        let too_short =
            |(result, _): &(crate::agent_channel::Loan, _)| result.region.len() < part.end;
        if oldest.step != step || outcome.as_ref().is_ok_and(too_short) {
            return Err(io::Error::other("its answer does not fit the call"));
        }
        let answer =
            outcome.map(|(result, Completed { attempt, missing, trouble, host_rate, .. })| {
                queue.host_rate = host_rate;
                let ranks = &queue.group;
                let missing = missing.0.iter().filter_map(|&rank| ranks.index_of(rank));
                let missing = missing.map(|index| index as u32).collect();
                let (world_size, Trouble { slow_nics, slow_paths }) =
                    (ranks.ranks.len() as u32, trouble);
                let included = true;
                let report = Report {
                    step,
                    missing,
                    included,
                    world_size,
                    slow_nics,
                    slow_paths,
                    result: None,
                };
                Answer { result, part, attempt, report }
            });
        let call = queue.calls.pop_front();
        // The agent's explanation was about the step that has just completed. It no longer applies to the calls queued
        // behind it.
        if queue.inquiry.take().is_some() {
            for later in &queue.calls {
                if let Status::Waiting { deadline } = &mut later.progress.lock().status {
                    *deadline = afresh.max(*deadline);
                }
            }
        }
        if let (Err(error), JoinState::Running) = (&answer, &self.join_state)
            && error.kind() == ErrorKind::FellBehind
            && !self.is_transactional
        {
            self.join_state = JoinState::Stranded(error.clone());
        }
        if let Some(attempt) = call.as_ref().and_then(|call| call.made_in) {
            self.participant.handle_answer(attempt, fault.as_ref());
            if fault.is_some() {
                self.flush();
            }
        }
        Ok(call.map(|call| (call, answer)))
    }
}

fn agent_lost(pid: u32, cause: &io::Error) -> Error {
    let what = match cause.kind() {
        io::ErrorKind::UnexpectedEof => "has died".into(),
        _ => format!("can't be used ({cause})"),
    };
    let text = format!(
        "this host's agent (process {pid}) {what}, so the outcome of unfinished steps is unknown. \
         Call rejoin(), or enter the next iteration, to start another"
    );
    Error::new(ErrorKind::AgentLost, text)
}
