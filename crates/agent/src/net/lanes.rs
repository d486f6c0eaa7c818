//! The open lanes, and their reads and writes in each turn of the loop.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::Shutdown;
use std::sync::Mutex;

use driftsum_protocol::wire::Packet;
use driftsum_protocol::{Card, LaneId, Rail};
use rustc_hash::FxHashMap;
use rustix::net::{self, RecvFlags, SendFlags};
use socket2::Socket;

use super::handshake::Keys;
use super::{Event, Inbox, Outbox};
use crate::crew::Crew;
use crate::memory::{Chore, Value};
use crate::poller::{Interest, Poller, Ready, Source};
use crate::{lock, unshared};

struct Lane {
    socket: Socket,
    peer: Card,
    rail: Rail,
    /// The locks are never contended. They let the crew work on different lanes at once.
    reading: Mutex<(Inbox, io::Result<usize>)>,
    writing: Mutex<(Outbox, io::Result<()>)>,
    last_read_bytes: usize,
    is_due: bool,
    is_blocked: bool,
}

/// Authenticated connections to other agents.
#[derive(Default)]
pub struct Lanes {
    open: FxHashMap<u64, Lane>,
    to_read: Vec<u64>,
    to_write: Vec<u64>,
    bytes_to_write: usize,
}

impl Lanes {
    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Takes over a socket that the poller already reports as `Source::Lane(id)`.
    pub fn open(&mut self, id: u64, socket: Socket, peer: Card, rail: Rail, keys: Keys) {
        let reading = Mutex::new((Inbox::new(keys.receive), Ok(0)));
        let writing = Mutex::new((Outbox::new(keys.send), Ok(())));
        let (last_read_bytes, is_due, is_blocked) = (0, false, false);
        let lane =
            Lane { socket, peer, rail, reading, writing, last_read_bytes, is_due, is_blocked };
        self.open.insert(id, lane);
    }

    /// Closes a lane. What was queued in this turn still goes, if it fits.
    pub fn hang_up(&mut self, LaneId(id): LaneId) {
        if let Some(mut lane) = self.open.remove(&id) {
            let _ = unshared(&mut lane.writing).0.flush(Stream(&lane.socket));
        }
    }

    pub fn note_ready(&mut self, id: u64, ready: Ready) {
        if ready.readable {
            self.to_read.push(id);
        }
        if ready.writable {
            self.bytes_to_write += self.mark_due(id).map_or(0, |lane| lane.last_read_bytes);
        }
    }

    /// Queues a frame for [`Lanes::write`]. A lane that has gone down swallows it.
    pub fn send(&mut self, LaneId(id): LaneId, packet: &Packet, payload: Option<Value>) {
        self.bytes_to_write += payload.as_ref().map_or(0, Value::size);
        if let Some(lane) = self.mark_due(id)
            && let (outbox, health @ Ok(())) = unshared(&mut lane.writing)
        {
            *health = outbox.push(packet, payload);
        }
    }

    /// Reads the lanes that are ready, and returns how many bytes came.
    pub fn read(&mut self, crew: &Crew, events: &mut Vec<Event>) -> usize {
        let lanes = self.to_read.iter().filter_map(|id| self.open.get(id));
        let likely_bytes = lanes.map(|lane| lane.last_read_bytes).sum();
        crew.share(self.to_read.len(), likely_bytes, |task| {
            if let Some(lane) = self.open.get(&self.to_read[task]) {
                let (inbox, outcome) = &mut *lock(&lane.reading);
                *outcome = inbox.fill(Stream(&lane.socket));
            }
        });
        let mut total = 0;
        while let Some(id) = self.to_read.pop() {
            let Some(lane) = self.open.get_mut(&id) else { continue };
            let (inbox, outcome) = unshared(&mut lane.reading);
            let arrived = |(packet, payload)| Event::Frame(LaneId(id), packet, payload);
            events.extend(inbox.frames.drain(..).map(arrived));
            match std::mem::replace(outcome, Ok(0)) {
                Ok(bytes) => (lane.last_read_bytes, total) = (bytes, total + bytes),
                Err(error) => self.fail(id, &error, events),
            }
        }
        total
    }

