//! Busy polling while a lone small call is open, and during a burst of small steps.
//!
//! A small step is a chain of messages, and waking a sleeping processor for each would dominate its latency.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Polling lasts this long after a lone small call, and after each step of a burst. In a burst, each step ends within this
/// time of both the previous step and the latest call. The second condition excludes large bucketed steps, whose answers
/// also come close together, but long after their calls.
const MAX_GAP: Duration = Duration::from_millis(3);

/// It lasts this long after any other quick step, which may be the first of a burst.
const LINGER: Duration = Duration::from_micros(300);

/// A larger call waits for bytes, and not for wake-ups.
const SMALL_CALL_BYTES: u64 = 1536 << 10;

/// A yield that takes this long has given the processor to a busy thread, for that thread's whole time slice. A thread
/// that sleeps would have been woken at once. So polling then stops for a multiple of the time that was lost.
const LOST_SLICE: Duration = Duration::from_millis(1);
const RESTS_PER_LOSS: u32 = 100;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// Decides when to poll. For any other work, that would only waste a processor.
#[derive(Debug, Default)]
pub struct BusyPoll {
    /// The thread that sees the calls records them here.
    pub calls: LastCall,
    last_step: Option<Instant>,
    awake_until: Option<Instant>,
    rests_until: Option<Instant>,
}

/// The latest call. Clones share it.
#[derive(Clone, Debug)]
pub struct LastCall {
    origin: Instant,
    shared: Arc<SharedCall>,
}

#[derive(Debug, Default)]
struct SharedCall {
    micros: AtomicU64,
    /// No step has ended since.
    is_open: AtomicBool,
    /// It is also small, and the only call since the last step.
    is_lone_and_small: AtomicBool,
}

impl Default for LastCall {
    fn default() -> LastCall {
        LastCall { origin: Instant::now(), shared: Arc::default() }
    }
}

impl LastCall {
    /// A call of this size has been made.
    pub fn record(&self, bytes: u64) {
        let SharedCall { micros, is_open, is_lone_and_small } = &*self.shared;
        micros.store(self.origin.elapsed().as_micros() as u64, Ordering::Relaxed);
        let is_lone = !is_open.swap(true, Ordering::Relaxed);
        is_lone_and_small.store(is_lone && bytes <= SMALL_CALL_BYTES, Ordering::Relaxed);
    }

    fn get(&self) -> Instant {
        self.origin + Duration::from_micros(self.shared.micros.load(Ordering::Relaxed))
    }
}

impl BusyPoll {
    /// A step has ended.
    pub fn step_ended(&mut self) {
        self.end_step_at(Instant::now());
    }

    /// Whether to poll again instead of sleeping. If so, this has first yielded the processor.
    pub fn should_spin(&mut self) -> bool {
        if self.calls.shared.is_lone_and_small.swap(false, Ordering::Relaxed) {
            self.awake_until = Some(self.calls.get() + MAX_GAP);
        }
        self.awake_until.is_some()
            && self.spin_at(Instant::now(), || {
                std::thread::yield_now();
                Instant::now()
            })
    }

    fn end_step_at(&mut self, now: Instant) {
        self.calls.shared.is_open.store(false, Ordering::Relaxed);
        let is_burst = self.last_step.replace(now).is_some_and(|last| now - last < MAX_GAP);
        let lasts = if is_burst { MAX_GAP } else { LINGER };
        self.awake_until = (now - self.calls.get() < MAX_GAP).then(|| now + lasts);
    }

    /// `give_way` yields, and returns the time after that.
    fn spin_at(&mut self, now: Instant, give_way: impl FnOnce() -> Instant) -> bool {
        self.awake_until.take_if(|until| now >= *until || Some(now) < self.rests_until);
        if self.awake_until.is_none() {
            return false;
        }
        let back = give_way();
        if back - now >= LOST_SLICE {
            self.rests_until = Some(back + ((back - now) * RESTS_PER_LOSS).min(LONGEST_REST));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lone_small_call_is_polled_for() {
        let is_polled = |poll: &BusyPoll, bytes| {
            poll.calls.record(bytes);
            poll.calls.shared.is_lone_and_small.load(Ordering::Relaxed)
        };
        let mut poll = BusyPoll::default();
        assert!(is_polled(&poll, 4) && !is_polled(&poll, 4));
        poll.step_ended();
        assert!(is_polled(&poll, SMALL_CALL_BYTES));
        poll.step_ended();
        assert!(!is_polled(&poll, SMALL_CALL_BYTES + 1));
    }

    #[test]
    fn polling_outlasts_a_quick_step_briefly_and_a_burst_for_longer() {
        let mut poll = BusyPoll::default();
        let called = poll.calls.get();
        let mut lasts = |at_ms| {
            let now = called + Duration::from_millis(at_ms);
            poll.end_step_at(now);
            poll.awake_until.map(|until| until - now)
        };
        assert_eq!([lasts(1), lasts(2), lasts(4)], [Some(LINGER), Some(MAX_GAP), None]);
    }

    #[test]
    fn polling_rests_after_a_yield_that_has_lost_a_time_slice() {
        let (mut poll, began) = (BusyPoll::default(), Instant::now());
        let mut spins = |at_ms, yield_us| {
            let now = began + Duration::from_millis(at_ms);
            poll.awake_until = Some(now + MAX_GAP);
            poll.spin_at(now, || now + Duration::from_micros(yield_us))
        };
        assert!(spins(0, 200) && spins(1, 3000));
        assert!(!spins(5, 0) && !spins(300, 0));
        assert!(spins(400, 60_000_000) && !spins(61_000, 0) && spins(62_000, 0));
    }
}
