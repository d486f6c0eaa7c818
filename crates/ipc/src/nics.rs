//! Chooses the NICs that an agent offers to its peers: all that might reach one, or those that `DRIFTSUM_NICS` selects.
//!
//! Nothing is probed first. Two hosts pair their NICs by address, and a NIC that reaches nobody just never gets a lane.

use std::io;
use std::net::IpAddr;

use driftsum_protocol::{MAX_RAILS, RailOrder};
pub use if_addrs::{IfAddr, Interface};

use crate::{nodelist, variables};

/// An IP address, and the name of its NIC.
pub type Nic = (IpAddr, String);

/// How the names of container bridges, overlays and tunnels begin. These lead to no other host, or else over a real NIC
/// that is in use already. Names are all that there is to go by: in a pod, the real NIC is a virtual device too.
const VIRTUAL: &[&str] = &[
    "antrea",
    "br-",
    "cali",
    "cbr",
    "cilium",
    "cni",
    "docker",
    "dummy",
    "flannel",
    "genev",
    "kube-",
    "lxc",
    "lxd",
    "nodelocal",
    "ovn-",
    "podman",
    "tailscale",
    "tap",
    "tun",
    "vboxnet",
    "veth",
    "virbr",
    "vmnet",
    "vxlan",
    "weave",
    "wg",
    "zt",
];

/// Every address of this host, but for IPv6's link-local ones.
pub fn interfaces() -> io::Result<Vec<Interface>> {
    let mut interfaces = if_addrs::get_if_addrs()?;
    interfaces.retain(|nic| nic.ip().is_ipv4() || !nic.is_link_local());
    Ok(interfaces)
}

/// The addresses of the NICs in `GLOO_SOCKET_IFNAME`. The user has said that those lead to the other hosts, whatever
/// they are called.
pub fn named_for_gloo(all: &[Nic], wants_v6: bool) -> Vec<IpAddr> {
    let names = items_of("GLOO_SOCKET_IFNAME");
    let best = |name: &String| {
        let addresses = all.iter().filter(|nic| nic.1 == *name && !nic.0.is_loopback());
        addresses.map(|nic| nic.0).min_by_key(|ip| ip.is_ipv6() != wants_v6)
    };
    names.iter().filter_map(best).collect()
}

/// The addresses at which other hosts may find this one, if no seed says which way they are. Those of `likely` that are this
/// host's come first, and then those of `GLOO_SOCKET_IFNAME`.
pub fn own_addresses(likely: &[IpAddr]) -> io::Result<Vec<IpAddr>> {
    let all = Vec::from_iter(interfaces()?.into_iter().map(|nic| (nic.ip(), nic.name)));
    let mut first = Vec::from_iter(likely.iter().copied().filter(|ip| !ip.is_loopback()));
    first.extend(named_for_gloo(&all, first.first().is_some_and(IpAddr::is_ipv6)));
    // The agent reports a setting that is wrong.
    let chosen = choose(&items_of("DRIFTSUM_NICS"), &all, &first).into_iter().flat_map(|it| it.0);
    Ok(chosen.map(|nic| nic.0).filter(|ip| !ip.is_loopback()).collect())
}

fn items_of(variable: &str) -> Vec<String> {
    variables::given(variable).and_then(|text| nodelist::expand(&text)).unwrap_or_default()
}

/// The NICs that `items` select, which is `DRIFTSUM_NICS` split at its commas. `all` has every address of this host, and
/// `facing` those that route to the seeds.
pub fn choose(
    items: &[String],
    all: &[Nic],
    facing: &[IpAddr],
) -> Result<(Vec<Nic>, RailOrder), String> {
    let Selection { excludes, is_exact, names } = Selection::parse(items);
    let has = |name: &str| all.iter().any(|nic| nic.1 == name);
    if !excludes && !names.is_empty() && names.iter().all(|name| has(name)) {
        let addresses = |name| all.iter().filter(move |nic| nic.1 == name);
        let named = names.iter().filter_map(|&it| addresses(it).min_by_key(|nic| nic.0.is_ipv6()));
        return Ok((named.cloned().collect(), RailOrder::Given));
    }
    // A NIC's whole name selects only that NIC, so that eth1 does not bring in eth10.
    let matches = |name: &str, nic: &Nic| match is_exact || !excludes && has(name) {
        true => nic.1 == name,
        false => nic.1.starts_with(name),
    };
    let is_unknown = |name: &&&str| !excludes && !all.iter().any(|nic| matches(name, nic));
    if let Some(name) = names.iter().find(is_unknown) {
        return Err(format!(
            "DRIFTSUM_NICS names {name:?}, but this host has no such NIC with an address. It has: {}",
            list(all)
        ));
    }
    let is_wanted = |nic: &&Nic| {
        let is_listed = names.iter().any(|name| matches(name, nic));
        match excludes || names.is_empty() {
            true => !is_listed && (facing.contains(&nic.0) || may_reach_peers(nic)),
            false => is_listed,
        }
    };
    let nics = one_address_each(all.iter().filter(is_wanted).cloned().collect(), facing);
    match nics.first() {
        None if !items.is_empty() => {
            Err(format!("DRIFTSUM_NICS leaves this host no NIC to use. It has: {}", list(all)))
        }
        Some((first, _)) if facing.first() == Some(first) => Ok((nics, RailOrder::SeedsFirst)),
        _ => Ok((nics, RailOrder::Any)),
    }
}

