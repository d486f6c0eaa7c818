//! The bytes that a host sends, and the two ways to give them to a socket.

use std::io::{self, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::slice;

use driftsum_ipc::Segment;

/// Which way is quicker depends on the kernel and the NIC, so bare TCP tries both.
#[derive(Clone, Copy, Debug)]
pub enum Sending {
    /// The kernel copies the bytes.
    Send,
    /// The socket borrows their pages.
    Sendfile,
}

impl Sending {
    pub const ALL: [Sending; 2] = [Sending::Send, Sending::Sendfile];
}

/// It is made like a rank's shared array, since `sendfile` is quicker from huge pages.
pub struct Input(Segment);

impl Input {
    pub fn new(bytes: usize) -> io::Result<Input> {
        let segment = Segment::create_array(bytes as u64)?;
        // SAFETY: the segment is that long, and ours alone.
        unsafe { segment.as_ptr().write_bytes(1, bytes) };
        Ok(Input(segment))
    }

    pub fn bytes(&self) -> &[u8] {
        // SAFETY: `self` keeps the mapping alive, and nobody writes to it after `new`.
        unsafe { slice::from_raw_parts(self.0.as_ptr(), self.0.bytes() as usize) }
    }

    /// Returns how many bytes of `part` the socket has taken.
    pub fn send(&self, part: Range<usize>, mut to: &TcpStream, how: Sending) -> io::Result<usize> {
        let bytes = &self.bytes()[part];
        match how {
            Sending::Send => to.write(bytes),
            Sending::Sendfile => {
                let (file, mut at) =
                    self.0.file_at(bytes.as_ptr()).expect("its creator has the file");
                Ok(rustix::fs::sendfile(to, file, Some(&mut at), bytes.len())?)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn both_ways_send_the_part_and_no_more() {
        let (input, listener) =
            (Input::new(9000).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        for how in Sending::ALL {
            let (stream, mut came) =
                (TcpStream::connect(listener.local_addr().unwrap()), Vec::new());
            assert_eq!(input.send(4000..5000, &stream.unwrap(), how).unwrap(), 1000);
            listener.accept().unwrap().0.read_to_end(&mut came).unwrap();
            assert_eq!(came, [1; 1000]);
        }
    }
}
