//! Lossless coders for payloads of numbers, with no I/O.
//!
//! A gradient's exponent carries about 3 bits of information, and under mixed precision its low bytes are mostly zero.
//! A coded payload says how to decode it, so hosts need not agree on anything:
//!
//! | field | bytes |
//! |---|---|
//! | the [`Coder`] (high 4 bits) and the [`Layout`] | 1 |
//! | the raw length | 3 |
//! | the CRC that the raw bytes had when they were made | 4 |
//! | the coder's output | |
//! | zeros, up to a quarter of the raw length | |
//!
//! Every layout gives back every pattern of bits. The wrong one only saves less.

mod patched;
mod planes;
#[cfg(test)]
pub(crate) mod tests;

use driftsum_protocol::wire::MAX_PAYLOAD_BYTES;
use driftsum_protocol::{Coder, DataType};

const HEAD_BYTES: usize = 8;
const _: () = assert!(MAX_PAYLOAD_BYTES < 1 << 24);

/// No payload shrinks by more than this, which dense gradients never reach. Zeros would shrink to nothing. They would then
/// show no slow NIC, a window of bytes on the wire would admit any number of frames, and a few bytes from a peer could
/// take much memory.
const MOST_GAIN: usize = 4;

/// The coders, by their numbers on the wire.
pub const CODERS: [Coder; 2] = [Coder::Patched, Coder::Planes];

/// What a coder takes a payload's elements for. Unsigned integers count as signed ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Layout {
    F32,
    Bf16,
    F16,
    F64,
    I16,
    I32,
    I64,
}

impl Layout {
    /// The layouts, by their numbers on the wire.
    pub const ALL: [Layout; 7] =
        [Self::F32, Self::Bf16, Self::F16, Self::F64, Self::I16, Self::I32, Self::I64];

    /// The layout of a type, or nothing for plain bytes, which call for a [guess](Layout::guess).
    pub fn of(dtype: DataType) -> Option<Layout> {
        Some(match dtype {
            DataType::F32 => Layout::F32,
            DataType::Bf16 => Layout::Bf16,
            DataType::F16 => Layout::F16,
            DataType::F64 => Layout::F64,
            DataType::I16 | DataType::U16 => Layout::I16,
            DataType::I32 | DataType::U32 => Layout::I32,
            DataType::I64 | DataType::U64 => Layout::I64,
            DataType::I8 | DataType::U8 | DataType::Opaque { .. } => return None,
        })
    }

    /// Plain bytes are mostly a model's state, in float32 or bfloat16. In bfloat16 both halves of a 32-bit word have
    /// like exponents.
    pub fn guess(bytes: &[u8]) -> Layout {
        let words = bytes.as_chunks::<4>().0;
        let sample = words.iter().step_by(words.len() / 64 + 1).filter(|word| **word != [0; 4]);
        let vote =
            |word: &[u8; 4]| if (word[1] & 0x7f).abs_diff(word[3] & 0x7f) < 4 { 1 } else { -1 };
        if sample.map(vote).sum::<i32>() > 0 { Layout::Bf16 } else { Layout::F32 }
    }

    fn element_bytes(self) -> usize {
        match self {
            Layout::Bf16 | Layout::F16 | Layout::I16 => 2,
            Layout::F32 | Layout::I32 => 4,
            Layout::F64 | Layout::I64 => 8,
        }
    }
}

/// Codes a payload whose CRC is `crc`. Returns how much of `out` that takes, unless it doesn't fit.
pub fn encode(coder: Coder, layout: Layout, raw: &[u8], crc: u32, out: &mut [u8]) -> Option<usize> {
    assert!(raw.len() <= MAX_PAYLOAD_BYTES, "a value fits in a frame");
    let (head, body) = out.split_first_chunk_mut::<HEAD_BYTES>()?;
    let method = (coder as u64) << 4 | layout as u64;
    *head = (method | (raw.len() as u64) << 8 | u64::from(crc) << 32).to_le_bytes();
    let used = match coder {
        Coder::Patched => patched::encode(layout, raw, body)?,
        Coder::Planes => planes::encode(layout, raw, body)?,
    };
    let padded = raw.len().div_ceil(MOST_GAIN).max(HEAD_BYTES + used);
    out.get_mut(HEAD_BYTES + used..padded)?.fill(0);
    Some(padded)
}

/// A coded payload from a peer. Nothing in it is trusted.
pub struct Coded<'a> {
    /// Who made it.
    pub coder: Coder,
    /// What that took the elements for.
    pub layout: Layout,
    /// The length of the raw payload, which a frame could have carried.
    pub raw_bytes: usize,
    /// What the raw payload's CRC must be.
    pub crc: u32,
    body: &'a [u8],
}

impl<'a> Coded<'a> {
    /// Reads the head, unless that is malformed.
    pub fn read(bytes: &'a [u8]) -> Option<Coded<'a>> {
        let (head, body) = bytes.split_first_chunk::<HEAD_BYTES>()?;
        let word = u64::from_le_bytes(*head);
        let most_bytes = MAX_PAYLOAD_BYTES.min(MOST_GAIN * bytes.len());
        Some(Coded {
            coder: *CODERS.get(usize::from(head[0] >> 4))?,
            layout: *Layout::ALL.get(usize::from(head[0] & 15))?,
            raw_bytes: Some((word as u32 >> 8) as usize).filter(|&it| it <= most_bytes)?,
            crc: (word >> 32) as u32,
            body,
        })
    }

    /// Writes all of `out`, which has [`Coded::raw_bytes`], unless the payload is malformed. The caller checks the CRC.
    #[must_use]
    pub fn decode(&self, out: &mut [u8]) -> Option<()> {
        match self.coder {
            Coder::Patched => patched::decode(self.layout, self.body, out),
            Coder::Planes => planes::decode(self.layout, self.body, out),
        }
    }
}
