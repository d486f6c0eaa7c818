//! Faults, and when they strike.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Scenario, Starvation, is_time, require};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub step: u64,
    #[serde(default)]
    pub after_ms: f64,
    #[serde(flatten)]
    pub fault: Fault,
    pub for_steps: Option<u64>,
    pub for_s: Option<f64>,
    pub flap_ms: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    SlowRail {
        host: usize,
        rail: usize,
        factor: f64,
        #[serde(default)]
        direction: Direction,
    },
    SlowHost {
        host: usize,
        factor: f64,
        #[serde(default)]
        direction: Direction,
    },
    SlowPair {
        host: usize,
        peer: usize,
        factor: f64,
    },
    SlowCable {
        host: usize,
        #[serde(default)]
        rail: usize,
        cable: usize,
        factor: f64,
        #[serde(default)]
        direction: Direction,
    },
    SlowFlows {
        host: Option<usize>,
        one_in: u32,
        factor: f64,
    },
    SlowConnection {
        host: usize,
        factor: f64,
    },
    SlowUplink {
        rack: usize,
        rail: Option<usize>,
        factor: f64,
        #[serde(default)]
        direction: Direction,
    },
    OtherJob {
        host: usize,
        rail: Option<usize>,
        #[serde(default = "one")]
        flows: usize,
    },
    RailDown {
        host: usize,
        rail: usize,
    },
    DeadPath {
        host: usize,
        peer: usize,
    },
    Partition {
        hosts: Vec<usize>,
        peers: Option<Vec<usize>>,
        #[serde(default)]
        direction: Direction,
    },
    Loss {
        host: Option<usize>,
        percent: f64,
    },
    LossyRail {
        host: usize,
        rail: usize,
        percent: f64,
        #[serde(default)]
        direction: Direction,
    },
    ResetTcp {
        host: usize,
    },
    Late {
        ranks: Vec<usize>,
        delay_ms: f64,
    },
    PauseRank {
        rank: usize,
    },
    PauseHost {
        host: usize,
    },
    Starve(Starvation),
    PageFaults(Starvation),
    KillRank {
        rank: usize,
        restart_s: Option<f64>,
    },
    KillHost {
        host: usize,
        restart_s: Option<f64>,
    },
}

fn one() -> usize {
    1
}

/// As seen from the host, or the rack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}

impl Direction {
    pub fn covers(self, way: Self) -> bool {
        self == Self::Both || self == way
    }
}

impl Event {
    /// An event that starts with `step`'s first call, and never ends.
    pub fn new(step: u64, fault: Fault) -> Self {
        Self { step, after_ms: 0.0, fault, for_steps: None, for_s: None, flap_ms: None }
    }

    /// Lateness that covers whole steps is handed to the ranks in advance, since it has to act
    /// before the step's first call.
    pub fn is_planned_lateness(&self) -> bool {
        matches!(self.fault, Fault::Late { .. })
            && self.after_ms == 0.0
            && self.for_s.is_none()
            && self.flap_ms.is_none()
    }

    pub fn end_step(&self) -> Option<u64> {
        self.for_steps.map(|steps| self.step.saturating_add(steps))
    }

    /// How many seconds after its start the fault is undone, if the clock decides that.
    pub fn seconds(&self) -> Option<f64> {
        match self.fault {
            Fault::KillRank { restart_s, .. } | Fault::KillHost { restart_s, .. } => restart_s,
            Fault::ResetTcp { .. } if self.flap_ms.is_none() => Some(0.0),
            _ => self.for_s,
        }
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), String> {
        let times = [Some(self.after_ms), self.seconds(), self.flap_ms];
        require(times.iter().flatten().all(is_time), "a time is out of range")?;
        require(self.flap_ms.is_none_or(|ms| ms >= 1.0), "`flap_ms` must be at least 1")?;
        require(self.for_steps != Some(0), "`for_steps` must be at least 1")?;
        let is_timed = self.for_s.is_some() || self.for_steps.is_some() || self.flap_ms.is_some();
        require(!(self.fault.kills() && is_timed), "a kill ends only with `restart_s`")?;
        self.fault.validate(scenario)
    }
}

impl Fault {
    /// The value of the `kind` key.
    pub fn kind(&self) -> String {
        serde_json::json!(self)["kind"].as_str().unwrap_or_default().to_owned()
    }

