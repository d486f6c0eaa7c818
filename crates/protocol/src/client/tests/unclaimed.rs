use super::*;
use crate::client::Intent;

const BLOCKING: Intent = Intent { blocks: true, array: None, input_bytes: 0 };

fn call_with(rank: &mut Rank, intent: Intent) -> Result<Binding, Failure> {
    let submission = rank.client.begin_submission(rank.now, GroupId::WORLD, None)?;
    let mut submission = submission.with_intent(intent);
    rank.finish(|client, now| client.poll_room(now, &mut submission))?;
    rank.client.bind(rank.now, submission, |binding| binding)
}

fn delivered(rank: &Rank) -> Vec<Step> {
    rank.chores.iter().filter(|it| it.1 == "deliver").map(|it| it.0).collect()
}

#[test]
fn a_later_result_is_held_back_until_the_earlier_one_is_claimed() {
    let mut rank = Rank::new(None);
    let calls @ [first, second, third] = [(); 3].map(|()| rank.call());
    rank.wait(first).unwrap_err();
    calls.into_iter().for_each(|it| rank.answer(it));
    assert!(!rank.client.is_done(rank.now, second.id));
    let failure = rank.wait(third).unwrap_err();
    assert_eq!((failure.kind, failure.step), (ErrorKind::Config, Some(0)));
    assert!(delivered(&rank).is_empty());
    rank.wait(first).unwrap();
    assert_eq!(delivered(&rank), [0, 1]);
    rank.wait(third).unwrap();
    assert_eq!(delivered(&rank), [0, 1, 2]);
}

#[test]
fn a_callback_behind_an_unclaimed_call_hears_of_that_at_its_timeout() {
    let mut rank = Rank::new(None);
    let first = rank.call();
    rank.wait(first).unwrap_err();
    let second = rank.call();
    assert!(rank.client.promise(second.id));
    [first, second].into_iter().for_each(|it| rank.answer(it));
    rank.idle(TIMEOUT + SECOND);
    assert_eq!(rank.callbacks, [1]);
    assert_eq!(rank.client.parked_with(second.id).unwrap().kind, ErrorKind::Config);
}

#[test]
fn a_call_that_may_repeat_an_unclaimed_one_uses_no_step() {
    let mut rank = Rank::new(None);
    let [one, other] =
        [64, 128].map(|at| Intent { blocks: false, array: Some(at), input_bytes: 0 });
    let first = call_with(&mut rank, one).unwrap();
    rank.wait(first).unwrap_err();
    for intent in [BLOCKING, one] {
        assert_eq!(call_with(&mut rank, intent).unwrap_err().kind, ErrorKind::Config);
    }
    assert_eq!(call_with(&mut rank, other).unwrap().step, 1);
}

#[test]
fn a_result_that_was_dropped_unseen_stops_its_group() {
    let mut rank = Rank::new(None);
    let [first, second] = [(); 2].map(|()| rank.call());
    rank.wait(first).unwrap_err();
    rank.client.forget_call(first.id);
    [first, second].into_iter().for_each(|it| rank.answer(it));
    assert!(rank.wait(second).unwrap_err().message.contains("result is lost"));
    assert_eq!(rank.try_call(GroupId::WORLD).unwrap_err().step, Some(0));
}

#[test]
fn a_call_that_is_given_up_on_purpose_stands_in_nobodys_way() {
    let mut rank = Rank::new(None);
    let [first, second] = [(); 2].map(|()| rank.call());
    rank.wait(first).unwrap_err();
    [first, second].into_iter().for_each(|it| rank.answer(it));
    rank.client.give_call_up(first.id);
    rank.wait(second).unwrap();
    assert_eq!(delivered(&rank), [1]);
    call_with(&mut rank, BLOCKING).unwrap();
}

/// A call whose wait has failed, and one that looks like its retry.
fn first_and_lookalike(rank: &mut Rank) -> [Binding; 2] {
    let [one, copy] = [64, 128].map(|at| Intent { blocks: false, array: Some(at), input_bytes: 8 });
    let first = call_with(rank, one).unwrap();
    rank.wait(first).unwrap_err();
    let second = call_with(rank, copy).unwrap();
    assert!(second.is_withheld && !first.is_withheld);
    rank.client.watch(second.id);
    [first, second]
}

fn is_handed_over(rank: &Rank) -> bool {
    rank.chores.contains(&(1, "hand over"))
}

#[test]
fn a_retry_that_is_waited_for_gives_the_agent_nothing_until_the_first_is_claimed() {
    let mut rank = Rank::new(None);
    let [first, retry] = first_and_lookalike(&mut rank);
    rank.answer(first);
    assert_eq!(rank.wait(retry).unwrap_err().kind, ErrorKind::Config);
    let watched = rank.call();
    rank.client.watch(watched.id);
    rank.idle(TIMEOUT);
    assert!(!is_handed_over(&rank));
    rank.wait(first).unwrap();
    assert!(is_handed_over(&rank));
}

#[test]
fn the_next_bucket_goes_out_by_itself_even_if_a_result_is_lost() {
    for is_lost in [false, true] {
        let mut rank = Rank::new(None);
        let [first, _] = first_and_lookalike(&mut rank);
        is_lost.then(|| rank.client.forget_call(first.id));
        rank.idle(3 * SECOND);
        assert!(is_handed_over(&rank));
    }
}

#[test]
fn a_retry_that_is_waited_for_gives_the_agent_nothing_if_the_first_handle_is_dropped() {
    let mut rank = Rank::new(None);
    let [first, retry] = first_and_lookalike(&mut rank);
    let watched = rank.call();
    rank.client.watch(watched.id);
    rank.client.forget_call(first.id);
    rank.answer(first);
    assert_eq!(rank.wait(retry).unwrap_err().kind, ErrorKind::Config);
    rank.idle(TIMEOUT);
    assert!(!is_handed_over(&rank));
}
