//! TCP sockets, set up the way lanes need them.

use std::io::{self, IoSliceMut, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::time::Duration;

use driftsum_ipc::{DEFAULT_PORT, FALLBACK_PORTS};
use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SendFlags};
use socket2::{Domain, SockAddr, Socket, Type};

use super::exits::NicAddress;
use super::ways::Way;

/// `TCP_USER_TIMEOUT`. On a dead link TCP backs off for minutes, and would notice its recovery late, so we give up early
/// and let the node dial again. A peer that is stopped with a full buffer also loses its lanes, which costs it a
/// handshake when it resumes.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);

/// TCP's least retransmission timeout. Where a switch's queue overflows, a probe or a repair may be lost too, and the
/// default of 200 ms would then hold up the step. The kernel adds the measured RTT, so long paths get longer timeouts.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(20);
/// From Linux 6.15 on. Older kernels refuse it, and keep their default.
const TCP_RTO_MIN_US: libc::c_int = 45;

const BACKLOG: i32 = 4096;

/// What fits an MTU of 1,280. That is the least which IPv6 allows, so tunnels keep to it.
const NARROW_SEGMENT_BYTES: u32 = 1220;

/// Listens on `port`, or else on the first free one of the default range. If that is full, any port will do: others
/// learn it from the agent's peer address.
pub fn listen(loopback_only: bool, port: Option<u16>) -> io::Result<Socket> {
    let listen_on = |port| match loopback_only {
        true => listen_at((Ipv4Addr::LOCALHOST, port).into()),
        // A seed's address need not be on any rail, so every address must answer.
        false => match listen_at((Ipv6Addr::UNSPECIFIED, port).into()) {
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => {
                listen_at((Ipv4Addr::UNSPECIFIED, port).into())
            }
            outcome => outcome,
        },
    };
    let any_default =
        || (DEFAULT_PORT..DEFAULT_PORT + FALLBACK_PORTS).find_map(|p| listen_on(p).ok());
    match port {
        Some(port) => listen_on(port),
        None => any_default().map_or_else(|| listen_on(0), Ok),
    }
}

/// Another listener on the port of `main`, which takes over the connections that come to a NIC's address by that NIC.
pub fn listen_pinned(main: &Socket, nic: &NicAddress) -> io::Result<Socket> {
    let port = plain(main.local_addr()).map_or(0, |address| address.port());
    let address = SocketAddr::new(nic.address, port);
    let socket = new(address)?;
    socket.bind_device_by_index_v4(NonZero::new(nic.index))?;
    socket.set_reuse_address(true)?;
    // Another agent still finds the port taken, since it binds its main listener without this option.
    main.set_reuse_port(true)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}

/// The index of the NIC that a socket is pinned to. Despite its name, the option is the same for IPv6.
pub fn pinned_to(socket: &Socket) -> Option<u32> {
    socket.device_index_v4().ok()?.map(NonZero::get)
}

/// An address in the form that both ends of a connection agree on: IPv4 as such, and IPv6 with no scope.
pub fn plain(address: io::Result<SockAddr>) -> Option<SocketAddr> {
    let address = address.ok()?.as_socket()?;
    Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
}

/// Starts to connect.
pub fn connect(Way { address: to, from, nic, is_narrow, .. }: Way) -> io::Result<Socket> {
    let socket = new(to)?;
    if let Some(nic) = nic {
        socket.bind_device_by_index_v4(NonZero::new(nic))?;
    }
    if let Some(from) = from {
        socket.bind(&SocketAddr::new(from, 0).into())?;
    }
    // The SYN tells the other side too.
    if is_narrow {
        socket.set_tcp_mss(NARROW_SEGMENT_BYTES)?;
    }
    match socket.connect(&to.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// The kernel's figures for a connection. Each is 0 if the call fails, or the kernel is too old to have it.
fn tcp_info(socket: &Socket) -> libc::tcp_info {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is all integers, and the call writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, room) = (socket.as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, room, &raw mut len);
        info
    }
}

/// The kernel's minimum RTT over the last five minutes. Unlike our own samples, it includes no scheduling delay.
pub fn least_rtt(socket: &Socket) -> Option<Duration> {
    // It is all ones before the first sample.
    let micros = Some(tcp_info(socket).tcpi_min_rtt).filter(|it| (1..u32::MAX).contains(it))?;
    Some(Duration::from_micros(micros.into()))
}

/// Whether the kernel has sent segments, and has had none back. One that counts neither says no.
pub fn is_unanswered(socket: &Socket) -> bool {
    let info = tcp_info(socket);
    info.tcpi_segs_out > 0 && info.tcpi_segs_in == 0
}

/// The bytes that have been written, and that the far kernel has yet to acknowledge.
pub fn backlog(socket: &Socket) -> Option<u64> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one integer.
    let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().ok().filter(|_| status == 0)
}

/// The bytes that the kernel has sent again, without those that the far end turned out to have already.
pub fn resent_bytes(socket: &Socket) -> u64 {
    let info = tcp_info(socket);
    let needless = u64::from(info.tcpi_dsack_dups) * u64::from(info.tcpi_snd_mss);
    info.tcpi_bytes_retrans.saturating_sub(needless)
}

/// For how long in all the kernel has had bytes to deliver, without the time in which the far end had no room for them.
pub fn busy_time(socket: &Socket) -> Duration {
    let info = tcp_info(socket);
    Duration::from_micros(info.tcpi_busy_time.saturating_sub(info.tcpi_rwnd_limited))
}

/// The bytes that have reached the far kernel, in order or not, if all segments were full.
pub fn delivered_bytes(socket: &Socket) -> u64 {
    let info = tcp_info(socket);
    u64::from(info.tcpi_delivered) * u64::from(info.tcpi_snd_mss)
}

/// All the bytes that have arrived in order.
pub fn received_bytes(socket: &Socket) -> u64 {
    tcp_info(socket).tcpi_bytes_received
}

/// Makes the socket count as readable only once it has this many bytes, or has ended.
pub fn set_low_water(socket: &Socket, bytes: usize) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as libc::c_int)
}

fn set_option(
    socket: &Socket,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let len = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the call reads `len` bytes, which is all of `value`.
    let status = unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), len)
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Accepted sockets inherit the listener's options.
fn listen_at(address: SocketAddr) -> io::Result<Socket> {
    let socket = new(address)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}

/// Buffer sizes are left to the kernel, which grows them further than it would let us set them.
fn new(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    let micros = MIN_RETRANSMISSION_TIMEOUT.as_micros() as libc::c_int;
    let _ = set_option(&socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, micros);
    // BBR paces by an estimate of its own, which lags behind the node's. Where CUBIC is not allowed, the default stays.
    let _ = socket.set_tcp_congestion(b"cubic");
    Ok(socket)
}

/// Reads and writes a socket with `recv` and `send`, which are cheaper than `read` and `write` and raise no SIGPIPE.
pub struct Stream<'a>(pub &'a Socket);

impl Read for Stream<'_> {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        Ok(net::recv(self.0, room, RecvFlags::empty())?.0)
    }

    fn read_vectored(&mut self, room: &mut [IoSliceMut]) -> io::Result<usize> {
        Ok(net::recvmsg(self.0, room, &mut Default::default(), RecvFlags::empty())?.bytes)
    }
}

impl Write for Stream<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(net::send(self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
