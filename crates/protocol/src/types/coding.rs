//! The words in which a node asks its driver to compress a payload. No bit of a value changes, so hosts need not agree.

use crate::DataType;

/// A lossless coder of numbers. The greater one saves more bytes, and takes more processor time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coder {
    /// Packs each block of numbers to the bits that it needs.
    Patched,
    /// Gives each byte of a number a Huffman code of its own.
    Planes,
}

/// Where in the sum tree a payload is from. The more numbers have been added, the longer the mantissas are, so each
/// kind shrinks by a factor of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadKind {
    /// The sum over one host's ranks.
    Leaf,
    /// The sum over a row's hosts.
    Row,
    /// The sum over all ranks.
    Result,
    /// One rank's input, as in a broadcast.
    Copy,
}

/// How a payload is to be compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Coding {
    pub coder: Coder,
    /// The type of the payload's elements, which may be wider than the callers'.
    pub dtype: DataType,
    pub kind: PayloadKind,
}
