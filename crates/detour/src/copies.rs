//! Room for the copies that let small sends end without waiting for an acknowledgement.

/// The bytes that a sender has for copies.
pub const COPY_ROOM: usize = 512 << 10;
/// Copying this much costs about as much as sending a note.
const LARGEST_COPY: usize = 32 << 10;

/// A ring, whose space is freed in the order in which it was taken. Positions count on past its end.
#[derive(Default)]
pub(crate) struct Copies {
    freed: usize,
    taken: usize,
}

impl Copies {
    /// Has `copy` put a message at the offset that it is given, if the message is small and there is room.
    pub fn add<T>(&mut self, size: usize, copy: impl FnOnce(usize) -> Option<T>) -> Option<T> {
        if size > LARGEST_COPY {
            return None;
        }
        let would_wrap = self.taken % COPY_ROOM + size > COPY_ROOM;
        let start = if would_wrap { self.taken.next_multiple_of(COPY_ROOM) } else { self.taken };
        if start + size - self.freed > COPY_ROOM {
            return None;
        }
        copy(start % COPY_ROOM).inspect(|_| self.taken = start + size)
    }

    /// The position after the latest copy.
    pub fn end(&self) -> usize {
        self.taken
    }

    pub fn free_up_to(&mut self, position: usize) {
        self.freed = position;
    }
}
