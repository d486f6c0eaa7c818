//! Handshakes on paths that lose some packets. A socket filter stands for the path.

use std::io::Write;
use std::net::TcpListener;

use driftsum_protocol::AgentId;
use socket2::SockFilter;

use super::*;

/// Well below [`HANDSHAKE_TIMEOUT`].
const HANG: Duration = Duration::from_secs(30);

/// Makes a socket, and those that it accepts, lose each arriving packet that has more than this many bytes.
fn lose_packets_over(socket: &Socket, bytes: u32) {
    use libc::{BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};
    let program = [
        SockFilter::new((BPF_LD | BPF_LEN) as u16, 0, 0, 0),
        SockFilter::new((BPF_JMP | BPF_JGT) as u16, 0, 1, bytes),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ];
    socket.attach_filter(&program).unwrap();
}

/// A connector that can dial itself.
struct Rig {
    poller: Poller,
    connector: Connector,
    address: SocketAddr,
}

impl Rig {
    fn new() -> Rig {
        let (poller, listener) = (Poller::new().unwrap(), socket::listen(true, Some(0)).unwrap());
        let address = listener.local_addr().unwrap().as_socket().unwrap();
        let (id, order, rails) = (AgentId(1), Default::default(), [address].into());
        let me = PeerAddress { id, rack: None, order, rails };
        let connector =
            Connector::new(&poller, vec![listener], Arc::default(), Token::new("secret"), me)
                .unwrap();
        Rig { poller, connector, address }
    }

    fn dial(&mut self, address: SocketAddr) {
        self.connector
            .start(&self.poller, Dial::new(Way::to(address), Purpose::Lane(AgentId(1), 0)));
    }

    /// Runs until the dial has ended, and returns whether it gave a lane.
    fn connects(&mut self) -> bool {
        let (Rig { poller, connector, .. }, mut ready) = (self, Vec::new());
        while poller.now() < HANG {
            poller.wait(connector.deadline().into_iter().chain([HANG]).min(), &mut ready).unwrap();
            for ready in &ready {
                match ready.source {
                    Source::PeerListener => connector.accept(poller),
                    Source::Handshake(id) => connector.advance(id),
                    _ => {}
                }
            }
            connector.expire(poller, poller.now());
            for outcome in connector.outcomes.drain(..) {
                match outcome {
                    Outcome::Connected { dial: Some(_), .. } => return true,
                    Outcome::Failed(..) => return false,
                    _ => {}
                }
            }
        }
        panic!("the dial hangs");
    }
}

#[test]
fn a_dialler_finds_out_that_the_listener_has_given_the_handshake_up() {
    let (mut rig, listener) = (Rig::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    rig.dial(listener.local_addr().unwrap());
    // No ack reaches the far end, so it times out, and goes without a reset.
    let mut far_end = Socket::from(listener.accept().unwrap().0);
    lose_packets_over(&far_end, 0);
    far_end.set_tcp_user_timeout(Some(Duration::from_millis(100))).unwrap();
    far_end.write_all(&[0]).unwrap();
    assert!(!rig.connects());
}

#[test]
fn a_path_that_loses_full_size_packets_gets_no_lane() {
    for (segment_bytes, most_bytes, works) in
        [(1460, 1200, false), (8960, 1500, false), (8960, 8900, false), (1460, 1 << 16, true)]
    {
        let mut rig = Rig::new();
        rig.connector.listeners[0].set_tcp_mss(segment_bytes).unwrap();
        lose_packets_over(&rig.connector.listeners[0], most_bytes);
        rig.dial(rig.address);
        assert_eq!(rig.connects(), works, "segments of {segment_bytes}, a path for {most_bytes}");
    }
}

#[test]
fn a_path_that_loses_full_size_packets_on_the_way_back_gets_no_lane() {
    let mut rig = Rig::new();
    rig.dial(rig.address);
    rig.connector.pending.values().for_each(|dialler| lose_packets_over(&dialler.socket, 1200));
    assert!(!rig.connects());
}
