//! What a host can tell of ranks that also wait for their replica in another library, such as NCCL.
//!
//! A rank that waits there looks late, although its replica may be healthy. Only all hosts' evidence together tells the
//! two apart, so the view change decides.

use super::{Snapshot, StragglerDetector};
use crate::membership::ChangeRequests;
use crate::ranks::{LocalRank, WAITING_LEASE};
use crate::{Bits, Config, Memory, Rank, Time};

/// Whether a rank may be waiting for the rest of its replica in another library.
pub(super) fn is_tied<I>(local: &LocalRank<I>, config: &Config) -> bool {
    local.is_tied && config.settings.replica_size.is_some_and(|size| size > 1)
}

impl StragglerDetector {
    /// Which replicas of this host's tied ranks are holding a step up, and which are waiting for other replicas.
    pub fn evidence<M: Memory>(&self, now: Time, job: &Snapshot<M>) -> ChangeRequests {
        let mut evidence = ChangeRequests::default();
        let Some((view, host)) = job.collectives.view().zip(job.collectives.host()) else {
            return evidence;
        };
        let Some(replicas) = &view.replicas else { return evidence };
        let halfway = self.time_limit(job.config) / 2;
        for &rank in &view.layout.hosts()[host as usize] {
            let local = job.ranks.get(rank).filter(|local| is_tied(local, job.config));
            let Some(local) = local.filter(|_| replicas.is_present(rank)) else { continue };
            if self.waits_for_other_replicas(now, job, (rank, local), replicas.size()) {
                evidence.waiting.insert(rank / replicas.size());
            }
            let has_committed = job.collectives.has_committed_iteration();
            if self.clocks.get(&rank).is_some_and(|&since| now - since >= halfway)
                && replicas.can_spare(&Bits::from_iter([rank]), has_committed)
            {
                let idle_ms = now.saturating_sub(local.free_since).as_millis();
                evidence.suspects.insert(rank / replicas.size());
                evidence.idlest =
                    evidence.idlest.max(Some((idle_ms.try_into().unwrap_or(u32::MAX), rank)));
            }
        }
        evidence
    }

    /// Whether a rank waits for a step in which its whole replica has done its part.
    ///
    /// A step that a mate has yet to call doesn't count. That mate isn't waiting for this rank, or they would deadlock.
    fn waits_for_other_replicas<M: Memory>(
        &self,
        now: Time,
        job: &Snapshot<M>,
        (rank, local): (Rank, &LocalRank<M::Input>),
        replica_size: u32,
    ) -> bool {
        let is_mate = |other: Rank| other != rank && other / replica_size == rank / replica_size;
        let mut called = job.collectives.logs().iter().filter(|it| local.oldest(*it.0).is_some());
        now < local.heard + WAITING_LEASE
            && called.any(|(&group, log)| {
                let arrivals = self.arrivals.get(&(group, log.completed));
                let mut mates = (0..).zip(log.group.ranks.iter()).filter(|it| is_mate(*it.1));
                mates.all(|(index, _)| arrivals.is_some_and(|it| it.ranks.contains(index)))
            })
    }
}
