//! Carries the application's state from a donor to newcomers, as provisional broadcasts.
//!
//! The first broadcast gives the number of parts and their total size, and the last their CRC. The rest are pieces of one
//! stream: each part's length, and then the parts. Only a window of pieces is under way, so the donor never copies the
//! whole state, and a newcomer holds one copy of it.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use driftsum_ipc::{HUGE_PAGE_BYTES, Stores, checksum};
use driftsum_protocol::{Collective, DataType};
use parking_lot::Mutex;

use crate::call::Call;
use crate::communicator::GroupMember;
use crate::session::{Caller, Session};
use crate::{BoxError, Error, ErrorKind, RawCall, Region, Result, SharedBuffer, clock};

/// Large enough that a piece's commit costs little beside its bytes.
const PIECE_BYTES: usize = 8 << 20;
/// Enough that the network stays busy while a piece is copied.
const WINDOW: usize = 4;
const RETRY_EVERY: Duration = Duration::from_millis(100);
const WORD: usize = size_of::<u64>();
/// Sent instead of the number of parts if the donor has registered no `save`.
const NO_STATE: u64 = u64::MAX;

/// One buffer of the application's state: see [`Communicator::share_state`](crate::Communicator::share_state).
pub type Part = Box<dyn AsRef<[u8]>>;

type Load = Box<dyn FnMut(Vec<Vec<u8>>) -> Result<(), BoxError> + Send>;

pub(crate) struct Sharing {
    pub save: Box<dyn FnMut() -> Result<Vec<Part>, BoxError> + Send>,
    pub load: Load,
}

/// A call keeps its piece alive, since a transfer may end with calls in flight.
type Piece = Arc<Mutex<SharedBuffer<u8>>>;

/// One rank's end of a transfer.
pub(crate) struct Transfer<'a> {
    pub session: &'a Session,
    /// The donor and its newcomers, bound to the attempt.
    pub member: GroupMember,
    /// The donor's number in that group.
    pub root: u32,
    /// When entering times out. Each piece that arrives postpones it by the time that the piece took, so a state of any
    /// size gets through, while waits that bring nothing add up to one `timeout`.
    pub deadline: &'a Mutex<Instant>,
}

