use super::*;
use crate::client::iterations::{ABORT_GRACE, REPORT_EVERY};
use crate::client::{BlockId, Exit};
use crate::iteration::{self, Attempt, Entry};

impl Rank {
    pub(super) fn enter(&mut self, epoch: u32) -> BlockId {
        let mut entering = self.client.begin_entering(self.now, None).unwrap();
        assert!(is_asleep(&self.client.poll_entering(self.now, &mut entering)));
        let (attempt, from) = (Attempt { epoch, number: 0 }, StateName::default());
        let to = StateName { epoch, count: 1, ..from };
        let entry =
            Entry { attempt, from, to, missing: Ranks::default(), heal: None, reads_file: false };
        self.hear(Notice::Iteration(iteration::Notice::Entered(entry)));
        self.finish(|client, now| client.poll_entering(now, &mut entering))
            .unwrap()
            .unwrap()
            .block_id
    }

    pub(super) fn vote(&mut self, epoch: u32) -> Exit {
        let block = self.enter(epoch);
        let mut exit = self.client.begin_vote(self.now, block).unwrap();
        assert!(is_asleep(&self.leave(Duration::ZERO, &mut exit)) && self.client.has_voted());
        exit
    }

    pub(super) fn leave(&mut self, limit: Duration, exit: &mut Exit) -> Poll<bool> {
        self.run(limit, |client, now| client.poll_exit(now, exit))
    }

    fn votes_and_aborts(&mut self) -> (usize, usize) {
        let votes = self.count(|it| matches!(it, Request::Iteration(iteration::Request::Vote)));
        (votes, self.count(|it| matches!(it, Request::Iteration(iteration::Request::Abort(_)))))
    }
}

#[test]
fn a_rank_votes_only_once_every_result_is_in_its_buffer() {
    let mut rank = Rank::new(Some(1));
    let (block, call) = (rank.enter(1), rank.call());
    let mut exit = rank.client.begin_vote(rank.now, block).unwrap();
    rank.client.handle_notice(rank.now, success(call)).unwrap();
    assert!(is_asleep(&rank.client.poll_exit(rank.now, &mut exit)) && !rank.client.has_voted());
    assert!(is_asleep(&rank.leave(SECOND, &mut exit)) && rank.client.has_voted());
    rank.hear(Notice::Iteration(iteration::Notice::Committed));
    assert_eq!(rank.leave(SECOND, &mut exit), Ok(Progress::Ready(true)));
    assert_eq!(rank.client.committed(), 1);
    assert_eq!(rank.try_call(GroupId::WORLD).unwrap_err().kind, ErrorKind::InvalidArgument);
}

#[test]
fn a_call_whose_wait_has_failed_aborts_its_attempt_even_if_its_result_has_come() {
    let mut rank = Rank::new(Some(1));
    let (block, call) = (rank.enter(1), rank.call());
    rank.wait(call).unwrap_err();
    rank.answer(call);
    let mut exit = rank.client.begin_vote(rank.now, block).unwrap();
    assert_eq!(rank.leave(SECOND, &mut exit), Ok(Progress::Ready(false)));
    assert_eq!(rank.votes_and_aborts(), (0, 1));
    assert_eq!(rank.chores, [(0, "withdraw"), (0, "detach"), (0, "release")]);
}

#[test]
fn a_call_that_fails_aborts_its_attempt_though_nobody_waits_for_it() {
    let mut rank = Rank::new(Some(1));
    let (block, call) = (rank.enter(1), rank.call());
    rank.fail(call, Fault::Config("the ranks' calls differ".into()));
    assert_eq!(rank.votes_and_aborts(), (0, 1), "\nbroken: an attempt outlasts a failed call");
    let mut exit = rank.client.begin_vote(rank.now, block).unwrap();
    let outcome = rank.leave(SECOND, &mut exit);
    assert_eq!(rank.votes_and_aborts(), (0, 1), "\nbroken: a rank votes after a failed call");
    assert_eq!(outcome, Ok(Progress::Ready(false)));
}

#[test]
fn an_abort_detaches_the_calls_that_the_agent_does_not_answer_in_time() {
    let mut rank = Rank::new(Some(1));
    let (block, call) = (rank.enter(1), rank.call());
    let mut exit = rank.client.begin_abort(rank.now, block, "it raised");
    assert_eq!(rank.leave(TIMEOUT, &mut exit), Ok(Progress::Ready(false)));
    assert_eq!(rank.now, ABORT_GRACE);
    rank.answer(call);
    assert_eq!(rank.chores, [(0, "detach"), (0, "release")], "\nbroken: a call outlasts its block");
}

