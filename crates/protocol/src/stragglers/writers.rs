//! Ranks that save a checkpoint of the program's own. They wait for each other in its folder, where no step shows who is late.

use super::Snapshot;
use crate::ranks::WAITING_LEASE;
use crate::{Bits, Group, GroupId, Memory, Rank, Ranks, Time};

impl<M: Memory> Snapshot<'_, M> {
    /// The local members that have stopped in the middle of a save.
    pub(super) fn mute_writers(&self, now: Time) -> impl Iterator<Item = Rank> {
        let limit = self.config.settings.patience.max(WAITING_LEASE);
        let writers =
            self.ranks.numbered().filter(|(_, it)| it.is_member && it.writing_since.is_some());
        writers.filter(move |(_, it)| now.saturating_sub(it.heard) >= limit).map(|it| it.0)
    }

    /// The ranks that this one must not wait for: they have left, or may never come to its place in the program.
    pub fn away_from(&self, rank: Rank) -> Option<Ranks> {
        let (view, local) = self.collectives.view().zip(self.ranks.get(rank))?;
        let commits = self.collectives.logs().get(&GroupId::COMMITS)?.completed;
        let out = match local.gate.iteration() {
            Some(_) => view.replicas.as_ref()?.missing(),
            None => view.away(&Group::world(self.config.settings.world_size), commits),
        };
        Some(
            out.0
                .into_iter()
                .chain(self.membership.departed().into_iter().flat_map(Bits::iter))
                .collect(),
        )
    }
}
