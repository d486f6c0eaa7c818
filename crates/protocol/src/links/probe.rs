//! Finding out whether a NIC moves more when its lanes keep more in flight.

use std::time::Duration;

/// A trial lasts this many round trips, after one to settle.
const TRIAL_RTTS: u32 = 6;
/// A larger cushion must bring this much more rate.
const WORTHWHILE: f32 = 1.04;
/// In allowances.
const MOST: u8 = 5;
/// After trials that gained nothing, up to this many are left out.
const LONGEST_REST: u8 = 16;

/// Tries one cushion and the next larger in turn, and moves towards the better.
#[derive(Clone, Default)]
pub(super) struct Probe {
    cushions: u8,
    /// The rate with the smaller cushion, while the larger is being tried.
    smaller: Option<f32>,
    lasted: Duration,
    counted: Duration,
    bytes: u64,
    rest: u8,
    rested: u8,
}

impl Probe {
    /// How many allowances each lane may add to its window.
    pub fn cushions(&self) -> u8 {
        self.cushions + u8::from(self.smaller.is_some())
    }

    /// The NIC has sent `bytes` in the last `took`, with frames in flight for most peers.
    pub fn observe(&mut self, took: Duration, bytes: u64, rtt: Duration) {
        self.lasted += took;
        if self.lasted > rtt {
            self.counted += took;
            self.bytes += bytes;
        }
        if self.counted <= TRIAL_RTTS * rtt {
            return;
        }
        let rate = self.bytes as f32 / self.counted.as_secs_f32();
        (self.lasted, self.counted, self.bytes) = Default::default();
        match self.smaller.take() {
            None if self.rested < self.rest => self.rested += 1,
            None => self.smaller = Some(rate),
            Some(smaller) if rate > WORTHWHILE * smaller => {
                (self.cushions, self.rest) = (MOST.min(self.cushions + 1), 0);
            }
            Some(_) if self.cushions > 0 => self.cushions -= 1,
            Some(_) => (self.rest, self.rested) = (LONGEST_REST.min(2 * self.rest + 1), 0),
        }
    }
}
