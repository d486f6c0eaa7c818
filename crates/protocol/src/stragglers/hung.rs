//! Which local ranks seem to hang, and which must not be killed even so. Nothing here changes any state.

use super::{Snapshot, StragglerDetector};
use crate::ranks::{LocalRank, RankState};
use crate::view::Units;
use crate::{Bits, Hung, Memory, Rank, Ranks, StateName, Time};

impl StragglerDetector {
    /// The local ranks that have been mute for `patience`: while they held a step up, after they were dropped, or since
    /// their last agent died.
    pub fn hung<M: Memory>(&self, now: Time, job: &Snapshot<M>) -> Vec<Hung> {
        let is_long = |since: Time| now.saturating_sub(since) >= job.config.settings.patience;
        let lost = job.membership.unconnected_survivors().filter(|&(_, since)| is_long(since));
        let lost = lost.map(|(rank, since)| {
            let is_last_copy =
                job.membership.may_have_state() && !job.has_other_holder(now, rank, |_| true);
            Hung { rank, since, is_last_copy }
        });
        let mute = job.ranks.numbered().filter_map(|(rank, local)| {
            let since = self.mute_since(job, rank, local)?.max(local.heard);
            is_long(since).then_some((rank, local, since))
        });
        let mute = Vec::from_iter(mute);
        if mute.is_empty() {
            return lost.collect();
        }
        let waiting = self.waiting_ranks(job);
        let (units, held_up) = (job.units(), self.held_up_ranks(job));
        // A rank may be waiting in another library for one of its replica that waits here.
        let is_excused = |rank: Rank, local: &LocalRank<_>| {
            local.is_member && units.are_replicas() && held_up.contains(rank)
        };
        // Another holder that is mute too is about to be killed by its own launcher.
        let hung = |(rank, local, since): (Rank, &LocalRank<_>, Time)| {
            let is_alive =
                |other| !local.is_member || waiting.contains(other) && held_up.contains(other);
            Hung { rank, since, is_last_copy: job.is_last_copy(now, rank, is_alive) }
        };
        let unexcused = mute.into_iter().filter(|&(rank, local, _)| !is_excused(rank, local));
        unexcused.map(hung).chain(lost).collect()
    }

    /// Since when the job has wanted a sign of life from a rank, if it does.
    fn mute_since<M: Memory>(
        &self,
        job: &Snapshot<M>,
        rank: Rank,
        local: &LocalRank<M::Input>,
    ) -> Option<Time> {
        if local.state != RankState::Running || local.is_closing {
            return None;
        }
        // No step waits for a rank whose replica is out, nor for one that has asked to come in. The job's end does.
        let told = job.membership.finished_without(rank);
        let late = self.late_since.get(&rank).copied().filter(|&since| local.heard <= since);
        if !local.is_member {
            let dropped = late.or(local.dropped_at).filter(|_| !local.is_waiting());
            return dropped.or(local.following.replaying_since).or(told);
        }
        let held_up = self.waits.iter().filter(|&(&group, wait)| {
            let members = job.collectives.active_view(group).map_or(&[][..], |it| &it.local);
            members.iter().any(|it| it.1 == rank) && !local.has_arrived(group, wait.step)
        });
        let since = held_up.filter_map(|(_, wait)| wait.half_wait).chain(late).min();
        Some(since.or(told)?.max(local.free_since))
    }

    /// The ranks that are known to have called some step which this host takes part in, and which is still open.
    fn waiting_ranks<M: Memory>(&self, job: &Snapshot<M>) -> Bits {
        let mut waiting = Bits::default();
        self.open_steps(job).for_each(|(_, called)| _ = waiting.merge(&called));
        waiting
    }

    /// The ranks whose unit has done its whole part in such a step, and so waits for others.
    ///
    /// A step that a mate has yet to call doesn't count. That mate isn't waiting for the caller, or they would deadlock.
    fn held_up_ranks<M: Memory>(&self, job: &Snapshot<M>) -> Bits {
        let (units, mut held_up) = (job.units(), Bits::default());
        let first = |rank| units.of(rank).start;
        for (ranks, called) in self.open_steps(job) {
            let late = ranks.iter().copied().filter(|&it| !called.contains(it));
            let done = Bits::from_iter(called.iter().map(first)).minus(&late.map(first).collect());
            held_up.merge(&done.iter().flat_map(|it| units.of(it)).collect());
        }
        held_up
    }

