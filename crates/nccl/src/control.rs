//! Authenticated notes between the two ends of a connection.
//!
//! Notes go over UDP, since each holds its writer's whole state and any NIC may be the dead one. A note normally goes to
//! the one address of the peer that has lately been quickest. A repeated note, and the answer to it, go to all.
//!
//! A datagram is a [`Header`], a [`Note`] and a tag over both. Only the header is read before the tag is checked.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use driftsum_detour::{Plan, Report};
use driftsum_ipc::auth::{self, Nonce, Side};
use driftsum_ipc::{Token, version};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use crate::abi::Handle;

pub const MOST_DATAGRAM_BYTES: usize = 2048;
const MOST_ADDRESSES: usize = 12;
const TAG_BYTES: usize = blake3::OUT_LEN;
/// The kernel gives at most what it allows.
const BUFFER_BYTES: usize = 4 << 20;

/// Names one end of a connection. It is random, and never 0.
pub type EndId = u64;
pub type Key = [u8; 32];

/// Where a process takes notes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contact {
    port: u16,
    addresses: Vec<IpAddr>,
}

impl Contact {
    pub fn is_valid(&self) -> bool {
        (1..=MOST_ADDRESSES).contains(&self.addresses.len())
    }

    pub fn first(&self) -> SocketAddr {
        (self.addresses[0], self.port).into()
    }
}

/// What our `listen` puts in a handle.
#[derive(Serialize, Deserialize)]
pub struct Ticket {
    /// Tells this release's handles from any others.
    mark: [u8; 4],
    pub listener: EndId,
    pub nonce: Nonce,
    pub contact: Contact,
}

impl Ticket {
    /// The rest of a handle is left for `connect`, to find its work again.
    pub const BYTES: usize = size_of::<Handle>() - size_of::<EndId>();

    pub fn new(listener: EndId, nonce: Nonce, contact: Contact) -> Ticket {
        Ticket { mark: Ticket::mark(), listener, nonce, contact }
    }

    fn mark() -> [u8; 4] {
        *blake3::hash(version().as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
    }

    /// With as many of the addresses as fit.
    pub fn into_handle(mut self) -> Handle {
        let mut handle = [0; _];
        while postcard::to_slice(&self, &mut handle[..Ticket::BYTES]).is_err() {
            self.contact.addresses.pop();
        }
        handle
    }

    pub fn from_handle(handle: &Handle) -> Option<Ticket> {
        let ticket: Ticket = postcard::from_bytes(&handle[..Ticket::BYTES]).ok()?;
        (ticket.mark == Ticket::mark() && ticket.contact.is_valid()).then_some(ticket)
    }
}

/// The key of a connection's tags. It takes both the token and the nonce of the listener's handle.
pub fn key(token: &Token, nonce: &Nonce) -> Key {
    auth::proof(token, Side::NcclPlugin, nonce, &Nonce::default()).into()
}

/// The key of [`Note::Refusal`], which somebody with another token must be able to check.
pub fn refusal_key(nonce: &Nonce) -> Key {
    blake3::derive_key("driftsum 2027-01 refusal of a caller by the plugin", nonce)
}

/// How a sender introduces itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub contact: Contact,
    /// [`driftsum_detour::Board::host`].
    pub host: u64,
    /// Its NIC for each route, and the bytes a second that the NIC claims.
    pub nics: Vec<(usize, f32)>,
}

#[derive(Serialize, Deserialize)]
pub enum Note {
    Hello(Hello),
    /// The hello's tag was wrong.
    Refusal,
    Plan(Plan),
    Report(Report),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub to: EndId,
    pub from: EndId,
    /// The writer's [`Contact::port`].
    pub port: u16,
    /// To which of the reader's addresses this copy was sent.
    via: u8,
    /// By which of the writer's addresses the latest note reached it first.
    quickest: u8,
}

pub struct Datagram<'a> {
    pub header: Header,
    tagged: &'a [u8],
    note: &'a [u8],
    tag: [u8; TAG_BYTES],
}

impl Datagram<'_> {
    pub fn parse(bytes: &[u8]) -> Option<Datagram<'_>> {
        let (tagged, &tag) = bytes.split_last_chunk()?;
        let (header, note) = postcard::take_from_bytes(tagged).ok()?;
        Some(Datagram { header, tagged, note, tag })
    }

    pub fn open(&self, key: &Key) -> Option<Note> {
        let is_true = blake3::keyed_hash(key, self.tagged) == self.tag;
        is_true.then(|| postcard::from_bytes(self.note).ok())?
    }
}

/// A process's sockets.
pub struct Sockets {
    pub inward: UdpSocket,
    /// One for each place in a peer's list of addresses. Packets that wait at a slow or dead NIC fill their socket's
    /// buffer, and must not hold up those for other NICs.
    outward: Vec<UdpSocket>,
    has_ipv6: bool,
    pub contact: Contact,
}

