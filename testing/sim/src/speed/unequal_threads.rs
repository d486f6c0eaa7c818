//! Hosts whose threads differ in speed go by the slowest one's frames, and the sums don't depend on it.

use std::collections::VecDeque;
use std::time::Duration;

use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::{Collective, DataType, GroupId, Incarnation, Op, Settings, Signature};
use driftsum_simnet::{Loopback, Polled};

use crate::memory::symbolic::Symbolic;
use crate::memory::{Call, Simulated, State, StepName};

const HOSTS: u32 = 16;
const RAILS: usize = 8;
const NIC_BYTES_PER_S: f64 = 4e8;
const BYTES: u64 = 128 << 20;
const STEPS: u64 = 3;

fn call(rank: u32, step: u64) -> Request<<Symbolic as driftsum_protocol::Memory>::Input> {
    let collective = Collective::AllReduce(Op::Sum);
    let signature = Signature::new(collective, DataType::F32, BYTES / 4);
    let name = StepName { run: 0, iteration: 0, epoch: None, group: 0, index: step };
    let (incarnation, state) = (Incarnation(rank.into()), State::initial(0));
    let call = Call { rank, incarnation, step: name, signature, round: step, state };
    let (input, splits) = (Symbolic::input(call, BYTES), Default::default());
    Symbolic::set_valid(&input, BYTES);
    Request::Call { group: GroupId::WORLD, step, signature, splits, input, filled: BYTES }
}

/// How many frames a job takes if a packet costs each host's thread so much, and every answer's step and digest.
fn run(packet_us: [u32; HOSTS as usize]) -> (u64, Vec<(u64, u64)>) {
    let patience = Duration::from_secs(3600);
    let (world_size, max_slowdown, replica_size) = (HOSTS, None, None);
    let settings = Settings {
        world_size,
        max_missing: 0,
        patience,
        silence: None,
        max_slowdown,
        replica_size,
        checkpoints: None,
    };
    let mut nodes = Loopback::<Symbolic>::new(HOSTS as usize, RAILS, &settings, patience);
    for rank in 0..HOSTS {
        nodes.with_node(rank as usize, |node, now| {
            node.handle_rank_joined(
                now,
                rank,
                Incarnation(rank.into()),
                &settings,
                Default::default(),
            )
            .unwrap();
        });
    }
    let (mut packets, mut clocks) = (VecDeque::new(), [Duration::ZERO; HOSTS as usize]);
    let (mut frames, mut answers) = (0, Vec::new());
    while answers.len() < HOSTS as usize * STEPS as usize {
        assert!(nodes.now < Duration::from_secs(60), "the job is stuck");
        for host in 0..HOSTS as usize {
            while let Some(output) = nodes.poll(host) {
                let (rank, step) = match output {
                    Polled::Send { to, lane, packet, payload } => {
                        packets.push_back((to, lane, packet, payload));
                        continue;
                    }
                    Polled::Notify(rank, Notice::Ready { .. }) => (rank, 0),
                    Polled::Notify(rank, Notice::Done { step, outcome, .. }) => {
                        answers.push((step, Symbolic::digest(&outcome.unwrap().result)));
                        (rank, step + 1)
                    }
                    _ => continue,
                };
                nodes.with_node(host, |node, now| node.handle_request(now, rank, call(rank, step)));
            }
        }
        let Some((to, lane, packet, payload)) = packets.pop_front() else {
            nodes.now += Duration::from_millis(1);
            continue;
        };
        let bytes: u64 = payload.iter().flat_map(|it| it.iter()).map(|piece| piece.bytes).sum();
        let all_nics = NIC_BYTES_PER_S * f64::from(HOSTS) * RAILS as f64;
        nodes.now += Duration::from_secs_f64(bytes as f64 / all_nics);
        frames += u64::from(bytes > 0);
        clocks[to] += Duration::from_micros(packet_us[to].into());
        nodes.deliver(to, lane, packet, payload);
        nodes.with_node(to, |node, _| node.measure_thread(|| clocks[to]));
    }
    answers.sort_unstable();
    (frames, answers)
}

#[test]
fn one_slow_thread_makes_everyones_frames_larger_and_changes_no_sum() {
    let one_slow = std::array::from_fn(|host| if host == 2 { 200 } else { 1 });
    let ((quick, expected), (unequal, mut answers)) = (run([1; _]), run(one_slow));
    assert!(2 * quick > 3 * unequal, "{quick} frames, against {unequal}");
    assert_eq!(answers, expected);
    answers.dedup();
    assert_eq!(answers.len() as u64, STEPS, "ranks got different sums");
}
