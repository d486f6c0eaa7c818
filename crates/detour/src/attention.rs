//! A clock that runs only while an end is being polled.

use std::time::Duration;

use crate::Time;

/// NCCL polls without a pause. So a longer gap was spent on other work or waiting for a processor.
const LONGEST_GAP: Duration = Duration::from_millis(1);

/// A wrapped plugin may move bytes only while it is polled, so no other time may be held against a NIC.
#[derive(Default)]
pub(crate) struct Attention {
    polled: Time,
    sum: Duration,
}

impl Attention {
    pub fn handle_poll(&mut self, now: Time) {
        self.sum += now.saturating_sub(self.polled).min(LONGEST_GAP);
        self.polled = now;
    }

    /// The attended time since this was last called.
    pub fn take(&mut self) -> Duration {
        std::mem::take(&mut self.sum)
    }
}
