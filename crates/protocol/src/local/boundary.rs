//! The last iteration boundary that the user has passed, which is what a snapshot of their state stands for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use crate::{GroupId, Place, Step};

/// The steps that one `iteration()` block used, by group.
type Block = BTreeMap<GroupId, Range<Step>>;

/// Tracks which results the user has seen. It has no I/O and no clock.
#[derive(Debug, Default)]
pub struct Boundary {
    /// Each group's oldest step whose result has not been handed back.
    unseen: BTreeMap<GroupId, Step>,
    /// Later steps that nobody will wait for, since their handles are gone.
    unwanted: BTreeSet<(GroupId, Step)>,
    open: Block,
    /// Blocks that the user has left, but whose results they have yet to wait for.
    closed: VecDeque<Block>,
}

impl Boundary {
    /// Sets the step at which a group goes on.
    pub fn start(&mut self, group: GroupId, step: Step) {
        self.unseen.insert(group, step);
    }

    /// A call has been made.
    pub fn call(&mut self, group: GroupId, step: Step, place: Place) {
        if place != Place::Alone {
            self.open.entry(group).or_insert(step..step).end = step + 1;
        }
    }

    /// The user has left `iteration()`.
    pub fn close_block(&mut self) {
        self.closed.push_back(std::mem::take(&mut self.open));
        self.forget_seen_blocks();
    }

    /// The user has been handed a step's outcome. Steps complete in order, so that covers the earlier ones.
    pub fn hand(&mut self, group: GroupId, step: Step) {
        let unseen = self.unseen.entry(group).or_default();
        while self.unwanted.remove(&(group, *unseen)) || *unseen <= step {
            *unseen += 1;
        }
        self.forget_seen_blocks();
    }

    /// A step is over, and its handle is gone. That says nothing about earlier steps.
    pub fn discard(&mut self, group: GroupId, step: Step) {
        match self.unseen.get(&group) {
            Some(&unseen) if unseen == step => self.hand(group, step),
            Some(&unseen) if unseen < step => drop(self.unwanted.insert((group, step))),
            _ => {}
        }
    }

    /// Each group's next step at the boundary.
    pub fn steps(&self) -> Vec<(GroupId, Step)> {
        let mut steps = self.unseen.clone();
        for (group, used) in self.closed.iter().chain([&self.open]).flatten() {
            steps.entry(*group).and_modify(|step| *step = used.start.min(*step));
        }
        steps.into_iter().collect()
    }

    fn forget_seen_blocks(&mut self) {
        let unseen = &self.unseen;
        let seen = |(group, used): (&GroupId, &Range<Step>)| unseen.get(group) >= Some(&used.end);
        while self.closed.front().is_some_and(|block| block.iter().all(seen)) {
            self.closed.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: GroupId = GroupId(1);
    const B: GroupId = GroupId(2);

    fn started() -> Boundary {
        let mut boundary = Boundary::default();
        boundary.start(A, 4);
        boundary.start(B, 9);
        boundary
    }

    #[test]
    fn a_lone_call_moves_the_boundary_when_its_result_is_handed_back() {
        let mut boundary = started();
        boundary.call(A, 4, Place::Alone);
        boundary.call(A, 5, Place::Alone);
        assert_eq!(boundary.steps(), [(A, 4), (B, 9)]);
        boundary.hand(A, 4);
        assert_eq!(boundary.steps(), [(A, 5), (B, 9)]);
    }

    #[test]
    fn a_dropped_handle_neither_holds_it_back_nor_pushes_it_on() {
        let mut boundary = started();
        boundary.discard(A, 5);
        assert_eq!(boundary.steps(), [(A, 4), (B, 9)]);
        boundary.hand(A, 4);
        assert_eq!(boundary.steps(), [(A, 6), (B, 9)]);
    }

    #[test]
    fn a_block_moves_it_in_all_groups_at_once() {
        let mut boundary = started();
        boundary.call(A, 4, Place::Within(0));
        boundary.call(B, 9, Place::Within(0));
        boundary.hand(A, 4);
        assert_eq!(boundary.steps(), [(A, 4), (B, 9)]);
        boundary.close_block();
        assert_eq!(boundary.steps(), [(A, 4), (B, 9)], "one result is still to come");
        boundary.hand(B, 9);
        assert_eq!(boundary.steps(), [(A, 5), (B, 10)]);
    }
}
