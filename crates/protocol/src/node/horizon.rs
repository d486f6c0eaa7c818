//! Giving an iteration up, when a rank that it needs can't go through it.
//!
//! A newcomer starts where all its groups can go on. There may be no such place: one group waits for it in an earlier
//! iteration, whose results another no longer has, or never made. Going forward always works, since some rank has got
//! there. So a rank that finds itself going round in circles moves the job's *horizon* up to the later iteration, and
//! every rank that is still before it has to rejoin. The horizon only ever moves on, which is why this ends.

use std::time::Duration;

use super::Node;
use crate::local::Notice;
use crate::seat::Phase;
use crate::wire::PastMessage;
use crate::{Fault, GroupId, Memory, Moment, Rank, Time};

/// A host tells all others of the same horizon at most this often.
const REPEAT: Duration = Duration::from_secs(1);
/// A rank that has been turned away this often is evidently not on its way to the earliest iteration.
const FUTILE_REFUSALS: u32 = 8;

/// No rank may be in an iteration before this moment.
#[derive(Default)]
pub(super) struct Horizon {
    pub moment: Moment,
    quiet_until: Time,
}

/// The moments at which a rank's lives have failed, since it last got anywhere.
#[derive(Clone, Copy, Default)]
pub(crate) struct Setbacks {
    latest: Option<Moment>,
    /// It went back from there to this one, in vain.
    retreat: Option<Moment>,
    /// How often a group was held up before the moment.
    refusals: u32,
}

impl Setbacks {
    /// Adds one. Says whether the rank has now failed further on, further back, and further on again.
    pub fn note(&mut self, at: Moment) -> bool {
        let has_circled = self.retreat.is_some_and(|retreat| retreat < at);
        if Some(at) < self.latest {
            self.retreat = Some(at);
        }
        self.latest = self.latest.max(Some(at));
        has_circled
    }

    /// The same for a group that is held up before `at`. That sends the rank further back, so it is no retreat in vain,
    /// unless the donors never lead there.
    fn note_refusal(&mut self, at: Moment) -> bool {
        let retreat = self.retreat;
        let has_circled = self.note(at);
        self.refusals = self.refusals.saturating_add(1);
        if self.refusals < FUTILE_REFUSALS {
            self.retreat = retreat;
        }
        has_circled
    }

    /// What is left of them after a life that has come this far.
    pub fn after(self, reached: Option<Moment>) -> Setbacks {
        if reached > self.latest { Setbacks::default() } else { self }
    }
}

impl<M: Memory> Node<M> {
    /// A rank can't start at `moment`. If it has tried an earlier one too, the job gives up all before `moment`.
    /// Says whether it does.
    pub(super) fn insist(&mut self, now: Time, rank: Rank, moment: Moment) -> bool {
        let is_stalled = self.is_stalled();
        let Some(seat) = self.seats.get_mut(&rank) else { return false };
        // While the job runs on, nobody waits for this rank, and it only needs a newer state.
        if !(seat.setbacks.note_refusal(moment) && is_stalled) {
            return false;
        }
        seat.setbacks = Setbacks::default();
        tracing::warn!(
            "rank {rank} can't go through the iteration that others wait for it in, so they have to rejoin"
        );
        self.move_horizon(moment);
        self.spread_horizon(now);
        true
    }

    /// Makes the ranks here rejoin that are before `moment`.
    pub(super) fn move_horizon(&mut self, moment: Moment) {
        if moment > self.horizon.moment {
            self.horizon = Horizon { moment, ..Horizon::default() };
            self.enforce_horizon();
        }
    }

    /// A life is to begin at `moment`. If that is before the horizon, its state came from a host that has yet to hear of it.
    pub(super) fn check_beginning(&mut self, now: Time, moment: Moment) {
        // Members elsewhere may have been handed the results that this host knows to be gone, and wait for the newcomer.
        if let Some(world) = self.ledgers.get(&GroupId::WORLD)
            && (world.stalled && moment.world < world.floor && world.floor == world.completed)
        {
            self.move_horizon(Moment::at(world.floor));
        }
        if moment < self.horizon.moment {
            self.enforce_horizon();
            self.spread_horizon(now);
        }
    }

    /// Whether too many ranks are missing for the world to go on.
    pub(super) fn is_stalled(&self) -> bool {
        self.ledgers.get(&GroupId::WORLD).is_some_and(|world| world.stalled)
    }

    fn enforce_horizon(&mut self) {
        let mut left_behind = Vec::new();
        for (&rank, seat) in self.seats.iter_mut().filter(|(_, seat)| seat.phase == Phase::Running)
        {
            if let Some(moment) = seat.unfinished().filter(|&it| it < self.horizon.moment) {
                tracing::debug!(rank, "is before the horizon");
                seat.phase = Phase::Behind;
                left_behind.push((rank, Fault::Overtaken { step: moment.world }));
            }
        }
        left_behind.into_iter().for_each(|(rank, fault)| self.notify(rank, Notice::Astray(fault)));
    }

    fn spread_horizon(&mut self, now: Time) {
        let Some(view) = self.view.clone().filter(|_| now >= self.horizon.quiet_until) else {
            return;
        };
        self.horizon.quiet_until = now + REPEAT;
        let me = self.config.me.id;
        for agent in view.agents.iter().flatten().filter(|agent| agent.id != me) {
            self.tell_past(now, agent, PastMessage::Horizon(self.horizon.moment), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn circles(moments: &[u64]) -> Vec<bool> {
        let mut setbacks = Setbacks::default();
        moments.iter().map(|&it| setbacks.note(Moment::at(it))).collect()
    }

    #[test]
    fn only_a_rank_that_went_back_in_vain_has_gone_round_in_a_circle() {
        assert_eq!(circles(&[5, 4, 4, 5]), [false, false, false, true]);
        assert_eq!(circles(&[1, 5, 5, 6]), [false; 4], "its state was merely old");
        assert_eq!(circles(&[5, 4, 3]), [false; 3], "it is still on its way back");
    }

    #[test]
    fn being_turned_away_by_two_groups_in_turn_is_a_circle_only_if_it_goes_on() {
        let mut setbacks = Setbacks::default();
        let first = [5, 4].iter().cycle().position(|&it| setbacks.note_refusal(Moment::at(it)));
        assert_eq!(first, Some(FUTILE_REFUSALS as usize));
    }

    #[test]
    fn getting_past_them_wipes_the_slate() {
        let mut setbacks = Setbacks::default();
        for step in [5, 4] {
            setbacks.note(Moment::at(step));
        }
        assert!(setbacks.after(Some(Moment::at(5))).note(Moment::at(9)));
        assert!(!setbacks.after(Some(Moment::at(6))).note(Moment::at(9)));
    }
}
