//! Waits that run out in the ranks' clients.

use driftsum_protocol::iteration::MAX_ATTEMPTS;

use super::*;

/// The job can spare nobody, so every rank times out again and again until the fault ends.
#[test]
fn waits_that_time_out_may_be_begun_again() {
    let run = |seed| {
        let run = run_adjusted(seed, None, |case| {
            let kind = [Kind::PauseRank, Kind::PauseHost][case.schedule.len() % 2];
            case.schedule = vec![at_once(kind, 0, ms(4000))];
            (case.cluster.settings.max_missing, case.cluster.settings.max_slowdown) = (0, None);
            case.cluster.settings.patience = Duration::from_secs(6);
            case.cluster.timeout = Duration::from_millis(1500);
        });
        // Each of these aborts an attempt, and a job whose attempts are used up ends with an error.
        let aborts = ["sim: a call before a vote times out", "sim: a vote times out"];
        let aborts: u64 = aborts.iter().filter_map(|&it| run.marks.get(it)).sum();
        let is_explained = run.outcome == Ok(Ending::KeptFailing) && aborts >= MAX_ATTEMPTS.into();
        assert!(
            run.outcome == Ok(Ending::Finished) || is_explained,
            "\nbroken: Progress in a regression case\nseed {seed}: {run:?}"
        );
        run.marks
    };
    let runs = Runs((0..SEEDS).chain(FIRST_LOOP_SEED..FIRST_LOOP_SEED + SEEDS).map(run).collect());
    for wait in ["a call", "a vote", "a call before a vote", "an entering"] {
        runs.reach(&[&format!("sim: {wait} times out")]);
    }
}
