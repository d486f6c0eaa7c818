//! Every type and operation, against a reference that works on one element at a time.

use std::sync::Arc;

use driftsum_ipc::Stores;
use driftsum_ipc::checksum::crc;
use driftsum_ipc::pass::Instructions;
use driftsum_protocol::DataType::{self, *};
use driftsum_protocol::{Op, pairwise};
use half::{bf16, f16};
use proptest::prelude::*;
use proptest::sample::select;

use super::arithmetic::{Checksums, Sum};
use super::*;

#[test]
fn a_detached_value_outlives_its_input() {
    let segment = Arc::new(Segment::create(64).unwrap());
    let input = Input::new(Some(&segment), segment.span(0, 64)).unwrap().with_checksums();
    let mut memory = HostMemory::default();
    let leaf = memory.read(&input, 0..64);
    let mut leaf = memory.detach(leaf);
    input.checks.end();
    // SAFETY: the segment has 64 bytes, and nothing reads them meanwhile.
    unsafe { segment.as_ptr().write(1) };
    let is_intact = leaf.bytes() == [0; 64] && leaf.checksum() == crc(&[0; 64]);
    assert!(is_intact, "\nbroken: a leaf keeps its bytes\n");
}

#[derive(Clone, Copy)]
enum Number {
    Float(f64),
    Integer(i128),
}

fn wrap(dtype: DataType, number: i128) -> i128 {
    let spare = 128 - 8 * dtype.bytes();
    match dtype {
        I8 | I16 | I32 | I64 => number << spare >> spare,
        _ => ((number as u128) << spare >> spare) as i128,
    }
}

/// A float64 has enough bits that rounding one sum or quotient of float32s twice does no harm.
fn round(dtype: DataType, number: f64) -> f64 {
    if dtype == F64 { number } else { number as f32 as f64 }
}

fn decode(dtype: DataType, bytes: &[u8]) -> Number {
    let bits = bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
    match dtype {
        F64 => Number::Float(f64::from_bits(bits)),
        F32 => Number::Float(f32::from_bits(bits as u32).into()),
        F16 => Number::Float(f16::from_bits(bits as u16).to_f64_const()),
        Bf16 => Number::Float(bf16::from_bits(bits as u16).to_f64_const()),
        _ => Number::Integer(wrap(dtype, bits.into())),
    }
}

fn encode(dtype: DataType, number: Number) -> Vec<u8> {
    let bits = match (number, dtype) {
        (Number::Integer(number), _) => number as u64,
        (Number::Float(x), F64) if x.is_nan() => 0x7ff8 << 48,
        (Number::Float(x), F32) if x.is_nan() => 0x7fc0 << 16,
        (Number::Float(x), F16) if x.is_nan() => 0x7e00,
        (Number::Float(x), _) if x.is_nan() => 0x7fc0,
        (Number::Float(x), F64) => x.to_bits(),
        (Number::Float(x), F32) => (x as f32).to_bits().into(),
        (Number::Float(x), F16) => f16::from_f32_const(x as f32).to_bits().into(),
        (Number::Float(x), _) => bf16::from_f32_const(x as f32).to_bits().into(),
    };
    bits.to_le_bytes()[..dtype.bytes() as usize].to_vec()
}

fn apply(Reduction { dtype, op, .. }: Reduction, a: Number, b: Number) -> Number {
    match (a, b) {
        (Number::Integer(a), Number::Integer(b)) => Number::Integer(match op {
            Op::Sum | Op::Avg => wrap(dtype, a + b),
            Op::Min => a.min(b),
            Op::Max => a.max(b),
        }),
        (Number::Float(a), Number::Float(b)) => Number::Float(match op {
            _ if a.is_nan() || b.is_nan() => f64::NAN,
            Op::Sum | Op::Avg => round(dtype, a + b),
            Op::Min => std::cmp::min_by(a, b, f64::total_cmp),
            Op::Max => std::cmp::max_by(a, b, f64::total_cmp),
        }),
        _ => unreachable!("all parts have one type"),
    }
}

fn reference(how: Reduction, parts: &[(u32, Vec<u8>)], members: u32) -> Vec<u8> {
    let size = how.dtype.bytes() as usize;
    let element = |at: usize| {
        let leaf = &mut |part: &Vec<u8>| decode(how.dtype, &part[at * size..][..size]);
        let sum = pairwise(parts, leaf, &mut |a, b| apply(how, a, b)).unwrap();
        let result = match (how.op, sum) {
            (Op::Avg, Number::Float(x)) => Number::Float(round(how.dtype, x / f64::from(members))),
            (Op::Avg, Number::Integer(x)) => Number::Integer(x.div_euclid(members.into())),
            _ => sum,
        };
        encode(how.dtype, result)
    };
    (0..how.elements as usize).flat_map(element).collect()
}

/// Random bytes, many of them at the extremes that make zeros, subnormals, infinities and NaNs.
fn awkward_bytes(seed: u64, position: u32, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(&position.to_le_bytes());
    hasher.finalize_xof().fill(&mut bytes);
    let extremes = [0, 0, 0, 0, 0, 0, 0x80, 0x7f, 0xff, 0xf0, 0x7c, 0x3f, 0x3f];
    bytes.iter().map(|&byte| *extremes.get(byte as usize % 17).unwrap_or(&byte)).collect()
}

