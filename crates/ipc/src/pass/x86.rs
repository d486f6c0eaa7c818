//! The forms for x86-64, which differ only in the width of their vectors.
//!
//! A CRC is a remainder, so bytes can be multiplied by a power of x and XORed into later ones without changing it. Each
//! turn of a loop *folds* four chains of vectors into the next bytes in that way. In the end one vector has the CRC of all.
//!
//! Each chain takes one cache line of a round, of which a narrow vector covers only the end. The start goes through the `crc32`
//! instruction, which uses another part of the core, and that remainder is XORed into the vector.

use std::arch::x86_64::*;
use std::mem::MaybeUninit;
use std::slice;

use super::{Form, Kernel, LINE_BYTES, ROUND_BYTES, Round, Sink};
use crate::checksum::power_of_x;

/// The processor's own prefetcher stops at the end of each small page.
const PREFETCH_BYTES: usize = 4096;
/// So many independent chains hide the latency of a carry-less multiplication.
const CHAINS: usize = ROUND_BYTES / LINE_BYTES;

/// The four bytes which take a CRC's register from zero to all ones, where CRC-32C starts.
const SEED: u32 = 0x641f_6454;

/// The bits that one carry-less multiplication takes. Only widths that the processor has are ever made.
#[derive(Clone, Copy, Debug)]
pub struct Width(u32);

