//! How the event loop fares for processors, for the record of steps.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use driftsum_protocol::Time;
use driftsum_protocol::record::Usage;
use rustix::time::{ClockId, clock_gettime};

/// What the loop knows of itself. Both only grow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rests {
    /// The time for which it has meant to sleep. Waking later than its timer is no part of that.
    pub slept: Duration,
    /// The time for which it has polled, with nothing to do.
    pub polled: Duration,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    now: Time,
    rests: Rests,
    /// Processor time: of the loop's thread, and of the whole process while it has workers.
    ran: Duration,
    all_ran: Option<Duration>,
    run_queue: Duration,
}

/// Belongs to the loop's thread.
pub(crate) struct UsageMeter {
    /// Nothing if the kernel keeps no such figures. The waits that it would show then count as stolen.
    schedstat: Option<File>,
    last: Totals,
}

impl UsageMeter {
    pub fn new() -> UsageMeter {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        UsageMeter { schedstat, last: Totals::default() }
    }

    /// The usage since the last reading.
    pub fn read(&mut self, now: Time, rests: Rests, workers: usize) -> Usage {
        let clock = |id| Duration::try_from(clock_gettime(id)).unwrap_or_default();
        let totals = Totals {
            now,
            rests,
            ran: clock(ClockId::ThreadCPUTime),
            all_ran: (workers > 0).then(|| clock(ClockId::ProcessCPUTime)),
            run_queue: self.run_queue().unwrap_or(self.last.run_queue),
        };
        between(std::mem::replace(&mut self.last, totals), totals, workers)
    }

    fn run_queue(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let bytes = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        let nanoseconds = str::from_utf8(&text[..bytes]).ok()?.split(' ').nth(1)?;
        nanoseconds.parse().ok().map(Duration::from_nanos)
    }
}

/// The kernel counts no time for a thread that is stopped, or whose processor the hypervisor has taken. So that is what
/// remains of the time in which the loop meant to be awake.
fn between(old: Totals, new: Totals, workers: usize) -> Usage {
    let (ran, run_queue) = (new.ran - old.ran, new.run_queue - old.run_queue);
    let awake = (new.now - old.now).saturating_sub(new.rests.slept - old.rests.slept);
    let own = ran.saturating_sub(new.rests.polled - old.rests.polled);
    // A loop that sleeps while its workers are busy is not waiting for the network.
    let of_workers = new.all_ran.zip(old.all_ran).map(|(new, old)| (new - old).saturating_sub(ran));
    let of_a_worker = of_workers.map_or(Duration::ZERO, |all| all / workers as u32);
    Usage {
        computing: own.max(of_a_worker),
        run_queue,
        stolen: awake.saturating_sub(ran + run_queue),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Computing, run queue and stolen, of a second with these milliseconds in it.
    fn usage_ms([slept, polled, ran, run_queue, all_ran]: [u64; 5], workers: usize) -> [u128; 3] {
        let ms = Duration::from_millis;
        let old = Totals { all_ran: Some(Duration::ZERO), ..Totals::default() };
        let new = Totals {
            now: ms(1000),
            rests: Rests { slept: ms(slept), polled: ms(polled) },
            ran: ms(ran),
            all_ran: (workers > 0).then_some(ms(all_ran)),
            run_queue: ms(run_queue),
        };
        let Usage { computing, run_queue, stolen } = between(old, new, workers);
        [computing, run_queue, stolen].map(|it| it.as_millis())
    }

    #[test]
    fn what_the_kernel_does_not_count_was_stolen_and_polling_is_no_work() {
        assert_eq!(usage_ms([300, 50, 200, 100, 0], 0), [150, 100, 400]);
    }

    #[test]
    fn busy_workers_are_the_agent_computing() {
        assert_eq!(usage_ms([900, 0, 100, 0, 3700], 4), [900, 0, 0]);
    }
}
