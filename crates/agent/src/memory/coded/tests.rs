//! Values go through a real writer and reader. In these tests [`corruption::stop`] panics.

use std::panic::{AssertUnwindSafe, catch_unwind};

use driftsum_protocol::DataType;
use driftsum_protocol::wire::Packet;

use super::*;
use crate::coding::tests::numbers;
use crate::net::{Format, FrameReader, FrameWriter};

const BYTES: usize = 50_006;

fn to_be_coded(coder: Coder) -> Value {
    let mut value = Value::from(Block::copy_of(&numbers(Layout::Bf16, BYTES)));
    value.set_coding(Some(Coding { coder, dtype: DataType::Bf16, kind: PayloadKind::Result }));
    value
}

fn form_of(value: &Value) -> Value {
    let mut clone = value.clone();
    clone.code();
    clone
}

/// What the receiver makes of a frame with this payload.
fn arrives(format: Format, payload: &Value) -> Option<Value> {
    let (mut writer, mut stream) = (FrameWriter::new(format, [7; 32]), Vec::new());
    writer.push(&Packet::decode(&[0; 64]).unwrap(), Some(payload.clone())).unwrap();
    writer.flush(&mut stream).unwrap();
    let mut reader = FrameReader::new(format, [7; 32]);
    reader.fill(&stream[..]).ok()?;
    reader.frames.pop()?.1
}

fn flip(value: &Value, at: usize) {
    // SAFETY: the byte lies in the value, whose memory is writable here, and no slice of it is in use.
    unsafe { *value.bytes().as_ptr().cast_mut().add(at) ^= 1 };
}

/// Checks that a damaged payload is not taken, and that the sender stops, at the latest once the lane has broken.
fn assert_stops_its_sender(format: Format, value: &Value) {
    let send = || catch_unwind(AssertUnwindSafe(|| arrives(format, value)));
    if let Ok(taken) = send() {
        assert!(taken.is_none(), "broken: a damaged value was taken");
        corruption::suspect_all();
        assert!(send().is_err(), "broken: the sender of a damaged value goes on");
    }
}

fn every_way() -> impl Iterator<Item = (Format, Coder)> {
    [Format::Clear, Format::Encrypted].into_iter().flat_map(|it| CODERS.map(|coder| (it, coder)))
}

/// Other tests break lanes meanwhile, after which forms are rightly made again.
fn while_no_lane_breaks<T>(work: impl Fn() -> T) -> T {
    loop {
        let (before, outcome) = (corruption::suspicions(), work());
        if corruption::suspicions() == before {
            return outcome;
        }
    }
}

#[test]
fn a_value_arrives_with_its_bits_and_its_checksum_and_both_ends_count_the_same_bytes() {
    for (format, coder) in every_way() {
        let mut sent = to_be_coded(coder);
        let mut got = arrives(format, &sent).unwrap();
        assert!(got.bytes() == sent.bytes() && got.checksum() == sent.checksum());
        assert!(got.wire_bytes() == sent.wire_bytes() && got.wire_bytes() < BYTES * 4 / 5);
    }
}

#[test]
fn a_result_is_coded_once_and_a_relay_passes_on_what_came() {
    let is_same = |a: Value, b: Value| a.is_coded() && a.bytes().as_ptr() == b.bytes().as_ptr();
    assert!(while_no_lane_breaks(|| {
        let result = to_be_coded(Coder::Patched);
        let relayed = form_of(&result).decoded(true).unwrap();
        is_same(form_of(&result), form_of(&result)) && is_same(form_of(&result), form_of(&relayed))
    }));
}

#[test]
fn noise_goes_as_it_is_and_is_then_seldom_tried() {
    let mut noise = Block::new(BYTES);
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let coding = Coding { coder: Coder::Patched, dtype: DataType::I16, kind: PayloadKind::Row };
    let is_tried = |bytes: &[u8]| {
        let mut value = Value::from(Block::copy_of(bytes));
        value.set_coding(Some(coding));
        assert!(arrives(Format::Clear, &value).unwrap().bytes() == bytes);
        matches!(value.form, Form::Shared(..))
    };
    assert_eq!((0..11 * FAILURES).filter(|_| is_tried(&noise)).count(), FAILURES as usize + 10);
    let small = numbers(Layout::I16, BYTES);
    assert!((0..2 * FAILURES).all(|_| is_tried(&small)));
}

#[test]
fn a_flip_before_coding_stops_the_sender() {
    for (format, coder) in every_way() {
        let value = to_be_coded(coder);
        flip(&value, 20_000);
        assert_stops_its_sender(format, &value);
    }
}

#[test]
fn a_flip_in_a_kept_form_stops_the_sender() {
    for (format, coder) in every_way() {
        let value = to_be_coded(coder);
        flip(&form_of(&value), 20_000);
        assert_stops_its_sender(format, &value);
    }
}

#[test]
fn a_form_that_was_damaged_in_the_making_is_refused_and_then_made_again() {
    for (format, coder) in every_way() {
        let (value, is_taken) = while_no_lane_breaks(|| {
            let value = to_be_coded(coder);
            let mut block = Block::copy_of(form_of(&value).bytes());
            block[20_000] ^= 1;
            let mut damaged = Value::from(block);
            damaged.form = Form::Coded;
            let Form::Shared(forms, _) = &value.form else { unreachable!() };
            lock(&forms.kept)[coder as usize].as_mut().unwrap().value = damaged;
            let is_taken = arrives(format, &value).is_some();
            (value, is_taken)
        });
        assert!(!is_taken, "broken: a damaged value was taken");
        corruption::suspect_all();
        let is_right = arrives(format, &value).is_some_and(|it| it.bytes() == value.bytes());
        assert!(is_right, "broken: a damaged form is sent for ever");
    }
}

#[test]
fn a_form_that_is_no_shorter_than_its_value_is_refused() {
    let (raw, mut block) = ([1, 2, 3, 4], Block::new(12));
    let crc = crc(&raw);
    assert_eq!(coding::encode(Coder::Patched, Layout::F32, &raw, crc, &mut block), Some(12));
    assert!(Value::from(block).decoded(false).is_none());
}
