//! A bit flips in each kind of value, before each kind of use. In these tests [`stop`] panics.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use driftsum_ipc::Segment;
use driftsum_ipc::checksum::{crc, shift};
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{DataType, LaneId, Memory, Op, Reduction};
use socket2::{Domain, Socket, Type};

use super::suspect_all;
use crate::memory::{Block, HostMemory, Input, Value};
use crate::net::frame::{Format, Protection, Shape};
use crate::net::sendfile::Borrower;
use crate::net::{Event, FrameReader, FrameWriter};

/// Several pieces and a few elements more.
const BYTES: usize = 50_006;
const HOW: Reduction = Reduction { dtype: DataType::Bf16, op: Op::Sum, elements: BYTES as u64 / 2 };

fn received() -> Value {
    let bytes = Vec::from_iter((0..BYTES).map(|at| (at % 61) as u8));
    Value::checked(Block::copy_of(&bytes), crc(&bytes)).unwrap()
}

/// A slice that begins and ends inside the input's blocks.
fn slice_of_input() -> (Input, Value) {
    let segment = Arc::new(Segment::create(70_000).unwrap());
    let input = Input::new(Some(&segment), segment.span(64, 60_000)).unwrap().with_checksums();
    let value = HostMemory::default().read(&input, 5000..5000 + BYTES as u64);
    (input, value)
}

fn add(a: Value, b: Value) -> Value {
    HostMemory::default().combine(HOW, vec![(0, a), (1, b)])
}

fn finished_in_place() -> Value {
    let mut memory = HostMemory::default();
    let (value, buffer) =
        (memory.finish(HOW, received(), 1), memory.allocate(BYTES as u64).unwrap());
    memory.store(&buffer, 0, &value);
    assert!(value.result().is_some());
    value
}

