//! One call's bytes: the input as the agent sees it, and the caller's room for the result.
//!
//! The rule here is that the caller's buffer holds the whole result on success, and what it held before on any error.
//! Corrupt memory is no exception: where it makes both impossible, the process ends.

use std::any::Any;
use std::io::{self, Write};
use std::ops::Range;
use std::slice;
use std::time::Instant;

use driftsum_ipc::Manifest;
use driftsum_ipc::checksum::{self, Prefixes};
use driftsum_protocol::client::Found;

use crate::agent_channel::Interest;
use crate::copier::Copier;
use crate::lent_array::InPlace;
use crate::pace::Pace;
use crate::shared::Claim;
use crate::staging::Exported;
use crate::{RawCall, Region};

/// Small, so that the network starts at once.
const FIRST_CHUNK_BYTES: usize = 128 << 10;
/// Chunks double up to this size, so that a large input takes few messages, and several threads can share a chunk.
const MAX_CHUNK_BYTES: usize = 16 << 20;
/// They begin to do so only after this much. Until then the network would catch up with the copy, and wait for a chunk's end.
const EVEN_CHUNKS_BYTES: usize = 2 << 20;

/// What the agent reads.
#[derive(Debug)]
pub(crate) enum Input {
    /// Nothing.
    None,
    /// The caller's own shared buffer.
    Lent(Exported),
    /// A copy.
    Staged(Exported),
}

impl Input {
    pub fn exported(&self) -> Option<&Exported> {
        match self {
            Input::None => None,
            Input::Lent(bytes) | Input::Staged(bytes) => Some(bytes),
        }
    }
}

/// How a result gets into the caller's buffer. Its CRC is known only once all of it has been read, and after an error
/// the buffer must be as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Delivery {
    /// Parts are copied as they come, since the staged input can restore the buffer.
    Undoable,
    /// One pass after the commit. In an iteration, the buffer of a call that fails need not be as it was.
    Provisional,
    /// Parts are checked as they come, and the whole is copied after the commit.
    CheckedFirst,
}

/// Tracks the parts of a result that were read before the step committed.
#[derive(Debug, Default)]
struct Early {
    attempt: u64,
    ranges: Vec<Range<usize>>,
    /// What `ranges` contributed to the result's CRC as they were read.
    checksum: u32,
}

#[derive(Debug)]
pub(crate) struct Buffers {
    pub input: Input,
    source: Region,
    /// How much of the input the agent may read.
    pub filled: usize,
    /// The checksums of that much, and how many of them the agent has been given.
    prefixes: Prefixes,
    declared: usize,
    /// The schedule for copying the input. `None` means that all of it is due at once.
    pub pace: Option<Pace>,
    /// How much of the result has come, whether or not it could be copied early.
    heard: usize,
    /// `None` if the call borrows its result, and once the caller has taken its buffer back.
    output: Option<Region>,
    borrows: bool,
    delivery: Delivery,
    /// Set if the agent may store the result straight into the caller's array.
    pub in_place: Option<InPlace>,
    /// While this is held, the agent sends `Partial` notices.
    pub interest: Option<Interest>,
    pub copier: Copier,
    early: Early,
    /// The parts of the caller's buffer that a failure must restore.
    overwritten: Vec<Range<usize>>,
    claims: [Option<Claim>; 2],
    _owner: Option<Box<dyn Any + Send>>,
}

impl Buffers {
    /// # Safety
    /// The call's input must be readable until it is filled, and its output writable until this is dropped or
    /// [`Buffers::redirect`]ed.
    pub unsafe fn new(call: RawCall, input: Input, claims: [Option<Claim>; 2]) -> Buffers {
        let is_undoable = matches!(input, Input::Staged(_)) && Some(call.input) == call.output;
        let delivery = if is_undoable { Delivery::Undoable } else { Delivery::CheckedFirst };
        let (source, output, _owner) = (call.input, call.output, call.owner);
        let (pace, heard, early, borrows) = (None, 0, Early::default(), output.is_none());
        Buffers {
            input,
            source,
            filled: 0,
            prefixes: Prefixes::default(),
            declared: 0,
            pace,
            heard,
            output,
            borrows,
            delivery,
            in_place: None,
            overwritten: Vec::new(),
            interest: None,
            copier: Copier::default(),
            early,
            claims,
            _owner,
        }
    }

    /// The call is part of an iteration.
    pub fn make_provisional(&mut self) {
        if self.delivery == Delivery::CheckedFirst {
            self.delivery = Delivery::Provisional;
        }
    }

