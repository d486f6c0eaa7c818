//! Messages and descriptors over a Unix seqpacket socket.
//!
//! Each message is its length and its postcard encoding. Datagrams cut that stream anywhere, so small messages share
//! one and a large one takes several. A descriptor travels no later than the message that claims it.

use std::collections::VecDeque;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, RecvFlags, ReturnFlags, SendFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Segment, SegmentId};

const DATAGRAM_BYTES: usize = 32 << 10;
const MAX_MESSAGE_BYTES: usize = 16 << 20;
const MAX_UNCLAIMED_DESCRIPTORS: usize = 4;
/// About ten small datagrams, as the kernel counts their memory.
const BACKLOG_BYTES: libc::c_int = 8 << 10;

/// The two halves of a connected socket, which different threads may use. It closes when both are dropped.
pub fn split(socket: OwnedFd) -> (Sender, Receiver) {
    let socket = Arc::new(socket);
    let sender =
        Sender { socket: socket.clone(), queue: Vec::new(), sent: 0, descriptors: VecDeque::new() };
    let receiver = Receiver {
        socket,
        datagram: vec![0; DATAGRAM_BYTES].into(),
        stream: Vec::new(),
        taken: 0,
        descriptors: VecDeque::new(),
    };
    (sender, receiver)
}

/// The sending half. Messages queue up until they are flushed.
#[derive(Debug)]
pub struct Sender {
    socket: Arc<OwnedFd>,
    queue: Vec<u8>,
    sent: usize,
    /// Each with the place in `queue` where its message starts.
    descriptors: VecDeque<(usize, Arc<OwnedFd>)>,
}

impl Sender {
    /// Queues a message.
    pub fn push(&mut self, message: &impl Serialize) {
        let start = self.queue.len();
        self.queue.extend([0; 4]);
        postcard::to_io(message, &mut self.queue).expect("plain data always encodes");
        let len = (self.queue.len() - start - 4) as u32;
        self.queue[start..start + 4].copy_from_slice(&len.to_le_bytes());
    }

    /// Queues a message, and a descriptor for the receiver to take with it.
    pub fn push_descriptor(&mut self, message: &impl Serialize, descriptor: Arc<OwnedFd>) {
        self.descriptors.push_back((self.queue.len(), descriptor));
        self.push(message);
    }

    /// Queues an `Attach` message with its segment, which this process must have created.
    pub fn push_segment(&mut self, attach: &impl Serialize, segment: &Segment) {
        let descriptor = segment.descriptor.clone().expect("only a segment's creator attaches it");
        self.push_descriptor(attach, descriptor);
    }

