//! A scenario: a cluster, a workload and the faults that hit it. `scenarios/README.md` documents
//! the keys.

mod collective;
mod event;
pub mod generate;
mod network;
mod starvation;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::data::Data;
use crate::error::{Context, Error, Result};
pub use collective::Collective;
pub use event::{Direction, Event, Fault};
pub use starvation::{HostState, NicState, Pauses, Starvation};

/// A Linux bridge has no more ports than this.
const MAX_HOSTS: usize = 1023;
const MAX_RAILS: usize = 64;
const MAX_RANKS_PER_HOST: usize = 1024;
const JUMBO_MTU: u32 = 9000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub about: String,
    pub hosts: usize,
    pub ranks_per_host: Each<usize>,
    pub rails: usize,
    pub rail_mbit: Each<f64>,
    pub nics: Vec<NicSpeed>,
    // These three are printed only if they are set, so that an older build can read what `--print` gives.
    #[serde(skip_serializing_if = "is_one")]
    pub cables: usize,
    #[serde(skip_serializing_if = "is_jumbo")]
    pub mtu: u32,
    #[serde(skip_serializing_if = "is_zero")]
    pub rtt_spread_ms: f64,
    pub flow_mbit: Option<f64>,
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    pub queue_ms: f64,
    pub queue_bytes: Option<u32>,
    pub racks: usize,
    pub sites: Vec<usize>,
    pub site_rtt_ms: f64,
    pub oversubscription: f64,
    pub steps: u64,
    pub duration_s: Option<f64>,
    pub collective: Collective,
    pub bytes: Each<u64>,
    pub buckets: u64,
    pub replicas: Option<usize>,
    pub transactions: bool,
    pub state_bytes: Option<u64>,
    #[serde(skip_serializing_if = "is_true")]
    pub followers: bool,
    pub shared_buffers: bool,
    pub compute_ms: f64,
    pub seed: u64,
    pub data: Data,
    /// Off unless asked for, so that it hides no loss in a figure in floors.
    pub compress: bool,
    pub seeds: Option<usize>,
    pub max_missing: usize,
    pub patience_s: f64,
    pub silence_s: Option<f64>,
    pub timeout_s: f64,
    pub max_slowdown: Option<f64>,
    pub expect: Expect,
    pub events: Vec<Event>,
}

/// One value for all, or a list of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a number or a list of numbers")]
pub enum Each<T> {
    Same(T),
    Listed(Vec<T>),
}

impl<T: Copy> Each<T> {
    pub fn values(&self) -> &[T] {
        match self {
            Self::Same(value) => std::slice::from_ref(value),
            Self::Listed(values) => values,
        }
    }

    fn cycled(&self, index: usize) -> T {
        self.values()[index % self.values().len()]
    }

    fn fits(&self, count: usize) -> bool {
        matches!(self, Self::Same(_)) || self.values().len() == count
    }
}

