//! Numbers parted into *planes*: all their lowest bytes, then all their second bytes, and so on. The planes that look
//! skewed go through zstd's Huffman coder.
//!
//! Each plane is a length in 4 bytes, and then that many bytes: none for a plane of zeros, the plane as it is, or a
//! shorter zstd frame. Bytes after the last whole element go as they are.

use std::cell::RefCell;

use multiversion::multiversion;
use zstd_safe::{CCtx, CParameter, DCtx, ParamSwitch};

use super::Layout;

/// How many bytes of a plane are looked at, to tell whether it is worth coding.
const SAMPLE_BYTES: usize = 256;

struct Scratch {
    compressor: CCtx<'static>,
    decompressor: DCtx<'static>,
    planes: Vec<u8>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::new(Scratch {
        compressor: huffman(),
        decompressor: DCtx::create(),
        planes: Vec::new(),
    });
}

/// At its lowest level zstd looks for next to no matches, which leaves the coding of literals.
fn huffman() -> CCtx<'static> {
    let mut context = CCtx::create();
    for parameter in [
        CParameter::CompressionLevel(zstd_safe::min_c_level()),
        CParameter::LiteralCompressionMode(ParamSwitch::Enable),
        CParameter::HashLog(6),
    ] {
        context.set_parameter(parameter).expect("zstd knows the parameter");
    }
    context
}

/// Returns the length of the output, unless `out` is too short.
pub fn encode(layout: Layout, raw: &[u8], mut out: &mut [u8]) -> Option<usize> {
    let (size, room) = (layout.element_bytes(), out.len());
    let (whole, rest) = raw.split_at(raw.len() / size * size);
    SCRATCH.with_borrow_mut(|Scratch { compressor, planes, .. }| {
        let planes = first(planes, whole.len());
        match size {
            2 => part::<2>(whole.as_chunks().0, planes),
            4 => part::<4>(whole.as_chunks().0, planes),
            _ => part::<8>(whole.as_chunks().0, planes),
        }
        for plane in planes.chunks((whole.len() / size).max(1)) {
            let length = out.split_off_mut(..4)?;
            let used = encode_plane(compressor, plane, out)?;
            length.copy_from_slice(&(used as u32).to_le_bytes());
            out.split_off_mut(..used)?;
        }
        out.split_off_mut(..rest.len())?.copy_from_slice(rest);
        Some(room - out.len())
    })
}

fn encode_plane(compressor: &mut CCtx, plane: &[u8], out: &mut [u8]) -> Option<usize> {
    if plane.chunks(256).all(|bytes| bytes.iter().fold(0, |any, byte| any | byte) == 0) {
        return Some(0);
    }
    if is_skewed(plane)
        && let Ok(used) = compressor.compress2(out, plane)
        && used < plane.len()
    {
        return Some(used);
    }
    out.get_mut(..plane.len())?.copy_from_slice(plane);
    Some(plane.len())
}

/// Whether a sample has twice as many pairs of equal bytes as random ones would.
fn is_skewed(plane: &[u8]) -> bool {
    let (mut counts, mut pairs) = ([0u16; 256], 0);
    let sample = plane.iter().step_by(plane.len().div_ceil(SAMPLE_BYTES));
    let all_pairs = sample.len() * (sample.len() - 1) / 2;
    for &byte in sample {
        pairs += usize::from(counts[usize::from(byte)]);
        counts[usize::from(byte)] += 1;
    }
    256 * pairs > 2 * all_pairs
}

/// Fills `out`, unless `coded` is malformed.
pub fn decode(layout: Layout, mut coded: &[u8], out: &mut [u8]) -> Option<()> {
    let size = layout.element_bytes();
    let (whole, rest) = out.split_at_mut(out.len() / size * size);
    SCRATCH.with_borrow_mut(|Scratch { decompressor, planes, .. }| {
        let planes = first(planes, whole.len());
        for plane in planes.chunks_mut((whole.len() / size).max(1)) {
            let length = u32::from_le_bytes(*coded.split_off(..4)?.first_chunk()?) as usize;
            match coded.split_off(..length)? {
                [] => plane.fill(0),
                bytes if length == plane.len() => plane.copy_from_slice(bytes),
                bytes => {
                    (decompressor.decompress(plane, bytes).ok()? == plane.len()).then_some(())?
                }
            }
        }
        match size {
            2 => join::<2>(planes, whole.as_chunks_mut().0),
            4 => join::<4>(planes, whole.as_chunks_mut().0),
            _ => join::<8>(planes, whole.as_chunks_mut().0),
        }
        coded.get(..rest.len()).map(|bytes| rest.copy_from_slice(bytes))
    })
}

fn first(scratch: &mut Vec<u8>, len: usize) -> &mut [u8] {
    scratch.resize(scratch.len().max(len), 0);
    &mut scratch[..len]
}

/// The top 16 bits turn by one, so that the exponent fills the top byte. The sign goes no lower than that, since it
/// would spoil a plane of zeros.
#[multiversion(targets("x86_64+avx2"))]
fn part<const SIZE: usize>(elements: &[[u8; SIZE]], planes: &mut [u8]) {
    let count = elements.len();
    for pair in 0..SIZE / 2 {
        let (lows, highs) = planes[2 * pair * count..][..2 * count].split_at_mut(count);
        let turn = u32::from(pair == SIZE / 2 - 1);
        for ((element, low), high) in elements.iter().zip(lows).zip(highs) {
            let mut word = [0; 8];
            word[..SIZE].copy_from_slice(element);
            let bits = (u64::from_le_bytes(word) >> (16 * pair)) as u16;
            [*low, *high] = bits.rotate_left(turn).to_le_bytes();
        }
    }
}

/// Undoes [`part`].
#[multiversion(targets("x86_64+avx2"))]
fn join<const SIZE: usize>(planes: &[u8], elements: &mut [[u8; SIZE]]) {
    let count = elements.len();
    let planes: [&[u8]; SIZE] = std::array::from_fn(|index| &planes[index * count..][..count]);
    for at in 0..count {
        let mut word = 0;
        for pair in 0..SIZE / 2 {
            let bits = u16::from(planes[2 * pair][at]) | u16::from(planes[2 * pair + 1][at]) << 8;
            word |= u64::from(bits.rotate_right(u32::from(pair == SIZE / 2 - 1))) << (16 * pair);
        }
        elements[at].copy_from_slice(&word.to_le_bytes()[..SIZE]);
    }
}
