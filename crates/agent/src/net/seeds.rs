//! Turning the user's seeds into addresses. Look-ups run on threads of their own, since a name server may hang.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use driftsum_ipc::{DEFAULT_PORT, Options, REPORT_START_AFTER};
use driftsum_protocol::Fault;

const LOOKUP_THREADS: usize = 8;
const MAX_ADDRESSES_OF_NAME: usize = 16;
const RETRY_EVERY: Duration = Duration::from_millis(500);

/// Once some seed has an address, the start waits this long for the other names.
const WAIT_FOR_MORE: Duration = Duration::from_millis(500);

/// A container's name may resolve only a while after it has started.
const WAIT_FOR_FIRST: Duration = Duration::from_secs(60);

/// Where some host of the job may listen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed {
    pub address: SocketAddr,
    /// Its index in the user's list.
    pub place: usize,
    /// No port was given, so the agent may be on any of the fallback ports.
    pub roams: bool,
    /// The seed was a host name. That may resolve to loopback here, and yet to a real address on other hosts.
    pub named: bool,
    /// Its name has other addresses of the same family, and other hosts may know it by any of them.
    pub is_one_of_several: bool,
}

impl Seed {
    fn new(place: usize, ip: IpAddr, port: Option<u16>, named: bool) -> Seed {
        let address = SocketAddr::new(ip.to_canonical(), port.unwrap_or(DEFAULT_PORT));
        Seed { address, place, roams: port.is_none(), named, is_one_of_several: false }
    }
}

struct Name {
    place: usize,
    host: String,
    port: Option<u16>,
}

/// Delivers seeds whose names resolve late.
pub type Lookups = Receiver<Seed>;

/// Returns the seeds that have resolved, in the user's order, and a channel for the rest. At least one has resolved.
pub fn resolve(options: &Options) -> Result<(Vec<Seed>, Lookups), Box<Fault>> {
    let this_machine = ["localhost".to_owned()];
    let texts = if options.seeds.is_empty() { &this_machine } else { &options.seeds[..] };
    let (mut found, mut names) = (Vec::new(), Vec::new());
    for (place, text) in texts.iter().enumerate() {
        let (host, port) = split(text).ok_or_else(|| {
            Fault::Config(format!("the seed {text:?} in DRIFTSUM_SEEDS is not addr or addr:port"))
        })?;
        let port = port.or(options.port);
        match if host == "localhost" { "127.0.0.1" } else { host }.parse::<IpAddr>() {
            // A server's way to say "here, for all comers".
            Ok(ip) if ip.is_unspecified() => {
                found.push(Seed::new(place, Ipv4Addr::LOCALHOST.into(), port, true))
            }
            Ok(ip) => found.push(Seed::new(place, ip, port, false)),
            Err(_) => names.push(Name { place, host: host.to_owned(), port }),
        }
    }
    let lookups = look_up(names);
    let (began, for_first) = (Instant::now(), WAIT_FOR_FIRST.min(options.timeout / 2));
    let left = |any| if any { WAIT_FOR_MORE } else { for_first }.saturating_sub(began.elapsed());
    if found.is_empty() && for_first > REPORT_START_AFTER {
        match lookups.recv_timeout(REPORT_START_AFTER) {
            Ok(seed) => found.push(seed),
            Err(_) => tracing::warn!(
                "still starting after {REPORT_START_AFTER:?}: no name server knows the seeds {}. \
                 Check DRIFTSUM_SEEDS, or MASTER_ADDR",
                texts[..texts.len().min(4)].join(", ")
            ),
        }
    }
    while let Ok(seed) = lookups.recv_timeout(left(!found.is_empty())) {
        found.push(seed);
    }
    if found.is_empty() {
        let seeds = format!("{}, which no name server knows", texts.join(", "));
        return Err(Fault::NoSeed { seeds }.into());
    }
    found.sort_by_key(|seed| seed.place);
    Ok((found, lookups))
}

/// Reads `host`, `host:port`, a bare IPv6 address, or one in brackets with or without a port.
pub fn split(text: &str) -> Option<(&str, Option<u16>)> {
    let (host, port) = match text.rsplit_once(':') {
        Some((host, port)) if host.ends_with(']') || !host.contains(':') => {
            (host, Some(port.parse().ok().filter(|&port| port != 0)?))
        }
        _ => (text, None),
    };
    let host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host);
    (!host.is_empty()).then_some((host, port))
}

fn look_up(mut names: Vec<Name>) -> Lookups {
    let (sender, lookups) = mpsc::channel();
    let share = names.len().div_ceil(LOOKUP_THREADS);
    while !names.is_empty() {
        let (names, sender) = (names.split_off(names.len().saturating_sub(share)), sender.clone());
        // Without a thread these names stay unresolved, which is reported if no other seed has an address.
        let _ = std::thread::Builder::new().spawn(move || keep_looking(names, &sender));
    }
    lookups
}

fn keep_looking(mut names: Vec<Name>, found: &Sender<Seed>) {
    for round in 1.. {
        names.retain(|name| {
            let addresses = (name.host.as_str(), 0).to_socket_addrs().into_iter().flatten();
            let usable = |ip: &IpAddr| !matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
            // Sorted, with IPv4 first, since name servers shuffle their answers.
            let all = BTreeSet::from_iter(addresses.map(|it| it.ip()).filter(usable));
            for &ip in all.iter().take(MAX_ADDRESSES_OF_NAME) {
                let alike =
                    all.iter().filter(|it| it.is_ipv4() == ip.is_ipv4() && !it.is_loopback());
                let is_one_of_several = alike.count() > 1;
                let seed = Seed { is_one_of_several, ..Seed::new(name.place, ip, name.port, true) };
                let _ = found.send(seed);
            }
            all.is_empty()
        });
        if names.is_empty() {
            return;
        }
        // Back off, since a name that never resolves must not load the name server for the whole job.
        std::thread::sleep(RETRY_EVERY * round);
    }
}

#[cfg(test)]
mod tests {
    use super::split;

    #[test]
    fn seeds_take_every_usual_form() {
        assert_eq!(split("node-1"), Some(("node-1", None)));
        assert_eq!(split("10.0.0.1:99"), Some(("10.0.0.1", Some(99))));
        assert_eq!(split("fd00::1"), Some(("fd00::1", None)));
        assert_eq!(split("[fd00::1]"), Some(("fd00::1", None)));
        assert_eq!(split("[fd00::1]:99"), Some(("fd00::1", Some(99))));
        assert!(["", ":1", "a:", "a:0", "a:70000"].into_iter().all(|text| split(text).is_none()));
    }
}
