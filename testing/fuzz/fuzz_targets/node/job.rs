//! A few real nodes, and the queue of encoded packets between them, which the fuzzer edits.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftsum_agent::memory::{Block, HostMemory, Input};
use driftsum_agent::ranks::resolve;
use driftsum_ipc::{Segment, Span};
use driftsum_protocol::local::{FeedNotice, Notice, Request};
use driftsum_protocol::wire::Packet;
use driftsum_protocol::*;
use driftsum_simnet::{Loopback, Polled};

use crate::mutator::{Mutator, claim_backlog};

/// Three hosts with four ranks, or else three racks of two hosts, which make the three rows that a top row needs to move.
const FLAT: (usize, u32) = (3, 4);
const IN_RACKS: (usize, u32) = (6, 6);

/// A node that gives more outputs than this at one moment is taken to be in a loop.
const MAX_OUTPUTS: usize = 1 << 20;

static INPUTS: LazyLock<Arc<Segment>> = LazyLock::new(|| Segment::create(1 << 16).unwrap().into());

#[derive(Clone)]
pub struct InFlight {
    to: usize,
    lane: LaneId,
    pub packet: Vec<u8>,
    pub payload: Option<Vec<u8>>,
}

pub struct Job {
    pub hosts: usize,
    pub ranks: u32,
    settings: Settings,
    nodes: Loopback<HostMemory>,
    /// Whether each host has a launcher. Only hosts of one rank can, since a place's ranks are consecutive.
    is_launched: bool,
    /// The latest incarnation that was given out.
    serial: u64,
    /// Each rank that is there, and its next step in each group.
    steps: BTreeMap<Rank, BTreeMap<GroupId, Step>>,
    pub in_flight: VecDeque<InFlight>,
    pub mutator: Option<Mutator>,
    /// Every packet to this host claims that a great deal more is waiting for it.
    pub swamped: Option<usize>,
    /// How many calls have been answered with a result.
    pub results: u32,
    /// The attempt that each rank last entered, and how often a rank has heard of a commit.
    pub entries: BTreeMap<Rank, iteration::Entry>,
    pub commits: u32,
    /// The state that each rank has been sent a record or a snapshot of, until it answers.
    pub replays: BTreeMap<Rank, StateName>,
}

impl Job {
    pub fn new(
        max_missing: u32,
        replica_size: Option<u32>,
        in_racks: bool,
        is_launched: bool,
    ) -> Job {
        let (hosts, ranks) = if in_racks { IN_RACKS } else { FLAT };
        let patience = Duration::from_millis(500);
        let settings = Settings {
            world_size: ranks,
            max_missing,
            patience,
            silence: None,
            max_slowdown: Some(2.0),
            replica_size,
            checkpoints: None,
        };
        let rack = |host: usize| in_racks.then(|| Rack::named(&(host / 2).to_string()));
        let racks = Vec::from_iter((0..hosts).map(rack));
        let nodes = Loopback::in_racks(&racks, 1, &settings, 20 * patience);
        let (steps, in_flight, entries) = Default::default();
        let mut job = Job {
            hosts,
            ranks,
            settings,
            nodes,
            is_launched: is_launched && in_racks,
            serial: 0,
            steps,
            in_flight,
            mutator: None,
            swamped: None,
            results: 0,
            entries,
            commits: 0,
            replays: BTreeMap::new(),
        };
        if job.is_launched {
            (0..hosts).for_each(|host| job.restart_agent(host, false));
        }
        (0..ranks).for_each(|rank| job.start(rank, Past::default()));
        job
    }

    /// Kills a host's agent and starts another. A launcher that has `survived` passes on the last agent's record.
    pub fn restart_agent(&mut self, host: usize, survived: bool) {
        let (host, hosts) = (host % self.hosts, self.hosts);
        let record =
            self.nodes.with_node(host, |node, _| node.orders().record).filter(|_| survived);
        let survivors = self
            .steps
            .extract_if(.., |&rank, _| rank as usize % hosts == host)
            .map(|(rank, _)| rank);
        let launch = Launch {
            seat: host as Seat,
            slots: vec![1; hosts],
            places: hosts as u32,
            host_timeout: 2 * self.settings.patience,
            give_up_after: Some(4 * self.settings.patience),
            names: Vec::new(),
            restarts_job: true,
            record: record.unwrap_or_default(),
            survivors: Ranks::from_iter(survivors),
        };
        self.nodes.restart(host, self.is_launched.then_some(launch));
        self.wait(Duration::ZERO);
    }

    /// A launcher says that a rank has exited, which may be untrue.
    pub fn report_exit(&mut self, rank: Rank, succeeded: bool) {
        self.crash(rank);
        self.tell(self.home(rank), |node, now| _ = node.handle_rank_exited(now, rank, succeeded));
    }

    /// Gives a host's node an input, and reads its orders as a launcher would.
    pub fn tell(&mut self, host: usize, input: impl FnOnce(&mut Node<HostMemory>, Time)) {
        let host = host % self.hosts;
        self.nodes.with_node(host, input);
        self.drive(host);
        self.nodes.with_node(host, |node, _| (node.orders(), node.stall()));
    }

