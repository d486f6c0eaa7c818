//! What dialling has shown to be wrong with this host's NICs.
//!
//! The node judges NICs by the frames that they carry. It knows nothing of one that has never had a lane, nor of a lane that
//! works only because it goes round a fault. Such a lane may be owed to one lost packet, so the better way is dialled again,
//! and only its second failure is reported. Later tries find out when the fault has been mended.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::health::{Flaw, FlawKind};
use driftsum_protocol::{AgentId, LaneId, Rail, Time};

use super::connector::Obstacle;
use super::exits::{Exit, Exits};
use super::ways::Way;

/// A lane that the peer has dialled in a lesser way is reported after this long, unless the peer has replaced it by then.
const PEERS_RETRY: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_secs(15);

/// How a lane falls short.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shortfall {
    Narrow,
    Makeshift,
    Unpinned,
    Borrowed,
}

struct LesserLane {
    peer: AgentId,
    rail: Rail,
    far: IpAddr,
    shortfall: Shortfall,
    /// Whether this host can try a better way.
    retries: bool,
    is_confirmed: bool,
    review_at: Time,
}

#[derive(Clone, Default)]
struct Nic {
    has_had_lane: bool,
    has_own_route: bool,
    /// Why it has had no lane.
    failure: Option<Flaw>,
}

pub struct Flaws {
    host: String,
    exits: Arc<Exits>,
    /// The user has listed the NICs, and so said that all of them work.
    are_listed: bool,
    nics: Vec<Nic>,
    lanes: BTreeMap<LaneId, LesserLane>,
    logged: BTreeSet<(Rail, Shortfall)>,
    /// The earliest of the lanes' reviews.
    review_at: Option<Time>,
    has_changed: bool,
}

impl Flaws {
    pub fn new(host: String, exits: Arc<Exits>, rails: usize, are_listed: bool) -> Flaws {
        let (nics, (lanes, logged)) = (vec![Nic::default(); rails], Default::default());
        Flaws { host, exits, are_listed, nics, lanes, logged, review_at: None, has_changed: false }
    }

    /// With `retries`, this host has dialled the lane, and knows of a better way than `way`.
    pub fn lane_opened(
        &mut self,
        now: Time,
        id: LaneId,
        (peer, rail): (AgentId, Rail),
        way: Way,
        retries: bool,
    ) {
        let (far, nic) = (way.address.ip(), &mut self.nics[rail]);
        let exit = self.exits.exit(rail, far);
        nic.has_had_lane = true;
        nic.has_own_route |= exit != Exit::Borrowed;
        self.has_changed |= nic.failure.take().is_some();
        // This one is about to replace any that the rail has.
        for older in self.lanes.values_mut().filter(|it| (it.peer, it.rail) == (peer, rail)) {
            (older.review_at, self.review_at) = (now + PEERS_RETRY, Some(now));
        }
        let shortfall = match exit {
            _ if way.is_narrow => Shortfall::Narrow,
            _ if way.is_makeshift => Shortfall::Makeshift,
            Exit::Pinned { .. } if way.nic.is_none() => Shortfall::Unpinned,
            Exit::Borrowed if !nic.has_own_route => Shortfall::Borrowed,
            _ => return,
        };
        let review_at = if retries { now } else { now + PEERS_RETRY };
        let is_confirmed = false;
        let lane = LesserLane { peer, rail, far, shortfall, retries, is_confirmed, review_at };
        self.lanes.insert(id, lane);
        self.review_at = Some(now);
    }

    /// A rail has not reached a peer that another has.
    pub fn lane_failed(&mut self, rail: Rail, address: SocketAddr, obstacle: Obstacle) {
        let nic = &mut self.nics[rail];
        let is_beside = self.exits.rails.get(rail).is_some_and(|it| it.is_beside(address.ip()));
        let kind = match self.are_listed || is_beside || obstacle == Obstacle::Swallowed {
            true => FlawKind::Dead,
            false => FlawKind::Unused,
        };
        if !nic.has_had_lane && nic.failure.as_ref().is_none_or(|it| kind < it.kind) {
            let text = format!("it has reached no other host: {}", obstacle.at(address));
            (nic.failure, self.has_changed) = (Some(Flaw { rail, kind, text }), true);
        }
    }

