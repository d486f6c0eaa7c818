use std::cell::Cell;

use proptest::prelude::*;

use super::draft::MOST_SPANS;
use super::*;

struct Fake {
    moved: [Moved; 2],
    waits_for: (Cause, Option<Who>),
    samples: Cell<u32>,
}

impl Scene for Fake {
    fn moved(&self) -> impl Iterator<Item = Moved> {
        self.moved.into_iter()
    }

    fn obstacle(&self, _: bool) -> Obstacle {
        self.samples.set(self.samples.get() + 1);
        Obstacle { cause: self.waits_for.0, who: self.waits_for.1, group: Some(GroupId::WORLD) }
    }

    fn name(&self, _: GroupId) -> String {
        "world".into()
    }
}

/// A host with ranks 0 and 1.
struct Host {
    recorder: Recorder,
    scene: Fake,
    now: Time,
}

impl Host {
    fn new() -> Host {
        let waits_for = (Cause::Peer, Some(Who::Host(7)));
        let scene = Fake { moved: Default::default(), waits_for, samples: Cell::new(0) };
        let mut host = Host { recorder: Recorder::new(Time::ZERO, 2), scene, now: Time::ZERO };
        host.both(Event::Ready);
        host
    }

    fn tell(&mut self, rank: Rank, event: Event) {
        self.recorder.handle_event(self.now, &self.scene, rank, event);
    }

    fn both(&mut self, event: Event) {
        (0..2).for_each(|rank| self.tell(rank, event));
    }

    fn sleep(&mut self, ms: u64) {
        self.work(ms, Usage::default());
    }

    fn work(&mut self, ms: u64, usage: Usage) {
        self.now += Duration::from_millis(ms);
        self.recorder.measure(self.now, &self.scene, || usage);
    }

    fn wait(&mut self, ms: u64, cause: Cause, who: Option<Who>) {
        self.scene.waits_for = (cause, who);
        self.sleep(ms);
    }

    fn entries(&mut self) -> Vec<Entry> {
        self.recorder.entries(self.now, &self.scene, usize::MAX)
    }
}

fn ms(s: f64) -> u64 {
    (s * 1e3).round() as u64
}

fn times_ms(entry: &Entry) -> Vec<(Cause, u64)> {
    entry.time_s.iter().map(|(&cause, &s)| (cause, ms(s))).collect()
}

fn culprits_ms(entry: &Entry) -> Vec<(Who, u64)> {
    entry.culprits.iter().map(|it| (it.who, ms(it.s))).collect()
}

#[test]
fn an_iteration_is_one_entry_with_each_wait_put_down_to_its_cause() {
    let mut host = Host::new();
    host.both(Event::Waits);
    host.both(Event::Released(None));
    host.sleep(3000);
    host.tell(0, Event::Called(GroupId::WORLD));
    host.wait(500, Cause::LocalRank, Some(Who::Rank(1)));
    host.tell(1, Event::Called(GroupId::WORLD));
    host.wait(2000, Cause::Sending, None);
    host.scene.moved = [Moved { sent: 100, received: 0 }; 2];
    host.wait(700, Cause::Peer, Some(Who::Host(7)));
    host.scene.moved[1].received = 50;
    host.both(Event::Answered(None));
    host.sleep(200);
    host.both(Event::Waits);
    host.wait(300, Cause::Commit, Some(Who::RowOf(9)));
    host.both(Event::Released(Some(41)));

    let [entry] = &host.entries()[..] else { panic!("there is one entry") };
    let Entry { first_call, last_call, sent_all, received_all, answered, committed, .. } = *entry;
    let moments = [Some(first_call), last_call, sent_all, received_all, answered, committed];
    assert_eq!(moments.map(|it| ms(it.unwrap())), [3000, 3500, 5500, 6200, 6200, 6700]);
    assert_eq!((entry.step, entry.calls), (Some(41), 2));
    assert_eq!((&entry.sent_bytes, &entry.received_bytes), (&vec![100, 100], &vec![0, 50]));
    use Cause::{Commit, LocalRank, OutsideCalls, Peer, Sending};
    let times =
        [(LocalRank, 500), (Sending, 2000), (Peer, 700), (Commit, 300), (OutsideCalls, 200)];
    assert_eq!(times_ms(entry), times);
    assert_eq!(
        culprits_ms(entry),
        [(Who::Host(7), 700), (Who::Rank(1), 500), (Who::RowOf(9), 300)]
    );
    assert_eq!(Vec::from_iter(entry.ranks.iter().map(|it| ms(it.outside_s))), [3200, 3700]);
}

