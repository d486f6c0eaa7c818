//! How the event loop rests between two turns while frames stream through it.
//!
//! With small frames, much of a turn's cost is the wake-up and the cold cache. A loop that wakes for every packet also
//! lets the kernel place it anew each time, often behind another thread, while the NICs' short queues run dry. So:
//!
//! - A busy loop that has a processor to itself *polls* for the next packet, and so keeps that processor. It is
//!   then also *urgent*, and asks to go well before the ranks, which all copy their inputs as a step begins.
//! - Where processors are short, it *pauses*, as a NIC coalesces its interrupts. Frames wait in the NICs' queues anyway,
//!   so packets can gather for a fraction of that time without idling a NIC.
//!
//! journal/design/cost-of-a-frame.md and short-of-processors.md have the figures.

use std::time::Duration;

use driftsum_protocol::Time;
use rustix::time::{ClockId, clock_gettime};

/// A shorter pause would gather too little to pay for its own wake-up.
const MIN_PAUSE: Duration = Duration::from_micros(250);
/// Below every timeout, since timers wait for the pause too.
const MAX_PAUSE: Duration = Duration::from_millis(4);

/// A pause stands in for waits for a processor, so it counts as such, up to this many times the last turn's work.
const PAUSE_COUNTS_FOR: u32 = 2;

/// How long the loop polls before it sleeps after all.
const POLL_FOR: Duration = Duration::from_micros(500);
/// It polls only while it works for at least this share of the time, which bounds the time that polling wastes.
const LEAST_BUSY_SHARE: f32 = 1.0 / 3.0;
/// That share is an average over about this long.
const BUSY_MEMORY: Duration = Duration::from_millis(10);
/// With fewer processors, the ranks can't spare one.
const LEAST_PROCESSORS: usize = 4;

/// How often the kernel is asked how long the loop has waited for a processor.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A loop that has waited for over `1 / this` of the time that it ran shares its processor.
const SHARED_FROM: u64 = 4;
/// How long processors count as short, or the loop as urgent. It exceeds the usual gap between two training steps.
const VERDICT_LASTS: Duration = Duration::from_secs(10);

/// What the loop does before it sleeps until a socket is ready or a timer is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rest {
    Nothing,
    Pause(Duration),
    PollUntil(Time),
}

impl Rest {
    /// Whether to poll again instead of sleeping. If so, this has first yielded the processor.
    pub fn should_poll(self, now: Time) -> bool {
        let polls = matches!(self, Rest::PollUntil(until) if now < until);
        polls.then(std::thread::yield_now).is_some()
    }
}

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

/// Chooses each [`Rest`].
#[derive(Default)]
pub struct Resting {
    processors: usize,
    /// An EWMA of the share of the time for which the loop works while frames are in flight.
    busy_share: f32,
    last_usage: Option<Usage>,
    next_look: Time,
    has_own_processor: bool,
    /// Processors are short if the loop has lately waited for one for longer than it ran.
    short_until: Time,
    urgent_until: Time,
    is_urgent: bool,
    /// All the time spent polling, for any reason. The loop adds to it.
    pub polled: Duration,
    /// All the pauses, as far as they count, and how long the last turn took.
    paused: Duration,
    last_worked: Duration,
}

impl Resting {
    /// For an agent that may use so many processors.
    pub fn new(processors: usize) -> Resting {
        Resting { processors, ..Resting::default() }
    }

    /// How to rest now, given the node's [`driftsum_protocol::Node::slack`].
    pub fn choose(&mut self, now: Time, slack: Duration) -> Rest {
        self.choose_by(now, slack, Usage::of_this_thread)
    }

    /// Whether the loop is urgent, if that has changed.
    pub fn poll_urgency(&mut self, now: Time, has_workers: bool) -> Option<bool> {
        let is_urgent = !has_workers && self.has_own_processor && now < self.urgent_until;
        (std::mem::replace(&mut self.is_urgent, is_urgent) != is_urgent).then_some(is_urgent)
    }

    /// How long the loop has had work to do, whether or not it had a processor for that.
    pub fn occupied(&self) -> Duration {
        let ran = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let waited = Duration::from_nanos(Usage::of_this_thread().map_or(0, |it| it.waited));
        (ran + waited + self.paused).saturating_sub(self.polled)
    }

    /// A turn has ended that began with frames in flight.
    pub fn observe(&mut self, rested: Duration, worked: Duration) {
        self.last_worked = worked;
        let all = rested + worked;
        let shortfall = worked.as_secs_f32() - self.busy_share * all.as_secs_f32();
        self.busy_share += shortfall / all.max(BUSY_MEMORY).as_secs_f32();
    }

