//! Finding the borders between sites, from round trips.
//!
//! Only hosts with consecutive numbers can add their leaves up before those cross to another site. So all that a job needs
//! to know is where one such run of hosts ends, and each host needs to measure only the few hosts beside it. It asks
//! membership to correct the view's [`borders`](crate::view::View::borders), from which all hosts derive the same rows.
//!
//! A host that is short of processor time answers late, as a distant one does. Three things tell them apart:
//!
//! - Distance is a floor under the round trips, and many come close to it. Waits for a processor or in a queue scatter.
//! - A site has several hosts, which are all far. Neighbouring machines seldom starve together.
//! - A site is several times as far as the hosts on this side usually are.

use std::collections::BTreeMap;
use std::time::Duration;

use super::peer::Peer;
use super::{QueuedMessage, Transport};
use crate::view::View;
use crate::wire::Message;
use crate::{AgentId, Host, Time, tuning};

/// Hosts are at another site only if they are this many times as far away as three in four of the nearer peers.
const FARTHER: u32 = 4;
/// A least RTT is certain once so many looks have each seen a round trip of at most [`CLOSE`] times as long.
const CONFIRMATIONS: u32 = 8;
const CLOSE: f32 = 1.25;
/// The time between two looks, and what each host of the job adds to it. A large job has more hosts to be wrong about, and
/// pays more for a needless view change.
const LOOK_GAP: Duration = Duration::from_millis(50);
const LOOK_GAP_A_HOST: Duration = Duration::from_millis(1);
/// Findings wait for so many more looks, in which the hosts at other borders reach theirs. One view change then serves all.
const GATHERING_LOOKS: u32 = 3;
/// The fewest and the most hosts in a row that must be far. In between it is one for every so many hosts of the job.
const FAR_HOSTS: [Host; 2] = [2, 4];
const HOSTS_FOR_EACH: Host = 16;

/// Hosts at which a site begins (true), or none does (false), though the view says otherwise.
pub(crate) type Findings = BTreeMap<Host, bool>;

/// What a host knows of the way to the hosts beside it.
#[derive(Default)]
pub(super) struct Survey {
    floors: BTreeMap<AgentId, Floor>,
    findings: Findings,
    /// How many looks in a row have had any.
    looks_with_findings: u32,
    /// The last look was in doubt about a host that answers.
    is_pinging: bool,
    next_look: Time,
    /// The longest [`Peer::distance`].
    farthest: Duration,
}

/// The least RTT that a peer has ever had. It never rises, since hosts don't move.
#[derive(Clone, Copy)]
struct Floor {
    rtt: Duration,
    confirmations: u32,
}

impl Floor {
    const UNKNOWN: Floor = Floor { rtt: Duration::MAX, confirmations: 0 };

    /// Takes in one look: the least RTT that anyone has measured of late, and the least since the last look.
    fn observe(&mut self, least: Duration, fresh: Option<Duration>) {
        if least.mul_f32(CLOSE) < self.rtt {
            self.confirmations = 0;
        }
        self.rtt = self.rtt.min(least);
        let confirms = fresh.is_some_and(|it| it <= self.rtt.mul_f32(CLOSE));
        self.confirmations = self.confirmations.saturating_add(confirms.into());
    }

    /// One short round trip proves that a host is near.
    fn certain(self) -> Option<Duration> {
        (self.confirmations >= CONFIRMATIONS || self.rtt < tuning::FAR).then_some(self.rtt)
    }
}

impl Survey {
    pub fn handle_view(&mut self, view: &View) {
        (self.findings, self.looks_with_findings) = Default::default();
        self.floors.retain(|&agent, _| view.host_of(agent).is_some());
    }
}

impl<V: Clone> Transport<V> {
    /// Where the view's borders are wrong, as of the last [`Transport::survey`].
    pub fn wrong_borders(&self) -> &Findings {
        &self.survey.findings
    }

    /// Whether those are worth a view change of their own.
    pub fn wants_other_borders(&self) -> bool {
        self.survey.looks_with_findings > GATHERING_LOOKS
    }

    /// Looks at the hosts on either side, if that is due. Call it often.
    pub fn survey(&mut self, now: Time) {
        let Some(view) = self.view.as_ref().filter(|_| now >= self.survey.next_look).cloned()
        else {
            return;
        };
        self.survey.next_look = now + LOOK_GAP + LOOK_GAP_A_HOST * view.agents.len() as u32;
        self.survey.farthest = self.peers.values().map(Peer::distance).max().unwrap_or_default();
        self.survey.is_pinging = false;
        self.survey.findings = self.find_wrong_borders(now, &view).unwrap_or_default();
        let Survey { findings, looks_with_findings: looks, .. } = &mut self.survey;
        *looks = if findings.is_empty() { 0 } else { looks.saturating_add(1) };
    }

    /// When the next look is due, if anything waits for it.
    pub(super) fn next_survey(&self) -> Option<Time> {
        let is_gathering = (1..=GATHERING_LOOKS).contains(&self.survey.looks_with_findings);
        (is_gathering || self.survey.is_pinging).then_some(self.survey.next_look)
    }

