//! The CRC-32C that goes with every payload, from a rank's input to another rank's result.
//!
//! Ranks and agents cut the same bytes at different places. A CRC is linear, so they can still compare what they have
//! seen without reading anything twice: the CRC of `a` followed by `b` is `shift(crc(a), b.len()) ^ crc(b)`.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Stores;
use crate::pass::{Sink, pass};

/// The exit code of an agent that has found its host's memory to be corrupt.
pub const CORRUPT_EXIT_CODE: u8 = 86;

/// The exit code of an agent that has found a shared array changed during its call, most likely by the program.
pub const CHANGED_INPUT_EXIT_CODE: u8 = 87;

/// The CRC-32C of `bytes`.
pub fn crc(bytes: &[u8]) -> u32 {
    extend(0, bytes)
}

/// The CRC of some bytes whose CRC is `so_far`, followed by `bytes`. The CRC of no bytes is 0.
pub fn extend(so_far: u32, bytes: &[u8]) -> u32 {
    // SAFETY: the slice is readable, and nothing is written.
    unsafe { pass(so_far, bytes.as_ptr(), bytes.len(), Sink::None) }
}

/// What bytes with this CRC contribute to the CRC of a whole, in which `following` more bytes come after them. The XOR
/// of all parts' contributions, in any order, is the whole's CRC.
///
/// `crc_fast::checksum_combine` would do, but it builds matrices at each call, which takes longer than reading a slice.
pub fn shift(mut crc: u32, following: u64) -> u32 {
    for (powers, digit) in POWERS.iter().zip(following.to_le_bytes()) {
        if crc != 0 && digit != 0 {
            crc = multiply(crc, powers[usize::from(digit)]);
        }
    }
    crc
}

/// [`shift`] by one block of [`Prefixes`], ten times as fast.
fn shift_by_block(crc: u32) -> u32 {
    static BY_BYTE: [[u32; 256]; 4] = {
        let (mut table, factor, mut at) = ([[0; 256]; 4], power_of_x(8 * Prefixes::BLOCK_BYTES), 0);
        while at < 4 * 256 {
            table[at / 256][at % 256] = multiply((at as u32 % 256) << (at / 256 * 8), factor);
            at += 1;
        }
        table
    };
    BY_BYTE
        .iter()
        .zip(crc.to_le_bytes())
        .fold(0, |all, (table, byte)| all ^ table[usize::from(byte)])
}

/// The product of two polynomials, modulo that of CRC-32C. The highest bit is the coefficient of x^0.
const fn multiply(mut a: u32, mut b: u32) -> u32 {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let mut product = 0;
    while a != 0 {
        product ^= b & (a >> 31).wrapping_neg();
        (a, b) = (a << 1, (b >> 1) ^ (POLYNOMIAL & (b & 1).wrapping_neg()));
    }
    product
}

const ONE: u32 = 1 << 31;

pub(crate) const fn power_of_x(exponent: usize) -> u32 {
    if exponent == 0 {
        return ONE;
    }
    let root = power_of_x(exponent / 2);
    multiply(multiply(root, root), ONE >> (exponent % 2))
}

/// `POWERS[place][digit]` is the factor for `digit * 256^place` following bytes.
static POWERS: [[u32; 256]; 8] = {
    let (mut powers, mut base, mut at) = ([[ONE; 256]; 8], ONE >> 8, 0);
    while at < 8 * 256 {
        let (place, digit) = (at / 256, at % 256);
        let next = multiply(powers[place][digit], base);
        match digit {
            255 => base = next,
            _ => powers[place][digit + 1] = next,
        }
        at += 1;
    }
    powers
};

/// The CRC of an input up to the end of each of its blocks. The rank makes them before anybody knows where the input
/// will be sliced, and any slice can be checked by reading only to the ends of its first and last blocks.
#[derive(Clone, Debug, Default)]
pub struct Prefixes(pub Vec<u32>, Cuts);

/// The CRC up to some places inside blocks: see [`Prefixes::cut`].
type Cuts = BTreeMap<usize, u32>;

impl Prefixes {
    /// Only an input's last block may be shorter.
    pub const BLOCK_BYTES: usize = 4 << 10;

