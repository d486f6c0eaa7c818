//! Reserves memory for the partial sums that may have to wait here for a late host.
//!
//! Once this host has sent its part of a step, it can no longer fail that step. So it counts the worst case beforehand.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use driftsum_ipc::headroom;
use driftsum_protocol::{FrameNeed, FramePurpose};

use super::results::LIMIT_LASTS;

/// What must stay free beside them, for other frames and for sockets. Reservations up to this are not checked, since
/// the margin that results leave covers them.
const SPARE_BYTES: u64 = headroom::MARGIN_BYTES / 2;

/// A frame's block is up to this many times as large as the frame. The worst case counts, so that a step that starts again
/// with another slice size needs no more than it had.
const ROUNDING: u64 = 2;

/// Extra work must leave this many times as much free as it reserves, beside the margin. Otherwise it would take the
/// memory that this host's next calls need, and they would fail only so that a peer could be faster.
const FREE_PER_EXTRA_BYTE: u64 = 3;

#[derive(Default)]
pub struct WaitingFrames {
    /// The bytes reserved for this host's own work, and for extra work.
    own: Arc<AtomicU64>,
    extra: Arc<AtomicU64>,
    /// Memory was ample at this time, for reservations up to this total.
    ample: Option<(Instant, u64)>,
    /// When there was last no room for extra work. Slices move by the thousand, too many to ask the system for each.
    refused: Option<Instant>,
}

/// It lasts until it is dropped.
pub struct Reservation(Arc<AtomicU64>, u64);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl WaitingFrames {
    /// The pool of frames has `pool_bytes` already, and `left` asks the system how much more it could take.
    pub fn reserve(
        &mut self,
        need: FrameNeed,
        pool_bytes: u64,
        left: impl FnOnce() -> u64,
    ) -> Option<Reservation> {
        let is_extra = need.purpose == FramePurpose::Extra;
        // Early frames leave the whole margin, so that a step that starts again still finds its room.
        let (block_bytes, spare_bytes) = match need.purpose {
            FramePurpose::Early => (need.frame_bytes.next_power_of_two(), headroom::MARGIN_BYTES),
            _ => (need.frame_bytes * ROUNDING, SPARE_BYTES),
        };
        let bytes = need.frames.checked_mul(block_bytes)?;
        let total = self.reserved_bytes().checked_add(bytes)?;
        let lacking = total.saturating_sub(pool_bytes);
        let is_ample = |(at, most): (Instant, u64)| total <= most && at.elapsed() < LIMIT_LASTS;
        if total > SPARE_BYTES && lacking > 0 && !self.ample.is_some_and(is_ample) {
            if is_extra && self.refused.is_some_and(|at| at.elapsed() < LIMIT_LASTS) {
                return None;
            }
            let free = left().saturating_sub(lacking);
            let extra = self.extra.load(Ordering::Relaxed) + if is_extra { bytes } else { 0 };
            let beyond_margin = free.saturating_sub(headroom::MARGIN_BYTES);
            let surplus = beyond_margin.saturating_sub(extra.saturating_mul(FREE_PER_EXTRA_BYTE));
            if is_extra && surplus == 0 {
                self.refused = Some(Instant::now());
                return None;
            }
            if free < spare_bytes {
                tracing::warn!("no room for {lacking} bytes of sums that may wait for a late rank");
                return None;
            }
            self.ample = Some((Instant::now(), total.saturating_add(surplus / headroom::SHARE)));
        }
        let count = if is_extra { &self.extra } else { &self.own };
        count.fetch_add(bytes, Ordering::Relaxed);
        Some(Reservation(count.clone(), bytes))
    }

    /// The sum of all reservations.
    pub fn reserved_bytes(&self) -> u64 {
        self.own.load(Ordering::Relaxed) + self.extra.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use driftsum_protocol::FramePurpose::{Early, Extra, Share};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn need(mib: u64, purpose: FramePurpose) -> FrameNeed {
        FrameNeed { frames: mib, frame_bytes: MIB / ROUNDING, purpose }
    }

    #[test]
    fn extra_work_leaves_most_of_the_memory_to_calls() {
        let (mut waiting, left) = (WaitingFrames::default(), || headroom::MARGIN_BYTES + 601 * MIB);
        let _share = waiting.reserve(need(200, Share), 0, left).unwrap();
        let extras =
            Vec::from_iter(std::iter::from_fn(|| waiting.reserve(need(1, Extra), 0, left)));
        assert_eq!(extras.len(), 100);
        assert!(waiting.reserve(need(300, Share), 0, left).is_some());
        drop(extras);
        assert_eq!(waiting.reserved_bytes(), 200 * MIB);
    }

    #[test]
    fn early_frames_leave_the_room_of_a_called_step_alone() {
        let mut waiting = WaitingFrames::default();
        let _share = waiting.reserve(need(200, Share), 0, || 500 * MIB).unwrap();
        let frame = FrameNeed { frames: 1, frame_bytes: MIB, purpose: Early };
        let reserve = |held| waiting.reserve(frame, held * MIB, || (500 - held) * MIB);
        let granted = Vec::from_iter((1..500).map_while(reserve));
        assert_eq!(granted.len() as u64, 300 - headroom::MARGIN_BYTES / MIB);
    }

    #[test]
    fn reservations_that_fill_up_one_by_one_come_to_an_end() {
        let mut waiting = WaitingFrames::default();
        let reserve = |held| waiting.reserve(need(1, Share), held * MIB, || (500 - held) * MIB);
        let granted = Vec::from_iter((0..500).map_while(reserve));
        assert_eq!(granted.len() as u64, 500 - SPARE_BYTES / MIB);
    }
}
