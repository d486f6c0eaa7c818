//! Tells a write that hangs from one that is only slow.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A longer wait for the disk was an outage, and says nothing of the next write.
const LONGEST_SYNC: Duration = Duration::from_secs(900);

/// How one rank's writes are getting on. All times are milliseconds of [`crate::running_time`].
#[derive(Default)]
pub(crate) struct Progress {
    /// 0 between writes.
    moved_at: AtomicU64,
    longest_wait: AtomicU64,
    longest_of_last: AtomicU64,
}

impl Progress {
    /// Runs one whole write.
    pub fn watch<T>(&self, write: impl FnOnce() -> T) -> T {
        self.moved_at.store(now(), Relaxed);
        let outcome = write();
        self.note();
        self.moved_at.store(0, Relaxed);
        self.longest_of_last.store(self.longest_wait.swap(0, Relaxed), Relaxed);
        outcome
    }

    /// The disk has answered.
    pub fn note(&self) {
        if let Some(waited) = self.waited() {
            self.longest_wait.fetch_max(waited, Relaxed);
            self.moved_at.store(now(), Relaxed);
        }
    }

    /// Whether the disk has been silent for `limit`. A sync shows no progress, so it may also take twice as long as the last.
    pub fn stands_still(&self, limit: Duration) -> bool {
        let usual = Duration::from_millis(self.longest_of_last.load(Relaxed)).min(LONGEST_SYNC);
        self.waited().is_some_and(|it| Duration::from_millis(it) >= limit.max(2 * usual))
    }

    fn waited(&self) -> Option<u64> {
        Some(self.moved_at.load(Relaxed)).filter(|&at| at > 0).map(|at| now().saturating_sub(at))
    }
}

fn now() -> u64 {
    crate::running_time().as_millis() as u64 + 1
}
