//! Which ranks end together. With another library inside, the end of one rank ends its whole replica, so its copy of a
//! shard is only as good as all the others. Whatever ends a rank, or gives its place away, asks here what would be left.

use std::ops::Range;

use crate::{Bits, Rank};

/// How many ranks end together.
#[derive(Clone, Copy)]
pub(crate) struct Units(u32);

impl Units {
    pub fn new(replica_size: Option<u32>, is_tied: bool) -> Units {
        Units(replica_size.filter(|_| is_tied).unwrap_or(1))
    }

    pub fn are_replicas(self) -> bool {
        self.0 > 1
    }

    /// The ranks that end if this one does, itself included.
    pub fn of(self, rank: Rank) -> Range<Rank> {
        rank / self.0 * self.0..(rank / self.0 + 1) * self.0
    }

    /// Whether some replica is a unit, and has only these ranks, all of which pass the test.
    pub fn has_whole_replica(self, ranks: &Bits, test: impl Fn(Rank) -> bool) -> bool {
        let mut firsts = ranks.iter().filter(|it| it % self.0 == 0);
        self.are_replicas() && firsts.any(|it| self.of(it).all(|it| ranks.contains(it) && test(it)))
    }

    /// Whether the job needs a silent host back, though others may have its shards. That is so if each replica that could go
    /// on has a rank which isn't heard. To give those places away would end them all.
    pub fn await_silent(self, may_hold: &Bits, is_heard: impl Fn(Rank) -> bool) -> bool {
        self.has_whole_replica(may_hold, |_| true) && !self.has_whole_replica(may_hold, is_heard)
    }
}
