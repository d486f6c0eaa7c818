//! Feeds on several hosts, with real bytes, a clock of their own, and a network that the test may disturb.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;

use super::keeper::LEAST_RECORDS;
use super::*;
use crate::{GroupId, Incarnation, PeerAddress, Reduction};

const LINK: Link = Link { ack_delay: Duration::from_millis(1), piece_bytes: 64 << 10 };
const HOP: Duration = Duration::from_micros(100);

struct Bytes {
    backlog_bytes: u64,
    is_full: bool,
}

type Buffer = Rc<RefCell<Vec<Option<u8>>>>;

impl Memory for Bytes {
    type Input = Rc<[u8]>;
    type Value = Vec<u8>;
    type Buffer = Buffer;

    fn allocate(&mut self, bytes: u64) -> Option<Buffer> {
        (!self.is_full).then(|| Rc::new(vec![None; bytes as usize].into()))
    }

    fn backlog_bytes(&mut self, _: u64) -> u64 {
        self.backlog_bytes
    }

    fn input_bytes(&self, input: &Rc<[u8]>) -> u64 {
        input.len() as u64
    }

    fn value_bytes(&self, value: &Vec<u8>) -> u64 {
        value.len() as u64
    }

    fn read(&mut self, input: &Rc<[u8]>, bytes: Range<u64>) -> Vec<u8> {
        input[bytes.start as usize..bytes.end as usize].to_vec()
    }

    fn combine(&mut self, _: Reduction, _: Vec<(u32, Vec<u8>)>) -> Vec<u8> {
        unreachable!("the feed does no arithmetic")
    }

    fn finish(&mut self, _: Reduction, _: Vec<u8>, _: u32) -> Vec<u8> {
        unreachable!("the feed does no arithmetic")
    }

    fn store(&mut self, buffer: &Buffer, offset: u64, value: &Vec<u8>) {
        let room = &mut buffer.borrow_mut()[offset as usize..][..value.len()];
        for (place, &byte) in room.iter_mut().zip(value) {
            assert!(place.replace(byte).is_none(), "\nbroken: a byte is stored twice\n");
        }
    }
}

/// A host with one rank, which is a replica.
struct Host {
    feed: Feed<Bytes>,
    memory: Bytes,
    makes_records: bool,
    owes_snapshot: bool,
    /// It neither runs nor hears anything.
    is_frozen: bool,
}

struct Job {
    now: Time,
    hosts: Vec<Host>,
    view: View,
    head: StateName,
    /// What the last commit began from, until the ranks have entered again.
    unsealed: Option<StateName>,
    item_bytes: usize,
    /// How many copies of the nth letter arrive.
    copies: fn(usize) -> usize,
    letters: usize,
    /// How many pieces the network carries in a hop, and those that wait for a later one, with their senders.
    pieces_a_hop: usize,
    queued: VecDeque<(usize, Letter<Vec<u8>>)>,
    /// The payloads' bytes that each host has sent.
    sent: Vec<usize>,
}

/// They differ between replicas, as a model's buffers may.
fn item_of(rank: Rank, to: StateName, bytes: usize) -> Rc<[u8]> {
    (0..bytes)
        .map(|at| (at / 251 + at + 7 * rank as usize + 31 * to.count as usize) as u8)
        .collect()
}

impl Job {
    fn new(replicas: u32, item_bytes: usize) -> Job {
        let address = |host: u32| PeerAddress {
            id: AgentId(host.into()),
            rack: None,
            order: Default::default(),
            rails: [SocketAddr::from(([127, 0, 0, 1], 1))].into(),
        };
        let all = Vec::from_iter((0..replicas).map(|it| (address(it), [(it, Incarnation(1))])));
        let all = Vec::from_iter(all.iter().map(|(address, ranks)| (address, &ranks[..])));
        let view = View::first(&all).unwrap().with_replicas(1, replicas - 1);
        let host = |rank| {
            let mut feed = Feed::new();
            feed.handle_view(&Arc::new(view.clone()), |_, _| false);
            feed.handle_follows(rank);
            feed.handle_enter(rank, Duration::ZERO);
            let memory = Bytes { backlog_bytes: u64::MAX, is_full: false };
            Host { feed, memory, makes_records: false, owes_snapshot: false, is_frozen: false }
        };
        Job {
            now: Time::ZERO,
            hosts: (0..replicas).map(host).collect(),
            head: view.state,
            view,
            unsealed: None,
            item_bytes,
            copies: |_| 1,
            letters: 0,
            pieces_a_hop: usize::MAX,
            queued: VecDeque::new(),
            sent: vec![0; replicas as usize],
        }
    }

