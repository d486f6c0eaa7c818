//! A local rank, as its agent sees it: one life, and the calls that it is waiting on.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::local::{Role, Standing};
use crate::node::Setbacks;
use crate::search::Search;
use crate::{AgentId, Epoch, GroupId, Incarnation, Moment, Place, Signature, Step, Time};

pub(crate) struct Call<I> {
    pub step: Step,
    pub signature: Signature,
    pub moment: Moment,
    pub input: I,
    pub made: Time,
    /// How many of the input's bytes have yet to be handed over.
    pub unfilled: u64,
    pub filled: u64,
    /// The last epoch in whose sum it took part.
    pub offered: Option<Epoch>,
}

impl<I> Call<I> {
    /// Its step and moment, for the timeline, if it is the group's first in its iteration.
    pub fn opening(&self) -> Option<(Step, Range<Moment>)> {
        (self.signature.place.offset() == 0).then(|| (self.step, self.moment..self.moment.next()))
    }
}

/// A rank's unanswered calls to one group, for consecutive steps.
pub(crate) struct Calls<I> {
    pub waiting: VecDeque<Call<I>>,
    /// The step of its next call, once it has made one.
    pub next: Option<Step>,
    /// What it was last told.
    pub standing: Option<Standing>,
    /// The step of its next call, and the moment since which that has been the next.
    pub upcoming: Option<(Step, Moment)>,
    pub search: Option<Search>,
    /// The moment at which it looks for its place in the group, or has found it.
    pub sought: Option<Moment>,
    /// It was to go on where the group had stopped, in an iteration that no host had seen there, and no step has borne
    /// that out yet. Until one does, it may have to give way, so the timeline learns nothing from it.
    pub tentative: bool,
    /// A moment from which one of the rank's lives could not go on in this group, which was past it.
    pub dead_end: Option<Moment>,
}

impl<I> Default for Calls<I> {
    fn default() -> Self {
        Calls {
            waiting: VecDeque::new(),
            next: None,
            standing: None,
            upcoming: None,
            search: None,
            sought: None,
            tentative: false,
            dead_end: None,
        }
    }
}

/// How far a life has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// It waits for `Ready`.
    Starting,
    /// It waits for `Rejoined`, and for a snapshot if it has named a group to take one from.
    Rejoining {
        state_from: Option<GroupId>,
    },
    Running,
    /// It has missed a step for good, so it may be handed no later one.
    Behind,
    /// It has left on purpose. The calls that it completed still count.
    Closed,
}

pub(crate) struct Seat<I> {
    pub incarnation: Incarnation,
    pub phase: Phase,
    /// Never [`Role::Adrift`], which depends on the group.
    pub role: Role,
    pub sharing: bool,
    /// Its host is too slow to be in the sum, so it may not apply.
    pub benched: bool,
    pub groups: BTreeMap<GroupId, Calls<I>>,
    /// The moment of its next call, once it has taken its place.
    pub moment: Option<Moment>,
    /// Since when nothing has kept it from making its next call.
    pub free_since: Time,
    pub setbacks: Setbacks,
    /// A host whose ranks were before the moment at which this one tried to start. Its next try follows them, since
    /// their group may have members further on too.
    pub lead: Option<AgentId>,
    /// It has been a member, and was dropped.
    dropped: bool,
}

impl<I> Seat<I> {
    pub fn new(now: Time, incarnation: Incarnation, phase: Phase, role: Role) -> Self {
        let groups = [(GroupId::WORLD, Calls::default())].into();
        Seat {
            incarnation,
            phase,
            role,
            sharing: false,
            benched: false,
            groups,
            moment: None,
            free_since: now,
            setbacks: Setbacks::default(),
            lead: None,
            dropped: false,
        }
    }

    /// The same process, as it begins to rejoin.
    pub fn next_life(
        &self,
        now: Time,
        incarnation: Incarnation,
        state_from: Option<GroupId>,
    ) -> Self {
        let kept = |calls: &Calls<I>| Calls { dead_end: calls.dead_end, ..Calls::default() };
        Seat {
            groups: self.groups.iter().map(|(&group, calls)| (group, kept(calls))).collect(),
            sharing: self.sharing,
            benched: self.benched,
            setbacks: self.setbacks.after(self.unfinished()),
            lead: self.lead,
            ..Seat::new(now, incarnation, Phase::Rejoining { state_from }, Role::Outsider)
        }
    }

