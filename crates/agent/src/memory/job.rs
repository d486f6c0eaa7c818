//! Sums and copies that are deferred to the end of the turn, when any thread may run them.

use driftsum_ipc::Stores;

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
        let first = self.must_copy.then(|| buffer.prepare(offset, bytes.len()));
        let others = buffer.arrays().iter().skip(1).map(|it| it.prepare(offset, bytes.len()));
        for to in first.into_iter().chain(others) {
            let stores = Stores::handing_over(bytes.len(), buffer.cycle_bytes() as usize);
            // SAFETY: `prepare` has checked the bounds, and `buffer` keeps our writable mapping alive. Each part is
            // stored once, and nobody reads it before this has run, so the source lies elsewhere too.
            let stored = unsafe { stores.copy(0, bytes.as_ptr(), to, bytes.len()) };
            // A rank checks a result as it copies it, and it doesn't copy one that is in its array.
            if !buffer.arrays().is_empty() {
                self.value.check(stored, true);
            }
        }
    }
}