    /// Takes in the input's next blocks.
    pub fn append(&mut self, bytes: &[u8]) {
        for block in bytes.chunks(Prefixes::BLOCK_BYTES) {
            self.0.push(extend(self.so_far(), block));
        }
    }

    /// Copies the input's next blocks, and takes in what was stored.
    ///
    /// # Safety
    /// As for [`Stores::copy`].
    pub unsafe fn append_copying(
        &mut self,
        stores: &Stores,
        from: *const u8,
        to: *mut u8,
        len: usize,
    ) {
        for at in (0..len).step_by(Prefixes::BLOCK_BYTES) {
            let bytes = Prefixes::BLOCK_BYTES.min(len - at);
            // SAFETY: our caller's promise is the same, and the block lies below `len`.
            self.0.push(unsafe { stores.copy(self.so_far(), from.add(at), to.add(at), bytes) });
        }
    }

    /// Takes in the prefixes of the input's next `bytes`, which were made as if nothing came before those.
    pub fn append_part(&mut self, part: &Prefixes, bytes: usize) {
        let mut before = self.so_far();
        for (at, prefix) in (0..bytes).step_by(Prefixes::BLOCK_BYTES).zip(&part.0) {
            before = match bytes - at {
                Prefixes::BLOCK_BYTES.. => shift_by_block(before),
                rest => shift(before, rest as u64),
            };
            self.0.push(before ^ prefix);
        }
    }

    /// The CRC that `range` of `input` had when it was appended. It reads only the blocks in which the range begins or
    /// ends, and returns `None` if one of them has changed.
    pub fn crc_of(&self, input: &[u8], range: Range<usize>) -> Option<u32> {
        let [start, end] = [range.start, range.end].map(|at| self.up_to_byte(input, at));
        Some(shift(start?, range.len() as u64) ^ end?)
    }

    /// Notes the CRC up to this byte, so that a range on one side of it can be checked after the other side has been
    /// overwritten. Returns false if its block has changed.
    #[must_use]
    pub fn cut(&mut self, input: &[u8], at: usize) -> bool {
        self.up_to_byte(input, at).map(|prefix| self.1.insert(at, prefix)).is_some()
    }

    fn up_to_byte(&self, input: &[u8], at: usize) -> Option<u32> {
        let ((start, before), (end, after)) = self.last_by(at).zip(self.first_from(at, input))?;
        let prefix = extend(before, &input[start..at]);
        (extend(prefix, &input[at..end]) == after).then_some(prefix)
    }

    /// The last place up to `at` whose prefix is known, with that prefix.
    fn last_by(&self, at: usize) -> Option<(usize, u32)> {
        let start = at - at % Prefixes::BLOCK_BYTES;
        let cut = self.1.range(start..=at).next_back().map(|(&at, &prefix)| (at, prefix));
        cut.or_else(|| Some((start, self.up_to(at / Prefixes::BLOCK_BYTES)?)))
    }

    /// The first such place from `at` on.
    fn first_from(&self, at: usize, input: &[u8]) -> Option<(usize, u32)> {
        let end = input.len().min(at.next_multiple_of(Prefixes::BLOCK_BYTES));
        let cut = self.1.range(at..=end).next().map(|(&at, &prefix)| (at, prefix));
        cut.or_else(|| Some((end, self.up_to(at.div_ceil(Prefixes::BLOCK_BYTES))?)))
    }

    fn up_to(&self, block: usize) -> Option<u32> {
        block.checked_sub(1).map_or(Some(0), |at| self.0.get(at).copied())
    }

    fn so_far(&self) -> u32 {
        self.0.last().copied().unwrap_or(0)
    }

    /// Whether `range` of `input`, which was read with this CRC, is as it was when it was appended.
    pub fn confirm(&self, input: &[u8], range: Range<usize>, crc: u32) -> bool {
        let known = self.last_by(range.start).zip(self.first_from(range.end, input));
        known.is_some_and(|((start, before), (end, after))| {
            let prefix = extend(before, &input[start..range.start]);
            extend(shift(prefix, range.len() as u64) ^ crc, &input[range.end..end]) == after
        })
    }
}

