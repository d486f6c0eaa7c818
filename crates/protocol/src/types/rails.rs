//! Which NIC of one host talks to which NIC of another.
//!
//! Hosts that choose their own NICs may differ in their number, names and order. So any two hosts pair their NICs by
//! address. Both work out the same pairs from their two [`PeerAddress`]es, so that needs no message.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{PeerAddress, Rail};

/// What the order of a host's rails means. Two hosts can rely on it only if it means the same to both.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum RailOrder {
    /// The user has listed the NICs, and so promised that rail r reaches rail r.
    #[default]
    Given,
    /// Rail 0 is the NIC that routes to the seeds. The others may lead anywhere, or nowhere.
    SeedsFirst,
    /// Nothing.
    Any,
}

impl PeerAddress {
    /// How many rails, from 0 on, are known to reach the rail of the same number at `peer`. Other pairs are guesses.
    pub(crate) fn known_rails(&self, peer: &PeerAddress) -> usize {
        let common = self.rails.len().min(peer.rails.len());
        match (self.order, peer.order) {
            (RailOrder::Given, RailOrder::Given) => common,
            (RailOrder::SeedsFirst, RailOrder::SeedsFirst) => common.min(1),
            _ => 0,
        }
    }

    /// For each of this host's rails, the rail of `peer` that it talks to, if any. No rail is in two pairs.
    ///
    /// The closest addresses are paired first, where the distance of `a` and `b` is `a XOR b`. Two NICs on one subnet
    /// are then closer than any two that are not. In routed networks, `10.RAIL.HOST.1` and `10.HOST.RAIL.1` both work.
    pub fn pair_rails(&self, peer: &PeerAddress) -> Vec<Option<Rail>> {
        let known = self.known_rails(peer);
        let mut pairs = Vec::from_iter((0..self.rails.len()).map(|it| (it < known).then_some(it)));
        // An address that both hosts have, such as a container bridge's, leads each back to itself. But two agents on
        // one machine have no other.
        let (here, there) = (self.addresses(), peer.addresses());
        let is_one_machine =
            here.iter().all(|ip| there.contains(ip)) || there.iter().all(|ip| here.contains(ip));
        let leads_away = |ip: &IpAddr| is_one_machine || !(here.contains(ip) && there.contains(ip));
        let open = |all: &[IpAddr]| {
            let open = all.iter().copied().enumerate().skip(known);
            Vec::from_iter(open.filter(|(_, ip)| leads_away(ip)))
        };
        let (own, theirs, mut candidates) = (open(&here), open(&there), Vec::new());
        for (near, ip) in own {
            // Ties are broken in a way that reads the same from both ends.
            candidates.extend(theirs.iter().filter_map(|&(far, other)| {
                Some(((distance(ip, other)?, near.abs_diff(far), near + far), near, far))
            }));
        }
        candidates.sort_unstable();
        for (_, near, far) in candidates {
            if pairs[near].is_none() && !pairs.contains(&Some(far)) {
                pairs[near] = Some(far);
            }
        }
        // The driver may know of other addresses that the two have.
        if pairs.iter().all(Option::is_none) && !there.is_empty() {
            pairs.iter_mut().take(1).for_each(|first| *first = Some(0));
        }
        pairs
    }

    fn addresses(&self) -> Vec<IpAddr> {
        self.rails.iter().map(|rail| rail.ip()).collect()
    }
}

/// Nothing between IPv4 and IPv6, which can't talk to each other.
fn distance(one: IpAddr, other: IpAddr) -> Option<u128> {
    match (one, other) {
        (IpAddr::V4(a), IpAddr::V4(b)) => Some((a.to_bits() ^ b.to_bits()).into()),
        (IpAddr::V6(a), IpAddr::V6(b)) => Some(a.to_bits() ^ b.to_bits()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use proptest::prelude::*;

    use super::RailOrder::{Any, Given, SeedsFirst};
    use super::*;
    use crate::AgentId;

    fn host(order: RailOrder, addresses: &str) -> PeerAddress {
        let rails = addresses.split(' ').map(|ip| SocketAddr::new(ip.parse().unwrap(), 1));
        PeerAddress { id: AgentId(0), rack: None, rails: rails.collect(), order }
    }

    /// A character for each of the first host's rails: the other's rail, or a dash.
    fn pairs(order: RailOrder, one: &str, other: &str) -> String {
        let pairs = host(order, one).pair_rails(&host(order, other));
        pairs.iter().map(|far| far.map_or("-".into(), |far| far.to_string())).collect()
    }

    #[test]
    fn subnets_are_paired_whatever_their_number_and_order() {
        assert_eq!(pairs(Any, "10.0.0.1 10.0.1.1 10.0.2.1", "10.0.2.200 10.0.0.200"), "1-0");
        assert_eq!(pairs(Any, "fd00:1::1 10.0.0.1 fd00:2::1", "fd00:2::2 fd00:1::2"), "1-0");
    }

    #[test]
    fn routed_rails_are_paired_wherever_their_number_is_in_the_address() {
        assert_eq!(pairs(Any, "10.0.3.1 10.1.3.1 10.2.3.1", "10.2.8.1 10.1.8.1"), "-10");
        assert_eq!(pairs(Any, "10.3.0.1 10.3.1.1 10.3.2.1", "10.8.2.1 10.8.1.1"), "-10");
    }

    #[test]
    fn all_nics_on_one_subnet_find_a_partner() {
        assert!(
            !pairs(Any, "10.0.0.1 10.0.0.2 10.0.0.3", "10.0.0.4 10.0.0.5 10.0.0.9").contains('-')
        );
    }

    #[test]
    fn an_address_that_both_have_is_used_only_within_a_machine() {
        assert_eq!(pairs(Any, "10.0.0.1 172.17.0.1", "10.0.0.2 172.17.0.1 10.1.0.2"), "0-");
        assert_eq!(pairs(Any, "10.0.0.1 172.17.0.1", "10.0.0.1 172.17.0.1"), "01");
    }

    #[test]
    fn what_is_known_beats_the_addresses() {
        let (one, other) = ("10.0.0.1 10.1.0.1 10.2.0.1", "10.2.0.2 10.0.0.2 10.1.0.2");
        let all = [Given, SeedsFirst, Any].map(|order| pairs(order, one, other));
        assert_eq!(all, ["012", "021", "120"]);
    }

    #[test]
    fn hosts_with_no_family_in_common_still_have_a_pair() {
        assert_eq!(pairs(Any, "10.0.0.1 10.1.0.1", "fd00::2"), "0-");
    }

    fn any_host() -> impl Strategy<Value = PeerAddress> {
        let order = prop::sample::select(vec![Given, SeedsFirst, Any]);
        (order, prop::collection::vec(0..12u8, 1..7)).prop_map(|(order, last)| {
            host(order, &Vec::from_iter(last.iter().map(|it| format!("10.0.0.{it}"))).join(" "))
        })
    }

    proptest! {
        /// Otherwise each would hang up the other's lane for the sake of its own, for ever.
        #[test]
        fn both_ends_find_the_same_pairs_and_at_least_one(one in any_host(), other in any_host()) {
            let (out, back) = (one.pair_rails(&other), other.pair_rails(&one));
            prop_assert!(out.iter().any(Option::is_some));
            for (near, far) in out.into_iter().enumerate() {
                prop_assert_eq!(far, back.iter().position(|&it| it == Some(near)));
            }
        }
    }
}
