use super::*;
use crate::Group;
use crate::client::{CallWait, Cause, Misfit, Reuse};
use crate::local::MAX_CALLS_IN_FLIGHT;

fn pair() -> Group {
    Group { ranks: [0, 1].into(), name: String::new() }
}

#[test]
fn each_group_numbers_its_calls_and_answers_must_come_in_that_order() {
    let mut rank = Rank::new(None);
    let (pair, _token) = rank.client.make_group(pair(), Reuse::No).unwrap();
    assert_eq!(rank.count(|it| matches!(it, Request::Join(_))), 0);
    let calls = [GroupId::WORLD, pair, GroupId::WORLD, pair].map(|it| rank.try_call(it).unwrap());
    assert_eq!(calls.map(|it| it.step), [0, 0, 1, 1]);
    assert_eq!(rank.count(|it| matches!(it, Request::Join(_))), 1);
    assert_eq!(rank.client.handle_notice(rank.now, success(calls[2])), Err(Misfit));
}

#[test]
fn a_group_is_freed_only_without_a_token_and_without_a_call() {
    let mut rank = Rank::new(None);
    let (id, token) = rank.client.make_group(pair(), Reuse::No).unwrap();
    assert_ne!(rank.client.make_group(pair(), Reuse::No).unwrap().0, id);
    let call = rank.try_call(id).unwrap();
    drop(token);
    rank.client.free_unused_groups();
    assert_eq!(rank.count(|it| matches!(it, Request::Leave(_))), 0);
    rank.answer(call);
    rank.client.free_unused_groups();
    assert_eq!(rank.count(|it| matches!(it, Request::Leave(_))), 1);
}

#[test]
fn a_timeout_comes_at_its_deadline_with_the_agents_reason() {
    let mut rank = Rank::new(None);
    let call = rank.call();
    let failure = rank.wait(call).unwrap_err();
    assert_eq!((rank.now, failure.kind, failure.ranks), (TIMEOUT, ErrorKind::Timeout, vec![3]));
    assert_eq!(rank.chores, [(0, "withdraw")]);
    assert_eq!(rank.count(|it| matches!(it, Request::Explain { .. })), 1);
    assert!(rank.count(|it| matches!(it, Request::Waiting)) >= 100);
    rank.wait(call).unwrap_err();
    assert_eq!(rank.now, 2 * TIMEOUT);
}

#[test]
fn a_frozen_agent_delays_a_timeout_only_by_the_time_for_its_reply() {
    let mut rank = Rank::new(None);
    rank.is_agent_frozen = true;
    let call = rank.call();
    assert_eq!(rank.wait(call).unwrap_err().cause, Cause::AgentSilent);
    assert_eq!(rank.now, TIMEOUT - ASK_AHEAD + REPLY_WITHIN);
}

#[test]
fn a_process_that_was_stopped_reads_its_answer_before_it_times_out() {
    let mut rank = Rank::new(None);
    let call = rank.call();
    let mut wait = rank.client.begin_call_wait(rank.now, call.id, None);
    assert!(is_asleep(&rank.client.poll_call(TIMEOUT, &mut wait)));
    rank.now = 5 * TIMEOUT;
    assert_eq!(rank.client.poll_call(rank.now, &mut wait), Ok(Progress::Needs(Need::CatchUp)));
    rank.answer(call);
    assert_eq!(rank.client.poll_call(rank.now, &mut wait), Ok(Progress::Ready(())));
}

#[test]
fn after_a_failed_wait_nothing_is_written_until_the_next() {
    let mut rank = Rank::new(None);
    let call = rank.call();
    rank.wait(call).unwrap_err();
    assert!(!rank.client.is_done(rank.now, call.id));
    rank.answer(call);
    assert_eq!(rank.chores, [(0, "withdraw")], "\nbroken: a buffer is written after its error");
    assert!(rank.client.is_done(rank.now, call.id));
    rank.wait(call).unwrap();
    assert_eq!(rank.chores, [(0, "withdraw"), (0, "deliver")]);
}

#[test]
fn an_answer_that_nobody_can_wait_for_is_not_held() {
    let mut rank = Rank::new(None);
    let [early, late] = [(); 2].map(|()| rank.call());
    assert!(rank.wait(early).is_err() && rank.wait(late).is_err());
    rank.client.forget_call(early.id);
    rank.answer(early);
    rank.answer(late);
    rank.client.forget_call(late.id);
    rank.settle();
    assert_eq!(rank.chores[2..], [(0, "release"), (1, "release")]);
    assert!(rank.client.calls.binding(early.id).or(rank.client.calls.binding(late.id)).is_none());
}

#[test]
fn a_call_whose_timeout_nobody_has_seen_still_completes() {
    let mut rank = Rank::new(None);
    let [seen, unseen] = [(); 2].map(|()| rank.call());
    [seen, unseen].iter().for_each(|call| rank.client.watch(call.id));
    rank.idle(TIMEOUT + SECOND);
    assert!(rank.client.is_done(rank.now, seen.id) && rank.client.is_watching());
    rank.answer(seen);
    rank.answer(unseen);
    assert_eq!(rank.chores, [(0, "withdraw"), (1, "withdraw")]);
    rank.wait(seen).unwrap();
    assert_eq!(rank.chores[2..], [(0, "deliver"), (1, "deliver")]);
}

