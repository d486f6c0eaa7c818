//! Trials of one rail to one host, for `driftsum check`.
//!
//! A trial is dialled as a lane is, to the agent's own port, so it meets whatever a job would. But no other rail stands in for
//! it, and it is dialled from this side even if the peer has opened the lane. It then sends zeros as fast as TCP takes them.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::thread;
use std::time::{Duration, Instant};

use driftsum_protocol::{AgentId, Rail};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use socket2::Socket;

use super::connector::Obstacle;
use super::socket::{self, Stream};
use super::ways::Way;
use crate::status::{StatusClient, reply};

/// One connection keeps a processor busy at 20 to 30 Gbit/s.
const STREAMS: usize = 4;
const CHUNK_BYTES: usize = 256 << 10;

/// The time that is not counted, while windows grow and shapers use up their bursts.
const WARM_UP: Duration = Duration::from_millis(100);
const WARM_UP_ROUND_TRIPS: u32 = 16;
const LONGEST: Duration = Duration::from_secs(10);

/// How often the receiver says how busy it is.
const REPORT_EVERY: Duration = Duration::from_millis(50);

/// If a stream's two threads together want a processor for this share of the time, the network may never have held them up.
const BUSY: f64 = 0.85;

/// How a trial has gone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trial {
    /// The other host's rail.
    pub far_rail: Rail,
    /// The last address that was dialled.
    pub address: SocketAddr,
    /// Why it could not connect, or only with small packets.
    pub obstacle: Option<Obstacle>,
    /// Nothing if it was not timed.
    pub timing: Option<Timing>,
}

/// The rates of a trial, in Mbit/s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// What arrived.
    pub rate: f64,
    /// The most that might have, if neither host had been short of processors. It may be infinite.
    pub at_most: f64,
}

struct Pending {
    client: StatusClient,
    far_rail: Rail,
    time: Duration,
    sockets: Vec<Socket>,
}

/// The trials that are being dialled.
#[derive(Default)]
pub(super) struct Trials(BTreeMap<(AgentId, Rail), Pending>);

impl Trials {
    /// Says whether to dial. If the same trial is being dialled already, the client is hung up on.
    pub fn begin(
        &mut self,
        target: (AgentId, Rail),
        far_rail: Rail,
        time: Duration,
        client: StatusClient,
    ) -> bool {
        let is_new = !self.0.contains_key(&target);
        let (time, sockets) = (time.min(LONGEST), Vec::new());
        self.0.entry(target).or_insert(Pending { client, far_rail, time, sockets });
        is_new
    }

    /// Says whether the trial needs another connection. None sends until all are open.
    pub fn connected(&mut self, target: (AgentId, Rail), way: Way, socket: Socket) -> bool {
        let Some(mut pending) = self.0.remove(&target) else { return false };
        pending.sockets.push(socket);
        if !pending.time.is_zero() && pending.sockets.len() < STREAMS {
            return self.0.insert(target, pending).is_none();
        }
        let Pending { client, far_rail, time, sockets } = pending;
        let (address, obstacle) = (way.address, way.is_narrow.then_some(Obstacle::Swallowed));
        let _ = thread::Builder::new().spawn(move || {
            let timing = (!time.is_zero()).then(|| send(sockets, time).ok()).flatten();
            reply(vec![client], Some(Trial { far_rail, address, obstacle, timing }));
        });
        false
    }

    pub fn failed(&mut self, target: (AgentId, Rail), address: SocketAddr, obstacle: Obstacle) {
        if let Some(Pending { client, far_rail, .. }) = self.0.remove(&target) {
            let trial = Trial { far_rail, address, obstacle: Some(obstacle), timing: None };
            reply(vec![client], Some(trial));
        }
    }
}

/// Reads a peer's trial to its end, on a thread of its own.
pub(super) fn receive(socket: Socket) {
    let _ = thread::Builder::new().spawn(move || -> io::Result<()> {
        make_patient(&socket)?;
        socket::set_low_water(&socket, CHUNK_BYTES / 2)?;
        let (mut room, demand, mut reported) =
            (vec![0; CHUNK_BYTES], Demand::start(), Instant::now());
        while Stream(&socket).read(&mut room)? > 0 {
            if reported.elapsed() >= REPORT_EVERY {
                reported = Instant::now();
                Stream(&socket).write_all(&demand.shares().map(|it| (100.0 * it) as u8))?;
            }
        }
        Ok(())
    });
}

fn send(sockets: Vec<Socket>, time: Duration) -> io::Result<Timing> {
    sockets.iter().try_for_each(make_patient)?;
    let zeros = &vec![0; CHUNK_BYTES];
    let delivered = || (sockets.iter().map(socket::delivered_bytes).sum::<u64>(), Instant::now());
    thread::scope(|scope| {
        let senders = Vec::from_iter(sockets.iter().map(|socket| {
            thread::Builder::new().spawn_scoped(scope, move || {
                let demand = Demand::start();
                while Stream(socket).write_all(zeros).is_ok() {}
                demand.shares()
            })
        }));
        let round_trip = socket::least_rtt(&sockets[0]).unwrap_or_default();
        thread::sleep((WARM_UP + WARM_UP_ROUND_TRIPS * round_trip).min(LONGEST / 4));
        let (before, began) = delivered();
        thread::sleep(time);
        let (after, ended) = delivered();
        let theirs = Vec::from_iter(sockets.iter().map(last_report));
        sockets.iter().for_each(|socket| _ = socket.shutdown(Shutdown::Write));

        let [mut running, mut waiting] = [0.0; 2];
        for (sender, theirs) in senders.into_iter().zip(theirs) {
            let ours = sender?.join().expect("a panic ends the agent");
            running += (ours[0] + theirs[0]) / sockets.len() as f64;
            waiting += (ours[1] + theirs[1]) / sockets.len() as f64;
        }
        let rate = 8e-6 * after.saturating_sub(before) as f64 / (ended - began).as_secs_f64();
        let at_most = if running + waiting < BUSY { rate / (1.0 - waiting) } else { f64::INFINITY };
        Ok(Timing { rate, at_most })
    })
}

/// A slow NIC's queue may hold seconds. What is unsent at the end is dropped, so that it doesn't slow the next trial.
fn make_patient(socket: &Socket) -> io::Result<()> {
    socket.set_nonblocking(false)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_user_timeout(Some(LONGEST))?;
    socket.set_read_timeout(Some(LONGEST))
}

/// The receiver's latest [`Demand::shares`].
fn last_report(socket: &Socket) -> [f64; 2] {
    let mut reports = [0; 1024];
    let flags = rustix::net::RecvFlags::DONTWAIT;
    let len = rustix::net::recv(socket, &mut reports[..], flags).map_or(0, |(len, _)| len);
    let last = reports[..len].as_chunks().0.last().copied().unwrap_or([0u8; 2]);
    last.map(|percent| f64::from(percent) / 100.0)
}

/// How much the calling thread has wanted a processor.
struct Demand {
    began: Instant,
    before: [Duration; 2],
}

impl Demand {
    fn start() -> Demand {
        Demand { began: Instant::now(), before: Demand::totals() }
    }

    /// The shares of the time since the start for which it has run, and has waited to.
    fn shares(&self) -> [f64; 2] {
        let (totals, elapsed) = (Demand::totals(), self.began.elapsed());
        [0, 1].map(|it| totals[it].saturating_sub(self.before[it]).div_duration_f64(elapsed))
    }

    fn totals() -> [Duration; 2] {
        let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let waited = figures.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
        let ran = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        [ran, Duration::from_nanos(waited)]
    }
}
