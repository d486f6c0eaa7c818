//! Where other agents can be reached, if not at the addresses that they state.
//!
//! Behind NAT a host knows only its private address, and others may have the same. So in each handshake both sides say how
//! they see the connection. Whatever differs from a rail's stated address is kept as an *alias* of that rail: the address at
//! which the agent has answered, or the one that it has called from, with its own port. An agent that is probed passes its
//! aliases on, so that hosts which have met only a seed find each other. A wrong alias costs one dial, since a lane's
//! handshake names the agent that it wants.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use driftsum_protocol::{AgentId, PeerAddress, Rail};
use serde::{Deserialize, Serialize};

const MAX_ALIASES_OF_AGENT: usize = 8;

/// So many fit in one packet.
const MAX_ALIASES_TOLD: usize = 48;

/// A connection, as one of its sides sees it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Ends {
    pub local: SocketAddr,
    pub remote: SocketAddr,
    /// Where this side listens, and the rail of the NIC that has the local address.
    pub port: u16,
    pub rail: Option<Rail>,
}

/// What an agent tells those that probe it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hearsay {
    has_nat: bool,
    aliases: Vec<(AgentId, Rail, SocketAddr)>,
}

#[derive(Default)]
pub struct AddressBook {
    /// The best of each agent's come first.
    aliases: BTreeMap<AgentId, Vec<(Rail, SocketAddr)>>,
    /// The addresses that are known to lead to an agent's machine from here.
    proven: BTreeSet<(AgentId, SocketAddr)>,
    /// Some connection of this job has had its addresses translated.
    pub has_nat: bool,
    /// This host's own address has been.
    pub is_behind_nat: bool,
    told: usize,
}

impl AddressBook {
    /// A handshake with `peer` has succeeded.
    pub fn observe(&mut self, peer: &PeerAddress, ours: Ends, theirs: Ends, has_dialled: bool) {
        let is_translated = (ours.local, ours.remote) != (theirs.remote, theirs.local);
        self.has_nat |= is_translated;
        self.is_behind_nat |= ours.local.ip() != theirs.remote.ip();
        let inner = SocketAddr::new(theirs.local.ip(), theirs.port);
        let outer_port = if has_dialled { ours.remote.port() } else { theirs.port };
        let outer = SocketAddr::new(ours.remote.ip(), outer_port);
        if has_dialled || !is_translated {
            self.proven.insert((peer.id, outer));
        }
        // A seed may be on a NIC that the user has left out, which must then carry no lane.
        let Some(rail) = theirs.rail.filter(|&rail| rail < peer.rails.len()) else { return };
        for address in [outer, inner].into_iter().filter(|&it| it != peer.rails[rail]) {
            self.add(peer.id, rail, address);
        }
    }

    pub fn hear(&mut self, hearsay: &Hearsay) {
        self.has_nat |= hearsay.has_nat;
        hearsay.aliases.iter().for_each(|&(agent, rail, address)| self.add(agent, rail, address));
    }

    /// The next few aliases, in turn. Of an agent with a proven one, the guesses are left out.
    pub fn tell(&mut self) -> Hearsay {
        let all = Vec::from_iter(self.aliases.iter().flat_map(|(&agent, aliases)| {
            let proven = aliases.iter().take_while(|it| self.is_proven(agent, it.1)).count();
            let told = if proven > 0 { &aliases[..proven] } else { aliases };
            told.iter().map(move |&(rail, address)| (agent, rail, address))
        }));
        self.told = (self.told + MAX_ALIASES_TOLD) % all.len().max(1);
        let next = all.iter().cycle().skip(self.told).take(all.len().min(MAX_ALIASES_TOLD));
        Hearsay { has_nat: self.has_nat, aliases: next.copied().collect() }
    }

    /// Where a rail of `peer` may be, beginning with the address that it states.
    pub fn addresses(&self, peer: &PeerAddress, rail: Rail) -> Vec<SocketAddr> {
        let stated = peer.rails[rail];
        let aliases = self.aliases.get(&peer.id).filter(|_| !self.is_proven(peer.id, stated));
        let aliases = aliases.into_iter().flatten();
        let aliases = aliases.filter(|(rail, _)| peer.rails.get(*rail) == Some(&stated));
        [stated].into_iter().chain(aliases.map(|&(_, address)| address)).collect()
    }

    pub fn is_proven(&self, agent: AgentId, address: SocketAddr) -> bool {
        self.proven.contains(&(agent, address))
    }

    /// Whether a refusal from this address comes from the agent's own machine, and so says that the agent has gone.
    pub fn speaks_for(&self, agent: AgentId, address: SocketAddr) -> bool {
        !self.has_nat || self.is_proven(agent, address)
    }

    fn add(&mut self, agent: AgentId, rail: Rail, address: SocketAddr) {
        if address.ip().is_loopback() {
            return;
        }
        let aliases = self.aliases.entry(agent).or_default();
        if !aliases.contains(&(rail, address)) {
            aliases.push((rail, address));
        }
        aliases.sort_by_key(|&(_, address)| !self.proven.contains(&(agent, address)));
        aliases.truncate(MAX_ALIASES_OF_AGENT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRIVATE: &str = "172.17.0.2:14600";

    fn at(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    fn container(id: u64) -> PeerAddress {
        let (id, rails) = (AgentId(id), [at(PRIVATE)].into());
        PeerAddress { id, rack: None, rails, order: Default::default() }
    }

    fn ends(local: &str, remote: &str) -> Ends {
        Ends { local: at(local), remote: at(remote), port: 14600, rail: Some(0) }
    }

    #[test]
    fn a_seed_passes_on_where_its_callers_have_come_from() {
        let (mut seed, mut third) = (AddressBook::default(), AddressBook::default());
        for id in 1..200 {
            let ours = ends("10.9.0.200:14600", &format!("10.9.0.{id}:50000"));
            seed.observe(&container(id), ours, ends("172.17.0.2:50000", "10.9.0.200:14600"), false);
        }
        (0..200usize.div_ceil(MAX_ALIASES_TOLD)).for_each(|_| third.hear(&seed.tell()));
        for id in 1..200 {
            let public = at(&format!("10.9.0.{id}:14600"));
            assert_eq!(third.addresses(&container(id), 0), [at(PRIVATE), public]);
            assert!(!third.speaks_for(AgentId(id), at(PRIVATE)));
            assert!(!seed.speaks_for(AgentId(id), public), "its port may not be published");
        }
        assert!(!seed.is_behind_nat);
    }

    #[test]
    fn a_published_port_is_kept_and_speaks_for_its_agent() {
        let (mut book, public) = (AddressBook::default(), "10.9.0.2:24600");
        let theirs = ends(PRIVATE, "10.9.0.1:50000");
        book.observe(&container(1), ends("172.17.0.2:50000", public), theirs, true);
        assert_eq!(book.addresses(&container(1), 0), [at(PRIVATE), at(public)]);
        assert!(book.is_behind_nat && book.speaks_for(AgentId(1), at(public)));
    }

    #[test]
    fn a_nic_that_the_peer_has_left_out_gives_no_alias() {
        let (mut book, here, seed) = (AddressBook::default(), "10.0.0.1:5", "10.0.0.2:14600");
        book.observe(
            &container(1),
            ends(here, seed),
            Ends { rail: None, ..ends(seed, here) },
            true,
        );
        assert_eq!(book.addresses(&container(1), 0), [at(PRIVATE)]);
        assert!(book.speaks_for(AgentId(1), at(PRIVATE)));
    }
}
