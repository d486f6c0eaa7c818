//! A rank's groups: their names, their unanswered calls, and which of them the agent knows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use super::{CallId, Misfit};
use crate::iteration::Attempt;
use crate::{Group, GroupId, Rank, Step};

/// Unused groups are kept until the job's ranks may have this many between them, so that messages which reuse their
/// tags cost nothing extra. But no rank keeps fewer or more than these bounds.
const KEPT: usize = 1 << 16;
const KEPT_PER_RANK: (usize, usize) = (32, 1024);

/// Whether making a group again gives the same one.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Reuse {
    Yes,
    No,
}

/// Keeps a group from being freed.
#[derive(Clone, Debug)]
pub struct GroupToken(Arc<()>);

/// The scope in which a transactional job numbers calls: an attempt, or else the interval after this many commits.
/// In a plain job it is always `(None, 0)`.
pub(super) type Scope = (Option<Attempt>, Step);

/// A group's calls outside iterations, or those inside.
#[derive(Default)]
struct Sequence {
    /// Oldest first. Their numbers are consecutive, and end just below `next`.
    unanswered: VecDeque<CallId>,
    next: Step,
    scope: Scope,
    /// The host's send rate, from the last answer.
    host_rate: f32,
}

impl Sequence {
    fn next_in(&self, scope: Scope) -> Step {
        // The agent needs consecutive numbers for calls that are in flight together.
        if scope == self.scope || !self.unanswered.is_empty() { self.next } else { 0 }
    }

    fn oldest(&self) -> Option<Step> {
        (!self.unanswered.is_empty()).then(|| self.next - self.unanswered.len() as Step)
    }
}

#[derive(Default)]
pub(super) struct Groups {
    /// One that is absent has had no call.
    sequences: BTreeMap<GroupId, Sequence>,
    /// The subgroups that have not been freed.
    made: BTreeMap<GroupId, (Group, Weak<()>)>,
    /// Those that the agent knows of.
    joined: BTreeSet<GroupId>,
    /// How many groups have ever been made with each list of ranks and name, by their digest. Ranks drop a group at
    /// different times, so they would disagree on which is the nth if this were ever forgotten.
    ordinals: BTreeMap<GroupId, u64>,
    kept: usize,
    /// How many were left when unused ones were last freed.
    survivors: usize,
}

impl Groups {
    pub fn new(world_size: u32) -> Groups {
        let kept = (KEPT / world_size as usize).clamp(KEPT_PER_RANK.0, KEPT_PER_RANK.1);
        Groups { kept, ..Groups::default() }
    }

    /// Adds an ordinal to a group's name, to distinguish it from earlier groups of the same ranks and name.
    pub fn name(&mut self, group: &mut Group, reuse: Reuse) {
        // Reusable groups get ordinal 0, and all others count from 1, so their names never collide.
        group.name.push('#');
        let ordinal = match reuse {
            Reuse::Yes => 0,
            Reuse::No => *self.ordinals.entry(group.id()).and_modify(|it| *it += 1).or_insert(1),
        };
        group.name += &ordinal.to_string();
    }

    /// Whether to free unused groups before this one is held.
    pub fn is_crowded_by(&self, id: GroupId) -> bool {
        !self.made.contains_key(&id) && self.made.len() >= self.kept.max(2 * self.survivors)
    }

    pub fn hold(&mut self, id: GroupId, group: Group) -> GroupToken {
        let (_, weak) = self.made.entry(id).or_insert((group, Weak::new()));
        let token = GroupToken(weak.upgrade().unwrap_or_default());
        *weak = Arc::downgrade(&token.0);
        token
    }

    /// Frees the groups that have no token and are not `busy`. Returns each, and whether the agent knows of it.
    pub fn free_unused(&mut self, busy: &BTreeSet<GroupId>) -> Vec<(GroupId, bool)> {
        let unused =
            self.made.extract_if(.., |id, it| it.1.strong_count() == 0 && !busy.contains(id));
        let freed = Vec::from_iter(unused.map(|(id, _)| (id, self.joined.remove(&id))));
        self.survivors = self.made.len();
        freed
    }

    /// The group, if the agent must be told of it before a call. So one that is never called costs the agent nothing.
    pub fn introduce(&mut self, id: GroupId) -> Option<Group> {
        let (group, _) = self.made.get(&id)?;
        self.joined.insert(id).then(|| group.clone())
    }

    /// Nothing for the world.
    pub fn ranks(&self, id: GroupId) -> Option<&[Rank]> {
        self.made.get(&id).map(|(group, _)| &group.ranks[..])
    }

    /// A new agent knows of no group.
    pub fn handle_new_agent(&mut self) {
        self.joined.clear();
    }

    pub fn forget(&mut self, sequence: GroupId) {
        self.sequences.remove(&sequence);
    }

    /// Forgets every call, and returns those that were unanswered.
    pub fn end_incarnation(&mut self) -> Vec<CallId> {
        self.sequences.values_mut().flat_map(|it| it.unanswered.drain(..)).collect()
    }

    /// The world's calls are numbered from `step` on, and all others from 0.
    pub fn begin_incarnation(&mut self, step: Step) {
        self.sequences.values_mut().for_each(|it| it.next = 0);
        self.sequences.entry(GroupId::WORLD).or_default().next = step;
    }

    /// The number of a sequence's next call, if it is made in this scope.
    pub fn next(&self, sequence: GroupId, scope: Scope) -> Step {
        self.sequences.get(&sequence).map_or(0, |it| it.next_in(scope))
    }

    /// Gives a call its number. Also returns the host's send rate, or 0 if that is unknown.
    pub fn push(&mut self, sequence: GroupId, scope: Scope, id: CallId) -> (Step, f32) {
        let sequence = self.sequences.entry(sequence).or_default();
        let step = sequence.next_in(scope);
        (sequence.next, sequence.scope) = (step + 1, scope);
        sequence.unanswered.push_back(id);
        (step, sequence.host_rate)
    }

    /// Takes the oldest call, if there is any. It must have this number.
    pub fn handle_answer(
        &mut self,
        sequence: GroupId,
        step: Step,
        host_rate: Option<f32>,
    ) -> Result<Option<CallId>, Misfit> {
        let Some(sequence) = self.sequences.get_mut(&sequence) else { return Ok(None) };
        if sequence.oldest().is_some_and(|oldest| oldest != step) {
            return Err(Misfit);
        }
        sequence.host_rate = host_rate.unwrap_or(sequence.host_rate);
        Ok(sequence.unanswered.pop_front())
    }

    /// The number of the oldest unanswered call.
    pub fn oldest(&self, sequence: GroupId) -> Option<Step> {
        self.sequences.get(&sequence)?.oldest()
    }

    pub fn find(&self, sequence: GroupId, step: Step) -> Option<CallId> {
        let sequence = self.sequences.get(&sequence)?;
        sequence.unanswered.get(step.checked_sub(sequence.oldest()?)? as usize).copied()
    }

    /// How many calls are unanswered.
    pub fn depth(&self, sequence: GroupId) -> usize {
        self.sequences.get(&sequence).map_or(0, |it| it.unanswered.len())
    }

    /// Oldest first.
    pub fn unanswered(&self, sequence: GroupId) -> impl Iterator<Item = CallId> {
        self.sequences.get(&sequence).into_iter().flat_map(|it| &it.unanswered).copied()
    }
}
