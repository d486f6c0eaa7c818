use super::*;
use crate::client::{Entering, Reuse};
use crate::iteration::Notice::{Aborted, Committed};
use crate::iteration::Request::{Enter, Vote};
use crate::local::{FeedNotice, FeedRequest};
use crate::{Collective, Group, Item, Label};

fn state(count: Step) -> StateName {
    StateName { epoch: count.min(1) as u32, count, ..StateName::default() }
}

fn label(item: Item, count: Step) -> Label {
    Label { item, to: state(count), crc: 0, sums: Duration::ZERO }
}

impl Rank {
    /// Rank 0 of two replicas, either of which may be missing.
    fn follower(replica_size: u32) -> Rank {
        let mut rank = Rank::with(Some(replica_size), 2);
        rank.client.follow(0);
        rank
    }

    fn commit(&mut self) {
        let mut exit = self.vote(1);
        self.hear(Notice::Iteration(Committed));
        assert_eq!(self.leave(SECOND, &mut exit), Ok(Progress::Ready(true)));
    }

    fn ask_to_enter(&mut self) -> Entering {
        self.client.begin_entering(self.now, None).unwrap()
    }

    /// What the wait needs, other than sleep.
    fn need(&mut self, entering: &mut Entering) -> Option<Need> {
        match self.run(Duration::ZERO, |client, now| client.poll_entering(now, entering)) {
            Ok(Progress::Needs(Need::Sleep(_))) => None,
            Ok(Progress::Needs(need)) => Some(need),
            other => panic!("the wait has ended with {other:?}"),
        }
    }

    /// The requests about entering and following, since this was last called.
    fn said(&mut self) -> Vec<&'static str> {
        self.settle();
        let name = |request| match request {
            Request::Iteration(Enter) => Some("enter"),
            Request::Iteration(Vote) => Some("vote"),
            Request::Rejoin { .. } => Some("rejoin"),
            Request::Feed(FeedRequest::Follows) => Some("follows"),
            Request::Feed(FeedRequest::StopsFollowing) => Some("stops"),
            Request::Feed(FeedRequest::Offer { bytes: Some(()), .. }) => Some("offer"),
            Request::Feed(FeedRequest::Offer { bytes: None, .. }) => Some("can't"),
            Request::Feed(FeedRequest::Replayed(_)) => Some("replayed"),
            Request::Call { signature, .. } if signature.collective == Collective::Barrier => {
                Some("barrier")
            }
            _ => None,
        };
        self.requests.drain(..).filter_map(name).collect()
    }

    fn answer_barrier(&mut self) {
        let barrier = self.requests.iter().rev().find_map(|it| match *it {
            Request::Call { group, step, .. } => Some((group, step)),
            _ => None,
        });
        let (group, step) = barrier.expect("the rank has come to a barrier");
        let Notice::Done { outcome, .. } = success(self.any_call()) else { unreachable!() };
        self.hear(Notice::Done { group, step, outcome });
    }

    fn any_call(&self) -> Binding {
        let (id, group) = (crate::client::CallId::NONE, GroupId::WORLD);
        Binding { id, group, step: 0, iteration: 0, made_in: None, host_rate: 0.0 }
    }

    fn has_room_in_the_world(&mut self) -> bool {
        let mut call = self.client.begin_submission(self.now, GroupId::WORLD, None).unwrap();
        !is_asleep(&self.run(Duration::ZERO, |client, now| client.poll_room(now, &mut call)))
    }
}

#[test]
fn a_record_is_made_only_on_request_and_is_sealed_before_the_rank_asks_to_enter() {
    for is_wanted in [false, true] {
        let mut rank = Rank::follower(1);
        rank.hear(Notice::Feed(FeedNotice::MakeRecords(is_wanted)));
        rank.commit();
        let block = rank.client.blocks.latest;
        assert_eq!(rank.client.must_record(block), is_wanted);
        rank.client.updated(block);
        assert_eq!(rank.said(), ["follows", "enter", "vote"]);

        let (mut entering, item) = (rank.ask_to_enter(), Item::RecordAfter(state(0)));
        assert_eq!(rank.need(&mut entering), is_wanted.then_some(Need::Make(item, state(1))));
        if is_wanted {
            assert_eq!(rank.try_call(GroupId::WORLD).unwrap_err().kind, ErrorKind::InvalidArgument);
            rank.client.handle_made(item, state(1), Some(((), 0)));
            assert_eq!(rank.need(&mut entering), None);
            assert_eq!(rank.said(), ["offer", "enter"]);
        }
    }
}

#[test]
fn a_program_that_could_not_make_its_last_record_gives_no_snapshot() {
    for (made, answer) in
        [(Some(((), 0)), Some(Need::Make(Item::Snapshot, state(1)))), (None, None)]
    {
        let mut rank = Rank::follower(1);
        rank.hear(Notice::Feed(FeedNotice::MakeRecords(true)));
        rank.commit();
        rank.client.updated(rank.client.blocks.latest);
        rank.hear(Notice::Feed(FeedNotice::MakeSnapshot));
        let mut entering = rank.ask_to_enter();
        let Some(Need::Make(item, to)) = rank.need(&mut entering) else { panic!("no seal is due") };
        rank.client.handle_made(item, to, made);
        assert_eq!(rank.need(&mut entering), answer);
        assert_eq!(rank.said().ends_with(&["can't", "can't", "enter"]), made.is_none());
    }
}

