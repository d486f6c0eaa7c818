//! One open lane. Whichever thread is free may read it, while another writes it.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftsum_protocol::LaneId;
use driftsum_protocol::wire::Packet;
use rustix::net::{self, RecvFlags, SendFlags};
use socket2::Socket;

use super::handshake::Keys;
use super::{Event, Inbox, Outbox};
use crate::lock;
use crate::memory::Value;
use crate::poller::{Interest, Registry, Source};

/// What readers have found, in order, and how many bytes they read.
pub type Arrivals = Mutex<(Vec<Event>, usize)>;

type Frames = Vec<(Packet, Option<Value>)>;

pub struct Lane {
    id: u64,
    socket: Socket,
    peer: SocketAddr,
    registry: Arc<Registry>,
    inbox: Mutex<Inbox>,
    /// Frames wait here, so that the loop never waits for a write that is under way.
    queued: Mutex<Frames>,
    /// With an empty list to swap for `queued`.
    outbox: Mutex<(Outbox, Frames)>,
    /// Reading is off while another thread has been asked to do it, and for good once it has failed.
    interest: Mutex<Interest>,
}

impl Lane {
    /// Takes over a socket that the poller already watches for reading, as `Source::Lane(id)`.
    pub fn new(
        id: u64,
        socket: Socket,
        peer: SocketAddr,
        keys: Keys,
        registry: Arc<Registry>,
    ) -> Lane {
        Lane {
            id,
            socket,
            peer,
            registry,
            inbox: Mutex::new(Inbox::new(keys.receive)),
            queued: Mutex::default(),
            outbox: Mutex::new((Outbox::new(keys.send), Vec::new())),
            interest: Mutex::new(Interest::READ),
        }
    }

    pub fn interest(&self) -> Interest {
        *lock(&self.interest)
    }

    pub fn least_rtt(&self) -> Option<Duration> {
        super::socket::least_rtt(&self.socket)
    }

    /// Turns the poller's reports of readiness to read off, or on again.
    pub fn watch_reads(&self, read: bool) {
        self.change_interest(|interest| interest.read = read);
    }

    /// Turns its reports of room to write off, until the next write finds none.
    pub fn unwatch_writes(&self) {
        self.change_interest(|interest| interest.write = false);
    }

    /// Reads what is there, and returns how many bytes that was. Nothing once the lane is down.
    pub fn read(&self, arrivals: &Arrivals) -> Option<usize> {
        let (lane, mut inbox) = (LaneId(self.id), lock(&self.inbox));
        let outcome = inbox.fill(Stream(&self.socket)).inspect_err(|error| self.fail(error)).ok();
        let (events, bytes) = &mut *lock(arrivals);
        let frames = inbox.frames.drain(..);
        events.extend(frames.map(|(packet, payload)| Event::Frame(lane, packet, payload)));
        match outcome {
            Some(read) => *bytes += read,
            None => events.push(Event::LaneDown(lane)),
        }
        outcome
    }

    /// Queues a frame for [`Lane::write`].
    pub fn send(&self, packet: Packet, payload: Option<Value>) {
        lock(&self.queued).push((packet, payload));
    }

    /// Writes as much as the socket takes. Afterwards no frame that was queued before depends on a rank's input.
    pub fn write(&self) {
        let (outbox, frames) = &mut *lock(&self.outbox);
        std::mem::swap(frames, &mut lock(&self.queued));
        let pushed =
            frames.drain(..).try_for_each(|(packet, payload)| outbox.push(&packet, payload));
        match pushed.and_then(|()| outbox.flush(Stream(&self.socket))) {
            Ok(()) => self.change_interest(|interest| interest.write = !outbox.is_empty()),
            Err(error) => self.fail(&error),
        }
    }

    /// Tells the peer that no more will come, once everything has gone. It closes in return.
    pub fn say_goodbye(&self) {
        self.write();
        if !self.interest().write {
            let _ = self.socket.shutdown(Shutdown::Write);
        }
    }

    fn change_interest(&self, change: impl FnOnce(&mut Interest)) {
        let mut interest = lock(&self.interest);
        let before = *interest;
        change(&mut interest);
        if *interest != before
            && let Err(error) = self.registry.change(&self.socket, Source::Lane(self.id), *interest)
        {
            self.fail(&error);
        }
    }

    /// Stops both directions. It is the reader that reports the end, after the peer's last words.
    fn fail(&self, error: &io::Error) {
        let _ = self.socket.shutdown(Shutdown::Both);
        match error.kind() {
            io::ErrorKind::InvalidData => tracing::warn!("from {}: {error}", self.peer),
            _ => tracing::debug!("the lane to {} is down: {error}", self.peer),
        }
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