    /// Whether parts of the result would be read early, if the agent told of them. A borrowed result is checked only once, and
    /// so as late as can be. Nothing is copied early into an array that the agent may be writing to.
    pub fn streams(&self) -> bool {
        self.output.is_some() && self.delivery != Delivery::Provisional && self.in_place.is_none()
    }

    /// When the next chunk of the input must be copied, if any is left and there is a pace to keep.
    pub fn due(&self) -> Option<Instant> {
        let pace = self.pace.filter(|_| self.filled < self.source.len())?;
        Some(pace.due(self.filled, self.heard))
    }

    /// Makes the checksums of the next chunk of the input, if any is left, and copies it unless it is shared already.
    pub fn fill(&mut self) -> bool {
        let Some(exported) = self.input.exported() else { return false };
        let most = self.pace.map_or(usize::MAX, |pace| pace.chunk_bytes).min(MAX_CHUNK_BYTES);
        let grown = self.filled.saturating_sub(EVEN_CHUNKS_BYTES);
        // Behind other calls the network has work already, and each chunk would only wake the agent.
        let least = if self.copier.calls_ahead > 0 { most } else { FIRST_CHUNK_BYTES };
        let chunk = grown.max(least).min(most).next_multiple_of(Prefixes::BLOCK_BYTES);
        let bytes = self.filled..exported.len.min(self.filled + chunk);
        let copy = matches!(self.input, Input::Staged(_)).then(|| {
            exported.prepare(bytes.clone());
            exported.region()
        });
        // SAFETY: `new`'s caller vouched for the source, and the agent reads none of a copy beyond `filled`.
        unsafe { self.copier.take_in(self.source, copy, bytes.clone(), &mut self.prefixes) };
        self.filled = bytes.end;
        !bytes.is_empty()
    }

    /// What the agent must be told, and how much of the input it may read.
    pub fn manifest(&mut self, output_bytes: usize) -> (Manifest, u64) {
        let (prefixes, filled) = (self.prefixes.0[self.declared..].to_vec(), self.filled as u64);
        self.declared += prefixes.len();
        let is_programs_array = matches!(self.input, Input::Lent(_));
        let array = self.in_place.as_ref().map(|it| it.array.bytes.span());
        (Manifest { prefixes, is_programs_array, output_bytes: output_bytes as u64, array }, filled)
    }

    /// Whether the agent only reads the caller's own array, and that is no longer as it was handed over.
    pub fn shared_input_has_changed(&self) -> bool {
        let (Input::Lent(_), [Some(claim), _]) = (&self.input, &self.claims) else { return false };
        claim.lend().filter(|_| self.in_place.is_none()).is_some_and(|lent| {
            // SAFETY: the export keeps its bytes mapped.
            let input = unsafe { lent.region().part(0..self.filled).as_slice() };
            !self.prefixes.confirm(input, 0..input.len(), checksum::crc(input))
        })
    }

    /// Reads parts of a result that isn't final, and copies them if that can be undone.
    ///
    /// # Safety
    /// `result` must be readable.
    pub unsafe fn stream(&mut self, attempt: u64, result: Region, mut parts: Vec<Range<usize>>) {
        self.heard = parts.iter().map(Range::len).fold(self.heard, usize::saturating_add);
        if self.streams() && self.output.is_some_and(|output| output.len() == result.len()) {
            let end = if self.delivery == Delivery::Undoable { self.filled } else { result.len() };
            parts.retain(|part| part.start <= part.end && part.end <= end);
            // SAFETY: our caller's promise is the same.
            unsafe { self.read(attempt, result, parts) };
        }
    }

    /// The first pass over these ranges of the caller's part of a result.
    ///
    /// # Safety
    /// `part` must be readable.
    unsafe fn read(&mut self, attempt: u64, part: Region, ranges: Vec<Range<usize>>) {
        let to = self.output.filter(|_| self.delivery != Delivery::CheckedFirst);
        let early = self.early.of(attempt);
        // SAFETY: `new`'s caller vouched for the output, and ours for the result.
        early.checksum ^= unsafe { self.copier.read_out(part, to, &ranges) };
        if self.delivery == Delivery::Undoable {
            self.overwritten.extend_from_slice(&ranges);
        }
        early.ranges.extend(ranges);
    }

