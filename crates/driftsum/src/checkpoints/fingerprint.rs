//! Tells whether a program that ends still has the state of its last commit, or has put that to another use.
//!
//! Some bytes change between any two iterations, such as a clock or a count that is kept after the block. Only a change in the
//! others counts.

use std::collections::BTreeSet;

use driftsum_ipc::checksum;
use driftsum_protocol::StateName;

use crate::Part;

const BLOCK_BYTES: usize = 4096;

/// A part that is no longer than this is taken for one number.
const VALUE_BYTES: usize = 8;

/// A part and a block in it, or 0 and the way to a value in the first part.
type Place = Vec<usize>;

/// What may differ from the last commit, if it is restless.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Excused {
    Values,
    /// Also a block, whose other bytes then have no guard. It is for a program that has asked for the save.
    Blocks,
}

/// The CRCs of a Python program's state. Its first part is nested JSON arrays, which hold all its plain values.
pub(crate) struct Fingerprint {
    values: Value,
    /// The size of each other part, and the CRC of each of its blocks.
    parts: Vec<(usize, Vec<u32>)>,
}

impl Fingerprint {
    pub fn of(parts: &[Part]) -> Fingerprint {
        let mut parts = parts.iter().map(|it| (**it).as_ref());
        let values = Value::read(&mut parts.next().unwrap_or_default());
        let crcs = |it: &[u8]| (it.len(), it.chunks(BLOCK_BYTES).map(checksum::crc).collect());
        Fingerprint { values, parts: parts.map(crcs).collect() }
    }

    fn differences(&self, other: &Self) -> Vec<Place> {
        let block = |of: &Self, (part, at): (usize, usize)| of.parts.get(part)?.1.get(at).copied();
        let all = [self, other].into_iter().flat_map(|it| it.parts.iter().enumerate());
        let places = all.flat_map(|(part, it)| (0..it.1.len()).map(move |at| (part, at)));
        let changed = places.filter(|&place| block(self, place) != block(other, place));
        let mut found = Vec::from_iter(changed.map(|(part, at)| vec![part + 1, at]));
        self.values.differences(&other.values, &mut vec![0], &mut found);
        found
    }

    fn is_one_value(&self, place: &Place) -> bool {
        place[0] == 0 || self.parts.get(place[0] - 1).is_some_and(|it| it.0 <= VALUE_BYTES)
    }
}

/// A JSON array's items, or the CRC of any other value. A parser would refuse Python's `NaN` and long integers.
#[derive(Default)]
struct Value {
    crc: u32,
    items: Vec<Value>,
}

impl Value {
    /// Reads up to the comma or the bracket that ends it.
    fn read(text: &mut &[u8]) -> Value {
        let (mut value, mut is_quoted, mut is_escaped) = (Value::default(), false, false);
        while let Some((&byte, rest)) = text.split_first()
            && (is_quoted || !b",]".contains(&byte))
        {
            *text = rest;
            value.crc = checksum::extend(value.crc, &[byte]);
            let mut has_more = byte == b'[' && !is_quoted;
            while has_more {
                value.items.push(Value::read(text));
                has_more = text.split_off_first() == Some(&b',');
            }
            is_quoted ^= byte == b'"' && !is_escaped;
            is_escaped = byte == b'\\' && !is_escaped;
        }
        value
    }

    /// An array's length counts as one value, so a list that keeps growing is restless only at its end.
    fn differences(&self, other: &Value, place: &mut Place, found: &mut Vec<Place>) {
        if (self.crc, self.items.len()) != (other.crc, other.items.len()) {
            found.push(place.clone());
        }
        for (at, (own, others)) in self.items.iter().zip(&other.items).enumerate() {
            place.push(at);
            own.differences(others, place, found);
            place.pop();
        }
    }
}

/// What is known of the commits since a notice.
#[derive(Default)]
pub(crate) struct Commits {
    last: Option<(StateName, Fingerprint)>,
    /// The program has yet to enter an iteration after `last`.
    pub is_fresh: bool,
    restless: BTreeSet<Place>,
}

impl Commits {
    pub fn note(&mut self, state: StateName, print: Fingerprint) {
        (self.last, self.is_fresh) = (Some((state, print)), true);
    }

    pub fn last(&self) -> Option<StateName> {
        self.last.as_ref().map(|it| it.0)
    }

    /// The program goes on with this, which is therefore still the last commit's state.
    pub fn learn_from_entry(&mut self, print: &Fingerprint) {
        self.restless.extend(self.last.iter().flat_map(|it| it.1.differences(print)));
        self.is_fresh = false;
    }

    /// No line of the program's has run between these two.
    pub fn learn_from_twins(&mut self, first: &Fingerprint, second: &Fingerprint) {
        self.restless.extend(first.differences(second));
    }

    pub fn is_last(&self, print: &Fingerprint, excused: Excused) -> bool {
        let is_excused = |place: &Place| {
            self.restless.contains(place)
                && (excused == Excused::Blocks || print.is_one_value(place))
        };
        self.last.as_ref().is_some_and(|it| it.1.differences(print).iter().all(is_excused))
    }
}
