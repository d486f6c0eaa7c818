//! Keeps a replica's ranks from summing across replicas while one of them is still computing.
//!
//! An attempt can go on without a late replica only if no rank has had a result from other replicas. But the late rank's mates
//! would end their shards' sums without it. So in a job whose ranks follow, a call across replicas first waits for a barrier of
//! the rank's own replica.
//!
//! A rank comes to that barrier with its first call of any kind, or else with its vote, and doesn't wait for it then. So
//! mates that wait for each other in calls of their own can't deadlock on it.

use std::ops::Range;

use super::{Binding, CallId, Client, Driver, GroupToken, Need, Poll, Progress, Reuse, Wait};
use crate::iteration::{Attempt, Stage};
use crate::local::Request;
use crate::{Collective, DataType, Fault, Group, GroupId, Rank, Signature, Splits, Step, Time};

pub(super) struct Barriers {
    mates: Range<Rank>,
    group: GroupId,
    _token: GroupToken,
    /// The attempt that the counts below are of.
    attempt: Option<Attempt>,
    /// How many barriers the rank has yet to come to.
    due: u32,
    /// The numbers of those that it has come to, and that have no answer.
    open: Range<Step>,
}

impl<D: Driver> Client<D> {
    pub(super) fn join_barriers(&mut self, rank: Rank) {
        let size = self.settings.replica_size.unwrap_or(1);
        // Otherwise a rank has no mates, or no replica is ever left out.
        if size > 1 && size <= self.settings.max_missing && size < self.settings.world_size {
            let mates = rank / size * size..(rank / size + 1) * size;
            let mut group =
                Group { ranks: mates.clone().collect(), name: "driftsum follows".into() };
            self.groups.name(&mut group, Reuse::Yes);
            let (group, _token) = self.hold_group(group);
            self.barriers =
                Some(Barriers { mates, group, _token, attempt: None, due: 0, open: 0..0 });
        }
    }

    /// A block has opened. Ranks that also wait for each other in another library make no barriers, which could deadlock there.
    pub(super) fn begin_barriers(&mut self, attempt: Attempt) {
        let is_tied = self.standing.is_tied();
        if let Some(it) = &mut self.barriers {
            (it.attempt, it.due, it.open.start) = ((!is_tied).then_some(attempt), 0, it.open.end);
        }
        self.add_barrier();
    }

    /// The attempt has no result that ties it to its members, so the next call across replicas needs a barrier.
    pub(super) fn add_barrier(&mut self) {
        self.barriers.iter_mut().for_each(|it| it.due += u32::from(it.attempt.is_some()));
    }

    /// The rank makes a call in this attempt, or is about to vote.
    pub(super) fn come_to_barriers(&mut self, made_in: Option<Attempt>) {
        while self.participant.stage() == Stage::Running
            && let Some(it) =
                self.barriers.as_mut().filter(|it| it.due > 0 && it.attempt == made_in)
            && let Ok((group, iteration)) = self.participant.call(it.group, made_in)
        {
            let (base, step) = (it.group, it.open.end);
            (it.due, it.open.end) = (it.due - 1, step + 1);
            if let Some(group) = self.groups.introduce(base) {
                self.request(Request::Join(group));
            }
            let signature =
                Signature { iteration, ..Signature::new(Collective::Barrier, DataType::U8, 0) };
            let binding =
                Binding { id: CallId::NONE, group, step, iteration, made_in, host_rate: 0.0 };
            let (splits, input) = (Splits::default(), D::no_input(binding));
            self.request(Request::Call { group, step, signature, splits, input, filled: 0 });
        }
    }

    /// Whether a call to this group has ranks of other replicas, and so waits for the barriers.
    pub(super) fn crosses_replicas(&self, group: GroupId) -> bool {
        self.barriers.as_ref().is_some_and(|Barriers { mates, .. }| {
            let ends = self.groups.ranks(group).and_then(|it| it.first().zip(it.last()));
            ends.is_none_or(|(first, last)| !mates.contains(first) || !mates.contains(last))
        })
    }

    /// It is ready once the rank's mates have come to all its barriers, or the attempt is aborted.
    pub(super) fn poll_barriers(&mut self, now: Time, wait: &mut Wait) -> Poll<()> {
        let is_live = |it: &&Barriers| it.attempt.is_some_and(|it| self.participant.is_live(it));
        let Some(open) = self.barriers.as_ref().filter(is_live).filter(|it| !it.open.is_empty())
        else {
            return Ok(Progress::Ready(()));
        };
        self.wait_on(now, wait, open.group.provisional()).or_else(|failure| {
            // As in a call's own wait, the rank may have to save before the program gets the error.
            wait.deadline = now + self.prolong(now, &failure).ok_or(failure)?;
            self.give_up_if_overdue();
            Ok(Progress::Needs(Need::CatchUp))
        })
    }

    /// An answer for an earlier attempt, or an earlier incarnation, finds no open barrier.
    pub(super) fn handle_barrier(&mut self, step: Step, fault: Option<&Fault>) {
        if let Some(it) = self.barriers.as_mut().filter(|it| it.open.contains(&step))
            && let Some(attempt) = it.attempt
        {
            it.open.start = step + 1;
            self.inquiries.forget(it.group.provisional());
            self.participant.handle_answer(attempt, fault);
        }
    }

    /// Whether this is the sequence of the client's own barriers, whose answers are not for the driver.
    pub fn is_own_barrier(&self, group: GroupId) -> bool {
        self.barriers.as_ref().is_some_and(|it| it.group.provisional() == group)
    }
}
