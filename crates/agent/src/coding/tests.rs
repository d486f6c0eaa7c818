use half::{bf16, f16};
use proptest::prelude::*;

use super::*;

/// Roughly normal numbers that use every bit of their mantissas.
fn normal(seed: u8) -> impl Iterator<Item = f64> {
    let mut random = blake3::Hasher::new().update(&[seed]).finalize_xof();
    std::iter::repeat_with(move || {
        let mut bytes = [0; 24];
        random.fill(&mut bytes);
        bytes.as_chunks().0.iter().map(|&it| i64::from_le_bytes(it) as f64 * 1e-19).sum()
    })
}

/// Such numbers in a layout. Integers are a thousand times as large.
pub fn numbers(layout: Layout, bytes: usize) -> Vec<u8> {
    let element = |it: f64| match layout {
        Layout::F32 => (it as f32).to_le_bytes().to_vec(),
        Layout::Bf16 => bf16::from_f64(it).to_le_bytes().to_vec(),
        Layout::F16 => f16::from_f64(it).to_le_bytes().to_vec(),
        Layout::F64 => it.to_le_bytes().to_vec(),
        _ => ((it * 1e3) as i64).to_le_bytes()[..layout.element_bytes()].to_vec(),
    };
    normal(0).flat_map(element).take(bytes).collect()
}

/// Sums in float32 of so many bfloat16 numbers each.
fn mixed(terms: usize, bytes: usize) -> Vec<u8> {
    let mut all = normal(1).map(|it| bf16::from_f64(it).to_f32());
    (0..bytes / 4).flat_map(|_| all.by_ref().take(terms).sum::<f32>().to_le_bytes()).collect()
}

fn decoded(bytes: &[u8]) -> Option<Vec<u8>> {
    let coded = Coded::read(bytes)?;
    let mut out = vec![0xa5; coded.raw_bytes];
    coded.decode(&mut out).map(|()| out)
}

/// The coded form, which has been checked to give the same bits back.
fn round_trip(coder: Coder, layout: Layout, raw: &[u8]) -> Vec<u8> {
    let mut out = vec![0x5a; 2 * raw.len() + 64];
    let used = encode(coder, layout, raw, 7, &mut out).unwrap();
    out.truncate(used);
    assert!(decoded(&out).unwrap() == raw, "{coder:?} changes {layout:?}");
    out
}

fn gains(layout: Layout, raw: &[u8]) -> [f32; 2] {
    CODERS.map(|coder| raw.len() as f32 / round_trip(coder, layout, raw).len() as f32)
}

#[test]
fn every_type_shrinks() {
    let least =
        [[1.1, 1.17], [1.25, 1.45], [1.03, 1.12], [1.05, 1.11], [1.2, 1.2], [2.3, 2.1], [3.9, 3.2]];
    for (layout, least) in Layout::ALL.into_iter().zip(least) {
        let gains = gains(layout, &numbers(layout, 100_000));
        assert!(gains[0] > least[0] && gains[1] > least[1], "{layout:?}: {gains:?}");
    }
}

#[test]
fn sums_of_bfloat16_shrink_more_the_fewer_their_terms() {
    for (terms, least) in [(1, 2.5), (4, 1.7), (16, 1.45)] {
        let gains = gains(Layout::F32, &mixed(terms, 25_000));
        assert!(gains.iter().all(|&gain| gain > least), "{terms} terms: {gains:?}");
    }
}

/// The lab's data repeats, and real gradients don't. A coder that found the repeats would flatter every figure.
#[test]
fn repeats_gain_nothing() {
    let gains = gains(Layout::F32, &numbers(Layout::F32, 4 * 4093).repeat(32));
    assert!(gains.iter().all(|&gain| gain < 1.22), "{gains:?}");
}

#[test]
fn plain_bytes_are_taken_for_the_floats_that_they_are() {
    assert_eq!(Layout::guess(&numbers(Layout::F32, 9000)), Layout::F32);
    assert_eq!(Layout::guess(&mixed(1, 9000)), Layout::F32);
    assert_eq!(Layout::guess(&numbers(Layout::Bf16, 9000)), Layout::Bf16);
}

/// These include every exponent, NaN's payloads, both zeros and subnormals, beside like and unlike neighbours.
#[test]
fn every_pattern_of_the_top_16_bits_comes_back() {
    for (layout, stride) in Layout::ALL.into_iter().flat_map(|it| [(it, 1), (it, 40_503)]) {
        for low in [0, 1, 0xff] {
            let element = |top: u16| {
                let lows = std::iter::repeat_n(low, layout.element_bytes() - 2);
                lows.chain(top.wrapping_mul(stride).to_le_bytes())
            };
            gains(layout, &Vec::from_iter((0..=u16::MAX).flat_map(element)));
        }
    }
}

#[test]
fn a_head_that_promises_too_much_is_refused() {
    let is_read = |raw_bytes: usize, bytes: usize| {
        let mut payload = ((raw_bytes as u64) << 8).to_le_bytes().to_vec();
        payload.resize(bytes, 0);
        Coded::read(&payload).is_some()
    };
    assert!(is_read(MAX_PAYLOAD_BYTES, 900_000) && !is_read(MAX_PAYLOAD_BYTES + 1, 900_000));
    assert!(is_read(400, 100) && !is_read(401, 100));
}

#[test]
fn zeros_are_padded_and_not_with_what_the_buffer_held() {
    for coder in CODERS {
        let coded = round_trip(coder, Layout::F32, &[0; 40_000]);
        assert!(coded.len() == 10_000 && coded[5000..] == [0; 5000]);
    }
}

/// Words in which some bits are fixed, some vary, and some vary seldom, cut at any length.
fn any_payload() -> impl Strategy<Value = (Coder, Layout, Vec<u8>)> {
    let words = prop::collection::vec(any::<(u64, u8)>(), 0..700);
    let raw = (words, any::<[u64; 3]>(), 0..32u32, 0..8usize).prop_map(
        |(words, [free, fixed, seldom], zeros, cut)| {
            let high = u64::from(u32::MAX << zeros) * 0x1_0000_0001;
            let word = |(bits, dice): (u64, u8)| match dice {
                0..16 => 0,
                16..48 => (bits & free | fixed) & high | bits & seldom & high >> 7,
                _ => (bits & free | fixed) & high,
            };
            let bytes = (8 * words.len()).saturating_sub(cut);
            words.into_iter().map(word).flat_map(u64::to_le_bytes).take(bytes).collect()
        },
    );
    (prop::sample::select(&CODERS), prop::sample::select(&Layout::ALL), raw)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn any_bits_come_back_and_less_room_is_never_overrun((coder, layout, raw) in any_payload(), room: usize) {
        let mut out = vec![0; room % round_trip(coder, layout, &raw).len()];
        if let Some(used) = encode(coder, layout, &raw, 7, &mut out) {
            prop_assert_eq!(decoded(&out[..used]), Some(raw));
        }
    }

    #[test]
    fn a_cut_is_refused_and_no_damage_panics((coder, layout, raw) in any_payload(), at: usize, byte: u8) {
        let mut coded = round_trip(coder, layout, &raw);
        let at = (at % coded.len()) >> (at % 11);
        prop_assert_eq!(decoded(&coded[..at]), None);
        coded[at] = byte;
        decoded(&coded);
    }
}
