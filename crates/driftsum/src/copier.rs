//! How a call's bytes are copied between the caller's memory and the agent's, and their CRCs taken on the way.
//!
//! One thread is slower than a fast network, so whatever is due at once is shared out among several.

use std::ops::{BitXor, Range};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, OnceLock};
use std::thread;

use driftsum_ipc::checksum::{self, Prefixes};
use driftsum_ipc::{HUGE_PAGE_BYTES, Stores, copy_part};

use crate::Region;
use crate::staging::Exported;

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
    /// Appends the next blocks of an input to `prefixes`, and copies them to the same place in `to` if that is given.
    ///
    /// The program may be writing to `from`, as when one array is in two calls. That must not look like corruption, so the
    /// CRCs are of the very bytes that were stored.
    ///
    /// # Safety
    /// `from` must be readable and `to` writable, and they must not overlap.
    pub unsafe fn take_in(
        self,
        from: Region,
        to: Option<Region>,
        bytes: Range<usize>,
        prefixes: &mut Prefixes,
    ) {
        let append = |task: Range<usize>, prefixes: &mut Prefixes| {
            let source = from.part(task.clone());
            let stores = |to| Stores::handing_over(source.len(), self.in_use(to));
            // SAFETY: our caller's promise is the same, and no two threads get the same task.
            unsafe {
                match to.map(|to| (to.part(task).as_ptr(), stores(to))) {
                    Some((to, stores)) => {
                        prefixes.append_copying(&stores, source.as_ptr(), to, source.len())
                    }
                    None => prefixes.append(source.as_slice()),
                }
            }
        };
        let threads = self.threads_for(bytes.len());
        if threads == 1 {
            return append(bytes, prefixes);
        }
        let parts = share_out(threads, &[bytes], |task| {
            let mut part = Prefixes::default();
            append(task.clone(), &mut part);
            (part, task.len())
        });
        parts.for_each(|(part, len)| prefixes.append_part(&part, len));
    }

    /// Copies slices into fresh memory, one after the other, and appends the blocks that they make to `prefixes`.
    ///
    /// # Safety
    /// `to` must be writable, as long as all the slices, and not in use.
    pub unsafe fn gather(self, slices: &[&[u8]], to: &Exported, prefixes: &mut Prefixes) {
        let (threads, all) = (self.threads_for(to.len), [0..to.len; 1]);
        // A huge page spans two tasks, and is quickest to get before either has written to it.
        share_out(threads, &all, |task| {
            if task.start % HUGE_PAGE_BYTES == 0 {
                to.prepare(task.start..to.len.min(task.start + HUGE_PAGE_BYTES));
            }
        })
        .for_each(drop);
        let add = |end: &mut usize, slice: &&[u8]| Some(std::mem::replace(end, *end + slice.len()));
        let starts = Vec::from_iter(slices.iter().scan(0, add));
        let parts = share_out(threads, &all, |task| {
            let (room, mut part) = (to.region().part(task.clone()), Prefixes::default());
            let first = starts.partition_point(|&start| start <= task.start) - 1;
            for (slice, &start) in
                slices[first..].iter().zip(&starts[first..]).take_while(|it| *it.1 < task.end)
            {
                let from =
                    &slice[task.start.saturating_sub(start)..slice.len().min(task.end - start)];
                let at = start.saturating_sub(task.start);
                // SAFETY: our caller vouches for the room, and no two threads get the same task.
                unsafe {
                    room.as_ptr().add(at).copy_from_nonoverlapping(from.as_ptr(), from.len())
                };
            }
            // SAFETY: as above. The task's bytes are still in the cache.
            part.append(unsafe { room.as_slice() });
            (part, task.len())
        });
        parts.for_each(|(part, len)| prefixes.append_part(&part, len));
    }

    /// Reads ranges of `from`, and copies them to the same places in `to` if that is given. Returns what they contribute to
    /// the CRC of `from`, as they were read for the copy.
    ///
    /// # Safety
    /// `from` must be readable and `to` writable. They must not overlap, and nor must the ranges.
    pub unsafe fn read_out(self, from: Region, to: Option<Region>, ranges: &[Range<usize>]) -> u32 {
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
        match self.threads_for(ranges.iter().map(Range::len).sum()) {
            1 => ranges.iter().cloned().map(read).fold(0, u32::bitxor),
            threads => share_out(threads, ranges, read).fold(0, u32::bitxor),
        }
    }

    fn threads_for(self, bytes: usize) -> usize {
        match bytes / BYTES_PER_THREAD {
            0 | 1 => 1,
            wanted => wanted.min(*PROCESSORS / self.local_ranks.max(1)).clamp(1, MAX_THREADS),
        }
    }

    /// How many bytes compete for the cache while `to` is written.
    fn in_use(self, to: Region) -> usize {
        to.len().saturating_mul(self.calls_ahead + 1)
    }
}

/// Cuts ranges into tasks for this thread and others, and returns the tasks' outcomes in order.
fn share_out<T: Send + Sync, F: Fn(Range<usize>) -> T + Sync>(
    threads: usize,
    ranges: &[Range<usize>],
    run: F,
) -> impl Iterator<Item = T> + use<T, F> {
    let cut = |range: Range<usize>| {
        range.clone().step_by(TASK_BYTES).map(move |at| at..range.end.min(at + TASK_BYTES))
    };
    let tasks =
        Vec::from_iter(ranges.iter().cloned().flat_map(cut).map(|task| (task, OnceLock::new())));
    let next = AtomicUsize::new(0);
    let work = || {
        while let Some((task, outcome)) = tasks.get(next.fetch_add(1, Ordering::Relaxed)) {
            outcome.get_or_init(|| run(task.clone()));
        }
    };
    thread::scope(|scope| {
        for _ in 1..threads {
            // If it can't start, the others do its share.
            let _ = thread::Builder::new().name("driftsum-copy".into()).spawn_scoped(scope, work);
        }
        work();
    });
    tasks.into_iter().map(|(_, outcome)| outcome.into_inner().expect("every task has been run"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_give_an_input_the_prefixes_that_one_would() {
        let from = Vec::from_iter((0..3 * BYTES_PER_THREAD + 77).map(|at| (at % 251) as u8));
        let (mut to, mut expected) = (vec![0; from.len()], Prefixes::default());
        expected.append(&from);
        for to in [None, Some(Region::of_mut(&mut to))] {
            let mut prefixes = Prefixes::default();
            for bytes in [0..8192, 8192..from.len()] {
                // SAFETY: both vectors outlive the copy.
                unsafe { Copier::default().take_in(Region::of(&from), to, bytes, &mut prefixes) };
            }
            assert!(prefixes.0 == expected.0);
        }
        assert!(to == from);
    }

    #[test]
    fn threads_copy_exactly_the_range() {
        let from = Vec::from_iter((0..5 * BYTES_PER_THREAD).map(|at| (at % 251 + 1) as u8));
        let (mut to, bytes) = (vec![0; from.len()], 3..from.len() - 70);
        // SAFETY: both vectors outlive the copy.
        let share = unsafe {
            Copier::default().read_out(
                Region::of(&from),
                Some(Region::of_mut(&mut to)),
                std::slice::from_ref(&bytes),
            )
        };
        assert_eq!(share, checksum::shift(checksum::crc(&from[bytes.clone()]), 70));
        assert!(to == [&[0; 3], &from[bytes], &[0; 70]].concat());
    }
}
