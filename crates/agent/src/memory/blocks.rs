//! Recycled room for values. The allocator would hand large blocks back to the kernel, and fault them in again.

use std::ops::{Deref, DerefMut};
use std::sync::Mutex;

use crate::lock;

/// Below this the allocator does well by itself.
const SMALLEST_BYTES: usize = 1 << 10;

/// One shelf for each power of two.
static SHELVES: [Mutex<Shelf>; usize::BITS as usize] =
    [const { Mutex::new(Shelf { free: Vec::new(), untouched: 0 }) }; _];

struct Shelf {
    /// A stack, so that the next block is the one most likely to be in the cache.
    free: Vec<Box<[u8]>>,
    /// How many at the bottom nobody has needed since the last sweep.
    untouched: usize,
}

/// Some bytes, which start out with whatever their last user left in them.
pub struct Block {
    room: Box<[u8]>,
    len: usize,
}

impl Block {
    /// A block of `len` bytes, all of which the caller must write.
    pub fn new(len: usize) -> Block {
        if len < SMALLEST_BYTES {
            return Block { room: vec![0; len].into(), len };
        }
        let size = len.next_power_of_two();
        let mut shelf = lock(&SHELVES[size.ilog2() as usize]);
        let room = shelf.free.pop();
        shelf.untouched = shelf.untouched.min(shelf.free.len());
        drop(shelf);
        Block { room: room.unwrap_or_else(|| vec![0; size].into()), len }
    }

    /// A copy of `bytes`.
    pub fn copy_of(bytes: &[u8]) -> Block {
        let mut block = Block::new(bytes.len());
        block.copy_from_slice(bytes);
        block
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if self.len >= SMALLEST_BYTES {
            let room = std::mem::take(&mut self.room);
            lock(&SHELVES[room.len().ilog2() as usize]).free.push(room);
        }
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.room[..self.len]
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.room[..self.len]
    }
}

/// Frees the blocks that nobody has needed since the last sweep.
pub fn sweep() {
    for shelf in &SHELVES {
        let shelf = &mut *lock(shelf);
        shelf.free.drain(..shelf.untouched);
        shelf.untouched = shelf.free.len();
    }
}
