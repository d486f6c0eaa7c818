//! The program's iteration blocks. [`Participant`](crate::iteration::Participant) has the rules of iterations. This adds
//! the waits, and sees to it that no call outlasts its attempt.
//!
//! A vote that has reached the agent may commit at any later time, and only this rank's `update` can then bring its
//! state along. If the wait could end first, the program would go on to change what `update` reads. So it has no limit.
//! Nor does it end with the agent: the rank offers its vote to the next one.

use std::collections::BTreeMap;
use std::time::Duration;

use super::calls::Told;
use super::standing::Phase;
use super::{
    Binding, CallId, CallWait, Client, Driver, ErrorKind, Failure, Need, PROBE_EVERY, Poll,
    Progress, Wait,
};
use crate::iteration::{Attempt, Entry, MAX_ATTEMPTS, Stage};
use crate::local::Request;
use crate::{Epoch, Fault, GroupId, Ranks, Step, Time};

/// How long an abort waits for the agent to answer the attempt's calls. After that they are detached from their
/// buffers, so that the program can safely reuse those.
pub(super) const ABORT_GRACE: Duration = Duration::from_secs(1);

/// How often the log repeats that a wait is overdue.
pub const REPORT_EVERY: Duration = Duration::from_secs(60);

/// Identifies a block. The attempt's number can't, since a rank may enter one attempt twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockId(u64);

/// It lasts from entering an attempt until `update` has run or the attempt is aborted.
struct OpenBlock {
    attempt: Attempt,
    /// The view that the attempt was in as the block opened.
    opened_in: Epoch,
    /// The calls made in it that have not succeeded: each is under way, or has failed.
    calls: BTreeMap<(GroupId, Step), Result<CallId, Failure>>,
}

/// The open block, and what one block leaves for the next.
#[derive(Default)]
pub(super) struct Blocks {
    open: Option<OpenBlock>,
    pub latest: BlockId,
    /// The commit count that the program sees. Until the job has finished, it covers only the commits in this rank's own
    /// state. Otherwise a replacement could leave its training loop before it had loaded any state.
    reached: Step,
    /// How many of this rank's votes in a row have ended in an abort.
    lost_votes: u32,
    /// The deadline of an entering that has begun, and that the next wait to enter goes on with.
    enter_by: Option<Time>,
    /// The sequence of the last transfer of state.
    heal: Option<GroupId>,
}

impl Blocks {
    pub fn attempt(&self) -> Option<Attempt> {
        self.open.as_ref().map(|block| block.attempt)
    }

    /// The rank's own state has had this many commits.
    pub fn reach(&mut self, count: Step) {
        self.reached = count;
    }

    /// The sequences of the open block's calls that have not succeeded.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.open.iter().flat_map(|block| block.calls.keys()).map(|&(group, _)| group)
    }

    pub fn handle_call(&mut self, call: Binding) {
        if let Some(block) = self.open.as_mut().filter(|_| call.made_in.is_some()) {
            block.calls.insert((call.group, call.step), Ok(call.id));
        }
    }

    pub fn handle_outcome(&mut self, call: Binding, outcome: Result<(), &Failure>) {
        let key = (call.group, call.step);
        if let Some(block) =
            self.open.as_mut().filter(|it| it.calls.get(&key) == Some(&Ok(call.id)))
        {
            match outcome {
                Ok(()) => block.calls.remove(&key),
                Err(failure) => block.calls.insert(key, Err(failure.clone())),
            };
        }
    }

    fn get(&self, id: BlockId) -> Option<&OpenBlock> {
        self.open.as_ref().filter(|_| id == self.latest)
    }

    fn is_open(&self, id: BlockId) -> bool {
        self.get(id).is_some()
    }
}

/// A wait to enter an attempt.
#[derive(Debug)]
pub struct Entering {
    wait: Wait,
    give_up: Option<Time>,
}