#[test]
fn a_vote_outwaits_its_timeout_and_the_next_one_gets_twice_as_long() {
    let mut rank = Rank::new(Some(1));
    let mut exit = rank.vote(1);
    for time in [TIMEOUT, TIMEOUT + REPORT_EVERY] {
        let progress = rank.leave(100 * TIMEOUT, &mut exit);
        assert!(matches!(progress, Ok(Progress::Needs(Need::Warning(_)))));
        assert_eq!((rank.now, rank.votes_and_aborts()), (time, (1, 1)));
    }
    rank.hear(Notice::Iteration(iteration::Notice::Aborted));
    assert_eq!(rank.leave(SECOND, &mut exit), Ok(Progress::Ready(false)));
    let (began, mut exit) = (rank.now, rank.vote(2));
    rank.leave(100 * TIMEOUT, &mut exit).unwrap();
    assert_eq!(rank.now - began, 2 * TIMEOUT);
}

#[test]
fn a_vote_is_offered_to_the_next_agent_and_may_commit_there() {
    let mut rank = Rank::new(Some(1));
    let mut exit = rank.vote(1);
    rank.lose_agent();
    assert_eq!(rank.leave(SECOND, &mut exit), Ok(Progress::Needs(Need::Agent(TIMEOUT))));
    assert!(rank.connect().vote.is_some());
    rank.hear_ready(false, 1);
    rank.hear(Notice::Iteration(iteration::Notice::Committed));
    assert_eq!(rank.leave(SECOND, &mut exit), Ok(Progress::Needs(Need::Confirmation)));
    rank.client.confirm();
    assert_eq!(rank.leave(SECOND, &mut exit), Ok(Progress::Ready(true)));
}

#[test]
fn an_interrupted_vote_costs_the_rank_its_state_unless_the_abort_comes_promptly() {
    for is_prompt in [true, false] {
        let mut rank = Rank::new(Some(1));
        let (mut exit, interrupt) = (rank.vote(1), Failure::new(ErrorKind::Interrupted, "Ctrl-C"));
        rank.client.interrupt_exit(rank.now, &mut exit, interrupt.clone());
        if is_prompt {
            rank.hear(Notice::Iteration(iteration::Notice::Aborted));
        }
        assert_eq!(rank.leave(TIMEOUT, &mut exit), Err(interrupt));
        assert_eq!(rank.client.participant().holding().state.is_some(), is_prompt);
        assert_eq!(rank.count(|it| matches!(it, Request::Rejoin { .. })), usize::from(!is_prompt));
    }
}

#[test]
fn tries_to_enter_share_one_timeout() {
    let mut rank = Rank::new(Some(1));
    let outcomes = [(); 4].map(|()| {
        let mut entering = rank.client.begin_entering(rank.now, Some(3 * SECOND)).unwrap();
        rank.finish(|client, now| client.poll_entering(now, &mut entering)).map_err(|it| it.kind)
    });
    assert_eq!(outcomes, [Ok(None), Ok(None), Ok(None), Err(ErrorKind::Timeout)]);
    assert_eq!(rank.now, TIMEOUT);
}

#[test]
fn a_state_that_is_lost_after_it_was_offered_is_taken_back_from_the_new_agent() {
    let mut rank = Rank::new(Some(1));
    rank.lose_agent();
    assert!(rank.connect().state.is_some());
    rank.client.resign();
    assert_eq!(rank.count(|it| matches!(it, Request::Rejoin { .. })), 0);
    rank.hear_ready(false, 0);
    rank.client.confirm();
    assert_eq!(rank.count(|it| matches!(it, Request::Rejoin { .. })), 1);
}

#[test]
fn a_body_that_has_read_its_members_gets_no_result_that_lacks_one() {
    for has_read in [false, true] {
        let mut rank = Rank::new(Some(1));
        let (block, call) = (rank.enter(1), rank.call());
        if has_read {
            assert_eq!(rank.client.read_missing(block), Some(Ranks::default()));
        }
        let (to, missing) =
            (StateName { epoch: 2, count: 1, ..StateName::default() }, Ranks(vec![1]));
        rank.hear(Notice::Iteration(iteration::Notice::CarriedOver { to, missing }));
        rank.client.handle_notice(rank.now, success(call)).unwrap();
        let chores = rank.client.take_chores();
        assert!(matches!(&chores[..], [(_, Chore::Deliver(it))] if it.is_err() == has_read));
        assert_eq!(rank.client.read_missing(block).unwrap().0.is_empty(), has_read);
        assert_eq!(rank.client.is_live(block), !has_read);
    }
}
