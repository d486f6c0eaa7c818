//! Commit: a step is released only once every host that takes part has acknowledged that it holds the result.
//!
//! A host tells its row how far it is prepared. Once it has heard from its whole row, it tells a contact in each
//! other row how far the row is prepared. So commit takes two hops, and no host is special.
//!
//! Where a hop costs less than many messages, a host may tell only its quad, which passes the news on.

use std::collections::BTreeMap;

use super::quads;
use crate::grid::Grid;
pub use crate::wire::{Ack, Voice};
use crate::{SaveMark, Step};

/// One host's knowledge of how far a group is prepared, in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Commit {
    grid: Grid,
    me: u32,
    /// What each host of my row has acknowledged, me included.
    row_peers: BTreeMap<u32, Step>,
    /// What each row has acknowledged as a whole, mine included.
    rows: BTreeMap<u32, Step>,
    /// The hosts of other rows that hear about my row from me.
    listeners: Vec<u32>,
    /// How far some host of my quad counts on the quad to speak for it, and how far I have spoken for the quad.
    asked: Step,
    spoken: Step,
    wedged: bool,
    /// The least count that has been marked as the last.
    limit: Option<Step>,
    /// The last count that has a mark, with its greatest. Iterations commit one at a time, so no earlier one matters.
    save: (Step, SaveMark),
}

impl Commit {
    /// Starts from the view's `cut`. `grid` holds the hosts that take part, `me` among them.
    pub fn new(grid: Grid, me: u32, cut: Step) -> Commit {
        let my_row = grid.row_of(me);
        let row_peers = grid.rows()[my_row as usize].iter().map(|&at| (at, cut)).collect();
        let occupied = (0..).zip(grid.rows()).filter(|(_, row)| !row.is_empty());
        let rows = occupied.map(|(row, _)| (row, cut)).collect();
        let listeners = grid.callers(me).collect();
        let save = (0, SaveMark::None);
        Commit {
            grid,
            me,
            row_peers,
            rows,
            listeners,
            asked: cut,
            spoken: cut,
            wedged: false,
            limit: None,
            save,
        }
    }

    /// This host holds the results of the first `steps` steps. Returns the acknowledgements to send, and to whom.
    pub fn prepare(&mut self, steps: Step) -> Vec<(u32, Ack)> {
        self.acknowledge(steps, Voice::ToRow)
    }

    /// The same with fewer messages, and one hop more. Hosts need not agree on which of the two they use.
    pub fn prepare_by_quads(&mut self, steps: Step) -> Vec<(u32, Ack)> {
        self.acknowledge(steps, Voice::ToQuad)
    }

    fn acknowledge(&mut self, steps: Step, voice: Voice) -> Vec<(u32, Ack)> {
        // A wedged host's report may become the cut. Acknowledging more could release a step above it.
        if self.wedged || steps <= self.prepared() {
            return Vec::new();
        }
        let ack = Ack { voice, ..self.ack(steps) };
        let told = if voice == Voice::ToQuad { self.quad() } else { self.row() };
        let others = told.iter().filter(|&&at| at != self.me);
        let mut acks: Vec<_> = others.map(|&at| (at, ack)).collect();
        acks.extend(self.take_in(ack));
        acks
    }

    /// Marks the next step as the last of this epoch. Every host that releases it will know, since it has then
    /// heard this host's acknowledgement of it, or that of a row peer which has.
    pub fn finish(&mut self) {
        self.limit.get_or_insert(self.prepared() + 1);
    }

    /// Whether the last step of this epoch is committed.
    pub fn is_finished(&self) -> bool {
        self.limit.is_some_and(|limit| limit <= self.committed())
    }

    /// Marks the next step. As with [`Commit::finish`], every host that releases it will know.
    pub fn mark(&mut self, mark: SaveMark) {
        self.hear(self.prepared() + 1, mark);
    }

    /// The greatest mark that has been heard for the last of so many steps.
    pub fn mark_of(&self, steps: Step) -> SaveMark {
        if self.save.0 == steps { self.save.1 } else { SaveMark::None }
    }

    /// Takes in another host's acknowledgement. Returns the acknowledgements to send, and to whom.
    pub fn receive(&mut self, ack: Ack) -> Vec<(u32, Ack)> {
        if ack.from == self.me { Vec::new() } else { self.take_in(ack) }
    }

    /// Stops acknowledging for good, and returns how many steps this host has acknowledged.
    pub fn wedge(&mut self) -> Step {
        self.wedged = true;
        self.prepared()
    }

    /// How many steps this host has acknowledged.
    pub fn prepared(&self) -> Step {
        self.row_peers[&self.me]
    }

    /// How many steps may be released: those that everyone has acknowledged, this host included.
    pub fn committed(&self) -> Step {
        *self.rows.values().min().expect("my own row is there")
    }

    /// A host of this row that has yet to acknowledge a step, or else this host's contact in such a row.
    pub fn laggard(&self, step: Step) -> Option<u32> {
        let first =
            |acks: &BTreeMap<u32, Step>| acks.iter().find(|it| *it.1 <= step).map(|it| *it.0);
        first(&self.row_peers).or_else(|| self.grid.contact(self.me, first(&self.rows)?))
    }

    fn ack(&self, steps: Step) -> Ack {
        Ack {
            from: self.me,
            steps,
            last: self.limit == Some(steps),
            save: self.mark_of(steps),
            voice: Voice::ToRow,
        }
    }

    fn hear(&mut self, steps: Step, mark: SaveMark) {
        if mark != SaveMark::None {
            self.save = self.save.max((steps, mark));
        }
    }

    fn row(&self) -> &[u32] {
        &self.grid.rows()[self.grid.row_of(self.me) as usize]
    }

    fn quad(&self) -> &[u32] {
        quads::members(self.row(), self.me)
    }

    fn take_in(&mut self, ack: Ack) -> Vec<(u32, Ack)> {
        match ack.voice {
            Voice::ToRow => {}
            Voice::ToQuad => self.asked = self.asked.max(ack.steps),
            Voice::OfQuad => {
                let quad = self.row_peers.range_mut(quads::span(ack.from));
                quad.for_each(|(_, steps)| *steps = ack.steps.max(*steps));
            }
        }
        let mut acks = self.record(ack);
        if self.spoken < self.asked {
            let steps = self.quad().iter().map(|at| self.row_peers[at]).min().expect("I am in it");
            if std::mem::replace(&mut self.spoken, steps) < steps {
                let ack = Ack { voice: Voice::OfQuad, ..self.ack(steps) };
                acks.extend(quads::listeners(self.row(), self.me).map(|at| (at, ack)));
            }
        }
        acks
    }

    fn record(&mut self, ack: Ack) -> Vec<(u32, Ack)> {
        if ack.last {
            self.limit = Some(self.limit.map_or(ack.steps, |limit| limit.min(ack.steps)));
        }
        self.hear(ack.steps, ack.save);
        let row = self.grid.row_of(ack.from);
        if row != self.grid.row_of(self.me) {
            self.rows.entry(row).and_modify(|steps| *steps = ack.steps.max(*steps));
            return Vec::new();
        }
        self.row_peers.entry(ack.from).and_modify(|steps| *steps = ack.steps.max(*steps));
        let steps = *self.row_peers.values().min().expect("I am in my row");
        if self.rows.insert(row, steps) == Some(steps) {
            return Vec::new();
        }
        self.listeners.iter().map(|&at| (at, self.ack(steps))).collect()
    }
}
