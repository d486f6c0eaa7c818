//! How one path compares with this host's others.
//!
//! A path looks slow if it carries much less than they do, and its queue is longer than is usual at both of its ends.
//! Lanes keep little in flight, so that queue is only somewhat longer.
//!
//! Waits for a processor add to the round trips of all paths, and so even out both figures. The kernel's busy time has
//! less of those waits. So where it is known, it gives the rate, and makes up for part of the queue.

use std::cmp::Reverse;
use std::time::Duration;

use super::median;
use crate::transport::LaneReading;

/// Each figure is smoothed over about this many samples.
const SMOOTHING: f32 = 16.0;
/// A slow path queues over this many times as long as usual. A healthy path between two busy relays crosses two full
/// queues, and takes a third longer than their others.
const LONG_QUEUE: f32 = 1.5;
/// No sample counts as more than this many times the usual, so that one stall is soon forgotten.
const LONGEST_QUEUE: f32 = 4.0;
/// The busy time stands in for at most this factor of the queue. A far kernel delays its acks while nobody reads, so
/// the busy time alone would blame every path to a host that lacks processors.
const MOST_CREDIT: f32 = 4.0 / 3.0;
const _: () = assert!(MOST_CREDIT < LONG_QUEUE);
/// The other paths are over this many times as fast as a slow one, by round trips, and by the kernel's sharper figure.
/// By that, the path between two relays is often half as fast as the others.
const SLOW_BY_ROUND_TRIPS: f32 = 2.0;
const SLOW_BY_KERNEL: f32 = 2.5;
/// They are less than this many times as fast as one that is well.
const WELL: f32 = 1.5;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Looks {
    Slow,
    Unclear,
    Well,
}

/// The medians over a host's paths.
#[derive(Clone, Copy)]
pub(super) struct Usual {
    pub rate: f32,
    busy_s: f32,
}

impl Usual {
    pub fn of<'a>(paths: impl Iterator<Item = &'a PathGauge> + Clone) -> Usual {
        // The upper median. Positive floats sort as their bits do.
        let usual = |figure: fn(&PathGauge) -> f32| {
            let known = paths.clone().map(figure).filter(|&it| it > 0.0);
            median(known.map(|it| Reverse(it.to_bits()))).map_or(0.0, |it| f32::from_bits(it.0))
        };
        Usual { rate: usual(PathGauge::rate), busy_s: usual(|path| path.busy_s) }
    }
}

/// One path's figures, from the samples in which it was in use.
#[derive(Default)]
pub(super) struct PathGauge {
    /// In bytes a second. The second is 0 if the kernel can't tell, and so is `busy_s`.
    rate_by_round_trips: f32,
    rate_by_kernel: f32,
    /// The mean over its lanes.
    busy_s: f32,
    /// The queue of its quickest lane, and those that are usual at this end, and at the slower of its two ends.
    queue_s: f32,
    usual_here_s: f32,
    usual_s: f32,
    base_rtt: Duration,
}

impl PathGauge {
    /// A wait can only lower either estimate, so the higher is nearer the truth.
    pub fn rate(&self) -> f32 {
        self.rate_by_round_trips.max(self.rate_by_kernel)
    }

    /// Takes a sample of a path's lanes, unless it is idle. `here` is the usual queue at this host's quickest NIC.
    pub fn sample(&mut self, lanes: &[LaneReading], here: Duration, usual: Usual) -> Option<Looks> {
        let there = lanes.iter().filter_map(|lane| lane.usual_there).min()?;
        let queue_s = lanes.iter().map(|lane| lane.queued).min()?.as_secs_f32();
        // Not their sum, since lanes that happen to be idle would make the path look slow.
        let best_rate = lanes.iter().filter_map(|lane| lane.rate).reduce(f32::max)?;
        let (usual_s, count) = (here.max(there).as_secs_f32(), lanes.len() as f32);
        let smooth = |mean: &mut f32, sample: f32| *mean += (sample - *mean) / SMOOTHING;
        smooth(&mut self.rate_by_round_trips, best_rate * count);
        smooth(&mut self.queue_s, queue_s.min(LONGEST_QUEUE * usual_s + f32::EPSILON));
        smooth(&mut self.usual_here_s, here.as_secs_f32());
        smooth(&mut self.usual_s, usual_s);
        let busy = || lanes.iter().filter_map(|lane| lane.busy);
        self.busy_s = busy().map(|it| it.seconds).sum::<f32>() / count;
        let rate = busy().map(|it| it.bytes).sum::<f32>() / self.busy_s;
        self.rate_by_kernel = if rate.is_finite() { rate } else { 0.0 };
        self.base_rtt = lanes[0].base_rtt;
        Some(self.compare(usual))
    }

    fn compare(&self, usual: Usual) -> Looks {
        let is_timed = self.rate_by_kernel > 0.0 && usual.busy_s > 0.0;
        // A long way or a slow host at the far end keeps the kernel busy too, by no fault of the path.
        let is_excused = self.base_rtt.as_secs_f32() >= self.queue_s
            || self.usual_s >= LONG_QUEUE * self.usual_here_s;
        let credit = match is_timed && !is_excused {
            true => (self.busy_s / usual.busy_s).clamp(1.0, MOST_CREDIT),
            false => 1.0,
        };
        let bar = if is_timed { SLOW_BY_KERNEL } else { SLOW_BY_ROUND_TRIPS };
        if bar * self.rate() < usual.rate && credit * self.queue_s > LONG_QUEUE * self.usual_s {
            Looks::Slow
        } else if WELL * self.rate() > usual.rate || self.queue_s < self.usual_s {
            Looks::Well
        } else {
            Looks::Unclear
        }
    }
}