/// An attempt that the rank has entered.
#[derive(Debug, PartialEq, Eq)]
pub struct Entered {
    /// The block that is now open.
    pub block_id: BlockId,
    /// What the agent has said of the attempt.
    pub entry: Entry,
    /// The run that it is in.
    pub run: u64,
    /// If the rank has to give or take the state, it must do so by then.
    pub deadline: Time,
}

/// A wait to leave a block, by a vote or by an abort.
#[derive(Debug)]
pub struct Exit {
    block: BlockId,
    wait: Wait,
    part: ExitPart,
}

#[derive(Debug)]
enum ExitPart {
    /// Every call must have its result in its buffer before the rank votes.
    Calls(Option<CallWait>),
    Outcome,
    /// The agent has until the wait's deadline to move the rank on from this stage. Then the exit fails with this
    /// failure, or else reports an abort.
    Grace(Stage, Option<Failure>),
    /// The block is closed, or is another thread's to close.
    Over(Option<Failure>),
}

/// Entering.
impl<D: Driver> Client<D> {
    /// How many commits the program may know of.
    pub fn committed(&self) -> Step {
        self.blocks.reached
    }

    /// The job's count, if the rank has yet to enter and may load a checkpoint first. Its loop may be over by that count,
    /// and would otherwise find that out an iteration too late.
    pub fn may_load_early(&self) -> Option<Step> {
        let is_early = self.blocks.latest == BlockId::default() && !self.saves.saves_only_on_entry;
        is_early.then(|| self.participant.committed())
    }

    /// The job doesn't count on that, since another shard's file may be damaged. So the rank loads again if it enters.
    pub fn loaded_early(&mut self, count: Step) {
        self.blocks.reached = count;
    }

    /// Tells the agent, once, that this rank may wait for the rest of its replica in another library.
    pub fn tie_to_replica(&mut self) {
        if self.standing.tie() {
            self.request(Request::TiedToReplica);
        }
    }

    /// Makes the next wait to enter go on with one that must end by `deadline`, and not begin afresh.
    pub fn enter_by(&mut self, deadline: Time) {
        self.blocks.enter_by = Some(deadline);
    }

    /// The program enters an iteration. With a `limit` it gives up after about that long, and may try again.
    pub fn begin_entering(
        &mut self,
        now: Time,
        limit: Option<Duration>,
    ) -> Result<Entering, Failure> {
        if !self.is_transactional() {
            let text = "iteration() needs a transactional job. Set replica_size to the number of ranks \
                        that hold one copy of the model";
            return Err(Failure::new(ErrorKind::Config, text));
        }
        if self.blocks.open.is_some() {
            return Err(Failure::nested());
        }
        // A rank that has left its attempt only to save has had its `timeout` already.
        let time = match self.overdue.is_out_of_time {
            true => self.settings.patience.min(self.timeout),
            false => self.timeout,
        };
        let deadline = self.blocks.enter_by.take().unwrap_or(now.saturating_add(time));
        let give_up = limit.map(|limit| now.saturating_add(limit));
        Ok(Entering { wait: Wait::new(now, deadline), give_up })
    }

    /// It gives an attempt that can still commit, and opens its block. `None` if the limit has passed.
    pub fn poll_entering(&mut self, now: Time, entering: &mut Entering) -> Poll<Option<Entered>> {
        self.try_to_enter(now, entering).or_else(|failure| {
            let more = self.prolong(now, &failure).ok_or(failure)?;
            entering.wait = Wait::new(now, now + more);
            self.overdue.is_out_of_time = true;
            Ok(Progress::Needs(Need::CatchUp))
        })
    }

