//! How large a step's frames are, and how many bytes of them may wait at a NIC.
//!
//! Small frames fill the pipeline sooner and cross a slow NIC quickly; large ones cost less processor time. Where the
//! balance lies depends on how fast the links are, which each host measures for itself. So hosts may differ, and then
//! the smallest size wins: the others start the step again with it.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::grid::Grid;
use crate::links::Rates;

const FRAME_BYTES: RangeInclusive<u64> = 8 << 10..=512 << 10;
/// Filling the pipeline should take about this fraction of a step, and never more than the second.
const ROUNDS_PER_HOP: u64 = 64;
const FEWEST_ROUNDS_PER_HOP: u64 = 8;
/// A host should not have to send frames more often than this.
const FRAME_INTERVAL: Duration = Duration::from_micros(100);
/// Below this size, what a frame costs a processor outweighs a shorter round.
const CHEAP_FRAME_BYTES: u64 = 64 << 10;
/// A frame should cross a NIC in this long, or be no larger than this.
const FRAME_TIME: Duration = Duration::from_micros(500);
const ANY_NIC_FRAME_BYTES: u64 = 64 << 10;
/// How many frames should be waiting at a NIC, so that it never idles.
const FRAMES_PER_NIC: u64 = 8;
/// Only a very fast link has frames this large. They wait for threads at both ends, more than in the network.
const LARGE_FRAME_BYTES: u64 = 256 << 10;
const LARGE_FRAMES_PER_NIC: u64 = 16;
/// What any switch port is taken to have room for: this long at its rate, or this many bytes.
const QUEUE_TIME: Duration = Duration::from_millis(2);
const ANY_QUEUE_BYTES: u64 = 192 << 10;

/// The size of a step's frames, as a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Grain(u8);

impl Grain {
    /// The size that suits a result of `bytes`, as far as this host can tell.
    pub fn choose(grid: &Grid, bytes: u64, rates: Rates) -> Grain {
        let hops = if grid.rows().len() == 1 { 2 } else { 4 };
        let per_hop = bytes / (hops * grid.widest() as u64);
        // Every lane carries at least one frame, so a round takes as many for each mate as there are rails.
        let per_mate = per_hop / FEWEST_ROUNDS_PER_HOP;
        let per_lane = (per_mate / rails(rates)).max(CHEAP_FRAME_BYTES).min(per_mate);
        let cheap_enough = during(FRAME_INTERVAL, rates.host).min(per_lane);
        // Every mate has at least one frame on its way, half of them in each direction's queue.
        let fits_queue = 4 * queue_bytes(rates) / mates(grid);
        let largest = during(FRAME_TIME, rates.nic).max(ANY_NIC_FRAME_BYTES).min(fits_queue);
        let bytes = (per_hop / ROUNDS_PER_HOP).max(cheap_enough).min(largest);
        Grain(bytes.clamp(*FRAME_BYTES.start(), *FRAME_BYTES.end()).ilog2() as u8)
    }

    pub fn frame_bytes(self) -> u64 {
        // It may have come from the network.
        (1 << self.0.min(63)).clamp(*FRAME_BYTES.start(), *FRAME_BYTES.end())
    }

    /// How many bytes each lane may keep waiting in the network.
    pub fn allowance_bytes(self, grid: &Grid, rates: Rates) -> u64 {
        let per_nic = match self.frame_bytes() {
            large @ LARGE_FRAME_BYTES.. => LARGE_FRAMES_PER_NIC * large,
            small => (FRAMES_PER_NIC * small).min(queue_bytes(rates)),
        };
        per_nic / mates(grid)
    }

    /// The unit in which each lane adds to that on a path through software. What such a path needs doesn't shrink
    /// with the frames.
    pub fn cushion_bytes(self, grid: &Grid, rates: Rates) -> u64 {
        self.allowance_bytes(grid, rates).max(ANY_QUEUE_BYTES / mates(grid))
    }
}

fn queue_bytes(rates: Rates) -> u64 {
    during(QUEUE_TIME, rates.nic).max(ANY_QUEUE_BYTES)
}

fn rails(rates: Rates) -> u64 {
    ((rates.host / rates.nic).round() as u64).max(1)
}

fn mates(grid: &Grid) -> u64 {
    grid.widest().max(2) as u64 - 1
}

fn during(time: Duration, bytes_per_second: f32) -> u64 {
    (time.as_secs_f32() * bytes_per_second) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame_kib(hosts: u32, bytes: u64, rails: f32, mbit: f32) -> u64 {
        let rates = Rates { nic: mbit * 1e6 / 8.0, host: rails * mbit * 1e6 / 8.0 };
        Grain::choose(&Grid::new(hosts, |_| true), bytes, rates).frame_bytes() >> 10
    }

    #[test]
    fn faster_links_get_larger_frames() {
        assert_eq!(frame_kib(4, 280_000_000, 1.0, 0.0), 64);
        assert_eq!(frame_kib(4, 280_000_000, 4.0, 250.0), 64);
        assert_eq!(frame_kib(4, 280_000_000, 1.0, 10_000.0), 512);
        assert_eq!(frame_kib(16, 32 << 20, 4.0, 250.0), 16);
        assert_eq!(frame_kib(16, 32 << 20, 4.0, 2_500.0), 64);
    }

    #[test]
    fn many_lanes_get_smaller_frames() {
        assert_eq!(frame_kib(512, 280_000_000, 1.0, 200_000.0), 256);
        assert_eq!(frame_kib(512, 280_000_000, 8.0, 25_000.0), 64);
    }

    #[test]
    fn hosts_cannot_differ_about_a_small_step() {
        assert_eq!(frame_kib(8, 1 << 20, 8.0, 400_000.0), frame_kib(8, 1 << 20, 1.0, 0.0));
    }
}