#[test]
fn replays_move_the_state_on_and_postpone_the_timeout() {
    let mut rank = Rank::follower(1);
    let mut entering = rank.ask_to_enter();
    for count in 1..5 {
        assert!(is_asleep(&rank.run(TIMEOUT / 2, |it, now| it.poll_entering(now, &mut entering))));
        let label = label(Item::RecordAfter(state(count - 1)), count);
        rank.hear(Notice::Feed(FeedNotice::Replay(label, ())));
        assert_eq!(rank.need(&mut entering), Some(Need::Replay));
        assert_eq!(rank.client.begin_replay(), (label, ()));
        assert_eq!(rank.client.offer().state, None, "\nbroken: a torn state has a name");
        rank.client.handle_replayed(label.to);
        assert_eq!((rank.client.committed(), rank.client.offer().state), (count, Some(label.to)));
    }
    assert_eq!(rank.said(), ["follows", "enter", "replayed", "replayed", "replayed", "replayed"]);
}

#[test]
fn a_program_that_saves_only_on_entry_saves_a_replayed_state_if_it_says_that_it_can() {
    for is_whole in [false, true] {
        let mut rank = Rank::follower(1);
        rank.client.save_only_on_entry();
        rank.client.allow_save_of_loaded();
        let mut entering = rank.ask_to_enter();
        assert_eq!(rank.need(&mut entering), None);
        rank.hear(Notice::Feed(FeedNotice::Replay(label(Item::Snapshot, 9), ())));
        assert_eq!(rank.need(&mut entering), Some(Need::Replay));
        rank.client.begin_replay();
        if is_whole {
            rank.client.allow_save_of_loaded();
        }
        rank.client.handle_replayed(state(9));
        assert_eq!(rank.client.whole_state(), is_whole.then_some(state(9)));
    }
}

#[test]
fn a_record_of_another_state_is_never_applied() {
    let mut rank = Rank::follower(1);
    let mut entering = rank.ask_to_enter();
    assert_eq!(rank.need(&mut entering), None);
    let other = StateName { epoch: 7, ..state(0) };
    rank.hear(Notice::Feed(FeedNotice::Replay(label(Item::RecordAfter(other), 1), ())));
    assert_eq!(rank.need(&mut entering), None, "\nbroken: a record is applied to another state");
    assert_eq!(rank.said(), ["follows", "enter", "rejoin"]);
}

#[test]
fn a_rank_that_stops_following_in_a_replay_gives_its_state_up() {
    let mut rank = Rank::follower(1);
    let mut entering = rank.ask_to_enter();
    assert_eq!(rank.need(&mut entering), None);
    rank.hear(Notice::Feed(FeedNotice::Replay(label(Item::RecordAfter(state(0)), 1), ())));
    assert_eq!(rank.need(&mut entering), Some(Need::Replay));
    rank.client.begin_replay();
    rank.client.set_following(false);
    rank.client.handle_replayed(state(1));
    assert_eq!(rank.said(), ["follows", "enter", "stops", "rejoin"]);
    assert_eq!(rank.client.offer().state, None);
}

#[test]
fn the_next_agent_is_offered_a_state_that_was_replayed_while_the_last_one_died() {
    let mut rank = Rank::follower(1);
    let mut entering = rank.ask_to_enter();
    assert_eq!(rank.need(&mut entering), None);
    rank.hear(Notice::Feed(FeedNotice::Replay(label(Item::Snapshot, 9), ())));
    assert_eq!(rank.need(&mut entering), Some(Need::Replay));
    rank.client.begin_replay();
    rank.lose_agent();
    rank.client.handle_replayed(state(9));
    assert_eq!(rank.said(), ["follows", "enter"]);
    assert_eq!(rank.connect().state, Some(state(9)));
    rank.hear_ready(false, 9);
    assert_eq!(rank.said(), ["follows"]);
}

#[test]
fn only_a_call_across_replicas_waits_for_the_mates_and_again_after_results_are_kept() {
    let mut rank = Rank::follower(2);
    let mates = Group { ranks: [0, 1].into(), name: "mates".into() };
    let (mates, _token) = rank.client.make_group(mates, Reuse::No).unwrap();
    let block = rank.enter(1);
    for _ in 0..2 {
        let call = rank.try_call(mates).unwrap();
        rank.answer(call);
        assert!(!rank.has_room_in_the_world(), "\nbroken: a sum goes ahead of a late mate");
        rank.answer_barrier();
        assert!(rank.has_room_in_the_world() && rank.has_room_in_the_world());
        assert_eq!(rank.said().iter().filter(|it| **it == "barrier").count(), 1);
        rank.client.keep_results(block);
    }
}

#[test]
fn a_rank_that_makes_no_call_comes_to_the_barrier_before_it_votes() {
    let mut rank = Rank::follower(2);
    let block = rank.enter(1);
    let mut exit = rank.client.begin_vote(rank.now, block).unwrap();
    assert!(is_asleep(&rank.leave(SECOND, &mut exit)) && !rank.client.has_voted());
    rank.answer_barrier();
    assert!(is_asleep(&rank.leave(SECOND, &mut exit)));
    assert_eq!(rank.said(), ["follows", "enter", "barrier", "vote"]);
}

#[test]
fn an_abort_ends_the_wait_for_the_mates() {
    let mut rank = Rank::follower(2);
    rank.enter(1);
    assert!(!rank.has_room_in_the_world());
    rank.hear(Notice::Iteration(Aborted));
    assert_eq!(rank.try_call(GroupId::WORLD).unwrap_err().kind, ErrorKind::Aborted);
}

#[test]
fn there_is_no_barrier_without_hooks_or_if_no_replica_may_be_missing() {
    let mut strict = Rank::with(Some(2), 1);
    strict.client.follow(0);
    for mut rank in [Rank::with(Some(2), 2), strict] {
        rank.enter(1);
        assert!(rank.has_room_in_the_world() && !rank.said().contains(&"barrier"));
    }
}