/// A NIC, or all of a host's, built for another speed than its rail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NicSpeed {
    pub host: usize,
    pub rail: Option<usize>,
    pub mbit: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Expect {
    All,
    Survivors,
    Stall,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            about: String::new(),
            hosts: 0,
            ranks_per_host: Each::Same(1),
            rails: 1,
            rail_mbit: Each::Same(0.0),
            nics: Vec::new(),
            cables: 1,
            flow_mbit: None,
            mtu: JUMBO_MTU,
            rtt_ms: 0.0,
            rtt_spread_ms: 0.0,
            jitter_ms: 0.0,
            queue_ms: 20.0,
            queue_bytes: None,
            racks: 1,
            sites: Vec::new(),
            site_rtt_ms: 0.0,
            oversubscription: 1.0,
            steps: 0,
            duration_s: None,
            collective: Collective::AllReduce,
            bytes: Each::Listed(Vec::new()),
            buckets: 1,
            replicas: None,
            transactions: false,
            state_bytes: None,
            followers: true,
            shared_buffers: false,
            compute_ms: 100.0,
            seed: 1,
            data: Data::Normal,
            compress: false,
            seeds: None,
            max_missing: 0,
            patience_s: 20.0,
            silence_s: None,
            timeout_s: 60.0,
            max_slowdown: None,
            expect: Expect::All,
            events: Vec::new(),
        }
    }
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).explain(Error::Scenario, path.display())?;
        Self::parse(&text)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text).map_err(|e| Error::Scenario(e.to_string()))?;
        scenario.validate().map_err(Error::Scenario)?;
        Ok(scenario)
    }

    /// The same scenario with some keys changed. Each change is `key=value`, in TOML.
    pub fn with(self, changes: &[String]) -> Result<Self> {
        if changes.is_empty() {
            return Ok(self);
        }
        let mut keys = toml::Table::try_from(self).context("printing the scenario")?;
        for change in changes {
            let Some((key, value)) = change.split_once('=') else {
                return Err(Error::Scenario(format!("`{change}` is not KEY=VALUE")));
            };
            keys.insert(key.trim().into(), value.trim().parse().unwrap_or_else(|_| value.into()));
        }
        Self::parse(&keys.to_string())
    }

    fn validate(&self) -> std::result::Result<(), String> {
        let (ranks, sizes) = (self.ranks_per_host.values(), self.bytes.values());
        require((1..=MAX_HOSTS).contains(&self.hosts), "`hosts` must be from 1 to 1023")?;
        require((1..=MAX_RAILS).contains(&self.rails), "`rails` must be from 1 to 64")?;
        require(
            self.ranks_per_host.fits(self.hosts)
                && ranks.iter().all(|count| (1..=MAX_RANKS_PER_HOST).contains(count)),
            "`ranks_per_host` must be from 1 to 1024, or a list with one such entry a host",
        )?;
        let is_speed = |mbit: &f64| (1.0..=1e6).contains(mbit);
        require(
            self.rail_mbit.fits(self.rails) && self.rail_mbit.values().iter().all(is_speed),
            "`rail_mbit` must be from 1 to 1000000, or a list with one such entry a rail",
        )?;
        let exists = |nic: &NicSpeed| nic.host < self.hosts && nic.rail < Some(self.rails);
        require(
            self.nics.iter().all(|nic| exists(nic) && is_speed(&nic.mbit)),
            "each of `nics` must name an existing NIC, and a speed from 1 to 1000000",
        )?;
        self.validate_network()?;
        require((1..=u32::MAX.into()).contains(&self.steps), "`steps` must be at least 1")?;
        require(
            !sizes.is_empty() && sizes.iter().all(|size| size % 4 == 0),
            "`bytes` must list at least one size, each a multiple of 4",
        )?;
        require((1..=1024).contains(&self.buckets), "`buckets` must be from 1 to 1024")?;
        require(
            self.replicas.is_none_or(|count| self.world_size().is_multiple_of(count)),
            "`replicas` must divide the number of ranks",
        )?;
        require(
            !self.is_in_lockstep() || self.expect == Expect::All,
            "`replicas` needs `expect = all`, or `transactions`",
        )?;
        self.validate_collective()?;
        require(!self.transactions || self.expect != Expect::Stall, "`stall` is for plain jobs")?;
        require(self.seeds != Some(0), "`seeds` must be at least 1")?;
        let times = [self.rtt_ms, self.compute_ms, self.patience_s, self.timeout_s];
        require(
            times.iter().chain(&self.duration_s).chain(&self.silence_s).all(is_time),
            "a time is out of range",
        )?;
        self.events.iter().enumerate().try_for_each(|(index, event)| {
            event.validate(self).map_err(|why| format!("event {}: {why}", index + 1))
        })
    }

    pub fn world_size(&self) -> usize {
        self.ranks_of(self.hosts - 1).end
    }

    pub fn ranks_of(&self, host: usize) -> Range<usize> {
        let first = match &self.ranks_per_host {
            Each::Same(count) => host * count,
            Each::Listed(counts) => counts[..host].iter().sum(),
        };
        first..first + self.ranks_per_host.cycled(host)
    }

    pub fn host_of(&self, rank: usize) -> usize {
        match self.ranks_per_host {
            Each::Same(count) => rank / count,
            Each::Listed(_) => {
                (0..self.hosts).take_while(|&host| self.ranks_of(host).end <= rank).count()
            }
        }
    }

    /// How many groups sum at once: one for each shard of the model.
    pub fn groups(&self) -> usize {
        self.replicas.map_or(1, |replicas| self.world_size() / replicas)
    }

    /// Whether the lab has to hold the groups together. In a transactional job the commit does.
    pub fn is_in_lockstep(&self) -> bool {
        self.groups() > 1 && !self.transactions
    }

    /// These ranks and, in a transactional job, the rest of their replicas.
    pub fn with_replicas(&self, ranks: &[usize]) -> Vec<usize> {
        let size = if self.transactions { self.groups() } else { 1 };
        let replicas: BTreeSet<_> = ranks.iter().map(|rank| rank / size).collect();
        replicas.into_iter().flat_map(|replica| replica * size..(replica + 1) * size).collect()
    }

    /// A rank sums with the ranks that hold the same shard.
    pub fn group_of(&self, rank: usize) -> usize {
        rank % self.groups()
    }

    /// The ranks of a group, host by host. Hosts that have none of them are left out.
    pub fn layout(&self, group: usize) -> Vec<Vec<usize>> {
        let ranks: Vec<_> = (group..self.world_size()).step_by(self.groups()).collect();
        ranks.chunk_by(|&a, &b| self.host_of(a) == self.host_of(b)).map(Vec::from).collect()
    }

    /// The size of the `number`th all-reduce. A step makes one for each bucket.
    pub fn bytes_of(&self, number: u64) -> u64 {
        self.bytes.cycled(number as usize)
    }

    /// What one rank hands over in a step.
    pub fn step_bytes(&self, step: u64) -> u64 {
        (0..self.buckets).map(|bucket| self.bytes_of(step * self.buckets + bucket)).sum()
    }
}

