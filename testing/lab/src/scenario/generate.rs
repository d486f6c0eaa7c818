//! Scenarios drawn from a seed.

mod rough;

use std::ops::Range;

use fastrand::Rng;

use super::{Direction, Each, Event, Expect, Fault, Scenario};
use crate::data::Data;
pub use rough::rough;

/// No drawn cluster has more bandwidth than this in all, so that one machine can shape it.
const MAX_MBIT: f64 = 80_000.0;
/// Bytes a second that the lab's ranks can fill and check, all together.
const FILLING_RATE: f64 = 8e9;

/// A speed scenario: a random cluster and workload, with slow links and late ranks that keep moving.
pub fn speed(seed: u64) -> Scenario {
    let mut draw = Draw::new(seed);
    let mut scenario = Scenario {
        about: format!("Random stragglers from seed {seed}"),
        steps: 20,
        seed,
        ..draw.cluster()
    };
    let is_fast = scenario.shared_buffers;
    let step_ms = draw.between(if is_fast { 150.0..500.0 } else { 300.0..700.0 });
    draw.workload(&mut scenario, step_ms);
    let hosts = scenario.hosts;
    draw.rank_hosts(hosts);
    for _ in 0..draw.rng.usize(8..=24) {
        let fault = draw.straggler(&scenario, step_ms);
        let is_late = matches!(fault, Fault::Late { .. });
        scenario.events.push(Event {
            after_ms: if is_late { 0.0 } else { draw.between(0.0..step_ms).round() },
            for_steps: Some(draw.rng.u64(1..=5)),
            ..Event::new(draw.rng.u64(0..scenario.steps), fault)
        });
    }
    if draw.rng.u8(0..3) == 0 && hosts > 2 {
        draw.slow_paths(&mut scenario, step_ms);
    }
    if draw.rng.u8(0..6) == 0 {
        draw.heavy_tailed_lateness(&mut scenario, step_ms);
    }
    if draw.rng.u8(0..3) == 0 && scenario.buckets > 1 {
        draw.tiny_calls(&mut scenario);
    }
    scenario.events.sort_by_key(|event| event.step);
    scenario
}

/// The default cluster and workload of `--chaos`.
pub fn chaos_cluster() -> Scenario {
    Scenario {
        hosts: 16,
        ranks_per_host: Each::Same(4),
        rails: 2,
        rail_mbit: Each::Same(500.0),
        bytes: Each::Listed(vec![8 << 20, 4, 1_000_004, 16 << 20, 65_536]),
        compute_ms: 50.0,
        data: Data::Wide,
        patience_s: 2.0,
        ..Scenario::default()
    }
}

/// Time for a host to be admitted again after its fault has ended. Until then it counts as lost.
const COMEBACK_S: f64 = 8.0;

/// Replaces a scenario's events with `seconds` of random faults of every kind. They always leave
/// a majority of hosts standing, so the job has to survive.
pub fn chaos(cluster: Scenario, seed: u64, seconds: f64) -> Scenario {
    let mut draw = Draw::new(seed);
    draw.rank_hosts(cluster.hosts);
    let largest_host = cluster.ranks_per_host.values().iter().copied().max().unwrap_or(1);
    let minority = ((cluster.world_size() - 1) / 2 / largest_host).min((cluster.hosts - 1) / 2);
    let most_lost = minority.min(cluster.hosts.div_ceil(4));
    let mut lost_until = vec![0.0; cluster.hosts];
    let mut events = Vec::new();
    let mut at = 1.0;
    while at < seconds {
        let lasts = draw.between(0.1..3.0 * cluster.patience_s.max(1.0));
        let lasts = (lasts * 1e3).round() / 1e3;
        let fault = match draw.rng.u8(0..3) {
            0 => draw.straggler(&cluster, 500.0),
            _ => draw.failure(&cluster, lasts),
        };
        let mut lost = lost_until.clone();
        let touched = cluster.with_replicas(&fault.touches(&cluster));
        let is_busy = touched.iter().any(|&rank| lost[cluster.host_of(rank)] > at);
        touched.iter().for_each(|&rank| lost[cluster.host_of(rank)] = at + lasts + COMEBACK_S);
        if !is_busy && lost.iter().filter(|&&until| until > at).count() <= most_lost {
            lost_until = lost;
            let for_s = (!fault.kills()).then_some(lasts);
            events.push(Event { after_ms: (at * 1e3).round(), for_s, ..Event::new(1, fault) });
        }
        // Some faults come in bursts, to land in the recovery from the one before.
        at += draw.pick(&[0.05, 0.3, 2.0, 3.0]) * draw.rng.f64();
    }
    let quiet_s = 3.0 * cluster.patience_s.max(1.0) + COMEBACK_S;
    Scenario {
        about: format!("{seconds} s of chaos from seed {seed}"),
        steps: u32::MAX.into(),
        duration_s: Some(seconds + quiet_s),
        seed,
        replicas: cluster.replicas.filter(|_| cluster.transactions),
        max_missing: most_lost * largest_host,
        expect: Expect::Survivors,
        events,
        ..cluster
    }
}

