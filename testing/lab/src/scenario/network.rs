//! The rates and queues of a scenario's links.

use std::ops::Range;
use std::time::Duration;

use super::{Direction, Fault, NicSpeed, Scenario, is_time, require};

/// Room for a few offloaded batches.
const MIN_DEFAULT_QUEUE_BYTES: u32 = 256 << 10;
/// A smaller queue would drop every offloaded batch.
const MIN_QUEUE_BYTES: u32 = 64 << 10;

impl Scenario {
    pub(super) fn validate_network(&self) -> Result<(), String> {
        require((1..=self.hosts).contains(&self.racks), "`racks` must be from 1 to `hosts`")?;
        let sizes_fit = self.sites.iter().all(|size| (1..self.hosts).contains(size))
            && self.sites.iter().sum::<usize>() == self.hosts;
        require(
            self.sites.is_empty() || sizes_fit && self.racks == 1,
            "`sites` must be two or more counts that add up to `hosts`, and excludes `racks`",
        )?;
        require(
            is_time(&self.site_rtt_ms) && self.sites.is_empty() == (self.site_rtt_ms == 0.0),
            "`sites` and a positive `site_rtt_ms` go together",
        )?;
        require(
            (1.0..=1e3).contains(&self.oversubscription),
            "`oversubscription` must be from 1 to 1000",
        )?;
        require((0.0..=1e3).contains(&self.queue_ms), "`queue_ms` must be from 0 to 1000")?;
        require(
            self.queue_bytes.is_none_or(|bytes| bytes >= MIN_QUEUE_BYTES),
            "`queue_bytes` must be at least 65536",
        )?;
        require((1..=16).contains(&self.cables), "`cables` must be from 1 to 16")?;
        require(
            self.flow_mbit.is_none_or(|mbit| (1.0..=1e6).contains(&mbit) && self.cables == 1),
            "`flow_mbit` must be from 1 to 1000000, and excludes `cables`",
        )?;
        require((1280..=9000).contains(&self.mtu), "`mtu` must be from 1280 to 9000")?;
        require(is_time(&self.rtt_spread_ms), "`rtt_spread_ms` is out of range")?;
        require(is_time(&self.jitter_ms), "`jitter_ms` is out of range")
    }

    /// What `rtt_spread_ms` adds to the way between two hosts, in each direction.
    pub fn pair_delay(&self, a: usize, b: usize) -> Duration {
        let pair = (a.min(b) as u64) << 48 | (a.max(b) as u64) << 32;
        let mut rng = fastrand::Rng::with_seed(self.seed ^ pair).fork();
        Duration::from_secs_f64(self.rtt_spread_ms / 2e3 * rng.f64())
    }

    /// A healthy NIC's rate each way, in bytes a second.
    pub fn full_rate(&self, host: usize, rail: usize) -> f64 {
        let is_it = |nic: &&NicSpeed| nic.host == host && nic.rail.is_none_or(|r| r == rail);
        let special = self.nics.iter().rfind(is_it).map(|nic| nic.mbit);
        special.unwrap_or(self.rail_mbit.cycled(rail)) * 1e6 / 8.0
    }

    /// Whether every connection has to pass a cable of a bond, or a cap of its own.
    pub fn limits_each_connection(&self) -> bool {
        self.cables > 1 || self.flow_mbit.is_some()
    }

    /// The rate of one cable of a bond, under the faults in force. The worst of them counts.
    pub fn cable_rate(
        &self,
        faults: &[&Fault],
        (nic, number): ((usize, usize), usize),
        way: Direction,
    ) -> f64 {
        let factor = |fault: &&Fault| match **fault {
            Fault::SlowCable { host, rail, cable, factor, direction } => {
                (((host, rail), cable) == (nic, number) && direction.covers(way)).then_some(factor)
            }
            _ => None,
        };
        let healthy = self.full_rate(nic.0, nic.1) / self.cables as f64;
        healthy * faults.iter().filter_map(factor).fold(1.0, f64::min)
    }

    /// The queue of a link that is built for `rate` bytes a second.
    pub fn queue_bytes(&self, rate: f64) -> u32 {
        let timed = (rate * self.queue_ms / 1e3).min(i32::MAX.into()) as u32;
        self.queue_bytes.unwrap_or(timed.max(MIN_DEFAULT_QUEUE_BYTES))
    }

    /// How many racks there are. Each site is wired as one.
    pub fn racks(&self) -> usize {
        self.racks.max(self.sites.len())
    }

    /// Racks hold consecutive hosts: as many as their sites have, or else as evenly as they can.
    pub fn rack_of(&self, host: usize) -> usize {
        let mut end = 0;
        let site = self.sites.iter().position(|size| {
            end += size;
            host < end
        });
        site.unwrap_or(host * self.racks / self.hosts)
    }

    /// A healthy uplink's rate each way, in bytes a second. Each rack has one on each rail.
    pub fn uplink_rate(&self, rack: usize, rail: usize) -> f64 {
        let hosts = (0..self.hosts).filter(|&host| self.rack_of(host) == rack);
        hosts.map(|host| self.full_rate(host, rail)).sum::<f64>() / self.oversubscription
    }

    /// The rails that a fault's optional `rail` stands for.
    pub fn rails_or_all(&self, rail: Option<usize>) -> Range<usize> {
        rail.map_or(0..self.rails, |rail| rail..rail + 1)
    }

    /// An uplink's rate under the faults in force. The worst of them counts.
    pub fn slowed_uplink_rate(
        &self,
        faults: &[&Fault],
        link: (usize, usize),
        way: Direction,
    ) -> f64 {
        let factor = |fault: &&Fault| match **fault {
            Fault::SlowUplink { rack, rail, factor, direction } => {
                let is_it = rack == link.0 && self.rails_or_all(rail).contains(&link.1);
                (is_it && direction.covers(way)).then_some(factor)
            }
            _ => None,
        };
        self.uplink_rate(link.0, link.1) * faults.iter().filter_map(factor).fold(1.0, f64::min)
    }
}
