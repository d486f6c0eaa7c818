//! Everything between this agent and others: seeds, handshakes and lanes.

mod addresses;
pub(crate) mod cipher;
mod connector;
mod detours;
mod diagnosis;
mod exits;
mod flaws;
pub(crate) mod frame;
pub mod handshake;
pub(crate) mod hardware;
mod lane;
mod lanes;
mod neighbours;
mod owner;
pub(crate) mod rdma;
mod reader;
mod routes;
mod search;
pub(crate) mod seeds;
pub(crate) mod sendfile;
mod setup;
pub(crate) mod socket;
mod stripes;
#[cfg(test)]
mod tests;
mod transport;
mod trials;
mod ways;
mod writer;

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

pub use addresses::{Ends, Hearsay};
pub use connector::Obstacle;
use connector::{Connector, Dial, DialError, Outcome};
pub(crate) use diagnosis::Diagnosis;
use driftsum_ipc::Token;
use driftsum_protocol::health::Scope;
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{AgentId, LaneId, Memory, Node, PeerAddress, Rail, RailOrder, Seat, Time};
pub(crate) use exits::Exits;
pub use exits::NicAddress;
use flaws::Flaws;
pub use frame::Format;
use handshake::{Authenticated, Failure, Purpose};
use lane::PrimaryConnection;
pub(crate) use lanes::Lanes;
use neighbours::Neighbours;
pub use reader::FrameReader;
use search::{Found, Search};
pub(crate) use setup::NetworkSetup;
use socket2::Socket;
use trials::Trials;
pub use trials::{Timing, Trial};
use ways::{Way, Ways};
pub use writer::FrameWriter;

use crate::memory::{Landings, Value};
use crate::poller::{Interest, Poller, Ready, Source};
use crate::status::{Check, Inventory, StatusClient, reply};
use crate::workers::Workers;

/// What the node must be told.
#[allow(clippy::large_enum_variant, reason = "nearly all are frames")]
pub(crate) enum Event {
    Met(PeerAddress),
    LaneUp(LaneId, PeerAddress, Rail),
    LaneDown(LaneId),
    Timed(LaneId, Duration),
    DialFailed {
        peer: AgentId,
        rail: Rail,
        refused: bool,
    },
    Frame(LaneId, Packet, Option<Value>),
    /// A frame whose payload changed or was damaged on the way.
    Garbled(LaneId, Packet),
    Asked(Scope, StatusClient),
    Evict(Seat, StatusClient),
    Drain(StatusClient),
    Record(u16, StatusClient),
}

/// An agent's side of the network.
pub(crate) struct Network {
    me: PeerAddress,
    connector: Connector,
    ways: Ways,
    flaws: Flaws,
    neighbours: Neighbours,
    trials: Trials,
    /// The requests of `driftsum check` that have come in this turn.
    checks: Vec<(Check, StatusClient)>,
    inventory: Inventory,
    has_public_address: bool,
    /// See [`NetworkSetup::port_claim`].
    _port_claim: Option<OwnedFd>,
    pub search: Search,
    pub diagnosis: Diagnosis,
    pub lanes: Lanes,
    /// Output: the caller drains this.
    pub events: Vec<Event>,
}

impl Network {
    pub fn new(
        poller: &Poller,
        workers: &Workers,
        landings: Arc<Landings>,
        setup: NetworkSetup,
        token: Token,
    ) -> io::Result<Network> {
        let (me, exits) = (setup.me.clone(), Arc::new(setup.exits.clone()));
        let are_listed = me.order == RailOrder::Given;
        Ok(Network {
            ways: Ways::new(me.clone(), exits.clone()),
            flaws: Flaws::new(setup.names.host.clone(), exits.clone(), me.rails.len(), are_listed),
            neighbours: Neighbours::default(),
            trials: Trials::default(),
            checks: Vec::new(),
            inventory: Inventory { names: setup.names.clone(), exits: exits.clone(), are_listed },
            has_public_address: setup.has_public_address,
            me,
            diagnosis: Diagnosis::new(&setup),
            connector: Connector::new(poller, setup.listeners, exits, token, setup.me)?,
            _port_claim: setup.port_claim,
            search: Search::new(setup.seeds, setup.lookups, setup.own_addresses, setup.detours),
            lanes: Lanes::new(poller.registry.clone(), workers.pool.clone(), landings, setup.rdma),
            events: Vec::new(),
        })
    }