struct Draw {
    rng: Rng,
    /// The hosts, from the most to the least likely to have a fault.
    hosts: Vec<usize>,
}

impl Draw {
    fn new(seed: u64) -> Self {
        Self { rng: Rng::with_seed(seed), hosts: Vec::new() }
    }

    fn rank_hosts(&mut self, hosts: usize) {
        self.hosts = (0..hosts).collect();
        self.rng.shuffle(&mut self.hosts);
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn between(&mut self, range: Range<f64>) -> f64 {
        range.start + self.rng.f64() * (range.end - range.start)
    }

    /// The worst fifth of the hosts take about three fifths of the faults.
    fn host(&mut self) -> usize {
        self.hosts[(self.rng.f64().powi(3) * self.hosts.len() as f64) as usize]
    }

    fn peer_of(&mut self, host: usize) -> usize {
        (host + self.rng.usize(1..self.hosts.len())) % self.hosts.len()
    }

    fn direction(&mut self) -> Direction {
        self.pick(&[Direction::Both, Direction::Both, Direction::In, Direction::Out])
    }

    /// A third of these have fast rails, and half are sharded.
    fn cluster(&mut self) -> Scenario {
        let (is_fast, is_sharded) = (self.rng.u8(0..3) == 0, self.rng.bool());
        let hosts = self.pick::<usize>(if is_fast {
            &[2, 3, 4, 4, 5, 8]
        } else {
            &[3, 4, 6, 7, 8, 12, 16, 23]
        });
        let host_mbit: f64 =
            self.pick(if is_fast { &[3e3, 6e3, 1e4, 2e4] } else { &[400.0, 1e3, 1e3, 2e3] });
        let rails = self.pick(&[1, 2, 2, 4, 4, 8]);
        let most_ranks = (64 / hosts).min(if is_fast { 2 } else { 4 });
        let ranks_per_host = match self.rng.u8(0..4) {
            _ if is_sharded => Each::Same(self.pick(&[2, 3, 4, 8, 8]).min(128 / hosts)),
            0 => Each::Listed((0..hosts).map(|_| self.rng.usize(1..=most_ranks)).collect()),
            _ => Each::Same(self.rng.usize(1..=most_ranks)),
        };
        // A replica is a whole number of hosts, or a part of one.
        let ranks = hosts * ranks_per_host.values()[0];
        let fits = |count: &usize| {
            ranks.is_multiple_of(*count)
                && (hosts.is_multiple_of(*count) || count.is_multiple_of(hosts))
        };
        let replicas: Vec<_> = (2..ranks).filter(fits).collect();
        Scenario {
            hosts,
            ranks_per_host,
            rails,
            rail_mbit: Each::Same((host_mbit.min(MAX_MBIT / hosts as f64) / rails as f64).round()),
            replicas: is_sharded.then(|| self.pick(&replicas)),
            shared_buffers: is_fast,
            ..Scenario::default()
        }
    }

    /// Sizes the calls so that a healthy step takes about `step_ms`. Half of all jobs have buckets.
    fn workload(&mut self, scenario: &mut Scenario, step_ms: f64) {
        let host_rate: f64 = (0..scenario.rails).map(|rail| scenario.full_rate(0, rail)).sum();
        let groups_a_host = scenario.groups().min(scenario.ranks_of(0).len());
        let step_bytes = host_rate * step_ms / 1e3 / 2.0 / groups_a_host as f64;
        scenario.buckets = self.pick(&[1, 1, 1, 1, 3, 13, 40, 80]);
        let sizes = if self.rng.bool() { 1 } else { scenario.buckets.min(5) };
        let mean_elements = step_bytes / 4.0 / scenario.buckets as f64;
        let size =
            |_| 4 * (mean_elements * if sizes == 1 { 1.0 } else { self.between(0.2..1.8) }) as u64;
        scenario.bytes = Each::Listed((0..sizes).map(size).collect());
        let filling_ms = step_bytes * scenario.world_size() as f64 / FILLING_RATE * 1e3;
        let drawing_ms = (scenario.buckets as usize * scenario.world_size()) as f64 / 40.0;
        scenario.compute_ms = (100.0 + filling_ms + drawing_ms).round();
    }

    fn straggler(&mut self, scenario: &Scenario, step_ms: f64) -> Fault {
        let (host, direction) = (self.host(), self.direction());
        let rail = self.rng.usize(..scenario.rails);
        let factor = self.pick(&[0.1, 0.1, 0.1, 0.2, 0.3, 0.5, 0.8]);
        match self.rng.u8(0..10) {
            0 => Fault::SlowHost { host, factor, direction },
            1 if scenario.hosts > 2 => Fault::SlowPair { host, peer: self.peer_of(host), factor },
            1..=5 => Fault::SlowRail { host, rail, factor, direction },
            _ => Fault::Late {
                ranks: vec![self.rng.usize(scenario.ranks_of(host))],
                delay_ms: (step_ms * 2.0 * self.rng.f64().powi(2)).round(),
            },
        }
    }

    /// Every few steps, the path between another two hosts of one group is slow.
    fn slow_paths(&mut self, scenario: &mut Scenario, step_ms: f64) {
        let lasts = self.rng.u64(2..=5);
        for step in (2..scenario.steps).step_by(lasts as usize) {
            let layout = scenario.layout(self.rng.usize(..scenario.groups()));
            let mut hosts = Vec::from_iter(layout.iter().map(|ranks| scenario.host_of(ranks[0])));
            self.rng.shuffle(&mut hosts);
            if let [host, peer, ..] = hosts[..] {
                let factor = self.pick(&[0.1, 0.1, 0.2, 0.3, 0.5]);
                scenario.events.push(Event {
                    after_ms: self.between(0.0..step_ms).round(),
                    for_steps: Some(lasts),
                    ..Event::new(step, Fault::SlowPair { host, peer, factor })
                });
            }
        }
    }

    /// In every step a few ranks are late, by a Pareto law: most by little, and some by several steps' time.
    fn heavy_tailed_lateness(&mut self, scenario: &mut Scenario, step_ms: f64) {
        for step in 0..scenario.steps {
            for _ in 0..scenario.world_size().div_ceil(8) {
                let ranks = vec![self.rng.usize(..scenario.world_size())];
                let delay_ms = (step_ms / 50.0 / self.rng.f64().max(0.005)).round();
                let late = Event::new(step, Fault::Late { ranks, delay_ms });
                scenario.events.push(Event { for_steps: Some(1), ..late });
            }
        }
    }

    /// Puts a call of a few elements after each bucket.
    fn tiny_calls(&mut self, scenario: &mut Scenario) {
        let pairs = scenario.bytes.values().iter().map(|&bytes| [bytes, 4 * self.rng.u64(1..300)]);
        scenario.bytes = Each::Listed(pairs.flatten().collect());
        scenario.buckets *= 2;
    }

    fn failure(&mut self, scenario: &Scenario, lasts_s: f64) -> Fault {
        let (host, restart_s) = (self.rng.usize(..scenario.hosts), Some(lasts_s));
        let rank = self.rng.usize(scenario.ranks_of(host));
        match self.rng.u8(0..11) {
            0 | 1 => Fault::KillRank { rank, restart_s },
            2 | 3 => Fault::KillHost { host, restart_s },
            4 => Fault::PauseRank { rank },
            5 => Fault::PauseHost { host },
            6 => {
                let hosts = (0..self.rng.usize(1..=2)).map(|n| (host + n) % scenario.hosts);
                Fault::Partition {
                    hosts: hosts.collect(),
                    peers: None,
                    direction: self.direction(),
                }
            }
            // One rail stays whole, or a host could lose them all to faults that touch no rank.
            7 if scenario.rails > 1 => {
                Fault::RailDown { host, rail: self.rng.usize(1..scenario.rails) }
            }
            8 if scenario.hosts > 4 => Fault::DeadPath { host, peer: self.peer_of(host) },
            9 => Fault::Loss { host: Some(host), percent: 1.0 },
            _ => Fault::ResetTcp { host },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drawn_scenarios_are_valid_and_survive_being_printed() {
        for seed in 0..50 {
            for scenario in [speed(seed), chaos(chaos_cluster(), seed, 120.0)] {
                let printed = toml::to_string(&scenario).unwrap();
                assert_eq!(Scenario::parse(&printed).unwrap(), scenario);
            }
        }
    }

    #[test]
    fn a_seed_always_draws_the_same() {
        assert_eq!(speed(7), speed(7));
        assert_ne!(speed(7).events, speed(8).events);
    }
}
