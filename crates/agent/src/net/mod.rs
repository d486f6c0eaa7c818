//! Everything between this agent and others: seeds, handshakes and lanes.

pub(crate) mod cipher;
mod connector;
mod detours;
mod diagnosis;
pub(crate) mod frame;
pub mod handshake;
mod hardware;
mod lane;
mod lanes;
mod nics;
pub(crate) mod rdma;
mod reader;
mod search;
pub(crate) mod seeds;
mod sendfile;
mod setup;
pub(crate) mod socket;
mod stripes;
#[cfg(test)]
mod tests;
mod transport;
mod writer;

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

use connector::{Connector, Dial, DialError, Outcome};
pub(crate) use diagnosis::Diagnosis;
use driftsum_ipc::Token;
use driftsum_protocol::health::Scope;
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{AgentId, LaneId, PeerAddress, Rail, Seat, Time};
pub use frame::Format;
use handshake::{Authenticated, Failure, Purpose};
use lane::PrimaryConnection;
pub(crate) use lanes::Lanes;
pub use reader::FrameReader;
use search::{Found, Search};
pub(crate) use setup::NetworkSetup;
pub use writer::FrameWriter;

use crate::memory::Value;
use crate::poller::{Interest, Poller, Ready, Source};
use crate::status::StatusClient;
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
}

/// An agent's side of the network.
pub(crate) struct Network {
    me: PeerAddress,
    connector: Connector,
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
        setup: NetworkSetup,
        token: Token,
    ) -> io::Result<Network> {
        Ok(Network {
            me: setup.me.clone(),
            diagnosis: Diagnosis::new(&setup),
            connector: Connector::new(poller, setup.listener, token, setup.me)?,
            _port_claim: setup.port_claim,
            search: Search::new(setup.seeds, setup.lookups, setup.own_addresses, setup.detours),
            lanes: Lanes::new(poller.registry.clone(), workers.pool.clone(), setup.rdma),
            events: Vec::new(),
        })
    }

    pub fn probe_seed(&mut self, poller: &Poller, address: SocketAddr) {
        self.search.probe_seed(address);
        self.settle(poller);
    }

    pub fn dial(&mut self, poller: &Poller, peer: &PeerAddress, rail: Rail) {
        let far = self.me.pair_rails(peer).get(rail).copied().flatten();
        let Some(address) = far.map(|far| peer.rails[far]) else {
            return self.events.push(Event::DialFailed { peer: peer.id, rail, refused: false });
        };
        self.connector.start(poller, Dial { address, purpose: Purpose::Lane(peer.id, rail) });
        self.settle(poller);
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
        for dial in self.lanes.offload(now, workers) {
            self.connector.start(poller, dial);
            self.settle(poller);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.connector.deadline().into_iter().chain(self.search.deadline()).min()
    }

    pub fn expire(&mut self, poller: &Poller, now: Time) {
        self.connector.expire(poller, now);
        self.search.expire(now);
        self.lanes.expire(now);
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
                let dial = Dial { address, purpose: Purpose::ProbeSeed };
                self.connector.start_by(poller, dial, self.search.nic_for(address));
                continue;
            }
            match self.connector.outcomes.pop() {
                Some(Outcome::Connected { id, socket, agreement, dial }) => {
                    self.agreed(poller, id, socket, *agreement, dial);
                }
                Some(Outcome::Failed(dial, error)) => self.failed(poller, dial, error),
                Some(Outcome::Stalled(Dial { address, purpose: Purpose::ProbeSeed })) => {
                    self.search.stalled(address);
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
        socket: socket2::Socket,
        Authenticated { peer, purpose, keys }: Authenticated,
        dial: Option<Dial>,
    ) {
        let client = |socket: socket2::Socket| {
            poller.registry.remove(&socket).ok()?;
            Some(StatusClient { socket: socket.into(), key: keys.send })
        };
        if let Purpose::Status(scope) = purpose {
            return self.events.extend(client(socket).map(|it| Event::Asked(scope, it)));
        }
        if let Purpose::Evict(seat) = purpose {
            return self.events.extend(client(socket).map(|it| Event::Evict(seat, it)));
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
            dial.into_iter().for_each(|dial| self.probed(dial.address, found.clone()));
            return self.events.push(Event::Met(peer));
        };
        // The purpose names the dialler's rail.
        let paired = "the handshake has checked that the rail has a partner";
        let (rail, far) = match dial {
            Some(_) => (rail, self.me.pair_rails(&peer)[rail].expect(paired)),
            None => (peer.pair_rails(&self.me)[rail].expect(paired), rail),
        };
        let address = peer.rails[far];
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

    fn failed(&mut self, poller: &Poller, Dial { address, purpose }: Dial, error: DialError) {
        tracing::trace!("{purpose:?} at {address}: {error:?}");
        if let Purpose::Stripe(.., lane) = purpose {
            return self.lanes.stripe_failed(poller.now(), lane);
        }
        if let Purpose::QueuePair(.., lane) = purpose {
            return self.lanes.pair_failed(lane);
        }
        if let Purpose::Lane(peer, rail) = purpose {
            self.diagnosis.dial_failed(peer, address);
            let refused =
                matches!(error, DialError::Refused | DialError::Handshake(Failure::WrongAgent));
            return self.events.push(Event::DialFailed { peer, rail, refused });
        }
        let found = match error {
            DialError::Refused | DialError::Rejected => Found::ClosedPort,
            DialError::Unreachable => Found::Nothing,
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
        self.probed(address, found);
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
