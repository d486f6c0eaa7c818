//! Sums and copies that are deferred to the end of the turn, when any thread may run them.

use driftsum_ipc::copy_part;

use super::{Buffer, Home, Value};

/// A value to compute, and perhaps to copy into a result.
pub struct Job {
    value: Value,
    /// The result and offset where the value belongs, if any.
    place: Option<(Buffer, u64)>,
    /// False if it is computed in that place.
    must_copy: bool,
}

impl Job {
    pub(super) fn sum(value: Value) -> Job {
        Job { value, place: None, must_copy: false }
    }

    pub(super) fn store(value: Value, buffer: &Buffer, offset: u64) -> Job {
        let buffer = buffer.placed();
        let must_copy = !value.aim_at(&buffer, offset);
        Job { value, place: Some((buffer, offset)), must_copy }
    }

    /// The size of its output.
    pub fn bytes(&self) -> usize {
        self.value.size()
    }

    /// See [`Value::home`].
    pub fn home(&self) -> Option<Home> {
        self.value.home()
    }

    /// Does the work.
    pub fn run(mut self) {
        let (crc, bytes) = (self.value.checksum(), self.value.bytes());
        let Some((buffer, offset)) = self.place else { return };
        buffer.record(offset, bytes.len(), crc);
        if self.must_copy {
            let to = buffer.prepare(offset, bytes.len());
            // SAFETY: `prepare` has checked the bounds, and `buffer` keeps our writable mapping alive. Each part is
            // stored once, and nobody reads it before this has run, so the source lies elsewhere too.
            unsafe { copy_part(bytes.as_ptr(), to, bytes.len(), buffer.cycle_bytes() as usize) };
        }
    }
}
