//! Counts the memory that waits on this host: partial sums that lack a part, and data for steps that no rank has called.
//!
//! Each group with a called step has a *window*, which is reserved before the host sends its part and is all that the step
//! needs. All groups share the *spare* memory, which only buys a head start on a late rank.
//! [`back_pressure`](super::back_pressure) keeps peers within both.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{GroupId, Memory};

/// Peers are told to stop once so many eighths of the spare memory are in use. The rest takes the frames that are on their
/// way, which would otherwise have to be sent twice.
const STOP_EIGHTHS: u64 = 7;
/// They may go on once the use has fallen to this.
const GO_EIGHTHS: u64 = 6;

#[derive(Default)]
pub(super) struct Budget {
    /// The sum of all [`Charge`]s.
    used: Arc<AtomicU64>,
    /// The use has reached [`STOP_EIGHTHS`], and has yet to fall to [`GO_EIGHTHS`].
    is_tight: bool,
    /// The size of the last frame that found no room. Peers don't go on until one like it would.
    refused_bytes: u64,
    windows: BTreeMap<GroupId, u64>,
    /// The sum of the windows, and what [`Memory::reserve_windows`] was last told of it.
    window_bytes: u64,
    reserved_bytes: u64,
}

/// Bytes that count as used until this is dropped.
#[derive(Default)]
pub(super) struct Charge(Option<Arc<AtomicU64>>, u64);

impl Charge {
    pub fn bytes(&self) -> u64 {
        self.1
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.as_ref().inspect(|used| _ = used.fetch_sub(self.1, Ordering::Relaxed));
    }
}

/// It follows from the values that it stands for, so the model need not tell two apart.
impl fmt::Debug for Charge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Charge")
    }
}

impl Budget {
    /// Makes a charge stand for so many bytes.
    pub fn set(&self, charge: &mut Charge, bytes: u64) {
        if bytes != charge.1 {
            let used = charge.0.get_or_insert_with(|| self.used.clone());
            used.fetch_add(bytes.wrapping_sub(charge.1), Ordering::Relaxed);
            charge.1 = bytes;
        }
    }

    /// Adds to a charge if that leaves room for the partial sums of called steps, and says whether it did.
    pub fn try_add(&self, memory: &mut impl Memory, charge: &mut Charge, bytes: u64) -> bool {
        let total = self.used_bytes().saturating_add(bytes);
        let fits = total <= memory.spare_bytes(total) / 8 * GO_EIGHTHS;
        if fits {
            self.set(charge, charge.1 + bytes);
        }
        fits
    }

    /// Whether more is in use than the spare memory allows, so that only windows may take frames.
    pub fn is_exceeded(&self, memory: &mut impl Memory) -> bool {
        self.used_bytes() > memory.spare_bytes(self.used_bytes())
    }

    /// Whether peers should send only what windows have room for.
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    /// Works out [`Budget::is_tight`] anew, and returns whether it has changed.
    pub fn measure(&mut self, memory: &mut impl Memory) -> bool {
        let (bytes, eighths) = match self.is_tight {
            true => (self.used_bytes() + self.refused_bytes, GO_EIGHTHS),
            false => (self.used_bytes(), STOP_EIGHTHS),
        };
        let is_tight = bytes > 0 && bytes > memory.spare_bytes(bytes) / 8 * eighths;
        self.refused_bytes *= u64::from(is_tight);
        std::mem::replace(&mut self.is_tight, is_tight) != is_tight
    }

    pub fn handle_refusal(&mut self, bytes: u64) {
        self.refused_bytes = bytes;
    }

    /// Widens a group's window for a step whose partial sums could take `step_bytes` in all, and `slice_bytes` for one slice.
    /// Says whether there was memory for that.
    pub fn widen(
        &mut self,
        memory: &mut impl Memory,
        group: GroupId,
        (step_bytes, slice_bytes): (u64, u64),
    ) -> bool {
        let old = self.window(group);
        let new = old.saturating_add(step_bytes).min(memory.window_bytes()).max(slice_bytes);
        if new > old {
            let total = self.window_bytes + new - old;
            if !memory.reserve_windows(total) {
                return false;
            }
            self.windows.insert(group, new);
            (self.window_bytes, self.reserved_bytes) = (total, total);
        }
        true
    }

    pub fn window(&self, group: GroupId) -> u64 {
        self.windows.get(&group).copied().unwrap_or(0)
    }

    /// A group has no step under way.
    pub fn close_window(&mut self, group: GroupId) {
        self.window_bytes -= self.windows.remove(&group).unwrap_or(0);
    }

    /// Gives back the memory of the windows that have closed.
    pub fn release(&mut self, memory: &mut impl Memory) {
        if self.window_bytes < self.reserved_bytes {
            assert!(memory.reserve_windows(self.window_bytes), "a reservation can always shrink");
            self.reserved_bytes = self.window_bytes;
        }
    }

    /// The budget for the next view, in which nothing waits yet.
    pub fn emptied(&self) -> Budget {
        Budget { reserved_bytes: self.reserved_bytes, ..Budget::default() }
    }

    fn used_bytes(&self) -> u64 {
        self.used.load(Ordering::Relaxed)
    }
}
