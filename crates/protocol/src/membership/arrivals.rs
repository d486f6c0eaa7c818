//! How this host's ranks come and go.

use super::run::Run;
use super::{Action, Membership, linger};
use crate::{Fault, Head, Holding, Incarnation, Rank, Time};

impl Membership {
    /// A local rank has begun an incarnation, which ends any earlier one. Before the first view, that is all it takes
    /// to be in it. Afterwards the rank is no member until it applies.
    pub fn handle_rank_joined(&mut self, now: Time, rank: Rank, incarnation: Incarnation) {
        let world_size = self.local.settings.world_size;
        if rank >= world_size {
            let text = format!("rank {rank} is not below the world size of {world_size}");
            return self.out.push(Action::Refuse(rank, Fault::Config(text)));
        }
        self.local.ranks.end_incarnation(rank);
        self.local.ranks.incarnations.insert(rank, incarnation);
        if let Some(post) = &mut self.local.post {
            post.settle(rank);
            post.finished.remove(&rank);
        }
        self.leaving &= self.has_quit;
        self.ranks_changed(now);
    }

    /// What a local rank holds has changed. It must be told before any message or poll that follows.
    pub fn set_holding(&mut self, rank: Rank, holding: Holding) {
        if !self.local.ranks.incarnations.contains_key(&rank) {
            return;
        }
        // A rank of a discarded past may call again before its launcher has killed it.
        let has_discarded = self.local.post.as_ref().is_some_and(|post| post.discards > 0);
        if has_discarded && holding.known.generation > self.pledges.floor() {
            return;
        }
        self.local.known = self.local.known.newer(holding.known);
        if let Some((post, state)) = self.local.post.as_mut().zip(holding.vote.or(holding.state)) {
            post.reached.insert(rank, state.count);
            post.failed_after_closing.remove(&rank);
        }
        if !self.local.ranks.closing.contains(&rank) {
            self.local.ranks.holdings.insert(rank, holding);
        }
    }

    /// A local rank may have been sent the whole state. If its donor dies, a formation must wait for its word.
    pub fn set_loading(&mut self, rank: Rank, is_loading: bool) {
        let ranks = &mut self.local.ranks;
        match is_loading && ranks.incarnations.contains_key(&rank) {
            true => ranks.loading.insert(rank),
            false => ranks.loading.remove(&rank),
        };
    }

    /// This agent has released the commit of an iteration.
    pub fn handle_commit(&mut self, head: Head) {
        self.local.handle_commit(head);
    }

    /// A local rank's calls have ended, so it can give its state to nobody. It may yet turn out to have crashed.
    pub fn handle_rank_closing(&mut self, rank: Rank) {
        self.local.ranks.holdings.remove(&rank);
        self.local.ranks.closing.insert(rank);
        self.run.iter_mut().for_each(|run| run.ranks_changed());
    }

    /// Whether a rank, here or elsewhere, is known to have closed.
    pub fn has_closed(&self, rank: Rank) -> bool {
        self.local.ranks.closing.contains(&rank)
            || self.run.as_ref().is_some_and(|run| run.has_closed(rank))
    }

    /// Whether a process that has asked `since` then to be this rank may join. If the job is ending, the process
    /// belongs to the next one, and must wait for this agent to go.
    pub fn welcomes(&self, now: Time, rank: Rank, since: Time) -> bool {
        let just_closed =
            self.local.ranks.closed.contains(&rank) && now < since + linger::BETWEEN_JOBS;
        match (&self.failure, &self.run, &self.local.post) {
            _ if self.has_quit => false,
            (Some((_, until)), ..) => since < *until,
            (_, None, _) => true,
            (_, _, Some(post)) => !post.finished.contains(&rank),
            (_, _, None) => self.local.linger.welcomes(now) && !just_closed,
        }
    }

    /// A process is kept waiting, since [`Membership::welcomes`] said no. Called again and again while it waits.
    pub fn handle_kept_waiting(&mut self, now: Time) {
        // A transactional job can form again without this agent, but a plain one ends with its quorum.
        let is_needed = |run: &Run| !self.local.is_transactional() && run.needs_its_vote(now);
        let is_needed = self.run.as_deref().is_some_and(is_needed);
        self.local.linger.handle_kept_waiting(now, is_needed);
    }

    /// Takes back [`Action::Exit`] if there has been news of a rank since, and says whether it did.
    pub fn stays(&mut self, now: Time) -> bool {
        !self.has_quit && self.local.linger.is_wanted(now) && std::mem::take(&mut self.leaving)
    }

    /// A local rank's process has gone. One that left on purpose is dropped only once a step needs it.
    pub fn handle_rank_left(&mut self, now: Time, rank: Rank, on_purpose: bool) {
        let Some(&incarnation) = self.local.ranks.incarnations.get(&rank) else { return };
        self.local.ranks.end_incarnation(rank);
        let is_member = |run: &Run| run.view().members[rank as usize] == Some(incarnation);
        if on_purpose && self.run.as_deref().is_some_and(is_member) {
            self.local.ranks.closed.insert(rank);
            self.local.ranks.finished.insert(rank);
        }
        if self.run.is_some()
            && (on_purpose || self.local.loses_for_good() && self.local.post.is_none())
        {
            self.handle_rank_departed(now, rank);
        } else if let Some(post) = self.local.post.as_mut().filter(|_| !on_purpose) {
            post.unsettled.insert(rank, Time::MAX);
        }
        self.ranks_changed(now);
    }

    /// A local rank that has gone will not be replaced.
    pub fn handle_rank_departed(&mut self, now: Time, rank: Rank) {
        if self.local.ranks.incarnations.contains_key(&rank) {
            return;
        }
        self.local.post.iter_mut().for_each(|post| _ = post.finished.insert(rank));
        if let Some(run) = &mut self.run {
            run.departures.set([rank], true);
            if self.local.ranks.incarnations.is_empty() {
                run.departures.hurry();
            }
        }
        self.review_at = now;
        self.ranks_changed(now);
    }
}
