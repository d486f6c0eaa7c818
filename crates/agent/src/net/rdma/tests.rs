//! Finding ports on a made-up sysfs, which is the only test of InfiniBand, and workers. tests/rdma has the faults.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use driftsum_ipc::{Options, Segment, Token, Transport};
use driftsum_protocol::wire::{MAX_PAYLOAD_BYTES, Packet};
use driftsum_protocol::{AgentId, LaneId, Memory, Settings};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

use socket2::{Domain, Socket, Type};

use super::*;
use crate::memory::{HostMemory, Input};
use crate::net::Event;
use crate::net::Format;
use crate::net::handshake::Keys;
use crate::net::transport::Transport as _;
use crate::poller::Poller;
use crate::workers::{Cores, Workers};
use crate::{NetworkSetup, Signals, agent};

/// The management NIC, which has the only address that faces the seeds.
const MANAGEMENT: &str = "192.168.0.7";

struct Sysfs(PathBuf);

impl Sysfs {
    fn new() -> Sysfs {
        let name = format!("driftsum-{:x}", u64::from_le_bytes(driftsum_ipc::random()));
        Sysfs(std::env::temp_dir().join(name))
    }

    fn write(&self, path: &str, text: &str) {
        let path = self.0.join("class").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("{text}\n")).unwrap();
    }

    /// Each GID comes with its type.
    fn port(&self, name: &str, [link_layer, state, rate]: [&str; 3], gids: &[(&str, &str)]) {
        let (device, number) = name.split_once(':').unwrap_or((name, "1"));
        let write = |file: &str, text| {
            self.write(&format!("infiniband/{device}/ports/{number}/{file}"), text)
        };
        write("link_layer", link_layer);
        write("state", state);
        write("rate", rate);
        for (index, (kind, gid)) in gids.iter().enumerate() {
            write(&format!("gids/{index}"), gid);
            write(&format!("gid_attrs/types/{index}"), kind);
        }
    }

    fn infiniband(&self, name: &str, state: &str, rate: &str, guid: u8) {
        let gid = format!("fe80:0000:0000:0000:0c42:a103:0017:00{guid:02x}");
        self.port(name, ["InfiniBand", state, rate], &[("IB/RoCE v1", &gid)]);
    }

    fn roce(&self, name: &str, rate: &str, ips: &[&str]) {
        let mut gids = vec!["fe80::1".to_owned()];
        gids.extend(ips.iter().map(|ip| format!("::ffff:{ip}")));
        let both = gids.iter().flat_map(|gid| [("IB/RoCE v1", &**gid), ("RoCE v2", &**gid)]);
        self.port(name, ["Ethernet", "4: ACTIVE", rate], &Vec::from_iter(both));
    }

    /// Each rail's NIC for TCP, port and index of its GID.
    fn rails(&self, named: &[&str], nics: &[(&str, &str)]) -> Vec<String> {
        let (ports, named) =
            (Ports::list(&self.0), Vec::from_iter(named.iter().map(|&it| it.into())));
        let nics = nics.iter().map(|&(name, ip)| (ip.parse().unwrap(), name.into())).collect();
        let show = |((ip, nic), port): (Interface, Option<&Port>)| match port {
            Some(port) => format!("{nic} {} {}", port.name(), port.gid(ip).unwrap().0),
            None => nic,
        };
        assign(&ports, &named, nics).into_iter().map(show).collect()
    }
}

impl Drop for Sysfs {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}

/// Three compute ports, of which one is down, a slower one for storage, and a management NIC that can do RoCE.
fn infiniband_host() -> Sysfs {
    let sysfs = Sysfs::new();
    sysfs.roce("mlx5_0", "200 Gb/sec (4X HDR)", &[MANAGEMENT]);
    sysfs.infiniband("mlx5_1", "4: ACTIVE", "100 Gb/sec (4X EDR)", 1);
    sysfs.infiniband("mlx5_2", "4: ACTIVE", "200 Gb/sec (4X HDR)", 2);
    sysfs.infiniband("mlx5_2:2", "1: DOWN", "200 Gb/sec (4X HDR)", 3);
    sysfs.infiniband("mlx5_10", "4: ACTIVE", "200 Gb/sec (4X HDR)", 10);
    sysfs.write("net/ib1/address", "00:00:10:29:fe:80:00:00:00:00:00:00:0c:42:a1:03:00:17:00:0a");
    sysfs
}

#[test]
fn the_fastest_ports_are_the_rails_although_none_has_an_address() {
    let rails = infiniband_host().rails(&[], &[("eno1", MANAGEMENT)]);
    assert_eq!(rails, ["eno1 mlx5_2 0", "eno1 mlx5_10 0"]);
}