    /// Queues a message and flushes, waiting for room if need be.
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.push(message);
        self.flush(None).map(drop)
    }

    /// Sends what is queued, waiting at most `timeout` for room. Returns whether all of it has gone.
    pub fn flush(&mut self, timeout: Option<Duration>) -> io::Result<bool> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        while self.sent < self.queue.len() {
            match retry_on_intr(|| self.send_datagram()) {
                Ok(()) => {}
                Err(Errno::AGAIN) if wait(&self.socket, PollFlags::OUT, deadline)? => {}
                // Linux limits the descriptors in flight for each user, whatever their sockets.
                Err(Errno::TOOMANYREFS | Errno::NOBUFS | Errno::NOMEM) if nap(deadline) => {}
                Err(Errno::AGAIN | Errno::TOOMANYREFS | Errno::NOBUFS | Errno::NOMEM) => {
                    self.forget_sent();
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.forget_sent();
        self.queue.shrink_to(DATAGRAM_BYTES);
        Ok(true)
    }

    /// How many bytes wait to be flushed.
    pub fn queued_bytes(&self) -> usize {
        self.queue.len() - self.sent
    }

    /// Waits until the other side has ended the connection, a signal comes, or the deadline passes.
    pub fn wait_for_hang_up(&self, deadline: Instant) {
        // After an error too, there is nothing more to wait for.
        let _ = wait(&self.socket, PollFlags::RDHUP, Some(deadline));
    }

    /// Ends the connection both ways, which wakes a blocked receiver. What was flushed still arrives.
    pub fn shut_down(&self) {
        // It only fails if the connection has ended already.
        let _ = net::shutdown(&self.socket, net::Shutdown::Both);
    }

    /// Whether several datagrams lie in the socket, unread.
    pub fn has_backlog(&self) -> bool {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one `int`. If it fails, that stays 0.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
        bytes >= BACKLOG_BYTES
    }

    fn forget_sent(&mut self) {
        if self.sent * 2 >= self.queue.len() {
            self.queue.drain(..self.sent);
            self.descriptors.iter_mut().for_each(|(at, _)| *at -= self.sent);
            self.sent = 0;
        }
    }

    fn send_datagram(&mut self) -> rustix::io::Result<()> {
        let descriptor = self.descriptors.front().filter(|(at, _)| *at == self.sent);
        let rights = descriptor.map(|(_, descriptor)| [descriptor.as_fd()]);
        let next = self.descriptors.get(usize::from(rights.is_some()));
        let end = next.map_or(self.queue.len(), |(at, _)| *at).min(self.sent + DATAGRAM_BYTES);

        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = net::SendAncillaryBuffer::new(&mut space);
        if let Some(rights) = &rights {
            control.push(net::SendAncillaryMessage::ScmRights(rights));
        }
        let bytes = [IoSlice::new(&self.queue[self.sent..end])];
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        net::sendmsg(&self.socket, &bytes, &mut control, flags)?;
        if rights.is_some() {
            self.descriptors.pop_front();
        }
        self.sent = end;
        Ok(())
    }
}

/// The receiving half. The end of the connection is an error of kind [`io::ErrorKind::UnexpectedEof`].
#[derive(Debug)]
pub struct Receiver {
    socket: Arc<OwnedFd>,
    datagram: Box<[u8]>,
    stream: Vec<u8>,
    taken: usize,
    descriptors: VecDeque<OwnedFd>,
}

impl Receiver {
    /// The next message, or nothing if none has come within `timeout`.
    pub fn receive<T: DeserializeOwned>(
        &mut self,
        timeout: Option<Duration>,
    ) -> io::Result<Option<T>> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(Some(message));
            }
            if !self.read()? && !wait(&self.socket, PollFlags::IN, deadline)? {
                return Ok(None);
            }
        }
    }

    /// The next message among those already read.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((len, rest)) = self.stream[self.taken..].split_first_chunk() else {
            return Ok(None);
        };
        let len = u32::from_le_bytes(*len) as usize;
        if len > MAX_MESSAGE_BYTES {
            return Err(invalid("a message is too long"));
        }
        let Some(bytes) = rest.get(..len) else { return Ok(None) };
        self.taken += 4 + len;
        postcard::from_bytes(bytes).map(Some).map_err(|_| invalid("a message makes no sense"))
    }

    /// Reads one datagram if there is one, without waiting. Take all [`Receiver::buffered`] messages first.
    pub fn read(&mut self) -> io::Result<bool> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = net::RecvAncillaryBuffer::new(&mut space);
        let mut bytes = [IoSliceMut::new(&mut self.datagram)];
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let mut has_ended = false;
        let got = loop {
            match net::recvmsg(&self.socket, &mut bytes, &mut control, flags) {
                // Linux finds the queue empty, and only then sees that the peer has closed. A last message may have come
                // in between, so look once more.
                Ok(got) if got.bytes == 0 && !has_ended => {
                    has_ended = true;
                    control.drain().for_each(drop);
                }
                Ok(got) => break got,
                Err(Errno::AGAIN) if has_ended => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(Errno::AGAIN) => return Ok(false),
                // A peer that closes with messages unread causes one `ECONNRESET`. What it had sent can still be read
                // afterwards.
                Err(Errno::INTR | Errno::CONNRESET) => {}
                Err(error) => return Err(error.into()),
            }
        };
        for message in control.drain() {
            if let net::RecvAncillaryMessage::ScmRights(descriptors) = message {
                self.descriptors.extend(descriptors);
            }
        }
        if got.bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if got.flags.intersects(ReturnFlags::TRUNC | ReturnFlags::CTRUNC)
            || self.descriptors.len() > MAX_UNCLAIMED_DESCRIPTORS
        {
            return Err(invalid("a datagram is too long, or too many descriptors are open"));
        }
        self.stream.drain(..std::mem::take(&mut self.taken));
        if self.stream.is_empty() {
            self.stream.shrink_to(DATAGRAM_BYTES);
        }
        self.stream.extend_from_slice(&self.datagram[..got.bytes]);
        Ok(true)
    }

    /// The descriptor that came with the message just received.
    pub fn take_descriptor(&mut self) -> io::Result<OwnedFd> {
        self.descriptors.pop_front().ok_or_else(|| invalid("a descriptor is missing"))
    }

    /// Maps the segment that came with the `Attach` message just received.
    pub fn take_segment(&mut self, id: SegmentId) -> io::Result<Segment> {
        Segment::open(id, self.take_descriptor()?)
    }
}

