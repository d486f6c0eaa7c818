//! A learner, as in Raft: an agent that knows the view but has no vote. It was restarted, or evicted while it was
//! paused or cut off.
//!
//! It claims its host's position from a sponsor, which is any voter, and from the agent that holds the position. That
//! agent refuses if it is alive and has ranks, so a stray process never disturbs the job. A spare is a learner too. It
//! asks its sponsor which places are vacant, and claims one of those.

use std::time::Duration;

use super::local::Local;
use super::message::{Actions, Body};
use crate::view::View;
use crate::{AgentId, Host, Time};

/// How often a claim is repeated.
const CLAIM_GAP: Duration = Duration::from_millis(150);

/// After this many sponsors in a row that don't answer, the learner's view may be of no more use.
const SILENT_SPONSORS: u32 = 4;

pub(super) struct Learner {
    /// Where the search for a sponsor stands, counted from the learner's own position.
    turn: u32,
    sponsor: Option<AgentId>,
    /// Even a sponsor that answers may be on the wrong side of a partition, so it isn't kept for ever.
    sponsor_until: Time,
    term: Duration,
    answered_at: Time,
    claim_at: Time,
    /// How many sponsors it has turned to since one last answered.
    unanswered: u32,
    /// The vacant place that a spare has chosen.
    pub wish: Option<Host>,
}

impl Learner {
    pub fn new(now: Time, patience: Duration) -> Learner {
        Learner {
            turn: 0,
            sponsor: None,
            sponsor_until: now,
            term: 2 * patience + Duration::from_secs(2),
            answered_at: now,
            claim_at: now,
            unanswered: 0,
            wish: None,
        }
    }

    pub fn sponsor(&self) -> Option<AgentId> {
        self.sponsor
    }

    pub fn is_ignored(&self) -> bool {
        self.unanswered > SILENT_SPONSORS
    }

    pub fn handle_heard(&mut self, now: Time, agent: AgentId) {
        if self.sponsor == Some(agent) {
            (self.answered_at, self.unanswered) = (now, 0);
        }
    }

    pub fn poll(
        &mut self,
        now: Time,
        view: &View,
        place: Option<Host>,
        local: &Local,
        out: &mut Actions,
    ) {
        if now < self.claim_at {
            return;
        }
        self.claim_at = now + CLAIM_GAP;
        let (hosts, seat) = (view.agents.len() as u32, local.seat());
        let at = |turn| (place.or(seat).unwrap_or(0) % hosts + turn) % hosts;
        if self.sponsor_until <= now || self.answered_at + 3 * CLAIM_GAP <= now {
            let mut turns = (1..=hosts).map(|step| (self.turn + step) % hosts);
            let may_sponsor = |host| Some(host) != place && view.agent(host).is_some();
            self.turn = turns.find(|&turn| may_sponsor(at(turn))).unwrap_or(0);
            self.unanswered = self.unanswered.saturating_add(1);
            self.sponsor = view.agent(at(self.turn)).map(|addr| addr.id);
            (self.sponsor_until, self.answered_at) = (now + self.term, now - now.min(CLAIM_GAP));
        }
        if let Some(host) = place.or(self.wish) {
            out.send_to(view, [host, at(self.turn)], Body::Claim(host, seat));
        }
        if let Some(seat) = seat.filter(|_| place.is_none()) {
            out.send_to(view, [at(self.turn)], Body::Spare(seat, local.is_elector()));
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.claim_at
    }
}
