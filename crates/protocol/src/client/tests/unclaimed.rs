use super::*;
use crate::client::Intent;

fn blocking() -> Intent {
    Intent { blocks: true, ..Intent::default() }
}

fn call_with(rank: &mut Rank, intent: Intent) -> Result<Binding, Failure> {
    let submission = rank.client.begin_submission(rank.now, GroupId::WORLD, None)?;
    let mut submission = submission.with_intent(intent);
    rank.finish(|client, now| client.poll_room(now, &mut submission))?;
    rank.client.bind(submission, |binding| binding)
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
    rank.idle(SECOND);
    let second = rank.call();
    rank.wait(first).unwrap_err();
    assert!(rank.client.promise(second.id));
    [first, second].into_iter().for_each(|it| rank.answer(it));
    rank.idle(TIMEOUT + SECOND);
    assert_eq!(rank.callbacks, [1]);
    assert_eq!(rank.client.parked_with(second.id).unwrap().kind, ErrorKind::Config);
}

#[test]
fn no_call_is_made_behind_an_unclaimed_one() {
    let mut rank = Rank::new(None);
    let [one, other] = [64, 128].map(|at| Intent { array: Some(at), ..Intent::default() });
    let first = call_with(&mut rank, one).unwrap();
    rank.wait(first).unwrap_err();
    for intent in [blocking(), one, other] {
        assert_eq!(call_with(&mut rank, intent).unwrap_err().kind, ErrorKind::Config);
    }
    rank.answer(first);
    rank.wait(first).unwrap();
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
    call_with(&mut rank, blocking()).unwrap();
}
