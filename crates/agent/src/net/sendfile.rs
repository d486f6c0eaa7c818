//! Sending shared memory without copying it.
//!
//! `sendfile` lends the socket the pages themselves. A result's don't change until the peer has them: the node holds a
//! frame's value until it is acknowledged or its lane is down, and a value holds its result's room. An input's can, since
//! a frame that was repeated on another rail may outlive its call. That frame then fails its CRC, and is refused.

use std::io::{self, IoSlice, Write};
use std::os::fd::BorrowedFd;

use rustix::net::{SendFlags, sendmsg};
use socket2::Socket;

use crate::memory::Value;

/// Below this, a copy is cheaper than a second system call.
pub const LEAST_BYTES: usize = 64 << 10;

/// Writes to a socket, with `sendfile` for large slices that lie in `lent` values, and by copying for the rest.
pub struct SendfileWriter<'a> {
    pub socket: &'a Socket,
    pub lent: &'a [Value],
}

impl SendfileWriter<'_> {
    /// The file and offset of `bytes`, if they should go by `sendfile`.
    fn locate(&self, bytes: &[u8]) -> Option<(BorrowedFd<'_>, u64)> {
        let mut segments = self.lent.iter().filter_map(Value::lender);
        segments.find_map(|segment| {
            segment.file_at(bytes.as_ptr()).filter(|_| bytes.len() >= LEAST_BYTES)
        })
    }

    /// Makes one system call for the first few slices. Returns how many those were, and the bytes that it took.
    fn write_some(&self, slices: &[IoSlice]) -> io::Result<(usize, usize)> {
        if let Some((file, mut offset)) = self.locate(&slices[0]) {
            return Ok((
                1,
                rustix::fs::sendfile(self.socket, file, Some(&mut offset), slices[0].len())?,
            ));
        }
        let count = slices.iter().take_while(|slice| self.locate(slice).is_none()).count();
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::MORE, count < slices.len());
        Ok((count, sendmsg(self.socket, &slices[..count], &mut Default::default(), flags)?))
    }
}

impl Write for SendfileWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, mut slices: &[IoSlice]) -> io::Result<usize> {
        let mut total = 0;
        while !slices.is_empty() {
            let (count, taken) = match self.write_some(slices) {
                // A lasting error shows again at the next write.
                Err(_) if total > 0 => break,
                outcome => outcome?,
            };
            total += taken;
            if taken < slices[..count].iter().map(|slice| slice.len()).sum() {
                break;
            }
            slices = &slices[count..];
        }
        Ok(total)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
