//! Queues that only some of a NIC's packets pass: slow paths, the cables of a bond, caps on flows, and slow ways for some
//! connections. Each is a class of an `htb` under the NIC's shaper. A `u32` filter picks a path's packets, and nftables
//! picks a connection's, by a hash of its addresses and ports.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use super::namespace::tool;
use super::shaper::Bucket;
use super::{Fabric, address, in_parallel, nic_name, port_name};
use crate::error::Result;
use crate::scenario::{Direction, Fault};

/// Capped flows are hashed to so many classes. Two of a NIC's connections seldom share one. With four times as many,
/// each NIC took half a second to set up.
const CAP_CLASSES: usize = 256;

#[derive(Clone, Copy)]
enum Class {
    /// To this peer. The host's own takes whatever belongs to no other class.
    Path(usize),
    /// A cable, or a cap.
    Hashed(usize),
    /// By its place among the events that slow connections.
    SlowWay(usize),
}

impl Class {
    fn number(self) -> String {
        let number = match self {
            Self::Path(peer) => 1 + peer,
            Self::Hashed(index) => 0x1000 + index,
            Self::SlowWay(index) => 0x2000 + index,
        };
        format!("{number:x}")
    }

    /// The arguments of `tc class add` and `change`.
    fn settings(self, device: &str, bucket: Bucket) -> String {
        let (class, bits, burst) = (self.number(), (bucket.rate * 8.0) as u64, bucket.burst_bytes);
        format!(
            "dev {device} parent 2: classid 2:{class} htb rate {bits}bit burst {burst} \
             cburst {burst} quantum 65536\n"
        )
    }
}

/// The lines for `tc` that give a device these classes. The first is the default.
fn add(device: &str, classes: &[(Class, Bucket)]) -> String {
    let rest = classes[0].0.number();
    let mut script = format!("qdisc add dev {device} parent 1:1 handle 2: htb default {rest}\n");
    for &(class, bucket) in classes {
        let (number, queue) = (class.number(), bucket.queue_bytes);
        script += &format!("class add {}", class.settings(device, bucket));
        script += &format!("qdisc add dev {device} parent 2:{number} bfifo limit {queue}\n");
    }
    script
}

fn tc(script: &str) -> Result<()> {
    tool("tc", &["-batch", "-"], script).map(drop)
}

/// Replaces a table of nftables, in the calling thread's namespace, by one with this rule or with none.
fn set_rule(table: &str, rule: Option<&str>) -> Result<()> {
    let mut script = format!("add table {table}\ndelete table {table}\n");
    if let Some(rule) = rule {
        let hook = "type filter hook postrouting priority 0";
        script += &format!("table {table} {{ chain classes {{ {hook}; {rule} ; }}; }}\n");
    }
    tool("nft", &["-f", "-"], &script).map(drop)
}

fn hash(count: usize, seed: usize) -> String {
    format!("jhash ip saddr . ip daddr . tcp sport . tcp dport mod {count} seed {seed}")
}

/// The rule that deals connections out to so many hashed classes.
fn deal(count: usize, seed: usize) -> String {
    let classes = (0..count).map(|index| format!("{index} : 2:{}", Class::Hashed(index).number()));
    format!(
        "meta priority set {} map {{ {} }}",
        hash(count, seed),
        Vec::from_iter(classes).join(", ")
    )
}

