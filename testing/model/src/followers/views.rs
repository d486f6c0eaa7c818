//! View changes. A follower is nothing but an absent replica to them, and one that returns is empty until it has voted.

use super::world::{Rank, Set, Stage, World, members};
use super::{Job, Mutant, Successors, Turn};

impl Job {
    pub(super) fn repairs(&self, world: &World, out: &mut Successors) {
        for rank in self.ranks() {
            if world.ranks[rank].asks {
                out.push((Turn::Admit(rank), self.admit(world, rank)));
            }
            // Donors take snapshots only between iterations, so they must not wait for this rank in one.
            let is_stuck = self.is_present(world, rank) && self.must_heal(world, rank);
            if is_stuck && !self.has(Mutant::ReturnerNeverStepsOut) {
                out.push((Turn::StepOut(rank), self.drop(world, rank)));
            }
        }
    }

    pub(super) fn faults(&self, world: &World, out: &mut Successors) {
        let world = &World { faults: world.faults + 1, ..world.clone() };
        for rank in members(self.ranks_of(world.present)) {
            let next = self.drop(world, rank);
            out.extend((!self.is_stalled(&next)).then_some((Turn::LeaveOut(rank), next)));
        }
        // A kill or a drain counts on the view's holders. To lose the last of them is for the model of runs.
        for rank in self.ranks().filter(|it| self.covers(world.holders & !(1 << it))) {
            let next = World { had_loss: true, ..world.with(rank, |it| *it = Rank::default()) };
            out.push((Turn::Kill(rank), self.drop(&next, rank)));
        }
        out.extend(self.go_back(world));
    }

    /// The rest of its replica stay members, and follow too.
    fn drop(&self, world: &World, rank: usize) -> World {
        let (dropped, holders) = (world.dropped | 1 << rank, world.holders & !(1 << rank));
        self.change(&World { dropped, holders, ..world.clone() })
    }

    /// It may come at any moment, though it is asked for at the next commit. The rest of the replica may still be behind.
    fn admit(&self, world: &World, rank: usize) -> World {
        let mut next = world.with(rank, |it| it.asks = false);
        next.dropped &= !(1 << rank);
        next.holders |= u8::from(self.has(Mutant::ReturnerIsAHolder)) << rank;
        let mut next = self.change(&next);
        if self.has(Mutant::FreesRecordsAtTheReturn) && next.present == self.all_replicas() {
            next.ranks.iter_mut().for_each(Job::free_records);
        }
        next
    }

    /// The attempt goes on if the view only shrinks, and no rank that stays has had a sum.
    fn change(&self, world: &World) -> World {
        let replicas = (0..self.replicas).map(|replica| 1 << replica);
        let present: Set = replicas.filter(|&it| self.ranks_of(it) & world.dropped == 0).sum();
        let mut next = World { present, epoch: world.epoch + 1, ..world.clone() };
        let staying = self.ranks_of(present);
        let has_sum = |it: usize| matches!(world.ranks[it].stage, Stage::Voted { .. });
        let goes_on = present & !world.present == 0
            && present != world.present
            && !self.is_stalled(&next)
            && (!members(staying).any(has_sum) || self.has(Mutant::CarriesOverAfterASum));
        let ended = self.ranks().filter(|it| !goes_on || staying >> it & 1 == 0);
        ended.for_each(|it| next.ranks[it].end_attempt());
        next
    }

    /// A new run begins from the state before the last. Followers keep their states, which may be of the history that is given up.
    fn go_back(&self, world: &World) -> Option<(Turn, World)> {
        let count = world.count.checked_sub(1).filter(|_| !self.is_stalled(world))?;
        let holders = self.ranks_of(world.present);
        let mut next =
            World { count, holders, epoch: world.epoch + 1, had_loss: true, ..world.clone() };
        next.history[usize::from(count)] = None;
        for rank in self.ranks() {
            let (old, is_holder) = (world.ranks[rank], holders >> rank & 1 == 1);
            let state = if is_holder { Some(world.state_after(count)) } else { old.state };
            next.ranks[rank] = Rank { state, ..Rank::default() };
        }
        Some((Turn::GoBack, next))
    }
}