/// Sums aligned blocks of four positions first, as hosts do, so that widened and narrow parts meet.
fn in_two_levels(memory: &mut HostMemory, how: Reduction, parts: &[(u32, Vec<u8>)]) -> Value {
    let mut sum = |mut parts: Vec<(u32, Value)>| match parts.len() {
        1 => parts.remove(0).1,
        _ => memory.combine(how, parts),
    };
    let value = |(at, bytes): &(u32, Vec<u8>)| (*at, Block::copy_of(bytes).into());
    let blocks = parts.chunk_by(|a, b| a.0 / 4 == b.0 / 4);
    let sums = blocks.map(|block| (block[0].0 / 4, sum(block.iter().map(value).collect())));
    let sums = sums.collect();
    sum(sums)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_type_and_operation_matches_the_reference(
        dtype in select(&[F32, F64, F16, Bf16, I8, I16, I32, I64, U8, U16, U32, U64][..]),
        op in select(&[Op::Sum, Op::Avg, Op::Min, Op::Max][..]),
        elements in prop_oneof![60 => 1..2500u64, 1 => 16_000..40_000u64],
        positions in proptest::collection::btree_set(0..24u32, 1..12),
        members in 1..5000u32,
        put_off: bool,
        seed: u64,
    ) {
        let (how, len) = (Reduction { dtype, op, elements }, elements * dtype.bytes());
        let part = |&at: &u32| (at, awkward_bytes(seed, at, len as usize));
        let parts: Vec<_> = positions.iter().map(part).collect();
        let mut memory = HostMemory { put_off, ..HostMemory::default() };
        let root = in_two_levels(&mut memory, how, &parts);
        let result = memory.finish(how, root, members);
        let buffer = memory.allocate(len + 3).unwrap();
        memory.store(&buffer, 3, &result);
        memory.take_jobs().for_each(Job::run);
        // SAFETY: `address` checks the bounds, and no other thread has the buffer.
        let stored = unsafe { std::slice::from_raw_parts(buffer.address(3, len as usize), len as usize) };
        prop_assert!(stored == reference(how, &parts, members));
    }

    #[test]
    fn every_form_can_sum_over_an_operand_with_the_same_bits_and_checksums(
        dtype in select(&[F32, F64, F16, Bf16, I8, I16, I32, I64, U8, U16, U32, U64][..]),
        op in select(&[Op::Sum, Op::Avg, Op::Min, Op::Max][..]),
        elements in 1..1500u64,
        positions in proptest::collection::btree_set(0..24u32, 1..7),
        misaligned in select(&[0, 0, 1, 16][..]),
        in_place: bool,
        seed: u64,
    ) {
        let (how, len) = (Reduction { dtype, op, elements }, (elements * dtype.bytes()) as usize);
        let inputs = Vec::from_iter(positions.iter().map(|&at| (at, awkward_bytes(seed, at, len))));
        let (expected, first) = (reference(how, &inputs, 7), &inputs[0].1);
        let crcs = inputs.iter().map(|(_, bytes)| crc(bytes)).collect();
        let crcs = Checksums { sum: crc(&expected), parts: crcs };
        for instructions in Instructions::all() {
            let mut room = vec![0; len + 128];
            let start = room.as_ptr().align_offset(64) + misaligned;
            let out = &mut room[start..][..len + 1];
            out[..len].copy_from_slice(first);
            let to = out.as_mut_ptr();
            let from = if in_place { to } else { first.as_ptr() };
            let parts = &mut Vec::from_iter(inputs.iter().map(|(at, it)| (*at, &raw const it[..])));
            parts[0].1 = std::ptr::slice_from_raw_parts(from, len);
            // SAFETY: the rooms are long enough, and only the first operand may be in the sum's place.
            let found = unsafe {
                Sum { how, parts, members: Some(7), to, stores: &Stores::new(usize::MAX) }.write(instructions)
            };
            prop_assert_eq!(&found, &crcs, "{:?}", instructions);
            prop_assert!(*out == [&expected[..], &[0]].concat(), "{:?}", instructions);
        }
    }
}

#[test]
fn the_deepest_tree_has_room() {
    let how = Reduction { dtype: Bf16, op: Op::Sum, elements: 1000 };
    let positions = (0..=32).map(|ones| !(u64::from(u32::MAX) >> ones) as u32);
    let parts: Vec<_> = positions.map(|at| (at, awkward_bytes(1, at, 2000))).collect();
    let values = parts.iter().map(|(at, bytes)| (*at, Block::copy_of(bytes).into())).collect();
    let mut memory = HostMemory::default();
    let root = memory.combine(how, values);
    assert_eq!(memory.finish(how, root, 33).bytes(), reference(how, &parts, 33));
}

#[test]
fn a_value_that_stops_borrowing_survives_the_rank_writing_again() {
    let segment = Arc::new(Segment::create(100).unwrap());
    let input = Input::new(Some(&segment), segment.span(10, 50)).unwrap().with_checksums();
    let mut value = HostMemory::default().read(&input, 0..50);
    value.stop_borrowing();
    // SAFETY: the segment has 100 bytes, and no slice of it is alive.
    unsafe { segment.as_ptr().write_bytes(7, 100) };
    assert_eq!(value.bytes(), [0; 50]);
}
