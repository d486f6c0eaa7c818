//! This host's own ranks, and what they want of the next view.

use std::collections::{BTreeMap, BTreeSet};

use super::{Bits, Electorate, Wishes};
use crate::view::View;
use crate::{Host, Incarnation, Rank};

#[derive(Default)]
pub(super) struct Locals {
    pub lives: BTreeMap<Rank, Incarnation>,
    /// Outsiders that have caught up.
    pub applied: BTreeSet<Rank>,
    /// Ranks that left on purpose, and that no step has needed since.
    pub closed: BTreeSet<Rank>,
    /// Members to drop if `max_missing` allows.
    pub late: Vec<Rank>,
    /// Outsiders that wait for an answer.
    pub blocked: Vec<Rank>,
    /// A group here waits to be listed in a view.
    pub listing: bool,
}

impl Locals {
    pub fn end_life(&mut self, rank: Rank) {
        self.lives.remove(&rank);
        self.applied.remove(&rank);
        self.closed.remove(&rank);
        self.late.retain(|&late| late != rank);
    }

    pub fn installed(&mut self, view: &View) {
        self.late.clear();
        self.listing = false;
        let member = |rank: &Rank| view.members[*rank as usize] == self.lives.get(rank).copied();
        self.applied.retain(|rank| !member(rank));
    }

    /// Where the view differs from the ranks that are really here.
    pub fn wishes(&self, electorate: &Electorate, me: Host) -> Wishes {
        let mut wishes = Wishes { listing: self.listing, ..Wishes::default() };
        for &rank in electorate.ranks(me) {
            let (member, life) = (electorate.view.members[rank as usize], self.lives.get(&rank));
            if member.as_ref() == life {
                wishes.late.extend(self.late.iter().filter(|&&late| late == rank));
                continue;
            }
            if member.is_some() && !self.closed.contains(&rank) {
                wishes.drops.insert(rank);
            }
            if life.is_some() && (member.is_some() || self.blocked.contains(&rank)) {
                wishes.returning.insert(rank);
            }
            wishes.admits.extend(life.filter(|_| self.applied.contains(&rank)).map(|&l| (rank, l)));
        }
        // Late ranks that can't be dropped are no reason for a view change.
        let missing = || electorate.missing_without(&Bits::default()).len() as usize;
        if !wishes.late.is_empty()
            && missing() + wishes.late.len() > electorate.max_missing as usize
        {
            wishes.late.clear();
        }
        wishes
    }
}
