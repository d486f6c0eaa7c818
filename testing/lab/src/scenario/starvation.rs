//! Hosts that are short of processor time. The lab and the simulator draw the same hosts and the same pauses.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::{Each, Event, Fault, Scenario, require};

/// The keys of `starve` and `page_faults`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Starvation {
    pub hosts: Vec<usize>,
    pub share: Option<f64>,
    pub rails: Option<Vec<usize>>,
    pub percent: Each<f64>,
    pub pause_ms: Each<f64>,
    pub stolen: Option<bool>,
    pub lag_ms: Option<f64>,
}

impl Default for Starvation {
    fn default() -> Self {
        Self {
            hosts: Vec::new(),
            share: None,
            rails: None,
            percent: Each::Same(70.0),
            pause_ms: Each::Listed(vec![1.0, 100.0]),
            stolen: None,
            lag_ms: None,
        }
    }
}

/// The default `lag_ms` of `page_faults`.
const STORM_LAG_MS: f64 = 10.0;
/// A host's storm lasts for at least this share of its event's `for_s`.
const SHORTEST_STORM: f64 = 0.2;

/// What one event does to one host.
#[derive(Clone, Debug)]
pub struct StarvedHost {
    pub host: usize,
    /// If only the core that serves these NICs is starved. The host's processes then go on.
    rails: Option<Vec<usize>>,
    /// Whether its kernel stops too, so that no packet leaves it or is taken in.
    is_stolen: bool,
    /// What every packet into it or out of it waits for, in addition.
    lag: Duration,
    /// How long after the event's start this host recovers, if it doesn't wait for the event's end.
    recovers_after: Option<Duration>,
    /// Of the time.
    pub stopped_share: f64,
    pause_ms: [f64; 2],
    rng: Rng,
}

impl StarvedHost {
    fn affects(&self, rail: usize) -> bool {
        self.rails.as_ref().is_none_or(|rails| rails.contains(&rail))
    }

    /// Whether a NIC's packets ever have to wait.
    pub fn holds_packets(&self, rail: usize) -> bool {
        self.affects(rail) && (self.is_stolen || !self.lag.is_zero())
    }

    /// Draws the length of its next pause. Short ones are the commonest.
    fn pause(&mut self) -> Duration {
        let [least, most] = self.pause_ms;
        Duration::from_secs_f64(least * (most / least).powf(self.rng.f64()) / 1e3)
    }

    /// Draws how long it runs before its next pause.
    fn respite(&mut self) -> Duration {
        self.pause().mul_f64((1.0 - self.stopped_share) / self.stopped_share)
    }
}

impl Starvation {
    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), String> {
        require(self.hosts.is_empty() == self.share.is_some(), "give either `hosts` or `share`")?;
        if let Some(host) = self.hosts.iter().find(|&&host| host >= scenario.hosts) {
            return Err(format!("there is no host {host}"));
        }
        if let Some(rail) = self.rails.iter().flatten().find(|&&rail| rail >= scenario.rails) {
            return Err(format!("there is no rail {rail}"));
        }
        require(
            self.share.is_none_or(|share| share > 0.0 && share <= 1.0),
            "`share` must be above 0, and at most 1",
        )?;
        let is_range = |values: &Each<f64>, least: f64, most: f64| {
            let values = values.values();
            (1..=2).contains(&values.len())
                && values.is_sorted()
                && values.iter().all(|value| (least..=most).contains(value))
        };
        require(
            is_range(&self.percent, 1.0, 99.0),
            "`percent` must be from 1 to 99: one number, or the least and the most",
        )?;
        require(
            is_range(&self.pause_ms, 0.1, 1000.0),
            "`pause_ms` must be from 0.1 to 1000: one number, or the least and the most",
        )?;
        require(
            self.lag_ms.is_none_or(|ms| (0.0..=1000.0).contains(&ms)),
            "`lag_ms` must be from 0 to 1000",
        )
    }
}

impl fmt::Display for Starvation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.share {
            Some(share) => write!(f, "{:.0}% of the hosts", share * 100.0),
            None => write!(f, "hosts {:?}", self.hosts),
        }
    }
}

impl Event {
    /// A storm of page faults at step 0 is already in force when the ranks are launched.
    pub fn is_from_launch(&self) -> bool {
        matches!(self.fault, Fault::PageFaults(_)) && self.step == 0 && self.after_ms == 0.0
    }
}