    fn try_to_enter(&mut self, now: Time, entering: &mut Entering) -> Poll<Option<Entered>> {
        let Entering { wait, give_up } = entering;
        if let Some(need) = self.poll_hook() {
            // A follower may take any time to catch up, as long as records keep coming.
            if need == Need::Replay {
                wait.deadline = wait.deadline.max(now.saturating_add(self.timeout));
            }
            return Ok(Progress::Needs(need));
        }
        if let Some(state) = self.poll_save(now) {
            return Ok(Progress::Needs(Need::Save(state)));
        }
        let is_final =
            self.participant.failure().is_some() && !matches!(self.standing.phase(), Phase::Joined);
        if !is_final && let Progress::Needs(need) = self.poll_running(now, wait)? {
            return Ok(Progress::Needs(need));
        }
        self.check_open()?;
        if let Some(fault) = self.participant.failure().cloned() {
            if let Fault::Finished { committed } = fault {
                self.blocks.reached = committed;
            }
            self.participant.failure_reported();
            return Err(self.failure(GroupId::COMMITS, fault));
        }
        match self.participant.stage() {
            // An earlier wait timed out, and the attempt that was entered afterwards has already ended.
            Stage::Healing | Stage::Running if self.participant.is_aborted() => {
                self.participant.bind(None);
            }
            Stage::Healing | Stage::Running => {
                if std::mem::take(&mut self.overdue.is_out_of_time) {
                    wait.deadline = now.saturating_add(self.timeout);
                }
                return Ok(Progress::Ready(Some(self.open_block(wait.deadline))));
            }
            Stage::Between => self.participant.enter()?,
            _ => {}
        }
        if give_up.is_some_and(|time| now >= time) {
            self.enter_by(wait.deadline);
            return Ok(Progress::Ready(None));
        }
        self.wait_on(now, wait, GroupId::COMMITS)
    }

    fn open_block(&mut self, deadline: Time) -> Entered {
        let entry = self.participant.entry().expect("the rank has entered").clone();
        let heal = entry.heal.as_ref().map(|heal| heal.group.id().provisional());
        let last = std::mem::replace(&mut self.blocks.heal, heal);
        if let Some(last) = last.filter(|&last| self.groups.depth(last) == 0) {
            self.forget_sequence(last);
        }
        self.blocks.latest.0 += 1;
        self.leave_calls_behind();
        self.saves.waiting_since = None;
        self.saves.handle_progress();
        let (attempt, opened_in) = (entry.attempt, entry.to.epoch);
        self.blocks.open = Some(OpenBlock { attempt, opened_in, calls: BTreeMap::new() });
        self.begin_barriers(attempt);
        let run = self.run().expect("a rank that runs has heard of its run");
        Entered { block_id: self.blocks.latest, entry, run, deadline }
    }
}

/// Inside a block. Each of these does nothing once that block is closed.
impl<D: Driver> Client<D> {
    /// Whether the block is open, and its attempt may yet commit.
    pub fn is_live(&self, block: BlockId) -> bool {
        self.blocks.is_open(block) && !self.participant.is_aborted()
    }

    /// Whether the block has yet to be closed.
    pub fn is_open(&self, block: BlockId) -> bool {
        self.blocks.is_open(block)
    }

    /// Tells the program which ranks the attempt lacks: see [`crate::iteration::Participant::read_missing`]. `None` means
    /// those that it lacked as the block opened.
    pub fn read_missing(&mut self, block: BlockId) -> Option<Ranks> {
        let was_carried = self.blocks.get(block)?.opened_in != self.participant.entry()?.to.epoch;
        // The answer may decide the program's calls in another library, and the rank's mates may have asked earlier.
        if was_carried && self.standing.is_tied() && !self.has_voted() {
            self.participant.redo();
            return None;
        }
        self.participant.read_missing().cloned()
    }

    /// See [`crate::iteration::Participant::keep_results`].
    pub fn keep_results(&mut self, block: BlockId) {
        if self.blocks.is_open(block) {
            self.participant.keep_results();
            self.add_barrier();
        }
    }

    /// Whether the rank must still give or take the program's state.
    pub fn must_heal(&self, block: BlockId) -> bool {
        self.blocks.is_open(block) && self.participant.stage() == Stage::Healing
    }

    /// The rank has given or taken the state, so it has the one that the attempt begins from.
    pub fn healed(&mut self, block: BlockId) {
        if let Some(open) = self.blocks.get(block) {
            self.blocks.reached = open.attempt.number;
            self.participant.loaded();
            self.participant.healed();
            if self.saves.applied_in == Some(block) {
                self.saves.updated_to = self.participant.holding().state;
            }
        }
    }