    /// A group has gone past the iteration at `moment`, and can't take this rank through it. That is a setback only
    /// the second time, since a group that has no other member then lets the rank take new steps.
    pub fn meet_dead_end(&mut self, group: GroupId, moment: Moment) {
        let Some(calls) = self.groups.get_mut(&group) else { return };
        if calls.dead_end.replace(moment) == Some(moment) {
            self.setbacks.note(moment);
        }
    }

    /// Follows a view in which the rank's place is held by `member`.
    ///
    /// Only a rank that has asked becomes a member. Any other may be passing buffers with no gradient in them.
    pub fn follow(&mut self, now: Time, member: Option<Incarnation>) {
        match (self.role, member == Some(self.incarnation)) {
            (Role::Applicant, true) => (self.role, self.free_since) = (Role::Member, now),
            (Role::Member, false) => (self.role, self.dropped) = (Role::Outsider, true),
            _ => {}
        }
    }

    /// The call by which it takes part in a step, if it is a member and has made one.
    pub fn call(&self, group: GroupId, step: Step) -> Option<&Call<I>> {
        let waiting = &self.groups.get(&group).filter(|_| self.role == Role::Member)?.waiting;
        waiting.get(step.checked_sub(waiting.front()?.step)? as usize)
    }

    /// The step of its next call to a group, and the moments so far at which that was the next.
    pub fn upcoming(&self, group: GroupId) -> Option<(Step, Range<Moment>)> {
        let (step, since) = self.groups.get(&group).filter(|calls| !calls.tentative)?.upcoming?;
        Some((step, since..self.moment?.next()))
    }

    /// Moves its clock past a call.
    pub fn pass(&mut self, group: GroupId, next: Step, place: Place) {
        let (Some(moment), Some(calls)) = (self.moment, self.groups.get_mut(&group)) else {
            return;
        };
        calls.upcoming = Some((next, if place == Place::Alone { moment } else { moment.next() }));
        if place == Place::Alone && group == GroupId::WORLD {
            self.moment = Some(Moment::at(next));
        }
    }

    /// The moment of its oldest iteration that is not over.
    pub fn unfinished(&self) -> Option<Moment> {
        let oldest = self.groups.values().filter_map(|calls| Some(calls.waiting.front()?.moment));
        // A founder is a member before it has taken its place.
        let current = self.moment.or((self.role == Role::Member).then(Moment::default));
        current.map(|moment| oldest.fold(moment, Moment::min))
    }

    /// Any unanswered call.
    pub fn call_mut(&mut self, group: GroupId, step: Step) -> Option<&mut Call<I>> {
        let waiting = &mut self.groups.get_mut(&group)?.waiting;
        waiting.get_mut(step.checked_sub(waiting.front()?.step)? as usize)
    }

    /// Whether it has handed over all of its input to a step.
    pub fn has_arrived(&self, group: GroupId, step: Step) -> bool {
        self.has_filled(group, step, u64::MAX)
    }

    /// Whether it has handed over whatever input it has in the first so many bytes, so that they may be written over.
    pub fn has_filled(&self, group: GroupId, step: Step, bytes: u64) -> bool {
        self.call(group, step).is_some_and(|call| call.unfilled == 0 || call.filled >= bytes)
    }

    /// Whether it has done its part in some step, and waits for others.
    pub fn is_blocked(&self) -> bool {
        self.groups
            .values()
            .any(|calls| calls.waiting.front().is_some_and(|call| call.unfilled == 0))
    }

    /// Whether it came after the job's start and has yet to make its first call. It will then have to catch up.
    pub fn is_newcomer(&self) -> bool {
        self.role == Role::Outsider
            && !self.dropped
            && self.phase != Phase::Closed
            && self.groups.values().all(|calls| calls.next.is_none())
    }

    /// Whether it is owed any answer.
    pub fn is_waiting(&self) -> bool {
        match self.phase {
            Phase::Starting | Phase::Rejoining { .. } => true,
            Phase::Running | Phase::Behind => self.groups.values().any(|calls| {
                !calls.waiting.is_empty() || calls.search.is_some() || calls.standing.is_none()
            }),
            Phase::Closed => false,
        }
    }
}
