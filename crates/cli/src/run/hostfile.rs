//! The list of a job's hosts, in the forms that Open MPI, DeepSpeed, PBS and LSF have.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

/// MPICH and Horovod write `host:N` for N processes. Only root can listen on so low a port, so such a number is a count.
const LOWEST_PORT: u16 = 1024;

/// One host of a hostfile.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// A name or an address, perhaps with the agent's port.
    pub address: String,
    /// How many ranks run there.
    pub ranks: u32,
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

/// Stands for a line's address, when launchers compare their hostfiles.
pub fn digest(address: &str) -> u64 {
    let hash = blake3::hash(address.to_ascii_lowercase().as_bytes());
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

fn parse(text: &str, default_ranks: u32) -> anyhow::Result<Vec<Host>> {
    // Each host, and whether a line of it has `slots=`.
    let mut hosts = Vec::<(Host, bool)>::new();
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
        let Some(address) = words.next() else { continue };
        let slots = slots(&Vec::from_iter(words)).with_context(|| {
            format!("line {number} should read `ADDRESS[:PORT] [slots=N]`, with N at least 1")
        })?;
        let host = Host { address: address.to_owned(), ranks: slots.unwrap_or(default_ranks) };
        check_address(&host).with_context(|| format!("line {number} has {address}"))?;
        match hosts.iter_mut().find(|(known, _)| known.address == address) {
            None => hosts.push((host, slots.is_some())),
            // PBS and LSF write a line for each slot.
            Some((known, false)) if slots.is_none() && default_ranks == 1 => known.ranks += 1,
            Some(_) => bail!(
                "line {number} repeats {address}. That stands for one more rank only if there is \
                 no -n and no `slots=`"
            ),
        }
    }
    ensure!(!hosts.is_empty(), "it lists no hosts");
    let total = hosts.iter().try_fold(0u32, |total, (host, _)| total.checked_add(host.ranks));
    total.context("it has too many slots")?;
    Ok(hosts.into_iter().map(|(host, _)| host).collect())
}

/// The count in the words after an address, if they have one. Other tools' keys are skipped, but only beside a count,
/// since a key that stands alone may be a misspelt `slots`.
fn slots(words: &[&str]) -> Option<Option<u32>> {
    if words.is_empty() {
        return Some(None);
    }
    let pairs = words.iter().map(|word| word.split_once('=')).collect::<Option<Vec<_>>>()?;
    let value_of = |key| pairs.iter().find(|pair| pair.0 == key).map(|pair| pair.1);
    let count = ["slots", "max_slots", "max-slots"].into_iter().find_map(value_of)?;
    count.parse().ok().filter(|&count| count > 0).map(Some)
}

fn check_address(host: &Host) -> anyhow::Result<()> {
    let name = host.name();
    // ssh would take a name that begins with a dash for an option.
    ensure!(!name.is_empty() && !name.starts_with('-'), "that is no host's name");
    if host.address.parse::<IpAddr>().is_ok() || !host.address.contains(':') {
        return Ok(());
    }
    ensure!(
        host.port().is_some_and(|port| port >= LOWEST_PORT),
        "what follows the colon is the agent's port, from {LOWEST_PORT} to 65535. For a number of \
         ranks, write `{name} slots=N`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_names_ports_slots_and_comments() {
        let hosts = parse("# rack 1\na slots=2\n\nb:7000 # spare\n::1\n[::2]:8000\n", 8).unwrap();
        let read = Vec::from_iter(hosts.iter().map(|host| (host.name(), host.port(), host.ranks)));
        let expected =
            [("a", None, 2), ("b", Some(7000), 8), ("::1", None, 8), ("::2", Some(8000), 8)];
        assert_eq!(read, expected.map(|(name, port, ranks)| (name.to_owned(), port, ranks)));
    }

    #[test]
    fn reads_what_other_tools_write() {
        let texts = [
            "\u{feff}a slots=2\r\nb\r\n",
            "a slots=2 max_slots=4 username=me\nb max_slots=1",
            "a\nb\na",
        ];
        for text in texts {
            let hosts = parse(text, 1).unwrap().into_iter().map(|host| (host.address, host.ranks));
            assert_eq!(Vec::from_iter(hosts), [("a".into(), 2), ("b".into(), 1)], "{text}");
        }
    }

    #[test]
    fn a_count_after_a_colon_is_not_taken_for_a_port() {
        for bad in ["a:2", "10.0.0.1:8", "[::1]:4", "a:", "a:x", "a:70000"] {
            let error = format!("{:#}", parse(bad, 1).unwrap_err());
            assert!(error.contains("slots=N"), "{bad}: {error}");
        }
    }

    #[test]
    fn names_the_line_that_is_wrong() {
        for bad in ["b slots=0", "b slots=x", "b 4", "b slots=1 more", "b slot=4", "-b", "a"] {
            let error = parse(&format!("a\n{bad}"), 8).unwrap_err();
            assert!(error.to_string().starts_with("line 2"), "{bad}: {error}");
        }
        assert!(parse("# nothing", 1).is_err());
    }
}