    /// See [`crate::iteration::Participant::lacks_file`].
    pub fn lacks_file(&mut self, block: BlockId) {
        if self.blocks.is_open(block) {
            self.participant.lacks_file();
        }
    }

    /// Leaves an attempt in which no body has run, and asks to enter again. It aborts nothing.
    pub fn step_back(&mut self, block: BlockId) {
        if self.blocks.is_open(block) {
            self.participant.bind(None);
            self.blocks.open = None;
        }
    }

    /// `update` has run.
    pub fn updated(&mut self, block: BlockId) {
        if self.blocks.is_open(block) {
            self.participant.updated();
            self.saves.handle_progress();
            self.saves.updated_to = self.participant.holding().state;
            self.saves.has_trained_on = self.saves.host_leaves;
            self.blocks.open = None;
        }
    }

    /// Aborts the attempt of a call that failed before the agent heard of it. If all ranks fail at that call, and catch
    /// the error, nothing else would keep them from committing without its sum.
    pub fn handle_failed_call(&mut self, bound: Option<Attempt>, cause: &str) {
        let is_live =
            bound.or(self.blocks.attempt()).is_some_and(|it| self.participant.is_live(it));
        if is_live && self.participant.stage() == Stage::Running {
            self.participant.abort(cause);
        }
    }

    /// Ends the attempt here, so that the rank can save. The job may be unable to change its view, and would then never answer.
    pub(super) fn give_up(&mut self) {
        self.participant.redo();
        let Some(block) = self.blocks.open.as_ref().filter(|_| !self.has_voted()) else { return };
        let failure = Failure::from(Fault::Aborted { iteration: block.attempt.number });
        for id in Vec::from_iter(block.calls.values().flatten().copied()) {
            self.park(id, failure.clone(), Told::Nothing);
        }
    }

    /// Whether an iteration's block is open.
    pub fn is_in_block(&self) -> bool {
        self.blocks.attempt().is_some()
    }

    /// The attempt that a call belongs to if the program makes it now.
    pub(super) fn attempt_for_call(&self) -> Result<Option<Attempt>, Failure> {
        let is_in_hook = self.saves.is_copying || self.following.is_in_hook();
        match (self.blocks.attempt(), self.participant.stage(), is_in_hook) {
            (Some(_), Stage::Healing | Stage::Updating, _) | (.., true) => Err(Failure::misuse(
                "save, load and update can't make calls, since other ranks may not be running them. \
                 Make the call in the iteration's body",
            )),
            (attempt, ..) => self.check_may_wait_outside().map(|()| attempt),
        }
    }
}

/// Leaving a block.
impl<D: Driver> Client<D> {
    /// Whether a thread is waiting for this rank's vote, or running `update`.
    pub fn has_voted(&self) -> bool {
        matches!(self.participant.stage(), Stage::Deciding | Stage::Updating)
    }

    /// The body has run to its end. The rank waits for its calls, votes, and waits for the outcome.
    pub fn begin_vote(&mut self, now: Time, block: BlockId) -> Result<Exit, Failure> {
        if self.blocks.is_open(block) && self.has_voted() {
            return Err(Failure::misuse("this iteration is being committed already"));
        }
        let wait = Wait::new(now, now.saturating_add(self.timeout));
        Ok(Exit { block, wait, part: ExitPart::Calls(None) })
    }

    /// The program leaves without a vote. If another thread has voted, this only asks for an abort, which may be too late.
    pub fn begin_abort(&mut self, now: Time, block: BlockId, cause: &str) -> Exit {
        self.abort(now, block, cause, None)
    }