    /// Like [`Buffers::deliver`], but an empty `result` means that the agent has stored it in the array that it was lent.
    ///
    /// # Safety
    /// `result` must be readable.
    pub unsafe fn complete(
        &mut self,
        attempt: u64,
        result: Region,
        part: Range<usize>,
        checksum: u32,
    ) -> io::Result<bool> {
        let lent = self.in_place.as_ref();
        let found = lent.map(|it| (it.loan.find_result(result.len() == 0, &it.array), &it.array));
        let is_sound = match found {
            Some((Found::InTheArray, _)) => true,
            Some((Found::InTheOldPages, array)) => {
                let (_mapping, result) = array.old_pages()?;
                // SAFETY: the mapping lasts until the end of this block.
                unsafe { self.deliver(attempt, result, part, checksum) }
            }
            // SAFETY: our caller's promise is the same.
            _ => unsafe { self.deliver(attempt, result, part, checksum) },
        };
        self.in_place.take_if(|_| is_sound);
        Ok(is_sound)
    }

    /// Copies whatever the caller doesn't have yet of its `part` of the final result. Returns false if the part does not
    /// have this [`checksum`](driftsum_ipc::ToRank::Checksum), and [`Buffers::rewind`] must then follow.
    ///
    /// # Safety
    /// `result` must be readable.
    #[must_use]
    unsafe fn deliver(
        &mut self,
        attempt: u64,
        result: Region,
        part: Range<usize>,
        checksum: u32,
    ) -> bool {
        let (following, part) = ((result.len() - part.end) as u64, result.part(part));
        let lacking = gaps(self.early.of(attempt).ranges.clone(), part.len());
        // SAFETY: our caller's promise is the same.
        unsafe { self.read(attempt, part, lacking) };
        if checksum::shift(self.early.checksum, following) != checksum {
            return false;
        }
        // SAFETY: `new`'s caller vouched for the output, and ours for the result.
        let copy = || unsafe {
            self.copier.read_out(part, self.output, slice::from_ref(&(0..part.len())))
        };
        let must_copy = self.delivery == Delivery::CheckedFirst && self.output.is_some();
        if must_copy && part.len() > 0 && copy() != self.early.checksum {
            crash("a result changed between its check and its copy");
        }
        self.overwritten.clear();
        true
    }

    /// Restores the caller's buffer from the staged input. Early copying stops for good, because the caller may now
    /// change the buffer.
    pub fn rewind(&mut self) {
        self.early = Early::default();
        if self.delivery == Delivery::Undoable {
            self.delivery = Delivery::CheckedFirst;
        }
        let restores_all = self.in_place.as_mut().is_some_and(|InPlace { loan, array }| {
            loan.handle_failure(array);
            std::mem::take(&mut array.must_restore)
        });
        let (Some(output), Input::Staged(copy)) = (self.output, &self.input) else { return };
        if restores_all {
            // SAFETY: `new`'s caller vouched for the output, the agent's stores no longer reach it, and the copy is ours.
            let [copy, array] =
                [copy.region(), output].map(|it| unsafe { it.part(0..self.filled).as_slice() });
            self.overwritten = worth_restoring(&self.prefixes, copy, array);
        }
        // The rest of the copy is left out. A bit that has flipped there may be the reason why the call has failed.
        for range in self.overwritten.drain(..) {
            let (copy, to) = (copy.region(), Some(output));
            // SAFETY: `new`'s caller vouched for the output, and the copy is ours.
            let is_intact = unsafe {
                let crc =
                    self.copier.read_out(copy.part(0..range.end), to, slice::from_ref(&range));
                self.prefixes.confirm(copy.as_slice(), range, crc)
            };
            if !is_intact {
                crash("the copy of a failed call's input no longer has its checksum");
            }
        }
    }

    /// Returns the buffers to the caller with their original contents, although the agent may still be reading the input.
    /// Any input that has not been staged by now never will be.
    pub fn withdraw(&mut self) {
        self.pace = None;
        if let Some(InPlace { loan, array }) = &mut self.in_place {
            loan.withdraw(array);
        }
        self.rewind();
        if let (Input::Lent(_), [Some(claim), _]) = (&self.input, &self.claims) {
            claim.pages().take_back();
        }
    }

    /// Whether the caller has taken its buffer back.
    pub fn lacks_output(&self) -> bool {
        self.output.is_none() && !self.borrows
    }

    /// Whether the caller reads the result where it lies.
    pub fn borrows(&self) -> bool {
        self.borrows
    }

    /// Sends the result elsewhere, or nowhere.
    ///
    /// # Safety
    /// As for the output in [`Buffers::new`].
    pub unsafe fn redirect(&mut self, output: Option<Region>, claims: [Option<Claim>; 2]) {
        self.withdraw();
        (self.output, self.claims) = (output, claims);
    }
}

