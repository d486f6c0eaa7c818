//! What the ranks contribute.
//!
//! A contribution is a fresh pseudo-random block, repeated to the buffer's end. The sum then
//! repeats too, so a rank can vouch for every element of a result with one `memcmp`, and only the
//! first period has to be recorded and added up. `rank/data.py` draws the same blocks; each call's
//! record carries a checksum that shows it.

use serde::{Deserialize, Serialize};

/// Elements in a block. It is prime, so that a slice put in the wrong place falls out of phase.
pub const PERIOD: usize = 4093;

const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

/// What kind of numbers they are.
#[allow(missing_docs, reason = "scenarios/README.md documents them")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Data {
    Normal,
    /// `Normal`, cut to bfloat16, as gradients are under mixed precision.
    Mixed,
    Wide,
    Sparse,
    /// Small integers, whose sum is exact in any order.
    Whole,
}

/// Which block: no two calls of a run have the same.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub seed: u64,
    pub number: u64,
    pub rank: usize,
    pub incarnation: u64,
}

impl Data {
    /// The first period of a contribution of `elements` elements.
    pub fn block(self, source: Source, elements: usize) -> Vec<f32> {
        let Source { seed, number, rank, incarnation } = source;
        let own = key(&[seed, number, rank as u64, incarnation]);
        let shared = key(&[seed, number]);
        let sign = if rank % 2 == 0 { 1.0 } else { -1.0 };
        let element = |index: u64| {
            let bits = draw(own, index);
            match self {
                Self::Normal => bell(bits),
                Self::Mixed => f32::from_bits(bell(bits).to_bits() & 0xFFFF_0000),
                // Every fourth element has a huge part that neighbouring ranks cancel.
                Self::Wide if index % 4 == 3 => wide(bits) + sign * bell(draw(shared, index)) * 1e6,
                Self::Wide => wide(bits),
                Self::Sparse if draw(own, index / 64).is_multiple_of(16) || index == 0 => {
                    bell(bits)
                }
                Self::Sparse => 0.0,
                Self::Whole => (bits >> 53) as f32 - 1023.0,
            }
        };
        (0..elements.min(PERIOD) as u64).map(element).collect()
    }
}

pub fn checksum(block: &[f32]) -> u32 {
    let bytes: Vec<u8> = block.iter().flat_map(|value| value.to_ne_bytes()).collect();
    crc32fast::hash(&bytes)
}

/// SplitMix64's output function.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ (bits >> 31)
}

fn key(parts: &[u64]) -> u64 {
    parts.iter().fold(0, |key, &part| mix(key.wrapping_add(GOLDEN) ^ part))
}

fn draw(key: u64, index: u64) -> u64 {
    mix(key.wrapping_add(index.wrapping_mul(GOLDEN)))
}

/// Roughly a standard normal, from three uniform draws, with every bit of the mantissa in use.
fn bell(bits: u64) -> f32 {
    let part = |shift: u32| ((bits >> shift) & 0x7_FFFF) as i32;
    (part(0) + part(19) + part(38) - 786_431) as f32 * 3.8e-6
}

/// A bell value times 2^-20 to 2^19: twelve decades.
fn wide(bits: u64) -> f32 {
    let exponent = (bits >> 57) as u32 % 40;
    bell(bits) * f32::from_bits((107 + exponent) << 23)
}
