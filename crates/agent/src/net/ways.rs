//! The ways in which a peer's rail is dialled.
//!
//! The node asks for a lane on a rail, and is told whether it came about. On most networks there is one way to try. Elsewhere
//! one request goes through several: each [address](super::addresses) that the rail may have, [pinned](super::exits) and
//! then not, and again with small packets if full-size ones were lost. If no rail has ever reached the peer, the NICs may have
//! been paired wrongly, so a *makeshift* comes last: any address of the peer, by whatever route the kernel has.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use driftsum_protocol::{AgentId, PeerAddress, Rail};

use super::addresses::AddressBook;
use super::connector::{Dial, DialError};
use super::exits::{Exit, Exits};
use super::handshake::{Failure, Purpose};

/// Where a connection goes, and how its socket is set up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Way {
    pub address: SocketAddr,
    pub from: Option<IpAddr>,
    /// The index of the NIC to pin it to.
    pub nic: Option<u32>,
    /// Its packets are kept small.
    pub is_narrow: bool,
    pub is_makeshift: bool,
}

impl Way {
    /// As the kernel sees fit.
    pub fn to(address: SocketAddr) -> Way {
        Way { address, from: None, nic: None, is_narrow: false, is_makeshift: false }
    }
}

/// What is known of one rail to one peer.
#[derive(Clone, Copy, Default)]
struct Link {
    far: Option<Rail>,
    worked: Option<Way>,
    /// How often the node's request has failed in every way.
    failures: usize,
}

struct Peer {
    address: PeerAddress,
    links: Vec<Link>,
    has_had_lane: bool,
}

pub struct Ways {
    me: PeerAddress,
    exits: Arc<Exits>,
    pub book: AddressBook,
    peers: BTreeMap<AgentId, Peer>,
}

impl Ways {
    pub fn new(me: PeerAddress, exits: Arc<Exits>) -> Ways {
        Ways { me, exits, book: AddressBook::default(), peers: BTreeMap::new() }
    }

    /// The rail of `peer` that `rail` is paired with. The other methods know a peer only after this one.
    pub fn pair(&mut self, peer: &PeerAddress, rail: Rail) -> Option<Rail> {
        if self.peers.get(&peer.id).is_none_or(|known| known.address != *peer) {
            let links = self.me.pair_rails(peer).into_iter();
            let links = links.map(|far| Link { far, ..Link::default() }).collect();
            self.peers.insert(peer.id, Peer { address: peer.clone(), links, has_had_lane: false });
        }
        self.peers[&peer.id].links.get(rail)?.far
    }

    /// The first dial for a purpose that has a target.
    pub fn first(&self, purpose: Purpose) -> Dial {
        Dial::new(self.list(purpose)[0], purpose)
    }

    /// What to try after a dial has failed. If nothing, the error says whether the peer's machine has refused.
    pub fn next(&self, failed: Dial, error: &DialError) -> Result<Dial, bool> {
        let (agent, _) = target(failed.purpose);
        let is_refusal =
            matches!(error, DialError::Refused | DialError::Handshake(Failure::WrongAgent));
        let was_refused = failed.was_refused
            || is_refusal
                && !failed.way.is_makeshift
                && self.book.speaks_for(agent, failed.way.address);
        if *error == DialError::Swallowed && !failed.way.is_narrow {
            return Ok(Dial { way: Way { is_narrow: true, ..failed.way }, ..failed });
        }
        let (tried, ways) = (failed.tried + 1, self.list(failed.purpose));
        ways.get(tried).map(|&way| Dial { way, tried, was_refused, ..failed }).ok_or(was_refused)
    }

    /// The way that would work if the network had no fault.
    pub fn best(&self, agent: AgentId, rail: Rail) -> Way {
        self.regular(&self.peers[&agent], rail).next().expect("a rail has an address")
    }

    /// A dial has succeeded.
    pub fn worked(&mut self, Dial { way, purpose, .. }: Dial) {
        let link = self.link(target(purpose));
        if link.worked.is_none() || matches!(purpose, Purpose::Lane(..)) {
            link.worked = Some(way);
        }
    }

    pub fn lane_opened(&mut self, agent: AgentId, rail: Rail, has_dialled: bool) {
        // The peer may have found that the fault has been mended.
        self.link((agent, rail)).worked.take_if(|way| !has_dialled && way.is_narrow);
        self.peers.entry(agent).and_modify(|peer| peer.has_had_lane = true);
    }

    /// Every way has failed. Returns how often that has happened.
    pub fn lane_failed(&mut self, agent: AgentId, rail: Rail) -> usize {
        let link = self.link((agent, rail));
        link.failures += 1;
        link.failures
    }

    pub fn has_had_lane(&self, agent: AgentId) -> bool {
        self.peers[&agent].has_had_lane
    }

    fn link(&mut self, (agent, rail): (AgentId, Rail)) -> &mut Link {
        &mut self.peers.get_mut(&agent).expect("it has been paired").links[rail]
    }

