//! The local socket's listener, which any user of the machine can reach.
//!
//! A caller can send descriptors before it has been accepted. Closing its connection closes those too, and that sleeps for
//! as long as the caller likes, for example on a TCP socket with `SO_LINGER`. So the loop never closes a connection of
//! another user, nor the listener, whose backlog may hold some.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::thread::JoinHandleExt;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::thread::{self, JoinHandle};

use driftsum_ipc::auth;
use rustix::io::Errno;
use rustix::net::{Shutdown, SocketFlags, accept_with, shutdown};

/// How many descriptors other users can make the agent hold.
const MAX_UNCLOSED: usize = 16;

/// Cuts a sleeping `close` short. Nothing else uses it.
const INTERRUPT: libc::c_int = libc::SIGURG;

/// Accepts the connections of our own user, and turns all others away.
pub struct Listener {
    /// The agent's own name first, and then those of its ranks.
    sockets: Vec<OwnedFd>,
    /// It starts with the first stranger.
    closer: Option<Closer>,
    /// A stranger that the closer has yet to take. Until it does, further callers wait in the backlog.
    stranger: Option<OwnedFd>,
}

impl Listener {
    pub fn new(socket: OwnedFd) -> Listener {
        Listener { sockets: vec![socket], closer: None, stranger: None }
    }

    /// Accepts from this socket too.
    pub fn add(&mut self, socket: OwnedFd) {
        self.sockets.push(socket);
    }

    /// The next connection, or `None` if that was another user's.
    pub fn accept(&mut self) -> io::Result<Option<OwnedFd>> {
        self.hand_over_stranger()?;
        let accept = |it| accept_with(it, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK);
        let found = self.sockets.iter().map(accept).find(|it| !matches!(it, Err(Errno::AGAIN)));
        let socket = found.unwrap_or(Err(Errno::AGAIN))?;
        if auth::is_same_user(&socket).unwrap_or(false) {
            return Ok(Some(socket));
        }
        tracing::debug!("turned another user's connection away");
        let _ = shutdown(&socket, Shutdown::Both);
        self.stranger = Some(socket);
        self.hand_over_stranger().map(|()| None)
    }

    fn hand_over_stranger(&mut self) -> io::Result<()> {
        if self.stranger.is_some() && self.closer.is_none() {
            self.closer = Some(Closer::start()?);
        }
        if let Some(closer) = &self.closer {
            self.stranger = self.stranger.take().and_then(|socket| closer.take(socket).err());
        }
        if self.stranger.is_some() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        auth::close_aside((std::mem::take(&mut self.sockets), self.stranger.take()));
    }
}

/// A thread that closes connections.
struct Closer {
    queue: SyncSender<OwnedFd>,
    thread: JoinHandle<()>,
}

impl Closer {
    fn start() -> io::Result<Closer> {
        // A signal interrupts a call only if it has a handler.
        signal_hook::flag::register(INTERRUPT, Arc::default())?;
        let (queue, queued) = mpsc::sync_channel(MAX_UNCLOSED);
        let work = move || queued.into_iter().for_each(drop);
        Ok(Closer { queue, thread: thread::Builder::new().name("closer".into()).spawn(work)? })
    }

    /// If the queue is full, it gives the socket back, and interrupts the `close` that holds the queue up.
    fn take(&self, socket: OwnedFd) -> Result<(), OwnedFd> {
        self.queue.try_send(socket).map_err(|error| {
            // SAFETY: the thread's id is valid for as long as we hold its handle.
            unsafe { libc::pthread_kill(self.thread.as_pthread_t() as _, INTERRUPT) };
            let (TrySendError::Full(socket) | TrySendError::Disconnected(socket)) = error;
            socket
        })
    }
}