impl Sockets {
    /// `data_nics` are the names of the wrapped plugin's devices. Notes prefer any other NIC, where no data queues.
    pub fn new(data_nics: &[&str]) -> io::Result<Sockets> {
        let mut nics = crate::interfaces()?;
        nics.retain(|nic| !crate::is_local(nic));
        nics.sort_by_key(|nic| data_nics.contains(&nic.name.as_str()));
        let mut addresses = Vec::from_iter(nics.iter().take(MOST_ADDRESSES).map(|nic| nic.ip()));
        if addresses.is_empty() {
            addresses.push(Ipv4Addr::LOCALHOST.into());
        }
        let any =
            || bind(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| bind(Ipv4Addr::UNSPECIFIED.into()));
        let (inward, outward) =
            (any()?, (0..MOST_ADDRESSES).map(|_| any()).collect::<Result<_, _>>()?);
        let local = inward.local_addr()?;
        let contact = Contact { port: local.port(), addresses };
        Ok(Sockets { inward, outward, has_ipv6: local.is_ipv6(), contact })
    }

    /// Tells a caller that its hello did not prove the token.
    pub fn refuse(&self, hello: &Datagram, source: IpAddr, nonce: &Nonce) {
        let Header { to, from, port, .. } = hello.header;
        let header = Header { to: from, from: to, port: self.contact.port, via: 0, quickest: 0 };
        self.send(header, &Note::Refusal, &refusal_key(nonce), (source, port));
    }

    fn send(&self, header: Header, note: &Note, key: &Key, (ip, port): (IpAddr, u16)) {
        let mut bytes = [0; MOST_DATAGRAM_BYTES];
        let room = &mut bytes[..MOST_DATAGRAM_BYTES - TAG_BYTES];
        let tagged = postcard::to_slice(&(header, note), room).expect("every note fits");
        let (len, tag) = (tagged.len(), blake3::keyed_hash(key, tagged));
        bytes[len..len + TAG_BYTES].copy_from_slice(tag.as_bytes());
        let ip = match ip {
            IpAddr::V4(ip) if self.has_ipv6 => ip.to_ipv6_mapped().into(),
            _ => ip,
        };
        // A note that can't be sent is as good as lost, and will be repeated.
        let _ =
            self.outward[usize::from(header.via)].send_to(&bytes[..len + TAG_BYTES], (ip, port));
    }
}

fn bind(any: IpAddr) -> io::Result<UdpSocket> {
    let address = SocketAddr::new(any, 0);
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if any.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Whether a host answers that nothing takes notes there. That tells a process which has ended from one that is paused.
/// It takes a tenth of a second.
pub fn is_refused(peer: SocketAddr) -> bool {
    let any: IpAddr =
        if peer.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let knock = bind(any).and_then(|it| it.connect(peer).and_then(|()| it.send(&[])).map(|_| it));
    std::thread::sleep(Duration::from_millis(100));
    let error = knock.and_then(|it| it.take_error()).ok().flatten();
    error.is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused)
}

/// One end's way to the other.
pub struct Line {
    pub key: Key,
    pub ours: EndId,
    pub theirs: EndId,
    pub peer: Contact,
    /// Where notes go, and [`Header::quickest`].
    via: u8,
    quickest: u8,
    /// The last note that was heard was a repeat, and has had no answer yet.
    answers_repeat: bool,
}

impl Line {
    pub fn new(key: Key, ours: EndId, theirs: EndId, peer: Contact) -> Line {
        Line { key, ours, theirs, peer, via: 0, quickest: 0, answers_repeat: false }
    }

    /// Where notes have lately reached the peer.
    pub fn address(&self) -> SocketAddr {
        (self.peer.addresses[usize::from(self.via)], self.peer.port).into()
    }

    /// The first copy of a note has come.
    pub fn handle_news(&mut self, header: Header, is_repeat: bool) {
        self.via = header.quickest.min(self.peer.addresses.len() as u8 - 1);
        self.quickest = header.via;
        self.answers_repeat |= is_repeat;
    }

    pub fn send(&mut self, sockets: &Sockets, note: &Note, is_repeat: bool) {
        let goes_everywhere = std::mem::take(&mut self.answers_repeat) || is_repeat;
        let (to, from, port) = (self.theirs, self.ours, sockets.contact.port);
        for (via, &ip) in (0..).zip(&self.peer.addresses) {
            if goes_everywhere || via == self.via {
                let header = Header { to, from, port, via, quickest: self.quickest };
                sockets.send(header, note, &self.key, (ip, self.peer.port));
            }
        }
    }
}
