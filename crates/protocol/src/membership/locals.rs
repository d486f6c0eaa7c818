//! This host's own ranks, and what they want of the next view.

use std::collections::{BTreeMap, BTreeSet};

use super::{Bits, ChangeRequests, Stance, Voters};
use crate::view::{Abort, Parting, View};
use crate::{GroupId, Holding, Host, Incarnation, Rank};

#[derive(Default)]
pub(super) struct Locals {
    pub incarnations: BTreeMap<Rank, Incarnation>,
    /// What they hold, in a transactional job.
    pub holdings: BTreeMap<Rank, Holding>,
    /// Ranks whose calls have ended, and whose exit will say whether they have finished.
    pub closing: BTreeSet<Rank>,
    /// The ranks that may have been sent a whole state, and have yet to say whether they have loaded it.
    pub loading: BTreeSet<Rank>,
    /// Ranks that ask to be members.
    pub applied: BTreeSet<Rank>,
    /// Those of them that will catch up by themselves.
    pub following: BTreeSet<Rank>,
    /// Members that can't catch up after all. They are dropped whatever that costs.
    pub stepping_out: BTreeSet<Rank>,
    /// Ranks that left on purpose, and that no step has needed since.
    pub closed: BTreeSet<Rank>,
    /// Those that a step has needed, but that other steps have calls of, with the groups of those steps.
    pub parting: Parting,
    /// Ranks that left on purpose, whether needed or not.
    pub finished: BTreeSet<Rank>,
    /// Members to drop if `max_missing` allows.
    pub late: Vec<Rank>,
    pub abort: Option<Abort>,
    pub redo: bool,
    pub stance: Stance,
    pub sweep: bool,
    pub borders: BTreeMap<Host, bool>,
}

impl Locals {
    pub fn end_incarnation(&mut self, rank: Rank) {
        self.incarnations.remove(&rank);
        self.holdings.remove(&rank);
        self.closing.remove(&rank);
        self.loading.remove(&rank);
        self.applied.remove(&rank);
        self.following.remove(&rank);
        self.stepping_out.remove(&rank);
        self.closed.remove(&rank);
        self.parting.remove(&rank);
        self.finished.remove(&rank);
        self.late.retain(|&late| late != rank);
    }

    /// A step needs a rank that has closed, and whose `unfinished` calls are in these groups. Returns whether that is news.
    pub fn need(&mut self, rank: Rank, unfinished: BTreeSet<GroupId>) -> bool {
        let (was_unneeded, before) = (self.closed.remove(&rank), self.parting.remove(&rank));
        if (was_unneeded || before.is_some()) && !unfinished.is_empty() {
            self.parting.insert(rank, unfinished);
        }
        was_unneeded || before.as_ref() != self.parting.get(&rank)
    }

    pub fn installed(&mut self, view: &View) {
        self.late.clear();
        self.stepping_out.clear();
        self.borders.clear();
        (self.abort, self.redo, self.sweep) = (None, false, false);
        let member =
            |rank: &Rank| view.members[*rank as usize] == self.incarnations.get(rank).copied();
        self.applied.retain(|rank| !member(rank));
    }

    /// Where the view differs from the ranks that are really here.
    pub fn requests(&self, voters: &Voters, me: Host) -> ChangeRequests {
        let mut requests =
            ChangeRequests { abort: self.abort.clone(), ..ChangeRequests::default() };
        let is_ending = self.is_ending(voters, me);
        for &rank in voters.ranks(me) {
            let (member, incarnation) =
                (voters.view.members[rank as usize], self.incarnations.get(&rank));
            if member.as_ref() == incarnation {
                requests.late.extend(self.late.iter().filter(|&&late| late == rank));
                requests.drops.extend(self.stepping_out.get(&rank));
                continue;
            }
            if let Some(groups) = self.parting.get(&rank).filter(|_| member.is_some()) {
                let is_news = voters.view.parting.get(&rank) != Some(groups);
                requests.parting.extend(is_news.then(|| (rank, groups.clone())));
            } else if member.is_some() && (is_ending || !self.closed.contains(&rank)) {
                requests.drops.insert(rank);
                requests.closed.extend(self.finished.get(&rank));
            }
            requests
                .admits
                .extend(incarnation.filter(|_| self.applied.contains(&rank)).map(|&l| (rank, l)));
        }
        let admitted = requests.admits.keys().copied();
        requests.following = admitted.filter(|rank| self.following.contains(rank)).collect();
        // Late ranks that can't be dropped are no reason for a view change.
        let missing = || {
            let mut missing = voters.missing_without(&Bits::default());
            missing.merge(&requests.late.iter().copied().collect());
            missing
        };
        if !requests.late.is_empty() && !voters.can_afford(&missing()) {
            requests.late.clear();
        }
        requests.borders.clone_from(&self.borders);
        requests.merge(&self.stance.requests(&voters.view, me));
        ChangeRequests { redo: self.redo || requests.redo, sweep: self.sweep, ..requests }
    }

    /// Whether this host has done its part in a transactional job, and ranks that are out may be waiting to hear so.
    /// In a stalled view no step would ever need a rank that has closed, so that is said at once.
    fn is_ending(&self, voters: &Voters, me: Host) -> bool {
        voters.view.replicas.as_ref().is_some_and(|replicas| {
            let is_working =
                |rank: &Rank| replicas.is_present(*rank) && self.incarnations.contains_key(rank);
            replicas.is_stalled()
                || !replicas.are_all_present() && !voters.ranks(me).iter().any(is_working)
        })
    }
}
