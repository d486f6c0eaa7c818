//! The client side of an operator's request.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use driftsum_ipc::{DEFAULT_PORT, FALLBACK_PORTS, Token, version};
use driftsum_protocol::health::{Scope, Status};
use driftsum_protocol::record::HostRecord;
use driftsum_protocol::{AgentId, Host, PeerAddress, Rail, Seat};
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};

use super::{Check, HostNics, Report};
use crate::net::cipher::{Cipher, Part};
use crate::net::handshake::{Failure, Handshake, Keys, Purpose};
use crate::net::{Trial, seeds};

/// An agent answers within a second, unless it is stopped or has no processor.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A trial may go through several ways, each of which takes seconds to fail.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(40);
/// A host that is being drained is given up once its kernel has missed this many probes, one in each [`TIMEOUT`].
const UNANSWERED_PROBES: u32 = 5;
const MAX_ANSWER_BYTES: u64 = 256 << 20;

/// Why there is no answer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AskError {
    #[error("it is not addr or addr:port")]
    BadAddress,
    #[error("no agent listens there. Check that the job is running, and DRIFTSUM_PORT")]
    NoAgent,
    #[error("its agent has another token. Set DRIFTSUM_TOKEN to the job's")]
    WrongToken,
    #[error("its agent belongs to the job {0:?}. Check DRIFTSUM_JOB")]
    OtherJob(String),
    #[error("its agent speaks wire version {0}, but this is Driftsum {ours}", ours = version())]
    OtherVersion(u8),
    #[error("what listens there is not an agent of Driftsum")]
    Stranger,
    #[error("it does not answer, and may be stopped. Ask another host")]
    Silent,
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Io(io::Error),
}

impl From<io::Error> for AskError {
    fn from(error: io::Error) -> AskError {
        match error.kind() {
            io::ErrorKind::ConnectionRefused => AskError::NoAgent,
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => AskError::Silent,
            io::ErrorKind::UnexpectedEof => AskError::Stranger,
            _ => AskError::Io(error),
        }
    }
}

/// An agent that has answered.
pub struct Contact {
    address: SocketAddr,
    /// `DRIFTSUM_PORT`.
    port: Option<u16>,
    token: Token,
}

impl Contact {
    /// Asks the agent at `addr[:port]` about itself or its whole job. With no port there or in `port`, it tries the default ones.
    pub fn find(
        place: &str,
        port: Option<u16>,
        token: &Token,
        scope: Scope,
    ) -> Result<(Contact, Status), AskError> {
        let mut failure = AskError::NoAgent;
        for address in addresses(place, port)? {
            let contact = Contact { address, port, token: token.clone() };
            match ask(contact.address, token, scope) {
                Err(AskError::NoAgent) => {}
                Err(
                    error @ (AskError::WrongToken
                    | AskError::OtherJob(_)
                    | AskError::OtherVersion(_)
                    | AskError::Stranger),
                ) => failure = error,
                outcome => return outcome.map(|status| (contact, status)),
            }
        }
        Err(failure)
    }

    /// Finds the agent of one of a job's hosts on this machine, where several of them may be.
    pub fn of_host(
        host: Host,
        port: Option<u16>,
        token: &Token,
    ) -> Result<(Contact, HostNics), AskError> {
        let chosen = port.map(|port| (Ipv4Addr::LOCALHOST, port).into());
        for address in chosen.into_iter().chain(addresses("127.0.0.1", None)?) {
            match request::<Option<HostNics>>(address, token, Purpose::Check(Check::Nics)) {
                Ok(Some(nics)) if nics.host == host => {
                    return Ok((Contact { address, port, token: token.clone() }, nics));
                }
                Err(AskError::Silent) => return Err(AskError::Silent),
                _ => {}
            }
        }
        Err(AskError::NoAgent)
    }

    /// Asks about the whole job.
    pub fn status(&self) -> Result<Status, AskError> {
        ask(self.address, &self.token, Scope::Job)
    }

    /// The agent of the same job at this address.
    pub fn beside(&self, address: SocketAddr) -> Contact {
        Contact { address, port: self.port, token: self.token.clone() }
    }

    /// This host's record of its `last` so many training steps.
    pub fn record(&self, last: u16) -> Result<HostRecord, AskError> {
        request(self.address, &self.token, Purpose::Record(last))
    }

    /// See [`Check::Trial`].
    pub fn trial(&self, host: Host, rail: Rail, time: Duration) -> Result<Option<Trial>, AskError> {
        request(self.address, &self.token, Purpose::Check(Check::Trial { host, rail, time }))
    }

