//! Simulating a large sharded job as its independent sets of hosts, on all cores.
//!
//! With R replicas, the R hosts that hold the same shards exchange no frame with any other host. A set of 8 also fits a
//! processor's caches, where 512 hosts don't. What this leaves out is the membership traffic between the sets.

use std::sync::Mutex;

use driftsum_lab::Floors;
use driftsum_lab::scenario::{Each, Event, Fault, Scenario};

use super::{Machines, Report, Timed, run_scenario};

/// Runs each set by itself, `jobs` at a time, and joins their steps.
pub fn run_apart(
    scenario: &Scenario,
    machines: &Machines,
    seed: u64,
    jobs: usize,
) -> Result<Report, &'static str> {
    let waiting = Mutex::new(split(scenario)?.into_iter().zip(seed..));
    let next = || waiting.lock().expect("taking a set can't panic").next();
    let work = || {
        let run = |(set, seed)| run_scenario(&set, machines, seed, None, |_| {});
        Vec::from_iter(std::iter::from_fn(next).map(run))
    };
    let reports = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..jobs).map(|_| scope.spawn(work)));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().expect("a set has panicked")))
    });
    Ok(reports.into_iter().reduce(join).expect("there is a set"))
}

fn split(whole: &Scenario) -> Result<Vec<Scenario>, &'static str> {
    let (Some(replicas), Each::Same(local)) = (whole.replicas, &whole.ranks_per_host) else {
        return Err("only a scenario with `replicas` and equal hosts can run apart");
    };
    if !whole.hosts.is_multiple_of(replicas) || whole.racks() > 1 || !whole.nics.is_empty() {
        return Err("to run apart, a replica must be whole hosts, with no `racks` or `nics`");
    }
    let sets = whole.hosts / replicas;
    let mut parts = vec![Scenario { hosts: replicas, events: Vec::new(), ..whole.clone() }; sets];
    for event in &whole.events {
        let mut add = |host: usize, fault| {
            parts[host % sets].events.push(Event { fault, ..event.clone() });
        };
        match event.fault {
            Fault::SlowRail { host, rail, factor, direction } => {
                add(host, Fault::SlowRail { host: host / sets, rail, factor, direction });
            }
            Fault::SlowHost { host, factor, direction } => {
                add(host, Fault::SlowHost { host: host / sets, factor, direction });
            }
            Fault::Late { ref ranks, delay_ms } => ranks.iter().for_each(|rank| {
                let ranks = vec![rank / local / sets * local + rank % local];
                add(rank / local, Fault::Late { ranks, delay_ms });
            }),
            _ => return Err("only slow NICs, slow hosts and late ranks can run apart"),
        }
    }
    Ok(parts)
}

fn join(a: Report, b: Report) -> Report {
    Report {
        steps: a.steps.into_iter().zip(b.steps).map(|(a, b)| join_steps(a, b)).collect(),
        stopped: a.stopped.or(b.stopped),
        start_up: a.start_up.max(b.start_up),
        start_up_control: a.start_up_control.max(b.start_up_control),
        wire_bytes: a.wire_bytes + b.wire_bytes,
        crossed_bytes: 0,
        frames: a.frames + b.frames,
        acks: a.acks + b.acks,
        overflows: a.overflows + b.overflows,
        shared_bytes: [0; 2],
        starved_sent: None,
        records: Vec::new(),
    }
}

/// Both sets begin the step together. Its wait and its floors then count from the later of their last calls.
fn join_steps(a: Timed, b: Timed) -> Timed {
    let spread_s = a.spread_s.max(b.spread_s);
    let latest = |of: fn(&Timed) -> f64| (a.spread_s + of(&a)).max(b.spread_s + of(&b)) - spread_s;
    Timed {
        spread_s,
        wait_s: latest(|it| it.wait_s),
        floors: Floors {
            physical: latest(|it| it.floors.physical),
            tight: latest(|it| it.floors.tight),
            blind: latest(|it| it.floors.blind),
        },
        began: a.began.max(b.began),
        ideal_bytes: a.ideal_bytes + b.ideal_bytes,
        control: a.control.max(b.control),
        account: None,
        ..a
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sets_together_have_the_whole_jobs_floors_and_about_its_waits() {
        let text = "hosts = 8\nranks_per_host = 2\nreplicas = 4\nrails = 2\nrail_mbit = 500\n\
            steps = 3\nbuckets = 4\nbytes = 1000000\nevents = [
            { step = 1, kind = 'slow_rail', host = 5, rail = 1, factor = 0.1, for_steps = 1 },
            { step = 2, kind = 'late', ranks = [4, 15], delay_ms = 70 }]";
        let (scenario, machines) = (Scenario::parse(text).unwrap(), Machines::default());
        let whole = run_scenario(&scenario, &machines, 0, None, |_| {});
        let apart = run_apart(&scenario, &machines, 0, 2).unwrap();
        assert_eq!(apart.steps.len(), 3);
        for (whole, apart) in whole.steps.iter().zip(&apart.steps).skip(1) {
            let floors = apart.floors.physical / whole.floors.physical;
            let waits = apart.wait_s / whole.wait_s;
            assert!((floors - 1.0).abs() < 0.01 && (waits - 1.0).abs() < 0.1, "{floors}, {waits}");
        }
    }
}
