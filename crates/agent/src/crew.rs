//! Extra threads for fast links. The node stays on the loop's thread; reads, writes and sums fan out and join again.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use driftsum_protocol::Time;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// How long the loop is watched before it is judged.
const WINDOW: Duration = Duration::from_millis(10);

/// A loop that moves less than this on its lanes is not held up by bytes, however busy it seems: it is short of a
/// processor, and more threads would make that worse.
const FAST_BYTES_PER_SECOND: f64 = 400e6;

/// Less work than this is done before a sleeping thread could start on it.
const BYTES_PER_HAND: usize = 128 << 10;

const MAX_HANDS: usize = 16;

/// Threads that are started once the loop is saturated, and ended once they are no longer used.
#[derive(Default)]
pub struct Crew {
    hands: Option<ThreadPool>,
    was_needed: bool,
    window_start: Time,
    busy: Duration,
    bytes: usize,
}

impl Crew {
    /// Whether there are threads to share work with.
    pub fn is_hired(&self) -> bool {
        self.hands.is_some()
    }

    /// Takes note of a turn of the loop, in which `bytes` were received on a host with so many `lanes`.
    pub fn observe(&mut self, began: Time, now: Time, bytes: usize, lanes: usize) {
        self.busy += now - began;
        self.bytes += bytes;
        let window = now - self.window_start;
        if window < WINDOW {
            return;
        }
        let fast = self.bytes as f64 >= FAST_BYTES_PER_SECOND * window.as_secs_f64();
        self.was_needed |= fast;
        if fast && self.busy * 4 >= window * 3 && !self.is_hired() {
            self.hire(lanes);
        }
        (self.window_start, self.busy, self.bytes) = (now, Duration::ZERO, 0);
    }

    /// Ends the threads if no link has been fast since the last sweep.
    pub fn sweep(&mut self) {
        if !std::mem::take(&mut self.was_needed) {
            self.hands = None;
        }
    }

    /// Calls `work` with each number below `tasks`, earlier ones first. They handle about `bytes` in all.
    pub fn share(&self, tasks: usize, bytes: usize, work: impl Fn(usize) + Sync) {
        let wanted = tasks.min(bytes / BYTES_PER_HAND).saturating_sub(1);
        let Some(hands) = self.hands.as_ref().filter(|_| wanted > 0) else {
            return (0..tasks).for_each(work);
        };
        let next = AtomicUsize::new(0);
        let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&task| task < tasks);
        let help = || std::iter::from_fn(take).for_each(&work);
        hands.in_place_scope(|scope| {
            (0..wanted.min(hands.current_num_threads())).for_each(|_| scope.spawn(|_| help()));
            help();
        });
    }

    /// A thread for each lane, and a few for sums and stores.
    fn hire(&mut self, lanes: usize) {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let count = (lanes + 2).min(MAX_HANDS).min(cores - 1);
        if count > 0 {
            tracing::debug!("the loop is saturated: starting {count} more threads");
            let builder = ThreadPoolBuilder::new().thread_name(|_| "driftsum-crew".into());
            self.hands = builder.num_threads(count).build().ok();
        }
    }
}
