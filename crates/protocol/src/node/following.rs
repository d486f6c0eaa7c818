//! Takes each local rank that has been left behind from the feed back into the view.

use super::Node;
use crate::feed::Standing;
use crate::ranks::LocalRank;
use crate::view::View;
use crate::{Bits, Memory, Rank, Time};

/// How a rank that is no member gets back in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// It asks at once, and a donor sends it the state inside an iteration.
    Heal,
    /// It follows, and doesn't ask yet.
    Wait,
    /// It asks, and replays what it lacks when it is admitted.
    Return,
}

impl<M: Memory> Node<M> {
    /// Has the feed fetch for every rank that a new view has left behind, though it may be stopped or in a late body.
    pub(super) fn follow_all(&mut self, now: Time, view: &View) {
        for rank in Vec::from_iter(self.ranks.numbered().map(|it| it.0)) {
            self.follow(now, rank, view);
        }
    }

    /// Takes a rank as far as it can go now.
    pub(super) fn follow(&mut self, now: Time, rank: Rank, view: &View) -> Way {
        self.ranks.set_follows(rank, view, self.feed.follows(rank));
        let Some(local) = self.ranks.get(rank) else { return Way::Heal };
        let (follows, state) = (local.follows, local.gate.holding().state);
        // By consenting to a new run, the agent has vouched for the states that its ranks have now.
        if self.has_left_view {
            self.feed.stop(rank);
            return if follows { Way::Wait } else { Way::Heal };
        }
        let (way, can_catch_up) = if follows && local.may_be_behind(rank, view) {
            self.catch_up(now, rank, view)
        } else {
            self.feed.stop(rank);
            (if follows && state == Some(view.state) { Way::Return } else { Way::Heal }, false)
        };
        // Its donors would wait for it inside an iteration, where they can't take a snapshot.
        let is_stuck = |it: &LocalRank<_>| it.lacks_first_state(rank, view);
        if !can_catch_up
            && self.ranks.get(rank).is_some_and(is_stuck)
            && self.ranks.step_out(rank, view.epoch)
        {
            tracing::debug!(rank, "a rank that has returned can't catch up, and steps out");
            self.membership.step_out(rank);
        }
        way
    }

    /// Also gives whether records lead on from the rank's state, as far as is known.
    fn catch_up(&mut self, now: Time, rank: Rank, view: &View) -> (Way, bool) {
        self.feed.pull(now, rank, self.ranks.get(rank).and_then(|it| it.gate.holding().state));
        if self.ranks.can_replay(rank)
            && let Some((label, bytes)) = self.feed.take(rank)
        {
            let Some(to) = self.ranks.replay(now, rank, label, bytes) else {
                self.feed.stop(rank);
                return (Way::Heal, false);
            };
            self.feed.pull(now, rank, Some(to));
        }
        let is_needed = self.needs_followers(now, view);
        let was_too_slow = self.stragglers.was_too_slow(now);
        let is_ready = match self.feed.standing(rank) {
            Standing::Idle | Standing::Behind => {
                let patience = self.config.settings.patience;
                let is_in_vain = |it: &LocalRank<_>| it.following.chases_in_vain(now, patience);
                !was_too_slow && self.ranks.get(rank).is_some_and(is_in_vain)
            }
            Standing::Current { keeps_up } => {
                self.ranks.handle_caught_up(rank);
                self.ranks.can_replay(rank) && (keeps_up || !was_too_slow)
            }
            gap @ (Standing::NeedsSnapshot | Standing::Unserved) => {
                let waits = self.ranks.handle_gap(rank, matches!(gap, Standing::NeedsSnapshot));
                return (if waits && !is_needed { Way::Wait } else { Way::Heal }, false);
            }
        };
        let has_stepped_out = self.ranks.get(rank).is_some_and(|it| it.following.has_stepped_out);
        let way = match (is_ready, is_needed) {
            (false, false) => Way::Wait,
            (false, true) if has_stepped_out => Way::Heal,
            _ => Way::Return,
        };
        (way, true)
    }

    /// Whether the job can't go on until some rank returns: it is stalled, or will be once it has left its silent hosts out.
    fn needs_followers(&self, now: Time, view: &View) -> bool {
        let silent = self.membership.silent(now).0;
        let hosts = silent.iter().filter_map(|&host| view.layout.hosts().get(host as usize));
        let ranks = Bits::from_iter(hosts.flatten().copied());
        view.replicas.iter().any(|it| it.is_stalled() || !it.can_spare(&ranks, true))
    }

    /// A follower that has asked to return waits for a commit, which a hung rank here may be holding up. Once the follower is
    /// in, the job can do without that rank.
    pub(super) fn hasten_returns(&mut self, now: Time) {
        if self.stragglers.is_stuck(now, &snapshot!(self))
            && self.membership.awaits_admission()
            && let Some(epoch) = self.view().map(|view| view.epoch)
        {
            tracing::debug!("a return can't wait for the commit");
            self.membership.redo(epoch);
        }
    }

    /// The local members that the next view has to learn would follow. One that is being healed is not among them.
    pub(super) fn new_followers(&self) -> Bits {
        let Some(view) = self.view() else { return Bits::default() };
        let moved = self.collectives.has_committed_iteration();
        let is_listed = |rank| view.replicas.iter().any(|it| it.is_following(rank));
        let followers = self.ranks.numbered().filter(|it| it.1.would_follow(it.0, view, moved));
        followers.map(|it| it.0).filter(|&rank| !is_listed(rank)).collect()
    }
}