    /// This seat's agent, if it answers at `addr[:port]`. The agent that was asked for `status` may be cut off from it, or
    /// have an old view.
    pub fn reach(&self, place: &str, seat: Seat, status: &Status) -> Option<Contact> {
        for address in addresses(place, self.port).into_iter().flatten() {
            match request::<Report>(address, &self.token, Purpose::Status(Scope::Host)) {
                Ok(report) if report.hostfile == status.hostfile => {
                    let in_view = || Some(Status::from(report.census).hosts.first()?.seat);
                    if report.seat.or_else(in_view) == Some(seat) {
                        return Some(self.beside(address));
                    }
                }
                Err(AskError::Silent | AskError::Io(_)) => break,
                _ => {}
            }
        }
        None
    }

    /// Asks this agent's host to leave the job, and waits until its ranks may end.
    pub fn drain(&self) -> Result<(), AskError> {
        let outcome: Result<(), String> = request(self.address, &self.token, Purpose::Drain)?;
        outcome.map_err(AskError::Refused)
    }

    /// Tells the job that the host on this seat is dead.
    pub fn evict(&self, seat: Seat) -> Result<(), AskError> {
        let outcome: Result<(), String> = request(self.address, &self.token, Purpose::Evict(seat))?;
        outcome.map_err(AskError::Refused)
    }
}

/// Where the agent at `addr[:port]` may listen.
fn addresses(place: &str, port: Option<u16>) -> Result<Vec<SocketAddr>, AskError> {
    let (host, given) = seeds::split(place).ok_or(AskError::BadAddress)?;
    let addresses = (host, 0).to_socket_addrs()?;
    let ip = addresses.min_by_key(SocketAddr::is_ipv6).ok_or(AskError::BadAddress)?.ip();
    // An agent whose seeds are all loopback addresses listens on only the first of those.
    let ip = if ip.is_ipv4() && ip.is_loopback() { Ipv4Addr::LOCALHOST.into() } else { ip };
    let defaults = DEFAULT_PORT..=DEFAULT_PORT + FALLBACK_PORTS - 1;
    let ports = given.or(port).map_or(defaults, |port| port..=port);
    Ok(ports.map(|port| (ip, port).into()).collect())
}

/// Asks the agent at this address.
pub fn ask(address: SocketAddr, token: &Token, scope: Scope) -> Result<Status, AskError> {
    let Report { census, hostfile, .. } = request(address, token, Purpose::Status(scope))?;
    Ok(Status { hostfile, ..census.into() })
}

fn request<T: DeserializeOwned>(
    address: SocketAddr,
    token: &Token,
    purpose: Purpose,
) -> Result<T, AskError> {
    let mut socket = TcpStream::connect_timeout(&address, TIMEOUT)?;
    let is_trial = matches!(purpose, Purpose::Check(Check::Trial { .. }));
    socket.set_read_timeout(Some(if is_trial { TRIAL_TIMEOUT } else { TIMEOUT }))?;
    let keys = shake_hands(&mut socket, token, purpose)?;
    // A drain lasts as long as an iteration and a save, and the agent has a limit for those.
    if let Purpose::Drain = purpose {
        socket.set_read_timeout(None)?;
        let probes = TcpKeepalive::new().with_time(TIMEOUT).with_interval(TIMEOUT);
        SockRef::from(&socket).set_tcp_keepalive(&probes.with_retries(UNANSWERED_PROBES))?;
    }
    let mut answer = Vec::new();
    socket.take(MAX_ANSWER_BYTES).read_to_end(&mut answer)?;
    let (body, tag) = answer.split_last_chunk_mut().ok_or(AskError::Silent)?;
    if !Cipher::new(keys.receive).decrypt(Part::Payload, &[], body, *tag) {
        return Err(io::Error::other("its answer was cut short or damaged").into());
    }
    postcard::from_bytes(body).map_err(|_| AskError::Stranger)
}

fn shake_hands(socket: &mut TcpStream, token: &Token, purpose: Purpose) -> Result<Keys, AskError> {
    let nobody =
        PeerAddress { id: AgentId(0), rack: None, order: Default::default(), rails: [].into() };
    let mut handshake = Handshake::dial(token, nobody, purpose);
    loop {
        let mut bytes = vec![0; handshake.wanted_bytes()];
        socket.read_exact(&mut bytes)?;
        match handshake.receive(&bytes) {
            Ok(Some(agreement)) => return Ok(agreement.keys),
            Ok(None) => socket.write_all(&std::mem::take(&mut handshake.outgoing))?,
            Err(Failure::WrongToken) => return Err(AskError::WrongToken),
            Err(Failure::OtherJob(name)) => return Err(AskError::OtherJob(name)),
            Err(Failure::OtherVersion(theirs)) => return Err(AskError::OtherVersion(theirs)),
            Err(_) => return Err(AskError::Stranger),
        }
    }
}
