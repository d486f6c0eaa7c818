//! The bytes of a record or a snapshot, in shared memory that the agent keeps with no further copy.
//!
//! A record has two *sections*, and a snapshot one. A section holds the number of its parts, each part's length, and then the
//! parts. Zeros follow up to the end of a block of checksums, so that a second section can be added later.

use std::io;
use std::sync::Arc;

use driftsum_ipc::Segment;
use driftsum_ipc::checksum::{self, Prefixes};

use crate::agent_channel::Export;
use crate::copier::Copier;
use crate::heal::prefer_huge_pages;
use crate::staging::Exported;
use crate::{Part, Region};

const WORD: usize = size_of::<u64>();
const BLOCK: usize = Prefixes::BLOCK_BYTES;

/// The sections that have been written so far.
#[derive(Default)]
pub(crate) struct Parcel {
    export: Option<Arc<Export>>,
    pub prefixes: Prefixes,
}

impl Parcel {
    pub fn len(&self) -> usize {
        self.prefixes.0.len() * BLOCK
    }

    pub fn crc(&self) -> u32 {
        self.prefixes.0.last().copied().unwrap_or(0)
    }

    /// Nothing before the first section.
    pub fn bytes(&self) -> Option<Exported> {
        let len = self.len();
        self.export.clone().map(|export| Exported { export, offset: 0, len, fresh_from: len })
    }

    /// Adds a section, and leaves room for `spare` bytes more. Without room, it first moves to a larger segment.
    pub fn push(&mut self, copier: Copier, parts: &[Part], spare: usize) -> io::Result<()> {
        let parts = Vec::from_iter(parts.iter().map(|it| (**it).as_ref()));
        let words = [parts.len()].into_iter().chain(parts.iter().map(|it| it.len()));
        let head = Vec::from_iter(words.flat_map(|it| (it as u64).to_le_bytes()));
        let len = head.len() + parts.iter().map(|it| it.len()).sum::<usize>();
        let padding = &[0; BLOCK][..len.next_multiple_of(BLOCK) - len];
        let end = self.len() + len + padding.len();
        if self.export.as_ref().is_none_or(|it| it.segment.bytes() < end as u64) {
            let export = Export::new(Segment::create_to_fill((end + spare) as u64)?)?;
            let old = std::mem::replace(self, Parcel { export: Some(export), ..Parcel::default() });
            if let Some(bytes) = old.bytes() {
                // SAFETY: `old` keeps its bytes mapped, and nothing writes to them.
                self.append(copier, &[unsafe { bytes.region().as_slice() }]);
                // The follower must notice a bit that has flipped since the first copy.
                self.prefixes = old.prefixes;
            }
        }
        self.append(copier, &[&[&head[..]], &parts[..], &[padding]].concat());
        Ok(())
    }

    fn append(&mut self, copier: Copier, slices: &[&[u8]]) {
        let export = self.export.clone().expect("the caller has made room");
        let len = slices.iter().map(|it| it.len()).sum();
        let room = Exported { export, offset: self.len(), len, fresh_from: 0 };
        // SAFETY: the room lies in the segment, and the agent has yet to hear of that.
        unsafe { copier.gather(slices, &room, &mut self.prefixes) };
    }
}

/// Why a parcel's parts can't be had.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unreadable {
    #[error(
        "it has changed on its way, so memory is corrupt on this host or on the one that made it"
    )]
    Damaged,
    #[error("there is no memory for a copy of it")]
    OutOfMemory,
}

/// Copies the parts out of a parcel of `N` sections, and checks the copies against its CRC.
pub(crate) fn unpack<const N: usize>(
    copier: Copier,
    bytes: &[u8],
    crc: u32,
) -> Result<[Vec<Vec<u8>>; N], Unreadable> {
    let mut reader = Reader { copier, rest: bytes, crc: 0 };
    let mut sections = [const { Vec::new() }; N];
    for section in &mut sections {
        let count = reader.words(1)?[0];
        *section =
            reader.words(count)?.into_iter().map(|it| reader.take(it)).collect::<Result<_, _>>()?;
        reader.take(reader.rest.len() % BLOCK)?;
    }
    (reader.rest.is_empty() && reader.crc == crc).then_some(sections).ok_or(Unreadable::Damaged)
}

struct Reader<'a> {
    copier: Copier,
    rest: &'a [u8],
    /// Of all that has been taken.
    crc: u32,
}

impl Reader<'_> {
    fn words(&mut self, count: usize) -> Result<Vec<usize>, Unreadable> {
        let bytes = self.take(count.saturating_mul(WORD))?;
        Ok(bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it) as usize).collect())
    }

    fn take(&mut self, len: usize) -> Result<Vec<u8>, Unreadable> {
        let from = self.rest.split_off(..len).ok_or(Unreadable::Damaged)?;
        let mut part = Vec::new();
        part.try_reserve_exact(len).map_err(|_| Unreadable::OutOfMemory)?;
        prefer_huge_pages(&mut part);
        let (to, all) = (Region::new(part.as_mut_ptr(), len), 0..len);
        // SAFETY: the vector has room for `len` bytes, and the copy fills it.
        unsafe {
            let crc = self.copier.read_out(Region::of(from), Some(to), std::slice::from_ref(&all));
            self.crc = checksum::shift(self.crc, len as u64) ^ crc;
            part.set_len(len);
        }
        Ok(part)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pack(sections: &[Vec<Vec<u8>>], spare: usize) -> (Vec<u8>, Parcel) {
        let mut parcel = Parcel::default();
        for section in sections {
            let parts = Vec::from_iter(section.iter().map(|it| Box::new(it.clone()) as Part));
            parcel.push(Copier::default(), &parts, spare).unwrap();
        }
        // SAFETY: the parcel keeps its bytes mapped.
        (unsafe { parcel.bytes().unwrap().region().as_slice() }.to_vec(), parcel)
    }

    #[test]
    fn threads_give_large_parts_the_checksums_that_one_would() {
        let part = |len: usize| Vec::from_iter((0..len).map(|at| (at % 251) as u8));
        let sections = [vec![part(9 << 20), part(0), part(77), part((5 << 20) + 1)], vec![part(3)]];
        let ((bytes, parcel), mut expected) = (pack(&sections, 0), Prefixes::default());
        expected.append(&bytes);
        assert!(parcel.prefixes.0 == expected.0);
        assert!(unpack(Copier::default(), &bytes, parcel.crc()) == Ok(sections));
    }

    proptest! {
        #[test]
        fn sections_come_back_whole_or_not_at_all(
            sections: [Vec<Vec<u8>>; 2],
            spare in prop_oneof![Just(0), Just(1usize << 20)],
            flipped: prop::sample::Index,
            bit in 0..8u8,
        ) {
            let (mut bytes, parcel) = pack(&sections, spare);
            prop_assert_eq!(unpack(Copier::default(), &bytes, parcel.crc()), Ok(sections));
            *flipped.get_mut(&mut bytes) ^= 1u8 << bit;
            prop_assert_eq!(unpack::<2>(Copier::default(), &bytes, parcel.crc()), Err(Unreadable::Damaged));
        }
    }
}
