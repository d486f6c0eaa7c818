//! A local rank, as its agent sees it: one incarnation, and the calls that it is waiting on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::following::Following;
use super::saving::Saving;
use crate::collective::Call;
use crate::iteration::Gate;
use crate::local::{MAX_CALLS_IN_FLIGHT, WAITING_EVERY};
use crate::{GroupId, Holding, Incarnation, Step, Time};

/// A rank that is dropped again before it has been in this many commits has to wait before it comes back.
const PROBATION_COMMITS: u32 = 3;
/// The first such wait, which doubles each time, and the longest.
const FIRST_BACK_OFF: Duration = Duration::from_secs(1);
const MAX_BACK_OFF: Duration = Duration::from_secs(64);

/// For how long a rank's word that it is waiting holds. A busy machine may delay several such messages in a row.
pub(crate) const WAITING_LEASE: Duration = WAITING_EVERY.saturating_mul(10);

/// How far an incarnation has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RankState {
    /// It waits for `Ready`.
    Starting,
    /// It waits for `Rejoined`.
    Rejoining,
    Running,
    /// It has left on purpose. The calls that it completed still count.
    Closed,
}

/// Keeps a rank that is always too slow from aborting every few iterations.
#[derive(Default)]
pub(crate) struct RejoinBackOff {
    /// The rank doesn't ask to be admitted before then, unless the job is stalled.
    pub until: Time,
    next: Duration,
    commits: u32,
}

impl RejoinBackOff {
    pub fn committed(&mut self) {
        self.commits = self.commits.saturating_add(1);
    }

    pub fn dropped(&mut self, now: Time) {
        if std::mem::take(&mut self.commits) >= PROBATION_COMMITS {
            self.next = Duration::ZERO;
        }
        self.until = now + self.next;
        self.next = (2 * self.next).clamp(FIRST_BACK_OFF, MAX_BACK_OFF);
    }
}

pub(crate) struct LocalRank<I> {
    pub incarnation: Incarnation,
    pub state: RankState,
    /// Whether this incarnation is a member of the installed view. Only a member has unanswered calls.
    pub is_member: bool,
    pub gate: Gate,
    /// This agent has told it of a commit, and it has entered no attempt since.
    pub follows_commit: bool,
    /// The commits that a file has shown it in this view, before the agent has released the last.
    pub proven: Step,
    /// It has entered an attempt to be sent the state, and has yet to say how that has ended.
    pub is_newcomer: bool,
    /// And all calls of that transfer have succeeded so far, so it may have the whole state.
    pub is_loading: bool,
    /// When it last sent [`crate::local::Request::WaitingElsewhere`].
    pub waited_elsewhere: Option<Time>,
    pub back_off: RejoinBackOff,
    /// Its program can replay records, and its job can go on without it.
    pub follows: bool,
    pub following: Following,
    pub saving: Saving,
    /// Since when its program has been saving a checkpoint of its own.
    pub writing_since: Option<Time>,
    /// Since when the rank has been free to make its next call. Time before that doesn't count as lateness.
    pub free_since: Time,
    /// When its program last asked for something, or said that it was waiting.
    pub heard: Time,
    /// It may be waiting for its replica in another library.
    pub is_tied: bool,
    /// When a view last dropped it.
    pub dropped_at: Option<Time>,
    /// A wait of its has run out, and nothing has succeeded since.
    pub has_timed_out: bool,
    /// Its calls have ended, and its exit code will say whether it has finished.
    pub is_closing: bool,
    /// Its connection has ended too, and the launcher has yet to report that code.
    pub awaits_exit_code: bool,
    /// The groups that it has joined and not left.
    pub groups: BTreeSet<GroupId>,
    /// Each group's unanswered calls. They are for consecutive steps, from the group's first that isn't committed.
    pub calls: BTreeMap<GroupId, VecDeque<Call<I>>>,
}

