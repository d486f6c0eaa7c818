//! Moving a slice to another owner in mid-step.
//!
//! Only a slice's owner moves it, and raises its version, so the highest version is right. Everyone then sends their
//! leaf to the new owner, again if need be. News of a move may come late, twice, or after the data that follows it.

use std::collections::BinaryHeap;

use super::duties::{TOO_SLOW_FOR_DUTIES, Way};
use super::{Context, Transfer};
use crate::Memory;
use crate::links::Parcel;
use crate::wire::{Message, Owner, TeamMessage};

/// A move makes every host send its leaf again, so it must spare this one more than a few frames.
const WORTH_MOVING: u32 = 4;
/// A host that is not slow only moves slices of which at least this share is still to come.
const BARELY_BEGUN: f32 = 0.75;
/// A host that is only somewhat slow wastes no more than this many leaves on a move. In a wide row, a slice that lacks
/// only the late hosts' leaves still lacks several, but far more have come.
const MOST_WASTED: u32 = 12;

/// How many of a row's leaves must be still to come, for a host of this speed to give their slice away.
fn worth_moving(row: u32, speed: f32) -> u32 {
    let barely_begun = (row as f32 * BARELY_BEGUN) as u32;
    match speed {
        ..TOO_SLOW_FOR_DUTIES => WORTH_MOVING.min(barely_begun),
        ..1.0 => WORTH_MOVING.max(row.saturating_sub(MOST_WASTED)).min(barely_begun),
        _ => barely_begun,
    }
}

impl<M: Memory> Transfer<M> {
    /// While this host is behind on its way in, gives away the slices that have the most still to come.
    pub(super) fn shed(&mut self, cx: &mut Context<M>) {
        self.duties.refresh(&self.team, cx.links);
        let worth = worth_moving(self.duties.mates.len() + 1, self.duties.speed);
        // Ranked once, and only if there is an heir: a large step has many thousands of slices to give away.
        let (mut moves, mut ranked) = (Vec::new(), None);
        while let Some(heir) = self.heir(cx, self.duties.mates, Way::In) {
            let gathers =
                self.gathers.iter().map(|(&slice, gather)| (gather.leaves_to_come(), slice));
            let ranked = ranked.get_or_insert_with(|| BinaryHeap::from_iter(gathers));
            let Some((_, slice)) = ranked.pop().filter(|&(to_come, _)| to_come >= worth) else {
                break;
            };
            let Some(version) = self.title(slice).version.checked_add(1) else { break };
            let owner = Owner { column: heir as u8, version };
            self.duties.charge(heir, Way::In, self.inputs(slice));
            self.moved(cx, slice, owner);
            moves.push((slice, owner));
        }
        if moves.is_empty() {
            return;
        }
        tracing::trace!(self.heading.step, slices = moves.len(), "shedding");
        let news = Message::Team(self.team.stamp, TeamMessage::Moved(self.heading, moves));
        for column in self.duties.mates.iter() {
            let mate = self.team.hosts[self.mate(column) as usize];
            cx.links.post_to(cx.now, mate, Parcel::control(news.clone()));
        }
    }

    /// Follows a move, unless a later one is known.
    pub fn moved(&mut self, cx: &mut Context<M>, slice: u32, to: Owner) {
        let (column, me) = (to.column.into(), self.column(self.team.me));
        if slice >= self.plan.summed
            || to.version <= self.title(slice).version
            || !self.duties.mates.with(me).contains(column)
        {
            return;
        }
        self.outbox.withdraw_leaf(self.owner(slice), slice);
        self.owners.insert(slice, to);
        let row_sums = self.stop_gathering(slice);
        if column == me {
            self.start_gathering(slice);
        }
        for (row, value) in row_sums {
            self.take_row_sum(cx, slice, row, value);
        }
        if slice < self.offered {
            self.send_leaf(cx, slice);
        }
    }

    /// Who gathers a slice in this row, as far as this host knows.
    pub(super) fn title(&self, slice: u32) -> Owner {
        self.owners.get(&slice).copied().unwrap_or_else(|| {
            let first = self.plan.owner(&self.team.grid, self.row, slice);
            Owner { column: self.column(first) as u8, version: 0 }
        })
    }

    /// The same, as a position in the group.
    pub(super) fn owner(&self, slice: u32) -> u32 {
        self.mate(self.title(slice).column.into())
    }
}
