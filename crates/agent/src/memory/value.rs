//! The bytes of one frame: a view of shared memory, or a block that has arrived or is still to be worked out.

use std::slice;
use std::sync::{Arc, Mutex, OnceLock};

use driftsum_protocol::Reduction;

use super::{Block, Buffer, Input, arithmetic};
use crate::lock;

/// An immutable run of bytes. Cloning it copies nothing.
#[derive(Clone)]
pub struct Value {
    source: Source,
    len: usize,
}

#[derive(Clone)]
enum Source {
    Input(Input, u64),
    Result(Buffer, u64),
    Own(Arc<Own>),
}

struct Own {
    /// Taken by whichever thread needs the bytes first. Others wait for it.
    recipe: Mutex<Option<Recipe>>,
    block: OnceLock<Block>,
}

pub(super) enum Recipe {
    Combine(Reduction, Vec<(u32, Value)>),
    Finish(Reduction, Value, u32),
}

impl Value {
    pub(super) fn of_input(input: &Input, offset: u64, len: usize) -> Value {
        Value { source: Source::Input(input.clone(), offset), len }
    }

    pub(super) fn of_result(buffer: &Buffer, offset: u64, len: usize) -> Value {
        Value { source: Source::Result(buffer.clone(), offset), len }
    }

    pub(super) fn of_recipe(recipe: Recipe, len: usize) -> Value {
        let own = Own { recipe: Mutex::new(Some(recipe)), block: OnceLock::new() };
        Value { source: Source::Own(Arc::new(own)), len }
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.len
    }

    /// The bytes, which are worked out now if they have not been yet.
    pub fn bytes(&self) -> &[u8] {
        let start = match &self.source {
            Source::Input(input, offset) => input.address(*offset, self.len),
            Source::Result(buffer, offset) => buffer.address(*offset, self.len),
            Source::Own(own) => return own.block.get_or_init(|| own.work_out(self.len)),
        };
        // SAFETY: `address` has checked the bounds, `self` keeps the mapping alive, and seals keep it from shrinking.
        // A stored part of a result is never written again, and a rank leaves an input alone while it is bound. If it
        // doesn't, only numbers are garbled: no length, index or branch that guards memory depends on them. The same
        // goes for a frame that is sent again after its step has ended, which its receiver ignores.
        unsafe { slice::from_raw_parts(start, self.len) }
    }

    /// Whether both are clones of one value that is worked out here.
    pub(super) fn is_clone_of(&self, other: &Value) -> bool {
        matches!((&self.source, &other.source), (Source::Own(a), Source::Own(b)) if Arc::ptr_eq(a, b))
    }

    /// Takes a copy if the bytes are a rank's, which may change once its call has been answered.
    pub fn stop_borrowing(&mut self) {
        if matches!(self.source, Source::Input(..)) {
            *self = Block::copy_of(self.bytes()).into();
        }
    }
}

impl From<Block> for Value {
    fn from(block: Block) -> Value {
        let len = block.len();
        let own = Own { recipe: Mutex::new(None), block: block.into() };
        Value { source: Source::Own(Arc::new(own)), len }
    }
}

impl Own {
    fn work_out(&self, len: usize) -> Block {
        let recipe = lock(&self.recipe).take().expect("a value has bytes or a recipe");
        let mut block = Block::new(len);
        match recipe {
            Recipe::Combine(how, parts) => {
                let parts: Vec<_> = parts.iter().map(|(at, part)| (*at, part.bytes())).collect();
                arithmetic::combine(how, &parts, &mut block);
            }
            Recipe::Finish(how, root, members) => {
                arithmetic::finish(how, root.bytes(), members, &mut block);
            }
        }
        block
    }
}
