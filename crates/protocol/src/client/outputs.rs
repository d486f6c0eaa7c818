//! The memory that asynchronous calls have yet to write.
//!
//! A call takes its input as it is made. If that input is an earlier call's output, as when a gather follows a reduce-scatter with
//! no wait between them, it would take stale bytes and report no error. So it waits for the earlier call first.

use std::collections::BTreeMap;

use super::CallId;

/// Some of the program's memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// Its first byte's address.
    pub start: usize,
    /// In bytes.
    pub len: usize,
}

#[derive(Default)]
pub(super) struct Outputs {
    /// The end of each, by its start.
    ends: BTreeMap<(usize, CallId), usize>,
    /// None is longer, which bounds a search.
    longest: usize,
}

impl Outputs {
    pub fn insert(&mut self, id: CallId, Extent { start, len }: Extent) {
        if len > 0 {
            self.longest = if self.ends.is_empty() { len } else { self.longest.max(len) };
            self.ends.insert((start, id), start.saturating_add(len));
        }
    }

    pub fn remove(&mut self, id: CallId, extent: Extent) {
        self.ends.remove(&(extent.start, id));
    }

    /// The calls that write any of these bytes.
    pub fn writers(&self, Extent { start, len }: Extent) -> impl Iterator<Item = CallId> {
        let first = start.saturating_sub(self.longest);
        let end = if len > 0 { start.saturating_add(len) } else { first };
        let near = self.ends.range((first, CallId::NONE)..(end, CallId::NONE));
        near.filter(move |(_, end)| **end > start).map(|(&(_, id), _)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shared_byte_is_an_overlap() {
        let (mut outputs, written) = (Outputs::default(), Extent { start: 100, len: 50 });
        outputs.insert(CallId::NONE, written);
        outputs.insert(CallId::NONE, Extent { start: 300, len: 1 });
        let overlaps = |it: &Outputs, start, len| it.writers(Extent { start, len }).count() > 0;
        for (start, len) in [(0, 101), (149, 9), (120, 1), (0, 200)] {
            assert!(overlaps(&outputs, start, len));
        }
        for (start, len) in [(0, 100), (150, 9), (120, 0)] {
            assert!(!overlaps(&outputs, start, len));
        }
        outputs.remove(CallId::NONE, written);
        assert!(!overlaps(&outputs, 0, 200));
    }
}