impl Transfer<'_> {
    pub fn send(&self, parts: Option<&[&[u8]]>) -> Result<()> {
        let slices = parts.unwrap_or_default();
        let lengths = Vec::from_iter(slices.iter().flat_map(|it| (it.len() as u64).to_le_bytes()));
        let slices = [&[&lengths[..]], slices].concat();
        let total = slices.iter().map(|slice| slice.len()).sum::<usize>();
        self.share_words([parts.map_or(NO_STATE, |parts| parts.len() as u64), total as u64])?;
        if parts.is_none() {
            return Ok(());
        }
        // Each call guards its own piece. This also guards the pieces while they wait, before and after their calls. It is a
        // reading of its own, so that it shows if the program writes to the state meanwhile.
        let read = || slices.iter().fold(0, |crc, slice| checksum::extend(crc, slice));
        let crc = thread::scope(|scope| {
            let reader =
                thread::Builder::new().name("driftsum-heal".into()).spawn_scoped(scope, read);
            let mut stream = VecDeque::from(slices.clone());
            self.stream(total, |piece| gather(&mut stream, piece), |_| Ok(()))?;
            Ok::<_, Error>(
                reader.map_or_else(|_| read(), |it| it.join().expect("a CRC can't fail")),
            )
        })?;
        self.share_words([crc.into()]).map(drop)
    }

    pub fn receive(&self) -> Result<Option<Vec<Vec<u8>>>> {
        let [count, total] = self.share_words([0; 2])?;
        if count == NO_STATE {
            return Ok(None);
        }
        let mut parts = Assembly::new(count as usize);
        self.stream(total as usize, |_| {}, |piece| parts.extend(piece))?;
        let broken = || Error::config("the donor's state is not as long as it had announced");
        let is_intact = self.share_words([0])? == [parts.crc.into()];
        let parts = parts.finish().ok_or_else(broken)?;
        let changed = "the state changed on its way from the donor: memory is corrupt on one of the two \
                       hosts, or another thread of the donor wrote to what `save` had returned";
        is_intact.then_some(Some(parts)).ok_or_else(|| Error::new(ErrorKind::Aborted, changed))
    }

    /// Gives the donor's `words`.
    fn share_words<const N: usize>(&self, words: [u64; N]) -> Result<[u64; N]> {
        let (own, mut got) = (words.map(u64::to_le_bytes), [[0; WORD]; N]);
        let fill = |piece: &mut [u8]| piece.copy_from_slice(own.as_flattened());
        self.broadcast(N * WORD, fill, |mut piece| piece.read_exact(got.as_flattened_mut()))?;
        Ok(got.map(u64::from_le_bytes))
    }

    /// Broadcasts the state itself, which alone postpones the deadline.
    fn stream(
        &self,
        total: usize,
        fill: impl FnMut(&mut [u8]),
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let mut since = clock::now();
        self.broadcast(total, fill, |piece| {
            let now = clock::now();
            *self.deadline.lock() += now - std::mem::replace(&mut since, now);
            take(piece)
        })
    }

    /// Moves `total` bytes, piece by piece: the donor's `fill` writes each, and a newcomer's `take` reads it.
    fn broadcast(
        &self,
        total: usize,
        mut fill: impl FnMut(&mut [u8]),
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let mut window = VecDeque::<(Arc<Call>, Piece)>::new();
        let mut finish = |(call, piece): (Arc<Call>, Piece)| -> Result<Piece> {
            let left = self.deadline.lock().saturating_duration_since(clock::now());
            let report = self.session.wait_in_attempt(&call, Some(left))?;
            take(&report.result.expect("the call borrows its result")).map_err(|cause| {
                Error::new(ErrorKind::OutOfMemory, format!("no room for the job's state: {cause}"))
            })?;
            Ok(piece)
        };
        let is_donor = self.member.index == self.root as usize;
        for start in (0..total).step_by(PIECE_BYTES) {
            let len = PIECE_BYTES.min(total - start);
            let piece = match (window.len() < WINDOW)
                .then(|| self.allocate(len, is_donor && window.is_empty()))
            {
                Some(Ok(piece)) => piece,
                Some(Err(error)) if window.is_empty() => return Err(error),
                _ => finish(window.pop_front().expect("the window has a piece"))?,
            };
            fill(&mut piece.lock()[..len]);
            window.push_back((self.submit(&piece, len)?, piece));
        }
        window.into_iter().try_for_each(|oldest| finish(oldest).map(drop))
    }

    /// A rank that can't do without this piece waits for room, since the error might end the last copy of the state.
    fn allocate(&self, len: usize, is_needed: bool) -> Result<Piece> {
        loop {
            match self.session.shared.allocate(len) {
                Err(_) if is_needed && clock::now() < *self.deadline.lock() => {
                    thread::sleep(RETRY_EVERY);
                    self.session.check_interrupt()?;
                }
                buffer => return Ok(Arc::new(Mutex::new(buffer?))),
            }
        }
    }

    fn submit(&self, piece: &Piece, len: usize) -> Result<Arc<Call>> {
        let region = Region::of_mut(&mut piece.lock()[..len]);
        let collective = Collective::Broadcast { root: self.root };
        let mut call = RawCall::borrowing(collective, DataType::U8, region);
        call.owner = Some(Box::new(piece.clone()));
        // SAFETY: the call keeps the piece alive, and nothing else touches it until the call has succeeded.
        unsafe { self.session.submit(&self.member, call, Caller::GoesOn) }
    }
}

