//! Sums and copies that are deferred to the end of the turn, when any thread may run them.

use driftsum_ipc::copy_part;

use super::{Buffer, Value};

/// A value to compute, and perhaps to copy into a result.
pub struct Job {
    value: Value,
    /// The result and offset to copy the value to. `None` if it is computed in place, or belongs in no result.
    copy_to: Option<(Buffer, u64)>,
}

impl Job {
    pub(super) fn sum(value: Value) -> Job {
        Job { value, copy_to: None }
    }

    pub(super) fn store(value: Value, buffer: &Buffer, offset: u64) -> Job {
        let buffer = buffer.placed();
        let copy_to = (!value.aim_at(&buffer, offset)).then_some((buffer, offset));
        Job { value, copy_to }
    }

    /// The size of its output.
    pub fn bytes(&self) -> usize {
        self.value.size()
    }

    /// Does the work.
    pub fn run(self) {
        let bytes = self.value.bytes();
        if let Some((buffer, offset)) = self.copy_to {
            let to = buffer.prepare(offset, bytes.len());
            // SAFETY: `prepare` has checked the bounds, and `buffer` keeps our writable mapping alive. Each part is
            // stored once, and nobody reads it before this has run, so the source lies elsewhere too.
            unsafe { copy_part(bytes.as_ptr(), to, bytes.len(), buffer.cycle_bytes() as usize) };
        }
    }
}