    /// The way that worked last, and then the others.
    fn list(&self, purpose: Purpose) -> Vec<Way> {
        let (agent, rail) = target(purpose);
        let peer = &self.peers[&agent];
        let mut ways = Vec::from_iter(peer.links[rail].worked);
        for way in self.regular(peer, rail).chain(self.makeshift(peer, rail)) {
            if !ways.contains(&Way { is_makeshift: false, ..way }) {
                ways.push(way);
            }
        }
        ways
    }

    fn regular(&self, peer: &Peer, rail: Rail) -> impl Iterator<Item = Way> {
        let Link { far, worked, failures } = peer.links[rail];
        let mut addresses = match worked.filter(|way| !way.is_makeshift) {
            Some(way) => vec![way.address],
            None => self.book.addresses(&peer.address, far.unwrap_or(0)),
        };
        // The stated address has the first chance: in a cloud, the private network is the faster and cheaper one.
        addresses.rotate_left(failures.min(1));
        addresses.into_iter().flat_map(move |address| {
            let own = self.exits.rails.get(rail).map(|nic| nic.address);
            let own = own.filter(|own| !own.is_loopback() && own.is_ipv4() == address.is_ipv4());
            let (nic, is_routed) = match self.exits.exit(rail, address.ip()) {
                Exit::Pinned { nic, is_routed } => (Some(nic), is_routed),
                Exit::Routed | Exit::Borrowed => (None, true),
            };
            let pinned = nic.map(|_| Way { from: own, nic, ..Way::to(address) });
            // With several rails, the source address is what lets the host's routing rules pick the NIC. But if it left by
            // another, ARP would teach the peer to send there too, and the pinned way would never work again.
            let from = own.filter(|_| self.me.rails.len() > 1 && is_routed);
            pinned.into_iter().chain([Way { from, ..Way::to(address) }])
        })
    }

    /// Only one for each request, so that a network that was merely down is soon tried in the regular way again.
    fn makeshift(&self, peer: &Peer, rail: Rail) -> Option<Way> {
        let mut paired = peer.links.iter().filter(|link| link.far.is_some());
        let is_first = peer.links.iter().position(|link| link.far.is_some()) == Some(rail);
        if peer.has_had_lane || !is_first || paired.any(|link| link.failures == 0) {
            return None;
        }
        let rails = 0..peer.address.rails.len();
        let mut all = Vec::from_iter(rails.flat_map(|far| self.book.addresses(&peer.address, far)));
        all.sort_by_key(|&address| !self.book.is_proven(peer.address.id, address));
        let address = all[(peer.links[rail].failures - 1) % all.len()];
        Some(Way { is_makeshift: true, ..Way::to(address) })
    }
}

fn target(purpose: Purpose) -> (AgentId, Rail) {
    purpose.target().expect("only a connection to a peer's rail has ways")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(id: u8, rails: u8) -> PeerAddress {
        let rails = (0..rails).map(|rail| ([10, rail, 0, id], 14600).into()).collect();
        PeerAddress { id: AgentId(id.into()), rack: None, rails, order: Default::default() }
    }

    /// The ways that one request for a lane goes through if each fails so, and whether that counts as a refusal.
    fn sweep(ways: &mut Ways, rail: Rail, error: DialError) -> (Vec<Way>, bool) {
        let (mut next, mut tried) = (Ok(ways.first(Purpose::Lane(AgentId(2), rail))), Vec::new());
        while let Ok(dial) = next {
            tried.push(dial.way);
            next = ways.next(dial, &error);
        }
        ways.lane_failed(AgentId(2), rail);
        (tried, next.unwrap_err())
    }

    fn ways(rails: u8) -> (Ways, Vec<Way>) {
        let (mut ways, peer) = (Ways::new(host(1, rails), Arc::default()), host(2, rails));
        ways.pair(&peer, 0);
        (ways, peer.rails.iter().copied().map(Way::to).collect())
    }

    #[test]
    fn a_plain_network_has_one_way_and_a_refusal_is_reported_at_once() {
        let (mut ways, plain) = ways(1);
        for _ in 0..3 {
            assert_eq!(sweep(&mut ways, 0, DialError::Unreachable), (plain.clone(), false));
            assert_eq!(sweep(&mut ways, 0, DialError::Refused), (plain.clone(), true));
        }
    }

    #[test]
    fn small_packets_are_tried_only_after_large_ones_were_lost() {
        let (mut ways, plain) = ways(1);
        let narrow = Way { is_narrow: true, ..plain[0] };
        assert_eq!(sweep(&mut ways, 0, DialError::Swallowed).0, [plain[0], narrow]);
        ways.worked(Dial::new(narrow, Purpose::Lane(AgentId(2), 0)));
        assert_eq!(ways.best(AgentId(2), 0), plain[0]);
    }

    #[test]
    fn a_makeshift_never_stands_in_for_one_dead_rail() {
        let (mut ways, plain) = ways(2);
        let count = |ways: &mut Ways| {
            let tried = (0..4).flat_map(|_| sweep(ways, 0, DialError::Unreachable).0);
            tried.filter(|way| way.address == plain[1].address).count()
        };
        assert_eq!(count(&mut ways), 0);
        sweep(&mut ways, 1, DialError::Unreachable);
        assert_eq!(count(&mut ways), 2);
        ways.lane_opened(AgentId(2), 1, false);
        assert_eq!(count(&mut ways), 0);
    }
}
