//! Control traffic has a budget, so it never feeds on the delays that it causes.

use std::num::NonZero;
use std::time::Duration;

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, Report, run_scenario};

/// Runs steps of 256 KiB, all of which must complete. Each host may send so many packets a second, or any number for 0.
fn run(hosts: u32, packets_s: u32, keys: &str) -> Report {
    let text = format!(
        "hosts = {hosts}\nrails = 1\nrail_mbit = 25000\nbytes = 262144\ncompute_ms = 500\n\
         patience_s = 10\nmax_missing = 16\nexpect = 'survivors'\n{keys}"
    );
    let (packets_s, hosts_a_machine) = (NonZero::new(packets_s), NonZero::new(8).unwrap());
    let machines = Machines { packets_s, hosts_a_machine, ..Machines::default() };
    let report = run_scenario(&Scenario::parse(&text).unwrap(), &machines, 0, None, |step| {
        println!("{step}")
    });
    assert_eq!(report.stopped, None);
    report
}

#[track_caller]
fn assert_steps(report: &Report, most_seconds_and_missing: &[(f64, usize)]) {
    assert_eq!(report.steps.len(), most_seconds_and_missing.len());
    for (step, &(seconds, missing)) in report.steps.iter().zip(most_seconds_and_missing) {
        assert!(step.wait_s <= seconds && step.missing == missing, "{step}");
    }
}

/// Tail probes and roll calls once made acks so late that the first of these steps never ended. Its own packets take 0.6 s.
#[test]
fn healthy_steps_go_on_where_packets_are_scarce() {
    assert_steps(&run(32, 200, "steps = 4"), &[(1.5, 0); 4]);
}

/// Floods and new proposers once came on fixed timers, and made each of these take half a minute.
#[test]
fn a_view_change_ends_where_packets_are_scarce() {
    let keys = "steps = 5\nevents = [{ step = 1, kind = 'kill_rank', rank = 5 }, \
        { step = 3, kind = 'kill_host', host = 7 }]";
    let report = run(32, 200, keys);
    assert!(report.steps.iter().map(|it| it.wait_s).sum::<f64>() < 12.0);
    assert_eq!(report.steps[4].missing, 2);
}

/// Frames for a frozen host look for relays, until all have heard that nobody reaches it.
#[test]
fn a_frozen_host_leaves_no_backlog_behind() {
    let keys = "steps = 3\nevents = [{ step = 1, kind = 'pause_host', host = 11, for_s = 600 }]";
    assert_steps(&run(128, 1000, keys), &[(0.5, 0), (11.5, 1), (0.5, 1)]);
}

#[test]
fn waiting_for_a_late_rank_costs_less_than_a_step() {
    // The last step also has the news of ranks that leave.
    let keys = "steps = 4\n\
        events = [{ step = 2, for_steps = 1, kind = 'late', ranks = [3], delay_ms = 2000 }]";
    let report = run(256, 0, keys);
    assert!(report.steps[2].control <= 2 * report.steps[1].control);
}

/// Agents that had no answer yet once probed their seeds ever more, so that the answers came later still.
#[test]
fn a_job_forms_where_packets_are_scarce() {
    for seeds in [1, 3, 256] {
        let report = run(256, 1000, &format!("steps = 1\nranks_per_host = 8\nseeds = {seeds}"));
        assert!(report.start_up < Duration::from_secs(2), "with {seeds} seeds: {report}");
        assert!(report.start_up_control < 32 * 256, "with {seeds} seeds: {report}");
    }
}

#[test]
fn a_frozen_host_is_left_out_after_the_limit_for_silence_and_no_sooner() {
    let keys = "steps = 4\nsilence_s = 2\nevents = [\
        { step = 1, kind = 'pause_host', host = 9, for_s = 1.5 }, \
        { step = 2, kind = 'pause_host', host = 11, for_s = 600 }]";
    assert_steps(&run(128, 0, keys), &[(0.1, 0), (1.6, 0), (2.6, 1), (0.1, 1)]);
}

/// The frames that are queued when its NIC falls to 1 Mbit/s would take half a minute.
#[test]
fn a_host_behind_a_clogged_nic_is_not_silent() {
    for direction in ["in", "out", "both"] {
        let text = format!(
            "hosts = 16\nrails = 1\nrail_mbit = 10000\nbytes = 40000000\nsteps = 3\n\
             compute_ms = 200\npatience_s = 10\nsilence_s = 2\nmax_missing = 4\n\
             expect = 'survivors'\nevents = [{{ step = 1, after_ms = 15, kind = 'slow_rail', \
             host = 3, rail = 0, factor = 0.0001, for_s = 8, direction = '{direction}' }}]"
        );
        let scenario = Scenario::parse(&text).unwrap();
        let report = run_scenario(&scenario, &Machines::default(), 0, None, |_| {});
        assert!(report.steps[1].wait_s > 5.0, "nothing was clogged: {direction}");
        let missing = Vec::from_iter(report.steps.iter().map(|it| it.missing));
        assert_eq!(missing, [0; 3], "{direction}");
    }
}

/// Each host sends four probes a second and gets four, whatever the size of the job.
#[test]
fn keeping_watch_costs_an_idle_host_a_few_packets_a_second() {
    for hosts in [8, 256] {
        let control = |keys: &str| run(hosts, 0, &format!("steps = 4\n{keys}")).steps[2].control;
        let (unwatched, watched) = (control(""), control("silence_s = 2"));
        assert!((unwatched + 1..=unwatched + 16).contains(&watched), "{unwatched} and {watched}");
    }
}