    /// Installs a view that lacks just these ranks.
    fn leave_out(&mut self, absent: &[Rank]) {
        let (view, ranks) = (&mut self.view, self.hosts.len() as u32);
        let members = (0..ranks).filter(|it| !absent.contains(it)).collect();
        view.replicas = Some(Replicas::first((ranks, 1, ranks - 1), &members, None));
        view.cuts.get_mut(&GroupId::COMMITS).unwrap().steps = self.head.count;
        (view.epoch, view.state) = (view.epoch + 1, self.head);
        let view = Arc::new(view.clone());
        self.hosts.iter_mut().for_each(|it| it.feed.handle_view(&view, |_, _| false));
    }

    fn present(&mut self) -> impl Iterator<Item = (Rank, &mut Host)> {
        let replicas = self.view.replicas.as_ref().unwrap();
        (0..).zip(&mut self.hosts).filter(|it| replicas.is_present(it.0) && !it.1.is_frozen)
    }

    fn commit(&mut self) {
        let to = self.view.state_after(self.head.count + 1);
        self.unsealed = Some(std::mem::replace(&mut self.head, to));
        for (_, host) in self.present() {
            host.feed.handle_commit(to, |_, _| true);
            host.hear();
        }
    }

    fn enter(&mut self) {
        let (from, to, bytes) = (self.unsealed.take().unwrap(), self.head, self.item_bytes);
        for (rank, host) in self.present() {
            let record = host.makes_records.then_some(Item::RecordAfter(from));
            let snapshot = std::mem::take(&mut host.owes_snapshot).then_some(Item::Snapshot);
            for item in record.into_iter().chain(snapshot) {
                let (name, input) = ((item, to, rank), Some(item_of(rank, to, bytes)));
                host.feed.handle_offer(&mut host.memory, rank, name, input, Duration::ZERO);
            }
            host.feed.handle_enter(rank, Duration::ZERO);
        }
    }

    fn iterate(&mut self, times: usize) {
        for _ in 0..times {
            self.commit();
            self.enter();
        }
    }

    /// Delivers what has been sent, in the reverse order. Returns whether there was anything.
    fn hop(&mut self) -> bool {
        let mut letters = Vec::new();
        for (from, host) in self.hosts.iter_mut().enumerate().filter(|it| !it.1.is_frozen) {
            host.feed.advance((self.now, &mut host.memory, LINK));
            host.hear();
            while host.feed.poll_news().is_some() {}
            letters.extend(std::iter::from_fn(|| host.feed.poll_letter()).map(|it| (from, it)));
        }
        self.queued.extend(letters.extract_if(.., |(_, letter)| letter.payload.is_some()));
        letters.extend(self.queued.drain(..self.pieces_a_hop.min(self.queued.len())));
        self.now += HOP;
        for (from, Letter { to, message, payload }) in letters.iter().rev() {
            self.letters += 1;
            self.sent[*from] += payload.as_ref().map_or(0, Vec::len);
            let Host { feed, memory, is_frozen: false, .. } = &mut self.hosts[to.0 as usize] else {
                continue;
            };
            for _ in 0..(self.copies)(self.letters) {
                let (from, input) = (AgentId(*from as u64), (self.now, &mut *memory, LINK));
                feed.handle_message(input, from, message.clone(), payload.clone());
            }
        }
        !letters.is_empty()
    }

    fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            if !self.hop() {
                let awake = self.hosts.iter().filter(|it| !it.is_frozen);
                let next = awake.filter_map(|it| it.feed.poll_timeout()).min();
                self.now = next.unwrap_or(end).min(end).max(self.now);
            }
        }
    }

    /// Long enough for any fetch, and too short for any timer.
    fn settle(&mut self) {
        self.run_for(Duration::from_millis(20));
    }

    fn pull(&mut self, rank: Rank, state: Option<StateName>) {
        self.hosts[rank as usize].feed.pull(self.now, rank, state);
    }

    fn standing(&self, rank: Rank) -> Standing {
        self.hosts[rank as usize].feed.standing(rank)
    }

    fn is_current(&self, rank: Rank) -> bool {
        matches!(self.standing(rank), Standing::Current { .. })
    }

    /// A follower's next item, whose bytes must all be those of the rank that its CRC names.
    fn take(&mut self, rank: Rank) -> Option<Label> {
        let (label, bytes) = self.hosts[rank as usize].feed.take(rank)?;
        let made = item_of(label.crc, label.to, self.item_bytes);
        let is_as_made = bytes.borrow().iter().copied().eq(made.iter().copied().map(Some));
        assert!(is_as_made, "\nbroken: an item's bytes are not those that one keeper made\n");
        self.pull(rank, Some(label.to));
        Some(label)
    }

    /// The counts of the states that a follower goes through, for as long as there are items.
    fn catch_up(&mut self, rank: Rank) -> Vec<u64> {
        let next = || {
            self.settle();
            Some(self.take(rank)?.to.count)
        };
        std::iter::from_fn(next).collect()
    }

    /// Rank 0 is dropped, and begins to pull.
    fn with_follower(replicas: u32, item_bytes: usize) -> Job {
        let mut job = Job::new(replicas, item_bytes);
        job.iterate(1);
        job.leave_out(&[0]);
        job.pull(0, Some(job.head));
        job
    }
}