impl<I> LocalRank<I> {
    pub fn new(now: Time, incarnation: Incarnation, state: RankState, holding: Holding) -> Self {
        LocalRank {
            incarnation,
            state,
            is_member: false,
            gate: Gate::new(holding),
            follows_commit: false,
            proven: 0,
            is_newcomer: false,
            is_loading: false,
            waited_elsewhere: None,
            back_off: RejoinBackOff::default(),
            follows: false,
            following: Following::default(),
            saving: Saving::default(),
            writing_since: None,
            free_since: now,
            heard: now,
            is_tied: false,
            dropped_at: None,
            has_timed_out: false,
            is_closing: false,
            awaits_exit_code: false,
            groups: BTreeSet::new(),
            calls: BTreeMap::new(),
        }
    }

    /// A call has ended. The rank was kept by it until now, unless it had stopped waiting.
    pub fn set_free(&mut self, now: Time) {
        let was_waiting = now < self.heard + WAITING_LEASE;
        self.free_since = if was_waiting { now } else { self.free_since.max(self.heard) };
    }

    /// Binds a call to its group's next step, given how many are `completed`. Fails if the call is out of turn.
    pub fn push(&mut self, group: GroupId, completed: Step, call: Call<I>) -> Option<()> {
        let calls = self.calls.entry(group).or_default();
        let in_turn =
            calls.back().is_none_or(|last| last.ticket.checked_add(1) == Some(call.ticket));
        let step = completed + calls.len() as Step;
        (in_turn && calls.len() < MAX_CALLS_IN_FLIGHT)
            .then(|| calls.push_back(Call { step, ..call }))
    }

    /// Takes the call for a step that has been committed.
    pub fn pop(&mut self, group: GroupId, step: Step) -> Option<Call<I>> {
        self.calls
            .get_mut(&group)
            .filter(|it| it.front().is_some_and(|it| it.step == step))?
            .pop_front()
    }

    pub fn oldest(&self, group: GroupId) -> Option<&Call<I>> {
        self.calls.get(&group)?.front()
    }

    /// The call by which it takes part in a step, if it has made one.
    pub fn call(&self, group: GroupId, step: Step) -> Option<&Call<I>> {
        let calls = self.calls.get(&group)?;
        calls.get(step.checked_sub(calls.front()?.step)? as usize)
    }

    pub fn by_ticket(&mut self, group: GroupId, ticket: Step) -> Option<&mut Call<I>> {
        let calls = self.calls.get_mut(&group)?;
        calls.get_mut(ticket.checked_sub(calls.front()?.ticket)? as usize)
    }

    /// Whether it has handed over all of its input to a step.
    pub fn has_arrived(&self, group: GroupId, step: Step) -> bool {
        self.call(group, step).is_some_and(|call| call.unfilled == 0)
    }

    /// Whether it has done its part in something that others have yet to finish. It may not be waiting for that.
    pub fn is_blocked(&self) -> bool {
        self.gate.is_waiting()
            || self.calls.values().any(|calls| calls.front().is_some_and(|it| it.unfilled == 0))
    }

    /// Whether it waits for a view in which it can go on.
    pub fn waits_for_view(&self) -> bool {
        match self.state {
            RankState::Starting | RankState::Rejoining => true,
            RankState::Running => self.gate.is_waiting(),
            RankState::Closed => false,
        }
    }

    /// Whether it waits for the outcome of a vote that is no longer up to this agent, as when the last one has died.
    pub fn has_stray_vote(&self) -> bool {
        !self.is_member && self.gate.holding().vote.is_some()
    }

    /// Whether its program is at work after a commit, as on an evaluation or a final save. No abort would make up for that.
    pub fn is_busy(&self) -> bool {
        let is_alive = self.state == RankState::Running && !self.awaits_exit_code;
        self.follows_commit && is_alive && !self.gate.is_waiting()
    }

    /// Whether its program is between this job's iterations, and is held up in another job.
    pub fn waits_elsewhere(&self, now: Time) -> bool {
        !self.gate.is_in_attempt()
            && self.waited_elsewhere.is_some_and(|at| now < at + WAITING_LEASE)
    }

    /// Whether its program may still enter an iteration.
    pub fn is_open(&self) -> bool {
        self.state != RankState::Closed && !self.is_closing
    }

    /// Whether it is owed any answer, or is saving.
    pub fn is_waiting(&self) -> bool {
        self.waits_for_view()
            || self.writing_since.is_some()
            || self.state == RankState::Running
                && self.calls.values().any(|calls| !calls.is_empty())
    }
}
