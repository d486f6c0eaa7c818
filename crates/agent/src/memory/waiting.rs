//! Reserves memory for the partial sums that may have to wait here for a late host.
//!
//! Once this host has sent its part of a step, it can no longer fail that step. So it counts the worst case beforehand.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use driftsum_ipc::headroom;

use super::blocks;
use super::results::LIMIT_LASTS;

/// What must stay free beside them, for other frames and for sockets. Reservations up to this are not checked, since
/// the margin that results leave covers them.
const SPARE_BYTES: u64 = headroom::MARGIN_BYTES / 2;

/// Frames take more than their share of the slices comes to: blocks are rounded up to a power of two, and slices move here
/// from hosts that fall behind. On a busy machine they took up to 1.7 times as much.
const ALLOWANCE: u64 = 2;

#[derive(Default)]
pub struct WaitingFrames {
    reserved: Arc<AtomicU64>,
    /// Memory was ample at this time, for reservations up to this total.
    ample: Option<(Instant, u64)>,
}

/// It lasts until it is dropped.
pub struct Reservation(Arc<AtomicU64>, u64);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl WaitingFrames {
    /// `unwritten`: the bytes that results have reserved, and that the system still counts as free.
    pub fn reserve(&mut self, bytes: u64, unwritten: impl FnOnce() -> u64) -> Option<Reservation> {
        let bytes = bytes.checked_mul(ALLOWANCE)?;
        let total = self.reserved.load(Ordering::Relaxed).checked_add(bytes)?;
        let lacking = total.saturating_sub(blocks::pool_bytes());
        let is_ample = |(at, most): (Instant, u64)| total <= most && at.elapsed() < LIMIT_LASTS;
        if lacking > SPARE_BYTES && !self.ample.is_some_and(is_ample) {
            let left = headroom::available_bytes().saturating_sub(unwritten());
            let left = left.min(headroom::available_addresses().unwrap_or(u64::MAX));
            if lacking > left.saturating_sub(SPARE_BYTES) {
                tracing::warn!("no room for {lacking} bytes of sums that may wait for a late rank");
                return None;
            }
            self.ample = Some((Instant::now(), total.saturating_add(left / headroom::SHARE)));
        }
        self.reserved.fetch_add(bytes, Ordering::Relaxed);
        Some(Reservation(self.reserved.clone(), bytes))
    }

    /// How much more the pool of frames may yet take from the system for them.
    pub fn untaken_bytes(&self) -> u64 {
        self.reserved.load(Ordering::Relaxed).saturating_sub(blocks::pool_bytes())
    }
}