impl Host {
    fn hear(&mut self) {
        while let Some((_, notice)) = self.feed.poll_notice() {
            match notice {
                FeedNotice::MakeRecords(makes) => self.makes_records = makes,
                FeedNotice::MakeSnapshot => self.owes_snapshot = true,
                FeedNotice::Replay(..) => unreachable!("the gate sends that"),
            }
        }
    }
}

#[test]
fn a_follower_gets_each_record_in_order_and_is_then_current() {
    for bytes in [0, 1, 256 << 10, (3 << 20) + 5] {
        let mut job = Job::with_follower(3, bytes);
        job.iterate(4);
        assert_eq!(job.catch_up(0), [2, 3, 4, 5]);
        assert!(job.is_current(0));
        assert_eq!(job.sent, [0, 4 * bytes, 0], "each byte is sent once");
    }
}

#[test]
fn a_follower_is_not_current_while_a_record_is_unsealed_and_gets_it_without_asking_again() {
    let mut job = Job::with_follower(3, 1000);
    job.settle();
    assert!(job.is_current(0));
    job.commit();
    job.settle();
    assert_eq!(job.standing(0), Standing::Behind, "\nbroken: a follower is current too early\n");
    job.enter();
    assert_eq!(job.catch_up(0), [2]);
}

#[test]
fn a_stopped_rank_has_at_most_two_records_fetched_for_it() {
    let mut job = Job::with_follower(2, 1000);
    job.iterate(6);
    job.run_for(Duration::from_secs(10));
    assert_eq!(job.sent[1], 2000);
}

#[test]
fn a_record_is_given_only_for_the_very_state_that_it_began_from() {
    let mut job = Job::with_follower(3, 1000);
    let namesake = StateName { epoch: job.head.epoch + 1, ..job.head };
    job.iterate(2);
    job.pull(0, Some(namesake));
    assert_eq!(job.catch_up(0), [], "\nbroken: a record is applied to another state\n");
    assert_eq!(job.standing(0), Standing::NeedsSnapshot);
}

#[test]
fn a_healthy_job_makes_no_records_and_nor_does_one_that_has_shrunk_for_good() {
    let mut job = Job::new(3, 16 << 20);
    job.iterate(2);
    assert!(!job.hosts[1].makes_records);
    job.leave_out(&[0]);
    job.iterate(8);
    assert_eq!(job.hosts[1].feed.kept_bytes(), 8 * (16 << 20));
    job.iterate(1);
    assert!(!job.hosts[1].makes_records && job.hosts[1].feed.kept_bytes() == 0);
}

#[test]
fn a_dead_followers_last_question_keeps_no_records_coming() {
    let mut job = Job::with_follower(2, 16 << 20);
    job.settle();
    job.hosts[0].is_frozen = true;
    job.commit();
    job.settle();
    job.enter();
    job.settle();
    job.iterate(8);
    assert!(!job.hosts[1].makes_records);
}

#[test]
fn records_outlast_the_view_that_readmits_the_last_follower_but_not_its_first_commit() {
    let mut job = Job::with_follower(2, 1000);
    // Only that view shows the keeper's host the commit.
    (job.unsealed, job.head) = (Some(job.head), job.view.state_after(2));
    job.leave_out(&[]);
    job.hosts[1].hear();
    job.enter();
    assert_eq!(job.catch_up(0), [2], "\nbroken: a readmitted follower's last record is gone\n");
    job.iterate(1);
    assert!(!job.hosts[1].makes_records && job.hosts[1].feed.kept_bytes() == 0);
}

