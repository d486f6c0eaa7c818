//! All open lanes.

use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::wire::Packet;
use driftsum_protocol::{LaneId, Time};
use rustc_hash::FxHashMap;
use socket2::Socket;

use super::Event;
use super::handshake::{Keys, LaneName, Purpose};
use super::lane::{Lane, PrimaryConnection};
use super::rdma::{Rdma, setup};
use super::transport::Arrivals;
use crate::memory::{Landings, Value};
use crate::poller::{Ready, Registry};
use crate::workers::{Pool, Workers};

/// Authenticated connections to other agents.
pub struct Lanes {
    registry: Arc<Registry>,
    pool: Arc<Pool>,
    landings: Arc<Landings>,
    rdma: Rdma,
    open: FxHashMap<LaneId, Lane>,
    by_name: FxHashMap<LaneName, LaneId>,
    /// The lanes that have something to write in this turn.
    due: Vec<LaneId>,
    arrivals: Arc<Arrivals>,
    /// How many of the open lanes send on stripes.
    striped: usize,
    /// A lane has been distant. Such a one uses stripes even without workers.
    has_distant: bool,
}

impl Lanes {
    pub fn new(
        registry: Arc<Registry>,
        pool: Arc<Pool>,
        landings: Arc<Landings>,
        mut rdma: Rdma,
    ) -> Lanes {
        let (open, by_name, due, arrivals) = Default::default();
        rdma.start(&pool, &arrivals);
        Lanes {
            registry,
            pool,
            landings,
            rdma,
            open,
            by_name,
            due,
            arrivals,
            striped: 0,
            has_distant: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_open(&self, id: LaneId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn open(&mut self, primary: PrimaryConnection, keys: Keys) {
        self.by_name.insert(keys.lane_name, primary.id);
        let (id, pool, landings) = (primary.id, self.pool.clone(), self.landings.clone());
        let lane = Lane::new(primary, keys, pool, landings, &self.rdma);
        self.has_distant |= lane.is_distant;
        self.open.insert(id, lane);
    }

    /// Adds a stripe to its lane. If that has gone, the stripe is closed.
    pub fn add_stripe(&mut self, name: LaneName, socket: Socket, keys: Keys, is_outgoing: bool) {
        let arrivals = self.arrivals.clone();
        match self.named(name) {
            Some(lane) if is_outgoing => {
                let had_none = !lane.has_stripes();
                lane.add_outgoing(socket, keys);
                self.striped += usize::from(had_none && lane.has_stripes());
            }
            Some(lane) => lane.add_incoming(socket, keys, arrivals),
            None => {}
        }
    }

    pub fn stripe_failed(&mut self, now: Time, name: LaneName) {
        self.named(name).into_iter().for_each(|lane| lane.dial_failed(now));
    }

    /// Sets up one of a lane's queue pairs, over this connection.
    pub fn add_pair(&mut self, name: LaneName, socket: Socket, keys: Keys, is_outgoing: bool) {
        match self.named(name).map(|lane| lane.pairs.as_ref()) {
            Some(Some(pairs)) if is_outgoing => setup::dialled(pairs, socket, keys),
            Some(pairs) => setup::accepted(pairs, socket, keys),
            None => {}
        }
    }

    pub fn pair_failed(&mut self, name: LaneName) {
        self.named(name).and_then(|lane| lane.pairs.as_ref()).inspect(|pairs| pairs.dial_failed());
    }

    pub fn expire(&mut self, now: Time) {
        self.rdma.tend(now, &self.pool);
    }

    /// Reports the kernel's minimum RTT for each lane.
    pub fn time(&self, events: &mut Vec<Event>) {
        let timed = |(&id, lane): (_, &Lane)| Some(Event::Timed(id, lane.least_rtt()?));
        events.extend(self.open.iter().filter_map(timed));
    }

    /// See [`Lane::resent_bytes`].
    pub fn resent_bytes(&self, id: LaneId) -> u64 {
        self.open.get(&id).map_or(0, Lane::resent_bytes)
    }

    /// See [`Lane::busy_time`].
    pub fn busy_time(&self, id: LaneId) -> Option<Duration> {
        self.open.get(&id)?.busy_time()
    }

    /// See [`Lane::received_bytes`].
    pub fn received_bytes(&self, id: LaneId) -> u64 {
        self.open.get(&id).map_or(0, Lane::received_bytes)
    }

    /// See [`Lane::backlog`].
    pub fn backlog(&self, id: LaneId) -> Option<u64> {
        self.open.get(&id)?.backlog()
    }

    /// See [`Lane::hang_up`].
    pub fn hang_up(&mut self, id: LaneId) {
        self.remove(id).into_iter().for_each(|lane| lane.hang_up(&self.registry));
    }

    /// Handles readiness of a lane's primary connection.
    pub fn handle(&mut self, id: LaneId, ready: Ready, events: &mut Vec<Event>) {
        let Some(lane) = self.open.get_mut(&id) else { return };
        if ready.writable {
            self.due.push(id);
        }
        if ready.readable && !lane.read(events) {
            self.collect(events);
            self.remove(id);
            events.push(Event::LaneDown(id));
        }
    }

    /// Takes in what the workers have read.
    pub fn collect(&mut self, events: &mut Vec<Event>) {
        self.arrivals.collect(events);
    }

    /// Queues a frame, to be written at the end of the turn. It is dropped if the lane is down.
    pub fn send(&mut self, id: LaneId, packet: Packet, payload: Option<Value>) {
        if self.open.get_mut(&id).is_some_and(|lane| lane.send(packet, payload)) {
            self.due.push(id);
        }
    }

    /// Gives the transports their share of this turn's frames, and returns the connections that should be dialled.
    pub fn offload(&mut self, now: Time, workers: &mut Workers) -> Vec<Purpose> {
        if workers.count() == 0 && self.rdma.is_off() && !self.has_distant {
            return Vec::new();
        }
        self.due
            .iter()
            .filter_map(|id| self.open.get_mut(id)?.offload(now, workers, self.striped))
            .collect()
    }

    /// Writes the rest of this turn's frames.
    pub fn flush(&mut self) {
        for id in self.due.drain(..) {
            self.open.get_mut(&id).into_iter().for_each(|lane| lane.flush(&self.registry));
        }
    }

    pub fn half_close(&mut self) {
        self.due.clear();
        self.open.values_mut().for_each(|lane| lane.half_close(&self.registry));
    }

    fn named(&mut self, name: LaneName) -> Option<&mut Lane> {
        self.open.get_mut(self.by_name.get(&name)?)
    }

    fn remove(&mut self, id: LaneId) -> Option<Lane> {
        let lane = self.open.remove(&id)?;
        self.by_name.remove(&lane.name);
        self.striped -= usize::from(lane.has_stripes());
        Some(lane)
    }
}
