//! The agent as a real process: how it starts and ends, and what it does with strangers.

mod encryption;
mod lifetime;
mod seeds;
mod start_up;
mod strangers;
mod versions;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::thread;
use std::time::{Duration, Instant};

use driftsum::{Communicator, Op, Options};
use driftsum_ipc::Token;
use driftsum_protocol::Settings;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

const DRIFTSUM: &str = env!("CARGO_BIN_EXE_driftsum");
const LONG: Duration = Duration::from_secs(60);

/// A job that no other test can be confused with.
#[derive(Clone)]
struct Job {
    token: String,
    world_size: u32,
}

impl Job {
    fn new(world_size: u32) -> Job {
        Job { token: u128::from_le_bytes(driftsum_ipc::random()).to_string(), world_size }
    }

    fn rank(&self, rank: u32, host: u32) -> Options {
        let options = Options::new().rank(rank).world_size(self.world_size).token(&self.token);
        let options = options.job("test").host(&host.to_string()).patience(LONG).timeout(LONG);
        options.agent_command([DRIFTSUM, "agent"])
    }

    /// Starts every rank at once, each as `adjust` says.
    fn start(&self, adjust: impl Fn(u32) -> Options + Sync) -> Vec<Communicator> {
        each(0..self.world_size, |rank| adjust(rank).init().unwrap())
    }

    /// What a rank of this host would tell an agent.
    fn agent(&self, host: u32, port: Option<u16>) -> driftsum_ipc::Options {
        let world_size = self.world_size;
        driftsum_ipc::Options {
            token: Token::new(&self.token).for_job("test"),
            seeds: Vec::new(),
            nics: Vec::new(),
            port,
            host: Some(host.to_string()),
            settings: Settings {
                world_size,
                max_missing: 0,
                patience: LONG,
                silence: None,
                max_slowdown: None,
                replica_size: None,
                checkpoints: None,
            },
            timeout: LONG,
            lifetime: None,
            rack: None,
            metrics_port: None,
            public_address: None,
            threads: None,
            transport: Default::default(),
            compresses: true,
        }
    }
}

/// Runs `work` on all of the items at once.
fn each<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn check_a_step(ranks: &[Communicator]) {
    let sum = (1..=ranks.len() as u32).sum::<u32>();
    each(ranks, |comm| {
        let mut buffer = vec![comm.rank() + 1; 100_000];
        comm.all_reduce(&mut buffer, Op::Sum).unwrap();
        assert!(buffer.iter().all(|&element| element == sum));
    });
}

fn close(ranks: Vec<Communicator>) {
    let agents = each(ranks, |comm| comm.close().map(|()| comm.agent_pid()).unwrap());
    wait_until("the agents have gone", || !agents.iter().copied().any(is_running));
}

/// Linux lets an agent listen on a port that is only bound, if both sockets allow reuse, and yet
/// gives that port to nobody who asks for any. So this one stays bound for as long as the tests run.
fn free_port() -> u16 {
    let (family, kind) = (AddressFamily::INET, SocketType::STREAM);
    let holder = net::socket_with(family, kind, SocketFlags::CLOEXEC, None).unwrap();
    net::sockopt::set_socket_reuseaddr(&holder, true).unwrap();
    net::bind(&holder, &SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0)).unwrap();
    let port = SocketAddrV4::try_from(net::getsockname(&holder).unwrap()).unwrap().port();
    std::mem::forget(holder);
    port
}

/// Whoever adopts an agent may be slow to reap it, but a zombie holds nothing.
fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < LONG / 2, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}
