//! Jobs at several sites, which nobody names. The bounds are loose: `./x gate` has the exact figures.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, Report, run_scenario};

const RTT_S: f64 = 0.04;
const STEPS: usize = 5;

fn run(sites: &[usize], bucket_bytes: usize, more: &str) -> Report {
    run_seed(sites, bucket_bytes, more, 0)
}

fn run_seed(sites: &[usize], bucket_bytes: usize, more: &str, seed: u64) -> Report {
    let hosts: usize = sites.iter().sum();
    let text = format!(
        "hosts = {hosts}\nsites = {sites:?}\nsite_rtt_ms = 40\nrail_mbit = 500\nsteps = {STEPS}
        buckets = 4\nbytes = {bucket_bytes}\ncompute_ms = 2000\n{more}"
    );
    let report =
        run_scenario(&Scenario::parse(&text).unwrap(), &Machines::default(), seed, None, |_| {});
    assert_eq!(report.steps.len(), STEPS, "{:?}", report.stopped);
    report
}

/// How many buffers crossed between sites in a step, with buckets of 500,000 bytes.
fn crossed_buffers(report: &Report) -> f64 {
    report.crossed_bytes as f64 / (STEPS * 2_000_000) as f64
}

#[test]
fn distance_costs_a_step_less_than_three_round_trips() {
    let steps = run(&[2, 2], 2_500_000, "").steps.split_off(2);
    let lost_s: f64 = steps.iter().map(|step| step.wait_s - step.floors.physical).sum();
    assert!(lost_s < 3.0 * RTT_S * steps.len() as f64, "{steps:#?}");
}

#[test]
fn only_one_sum_for_each_subtree_and_one_result_cross_between_sites() {
    // With the usual rows, 8, 6, 7.5, 8, 9.6 and 2.7 buffers would cross. The last border is between two of the job's own rows.
    let layouts: [(&[usize], f64); 6] = [
        (&[4, 4], 2.0),
        (&[2, 6], 2.0),
        (&[3, 5], 3.0),
        (&[2, 2, 2], 4.0),
        (&[3, 12], 3.33),
        (&[32, 16], 2.0),
    ];
    for (sites, buffers) in layouts {
        let reports = Vec::from_iter((0..8).map(|seed| run_seed(sites, 500_000, "", seed)));
        let crossed = Vec::from_iter(reports.iter().map(crossed_buffers));
        let mean = crossed.iter().sum::<f64>() / crossed.len() as f64;
        assert!(mean < 1.15 * buffers, "{crossed:.2?} buffers between {sites:?}");
        println!("{crossed:.2?} buffers between {sites:?}");
        assert!(crossed[0] < 1.15 * buffers, "{crossed:.2?} buffers between {sites:?}");
        for report in reports {
            assert_eq!(report.steps[STEPS - 1].epoch, 1, "all borders take one view change");
        }
    }
}

#[test]
fn hosts_that_are_all_far_apart_need_no_view_change() {
    assert_eq!(run(&[1, 1, 1], 1000, "").steps[STEPS - 1].epoch, 0);
}

#[test]
fn a_border_outlasts_the_host_that_it_begins_at() {
    let crash = "max_missing = 1\nexpect = 'survivors'
        events = [{ step = 0, kind = 'kill_host', host = 4 }]";
    let crossed = crossed_buffers(&run(&[4, 4], 500_000, crash));
    assert!(crossed < 2.5, "{crossed:.2} buffers");
}

fn run_file(text: &str, seed: u64) -> Report {
    let scenario = Scenario::parse(text).unwrap();
    let report = run_scenario(&scenario, &Machines::default(), seed, None, |_| {});
    assert_eq!(report.stopped, None);
    report
}

#[test]
fn hosts_that_start_in_a_storm_of_page_faults_are_taken_for_no_site() {
    let storm = include_str!("../../../scenarios/storm.toml")
        .replace("steps = 6", "steps = 3")
        .replace("16000000", "4000000");
    for seed in 0..3 {
        let report = run_file(&format!("seed = {seed}\n{storm}"), seed);
        assert_eq!(report.steps[2].epoch, 0, "seed {seed}");
    }
}

#[test]
fn a_site_of_one_or_two_hosts_costs_a_large_job_nothing() {
    for sites in [[21, 1, 26], [21, 2, 25]] {
        let text = format!(
            "hosts = 48\nsites = {sites:?}\nsite_rtt_ms = 4\nrtt_ms = 0.3\nrails = 2\nrail_mbit = 125
            steps = 2\nbytes = 10000000\ncompute_ms = 2000"
        );
        let step = run_file(&text, 0).steps.remove(1);
        assert!(step.wait_s < 1.15 * step.floors.physical, "{sites:?}: {step}");
    }
}

/// The steps follow each other at once and take seconds, so the sites are found in the middle of one.
#[test]
fn no_step_is_sent_again_for_a_border() {
    for (job, seed) in
        ["", "replicas = 8\ntransactions = true"].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let text = format!(
            "hosts = 8\nsites = [4, 4]\nsite_rtt_ms = 40\nrail_mbit = 50\nsteps = 4\nbytes = 4000000
            compute_ms = 0\nevents = [{{ step = 0, kind = 'late', ranks = [5], delay_ms = 1500 }}]\n{job}"
        );
        let report = run_file(&text, seed);
        let epochs = Vec::from_iter(report.steps.iter().map(|step| step.epoch));
        assert_eq!((epochs[0], epochs[3]), (0, 1), "{epochs:?} in [{job}]");
        let ideal_bytes: u64 = report.steps.iter().map(|step| step.ideal_bytes).sum();
        let sent = report.wire_bytes as f64 / ideal_bytes as f64;
        assert!(sent < 1.07, "{sent:.3} times the ideal bytes in [{job}]");
    }
}

/// Each pair of hosts sums by itself. The pairs at the border finish first and ask for it, while host 1 has far to go.
#[test]
fn a_border_waits_for_another_groups_step_for_longer_than_patience() {
    let text =
        "hosts = 8\nsites = [4, 4]\nsite_rtt_ms = 40\nrail_mbit = 50\nsteps = 2\nbytes = 4000000
        compute_ms = 0\nreplicas = 2\npatience_s = 2.0
        events = [{ step = 0, kind = 'slow_host', host = 1, factor = 0.1 }]";
    let steps = run_file(text, 0).steps;
    assert_eq!((steps[0].epoch, steps[1].epoch), (0, 1), "{steps:#?}");
    assert!(steps[0].wait_s > 4.0, "{steps:#?}");
}
