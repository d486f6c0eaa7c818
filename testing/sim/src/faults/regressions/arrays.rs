//! Faults that strike while agents store a sum into their ranks' own arrays.

use super::*;

/// Steps that take about 50 ms, and a fault on the last host partway through one.
fn strike_a_long_step(case: &mut Case, kind: Kind, max_missing: u32) {
    let delay = Duration::from_millis(10) + some_time(case, 30);
    reshape(case, &[&[0], &[1, 2], &[3]], max_missing);
    let Case { cluster, program, schedule } = case;
    cluster.topology.nic_bytes_per_s.fill(2e7 / cluster.topology.rails as f64);
    (cluster.settings.patience, cluster.settings.max_slowdown) = (Duration::from_secs(2), None);
    program.has_shared_arrays = true;
    program.cycle[0].calls[0].signature.count = 200_000;
    (program.copy_chunk_bytes, program.copy_bytes_per_s) = (1 << 17, 1e10);
    (program.compute, program.compute_jitter) = (Duration::from_millis(100), Duration::ZERO);
    let trigger = Trigger::Call(3, 0, 2);
    *schedule = vec![PlannedFault { trigger, delay, ..at_once(kind, 2, ms(5000)) }];
}

#[test]
fn a_sum_that_has_overwritten_its_array_is_done_again_from_the_copy() {
    run_regression_from(0, &[], |case| strike_a_long_step(case, Kind::KillHost, 1))
        .reach(&["a sum in place is done again"]);
}

#[test]
fn a_rank_that_is_left_out_gets_its_input_back() {
    run_regression_from(0, &[], |case| strike_a_long_step(case, Kind::FullIsolation, 1))
        .reach(&["a rank gets FellBehind", "an array is restored"]);
}

#[test]
fn an_agent_goes_on_storing_after_a_timeout_and_the_program_sees_none_of_it() {
    run_regression_from(0, &[], |case| {
        strike_a_long_step(case, Kind::PauseHost, 0);
        case.cluster.settings.patience = Duration::from_secs(8);
        case.cluster.timeout = Duration::from_secs(3);
    })
    .reach(&["an array is restored", "a result is found in an array's old pages"]);
}

#[test]
fn an_attempt_whose_arrays_are_overwritten_is_carried_over_from_the_copies() {
    run_regression_from(FIRST_LOOP_SEED, &[], |case| {
        strike_a_long_step(case, Kind::KillHost, 1);
        case.program.training.iter_mut().for_each(|it| it.reads_members = false);
    })
    .reach(&["a sum in place is carried over"]);
}