#[cfg(test)]
mod tests {
    use crc_fast::CrcAlgorithm;

    use super::*;

    fn noise(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn shifting_agrees_with_the_library_at_any_distance() {
        for following in (0..63).map(|bits| 0x7b3d_91c5_e7a2_4f69 >> bits) {
            let expected =
                crc_fast::checksum_combine(CrcAlgorithm::Crc32Iscsi, 0x1234_5678, 0, following);
            assert_eq!(u64::from(shift(0x1234_5678, following)), expected);
        }
    }

    #[test]
    fn parts_give_the_crc_of_the_whole() {
        let bytes = noise(70_000);
        for cut in [0, 1, 255, 256, 4097, 69_999, 70_000] {
            let (a, b) = bytes.split_at(cut);
            assert_eq!(extend(crc(a), b), crc(&bytes));
            assert_eq!(shift(crc(a), b.len() as u64) ^ crc(b), crc(&bytes));
        }
    }

    #[test]
    fn parts_give_the_prefixes_of_the_whole() {
        let (input, [mut whole, mut joined]) = (noise(70_000), <[Prefixes; 2]>::default());
        whole.append(&input);
        for bytes in input.chunks(5 * Prefixes::BLOCK_BYTES) {
            let mut part = Prefixes::default();
            part.append(bytes);
            joined.append_part(&part, bytes.len());
        }
        assert_eq!(joined.0, whole.0);
    }

    #[test]
    fn a_range_has_its_first_crc_or_none_whichever_bit_has_flipped() {
        let (mut input, mut prefixes) = (noise(13_000), Prefixes::default());
        prefixes.append(&input);
        let cuts = [0, 1, 4095, 4096, 4097, 8192, 12_500, 13_000];
        for range in cuts.into_iter().flat_map(|start| cuts.map(|end| start..end.max(start))) {
            let first = crc(&input[range.clone()]);
            assert_eq!(prefixes.crc_of(&input, range.clone()), Some(first));
            for at in (0..input.len()).step_by(199) {
                input[at] ^= 1;
                assert_eq!(prefixes.crc_of(&input, range.clone()).unwrap_or(first), first);
                input[at] ^= 1;
            }
        }
    }

    #[test]
    fn a_slice_is_still_confirmed_once_its_neighbours_have_been_cut_out_and_overwritten() {
        for slice_bytes in [1024, 3008, 4096, 9984] {
            let (mut input, mut prefixes) = (noise(40_001), Prefixes::default());
            prefixes.append(&input);
            let starts = (0..input.len()).step_by(slice_bytes);
            let mut slices = Vec::from_iter(starts.map(|at| at..input.len().min(at + slice_bytes)));
            slices.sort_by_key(|slice| input[slice.start]);
            for slice in slices {
                let first = crc(&input[slice.clone()]);
                assert_eq!(prefixes.crc_of(&input, slice.clone()), Some(first));
                assert!(prefixes.cut(&input, slice.start) && prefixes.cut(&input, slice.end));
                input[slice.clone()].fill(0);
                assert!(prefixes.confirm(&input, slice.clone(), first));
                assert!(!prefixes.confirm(&input, slice, first ^ 1));
            }
        }
    }

    #[test]
    fn any_range_is_confirmed_unless_one_of_its_bits_has_flipped() {
        let (mut input, mut prefixes) = (noise(13_000), Prefixes::default());
        input.chunks(8192).for_each(|chunk| prefixes.append(chunk));
        let cuts = [0, 1, 4095, 4096, 4097, 8192, 12_500, 13_000];
        for range in cuts.into_iter().flat_map(|start| cuts.map(|end| start..end)) {
            let confirms =
                |input: &[u8]| prefixes.confirm(input, range.clone(), crc(&input[range.clone()]));
            for at in range.clone().step_by(499).chain(range.clone().last()) {
                assert!(confirms(&input));
                input[at] ^= 1 << (at % 8);
                assert!(!confirms(&input), "{at} in {range:?}");
                input[at] ^= 1 << (at % 8);
            }
        }
        assert!(!Prefixes::default().confirm(&input, 0..1, crc(&input[..1])));
    }
}
