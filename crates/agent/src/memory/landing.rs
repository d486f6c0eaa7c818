//! Lets the thread that has read a slice of a result store it at once, and check it in the same pass.
//!
//! Otherwise that thread would check the slice, and a [`Job`](super::Job) would later fetch it from that thread's cache, or from
//! memory, to store it. A slice that *lands* is stored before the node hears of it, which is safe for these reasons:
//!
//! - The frame's head is authenticated, and names a result that the node expects. So the node would store the same bytes there.
//! - The payload's CRC is known only after the copy, so damaged bytes are stored too. But nobody reads a slice before the node
//!   holds it, and the next copy of the frame overwrites them. If the place was the call's input, that is of no more use: the
//!   head proves that the slice has been summed.
//! - The node withdraws a slice before it stores or shows it, and all slices before it ends a try at the step: see [`claims`].

mod claims;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use claims::Claims;
use driftsum_ipc::Stores;
use driftsum_protocol::{Landing, ResultName};
use rustc_hash::FxHashMap;

use super::{Buffer, Value};
use crate::lock;

/// A smaller result stays in the cache, and costs less to store than to list.
const LEAST_BYTES: u64 = 128 << 10;

/// The results that an agent expects.
#[derive(Default)]
pub struct Landings(Mutex<FxHashMap<ResultName, Arc<Site>>>);

struct Site {
    buffer: Buffer,
    /// Each slice's bytes in the buffer. They are empty for a slice that isn't expected.
    places: Vec<Range<u64>>,
    claims: Claims,
}

/// The node's hold on a [`Site`].
struct Expected {
    landings: Arc<Landings>,
    name: ResultName,
    site: Arc<Site>,
}

impl Landings {
    /// See [`driftsum_protocol::Memory::expect_result`]. A result for several arrays doesn't land: its copies would keep a
    /// reader from its socket, while jobs share them out among the workers.
    pub(super) fn expect(
        self: &Arc<Self>,
        name: ResultName,
        buffer: &Buffer,
        places: impl Iterator<Item = Range<u64>>,
    ) -> Option<Box<dyn Landing>> {
        if buffer.bytes() < LEAST_BYTES || buffer.arrays().len() > 1 {
            return None;
        }
        let places = Vec::from_iter(places);
        let site =
            Arc::new(Site { buffer: buffer.clone(), claims: Claims::new(places.len()), places });
        let earlier = lock(&self.0).insert(name, site.clone());
        assert!(earlier.is_none(), "one try at a step ends before the next begins");
        Some(Box::new(Expected { landings: self.clone(), name, site }))
    }

    /// Stores a payload as this slice, and returns it as it lies there. Returns nothing unless the slice is still expected, and
    /// the payload has its size and this CRC.
    pub fn land(
        &self,
        (name, slice): (ResultName, u32),
        payload: &[u8],
        crc: u32,
    ) -> Option<Value> {
        let (site, len) = (lock(&self.0).get(&name)?.clone(), payload.len());
        let fits = |place: &&Range<u64>| len > 0 && place.end - place.start == len as u64;
        let offset = site.places.get(slice as usize).filter(fits)?.start;
        site.claims.land(slice as usize, || {
            let buffer = site.buffer.placed();
            let stores = Stores::handing_over(len, buffer.cycle_bytes() as usize);
            // SAFETY: `prepare` has checked the bounds, and `buffer` keeps our writable mapping alive. The claim keeps other
            // writers away, and nobody reads the slice as a result before the node has withdrawn it.
            let stored =
                unsafe { stores.copy(0, payload.as_ptr(), buffer.prepare(offset, len), len) };
            (stored == crc).then(|| {
                buffer.record(offset, len, crc);
                Value::of_result(buffer, offset, len, crc)
            })
        })
    }
}

impl Landing for Expected {
    fn withdraw(&self, slice: u32) -> bool {
        self.site.claims.withdraw(slice as usize)
    }
}

impl Drop for Expected {
    fn drop(&mut self) {
        lock(&self.landings.0).remove(&self.name);
        self.site.claims.withdraw_all();
    }
}
