//! Carries the launchers' gossip in UDP datagrams, each authenticated with the job's token and name.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use super::gossip::{HostIndex, Message};

/// The launcher of a job that has just ended may hold the port for a moment more.
const WAIT_FOR_PORT: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(30);

/// A launcher's port, and the addresses of its peers.
pub struct GossipSocket {
    socket: UdpSocket,
    key: [u8; 32],
    addresses: Vec<Option<SocketAddr>>,
    /// Where each host's last datagram came from, even if that was a replay.
    sources: Vec<Option<SocketAddr>>,
    lookups: Receiver<(usize, SocketAddr)>,
}

impl GossipSocket {
    /// `hosts` has each host's name and port.
    pub fn bind(hosts: Vec<(String, u16)>, me: HostIndex, key: [u8; 32]) -> io::Result<Self> {
        let (name, port) = &hosts[me as usize];
        let deadline = Instant::now() + WAIT_FOR_PORT;
        let socket = loop {
            match listen(name, *port) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_EVERY),
                outcome => break outcome?,
            }
        };
        socket.set_nonblocking(true)?;
        let (addresses, (found, lookups)) = (vec![None; hosts.len()], mpsc::channel());
        // On a thread, since a name server that hangs must not make this host look dead.
        std::thread::Builder::new().spawn(move || look_up(hosts, &found))?;
        Ok(GossipSocket { socket, key, sources: addresses.clone(), addresses, lookups })
    }

    /// A datagram that can't be sent is as good as lost, and the gossip allows for that.
    pub fn send(&mut self, to: HostIndex, message: &Message) {
        for (host, address) in self.lookups.try_iter() {
            self.addresses[host].get_or_insert(address);
        }
        let known = if message.is_greeting() { &self.sources } else { &self.addresses };
        let Some(address) = known[to as usize] else { return };
        let mut bytes = postcard::to_stdvec(message).expect("a message is plain data");
        bytes.extend(blake3::keyed_hash(&self.key, &bytes).as_bytes());
        let _ = self.socket.send_to(&bytes, address);
    }

    /// Passes on what has arrived. It reads a bounded number of datagrams, so that a flood can't starve the ranks' output.
    pub fn receive(&mut self, mut accept: impl FnMut(Message) -> bool) {
        let mut buffer = [0; 1 << 16];
        for _ in 0..1024 {
            let Ok((count, source)) = self.socket.recv_from(&mut buffer) else { return };
            let Some(message) = open(&self.key, &buffer[..count]) else { continue };
            let from = message.from as usize;
            if let Some(last) = self.sources.get_mut(from) {
                *last = Some(source);
            }
            if accept(message) {
                // A pod that replaces another has its name, but a new address.
                self.addresses[from] = Some(source);
            }
        }
    }
}

impl AsFd for GossipSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn open(key: &[u8; 32], datagram: &[u8]) -> Option<Message> {
    let (body, tag) = datagram.split_last_chunk::<32>()?;
    // Comparing a `blake3::Hash` takes constant time.
    (blake3::keyed_hash(key, body) == *tag).then(|| postcard::from_bytes(body).ok())?
}

/// Listens on every address, unless the host is given as a loopback address: one machine may stand in for several.
fn listen(name: &str, port: u16) -> io::Result<UdpSocket> {
    match name.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => UdpSocket::bind((ip, port)),
        Ok(IpAddr::V4(_)) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)),
        _ => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, port))
            .or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))),
    }
}

fn look_up(hosts: Vec<(String, u16)>, found: &Sender<(usize, SocketAddr)>) {
    let (mut unknown, mut pause) = (Vec::from_iter(hosts.into_iter().enumerate()), RETRY_EVERY);
    while !unknown.is_empty() {
        unknown.retain(|(host, name)| {
            let address =
                name.to_socket_addrs().into_iter().flatten().min_by_key(SocketAddr::is_ipv6);
            address.map(|address| found.send((*host, address))).is_none()
        });
        std::thread::sleep(pause);
        pause = LONGEST_RETRY.min(pause + RETRY_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use super::super::budget::Budget;
    use super::super::gossip::{Config, Gossip, Health};
    use super::*;

    #[test]
    fn only_an_unaltered_datagram_of_this_job_is_read() {
        let (host_timeout, runs) = (Duration::from_secs(1), Budget::new(0, Duration::MAX));
        let mut gossip =
            Gossip::new(Config { slots: vec![1; 2], places: 2, host_timeout, runs }, 0, 0);
        gossip.handle_tick(Duration::ZERO, Health::Working);
        let mut bytes = postcard::to_stdvec(&gossip.poll_message().unwrap().1).unwrap();
        bytes.extend(blake3::keyed_hash(&[1; 32], &bytes).as_bytes());
        assert!(open(&[1; 32], &bytes).is_some() && open(&[2; 32], &bytes).is_none());
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            assert!(open(&[1; 32], &altered).or(open(&[1; 32], &bytes[..index])).is_none());
        }
    }
}
