//! What the limit for silence may do, and to whom.

use super::*;

/// A NIC that suddenly slows to 40 KB/s takes longer than this `patience` over each frame that is already queued.
///
/// Its queue also overflows, and TCP may take seconds to send those segments again. The check for standstills allows for
/// that only after cuts and losses, so it ends a few runs early.
#[test]
fn a_host_whose_frames_take_longer_than_patience_stays_in() {
    let mut standstills = 0;
    let run = |seed| {
        let run = run_adjusted(seed, None, |case| {
            reshape(case, &[&[0], &[1], &[2], &[3], &[4]], 1);
            case.cluster.topology.nic_bytes_per_s.fill(2e6);
            case.program.cycle[0].calls[0].signature.count = 100_000;
            (case.program.compute, case.program.copy_chunk_bytes) = (Duration::ZERO, 1 << 20);
            case.cluster.settings.patience = Duration::from_millis(500);
            case.schedule = vec![at_once(Kind::SlowNic, 1, ms(3000))];
        });
        standstills += u64::from(run.outcome.is_err());
        if let Some(violation) = run.outcome.err().filter(|it| !it.detail.contains("stands still"))
        {
            panic!("\nbroken: {:?} in a regression case\nseed {seed}: {violation}", violation.rule);
        }
        run.marks
    };
    Runs((0..SEEDS).map(run).collect()).reach(&["bytes trickle in"]);
    assert!(standstills <= SEEDS / 20, "{standstills} runs end early, where about 2 did");
}

#[test]
fn only_a_job_that_can_undo_an_eviction_or_has_asked_for_it_has_the_short_limit() {
    let (plain, transactional) = (0, FIRST_LOOP_SEED);
    for (first_seed, max_missing, silence, pause_ms, is_evicted) in [
        (transactional, 2, None, 1950, false),
        (transactional, 2, None, 2600, true),
        (transactional, 2, ms(8000), 6000, false),
        (transactional, 0, None, 6000, false),
        (plain, 2, None, 6000, false),
        (plain, 2, ms(2000), 2600, true),
        (plain, 0, ms(2000), 6000, false),
    ] {
        for seed in first_seed..first_seed + 20 {
            let run = run_adjusted(seed, None, |case| {
                reshape(case, &[&[0], &[1], &[2], &[3], &[4]], max_missing);
                let settings = &mut case.cluster.settings;
                (settings.patience, settings.silence) = (Duration::from_secs(10), silence);
                settings.max_slowdown = None;
                (case.program.compute, case.program.compute_jitter) = Default::default();
                case.schedule = vec![at_once(Kind::PauseHost, 3, ms(pause_ms))];
            });
            assert!(
                run.outcome == Ok(Ending::Finished) && (run.early_views > 1) == is_evicted,
                "\nbroken: Progress in a regression case\nseed {seed}, {silence:?}, {pause_ms} ms: {run:?}"
            );
        }
    }
}

/// The job can't do without a host of two ranks, so nothing may come of its silence before `patience` is up.
#[test]
fn a_short_silence_never_stalls_the_run() {
    const STALLS: &str = "the run stalls for a silent host";
    let pause = |length| {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            reshape(case, &[&[0, 1], &[2, 3], &[4, 5]], 1);
            let settings = &mut case.cluster.settings;
            (settings.patience, settings.max_slowdown) = (Duration::from_secs(8), None);
            case.schedule = vec![at_once(Kind::PauseHost, 2, length)];
        })
    };
    pause(ms(10_000)).reach(&[STALLS]);
    // Some runs also have a long fault in their last iteration.
    let stalls = |marks: &&Marks| marks.keys().any(|it| it.ends_with(STALLS));
    let stalled = pause(ms(6000)).0.iter().filter(stalls).count() as u64;
    assert!(stalled < SEEDS / 4, "\nbroken: Progress in a regression case\n{stalled} runs stall");
}
