//! What this host's unanswered calls are waiting for at present, for the record. Nothing here changes any state.

use super::transfer::Transfer;
use super::{Calls, Collectives};
use crate::record::{Cause, Obstacle, Who};
use crate::{GroupId, Host, Memory, Rank};

/// How many groups are looked at, which bounds the work of a sample.
const MOST_GROUPS: usize = 32;

impl<M: Memory> Collectives<M> {
    /// `is_blocked`: a rank is itself waiting for others. `is_moving`: frames have lately come or been acknowledged.
    /// `silent`: the neighbours that answer nobody.
    ///
    /// No rate goes into this, since a host's estimates may be the very thing that is wrong. A host whose own links set
    /// the pace has frames queued to or from most of its neighbours. If a peer sets it, the other queues have run dry.
    pub fn obstacle(
        &self,
        calls: &dyn Calls<M::Input>,
        is_blocked: impl Fn(Rank) -> bool,
        is_moving: bool,
        mut silent: impl Iterator<Item = Host>,
    ) -> Obstacle {
        let open = || self.transfers.oldest_of_each_group().take(MOST_GROUPS);
        let call =
            |it: &Transfer<M>, rank| calls.call(rank, it.group_view.tag.group, it.header.step);
        let called = open().filter_map(|it| {
            let made =
                it.group_view.local.iter().filter_map(|&(_, rank)| Some(call(it, rank)?.made));
            Some(((it.group_view.tag.group == GroupId::COMMITS, made.min()?), it))
        });
        // A vote waits for all the calls of its iteration, so it counts only once there are none.
        let Some((_, oldest)) = called.min_by_key(|it| it.0) else {
            return Obstacle { cause: Cause::ViewChange, who: None, group: None };
        };
        let group = oldest.group_view.tag.group;
        let found = |cause, who| Obstacle { cause, who, group: Some(group) };
        let queues = self.transfers.queues(&oldest.group_view);
        let others = open().map(|it| self.transfers.queues(&it.group_view));
        if is_moving
            && let Some(it) = [queues].into_iter().chain(others).find(|it| it.are_most_busy)
        {
            return found(
                if it.outward >= it.inward { Cause::Sending } else { Cause::Receiving },
                None,
            );
        }
        let is_late =
            |&rank: &Rank| call(oldest, rank).map_or(!is_blocked(rank), |it| it.unfilled > 0);
        if let Some(rank) = oldest.group_view.local.iter().map(|it| it.1).find(is_late) {
            return found(Cause::LocalRank, Some(Who::Rank(rank)));
        }
        if self.wedged && !group.is_provisional() {
            return found(Cause::ViewChange, None);
        }
        if oldest.verdict().is_some() {
            return found(Cause::Commit, self.logs[&group].laggard(oldest.header.step));
        }
        match group {
            GroupId::COMMITS => found(Cause::Commit, oldest.laggard()),
            _ => {
                // The other owners of slices may only be waiting for a silent host's leaves.
                let silent =
                    silent.find(|&host| oldest.group_view.neighbours().any(|it| it == host));
                found(
                    Cause::Peer,
                    silent.or(queues.longest).map(Who::Host).or_else(|| oldest.laggard()),
                )
            }
        }
    }
}
