//! One TCP connection's messages, each its size in 4 bytes and then its data.
//!
//! NCCL polls all of a rank's connections on one thread, which could not copy for several fast NICs. So a large message's
//! data is moved by a thread of its connection's. A small one is moved by the caller, which saves waking that thread.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::slice;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use socket2::SockRef;

use crate::abi::Pointer;
use crate::lock;

const HEADER_BYTES: usize = 4;
const LARGE: usize = 64 << 10;
const WITHOUT_WAITING: libc::c_int = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;

struct Message {
    data: Pointer,
    room: usize,
    header: [u8; HEADER_BYTES],
    /// Of the header and the data together.
    moved: usize,
    /// The thread has the rest.
    is_handed_over: bool,
}

impl Message {
    /// A receiver knows it only once the header has come.
    fn size(&self) -> usize {
        u32::from_le_bytes(self.header) as usize
    }

    fn has_moved(&self) -> bool {
        self.moved == HEADER_BYTES + self.size()
    }

    /// The data that has yet to move.
    fn rest(&self) -> (Pointer, usize) {
        let done = self.moved.saturating_sub(HEADER_BYTES);
        (Pointer(self.data.0.wrapping_byte_add(done)), self.size() - done)
    }
}

struct Mover {
    tasks: Sender<(Pointer, usize)>,
    results: Receiver<io::Result<usize>>,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct State {
    messages: VecDeque<Message>,
    mover: Option<Mover>,
}

/// It is also the request of each of its messages. That will do because the wrapper tests only the oldest.
pub struct Stream {
    socket: Arc<TcpStream>,
    sends: bool,
    state: Mutex<State>,
}

impl Stream {
    pub fn hand_out(socket: TcpStream, sends: bool) -> io::Result<Pointer> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        Ok(Pointer::boxed(Stream { socket: Arc::new(socket), sends, state: Mutex::default() }))
    }

    /// Returns the request.
    ///
    /// # Safety
    /// The memory is the stream's until the message has ended, or the stream is dropped.
    pub unsafe fn post(&self, data: Pointer, room: usize) -> Pointer {
        let data = data.unless_null().unwrap_or(Pointer(std::ptr::dangling_mut()));
        let header = if self.sends { room as u32 } else { 0 }.to_le_bytes();
        let message = Message { data, room, header, moved: 0, is_handed_over: false };
        lock(&self.state).messages.push_back(message);
        Pointer::to(self)
    }

    /// The oldest message's size, once it has been moved.
    pub fn test_oldest(&self) -> io::Result<Option<usize>> {
        let state = &mut *lock(&self.state);
        while !state.messages[0].has_moved() {
            match self.step(state) {
                Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    return Ok(None);
                }
                outcome => outcome?,
            }
        }
        Ok(state.messages.pop_front().map(|message| message.size()))
    }

    fn step(&self, State { messages, mover }: &mut State) -> io::Result<()> {
        let message = &mut messages[0];
        let has_header = message.moved >= HEADER_BYTES;
        if has_header && message.size() > message.room {
            return Err(io::Error::other("a message is larger than its receive"));
        }
        let moved = if has_header && message.size() >= LARGE {
            let mover = match mover {
                Some(mover) => mover,
                None => mover.insert(self.start_mover()?),
            };
            if !std::mem::replace(&mut message.is_handed_over, true) {
                mover.tasks.send(message.rest()).expect("the thread lives as long as the stream");
            }
            mover.results.try_recv().or(Err(ErrorKind::WouldBlock))??
        } else {
            self.move_some(message)?
        };
        message.moved += moved;
        if moved == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    fn move_some(&self, message: &mut Message) -> io::Result<usize> {
        let (socket, at) = (SockRef::from(&*self.socket), message.moved.min(HEADER_BYTES));
        if self.sends {
            let (data, len) = message.rest();
            // SAFETY: the caller of `post` has lent us the memory.
            let data = unsafe { slice::from_raw_parts(data.0.cast(), len) };
            let data = if message.size() < LARGE { data } else { &[] };
            let parts = [IoSlice::new(&message.header[at..]), IoSlice::new(data)];
            return socket.send_vectored_with_flags(&parts, WITHOUT_WAITING);
        }
        let (data, len) = match &mut message.header[at..] {
            [] => message.rest(),
            header => (Pointer(header.as_mut_ptr().cast()), header.len()),
        };
        // SAFETY: that is the header, or memory that the caller of `post` has lent us.
        let room = unsafe { slice::from_raw_parts_mut(data.0.cast::<MaybeUninit<u8>>(), len) };
        socket.recv_with_flags(room, WITHOUT_WAITING)
    }

    fn start_mover(&self) -> io::Result<Mover> {
        let ((tasks, todo), (done, results)) =
            (mpsc::channel::<(Pointer, usize)>(), mpsc::channel());
        let (socket, sends) = (self.socket.clone(), self.sends);
        let work = move || {
            for (Pointer(data), len) in todo {
                // SAFETY: the caller of `post` has lent us the memory, and dropping the stream waits for this thread.
                let outcome = unsafe {
                    match sends {
                        true => (&*socket).write_all(slice::from_raw_parts(data.cast(), len)),
                        false => (&*socket).read_exact(slice::from_raw_parts_mut(data.cast(), len)),
                    }
                };
                // Nobody listens once the stream is being dropped.
                let _ = done.send(outcome.map(|()| len));
            }
        };
        let thread = std::thread::Builder::new().name("driftsum-tcp".into()).spawn(work)?;
        Ok(Mover { tasks, results, thread })
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if let Some(Mover { tasks, thread, .. }) = lock(&self.state).mover.take() {
            // This wakes the thread. It fails only if the connection has ended, which has woken it already.
            let _ = self.socket.shutdown(Shutdown::Both);
            drop(tasks);
            thread.join().expect("it doesn't panic");
        }
    }
}