#[test]
fn a_commit_that_only_the_next_view_shows_is_recorded_too() {
    let mut job = Job::new(2, 1000);
    let from = job.head;
    (job.unsealed, job.head) = (Some(from), job.view.state_after(1));
    job.leave_out(&[0]);
    job.hosts[1].hear();
    job.enter();
    job.pull(0, Some(from));
    assert_eq!(job.catch_up(0), [1]);
}

#[test]
fn the_oldest_records_go_when_memory_is_short() {
    let mut job = Job::with_follower(2, 1000);
    job.iterate(5);
    let Host { feed, memory, .. } = &mut job.hosts[1];
    memory.backlog_bytes = 2500;
    feed.handle_call(memory, 1, 1000);
    assert_eq!(feed.kept_bytes(), 2000, "\nbroken: the backlog exceeds its budget\n");
    job.pull(0, Some(job.view.state_after(4)));
    assert_eq!(job.catch_up(0), [5, 6]);
}

#[test]
fn lost_doubled_and_reordered_messages_cost_only_time() {
    let mut job = Job::with_follower(2, 3 << 20);
    job.copies = |nth| [1, 2, 1, 1, 0, 1, 2][nth % 7];
    job.iterate(2);
    job.run_for(Duration::from_secs(300));
    assert_eq!([job.take(0), job.take(0)].map(|it| it.unwrap().to.count), [2, 3]);
}

#[test]
fn an_item_is_begun_anew_if_its_keeper_falls_silent() {
    let mut job = Job::with_follower(3, 8 << 20);
    job.iterate(1);
    (0..4).for_each(|_| _ = job.hop());
    assert!((1..8 << 20).contains(&job.sent[1]));
    job.hosts[1].is_frozen = true;
    job.run_for(Duration::from_secs(5));
    assert_eq!(job.take(0).map(|it| it.crc), Some(2));
}

#[test]
fn a_late_answer_from_a_keeper_that_was_given_up_is_ignored() {
    let mut job = Job::with_follower(3, 1000);
    job.iterate(1);
    job.hop();
    job.hosts[1].is_frozen = true;
    job.hosts[2].is_frozen = true;
    job.run_for(Duration::from_millis(300));
    job.hosts[1].is_frozen = false;
    job.settle();
    assert!(job.sent[1] > 0);
    assert_eq!(job.take(0), None, "\nbroken: a piece of an earlier try is used\n");
}

#[test]
fn a_fetch_outlasts_views_even_one_that_drops_its_keeper() {
    let mut job = Job::with_follower(3, 8 << 20);
    job.iterate(1);
    (0..4).for_each(|_| _ = job.hop());
    job.leave_out(&[0, 1]);
    assert_eq!(job.catch_up(0), [2]);
    assert_eq!(job.sent, [0, 8 << 20, 0]);
}

#[test]
fn a_keeper_that_is_late_to_seal_is_passed_over() {
    let mut job = Job::with_follower(3, 1000);
    job.commit();
    job.hosts[1].is_frozen = true;
    job.enter();
    job.hosts[1].is_frozen = false;
    job.run_for(Duration::from_millis(300));
    assert_eq!(job.take(0).map(|it| it.crc), Some(2));
}

#[test]
fn followers_spread_over_the_keepers() {
    for absent in [[0, 1, 2, 3], [0, 2, 4, 6], [5, 6, 7, 0]] {
        let mut job = Job::new(8, 1000);
        job.leave_out(&absent);
        absent.iter().for_each(|&rank| job.pull(rank, Some(job.head)));
        job.iterate(1);
        job.settle();
        assert_eq!(job.sent.iter().filter(|&&sent| sent == 1000).count(), 4, "{:?}", job.sent);
    }
}

#[test]
fn a_newcomer_gets_one_donors_snapshot_and_the_records_after_it() {
    let mut job = Job::new(3, 16 << 20);
    job.leave_out(&[0]);
    job.iterate(10);
    job.pull(0, None);
    job.run_for(Duration::from_secs(5));
    assert_eq!(job.standing(0), Standing::NeedsSnapshot);
    assert_eq!(job.hosts.iter().filter(|it| it.owes_snapshot).count(), 1);
    job.iterate(3);
    job.settle();
    assert_eq!(job.take(0).map(|it| (it.item, it.to.count)), Some((Item::Snapshot, 11)));
    assert_eq!(job.catch_up(0), [12, 13]);
    assert!(job.is_current(0));
    assert_eq!(job.hosts[2].feed.kept_bytes(), 0, "only the donor copies anything");
}

