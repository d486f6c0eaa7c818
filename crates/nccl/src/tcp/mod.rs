//! A plain plugin for TCP, to wrap on clusters that have no other: NCCL doesn't export its own.
//!
//! It has a device for each NIC that `NCCL_SOCKET_IFNAME` allows, and a socket for each connection. It knows nothing of
//! faults. As in `exports`, its functions rely only on being called as NCCL's interface says.
#![allow(unsafe_op_in_unsafe_fn)]

mod nics;
mod stream;

use std::ffi::{c_int, c_void};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Once, OnceLock};

use driftsum_ipc::auth::Nonce;
use socket2::{Domain, Socket, Type};

use self::nics::Nic;
use self::stream::Stream;
use crate::abi::{
    Basics, Calls, Code, Config, HOST_MEMORY, Handle, INVALID_USAGE, Out, Parts, Pointer,
    Properties10, REMOTE_ERROR, SYSTEM_ERROR, Table, Table10,
};
use crate::control::{self, Key};
use crate::explain;

pub static TABLE: Table10 = Table {
    name: Pointer::to(c"TCP".as_ptr()),
    init,
    devices,
    properties,
    listen,
    connect,
    calls: Calls {
        accept,
        register,
        register_dma_buf: None,
        deregister,
        isend,
        irecv,
        iflush: None,
        test,
        close_sender: close::<Stream>,
        close_receiver: close::<Stream>,
        close_listener: close::<Listener>,
        offload: [Pointer::NULL; 2],
    },
    fuse: None,
};

/// Callers that have yet to prove themselves. A further one displaces the oldest.
const MOST_CALLERS: usize = 8;
const MOST_MESSAGE_BYTES: usize = 1 << 30;

static NICS: OnceLock<Vec<Nic>> = OnceLock::new();
static TOKEN: OnceLock<driftsum_ipc::Token> = OnceLock::new();

fn nic(device: c_int) -> &'static Nic {
    &NICS.get().expect("`init` comes first")[device as usize]
}

/// What a caller sends first.
fn proof(nonce: &Nonce) -> Key {
    control::key(TOKEN.get().expect("`init` comes first"), nonce)
}

struct Listener {
    socket: TcpListener,
    proof: blake3::Hash,
    callers: Vec<TcpStream>,
}

impl Listener {
    fn new(nic: &Nic) -> io::Result<(Listener, Handle)> {
        let (socket, nonce) = (TcpListener::bind((nic.address, 0))?, driftsum_ipc::random());
        socket.set_nonblocking(true)?;
        let mut handle = [0; _];
        postcard::to_slice(&(socket.local_addr()?, nonce), &mut handle).expect("that is small");
        Ok((Listener { socket, proof: proof(&nonce).into(), callers: Vec::new() }, handle))
    }

    fn accept(&mut self) -> io::Result<Option<TcpStream>> {
        if let Ok((caller, _)) = self.socket.accept() {
            caller.set_nonblocking(true)?;
            self.callers.insert(0, caller);
            self.callers.truncate(MOST_CALLERS);
        }
        let mut given = Key::default();
        let is_true = |caller: &TcpStream| {
            caller.peek(&mut given).is_ok_and(|len| len == given.len()) && self.proof == given
        };
        let Some(index) = self.callers.iter().position(is_true) else { return Ok(None) };
        let mut caller = self.callers.swap_remove(index);
        caller.read_exact(&mut given).map(|()| Some(caller))
    }
}

/// A `connect` that is under way.
struct Caller {
    socket: TcpStream,
    proof: Key,
}

impl Caller {
    fn new(nic: &Nic, handle: &Handle) -> io::Result<Caller> {
        static SAID: Once = Once::new();
        let (peer, nonce): (SocketAddr, Nonce) =
            postcard::from_bytes(handle).map_err(io::Error::other)?;
        nics::check_path(nic.address, peer.ip(), NICS.get().expect("`init` comes first"))
            .inspect_err(|reason| SAID.call_once(|| _ = explain(INVALID_USAGE, reason)))
            .map_err(io::Error::other)?;
        let socket = Socket::new(Domain::for_address(peer), Type::STREAM.nonblocking(), None)?;
        socket.bind(&SocketAddr::new(nic.address, 0).into())?;
        match socket.connect(&peer.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => Ok(Caller { socket: socket.into(), proof: proof(&nonce) }),
        }
    }

    /// A new socket takes so few bytes whole, and none before it is connected.
    fn has_connected(&mut self) -> io::Result<bool> {
        match self.socket.write_all(&self.proof) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }
}

