//! Turns a seed into a transactional job whose ranks record and replay, under the faults of any other family.

use driftsum_simnet::Rng;

use super::draw::{Case, Kind, PlannedFault, Trigger};
use super::{checkpoints, cuts, launchers, notices, slowdowns, training};
use crate::program::Hooks;
use crate::rank::Exception;

pub fn draw(rng: &mut Rng) -> Case {
    let draws: [fn(&mut Rng) -> Case; 8] = [
        with_any_faults,
        with_any_faults,
        with_any_faults,
        launchers::outages,
        checkpoints::draw,
        notices::draw,
        cuts::draw,
        slowdowns::draw,
    ];
    let draw = rng.pick(&draws);
    let has_replicas = |case: &Case| {
        let settings = &case.cluster.settings;
        settings.replica_size.is_some_and(|size| size < settings.world_size)
    };
    let case = std::iter::repeat_with(|| draw(rng)).find(has_replicas);
    let mut case = case.expect("there is always another");
    // A host that has stepped out as too slow waits for up to ten minutes to see a record come as quickly as the sums went.
    let most_bytes = if case.cluster.settings.max_slowdown.is_some() { 1 << 16 } else { 1 << 21 };
    let hooks = Hooks {
        record_bytes: rng.log_uniform(1, most_bytes),
        failures: rng.pick(&[0, 0, 0, 0, 0, 10, 100]),
    };
    give_hooks(&mut case, hooks, rng.pick(&[1, 2, 4, 8, 20]));
    // A few jobs keep every rank in every sum, so nobody may follow there.
    let settings = &mut case.cluster.settings;
    let size = settings.replica_size.expect("it has replicas");
    if settings.max_missing < size && rng.chance(85) && only_sums(&case) {
        case.cluster.settings.max_missing = size;
    }
    for _ in 0..rng.pick(&[0, 1, 1, 2, 3]) {
        let faults = left_behind(rng, &case);
        case.schedule.extend(faults);
    }
    case
}

/// Gives a program hooks, and a state of the size of so many `records`.
pub fn give_hooks(case: &mut Case, hooks: Hooks, records: u64) {
    let training = case.program.training.as_mut().expect("a plain job has no iterations");
    // Larger ones would only take long to simulate.
    let record_bytes = hooks.record_bytes.min((1 << 22) / records);
    training.hooks = Some(Hooks { record_bytes, ..hooks });
    training.state = vec![record_bytes * records];
}

fn with_any_faults(rng: &mut Rng) -> Case {
    let mut case = training::draw(rng);
    if rng.chance(40) {
        launchers::mix_in(&mut case, rng);
    }
    case
}

/// Any other call would fail for as long as a replica is out.
fn only_sums(case: &Case) -> bool {
    let mut calls = case.program.cycle.iter().flat_map(|round| &round.calls);
    calls.all(|it| matches!(it.signature.collective, driftsum_protocol::Collective::AllReduce(_)))
}

/// A fault that leaves a rank behind, and another that strikes as some rank replays.
fn left_behind(rng: &mut Rng, case: &Case) -> [PlannedFault; 2] {
    use Kind::*;
    let patience_us = case.cluster.settings.patience.as_micros() as u64;
    let first = PlannedFault {
        kind: rng.pick(&[Late, PauseRank, PauseRank, PauseHost, Isolation, KillRank]),
        trigger: Trigger::Round(rng.within(1..=16).into()),
        delay: rng.micros(1, 100_000),
        length: Some(rng.micros(patience_us / 2, 3 * patience_us)),
        host: None,
        rank: None,
    };
    let raise = Raise(Exception::InCallback);
    let kinds = [KillRank, KillHost, KillAgent, PauseRank, PauseHost, Isolation, NoMemory, raise];
    // The victim is the follower, or else any host, which may be its keeper.
    let host = rng.chance(50).then(|| rng.below(case.cluster.hosts.len()));
    let second = PlannedFault {
        kind: rng.pick(&kinds),
        trigger: Trigger::Replaying,
        delay: rng.micros(1, 1_000_000),
        length: Some(rng.micros(patience_us / 16, 3 * patience_us)),
        rank: host.map(|host| rng.pick(&case.cluster.hosts[host as usize])),
        host,
    };
    [first, second]
}
