//! What a frame costs this host's deciding thread, which tells how small a frame it can afford.

use std::time::Duration;

use super::Transport;
use crate::tuning;

/// Frames in a sample, sent or received. Reading a thread's clock takes a system call.
const SAMPLE_FRAMES: u32 = 1024;

#[derive(Default)]
pub(super) struct FrameCost {
    /// The frames of the present sample, and the thread's clock when it began.
    frames: u32,
    began: Duration,
    /// The time for one frame, its ack included, in each of the last two samples.
    samples: [Option<Duration>; 2],
}

impl FrameCost {
    /// A frame has been sent or received.
    pub fn count(&mut self) {
        self.frames = self.frames.saturating_add(1);
    }

    fn read(&mut self, clock: impl FnOnce() -> Duration) {
        if self.frames >= SAMPLE_FRAMES {
            let before = std::mem::replace(&mut self.began, clock());
            let each = self.began.saturating_sub(before) / std::mem::take(&mut self.frames);
            self.samples = [Some(each), self.samples[0]];
        }
    }

    /// The least frame with which the thread could send and receive `rate` bytes a second, or 0 if that isn't known yet.
    pub fn least_frame(&self, rate: f32) -> f32 {
        // The lesser sample counts, since one may include other work, such as a view change or a run of tiny steps.
        let each = self.samples.iter().flatten().min().filter(|_| rate > 0.0);
        let bytes = each.map(|each| 2.0 * each.as_secs_f32() * rate / tuning::BUSY_SHARE);
        bytes.map_or(0.0, |bytes| bytes.max(tuning::MIN_FRAME_BYTES as f32))
    }
}

impl<V> Transport<V> {
    /// See [`crate::Node::measure_thread`].
    pub fn measure_thread(&mut self, clock: impl FnOnce() -> Duration) {
        self.frame_cost.read(clock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_frame_follows_the_cost_but_not_one_odd_sample() {
        let (mut cost, mut clock) = (FrameCost::default(), Duration::ZERO);
        assert_eq!(cost.least_frame(1e9), 0.0);
        let kb_after = [20, 900, 20, 50, 50, 0].map(|micros| {
            (0..SAMPLE_FRAMES).for_each(|_| cost.count());
            clock += SAMPLE_FRAMES * Duration::from_micros(micros);
            cost.read(|| clock);
            (cost.least_frame(1e9) / 1e3).round()
        });
        assert_eq!(kb_after, [80.0, 80.0, 80.0, 80.0, 200.0, 8.0]);
    }
}
