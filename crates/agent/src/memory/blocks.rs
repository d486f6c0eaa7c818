//! A pool of payload buffers. `malloc` would return large blocks to the kernel, and then fault them in again.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use driftsum_ipc::{Attachment, headroom};

use super::{Allocation, Home};
use crate::lock;

/// Blocks come in so many sizes from one power of two to the next. With only one, waiting frames would waste up to half
/// of their budget.
const SIZES_PER_DOUBLING: usize = 4;

/// One free list for each size.
static FREE_LISTS: [Mutex<FreeList>; usize::BITS as usize * SIZES_PER_DOUBLING] =
    [const { Mutex::new(FreeList { free: Vec::new(), untouched: 0 }) }; _];

/// The size of all pooled blocks, free or in use.
static POOL_BYTES: AtomicU64 = AtomicU64::new(0);

/// See [`leave_for_results`].
static UNWRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);

/// What is left of memory is read again each time that the pool has grown by this much.
pub const GROWTH_BYTES: u64 = headroom::MARGIN_BYTES / 16;

/// How far down a free list a thread looks for a block that is still in its own cache.
const SEARCH_DEPTH: usize = 64;

struct FreeList {
    /// A stack, so that the next block is the one most likely to be in the cache.
    free: Vec<Room>,
    /// How many blocks at the bottom of the stack have not been used since the last sweep.
    untouched: usize,
}

impl FreeList {
    /// The block that this thread has freed last, or else the one that any has.
    fn take(&mut self, here: Home) -> Option<Room> {
        let mut from_top = self.free.iter().rev().take(SEARCH_DEPTH);
        let depth = from_top.position(|room| room.home == Some(here)).unwrap_or(0);
        let index = self.free.len().checked_sub(depth + 1)?;
        self.untouched -= usize::from(index < self.untouched);
        Some(self.free.remove(index))
    }
}

#[derive(Default)]
struct Room {
    /// Declared before `bytes`, so that an RDMA registration is dropped before its memory.
    attachment: Attachment,
    bytes: Box<[u8]>,
    /// The thread that has last taken or freed it.
    home: Option<Home>,
}

impl Room {
    fn new(size: usize) -> Room {
        Room { attachment: Attachment::new(), bytes: vec![0; size].into(), home: None }
    }
}

/// A pooled buffer. It is not zeroed.
pub struct Block {
    room: Room,
    len: usize,
    ticket: Option<Arc<()>>,
}

impl Block {
    /// Smaller blocks come straight from `malloc`.
    pub const LEAST_REUSED_BYTES: usize = 1 << 10;

    /// A block of `len` bytes, all of which the caller must write.
    pub fn new(len: usize) -> Block {
        if len < Block::LEAST_REUSED_BYTES {
            return Block { room: Room::new(len), len, ticket: None };
        }
        let size = size_for(len);
        let here = Home::here();
        let room = lock(list_for(size)).take(here);
        let room = room.unwrap_or_else(|| grow(size));
        Block { room: Room { home: Some(here), ..room }, len, ticket: None }
    }

    /// The thread that has filled it, unless it is too small for that to matter.
    pub fn home(&self) -> Option<Home> {
        self.room.home
    }

    /// A copy of `bytes`.
    pub fn copy_of(bytes: &[u8]) -> Block {
        let mut block = Block::new(bytes.len());
        block.copy_from_slice(bytes);
        block
    }

    /// Keeps the first `len` bytes, which frees no memory.
    pub fn truncate(&mut self, len: usize) {
        self.len = len.min(self.len);
    }

    /// Truncates the block to `len` bytes, which frees no memory. The block keeps `ticket` until it is dropped, so the
    /// caller can count such blocks by the `Arc`'s references.
    pub fn shorten(mut self, len: usize, ticket: Arc<()>) -> Block {
        (self.len, self.ticket) = (len.min(self.len), Some(ticket));
        self
    }

    pub(crate) fn allocation(&self) -> Allocation<'_> {
        let Room { attachment, bytes, .. } = &self.room;
        Allocation { addresses: bytes.as_ptr_range(), attachment, is_block: true }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if self.room.bytes.len() >= Block::LEAST_REUSED_BYTES {
            let room = Room { home: Some(Home::here()), ..std::mem::take(&mut self.room) };
            lock(list_for(room.bytes.len())).free.push(room);
        }
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.room.bytes[..self.len]
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.room.bytes[..self.len]
    }
}