    pub fn probe_seed(&mut self, poller: &Poller, address: SocketAddr) {
        self.search.probe_seed(address);
        self.settle(poller);
    }

    pub fn dial(&mut self, poller: &Poller, peer: &PeerAddress, rail: Rail) {
        if self.ways.pair(peer, rail).is_none() {
            return self.events.push(Event::DialFailed { peer: peer.id, rail, refused: false });
        }
        self.connector.start(poller, self.ways.first(Purpose::Lane(peer.id, rail)));
        self.settle(poller);
    }

    /// Tells the node what dialling has shown, and serves the requests that need its view.
    pub fn consult(&mut self, poller: &Poller, node: &mut Node<impl Memory>) {
        self.flaws.take_news().into_iter().for_each(|flaws| node.set_flaws(flaws));
        if self.ways.book.is_behind_nat && !self.has_public_address {
            node.set_behind_nat();
        }
        while let Some((check, client)) = self.checks.pop() {
            let Check::Trial { host, rail, time } = check else {
                let host = node.view().and_then(|view| view.host_of(self.me.id));
                reply(vec![client], host.map(|host| self.inventory.describe(host)));
                continue;
            };
            let peer = node.view().and_then(|view| view.agent(host));
            match peer.and_then(|peer| Some((peer.id, self.ways.pair(peer, rail)?))) {
                None => reply(vec![client], None::<Trial>),
                Some((peer, far)) => {
                    if self.trials.begin((peer, rail), far, time, client) {
                        self.connector.start(poller, self.ways.first(Purpose::Trial(peer, rail)));
                        self.settle(poller);
                    }
                }
            }
        }
    }

    pub fn handle(&mut self, poller: &Poller, ready: Ready) {
        match ready.source {
            Source::PeerListener => self.connector.accept(poller),
            Source::Handshake(id) => self.connector.advance(id),
            Source::Lane(id) => return self.lanes.handle(LaneId(id), ready, &mut self.events),
            _ => {}
        }
        self.settle(poller);
    }

