//! Warns before this host's peers overflow the kernel's neighbour table. Beyond its size, dials fail as on a dead link.

use std::collections::BTreeSet;
use std::net::IpAddr;

/// The addresses on this host's subnets that it has talked to, for IPv4 and for IPv6.
#[derive(Default)]
pub struct Neighbours([BTreeSet<IpAddr>; 2]);

impl Neighbours {
    /// Half of the table's default size.
    const LOOK_EVERY: usize = 512;

    /// Returns the warning, if one is due.
    pub fn add(&mut self, ip: IpAddr, read: impl Fn(&str) -> Option<String>) -> Option<String> {
        let seen = &mut self.0[usize::from(ip.is_ipv6())];
        if !seen.insert(ip) || !seen.len().is_multiple_of(Self::LOOK_EVERY) {
            return None;
        }
        let name = format!("net.ipv{}.neigh.default.gc_thresh3", if ip.is_ipv6() { 6 } else { 4 });
        let size: usize =
            read(&format!("/proc/sys/{}", name.replace('.', "/")))?.trim().parse().ok()?;
        (2 * seen.len() >= size).then(|| {
            format!(
                "this host has talked to {} neighbours, and the kernel's table has room for {size}. \
                 Raise it with `sysctl {name}={}`",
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
}
