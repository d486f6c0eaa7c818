//! `--library tcp`: the bytes of an ideal all-reduce over plain sockets, with no sums, checksums or
//! acks. It shows what this machine's kernel and the scenario's links can carry.
//!
//! Each thread of a host has one connection for each peer and rail, and the next chunk for a peer
//! goes to whichever connection has room. Bytes go from one large buffer to another, by the
//! quicker of `send` and `sendfile`.

mod input;
mod multi_machine;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::sync::{Barrier, OnceLock};
use std::thread;
use std::time::Duration;

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::time::{ClockId, clock_gettime};

use crate::error::{Context, Error, Result};
use crate::fabric::tcp::{dial, listen};
use crate::fabric::{Fabric, address};
use crate::record::{Agents, Record, now};
use crate::scenario::{Fault, Scenario};

use input::{Input, Sending};
pub use multi_machine::BareHost;

const CHUNK_BYTES: usize = 256 << 10;
/// A host's buffers are reused beyond this size, which no processor's cache holds.
const LARGEST_BUFFER_BYTES: usize = 512 << 20;
const CACHE_LINE_BYTES: usize = 64;
const BOTH_WAYS: EpollFlags = EpollFlags::EPOLLIN.union(EpollFlags::EPOLLOUT);
const MAX_THREADS: usize = 16;
/// Steps with each [`Method`], of which the quickest counts.
const TRIALS: usize = 3;

/// For each host, the bytes that it sends to each peer. It receives as many from each.
type Demand = Vec<BTreeMap<usize, usize>>;

/// How a host moves its bytes.
#[derive(Clone, Copy)]
struct Method {
    threads: usize,
    sending: Sending,
}

impl Method {
    /// The quickest with one of these thread counts, given the seconds that a step takes with each.
    fn quickest(
        counts: impl IntoIterator<Item = usize>,
        mut time: impl FnMut(Method) -> Result<f64>,
    ) -> Result<Method> {
        let mut trials = Vec::new();
        for threads in counts {
            for sending in Sending::ALL.repeat(TRIALS) {
                let method = Method { threads, sending };
                trials.push((time(method)?, method));
            }
        }
        Ok(trials.iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a thread count").1)
    }
}

pub struct Bare<'a> {
    scenario: &'a Scenario,
    hosts: Vec<Host>,
    method: Method,
}

struct Host {
    input: Input,
    output: Vec<u8>,
    /// For each thread.
    connections: Vec<Vec<Connection>>,
}

struct Connection {
    peer: usize,
    stream: TcpStream,
    /// The part of the input that it has claimed, and has yet to write.
    chunk: Range<usize>,
}

impl<'a> Bare<'a> {
    /// Connects the hosts, and finds the quickest method on the healthy network.
    pub fn new(scenario: &'a Scenario, fabric: &Fabric) -> Result<Self> {
        let stops_bytes = |fault: &Fault| {
            let cuts = fault.drops_packets() && !fault.loses_by_chance();
            cuts || fault.kills() || fault.pauses() || matches!(fault, Fault::ResetTcp { .. })
        };
        if scenario.hosts < 2 || scenario.events.iter().any(|event| stops_bytes(&event.fault)) {
            return Err(Error::Scenario(
                "bare TCP needs two hosts, and survives no failure".into(),
            ));
        }
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let most = (2 * cores / scenario.hosts).clamp(1, MAX_THREADS);
        let largest =
            (0..scenario.bytes.values().len() as u64).max_by_key(|&s| scenario.step_bytes(s));
        let demand = demand(scenario, largest.unwrap_or(0));
        let hosts = demand.iter().map(|peers| Host::new(peers, most)).collect::<Result<_>>()?;
        let mut bare =
            Self { scenario, hosts, method: Method { threads: 1, sending: Sending::Send } };
        bare.connect(fabric, &demand)?;

        let counts = (0..=most.ilog2()).map(|halvings| most >> halvings);
        bare.method = Method::quickest(counts, |method| {
            exchange(&mut bare.hosts, method, &demand, |_| {}).map(|(began, ended)| ended - began)
        })?;
        Ok(bare)
    }

    fn connect(&mut self, fabric: &Fabric, demand: &Demand) -> Result<()> {
        let threads = self.hosts[0].connections.len();
        for (host, peers) in demand.iter().enumerate() {
            let listener = fabric.namespace(host).inside(|| listen().context("listening"))?;
            let port = listener.local_addr().context("listening")?.port();
            for &peer in peers.keys().filter(|&&peer| peer < host) {
                let pair = |index: usize| -> io::Result<_> {
                    let dialled = dial((address(host, index / threads), port).into())?;
                    let accepted = listener.accept()?.0;
                    Ok([Connection::new(host, dialled)?, Connection::new(peer, accepted)?])
                };
                let pairs =
                    || (0..threads * self.scenario.rails).map(pair).collect::<io::Result<Vec<_>>>();
                let pairs = fabric.namespace(peer).inside(|| pairs().context("connecting"))?;
                for (index, [theirs, ours]) in pairs.into_iter().enumerate() {
                    self.hosts[peer].connections[index % threads].push(theirs);
                    self.hosts[host].connections[index % threads].push(ours);
                }
            }
        }
        Ok(())
    }

