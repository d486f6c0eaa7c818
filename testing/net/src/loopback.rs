//! Nodes whose connections open and close instantly. The caller holds the packets in flight, and moves the clock.

use std::net::SocketAddr;
use std::time::Duration;

use driftsum_protocol::local::Notice;
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{
    AgentId, Config, LaneId, Launch, Memory, Node, Output, PeerAddress, Rack, Rail, Rank, Settings,
    Time,
};

/// One node for each host. Host 0 is the seed.
pub struct Loopback<M: Memory> {
    pub now: Time,
    addresses: Vec<PeerAddress>,
    settings: Settings,
    timeout: Duration,
    /// `None` once a node has exited.
    nodes: Vec<Option<Node<M>>>,
    /// By lane id: the host that dialled, and the one that accepted. `None` once the lane has closed.
    lanes: Vec<Option<[usize; 2]>>,
}

/// What became of one of a node's outputs.
#[allow(clippy::large_enum_variant, reason = "nearly every output is a packet")]
pub enum Polled<M: Memory> {
    /// The caller may pass this packet to [`Loopback::deliver`], now or later.
    Send {
        to: usize,
        lane: LaneId,
        packet: Packet,
        payload: Option<M::Value>,
    },
    Notify(Rank, Notice<M::Buffer>),
    /// It was carried out here: a seed probe, a dial, a hang-up, an exit, or a send on a closed lane.
    Handled,
}

impl<M: Memory + Default> Loopback<M> {
    /// `timeout` is the nodes' limit on start-up.
    pub fn new(hosts: usize, rails: usize, settings: &Settings, timeout: Duration) -> Self {
        Self::in_racks(&vec![None; hosts], rails, settings, timeout)
    }

    /// The same, with each host's rack.
    pub fn in_racks(
        racks: &[Option<Rack>],
        rails: usize,
        settings: &Settings,
        timeout: Duration,
    ) -> Self {
        let addresses = racks.iter().enumerate().map(|(host, &rack)| address(host, rack, rails));
        let mut loopback = Loopback {
            now: Time::ZERO,
            nodes: Vec::new(),
            addresses: addresses.collect(),
            settings: settings.clone(),
            timeout,
            lanes: Vec::new(),
        };
        loopback.nodes = (0..racks.len()).map(|host| Some(loopback.new_node(host, None))).collect();
        loopback
    }

    fn new_node(&self, host: usize, launch: Option<Launch>) -> Node<M> {
        let (me, seeds) = (self.addresses[host].clone(), vec![self.addresses[0].rails[0]]);
        let config =
            Config { me, seeds, settings: self.settings.clone(), launch, timeout: self.timeout };
        Node::new(self.now, config, M::default())
    }

    /// Kills a host's agent, if it has one, and starts another at the same address.
    pub fn restart(&mut self, host: usize, launch: Option<Launch>) {
        self.nodes[host] = None;
        for lane in (0..self.lanes.len() as u64).map(LaneId) {
            if self.ends(lane).is_some_and(|ends| ends.contains(&host)) {
                self.close(lane);
            }
        }
        self.addresses[host].id.0 += self.addresses.len() as u64;
        self.nodes[host] = Some(self.new_node(host, launch));
    }

    /// Calls `input` on a host's node, unless it has exited.
    pub fn with_node<T>(
        &mut self,
        host: usize,
        input: impl FnOnce(&mut Node<M>, Time) -> T,
    ) -> Option<T> {
        Some(input(self.nodes.get_mut(host)?.as_mut()?, self.now))
    }

    /// Takes a host's next output, if it has one.
    pub fn poll(&mut self, host: usize) -> Option<Polled<M>> {
        match self.with_node(host, |node, now| node.poll(now))?? {
            Output::Send(lane, packet, payload) => {
                if let Some([one, other]) = self.ends(lane) {
                    return Some(Polled::Send { to: one + other - host, lane, packet, payload });
                }
            }
            Output::Notify(rank, notice) => return Some(Polled::Notify(rank, notice)),
            Output::ProbeSeed(_) => {
                for (finder, found) in [(host, 0), (0, host)] {
                    let found = self.addresses[found].clone();
                    self.with_node(finder, |node, now| node.handle_peer_found(now, found));
                }
            }
            Output::Dial(peer, rail) => self.dial(host, peer.id, rail),
            Output::HangUp(lane) => self.close(lane),
            Output::Exit => self.nodes[host] = None,
        }
        Some(Polled::Handled)
    }

    /// Hands a packet to its receiver. The lane must still be open.
    pub fn deliver(&mut self, to: usize, lane: LaneId, packet: Packet, payload: Option<M::Value>) {
        self.with_node(to, |node, now| node.handle_packet(now, lane, packet, payload));
    }

    pub fn is_open(&self, lane: LaneId) -> bool {
        self.ends(lane).is_some()
    }

    /// The oldest open lane that `from` dialled to `to`.
    pub fn lane_between(&self, from: usize, to: usize) -> Option<LaneId> {
        self.lanes.iter().position(|&ends| ends == Some([from, to])).map(|id| LaneId(id as u64))
    }

    /// Closes a lane, and tells both ends.
    pub fn close(&mut self, lane: LaneId) {
        let ends = self.lanes.get_mut(lane.0 as usize).and_then(Option::take);
        for host in ends.into_iter().flatten() {
            self.with_node(host, |node, now| node.handle_lane_down(now, lane));
        }
    }

    fn ends(&self, lane: LaneId) -> Option<[usize; 2]> {
        *self.lanes.get(lane.0 as usize)?
    }

    fn dial(&mut self, host: usize, peer: AgentId, rail: Rail) {
        let to = (peer.0 % self.addresses.len() as u64) as usize;
        if rail >= self.addresses[host].rails.len()
            || to == host
            || self.addresses[to].id != peer
            || !matches!(self.nodes.get(to), Some(Some(_)))
        {
            self.with_node(host, |node, now| node.handle_dial_failed(now, peer, rail, true));
            return;
        }
        let lane = LaneId(self.lanes.len() as u64);
        self.lanes.push(Some([host, to]));
        for (end, other) in [(host, to), (to, host)] {
            let other = self.addresses[other].clone();
            self.with_node(end, |node, now| node.handle_lane_up(now, lane, other, rail));
        }
    }
}

fn address(host: usize, rack: Option<Rack>, rails: usize) -> PeerAddress {
    let on_rail = |rail| SocketAddr::from(([127, 0, 0, 1 + rail as u8], host as u16));
    PeerAddress {
        id: AgentId(host as u64),
        rack,
        order: Default::default(),
        rails: (0..rails).map(on_rail).collect(),
    }
}