impl Width {
    /// Widest first. The first processors with AVX-512 lower their clock for it, and lack VPCLMULQDQ too.
    pub fn all() -> impl Iterator<Item = Width> {
        macro_rules! has {
            ($($feature:tt)*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        let widths = [
            (512, has!("vpclmulqdq" "avx512f" "avx512bw" "avx512dq" "avx512vl")),
            (256, has!("vpclmulqdq")),
            (128, true),
        ];
        let is_usable = |is_there| is_there && has!("avx2" "f16c" "pclmulqdq");
        widths
            .into_iter()
            .filter_map(move |(bits, is_there)| is_usable(is_there).then_some(Width(bits)))
    }

    pub fn run(self, kernel: impl Kernel) {
        // SAFETY: the processor has the instructions.
        unsafe {
            match self.0 {
                512 => __m512i::run(kernel),
                256 => __m256i::run(kernel),
                _ => __m128i::run(kernel),
            }
        }
    }

    pub unsafe fn pass(self, crc: u32, from: *const u8, len: usize, sink: Sink) -> u32 {
        // SAFETY: our caller's promise is the same, and the processor has the instructions.
        unsafe {
            match self.0 {
                512 => __m512i::pass(crc, from, len, sink),
                256 => __m256i::pass(crc, from, len, sink),
                _ => __m128i::pass(crc, from, len, sink),
            }
        }
    }
}

/// Its functions need the instructions of its form.
trait Vector: Copy {
    unsafe fn run(kernel: impl Kernel);
    unsafe fn pass(crc: u32, from: *const u8, len: usize, sink: Sink) -> u32;
    unsafe fn stream(self, to: *mut u8);
    unsafe fn xor(self, other: Self) -> Self;
    /// In each 128 bits, the carry-less product of the lower halves, XOR that of the upper ones.
    unsafe fn times(self, factors: Self) -> Self;
}

macro_rules! vector {
    ($vector:ty, $features:literal, $stream:ident, $xor:ident, $times:ident) => {
        #[allow(unsafe_op_in_unsafe_fn, reason = "each only passes its caller's promise on")]
        impl Vector for $vector {
            #[target_feature(enable = $features, enable = "avx2,f16c,pclmulqdq")]
            unsafe fn run(kernel: impl Kernel) {
                kernel.run::<Chains<Self>>()
            }

            #[target_feature(enable = $features, enable = "avx2,pclmulqdq")]
            unsafe fn pass(crc: u32, from: *const u8, len: usize, sink: Sink) -> u32 {
                // Each arm gets a loop of its own, with no branch in it.
                match sink {
                    Sink::None => pass::<Self>(crc, from, len, Sink::None),
                    Sink::Cache(to) => pass::<Self>(crc, from, len, Sink::Cache(to)),
                    Sink::Memory(to) => pass::<Self>(crc, from, len, Sink::Memory(to)),
                }
            }

            #[inline(always)]
            unsafe fn stream(self, to: *mut u8) {
                $stream(to.cast(), self)
            }

            #[inline(always)]
            unsafe fn xor(self, other: Self) -> Self {
                $xor(self, other)
            }

            #[inline(always)]
            unsafe fn times(self, factors: Self) -> Self {
                $xor($times::<0x00>(self, factors), $times::<0x11>(self, factors))
            }
        }
    };
}

vector! { __m512i, "vpclmulqdq,avx512f,avx512bw,avx512dq,avx512vl", _mm512_stream_si512, _mm512_xor_si512, _mm512_clmulepi64_epi128 }
vector! { __m256i, "vpclmulqdq", _mm256_stream_si256, _mm256_xor_si256, _mm256_clmulepi64_epi128 }
vector! { __m128i, "pclmulqdq", _mm_stream_si128, _mm_xor_si128, _mm_clmulepi64_si128 }

/// Bytes that have the same CRC as all that were folded into them.
///
/// Only [`Vector::run`] and [`Vector::pass`] name this type, so its functions may use the vector's instructions.
struct Chains<V>([V; CHAINS]);

impl<V: Vector> Chains<V> {
    /// Takes in a round. `register` is the remainder of any bytes just before it that are not in the chains.
    #[inline(always)]
    fn fold(&mut self, mut register: u32, round: &Round) {
        let by = spread(const { factors(ROUND_BYTES) });
        for (chain, line) in self.0.iter_mut().zip(round.as_chunks::<LINE_BYTES>().0) {
            let (last, mut spilled) =
                (LINE_BYTES / size_of::<V>() - 1, MaybeUninit::<[V; 3]>::uninit());
            // SAFETY: see the type. Every vector lies in the line, and only words that were spilled are read.
            unsafe {
                let vector = |nth: usize| line.as_ptr().cast::<V>().add(nth).read_unaligned();
                // Words come quicker from the stack than out of a vector's register, which the compiler would choose.
                for nth in 0..last {
                    spilled.as_mut_ptr().cast::<V>().add(nth).write_volatile(vector(nth));
                }
                let mut wide = u64::from(std::mem::take(&mut register));
                for nth in 0..last * size_of::<V>() / 8 {
                    wide = _mm_crc32_u64(
                        wide,
                        spilled.as_ptr().cast::<u64>().add(nth).read_volatile(),
                    );
                }
                *chain =
                    chain.times(by).xor(vector(last).xor(Self::with_word(0, wide as u32).0[0]));
            }
        }
    }

    #[inline(always)]
    fn register(&self) -> u32 {
        let [a, b, c, d] = self.0;
        let by_one = spread(const { factors(LINE_BYTES) });
        let by_two = spread(const { factors(2 * LINE_BYTES) });
        // SAFETY: see the type. A vector is plain bytes.
        unsafe {
            let last = a.times(by_two).xor(c).times(by_one).xor(b.times(by_two).xor(d));
            by_words(0, slice::from_raw_parts((&raw const last).cast(), size_of::<V>()))
        }
    }

    /// Zeros, and one word in their `nth` place.
    #[inline(always)]
    fn with_word(nth: usize, word: u32) -> Self {
        let mut words = [0; ROUND_BYTES / 4];
        words[nth] = word;
        // SAFETY: vectors are plain numbers, and four of them are no longer than a round.
        Chains(unsafe { std::mem::transmute_copy(&words) })
    }
}

impl<V: Vector> Form for Chains<V> {
    const HAS_AVX2: bool = true;

    #[inline(always)]
    fn new() -> Self {
        Chains::with_word(size_of::<Self>() / 4 - 1, SEED)
    }

    #[inline(always)]
    fn absorb(&mut self, round: &Round) {
        self.fold(0, round);
    }

    #[inline(always)]
    fn crc(&self) -> u32 {
        !self.register()
    }

    #[inline(always)]
    unsafe fn load(from: *const u8) -> Round {
        let mut round = [0; ROUND_BYTES];
        for nth in 0..ROUND_BYTES / size_of::<V>() {
            // SAFETY: our caller vouches for the source, and the vector lies in the round.
            unsafe {
                put(get::<V>(from, nth), Sink::Cache(round.as_mut_ptr()), nth * size_of::<V>())
            };
        }
        round
    }

    #[inline(always)]
    unsafe fn store(round: &Round, sink: Sink, at: usize) {
        for nth in 0..ROUND_BYTES / size_of::<V>() {
            // SAFETY: our caller vouches for the sink, and the vector lies in the round.
            unsafe {
                let vector = round.as_ptr().cast::<V>().add(nth).read_unaligned();
                put(vector, sink, at + nth * size_of::<V>());
            }
        }
    }
}

#[inline(always)]
unsafe fn pass<V: Vector>(crc: u32, from: *const u8, len: usize, sink: Sink) -> u32 {
    let mut at = match sink {
        Sink::Memory(to) => to.align_offset(LINE_BYTES).min(len),
        _ => 0,
    };
    // SAFETY: every access is below `len`, and streamed vectors are aligned.
    unsafe {
        let mut register = few(!crc, from, 0, at, sink);
        if len - at >= ROUND_BYTES {
            let mut chains = Chains::<V>::with_word(0, 0);
            while len - at >= ROUND_BYTES {
                let round = Chains::<V>::load(from.add(at));
                Chains::<V>::store(&round, sink, at);
                chains.fold(std::mem::take(&mut register), &round);
                at += ROUND_BYTES;
            }
            register = chains.register();
        }
        !few(register, from, at, len - at, sink)
    }
}

/// Loads the `nth` vector, and prefetches once for each cache line.
#[inline(always)]
unsafe fn get<V: Vector>(from: *const u8, nth: usize) -> V {
    let offset = nth * size_of::<V>();
    // SAFETY: our caller vouches for the vector, and a prefetch reads nothing, whatever the address.
    unsafe {
        if offset.is_multiple_of(LINE_BYTES) {
            _mm_prefetch::<_MM_HINT_T1>(from.wrapping_add(offset + PREFETCH_BYTES).cast());
        }
        from.add(offset).cast::<V>().read_unaligned()
    }
}

#[inline(always)]
unsafe fn put<V: Vector>(vector: V, sink: Sink, at: usize) {
    // SAFETY: our caller vouches for the sink.
    unsafe {
        match sink {
            Sink::None => {}
            Sink::Cache(to) => to.add(at).cast::<V>().write_unaligned(vector),
            Sink::Memory(to) => vector.stream(to.add(at)),
        }
    }
}

/// The pass for less than a round.
#[inline(always)]
unsafe fn few(register: u32, from: *const u8, at: usize, len: usize, sink: Sink) -> u32 {
    assert!(len < ROUND_BYTES);
    let mut room = [MaybeUninit::<u8>::uninit(); ROUND_BYTES];
    // SAFETY: our caller vouches for the bytes, and the room is written before it is read.
    unsafe {
        let mut bytes = from.add(at);
        if let Some(to) = sink.address().filter(|_| len > 0) {
            bytes.copy_to_nonoverlapping(room.as_mut_ptr().cast(), len);
            bytes = room.as_ptr().cast();
            bytes.copy_to_nonoverlapping(to.add(at), len);
        }
        by_words(register, slice::from_raw_parts(bytes, len))
    }
}

#[inline]
#[target_feature(enable = "sse4.2")]
fn by_words(register: u32, bytes: &[u8]) -> u32 {
    let (words, rest) = bytes.as_chunks();
    let word = |register, word: &_| _mm_crc32_u64(register, u64::from_le_bytes(*word));
    let register = words.iter().fold(register.into(), word) as u32;
    rest.iter().fold(register, |register, &byte| _mm_crc32_u8(register, byte))
}

/// What folds the two halves of 128 bits this many bytes onwards. A product of reflected numbers comes out 33 places
/// further on by itself.
const fn factors(bytes: usize) -> [u64; 2] {
    [power_of_x(8 * bytes + 64 - 33) as u64, power_of_x(8 * bytes - 33) as u64]
}

#[inline(always)]
fn spread<V: Vector>(pair: [u64; 2]) -> V {
    // SAFETY: vectors are plain numbers, of at most four pairs.
    unsafe { std::mem::transmute_copy(&[pair; 4]) }
}
