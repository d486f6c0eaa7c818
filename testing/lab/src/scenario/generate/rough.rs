//! Drawn scenarios on rough machines and networks: starved hosts, links that hash connections, long paths that lose
//! packets, and other jobs.

use super::{Direction, Draw, Each, Event, Fault, Scenario};
use crate::scenario::Starvation;

const STEPS: u64 = 10;
/// Keeps these clusters apart from those that [`super::speed`] draws from the same seeds.
const SALT: u64 = 1 << 40;
/// No cluster has more bandwidth than this in all, so that the lab measures its links and not its processors.
const MAX_MBIT: f64 = 24_000.0;
/// A delay line copies every packet, so a cluster that needs them has less.
const MAX_DELAYED_MBIT: f64 = 6_000.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Network {
    Plain,
    Bonds,
    CappedFlows,
    SlowSpines,
    SlowConnections,
    LossySites,
    OtherJob,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Machines {
    Steady,
    Throttled,
    Stolen,
    Storm,
}

/// A cluster and workload as [`super::speed`] draws them, with one kind of network, one kind of machine, and a few
/// stragglers. Never both kinds are flawless.
pub fn rough(seed: u64) -> Scenario {
    use {Machines::*, Network::*};
    let mut draw = Draw::new(seed ^ SALT);
    let network = draw.pick(&[
        Plain,
        Plain,
        Bonds,
        CappedFlows,
        SlowSpines,
        SlowConnections,
        LossySites,
        OtherJob,
    ]);
    let machines = [Throttled, Stolen, Storm, Steady, Steady, Steady];
    let machines = draw.pick(&machines[..if network == Plain { 3 } else { 6 }]);
    let about = format!("Drawn from seed {seed}. Network: {network:?}. Machines: {machines:?}");
    let mut scenario = Scenario { about, steps: STEPS, seed, ..draw.cluster() };
    draw.rank_hosts(scenario.hosts);
    let is_delayed = matches!(network, LossySites | OtherJob) || matches!(machines, Stolen | Storm);
    let all_mbit = if is_delayed { MAX_DELAYED_MBIT } else { MAX_MBIT };
    let most_mbit = all_mbit / (scenario.hosts * scenario.rails) as f64;
    scenario.rail_mbit = Each::Same(scenario.rail_mbit.cycled(0).min(most_mbit.round()));
    if is_delayed {
        scenario.rtt_ms = draw.pick(&[0.2, 0.5, 2.0]);
        scenario.rtt_spread_ms = draw.pick(&[0.0, 0.5, 2.0]);
    }
    let step_ms = draw.between(300.0..700.0);
    draw.workload(&mut scenario, step_ms);
    draw.network(&mut scenario, network, step_ms);
    draw.machines(&mut scenario, machines);
    for _ in 0..draw.rng.usize(0..=6) {
        let fault = draw.straggler(&scenario, step_ms);
        if !(matches!(fault, Fault::SlowPair { .. }) && scenario.limits_each_connection()) {
            scenario.events.push(draw.passing(fault, step_ms));
        }
    }
    scenario.events.sort_by_key(|event| event.step);
    scenario
}

impl Draw {
    /// An event that strikes in some step, and lasts for a few.
    fn passing(&mut self, fault: Fault, step_ms: f64) -> Event {
        let is_late = matches!(fault, Fault::Late { .. });
        Event {
            after_ms: if is_late { 0.0 } else { self.between(0.0..step_ms).round() },
            for_steps: Some(self.rng.u64(2..=6)),
            ..Event::new(self.rng.u64(1..STEPS - 1), fault)
        }
    }

    /// An event that begins in one of the first steps, and stays.
    fn lasting(&mut self, fault: Fault) -> Event {
        Event::new(self.rng.u64(0..3), fault)
    }

    fn network(&mut self, scenario: &mut Scenario, network: Network, step_ms: f64) {
        let (host, factor) = (self.host(), self.pick(&[0.05, 0.1, 0.1, 0.3]));
        let mut events = Vec::new();
        match network {
            Network::Plain => {}
            Network::Bonds => {
                scenario.cables = self.pick(&[2, 2, 4]);
                let slow_cable = |draw: &mut Self, direction| Fault::SlowCable {
                    host: draw.host(),
                    rail: draw.rng.usize(..scenario.rails),
                    cable: draw.rng.usize(..scenario.cables),
                    factor,
                    direction,
                };
                let direction = self.direction();
                let [first, second] = [Direction::Both, direction].map(|it| slow_cable(self, it));
                events = vec![self.lasting(first), self.passing(second, step_ms)];
            }
            Network::CappedFlows => {
                let mbit = scenario.rail_mbit.cycled(0) * self.pick(&[0.1, 0.2, 0.2, 0.5]);
                scenario.flow_mbit = Some(mbit.round());
            }
            Network::SlowSpines => {
                let one_in = self.pick(&[4, 8, 8, 16]);
                events.push(self.lasting(Fault::SlowFlows { host: None, one_in, factor }));
            }
            Network::SlowConnections => {
                for _ in 0..self.rng.usize(1..=3) {
                    let fault = Fault::SlowConnection { host: self.host(), factor };
                    events.push(self.passing(fault, step_ms));
                }
            }
            Network::LossySites => {
                let first = self.rng.usize(1..scenario.hosts);
                scenario.sites = vec![first, scenario.hosts - first];
                scenario.site_rtt_ms = self.pick(&[10.0, 20.0, 40.0, 80.0]);
                scenario.mtu = self.pick(&[1500, 9000]);
                let percent = self.pick(&[0.01, 0.1]);
                events.push(self.lasting(Fault::Loss { host: None, percent }));
            }
            Network::OtherJob => {
                scenario.queue_ms = self.pick(&[20.0, 50.0, 100.0]);
                events.push(self.lasting(Fault::OtherJob { host, rail: None, flows: 1 }));
            }
        }
        scenario.events.extend(events);
    }

    fn machines(&mut self, scenario: &mut Scenario, machines: Machines) {
        let share = Some(self.pick(&[0.1, 0.25, 0.5]));
        let event = match machines {
            Machines::Steady => return,
            Machines::Throttled => {
                // A container's quota is renewed every 100 ms.
                let percent = Each::Same(self.between(20.0..70.0).round());
                let (hosts, pause_ms) = (vec![self.host()], percent.clone());
                self.lasting(Fault::Starve(Starvation {
                    hosts,
                    percent,
                    pause_ms,
                    ..Starvation::default()
                }))
            }
            Machines::Stolen => {
                let (percent, stolen) = (Each::Listed(vec![5.0, 70.0]), Some(true));
                self.lasting(Fault::Starve(Starvation {
                    share,
                    percent,
                    stolen,
                    ..Starvation::default()
                }))
            }
            Machines::Storm => Event {
                for_s: Some(self.between(1.0..4.0).round()),
                ..Event::new(0, Fault::PageFaults(Starvation { share, ..Starvation::default() }))
            },
        };
        scenario.events.push(event);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_kind_is_drawn_and_each_scenario_survives_being_printed() {
        let mut kinds = BTreeSet::new();
        for scenario in (0..500).map(rough) {
            assert_eq!(Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap(), scenario);
            kinds.extend(scenario.events.iter().map(|event| event.fault.kind()));
            kinds.extend(scenario.flow_mbit.map(|_| "cap".into()));
        }
        for kind in
            "cap slow_cable slow_flows slow_connection loss other_job starve page_faults".split(' ')
        {
            assert!(kinds.contains(kind), "{kind}");
        }
    }
}