impl Fabric<'_> {
    /// Gives the ways out of a host every class that the scenario will need.
    pub(super) fn add_classes(&self, host: usize) -> Result<()> {
        let faults = self.scenario.events.iter().map(|event| &event.fault);
        let peers: BTreeSet<_> = faults.filter_map(|f| Some(slow_path(f, host)?.0)).collect();
        let mut script = String::new();
        for rail in 0..self.scenario.rails {
            let (nic, full) = (nic_name(rail), self.bucket(host, rail));
            let mut classes = self.hashed_classes(host, rail);
            if classes.is_empty() {
                classes.extend([host].iter().chain(&peers).map(|&it| (Class::Path(it), full)));
            }
            for (_, class, factor) in self.slow_ways() {
                classes.push((class, Bucket { rate: full.rate * factor, ..full }));
            }
            if classes.len() == 1 {
                return Ok(());
            }
            script += &add(&nic, &classes);
            for &peer in &peers {
                let (class, to) = (Class::Path(peer).number(), address(peer, rail));
                let selector = format!("protocol ip prio 1 u32 match ip dst {to}/32");
                script += &format!("filter add dev {nic} parent 2: {selector} flowid 2:{class}\n");
            }
        }
        self.namespace(host).inside(|| {
            tc(&script)?;
            match self.hashed_classes(host, 0).len() {
                0 => Ok(()),
                count => set_rule("ip hashed", Some(&deal(count, 1))),
            }
        })
    }

    /// Gives the ways into the hosts their cables. The switch's hash owes nothing to the sender's.
    pub(super) fn hash_at_switch(&self) -> Result<()> {
        if self.scenario.cables == 1 {
            return Ok(());
        }
        let rails = self.scenario.rails;
        let nics = (0..self.scenario.hosts * rails).map(|nic| (nic / rails, nic % rails));
        let port = |(host, rail)| add(&port_name(host, rail), &self.hashed_classes(host, rail));
        tc(&String::from_iter(nics.map(port)))?;
        set_rule("bridge hashed", Some(&deal(self.scenario.cables, 2)))
    }

    fn hashed_classes(&self, host: usize, rail: usize) -> Vec<(Class, Bucket)> {
        let (count, rate) = match (self.scenario.flow_mbit, self.scenario.cables) {
            (Some(mbit), _) => (CAP_CLASSES, mbit * 1e6 / 8.0),
            (None, 1) => return Vec::new(),
            (None, cables) => (cables, self.scenario.full_rate(host, rail) / cables as f64),
        };
        let bucket = Bucket::for_rate(self.scenario, rate);
        (0..count).map(|index| (Class::Hashed(index), bucket)).collect()
    }

    /// The events that slow connections, each with its class and its factor.
    fn slow_ways(&self) -> impl Iterator<Item = (usize, Class, f64)> {
        let events = self.scenario.events.iter().enumerate();
        let ways = events.filter_map(|(index, event)| match event.fault {
            Fault::SlowFlows { factor, .. } | Fault::SlowConnection { factor, .. } => {
                Some((index, factor))
            }
            _ => None,
        });
        ways.enumerate().map(|(place, (event, factor))| (event, Class::SlowWay(place), factor))
    }

    pub(super) fn shape_path(&self, host: usize, peer: usize, faults: &[&Fault]) -> Result<()> {
        let paths = faults.iter().filter_map(|fault| slow_path(fault, host));
        let factor = paths.filter(|path| path.0 == peer).map(|path| path.1).fold(1.0, f64::min);
        let change = |rail| {
            let full = self.bucket(host, rail);
            let slowed = Bucket { rate: full.rate * factor, ..full };
            format!("class change {}", Class::Path(peer).settings(&nic_name(rail), slowed))
        };
        let script: String = (0..self.scenario.rails).map(change).collect();
        self.namespace(host).inside(|| tc(&script))
    }

    pub(super) fn shape_cable(
        &self,
        cable @ ((host, rail), number): ((usize, usize), usize),
        faults: &[&Fault],
    ) -> Result<()> {
        let (class, healthy) = self.hashed_classes(host, rail)[number];
        let change = |device: &str, way| {
            let rate = self.scenario.cable_rate(faults, cable, way);
            tc(&format!("class change {}", class.settings(device, Bucket { rate, ..healthy })))
        };
        self.namespace(host).inside(|| change(&nic_name(rail), Direction::Out))?;
        change(&port_name(host, rail), Direction::In)
    }

    /// Begins or ends a `slow_flows` or `slow_connection` event.
    pub fn divert(&self, event: usize, begins: bool) -> Result<()> {
        let Some((_, class, _)) = self.slow_ways().find(|way| way.0 == event) else {
            return Ok(());
        };
        let (only, one_in) = match self.scenario.events[event].fault {
            Fault::SlowFlows { host, one_in, .. } => (host, Some(one_in as usize)),
            Fault::SlowConnection { host, .. } => (Some(host), None),
            _ => unreachable!("only these have a slow way"),
        };
        let divert = || {
            let packets = match one_in {
                _ if !begins => None,
                Some(count) => Some(format!("{} == 0", hash(count, 3 + event))),
                None => busiest_connection()?.map(|(from, to)| {
                    format!(
                        "ip daddr {} tcp sport {} tcp dport {}",
                        to.ip(),
                        from.port(),
                        to.port()
                    )
                }),
            };
            let rule = packets.map(|it| format!("{it} meta priority set 2:{}", class.number()));
            set_rule(&format!("ip event{event}"), rule.as_deref())
        };
        let hosts = only.map_or(0..self.scenario.hosts, |host| host..host + 1);
        in_parallel(hosts.len(), |index| self.namespace(hosts.start + index).inside(divert))
            .map(drop)
    }
}

/// The two ends of the connection on which the calling thread's host has sent most.
fn busiest_connection() -> Result<Option<(SocketAddrV4, SocketAddrV4)>> {
    let options =
        ["--tcp", "--numeric", "--info", "--oneline", "--no-header", "state", "established"];
    Ok(tool("ss", &options, "")?.lines().filter_map(parse_connection).max().map(|it| (it.1, it.2)))
}

/// The bytes sent and the two ends, from a line of `ss`. An accepted connection's addresses are in IPv6's form.
fn parse_connection(line: &str) -> Option<(u64, SocketAddrV4, SocketAddrV4)> {
    let mut words = line.split_ascii_whitespace().skip(2);
    let mut end = || {
        let (host, port) = words.next()?.rsplit_once(':')?;
        let host = host.trim_start_matches("[::ffff:").split([']', '%']).next()?;
        Some(SocketAddrV4::new(host.parse().ok()?, port.parse().ok()?))
    };
    let (from, to) = (end()?, end()?);
    Some((words.find_map(|word| word.strip_prefix("bytes_sent:"))?.parse().ok()?, from, to))
}

/// The other end and the factor, if `fault` slows a path from `from`.
fn slow_path(fault: &Fault, from: usize) -> Option<(usize, f64)> {
    match *fault {
        Fault::SlowPair { host, peer, factor } if host == from => Some((peer, factor)),
        Fault::SlowPair { host, peer, factor } if peer == from => Some((host, factor)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dialled_and_accepted_connections_are_both_read() {
        let ends = ("10.1.0.2:7".parse().unwrap(), "10.1.0.3:40".parse().unwrap());
        for addresses in
            ["10.1.0.2%rail0:7 10.1.0.3:40", "[::ffff:10.1.0.2]:7 [::ffff:10.1.0.3]:40"]
        {
            let line = format!("0 0 {addresses} cubic cwnd:10 bytes_sent:99 bytes_acked:9");
            assert_eq!(parse_connection(&line), Some((99, ends.0, ends.1)));
        }
    }
}
