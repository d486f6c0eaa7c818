//! Putting a result together from its slices.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use crate::Memory;

/// Ranks copy a result out in about this many blocks while the rest is on its way, none smaller than this.
const BLOCKS: u64 = 64;
const MIN_BLOCK_BYTES: u64 = 256 << 10;

pub(crate) struct Assembly<M: Memory> {
    pub buffer: M::Buffer,
    /// Tells this buffer from those of other tries at the same step.
    pub attempt: u64,
    pub bytes: u64,
    held: FixedBitSet,
    lacking: u32,
    block_bytes: u64,
    /// How many bytes of each block are there.
    blocks: Vec<u64>,
    /// The blocks that are whole, and that ranks have not been told of.
    fresh: Vec<Range<u64>>,
}

impl<M: Memory> Assembly<M> {
    pub(super) fn new(buffer: M::Buffer, attempt: u64, slices: u32, bytes: u64) -> Self {
        let block_bytes = (bytes / BLOCKS).next_power_of_two().max(MIN_BLOCK_BYTES);
        Assembly {
            buffer,
            attempt,
            bytes,
            held: FixedBitSet::with_capacity(slices as usize),
            lacking: slices,
            block_bytes,
            blocks: vec![0; bytes.div_ceil(block_bytes) as usize],
            fresh: Vec::new(),
        }
    }

    /// How many slices have yet to come.
    pub(super) fn lacking(&self) -> u32 {
        self.lacking
    }

    /// Stores a slice, and says whether it was new.
    pub(super) fn fill(
        &mut self,
        memory: &mut M,
        slice: u32,
        offset: u64,
        value: Option<&M::Value>,
    ) -> bool {
        if self.held.put(slice as usize) {
            return false;
        }
        self.lacking -= 1;
        let Some(value) = value else { return true };
        memory.store(&self.buffer, offset, value);
        let end = offset + memory.value_bytes(value);
        for block in offset / self.block_bytes..end.div_ceil(self.block_bytes) {
            let bytes = block * self.block_bytes..self.bytes.min((block + 1) * self.block_bytes);
            self.blocks[block as usize] += end.min(bytes.end) - offset.max(bytes.start);
            if self.blocks[block as usize] == bytes.end - bytes.start && self.blocks.len() > 1 {
                self.fresh.push(bytes);
            }
        }
        true
    }

    /// The blocks that have become whole since the last call.
    pub fn take_fresh(&mut self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.fresh)
    }
}
