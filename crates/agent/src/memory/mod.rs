//! The node's [`Memory`]: ranks' inputs, pooled values and results that ranks can map.

mod arithmetic;
mod blocks;
mod chores;
mod results;
#[cfg(test)]
mod tests;
mod value;

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

pub use blocks::Block;
pub use chores::{Chore, Chores};
use driftsum_handover::{Segment, SegmentId, Span};
use driftsum_protocol::{Memory, Reduction};
pub use results::Buffer;
use results::Results;
use value::Recipe;
pub use value::Value;

use crate::crew::WORTH_A_THREAD_BYTES;

/// Bytes that a rank has handed over.
#[derive(Clone)]
pub struct Input {
    segment: Option<Arc<Segment>>,
    span: Span,
}

impl Input {
    /// The bytes that `span` names, if they lie in `segment`.
    pub fn new(segment: Option<&Arc<Segment>>, span: Span) -> Option<Input> {
        if span.len == 0 {
            return Some(Input { segment: None, span: Span::EMPTY });
        }
        segment?.locate(span)?;
        Some(Input { segment: segment.cloned(), span })
    }

    fn address(&self, offset: u64, len: usize) -> *mut u8 {
        address_in(self.segment.as_deref(), self.span, offset, len)
    }
}

/// The address of `len` bytes at `offset` into a span. The node never asks for bytes outside it.
fn address_in(segment: Option<&Segment>, span: Span, offset: u64, len: usize) -> *mut u8 {
    assert!(offset <= span.len && len as u64 <= span.len - offset, "a range lies in its buffer");
    let start = segment.map_or(Some(NonNull::dangling().as_ptr()), |segment| segment.locate(span));
    start.expect("a span lies in its segment").wrapping_add(offset as usize)
}

/// One host's storage and arithmetic.
#[derive(Default)]
pub struct HostMemory {
    results: Results,
    /// Whether large sums and stores are put off for other threads. Otherwise each is done at once.
    pub put_off: bool,
    /// The work that has been put off.
    pub chores: Chores,
}

impl HostMemory {
    /// The segments of results that have been freed since the last call.
    pub fn take_retired(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.results.retired)
    }

    /// A rank has been given this result, and will probably ask for another like it.
    pub fn expect_another(&mut self, result: &Buffer) {
        self.results.make_spare_for(result);
    }

    /// Frees what nobody has needed since the last sweep.
    pub fn sweep(&mut self) {
        self.results.sweep();
        blocks::sweep();
    }

    fn schedule(&mut self, chore: Chore) {
        match self.put_off && chore.bytes() >= WORTH_A_THREAD_BYTES {
            true => self.chores.add(chore),
            false => chore.run(),
        }
    }

    fn compute(&mut self, recipe: Recipe, bytes: u64) -> Value {
        let value = Value::of_recipe(recipe, bytes as usize);
        self.schedule(Chore::compute(value.clone()));
        value
    }
}

impl Memory for HostMemory {
    type Input = Input;
    type Value = Value;
    type Buffer = Buffer;

    fn allocate(&mut self, bytes: u64) -> Option<Buffer> {
        self.results.allocate(bytes)
    }

    fn input_bytes(&self, input: &Input) -> u64 {
        input.span.len
    }

    fn value_bytes(&self, value: &Value) -> u64 {
        value.size() as u64
    }

    fn read(&mut self, input: &Input, bytes: Range<u64>) -> Value {
        Value::of_input(input, bytes.start, (bytes.end - bytes.start) as usize)
    }

    fn combine(&mut self, how: Reduction, parts: Vec<(u32, Value)>) -> Value {
        parts.iter().for_each(|(_, part)| self.chores.absorb(part));
        self.compute(Recipe::Combine(how, parts), how.elements * how.dtype.widened().bytes())
    }

    fn finish(&mut self, how: Reduction, root: Value, members: u32) -> Value {
        self.chores.absorb(&root);
        self.compute(Recipe::Finish(how, root, members), how.elements * how.dtype.bytes())
    }

    fn store(&mut self, buffer: &Buffer, offset: u64, value: &Value) {
        self.chores.absorb(value);
        self.schedule(Chore::store(value.clone(), buffer.clone(), offset));
    }

    fn load(&mut self, buffer: &Buffer, bytes: Range<u64>) -> Value {
        self.chores.finish_stores(buffer, &bytes);
        Value::of_result(buffer, bytes.start, (bytes.end - bytes.start) as usize)
    }
}
