use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use driftsum::ErrorKind;
use driftsum_ipc::auth::{Answer, Challenge, Hello};
use driftsum_ipc::{Connection, Segment, SegmentId, Sender, ToAgent, ToRank, socket_address};
use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::{Collective, DataType, Fault, GroupId, Incarnation, Signature};
use rustix::net::SendFlags;
use rustix::process::{Pid, Resource, Rlimit, Signal, Uid, getrlimit, kill_process, setrlimit};

use super::*;

/// Two hosts. The first listens at `port`, and is the other's seed.
fn host(job: &Job, rank: u32, port: u16) -> Options {
    let options = job.rank(rank, rank).seeds([format!("127.0.0.1:{port}")]);
    if rank == 0 { options.port(port) } else { options }
}

fn noise(seed: usize) -> Vec<u8> {
    let mut state = seed as u64;
    let mut next = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 56) as u8
    };
    (0..1 + seed * seed % 5000).map(|_| next()).collect()
}

fn local_socket() -> OwnedFd {
    net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
        .unwrap()
}

fn call_locally(options: &driftsum_ipc::Options) -> OwnedFd {
    let socket = local_socket();
    net::connect(&socket, &socket_address(options)).unwrap();
    socket
}

#[test]
fn idle_strangers_keep_out_neither_peers_nor_steps() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    // More than an agent has places for, wherever this process may hold so many.
    let count = most.map_or(5000, |most| 5000.min(most / 2));
    let (job, port) = (Job::new(2), free_port());
    let ranks = each(0..2, |rank| {
        let mut strangers = Vec::new();
        if rank == 1 {
            let connect = || TcpStream::connect(("127.0.0.1", port));
            wait_until("the seed listens", || connect().is_ok());
            strangers.extend((0..count).map(|_| connect().unwrap()));
        }
        (host(&job, rank, port).init().unwrap(), strangers)
    });
    let (ranks, _strangers): (Vec<_>, Vec<_>) = ranks.into_iter().unzip();
    check_a_step(&ranks);
    close(ranks);
}

#[test]
fn garbage_on_either_socket_only_ends_that_connection() {
    let (job, port) = (Job::new(2), free_port());
    let ranks = job.start(|rank| host(&job, rank, port));
    for seed in 0..300 {
        let mut remote = TcpStream::connect(("127.0.0.1", port)).unwrap();
        let _ = remote.write_all(&[noise(seed), vec![0; 4]].concat());
        let _ = remote.read_to_end(&mut Vec::new());
        let local = call_locally(&job.agent(0, Some(port)));
        net::send(&local, &noise(seed), SendFlags::NOSIGNAL).unwrap();
        let _ = std::fs::File::from(local).read_to_end(&mut Vec::new());
    }
    check_a_step(&ranks);
    close(ranks);
}

#[test]
fn a_host_with_the_wrong_token_is_told_so() {
    let (job, port) = (Job::new(1), free_port());
    let ranks = job.start(|rank| host(&job, rank, port));
    let intruder = Job::new(2);
    assert_eq!(host(&intruder, 1, port).init().err().unwrap().kind(), ErrorKind::Auth);
    check_a_step(&ranks);
    close(ranks);
}

#[test]
fn on_the_default_port_a_wrong_token_is_blamed_at_the_timeout() {
    let job = Job::new(1);
    let ranks = job.start(|rank| job.rank(rank, 0));
    let intruder = Job::new(2).rank(1, 1).timeout(Duration::from_secs(5));
    assert_eq!(intruder.init().err().unwrap().kind(), ErrorKind::Auth);
    close(ranks);
}

#[test]
fn knowing_the_local_sockets_name_is_not_enough() {
    let job = Job::new(1);
    let ranks = job.start(|rank| job.rank(rank, 0));
    let options = job.agent(0, None);
    let (mut sender, mut receiver) = driftsum_ipc::split(call_locally(&options));
    let _: Challenge = receiver.receive(None).unwrap().unwrap();
    let (incarnation, settings) = (Incarnation(1), options.settings);
    sender
        .send(&Hello {
            nonce: [0; 16],
            proof: [0; 32],
            rank: 0,
            incarnation,
            settings,
            encrypts: false,
            closed_run: None,
            past: Default::default(),
            timeout: options.timeout,
            setup: [0; 32],
            seeds: Vec::new(),
        })
        .unwrap();
    let answer: Answer = receiver.receive(None).unwrap().unwrap();
    assert!(matches!(answer.outcome, Err(Fault::Auth(_))) && answer.proof == [0; 32]);
    check_a_step(&ranks);
    close(ranks);
}

/// Runs `work` on a thread that belongs to nobody. Only root can arrange that.
fn as_another_user<R: Send>(work: impl Fn() -> R + Sync) -> Option<R> {
    let nobody = Uid::from_raw(65534);
    each([()], |()| rustix::thread::set_thread_uid(nobody).ok().map(|()| work())).pop()?
}

