//! How an attempt ends: the vote, and the wait for its outcome.
//!
//! A vote that has reached the agent may commit at any later time, and only this rank's `update` can then bring its
//! state along. If the wait could end first, the program would go on to change what `update` reads. So it has no limit.
//! Nor does it end with the agent: the rank offers its vote to the next one.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use driftsum_protocol::GroupId;
use driftsum_protocol::iteration::{MAX_ATTEMPTS, Stage};

use super::{BlockId, Locked, Session, State};
use crate::{Error, ErrorKind, Result};

/// How often the log repeats that an outcome is overdue.
const REPORT_EVERY: Duration = Duration::from_secs(60);

impl Session {
    /// Ends the attempt's calls, votes, and waits for the outcome. If the attempt commits, the block stays open until
    /// [`Session::updated`]. Otherwise it is closed, also after an error.
    pub fn decide(&self, block_id: BlockId) -> Result<bool> {
        self.check_process()?;
        if self.in_block(block_id, |state| state.has_voted()) {
            return Err(Error::argument("this iteration is being committed already"));
        }
        if let Err(error) = self.vote(block_id) {
            self.abort(block_id, &error.to_string());
            self.state.lock().check_open()?;
            return if error.ends_attempt() { Ok(false) } else { Err(error) };
        }
        let mut state = self.state.lock();
        if let Err(error) = self.await_outcome(&mut state, block_id) {
            // An abort that comes promptly leaves the state valid. Otherwise the attempt may commit without `update`.
            state.participant.withdraw(&error.to_string());
            self.linger_in(&mut state, Stage::Deciding);
            match state.has_voted() {
                true => self.resign_locked(&mut state),
                false => self.close_block(&mut state),
            }
            return Err(error);
        }
        let has_committed = state.is_in(block_id) && state.participant.stage() == Stage::Updating;
        state.lost_votes = if has_committed { 0 } else { state.lost_votes + 1 };
        if has_committed {
            state.reached = state.participant.committed();
        } else {
            drop(state);
            self.abort(block_id, "");
            self.state.lock().check_open()?;
        }
        Ok(has_committed)
    }

    /// Waits until every call has its result in its buffer, and then leaves the body.
    fn vote(&self, block_id: BlockId) -> Result<()> {
        loop {
            let mut state = self.state.lock();
            let Some(block) = state.block.as_ref().filter(|_| state.is_in(block_id)) else {
                return Ok(());
            };
            let Some(call) = block.calls.values().next_back().cloned() else {
                state.participant.leave();
                state.flush();
                return Ok(());
            };
            drop(state);
            // A call whose wait has failed has given its buffer back, so `update` would not find the result there.
            let outcome = call.progress.lock().status.outcome();
            match outcome {
                Some(Err(error)) => return Err(error.into_abort()),
                Some(Ok(_)) => {}
                None => drop(self.wait_in_attempt(&call, None)?),
            }
        }
    }

    /// At `timeout` it asks for an abort, and waits on. It fails only if it is interrupted, or no agent will have the rank.
    fn await_outcome(&self, state: &mut Locked<'_>, block_id: BlockId) -> Result<()> {
        let is_pending =
            |state: &State| state.is_in(block_id) && state.participant.stage() == Stage::Deciding;
        let outcome = |state: &mut State| match is_pending(state) {
            true => state.check_connected().map(|()| None),
            false => Ok(Some(())),
        };
        // A rank that always needs a little more than `timeout` would otherwise use up the job's attempts.
        let limit = self.options.agent.timeout * (1 << state.lost_votes.min(MAX_ATTEMPTS - 1));
        let mut deadline = Instant::now() + limit;
        while is_pending(state) {
            let waited = self
                .resume_incarnation(state, deadline)
                .and_then(|()| self.wait_until(state, GroupId::COMMITS, deadline, outcome));
            match waited {
                Err(error) if error.kind() == ErrorKind::AgentLost => {}
                Err(error) if error.is_timeout() => {
                    state.participant.withdraw(&format!("its vote timed out: {error}"));
                    state.flush();
                    let (rank, number) = (self.options.rank, state.participant.committed());
                    let line = format!(
                        "driftsum: rank {rank} asks to abort iteration {number}, and waits for the \
                         outcome of its vote, however long that takes: {error}\n"
                    );
                    // Standard error may block, and other threads need the state meanwhile.
                    let _ = Locked::unlocked(state, || io::stderr().write_all(line.as_bytes()));
                    deadline = Instant::now() + REPORT_EVERY;
                }
                other => return other,
            }
        }
        Ok(())
    }
}

impl State {
    /// Whether a thread is waiting for this rank's vote, or running `update`.
    pub(super) fn has_voted(&self) -> bool {
        matches!(self.participant.stage(), Stage::Deciding | Stage::Updating)
    }
}