#[test]
fn ports_can_be_named_directly_or_by_their_ipoib_nics() {
    let sysfs = infiniband_host();
    let rails = sysfs.rails(&["mlx5_2:2", "mlx5_1:1"], &[("eno1", MANAGEMENT)]);
    assert_eq!(rails, ["eno1 mlx5_2:2 0", "eno1 mlx5_1 0"]);
    let rails = sysfs.rails(&["mlx5_2", "ib1"], &[("ib1", "10.1.0.7")]);
    assert_eq!(rails, ["ib1 mlx5_2 0", "ib1 mlx5_10 0"]);
}

#[test]
fn roce_sends_from_the_v2_gid_of_its_nic_or_else_from_a_routable_one() {
    let sysfs = Sysfs::new();
    sysfs.roce("mlx5_0", "100 Gb/sec (2X HDR)", &["10.0.0.7", "10.9.0.7"]);
    sysfs.roce("mlx5_1", "100 Gb/sec (2X HDR)", &[]);
    sysfs.port(
        "irdma0",
        ["Ethernet", "4: ACTIVE", "100 Gb/sec (4X EDR)"],
        &[("IB/RoCE v1", "::1")],
    );
    let nics = [("vlan9", "10.9.0.7"), ("eno1", MANAGEMENT)];
    assert_eq!(sysfs.rails(&["vlan9", "eno1"], &nics), ["vlan9 mlx5_0 5", "eno1"]);
    assert_eq!(sysfs.rails(&[], &nics[1..]), ["eno1 mlx5_0 3", "eno1 mlx5_1 1"]);
}

#[test]
fn a_host_without_devices_keeps_its_rails() {
    let nics = [("eth0", "10.0.0.7"), ("eth1", "10.1.0.7")];
    assert_eq!(Sysfs::new().rails(&[], &nics), ["eth0", "eth1"]);
}

/// An agent on a thread of this process, with workers from the start. No emulator is fast enough to get any otherwise.
fn start_agent(options: Options, setup: NetworkSetup) -> JoinHandle<()> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let local = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None).unwrap();
    net::bind(&local, &driftsum_ipc::socket_address(&options)).unwrap();
    net::listen(&local, 2).unwrap();
    thread::spawn(move || {
        poll(&mut [PollFd::new(&local, PollFlags::IN)], None).unwrap();
        let (signals, cores) = (Signals::new().unwrap(), Some(Cores::exactly(3)));
        agent::serve(options, local, Ok(setup), signals, None, cores).unwrap();
    })
}

