//! Ranks and hosts that die or go silent, and come back.

use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::{
    AgentId, Config, GroupId, Incarnation, Node, Output, PeerAddress, Settings,
};

use super::*;
use crate::memory::Lengths;

#[test]
fn a_dropped_host_comes_back() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2]], 1);
        case.schedule = vec![at_once(Kind::PauseHost, 1, Some(2 * case.cluster.settings.patience))];
    })
    .reach(&["a view evicts a live host", "sponsoring a new agent", "a view admits a host"]);
}

#[test]
fn ranks_are_replaced_in_the_middle_of_iterations() {
    // The layout is the seed's, so these may be all the ranks that there are.
    run_regression_allowing(&[Ending::StartedOver, Ending::StateLost], |case| {
        case.cluster.settings.max_missing = case.cluster.settings.max_missing.min(1);
        if case.program.training.is_some() {
            // A mismatched call would end the run before the faults begin.
            let sums = case.program.cycle.iter_mut().flat_map(|round| &mut round.calls);
            sums.for_each(|it| (it.mismatch, it.signature.collective) = (None, SUM));
        }
        case.schedule.iter_mut().for_each(|it| (it.kind, it.length) = (Kind::KillRank, ms(1)));
    })
    .reach(&["a view replaces a rank", "a view change ends an attempt"]);
}

#[test]
fn two_ranks_are_lost_one_after_the_other_in_a_long_iteration() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 1);
        lengthen_iterations(case);
        let second =
            |kind| PlannedFault { delay: Duration::from_millis(230), ..at_once(kind, 3, None) };
        let kind = if case.cluster.topology.rails > 1 { Kind::KillHost } else { Kind::KillRank };
        case.schedule = vec![at_once(Kind::KillRank, 2, ms(200)), second(kind)];
    })
    .reach(&["a view change ends an attempt", "a view takes some in as it leaves others out"]);
}

#[test]
fn a_rank_is_replaced_while_its_agent_is_paused() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1]], 0);
        case.program.compute = Duration::ZERO;
        let restart = PlannedFault {
            host: Some(0),
            ..planned(Kind::KillRank, Trigger::PreviousBegins, ms(1))
        };
        case.schedule = vec![at_once(Kind::PauseHost, 0, ms(50)), restart];
    })
    .reach(&["KillRank during PauseHost", "a view admits a rank"]);
}

#[test]
fn a_rank_is_replaced_while_a_silent_host_holds_up_the_view_change() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 1);
        case.schedule = vec![at_once(Kind::KillRank, 2, ms(1)), at_once(Kind::KillHost, 3, None)];
    })
    .reach(&["a view replaces a rank", "a view evicts a dead host", "path is dead"]);
}

#[test]
fn a_host_goes_silent_when_only_some_have_its_acknowledgement_of_a_skipped_step() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2]], 1);
        let (delay, cut) =
            (case.cluster.topology.delay, planned(Kind::DeadPath, Trigger::Round(2), ms(300)));
        let kill = PlannedFault {
            delay: 3 * delay + Duration::from_millis(2),
            host: Some(1),
            ..planned(Kind::KillHost, Trigger::Logged(1), None)
        };
        let no_memory = PlannedFault {
            host: Some(1),
            ..planned(Kind::NoMemory, Trigger::PreviousBegins, ms(1000))
        };
        case.schedule = vec![PlannedFault { host: Some(1), ..cut }, no_memory, kill];
    })
    .reach(&[
        "step is skipped",
        "releasing results that the cut commits",
        "giving up on silent hosts",
    ]);
}

#[test]
fn two_hosts_go_silent_while_a_rank_of_a_third_is_paused() {
    run_expecting_views(0, 2, |case| {
        reshape(case, &[&[0], &[1], &[2], &[3], &[4]], 3);
        case.program.compute = Duration::from_millis(300);
        case.schedule = vec![
            at_once(Kind::PauseRank, 2, ms(6000)),
            then_for_long(20, Kind::PauseHost, 3),
            then_for_long(0, Kind::PauseHost, 4),
        ];
    })
    .reach(&[
        "giving up on silent hosts",
        "a view evicts a live host",
        "a view drops a live rank",
    ]);
}

#[test]
fn a_relay_without_members_goes_silent() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3], &[4]], 1);
        case.program.cycle[0].calls[0].signature.count = 100_000;
        let after = |kind, host, delay_ms, length| PlannedFault {
            delay: Duration::from_millis(delay_ms),
            host: Some(host),
            ..planned(kind, Trigger::PreviousBegins, length)
        };
        case.program.compute = Duration::ZERO;
        case.cluster.topology.nic_bytes_per_s.fill(2e6);
        case.schedule = vec![
            at_once(Kind::KillRank, 4, None),
            after(Kind::SlowPath, 0, 200, None),
            after(Kind::KillHost, 4, 1000, None),
        ];
    })
    .reach(&["giving up on silent hosts", "a view evicts a host without members"]);
}

#[test]
fn the_hosts_of_half_of_the_ranks_are_replaced() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2, 3], &[4], &[5], &[6, 7]], 2);
        case.schedule = [2, 5].map(|host| at_once(Kind::KillHost, host, ms(200))).into();
    })
    .reach(&["KillHost during KillHost", "a view replaces a host's agent"]);
}

#[test]
fn a_host_is_replaced_after_it_has_reported_to_a_view_change_that_needs_its_rank() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3], &[4]], 1);
        let then =
            |delay_ms, kind, length| PlannedFault { length, ..then_for_long(delay_ms, kind, 4) };
        // Without rank 4, the job can't afford to leave out host 1, if that has lost power.
        case.schedule = vec![
            at_once(Kind::KillHost, 1, None),
            then(0, Kind::KillRank, ms(1000)),
            then(300, Kind::KillHost, ms(1000)),
        ];
    })
    .reach(&["sponsoring the successor of an agent that has reported"]);
}

