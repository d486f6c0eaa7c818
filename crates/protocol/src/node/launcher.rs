//! The node's dealings with this host's launcher, and with an operator who knows more than it does.

use std::time::Duration;

use super::Node;
use crate::membership::Exit;
use crate::view::Replicas;
use crate::{Fate, Memory, Orders, Rank, Seat, Stall, Time};

/// Only a node with [`crate::Config::launch`] has a launcher.
impl<M: Memory> Node<M> {
    /// What the launcher should be doing. Read it after polling: it changes at no other time.
    pub fn orders(&self) -> Orders {
        let (now, job) = (self.now, snapshot!(self));
        let hung = self.stragglers.hung(now, &job);
        // A hung rank is killed alone, so a holder on this host will do. But that must be known to be at work, or it may
        // be killed at the same moment.
        let precious = hung.iter().filter(|it| it.is_last_copy).map(|it| it.rank);
        let others = job
            .last_copies(now)
            .0
            .into_iter()
            .filter(|&rank| hung.iter().all(|it| it.rank != rank));
        let last_copies = precious.chain(others).collect();
        Orders {
            hung,
            last_copies,
            leave: self.farewell.leave().clone(),
            ..self.membership.orders()
        }
    }

    /// Whenever this changes, the launcher must be sent the [`Node::orders`] before any other host is sent a packet.
    pub fn oath(&self) -> crate::Oath {
        self.membership.oath()
    }

    /// A rank's process has exited, whether it had connected or not. Until this call, the job gives up nothing that
    /// depends on whether the rank has finished.
    pub fn handle_rank_exited(&mut self, now: Time, rank: Rank, succeeded: bool) -> Fate {
        match succeeded {
            true => self.close(now, rank),
            false => self.lose(now, rank),
        }
        let exit = Exit { succeeded, ..self.ranks.take_exit(rank) };
        self.membership.handle_exit(now, rank, exit)
    }

    /// The launcher has ended its ranks and is leaving, or has died. Unless those ranks had finished, a spare takes
    /// their place at once. The node says [`super::Output::Exit`] once it has told the others.
    pub fn handle_launcher_left(&mut self, now: Time) {
        self.handle_ranks_signalled(now);
        self.membership.handle_launcher_left(now);
        self.follow_membership();
    }

    /// The launcher has given a rank up, and won't start it again.
    pub fn handle_rank_given_up(&mut self, rank: Rank) {
        self.given_up.insert(rank);
    }

    /// Whether no wait can keep the state. A rank of the job's only host needs a new launcher, which would end all others,
    /// and they have nowhere to save.
    pub(super) fn is_past_repair(&self) -> bool {
        !self.given_up.is_empty()
            && self.config.settings.checkpoints.is_none()
            && self.view().is_some_and(|view| {
                let cost = |it: &Replicas| it.widen(&self.given_up).len();
                view.agents.len() == 1
                    && view.replicas.as_ref().map_or(0, cost) > self.config.settings.max_missing
            })
    }

    /// The launcher of a spare has seen a whole checkpoint in the job's folder, or has looked in vain.
    pub fn set_sees_checkpoint(&mut self, sees: bool) {
        self.membership.set_sees_checkpoint(sees);
    }

    /// The number of the newest run that this agent knows of. A spare knows one, though it has no [`Node::view`].
    pub fn run_number(&self) -> Option<u64> {
        self.membership.run_number()
    }

    /// The first rank has another `timeout` than the launcher had guessed.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.config.timeout = timeout;
        self.membership.set_timeout(timeout);
    }
}

impl<M: Memory> Node<M> {
    /// The operator says that the host on this seat is dead, and all agents within reach are told.
    /// [`crate::view::View::seating`] has each place's seat. Fails with the reason if there is no such seat, or if its
    /// agent is heard.
    pub fn evict(&mut self, now: Time, seat: Seat) -> Result<(), String> {
        self.membership.evict(now, seat)
    }

    /// The spares that answer and have no place. Every agent that votes in a view knows them.
    pub fn spares(&self) -> Vec<Seat> {
        self.membership.spares()
    }

    /// What the job is waiting for, if it can't go on by itself.
    pub fn stall(&self) -> Option<Stall> {
        self.membership.stall(self.now)
    }
}
