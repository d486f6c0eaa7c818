//! What the replicas that take part do: enter, contribute, publish a record and vote, commit, update and seal.

use super::world::{Name, Rank, Record, Stage, Violation, World, members};
use super::{Job, Mutant, Turn};

impl Job {
    /// A rank's next turn in its training loop.
    pub(super) fn iterate(&self, world: &World, rank: usize) -> Option<(Turn, World)> {
        let me = world.ranks[rank];
        let is_current = me.state?.name == world.head();
        Some(match me.stage {
            Stage::Between => {
                let may_enter = world.count < self.iterations
                    && self.is_present(world, rank)
                    && !self.is_stalled(world)
                    && (is_current || self.has(Mutant::BodyBeforeCatchingUp));
                let enter = |it: &mut Rank| (it.stage, it.fetched) = (Stage::Body, None);
                (Turn::Enter(rank), may_enter.then(|| world.with(rank, enter))?)
            }
            Stage::Body => {
                let stage = Stage::Called { is_sound: is_current && !me.has_late_work };
                let me = Rank { stage, has_followed: false, was_healed: false, ..me };
                (Turn::Call(rank), world.with(rank, |it| *it = me))
            }
            // The call names its attempt, and so fails as aborted.
            Stage::LateBody => {
                let has_late_work = self.has(Mutant::LateWorkIsKept);
                let me = Rank { stage: Stage::Between, has_late_work, ..me };
                (Turn::Call(rank), world.with(rank, |it| *it = me))
            }
            Stage::Called { is_sound } => (Turn::Vote(rank), self.vote(world, rank, is_sound)?),
            Stage::Voted { .. } => return None,
            Stage::Due(record) => {
                (Turn::Update(rank), world.with(rank, |it| self.update(it, record)))
            }
        })
    }

    /// The rank gets its shard's sum. It publishes that at once if the view lacks a replica, so that followers can fetch it
    /// before the commit.
    fn vote(&self, world: &World, rank: usize, is_sound: bool) -> Option<World> {
        let has_called =
            |it: usize| matches!(world.ranks[it].stage, Stage::Called { .. } | Stage::Voted { .. });
        self.peers(rank).all(|it| has_called(it) || !self.is_present(world, it)).then_some(())?;
        let to = Name { count: world.count + 1, epoch: world.epoch };
        let record = Record { from: world.head(), to, sum: world.present };
        Some(world.with(rank, |it| {
            it.stage = Stage::Voted { is_sound, record };
            it.open = (world.present != self.all_replicas()).then_some(record);
        }))
    }

    pub(super) fn commit(&self, world: &World) -> Option<(Turn, World)> {
        let voters = self.ranks_of(world.present);
        if self.is_stalled(world)
            || self.has(Mutant::FullBacklogHoldsCommits) && self.is_full(world)
        {
            return None;
        }
        let mut next = world.clone();
        for rank in members(voters) {
            let Stage::Voted { is_sound, record } = world.ranks[rank].stage else { return None };
            next.ranks[rank].stage = Stage::Due(record);
            next.history[usize::from(world.count)] = Some(record);
            if record.sum != world.present {
                next.violation = Some(Violation::SumIsNotOfItsMembers);
            } else if !is_sound {
                next.violation = Some(Violation::StaleContribution);
            }
        }
        if self.replicas - world.present.count_ones() as u8 > self.max_missing {
            next.violation = Some(Violation::Partial);
        }
        next.count += 1;
        next.holders =
            voters | if self.has(Mutant::FollowerStaysAHolder) { world.holders } else { 0 };
        // Every rank has voted, so nobody is behind.
        if world.present == self.all_replicas() {
            next.ranks.iter_mut().for_each(Job::free_records);
        }
        Some((Turn::Commit, next))
    }

    /// The rank applies its own commit, and seals the record. The oldest goes, whoever may need it, and with it a snapshot
    /// that nobody could follow from any more.
    fn update(&self, rank: &mut Rank, record: Record) {
        (rank.stage, rank.state) = (Stage::Between, rank.state.map(|it| it.after(record)));
        rank.backlog[usize::from(record.from.count)] = rank.open.take();
        let oldest = record.to.count.saturating_sub(self.backlog);
        rank.backlog[..oldest.into()].fill(None);
        rank.snapshot.take_if(|it| it.name.count < oldest);
    }

    pub(super) fn free_records(rank: &mut Rank) {
        (rank.backlog, rank.snapshot) = Default::default();
    }

    fn is_full(&self, world: &World) -> bool {
        let mut states = self.ranks().filter_map(|it| world.ranks[it].state);
        states.any(|it| it.name.count + self.backlog <= world.count)
    }
}
