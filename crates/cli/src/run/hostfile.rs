//! The list of a job's hosts, in the form that Open MPI and DeepSpeed read too.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;

use anyhow::{Context, bail, ensure};

/// One line of a hostfile.
#[derive(Debug, PartialEq, Eq)]
pub struct Host {
    /// A name or an address, perhaps with the agent's port.
    pub address: String,
    /// How many ranks run there.
    pub ranks: u32,
    /// Whether the line says so. If not, `-n` does.
    pub has_slots: bool,
}

impl Host {
    /// The address without its port.
    pub fn name(&self) -> String {
        match (self.address.parse::<IpAddr>(), self.address.parse::<SocketAddr>()) {
            (Ok(ip), _) => ip.to_string(),
            (_, Ok(socket)) => socket.ip().to_string(),
            _ => self.address.split(':').next().unwrap_or_default().to_owned(),
        }
    }

    /// The agent's port, if the line gives one.
    pub fn port(&self) -> Option<u16> {
        let has_port = self.address.parse::<IpAddr>().is_err();
        self.address.rsplit_once(':').filter(|_| has_port)?.1.parse().ok()
    }

    /// Whether this machine has that address: only then can a socket be bound to it.
    pub fn is_local(&self) -> bool {
        let addresses = (self.name(), 0).to_socket_addrs();
        addresses.into_iter().flatten().any(|address| UdpSocket::bind(address).is_ok())
    }
}

/// Reads a hostfile. A host has `default_ranks` unless its line says otherwise.
pub fn read(path: &Path, default_ranks: u32) -> anyhow::Result<Vec<Host>> {
    let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| parse(&text, default_ranks))
        .with_context(|| format!("cannot use the hostfile {}", path.display()))
}

/// Which of the hosts this machine is.
pub fn local_index(hosts: &[Host]) -> anyhow::Result<usize> {
    match Vec::from_iter((0..hosts.len()).filter(|&index| hosts[index].is_local()))[..] {
        [index] => Ok(index),
        [] => bail!("no line of the hostfile is an address of this machine. Give --host-index"),
        _ => bail!("several lines of the hostfile are this machine. Give --host-index"),
    }
}

fn parse(text: &str, default_ranks: u32) -> anyhow::Result<Vec<Host>> {
    let mut hosts = Vec::<Host>::new();
    for (number, line) in (1..).zip(text.lines()) {
        let words = Vec::from_iter(line.split('#').next().unwrap_or_default().split_whitespace());
        let (address, ranks) = match words[..] {
            [] => continue,
            [address] => (address, Some(default_ranks)),
            [address, slots] => {
                (address, slots.strip_prefix("slots=").and_then(|n| n.parse().ok()))
            }
            [address, ..] => (address, None),
        };
        let Some(ranks @ 1..) = ranks else {
            bail!("line {number} should read `ADDRESS[:PORT] [slots=N]`, with N at least 1");
        };
        ensure!(
            hosts.iter().all(|host| host.address != address),
            "line {number} repeats {address}"
        );
        hosts.push(Host { address: address.to_owned(), ranks, has_slots: words.len() > 1 });
    }
    ensure!(!hosts.is_empty(), "it lists no hosts");
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_names_ports_slots_and_comments() {
        let hosts = parse("# rack 1\na slots=2\n\nb:70 # spare\n::1\n[::2]:80\n", 8).unwrap();
        let read = Vec::from_iter(hosts.iter().map(|host| (host.name(), host.port(), host.ranks)));
        let expected = [("a", None, 2), ("b", Some(70), 8), ("::1", None, 8), ("::2", Some(80), 8)];
        assert_eq!(read, expected.map(|(name, port, ranks)| (name.to_owned(), port, ranks)));
    }

    #[test]
    fn names_the_line_that_is_wrong() {
        for bad in ["b slots=0", "b slots=x", "b 4", "b slots=1 more", "a"] {
            let error = parse(&format!("a\n{bad}"), 1).unwrap_err();
            assert!(error.to_string().starts_with("line 2"), "{bad}: {error}");
        }
        assert!(parse("# nothing", 1).is_err());
    }
}