impl Early {
    /// Forgets what was read of any other attempt's result.
    fn of(&mut self, attempt: u64) -> &mut Early {
        if self.attempt != attempt {
            *self = Early { attempt, ..Early::default() };
        }
        self
    }
}

/// All of an array that the agent may have written to, but for the blocks that are intact there and damaged in the copy. Such
/// damage stops the agent before it has a result for the block.
fn worth_restoring(prefixes: &Prefixes, copy: &[u8], array: &[u8]) -> Vec<Range<usize>> {
    let is_intact = |bytes: &[u8], block: &Range<usize>| {
        prefixes.confirm(bytes, block.clone(), checksum::crc(&bytes[block.clone()]))
    };
    let starts = (0..copy.len()).step_by(Prefixes::BLOCK_BYTES);
    let blocks = starts.map(|at| at..copy.len().min(at + Prefixes::BLOCK_BYTES));
    gaps(blocks.filter(|it| !is_intact(copy, it) && is_intact(array, it)).collect(), copy.len())
}

/// The ranges below `len` that none of `ranges` covers.
fn gaps(mut ranges: Vec<Range<usize>>, len: usize) -> Vec<Range<usize>> {
    ranges.sort_unstable_by_key(|range| range.start);
    let (mut gaps, mut at) = (Vec::new(), 0);
    for range in ranges.into_iter().chain(std::iter::once(len..len)) {
        gaps.extend((at < range.start).then_some(at..range.start));
        at = at.max(range.end);
    }
    gaps
}

