use super::*;

#[test]
fn a_rank_that_has_fallen_behind_makes_no_call_until_it_has_rejoined() {
    let mut rank = Rank::new(None);
    assert!(rank.client.begin_rejoin(rank.now).unwrap().is_none());
    let [first, second] = [(); 2].map(|()| rank.call());
    rank.fail(first, Fault::FellBehind { step: 0 });
    assert_eq!(rank.try_call(GroupId::WORLD).unwrap_err().kind, ErrorKind::FellBehind);

    let mut wait = rank.client.begin_rejoin(rank.now).unwrap().unwrap();
    assert!(
        rank.finish(|client, now| client.poll_rejoin(now, &mut wait)).unwrap_err().is_timeout()
    );
    rank.answer(second);
    assert_eq!(rank.chores, [(0, "deliver"), (1, "abandon")]);

    let mut wait = rank.client.begin_rejoin(rank.now).unwrap().unwrap();
    rank.hear(Notice::Rejoined { step: 9 });
    assert_eq!(
        rank.client.poll_rejoin(rank.now, &mut wait),
        Ok(Progress::Needs(Need::Confirmation))
    );
    rank.client.confirm();
    assert_eq!(rank.client.poll_rejoin(rank.now, &mut wait), Ok(Progress::Ready(())));
    assert_eq!(rank.count(|it| matches!(it, Request::Rejoin { .. })), 1);
    assert_eq!(rank.call().step, 9);
}

#[test]
fn a_rejoin_replaces_agents_until_its_deadline_and_reports_a_new_run() {
    let mut rank = Rank::new(None);
    rank.lose_agent();
    let mut wait = rank.client.begin_rejoin(rank.now).unwrap().unwrap();
    for now in [Time::ZERO, SECOND] {
        assert_eq!(
            rank.client.poll_rejoin(now, &mut wait),
            Ok(Progress::Needs(Need::Agent(TIMEOUT)))
        );
        rank.connect();
        rank.lose_agent();
    }
    assert_eq!(rank.client.poll_rejoin(TIMEOUT, &mut wait).unwrap_err().kind, ErrorKind::AgentLost);
    rank.connect();
    rank.hear_ready(true, 0);
    rank.client.confirm();
    assert_eq!(rank.client.poll_rejoin(TIMEOUT, &mut wait).unwrap_err().kind, ErrorKind::GroupLost);
}

#[test]
fn a_call_that_was_begun_in_one_incarnation_is_not_bound_in_the_next() {
    let mut rank = Rank::new(None);
    rank.call();
    let mut submission = rank.client.begin_submission(rank.now, GroupId::WORLD, None).unwrap();
    assert_eq!(rank.client.poll_room(rank.now, &mut submission), Ok(Progress::Ready(1)));
    rank.client.begin_rejoin(rank.now).unwrap();
    rank.hear(Notice::Rejoined { step: 1 });
    rank.client.confirm();
    assert_eq!(
        rank.client.poll_room(rank.now, &mut submission).unwrap_err().kind,
        ErrorKind::Closed
    );
}

#[test]
fn closing_waits_for_calls_no_longer_than_patience_and_then_ends_them() {
    let mut rank = Rank::new(None);
    rank.call();
    let mut wait = rank.client.begin_drain(rank.now);
    rank.finish(|client, now| client.poll_drain(now, &mut wait)).unwrap_err();
    assert_eq!(rank.now, PATIENCE);
    rank.client.close();
    assert_eq!(rank.try_call(GroupId::WORLD).unwrap_err().kind, ErrorKind::Closed);
    assert_eq!(rank.chores, [(0, "abandon")]);
    assert_eq!(rank.count(|it| matches!(it, Request::Close)), 0);
}
