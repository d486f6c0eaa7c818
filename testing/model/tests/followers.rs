//! The rules for followers hold, and each of them is needed.

use std::collections::HashMap;

use driftsum_model::followers::{
    FOLLOWS_FROM_A_SNAPSHOT, Job, Mutant, RETURNS_WITHOUT_A_HEAL, Violation, World,
};
use stateright::{Checker, HasDiscoveries, Model};

const fn job(shape: (u8, u8), max_missing: u8, iterations: u8, backlog: u8, faults: u8) -> Job {
    let (replicas, shards) = shape;
    Job { replicas, shards, max_missing, iterations, backlog, faults, mutant: None }
}

const PAIR: Job = job((2, 1), 1, 4, 1, 4);
const THREE: Job = job((3, 1), 1, 3, 1, 2);
const THREE_THAT_MAY_LACK_TWO: Job = job((3, 1), 2, 3, 2, 2);
const SHARDED: Job = job((2, 2), 1, 2, 1, 2);

/// Returns the first violation, and whether ranks were seen to follow, both from their own states and from snapshots.
fn explore(job: Job) -> (Option<Violation>, bool) {
    let checker = job.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let path = checker.discovery(job.properties()[0].name);
    let violation = path.as_ref().and_then(|it| it.last_state().violation);
    let turns = Vec::from_iter(path.into_iter().flat_map(|it| it.into_actions()).map(|it| it.0));
    println!("{job:?}: {} states; {violation:?} {turns:?}", checker.unique_state_count());
    let ways = [RETURNS_WITHOUT_A_HEAL, FOLLOWS_FROM_A_SNAPSHOT];
    (violation, ways.into_iter().all(|it| checker.discovery(it).is_some()))
}

#[test]
fn the_rules_hold_and_followers_return() {
    for job in [PAIR, THREE, THREE_THAT_MAY_LACK_TWO, SHARDED] {
        assert_eq!(explore(job), (None, true));
    }
}

#[test]
#[ignore = "takes minutes"]
fn the_rules_hold_in_larger_jobs() {
    for job in [Job { iterations: 3, ..SHARDED }, Job { faults: 3, ..THREE_THAT_MAY_LACK_TWO }] {
        assert_eq!(explore(job), (None, true));
    }
}

/// Otherwise ranks could fetch or heal for ever, and never reach a state in which the job is seen to hang.
#[test]
fn no_state_comes_round_again() {
    fn visit(job: &Job, world: World, is_on_path: &mut HashMap<World, bool>) {
        assert_ne!(is_on_path.get(&world), Some(&true), "{world:?}");
        if !is_on_path.contains_key(&world) {
            is_on_path.insert(world.clone(), true);
            job.next_states(&world).into_iter().for_each(|next| visit(job, next, is_on_path));
            is_on_path.insert(world, false);
        }
    }
    for job in [Job { faults: 2, ..PAIR }, Job { iterations: 2, ..THREE_THAT_MAY_LACK_TWO }] {
        visit(&job, job.init_states().remove(0), &mut HashMap::new());
    }
}

#[test]
fn nobody_follows_a_job_that_needs_every_rank() {
    assert_eq!(explore(job((3, 1), 0, 2, 1, 2)), (None, false));
}

#[test]
fn each_rule_is_needed() {
    use {Mutant::*, Violation::*};
    for (mutant, job, violation) in [
        (LateWorkIsKept, PAIR, StaleContribution),
        (BodyBeforeCatchingUp, PAIR, StaleContribution),
        (LeavesOutTooMany, THREE, Partial),
        (CarriesOverAfterASum, PAIR, SumIsNotOfItsMembers),
        (AppliesWithoutASeal, PAIR, Partial),
        (SealFitsByCount, THREE_THAT_MAY_LACK_TWO, StatesDiffer),
        (FollowsByCount, PAIR, OutOfOrder),
        (SkipsAGap, PAIR, OutOfOrder),
        (PiecesOfAnySnapshot, PAIR, StatesDiffer),
        (FollowerStaysAHolder, SHARDED, HolderLacksTheState),
        (ReturnerIsAHolder, PAIR, HolderLacksTheState),
        (FullBacklogHoldsCommits, PAIR, WaitsForAFollower),
        (FreesRecordsAtTheReturn, Job { faults: 1, ..PAIR }, HealsForNoNeed),
        (ReturnerNeverStepsOut, PAIR, Hangs),
    ] {
        assert_eq!(explore(Job { mutant: Some(mutant), ..job }).0, Some(violation), "{mutant:?}");
    }
}