impl Scenario {
    /// The hosts that the event with this index starves. There are none for other kinds of event.
    pub fn starved_hosts(&self, index: usize) -> Vec<StarvedHost> {
        let event = &self.events[index];
        let (Fault::Starve(keys) | Fault::PageFaults(keys)) = &event.fault else {
            return Vec::new();
        };
        let is_storm = matches!(event.fault, Fault::PageFaults(_));
        let mut rng = Rng::with_seed(self.seed ^ (index as u64 + 1) << 32);
        let mut hosts = keys.hosts.clone();
        if let Some(share) = keys.share {
            hosts.extend(0..self.hosts);
            rng.shuffle(&mut hosts);
            hosts.truncate(((share * self.hosts as f64).round() as usize).max(1));
        }
        let ends = |values: &Each<f64>| [values.cycled(0), values.cycled(1)];
        let lag_ms = keys.lag_ms.unwrap_or(if is_storm { STORM_LAG_MS } else { 0.0 });
        let starve = |host| {
            let [least, most] = ends(&keys.percent);
            let part = SHORTEST_STORM + (1.0 - SHORTEST_STORM) * rng.f64();
            let storm_s = event.for_s.filter(|_| is_storm).map(|seconds| seconds * part);
            StarvedHost {
                host,
                rails: keys.rails.clone(),
                is_stolen: keys.stolen.unwrap_or(is_storm || keys.rails.is_some()),
                lag: Duration::from_secs_f64(lag_ms / 1e3),
                recovers_after: storm_s.map(Duration::from_secs_f64),
                // Of many real hosts, most lose little and a few lose much.
                stopped_share: (least + (most - least) * rng.f64().powi(2)) / 100.0,
                pause_ms: ends(&keys.pause_ms),
                rng: rng.fork(),
            }
        };
        hosts.into_iter().map(starve).collect()
    }
}

/// A change in what a host may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostState {
    pub host: usize,
    pub are_processes_stopped: bool,
    pub nics: Vec<NicState>,
}

/// How a host's kernel serves one NIC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NicState {
    pub is_stopped: bool,
    /// How long it takes to attend to a packet.
    pub lag: Duration,
}

/// The pauses of all starved hosts, as a state machine with no clock of its own. Times count from any fixed moment.
pub struct Pauses {
    rails: usize,
    victims: Vec<Victim>,
}

struct Victim {
    event: usize,
    starved: StarvedHost,
    is_stopped: bool,
    /// When it next stops or continues, and when it recovers.
    flips: Duration,
    ends: Duration,
}

impl Pauses {
    /// Starts the events that are in force from the launch. Their ends count from their [`Pauses::begin`].
    pub fn at_launch(scenario: &Scenario, now: Duration) -> Self {
        let mut pauses = Self { rails: scenario.rails, victims: Vec::new() };
        let events = scenario.events.iter().enumerate().filter(|it| it.1.is_from_launch());
        events.for_each(|(event, _)| pauses.add(scenario, event, now));
        pauses
    }

    fn add(&mut self, scenario: &Scenario, event: usize, now: Duration) {
        let victim =
            |starved| Victim { event, starved, is_stopped: true, flips: now, ends: Duration::MAX };
        self.victims.extend(scenario.starved_hosts(event).into_iter().map(victim));
    }

    pub fn begin(&mut self, scenario: &Scenario, event: usize, now: Duration) {
        if self.victims.iter().all(|victim| victim.event != event) {
            self.add(scenario, event, now);
        }
        for victim in self.victims.iter_mut().filter(|victim| victim.event == event) {
            victim.ends = victim.starved.recovers_after.map_or(Duration::MAX, |after| now + after);
        }
    }

    pub fn end(&mut self, event: usize, now: Duration) {
        self.victims.iter_mut().filter(|it| it.event == event).for_each(|it| it.ends = now);
    }

    /// When [`Pauses::poll`] will next have something.
    pub fn next_change(&self) -> Option<Duration> {
        self.victims.iter().map(|victim| victim.flips.min(victim.ends)).min()
    }