    /// Runs the scenario's steps, and tells `injector` when each begins. No rank is late.
    pub fn run(mut self, injector: Sender<(u64, f64)>) -> Result<Record> {
        let mut record =
            Record { steps: self.scenario.steps, launched: now(), ..Record::default() };
        for step in 0..self.scenario.steps {
            thread::sleep(Duration::from_secs_f64(self.scenario.compute_ms / 1e3));
            let demand = demand(self.scenario, step);
            let on_start = |at| _ = injector.send((step, at));
            record.exchanges.push(exchange(&mut self.hosts, self.method, &demand, on_start)?);
            let cpu =
                clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).context("reading a clock")?;
            record.agents.push(Agents {
                at: now(),
                cpu_s: Duration::from(cpu).as_secs_f64(),
                rss_bytes: 2 * self.hosts[0].output.len() as u64,
                descriptors: self.method.threads * self.hosts[0].connections[0].len(),
                threads: self.method.threads,
            });
        }
        Ok(record)
    }
}

/// Moves one step's bytes for these hosts. Returns when that began, and when the last byte arrived.
fn exchange(
    hosts: &mut [Host],
    Method { threads, sending }: Method,
    demand: &[BTreeMap<usize, usize>],
    on_start: impl FnOnce(f64),
) -> Result<(f64, f64)> {
    let total: usize = demand.iter().flat_map(BTreeMap::values).sum();
    if total == 0 {
        return Ok((now(), now()));
    }
    let progress = Progress::new(2 * total).context("making a pipe")?;
    let counters =
        |peers: &BTreeMap<usize, _>| peers.keys().map(|&peer| (peer, 0.into())).collect();
    let claimed: Vec<BTreeMap<_, _>> = demand.iter().map(counters).collect();
    let start = Barrier::new(hosts.len() * threads + 1);
    let began = thread::scope(|scope| {
        for ((host, demand), claimed) in hosts.iter_mut().zip(demand).zip(&claimed) {
            let share = host.output.len() / threads;
            let outputs = host.output.chunks_exact_mut(share).take(threads);
            for (connections, output) in host.connections.iter_mut().zip(outputs) {
                let (input, progress, start) = (&host.input, &progress, &start);
                let mut worker =
                    Worker { input, sending, output, landed: 0, demand, claimed, progress };
                scope.spawn(move || {
                    worker.run(connections, start).unwrap_or_else(|error| progress.end(Err(error)));
                });
            }
        }
        let began = start_together(&start);
        on_start(began);
        began
    });
    let ended = progress.outcome.into_inner().expect("the workers stop only at the end");
    Ok((began, ended.explain(Error::Network, "bare TCP")?))
}

/// Lets the workers reach the barrier first, so that starting them is not timed.
fn start_together(start: &Barrier) -> f64 {
    thread::sleep(Duration::from_millis(2));
    let began = now();
    start.wait();
    began
}

/// In a group on H hosts, each sends 2 S / H to each of the others.
fn demand(scenario: &Scenario, step: u64) -> Demand {
    let mut demand = vec![BTreeMap::new(); scenario.hosts];
    for group in 0..scenario.groups() {
        let hosts: Vec<_> =
            scenario.layout(group).iter().map(|on| scenario.host_of(on[0])).collect();
        let bytes = 2 * scenario.step_bytes(step) as usize / hosts.len();
        for &host in &hosts {
            for &peer in hosts.iter().filter(|&&peer| peer != host) {
                *demand[host].entry(peer).or_default() += bytes;
            }
        }
    }
    demand
}

impl Host {
    fn new(peers: &BTreeMap<usize, usize>, threads: usize) -> Result<Self> {
        let bytes = (peers.values().sum::<usize>() / 2).min(LARGEST_BUFFER_BYTES);
        let output = vec![1; bytes.max(2 * threads * CHUNK_BYTES)];
        let input = Input::new(output.len()).context("allocating a host's input")?;
        let connections = (0..threads).map(|_| Vec::new()).collect();
        Ok(Self { input, output, connections })
    }
}

impl Connection {
    fn new(peer: usize, stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self { peer, stream, chunk: 0..0 })
    }
}

/// How much of an exchange is left, for all hosts of this process together.
struct Progress {
    /// Those to write, and those to read.
    bytes_left: AtomicUsize,
    outcome: OnceLock<io::Result<f64>>,
    /// Becomes readable at the end, to wake every worker.
    ended: (PipeReader, PipeWriter),
}

