//! Who steps out under `max_slowdown`, and who stays in.

use super::*;

#[test]
fn a_host_that_was_cut_off_for_a_moment_is_not_slow() {
    run_before_and_after_rates_are_known(|case| {
        let (delay, length) = (some_time(case, 3), Some(some_time(case, 1000)));
        reshape(case, &[&[0], &[1], &[2], &[3]], 1);
        case.cluster.topology.nic_bytes_per_s.fill(1e10);
        case.program.cycle[0].calls[0].signature.count = 60_000;
        case.cluster.settings.max_slowdown = Some(3.0);
        case.cluster.settings.patience = Duration::from_secs(5);
        case.schedule = vec![PlannedFault { delay, ..at_once(Kind::Isolation, 0, length) }];
    })
    .reach(&["may exceed max_slowdown"]);
}

#[test]
fn only_a_host_with_a_slow_link_steps_out() {
    run_before_and_after_rates_are_known(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 2);
        case.cluster.topology.nic_bytes_per_s.fill(1e7);
        case.program.cycle[0].calls[0].signature.count = 200_000;
        case.program.copy_chunk_bytes = 1 << 20;
        case.cluster.settings.max_slowdown = Some(3.0);
        case.cluster.settings.patience = Duration::from_secs(5);
        case.schedule = vec![at_once(Kind::SlowNic, 1, ms(3000))];
    })
    .reach(&["stepping out", "a view drops a live rank"]);
}

#[test]
fn a_host_that_has_recovered_stays_in() {
    run_before_and_after_rates_are_known(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 2);
        case.cluster.topology.nic_bytes_per_s.fill(1e7);
        case.program.cycle[0].calls[0].signature.count = 200_000;
        case.program.copy_chunk_bytes = 1 << 20;
        case.cluster.settings.max_slowdown = Some(1.5);
        case.cluster.settings.patience = Duration::from_secs(1);
        // A run ends soon after its last fault, so a harmless one keeps this going long after the link has recovered.
        let delay = Duration::from_secs(25);
        let later = PlannedFault { delay, ..at_once(Kind::PauseRank, 0, ms(1)) };
        case.schedule = vec![at_once(Kind::SlowNic, 1, ms(6000)), later];
    })
    .reach(&["stepping out", "stepping back in", "a view admits a rank"]);
}
