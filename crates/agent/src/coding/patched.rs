//! Numbers in blocks, each packed to the bits that its exponents' range and its mantissas need.
//!
//! Each element becomes one or two 32-bit *words* of a sign, an exponent and a mantissa. A block has 256 elements, or 32
//! near the end, and the last few bytes go as they are. In a sum of bfloat16 values, few mantissas are as long as their
//! block's longest. So the lowest bits may go *apart*, for only those words that have any.
//!
//! | field of a block of words | bytes |
//! |---|---|
//! | the *base*, which is taken off every exponent but 0 | 2 |
//! | the *shift*: how many low bits are zero in every word; plus 128 if the next 7 bits go apart | 1 |
//! | the *width* of what is left of a word | 1 |
//! | what is left, with the sign in the lowest bit, as the `bitpacking` crate lays it out | width x words / 8 |
//! | if bits go apart: a bit for each word, set if it has any | words / 8 |
//! | and then those words' bits | 1 each |

use bitpacking::{BitPacker, BitPacker1x, BitPacker8x};
use multiversion::multiversion;

use super::Layout;

const LONG: usize = BitPacker8x::BLOCK_LEN;
const SHORT: usize = BitPacker1x::BLOCK_LEN;
const SIGN: u32 = 1 << 31;
const APART_BITS: u32 = 7;
const HAS_APART: u8 = 128;

/// Returns the length of the output, unless `out` is too short.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn encode(layout: Layout, mut raw: &[u8], mut out: &mut [u8]) -> Option<usize> {
    let room = out.len();
    encode_blocks::<BitPacker8x, LONG>(layout, &mut raw, &mut out)?;
    encode_blocks::<BitPacker1x, SHORT>(layout, &mut raw, &mut out)?;
    out.split_off_mut(..raw.len())?.copy_from_slice(raw);
    Some(room - out.len())
}

/// Fills `out`, unless `coded` is malformed.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn decode(layout: Layout, mut coded: &[u8], mut out: &mut [u8]) -> Option<()> {
    decode_blocks::<BitPacker8x, LONG>(layout, &mut coded, &mut out)?;
    decode_blocks::<BitPacker1x, SHORT>(layout, &mut coded, &mut out)?;
    coded.get(..out.len()).map(|rest| out.copy_from_slice(rest))
}

// Everything below is inlined, so that it is compiled for each of those functions' targets.

#[inline(always)]
fn encode_blocks<P: BitPacker, const N: usize>(
    layout: Layout,
    raw: &mut &[u8],
    out: &mut &mut [u8],
) -> Option<()> {
    let (packer, mut words) = (P::new(), [0; N]);
    while let Some(block) = raw.split_off(..N * layout.element_bytes()) {
        for half in 0..layout.element_bytes().div_ceil(4) {
            load(layout, half, block, &mut words);
            pack(packer, mantissa_bits(layout, half), &mut words, out)?;
        }
    }
    Some(())
}

#[inline(always)]
fn decode_blocks<P: BitPacker, const N: usize>(
    layout: Layout,
    coded: &mut &[u8],
    out: &mut &mut [u8],
) -> Option<()> {
    let (packer, mut words) = (P::new(), [0; N]);
    while let Some(block) = out.split_off_mut(..N * layout.element_bytes()) {
        for half in 0..layout.element_bytes().div_ceil(4) {
            unpack(packer, mantissa_bits(layout, half), coded, &mut words)?;
            store(layout, half, &mut words, block);
        }
    }
    Some(())
}

/// An integer, or the low half of a float64, is all mantissa.
#[inline(always)]
fn mantissa_bits(layout: Layout, half: usize) -> u32 {
    match (layout, half) {
        (Layout::F32 | Layout::Bf16, _) => 23,
        (Layout::F16, _) => 26,
        (Layout::F64, 1) => 20,
        _ => 31,
    }
}

/// Makes a word of each element. An element of 16 bits fills the top of its word, and one of 64 has two halves.
#[inline(always)]
fn load<const N: usize>(layout: Layout, half: usize, block: &[u8], words: &mut [u32; N]) {
    match layout.element_bytes() {
        2 => {
            for (word, element) in words.iter_mut().zip(block.as_chunks().0) {
                *word = u32::from(u16::from_le_bytes(*element)) << 16;
            }
        }
        4 => {
            for (word, element) in words.iter_mut().zip(block.as_chunks().0) {
                *word = u32::from_le_bytes(*element);
            }
        }
        _ => {
            for (word, element) in words.iter_mut().zip(block.as_chunks().0) {
                *word = (u64::from_le_bytes(*element) >> (32 * half)) as u32;
            }
        }
    }
    fold_negatives(layout, words);
}

/// Undoes [`load`]. The low half comes first.
#[inline(always)]
fn store<const N: usize>(layout: Layout, half: usize, words: &mut [u32; N], block: &mut [u8]) {
    fold_negatives(layout, words);
    match layout.element_bytes() {
        2 => {
            for (word, element) in words.iter().zip(block.as_chunks_mut().0) {
                *element = ((word >> 16) as u16).to_le_bytes();
            }
        }
        4 => {
            for (word, element) in words.iter().zip(block.as_chunks_mut().0) {
                *element = word.to_le_bytes();
            }
        }
        _ => {
            for (&word, element) in words.iter().zip(block.as_chunks_mut().0) {
                let low = if half == 0 { 0 } else { u64::from_le_bytes(*element) };
                *element = (low | u64::from(word) << (32 * half)).to_le_bytes();
            }
        }
    }
}

