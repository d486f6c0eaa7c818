//! Warns before this host's peers overflow the kernel's neighbour table. Beyond its size, dials fail as on a dead link.

use std::collections::BTreeSet;
use std::net::IpAddr;

/// The addresses on this host's subnets that it has talked to, for IPv4 and for IPv6.
#[derive(Default)]
pub struct Neighbours([BTreeSet<IpAddr>; 2]);

impl Neighbours {
    /// A network namespace shares the machine's table, but can't read its size. So a pod assumes the kernel's default.
    const DEFAULT_SIZE: usize = 1024;
    const LOOK_EVERY: usize = Self::DEFAULT_SIZE / 2;

    /// Returns the warning, if one is due.
    pub fn add(&mut self, ip: IpAddr, read: impl Fn(&str) -> Option<String>) -> Option<String> {
        let seen = &mut self.0[usize::from(ip.is_ipv6())];
        if !seen.insert(ip) || !seen.len().is_multiple_of(Self::LOOK_EVERY) {
            return None;
        }
        let name = format!("net.ipv{}.neigh.default.gc_thresh3", if ip.is_ipv6() { 6 } else { 4 });
        let text = read(&format!("/proc/sys/{}", name.replace('.', "/")));
        let known: Option<usize> = text.and_then(|it| it.trim().parse().ok());
        let size = known.unwrap_or(Self::DEFAULT_SIZE);
        let has = if known.is_some() { "has" } else { "by default has" };
        (2 * seen.len() >= size).then(|| {
            format!(
                "this host has talked to {} neighbours, and the kernel's table {has} room for {size}. \
                 Raise it on the machine with `sysctl {name}={}`",
                seen.len(),
                8 * size
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    #[test]
    fn it_warns_at_half_of_the_table() {
        let warnings = |size: &str| {
            let mut neighbours = super::Neighbours::default();
            let twice = (0..1200).map(|it| Ipv4Addr::from_bits(it / 2).into());
            Vec::from_iter(twice.filter_map(|ip| neighbours.add(ip, |_| Some(size.into()))))
        };
        assert!(matches!(&warnings("1024\n")[..], [it] if it.contains("gc_thresh3=8192")));
        assert!(warnings("8192\n").is_empty());
    }

    #[test]
    fn a_pod_that_cannot_read_the_size_assumes_the_default() {
        let mut neighbours = super::Neighbours::default();
        let mut add = |it| neighbours.add(Ipv4Addr::from_bits(it).into(), |_| None);
        assert!((1..512).all(|it| add(it).is_none()));
        assert!(add(512).is_some_and(|it| it.contains("by default has room for 1024")));
    }
}