/// Each kind of value, and what a flip in it is reported as.
fn kinds() -> [(Value, &'static str); 4] {
    let partial_sum = add(slice_of_input().1, received());
    let input = slice_of_input().1;
    let own = "damaged: Value";
    [
        (input, "damaged: CopyOfInput"),
        (received(), own),
        (partial_sum, own),
        (finished_in_place(), own),
    ]
}

pub(super) fn flip(value: &Value, at: usize) {
    // SAFETY: the byte lies in the value, whose memory is writable here, and no slice of it is in use.
    unsafe { *value.bytes().as_ptr().cast_mut().add(at) ^= 1 };
}

/// Why `work` stops the agent, if it does.
pub(super) fn stop_in<T>(work: impl FnOnce() -> T) -> Option<String> {
    catch_unwind(AssertUnwindSafe(work)).err().map(|cause| *cause.downcast().unwrap())
}

/// Whether a receiver takes a frame with this payload.
pub(super) fn arrives(format: Format, mut payload: Value) -> bool {
    let shape = Shape {
        format,
        packet_bytes: 0,
        payload_bytes: Some(payload.size()),
        is_coded: false,
        is_lent: false,
    };
    let mut head = vec![0; shape.head_bytes()];
    shape.write(&mut head);
    Protection::new(format, [7; 32]).seal(&mut head, Some(&mut payload));
    let mut receiver = Protection::new(format, [7; 32]);
    let check = receiver.open_head(shape, &mut head).unwrap();
    receiver.open_payload(Block::copy_of(payload.bytes()), check, |_, _| None).is_some()
}

#[test]
fn a_flip_anywhere_in_an_operand_stops_the_sum() {
    for eighths in 0..=8 {
        for (value, report) in kinds() {
            let sum = || add(received(), value.clone()).checksum();
            assert_eq!(stop_in(sum), None);
            flip(&value, (value.size() - 1) * eighths / 8);
            assert_eq!(stop_in(sum).as_deref(), Some(report));
        }
    }
}

#[test]
fn a_damaged_payload_is_never_taken_and_stops_its_sender_once_the_lane_has_broken() {
    for format in [Format::Clear, Format::Encrypted] {
        for (value, report) in kinds() {
            assert!(arrives(format, value.clone()));
            flip(&value, 20_000);
            let first = stop_in(|| assert!(!arrives(format, value.clone()), "{report} is taken"));
            let again = || {
                suspect_all();
                stop_in(|| arrives(format, value.clone()))
            };
            assert_eq!(first.or_else(again).as_deref(), Some(report));
        }
    }
}

#[test]
fn the_copy_of_an_input_that_waits_for_its_socket_keeps_the_inputs_checksum() {
    let (_, mut value) = slice_of_input();
    value.stop_borrowing();
    assert!(arrives(Format::Clear, value.clone()));
    flip(&value, 0);
    assert!(!arrives(Format::Clear, value));
}

#[test]
fn each_part_of_a_result_has_the_checksum_that_its_slices_were_made_with() {
    let (mut memory, len) = (HostMemory::default(), BYTES as u64);
    let buffer = memory.allocate(3 * len).unwrap();
    let slices = [received(), slice_of_input().1, memory.finish(HOW, received(), 1)];
    [2, 0, 1].into_iter().for_each(|at| memory.store(&buffer, at * len, &slices[at as usize]));
    let whole = slices.each_ref().map(Value::bytes).concat();
    flip(&slices[2], 9);
    assert_eq!(buffer.checksum(0..3 * len), crc(&whole));
    assert_eq!(buffer.checksum(len..2 * len), shift(crc(slices[1].bytes()), len));
}

#[test]
fn a_damaged_input_is_not_stored_and_a_shared_array_is_named() {
    let ((input, value), mut memory) = (slice_of_input(), HostMemory::default());
    input.checks.append(&[], true);
    flip(&value, 0);
    let buffer = memory.allocate(BYTES as u64).unwrap();
    assert_eq!(stop_in(|| memory.store(&buffer, 0, &value)).unwrap(), "damaged: SharedArray");
}

#[test]
fn an_input_may_change_once_its_call_is_answered() {
    let (input, value) = slice_of_input();
    input.checks.end();
    flip(&value, 0);
    assert!(arrives(Format::Clear, value.clone()));
    assert!(arrives(Format::Clear, add(value, received())));
}

fn lent(mut value: Value) -> Option<Value> {
    value.lend();
    value.is_lent().then_some(value)
}

/// An input, a slice of it, and a lent clone of that. Other tests raise suspicions, which may spoil a try.
fn lent_slice() -> (Input, Value, Value) {
    let mut tries = std::iter::repeat_with(slice_of_input).take(1000);
    tries.find_map(|(input, value)| Some((input, value.clone(), lent(value)?))).unwrap()
}

#[test]
fn a_lent_input_that_changes_is_refused_and_its_lane_goes_on() {
    let ((_, value, lent), mut wire) = (lent_slice(), Vec::new());
    let mut writer = FrameWriter::new(Format::Clear, [7; 32]);
    for _ in 0..2 {
        flip(&value, 20_000);
        writer.push(&Packet::decode(&[0; 32]).unwrap(), Some(lent.clone())).unwrap();
        writer.flush(&mut wire).unwrap();
    }
    let mut reader = FrameReader::new(Format::Clear, [7; 32]);
    let mut read = |bytes: &[u8]| {
        reader.fill(bytes).unwrap();
        Vec::from_iter(reader.take_events(LaneId(0)))
    };
    let (changed, restored) = wire.split_at(wire.len() / 2);
    assert!(matches!(read(changed)[..], [Event::Garbled(..)]), "broken: a changed input is taken");
    assert!(
        matches!(&read(restored)[..], [Event::Frame(.., Some(it))] if it.bytes() == value.bytes())
    );
}

/// Sends a large input three times through a socket that holds less than one, and changes it while they wait.
#[test]
fn a_frame_that_waits_for_its_socket_stays_lent_and_is_refused_if_it_changes() {
    const LEN: u64 = 1 << 19;
    let segment = Arc::new(Segment::create(LEN).unwrap());
    let input = || Input::new(Some(&segment), segment.span(0, LEN)).unwrap().with_checksums();
    let [mut changed, mut intact] = [true, false].map(|is_changed| {
        std::iter::repeat_with(move || {
            let value = HostMemory::default().read(&input(), 0..LEN);
            let (near, far) = Socket::pair(Domain::UNIX, Type::STREAM.nonblocking(), None).unwrap();
            near.set_send_buffer_size(100_000).unwrap();
            let mut writer = FrameWriter::new(Format::Clear, [7; 32]);
            for _ in 0..3 {
                writer.push(&Packet::decode(&[0; 32]).unwrap(), Some(value.clone())).unwrap();
            }
            writer.flush(Borrower(&near)).unwrap();
            if is_changed {
                flip(&value, 0);
            }
            let mut reader = FrameReader::new(Format::Clear, [7; 32]);
            while reader.fill(&far).unwrap() > 0 {
                writer.flush(Borrower(&near)).unwrap();
            }
            Vec::from_iter(reader.take_events(LaneId(0)).map(|it| matches!(it, Event::Garbled(..))))
        })
        .take(1000)
    });
    // Other tests raise suspicions, after which an input is copied.
    assert!(changed.any(|are_garbled| are_garbled == [true; 3]));
    assert_eq!(intact.next().unwrap(), [false; 3]);
}

#[test]
fn an_input_that_was_damaged_before_it_is_lent_is_never_taken() {
    let damaged = || {
        let (_, value) = slice_of_input();
        flip(&value, 20_000);
        lent(value)
    };
    let lent = std::iter::repeat_with(damaged).take(1000).flatten().next().unwrap();
    assert!(!arrives(Format::Clear, lent), "broken: a damaged input is taken");
}

#[test]
fn an_input_is_not_lent_after_a_refusal_or_once_its_call_is_answered() {
    let (input, value, _) = lent_slice();
    input.checks.end();
    assert!(lent(value).is_none());
    let (_, value, _) = lent_slice();
    suspect_all();
    assert!(lent(value).is_none(), "broken: a refused input is lent again");
}