#[test]
fn a_timeout_is_not_reported_once_the_step_that_caused_it_has_ended() {
    let mut rank = Rank::new(None);
    let [first, second] = [(); 2].map(|()| rank.call());
    rank.client.watch(second.id);
    rank.idle(TIMEOUT + SECOND);
    rank.answer(first);
    assert!(!rank.client.is_done(rank.now, second.id));
    assert_eq!(rank.wait(second).unwrap_err().step, Some(1));
    assert_eq!(rank.now, 2 * TIMEOUT + SECOND);
}

#[test]
fn calls_behind_one_that_timed_out_get_their_own_time() {
    let mut rank = Rank::new(None);
    let [first, second] = [(); 2].map(|()| rank.call());
    rank.wait(first).unwrap_err();
    rank.answer(first);
    rank.wait(second).unwrap_err();
    assert_eq!(rank.now, 2 * TIMEOUT);
}

#[test]
fn an_agent_that_has_spoken_again_is_no_longer_blamed() {
    let mut rank = Rank::new(None);
    rank.is_agent_frozen = true;
    let call = rank.call();
    rank.client.watch(call.id);
    rank.idle(TIMEOUT + SECOND);
    rank.is_agent_frozen = false;
    rank.hear(Notice::Stuck { group: call.group, fault: Fault::NotAdmitted });
    assert_eq!(rank.wait(call).unwrap_err().ranks, [3]);
}

#[test]
fn a_callback_is_due_once_and_counts_as_waiting_only_if_its_call_is_timed() {
    let mut rank = Rank::new(None);
    let call = rank.call();
    assert!(rank.client.promise(call.id));
    rank.client.set_timeout(rank.now, call.id, None);
    rank.idle(3 * TIMEOUT);
    assert_eq!((rank.callbacks.len(), rank.count(|it| matches!(it, Request::Waiting))), (0, 0));
    rank.client.set_timeout(rank.now, call.id, Some(SECOND));
    rank.idle(2 * SECOND);
    assert!(rank.count(|it| matches!(it, Request::Waiting)) >= 9);
    assert!(rank.client.poll_call(rank.now, &mut CallWait::asking(call.id)).is_err());
    rank.answer(call);
    assert_eq!((rank.callbacks, rank.chores), (vec![0], vec![(0, "withdraw")]));
}

#[test]
fn a_rank_that_has_left_for_good_ends_every_wait_of_the_group_at_once() {
    let mut rank = Rank::new(None);
    let calls = [(); 2].map(|()| rank.call());
    let fault = Fault::Departed { step: 0, ranks: Ranks(vec![2]) };
    rank.hear(Notice::Stuck { group: GroupId::WORLD, fault });
    assert_eq!(calls.map(|it| rank.wait(it).unwrap_err().kind), [ErrorKind::TooManyMissing; 2]);
    assert_eq!(rank.now, Time::ZERO);
}

#[test]
fn the_program_hears_nothing_of_a_call_while_its_bytes_are_being_moved() {
    let mut rank = Rank::new(None);
    let call = rank.call();
    rank.client.handle_notice(rank.now, success(call)).unwrap();
    let mut wait = rank.client.begin_call_wait(rank.now, call.id, None);
    let progress = rank.client.poll_call(rank.now, &mut wait);
    assert!(is_asleep(&progress), "\nbroken: a wait ends before its result is copied");
    assert!(!rank.client.is_done(rank.now, call.id) && rank.client.promise(call.id));
    rank.settle();
    assert_eq!(rank.callbacks, [0]);
}

#[test]
fn parts_that_pile_up_make_one_chore_and_none_once_the_answer_has_come() {
    let mut rank = Rank::new(None);
    let call @ Binding { group, step, .. } = rank.call();
    let part = |attempt, bytes| Notice::Partial { group, step, attempt, result: (), bytes };
    let mut chores_of = |notices: [Notice<()>; 2]| {
        notices.into_iter().for_each(|it| rank.client.handle_notice(Time::ZERO, it).unwrap());
        rank.client.take_chores()
    };
    let merged = chores_of([part(1, 0..4), part(1, 8..12)]);
    assert!(matches!(&merged[..], [(_, Chore::Stream { parts, .. })] if *parts == [0..4, 8..12]));
    assert_eq!(
        chores_of([part(1, 4..8), part(2, 0..4)]).len(),
        2,
        "\nbroken: two attempts are mixed"
    );
    assert!(matches!(chores_of([part(2, 4..8), success(call)])[..], [(_, Chore::Deliver(_))]));
}

#[test]
fn a_call_that_finds_no_room_uses_no_step() {
    let mut rank = Rank::new(None);
    let calls = Vec::from_iter((0..MAX_CALLS_IN_FLIGHT).map(|_| rank.call()));
    let failure = rank.try_call(GroupId::WORLD).unwrap_err();
    assert!(failure.is_timeout() && failure.message.contains("has used no step"));
    rank.answer(calls[0]);
    assert_eq!(rank.call().step, MAX_CALLS_IN_FLIGHT as Step);
}
