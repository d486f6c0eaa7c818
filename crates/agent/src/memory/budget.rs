//! How much of the machine's memory the node may use for frames that wait. The node keeps its peers within that.

use std::time::Instant;

use driftsum_ipc::headroom::MARGIN_BYTES;
use driftsum_protocol::SPARE_BYTES;

use super::blocks;
use super::results::LIMIT_LASTS;

/// What must stay free beside the windows, for frames in transit and for sockets. Windows up to this size are not checked,
/// since the margin that results leave covers them.
const UNCHECKED_BYTES: u64 = MARGIN_BYTES / 2;

/// The head start on late ranks takes at most `free memory / this`. Otherwise it would take what the next calls need, and
/// they would fail only so that others could be faster.
const MOST_SHARE: u64 = 4;
/// A large host gives it `free memory / this`, where that is more than [`SPARE_BYTES`].
const AMPLE_SHARE: u64 = 32;

/// So little always fits in the margin. Small calls therefore never wait for the system to be asked.
const LEAST_SPARE_BYTES: u64 = MARGIN_BYTES / 16;

#[derive(Default)]
pub struct Budget {
    window_bytes: u64,
    /// Windows up to this total were found to fit, at this time.
    checked: Option<(u64, Instant)>,
    spare: Option<Spare>,
    /// What may be kept for followers, and when that was worked out.
    backlog: Option<(u64, Instant)>,
}

#[derive(Clone, Copy)]
struct Spare {
    bytes: u64,
    /// When it was worked out, and the size of the pool of frames then.
    at: Instant,
    pool_bytes: u64,
}

impl Budget {
    /// See [`driftsum_protocol::Memory::reserve_windows`]. `left` asks the system how much more the pool could take.
    pub fn reserve_windows(&mut self, bytes: u64, left: impl FnOnce() -> u64) -> bool {
        let bytes = blocks::most_taken_by(bytes);
        let is_checked = |(most, at): (u64, Instant)| bytes <= most && at.elapsed() < LIMIT_LASTS;
        if bytes > self.window_bytes.max(UNCHECKED_BYTES) && !self.checked.is_some_and(is_checked) {
            let Some(surplus) = left().checked_sub(bytes.saturating_add(UNCHECKED_BYTES)) else {
                tracing::warn!("no room for {bytes} bytes of partial sums");
                return false;
            };
            self.checked = Some((bytes + surplus / AMPLE_SHARE, Instant::now()));
        }
        self.window_bytes = bytes;
        true
    }

    /// What the windows may yet take from the system.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// See [`driftsum_protocol::Memory::spare_bytes`]. The pool of frames has `pool_bytes` already.
    pub fn spare_bytes(&mut self, wanted: u64, pool_bytes: u64, left: impl FnOnce() -> u64) -> u64 {
        if wanted <= LEAST_SPARE_BYTES / 2 {
            return LEAST_SPARE_BYTES;
        }
        // Results and other processes take memory too, so the pool never grows far on an old answer.
        let is_fresh = |it: &Spare| {
            pool_bytes < it.pool_bytes + blocks::GROWTH_BYTES && it.at.elapsed() < LIMIT_LASTS
        };
        let spare = self.spare.filter(is_fresh).unwrap_or_else(|| {
            let free = left().saturating_add(pool_bytes);
            let free = free.saturating_sub(MARGIN_BYTES + self.window_bytes);
            let bytes = (free / MOST_SHARE).min(SPARE_BYTES).max(free / AMPLE_SHARE);
            Spare { bytes: bytes.max(LEAST_SPARE_BYTES), at: Instant::now(), pool_bytes }
        });
        self.spare.insert(spare).bytes
    }

    /// See [`driftsum_protocol::Memory::backlog_bytes`]. It too is only for speed, and so gets the same share of what would be
    /// free without it.
    pub fn backlog_bytes(&mut self, kept: u64, left: impl FnOnce() -> u64) -> u64 {
        self.backlog.take_if(|(_, at)| at.elapsed() >= LIMIT_LASTS);
        let ask = || {
            let free = left().saturating_add(kept).saturating_sub(MARGIN_BYTES + self.window_bytes);
            (free / MOST_SHARE, Instant::now())
        };
        self.backlog.get_or_insert_with(ask).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn the_spare_memory_follows_what_the_host_has_free() {
        let spare_mib = |free_mib| {
            Budget::default().spare_bytes(u64::MAX, 0, || MARGIN_BYTES + free_mib * MIB) / MIB
        };
        assert_eq!(
            [0, 400, 2 << 10, 12 << 10, 1 << 20].map(spare_mib),
            [8, 100, 384, 384, 32 << 10]
        );
    }

    #[test]
    fn waiting_frames_stop_once_something_else_has_taken_the_memory() {
        let mut budget = Budget::default();
        assert_eq!(budget.spare_bytes(20 * MIB, 20 * MIB, || 4000 * MIB), SPARE_BYTES);
        assert!(budget.spare_bytes(40 * MIB, 40 * MIB, || MARGIN_BYTES) < 40 * MIB);
    }

    #[test]
    fn followers_get_a_quarter_of_what_would_be_free_without_their_backlog() {
        let backlog_mib = |kept_mib, free_mib| {
            Budget::default().backlog_bytes(kept_mib * MIB, || MARGIN_BYTES + free_mib * MIB) / MIB
        };
        assert_eq!([backlog_mib(0, 4000), backlog_mib(1000, 3000)], [1000, 1000]);
        assert_eq!(backlog_mib(1000, 0), 250);
    }

    #[test]
    fn windows_that_do_not_fit_are_refused_and_the_others_stay() {
        let (mut budget, left) = (Budget::default(), || 264 * MIB);
        assert!(budget.reserve_windows(160 * MIB, left));
        assert!(!budget.reserve_windows(176 * MIB, left));
        assert_eq!(budget.window_bytes(), 200 * MIB);
        assert!(budget.reserve_windows(144 * MIB, || 0), "a reservation can always shrink");
    }
}