#[test]
fn only_idle_time_is_blamed_on_others_and_work_between_calls_counts_for_nothing() {
    let mut host = Host::new();
    let usage = |[computing, run_queue, stolen]: [u64; 3]| Usage {
        computing: Duration::from_millis(computing),
        run_queue: Duration::from_millis(run_queue),
        stolen: Duration::from_millis(stolen),
    };
    host.work(1000, usage([900, 0, 0]));
    host.both(Event::Called(GroupId::WORLD));
    host.work(1000, usage([100, 200, 300]));
    host.both(Event::Answered(Some(0)));
    let entry = &host.entries()[0];
    use Cause::{Computing, Peer, RunQueue, Stolen};
    assert_eq!(times_ms(entry), [(Computing, 100), (RunQueue, 200), (Stolen, 300), (Peer, 400)]);
    assert_eq!(culprits_ms(entry), [(Who::Host(7), 400)]);
}

#[test]
fn a_nic_that_moves_little_is_blamed_for_what_it_cost_unless_it_never_moved_anything() {
    let culprits = [0, 10, 90].map(|sent| {
        let mut host = Host::new();
        host.both(Event::Called(GroupId::WORLD));
        host.scene.moved = [100, sent].map(|sent| Moved { sent, received: 0 });
        host.wait(1000, Cause::Sending, None);
        culprits_ms(&host.entries()[0])
    });
    assert_eq!(culprits, [vec![], vec![(Who::Rail(1), 450)], vec![]]);
}

#[test]
fn a_step_that_is_stuck_shows_as_an_open_entry() {
    let mut host = Host::new();
    host.both(Event::Called(GroupId::WORLD));
    for waited in [5000, 10_000] {
        host.sleep(5000);
        let [entry] = &host.entries()[..] else { panic!("there is one entry") };
        assert_eq!((entry.step, entry.committed), (None, None));
        assert_eq!(culprits_ms(entry), [(Who::Host(7), waited)]);
    }
}

#[test]
fn small_calls_share_entries_and_samples_and_the_oldest_entries_go() {
    let mut host = Host::new();
    for step in 0..100_000 {
        host.sleep(1);
        host.both(Event::Called(GroupId::WORLD));
        host.sleep(1);
        host.both(Event::Answered(Some(step)));
    }
    let entries = host.entries();
    assert_eq!((entries.len(), host.scene.samples.get()), (ENTRIES_KEPT, 5000));
    let last = entries.last().unwrap();
    assert_eq!((last.step, last.calls), (Some(99_999), 100));
    assert_eq!(times_ms(last), [(Cause::Peer, 50), (Cause::OutsideCalls, 49)]);
}

#[test]
fn a_call_that_is_never_answered_does_not_keep_a_plain_job_in_one_entry() {
    let mut host = Host::new();
    host.tell(0, Event::Called(GroupId::WORLD));
    for step in 0..150 {
        host.tell(1, Event::Called(GroupId::WORLD));
        host.sleep(1000);
        host.tell(1, Event::Answered(Some(step)));
    }
    let steps = Vec::from_iter(host.entries().iter().map(|it| it.step));
    assert_eq!(steps, [Some(59), Some(119), None]);
}

proptest! {
    #[test]
    fn whatever_happens_the_causes_add_up_to_the_whole(
        script in prop::collection::vec((0u8..9, 0u32..2, 0u64..12, 0u64..3000), 1..600),
    ) {
        let mut host = Host::new();
        for (kind, rank, log, used_ms) in script {
            let used = Duration::from_millis(used_ms >> (11 - log));
            host.work(1 << log >> 1, Usage { computing: used, run_queue: used / 3, stolen: used / 2 });
            host.scene.moved[rank as usize].sent += used_ms;
            match kind {
                0 | 1 => host.tell(rank, Event::Called(GroupId::WORLD)),
                2 => host.tell(rank, Event::Answered(Some(0).filter(|_| log == 0))),
                3 => host.tell(rank, Event::Waits),
                4 => host.tell(rank, Event::Released(Some(0).filter(|_| log == 0))),
                5 => host.tell(rank, Event::Gone),
                6 => host.tell(rank, Event::Ready),
                7 => _ = host.entries(),
                _ => host.scene.waits_for = (Cause::Commit, Some(Who::Host(used_ms as u32))),
            }
        }
        let now = host.now.as_secs_f64();
        for entry in host.entries() {
            let mut from = entry.first_call;
            for span in &entry.spans {
                prop_assert!((span.time_s.values().sum::<f64>() - (span.until - from)).abs() < 1e-6);
                from = span.until;
            }
            prop_assert_eq!(from, entry.committed.unwrap_or(now));
            prop_assert!((entry.time_s.values().sum::<f64>() - (from - entry.first_call)).abs() < 1e-6);
            let sent: u64 = entry.spans.iter().map(|it| it.sent_bytes).sum();
            prop_assert_eq!(sent, entry.sent_bytes.iter().sum::<u64>());
            prop_assert!(entry.spans.len() <= MOST_SPANS && entry.culprits.len() <= 8);
        }
    }
}
