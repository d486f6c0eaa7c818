//! Waits that run out in the ranks' clients.

use super::{Kind, at_once, ms, run_regression};

/// The job can spare nobody, so every rank times out again and again until the fault ends.
#[test]
fn waits_that_time_out_may_be_begun_again() {
    let runs = run_regression(|case| {
        let kind = [Kind::PauseRank, Kind::PauseHost][case.schedule.len() % 2];
        case.schedule = vec![at_once(kind, 0, ms(4000))];
        (case.cluster.settings.max_missing, case.cluster.settings.max_slowdown) = (0, None);
        case.cluster.settings.patience = std::time::Duration::from_secs(6);
        case.cluster.timeout = std::time::Duration::from_millis(1500);
    });
    for wait in ["a call", "a vote", "an entering"] {
        runs.reach(&[&format!("{wait} times out")]);
    }
}