/// Turns the leading ones of negative integers into zeros, or back.
#[inline(always)]
fn fold_negatives<const N: usize>(layout: Layout, words: &mut [u32; N]) {
    let digits = match layout {
        Layout::I16 => 0x7fff_0000,
        Layout::I32 | Layout::I64 => !SIGN,
        _ => return,
    };
    for word in words {
        *word ^= (word.cast_signed() >> 31).cast_unsigned() & digits;
    }
}

#[inline(always)]
fn pack<const N: usize>(
    packer: impl BitPacker,
    mantissa_bits: u32,
    words: &mut [u32; N],
    out: &mut &mut [u8],
) -> Option<()> {
    let exponent_one = 1 << mantissa_bits;
    let (mut least, mut most, mut any) = (u32::MAX, 0, exponent_one);
    for word in &*words {
        // Zeros and subnormals wrap round, so they don't stretch the range. They keep exponent 0.
        least = least.min((word & !SIGN).wrapping_sub(exponent_one));
        most = most.max(word & !SIGN);
        any |= word;
    }
    let (base, shift) = (least >> mantissa_bits, any.trailing_zeros());
    let low_bits = ((1 << APART_BITS) - 1) << shift;
    let mut long = 0u32;
    for word in &*words {
        long += u32::from(word & low_bits != 0);
    }
    // Bits that go apart take time, so that must save a quarter of them.
    let goes_apart =
        shift + APART_BITS <= mantissa_bits && N as u32 + 8 * long < N as u32 * APART_BITS * 3 / 4;
    let dropped = if goes_apart { shift + APART_BITS } else { shift };
    let floor = base << mantissa_bits;
    let shorten =
        |size: u32| (if size < exponent_one { size } else { size.wrapping_sub(floor) }) >> dropped;
    let width = (33 - shorten(most).leading_zeros()) as u8;

    let [base_low, base_high] = (base as u16).to_le_bytes();
    let flags = shift as u8 | if goes_apart { HAS_APART } else { 0 };
    out.split_off_mut(..4)?.copy_from_slice(&[base_low, base_high, flags, width]);
    let body = out.split_off_mut(..usize::from(width) * N / 8)?;
    if goes_apart {
        let masks = out.split_off_mut(..N / 8)?;
        set_apart(words, shift, masks, out.split_off_mut(..long as usize)?);
    }
    for word in &mut *words {
        *word = shorten(*word & !SIGN) << 1 | *word >> 31;
    }
    packer.compress(words, body, width);
    Some(())
}

/// Fills in which words have any of the [`APART_BITS`] above `shift`, and those words' bits.
#[inline(always)]
fn set_apart<const N: usize>(words: &[u32; N], shift: u32, masks: &mut [u8], bits: &mut [u8]) {
    let mut lows = [0; N];
    for (low, word) in lows.iter_mut().zip(words) {
        *low = (word >> shift) as u8 & 0x7f;
    }
    for (mask, eight) in masks.iter_mut().zip(lows.as_chunks().0) {
        // The sum sets the top bit of each byte that isn't zero, and the product gathers those bits in the top byte.
        let tops =
            u64::from_le_bytes(*eight).wrapping_add(0x7f7f_7f7f_7f7f_7f7f) & 0x8080_8080_8080_8080;
        *mask = (tops.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8;
    }
    let mut bits = bits;
    for (mask, lows) in masks.as_chunks().0.iter().zip(lows.as_chunks::<32>().0) {
        let mut mask = u32::from_le_bytes(*mask);
        for low in bits.split_off_mut(..mask.count_ones() as usize).expect("they were counted") {
            *low = lows[mask.trailing_zeros() as usize % 32];
            mask &= mask.wrapping_sub(1);
        }
    }
}

#[inline(always)]
fn unpack<const N: usize>(
    packer: impl BitPacker,
    mantissa_bits: u32,
    coded: &mut &[u8],
    words: &mut [u32; N],
) -> Option<()> {
    let &[base_low, base_high, flags, width] = coded.split_off(..4)? else { return None };
    let (shift, goes_apart) = (u32::from(flags & !HAS_APART), flags & HAS_APART != 0);
    let apart = if goes_apart { APART_BITS } else { 0 };
    // `bitpacking` panics on a greater width, or on an input that is too short for it.
    (width <= 32 && shift + apart <= mantissa_bits).then_some(())?;
    packer.decompress(coded.split_off(..usize::from(width) * N / 8)?, words, width);
    let mut lows = [0; N];
    if goes_apart {
        let masks = coded.split_off(..N / 8)?.as_chunks().0;
        for (mask, lows) in masks.iter().zip(lows.as_chunks_mut::<32>().0) {
            let mut mask = u32::from_le_bytes(*mask);
            for &low in coded.split_off(..mask.count_ones() as usize)? {
                lows[mask.trailing_zeros() as usize % 32] = low;
                mask &= mask.wrapping_sub(1);
            }
        }
    }
    let floor = u32::from(u16::from_le_bytes([base_low, base_high])) << mantissa_bits;
    let exponent_one = 1 << mantissa_bits;
    for (word, &low) in words.iter_mut().zip(&lows) {
        let size = (*word >> 1 << apart | u32::from(low)) << shift;
        *word = (if size < exponent_one { size } else { size.wrapping_add(floor) }) | *word << 31;
    }
    Some(())
}
