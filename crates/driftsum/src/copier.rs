//! How a call's bytes are copied between the caller's memory and the agent's, and their CRCs taken on the way.

use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::thread;

use driftsum_ipc::checksum::{self, Prefixes};
use driftsum_ipc::{Stores, copy_part};

use crate::Region;

/// The least work for one copying thread. A thread takes about 50 µs to start, and copies this much in about 400 µs.
const BYTES_PER_THREAD: usize = 4 << 20;
/// Beyond this many threads, memory bandwidth is the limit.
const MAX_THREADS: usize = 8;
/// Threads take tasks of this size from a shared queue, so one that starts late delays the copy little.
const TASK_BYTES: usize = 1 << 20;

static PROCESSORS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Copier {
    /// How many calls of the group are in flight before this one. Their bytes compete for the cache.
    pub calls_ahead: usize,
    /// How many ranks share the host's processors.
    pub local_ranks: usize,
}

impl Copier {
    /// Copies the next blocks of an input to the same place in `to`, and appends them to `prefixes`.
    ///
    /// The program may be writing to `from`, as when one array is in two calls. That must not look like corruption, so the
    /// CRCs are of the very bytes that were stored.
    ///
    /// # Safety
    /// `from` must be readable and `to` writable, and they must not overlap.
    pub unsafe fn copy_in(
        self,
        from: Region,
        to: Region,
        bytes: Range<usize>,
        prefixes: &mut Prefixes,
    ) {
        let [source, copy] = [from, to].map(|it| it.part(bytes.clone()).as_ptr());
        // SAFETY: our caller vouches for both regions.
        unsafe { prefixes.append_copying(&Stores::new(self.in_use(to)), source, copy, bytes.len()) }
    }

    /// Reads a range of `from`, and copies it to the same place in `to` if that is given. Returns what the range
    /// contributes to the CRC of `from`, as it was read for the copy.
    ///
    /// A long range is shared out among threads: it is a result that could not be copied before the commit, so the network
    /// is idle and the caller waits.
    ///
    /// # Safety
    /// `from` must be readable and `to` writable, and they must not overlap.
    pub unsafe fn read_out(self, from: Region, to: Option<Region>, bytes: Range<usize>) -> u32 {
        let read = |task: Range<usize>| {
            let following = (from.len() - task.end) as u64;
            let source = from.part(task.clone());
            // SAFETY: our caller's promise is the same, and no two threads get the same task.
            let crc = unsafe {
                match to.map(|to| (to.part(task).as_ptr(), self.in_use(to))) {
                    Some((to, in_use)) => copy_part(source.as_ptr(), to, source.len(), in_use),
                    None => checksum::crc(source.as_slice()),
                }
            };
            checksum::shift(crc, following)
        };
        let wanted = (bytes.len() / BYTES_PER_THREAD).min(MAX_THREADS);
        if wanted < 2 {
            return read(bytes);
        }
        let (next, all) = (AtomicUsize::new(bytes.start), AtomicU32::new(0));
        let work = || {
            let starts = std::iter::repeat_with(|| next.fetch_add(TASK_BYTES, Ordering::Relaxed));
            for start in starts.take_while(|&start| start < bytes.end) {
                all.fetch_xor(read(start..bytes.end.min(start + TASK_BYTES)), Ordering::Relaxed);
            }
        };
        thread::scope(|scope| {
            for _ in 1..wanted.min(*PROCESSORS / self.local_ranks.max(1)) {
                // If it can't start, the others do its share.
                let _ =
                    thread::Builder::new().name("driftsum-copy".into()).spawn_scoped(scope, work);
            }
            work();
        });
        all.into_inner()
    }

    /// How many bytes compete for the cache while `to` is written.
    fn in_use(self, to: Region) -> usize {
        to.len().saturating_mul(self.calls_ahead + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_copy_exactly_the_range() {
        let from = Vec::from_iter((0..5 * BYTES_PER_THREAD).map(|at| (at % 251 + 1) as u8));
        let (mut to, bytes) = (vec![0; from.len()], 3..from.len() - 70);
        // SAFETY: both vectors outlive the copy.
        let share = unsafe {
            Copier::default().read_out(
                Region::of(&from),
                Some(Region::of_mut(&mut to)),
                bytes.clone(),
            )
        };
        assert_eq!(share, checksum::shift(checksum::crc(&from[bytes.clone()]), 70));
        assert!(to == [&[0; 3], &from[bytes], &[0; 70]].concat());
    }
}
