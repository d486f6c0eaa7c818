//! Every view of the run, and who was in each.

use std::sync::Arc;

use driftsum_protocol::iteration::Attempt;
use driftsum_protocol::view::View;
use driftsum_protocol::{Epoch, Incarnation, Rank};

use super::{Rule, Verdict, require};

pub struct Views {
    views: Vec<Arc<View>>,
    /// 1 in a plain job.
    pub replica_size: u32,
}

impl Views {
    pub fn new(replica_size: u32) -> Views {
        Views { views: Vec::new(), replica_size }
    }

    pub fn push(&mut self, view: Arc<View>) {
        self.views.push(view);
    }

    /// The ranks that each view lacks.
    pub fn missing(&self) -> Vec<Vec<Rank>> {
        let missing =
            |view: &View| (0..view.members.len() as Rank).filter(|&it| !view.has(it)).collect();
        self.views.iter().map(|view| missing(view)).collect()
    }

    pub fn latest(&self) -> Option<&Arc<View>> {
        self.views.last()
    }

    /// The views from this epoch on.
    pub fn since(&self, epoch: Epoch) -> &[Arc<View>] {
        &self.views[self.views.partition_point(|view| view.epoch < epoch)..]
    }

    /// The views that an attempt has been in so far: the one in which it began, and those that have carried it over.
    pub fn of(&self, attempt: Attempt) -> &[Arc<View>] {
        let views = self.since(attempt.epoch);
        &views[..1 + views[1..].iter().take_while(|view| is_in(attempt, view)).count()]
    }

    /// Whether all of a rank's replica are members.
    pub fn is_present(&self, view: &View, rank: Rank) -> bool {
        let first = rank - rank % self.replica_size;
        (first..first + self.replica_size).all(|mate| view.has(mate))
    }

    /// Whether a member of `old` holds the state as of the cut of the `next` view.
    pub fn holds_state(&self, old: &View, next: &View, rank: Rank) -> bool {
        if next.commits() > old.commits() {
            self.is_present(old, rank)
        } else {
            is_current(old, rank)
        }
    }

    /// Checks that a surviving member which holds the state is marked current. Otherwise its state could be lost for no
    /// reason.
    pub fn check_marks(&self, old: &View, next: &View) -> Verdict {
        let stays = |&rank: &Rank| old.members[rank as usize] == next.members[rank as usize];
        let mut ranks = (0..old.members.len() as Rank).filter(stays);
        let demoted = ranks.find(|&it| self.holds_state(old, next, it) && !is_current(next, it));
        require(demoted.is_none(), Rule::Cause, || {
            format!("view {} marks the holder {demoted:?} empty", next.epoch)
        })
    }

    /// Whether too many ranks are absent for a commit, or some shard has no donor.
    pub fn is_stalled(&self, view: &View, max_missing: u32) -> bool {
        let present = (0..view.members.len() as Rank).filter(|&rank| self.is_present(view, rank));
        let has_donor = |shard| {
            present.clone().any(|rank| rank % self.replica_size == shard && is_current(view, rank))
                || view
                    .replicas
                    .iter()
                    .any(|it| it.reader(view.attempt(view.commits()), shard).is_some())
        };
        view.members.len() - present.clone().count() > max_missing as usize
            || !(0..self.replica_size).all(has_donor)
    }

    /// Whether this incarnation has been a member of every view from this epoch on.
    pub fn has_stayed(&self, rank: Rank, incarnation: Incarnation, epoch: Epoch) -> bool {
        self.since(epoch).iter().all(|view| view.members[rank as usize] == Some(incarnation))
    }

    /// Whether one incarnation of a rank has been present in every view from this epoch on.
    pub fn is_unbroken(&self, rank: Rank, epoch: Epoch) -> bool {
        let views = self.since(epoch);
        let first = views.first().and_then(|view| view.members[rank as usize]);
        first.is_some_and(|it| self.has_stayed(rank, it, epoch))
            && views.iter().all(|view| self.is_present(view, rank))
    }
}

/// Whether an attempt has begun in this view, or has been carried over to it.
pub fn is_in(attempt: Attempt, view: &View) -> bool {
    view.attempt(attempt.number) == attempt
}

fn is_current(view: &View, rank: Rank) -> bool {
    view.replicas.as_ref().is_some_and(|replicas| replicas.is_current(rank))
}
