//! Sums that are stored over their own inputs, in ranks' arrays.

use std::sync::Arc;

use driftsum_ipc::Segment;
use driftsum_protocol::{DataType, Memory, Op, Reduction};

use super::suspect_all;
use super::tests::{arrives, flip, stop_in};
use crate::memory::{Block, Buffer, HostMemory, Input, Value};
use crate::net::frame::Format;

/// Slices begin and end inside the input's blocks.
const SLICE: u64 = 10_048;
const BYTES: u64 = 3 * SLICE;
const HOW: Reduction = Reduction { dtype: DataType::U8, op: Op::Sum, elements: SLICE };

/// A host whose ranks have lent arrays of ones, twos and so on.
struct Host {
    memory: HostMemory,
    inputs: Vec<Input>,
    result: Buffer,
}

fn lent_input(byte: u8) -> Input {
    let segment = Arc::new(Segment::create_array(BYTES).unwrap());
    // SAFETY: the segment is that long, and ours alone.
    unsafe { segment.as_ptr().write_bytes(byte, BYTES as usize) };
    let span = segment.span(0, BYTES);
    let input = Input::new(Some(&segment), span).unwrap().with_checksums();
    input.checks.append(&[], true);
    input.with_array(&segment, span, 0).unwrap()
}

fn received(byte: u8) -> Value {
    Block::copy_of(&[byte; SLICE as usize]).into()
}

impl Host {
    fn new(ranks: u8) -> Host {
        let (mut memory, inputs) =
            (HostMemory::default(), Vec::from_iter((1..=ranks).map(lent_input)));
        let result = memory.in_place(inputs.iter(), BYTES).unwrap();
        Host { memory, inputs, result }
    }

    fn read(&mut self, rank: usize, slice: u64) -> Value {
        self.memory.read(&self.inputs[rank], slice * SLICE..(slice + 1) * SLICE)
    }

    fn leaf(&mut self, slice: u64) -> Value {
        let mut parts =
            Vec::from_iter((0..self.inputs.len()).map(|at| (at as u32, self.read(at, slice))));
        if parts.len() == 1 { parts.remove(0).1 } else { self.memory.combine(HOW, parts) }
    }

    /// Adds a peer's leaf of tens, and stores the sum.
    fn own(&mut self, slice: u64) -> Value {
        let parts = vec![(0, self.leaf(slice)), (1, received(10))];
        let root = self.memory.combine(HOW, parts);
        let sum = self.memory.finish(HOW, root, 1);
        self.store(slice, &sum);
        sum
    }

    fn store(&mut self, slice: u64, value: &Value) {
        self.memory.store(&self.result, slice * SLICE, value);
    }
}

#[test]
fn every_array_gets_the_slices_that_are_summed_here_and_those_that_arrive() {
    for (ranks, total) in [(1, 11), (3, 16)] {
        let mut host = Host::new(ranks);
        host.store(1, &received(total));
        host.own(2);
        host.own(0);
        assert!(host.inputs.iter().all(|it| it.bytes() == [total; BYTES as usize]));
    }
}

#[test]
fn a_flip_in_an_input_stops_the_sum_that_overwrites_it() {
    for (ranks, rank) in [(1, 0), (2, 0), (2, 1)] {
        for at in [0, 5000, SLICE as usize - 1] {
            let mut host = Host::new(ranks);
            flip(&host.read(rank, 1), at);
            let report = stop_in(|| host.own(1));
            assert!(
                report.is_some_and(|it| it == "damaged: SharedArray"),
                "broken: a flip is summed"
            );
        }
    }
}

#[test]
fn a_flip_in_a_result_that_has_arrived_is_found_as_it_is_stored() {
    let (mut host, result) = (Host::new(1), received(11));
    flip(&result, 5000);
    assert!(stop_in(|| host.store(0, &result)).is_some(), "broken: a damaged result is stored");
}

#[test]
fn a_leaf_that_is_sent_again_after_its_result_neither_stops_the_agent_nor_breaks_a_lane() {
    for ranks in [1, 2] {
        let mut host = Host::new(ranks);
        let mut under_way = host.leaf(1);
        under_way.checksum();
        host.store(1, &received(11));
        let mut late = host.leaf(1);
        late.lend();
        for format in [Format::Clear, Format::Encrypted] {
            let both = arrives(format, under_way.clone()) && arrives(format, late.clone());
            assert!(both, "broken: a late leaf fails its CRC");
        }
        flip(&host.read(0, 2), 0);
        assert!(stop_in(|| host.leaf(2).checksum()).is_some(), "broken: a needed leaf is excused");
    }
}

#[test]
fn a_sum_that_changes_in_its_array_reaches_no_other_host_until_the_call_is_answered() {
    let mut host = Host::new(1);
    let sum = host.own(0);
    let mut queued = sum.clone();
    queued.stop_borrowing();
    flip(&sum, 5000);
    assert!(arrives(Format::Clear, queued));
    let mut is_taken = false;
    // Another test's suspicion may have the sender find the flip first.
    stop_in(|| is_taken = arrives(Format::Clear, sum.clone()));
    assert!(!is_taken, "broken: a damaged sum is taken");
    suspect_all();
    let again = || arrives(Format::Clear, sum.clone());
    assert_eq!(stop_in(again).as_deref(), Some("damaged: SharedArray"));
    // Every host holds the result by now, and the frame has only to be got rid of.
    host.inputs[0].checks.end();
    assert!(again());
}

#[test]
fn a_result_goes_to_arrays_only_if_every_rank_lends_one_that_is_untouched() {
    let mut host = Host::new(2);
    let plain = Input::new(None, driftsum_ipc::Span::EMPTY).unwrap();
    assert!(host.memory.in_place([&host.inputs[0], &plain].into_iter(), BYTES).is_none());
    assert!(host.memory.in_place(host.inputs.iter(), BYTES + 1).is_none());
    assert!(host.memory.in_place(host.inputs.iter(), BYTES).is_some());
    assert!(!host.memory.is_spent(&host.inputs[1]));

    host.memory.put_off = true;
    host.store(2, &received(13));
    let is_refused = host.memory.in_place(host.inputs[1..].iter(), BYTES).is_none();
    assert!(is_refused && host.memory.is_spent(&host.inputs[1]), "broken: an array is used twice");
}

#[test]
fn an_array_must_be_writable_and_either_be_its_input_or_lie_apart() {
    let segment = Arc::new(Segment::create_array(1000).unwrap());
    let fits = |segment: &Arc<Segment>, offset, len| {
        let input = Input::new(Some(segment), segment.span(200, 100)).unwrap();
        input.with_array(segment, segment.span(offset, len), 0).is_some()
    };
    assert!([100, 200, 300].iter().all(|&offset| fits(&segment, offset, 100)));
    assert!(![101, 299, 901].iter().any(|&offset| fits(&segment, offset, 100)));
    assert!(!fits(&segment, 500, 99) && !fits(&segment.map_again().unwrap().into(), 200, 100));
}