/// Asks for huge pages under a part that is about to be written. Faults of small ones would take longer than the copy.
pub(crate) fn prefer_huge_pages(part: &mut Vec<u8>) {
    if part.capacity() >= 2 * HUGE_PAGE_BYTES {
        let skipped = part.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let bytes = (part.capacity() - skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // SAFETY: the range lies in the vector's allocation, and the advice changes none of its bytes.
        unsafe { libc::madvise(part.as_mut_ptr().add(skipped).cast(), bytes, libc::MADV_HUGEPAGE) };
    }
}

/// Fills `piece` from the front of `stream`, which has enough.
fn gather(stream: &mut VecDeque<&[u8]>, mut piece: &mut [u8]) {
    while let Some(front) = stream.front_mut().filter(|_| !piece.is_empty()) {
        let len = front.len().min(piece.len());
        let (room, rest) = piece.split_at_mut(len);
        room.copy_from_slice(&front[..len]);
        (*front, piece) = (&front[len..], rest);
        if front.is_empty() {
            stream.pop_front();
        }
    }
}

/// Reassembles the state's parts from the stream.
struct Assembly {
    count: usize,
    lengths: Vec<u8>,
    parts: Vec<Vec<u8>>,
    /// How many bytes the last of them still lacks.
    lacking: usize,
    /// The CRC of the stream so far.
    crc: u32,
}

impl Assembly {
    fn new(count: usize) -> Assembly {
        Assembly { count, lengths: Vec::new(), parts: Vec::new(), lacking: 0, crc: 0 }
    }

    fn extend(&mut self, piece: &[u8]) -> io::Result<()> {
        let wanted = self.count.saturating_mul(WORD) - self.lengths.len();
        let (lengths, mut piece) = piece.split_at(wanted.min(piece.len()));
        self.lengths.extend_from_slice(lengths);
        self.crc = checksum::extend(self.crc, lengths);
        if lengths.len() < wanted {
            return Ok(());
        }
        loop {
            if let Some(part) = self.parts.last_mut() {
                let (bytes, rest) = piece.split_at(self.lacking.min(piece.len()));
                let (stores, len) = (Stores::new(part.capacity()), part.len() + bytes.len());
                let room = part.spare_capacity_mut()[..bytes.len()].as_mut_ptr().cast();
                // SAFETY: the room is as long as `bytes`, and the copy fills it.
                unsafe {
                    self.crc = stores.copy(self.crc, bytes.as_ptr(), room, bytes.len());
                    part.set_len(len);
                }
                (self.lacking, piece) = (self.lacking - bytes.len(), rest);
            }
            let next = self.lengths.as_chunks().0.get(self.parts.len());
            let Some(&length) = next.filter(|_| self.lacking == 0) else { return Ok(()) };
            self.lacking = u64::from_le_bytes(length) as usize;
            let mut part = Vec::new();
            part.try_reserve_exact(self.lacking)?;
            prefer_huge_pages(&mut part);
            self.parts.push(part);
        }
    }

    /// The parts, if the stream had all of them.
    fn finish(self) -> Option<Vec<Vec<u8>>> {
        (self.parts.len() == self.count && self.lacking == 0).then_some(self.parts)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn parts_come_back_however_the_stream_is_cut(parts: Vec<Vec<u8>>, piece_bytes in 1..300usize) {
            let lengths = Vec::from_iter(parts.iter().flat_map(|it| (it.len() as u64).to_le_bytes()));
            let mut stream = VecDeque::from_iter([&lengths].into_iter().chain(&parts).map(|it| &it[..]));
            let total = stream.iter().map(|slice| slice.len()).sum::<usize>();
            let mut assembly = Assembly::new(parts.len());
            for start in (0..total).step_by(piece_bytes) {
                let mut piece = vec![0; piece_bytes.min(total - start)];
                gather(&mut stream, &mut piece);
                assembly.extend(&piece).unwrap();
            }
            prop_assert_eq!(assembly.crc, checksum::crc(&[lengths.clone(), parts.concat()].concat()));
            prop_assert_eq!(assembly.finish(), Some(parts));
        }

        #[test]
        fn no_stream_causes_a_panic_or_gives_a_short_part(
            count in prop_oneof![0..4usize, any::<usize>()],
            words in prop::collection::vec(prop_oneof![0..20u64, any::<u64>()], 0..12),
            piece_bytes in 1..30usize,
        ) {
            let stream = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
            let mut assembly = Assembly::new(count);
            let taken = stream.chunks(piece_bytes).try_for_each(|piece| assembly.extend(piece));
            if let Some(parts) = taken.ok().and_then(|()| assembly.finish()) {
                prop_assert!(parts.iter().map(|it| it.len() as u64).eq(words[..count].iter().copied()));
            }
        }
    }
}