/// Ends the process, whose buffer holds neither its input nor the result. After an error, the program would take those
/// bytes for its input.
fn crash(cause: &str) -> ! {
    let text =
        format!("driftsum: memory is corrupt: {cause}. This rank ends. Test this host's memory\n");
    if cfg!(test) {
        panic!("{text}");
    }
    let _ = std::io::stderr().write_all(text.as_bytes());
    std::process::abort()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftsum_protocol::{Collective, DataType, Op};

    use super::*;
    use crate::staging::Staging;

    /// Runs `events` on a call whose buffer starts as ones, and returns the buffer.
    fn after(events: impl FnOnce(&mut Buffers)) -> [u8; 6] {
        let mut bytes = [1; 6];
        let region = Region::of_mut(&mut bytes);
        let call = RawCall::new(Collective::AllReduce(Op::Sum), DataType::U8, region, region);
        let input = Input::Staged(Staging::default().take(6).unwrap());
        // SAFETY: `bytes` outlives the buffers.
        let mut buffers = unsafe { Buffers::new(call, input, [None, None]) };
        while buffers.fill() {}
        events(&mut buffers);
        bytes
    }

    fn stream(buffers: &mut Buffers, attempt: u64, value: u8, bytes: Range<usize>) {
        // SAFETY: the array lives until the end of the statement.
        unsafe { buffers.stream(attempt, Region::of(&[value; 6]), vec![bytes]) }
    }

    /// Delivers six times `value`, and claims that the caller will then have `whole`.
    fn deliver(buffers: &mut Buffers, attempt: u64, value: u8, whole: [u8; 6]) -> bool {
        // SAFETY: the array lives until the end of the statement.
        unsafe { buffers.deliver(attempt, Region::of(&[value; 6]), 0..6, checksum::crc(&whole)) }
    }

    fn flip_in_copy(buffers: &Buffers, at: usize) {
        // SAFETY: the copy has six bytes, and nothing else uses it.
        unsafe { *buffers.input.exported().unwrap().export.segment.as_ptr().add(at) ^= 8 };
    }

    #[test]
    fn only_the_final_attempts_early_bytes_are_kept() {
        let bytes = after(|buffers| {
            stream(buffers, 1, 2, 0..3);
            stream(buffers, 2, 3, 4..5);
            stream(buffers, 2, 3, 1..2);
            assert!(deliver(buffers, 2, 4, [4, 3, 4, 4, 3, 4]));
        });
        assert_eq!(bytes, [4, 3, 4, 4, 3, 4]);
        let bytes = after(|buffers| {
            stream(buffers, 1, 2, 0..3);
            assert!(deliver(buffers, 2, 4, [4; 6]));
        });
        assert_eq!(bytes, [4; 6]);
    }

    #[test]
    fn a_result_that_is_damaged_in_an_early_part_or_in_the_rest_leaves_the_input() {
        for (early, rest) in [(5, 4), (4, 5)] {
            let bytes = after(|buffers| {
                stream(buffers, 1, 2, 3..5);
                stream(buffers, 2, early, 0..2);
                assert!(!deliver(buffers, 2, rest, [4; 6]));
                buffers.rewind();
            });
            assert_eq!(bytes, [1; 6]);
        }
    }

    #[test]
    fn a_buffer_that_cannot_be_restored_gets_only_a_whole_and_sound_result() {
        for (early, rest, expected) in [(4, 4, 4), (5, 4, 1), (4, 5, 1)] {
            let bytes = after(|buffers| {
                buffers.delivery = Delivery::CheckedFirst;
                stream(buffers, 1, 2, 3..5);
                stream(buffers, 2, early, 0..2);
                assert_eq!(deliver(buffers, 2, rest, [4; 6]), expected == 4);
                buffers.rewind();
            });
            assert_eq!(bytes, [expected; 6]);
        }
    }

    #[test]
    #[should_panic = "memory is corrupt"]
    fn a_part_that_is_damaged_after_its_early_check_is_never_returned() {
        after(|buffers| {
            buffers.delivery = Delivery::CheckedFirst;
            stream(buffers, 1, 4, 0..6);
            let _ = deliver(buffers, 1, 5, [4; 6]);
        });
    }

    #[test]
    fn a_damaged_result_fails_its_call_in_an_iteration_too() {
        let bytes = after(|buffers| {
            buffers.delivery = Delivery::Provisional;
            stream(buffers, 1, 4, 0..6);
            assert!(!deliver(buffers, 1, 5, [4; 6]) && deliver(buffers, 2, 4, [4; 6]));
        });
        assert_eq!(bytes, [4; 6]);
    }

    #[test]
    fn a_damaged_copy_of_the_input_is_harmless_if_nothing_must_be_restored() {
        let bytes = after(|buffers| {
            flip_in_copy(buffers, 1);
            buffers.rewind();
        });
        assert_eq!(bytes, [1; 6]);
    }

    #[test]
    #[should_panic = "memory is corrupt"]
    fn a_damaged_copy_of_the_input_is_never_passed_off_as_the_input() {
        after(|buffers| {
            stream(buffers, 1, 2, 0..3);
            flip_in_copy(buffers, 1);
            buffers.rewind();
        });
    }

    #[test]
    fn input_that_is_still_to_be_copied_is_never_written_over() {
        let mut bytes = vec![1u8; 2 * FIRST_CHUNK_BYTES];
        let (region, result) = (Region::of_mut(&mut bytes), vec![2u8; 2 * FIRST_CHUNK_BYTES]);
        let call = RawCall::new(Collective::AllReduce(Op::Sum), DataType::U8, region, region);
        let input = Input::Staged(Staging::default().take(region.len()).unwrap());
        // SAFETY: `bytes` and `result` outlive the buffers.
        unsafe {
            let mut buffers = Buffers::new(call, input, [None, None]);
            buffers.fill();
            buffers.stream(1, Region::of(&result), Vec::from_iter(Some(0..FIRST_CHUNK_BYTES)));
            buffers.stream(
                1,
                Region::of(&result),
                Vec::from_iter(Some(FIRST_CHUNK_BYTES..result.len())),
            );
            buffers.rewind();
        }
        assert!(bytes.iter().all(|&byte| byte == 1));
    }

    #[test]
    fn the_result_hurries_the_copy_also_if_it_goes_to_another_buffer() {
        let (input, mut output) = (vec![1u8; 32 * FIRST_CHUNK_BYTES], [0; 4]);
        let (input, output) = (Region::of(&input), Region::of_mut(&mut output));
        let call = RawCall::new(Collective::AllGather, DataType::U8, input, output);
        let copy = Input::Staged(Staging::default().take(input.len()).unwrap());
        let began = Instant::now();
        // SAFETY: the vector and the array outlive the buffers.
        let mut buffers = unsafe { Buffers::new(call, copy, [None, None]) };
        buffers.pace = Pace::new(began, input.len(), 1.0, Duration::from_secs(1));
        assert!((0..4).all(|_| buffers.fill()) && buffers.due() > Some(began));
        // SAFETY: the vector is readable.
        unsafe { buffers.stream(1, input, Vec::from_iter(Some(0..FIRST_CHUNK_BYTES))) };
        assert_eq!(buffers.due(), Some(began));
    }

    #[test]
    fn an_error_puts_the_input_back_and_ends_early_copies() {
        let bytes = after(|buffers| {
            stream(buffers, 1, 2, 0..3);
            buffers.withdraw();
            stream(buffers, 1, 2, 3..6);
        });
        assert_eq!(bytes, [1; 6]);
    }
}
