//! Ranks that save a checkpoint of their own, on a host that has all three replicas of a job.

use super::*;

const PATIENCE_S: u64 = 5;
const TIMEOUT_S: u64 = 60;

struct Host {
    node: Node<Tally>,
    now: Time,
    /// What the agent has last told a writer.
    away: Vec<Rank>,
}

impl Host {
    fn new() -> Host {
        let settings = Settings {
            world_size: 3,
            max_missing: 1,
            replica_size: Some(1),
            patience: Duration::from_secs(PATIENCE_S),
            ..running_node().config.settings
        };
        let timeout = Duration::from_secs(TIMEOUT_S);
        let config = Config { settings: settings.clone(), timeout, ..running_node().config };
        let mut node = Node::new(Time::ZERO, config, Tally::default());
        for rank in 0..3 {
            node.handle_rank_joined(Time::ZERO, rank, Incarnation(1), &settings, Past::default())
                .unwrap();
        }
        notices(&mut node);
        Host { node, now: NOW, away: Vec::new() }
    }

    fn call(&mut self, rank: Rank) {
        let (group, signature, splits) =
            (GroupId::WORLD, header(0, 8).signature, Splits::default());
        let call = Request::Call { group, step: 0, signature, splits, input: 8, filled: 8 };
        self.node.handle_request(self.now, rank, call);
    }

    /// Gives the ranks that have been dropped by the end.
    fn pass(&mut self, seconds: u64, writers: &[Rank]) -> Vec<Rank> {
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            for &rank in writers {
                self.node.handle_request(self.now, rank, Request::Writing(true));
            }
            while let Some(output) = self.node.poll(self.now) {
                if let Output::Notify(_, Notice::Away(ranks)) = output {
                    self.away = ranks.0;
                }
            }
        }
        (0..3).filter(|&rank| !self.node.view().unwrap().has(rank)).collect()
    }
}

#[test]
fn a_writer_may_hold_a_step_up_for_half_of_timeout() {
    let mut host = Host::new();
    (1..3).for_each(|rank| host.call(rank));
    assert!(host.pass(TIMEOUT_S / 2 + PATIENCE_S - 1, &[0]).is_empty());
    assert_eq!(host.pass(2, &[0]), [0]);
}

#[test]
fn a_writer_that_stops_is_dropped_though_no_step_waits_and_the_others_are_told() {
    let mut host = Host::new();
    assert!(host.pass(2 * TIMEOUT_S, &[0, 1, 2]).is_empty());
    assert!(host.pass(PATIENCE_S - 1, &[1, 2]).is_empty() && host.away.is_empty());
    assert_eq!((host.pass(2, &[1, 2]), host.away), (vec![0], vec![0]));
}

#[test]
fn a_rank_that_has_saved_may_compute_for_any_time() {
    let mut host = Host::new();
    host.pass(1, &[0]);
    host.node.handle_request(host.now, 0, Request::Writing(false));
    assert!(host.pass(TIMEOUT_S, &[]).is_empty());
}