    /// The better way to a peer has failed again.
    pub fn retry_failed(&mut self, target: (AgentId, Rail), obstacle: Obstacle) {
        for lane in self.lanes.values_mut().filter(|it| (it.peer, it.rail) == target) {
            lane.is_confirmed |= match lane.shortfall {
                Shortfall::Narrow => obstacle == Obstacle::Swallowed,
                Shortfall::Makeshift => true,
                Shortfall::Unpinned | Shortfall::Borrowed => obstacle == Obstacle::Silence,
            };
            self.has_changed = true;
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.review_at
    }

    /// Forgets the lanes that have closed, and returns the peers and rails whose better way is to be tried now.
    pub fn review(&mut self, now: Time, is_open: impl Fn(LaneId) -> bool) -> Vec<(AgentId, Rail)> {
        let mut due = Vec::new();
        if self.review_at.is_none_or(|at| now < at) {
            return due;
        }
        self.lanes.retain(|&id, lane| {
            if now < lane.review_at {
                return true;
            }
            lane.review_at = now + RETRY_EVERY;
            lane.is_confirmed |= !lane.retries;
            self.nics[lane.rail].has_own_route |=
                self.exits.exit(lane.rail, lane.far) != Exit::Borrowed;
            self.has_changed = true;
            due.extend((lane.retries && is_open(id)).then_some((lane.peer, lane.rail)));
            is_open(id)
        });
        self.review_at = self.lanes.values().map(|lane| lane.review_at).min();
        due
    }

    /// All flaws, if they may have changed. Those of lanes are logged once. The node logs a NIC that reaches nobody.
    pub fn take_news(&mut self) -> Option<Vec<Flaw>> {
        if !std::mem::take(&mut self.has_changed) {
            return None;
        }
        // A rail may be meant for the hosts of its own site, and reach others only by way of another.
        let counts = |lane: &&LesserLane| {
            lane.is_confirmed
                && !(lane.shortfall == Shortfall::Borrowed && self.nics[lane.rail].has_own_route)
        };
        let lanes = self.lanes.values().filter(counts);
        let found = BTreeMap::from_iter(lanes.map(|it| ((it.rail, it.shortfall), it.far)));
        let mut flaws = Vec::from_iter(self.nics.iter().filter_map(|nic| nic.failure.clone()));
        for ((rail, shortfall), far) in found {
            let text = self.describe(rail, shortfall, far);
            if self.logged.insert((rail, shortfall))
                && let Some(nic) = self.exits.rails.get(rail)
            {
                tracing::warn!("{}: NIC {} is impaired: {text}", self.host, nic.name);
            }
            let is_narrow = shortfall == Shortfall::Narrow;
            let kind = if is_narrow { FlawKind::Mtu } else { FlawKind::Routing };
            flaws.push(Flaw { rail, kind, text });
        }
        Some(flaws)
    }

    fn describe(&self, rail: Rail, shortfall: Shortfall, far: IpAddr) -> String {
        match (shortfall, self.exits.sibling(rail)) {
            (Shortfall::Narrow, _) => format!(
                "full-size packets between it and {far} are lost, so it sends small ones. The MTU \
                 of a switch or tunnel on the way is below that of the NICs"
            ),
            (Shortfall::Makeshift, _) => format!(
                "no pair of NICs connects this host with that of {far}, so they use one route that \
                 does. List the NICs that belong together in DRIFTSUM_NICS, in the same order"
            ),
            (Shortfall::Unpinned, Some(other)) => format!(
                "it shares its subnet with {}, and packets take the wrong one of them, which costs \
                 bandwidth. If both links are up, run `sysctl net.ipv4.conf.all.arp_ignore=1 \
                 net.ipv4.conf.all.arp_announce=2 net.ipv4.conf.all.rp_filter=2` on every host",
                other.name
            ),
            (Shortfall::Unpinned, None) => format!(
                "its own route to {far} does not work, so its packets leave by another NIC. Check \
                 its gateway, and run `sysctl net.ipv4.conf.all.rp_filter=2`"
            ),
            (Shortfall::Borrowed, _) => format!(
                "it has no route to {far}, so its packets leave by another NIC. Add one to that \
                 subnet, or leave it out with DRIFTSUM_NICS"
            ),
        }
    }
}
