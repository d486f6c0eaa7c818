//! What a host that is about to leave asks of the views.

use super::{Bits, ChangeRequests, Membership};
use crate::view::{Farewells, View};
use crate::{Host, Rank};

/// Whether a host is about to leave, and whether the job should wait for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stance {
    /// It isn't.
    #[default]
    Staying,
    /// It is, but its ranks train on for now.
    Leaving,
    /// The job should pause at its next commit.
    Pausing,
    /// The job should pause at once, even if that aborts an attempt.
    Hurrying,
}

impl Stance {
    /// What a view says of a host.
    pub(crate) fn of(host: Host, farewells: &Farewells) -> Stance {
        match (farewells.pausing.contains(host), farewells.leaving.contains(host)) {
            (true, _) => Stance::Pausing,
            (false, true) => Stance::Leaving,
            (false, false) => Stance::Staying,
        }
    }

    /// What the host `me` adds to a view change, before it reports.
    pub(crate) fn farewells(self, me: Host) -> Farewells {
        let from = |least| Bits::from_iter((self >= least).then_some(me));
        Farewells { leaving: from(Stance::Leaving), pausing: from(Stance::Pausing) }
    }

    /// What the host `me` asks for, if the view differs from its stance.
    pub(super) fn requests(self, view: &View, me: Host) -> ChangeRequests {
        let Some(replicas) = &view.replicas else { return ChangeRequests::default() };
        if (Stance::of(me, replicas.farewells()) == Stance::Pausing) == (self >= Stance::Pausing) {
            return ChangeRequests::default();
        }
        let (farewells, redo) = (self.farewells(me), self != Stance::Pausing);
        ChangeRequests { farewells, redo, ..ChangeRequests::default() }
    }
}

impl Membership {
    /// Says whether this host is about to leave.
    pub fn set_stance(&mut self, stance: Stance) {
        if std::mem::replace(&mut self.local.ranks.stance, stance) != stance {
            self.run.iter_mut().for_each(|run| run.ranks_changed());
        }
    }

    /// A rank says that it has another library inside its replica.
    pub fn handle_tied(&mut self) {
        self.local.post.iter_mut().for_each(|post| post.is_tied = true);
    }

    /// How many free spares have the slots for this host's place.
    pub fn count_successors(&self) -> usize {
        let Some(post) = &self.local.post else { return 0 };
        let slots = |seat: u32| post.launch.slots.get(seat as usize);
        self.spares().into_iter().filter(|&it| slots(it) >= post.place().and_then(slots)).count()
    }

    /// Whether the job is known to have gone past the state that a local rank holds.
    pub fn has_passed(&self, rank: Rank) -> bool {
        self.local.ranks.holdings.get(&rank).is_some_and(|it| it.is_passed_by(self.local.known))
    }
}
