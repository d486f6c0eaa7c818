//! Frames find their size with no settings: large from the first step on fast NICs.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, Report, run_scenario};

fn run(text: &str, steps: usize) -> Report {
    let scenario = Scenario::parse(&format!("{text}\nsteps = {steps}")).unwrap();
    let report = run_scenario(&scenario, &Machines::default(), 0, None, |_| {});
    assert_eq!(report.steps.len(), steps, "{:?}", report.stopped);
    report
}

/// The frames of one step. Runs are deterministic, so a longer one begins as a shorter one does.
fn frames_in(text: &str, step: usize) -> u64 {
    let before = if step == 0 { Report::default() } else { run(text, step) };
    run(text, step + 1).frames - before.frames
}

fn assert_first_step_has_few_frames(calls: &str) {
    let text = format!("hosts = 4\nrails = 2\nrail_mbit = 10000\n{calls}");
    let (first, later) = (frames_in(&text, 0), frames_in(&text, 2));
    assert!(first < 4 * later, "{first} frames, and later {later}");
}

#[test]
fn a_large_first_call_gets_large_frames() {
    assert_first_step_has_few_frames("bytes = 400000000");
}

#[test]
fn buckets_get_the_frames_that_the_first_few_have_found_to_suit() {
    assert_first_step_has_few_frames("buckets = 80\nbytes = 3500000");
}
