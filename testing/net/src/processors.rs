//! Charges an agent processor time for each message that it sends or receives.
//!
//! The per-message cost is serial, as it is on the agent's protocol thread. That cost and the per-byte cost together
//! occupy the first free core. Nothing else that an agent does costs any time.

use std::time::Duration;

use driftsum_protocol::Time;

/// What an agent's work costs.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub cores: usize,
    /// For each message, at each end.
    pub message: Duration,
    /// For each byte, at each end.
    pub byte_s: f64,
}

/// One host's processors: when each is next free.
#[derive(Clone)]
pub struct Processors {
    costs: Costs,
    decider: Time,
    cores: Vec<Time>,
    /// The time that the protocol thread has been charged so far.
    pub thread_time: Duration,
}

impl Processors {
    pub fn new(costs: Costs) -> Self {
        let cores = vec![Time::ZERO; costs.cores];
        Processors { costs, decider: Time::ZERO, cores, thread_time: Duration::ZERO }
    }

    /// Queues a message for processing, and returns when that will be finished.
    pub fn charge(&mut self, now: Time, bytes: u32) -> Time {
        let work = Duration::from_secs_f64(f64::from(bytes) * self.costs.byte_s);
        let core = self.cores.iter_mut().min().expect("a host has a core");
        self.thread_time += self.costs.message;
        self.decider = self.decider.max(now) + self.costs.message;
        *core = self.decider.max(*core + self.costs.message) + work;
        *core
    }
}