/// The size of the block that holds `len` bytes.
pub fn size_for(len: usize) -> usize {
    if len < Block::LEAST_REUSED_BYTES { len } else { len.next_multiple_of(step_at(len)) }
}

/// The most that blocks take, if they hold so many bytes in all.
pub fn most_taken_by(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / SIZES_PER_DOUBLING as u64)
}

/// How far apart the sizes of blocks lie, around this one.
fn step_at(size: usize) -> usize {
    (1 << size.ilog2()) / SIZES_PER_DOUBLING
}

fn list_for(size: usize) -> &'static Mutex<FreeList> {
    let within = size / step_at(size) - SIZES_PER_DOUBLING;
    &FREE_LISTS[size.ilog2() as usize * SIZES_PER_DOUBLING + within]
}

/// Adds a block to the pool.
///
/// The budget counts idle blocks as room for frames. But those of another size are no use, as when a step has started again
/// with smaller slices. So they are freed before the pool grows into the margin.
fn grow(size: usize) -> Room {
    let before = POOL_BYTES.fetch_add(size as u64, Ordering::Relaxed);
    if before % GROWTH_BYTES + size as u64 >= GROWTH_BYTES
        && idle_bytes() > GROWTH_BYTES
        && room_to_grow(UNWRITTEN_BYTES.load(Ordering::Relaxed)) < headroom::MARGIN_BYTES
    {
        shrink();
    }
    Room::new(size)
}

/// The size of the blocks that are not in use.
pub fn idle_bytes() -> u64 {
    let of_list =
        |list: &FreeList| list.free.first().map_or(0, |it| it.bytes.len() * list.free.len());
    FREE_LISTS.iter().map(|list| of_list(&lock(list)) as u64).sum()
}

/// How much more the system could give the pool, if `promised` bytes of its free memory are for something else.
pub fn room_to_grow(promised: u64) -> u64 {
    let bytes = headroom::available_bytes().saturating_sub(promised);
    bytes.min(headroom::available_addresses().unwrap_or(u64::MAX))
}

/// The same, with the addresses that freed blocks have left in the heap. The system counts those as taken.
pub fn room_to_regrow(promised: u64) -> u64 {
    let addresses = headroom::available_addresses().map(|it| it.saturating_add(heap_free_bytes()));
    headroom::available_bytes().saturating_sub(promised).min(addresses.unwrap_or(u64::MAX))
}

/// Modulo 4 GiB, which errs on the safe side. The wheel's glibc is too old for `mallinfo2`.
fn heap_free_bytes() -> u64 {
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions.
    return unsafe { libc::mallinfo() }.fordblks.cast_unsigned().into();
    #[cfg(not(target_env = "gnu"))]
    0
}

/// Tells the pool how much of the system's free memory results have reserved.
pub fn leave_for_results(bytes: u64) {
    UNWRITTEN_BYTES.store(bytes, Ordering::Relaxed);
}

/// How much memory the pool has taken.
pub fn pool_bytes() -> u64 {
    POOL_BYTES.load(Ordering::Relaxed)
}

/// Frees the blocks that nobody has needed since the last sweep.
pub fn sweep() {
    free(|list| list.untouched);
}

/// Frees every block that is not in use.
pub fn shrink() {
    free(|list| list.free.len());
}

fn free(how_many: fn(&FreeList) -> usize) {
    let before = pool_bytes();
    for list in &FREE_LISTS {
        let list = &mut *lock(list);
        let freed = list.free.drain(..how_many(list)).map(|room| room.bytes.len() as u64);
        POOL_BYTES.fetch_sub(freed.sum(), Ordering::Relaxed);
        list.untouched = list.free.len();
    }
    // By itself, glibc gives back only the top of its heap. This walks all of it, so it is not done for little.
    if pool_bytes() + (1 << 20) <= before {
        #[cfg(target_env = "gnu")]
        // SAFETY: it has no preconditions.
        unsafe {
            libc::malloc_trim(0)
        };
    }
}