fn require(holds: bool, rule: &str) -> std::result::Result<(), String> {
    if holds { Ok(()) } else { Err(rule.to_owned()) }
}

fn is_one(count: &usize) -> bool {
    *count == 1
}

fn is_true(value: &bool) -> bool {
    *value
}

fn is_jumbo(mtu: &u32) -> bool {
    *mtu == JUMBO_MTU
}

fn is_zero(value: &f64) -> bool {
    *value == 0.0
}

fn is_time(value: &f64) -> bool {
    (0.0..1e10).contains(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: &str = "hosts = 3\nrail_mbit = 100\nsteps = 2\nbytes = [8]\n";

    #[test]
    fn every_scenario_in_the_project_loads() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        for entry in std::fs::read_dir(folder).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "toml") {
                Scenario::load(&path).unwrap_or_else(|why| panic!("{}: {why}", path.display()));
            }
        }
    }

    #[test]
    fn ranks_are_numbered_host_by_host() {
        let text = format!("{BASE}ranks_per_host = [2, 3, 1]\nreplicas = 3");
        let scenario = Scenario::parse(&text).unwrap();
        assert_eq!(scenario.world_size(), 6);
        assert_eq!([1, 2, 4, 5].map(|rank| scenario.host_of(rank)), [0, 1, 1, 2]);
        assert_eq!(scenario.layout(0), [vec![0], vec![2, 4]]);
        assert_eq!(scenario.group_of(3), 1);
    }

    #[test]
    fn keys_can_be_overridden() {
        let with = |change: &str| Scenario::parse(BASE).unwrap().with(&[change.into()]);
        assert_eq!(with("bytes=[4, 12]").unwrap().bytes.values(), [4, 12]);
        assert_eq!(with("data=wide").unwrap().data, Data::Wide);
        assert!(with("bytes=3").is_err() && with("byte=4").is_err() && with("bytes").is_err());
    }

    #[test]
    fn mistakes_are_named() {
        for (extra, hint) in [
            ("railz = 2", "railz"),
            ("replicas = 2", "replicas"),
            ("replicas = 0", "replicas"),
            ("ranks_per_host = [1, 2]", "ranks_per_host"),
            ("events = [{ step = 0, kind = 'kill_host', host = 3 }]", "host 3"),
            ("events = [{ step = 0, kind = 'kill_host', host = 0, rail = 0 }]", "rail"),
            ("events = [{ step = 0, kind = 'slow_host', host = 0, factor = 0 }]", "factor"),
        ] {
            let error = Scenario::parse(&format!("{BASE}{extra}")).unwrap_err().to_string();
            assert!(error.contains(hint), "{error}");
        }
    }
}
