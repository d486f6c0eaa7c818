//! How fast this host's NICs are, compared with its peers'. Nobody is told a line rate or a fault.
//!
//! Throughput alone can't tell a slow NIC from one with little to do. So a NIC is presumed healthy unless frames are
//! waiting at it now, and only then is what it moves taken to be all that it can.

use std::time::Duration;

use super::lane::Lane;
use crate::{AgentId, Time};

/// A NIC's peak is the best rate that it has kept up for two blocks in a row, so that a burst doesn't count.
const BLOCK_BYTES: u64 = 1 << 20;
const BLOCK_TIME: Duration = Duration::from_millis(10);
/// No burst is this large, so such a block needs no time. A very fast NIC is never busy for as long as 10 ms.
const FULL_BLOCK_BYTES: u64 = 8 << 20;
/// Peaks are forgotten after about this many blocks. They age by work done, so that they outlive idle time.
const PEAK_BLOCKS: u32 = 512;
/// A speed is smoothed over the time that this many frames take through all of a host's NICs. With fewer, a
/// process that loses its processor for a moment reads as a slow NIC.
const SMOOTHING_FRAMES: f32 = 256.0;
/// With next to no traffic, it is forgotten in about this long that a NIC was slow.
const MEMORY: Duration = Duration::from_secs(5);
/// A lane is held up by whatever it takes beyond this many times its NIC's usual round trip.
const HELD_UP: f32 = 1.5;
/// A lane waits at this end if it takes this many times its far end's usual round trip, and the time of so many frames more.
const WAITING: f32 = 1.2;
const WAITING_FRAMES: f32 = 3.0;

/// What a NIC's own lanes, taken together, show of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lanes {
    Flowing,
    /// Most of them wait at this end. This is the first sign when all of a host's NICs slow at once.
    Waiting,
    /// Most of them are long overdue, or closed.
    Stalled,
}

/// One of this host's NICs. Pairs are (in, out).
#[derive(Clone)]
pub(super) struct Nic {
    /// The median round trip over peers. Not over samples: in a stall, those all come from whoever is slow.
    pub usual: Duration,
    /// The median peak of this rail's NICs, in bytes a second, or 0 if it isn't known yet.
    pub line: f32,
    /// The fraction of that which this NIC seems able to move.
    level: [f32; 2],
    /// The largest frame of late.
    frame_bytes: u64,
    /// Since the last survey: the bytes moved, and whether any frame came without being held up.
    moved: [u64; 2],
    calm: bool,
    /// The last two peers in the present run of frames that were held up, and until when each is evidence.
    held_up: [Option<(AgentId, Time)>; 2],
    peak: Peak,
    weighed: Time,
    /// All the bytes moved up to the last survey.
    pub total: [u64; 2],
}

impl Nic {
    pub fn new(now: Time) -> Nic {
        Nic {
            usual: Duration::ZERO,
            line: 0.0,
            level: [1.0; 2],
            frame_bytes: 1,
            moved: [0; 2],
            calm: false,
            weighed: now,
            total: [0; 2],
            held_up: [None; 2],
            peak: Peak {
                bytes: [0; 2],
                took: Duration::ZERO,
                last_rate: 0.0,
                best: [0.0; 2],
                blocks: 0,
            },
        }
    }

    /// The best rate that it has reached, in bytes a second.
    pub fn peak(&self) -> f32 {
        self.peak.best[0].max(self.peak.best[1])
    }

    /// Whether it should be weighed however soon it is, or else a very fast NIC's rate would be known too late.
    pub fn has_moved_much(&self) -> bool {
        self.moved[0].max(self.moved[1]) >= FULL_BLOCK_BYTES / 2
    }

    /// The busier direction counts, since a queue in either slows both: acknowledgements wait in it.
    pub fn speed(&self) -> f32 {
        self.level[0].max(self.level[1]).min(1.0)
    }

    /// How much longer one of this NIC's lanes takes than they usually do. That time is lost at its far end.
    pub fn excess<V>(&self, now: Time, lane: &Lane<V>) -> Duration {
        lane.delay(now).saturating_sub(self.usual.mul_f32(HELD_UP))
    }