#[test]
#[ignore = "it needs a device, so `./x rdma` runs it in a guest"]
fn workers_send_and_receive_exact_sums() {
    // The first host has two ranks, so it sends sums, where the others send their inputs.
    const HOSTS: [&str; 4] = ["a", "a", "b", "c"];
    const PATIENCE: Duration = Duration::from_secs(300);
    let (mut seeds, mut agents) = (Vec::new(), Vec::new());
    for &host in &HOSTS[1..] {
        let options = Options {
            token: Token::new("secret"),
            seeds: seeds.clone(),
            nics: Vec::new(),
            port: None,
            host: Some(host.into()),
            settings: Settings {
                world_size: 4,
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
            transport: Transport::Rdma,
            compresses: true,
        };
        let setup = NetworkSetup::discover(&options).unwrap();
        assert!(setup.rdma.rails.iter().all(Result::is_ok));
        seeds.push(setup.me.rails[0].to_string());
        agents.push(start_agent(options, setup));
    }
    let run_rank = |rank: u32| {
        let options = driftsum::Options::new().rank(rank).world_size(4).token("secret");
        let comm = options.host(HOSTS[rank as usize]).patience(PATIENCE).init().unwrap();
        for step in 0..20 {
            let number = |rank, at: u32| (at ^ step).wrapping_mul(2_654_435_761).rotate_left(rank);
            // The large ones span several windows of a segment.
            let count = if step % 10 == 9 { 5_000_000 } else { 300_000 + step };
            let mut buffer = Vec::from_iter((0..count).map(|at| number(rank, at)));
            comm.all_reduce(&mut buffer, driftsum::Op::Sum).unwrap();
            let sum = |at| (0..4).map(|rank| number(rank, at)).fold(0, u32::wrapping_add);
            assert!(buffer.into_iter().eq((0..count).map(sum)), "step {step}");
        }
        comm.close().unwrap();
    };
    thread::scope(|scope| (0..4).for_each(|rank| drop(scope.spawn(move || run_rank(rank)))));
    agents.into_iter().for_each(|agent| agent.join().unwrap());
}

fn open_ports(arrivals: &Arc<Arrivals>) -> (Rdma, Workers) {
    let workers = Workers::new(Poller::new().unwrap().registry, Cores::exactly(2)).unwrap();
    let mut rails = vec![([127, 0, 0, 1].into(), "lo".into())];
    let mut rdma =
        Rdma::open(&Ports::list("/sys".as_ref()), &[], &mut rails, &mut Default::default());
    rdma.start(&workers.pool, arrivals);
    (rdma, workers)
}

/// Both ends of a lane that goes from a port to itself, once its probe has arrived.
fn open_lane(rdma: &Rdma) -> [Arc<Pairs>; 2] {
    let sockets = || <[_; 2]>::from(Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap());
    let [sender, receiver] = sockets().map(|socket| {
        let (id, peer, address) = (LaneId(0), AgentId(0), ([127, 0, 0, 1], 0).into());
        rdma.pairs_for(&Arc::new(PrimaryConnection { id, socket, peer, address, rail: 0 })).unwrap()
    });
    while !sender.is_ready() {
        if sender.starts_dialling() {
            let [dialled, accepted] = sockets();
            let keys =
                |send, receive| Keys { send, receive, format: Format::Clear, lane_name: [0; 16] };
            setup::dialled(&sender, dialled, keys([1; 32], [2; 32]));
            setup::accepted(Some(&receiver), accepted, keys([2; 32], [1; 32]));
        }
        thread::sleep(Duration::from_millis(1));
    }
    [sender, receiver]
}

#[test]
#[ignore = "it needs a device, so `./x rdma` runs it in a guest"]
fn replacing_a_receive_queue_breaks_its_lanes_only_once() {
    let (rdma, workers) = open_ports(&Arc::default());
    let open = |count| Vec::from_iter((0..count).map(|_| open_lane(&rdma)));
    let tend = || rdma.served[0].tend(&workers.pool);
    let is_broken = |[_, receiver]: &[Arc<Pairs>; 2]| receiver.primary.socket.send(&[0]).is_err();

    let (kept, ended) = (open(nic::MOST_LOST + 8), open(nic::MOST_LOST + 4));
    tend();
    assert!(!kept.iter().any(is_broken));
    drop(ended);
    tend();
    assert!(kept.iter().all(is_broken));
    let successors = open(1);
    drop(kept);
    tend();
    assert!(!successors.iter().any(is_broken));
}

#[test]
#[ignore = "it needs a device, so `./x rdma` runs it in a guest"]
fn a_burst_of_frames_of_all_sizes_arrives_whole_and_holds_a_bounded_number_of_buffers() {
    let arrivals = Arc::default();
    let (rdma, _workers) = open_ports(&arrivals);
    let [sender, receiver] = open_lane(&rdma);

    let segment = Arc::new(Segment::create(20 << 20).unwrap());
    // SAFETY: that is the whole segment, and nothing else uses it yet.
    let bytes = unsafe { std::slice::from_raw_parts_mut(segment.as_ptr(), 20 << 20) };
    blake3::Hasher::new().finalize_xof().fill(bytes);
    let input = Input::new(Some(&segment), segment.span(0, 20 << 20)).unwrap().with_checksums();
    // The longest payloads start just before the end of a window of registered memory.
    let payload = |number: u32| {
        let (start, len) = match u64::from(number) {
            at @ ..=300 if at % 100 == 0 => {
                ((8 << 20) * (1 + at / 100 % 2) - 1, MAX_PAYLOAD_BYTES as u64)
            }
            at @ ..300 => (at * 60_001, 1024 + at * 31),
            at => (at * 30_001, nic::LEAST_HELD_BYTES as u64 + at - 301),
        };
        HostMemory::default().read(&input, start..start + len)
    };
    // A packet's first field is a number, by which each payload is matched with its own packet.
    let packet = |at: u32| Packet::decode(&postcard::to_stdvec(&(at, [0u8; 32])).unwrap()).unwrap();
    let number = |packet: Packet| -> u32 {
        postcard::from_bytes(&postcard::to_stdvec(&packet).unwrap()).unwrap()
    };
    let burst = |numbers: Range<u32>| {
        sender.send(numbers.clone().map(|at| (packet(at), Some(payload(at)))).collect());
        let (mut arrived, mut more) = (Vec::new(), Vec::new());
        while arrived.len() < numbers.len() {
            thread::sleep(Duration::from_millis(10));
            arrivals.collect(&mut more);
            arrived.extend(more.drain(..).map(|event| match event {
                Event::Frame(_, packet, Some(value)) => (number(packet), value),
                _ => panic!("a frame was garbled"),
            }));
        }
        arrived.sort_by_key(|(number, _)| *number);
        assert!(numbers.zip(&arrived).all(|(at, (_, value))| value.bytes() == payload(at).bytes()));
        arrived
    };
    let held = || Arc::strong_count(&receiver.nic.held) - 1;

    let mostly_small = burst(0..300);
    assert_eq!(held(), 3, "only the longest payloads keep their buffers");
    let large = burst(300..310 + nic::MOST_HELD as u32);
    // Each worker may pass the limit by one.
    assert!((nic::MOST_HELD..=nic::MOST_HELD + 2).contains(&held()));
    drop((mostly_small, large));
    assert_eq!(held(), 0);
}