    /// The program can wait no longer. The driver goes on polling, and the exit ends within a second.
    pub fn interrupt_exit(&mut self, now: Time, exit: &mut Exit, failure: Failure) {
        match exit.part {
            ExitPart::Calls(_) => {
                *exit = self.abort(now, exit.block, &failure.to_string(), Some(failure));
            }
            // An abort that comes promptly leaves the state valid. Otherwise the attempt may commit without `update`.
            ExitPart::Outcome => {
                self.participant.withdraw(&failure.message);
                exit.wait.deadline = now + ABORT_GRACE;
                exit.part = ExitPart::Grace(Stage::Deciding, Some(failure));
            }
            ExitPart::Grace(..) | ExitPart::Over(_) => {}
        }
    }

    /// It gives whether the attempt has committed. If so, the block stays open until [`Client::updated`]. Otherwise it is
    /// closed, also after an error, and none of its calls touches its buffers once the chores are done.
    pub fn poll_exit(&mut self, now: Time, exit: &mut Exit) -> Poll<bool> {
        loop {
            let progress = match &mut exit.part {
                ExitPart::Calls(wait) => {
                    match self.poll_calls(now, exit.block, wait, &mut exit.wait) {
                        Ok(Progress::Ready(())) => {
                            self.vote(now, exit);
                            continue;
                        }
                        Ok(Progress::Needs(need)) => Progress::Needs(need),
                        Err(failure) => {
                            let error = Some(failure.clone()).filter(Failure::ends_only_the_wait);
                            *exit = self.abort(now, exit.block, &failure.message, error);
                            continue;
                        }
                    }
                }
                ExitPart::Outcome => match self.poll_outcome(now, exit.block, &mut exit.wait) {
                    Ok(Progress::Ready(false)) => {
                        *exit = self.abort(now, exit.block, "", None);
                        continue;
                    }
                    Ok(progress) => progress,
                    Err(failure) => {
                        self.interrupt_exit(now, exit, failure);
                        continue;
                    }
                },
                ExitPart::Grace(stage, _)
                    if self.participant.stage() == *stage && now < exit.wait.deadline =>
                {
                    Progress::Needs(Need::Linger(exit.wait.deadline))
                }
                ExitPart::Grace(_, failure) => {
                    exit.part = ExitPart::Over(failure.take());
                    self.close_block(exit.block);
                    continue;
                }
                ExitPart::Over(failure) => {
                    self.check_open()?;
                    return failure.take().map_or(Ok(Progress::Ready(false)), Err);
                }
            };
            return Ok(progress);
        }
    }

    /// Closes any open block, and makes the rank a new incarnation, which has to load the state before it takes part.
    pub fn resign(&mut self) {
        self.participant.resign();
        self.following.resign();
        if let Some(block) = self.blocks.open.take() {
            self.blocks.reached = self.blocks.reached.min(block.attempt.number);
        }
        match self.standing.phase() {
            Phase::Running => self.ask_to_rejoin(),
            Phase::Rejoining => {}
            // A new agent may have the rank's offer already, but takes no request before the job is ready.
            _ => self.standing.owe_rejoin(),
        }
    }

    /// It fails as an abort, unless its own wait for a call runs out.
    fn poll_calls(
        &mut self,
        now: Time,
        block: BlockId,
        wait: &mut Option<CallWait>,
        rest: &mut Wait,
    ) -> Poll<()> {
        loop {
            if let Some(wait) = wait
                && let Progress::Needs(need) = self.poll_call(now, wait)?
            {
                return Ok(Progress::Needs(need));
            }
            let failure = match self.blocks.get(block).and_then(|it| it.calls.values().next_back())
            {
                None => return self.poll_unwanted(now, block, rest),
                Some(Err(failure)) => failure,
                // A call whose wait has failed has given its buffer back, so `update` would not find the result there.
                Some(&Ok(id)) => match self.parked_with(id) {
                    Some(failure) => failure,
                    None => {
                        *wait = Some(self.begin_call_wait(now, id, None));
                        continue;
                    }
                },
            };
            return Err(Failure { kind: ErrorKind::Aborted, ..failure.clone() });
        }
    }