    /// Whether a lane's frames are waiting at this NIC, since its far end has no such queue.
    pub fn keeps_waiting<V>(&self, now: Time, lane: &Lane<V>, bare_rtt: Duration) -> bool {
        let theirs = lane.hearsay.usual;
        let here = lane.delay(now).saturating_sub(bare_rtt).saturating_sub(theirs.mul_f32(WAITING));
        lane.has_frames()
            && !theirs.is_zero()
            && here.as_secs_f32() * self.line > WAITING_FRAMES * self.frame_bytes as f32
    }

    /// A frame has come, from a sender who finds that this lane takes `excess` longer than its others.
    /// If every frame says so, from more than one peer, then they are waiting here.
    pub fn received(&mut self, now: Time, peer: AgentId, bytes: u64, excess: Duration) {
        self.count(0, bytes);
        let held_up = excess.as_secs_f32() * self.line > self.frame_bytes as f32;
        let other = self.held_up.into_iter().flatten().find(|&(other, _)| other != peer);
        self.held_up = if held_up { [Some((peer, now + 2 * excess)), other] } else { [None; 2] };
        self.calm |= !held_up;
    }

    /// A frame has been acknowledged.
    pub fn delivered(&mut self, bytes: u64) {
        self.count(1, bytes);
    }

    /// Takes in what was moved in the last `took`.
    pub fn weigh(&mut self, now: Time, took: Duration, rails: usize, lanes: Lanes) {
        let (moved, calm) = (std::mem::take(&mut self.moved), std::mem::take(&mut self.calm));
        let elapsed = now - std::mem::replace(&mut self.weighed, now);
        // A pause between steps counts a little, or else a run of bursts would pass for a very fast NIC.
        self.peak.add(elapsed.min(took.max(BLOCK_TIME)), moved);
        self.total = [self.total[0] + moved[0], self.total[1] + moved[1]];
        let is_held_up = self.held_up[1].is_some_and(|(_, until)| now < until);
        let full = lanes == Lanes::Waiting || !calm && (lanes == Lanes::Stalled || is_held_up);
        let capacity = self.line * took.as_secs_f32();
        if capacity <= 0.0 {
            return;
        }
        // A slow NIC that is let alone has no queue either. So it regains its good name by what it moves, and
        // only slowly by time.
        let evidence = if full { capacity } else { capacity.min(moved[0].max(moved[1]) as f32) };
        let forgetting = if full { 0.0 } else { elapsed.div_duration_f32(MEMORY) };
        let frames = rails as f32 * evidence / self.frame_bytes as f32;
        let weight = (frames / SMOOTHING_FRAMES + forgetting).min(1.0);
        for (level, moved) in self.level.iter_mut().zip(moved) {
            *level += weight * (if full { moved as f32 / capacity } else { 1.0 } - *level);
        }
    }

    fn count(&mut self, way: usize, bytes: u64) {
        self.moved[way] += bytes;
        self.frame_bytes = bytes.max(self.frame_bytes - self.frame_bytes / 64);
    }
}

#[derive(Clone)]
struct Peak {
    /// The present block.
    bytes: [u64; 2],
    took: Duration,
    last_rate: f32,
    /// In this generation of blocks, and in the one before.
    best: [f32; 2],
    blocks: u32,
}

impl Peak {
    fn add(&mut self, took: Duration, moved: [u64; 2]) {
        self.bytes = [self.bytes[0] + moved[0], self.bytes[1] + moved[1]];
        self.took += took;
        let (bytes, took) = (self.bytes[0].max(self.bytes[1]), self.took);
        if bytes < BLOCK_BYTES || took < BLOCK_TIME && bytes < FULL_BLOCK_BYTES {
            return;
        }
        (self.bytes, self.took, self.blocks) =
            ([0; 2], Duration::ZERO, self.blocks.wrapping_add(1));
        if self.blocks.is_multiple_of(PEAK_BLOCKS) {
            self.best = [0.0, self.best[0]];
        }
        let rate = bytes as f32 / took.as_secs_f32();
        self.best[0] = self.best[0].max(rate.min(std::mem::replace(&mut self.last_rate, rate)));
    }
}