    fn choose_by(
        &mut self,
        now: Time,
        slack: Duration,
        usage: impl FnOnce() -> Option<Usage>,
    ) -> Rest {
        if slack >= MIN_PAUSE && now >= self.next_look {
            self.look(now, usage());
        }
        let is_busy = !slack.is_zero() && self.busy_share >= LEAST_BUSY_SHARE;
        match now < self.short_until {
            true if slack >= MIN_PAUSE => {
                let pause = slack.min(MAX_PAUSE);
                self.paused += pause.min(PAUSE_COUNTS_FOR * std::mem::take(&mut self.last_worked));
                Rest::Pause(pause)
            }
            false if is_busy && self.has_own_processor => {
                self.urgent_until = now + VERDICT_LASTS;
                Rest::PollUntil(now + POLL_FOR)
            }
            _ => Rest::Nothing,
        }
    }

    fn look(&mut self, now: Time, usage: Option<Usage>) {
        self.next_look = now + LOOK_EVERY;
        let before = std::mem::replace(&mut self.last_usage, usage);
        let Some((old, new)) = before.zip(usage) else { return };
        let (ran, waited) = (new.ran - old.ran, new.waited - old.waited);
        self.has_own_processor = self.processors >= LEAST_PROCESSORS && waited <= ran / SHARED_FROM;
        if waited > ran {
            self.short_until = now + VERDICT_LASTS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Duration = MAX_PAUSE.saturating_mul(9);

    fn rest(resting: &mut Resting, second: u64, slack: Duration, ran: u64, waited: u64) -> Rest {
        resting.choose_by(Duration::from_secs(second), slack, || Some(Usage { ran, waited }))
    }

    #[test]
    fn the_loop_pauses_only_while_it_waits_for_processors_and_frames_are_queued() {
        let resting = &mut Resting::new(32);
        assert_eq!(rest(resting, 0, LONG, 10, 90), Rest::Nothing);
        assert_eq!(rest(resting, 1, LONG, 20, 99), Rest::Nothing);
        assert_eq!(rest(resting, 2, LONG, 30, 199), Rest::Pause(MAX_PAUSE));
        assert_eq!(rest(resting, 3, MIN_PAUSE / 2, 40, 199), Rest::Nothing);
        assert_eq!(rest(resting, 4, MIN_PAUSE, 50, 199), Rest::Pause(MIN_PAUSE));
        assert_eq!(rest(resting, 20, LONG, 60, 199), Rest::Nothing);
    }

    #[test]
    fn a_pause_counts_as_a_wait_only_in_proportion_to_the_work() {
        let counted_us = [100, 9000].map(|worked_us| {
            let resting = &mut Resting::new(32);
            rest(resting, 0, LONG, 0, 0);
            resting.observe(Duration::ZERO, Duration::from_micros(worked_us));
            (1..3).for_each(|second| _ = rest(resting, second, LONG, 1, 9));
            resting.paused.as_micros()
        });
        assert_eq!(counted_us, [200, MAX_PAUSE.as_micros()]);
    }

    #[test]
    fn the_loop_polls_only_while_it_is_busy_with_frames_on_a_processor_of_its_own() {
        let polls = |processors, rested_us, slack, waited| {
            let resting = &mut Resting::new(processors);
            rest(resting, 0, LONG, 0, 0);
            let [rested, worked] = [rested_us, 100].map(Duration::from_micros);
            (0..1000).for_each(|_| resting.observe(rested, worked));
            matches!(rest(resting, 1, slack, 100, waited), Rest::PollUntil(_))
        };
        assert!(polls(32, 100, LONG, 10));
        assert!(!polls(2, 100, LONG, 10) && !polls(32, 100, LONG, 50));
        assert!(!polls(32, 300, LONG, 10) && !polls(32, 100, Duration::ZERO, 10));
    }

    #[test]
    fn a_loop_that_has_polled_stays_urgent_for_the_next_step_unless_others_need_its_processor() {
        let urgency_after = |second, has_workers, waited| {
            let resting = &mut Resting::new(32);
            resting.observe(Duration::ZERO, BUSY_MEMORY);
            (0..2).for_each(|second| _ = rest(resting, second, LONG, 0, 0));
            assert_eq!(resting.poll_urgency(Time::from_secs(1), false), Some(true));
            rest(resting, 2, LONG, 100, waited);
            resting.poll_urgency(Time::from_secs(second), has_workers)
        };
        assert_eq!(urgency_after(8, false, 0), None);
        let ended = [(20, false, 0), (2, true, 0), (2, false, 50)];
        assert_eq!(ended.map(|it| urgency_after(it.0, it.1, it.2)), [Some(false); 3]);
    }
}
