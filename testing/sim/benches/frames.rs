//! The protocol's processor time for one frame, at both ends: `cargo bench -p driftsum-sim --bench frames`.
//!
//! Real nodes exchange packets through one queue, with no sockets or payloads, and take a turn after each. Every call
//! is made again as soon as it is answered, so the number in flight stays the same. A frame's time includes its ack,
//! and its share of opening, committing and answering its call.

use std::collections::VecDeque;
use std::time::Duration;

use divan::Bencher;
use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{
    Collective, DataType, Group, GroupId, Incarnation, LaneId, Op, Rank, Settings, Signature, Step,
    Time,
};
use driftsum_sim::{Length, Lengths};
use driftsum_simnet::{Loopback, Polled};

const RAILS: usize = 4;
const NIC_BYTES_PER_SECOND: f64 = 500e6 / 8.0;
const TIMERS_EVERY: Duration = Duration::from_micros(500);

/// Each host has a rank in every group.
#[derive(Clone, Copy)]
struct Shape {
    hosts: u32,
    groups: u32,
    calls: u64,
    call_bytes: u64,
}

const SHARDS: Shape = Shape { hosts: 8, groups: 8, calls: 80, call_bytes: 200_000 };

#[divan::bench(args = [1, 80, 1000, 4000], sample_size = 50_000, sample_count = 20)]
fn calls_a_group(bencher: Bencher, calls: u64) {
    time_frames(bencher, Shape { calls, ..SHARDS });
}

#[divan::bench(args = [1, 8, 64], sample_size = 50_000, sample_count = 20)]
fn groups_a_host(bencher: Bencher, groups: u32) {
    time_frames(bencher, Shape { groups, ..SHARDS });
}

#[divan::bench(args = [2, 8, 32, 128, 512], sample_size = 50_000, sample_count = 20)]
fn hosts(bencher: Bencher, hosts: u32) {
    time_frames(bencher, Shape { hosts, groups: 1, calls: 8, call_bytes: 3_500_000 });
}

/// A call of one frame has nothing to share its own cost with.
#[divan::bench(args = [16_384, 200_000, 3_500_000], sample_size = 50_000, sample_count = 20)]
fn bytes_a_call(bencher: Bencher, call_bytes: u64) {
    time_frames(bencher, Shape { call_bytes, ..SHARDS });
}

fn time_frames(bencher: Bencher, shape: Shape) {
    let mut job = Job::new(shape);
    while job.answers < u64::from(shape.hosts * shape.groups) {
        job.deliver_frame();
    }
    bencher.bench_local(|| job.deliver_frame());
}

struct Job {
    shape: Shape,
    next_timers: Time,
    nodes: Loopback<Lengths>,
    groups: Vec<Group>,
    packets: VecDeque<(usize, LaneId, Packet, Option<Length>)>,
    answers: u64,
}

impl Job {
    fn new(shape: Shape) -> Job {
        let (world_size, patience) = (shape.hosts * shape.groups, Duration::from_secs(3600));
        let settings = Settings {
            world_size,
            max_missing: 0,
            patience,
            max_slowdown: None,
            replica_size: None,
        };
        let mut nodes = Loopback::new(shape.hosts as usize, RAILS, &settings, patience);
        for rank in 0..world_size {
            nodes.with_node((rank / shape.groups) as usize, |node, now| {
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
        let group = |first| Group {
            ranks: (first..world_size).step_by(shape.groups as usize).collect(),
            name: "shard".into(),
        };
        let (next_timers, packets, answers) = Default::default();
        let groups = (0..shape.groups).map(group).collect();
        Job { shape, next_timers, nodes, groups, packets, answers }
    }

    /// Delivers packets up to and including the next that has a payload.
    fn deliver_frame(&mut self) {
        loop {
            if self.packets.is_empty() || self.nodes.now >= self.next_timers {
                self.nodes.now = self.nodes.now.max(self.next_timers);
                self.next_timers = self.nodes.now + TIMERS_EVERY;
                (0..self.shape.hosts as usize).for_each(|host| self.take_turn(host));
            }
            let Some((to, lane, packet, payload)) = self.packets.pop_front() else { continue };
            let rate = NIC_BYTES_PER_SECOND * (RAILS * self.shape.hosts as usize) as f64;
            self.nodes.now +=
                Duration::from_secs_f64(payload.map_or(0.0, |it| it.wire.into()) / rate);
            self.nodes.deliver(to, lane, packet, payload);
            self.take_turn(to);
            if payload.is_some() {
                return;
            }
        }
    }

    fn take_turn(&mut self, host: usize) {
        while let Some(output) = self.nodes.poll(host) {
            match output {
                Polled::Send { to, lane, packet, payload } => {
                    self.packets.push_back((to, lane, packet, payload))
                }
                Polled::Notify(rank, Notice::Ready { .. }) => {
                    let group = self.groups[(rank % self.shape.groups) as usize].clone();
                    let id = group.id();
                    self.request(host, rank, Request::Join(group));
                    (0..self.shape.calls).for_each(|step| self.call(host, rank, id, step));
                }
                Polled::Notify(rank, Notice::Done { group, step, outcome }) => {
                    outcome.expect("nothing fails");
                    self.answers += 1;
                    self.call(host, rank, group, step + self.shape.calls);
                }
                Polled::Notify(_, Notice::Refused(fault)) => panic!("{fault}"),
                Polled::Notify(..) | Polled::Handled => {}
            }
        }
    }

    fn call(&mut self, host: usize, rank: Rank, group: GroupId, step: Step) {
        let (collective, bytes) = (Collective::AllReduce(Op::Sum), self.shape.call_bytes);
        let signature = Signature::new(collective, DataType::F32, bytes / 4);
        let call = Request::Call {
            group,
            step,
            signature,
            splits: Default::default(),
            input: bytes,
            filled: bytes,
        };
        self.request(host, rank, call);
    }

    fn request(&mut self, host: usize, rank: Rank, request: Request<u64>) {
        self.nodes.with_node(host, |node, now| node.handle_request(now, rank, request));
    }
}

fn main() {
    divan::main();
}
