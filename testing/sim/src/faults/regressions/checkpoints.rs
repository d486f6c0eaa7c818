//! Jobs that save themselves.

use super::formations::{hosts, then, with_spares};
use super::*;
use crate::faults::checkpoints::give_a_folder;
use crate::world::DiskTraits;

const BACK: &str = "a run goes back to a checkpoint";
const READ: &str = "a rank reads its shard's file";

/// Two replicas of two shards, which save often. The faults come after several saves.
fn run(ending: &[Ending], damages: u32, adjust: impl Fn(&mut Case)) -> Runs {
    run_regression_from(FIRST_LOOP_SEED, ending, |case| {
        hosts(case, 4, 2, 0);
        let disk = DiskTraits { write: Duration::from_millis(400), failures: 0, damages };
        give_a_folder(case, Duration::from_millis(250), disk);
        case.schedule.clear();
        adjust(case);
        case.schedule.iter_mut().take(1).for_each(|first| first.trigger = Trigger::Round(11));
    })
}

fn strike(case: &mut Case, kind: Kind, hosts: &[u32]) {
    case.schedule = vec![at_once(kind, hosts[0], ms(6000))];
    case.schedule.extend(hosts[1..].iter().map(|&host| then(0, kind, host, ms(6000))));
}

#[test]
fn a_job_whose_hosts_all_lose_power_resumes() {
    for is_launched in [false, true] {
        run(&[Ending::StartedOver], 0, |case| {
            if is_launched {
                with_spares(case, 1);
            }
            strike(case, Kind::PowerCut, &[0, 1, 2, 3]);
        })
        .reach(&[BACK, READ, "a run begins beside a checkpoint"]);
    }
}

#[test]
fn a_job_that_loses_one_shard_goes_back_to_files_that_can_be_read() {
    for restarts_job in [false, true] {
        run(&[Ending::StartedOver], 50, |case| {
            with_spares(case, 0).restarts_job = restarts_job;
            strike(case, Kind::KillRank, &[1, 3]);
        })
        .reach(&[BACK, READ, "a damaged file is set aside"]);
    }
}

#[test]
fn a_live_state_wins_over_the_files_though_its_holders_are_silent_for_long() {
    run(&[], 0, |case| {
        with_spares(case, 1);
        strike(case, Kind::PauseHost, &[1]);
        case.schedule.push(then(0, Kind::KillRank, 3, ms(100)));
    })
    .reach(&["a checkpoint is whole", "begins to offer"]);
}

#[test]
fn all_shards_are_saved_at_the_same_commits_however_slow_some_writer_is() {
    let runs = run(&[], 0, |case| strike(case, Kind::Delay, &[0]));
    let is_wasteful =
        |marks: &&Marks| marks.contains_key("sim: an unfinished checkpoint is deleted");
    let wasteful = runs.0.iter().filter(is_wasteful).count();
    assert!(wasteful == 0, "\nbroken: Loss in a regression case\n{wasteful} runs saved in vain");
    runs.reach(&["a checkpoint is whole"]);
}