/// Whether `items` name what to use, and not only what to leave out.
pub fn are_named(items: &[String]) -> bool {
    !items.is_empty() && !Selection::parse(items).excludes
}

/// The syntax of `NCCL_SOCKET_IFNAME`: a leading `^` excludes, and a `=` after that forbids prefixes.
struct Selection<'a> {
    excludes: bool,
    is_exact: bool,
    names: Vec<&'a str>,
}

impl Selection<'_> {
    fn parse(items: &[String]) -> Selection<'_> {
        let first = items.first().map_or("", String::as_str);
        let names = items.iter().map(|item| item.trim_start_matches(['^', '=']));
        Selection {
            excludes: first.starts_with('^'),
            is_exact: first.trim_start_matches('^').starts_with('='),
            names: names.filter(|name| !name.is_empty()).collect(),
        }
    }
}

fn may_reach_peers((ip, name): &Nic) -> bool {
    let is_link_local = matches!(ip, IpAddr::V4(ip) if ip.is_link_local());
    !is_link_local && !is_virtual(name)
}

/// Whether this is the name of loopback, or of a bridge, an overlay or a tunnel.
pub fn is_virtual(name: &str) -> bool {
    device(name) == "lo" || VIRTUAL.iter().any(|it| name.starts_with(it))
}

/// Keeps each NIC's best address, and puts the NICs in rail order: those that face the seeds, and then the rest by name.
fn one_address_each(mut nics: Vec<Nic>, facing: &[IpAddr]) -> Vec<Nic> {
    let wants_v6 = facing.first().is_some_and(IpAddr::is_ipv6);
    nics.sort_by_cached_key(|(ip, name)| {
        let place = facing.iter().position(|it| it == ip).unwrap_or(usize::MAX);
        // By length first, so that eth10 comes after eth9.
        (place, name.len(), name.clone(), ip.is_ipv6() != wants_v6)
    });
    let mut kept = Vec::<Nic>::new();
    for nic in nics {
        if kept.len() < MAX_RAILS && kept.iter().all(|it| device(&it.1) != device(&nic.1)) {
            kept.push(nic);
        }
    }
    kept
}

/// An alias such as `eth0:1` is only another address of `eth0`.
pub fn device(name: &str) -> &str {
    name.split_once(':').map_or(name, |(device, _)| device)
}

fn list(all: &[Nic]) -> String {
    let mut names = Vec::from_iter(all.iter().map(|nic| nic.1.as_str()));
    names.sort_unstable();
    names.dedup();
    names.join(", ")
}

/// Whether an address lies outside the ranges that are set aside for private networks.
pub fn is_public(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            // Clouds and VPNs also use the ranges for carriers' NAT, for benchmarks and for the future.
            let is_reserved =
                matches!(ip.octets(), [100, 64..128, ..] | [198, 18 | 19, ..] | [240..=255, ..]);
            !(ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_reserved)
        }
        IpAddr::V6(ip) => !(ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a setting selects on a host that reaches the seeds through `mgmt`.
    fn chosen(setting: &str) -> Result<String, String> {
        let all = [
            ("127.0.0.1", "lo"),
            ("10.10.0.1", "eth10"),
            ("fd00::1", "eth1"),
            ("10.1.0.1", "eth1"),
            ("10.1.0.99", "eth1:1"),
            ("10.2.0.1", "eth2"),
            ("192.168.0.1", "mgmt"),
            ("172.17.0.1", "docker0"),
            ("169.254.0.2", "usb0"),
        ];
        let all = all.map(|(ip, name)| (ip.parse().unwrap(), name.to_owned()));
        let items = Vec::from_iter(setting.split_terminator(',').map(String::from));
        let (nics, order) = choose(&items, &all, &["192.168.0.1".parse().unwrap()])?;
        assert!(nics.iter().all(|nic| nic.0.is_ipv4()));
        Ok(format!("{order:?}: {}", Vec::from_iter(nics.into_iter().map(|nic| nic.1)).join(" ")))
    }

    #[test]
    fn settings_select_as_documented() {
        for (setting, expected) in [
            ("", "SeedsFirst: mgmt eth1 eth2 eth10"),
            ("eth2,eth1", "Given: eth2 eth1"),
            ("=docker0", "Given: docker0"),
            ("lo,lo", "Given: lo lo"),
            ("eth", "Any: eth1 eth2 eth10"),
            ("eth1,mg", "SeedsFirst: mgmt eth1"),
            ("^mgmt,nosuch", "Any: eth1 eth2 eth10"),
            ("^eth1", "SeedsFirst: mgmt eth2"),
            ("^=eth1,eth1:1", "SeedsFirst: mgmt eth2 eth10"),
        ] {
            assert_eq!(chosen(setting).as_deref(), Ok(expected), "{setting}");
        }
    }

    #[test]
    fn a_setting_that_selects_nothing_is_refused() {
        for setting in ["=eth", "eth,ib", "^eth,mgmt"] {
            assert!(chosen(setting).unwrap_err().contains("It has: docker0, eth1"), "{setting}");
        }
    }

    #[test]
    fn private_ranges_are_not_public() {
        let is = |text: &str| is_public(text.parse().unwrap());
        let private = ["10.1.2.3", "100.64.0.1", "::ffff:192.168.0.1", "fd00::1", "fe80::1", "::1"];
        assert!(!private.into_iter().any(is));
        assert!(["203.0.113.1", "::ffff:192.0.2.1", "2001:db8::1"].into_iter().all(is));
    }
}
