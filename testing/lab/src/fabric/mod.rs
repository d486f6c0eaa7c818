//! The test network: a namespace for each host, and a bridge for each rail in the lab's own
//! namespace, the *switch*. Every NIC is shaped at both ends, one for each direction. With racks,
//! each has bridges of its own, and a shaped uplink from each to that rail's bridge.

mod classes;
mod delay_line;
mod filter;
mod kernel;
mod namespace;
mod other_job;
mod shaper;
pub mod tcp;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::error::{Context, Error, Result};
use crate::record::{Traffic, now};
use crate::scenario::{Direction, Fault, HostState, Scenario};
use delay_line::Line;
use kernel::Kernel;
pub use namespace::Namespace;
use namespace::tool;
use other_job::OtherJob;
use shaper::{Bucket, Shaper};

/// Bytes a second. No machine here fills such a NIC, and a shaper would only cost processor time.
const UNSHAPED_RATE: f64 = 400e9 / 8.0;

pub fn nic_name(rail: usize) -> String {
    format!("rail{rail}")
}

fn port_name(host: usize, rail: usize) -> String {
    format!("h{host}r{rail}")
}

/// The ends of an uplink, by the way in which they send: out of the rack, and into it.
fn uplink_names(rack: usize, rail: usize) -> [(Direction, String); 2] {
    [(Direction::Out, format!("up{rack}r{rail}")), (Direction::In, format!("down{rack}r{rail}"))]
}

pub fn address(host: usize, rail: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, rail as u8 + 1, (host / 250) as u8, (host % 250) as u8 + 1)
}

/// The host that has this address, if any could.
fn host_at(address: Ipv4Addr) -> Option<usize> {
    let [.., high, low] = address.octets().map(usize::from);
    Some(high * 250 + low.checked_sub(1)?)
}

fn mac(host: usize, rail: usize) -> String {
    let [a, b, c, d] = address(host, rail).octets();
    format!("02:00:{a:02x}:{b:02x}:{c:02x}:{d:02x}")
}

/// The share of its full rate that the faults leave a NIC in one direction. The worst one counts.
pub fn slowdown(faults: &[&Fault], nic: (usize, usize), way: Direction) -> f64 {
    let factor = |fault: &&Fault| match **fault {
        Fault::SlowRail { host, rail, factor, direction } if (host, rail) == nic => {
            direction.covers(way).then_some(factor)
        }
        Fault::SlowHost { host, factor, direction } if host == nic.0 => {
            direction.covers(way).then_some(factor)
        }
        _ => None,
    };
    faults.iter().filter_map(factor).fold(1.0, f64::min)
}

pub struct Fabric<'a> {
    scenario: &'a Scenario,
    hosts: Vec<Host>,
    switch: Shaper,
    /// The machine that other jobs send from. It is on no rack, and its NICs are not shaped.
    outside: Option<Namespace>,
    /// By event.
    other_jobs: Mutex<BTreeMap<usize, OtherJob>>,
}

struct Host {
    namespace: Namespace,
    shaper: Shaper,
    /// For each NIC.
    kernels: Vec<Arc<Kernel>>,
}

impl<'a> Fabric<'a> {
    /// Builds the network. The calling thread must be in an empty network namespace.
    pub fn build(scenario: &'a Scenario) -> Result<Self> {
        namespace::disable_ipv6_and_bridge_filter();
        if scenario.events.iter().any(|event| event.fault.drops_packets()) {
            filter::install(scenario, &[])?;
        }
        let hosts = in_parallel(scenario.hosts, |_| {
            let namespace = Namespace::new()?;
            let kernels = (0..scenario.rails).map(|_| Arc::default()).collect();
            Ok(Host { shaper: namespace.inside(Shaper::open)?, namespace, kernels })
        })?;
        let events = scenario.events.iter().enumerate();
        let other_jobs: BTreeMap<_, _> = events
            .filter(|(_, event)| matches!(event.fault, Fault::OtherJob { .. }))
            .map(|(index, _)| (index, OtherJob::default()))
            .collect();
        let outside = (!other_jobs.is_empty()).then(Namespace::new).transpose()?;
        let other_jobs = Mutex::new(other_jobs);
        let fabric = Self { scenario, hosts, switch: Shaper::open()?, outside, other_jobs };
        fabric.wire()?;
        fabric.configure_outside()?;
        if scenario.racks() > 1 {
            (0..scenario.racks()).try_for_each(|rack| fabric.shape_uplinks(rack, &[]))?;
        }
        in_parallel(scenario.hosts, |host| fabric.configure(host))?;
        fabric.hash_at_switch()?;
        Ok(fabric)
    }

