//! What lands, and every interleaving of two readers with the node.

use driftsum_ipc::Segment;
use driftsum_ipc::checksum::crc;
use driftsum_protocol::{
    Collective, DataType, GroupId, Landing, Memory, Op, ResultName, Signature,
};
use loom::cell::UnsafeCell;
use loom::sync::{Arc, Mutex, MutexGuard};

use crate::memory::{Buffer, HostMemory, Input};

/// The same source, on `loom`'s locks.
#[allow(clippy::duplicate_mod)]
#[path = "claims.rs"]
mod claims;

const SLICE: usize = 70_016;
const BYTES: u64 = 3 * SLICE as u64;
static SUM: [u8; SLICE] = [9; SLICE];

fn name(step: u64) -> ResultName {
    let signature = Signature::new(Collective::AllReduce(Op::Sum), DataType::U8, BYTES);
    ResultName {
        run: 1,
        epoch: 0,
        group: GroupId::WORLD,
        step,
        signature,
        slice_bytes: SLICE as u64,
    }
}

/// An input of ones that is also its result's array.
fn lent_input() -> Input {
    let segment = std::sync::Arc::new(Segment::create_array(BYTES).unwrap());
    // SAFETY: the segment is that long, and ours alone.
    unsafe { segment.as_ptr().write_bytes(1, BYTES as usize) };
    let span = segment.span(0, BYTES);
    Input::new(Some(&segment), span)
        .unwrap()
        .with_checksums()
        .with_array(&segment, span, 0)
        .unwrap()
}

/// A host that has called step 0, and awaits the first two of its three slices.
struct Host {
    memory: HostMemory,
    input: Input,
    result: Buffer,
    landing: Option<Box<dyn Landing>>,
}

impl Host {
    fn new() -> Host {
        let (mut memory, input, len) = (HostMemory::default(), lent_input(), SLICE as u64);
        let result = memory.in_place([&input].into_iter(), BYTES).unwrap();
        let places = [0..len, len..2 * len, 0..0].into_iter();
        Host { landing: memory.expect_result(name(0), &result, places), memory, input, result }
    }

    fn lands(&self, step: u64, slice: u32, payload: &[u8], crc: u32) -> bool {
        let landed = self.memory.landings.land((name(step), slice), payload, crc);
        landed.inspect(|value| assert_eq!(value.bytes(), payload)).is_some()
    }

    fn withdraw(&self, slice: u32) -> bool {
        self.landing.as_ref().unwrap().withdraw(slice)
    }

    fn is_untouched(&self) -> bool {
        self.input.bytes().iter().all(|&it| it == 1) && !self.memory.is_spent(&self.input)
    }
}

#[test]
fn a_slice_lands_once_and_its_rank_gets_its_checksum() {
    let host = Host::new();
    assert!(host.lands(0, 1, &SUM, crc(&SUM)) && !host.lands(0, 1, &SUM, crc(&SUM)));
    assert_eq!(host.input.bytes(), [[1; SLICE], SUM, [1; SLICE]].as_flattened());
    assert!(host.memory.is_spent(&host.input) && host.withdraw(1) && !host.withdraw(0));
    assert_eq!(
        host.result.checksum(0..BYTES),
        driftsum_ipc::checksum::shift(crc(&SUM), SLICE as u64)
    );
}

#[test]
fn a_damaged_slice_does_not_count_and_its_next_copy_overwrites_it() {
    let (host, mut damaged) = (Host::new(), SUM);
    damaged[5000] ^= 1;
    let are_taken = [0, 1].map(|slice| host.lands(0, slice, &damaged, crc(&SUM)));
    assert!(are_taken == [false; 2] && !host.withdraw(0), "broken: a damaged slice has landed");
    assert_eq!(host.result.checksum(0..BYTES), 0);
    assert!(host.lands(0, 1, &SUM, crc(&SUM)));
    assert_eq!(host.input.bytes()[SLICE..2 * SLICE], SUM);
}

#[test]
fn only_an_awaited_slice_of_the_right_size_lands() {
    let host = Host::new();
    for (step, slice, len) in [(1, 0, SLICE), (0, 2, SLICE), (0, 2, 0), (0, 3, SLICE), (0, 0, 64)] {
        assert!(!host.lands(step, slice, &SUM[..len], crc(&SUM[..len])));
    }
    assert!(host.is_untouched());
}

#[test]
fn nothing_lands_in_a_slice_that_the_node_holds_or_in_a_try_that_has_ended() {
    let mut host = Host::new();
    host.withdraw(0);
    assert!(!host.lands(0, 0, &SUM, crc(&SUM)));
    // A reader has found the result just before the try ends.
    let site = crate::lock(&host.memory.landings.0)[&name(0)].clone();
    host.landing = None;
    assert!(site.claims.land(1, || Some(())).is_none(), "broken: a slice lands after its call");
    assert!(!host.lands(0, 1, &SUM, crc(&SUM)) && host.is_untouched());
}

/// One slice. `loom` fails any access to its bytes that isn't ordered with all others.
struct Model {
    claims: claims::Claims,
    bytes: UnsafeCell<u8>,
}

// SAFETY: whether the bytes are shared safely is what the model checks.
unsafe impl Sync for Model {}

const RIGHT: u8 = 1;
const DAMAGED: u8 = 2;

impl Model {
    fn replace(&self, byte: u8) -> u8 {
        // SAFETY: as above.
        self.bytes.with_mut(|bytes| unsafe { bytes.replace(byte) })
    }
}

/// Checks `node` beside readers of copies of one frame. It returns what it has left in the slice.
fn check(node: fn(&Model) -> u8) {
    for copies in [[RIGHT, RIGHT], [RIGHT, DAMAGED]] {
        loom::model(move || {
            let model =
                Arc::new(Model { claims: claims::Claims::new(1), bytes: UnsafeCell::new(0) });
            let readers = copies.map(|byte| {
                let model = model.clone();
                let store =
                    move |model: &Model| (model.replace(byte), byte == RIGHT).1.then_some(());
                loom::thread::spawn(move || model.claims.land(0, || store(&model)))
            });
            let last = node(&model);
            let landed = readers.into_iter().filter_map(|reader| reader.join().unwrap()).count();
            assert!(landed <= 1 && model.replace(0) == last);
        });
    }
}

#[test]
fn a_slice_is_right_and_stays_so_whoever_stores_it() {
    check(|model| {
        let has_landed = model.claims.withdraw(0);
        let found = model.replace(RIGHT);
        assert!(!has_landed || found == RIGHT);
        RIGHT
    });
}

#[test]
fn an_array_is_its_ranks_again_once_the_try_has_ended() {
    check(|model| {
        model.claims.withdraw_all();
        model.replace(7);
        7
    });
}