    pub fn start(&mut self, rank: Rank, past: Past) {
        self.serial += 1;
        let incarnation = Incarnation(self.serial);
        let has_joined = self.nodes.with_node(self.home(rank), |node, now| {
            node.welcomes(now, rank, Time::ZERO)
                && node.handle_rank_joined(now, rank, incarnation, &self.settings, past).is_ok()
        });
        if has_joined == Some(true) {
            self.steps.insert(rank, BTreeMap::new());
        }
        self.drive(self.home(rank));
    }

    pub fn crash(&mut self, rank: Rank) {
        if self.steps.remove(&rank).is_some() {
            self.nodes.with_node(self.home(rank), |node, now| node.handle_rank_lost(now, rank));
            self.drive(self.home(rank));
        }
    }

    pub fn rejoin(&mut self, rank: Rank) {
        self.serial += 1;
        let incarnation = Incarnation(self.serial);
        self.request(rank, Request::Rejoin { incarnation });
    }

    pub fn call(&mut self, rank: Rank, group: GroupId, signature: Signature) {
        let Some(steps) = self.steps.get_mut(&rank) else { return };
        let next = steps.entry(group).or_default();
        let ranks = self.ranks as usize;
        let sizes = |to: usize| (0..ranks).map(|other| (other * to) as u64 * 1000).collect();
        let splits = match signature.collective {
            Collective::UnevenAllToAll => {
                Splits { sends: sizes(rank as usize), receives: sizes(rank as usize) }
            }
            _ => Splits::default(),
        };
        let sizes = signature.sizes(rank as usize, ranks, &splits);
        let (step, filled) = (*next, sizes.map_or(signature.result_bytes(1), |it| it.input));
        *next = step.wrapping_add(1);
        let input = INPUTS.span(0, filled);
        self.request(rank, Request::Call { group, step, signature, splits, input, filled });
    }

    pub fn request(&mut self, rank: Rank, request: Request<Span>) {
        let find = |span: Span| {
            Input::new(Some(&INPUTS), INPUTS.span(0, span.len)).map(Input::with_checksums)
        };
        let request = resolve(request, find).filter(|_| self.steps.contains_key(&rank));
        let Some(request) = request else { return };
        if matches!(request, Request::Close) {
            self.steps.remove(&rank);
        }
        self.nodes.with_node(self.home(rank), |node, now| node.handle_request(now, rank, request));
        self.drive(self.home(rank));
    }

    /// Whether the next packet to arrive has this in its description.
    pub fn is_next(&self, text: &str) -> bool {
        self.in_flight
            .front()
            .is_some_and(|sent| format!("{:?}", Packet::decode(&sent.packet)).contains(text))
    }

    pub fn packet_in_flight(&mut self, which: u8) -> Option<&mut InFlight> {
        let at = usize::from(which).checked_rem(self.in_flight.len())?;
        self.in_flight.get_mut(at)
    }

    pub fn deliver(&mut self, most: usize) {
        for _ in 0..most {
            let Some(InFlight { to, lane, packet, payload }) = self.in_flight.pop_front() else {
                return;
            };
            let Some(packet) = Packet::decode(&packet).filter(|_| self.nodes.is_open(lane)) else {
                continue;
            };
            self.nodes.now += Duration::from_micros(20);
            let payload = payload.map(|bytes| Block::copy_of(&bytes).into());
            self.nodes.deliver(to, lane, packet, payload);
            self.drive(to);
        }
    }

    pub fn wait(&mut self, time: Duration) {
        self.nodes.now += time;
        (0..self.hosts).for_each(|host| self.drive(host));
    }

    pub fn cut(&mut self, host: usize, peer: usize) {
        if let Some(lane) = self.nodes.lane_between(host % self.hosts, peer % self.hosts) {
            self.nodes.close(lane);
            self.wait(Duration::ZERO);
        }
    }

    pub fn home(&self, rank: Rank) -> usize {
        rank as usize % self.hosts
    }

    fn drive(&mut self, host: usize) {
        for _ in 0..MAX_OUTPUTS {
            let Some(output) = self.nodes.poll(host) else { return };
            self.execute(output);
        }
        panic!("host {host} never comes to rest");
    }

    fn execute(&mut self, output: Polled<HostMemory>) {
        match output {
            Polled::Send { to, lane, packet, payload } => {
                let payload = payload.map(|value| value.bytes().to_vec());
                let mut sent = InFlight { to, lane, packet: Vec::new(), payload };
                packet.encode(&mut sent.packet);
                if self.swamped == Some(to) {
                    claim_backlog(&mut sent.packet);
                }
                self.mutator.iter_mut().for_each(|mutator| mutator.tamper(&mut sent.packet));
                self.in_flight.push_back(sent);
            }
            Polled::Notify(rank, Notice::Refused(_)) => drop(self.steps.remove(&rank)),
            Polled::Notify(rank, Notice::Iteration(iteration::Notice::Entered(entry))) => {
                self.entries.insert(rank, entry);
            }
            Polled::Notify(_, Notice::Iteration(iteration::Notice::Committed)) => self.commits += 1,
            Polled::Notify(rank, Notice::Feed(FeedNotice::Replay(label, _))) => {
                self.replays.insert(rank, label.to);
            }
            Polled::Notify(_, Notice::Done { outcome: Ok(_), .. }) => self.results += 1,
            Polled::Notify(..) | Polled::Handled => {}
        }
    }
}