    pub fn kills(&self) -> bool {
        matches!(self, Self::KillRank { .. } | Self::KillHost { .. })
    }

    pub fn pauses(&self) -> bool {
        matches!(self, Self::PauseRank { .. } | Self::PauseHost { .. })
    }

    /// Whether it slows some connections between two NICs, and not others.
    pub fn slows_connections(&self) -> bool {
        matches!(self, Self::SlowFlows { .. } | Self::SlowConnection { .. })
    }

    pub fn starves(&self) -> bool {
        matches!(self, Self::Starve(_) | Self::PageFaults(_))
    }

    pub fn drops_packets(&self) -> bool {
        use Fault::*;
        matches!(self, RailDown { .. } | DeadPath { .. } | Partition { .. })
            || self.loses_by_chance()
    }

    pub fn loses_by_chance(&self) -> bool {
        matches!(self, Self::Loss { .. } | Self::LossyRail { .. })
    }

    /// The ranks that this fault gives the library a reason to go on without.
    pub fn touches(&self, scenario: &Scenario) -> Vec<usize> {
        let on = |hosts: &[usize]| hosts.iter().flat_map(|&h| scenario.ranks_of(h)).collect();
        let may_shed = scenario.max_slowdown.is_some();
        match self {
            Self::PauseRank { rank } | Self::KillRank { rank, .. } => vec![*rank],
            Self::PauseHost { host } | Self::KillHost { host, .. } => on(&[*host]),
            Self::RailDown { host, .. } if scenario.rails == 1 => on(&[*host]),
            Self::SlowHost { host, .. } | Self::SlowRail { host, .. } if may_shed => on(&[*host]),
            Self::Partition { hosts, peers, .. } => {
                on(&[hosts.as_slice(), peers.as_deref().unwrap_or_default()].concat())
            }
            Self::Late { ranks, delay_ms } if delay_ms / 1e3 >= scenario.patience_s => {
                ranks.clone()
            }
            _ => Vec::new(),
        }
    }

