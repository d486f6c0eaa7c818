//! Tells whether a program that ends still has the state of its last commit, or has put that to another use.
//!
//! Some bytes change between any two iterations, such as a clock or a count that is kept after the block. Only a change in the
//! others counts.

use std::collections::BTreeSet;

use driftsum_ipc::checksum;
use driftsum_protocol::StateName;

use crate::Part;

const BLOCK_BYTES: usize = 4096;

/// The CRC of each block of each part.
pub(crate) struct Fingerprint(Vec<Vec<u32>>);

impl Fingerprint {
    pub fn of(parts: &[Part]) -> Fingerprint {
        let crcs = |part: &Part| (**part).as_ref().chunks(BLOCK_BYTES).map(checksum::crc).collect();
        Fingerprint(parts.iter().map(crcs).collect())
    }

    fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (usize, usize)> + 'a {
        let block = |of: &Self, (part, at): (usize, usize)| of.0.get(part)?.get(at).copied();
        let all = [self, other].into_iter().flat_map(|it| it.0.iter().enumerate());
        let places = all.flat_map(|(part, crcs)| (0..crcs.len()).map(move |at| (part, at)));
        places.filter(move |&place| block(self, place) != block(other, place))
    }
}

/// What is known of the commits since a notice.
#[derive(Default)]
pub(crate) struct Commits {
    last: Option<(StateName, Fingerprint)>,
    /// The program has yet to enter an iteration after `last`.
    pub is_fresh: bool,
    restless: BTreeSet<(usize, usize)>,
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

    pub fn is_last(&self, print: &Fingerprint) -> bool {
        let is_restless = |place| self.restless.contains(&place);
        self.last.as_ref().is_some_and(|it| it.1.differences(print).all(is_restless))
    }
}
