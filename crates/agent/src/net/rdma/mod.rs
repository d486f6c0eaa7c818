//! The RDMA transport: payloads go by reliable queue pairs, and everything else by each lane's TCP connection.
//!
//! `ports` finds each rail's port, `setup` connects a lane's `pairs`, and `nic` has what the lanes of a port share.
//! `verbs` wraps the library, whose types are in `abi`, and says why memory is safe from the device and from peers.

mod abi;
mod nic;
mod pairs;
mod ports;
pub mod setup;
#[cfg(test)]
mod tests;
mod verbs;

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftsum_protocol::{MAX_RAILS, RailOrder, Time};
#[cfg(test)]
pub use nic::Endpoint;
use nic::{Nic, Served};
pub use pairs::Pairs;
use ports::Port;
pub use ports::Ports;

use super::lane::PrimaryConnection;
use super::transport::Arrivals;
use crate::lock;
use crate::poller::Interest;
use crate::workers::Pool;

/// How often stalled and stopped queue pairs are looked for. The loop does not wake for this, since an agent with open
/// lanes wakes several times a second anyway.
const TEND_EVERY: Duration = Duration::from_millis(500);

/// An IP address, and the name of its NIC.
pub type Interface = (IpAddr, String);

/// The devices of an agent's rails. It is empty unless RDMA was asked for.
#[derive(Default)]
pub struct Rdma {
    /// For each rail, its device or why it has none.
    rails: Vec<Result<Arc<Nic>, Absent>>,
    served: Vec<Arc<Served>>,
    next_tending: Time,
}

enum Absent {
    /// The NIC of this name has no RDMA port.
    Port(String),
    Device(String, io::Error),
}

impl Rdma {
    /// Opens an RDMA device for each rail. `items` is `DRIFTSUM_NICS`. On entry `rails` and `order` are what TCP would
    /// use. On return they are the final rails, named after their devices.
    pub fn open(
        ports: &Ports,
        items: &[String],
        rails: &mut Vec<Interface>,
        order: &mut RailOrder,
    ) -> Rdma {
        let (mut rdma, mut named) = (Rdma::default(), items.to_vec());
        let names_ports = items.iter().any(|item| ports.named(item).is_some());
        if names_ports || items.is_empty() && !ports.fastest().is_empty() {
            // The ports are the rails. They are paired by number, so TCP must keep to a NIC that is sure to work.
            if std::mem::replace(order, RailOrder::Given) != RailOrder::Given {
                rails.truncate(1);
            }
        } else {
            named = rails.iter().map(|(_, name)| name.clone()).collect();
        }
        for ((ip, name), port) in assign(ports, &named, std::mem::take(rails)) {
            let nic = port.ok_or_else(|| Absent::Port(name.clone())).and_then(|port| {
                Nic::open(port, ip).map_err(|error| Absent::Device(port.name(), error))
            });
            rails.push((ip, nic.as_ref().map_or(name, |nic| nic.port.name())));
            rdma.rails.push(nic.map(Arc::new));
        }
        rdma
    }

    /// Has the workers serve the devices.
    pub fn start(&mut self, pool: &Pool, arrivals: &Arc<Arrivals>) {
        for nic in self.rails.iter().flatten() {
            let (key, arrivals) = (pool.new_key(), arrivals.clone());
            let served = Arc::new(Served { nic: nic.clone(), key, arrivals });
            let _ = nic.needs(pool.watch(key, served.clone(), Interest::READ));
            self.served.push(served);
        }
    }

    /// The queue pairs for a new lane, if its rail has a device. If not, this logs why: only by now is a rank connected,
    /// to whose standard error the log goes.
    pub fn pairs_for(&self, primary: &Arc<PrimaryConnection>) -> Option<Arc<Pairs>> {
        match self.rails.get(primary.rail)? {
            Ok(nic) => return Some(Pairs::new(nic.clone(), primary.clone()).into()),
            Err(Absent::Port(nic)) => fall_back(Fallback::NoPort(nic)),
            Err(Absent::Device(name, error)) => fall_back(Fallback::Device(name.clone(), error)),
        }
        None
    }

    pub fn is_off(&self) -> bool {
        self.served.is_empty()
    }

    pub fn tend(&mut self, now: Time, pool: &Pool) {
        if now >= self.next_tending {
            self.next_tending = now + TEND_EVERY;
            self.served.iter().for_each(|served| served.tend(pool));
        }
    }
}

/// Pairs each rail's RDMA port with the NIC for its TCP connections. A port that belongs to none of `nics` uses the
/// first.
fn assign<'a>(
    ports: &'a Ports,
    named: &[String],
    nics: Vec<Interface>,
) -> Vec<(Interface, Option<&'a Port>)> {
    let nics = Vec::from_iter(nics.into_iter().map(|nic| (ports.under(&nic.1, nic.0), nic)));
    let rail_of = |port: &'a Port| {
        let own = nics.iter().find(|(under, _)| under.is_some_and(|it| it.name() == port.name()));
        (own.unwrap_or(&nics[0]).1.clone(), Some(port))
    };
    let mut in_order = nics.iter().map(|(port, nic)| (nic.clone(), *port));
    if !named.is_empty() {
        let rail = |name: &String| ports.named(name).map(rail_of).or_else(|| in_order.next());
        return named.iter().filter_map(rail).collect();
    }
    match ports.fastest() {
        none if none.is_empty() => in_order.collect(),
        fastest => fastest.into_iter().take(MAX_RAILS).map(rail_of).collect(),
    }
}

/// Why some payloads go by TCP.
enum Fallback<'a> {
    NoPort(&'a str),
    Device(String, &'a io::Error),
    Peer(SocketAddr),
    Path(String, SocketAddr, &'a io::Error),
}

/// Logs a fallback to TCP. It warns once for each cause and NIC, however many peers are affected.
fn fall_back(cause: Fallback) {
    static SAID: Mutex<BTreeSet<(u8, String)>> = Mutex::new(BTreeSet::new());
    let (kind, text) = match cause {
        Fallback::NoPort(nic) => ((0, nic.into()), format!("{nic} has no RDMA device")),
        Fallback::Device(name, error) => {
            let is_memlock = matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::EPERM));
            let remedy = if is_memlock { "; try `ulimit -l unlimited`" } else { "" };
            ((1, name.clone()), format!("{name} cannot be used: {error}{remedy}"))
        }
        Fallback::Peer(peer) => ((2, String::new()), format!("the host at {peer} has no RDMA")),
        Fallback::Path(name, peer, error) => {
            ((3, name.clone()), format!("{name} does not reach {peer} at present: {error}"))
        }
    };
    match lock(&SAID).insert(kind) {
        true => tracing::warn!("falling back to TCP, since {text}"),
        false => tracing::debug!("still on TCP, since {text}"),
    }
}
