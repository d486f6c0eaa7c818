//! What all lanes on one port share: its completions, and one bounded set of receive buffers.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use driftsum_ipc::random;
use driftsum_protocol::wire::MAX_PAYLOAD_BYTES;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::abi::{self, AhAttr, GlobalRoute, QpAttr};
use super::pairs::Pairs;
use super::ports::Port;
use super::verbs::{COMPLETION_QUEUE_DEPTH, Device, Pair, QUEUE_DEPTH, Receives};
use super::{Fallback, fall_back};
use crate::lock;
use crate::memory::{Block, Value};
use crate::net::Event;
use crate::net::transport::Arrivals;
use crate::poller::Interest;
use crate::workers::{Key, Pool, Watched};

/// A large payload is used in its receive buffer, and so holds that whole buffer. Once this many are held, further
/// payloads are copied to blocks of their own size.
pub const MOST_HELD: usize = 192;

/// Smaller payloads are always copied. A slow link has small frames, which wait longest for the rest of their sums, so
/// they would hold all [`MOST_HELD`] buffers of every port, nearly empty.
pub const LEAST_HELD_BYTES: usize = MAX_PAYLOAD_BYTES / 4;

/// Chosen so that the completion queue cannot overflow, even if all pairs fail at once.
const MOST_PAIRS: usize = COMPLETION_QUEUE_DEPTH / QUEUE_DEPTH - 8;

/// A pair that is destroyed in mid-message may consume a receive buffer without a completion. We can't tell which, so the
/// memory is recovered only by replacing the shared receive queue. That is done after this many pairs have ended.
pub const MOST_LOST: usize = QUEUE_DEPTH / 2;

/// The retransmission timeout: 4.096 µs × 2^18 = 1.07 s. A device does not adapt it to the path, and resends everything
/// unacknowledged, so it must exceed a slow rail's queueing delay. Hedging, not this timer, recovers quickly from loss.
const ACK_TIMEOUT: u8 = 18;

/// Not 7, which Soft-RoCE treats as unlimited.
const RETRIES: u8 = 6;

/// The receiver-not-ready delay: a message that finds no receive buffer is resent after 0.64 ms, without limit.
const RNR_TIMER: u8 = 12;
const RNR_RETRIES: u8 = 7;

/// What the far end needs to know about a queue pair.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    gid: [u8; 16],
    lid: u16,
    mtu: u32,
    pair: u32,
    /// The initial sequence number. It is random, so that a late packet for an earlier pair with this number is rejected.
    first_packet: u32,
}

/// A pair that has yet to be connected.
pub struct Unconnected {
    pair: Pair,
    pub endpoint: Endpoint,
    gid_index: u8,
    needs_grh: bool,
}

pub struct Nic {
    pub port: Port,
    pub device: &'static Device,
    ip: IpAddr,
    /// The device has run out of some resource, so lanes use TCP for the rest of the job.
    is_given_up: AtomicBool,
    /// Its reference count is the number of payloads that hold a receive buffer, plus one.
    pub held: Arc<()>,
    /// Locked while completions are dispatched, which keeps each pair's in order.
    state: Mutex<State>,
    /// Pairs that have stopped receiving, and whose last completions may still come; and whether each ever received.
    stopped: Mutex<Vec<(Pair, bool)>>,
}

#[derive(Default)]
struct State {
    /// The lane of each queue pair number.
    lanes: FxHashMap<u32, Weak<Pairs>>,
    receives: Option<Arc<Receives>>,
    lost: usize,
}

/// A NIC, as the workers see it.
pub struct Served {
    pub nic: Arc<Nic>,
    pub key: Key,
    pub arrivals: Arc<Arrivals>,
}

impl Nic {
    pub fn open(port: &Port, ip: IpAddr) -> io::Result<Nic> {
        let (port, device) = (port.clone(), Device::open(&port.device)?);
        let (is_given_up, held, state, stopped) = Default::default();
        Ok(Nic { port, device, ip, is_given_up, held, state, stopped })
    }

    pub fn is_usable(&self) -> bool {
        !self.is_given_up.load(Ordering::Relaxed)
    }

