//! One pass over some bytes, which takes their CRC-32C, may copy them, and prefetches what follows them.
//!
//! A payload's checksum, its copy and its wait for memory each take about as long, and use different parts of a core. In
//! one loop they overlap. The loop is written once, for any width of vector, and the widest form that the processor has
//! is chosen at run time. A loop that also computes, as a sum does, is a [`Kernel`], and is built from the same parts.

#[cfg(target_arch = "x86_64")]
mod x86;

use std::mem::MaybeUninit;
use std::slice;
use std::sync::LazyLock;

use crc_fast::{CrcAlgorithm, Digest};

/// What a pass does with the bytes, besides taking their CRC.
#[derive(Clone, Copy)]
pub enum Sink {
    /// Nothing.
    None,
    /// Ordinary stores, which first fetch each cache line that they overwrite.
    Cache(*mut u8),
    /// Non-temporal stores. They are complete once the [`Stores`](crate::Stores) that this came from has been dropped.
    Memory(*mut u8),
}

impl Sink {
    fn address(self) -> Option<*mut u8> {
        match self {
            Sink::None => None,
            Sink::Cache(to) | Sink::Memory(to) => Some(to),
        }
    }
}

/// The bytes that a [`Kernel`] handles at a time. They fit in registers.
pub type Round = [u8; ROUND_BYTES];

/// The size of a [`Round`].
pub const ROUND_BYTES: usize = 256;

/// Non-temporal stores must start at a multiple of this.
pub const LINE_BYTES: usize = 64;

/// The CRC of some rounds, in one processor's instructions. A form's type can be named only inside [`Kernel::run`].
pub trait Form {
    /// Whether the kernel may use AVX2 and F16C.
    const HAS_AVX2: bool;

    /// The CRC of no rounds.
    fn new() -> Self;

    /// Takes in the next round.
    fn absorb(&mut self, round: &Round);

    /// The CRC-32C of the rounds so far.
    fn crc(&self) -> u32;

    /// Reads a round, and prefetches a later one.
    ///
    /// # Safety
    /// The round must be readable.
    #[inline(always)]
    unsafe fn load(from: *const u8) -> Round {
        // SAFETY: our caller's promise is the same.
        unsafe { from.cast::<Round>().read() }
    }

    /// Writes a round, `at` bytes into the sink.
    ///
    /// # Safety
    /// The round must be writable, and start on a cache line if the stores are non-temporal.
    #[inline(always)]
    unsafe fn store(round: &Round, sink: Sink, at: usize) {
        // SAFETY: our caller's promise is the same.
        sink.address().inspect(|to| unsafe { to.add(at).cast::<Round>().write(*round) });
    }
}

/// A loop that is compiled once for each [`Form`].
pub trait Kernel {
    /// Runs the loop. It must be `#[inline(always)]`, to be compiled with the form's instructions.
    fn run<F: Form>(self);
}

/// The instructions of a form that this processor has.
#[derive(Clone, Copy, Debug)]
pub struct Instructions(Set);

#[derive(Clone, Copy, Debug)]
enum Set {
    Portable,
    #[cfg(target_arch = "x86_64")]
    X86(x86::Width),
}

impl Instructions {
    /// All of them, fastest first.
    pub fn all() -> impl Iterator<Item = Instructions> {
        #[cfg(target_arch = "x86_64")]
        let vectors = x86::Width::all().map(Set::X86);
        #[cfg(not(target_arch = "x86_64"))]
        let vectors = std::iter::empty();
        vectors.chain([Set::Portable]).map(Instructions)
    }

    /// The first of [`Instructions::all`].
    pub fn fastest() -> Instructions {
        static FASTEST: LazyLock<Instructions> =
            LazyLock::new(|| Instructions::all().next().expect("one form is portable"));
        *FASTEST
    }

    /// Runs a kernel in this form.
    pub fn run(self, kernel: impl Kernel) {
        match self.0 {
            Set::Portable => kernel.run::<Portable>(),
            #[cfg(target_arch = "x86_64")]
            Set::X86(width) => width.run(kernel),
        }
    }

    unsafe fn pass(self, crc: u32, from: *const u8, len: usize, sink: Sink) -> u32 {
        // SAFETY: our caller's promise is the same.
        unsafe {
            match self.0 {
                Set::Portable => portable(crc, from, len, sink),
                #[cfg(target_arch = "x86_64")]
                Set::X86(width) => width.pass(crc, from, len, sink),
            }
        }
    }
}

/// Extends `crc` by `len` bytes. Each is read once, so the CRC is that of the copy even if `from` is being written to.
///
/// # Safety
/// `from` must be readable, and the sink writable, for `len` bytes. They must not overlap.
pub(crate) unsafe fn pass(crc: u32, from: *const u8, len: usize, sink: Sink) -> u32 {
    if len == 0 {
        // The pointers may be null.
        return crc;
    }
    // SAFETY: our caller's promise is the same.
    unsafe { Instructions::fastest().pass(crc, from, len, sink) }
}

/// Orders this thread's non-temporal stores before its later stores.
pub(crate) fn fence() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has it.
    unsafe {
        std::arch::x86_64::_mm_sfence()
    }
}

struct Portable(Digest);

impl Form for Portable {
    const HAS_AVX2: bool = false;

    fn new() -> Portable {
        Portable(Digest::new(CrcAlgorithm::Crc32Iscsi))
    }

    fn absorb(&mut self, round: &Round) {
        self.0.update(round);
    }

    fn crc(&self) -> u32 {
        self.0.finalize() as u32
    }
}

/// Copies through a piece in the L1 cache. Most processors other than x86 notice long runs of stores by themselves.
unsafe fn portable(crc: u32, from: *const u8, len: usize, sink: Sink) -> u32 {
    const PIECE_BYTES: usize = 4 << 10;
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!crc).into());
    let mut room = [MaybeUninit::<u8>::uninit(); PIECE_BYTES];
    let piece = room.as_mut_ptr().cast::<u8>();
    // SAFETY: every access is below `len`, and the piece is written before it is read.
    unsafe {
        match sink.address() {
            None => digest.update(slice::from_raw_parts(from, len)),
            Some(to) => (0..len).step_by(PIECE_BYTES).for_each(|at| {
                let bytes = PIECE_BYTES.min(len - at);
                piece.copy_from_nonoverlapping(from.add(at), bytes);
                piece.copy_to_nonoverlapping(to.add(at), bytes);
                digest.update(slice::from_raw_parts(piece, bytes));
            }),
        }
    }
    digest.finalize() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_has_the_usual_crc_and_copies_exactly_at_any_alignment() {
        let mut bytes = vec![0; 9000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let lengths = (0..1100).step_by(7).chain([256, 512, 4096, 8997]);
        let cases = lengths.flat_map(|len| (0..70).map(move |start| (start, len)));
        let sinks: [fn(*mut u8) -> Sink; _] = [Sink::Cache, Sink::Memory];
        for (start, len) in cases {
            let (before, part) = bytes[..3 + len].split_at(3);
            let [so_far, whole] = [before, &bytes[..3 + len]].map(crc_fast::crc32_iscsi);
            for form in Instructions::all() {
                // SAFETY: each sink is as long as `part`.
                let run = |sink| unsafe { form.pass(so_far, part.as_ptr(), len, sink) };
                assert_eq!(run(Sink::None), whole);
                for sink in sinks {
                    let mut to = vec![0; start + len + 70];
                    assert_eq!(run(sink(to[start..].as_mut_ptr())), whole);
                    fence();
                    assert!(to == [&vec![0; start], part, &[0; 70]].concat());
                }
            }
        }
    }
}