#[test]
fn the_only_seed_is_replaced_and_houses_half_of_the_ranks() {
    run_regression(|case| {
        reshape(case, &[&[0, 1], &[2], &[3]], 2);
        case.cluster.seeds = vec![0];
        case.schedule = vec![at_once(Kind::KillHost, 0, ms(200))];
    })
    .reach(&["a seed probe has found an agent outside the view", "a view replaces a host's agent"]);
}

#[test]
fn the_only_seed_pauses_and_then_loses_power() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2]], 0);
        case.cluster.seeds = vec![0];
        let kill =
            PlannedFault { delay: Duration::from_secs(2), ..at_once(Kind::KillHost, 0, ms(200)) };
        case.schedule = vec![at_once(Kind::PauseHost, 0, ms(3000)), kill];
    })
    .reach(&[
        "KillHost during PauseHost",
        "a seed probe has found an agent outside the view",
        "giving up on silent hosts, with requests pending",
    ]);
}

#[test]
fn the_last_member_closes_while_only_outsiders_call() {
    run_regression_allowing(&[Ending::StateLost], |case| {
        reshape(case, &[&[0], &[1], &[2]], 2);
        lengthen_iterations(case);
        let delay = Duration::from_millis(250) + some_time(case, 300);
        let close = PlannedFault { delay, ..at_once(Kind::CloseRank, 1, None) };
        case.schedule = [0, 2].map(|host| at_once(Kind::KillRank, host, ms(1))).into();
        case.schedule.push(close);
    })
    .reach(&["a view is stalled", "a rank gets Finished"]);
}

#[test]
fn the_last_rank_of_one_of_two_hosts_crashes_while_the_other_is_paused() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1]], 0);
        let crash = PlannedFault {
            host: Some(1),
            ..planned(Kind::KillRank, Trigger::PreviousBegins, ms(500))
        };
        case.schedule = vec![at_once(Kind::PauseHost, 0, ms(25_000)), crash];
    })
    .reach(&["stays, since most agents are silent"]);
}

/// A run has a rank die and restart between two polls of its agent only by rare luck, so this drives a node directly.
#[test]
fn a_restarted_rank_gets_no_notice_that_was_for_its_last_process() {
    let now = Duration::from_secs(1);
    let settings = Settings {
        world_size: 1,
        max_missing: 0,
        patience: now,
        silence: None,
        max_slowdown: None,
        replica_size: None,
        checkpoints: None,
    };
    let rails = [([127, 0, 0, 1], 1).into()].into();
    let me = PeerAddress { id: AgentId(1), rack: None, order: Default::default(), rails };
    let config =
        Config { launch: None, me, seeds: Vec::new(), settings: settings.clone(), timeout: now };
    let mut node = Node::new(now, config, Lengths::default());
    let is_stuck = |output| matches!(output, Output::Notify(0, Notice::Stuck { .. }));
    let explain = || Request::Explain { group: GroupId::WORLD };

    node.handle_rank_joined(now, 0, Incarnation(1), &settings, Default::default()).unwrap();
    node.handle_request(now, 0, explain());
    assert!(node.poll(now).is_some_and(is_stuck), "the request is answered");
    node.handle_request(now, 0, explain());
    node.handle_rank_lost(now, 0);
    node.handle_rank_joined(now, 0, Incarnation(2), &settings, Default::default()).unwrap();
    let is_misdelivered = std::iter::from_fn(|| node.poll(now)).any(is_stuck);
    assert!(!is_misdelivered, "\nbroken: Interfaces in a regression case\n");
}

#[test]
fn the_first_rank_to_come_back_to_an_empty_job_is_on_a_new_host() {
    run_regression_allowing(&[Ending::StateLost], |case| {
        let delay = some_time(case, 60);
        reshape(case, &[&[0], &[1], &[2]], 0);
        lengthen_iterations(case);
        let faults = [
            (Kind::Rejoin, 0, 1),
            (Kind::Rejoin, 1, 1),
            (Kind::KillHost, 2, 1),
            (Kind::PauseRank, 0, 3000),
            (Kind::PauseRank, 1, 3000),
        ];
        case.schedule = faults
            .map(|(kind, host, length)| PlannedFault { delay, ..at_once(kind, host, ms(length)) })
            .into();
    })
    .reach(&[
        "a view replaces a host's agent",
        "a view admits a rank",
        "PauseRank during KillHost",
    ]);
}

#[test]
fn a_rank_is_cut_off_as_it_rejoins_while_gathers_need_it() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2]], 1);
        (case.program.compute, case.program.compute_jitter) = Default::default();
        case.cluster.settings.patience = Duration::from_secs(5);
        let mut gather = round_of(case, 0).calls;
        gather[0].signature.collective = Collective::AllGather;
        // Inside an iteration, a gather that lacks a rank would abort every attempt.
        let round = &mut case.program.cycle[0];
        if case.program.training.is_some() { &mut round.after } else { &mut round.calls }
            .extend(gather);
        // It has asked to be admitted by then.
        let delay = Duration::from_millis(120);
        let cut = PlannedFault { delay, ..at_once(Kind::Isolation, 2, ms(29_000)) };
        case.schedule = vec![at_once(Kind::Rejoin, 2, ms(1)), cut];
    })
    .reach(&["a view replaces a rank", "a view evicts a live host", "a rank gets Incomplete"]);
}
