//! What a NIC can move, as a share of its rail's line rate. Duties are dealt out by this.
//!
//! A host that has shed its duties has short queues, and so no longer looks slow. If its estimate drifted back for that
//! reason, it would take on too much again in every step. So the estimate falls while frames queue at the NIC, and rises
//! quickly only once the NIC has moved more than it was thought able to. It is forgotten if no queue has renewed it for
//! [`tuning::VERDICT_LASTS`].

use crate::tuning;

/// The estimate rises to at most this many times what the NIC has lately moved.
const MOST_LEAP: f32 = 1.6;
/// A NIC has disproved its estimate once it moves this many times as much.
const DISPROOF: f32 = 1.1;

/// How frames fared at a NIC during a sample.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pressure {
    None,
    /// They queued.
    Full,
    /// They took several times as long as at the host's other NICs.
    Lagging,
}

/// Pairs are (in, out). The busier direction counts, since acks wait in its queue.
#[derive(Clone)]
pub(super) struct Capacity {
    estimate: [f32; 2],
    /// An EWMA of what it moves.
    recent: [f32; 2],
    /// What it can move while healthy. That exceeds 1 on a host of a newer generation than most.
    healthy: f32,
    /// It is known to be slow, while a sister takes in much. It may be slow only inward, so what it sends proves nothing.
    pub must_prove_inward: bool,
}

impl Capacity {
    pub fn new() -> Capacity {
        Capacity { estimate: [1.0; 2], recent: [0.0; 2], healthy: 1.0, must_prove_inward: false }
    }

    pub fn get(&self) -> f32 {
        self.estimate[0].max(self.estimate[1]).min(self.healthy)
    }

    pub fn recent(&self) -> [f32; 2] {
        self.recent
    }

    /// A NIC that was down is back.
    pub fn restore(&mut self) {
        self.estimate = [self.healthy; 2];
    }

    /// Presumes again that the NIC can move what its rail's others can.
    pub fn forget(&mut self) {
        self.estimate = self.estimate.map(|it| it.max(1.0));
    }

    /// The NIC has `moved` these shares of the line rate for `length` of a whole sample. `peak` is its best share ever.
    pub fn update(&mut self, moved: [f32; 2], length: f32, pressure: Pressure, peak: f32) {
        let busy = if pressure == Pressure::None { moved[0].max(moved[1]).min(1.0) } else { 1.0 };
        let evidence = (busy * length).min(1.0);
        // Peaks and the line rate grow at different moments in a job's first step, so their ratio is followed slowly.
        self.healthy += evidence / 4.0 * (peak.max(1.0) - self.healthy);
        follow(&mut self.recent, moved, 2.0 * length);
        let ([inward, outward], estimate) = (self.recent, self.estimate[0].max(self.estimate[1]));
        let recent = if self.must_prove_inward { inward } else { inward.max(outward) };
        let hope = [(MOST_LEAP * recent).max(estimate).min(self.healthy); 2];
        let (target, weight) = match pressure {
            Pressure::Lagging => (moved, tuning::LAGGING_WEIGHT * length),
            Pressure::Full => (moved, length),
            Pressure::None if recent > DISPROOF * estimate => (hope, length),
            Pressure::None => (hope, tuning::UNPROVEN_WEIGHT * evidence),
        };
        follow(&mut self.estimate, target, weight);
    }
}

fn follow(averages: &mut [f32; 2], samples: [f32; 2], weight: f32) {
    for (average, sample) in averages.iter_mut().zip(samples) {
        *average += weight.min(1.0) * (sample - *average);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(capacity: &mut Capacity, samples: u32, moved: f32, pressure: Pressure) -> f32 {
        (0..16 * samples).for_each(|_| capacity.update([moved; 2], 1.0 / 16.0, pressure, moved));
        capacity.get()
    }

    #[test]
    fn a_relieved_nic_stays_slow_until_it_moves_more() {
        let mut capacity = Capacity::new();
        assert!(run(&mut capacity, 4, 0.5, Pressure::Full) < 0.52);
        assert!(run(&mut capacity, 4, 0.45, Pressure::None) < 0.6);
        assert!(run(&mut capacity, 4, 1.0, Pressure::None) > 0.9);
    }

    #[test]
    fn sending_fast_does_not_clear_a_nic_that_may_be_slow_inward() {
        let recovers = [false, true].map(|must_prove_inward| {
            let mut capacity = Capacity { must_prove_inward, ..Capacity::new() };
            run(&mut capacity, 4, 0.1, Pressure::Lagging);
            (0..32).for_each(|_| capacity.update([0.1, 1.0], 1.0 / 16.0, Pressure::None, 1.0));
            capacity.get() > 0.5
        });
        assert_eq!(recovers, [true, false]);
    }

    #[test]
    fn a_lagging_nic_is_believed_within_a_quarter_of_a_sample() {
        assert!(run(&mut Capacity::new(), 1, 0.1, Pressure::Full) > 0.4);
        let mut capacity = Capacity::new();
        (0..4).for_each(|_| capacity.update([0.1; 2], 1.0 / 16.0, Pressure::Lagging, 1.0));
        assert!(capacity.get() < 0.2);
    }

    #[test]
    fn a_nic_may_be_faster_than_most() {
        assert!(run(&mut Capacity::new(), 20, 2.0, Pressure::Full) > 1.95);
    }
}