    /// Takes the outcome of a call that can fail only for lack of resources. On failure, the NIC is disabled.
    pub fn needs<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            self.is_given_up.store(true, Ordering::Relaxed);
            fall_back(Fallback::Device(self.port.name(), error));
        })
    }

    /// The queue for a new pair to receive from. The first call takes some milliseconds.
    pub fn receives(&self) -> io::Result<Arc<Receives>> {
        let mut state = lock(&self.state);
        let new = || self.needs(Receives::new(self.device)).map(Arc::new);
        let receives = state.receives.clone().map_or_else(new, Ok)?;
        state.receives = Some(receives.clone());
        drop(state);
        self.needs(receives.fill()).map(|()| receives)
    }

    pub fn new_pair(&self, receives: Option<Arc<Receives>>) -> io::Result<Unconnected> {
        let port = self.device.port(self.port.number)?;
        let gid = self.port.gid(self.ip).filter(|_| port.state == abi::PORT_ACTIVE);
        let (gid_index, gid) = gid.ok_or_else(|| io::Error::other("the port is down"))?;
        let mut pair = self.needs(Pair::new(self.device, receives))?;
        let port_num = self.port.number;
        let init = QpAttr { qp_state: abi::QPS_INIT, port_num, ..Default::default() };
        pair.modify(abi::TO_INIT, init)?;
        let endpoint = Endpoint {
            gid: gid.octets(),
            lid: port.lid,
            mtu: port.active_mtu,
            pair: pair.number(),
            first_packet: u32::from_le_bytes(random()) >> 8,
        };
        let needs_grh =
            port.link_layer == abi::LINK_LAYER_ETHERNET || port.flags & abi::QPF_GRH_REQUIRED != 0;
        Ok(Unconnected { pair, endpoint, gid_index, needs_grh })
    }

    /// On RoCE this waits for the peer's hardware address, for up to a second.
    pub fn connect(&self, ours: Unconnected, theirs: Endpoint) -> io::Result<Pair> {
        let Unconnected { mut pair, endpoint, gid_index: sgid_index, needs_grh } = ours;
        let grh = GlobalRoute { dgid: theirs.gid, sgid_index, hop_limit: 64, ..Default::default() };
        let (dlid, is_global, port_num) = (theirs.lid, needs_grh.into(), self.port.number);
        let ready_to_receive = QpAttr {
            qp_state: abi::QPS_RTR,
            ah_attr: AhAttr { grh, dlid, is_global, port_num, ..Default::default() },
            path_mtu: endpoint.mtu.min(theirs.mtu),
            dest_qp_num: theirs.pair,
            rq_psn: theirs.first_packet,
            min_rnr_timer: RNR_TIMER,
            ..Default::default()
        };
        let ready_to_send = QpAttr {
            qp_state: abi::QPS_RTS,
            sq_psn: endpoint.first_packet,
            timeout: ACK_TIMEOUT,
            retry_cnt: RETRIES,
            rnr_retry: RNR_RETRIES,
            ..Default::default()
        };
        pair.modify(abi::TO_RTR, ready_to_receive)?;
        pair.modify(abi::TO_RTS, ready_to_send).map(|()| pair)
    }

    /// Routes a pair's completions to a lane. None is dispatched until the lane has installed the pair.
    pub fn route(
        &self,
        pair: Pair,
        lane: &Arc<Pairs>,
        install: impl FnOnce(Pair),
    ) -> io::Result<()> {
        let lanes = &mut lock(&self.state).lanes;
        if lanes.len() >= MOST_PAIRS {
            return Err(io::Error::other("the device has too many lanes"));
        }
        lanes.insert(pair.number(), Arc::downgrade(lane));
        install(pair);
        Ok(())
    }

    /// Stops a receiving pair, to be destroyed later. Destroying it now would discard completions and leak their buffers.
    pub fn retire(&self, mut pair: Pair, was_used: bool) {
        let _ = pair.modify(abi::STATE, QpAttr { qp_state: abi::QPS_ERR, ..Default::default() });
        lock(&self.stopped).push((pair, was_used));
    }

    /// The first `len` bytes of a receive buffer, if they have this checksum.
    fn payload(&self, buffer: Block, len: usize, checksum: u32) -> Option<Value> {
        let block = match len >= LEAST_HELD_BYTES && Arc::strong_count(&self.held) <= MOST_HELD {
            true => buffer.shorten(len, self.held.clone()),
            false => Block::copy_of(&buffer[..len]),
        };
        Value::checked(block, checksum)
    }
}

impl Served {
    /// Destroys the pairs that have stopped, and breaks the lanes that can't go on.
    pub fn tend(&self, pool: &Pool) {
        let stopped = std::mem::take(&mut *lock(&self.nic.stopped));
        self.serve(pool, || ());
        let state = &mut *lock(&self.nic.state);
        // Replacing a receive queue ends all its pairs. Those must not count towards replacing the new queue.
        let present = state.receives.as_ref();
        state.lost += stopped.iter().filter(|(it, used)| *used && it.takes_from(present)).count();
        if state.lost >= MOST_LOST || !self.nic.is_usable() {
            (state.receives, state.lost) = (None, 0);
        }
        let State { lanes, receives, .. } = state;
        lanes.retain(|&pair, lane| {
            lane.upgrade().is_some_and(|it| it.tend(pair, receives.as_ref()))
        });
    }

    /// Dispatches completions and posts new receives. Then it verifies the payloads, while another worker may already
    /// poll again.
    fn serve(&self, pool: &Pool, before_payloads: impl FnOnce()) {
        let (nic, mut arrived) = (&self.nic, Vec::new());
        let state = lock(&nic.state);
        for completion in nic.needs(nic.device.poll()).unwrap_or_default() {
            let lane = state.lanes.get(&completion.pair()).and_then(Weak::upgrade);
            match (lane, state.receives.as_ref().and_then(|it| it.take(&completion))) {
                (Some(lane), Some([head, buffer])) => {
                    let head = lane.received(&completion, head);
                    arrived.extend(head.map(|head| (lane.primary.id, head, buffer)));
                }
                (Some(lane), None) => lane.sent(&completion),
                (None, _) => {}
            }
        }
        if let Some(receives) = state.receives.as_ref().filter(|_| nic.is_usable()) {
            let _ = nic.needs(receives.fill());
        }
        drop(state);
        before_payloads();
        for (lane, (packet, len, checksum), buffer) in arrived {
            let event = match nic.payload(buffer, len, checksum) {
                Some(payload) => Event::Frame(lane, packet, Some(payload)),
                None => Event::Garbled(lane, packet),
            };
            self.arrivals.deliver(pool, [event]);
        }
    }
}

impl Watched for Served {
    fn ready(&self, pool: &Pool, hung_up: bool) {
        // A device that has been removed would poll as ready for ever.
        let is_there = if hung_up { Err(io::ErrorKind::NotConnected.into()) } else { Ok(()) };
        let again = || is_there.and_then(|()| pool.watch_again(self.key, self, Interest::READ));
        self.serve(pool, || drop(self.nic.needs(again())));
    }
}

impl AsFd for Served {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.nic.device.as_fd()
    }
}
