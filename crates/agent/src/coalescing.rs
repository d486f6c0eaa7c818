//! Pausing between turns while processors are short, as a NIC coalesces its interrupts.
//!
//! With small frames, most of a turn's cost is the wake-up and the cold cache. Where hosts share too few processors, a
//! loop that wakes for every packet therefore slows them all down. Frames wait in the NICs' queues anyway, so packets can
//! gather for a fraction of that time without idling a NIC.

use std::time::Duration;

use driftsum_protocol::Time;

/// A shorter pause would gather too little to pay for its own wake-up.
const MIN_PAUSE: Duration = Duration::from_micros(250);
/// Below every timeout, since timers wait for the pause too.
const MAX_PAUSE: Duration = Duration::from_millis(4);

/// How often the kernel is asked how long the loop has waited for a processor.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long processors count as short. It exceeds the usual gap between two training steps.
const SHORT_FOR: Duration = Duration::from_secs(10);

/// How long a thread has run, and how long it has been ready but without a processor, in nanoseconds.
#[derive(Clone, Copy)]
struct Usage {
    ran: u64,
    waited: u64,
}

impl Usage {
    fn of_this_thread() -> Option<Usage> {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut figures = text.split(' ').map_while(|figure| figure.parse().ok());
        Some(Usage { ran: figures.next()?, waited: figures.next()? })
    }
}

/// Decides on the pauses. Processors are short if the loop has lately waited for one for longer than it ran.
#[derive(Default)]
pub struct Coalescing {
    last_usage: Option<Usage>,
    next_look: Time,
    short_until: Time,
}

impl Coalescing {
    /// How long to pause now, if at all, given the node's [`driftsum_protocol::Node::slack`].
    pub fn pause(&mut self, now: Time, slack: Duration) -> Option<Duration> {
        self.pause_by(now, slack, Usage::of_this_thread)
    }

    fn pause_by(
        &mut self,
        now: Time,
        slack: Duration,
        usage: impl FnOnce() -> Option<Usage>,
    ) -> Option<Duration> {
        if slack < MIN_PAUSE {
            return None;
        }
        if now >= self.next_look {
            self.next_look = now + LOOK_EVERY;
            let before = std::mem::replace(&mut self.last_usage, usage());
            let both = before.zip(self.last_usage);
            if both.is_some_and(|(old, new)| new.waited - old.waited > new.ran - old.ran) {
                self.short_until = now + SHORT_FOR;
            }
        }
        (now < self.short_until).then_some(slack.min(MAX_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loop_pauses_only_while_it_waits_for_processors_and_frames_are_queued() {
        let mut coalescing = Coalescing::default();
        let mut pause = |second, slack, ran, waited| {
            coalescing.pause_by(Duration::from_secs(second), slack, || Some(Usage { ran, waited }))
        };
        let (short, long) = (MIN_PAUSE / 2, 9 * MAX_PAUSE);
        assert_eq!(pause(0, long, 10, 90), None);
        assert_eq!(pause(1, long, 20, 99), None);
        assert_eq!(pause(2, long, 30, 199), Some(MAX_PAUSE));
        assert_eq!(pause(3, short, 40, 199), None);
        assert_eq!(pause(4, MIN_PAUSE, 50, 199), Some(MIN_PAUSE));
        assert_eq!(pause(20, long, 60, 199), None);
    }
}
