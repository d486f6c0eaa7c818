//! Reads the agent's notices and acts on them.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use driftsum_protocol::client::{Failure, Misfit};
use driftsum_protocol::iteration::{MAX_ATTEMPTS, Stage};
use driftsum_protocol::local::{Completed, Notice};
use driftsum_protocol::{Fault, Rank, Settings};

use super::{Locked, Session, State, lifecycle};
use crate::ErrorKind;
use crate::agent_channel::{AgentReceiver, Loan};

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
            _ if !state.client.is_connected() => {}
            Ok(()) => {
                state.from_agent = Some(from_agent);
                state.flush();
            }
            Err(cause) => {
                let pid = state.client.agent_pid();
                let has_hung_up = matches!(
                    cause.kind(),
                    io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset
                );
                self.shared.set_agent_dead(has_hung_up && from_agent.has_agent_died());
                let is_short = cause.kind() == io::ErrorKind::OutOfMemory;
                let failure = match is_short.then(|| state.give_up_mapping()).flatten() {
                    Some(what) => Failure::new(
                        ErrorKind::OutOfMemory,
                        format!("no room to map {what}: {cause}. Raise `ulimit -v`"),
                    ),
                    None => cause.downcast().unwrap_or_else(|cause| agent_lost(pid, &cause)),
                };
                state.to_agent.hang_up(Duration::ZERO);
                state.client.handle_agent_lost(failure);
                self.settle(state);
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

    /// A rank that has fallen behind a result finds many `Partial`s. It takes them all before it reads any of their bytes,
    /// so that several threads can share that work.
    fn act_on_all(&self, from_agent: &mut AgentReceiver) -> io::Result<()> {
        let mut partials = Vec::new();
        loop {
            let notice = match from_agent.next()? {
                Some(partial @ Notice::Partial { .. }) => {
                    partials.push(from_agent.resolve(partial)?);
                    continue;
                }
                Some(notice) => Some(from_agent.resolve(notice)?),
                None if partials.is_empty() => return Ok(()),
                None if from_agent.read()? => continue,
                None => None,
            };
            let (mut state, is_last) = (self.state.lock(), notice.is_none());
            let acted =
                partials.drain(..).chain(notice).try_for_each(|it| self.act_on(&mut state, it));
            self.settle(&mut state);
            if is_last || acted.is_err() {
                return acted;
            }
        }
    }

    fn act_on(&self, state: &mut State, mut notice: Notice<Loan>) -> io::Result<()> {
        // Only the host that is short of memory raises that. If all did, they would end with every copy of the state.
        if let Notice::Done { group, step, outcome: Err(fault) } = &mut notice
            && let Fault::OutOfMemory { rank, .. } = *fault
            && let Some(call) = state.client.find_call(*group, *step)
            && let Some(attempt) = call.binding.made_in
            && self.can_go_on_without_host_of(state, rank)
        {
            *fault = Fault::Aborted { iteration: attempt.number };
        }
        match &notice {
            Notice::Done { group, step, outcome: Ok(Completed { result, offset, .. }) } => {
                let fits = state.client.find_call(*group, *step).is_none_or(|call| {
                    let (wanted, given) = (call.output_bytes as u64, result.region.len() as u64);
                    offset.saturating_add(wanted) <= given
                        || call.lends_array && (*offset, given) == (0, 0)
                });
                if !fits {
                    return Err(io::Error::other(Misfit));
                }
            }
            Notice::Ready { run, layout, state: name, .. } => {
                let host = layout.iter().find(|host| host.contains(&self.options.rank));
                (state.local_ranks, state.layout) = (host.map_or(1, Vec::len), layout.clone());
                lifecycle::recognise_run(*run, *name);
            }
            Notice::NewRun { run, .. } => lifecycle::follow_run(*run),
            Notice::Refused(fault) => return Err(io::Error::other(Failure::from(fault.clone()))),
            _ => {}
        }
        state.client.handle_notice(self.now(), notice).map_err(io::Error::other)?;
        self.list_if_asked(&mut state.client);
        Ok(())
    }

    /// Whether that is another host, and the open attempt could lack its replicas too.
    fn can_go_on_without_host_of(&self, state: &State, rank: Rank) -> bool {
        let Settings { world_size, max_missing, replica_size, .. } = self.options.agent.settings;
        let host = state.layout.iter().find(|host| host.contains(&rank));
        let (Some(host), Some(size), Some(entry)) =
            (host, replica_size, state.client.participant().entry())
        else {
            return false;
        };
        let replicas = BTreeSet::from_iter(host.iter().chain(&entry.missing.0).map(|it| it / size));
        let missing = replicas.len() as u32 * size;
        !host.contains(&self.options.rank) && missing <= max_missing && missing < world_size
    }
}

impl State {
    /// Follows a failure to map a segment. Names what it held, if the program must be told.
    ///
    /// Entering tries again after `AgentLost`, and the job counts no such abort. A rank that holds a state is worth a few
    /// tries, since a new connection begins with nothing mapped.
    fn give_up_mapping(&mut self) -> Option<&'static str> {
        let participant = self.client.participant();
        match participant.stage() {
            Stage::Healing if participant.holding().state.is_none() => Some("the job's state"),
            Stage::Running => {
                let (iteration, (last, times)) = (self.client.committed(), self.unmapped);
                let times = if last == iteration { times + 1 } else { 1 };
                self.unmapped = (iteration, times);
                (times >= MAX_ATTEMPTS).then_some("a result")
            }
            _ => None,
        }
    }
}

fn agent_lost(pid: u32, cause: &io::Error) -> Failure {
    let what = match cause.kind() {
        io::ErrorKind::UnexpectedEof => "has died".into(),
        _ => format!("can't be used ({cause})"),
    };
    let text = format!(
        "this host's agent (process {pid}) {what}, so the outcome of unfinished steps is unknown. \
         Call rejoin(), or enter the next iteration, to start another"
    );
    Failure::new(ErrorKind::AgentLost, text)
}