impl AsFd for Receiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Waits until the socket may be ready. Returns false once the deadline has passed.
fn wait(socket: &OwnedFd, ready: PollFlags, deadline: Option<Instant>) -> io::Result<bool> {
    let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    if left == Some(Duration::ZERO) {
        return Ok(false);
    }
    let left = left.and_then(|left| Timespec::try_from(left).ok());
    match rustix::event::poll(&mut [PollFd::new(socket, ready)], left.as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(true),
        Err(error) => Err(error.into()),
    }
}

/// Waits a moment for a shortage in the kernel to pass. Returns false once the deadline has passed.
///
/// It sleeps even then, since the socket is writable, and a caller that polls it would spin.
fn nap(deadline: Option<Instant>) -> bool {
    std::thread::sleep(Duration::from_micros(100));
    deadline.is_none_or(|deadline| Instant::now() < deadline)
}

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// Two connected sockets.
pub(crate) fn socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    let (family, kind) = (net::AddressFamily::UNIX, net::SocketType::SEQPACKET);
    Ok(net::socketpair(family, kind, net::SocketFlags::CLOEXEC, None)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_messages_and_descriptors_keep_their_order() {
        let (near, far) = socket_pair().unwrap();
        let ((mut sender, _), (_, mut receiver)) = (split(near), split(far));
        let sizes = [0, 5 << 20, 3, 3, 3, 3, 3, 3, DATAGRAM_BYTES, 1 << 20, 7];
        for size in sizes {
            sender.push_segment(&vec![7u8; size], &Segment::create(size as u64 + 1).unwrap());
        }
        for size in sizes {
            let message: Vec<u8> = loop {
                sender.flush(Some(Duration::ZERO)).unwrap();
                if let Some(message) = receiver.receive(Some(Duration::ZERO)).unwrap() {
                    break message;
                }
            };
            assert_eq!(message, vec![7; size]);
            assert_eq!(receiver.take_segment(SegmentId(1)).unwrap().bytes(), size as u64 + 1);
        }
    }

    /// The race is rare, so this tries for some seconds. With the fault it fails in most runs, and without it in none.
    #[test]
    fn a_message_that_is_sent_just_before_the_close_is_read() {
        let (give, take) = std::sync::mpsc::channel::<Sender>();
        std::thread::spawn(move || {
            for mut sender in take {
                sender.push(&7u8);
                sender.flush(None).unwrap();
            }
        });
        let end = Instant::now() + Duration::from_secs(5);
        while Instant::now() < end {
            let (near, far) = socket_pair().unwrap();
            let mut receiver = split(near).1;
            give.send(split(far).0).unwrap();
            while !receiver.read().unwrap() {}
        }
    }

    #[test]
    fn last_words_arrive_even_if_the_speaker_left_messages_unread() {
        let (near, far) = socket_pair().unwrap();
        let (mut near, mut far) = (split(near), split(far));
        near.0.send(&1u8).unwrap();
        far.0.send(&2u8).unwrap();
        drop(far);
        assert_eq!(near.1.receive(None).unwrap(), Some(2u8));
        assert_eq!(near.1.receive::<u8>(None).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
