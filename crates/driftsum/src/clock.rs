//! The clock of deadlines. It stands still while this process is stopped, since that time shows nothing about its peers: a
//! scheduler suspends a whole job, and wakes it together.
//!
//! No process is told that it was stopped. But every wait reads this clock ten times a second, and the sweeper once a second.
//! So a much longer gap between two readings is a stop, or else a time in which no deadline ran.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

const LONGEST_GAP: Duration = Duration::from_secs(3);

static ORIGIN: OnceLock<Instant> = OnceLock::new();
static CLOCK: Clock = Clock::new();

/// In nanoseconds. It has no lock, which a forked child could find taken.
struct Clock {
    latest: AtomicU64,
    skipped: AtomicU64,
}

impl Clock {
    const fn new() -> Clock {
        Clock { latest: AtomicU64::new(0), skipped: AtomicU64::new(0) }
    }

    fn read(&self, elapsed: Duration) -> Duration {
        let elapsed = elapsed.as_nanos() as u64;
        let running = || elapsed.saturating_sub(self.skipped.load(SeqCst));
        let latest = self.latest.load(SeqCst);
        if running() > latest + LONGEST_GAP.as_nanos() as u64 {
            // Threads that wake together all find the same gap, and skip it once.
            self.skipped.fetch_max(elapsed - latest, SeqCst);
        }
        let now = running();
        Duration::from_nanos(self.latest.fetch_max(now, SeqCst).max(now))
    }
}

/// Only to be compared with other readings of this clock.
pub(crate) fn now() -> Instant {
    *ORIGIN.get_or_init(Instant::now) + running_time()
}

/// The clock of the library's deadlines, for those of a binding. It leaves out the time in which the process was stopped.
#[doc(hidden)]
pub fn running_time() -> Duration {
    CLOCK.read(ORIGIN.get_or_init(Instant::now).elapsed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_skipped_once_and_time_never_goes_back() {
        let clock = Clock::new();
        let read = [1, 3, 700, 2, 700, 701, 900, 902].map(|it| clock.read(Duration::from_secs(it)));
        assert_eq!(read.map(|it| it.as_secs()), [1, 3, 3, 3, 3, 4, 4, 6]);
    }
}
