//! Gossip about who has called a step that is taking long, within a budget for each group and one for all together.

use std::time::Duration;

use crate::collective::GroupView;
use crate::{Bits, Host, Rank, Time, digest};

/// A host with at most this many neighbours in a group tells them all at once. Any other tells a few in each scan.
pub(super) const FEW: usize = 8;

/// The most messages in one scan, over all groups. A group that gets none keeps its news for a later scan.
const MOST_A_SCAN: usize = 64;

/// The ranks that have called a step, and the hosts to tell that.
pub(super) type News = (Bits, Vec<Host>);

/// Who has called a step, by its group's numbering.
#[derive(Default)]
pub(super) struct Arrivals {
    pub ranks: Bits,
    /// How many there were when a neighbour was last told.
    told: u32,
    /// How many neighbours have yet to be told of those, and whose turn it is.
    owed: usize,
    turn: usize,
}

impl Arrivals {
    /// Adds some of this host's ranks, as far as they are in the group.
    pub fn add(&mut self, group_view: &GroupView, ranks: impl Iterator<Item = Rank>) {
        for index in ranks.filter_map(|rank| group_view.group.index_of(rank)) {
            self.ranks.insert(index as u32);
        }
    }

    /// The news for the next neighbours that lack it.
    pub fn news(&mut self, group_view: &GroupView, allowance: &mut Allowance) -> Option<News> {
        let count = self.ranks.len();
        if allowance.left == 0 || self.told == count && self.owed == 0 {
            return None;
        }
        let me = group_view.me;
        let mut peers = Vec::from_iter(group_view.grid.neighbours(me));
        if std::mem::replace(&mut self.told, count) < count {
            self.owed = peers.len();
        }
        if peers.len() > FEW {
            // Hosts pair off along the edges of a hypercube first, so that what each knows doubles with every turn.
            peers.sort_by_cached_key(|&at| (!(at ^ me).is_power_of_two(), digest(&(at ^ me))));
            let turn = self.turn % peers.len();
            peers.rotate_left(turn);
            peers.truncate(allowance.a_group.min(self.owed));
        }
        (self.owed, self.turn) = (self.owed.saturating_sub(peers.len()), self.turn + peers.len());
        allowance.spend(peers.len());
        Some((self.ranks.clone(), peers.iter().map(|&at| group_view.hosts[at as usize]).collect()))
    }

    /// Whether every neighbour has had the last news.
    pub fn are_all_told(&self) -> bool {
        self.owed == 0
    }
}

/// What a scan may send.
#[derive(Default)]
pub(super) struct Allowance {
    left: usize,
    /// For each group with more than [`FEW`] neighbours.
    a_group: usize,
    /// No scan sends anything before the last one's acks are due, so an overloaded network gets less.
    rests_until: Time,
    acks_due: Time,
}

impl Allowance {
    /// A scan begins.
    pub fn renew(&mut self, now: Time, a_group: usize, ack_delay: Duration) {
        self.left = if now < self.rests_until { 0 } else { MOST_A_SCAN };
        (self.a_group, self.acks_due) = (a_group, now + ack_delay);
    }

    fn spend(&mut self, messages: usize) {
        (self.left, self.rests_until) = (self.left.saturating_sub(messages), self.acks_due);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn called(group_view: &GroupView) -> Arrivals {
        let mut arrivals = Arrivals::default();
        arrivals.add(group_view, [0].into_iter());
        arrivals
    }

    /// The hosts that one scan tells, at this many tenths of a second.
    fn scan(
        steps: &mut [Arrivals],
        group_view: &GroupView,
        allowance: &mut Allowance,
        tenths: u64,
        ack_ms: u64,
    ) -> Vec<Host> {
        allowance.renew(Time::from_millis(100 * tenths), 1, Duration::from_millis(ack_ms));
        steps
            .iter_mut()
            .filter_map(|it| it.news(group_view, allowance))
            .flat_map(|it| it.1)
            .collect()
    }

    #[test]
    fn a_large_groups_neighbours_are_each_told_once_and_no_faster_than_acks_come() {
        let group_view = GroupView::of_hosts(64);
        let (mut steps, mut allowance) = ([called(&group_view)], Allowance::default());
        let scans = Vec::from_iter(
            (0..100).map(|at| scan(&mut steps, &group_view, &mut allowance, at, 300)),
        );
        assert_eq!(Vec::from_iter(scans[..4].iter().map(Vec::len)), [1, 0, 0, 1]);
        let mut told = scans.concat();
        told.sort_unstable();
        assert_eq!(told, Vec::from_iter(group_view.neighbours()));
    }

    #[test]
    fn many_groups_share_one_budget() {
        let (pair, mut allowance) = (GroupView::of_hosts(2), Allowance::default());
        let mut steps = Vec::from_iter((0..100).map(|_| called(&pair)));
        let sent = [0, 1, 2].map(|at| scan(&mut steps, &pair, &mut allowance, at, 0).len());
        assert_eq!(sent, [MOST_A_SCAN, 100 - MOST_A_SCAN, 0]);
    }
}
