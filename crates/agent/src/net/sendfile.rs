//! Sending shared memory without copying it.
//!
//! `sendfile` lends the socket the pages themselves. A result's don't change until the peer has them: the node holds a
//! frame's value until it is acknowledged or its lane is down, and a value holds its result's room. An input's can, since
//! a frame that was repeated on another rail may outlive its call. That frame then fails its CRC, and is refused.

use std::io::{self, IoSlice, Write};

use driftsum_ipc::Segment;
use rustix::net::{SendFlags, sendmsg};
use socket2::Socket;

/// Below this, a copy is cheaper than a second system call.
pub const LEAST_BYTES: usize = 64 << 10;

/// Takes a connection's bytes, without blocking.
pub trait Sink {
    /// Like [`Write::write_vectored`]. If the last slice lies in a `lender`, it may be read after this has returned.
    fn take(&mut self, slices: &[IoSlice], lender: Option<&Segment>) -> io::Result<usize>;
}

/// Any stream will do, and copies everything.
impl<W: Write> Sink for W {
    fn take(&mut self, slices: &[IoSlice], _: Option<&Segment>) -> io::Result<usize> {
        self.write_vectored(slices)
    }
}

/// A socket that borrows the pages of large payloads.
pub struct Borrower<'a>(pub &'a Socket);

impl Borrower<'_> {
    fn copy(&self, slices: &[IoSlice], flags: SendFlags) -> io::Result<usize> {
        Ok(sendmsg(self.0, slices, &mut Default::default(), flags | SendFlags::NOSIGNAL)?)
    }
}

impl Sink for Borrower<'_> {
    fn take(&mut self, slices: &[IoSlice], lender: Option<&Segment>) -> io::Result<usize> {
        let Some((last, others)) = slices.split_last() else { return Ok(0) };
        let lender = lender.filter(|_| last.len() >= LEAST_BYTES);
        let Some((file, mut offset)) = lender.and_then(|it| it.file_at(last.as_ptr())) else {
            return self.copy(slices, SendFlags::empty());
        };
        let copied = if others.is_empty() { 0 } else { self.copy(others, SendFlags::MORE)? };
        if copied < others.iter().map(|slice| slice.len()).sum() {
            return Ok(copied);
        }
        match rustix::fs::sendfile(self.0, file, Some(&mut offset), last.len()) {
            // A lasting error shows again at the next write.
            Err(_) if copied > 0 => Ok(copied),
            outcome => Ok(copied + outcome?),
        }
    }
}
