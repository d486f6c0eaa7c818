//! Memory without payloads, for runs that are only timed.

use std::ops::Range;

use driftsum_lab::Data;
use driftsum_protocol::{Coder, Coding, Memory, Reduction};

use super::{Call, Simulated, State};

/// Every input and value is just its length.
#[derive(Default)]
pub struct Lengths {
    exhausted: bool,
    data: Option<Data>,
}

/// A value's length in memory and on the wire, and how many ranks' inputs are in it.
#[derive(Clone, Copy, Debug)]
pub struct Length {
    raw: u32,
    /// On the wire.
    pub wire: u32,
    terms: u32,
}

impl Length {
    fn new(bytes: u64, terms: u32) -> Length {
        Length { raw: bytes as u32, wire: bytes as u32, terms }
    }
}

/// The bits that a coder leaves of a float32 sum of so many real gradients. The sums of 1, 4 and 16 were measured on
/// distilgpt2, and the others lie on a line through those. No gain is claimed for other kinds of data.
fn coded_bits(data: Option<Data>, coder: Coder, terms: u32) -> f32 {
    let by_doubling = match coder {
        Coder::Patched => [12.3, 15.6, 18.9, 20.7, 22.5, 24.3, 26.1, 27.9, 28.3],
        Coder::Planes => [11.0, 13.8, 16.6, 18.6, 20.5, 22.5, 24.4, 26.4, 27.1],
    };
    let full = by_doubling.len() - 1;
    match data {
        Some(Data::Mixed) => by_doubling[full.min(terms.next_power_of_two().ilog2() as usize)],
        Some(Data::Normal) => by_doubling[full],
        _ => 32.0,
    }
}

impl Memory for Lengths {
    type Input = u64;
    type Value = Length;
    type Buffer = ();

    fn allocate(&mut self, bytes: u64) -> Option<()> {
        (!self.exhausted || bytes == 0).then_some(())
    }

    /// What an agent takes on a host with 64 GiB free, as the lab's machine has.
    fn spare_bytes(&mut self, _wanted_bytes: u64) -> u64 {
        2 << 30
    }

    fn input_bytes(&self, input: &u64) -> u64 {
        *input
    }

    fn value_bytes(&self, value: &Length) -> u64 {
        value.raw.into()
    }

    fn set_coding(&mut self, value: &mut Length, coding: Option<Coding>) {
        let bits = coding.map_or(32.0, |it| coded_bits(self.data, it.coder, value.terms));
        value.wire = (value.raw as f32 * bits / 32.0).ceil() as u32;
    }

    fn wire_bytes(&self, value: &Length) -> u64 {
        value.wire.into()
    }

    fn read(&mut self, _input: &u64, bytes: Range<u64>) -> Length {
        Length::new(bytes.end - bytes.start, 1)
    }

    fn combine(&mut self, how: Reduction, parts: Vec<(u32, Length)>) -> Length {
        let terms = parts.iter().map(|(_, part)| part.terms).sum();
        Length::new(how.elements * how.dtype.widened().bytes(), terms)
    }

    fn finish(&mut self, how: Reduction, root: Length, _members: u32) -> Length {
        Length::new(how.elements * how.dtype.bytes(), root.terms)
    }

    fn store(&mut self, _buffer: &(), _offset: u64, _value: &Length) {}
}

impl Simulated for Lengths {
    fn input(_call: Call, bytes: u64) -> u64 {
        bytes
    }

    fn set_valid(_input: &u64, _bytes: u64) {}

    fn digest(_result: &()) -> u64 {
        0
    }

    fn state_in(_result: &()) -> State {
        State::DAMAGED
    }

    fn set_data(&mut self, data: Data) {
        self.data = Some(data);
    }

    fn set_exhausted(&mut self, exhausted: bool) {
        self.exhausted = exhausted;
    }
}
