//! Faults that are known, and not yet fixed. Each test passes for as long as its fault shows, so that CI lists it.

use std::sync::Arc;

use driftsum_protocol::membership::{Agreement, Voters};
use driftsum_protocol::{Group, Rank};

use crate::failures::{ask_for, crashes_while_half_are};
use crate::world::{State, World, ms};

/// The hosts that work on can't tell this from a crash. The first death begins a view change, and the next ones take its quorum.
#[test]
fn still_open_hosts_that_are_killed_before_they_say_that_they_have_finished_stop_the_rest() {
    let mut world = World::started(6, 1, 0);
    world.kill(0);
    world.run_until(ms(1000), |world| world.agents[5].wedges > 0);
    (1..4).for_each(|at| world.kill(at));
    world.run(ms(20_000));
    let is_wedged = world.agents[5].view.as_ref().is_some_and(|view| view.epoch == 0);
    assert!(is_wedged, "the fault no longer shows");
}

/// Each group counts with its list of ranks. Here all share one list, so the test needs little memory.
#[test]
fn still_open_a_report_of_over_a_gibibyte_is_ignored() {
    const RANKS: u32 = 4096;
    let world = World::started(2, RANKS / 2, 0);
    let voters = Arc::new(Voters::new(world.newest().clone(), 0));
    let ranks: Arc<[Rank]> = (0..RANKS).collect();
    let is_taken = |groups: u32| {
        let group = |number: u32| Group { ranks: ranks.clone(), name: number.to_string() };
        let mut sender = Agreement::new(voters.clone(), 0);
        sender.wedge(Vec::from_iter((0..groups).map(|number| (group(number), 1))));
        Agreement::new(voters.clone(), 1).merge(sender.round())
    };
    assert!(is_taken(100));
    assert!(!is_taken((1 << 30) / (4 * RANKS)), "the fault no longer shows");
}

/// A relaunch after a power cut looks just the same, and the agent must make way for that. An agent that `driftsum run`
/// has started stays, and a transactional job forms again.
#[test]
fn still_open_a_crash_during_a_long_pause_ends_the_job_if_the_paused_host_is_replaced_too() {
    let mut world = crashes_while_half_are(State::Paused, 2);
    world.launch(2, [1]);
    assert_eq!(ask_for(&mut world, 0..1, 65), 0, "the fault no longer shows");
}

/// Hosts 0 to 2 are in an iteration, which needs neither of the others.
#[test]
fn still_open_a_rank_that_waits_outside_aborts_an_attempt_for_a_silent_host_without_members() {
    let is_aborted = |host_3_waits: bool, host_4_is_silent: bool| {
        let mut world = World::new(5, 5, 2, vec![0]);
        world.settings.replica_size = Some(1);
        (0..5).for_each(|host| _ = world.launch(host as usize, [host]));
        world.run_until(ms(2000), World::is_whole);
        let outsider = world.agents[3].ranks.clone();
        (3..5).for_each(|rank| world.end_rank(rank as usize, rank, false));
        world.run_until(ms(2000), |world| world.lacks([3, 4]));
        for at in 0..3 {
            world.tell(at, |membership, now| membership.set_iterating(now, true));
            // In this world, only a host that lists a rank is ever held up.
            world.agents[at].ranks.clear();
        }
        (world.agents[3].ranks, world.held_up) = (outsider, host_3_waits);
        if host_4_is_silent {
            world.agents[4].state = State::Off;
        }
        let before = world.agents[0].wedges;
        world.run(ms(5000));
        world.agents[0].wedges > before
    };
    assert!(!is_aborted(true, false) && !is_aborted(false, true));
    assert!(is_aborted(true, true), "the fault no longer shows");
}
