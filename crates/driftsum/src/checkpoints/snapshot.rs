//! A copy of the program's state, which is taken while training waits, and written while it goes on.

use std::sync::Mutex;
use std::{io, thread};

use driftsum_ipc::{HUGE_PAGE_BYTES, Stores, checksum, headroom};
use memmap2::{Advice, MmapMut, UncheckedAdvice};

use crate::Part;

/// What one thread copies at a time.
const PIECE_BYTES: usize = 8 << 20;
/// More would gain little, since these already use most of a socket's memory bandwidth.
const MOST_THREADS: usize = 8;

/// The parts of a state, one after the other.
#[derive(Default)]
pub(crate) struct Snapshot<'a> {
    memory: Option<MmapMut>,
    /// In place of a copy.
    lent: Vec<&'a [u8]>,
    pub lengths: Vec<u64>,
    /// The CRC of all bytes, as they were read from the program's own memory.
    pub crc: u32,
    /// The rank, and its program's digest of what all replicas must have alike: see [`super::votes`].
    pub vote: Option<(u32, u64)>,
}

fn crc_of(parts: &[Part]) -> u32 {
    parts.iter().fold(0, |crc, it| checksum::extend(crc, (**it).as_ref()))
}

impl<'a> Snapshot<'a> {
    /// Copies `parts` over whatever it held.
    pub fn take(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let total = parts.iter().map(|part| part.len()).sum::<usize>();
        let (mut room, mut pieces) = (&mut self.make_room(total)?[..total], Vec::new());
        for from in parts.iter().flat_map(|part| part.chunks(PIECE_BYTES)) {
            let to = room.split_off_mut(..from.len()).expect("the room is as long as the parts");
            pieces.push((from, to, room.len() as u64));
        }
        let pieces = Mutex::new(pieces);
        let copy = || {
            let (stores, mut crc) = (Stores::new(total), 0);
            let next = || pieces.lock().expect("nothing panics under this lock").pop();
            while let Some((from, to, following)) = next() {
                // SAFETY: the two slices are equally long, and one of them is exclusive.
                let own = unsafe { stores.copy(0, from.as_ptr(), to.as_mut_ptr(), from.len()) };
                crc ^= checksum::shift(own, following);
            }
            crc
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let crc = thread::scope(|scope| {
            let helper = |_| thread::Builder::new().spawn_scoped(scope, copy).ok();
            let threads = (total / PIECE_BYTES).min(cores).min(MOST_THREADS);
            let helpers = Vec::from_iter((1..threads).filter_map(helper));
            helpers.into_iter().fold(copy(), |crc, it| crc ^ it.join().expect("a copy can't fail"))
        });
        (self.crc, self.lengths) = (crc, parts.iter().map(|part| part.len() as u64).collect());
        Ok(())
    }

    /// Copies nothing, so the program must wait until it has been written.
    pub fn in_place(parts: &'a [Part]) -> Self {
        let lent = Vec::from_iter(parts.iter().map(|it| (**it).as_ref()));
        let lengths = lent.iter().map(|it| it.len() as u64).collect();
        Snapshot { lengths, crc: crc_of(parts), lent, ..Snapshot::default() }
    }

    pub fn bytes(&self) -> Vec<&[u8]> {
        let total = self.lengths.iter().sum::<u64>() as usize;
        let copy = self.memory.iter().map(|memory| &memory[..total]);
        copy.chain(self.lent.iter().copied()).collect()
    }

    /// Lets the kernel take the pages if it needs them. If it doesn't, the next copy has no page faults.
    pub fn release(&mut self) {
        self.lengths.clear();
        if let Some(memory) = &self.memory {
            // SAFETY: nothing borrows the bytes, and each is written before it is next read.
            let _ = unsafe { memory.unchecked_advise(UncheckedAdvice::Free) };
        }
    }

    fn make_room(&mut self, bytes: usize) -> io::Result<&mut MmapMut> {
        self.lengths.clear();
        let memory = match self.memory.take().filter(|memory| memory.len() >= bytes) {
            Some(memory) => memory,
            // Otherwise the kernel would kill the rank, and the state with it.
            None if headroom::available_bytes() < headroom::with_margin(bytes as u64) => {
                let text = format!("there is no memory for a copy of its {bytes} bytes");
                return Err(io::Error::new(io::ErrorKind::OutOfMemory, text));
            }
            None => {
                let memory = MmapMut::map_anon((bytes + 1).next_multiple_of(HUGE_PAGE_BYTES))?;
                // After a fork, as of a data loader's worker, each page would have to be copied before it is written.
                let _ = (memory.advise(Advice::HugePage), memory.advise(Advice::DontFork));
                memory
            }
        };
        Ok(self.memory.insert(memory))
    }
}