    pub fn namespace(&self, host: usize) -> &Namespace {
        &self.hosts[host].namespace
    }

    /// Holds or releases the packets of a starved host.
    pub fn starve(&self, state: &HostState) {
        let kernels = self.hosts[state.host].kernels.iter();
        kernels.zip(&state.nics).for_each(|(kernel, &nic)| kernel.set(nic));
    }

    /// Makes the bridges, the uplinks, and a link on each rail to every machine.
    fn wire(&self) -> Result<()> {
        let (scenario, mtu, mut script) = (self.scenario, self.scenario.mtu, String::new());
        let add_bridge =
            |name: &str| format!("link add {name} mtu {mtu} up type bridge mcast_snooping 0\n");
        let plug =
            |port: &str, bridge: &str| format!("link set {port} mtu {mtu} master {bridge} up\n");
        for rail in 0..scenario.rails {
            let spine = format!("br{rail}");
            let leaf = |rack| {
                if scenario.racks() > 1 { format!("br{rail}k{rack}") } else { spine.clone() }
            };
            script += &add_bridge(&spine);
            for rack in (0..scenario.racks()).filter(|_| scenario.racks() > 1) {
                let [(_, up), (_, down)] = uplink_names(rack, rail);
                script += &add_bridge(&leaf(rack));
                if scenario.sites.is_empty() {
                    script += &format!("link add {up} type veth peer {down}\n");
                } else {
                    // A round trip crosses two sites' uplinks, in each direction.
                    let line = Line { delay_s: scenario.site_rtt_ms / 4e3, ..Line::default() };
                    delay_line::connect(&up, None, &down, [line.clone(), line])?;
                }
                script += &(plug(&up, &leaf(rack)) + &plug(&down, &spine));
            }
            for (index, host) in self.hosts.iter().enumerate() {
                let port = port_name(index, rail);
                script += &self.add_link(&port, &host.namespace, rail, self.lines(index, rail))?;
                script += &plug(&port, &leaf(scenario.rack_of(index)));
            }
            if let Some(outside) = &self.outside {
                let port = format!("outside{rail}");
                let lines = [self.plain_line(), self.plain_line()];
                script += &(self.add_link(&port, outside, rail, lines)? + &plug(&port, &spine));
            }
        }
        tool("ip", &["-batch", "-"], &script).map(drop)
    }

    /// Joins a new port to a new NIC of `machine`. Returns what is left for `ip` to do.
    fn add_link(
        &self,
        port: &str,
        machine: &Namespace,
        rail: usize,
        lines: [Line; 2],
    ) -> Result<String> {
        let nic = nic_name(rail);
        if lines.iter().any(Line::holds_packets) {
            return delay_line::connect(port, Some(machine), &nic, lines).map(|()| String::new());
        }
        Ok(format!("link add {port} type veth peer {nic} netns {}\n", machine.path()))
    }

    /// A round trip crosses four delay lines: two hosts' links, in each direction.
    fn plain_line(&self) -> Line {
        let Scenario { rtt_ms, jitter_ms, .. } = self.scenario;
        Line { delay_s: rtt_ms / 4e3, jitter_s: jitter_ms / 4e3, ..Line::default() }
    }

    /// The ways into a NIC, and out of it.
    fn lines(&self, host: usize, rail: usize) -> [Line; 2] {
        let scenario = self.scenario;
        let mut starved =
            (0..scenario.events.len()).flat_map(|event| scenario.starved_hosts(event));
        let is_held = starved.any(|it| it.host == host && it.holds_packets(rail));
        let line = Line {
            kernel: is_held.then(|| self.hosts[host].kernels[rail].clone()),
            ..self.plain_line()
        };
        let senders = (0..scenario.hosts).filter(|_| scenario.rtt_spread_ms > 0.0);
        let sender_delays = senders.map(|sender| scenario.pair_delay(sender, host)).collect();
        // The shaper goes on while the kernel should be stopped. That time must not be made up for.
        let catching_up_rate = Some(scenario.full_rate(host, rail));
        [Line { sender_delays, ..line.clone() }, Line { catching_up_rate, ..line }]
    }