#[test]
fn a_snapshot_that_is_freed_under_a_fetch_is_not_pieced_together_with_the_next() {
    let mut job = Job::with_follower(2, 8 << 20);
    job.pull(0, None);
    job.settle();
    job.iterate(1);
    (0..3).for_each(|_| _ = job.hop());
    assert!((1..8 << 20).contains(&job.sent[1]));
    let Host { feed, memory, .. } = &mut job.hosts[1];
    feed.keepers.get_mut(&1).unwrap().clear();
    // Another newcomer has the donor make a new one.
    let body = Body::Fetch(Fetch { item: Item::Snapshot, to: None, offset: 0, bytes: 0 });
    let question = Message { run: job.view.run, follower: 0, keeper: 1, ticket: 0, body };
    feed.handle_message((job.now, memory, LINK), AgentId(0), question, None);
    job.iterate(1);
    job.settle();
    assert_eq!(job.take(0), None);
    assert_eq!(job.standing(0), Standing::Unserved);
}

#[test]
fn a_newcomer_on_a_slow_link_stays_out_until_it_is_quick_again_and_never_asks_for_a_heal() {
    let mut job = Job::with_follower(2, 8 << 20);
    job.pull(0, None);
    job.pieces_a_hop = 1;
    for _ in 0..5 * LEAST_RECORDS {
        job.iterate(1);
        for _ in 0..8 {
            job.hop();
            job.now += Duration::from_millis(5);
        }
        assert_eq!(job.standing(0), Standing::NeedsSnapshot, "\nbroken: a slow link is healed\n");
        assert_eq!(job.take(0), None);
    }
    job.pieces_a_hop = usize::MAX;
    job.settle();
    job.iterate(1);
    assert_eq!(job.catch_up(0).last(), Some(&job.head.count));
}

#[test]
fn a_snapshot_is_freed_soon_after_it_has_been_fetched() {
    let mut job = Job::with_follower(2, 8 << 20);
    job.pull(0, None);
    job.settle();
    job.iterate(1);
    assert_eq!(job.catch_up(0), [2]);
    job.iterate(3);
    assert_eq!(job.hosts[1].feed.kept_bytes(), 4 * (8 << 20), "only the records are left");
}

#[test]
fn a_snapshot_that_is_no_newer_than_the_followers_state_is_refused() {
    let mut job = Job::with_follower(2, 1000);
    job.pull(0, None);
    job.settle();
    job.iterate(1);
    job.hosts[1].makes_records = false;
    job.iterate(2);
    job.pull(0, Some(job.view.state_after(3)));
    assert_eq!(job.catch_up(0), [], "\nbroken: a follower goes back to an older state\n");
    assert_eq!(job.standing(0), Standing::Unserved);
}

#[test]
fn a_rank_is_unserved_if_no_keeper_can_make_a_snapshot_or_it_has_no_room_for_one() {
    let mut job = Job::with_follower(3, 1000);
    job.hosts[1].feed.forget(1);
    job.pull(0, None);
    job.settle();
    let Host { feed, memory, .. } = &mut job.hosts[2];
    feed.handle_offer(memory, 2, (Item::Snapshot, job.head, 0), None, Duration::ZERO);
    job.settle();
    assert_eq!(job.standing(0), Standing::Unserved);

    let mut job = Job::with_follower(2, 1000);
    job.hosts[0].memory.is_full = true;
    job.iterate(1);
    job.settle();
    assert_eq!(job.standing(0), Standing::Unserved);
}

#[test]
fn what_was_fetched_or_kept_is_discarded_when_a_new_run_begins() {
    let mut job = Job::with_follower(2, 1000);
    let old = job.head;
    job.iterate(2);
    job.settle();
    (job.view.run, job.head) = (job.view.run + 1, old);
    job.leave_out(&[0]);
    assert_eq!(job.catch_up(0), [], "\nbroken: a record outlives a job that has gone back\n");
    assert!(job.is_current(0));
}

#[test]
fn a_host_keeps_up_only_if_its_record_came_about_as_quickly_as_the_sums_went() {
    let mut job = Job::with_follower(2, 1 << 20);
    for (delay_ms, keeps_up) in [(200, false), (0, true)] {
        job.settle();
        job.iterate(1);
        job.hop();
        job.now += Duration::from_millis(delay_ms);
        job.catch_up(0);
        assert_eq!(job.standing(0), Standing::Current { keeps_up });
    }
}