    fn find_wrong_borders(&mut self, now: Time, view: &View) -> Option<Findings> {
        let rtts = self.peers.values().filter_map(|peer| peer.host.and(peer.least_rtt()));
        let mut rtts = Vec::from_iter(rtts);
        rtts.sort_unstable();
        let far = tuning::FAR.max(rtts.first()?.saturating_mul(FARTHER));
        if *rtts.last()? < far && view.borders.is_empty() {
            return None;
        }
        let (me, hosts) = (view.host_of(self.me.id)?, view.agents.len() as Host);
        let is_there = |&host: &Host| view.agent(host).is_some();
        let count = (hosts / HOSTS_FOR_EACH).clamp(FAR_HOSTS[0], FAR_HOSTS[1]) as usize;
        let before = Vec::from_iter((0..me).rev().filter(is_there).take(count));
        let after = Vec::from_iter((me + 1..hosts).filter(is_there).take(count));
        let mut findings = Findings::new();
        for side in [before, after] {
            let Some((&next, beyond)) = side.split_first() else { continue };
            let (rtt, border) = (self.look(now, next), next.max(me));
            // In a small job, the first or the last host may be a site by itself.
            let could_be_site = side.len() == count || count == FAR_HOSTS[0] as usize;
            // The gap between the two bars keeps the hosts on either side of a border from undoing each other's finding.
            if rtt.is_some_and(|it| it < tuning::FAR * 3 / 4) && view.borders.contains(border) {
                findings.insert(border, false);
            } else if rtt.is_none_or(|it| it >= far)
                && could_be_site
                && view.site_of(next) == view.site_of(me)
            {
                // `None` is less than any time, so the least is unknown until all are certain.
                let least = beyond.iter().map(|&host| self.look(now, host)).fold(rtt, Ord::min);
                if least.is_some_and(|least| is_another_site(least, &rtts)) {
                    findings.insert(border, true);
                }
            }
        }
        Some(findings)
    }

    /// The least RTT to a host, once that is certain. Until then it pings that host.
    fn look(&mut self, now: Time, host: Host) -> Option<Duration> {
        let agent = self.agent_at(host)?.id;
        let floor = self.survey.floors.entry(agent).or_insert(Floor::UNKNOWN);
        if let Some(peer) = self.peers.get_mut(&agent)
            && let Some(least) = peer.least_rtt()
        {
            floor.observe(least, peer.base_rtt.take_fresh());
        }
        if let Some(rtt) = floor.certain() {
            return Some(rtt);
        }
        if self.peers.get(&agent).is_none_or(|it| it.expected.is_none()) {
            self.post_to(now, host, QueuedMessage::control(Message::Ping));
        }
        self.survey.is_pinging |=
            self.peers.get(&agent).is_some_and(|it| now < it.heard + tuning::PATH_MEMORY);
        None
    }

    /// What a healthy host moves in a round trip to the farthest site.
    pub fn crossing_bytes(&self) -> f32 {
        self.survey.farthest.as_secs_f32() * self.estimates.rates.host
    }
}

/// Whether hosts with this RTT stand out from the nearer ones among all peers, whose `rtts` are sorted.
fn is_another_site(rtt: Duration, rtts: &[Duration]) -> bool {
    let nearer = &rtts[..rtts.partition_point(|&it| it < rtt / 2)];
    rtt >= tuning::FAR && nearer.get(nearer.len() * 3 / 4).is_some_and(|&it| rtt >= FARTHER * it)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn floor_of(rtts_ms: impl IntoIterator<Item = u64>) -> Option<u128> {
        let mut floor = Floor::UNKNOWN;
        for rtt in rtts_ms.into_iter().map(Duration::from_millis) {
            floor.observe(rtt.min(floor.rtt), Some(rtt));
        }
        floor.certain().map(|it| it.as_millis())
    }

    #[test]
    fn a_floor_is_certain_once_many_round_trips_come_close_to_it_or_one_is_short() {
        assert_eq!(floor_of([41, 90, 40, 43, 40, 70, 44, 42, 40, 41]), Some(40));
        assert_eq!(floor_of([90, 12, 55, 30, 8, 77, 21, 100, 46, 15].repeat(5)), None);
        assert_eq!(floor_of([80; 7].into_iter().chain([20; 7])), None);
        assert_eq!(floor_of([90, 2]), Some(2));
    }

    #[test]
    fn an_old_sample_of_the_kernels_confirms_nothing() {
        let mut floor = Floor::UNKNOWN;
        (0..100).for_each(|_| floor.observe(Duration::from_millis(30), None));
        assert_eq!(floor.certain(), None);
    }

    #[test]
    fn the_far_end_of_uneven_round_trips_is_no_site() {
        let uneven = Vec::from_iter((1..=16).map(|it| Duration::from_micros(300 * it)));
        assert!(!is_another_site(uneven[15], &uneven));
        assert!(is_another_site(Duration::from_millis(20), &uneven));
    }
}