    fn validate(&self, scenario: &Scenario) -> Result<(), String> {
        let below = |limit: usize, what: &'static str| {
            move |&index: &usize| require(index < limit, &format!("there is no {what} {index}"))
        };
        let is_host = below(scenario.hosts, "host");
        let is_rail = below(scenario.rails, "rail");
        let is_rank = below(scenario.world_size(), "rank");
        let is_factor = |f| require((1e-4..=1.0).contains(f), "`factor` must be from 0.0001 to 1");
        let is_percent = |it| require((0.0..100.0).contains(it), "`percent` must be below 100");
        let is_pair = |a, b| is_host(a).and(is_host(b)).and(require(a != b, "`peer` is `host`"));
        let has_own_queue = matches!(self, Self::SlowPair { .. }) || self.slows_connections();
        require(
            !(has_own_queue && scenario.limits_each_connection()),
            "slow pairs, flows and connections exclude `cables` and `flow_mbit`",
        )?;
        match self {
            Self::SlowCable { host, rail, cable, factor, .. } => {
                require(scenario.cables > 1, "a slow cable needs `cables`")?;
                let is_cable = below(scenario.cables, "cable");
                is_host(host).and(is_rail(rail)).and(is_cable(cable)).and(is_factor(factor))
            }
            Self::SlowFlows { host, one_in, factor } => {
                require(*one_in >= 2, "`one_in` must be at least 2")?;
                host.iter().try_for_each(is_host).and(is_factor(factor))
            }
            Self::SlowConnection { host, factor } => is_host(host).and(is_factor(factor)),
            Self::SlowRail { host, rail, factor, .. } => {
                is_host(host).and(is_rail(rail)).and(is_factor(factor))
            }
            Self::SlowHost { host, factor, .. } => is_host(host).and(is_factor(factor)),
            Self::SlowPair { host, peer, factor } => is_pair(host, peer).and(is_factor(factor)),
            Self::SlowUplink { rack, rail, factor, .. } => {
                require(scenario.racks() > 1, "an uplink needs `racks`")?;
                rail.iter().try_for_each(is_rail)?;
                below(scenario.racks(), "rack")(rack).and(is_factor(factor))
            }
            Self::OtherJob { host, rail, flows } => {
                rail.iter().try_for_each(is_rail)?;
                is_host(host).and(require((1..=64).contains(flows), "`flows` must be from 1 to 64"))
            }
            Self::RailDown { host, rail } => is_host(host).and(is_rail(rail)),
            Self::DeadPath { host, peer } => is_pair(host, peer),
            Self::Partition { hosts, peers, .. } => {
                hosts.iter().chain(peers.iter().flatten()).try_for_each(is_host)
            }
            Self::Loss { host, percent } => {
                host.iter().try_for_each(is_host).and(is_percent(percent))
            }
            Self::LossyRail { host, rail, percent, .. } => {
                is_host(host).and(is_rail(rail)).and(is_percent(percent))
            }
            Self::Late { ranks, delay_ms } => {
                ranks.iter().try_for_each(is_rank)?;
                require(is_time(delay_ms), "`delay_ms` is out of range")
            }
            Self::Starve(keys) | Self::PageFaults(keys) => keys.validate(scenario),
            Self::PauseRank { rank } | Self::KillRank { rank, .. } => is_rank(rank),
            Self::ResetTcp { host } | Self::PauseHost { host } | Self::KillHost { host, .. } => {
                is_host(host)
            }
        }
    }
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Both => "",
            Self::In => " inbound",
            Self::Out => " outbound",
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SlowRail { host, rail, factor, direction } => {
                write!(f, "host {host} rail {rail} x{factor}{direction}")
            }
            Self::SlowHost { host, factor, direction } => {
                write!(f, "host {host} x{factor}{direction}")
            }
            Self::SlowPair { host, peer, factor } => write!(f, "path {host}-{peer} x{factor}"),
            Self::SlowCable { host, rail, cable, factor, direction } => {
                write!(f, "host {host} rail {rail} cable {cable} x{factor}{direction}")
            }
            Self::SlowFlows { host: None, one_in, factor } => {
                write!(f, "one connection in {one_in} x{factor}")
            }
            Self::SlowFlows { host: Some(host), one_in, factor } => {
                write!(f, "one connection in {one_in} from host {host} x{factor}")
            }
            Self::SlowConnection { host, factor } => {
                write!(f, "host {host}'s busiest connection x{factor}")
            }
            Self::SlowUplink { rack, rail, factor, direction } => {
                write!(f, "rack {rack}'s uplink{} x{factor}{direction}", on_rail(*rail))
            }
            Self::OtherJob { host, rail, flows } => {
                write!(f, "another job sends to host {host}{}, flows: {flows}", on_rail(*rail))
            }
            Self::RailDown { host, rail } => write!(f, "host {host} rail {rail} down"),
            Self::DeadPath { host, peer } => write!(f, "path {host}-{peer} dead"),
            Self::Partition { hosts, peers: None, direction } => {
                write!(f, "hosts {hosts:?} cut off{direction}")
            }
            Self::Partition { hosts, peers: Some(peers), direction } => {
                write!(f, "hosts {hosts:?} cut off from {peers:?}{direction}")
            }
            Self::Loss { host: None, percent } => write!(f, "{percent}% loss"),
            Self::Loss { host: Some(host), percent } => write!(f, "{percent}% loss at host {host}"),
            Self::LossyRail { host, rail, percent, direction } => {
                write!(f, "{percent}% loss at host {host} rail {rail}{direction}")
            }
            Self::ResetTcp { host } => write!(f, "host {host}'s connections reset"),
            Self::Late { ranks, delay_ms } => match ranks.as_slice() {
                [rank] => write!(f, "rank {rank} late by {delay_ms} ms"),
                _ => write!(f, "{} ranks late by {delay_ms} ms", ranks.len()),
            },
            Self::PauseRank { rank } => write!(f, "rank {rank} paused"),
            Self::PauseHost { host } => write!(f, "host {host} paused"),
            Self::Starve(hosts) => write!(f, "{hosts} starved"),
            Self::PageFaults(hosts) => write!(f, "page faults on {hosts}"),
            Self::KillRank { rank, .. } => write!(f, "rank {rank} killed"),
            Self::KillHost { host, .. } => write!(f, "host {host} killed"),
        }
    }
}

fn on_rail(rail: Option<usize>) -> String {
    rail.map(|rail| format!(" on rail {rail}")).unwrap_or_default()
}