    /// Makes one change that is due, and returns that host's new state. Where events overlap, any of them stops it.
    pub fn poll(&mut self, now: Duration) -> Option<HostState> {
        let index = self.victims.iter().position(|victim| victim.flips.min(victim.ends) <= now)?;
        let Victim { starved, is_stopped, flips, ends, .. } = &mut self.victims[index];
        let host = starved.host;
        if *ends <= now {
            self.victims.remove(index);
        } else {
            *is_stopped = !*is_stopped;
            *flips = now + if *is_stopped { starved.pause() } else { starved.respite() };
        }
        let own = || self.victims.iter().filter(|victim| victim.starved.host == host);
        let nic = |rail| {
            let own = || own().filter(move |victim| victim.starved.affects(rail));
            NicState {
                is_stopped: own().any(|it| it.is_stopped && it.starved.is_stolen),
                lag: own().map(|it| it.starved.lag).max().unwrap_or_default(),
            }
        };
        Some(HostState {
            host,
            are_processes_stopped: own().any(|it| it.is_stopped && it.starved.rails.is_none()),
            nics: (0..self.rails).map(nic).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scenario(event: &str) -> crate::error::Result<Scenario> {
        let base = "hosts = 40\nrails = 2\nrail_mbit = 100\nsteps = 2\nbytes = 8";
        Scenario::parse(&format!("{base}\nevents = [{{ step = 0, {event} }}]"))
    }

    /// Each change of the first event's hosts within `seconds`, with its time.
    fn changes(scenario: &Scenario, seconds: u64) -> Vec<(Duration, HostState)> {
        let (mut pauses, mut changes) = (Pauses::at_launch(scenario, Duration::ZERO), Vec::new());
        pauses.begin(scenario, 0, Duration::ZERO);
        while let Some(now) = pauses.next_change().filter(|at| at.as_secs() < seconds) {
            changes.extend(pauses.poll(now).map(|state| (now, state)));
        }
        changes
    }

    #[test]
    fn a_host_is_stopped_for_its_share_of_the_time() {
        let changes =
            changes(&scenario("kind = 'starve', hosts = [3], percent = 60").unwrap(), 200);
        let stops = changes.windows(2).filter(|two| two[0].1.are_processes_stopped);
        let pauses_s = Vec::from_iter(stops.map(|two| (two[1].0 - two[0].0).as_secs_f64()));
        assert!(pauses_s.iter().all(|it| (0.001..=0.1).contains(it)));
        assert!((pauses_s.iter().sum::<f64>() / 200.0 - 0.6).abs() < 0.02);
        assert!(changes.iter().all(|(_, it)| it.host == 3 && !it.nics[0].is_stopped));
    }

    #[test]
    fn each_host_of_a_storm_recovers_at_a_moment_of_its_own() {
        let changes =
            changes(&scenario("kind = 'page_faults', share = 0.1, for_s = 5").unwrap(), 9);
        let ends = Vec::from_iter(changes.iter().filter(|(_, it)| it.nics[0].lag.is_zero()));
        assert_eq!(ends.len(), 4);
        assert!(ends.windows(2).all(|two| two[0].0 < two[1].0 && two[0].1.host != two[1].1.host));
        assert!(ends.iter().all(|(at, it)| at.as_secs() < 5 && !it.are_processes_stopped));
        assert!(changes.iter().any(|(_, it)| it.nics[0].is_stopped));
    }

    #[test]
    fn a_starved_core_stops_only_the_nics_that_it_serves() {
        let changes = changes(&scenario("kind = 'starve', hosts = [3], rails = [1]").unwrap(), 1);
        assert!(changes.iter().all(|(_, it)| !it.are_processes_stopped && !it.nics[0].is_stopped));
        assert!(changes.iter().any(|(_, it)| it.nics[1].is_stopped));
    }

    #[test]
    fn mistakes_are_named() {
        for (keys, hint) in [
            ("percent = 5", "`hosts` or `share`"),
            ("hosts = [40]", "host 40"),
            ("share = 1, rails = [2]", "rail 2"),
            ("share = 0", "`share`"),
            ("share = 1, percent = 100", "`percent`"),
            ("share = 1, pause_ms = [5, 1]", "`pause_ms`"),
            ("share = 1, host = 1", "host"),
        ] {
            let error = scenario(&format!("kind = 'starve', {keys}")).unwrap_err().to_string();
            assert!(error.contains(hint), "{error}");
        }
    }
}
