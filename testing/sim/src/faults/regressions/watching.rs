//! Hosts find a silent one while all compute, and leave it out only once a sum waits for it.

use driftsum_simnet::Rng;

use super::*;
use crate::faults::run::Run;
use crate::program::Lateness;

const COMPUTE_MS: u64 = 4000;
const HOLDS: &str = "holding a sum back for a host in doubt";
const GOES_ON: &str = "an attempt goes on";
const HEARD_AGAIN: &str = "a missing host is heard again";

/// Replicas of two hosts, which sum each shard by itself. So half of the sums don't have the paused host in them.
fn shard(case: &mut Case, hosts: u32) {
    let ranks = Vec::from_iter(0..hosts);
    reshape(case, &Vec::from_iter(ranks.chunks(1)), 2);
    let settings = &mut case.cluster.settings;
    (settings.replica_size, settings.max_slowdown) = (Some(2), None);
    settings.patience = Duration::from_secs(5);
    let shard = |first| Group { ranks: (first..hosts).step_by(2).collect(), name: "shard".into() };
    case.program.groups.extend([0, 1].map(shard));
    let calls = [1, 2, 1, 2].into_iter().flat_map(|group| round_of(case, group).calls).collect();
    case.program.cycle[0].calls = calls;
    (case.program.compute, case.program.compute_jitter) = (ms(50).unwrap(), Duration::ZERO);
    let delay = ms(COMPUTE_MS - 50).unwrap();
    case.program.lateness.insert(usize::MAX, Lateness { ranks, rounds: 1..2, delay });
    let training = case.program.training.as_mut().expect("its seed is of a transactional job");
    (training.reads_members, training.update) = (false, Duration::ZERO);
}

/// Host 3 pauses for `length_ms`, beginning `lead_ms` before the second iteration's sums.
fn pause(lead_ms: u64, length_ms: u64) -> PlannedFault {
    let (trigger, delay) = (Trigger::Vote(0), Duration::from_millis(COMPUTE_MS - lead_ms));
    PlannedFault { trigger, delay, ..at_once(Kind::PauseHost, 3, ms(length_ms)) }
}

/// No run may abort an attempt, and all or none must leave a host out.
fn run(is_left_out: bool, schedule: impl Fn(&Case) -> Vec<PlannedFault>) -> Runs {
    let run = |seed| {
        let run = run_adjusted(seed, None, |case| {
            let case_schedule = schedule(case);
            // Six hosts have few neighbours, twelve watch in one ring, and forty in rows and columns.
            shard(case, if seed % 10 == 0 { 40 } else { [6, 12][seed as usize % 2] });
            case.schedule = case_schedule;
        });
        let Run { outcome, aborts, early_views, .. } = &run;
        assert!(
            *outcome == Ok(Ending::Finished) && *aborts == 0 && (*early_views > 1) == is_left_out,
            "\nbroken: Progress in a regression case\nseed {seed}: {run:?}"
        );
        run.marks
    };
    Runs((FIRST_LOOP_SEED..FIRST_LOOP_SEED + 20).map(run).collect())
}

/// The pause ends half a second into the sums, so only a job that has known of it leaves the host out.
#[test]
fn a_host_that_froze_while_all_computed_is_left_out_as_the_sums_begin() {
    run(true, |_| vec![pause(3500, 4000)]).reach(&[GOES_ON]);
}

#[test]
fn the_sums_of_other_shards_wait_for_the_verdict_on_a_host() {
    run(true, |_| vec![pause(1500, 6000)]).reach(&[HOLDS, GOES_ON]);
    run(false, |_| vec![pause(1500, 1900)])
        .reach(&[HOLDS, "the hosts for which a sum was held back have answered"]);
}

#[test]
fn a_pause_for_which_no_step_waits_drops_nobody() {
    run(false, |_| vec![pause(3700, 3300)]).reach(&[HEARD_AGAIN]);
}

/// It is paused for 70% of the time, and for up to 100 ms at once.
#[test]
fn a_starved_host_stays_in() {
    let runs = run(false, |case| {
        let mut rng = Rng::new(some_time(case, 1000).as_micros() as u64);
        let next = |_| PlannedFault {
            trigger: Trigger::PreviousEnds,
            delay: rng.up_to(ms(43).unwrap()),
            ..at_once(Kind::PauseHost, 3, ms((1 + rng.below(100)).into()))
        };
        [pause(3900, 100)].into_iter().chain((0..200).map(next)).collect()
    });
    runs.reach(&["sim: a closing view has no members"]);
}
