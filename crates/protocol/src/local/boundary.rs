//! The last iteration boundary that the user has passed, which is what a snapshot of their state stands for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Moment, Place, Step};

/// The boundary that a snapshot stands for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// Which one it is.
    pub moment: Moment,
    /// The next step there of each group that the saving rank is in.
    pub steps: Vec<(GroupId, Step)>,
}

/// One `iteration()` block, or a lone call to the world.
#[derive(Debug, Default)]
struct Block {
    began: Moment,
    steps: BTreeMap<GroupId, Range<Step>>,
}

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
    /// A life that begins at this moment.
    pub fn new(began: Moment) -> Self {
        Boundary { open: Block { began, ..Block::default() }, ..Boundary::default() }
    }

    /// The moment at which the open iteration began, or the next one will.
    pub fn moment(&self) -> Moment {
        self.open.began
    }

    /// Sets the step at which a group goes on.
    pub fn start(&mut self, group: GroupId, step: Step) {
        self.unseen.insert(group, step);
    }

    /// A call has been made.
    pub fn call(&mut self, group: GroupId, step: Step, place: Place) {
        if place != Place::Alone || group == GroupId::WORLD {
            self.open.steps.entry(group).or_insert(step..step).end = step + 1;
        }
        if place == Place::Alone && group == GroupId::WORLD {
            self.close_block();
        }
    }

    /// The user has left `iteration()`.
    pub fn close_block(&mut self) {
        let world = self.open.steps.get(&GroupId::WORLD);
        let began = world.map_or(self.open.began.next(), |used| Moment::at(used.end));
        let next = Block { began, ..Block::default() };
        self.closed.push_back(std::mem::replace(&mut self.open, next));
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

    /// The boundary as it stands.
    pub fn bookmark(&self) -> Bookmark {
        Bookmark { moment: self.closed.front().unwrap_or(&self.open).began, steps: self.steps() }
    }

    fn steps(&self) -> Vec<(GroupId, Step)> {
        let mut steps = self.unseen.clone();
        for (group, used) in self.closed.iter().chain([&self.open]).flat_map(|it| &it.steps) {
            steps.entry(*group).and_modify(|step| *step = used.start.min(*step));
        }
        steps.into_iter().collect()
    }

    fn forget_seen_blocks(&mut self) {
        let unseen = &self.unseen;
        let seen = |(group, used): (&GroupId, &Range<Step>)| unseen.get(group) >= Some(&used.end);
        while self.closed.front().is_some_and(|block| block.steps.iter().all(seen)) {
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
    fn the_moment_counts_blocks_and_world_calls_once_they_have_been_seen() {
        let mut boundary = started();
        boundary.call(A, 4, Place::Alone);
        boundary.close_block();
        boundary.call(GroupId::WORLD, 0, Place::Alone);
        assert_eq!(boundary.moment(), Moment::at(1));
        assert_eq!(boundary.bookmark().moment, Moment { world: 0, blocks: 1 });
        boundary.hand(GroupId::WORLD, 0);
        assert_eq!(boundary.bookmark().moment, Moment::at(1));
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
