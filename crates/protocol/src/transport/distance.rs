//! Finding the borders between sites, from round trips.
//!
//! Only hosts with consecutive numbers can add their leaves up before those cross to another site. So all that a job needs
//! to know is where one such run of hosts ends, and each host needs to measure only the two hosts beside it. It asks
//! membership to correct the view's [`borders`](crate::view::View::borders), from which all hosts derive the same rows.

use std::collections::BTreeMap;
use std::time::Duration;

use super::peer::Peer;
use super::{QueuedMessage, Transport};
use crate::wire::Message;
use crate::{AgentId, Host, Time, tuning};

/// A peer is at another site only if it is this many times as far away as the nearest one.
const FARTHER: u32 = 4;
/// A queue can pass for distance, but seldom at so many moments.
const LOOKS: u32 = 6;
/// The time between two looks, and what each host of the job adds to it. A large job starts with a long burst of traffic,
/// and pays more for a needless view change.
const LOOK_GAP: Duration = Duration::from_millis(50);
const LOOK_GAP_A_HOST: Duration = Duration::from_millis(1);

/// What a host knows of the way to the host before it, and to the one after it.
#[derive(Default)]
pub(super) struct Survey {
    sides: [Option<Side>; 2],
    next_look: Time,
    /// The longest [`Peer::distance`].
    farthest: Duration,
}

#[derive(Clone, Copy)]
struct Side {
    agent: AgentId,
    least_rtt: Duration,
    /// How many looks found that it had answered, and when the last of them was.
    looks: u32,
    looked: Time,
}

impl<V: Clone> Transport<V> {
    /// The hosts at which a site begins, or none does, though the view says otherwise. Call it often.
    pub fn survey(&mut self, now: Time) -> Option<BTreeMap<Host, bool>> {
        let view = self.view.as_ref().filter(|_| now >= self.survey.next_look)?.clone();
        let hosts = view.agents.len() as Host;
        self.survey.next_look = now + LOOK_GAP + LOOK_GAP_A_HOST * hosts;
        self.survey.farthest = self.peers.values().map(Peer::distance).max().unwrap_or_default();
        let rtts = || self.peers.values().filter_map(|peer| peer.host.and(peer.least_rtt()));
        let far = tuning::FAR.max(rtts().min()?.saturating_mul(FARTHER));
        if rtts().all(|rtt| rtt < far) && view.borders.is_empty() {
            return None;
        }
        let (me, is_there) = (view.host_of(self.me.id)?, |&host: &Host| view.agent(host).is_some());
        let beside = [(0..me).rfind(is_there), (me + 1..hosts).find(is_there)];
        let mut findings = BTreeMap::new();
        for (side, host) in beside.into_iter().enumerate() {
            let Some(host) = host else { continue };
            let Some(rtt) = self.look(now, side, host) else { continue };
            // The gap between the two bars keeps the hosts on either side of a border from undoing each other's finding.
            if rtt >= far && view.site_of(host) == view.site_of(me) {
                findings.insert(host.max(me), true);
            } else if rtt < tuning::FAR / 2 && view.borders.contains(host.max(me)) {
                findings.insert(host.max(me), false);
            }
        }
        Some(findings).filter(|it| !it.is_empty())
    }

    /// The least RTT to a host, once that is certain. Until then it pings that host.
    fn look(&mut self, now: Time, side: usize, host: Host) -> Option<Duration> {
        let agent = self.agent_at(host)?.id;
        let side = &mut self.survey.sides[side];
        side.take_if(|it| it.agent != agent);
        let side =
            side.get_or_insert(Side { agent, least_rtt: Duration::MAX, looks: 0, looked: now });
        let peer = self.peers.get(&agent);
        if let Some(rtt) = peer.filter(|it| it.heard > side.looked).and_then(Peer::least_rtt) {
            let (least_rtt, looks) = (side.least_rtt.min(rtt), side.looks.saturating_add(1));
            *side = Side { agent, least_rtt, looks, looked: now };
        }
        if side.looks >= LOOKS || side.least_rtt < tuning::FAR {
            return Some(side.least_rtt);
        }
        if peer.is_none_or(|it| it.expected.is_none()) {
            self.post_to(now, host, QueuedMessage::control(Message::Ping));
        }
        if self.peers.get(&agent).is_some_and(|it| now < it.heard + tuning::PATH_MEMORY) {
            self.set_alarm(agent, self.survey.next_look);
        }
        None
    }

    /// What a healthy host moves in a round trip to the farthest site.
    pub fn crossing_bytes(&self) -> f32 {
        self.survey.farthest.as_secs_f32() * self.estimates.rates.host
    }
}

impl<V> Peer<V> {
    fn least_rtt(&self) -> Option<Duration> {
        Some(self.base_rtt.get()).filter(|rtt| !rtt.is_zero())
    }

    /// The part of a round trip that is the way to another site and back. Lanes leave it out of their delays, so that those
    /// of near and far peers can be compared. A little stays in, since a delay of 0 stands for none measured.
    pub(super) fn distance(&self) -> Duration {
        let beyond = || self.base_rtt.get().saturating_sub(Duration::from_micros(100));
        if self.is_at_another_site { beyond() } else { Duration::ZERO }
    }
}