unsafe extern "C" fn init(_logger: Pointer, _profiler: Pointer) -> Code {
    TOKEN.get_or_init(crate::token);
    match nics::list() {
        Ok(nics) => _ = NICS.set(nics),
        Err(reason) => return explain(INVALID_USAGE, reason),
    }
    0
}

unsafe extern "C" fn devices(count: Out<c_int>) -> Code {
    count.set(Ok(NICS.get().map_or(0, Vec::len) as c_int))
}

unsafe extern "C" fn properties(device: c_int, out: Out<c_void>) -> Code {
    let Nic { name, pci_path, mbit_per_s, .. } = nic(device);
    let basics = Basics {
        name: name.as_ptr(),
        pci_path: pci_path.as_ref().map_or(std::ptr::null(), |path| path.as_ptr()),
        guid: device as u64,
        memory_kinds: HOST_MEMORY,
        mbit_per_s: *mbit_per_s,
        most_connections: 1 << 16,
        most_grouped_receives: 1,
        ..Basics::default()
    };
    out.cast().set(Ok(Properties10 {
        basics,
        parts: Parts::one(device),
        most_p2p_bytes: MOST_MESSAGE_BYTES,
        most_collective_bytes: MOST_MESSAGE_BYTES,
        tail: [],
    }))
}

unsafe extern "C" fn listen(device: c_int, handle: Out<Handle>, listener: Out<Pointer>) -> Code {
    listener.set(Listener::new(nic(device)).or(Err(SYSTEM_ERROR)).map(|(it, ticket)| {
        handle.set(Ok(ticket));
        Pointer::boxed(it)
    }))
}

unsafe extern "C" fn connect(
    device: c_int,
    _config: *const Config,
    handle: Out<Handle>,
    sender: Out<Pointer>,
    _offload: Out<Pointer>,
) -> Code {
    // The caller waits in the end of the handle for the next attempt.
    let mut ticket = handle.get();
    let kept = std::mem::take(ticket.last_chunk_mut().expect("a handle is longer"));
    let kept = Pointer(std::ptr::with_exposed_provenance_mut(usize::from_ne_bytes(kept)));
    let mut attempt = || {
        let mut caller = match kept.unless_null() {
            Some(kept) => *kept.unbox(),
            None => Caller::new(nic(device), &ticket)?,
        };
        if caller.has_connected()? {
            return Stream::hand_out(caller.socket, true);
        }
        let kept = Pointer::boxed(caller).0.expose_provenance().to_ne_bytes();
        *ticket.last_chunk_mut().expect("a handle is longer") = kept;
        Ok(Pointer::NULL)
    };
    let outcome = attempt();
    handle.set(Ok(ticket));
    sender.set(outcome.or(Err(REMOTE_ERROR)))
}

unsafe extern "C" fn accept(listener: Pointer, receiver: Out<Pointer>, _: Out<Pointer>) -> Code {
    let socket = (*listener.0.cast::<Listener>()).accept();
    let end = socket.and_then(|it| it.map_or(Ok(Pointer::NULL), |it| Stream::hand_out(it, false)));
    receiver.set(end.or(Err(SYSTEM_ERROR)))
}

unsafe extern "C" fn register(
    _end: Pointer,
    _data: Pointer,
    _size: usize,
    kind: c_int,
    memory: Out<Pointer>,
) -> Code {
    memory.set(if kind == HOST_MEMORY { Ok(Pointer::NULL) } else { Err(INVALID_USAGE) })
}

extern "C" fn deregister(_end: Pointer, _memory: Pointer) -> Code {
    0
}

unsafe extern "C" fn isend(
    end: Pointer,
    data: Pointer,
    size: usize,
    _tag: c_int,
    _memory: Pointer,
    _profile: Pointer,
    request: Out<Pointer>,
) -> Code {
    request.set(Ok(end.follow::<Stream>().post(data, size)))
}

unsafe extern "C" fn irecv(
    end: Pointer,
    _count: c_int,
    data: *mut Pointer,
    sizes: *mut usize,
    _tags: *mut c_int,
    _memories: *mut Pointer,
    _profiles: *mut Pointer,
    request: Out<Pointer>,
) -> Code {
    request.set(Ok(end.follow::<Stream>().post(*data, *sizes)))
}

unsafe extern "C" fn test(request: Pointer, is_done: Out<c_int>, size: Out<c_int>) -> Code {
    let outcome = request.follow::<Stream>().test_oldest().or(Err(REMOTE_ERROR));
    size.set(outcome.map(|size| size.unwrap_or(0) as c_int));
    is_done.set(outcome.map(|size| size.is_some().into()))
}

unsafe extern "C" fn close<T>(it: Pointer) -> Code {
    drop(it.unbox::<T>());
    0
}
