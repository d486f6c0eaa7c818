//! What a wait is for: the error for a caller whose time has run out, and the progress that an operator is shown.
//!
//! Nothing here changes any state.

use super::{Snapshot, StragglerDetector};
use crate::collective::Calls;
use crate::ranks::LocalRank;
use crate::view::View;
use crate::wire::status::Progress;
use crate::{Fault, GroupId, Memory, Rank, Ranks, Time};

impl StragglerDetector {
    /// What a rank's oldest call to a group is waiting for.
    pub fn explain<M: Memory>(
        &self,
        now: Time,
        job: &Snapshot<M>,
        rank: Rank,
        group: GroupId,
    ) -> Fault {
        let Some((view, log)) = job.collectives.view().zip(job.collectives.logs().get(&group))
        else {
            let unknown =
                || Fault::Config(format!("rank {rank} waits for a group that it has not joined"));
            return job.membership.start_trouble().unwrap_or_else(unknown);
        };
        let local = job.ranks.get(rank);
        let oldest = local.and_then(|local| local.oldest(group));
        let step = oldest.map_or(log.completed, |call| call.step);
        let (silent_hosts, quorum) = job.membership.silent(now);
        let hosts = silent_hosts.iter().filter_map(|&host| view.layout.hosts().get(host as usize));
        let silent = Ranks::from_iter(hosts.flatten().copied());
        let max_missing = job.config.settings.max_missing;
        if !quorum {
            Fault::NoQuorum { step, unreachable: silent }
        } else if local.is_some_and(LocalRank::waits_for_view) {
            job.explain_entry(view, rank, silent)
        } else if let Some(group_view) = log.group_view().filter(|_| log.stalled) {
            Fault::TooManyMissing { step, missing: group_view.absent.clone(), max_missing }
        } else {
            let arrivals = self.arrivals.get(&(group, log.completed));
            // A short wait can run out before any arrivals have been counted.
            let has_called = |index, rank| {
                job.ranks.has_arrived(rank, group, log.completed)
                    || arrivals.is_some_and(|arrivals| arrivals.ranks.contains(index as u32))
            };
            let late = |&(index, &rank): &(usize, &Rank)| {
                log.group_view().is_some_and(|it| it.absent.0.binary_search(&rank).is_err())
                    && silent.0.binary_search(&rank).is_err()
                    && !has_called(index, rank)
            };
            let absent = log.group.ranks.iter().enumerate().filter(late).map(|(_, &rank)| rank);
            Fault::Timeout { step, absent: absent.collect(), silent }
        }
    }

    /// How far this host has come in a group, if that is worth showing.
    pub fn progress<M: Memory>(
        &self,
        now: Time,
        job: &Snapshot<M>,
        group: GroupId,
    ) -> Option<Progress> {
        let log = job.collectives.logs().get(&group)?;
        let (group_view, completed) = (log.group_view()?, log.completed);
        // A transactional job has two sequences for each group, most of them idle.
        let is_transactional = job.config.settings.replica_size.is_some();
        if is_transactional && group != GroupId::COMMITS && !self.is_under_way(job, group) {
            return None;
        }
        let members = || group_view.local.iter().map(|&(_, rank)| rank);
        let first_uncalled = |rank: Rank| {
            let has_called = |&step: &_| job.ranks.has_arrived(rank, group, step);
            (rank, completed + (completed..).take_while(has_called).count() as u64)
        };
        let calls = members().filter_map(|rank| job.ranks.call(rank, group, completed));
        let waited = calls.map(|call| now.saturating_sub(call.made)).max();
        let lists_hosts = waited.is_some() && !group.is_built_in();
        let positions = group_view.grid.rows().iter().flatten().filter(|_| lists_hosts);
        Some(Progress {
            group,
            name: log.group.name.clone(),
            completed,
            prepared: log.prepared(),
            called: members().map(first_uncalled).collect(),
            waited,
            hosts: positions.map(|&at| group_view.hosts[at as usize]).collect(),
            lacks: if log.stalled { group_view.absent.clone() } else { Ranks::default() },
        })
    }
}

impl<M: Memory> Snapshot<'_, M> {
    /// The error for a group's oldest open step, if it needs ranks that have left for good.
    ///
    /// A rank may leave once it has its own result, while this host still waits for the same step. So a departure
    /// alone proves nothing: a view must have dropped the rank, and with that have fixed the last step that it is in.
    pub fn needs_departed(&self, now: Time, group: GroupId) -> Option<Fault> {
        let departed = self.membership.departed()?;
        let (view, log) = (self.collectives.view()?, self.collectives.logs().get(&group)?);
        let among = |chosen: &dyn Fn(Rank) -> bool| {
            let ranks = log.group.ranks.iter().copied();
            Ranks::from_iter(ranks.filter(|&rank| departed.contains(rank) && chosen(rank)))
        };
        let (step, dropped) = (log.completed, among(&|rank| !view.has_in(rank, group)));
        // In a transactional job, one missing rank costs its whole replica.
        let cost = view.replicas.as_ref().map_or(dropped.0.len() as u32, |replicas| {
            replicas.widen(&dropped.0.iter().copied().collect()).len()
        });
        if cost > self.config.settings.max_missing {
            return Some(Fault::Departed { step, ranks: dropped });
        }
        // Or else so many hosts have gone with their ranks that no view can follow.
        let gone = self.membership.quorum_lost_with(now)?;
        let ranks = among(&|rank| view.has(rank) && gone.contains(view.layout.home(rank)));
        (!ranks.0.is_empty()).then_some(Fault::Departed { step, ranks })
    }

    /// The error for a rank that waits to enter an iteration, if the job is stalled for ranks that have left for good.
    pub fn entry_denial(&self, now: Time, rank: Rank) -> Option<Fault> {
        if self.membership.has_finished_without_quorum(now) {
            return Some(Fault::Finished { committed: self.membership.commits_at_the_end() });
        }
        // A rank without the state may only have missed the end of the job, and will hear of that once all have left.
        let replicas = self.collectives.view()?.replicas.as_ref()?;
        let is_stuck = replicas.is_stalled() && replicas.is_current(rank);
        is_stuck.then(|| self.needs_departed(now, GroupId::COMMITS))?
    }

    /// Why a rank is still waiting to be a member, or to enter an iteration.
    fn explain_entry(&self, view: &View, rank: Rank, silent: Ranks) -> Fault {
        let Some(replicas) = &view.replicas else { return Fault::NotAdmitted };
        let first = rank - rank % replicas.size();
        let waits_here = |peer| self.ranks.get(peer).is_some_and(|local| local.gate.is_waiting());
        let peers = first..first + replicas.size();
        let absent = Ranks::from_iter(peers.filter(|&peer| !view.has(peer) && !waits_here(peer)));
        let (step, max_missing) = (view.commits(), self.config.settings.max_missing);
        if !absent.0.is_empty() {
            Fault::ReplicaAbsent { rank, absent }
        } else if replicas.is_stalled() {
            Fault::TooManyMissing { step, missing: replicas.missing(), max_missing }
        } else if silent.0.is_empty() {
            Fault::NotAdmitted
        } else {
            Fault::Timeout { step, absent, silent }
        }
    }
}
