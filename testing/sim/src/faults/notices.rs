//! The family of jobs whose hosts leave on purpose, or start late, amid other faults.

use std::time::Duration;

use driftsum_protocol::Host;
use driftsum_simnet::Rng;

use super::draw::{Case, Kind, PlannedFault, Trigger};
use super::{checkpoints, launchers};
use crate::world::{Departure, DiskTraits};

pub fn draw(rng: &mut Rng) -> Case {
    let mut any = std::iter::repeat_with(|| launchers::small_job(rng, 8));
    let mut case = any.find(|it| it.program.training.is_some()).expect("there is always another");
    case.schedule.truncate(rng.pick(&[0, 0, 0, 1, 3]));
    launchers::mix_in(&mut case, rng);
    if rng.chance(80) {
        let disk = DiskTraits { write: rng.micros(100, 1_000_000), failures: 0, damages: 0 };
        let every = Duration::from_millis(rng.pick(&[300, 600_000, 600_000]));
        checkpoints::give_a_folder(&mut case, every, disk);
    }
    if rng.chance(25) {
        let late = late_start(rng, &case);
        case.schedule.extend(late);
    }
    for number in 0..rng.within(1..=3) {
        let wave = wave(rng, &case, number == 0);
        case.schedule.extend(wave);
        if rng.chance(35) {
            let outage = launchers::outage(rng, &case, false);
            case.schedule.extend(outage);
        }
    }
    case
}

/// Some hosts are down at the launch.
fn late_start(rng: &mut Rng, case: &Case) -> Vec<PlannedFault> {
    let count = rng.pick(&[1, 1, 2]);
    let late = victims(rng, case, count).into_iter().map(|host| PlannedFault {
        kind: Kind::PowerCut,
        trigger: Trigger::Launch,
        delay: Duration::ZERO,
        length: Some(rng.micros(3_000_000, 20_000_000)),
        host: Some(host),
        rank: None,
    });
    late.collect()
}

/// One host, half of them or all are asked to leave, at nearly one moment or over seconds.
fn wave(rng: &mut Rng, case: &Case, is_first: bool) -> Vec<PlannedFault> {
    let handled = Departure::Handled(rng.micros(100_000, 5_000_000));
    let how = rng.pick(&[Departure::Signal, Departure::Signal, Departure::Drain, handled]);
    let hosts = case.cluster.host_count();
    let count = rng.pick(&[1, 1, 2, hosts.div_ceil(2), hosts]);
    let spread_us = rng.pick(&[10, 30_000, 300_000, 3_000_000]);
    let mut first = Some(match rng.below(if is_first { 2 } else { 5 }) {
        0 => Trigger::Vote(rng.within(1..=5).into()),
        1 => Trigger::Round(rng.within(1..=5).into()),
        2 => Trigger::PreviousEnds,
        _ => Trigger::Logged(rng.log_uniform(1, 30 * u64::from(hosts)) as u32),
    });
    let asked = victims(rng, case, count).into_iter().map(|host| PlannedFault {
        kind: Kind::Notice(how),
        trigger: first.take().unwrap_or(Trigger::PreviousBegins),
        delay: rng.micros(1, spread_us),
        length: rng.chance(70).then(|| rng.micros(500_000, 10_000_000)),
        host: Some(host),
        rank: None,
    });
    asked.collect()
}

fn victims(rng: &mut Rng, case: &Case, count: u32) -> Vec<Host> {
    let mut hosts = Vec::from_iter(0..case.cluster.host_count());
    rng.shuffle(&mut hosts);
    hosts.truncate(count as usize);
    hosts
}
