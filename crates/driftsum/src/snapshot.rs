//! The application's state as one run of bytes: the number of parts, their lengths, then each part, aligned.

use crate::link::Export;
use crate::staging::{Exported, no_memory};
use crate::{BoxError, Region, Result};

const ALIGNMENT: usize = 64;
const WORD: usize = size_of::<u64>();

/// One buffer of the application's state: see [`Communicator::share_state`](crate::Communicator::share_state).
pub type Part = Box<dyn AsRef<[u8]>>;

pub(crate) type Save = Box<dyn FnMut() -> Result<Vec<Part>, BoxError> + Send>;

/// Copies the parts into a segment of their own.
pub(crate) fn pack(parts: &[Part]) -> Result<Exported> {
    let parts: Vec<&[u8]> = parts.iter().map(|part| (**part).as_ref()).collect();
    let words = [parts.len()].into_iter().chain(parts.iter().map(|part| part.len()));
    let header: Vec<u8> = words.flat_map(|word| (word as u64).to_le_bytes()).collect();
    let pieces = || [&header[..]].into_iter().chain(parts.iter().copied());
    let len = pieces().map(|piece| piece.len().next_multiple_of(ALIGNMENT)).sum();

    let export = Export::create(len).map_err(|error| no_memory(len, &error))?;
    let (packed, mut at) = (Exported { export, offset: 0, len }, 0);
    for piece in pieces() {
        let room = packed.region().get(at..len).expect("every piece was counted");
        // SAFETY: the segment is new and ours alone, and `piece` is a live slice.
        unsafe { room.copy_from(Region::of(piece), 0..piece.len()) };
        at += piece.len().next_multiple_of(ALIGNMENT);
    }
    Ok(packed)
}

/// The parts again, unless the bytes are no snapshot.
pub(crate) fn unpack(bytes: &[u8]) -> Option<Vec<&[u8]>> {
    let mut words = bytes.as_chunks::<WORD>().0.iter().map(|word| u64::from_le_bytes(*word));
    let count = usize::try_from(words.next()?).ok().filter(|&count| count <= words.len())?;
    let mut at = (count + 1) * WORD;
    let part = |len| {
        let start = at.next_multiple_of(ALIGNMENT);
        let part = bytes.get(start..)?.get(..usize::try_from(len).ok()?)?;
        at = start + part.len();
        Some(part)
    };
    words.take(count).map(part).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn parts_come_back(parts: Vec<Vec<u8>>) {
            let boxed: Vec<Part> = parts.iter().map(|part| Box::new(part.clone()) as Part).collect();
            let packed = pack(&boxed).unwrap();
            // SAFETY: `packed` keeps these bytes alive, and nothing writes to them.
            let bytes = unsafe { std::slice::from_raw_parts(packed.region().start(), packed.len) };
            prop_assert_eq!(unpack(bytes).unwrap(), parts);
        }

        #[test]
        fn no_bytes_cause_a_panic(count in 0..4u64, rest: Vec<u8>) {
            unpack(&[&count.to_le_bytes()[..], &rest].concat());
        }
    }
}