    /// Gives the transports their share of this turn's frames, and dials the connections that lanes then want.
    pub fn offload(&mut self, poller: &Poller, now: Time, workers: &mut Workers) {
        for purpose in self.lanes.offload(now, workers) {
            self.connector.start(poller, self.ways.first(purpose));
            self.settle(poller);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let deadlines = [self.connector.deadline(), self.search.deadline(), self.flaws.deadline()];
        deadlines.into_iter().flatten().min()
    }

    pub fn expire(&mut self, poller: &Poller, now: Time) {
        self.connector.expire(poller, now);
        self.search.expire(now);
        self.lanes.expire(now);
        for (peer, rail) in self.flaws.review(now, |lane| self.lanes.is_open(lane)) {
            let dial = Dial::new(self.ways.best(peer, rail), Purpose::Lane(peer, rail));
            self.connector.start(poller, Dial { is_retry: true, ..dial });
        }
        self.settle(poller);
    }

    /// Stops listening and dialling.
    pub fn into_lanes(self) -> Lanes {
        self.lanes
    }

    /// Starts the probes that the seed search wants and handles the connector's outcomes, until neither has any left.
    fn settle(&mut self, poller: &Poller) {
        loop {
            if let Some(address) = self.search.probes.pop() {
                let way = Way { nic: self.search.nic_for(address), ..Way::to(address) };
                self.connector.start(poller, Dial::new(way, Purpose::ProbeSeed));
                continue;
            }
            match self.connector.outcomes.pop() {
                Some(Outcome::Connected { id, socket, agreement, dial }) => {
                    self.agreed(poller, id, socket, *agreement, dial);
                }
                Some(Outcome::Failed(dial, error)) => self.failed(poller, dial, error),
                Some(Outcome::Stalled(Dial { way, purpose: Purpose::ProbeSeed, .. })) => {
                    self.search.stalled(way.address);
                }
                Some(Outcome::Stalled(_)) => {}
                Some(Outcome::OtherEncryption(peer)) => {
                    self.diagnosis.rejected_for_encryption(peer)
                }
                None => return,
            }
        }
    }

    fn agreed(
        &mut self,
        poller: &Poller,
        id: u64,
        socket: Socket,
        Authenticated { peer, purpose, keys, ends, hearsay }: Authenticated,
        dial: Option<Dial>,
    ) {
        let client = |socket: Socket| {
            poller.registry.remove(&socket).ok()?;
            Some(StatusClient { socket: socket.into(), key: keys.send })
        };
        if let Purpose::Status(scope) = purpose {
            return self.events.extend(client(socket).map(|it| Event::Asked(scope, it)));
        }
        if let Purpose::Evict(seat) = purpose {
            return self.events.extend(client(socket).map(|it| Event::Evict(seat, it)));
        }
        if let Purpose::Drain = purpose {
            return self.events.extend(client(socket).map(Event::Drain));
        }
        if let Purpose::Record(last) = purpose {
            return self.events.extend(client(socket).map(|it| Event::Record(last, it)));
        }
        if let Purpose::Check(check) = purpose {
            return self.checks.extend(client(socket).map(|it| (check, it)));
        }
        if let Some((ours, theirs)) = ends.filter(|_| peer.id != self.me.id) {
            self.ways.book.observe(&peer, ours, theirs, dial.is_some());
            self.ways.book.hear(&hearsay);
            self.connector.hearsay = self.ways.book.tell().into();
            if self.inventory.exits.all.iter().any(|nic| nic.is_beside(ours.remote.ip())) {
                let read = |path: &str| std::fs::read_to_string(path).ok();
                self.neighbours.add(ours.remote.ip(), read).inspect(|it| tracing::warn!("{it}"));
            }
        }
        dial.filter(|_| purpose.target().is_some()).inspect(|&dial| self.ways.worked(dial));
        if let Purpose::Trial(agent, rail) = purpose {
            let _ = poller.registry.remove(&socket);
            let Some(dial) = dial else { return trials::receive(socket) };
            if self.trials.connected((agent, rail), dial.way, socket) {
                self.connector.start(poller, dial);
            }
            return;
        }
        if let Purpose::Stripe(.., lane) = purpose {
            return match poller.registry.remove(&socket) {
                Ok(()) => self.lanes.add_stripe(lane, socket, keys, dial.is_some()),
                Err(_) => self.lanes.stripe_failed(poller.now(), lane),
            };
        }
        if let Purpose::QueuePair(.., lane) = purpose {
            return match poller.registry.remove(&socket) {
                Ok(()) => self.lanes.add_pair(lane, socket, keys, dial.is_some()),
                Err(_) => dial.into_iter().for_each(|_| self.lanes.pair_failed(lane)),
            };
        }
        let found = if peer.id == self.me.id { Found::Myself } else { Found::Peer };
        if found == Found::Peer {
            self.search.met_peer();
        }
        let Purpose::Lane(_, rail) = purpose else {
            dial.into_iter().for_each(|dial| self.probed(dial.way.address, found.clone()));
            return self.events.push(Event::Met(peer));
        };
        // The purpose names the dialler's rail.
        let paired = "the handshake has checked that the rail has a partner";
        let rail =
            if dial.is_some() { rail } else { peer.pair_rails(&self.me)[rail].expect(paired) };
        let stated = peer.rails[self.ways.pair(&peer, rail).expect(paired)];
        let way = dial.map(|dial| dial.way).unwrap_or_else(|| {
            let ip = ends.map_or(stated.ip(), |(ours, _)| ours.remote.ip());
            Way { nic: socket::pinned_to(&socket), ..Way::to((ip, stated.port()).into()) }
        });
        let (address, retries) =
            (way.address, dial.is_some() && way != self.ways.best(peer.id, rail));
        self.ways.lane_opened(peer.id, rail, dial.is_some());
        self.flaws.lane_opened(poller.now(), LaneId(id), (peer.id, rail), way, retries);
        self.diagnosis.lane_opened(peer.id);
        match poller.registry.change(&socket, Source::Lane(id), Interest::READ) {
            Ok(()) => {
                let least_rtt = socket::least_rtt(&socket);
                self.lanes.open(
                    PrimaryConnection { id: LaneId(id), socket, peer: peer.id, address, rail },
                    keys,
                );
                self.events.push(Event::LaneUp(LaneId(id), peer, rail));
                self.events.extend(least_rtt.map(|rtt| Event::Timed(LaneId(id), rtt)));
            }
            Err(_) => {
                dial.into_iter().for_each(|dial| self.failed(poller, dial, DialError::Unreachable))
            }
        }
    }

    /// Tries the next way to a peer's rail, or else tells whoever has asked for the connection.
    fn way_failed(
        &mut self,
        poller: &Poller,
        dial: Dial,
        target: (AgentId, Rail),
        error: &DialError,
    ) {
        let (address, obstacle, (peer, rail)) = (dial.way.address, error.into(), target);
        if dial.is_retry {
            return self.flaws.retry_failed(target, obstacle);
        }
        match (self.ways.next(dial, error), dial.purpose) {
            (Ok(next), _) => self.connector.start(poller, next),
            (_, Purpose::Stripe(.., lane)) => self.lanes.stripe_failed(poller.now(), lane),
            (_, Purpose::QueuePair(.., lane)) => self.lanes.pair_failed(lane),
            (_, Purpose::Trial(..)) => self.trials.failed(target, address, obstacle),
            (Err(refused), _) => {
                let failures = self.ways.lane_failed(peer, rail);
                if self.ways.has_had_lane(peer) {
                    self.flaws.lane_failed(rail, address, obstacle);
                } else {
                    self.diagnosis.dial_failed(peer, address, obstacle);
                    if self.ways.book.has_nat {
                        self.search.ask_around(failures);
                    }
                }
                self.events.push(Event::DialFailed { peer, rail, refused });
            }
        }
    }

    fn failed(&mut self, poller: &Poller, dial: Dial, error: DialError) {
        tracing::trace!("{:?} by {:?}: {error:?}", dial.purpose, dial.way);
        if let Some(target) = dial.purpose.target() {
            return self.way_failed(poller, dial, target, &error);
        }
        let found = match error {
            DialError::Refused | DialError::Rejected => Found::ClosedPort,
            DialError::Unreachable | DialError::Swallowed => Found::Nothing,
            DialError::NeedsToken => Found::NeedsToken,
            DialError::Handshake(Failure::WrongToken) => Found::OtherToken,
            DialError::Handshake(Failure::OtherJob(name)) => Found::OtherJob(name),
            DialError::Handshake(Failure::Sibling { name, encrypts }) => {
                self.search.sibling = Some((name.clone(), encrypts));
                Found::OtherJob(name)
            }
            DialError::Handshake(Failure::OtherEncryption) => Found::OtherEncryption,
            DialError::Handshake(Failure::OtherVersion(theirs)) => Found::OtherVersion(theirs),
            DialError::Handshake(_) => Found::Stranger,
        };
        self.probed(dial.way.address, found);
    }

    fn probed(&mut self, address: SocketAddr, found: Found) {
        if !self.search.is_guess(address) {
            self.diagnosis.probed(address, &found);
        }
        self.search.found(address, found);
    }
}

/// Whether a non-blocking call only has to be made again later.
fn is_retryable(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted)
}
