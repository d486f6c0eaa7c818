//! Whole agents, on threads of this process, whose every connection passes through a proxy that damages it.

mod on_path;
mod swallowed;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftsum::Op;
use driftsum_ipc::{Options, Token, socket_address};
use driftsum_protocol::Settings;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

use crate::workers::Cores;
use crate::{NetworkSetup, Signals, agent};

const HOSTS: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(60);

static CONNECTIONS: AtomicUsize = AtomicUsize::new(0);
static FLIPS: AtomicUsize = AtomicUsize::new(0);

/// Copies a stream, flipping a bit of the byte at `target`.
fn relay(mut from: TcpStream, mut to: TcpStream, target: usize) {
    let (mut bytes, mut passed) = (vec![0; 1 << 16], 0);
    while let Ok(len @ 1..) = from.read(&mut bytes) {
        if (passed..passed + len).contains(&target) {
            bytes[target - passed] ^= 1 << (target % 8);
            FLIPS.fetch_add(1, Ordering::Relaxed);
        }
        passed += len;
        if to.write_all(&bytes[..len]).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Both);
}

/// One stream in four is hit in its handshake or its first packets, and the rest somewhere in their first megabytes.
fn run_proxy(listener: TcpListener, agent: SocketAddr) {
    for near in listener.incoming().flatten() {
        let Ok(far) = TcpStream::connect(agent) else { return };
        for (from, to) in [(&near, &far), (&far, &near)] {
            to.set_nodelay(true).unwrap();
            let number = CONNECTIONS.fetch_add(1, Ordering::Relaxed);
            let hash = blake3::hash(&number.to_le_bytes());
            let draw = u32::from_le_bytes(*hash.as_bytes().first_chunk().unwrap()) as usize;
            let target = draw / 4 % if draw.is_multiple_of(4) { 600 } else { 4 << 20 };
            let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
            thread::spawn(move || relay(from, to, target));
        }
    }
}

fn start_agent(
    token: Token,
    host: u32,
    seed: SocketAddr,
    proxy: TcpListener,
    run_proxy: impl FnOnce(TcpListener, SocketAddr) + Send + 'static,
) -> JoinHandle<()> {
    let options = Options {
        token,
        seeds: vec![seed.to_string()],
        nics: Vec::new(),
        port: None,
        host: Some(host.to_string()),
        settings: Settings {
            world_size: HOSTS,
            max_missing: 0,
            patience: PATIENCE,
            silence: None,
            max_slowdown: None,
            replica_size: None,
            checkpoints: None,
        },
        timeout: PATIENCE,
        lifetime: None,
        rack: None,
        metrics_port: None,
        public_address: None,
        threads: None,
        transport: Default::default(),
        compresses: true,
    };
    let mut setup = NetworkSetup::discover(&options).unwrap();
    let behind = setup.me.rails[0];
    setup.me.rails = [proxy.local_addr().unwrap(); 2].into();
    thread::spawn(move || run_proxy(proxy, behind));

    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let local = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None).unwrap();
    net::bind(&local, &socket_address(&options)).unwrap();
    net::listen(&local, 1).unwrap();
    thread::spawn(move || {
        // An agent expects the rank that started it to be there already.
        let rank = rustix::event::PollFd::new(&local, rustix::event::PollFlags::IN);
        rustix::event::poll(&mut [rank], None).unwrap();
        agent::serve(
            options,
            local,
            Ok(setup),
            Signals::new().unwrap(),
            None,
            Some(Cores::exactly(2 * host as usize)),
        )
        .unwrap();
    })
}

fn run_rank(token: &str, rank: u32) {
    let options = driftsum::Options::new().rank(rank).world_size(HOSTS).token(token);
    let comm = options.host(&rank.to_string()).patience(PATIENCE).timeout(PATIENCE).init().unwrap();
    for step in 0..40 {
        let number = |rank: u32, at: u32| (at ^ step).wrapping_mul(2_654_435_761).rotate_left(rank);
        // Only the large steps have frames that are worth handing to workers.
        let count = if step % 10 == 9 { 15_000_000 } else { 300_000 };
        let mut buffer: Vec<_> = (0..count).map(|at| number(rank, at)).collect();
        let report = comm.all_reduce(&mut buffer, Op::Sum).unwrap();
        let sum = |at| (0..HOSTS).map(|rank| number(rank, at)).fold(0, u32::wrapping_add);
        assert!(buffer.into_iter().eq((0..count).map(sum)), "step {step}");
        assert_eq!(report.members().count(), HOSTS as usize);
    }
    comm.close().unwrap();
}

#[test]
fn sums_stay_exact_while_every_connection_is_damaged() {
    let token = &format!("{:?}", driftsum_ipc::random::<16>());
    let proxies: Vec<_> = (0..HOSTS).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let seed = proxies[0].local_addr().unwrap();
    let start = |(host, proxy)| start_agent(Token::new(token), host, seed, proxy, run_proxy);
    let agents: Vec<_> = (0..).zip(proxies).map(start).collect();
    thread::scope(|scope| {
        (0..HOSTS).for_each(|rank| drop(scope.spawn(move || run_rank(token, rank))))
    });
    agents.into_iter().for_each(|agent| agent.join().unwrap());
    assert!(FLIPS.load(Ordering::Relaxed) >= 20);
}
