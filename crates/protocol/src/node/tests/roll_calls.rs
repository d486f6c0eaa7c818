//! The rules of roll calls, on a host that has all three ranks of a job.

use super::*;

const PATIENCE_S: u32 = 5;
const ROLL_CALL: &str = "driftsum roll call 1";

struct Host {
    node: Node<Tally>,
    now: Time,
}

impl Host {
    fn new() -> Host {
        let settings = Settings {
            world_size: 3,
            max_missing: 1,
            patience: Duration::from_secs(PATIENCE_S.into()),
            ..running_node().config.settings
        };
        let config = Config { settings, timeout: Duration::from_secs(60), ..running_node().config };
        let mut node = Node::new(Time::ZERO, config.clone(), Tally::default());
        for rank in 0..3 {
            node.handle_rank_joined(
                Time::ZERO,
                rank,
                Incarnation(1),
                &config.settings,
                Default::default(),
            )
            .unwrap();
        }
        notices(&mut node);
        Host { node, now: NOW }
    }

    fn group(&mut self, name: &str, ranks: &[Rank]) -> GroupId {
        let group = Group { ranks: ranks.into(), name: name.into() };
        for &rank in ranks {
            self.node.handle_request(self.now, rank, Request::Join(group.clone()));
        }
        group.id()
    }

    fn call(&mut self, rank: Rank, group: GroupId, step: Step) {
        let (signature, splits) = (header(step, 8).signature, Splits::default());
        let call = Request::Call { group, step, signature, splits, input: 8, filled: 8 };
        self.node.handle_request(self.now, rank, call);
    }

    fn pass(&mut self, seconds: u32) {
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            while self.node.poll(self.now).is_some() {}
        }
    }

    /// If rank 0 is told that it waits in vain: who is absent, and which of those wait for it.
    fn desertion(&mut self, group: GroupId) -> Option<(Vec<Rank>, Vec<Rank>)> {
        self.node.handle_request(self.now, 0, Request::Probe { group });
        std::iter::from_fn(|| self.node.poll(self.now)).find_map(|output| match output {
            Output::Notify(
                0,
                Notice::Stuck { fault: Fault::Deserted { absent, elsewhere, .. }, .. },
            ) => Some((absent.0, elsewhere.0)),
            _ => None,
        })
    }
}

#[test]
fn a_roll_call_is_deserted_once_an_absent_rank_has_waited_for_the_caller() {
    let mut host = Host::new();
    let roll_call = host.group(ROLL_CALL, &[0, 1, 2]);
    host.call(0, roll_call, 0);
    host.pass(10);
    assert_eq!(host.desertion(roll_call), None, "the others are only late");
    host.call(1, GroupId::WORLD, 0);
    host.pass(1);
    assert_eq!(host.desertion(roll_call), None);
    host.pass(2);
    assert_eq!(host.desertion(roll_call), Some((vec![1, 2], vec![1])));
}

#[test]
fn other_waits_are_no_desertion() {
    let messages = format!("{} 0 from 0 tagged 0", Group::MESSAGES);
    let cases: [(&str, &str, &[Rank], &[Rank]); 5] = [
        ("not a roll call", "sums", &[0, 1], &[1]),
        (ROLL_CALL, "driftsum roll call 2", &[0, 1], &[1]),
        (ROLL_CALL, &messages, &[0, 1], &[1]),
        (ROLL_CALL, "without the caller", &[1, 2], &[1]),
        (ROLL_CALL, "already called", &[0, 1, 2], &[0, 1]),
    ];
    for (name, other_name, ranks, callers) in cases {
        let mut host = Host::new();
        let (group, other) = (host.group(name, &[0, 1, 2]), host.group(other_name, ranks));
        host.call(0, group, 0);
        callers.iter().for_each(|&rank| host.call(rank, other, 0));
        host.pass(PATIENCE_S - 1);
        assert_eq!(host.desertion(group), None, "{name}, {other_name}");
    }
}

#[test]
fn a_rank_is_late_for_a_roll_call_only_while_some_caller_waits() {
    let cases: [(&str, &[Rank], bool); 3] =
        [(ROLL_CALL, &[0, 1], true), (ROLL_CALL, &[0], false), ("sums", &[0, 1], false)];
    for (name, withdrawn, is_kept) in cases {
        let mut host = Host::new();
        let group = host.group(name, &[0, 1, 2]);
        (0..2).for_each(|rank| host.call(rank, group, 0));
        withdrawn.iter().for_each(|&rank| host.call(rank, group, 1));
        host.pass(3 * PATIENCE_S);
        assert_eq!(host.node.view().unwrap().has(2), is_kept, "{name}, {withdrawn:?}");
    }
}
