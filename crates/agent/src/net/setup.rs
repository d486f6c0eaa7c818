//! Network set-up at start: chooses this agent's rails, opens its port and resolves its seeds.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use driftsum_ipc::nics::{self, IfAddr, Interface};
use driftsum_ipc::{Options, Transport, claim_port, random};
use driftsum_protocol::health::Names;
use driftsum_protocol::{AgentId, Fault, PeerAddress, Rack, RailOrder};
use socket2::Socket;

use super::detours::Detours;
use super::diagnosis::NEEDS_TOKEN;
use super::exits::{Exits, NicAddress};
use super::rdma::{Ports, Rdma};
use super::seeds::{self, Lookups, Seed};
use super::socket;

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// The agent of a job that has just ended holds its port for a moment more, as when a launcher restarts the job.
const WAIT_FOR_PORT: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_millis(50);

/// The outcome of every part of network set-up that can fail.
pub struct NetworkSetup {
    pub me: PeerAddress,
    pub names: Names,
    /// The port on which it listens, which is not that of a public address.
    pub port: u16,
    /// The main one, and then the pinned ones.
    pub listeners: Vec<Socket>,
    pub exits: Exits,
    pub has_public_address: bool,
    /// Tells the job's other agents on this machine that this one has `DRIFTSUM_PORT`. See [`claim_port`].
    pub port_claim: Option<OwnedFd>,
    pub rdma: Rdma,
    pub seeds: Vec<Seed>,
    pub lookups: Lookups,
    pub own_addresses: Vec<IpAddr>,
    pub detours: Detours,
}

