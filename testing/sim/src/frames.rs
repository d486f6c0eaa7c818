//! A job in which only the protocol takes processor time, for measuring what a frame costs at both ends.
//!
//! Real nodes exchange packets through one queue, with no sockets or payloads, and take a turn after each. Every call
//! is made again as soon as it is answered, so the number in flight stays the same. A frame's time includes its ack,
//! and its share of opening, committing and answering its call.

use std::collections::VecDeque;
use std::time::Duration;

use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{
    Collective, DataType, Group, GroupId, Incarnation, LaneId, Op, Rank, Settings, Signature, Step,
    Time,
};
use driftsum_simnet::{Loopback, Polled};

use crate::{Length, Lengths};

const NIC_BYTES_PER_SECOND: f64 = 500e6 / 8.0;
const TIMERS_EVERY: Duration = Duration::from_micros(500);

/// By then the largest job has dialled all its lanes.
const SETTLED: Time = Time::from_secs(1);

/// What a job sums.
#[derive(Clone, Copy)]
pub struct Shape {
    /// The hosts that make calls.
    pub hosts: u32,
    /// The NICs of each host.
    pub rails: usize,
    /// Each host has a rank in every group.
    pub groups: u32,
    /// How many calls each group has in flight.
    pub calls: u64,
    /// The size of each.
    pub call_bytes: u64,
    /// Further hosts with as many ranks, which make no call. To the others they look like a sharded job's other sets.
    pub idle_hosts: u32,
}

impl Shape {
    /// One set of a sharded job's hosts.
    pub const SHARDS: Shape =
        Shape { hosts: 8, rails: 4, groups: 8, calls: 80, call_bytes: 200_000, idle_hosts: 0 };
}

/// A job that never runs out of frames.
pub struct Job {
    shape: Shape,
    next_timers: Time,
    nodes: Loopback<Lengths>,
    groups: Vec<Group>,
    packets: VecDeque<(usize, LaneId, Packet, Option<Length>)>,
    ready: u32,
    answers: u64,
}

impl Job {
    /// A job that has formed, and whose ranks have each had an answer.
    pub fn start(shape: Shape) -> Job {
        let (mut job, ranks) = (Job::new(shape), shape.hosts * shape.groups);
        while job.ready < ranks + shape.idle_hosts * shape.groups || job.nodes.now < SETTLED {
            job.nodes.now += Duration::from_millis(10);
            job.wake_all();
            while job.deliver_packet().is_some() {}
        }
        for rank in 0..ranks {
            let group = job.groups[(rank % shape.groups) as usize].clone();
            let (host, id) = ((rank / shape.groups) as usize, group.id());
            job.request(host, rank, Request::Join(group));
            (0..shape.calls).for_each(|step| job.call(host, rank, id, step));
        }
        while job.answers < ranks.into() {
            job.deliver_frame();
        }
        job
    }

    /// Gives every host a turn. The idle ones get none otherwise, unless a packet comes.
    pub fn wake_all(&mut self) {
        let mut hosts = Vec::from_iter(0..self.shape.hosts + self.shape.idle_hosts);
        // Hosts that came in the order of their ids would form a chain, and not a tree.
        hosts.sort_by_key(|host| host.reverse_bits());
        hosts.into_iter().for_each(|host| self.take_turn(host as usize));
    }

    fn new(shape: Shape) -> Job {
        let hosts = shape.hosts + shape.idle_hosts;
        let (world_size, patience) = (hosts * shape.groups, Duration::from_secs(3600));
        let settings = Settings {
            world_size,
            max_missing: 0,
            patience,
            silence: None,
            max_slowdown: None,
            replica_size: None,
            checkpoints: None,
        };
        let mut nodes = Loopback::new(hosts as usize, shape.rails, &settings, patience);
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
            ranks: (first..shape.hosts * shape.groups).step_by(shape.groups as usize).collect(),
            name: "shard".into(),
        };
        let (next_timers, packets, ready, answers) = Default::default();
        let groups = (0..shape.groups).map(group).collect();
        Job { shape, next_timers, nodes, groups, packets, ready, answers }
    }

    /// Delivers packets up to and including the next that has a payload.
    pub fn deliver_frame(&mut self) {
        loop {
            if self.packets.is_empty() || self.nodes.now >= self.next_timers {
                self.nodes.now = self.nodes.now.max(self.next_timers);
                self.next_timers = self.nodes.now + TIMERS_EVERY;
                (0..self.shape.hosts as usize).for_each(|host| self.take_turn(host));
            }
            if self.deliver_packet() == Some(true) {
                return;
            }
        }
    }

    /// Delivers the next packet, if there is one, and says whether it had a payload.
    fn deliver_packet(&mut self) -> Option<bool> {
        let (to, lane, packet, payload) = self.packets.pop_front()?;
        let rate = NIC_BYTES_PER_SECOND * (self.shape.rails * self.shape.hosts as usize) as f64;
        self.nodes.now += Duration::from_secs_f64(payload.map_or(0.0, |it| it.wire.into()) / rate);
        self.nodes.deliver(to, lane, packet, payload);
        self.take_turn(to);
        Some(payload.is_some())
    }

    fn take_turn(&mut self, host: usize) {
        while let Some(output) = self.nodes.poll(host) {
            match output {
                Polled::Send { to, lane, packet, payload } => {
                    self.packets.push_back((to, lane, packet, payload))
                }
                Polled::Notify(_, Notice::Ready { .. }) => self.ready += 1,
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
