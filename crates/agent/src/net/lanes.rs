//! The open lanes, and who reads and writes them: the loop itself, or the crew when there is a lot to move.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use driftsum_protocol::LaneId;
use driftsum_protocol::wire::Packet;
use rustc_hash::FxHashMap;

use super::Event;
use super::lane::{Arrivals, Lane};
use crate::crew::{Crew, WORTH_A_THREAD_BYTES};
use crate::lock;
use crate::memory::Value;
use crate::poller::{Poller, Ready};

/// A thread of the crew reads on while bytes keep coming, but other jobs must get their turn.
const READS_PER_JOB: usize = 8;

struct Shared {
    lane: Lane,
    /// How many turns have left their writing to the crew, and not had it done. One thread does them all.
    writes: AtomicUsize,
}

impl Shared {
    fn catch_up_on_writes(&self) {
        while let asked @ 1.. = self.writes.load(SeqCst) {
            self.lane.write();
            if self.writes.fetch_sub(asked, SeqCst) == asked {
                return;
            }
        }
    }
}

struct Entry {
    shared: Arc<Shared>,
    /// The payload bytes queued in this turn, if the lane is due for a write.
    due_bytes: Option<usize>,
    /// Whether the last payload to arrive was large.
    is_heavy: bool,
}

/// Authenticated connections to other agents.
#[derive(Default)]
pub struct Lanes {
    open: FxHashMap<u64, Entry>,
    to_write: Vec<u64>,
    arrivals: Arc<Arrivals>,
    /// Swapped with the arrivals, so that readers don't wait while those are looked through.
    arrived: Vec<Event>,
}

impl Lanes {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn open(&mut self, id: u64, lane: Lane) {
        let shared = Arc::new(Shared { lane, writes: 0.into() });
        self.open.insert(id, Entry { shared, due_bytes: None, is_heavy: false });
    }

    /// Reports what the kernel has measured on each lane.
    pub fn time(&self, events: &mut Vec<Event>) {
        let timed = |(&id, entry): (_, &Entry)| {
            Some(Event::Timed(LaneId(id), entry.shared.lane.least_rtt()?))
        };
        events.extend(self.open.iter().filter_map(timed));
    }

    /// Closes a lane. What was queued still goes, if it fits.
    pub fn hang_up(&mut self, LaneId(id): LaneId) {
        self.open.remove(&id).into_iter().for_each(|entry| entry.shared.lane.write());
    }

    pub fn handle(&mut self, poller: &Poller, crew: &Crew, id: u64, ready: Ready) {
        if ready.writable {
            // The write turns this on again if it has to. Until it has run, the loop would only spin.
            let entry = self.mark_due(id, WORTH_A_THREAD_BYTES).filter(|_| crew.is_hired());
            entry.into_iter().for_each(|entry| entry.shared.lane.unwatch_writes());
        }
        let entry =
            self.open.get(&id).filter(|entry| ready.readable && entry.shared.lane.interest().read);
        let Some(entry) = entry else { return };
        if !(crew.is_hired() && entry.is_heavy) {
            entry.shared.lane.read(&self.arrivals);
            return;
        }
        entry.shared.lane.watch_reads(false);
        let (shared, arrivals) = (entry.shared.clone(), self.arrivals.clone());
        let registry = poller.registry.clone();
        crew.run(move || {
            for _ in 0..READS_PER_JOB {
                match shared.lane.read(&arrivals) {
                    Some(0) => break,
                    Some(_) => registry.wake(),
                    None => return registry.wake(),
                }
            }
            shared.lane.watch_reads(true);
        });
    }

    /// Moves what has arrived to `events`, and returns how many bytes it took.
    pub fn collect(&mut self, events: &mut Vec<Event>) -> usize {
        let mut arrivals = lock(&self.arrivals);
        std::mem::swap(&mut arrivals.0, &mut self.arrived);
        let bytes = std::mem::take(&mut arrivals.1);
        drop(arrivals);
        // The node may have hung up on a lane while the crew was reading it.
        events.extend(self.arrived.drain(..).filter(|event| match event {
            Event::Frame(LaneId(id), _, payload) => {
                let Some(entry) = self.open.get_mut(id) else { return false };
                if let Some(payload) = payload {
                    entry.is_heavy = payload.size() >= WORTH_A_THREAD_BYTES;
                }
                true
            }
            Event::LaneDown(LaneId(id)) => self.open.remove(id).is_some(),
            _ => true,
        }));
        bytes
    }

    /// Queues a frame for [`Lanes::write`]. A lane that has gone down swallows it.
    pub fn send(&mut self, LaneId(id): LaneId, packet: Packet, payload: Option<Value>) {
        if let Some(entry) = self.mark_due(id, payload.as_ref().map_or(0, Value::size)) {
            entry.shared.lane.send(packet, payload);
        }
    }

    /// Writes what has been queued in this turn, or has the crew do so.
    pub fn write(&mut self, crew: &Crew) {
        for id in self.to_write.drain(..) {
            let Some(Entry { shared, due_bytes, .. }) = self.open.get_mut(&id) else { continue };
            let is_large = due_bytes.take() >= Some(WORTH_A_THREAD_BYTES);
            if shared.writes.load(SeqCst) == 0 && !(crew.is_hired() && is_large) {
                shared.lane.write();
            } else if shared.writes.fetch_add(1, SeqCst) == 0 {
                let shared = shared.clone();
                crew.run(move || shared.catch_up_on_writes());
            }
        }
    }

    /// Waits until nothing that has been sent depends on a rank's input.
    pub fn stop_borrowing(&self) {
        let unfinished = self.open.values().filter(|entry| entry.shared.writes.load(SeqCst) > 0);
        unfinished.for_each(|entry| entry.shared.lane.write());
    }

    pub fn say_goodbye(&self) {
        self.open.values().for_each(|entry| entry.shared.lane.say_goodbye());
    }

    fn mark_due(&mut self, id: u64, bytes: usize) -> Option<&Entry> {
        let entry = self.open.get_mut(&id)?;
        if entry.due_bytes.is_none() {
            self.to_write.push(id);
        }
        *entry.due_bytes.get_or_insert(0) += bytes;
        Some(entry)
    }
}
