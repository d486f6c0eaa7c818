//! Bare TCP on separate machines, with one process on each.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};
use std::{slice, thread};

use super::{Connection, Host, Method, Sending, demand, exchange};
use crate::error::{Context, Result};
use crate::fabric::tcp::{dial, listen_on};
use crate::scenario::Scenario;

/// How long a host tries to reach another that has yet to start.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const REDIAL: Duration = Duration::from_millis(100);

/// One host's part in the exchanges of a scenario's layout.
pub struct BareHost<'a> {
    scenario: &'a Scenario,
    index: usize,
    host: Host,
    method: Method,
    /// For barriers: on host 0 one to each other host, and on the others one to host 0.
    control: Vec<TcpStream>,
}

impl<'a> BareHost<'a> {
    /// Connects host `index` to its peers, which all do the same with the same `addresses`. Some untimed
    /// steps then find the quicker way to send.
    pub fn connect(
        scenario: &'a Scenario,
        addresses: &[SocketAddr],
        index: usize,
        threads: usize,
    ) -> Result<Self> {
        let host = Host::new(&demand(scenario, 0)[index], threads)?;
        let method = Method { threads, sending: Sending::Send };
        let mut this = Self { scenario, index, host, method, control: Vec::new() };
        this.open(addresses).context("connecting over bare TCP")?;
        // A step lasts from one barrier to the next, so all hosts time the slowest.
        this.barrier()?;
        this.method = Method::quickest([threads], |method| {
            let began = Instant::now();
            this.method = method;
            this.exchange(0, || {})?;
            this.barrier().map(|()| began.elapsed().as_secs_f64())
        })?;
        Ok(this)
    }

    /// The higher host of two dials, and sends its index and the connection's thread. The number after
    /// the last thread's stands for the control connection.
    fn open(&mut self, addresses: &[SocketAddr]) -> io::Result<()> {
        let listener = listen_on(addresses[self.index].port())?;
        let (index, control) = (self.index, self.host.connections.len());
        let peers = demand(self.scenario, 0).swap_remove(index).into_keys();
        let data = peers.flat_map(|peer| (0..control).map(move |thread| (peer, thread)));
        let star = (0..addresses.len()).filter(|&peer| (peer == 0) != (index == 0));
        let mut wanted = Vec::from_iter(data.chain(star.map(|peer| (peer, control))));
        wanted.sort_unstable();

        while let Some(&next) = wanted.first() {
            let (stream, (peer, thread)) = if next.0 < index {
                let mut stream = dial_until_up(addresses[next.0])?;
                stream.write_all(
                    [index, next.1].map(|it| (it as u32).to_be_bytes()).as_flattened(),
                )?;
                (stream, next)
            } else {
                let (mut stream, mut greeting) = (listener.accept()?.0, [[0; 4]; 2]);
                stream.read_exact(greeting.as_flattened_mut())?;
                (stream, greeting.map(|it| u32::from_be_bytes(it) as usize).into())
            };
            let at = wanted.binary_search(&(peer, thread));
            wanted.remove(at.map_err(|_| io::Error::other("a peer has other arguments"))?);
            stream.set_nodelay(true)?;
            match self.host.connections.get_mut(thread) {
                Some(connections) => connections.push(Connection::new(peer, stream)?),
                None => self.control.push(stream),
            }
        }
        Ok(())
    }

    /// Returns once every host has called this.
    pub fn barrier(&mut self) -> Result<()> {
        let is_hub = self.index == 0;
        let mut each = |reads: bool| {
            self.control.iter_mut().try_for_each(|stream| match reads {
                true => stream.read_exact(&mut [0]),
                false => stream.write_all(&[0]),
            })
        };
        each(is_hub).and_then(|()| each(!is_hub)).context("waiting for the other hosts")
    }

    /// Sends and receives a step's bytes, and calls `on_start` as it begins.
    pub fn exchange(&mut self, step: u64, on_start: impl FnOnce()) -> Result<()> {
        let demand = demand(self.scenario, step);
        let (host, demand) = (slice::from_mut(&mut self.host), &demand[self.index..=self.index]);
        exchange(host, self.method, demand, |_| on_start()).map(drop)
    }
}

fn dial_until_up(address: SocketAddr) -> io::Result<TcpStream> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        match dial(address) {
            Err(_) if Instant::now() < deadline => thread::sleep(REDIAL),
            outcome => return outcome,
        }
    }
}