impl NetworkSetup {
    pub fn discover(options: &Options) -> Result<NetworkSetup, Box<Fault>> {
        if options.token.encrypts() && options.transport == Transport::Rdma {
            return Err(config(
                "DRIFTSUM_ENCRYPT needs DRIFTSUM_TRANSPORT=tcp, since RDMA sends payloads \
                 unencrypted. Unset one of them",
            ));
        }
        let interfaces = nics::interfaces()
            .map_err(|error| config(format!("cannot list this host's NICs: {error}")))?;
        let all = Vec::from_iter(interfaces.iter().map(|nic| (nic.ip(), nic.name.clone())));
        let own_addresses = Vec::from_iter(all.iter().map(|(ip, _)| *ip));
        let ports = (options.transport == Transport::Rdma).then(|| Ports::list("/sys".as_ref()));
        let is_nic = |name: &&String| ports.as_ref().is_none_or(|it| it.named(name).is_none());
        let items = Vec::from_iter(options.nics.iter().filter(is_nic).cloned());
        // A name that is wrong is reported before the wait for a name server.
        let named = nics::are_named(&items).then(|| nics::choose(&items, &all, &[]));
        let named = named.transpose().map_err(config)?.unwrap_or((Vec::new(), RailOrder::Any)).0;
        let (mut seeds, lookups) = seeds::resolve(options)?;

        let is_here = |ip: IpAddr| ip.is_loopback() || own_addresses.contains(&ip);
        // A name stands for this machine if any of its addresses does. Without a token, its others are never dialled.
        if options.token.is_empty() {
            let here = Vec::from_iter(
                seeds.iter().filter(|it| is_here(it.address.ip())).map(|it| it.place),
            );
            seeds.retain(|seed| is_here(seed.address.ip()) || !here.contains(&seed.place));
        }
        let all_here = seeds.iter().all(|seed| is_here(seed.address.ip()));
        if options.token.is_empty() && !(all_here && named.iter().all(|nic| nic.0.is_loopback())) {
            return Err(config(NEEDS_TOKEN));
        }
        let facing = facing(&seeds, &interfaces);
        let (mut rails, mut order) =
            match named.is_empty() && (options.token.is_empty() || is_confined(&seeds, &facing)?) {
                true => (Vec::new(), RailOrder::Any),
                false => choose_rails(&items, &all, &facing).map_err(config)?,
            };
        if rails.is_empty() {
            (rails, order) = (vec![(LOOPBACK, "lo".into())], RailOrder::Given);
        }
        let loopback_only = rails.iter().all(|(ip, _)| ip.is_loopback());
        if loopback_only {
            rails.iter_mut().for_each(|(ip, _)| *ip = LOOPBACK);
            let local = seeds.iter_mut().filter(|seed| is_here(seed.address.ip()));
            local.for_each(|seed| seed.address.set_ip(LOOPBACK));
        }

        let cannot_listen = |error| cannot_listen(options, &error);
        let (port_claim, port) = match claim_port(options) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => (None, None),
            claim => (claim.map_err(cannot_listen)?, options.port),
        };
        let listener = listen(loopback_only, port, options.timeout).map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;
        let port = address.as_socket().map_or(0, |address| address.port());
        let rdma = ports.map(|it| Rdma::open(&it, &options.nics, &mut rails, &mut order));
        let rdma = rdma.unwrap_or_default();
        let all = Vec::from_iter(interfaces.iter().map(nic_address));
        let of_rail = |(ip, name): &nics::Nic| {
            let with_address = all.iter().filter(|it| it.address == *ip);
            with_address.min_by_key(|it| it.name != *name).cloned()
        };
        let usable = rails.iter().filter(|_| !loopback_only).map_while(of_rail).collect();
        let exits = Exits { rails: usable, all };
        let detours = Detours::new(exits.rails.clone(), exits.all.clone());
        let seed_ips = Vec::from_iter(seeds.iter().map(|seed| seed.address.ip()));
        // Before Linux 5.7 only root may pin a socket. The lanes then say what they lack.
        let pinned = exits.to_pin(&seed_ips).flat_map(|nic| socket::listen_pinned(&listener, nic));
        let mut listeners = Vec::from_iter(pinned);
        listeners.insert(0, listener);
        let nics = rails.iter().map(|(_, name)| name.clone()).collect();
        let hardware = rails.iter().map(|(_, name)| super::hardware::find(name)).collect();
        let public = options.public_address.as_deref().filter(|_| !options.token.is_empty());
        let public = public.map(|text| public_address(text, port)).transpose()?;
        let stated = |ip| public.filter(|_| ip == rails[0].0).unwrap_or(SocketAddr::new(ip, port));
        let rails = rails.iter().map(|&(ip, _)| stated(ip)).collect();
        let machine = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let names = Names { host: options.host.clone().unwrap_or_else(machine), nics, hardware };
        let rack = options.rack.as_deref().map(Rack::named);
        let me = PeerAddress { id: AgentId(u64::from_le_bytes(random())), rack, rails, order };
        Ok(NetworkSetup {
            me,
            names,
            port,
            listeners,
            exits,
            has_public_address: public.is_some(),
            port_claim,
            rdma,
            seeds,
            lookups,
            own_addresses,
            detours,
        })
    }
}

fn listen(loopback_only: bool, port: Option<u16>, timeout: Duration) -> io::Result<Socket> {
    let deadline = Instant::now() + WAIT_FOR_PORT.min(timeout / 2);
    loop {
        match socket::listen(loopback_only, port) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(RETRY_EVERY);
            }
            outcome => return outcome,
        }
    }
}

fn nic_address(nic: &Interface) -> NicAddress {
    let prefix_bits = match &nic.addr {
        IfAddr::V4(address) => address.prefixlen,
        IfAddr::V6(address) => address.prefixlen,
    };
    NicAddress {
        name: nic.name.clone(),
        index: nic.index.unwrap_or(0),
        address: nic.ip(),
        prefix_bits,
    }
}

fn public_address(text: &str, own_port: u16) -> Result<SocketAddr, Box<Fault>> {
    let resolve = |(host, port): (&str, Option<u16>)| {
        (host, port.unwrap_or(own_port)).to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6)
    };
    seeds::split(text.trim()).and_then(resolve).filter(|it| !it.ip().is_unspecified()).ok_or_else(|| {
        config(format!(
            "DRIFTSUM_PUBLIC_ADDRESS is {text:?}, but must be addr or addr:port, with a name that \
             resolves"
        ))
    })
}