impl Progress {
    fn new(bytes: usize) -> io::Result<Self> {
        Ok(Self { bytes_left: bytes.into(), outcome: OnceLock::new(), ended: io::pipe()? })
    }

    fn moved(&self, bytes: usize) {
        if self.bytes_left.fetch_sub(bytes, Relaxed) == bytes {
            self.end(Ok(now()));
        }
    }

    fn end(&self, outcome: io::Result<f64>) {
        if self.outcome.set(outcome).is_ok() {
            (&self.ended.1).write_all(&[0]).expect("an empty pipe has room");
        }
    }
}

/// One thread's part in an exchange.
struct Worker<'a> {
    input: &'a Input,
    sending: Sending,
    output: &'a mut [u8],
    /// Where in `output` the next bytes go.
    landed: usize,
    demand: &'a BTreeMap<usize, usize>,
    /// For each peer, the bytes that the host's connections have taken on.
    claimed: &'a BTreeMap<usize, AtomicUsize>,
    progress: &'a Progress,
}

impl Worker<'_> {
    fn run(&mut self, connections: &mut [Connection], start: &Barrier) -> io::Result<()> {
        let epoll = self.watch(connections);
        start.wait();
        let (epoll, mut events) = (epoll?, vec![EpollEvent::empty(); connections.len() + 1]);
        let mut ready = vec![EpollFlags::empty(); connections.len() + 1];
        while self.progress.outcome.get().is_none() {
            for (ready, connection) in ready.iter_mut().zip(&mut *connections) {
                if ready.contains(EpollFlags::EPOLLIN) {
                    ready.set(EpollFlags::EPOLLIN, unless_blocked(self.read(connection))?);
                }
                if ready.contains(EpollFlags::EPOLLOUT) {
                    ready.set(EpollFlags::EPOLLOUT, unless_blocked(self.write(connection))?);
                }
            }
            let is_idle = ready.iter().all(EpollFlags::is_empty);
            let timeout = if is_idle { EpollTimeout::NONE } else { EpollTimeout::ZERO };
            let count = epoll.wait(&mut events, timeout)?;
            for event in &events[..count] {
                ready[event.data() as usize] |= event.events() & BOTH_WAYS;
            }
        }
        Ok(())
    }

    fn watch(&self, connections: &[Connection]) -> io::Result<Epoll> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let event = |index: usize| EpollEvent::new(BOTH_WAYS | EpollFlags::EPOLLET, index as u64);
        for (index, connection) in connections.iter().enumerate() {
            epoll.add(&connection.stream, event(index))?;
        }
        epoll.add(&self.progress.ended.0, event(connections.len()))?;
        Ok(epoll)
    }

    /// Returns whether there may be more to read.
    fn read(&mut self, connection: &mut Connection) -> io::Result<bool> {
        let bytes = connection.stream.read(&mut self.output[self.landed..][..CHUNK_BYTES])?;
        if bytes == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.landed = wrap(self.landed + bytes, self.output);
        self.progress.moved(bytes);
        Ok(bytes == CHUNK_BYTES)
    }

    /// Returns whether there may be more to write, and room for it.
    fn write(&mut self, Connection { peer, stream, chunk }: &mut Connection) -> io::Result<bool> {
        if Range::is_empty(chunk) {
            let (at, due) = (self.claimed[peer].fetch_add(CHUNK_BYTES, Relaxed), self.demand[peer]);
            if at >= due {
                return Ok(false);
            }
            let start = wrap(*peer * due + at, self.input.bytes());
            *chunk = start..start + CHUNK_BYTES.min(due - at);
        }
        let bytes = self.input.send(chunk.clone(), stream, self.sending)?;
        chunk.start += bytes;
        self.progress.moved(bytes);
        Ok(Range::is_empty(chunk))
    }
}

/// Brings an offset to the start of a cache line in `buffer`, with room for a chunk after it.
fn wrap(offset: usize, buffer: &[u8]) -> usize {
    let offset = offset % (buffer.len() - CHUNK_BYTES - CACHE_LINE_BYTES);
    offset + buffer[offset..].as_ptr().align_offset(CACHE_LINE_BYTES)
}

fn unless_blocked(outcome: io::Result<bool>) -> io::Result<bool> {
    outcome
        .or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(false) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_method_is_kept() {
        let time = |it: Method| Ok((it.threads.abs_diff(2) + 1 - it.sending as usize) as f64);
        let best = Method::quickest([4, 2, 1], time).unwrap();
        assert!(matches!(best, Method { threads: 2, sending: Sending::Sendfile }));
    }

    #[test]
    fn only_hosts_that_share_a_group_exchange_bytes() {
        let text =
            "hosts = 4\nranks_per_host = 2\nreplicas = 2\nrail_mbit = 1\nsteps = 1\nbytes = 8";
        let demand = demand(&Scenario::parse(text).unwrap(), 0);
        assert_eq!(demand[1], BTreeMap::from([(3, 16)]));
    }
}