    /// Writes what is queued, and runs the memory's `chores` alongside.
    pub fn write(
        &mut self,
        poller: &Poller,
        crew: &Crew,
        chores: &[Chore],
        events: &mut Vec<Event>,
    ) {
        let chore_bytes: usize = chores.iter().map(Chore::bytes).sum();
        let bytes = std::mem::take(&mut self.bytes_to_write) + chore_bytes;
        let writes = self.to_write.len();
        crew.share(writes + chores.len(), bytes, |task| match self.to_write.get(task) {
            Some(id) => self.open.get(id).into_iter().for_each(Lane::write),
            None => chores[task - writes].run(),
        });
        while let Some(id) = self.to_write.pop() {
            let outcome = self.open.get_mut(&id).map(|lane| lane.finish_writing(poller, id));
            if let Some(Err(error)) = outcome {
                self.fail(id, &error, events);
            }
        }
    }

    /// Tells the peers of the lanes with nothing left to send that no more will come. They close in return.
    pub fn say_goodbye(&mut self) {
        for lane in self.open.values().filter(|lane| !lane.is_blocked) {
            let _ = lane.socket.shutdown(Shutdown::Write);
        }
    }

    fn mark_due(&mut self, id: u64) -> Option<&mut Lane> {
        let lane = self.open.get_mut(&id)?;
        if !std::mem::replace(&mut lane.is_due, true) {
            self.to_write.push(id);
        }
        Some(lane)
    }

    fn fail(&mut self, id: u64, error: &io::Error, events: &mut Vec<Event>) {
        let Some(mut lane) = self.open.remove(&id) else { return };
        // A write can fail while the peer's last words are still unread.
        if let (inbox, Ok(_)) = unshared(&mut lane.reading)
            && error.kind() != io::ErrorKind::InvalidData
        {
            let _ = inbox.fill(Stream(&lane.socket));
            let arrived = |(packet, payload)| Event::Frame(LaneId(id), packet, payload);
            events.extend(inbox.frames.drain(..).map(arrived));
        }
        let (rail, address) = (lane.rail, lane.peer.rails.get(lane.rail));
        let address = address.map(ToString::to_string).unwrap_or_default();
        match error.kind() {
            io::ErrorKind::InvalidData => tracing::warn!("rail {rail} from {address}: {error}"),
            _ => tracing::debug!("rail {rail} to {address} is down: {error}"),
        }
        events.push(Event::LaneDown(LaneId(id)));
    }
}

impl Lane {
    fn write(&self) {
        if let (outbox, health @ Ok(())) = &mut *lock(&self.writing) {
            *health = outbox.flush(Stream(&self.socket));
        }
    }

    fn finish_writing(&mut self, poller: &Poller, id: u64) -> io::Result<()> {
        self.is_due = false;
        let (outbox, health) = unshared(&mut self.writing);
        std::mem::replace(health, Ok(()))?;
        if self.is_blocked == outbox.is_empty() {
            self.is_blocked = !self.is_blocked;
            poller.change(&self.socket, Source::Lane(id), Interest::of(self.is_blocked))?;
        }
        Ok(())
    }
}

/// A socket used through its own system calls, which are shorter than the file ones and raise no SIGPIPE.
struct Stream<'a>(&'a Socket);

impl Read for Stream<'_> {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        Ok(net::recv(self.0, room, RecvFlags::empty())?.0)
    }

    fn read_vectored(&mut self, room: &mut [IoSliceMut]) -> io::Result<usize> {
        Ok(net::recvmsg(self.0, room, &mut Default::default(), RecvFlags::empty())?.bytes)
    }
}

impl Write for Stream<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(net::send(self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, bytes: &[IoSlice]) -> io::Result<usize> {
        Ok(net::sendmsg(self.0, bytes, &mut Default::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