/// Hosts pair the NICs that face the seeds without looking at their addresses. That would be wrong if the first seed is a
/// name with several addresses, which each host may have in another order, or not at all.
fn choose_rails(
    items: &[String],
    all: &[nics::Nic],
    facing: &[(Seed, IpAddr)],
) -> Result<(Vec<nics::Nic>, RailOrder), String> {
    // A host's own name may resolve to all of its addresses, with those of its container bridges.
    let is_real = |ip| all.iter().any(|nic| nic.0 == ip && !nics::is_virtual(&nic.1));
    let has_real = facing.iter().any(|&(_, ip)| is_real(ip));
    let kept =
        facing.iter().filter(|&&(seed, ip)| !seed.is_one_of_several || is_real(ip) || !has_real);
    let mut first = Vec::from_iter(kept.map(|&(_, ip)| ip));
    first.extend(nics::named_for_gloo(all, first.first().is_some_and(IpAddr::is_ipv6)));
    let (rails, order) = nics::choose(items, all, &first)?;
    let is_sure = facing.first().is_some_and(|(seed, _)| !seed.is_one_of_several)
        || !facing.is_empty() && facing.iter().all(|it| it.1 == facing[0].1);
    Ok((rails, if order == RailOrder::SeedsFirst && !is_sure { RailOrder::Any } else { order }))
}

/// The local address that routes to each seed, if any but loopback does. A NIC that is down has lost its routes, but other
/// hosts still pair their NICs with it.
fn facing(seeds: &[Seed], nics: &[Interface]) -> Vec<(Seed, IpAddr)> {
    let source = |seed: &Seed| {
        let beside = nics.iter().filter(|nic| nic_address(nic).is_beside(seed.address.ip()));
        let beside = Vec::from_iter(beside);
        match beside.first().filter(|_| beside.iter().all(|it| is_down(it))) {
            Some(nic) => Some(nic.ip()),
            None => source_for(seed.address).ok(),
        }
    };
    let sources = seeds.iter().filter_map(|seed| Some((*seed, source(seed)?)));
    sources.filter(|(_, ip)| !ip.is_loopback()).collect()
}

fn is_down(nic: &Interface) -> bool {
    !nic.is_loopback() && !nic.is_oper_up()
}

/// Whether the seeds confine the job to this machine. It is an error if no seed can be reached at all.
fn is_confined(seeds: &[Seed], facing: &[(Seed, IpAddr)]) -> Result<bool, Box<Fault>> {
    if !facing.is_empty() {
        return Ok(false);
    }
    let Some(local) = seeds.iter().find(|seed| seed.address.ip().is_loopback()) else {
        let seeds: Vec<_> = seeds.iter().map(|seed| seed.address.to_string()).collect();
        let seeds = format!("{}, to which this host has no route", seeds.join(", "));
        return Err(Fault::NoSeed { seeds }.into());
    };
    // Debian resolves a host's own name to loopback, but other hosts will dial its real address.
    Ok(!local.named)
}

/// Asks the routing table. Connecting a UDP socket sends nothing.
fn source_for(seed: SocketAddr) -> io::Result<IpAddr> {
    let any: IpAddr =
        if seed.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(seed)?;
    Ok(socket.local_addr()?.ip())
}

fn cannot_listen(options: &Options, error: &io::Error) -> Box<Fault> {
    config(match (options.port, error.kind()) {
        (Some(port), io::ErrorKind::AddrInUse) => format!(
            "port {port} is in use, perhaps by another job or by ranks with a different \
             DRIFTSUM_TOKEN or DRIFTSUM_JOB. Choose another DRIFTSUM_PORT, or leave it unset"
        ),
        (Some(port), _) => format!("cannot listen on port {port}: {error}. Check DRIFTSUM_PORT"),
        (None, _) => format!("cannot listen for other hosts: {error}"),
    })
}

fn config(text: impl Into<String>) -> Box<Fault> {
    Fault::Config(text.into()).into()
}