    fn configure_outside(&self) -> Result<()> {
        let Some(outside) = &self.outside else { return Ok(()) };
        let (mtu, mut script) = (self.scenario.mtu, String::new());
        for rail in 0..self.scenario.rails {
            let (nic, address) = (nic_name(rail), address(self.scenario.hosts, rail));
            _ = writeln!(script, "link set {nic} mtu {mtu} up\naddress add {address}/16 dev {nic}");
        }
        outside.inside(|| tool("ip", &["-batch", "-"], &script)).map(drop)
    }

    fn configure(&self, host: usize) -> Result<()> {
        let loses = |event: &crate::scenario::Event| event.fault.loses_by_chance();
        let (mtu, mut script) = (self.scenario.mtu, "link set lo up\n".to_owned());
        for rail in 0..self.scenario.rails {
            let nic = nic_name(rail);
            if self.scenario.events.iter().any(loses) {
                // Otherwise a lost "packet" would be a whole offloaded batch of them.
                _ = writeln!(script, "link set {nic} gso_max_segs 1");
            }
            _ = writeln!(script, "link set {nic} mtu {mtu} address {} up", mac(host, rail));
            _ = writeln!(script, "address add {}/16 dev {nic}", address(host, rail));
            // Permanent ARP entries don't count towards the kernel's limit on neighbours, which all
            // namespaces share.
            for peer in (0..self.scenario.hosts).filter(|&peer| peer != host) {
                let (ip, mac) = (address(peer, rail), mac(peer, rail));
                _ = writeln!(script, "neighbour add {ip} lladdr {mac} dev {nic} nud permanent");
            }
        }
        self.namespace(host).inside(|| tool("ip", &["-batch", "-"], &script))?;
        if self.is_shaped() {
            (0..self.scenario.rails).try_for_each(|rail| self.shape_nic((host, rail), &[]))?;
        }
        self.add_classes(host)
    }

    fn is_shaped(&self) -> bool {
        let Scenario { hosts, rails, events, .. } = self.scenario;
        let mut rates =
            (0..hosts * rails).map(|nic| self.scenario.full_rate(nic / rails, nic % rails));
        !events.is_empty()
            || self.scenario.racks() > 1
            || self.scenario.limits_each_connection()
            || rates.any(|rate| rate < UNSHAPED_RATE)
    }

    /// Makes the network agree with the faults in force, after `changed` began or ended.
    pub fn update(&self, changed: &Fault, faults: &[&Fault]) -> Result<()> {
        match *changed {
            Fault::SlowRail { host, rail, .. } => self.shape_nic((host, rail), faults),
            Fault::SlowHost { host, .. } => {
                (0..self.scenario.rails).try_for_each(|rail| self.shape_nic((host, rail), faults))
            }
            Fault::SlowPair { host, peer, .. } => {
                self.shape_path(host, peer, faults).and(self.shape_path(peer, host, faults))
            }
            Fault::SlowCable { host, rail, cable, .. } => {
                self.shape_cable(((host, rail), cable), faults)
            }
            Fault::SlowUplink { rack, .. } => self.shape_uplinks(rack, faults),
            _ if changed.drops_packets() => filter::install(self.scenario, faults),
            _ => Ok(()),
        }
    }

    /// Begins or ends the flows of an `other_job` event.
    pub fn run_other_job(&self, event: usize, begins: bool) -> Result<()> {
        let (fault, mut jobs) = (&self.scenario.events[event].fault, self.other_jobs());
        let (&Fault::OtherJob { host, rail, flows }, Some(job), Some(outside)) =
            (fault, jobs.get_mut(&event), &self.outside)
        else {
            return Ok(());
        };
        job.stop();
        let rails = self.scenario.rails_or_all(rail).filter(|_| begins);
        let mut nics = rails.flat_map(|rail| std::iter::repeat_n((host, rail), flows));
        nics.try_for_each(|nic| job.add(outside, self.namespace(host), nic))
    }

