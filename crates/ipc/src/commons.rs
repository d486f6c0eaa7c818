//! Memory that all of a job's processes on one host can write, with no agent to hand it out.
//!
//! Whichever process holds a certain abstract socket passes the memory's descriptor to those that call. If that process
//! dies, another takes the socket. So the memory lasts as long as any of its users, and leaves nothing behind.

use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::ProtFlags;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

use crate::mapping::Mapping;
use crate::{Receiver, Token, auth, split, version};

/// How long a process tries to get the memory from a holder that doesn't answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often each user sees whether the socket has become free.
const TAKE_OVER_EVERY: Duration = Duration::from_millis(250);

/// One `T` that processes share. They must have the same user, network namespace, token and version.
pub struct Commons<T> {
    map: Mapping,
    content: PhantomData<T>,
}

impl<T: Sync> Commons<T> {
    /// Finds the job's `T` on this host or makes it, and from then on helps others to find it.
    ///
    /// # Safety
    /// `T` must consist of atomic integers.
    pub unsafe fn join(token: &Token) -> io::Result<Commons<T>> {
        let (address, began) = (Self::address(token)?, Instant::now());
        let (file, mut listener) = loop {
            if let Ok(listener) = listen(&address) {
                break (create(size_of::<T>())?, Some(listener));
            }
            match call(&address).and_then(|holder| answer(holder, PATIENCE)) {
                Ok(file) => break (file, None),
                // A stopped process may hold the socket, and must not keep this one from starting.
                Err(_) if began.elapsed() >= PATIENCE => break (create(size_of::<T>())?, None),
                Err(_) => std::thread::sleep(PATIENCE / 500),
            }
        };
        let (commons, file) = (Self::map(&file)?, Arc::new(file));
        std::thread::Builder::new().name("driftsum-share".into()).spawn(move || {
            loop {
                if let Some(listener) = listener.take().or_else(|| listen(&address).ok()) {
                    serve(&listener, &file);
                }
                std::thread::sleep(TAKE_OVER_EVERY);
            }
        })?;
        Ok(commons)
    }

    fn address(token: &Token) -> io::Result<SocketAddrUnix> {
        let what = format!("{} {} {}", version(), std::any::type_name::<T>(), token.job());
        let hash = blake3::keyed_hash(&token.key("driftsum 2027-01 commons"), what.as_bytes());
        let name = format!("driftsum-commons-{}", &hash.to_hex()[..32]);
        Ok(SocketAddrUnix::new_abstract_name(name.as_bytes())?)
    }

    fn map(file: &OwnedFd) -> io::Result<Commons<T>> {
        let is_sealed = fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK);
        if !is_sealed || fs::fstat(file)?.st_size as usize != size_of::<T>() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "shared memory of another size",
            ));
        }
        let map = Mapping::new(file, size_of::<T>(), ProtFlags::READ | ProtFlags::WRITE)?;
        Ok(Commons { map, content: PhantomData })
    }
}

/// A look at a [`Commons`] by a process that doesn't join it, and that must never wait.
pub struct Visit<T>(Receiver, PhantomData<T>);

impl<T: Sync> Visit<T> {
    /// Asks for the job's `T` on this host. Fails if no process has joined it.
    pub fn begin(token: &Token) -> io::Result<Visit<T>> {
        Ok(Visit(call(&Commons::<T>::address(token)?)?, PhantomData))
    }

    /// Takes the answer, or fails if it has yet to come.
    ///
    /// # Safety
    /// As for [`Commons::join`].
    pub unsafe fn finish(self) -> io::Result<Commons<T>> {
        Commons::map(&answer(self.0, Duration::ZERO)?)
    }
}

impl<T> Deref for Commons<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: the mapping is aligned to a page and has the size of a `T`, for which any bytes at any time will do.
        unsafe { &*self.map.start().cast() }
    }
}

fn create(bytes: usize) -> io::Result<OwnedFd> {
    let file = fs::memfd_create("driftsum", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    fs::ftruncate(&file, bytes as u64)?;
    fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

fn socket(flags: SocketFlags) -> io::Result<OwnedFd> {
    let flags = flags | SocketFlags::CLOEXEC;
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?)
}

fn listen(address: &SocketAddrUnix) -> io::Result<OwnedFd> {
    let listener = socket(SocketFlags::empty())?;
    net::bind(&listener, address)?;
    net::listen(&listener, 64)?;
    Ok(listener)
}

fn call(address: &SocketAddrUnix) -> io::Result<Receiver> {
    let socket = socket(SocketFlags::NONBLOCK)?;
    net::connect(&socket, address)?;
    if !auth::is_same_user(&socket)? {
        auth::close_aside(socket);
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(split(socket).1)
}

fn answer(mut holder: Receiver, patience: Duration) -> io::Result<OwnedFd> {
    holder.receive::<bool>(Some(patience))?.ok_or(io::ErrorKind::TimedOut)?;
    holder.take_descriptor()
}

fn serve(listener: &OwnedFd, file: &Arc<OwnedFd>) {
    let accept = || net::accept_with(listener, SocketFlags::CLOEXEC);
    while let Ok(caller) = rustix::io::retry_on_intr(accept) {
        if auth::is_same_user(&caller).unwrap_or(false) {
            let (mut sender, _) = split(caller);
            sender.push_descriptor(&true, file.clone());
            // A caller that has gone needs nothing.
            let _ = sender.flush(Some(Duration::ZERO));
        } else {
            auth::close_aside(caller);
        }
    }
}
