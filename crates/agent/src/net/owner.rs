//! Asks the kernel who is at the other end of a connection on loopback.

use std::net::{SocketAddr, SocketAddrV4};

use rustix::net::netlink;

use super::routes::ask_kernel;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// A socket in a later state may have been closed, and is then listed as root's.
const ESTABLISHED: u8 = 1;

/// Whether the other end of a TCP connection is an open socket of our own user, on this machine.
pub fn is_own_user(local: SocketAddr, remote: SocketAddr) -> bool {
    // An agent without a token listens on 127.0.0.1 alone.
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else { return false };
    let user = ask_owner(remote, local).unwrap_or_else(|| read_owner(remote, local));
    user == Some(rustix::process::geteuid().as_raw())
}

/// The user of the socket at `from`, if it is connected to `to`. The outer `None` means that the kernel has not said.
fn ask_owner(from: SocketAddrV4, to: SocketAddrV4) -> Option<Option<u32>> {
    // An `inet_diag_req_v2`, for any state, NIC and cookie. The answer is an `inet_diag_msg`.
    let mut body = vec![libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 0, 0, !0, !0, !0, !0];
    body.extend([from, to].map(|it| it.port().to_be_bytes()).as_flattened());
    for end in [from, to] {
        body.extend(end.ip().octets().into_iter().chain([0; 12]));
    }
    body.extend([0; 4].into_iter().chain([!0; 8]));
    let (kind, answer) = ask_kernel(Some(netlink::SOCK_DIAG), SOCK_DIAG_BY_FAMILY, body)?;
    let user = answer.get(64..)?.first_chunk().filter(|_| kind == SOCK_DIAG_BY_FAMILY)?;
    Some((answer[1] == ESTABLISHED).then(|| u32::from_ne_bytes(*user)))
}

/// The same from the list of all sockets, which is slow, for a kernel without `tcp_diag`.
fn read_owner(from: SocketAddrV4, to: SocketAddrV4) -> Option<u32> {
    let [from, to] = [from, to]
        .map(|it| format!("{:08X}:{:04X}", u32::from_ne_bytes(it.ip().octets()), it.port()));
    let read = |folder| std::fs::read_to_string(format!("/proc/{folder}/net/tcp"));
    let table = read("thread-self").or_else(|_| read("self")).ok()?;
    let (_, rest) = table.split_once(&format!("{from} {to} {ESTABLISHED:02X} "))?;
    rest.split_whitespace().nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_socket_has_an_owner() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (local, remote) = (caller.peer_addr().unwrap(), caller.local_addr().unwrap());
        assert!(is_own_user(local, remote));
        caller.shutdown(std::net::Shutdown::Both).unwrap();
        assert!(!is_own_user(local, remote));
    }
}
