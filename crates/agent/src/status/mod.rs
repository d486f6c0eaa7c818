//! Telling operators how the job is doing, and taking their word that a host is dead, or should leave.
//!
//! A question is a handshake on the agent's usual port, so it needs the token. The answer is one `Report`,
//! always encrypted, and then its tag. The client turns that into a report, which keeps the work out of the agent.

mod ask;
mod check;
mod costs;
pub(crate) mod last_record;
pub(crate) mod metrics;
mod nccl;
mod usage;

use std::io::{self, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

pub use ask::{AskError, Contact, ask};
pub(crate) use check::Inventory;
pub use check::{Check, HostNics, NicFacts};
pub(crate) use costs::Ledger;
use driftsum_protocol::health::{Census, Scope};
use driftsum_protocol::record::HostRecord;
use driftsum_protocol::{Leave, Memory, Node, Seat, Time};
pub(crate) use nccl::NcclReader;
use serde::{Deserialize, Serialize};
pub(crate) use usage::{Rests, UsageMeter};

use crate::net::cipher::{Cipher, Part};
pub use crate::net::seeds::split as split_address;

/// The most clients that may wait at once. Further ones are disconnected.
const MAX_CLIENTS: usize = 64;
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// The answer to a question.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    census: Census,
    /// See [`driftsum_protocol::health::Status::hostfile`].
    hostfile: Vec<String>,
    /// The line of the agent that answers, if it has a launcher.
    seat: Option<Seat>,
}

/// An authenticated client that waits for its answer.
pub(crate) struct StatusClient {
    pub socket: TcpStream,
    pub key: [u8; 32],
}

/// The clients that wait for the other hosts' reports. One round of collection serves them all.
pub(crate) struct StatusRequests {
    hostfile: Vec<String>,
    seat: Option<Seat>,
    waiting: Vec<StatusClient>,
    /// Those that have asked this host to leave.
    draining: Vec<StatusClient>,
}

impl StatusRequests {
    pub fn new(hostfile: Vec<String>, seat: Option<Seat>) -> StatusRequests {
        StatusRequests { hostfile, seat, waiting: Vec::new(), draining: Vec::new() }
    }

    pub fn take(
        &mut self,
        now: Time,
        node: &mut Node<impl Memory>,
        scope: Scope,
        client: StatusClient,
    ) {
        match scope {
            Scope::Host => reply(vec![client], self.report(node.own_census(now))),
            Scope::Job if self.waiting.len() < MAX_CLIENTS => {
                self.waiting.push(client);
                node.inquire(now);
            }
            Scope::Job => {}
        }
    }

    /// The answer is `Ok` once the host's ranks may end, or else the reason why it stays.
    pub fn drain(&mut self, now: Time, node: &mut Node<impl Memory>, client: StatusClient) {
        match node.drain(now) {
            Ok(()) => {
                self.draining.extend(Some(client).filter(|_| self.draining.len() < MAX_CLIENTS))
            }
            refusal => reply(vec![client], refusal),
        }
    }

    fn answer_drains(&mut self, leave: &Leave) {
        let answer = match leave {
            Leave::Granted => Ok(()),
            Leave::Refused(why) => Err(why),
            Leave::Unasked | Leave::Pending => return,
        };
        // The agent may exit before a thread could send it, and so few bytes never block.
        for client in self.draining.drain(..) {
            let _ = client.send(&postcard::to_stdvec(&answer).expect("plain data always encodes"));
        }
    }

    pub fn answer(&mut self, node: &mut Node<impl Memory>) {
        self.answer_drains(node.leave_status());
        if let Some(census) = node.poll_census() {
            reply(std::mem::take(&mut self.waiting), self.report(census));
        }
    }

    fn report(&self, census: Census) -> Report {
        Report { census, hostfile: self.hostfile.clone(), seat: self.seat }
    }
}

/// The answer is `Ok`, or the reason why the node has refused.
pub(crate) fn evict(now: Time, node: &mut Node<impl Memory>, seat: Seat, client: StatusClient) {
    reply(vec![client], node.evict(now, seat));
}

/// The answer is the host's record.
pub(crate) fn record(now: Time, node: &mut Node<impl Memory>, last: u16, client: StatusClient) {
    reply(vec![client], record_in_unix_time(now, node, last.into()));
}

fn record_in_unix_time(now: Time, node: &mut Node<impl Memory>, last: usize) -> HostRecord {
    let mut record = node.record(now, last);
    record.shift(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
    record
}

/// Sends the answer from a new thread, so that a slow client delays no step. On any failure the client sees its
/// connection close.
pub(crate) fn reply(clients: Vec<StatusClient>, answer: impl Serialize + Send + 'static) {
    let _ = std::thread::Builder::new().spawn(move || {
        let body = postcard::to_stdvec(&answer).expect("plain data always encodes");
        for client in clients {
            let _ = client.send(&body);
        }
    });
}

impl StatusClient {
    fn send(mut self, body: &[u8]) -> io::Result<()> {
        self.socket.set_nonblocking(false)?;
        self.socket.set_write_timeout(Some(WRITE_TIMEOUT))?;
        let mut body = body.to_vec();
        let tag = Cipher::new(self.key).encrypt(Part::Payload, &[], &mut body);
        self.socket.write_all(&body)?;
        self.socket.write_all(&tag)
    }
}