    /// Each such step's ranks, and those of them that have called it.
    fn open_steps<'a, M: Memory>(
        &'a self,
        job: &'a Snapshot<M>,
    ) -> impl Iterator<Item = (&'a [Rank], Bits)> {
        self.arrivals.iter().map(|(&(group, _), arrivals)| {
            let ranks = job.collectives.logs().get(&group).map_or(&[][..], |log| &log.group.ranks);
            (
                ranks,
                arrivals.ranks.iter().filter_map(|at| ranks.get(at as usize).copied()).collect(),
            )
        })
    }
}

impl<M: Memory> Snapshot<'_, M> {
    /// The local ranks whose shards no rank on another host that answers is known to hold.
    pub fn last_copies(&self, now: Time) -> Ranks {
        let is_elsewhere = |other| self.ranks.get(other).is_none();
        self.ranks
            .numbered()
            .map(|it| it.0)
            .filter(|&it| self.is_last_copy(now, it, is_elsewhere))
            .collect()
    }

    /// Whether the rank holds a state, and no other rank that answers and passes the test is known to hold its shard.
    fn is_last_copy(&self, now: Time, rank: Rank, counts: impl Fn(Rank) -> bool) -> bool {
        let state = self.ranks.get(rank).and_then(|local| {
            let is_stored = |it| {
                local.saving.is_stored_by_another(it)
                    || local.saving.has_saved(it) && self.has_lost_a_mate(rank)
            };
            local.gate.holding().state.filter(|&it| !is_stored(it))
        });
        state.is_some_and(|state| !self.has_only_what_is_stored(rank, state))
            && !self.has_other_holder(now, rank, counts)
    }

    /// Whether the rank was dropped before the first commit of a run that began from files. Its view then names no
    /// holder, and its host may never see the commit that makes some.
    fn has_only_what_is_stored(&self, rank: Rank, state: StateName) -> bool {
        self.collectives.view().is_some_and(|view| {
            view.state == state
                && view.members[rank as usize].is_none()
                && view.replicas.as_ref().is_some_and(|it| it.is_stored(rank))
        })
    }

    fn units(&self) -> Units {
        self.ranks.units(self.config.settings.replica_size)
    }

    /// Whether the view lacks the state of another rank with which this one would end.
    fn has_lost_a_mate(&self, rank: Rank) -> bool {
        let replicas = self.collectives.view().and_then(|it| it.replicas.as_ref());
        let holders = replicas.map(|it| it.holders(self.collectives.has_committed_iteration()));
        let mut mates = self.units().of(rank).filter(|&it| it != rank);
        holders.is_some_and(|holders| mates.any(|it| !holders.contains(it)))
    }

    fn has_other_holder(&self, now: Time, rank: Rank, counts: impl Fn(Rank) -> bool) -> bool {
        // While its run is stalled, the agent can't tell what the next will need, and just afterwards its news is stale.
        let view = self.collectives.view().filter(|_| !self.membership.has_offered_lately(now));
        let Some((view, replicas)) = view.and_then(|view| Some((view, view.replicas.as_ref()?)))
        else {
            return false;
        };
        let (holders, size) =
            (replicas.holders(self.collectives.has_committed_iteration()), replicas.size());
        let unheard = self.membership.silent(now).0;
        let mut others = (rank % size..view.members.len() as Rank).step_by(size as usize);
        let is_sound = |it| {
            holders.contains(it)
                && !self.membership.has_closed(it)
                && !unheard.contains(&view.layout.home(it))
        };
        // A rank that has lost a mate will never train again. With nowhere to save, to wait for it would gain nothing.
        let is_spent = self.config.settings.checkpoints.is_none() && self.has_lost_a_mate(rank);
        let units = self.units();
        let lasts = |it| is_sound(it) && (is_spent || units.of(it).all(is_sound));
        others.any(|it| it != rank && counts(it) && lasts(it))
    }
}