    fn other_jobs(&self) -> MutexGuard<'_, BTreeMap<usize, OtherJob>> {
        self.other_jobs.lock().expect("no thread panics while it holds the other jobs")
    }

    /// Aborts all of a host's established connections, with a reset to each peer.
    pub fn reset_connections(&self, host: usize) -> Result<()> {
        let arguments = ["--kill", "--tcp", "--numeric", "state", "established"];
        self.namespace(host).inside(|| tool("ss", &arguments, "")).map(drop)
    }

    fn shape_nic(&self, nic: (usize, usize), faults: &[&Fault]) -> Result<()> {
        let (host, rail) = nic;
        let full = self.bucket(host, rail);
        let slowed = |way| Bucket { rate: full.rate * slowdown(faults, nic, way), ..full };
        self.hosts[host].shaper.set(&nic_name(rail), slowed(Direction::Out))?;
        self.switch.set(&port_name(host, rail), slowed(Direction::In))
    }

    fn shape_uplinks(&self, rack: usize, faults: &[&Fault]) -> Result<()> {
        for rail in 0..self.scenario.rails {
            let full = Bucket::for_rate(self.scenario, self.scenario.uplink_rate(rack, rail));
            for (way, device) in uplink_names(rack, rail) {
                let rate = self.scenario.slowed_uplink_rate(faults, (rack, rail), way);
                self.switch.set(&device, Bucket { rate, ..full })?;
            }
        }
        Ok(())
    }

    fn bucket(&self, host: usize, rail: usize) -> Bucket {
        Bucket::for_rate(self.scenario, self.scenario.full_rate(host, rail))
    }

    /// Reads every NIC's counters, at the switch.
    pub fn traffic(&self) -> Result<Traffic> {
        let table = std::fs::read_to_string("/proc/self/net/dev").context("reading counters")?;
        let zeros = vec![0; self.scenario.hosts * self.scenario.rails];
        let other_jobs =
            self.other_jobs().iter().map(|(&event, job)| (event, job.delivered_bytes())).collect();
        let mut traffic = Traffic { at: now(), sent: zeros.clone(), received: zeros, other_jobs };
        let parse = |line: &str| {
            let (name, counters) = line.trim_start().strip_prefix('h')?.split_once(':')?;
            let (host, rail) = name.split_once('r')?;
            let nic =
                host.parse::<usize>().ok()? * self.scenario.rails + rail.parse::<usize>().ok()?;
            let mut counters = counters.split_ascii_whitespace();
            Some((nic, counters.next()?.parse().ok()?, counters.nth(7)?.parse().ok()?))
        };
        for (nic, from_host, to_host) in table.lines().filter_map(parse) {
            (traffic.sent[nic], traffic.received[nic]) = (from_host, to_host);
        }
        Ok(traffic)
    }

    /// The job's bytes that have been delivered to hosts so far, and the packets that found a queue
    /// of the switch full. Unlike a device's counters, a shaper's include the headers of every
    /// packet in an offloaded batch.
    pub fn totals(&self) -> Result<(u64, u64)> {
        if !self.is_shaped() {
            return Ok((self.traffic()?.received.iter().sum(), 0));
        }
        let text = tool("tc", &["-statistics", "-json", "qdisc", "show"], "")?;
        let mut shapers: Vec<serde_json::Value> =
            serde_json::from_str(&text).explain(Error::Network, "reading tc's statistics")?;
        // A shaper's counts include those of the classes under it.
        shapers.retain(|it| it["kind"] == "tbf");
        let ports =
            shapers.iter().filter(|it| it["dev"].as_str().is_some_and(|dev| dev.starts_with('h')));
        let bytes: u64 = ports.filter_map(|shaper| shaper["bytes"].as_u64()).sum();
        let theirs: u64 = self.other_jobs().values().map(OtherJob::delivered_bytes).sum();
        let drops = shapers.iter().filter_map(|shaper| shaper["drops"].as_u64()).sum();
        Ok((bytes.saturating_sub(theirs), drops))
    }
}

fn in_parallel<T: Send>(count: usize, work: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let (share, work) = (count.div_ceil(8), &work);
    std::thread::scope(|scope| {
        let start = |first: usize| {
            scope.spawn(move || (first..count.min(first + share)).map(work).collect::<Vec<_>>())
        };
        let threads: Vec<_> = (0..count).step_by(share).map(start).collect();
        threads.into_iter().flat_map(namespace::join).collect()
    })
}