#[test]
fn another_user_is_neither_served_nor_trusted() {
    let (job, squatted) = (Job::new(1), Job::new(1));
    let address = socket_address(&squatted.agent(0, None));
    let Some(_squatter) = as_another_user(|| {
        let listener = local_socket();
        net::bind(&listener, &address).and_then(|()| net::listen(&listener, 1)).unwrap();
        listener
    }) else {
        return eprintln!("skipped: only root can be two users");
    };
    assert_eq!(squatted.rank(0, 0).init().err().unwrap().kind(), ErrorKind::Auth);

    let ranks = job.start(|rank| job.rank(rank, 0));
    let (socket, address) = (local_socket(), socket_address(&job.agent(0, None)));
    as_another_user(|| net::connect(&socket, &address).unwrap());
    assert_eq!(std::fs::File::from(socket).read(&mut [0; 100]).unwrap(), 0);
    close(ranks);
}

#[test]
fn a_rank_that_breaks_the_rules_is_sent_away() {
    let beyond_its_segment = |sender: &mut Sender| {
        let segment = Segment::create(4096).unwrap();
        sender.push_segment(&ToAgent::Attach(segment.id()), &segment);
        let (collective, dtype) = (Collective::AllGather, DataType::U8);
        let signature = Signature::new(collective, dtype, 100);
        let (group, input) = (GroupId::WORLD, segment.span(4000, 100));
        sender.push(&ToAgent::Request(Request::Call {
            group,
            step: 0,
            signature,
            splits: Default::default(),
            input,
            filled: 100,
        }));
    };
    let not_sealed = |sender: &mut Sender| {
        let file = std::fs::File::open(DRIFTSUM).unwrap();
        sender.push_descriptor(&ToAgent::Attach(SegmentId(1)), Arc::new(file.into()));
    };
    let no_descriptor = |sender: &mut Sender| sender.push(&ToAgent::Attach(SegmentId(1)));
    let nonsense = |sender: &mut Sender| sender.push(&[255u8; 20]);

    let job = Job::new(2);
    let join = |rank| {
        let command = [DRIFTSUM.into(), "agent".into()];
        driftsum_ipc::connect(&job.agent(0, None), rank, Default::default(), &command, &mut || true)
            .unwrap()
    };
    let mut witness = join(0);
    for offend in [beyond_its_segment, not_sealed, no_descriptor, nonsense] {
        let Connection { mut sender, mut receiver, agent_pid } = join(1);
        assert_eq!(agent_pid, witness.agent_pid);
        offend(&mut sender);
        sender.flush(None).unwrap();
        let last = std::iter::from_fn(|| receiver.receive(Some(LONG)).ok()?).last();
        assert!(matches!(last, Some(ToRank::Notice(Notice::Refused(_)))), "{last:?}");
    }
    witness.sender.send(&ToAgent::Request(Request::Close)).unwrap();
}

/// A descriptor whose last `close` sleeps for longer than any test: a TCP connection that is told
/// to linger, and whose bytes nobody reads. It sleeps until the connection's far end, which comes second, is dropped.
fn slow_to_close() -> (OwnedFd, TcpStream) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    net::sockopt::set_socket_recv_buffer_size(&listener, 4096).unwrap();
    let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    net::sockopt::set_socket_send_buffer_size(&near, 4096).unwrap();
    near.set_nonblocking(true).unwrap();
    while near.write(&[0; 4096]).is_ok() {}
    net::sockopt::set_socket_linger(&near, Some(10 * LONG)).unwrap();
    (near.into(), listener.accept().unwrap().0)
}

/// Passes such a descriptor, and keeps no copy of it. Returns its far end.
fn pass_slow_descriptor(socket: OwnedFd) -> TcpStream {
    let ((mut sender, _), (slow, far)) = (driftsum_ipc::split(socket), slow_to_close());
    sender.push_descriptor(&0u8, Arc::new(slow));
    assert!(sender.flush(None).unwrap());
    far
}

#[test]
fn descriptors_that_are_slow_to_close_keep_out_neither_steps_nor_ranks() {
    let job = Job::new(2);
    let mut ranks = job.start(|rank| job.rank(rank, 0));
    let address = socket_address(&job.agent(0, None));
    let agent = Pid::from_raw(ranks[0].agent_pid() as i32).unwrap();
    // The agent is stopped meanwhile, so that it can't turn a caller away before the descriptor has come.
    kill_process(agent, Signal::STOP).unwrap();
    let stat = format!("/proc/{}/stat", ranks[0].agent_pid());
    wait_until("it has stopped", || std::fs::read_to_string(&stat).unwrap().contains(") T "));
    let call = |_| {
        let socket = local_socket();
        net::connect(&socket, &address).unwrap();
        pass_slow_descriptor(socket)
    };
    let far_ends = as_another_user(|| Vec::from_iter((0..100).map(call)));
    kill_process(agent, Signal::CONT).unwrap();
    if far_ends.is_none() {
        eprintln!("skipped: only root can be two users");
    }
    check_a_step(&ranks);
    ranks.pop().unwrap().abort();
    ranks.push(job.rank(1, 0).init().unwrap());
    check_a_step(&ranks);
    close(ranks);
}
