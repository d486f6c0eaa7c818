//! What a rank does that is behind. It pulls records and snapshots by name, and their keepers remember nothing about it.

use super::world::{Rank, Record, Stage, State, Violation, World};
use super::{Job, Mutant, Successors, Turn};

impl Job {
    pub(super) fn follow(&self, world: &World, rank: usize, out: &mut Successors) {
        let me = world.ranks[rank];
        let is_current = me.will_have() == Some(world.head());
        let is_between = me.stage == Stage::Between;
        if is_current && is_between && !me.asks && world.dropped >> rank & 1 == 1 {
            out.push((Turn::Ask(rank), world.with(rank, |it| it.asks = true)));
        }
        let has_heir = self.peers(rank).any(|it| self.must_heal(world, it));
        if world.holders >> rank & 1 == 1 && is_between && has_heir && me.snapshot != me.state {
            out.push((Turn::TakeSnapshot(rank), world.with(rank, |it| it.snapshot = it.state)));
        }
        if is_current && self.is_present(world, rank) || matches!(me.stage, Stage::Due(_)) {
            return;
        }
        let must_heal = self.must_heal(world, rank);
        for keeper in self.peers(rank).filter(|&it| it != rank).map(|it| &world.ranks[it]) {
            if must_heal && is_between && !self.is_present(world, rank) {
                out.extend(self.fetch_piece(world, rank, keeper));
            }
            // Its agent fetches, even while the rank is stopped or in a late body.
            let mut offered = keeper.sealed().chain(keeper.open);
            let next = offered.find(|&it| self.comes_next(me.state, it));
            if next.is_some() && next != me.fetched {
                out.push((Turn::Fetch(rank), world.with(rank, |it| it.fetched = next)));
            }
            out.extend(self.apply(world, rank, keeper).filter(|_| is_between));
        }
    }

    /// Whether no keeper has the record that this rank needs next, nor will have.
    pub(super) fn must_heal(&self, world: &World, rank: usize) -> bool {
        let me = world.ranks[rank];
        let keepers = self.peers(rank).map(|it| world.ranks[it]);
        let mut records = keepers.flat_map(|it| it.sealed().chain(it.open));
        let is_due = matches!(me.stage, Stage::Due(_));
        me.will_have() != Some(world.head())
            && !is_due
            && !records.any(|it| self.comes_next(me.state, it))
    }

    fn comes_next(&self, state: Option<State>, record: Record) -> bool {
        state.is_some_and(|State { name, .. }| match self.mutant {
            Some(Mutant::FollowsByCount) => record.from.count == name.count,
            Some(Mutant::SkipsAGap) => record.from == name || record.from.count > name.count,
            _ => record.from == name,
        })
    }

    /// A seal shows that its record has committed.
    fn apply(&self, world: &World, rank: usize, keeper: &Rank) -> Option<(Turn, World)> {
        let (state, fetched) = world.ranks[rank].state.zip(world.ranks[rank].fetched)?;
        let fits = |seal: &Record| match self.has(Mutant::SealFitsByCount) {
            true => seal.to.count == fetched.to.count,
            false => seal.to == fetched.to,
        };
        let unsealed = Some(fetched).filter(|_| self.has(Mutant::AppliesWithoutASeal));
        let seal = keeper.sealed().find(fits).or(unsealed)?;
        let mut next = world.with(rank, |it| {
            it.state = Some(state.after(Record { sum: fetched.sum, ..seal }));
            (it.fetched, it.has_followed) = (None, true);
        });
        if !world.is_in_history(seal.to) {
            next.violation = Some(Violation::Partial);
        } else if seal.from != state.name {
            next.violation = Some(Violation::OutOfOrder);
        }
        Some((Turn::Apply(rank), next))
    }

    /// A snapshot comes in two halves, each with the bits of every iteration in it. The rank keeps its old state until it has both.
    fn fetch_piece(&self, world: &World, rank: usize, keeper: &Rank) -> Option<(Turn, World)> {
        let me = world.ranks[rank];
        let is_newer = |it: &State| {
            me.piece.is_none_or(|piece| piece.name.count <= it.name.count)
                && me.state.is_none_or(|own| {
                    !world.is_in_history(own.name) || own.name.count < it.name.count
                })
        };
        let snapshot = keeper.snapshot.filter(is_newer)?;
        let fits = |it: &State| it.name == snapshot.name || self.has(Mutant::PiecesOfAnySnapshot);
        let me = match me.piece.filter(fits) {
            None => Rank { piece: Some(snapshot), ..me },
            Some(first) => {
                let sums = std::array::from_fn(|at| first.sums[at] & snapshot.sums[at]);
                let state = Some(State { sums, ..snapshot });
                Rank {
                    state,
                    piece: None,
                    fetched: None,
                    has_followed: false,
                    was_healed: true,
                    ..me
                }
            }
        };
        Some((Turn::FetchPiece(rank), world.with(rank, |it| *it = me)))
    }
}