    /// The calls whose results the program has given up still count, so the vote follows their answers too.
    fn poll_unwanted(&mut self, now: Time, block: BlockId, wait: &mut Wait) -> Poll<()> {
        let unanswered = self.calls.bindings().find(|it| it.made_in == self.blocks.attempt());
        let progress = match unanswered {
            _ if !self.is_live(block) => Ok(Progress::Ready(())),
            Some(call) => self.wait_on(now, wait, call.group),
            None => {
                self.come_to_barriers(self.blocks.attempt());
                self.poll_barriers(now, wait)
            }
        };
        progress.map_err(|failure| Failure { kind: ErrorKind::Aborted, ..failure })
    }

    fn vote(&mut self, now: Time, exit: &mut Exit) {
        if self.blocks.is_open(exit.block) {
            self.participant.leave();
        }
        // A rank that always needs a little more than `timeout` would otherwise use up the job's attempts.
        let limit = self.timeout.saturating_mul(1 << self.blocks.lost_votes.min(MAX_ATTEMPTS - 1));
        (exit.wait, exit.part) = (Wait::new(now, now.saturating_add(limit)), ExitPart::Outcome);
    }

    /// At its deadline it asks for an abort, and waits on. It fails only if no agent will have the rank.
    fn poll_outcome(&mut self, now: Time, block: BlockId, wait: &mut Wait) -> Poll<bool> {
        let stage = self.blocks.is_open(block).then(|| self.participant.stage());
        // The outcome may come together with a new agent's first notice.
        if stage != Some(Stage::Deciding)
            && (wait.is_new || !matches!(self.standing.phase(), Phase::Joined))
        {
            let has_committed = stage == Some(Stage::Updating);
            if has_committed && self.saves.has_spoilt_body {
                // A rank without a state is ended at once, so its file must be whole by then.
                if self.is_saving() {
                    return Ok(Progress::Needs(Need::Sleep(now + PROBE_EVERY)));
                }
                self.resign();
                return Ok(Progress::Ready(false));
            }
            self.blocks.lost_votes = if has_committed { 0 } else { self.blocks.lost_votes + 1 };
            if has_committed {
                self.blocks.reached = self.participant.committed();
            }
            return Ok(Progress::Ready(has_committed));
        }
        let waited = self.poll_running(now, wait).and_then(|progress| match progress {
            Progress::Ready(()) => self.wait_on(now, wait, GroupId::COMMITS),
            Progress::Needs(need) => Ok(Progress::Needs(need)),
        });
        match waited {
            Err(lost) if lost.kind == ErrorKind::AgentLost => {
                Ok(Progress::Needs(Need::Agent(wait.deadline)))
            }
            Err(failure) if failure.is_timeout() => {
                self.participant.withdraw(&format!("its vote timed out: {failure}"));
                wait.deadline = now + REPORT_EVERY;
                self.save_when_possible();
                Ok(Progress::Needs(Need::Warning(format!(
                    "asks to abort iteration {}, and waits for the outcome of its vote, however long \
                     that takes: {failure}",
                    self.participant.committed()
                ))))
            }
            other => other,
        }
    }

    fn abort(&mut self, now: Time, block: BlockId, cause: &str, failure: Option<Failure>) -> Exit {
        let part = match (self.blocks.is_open(block), self.has_voted()) {
            (true, false) => {
                self.participant.abort(cause);
                ExitPart::Grace(Stage::Draining, failure)
            }
            (true, true) => {
                self.participant.withdraw(cause);
                ExitPart::Over(failure)
            }
            (false, _) => ExitPart::Over(failure),
        };
        Exit { block, wait: Wait::new(now, now + ABORT_GRACE), part }
    }

    /// Closes a block whose `update` will not run.
    fn close_block(&mut self, block: BlockId) {
        if self.blocks.is_open(block) && self.has_voted() {
            return self.resign();
        }
        let is_latest = block == self.blocks.latest;
        let Some(OpenBlock { attempt, calls, .. }) = self.blocks.open.take_if(|_| is_latest) else {
            return;
        };
        for id in calls.into_values().flatten() {
            self.calls.detach(id, Fault::Aborted { iteration: attempt.number }.into());
        }
    }
}
