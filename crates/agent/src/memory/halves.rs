//! Converts 16-bit floats. The `half` crate is the reference, and the AVX2 code gives the same results several times as
//! fast.

use driftsum_ipc::pass::Form;
use half::{bf16, f16};

/// How many elements are converted at a time.
pub const LANES: usize = 16;

pub type Narrow = [u8; 2 * LANES];
pub type Wide = [u8; 4 * LANES];

/// Converts bfloat16, or else float16, to float32. A NaN may come out with any payload bits.
#[inline(always)]
pub fn widen<F: Form>(bytes: &Narrow, is_bfloat: bool) -> Wide {
    #[cfg(target_arch = "x86_64")]
    if F::HAS_AVX2 {
        // SAFETY: the form has the instructions.
        return unsafe { avx2::widen(bytes, is_bfloat) };
    }
    widen_each(bytes, is_bfloat)
}

/// To the nearest, and ties to even. Any NaN must be the canonical one, and stays so.
#[inline(always)]
pub fn round<F: Form>(sums: &Wide, is_bfloat: bool) -> Narrow {
    #[cfg(target_arch = "x86_64")]
    if F::HAS_AVX2 {
        // SAFETY: the form has the instructions.
        return unsafe { avx2::round(sums, is_bfloat) };
    }
    round_each(sums, is_bfloat)
}

#[inline]
fn widen_each(bytes: &Narrow, is_bfloat: bool) -> Wide {
    let mut wide = [0; _];
    for (to, &from) in wide.as_chunks_mut().0.iter_mut().zip(bytes.as_chunks().0) {
        *to = f32::to_le_bytes(match is_bfloat {
            true => bf16::from_le_bytes(from).to_f32(),
            false => f16::from_le_bytes(from).to_f32(),
        });
    }
    wide
}

#[inline]
fn round_each(sums: &Wide, is_bfloat: bool) -> Narrow {
    let mut bytes = [0; _];
    for (to, &sum) in bytes.as_chunks_mut().0.iter_mut().zip(sums.as_chunks().0) {
        *to = match is_bfloat {
            true => bf16::from_f32(f32::from_le_bytes(sum)).to_le_bytes(),
            false => f16::from_f32(f32::from_le_bytes(sum)).to_le_bytes(),
        };
    }
    bytes
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{Narrow, Wide};

    #[inline]
    #[target_feature(enable = "avx2,f16c")]
    pub fn widen(bytes: &Narrow, is_bfloat: bool) -> Wide {
        let widen = |eight| match is_bfloat {
            true => _mm256_castsi256_ps(_mm256_slli_epi32::<16>(_mm256_cvtepu16_epi32(eight))),
            false => _mm256_cvtph_ps(eight),
        };
        // SAFETY: these are all plain numbers.
        unsafe {
            let [low, high] = transmute::<Narrow, [__m128i; 2]>(*bytes);
            transmute([widen(low), widen(high)])
        }
    }

    #[inline]
    #[target_feature(enable = "avx2,f16c")]
    pub fn round(sums: &Wide, is_bfloat: bool) -> Narrow {
        let to_float16 = |eight| _mm256_cvtps_ph::<_MM_FROUND_TO_NEAREST_INT>(eight);
        // A bfloat16 is the upper half of a float32. To round to nearest even, add 0x7fff plus the lowest bit that is
        // kept.
        let to_bfloat16 = |eight| {
            let bits = _mm256_castps_si256(eight);
            let odd = _mm256_and_si256(_mm256_srli_epi32::<16>(bits), _mm256_set1_epi32(1));
            let half = _mm256_add_epi32(odd, _mm256_set1_epi32(0x7fff));
            _mm256_srli_epi32::<16>(_mm256_add_epi32(bits, half))
        };
        // SAFETY: these are all plain numbers.
        unsafe {
            let [low, high] = transmute::<Wide, [__m256; 2]>(*sums);
            if !is_bfloat {
                return transmute::<[__m128i; 2], Narrow>([to_float16(low), to_float16(high)]);
            }
            let interleaved = _mm256_packus_epi32(to_bfloat16(low), to_bfloat16(high));
            transmute(_mm256_permute4x64_epi64::<0b11_01_10_00>(interleaved))
        }
    }
}

#[cfg(test)]
mod tests {
    use driftsum_ipc::pass::{Instructions, Kernel};

    use super::*;

    fn canonical(mut wide: Wide) -> Wide {
        let nans = wide.as_chunks_mut().0.iter_mut().filter(|it| f32::from_le_bytes(**it).is_nan());
        nans.for_each(|nan| *nan = 0x7fc0_0000u32.to_le_bytes());
        wide
    }

    /// Tries every narrow number, and every float32 that is at or next to a tie of a normal one.
    struct Agrees {
        is_bfloat: bool,
    }

    impl Kernel for Agrees {
        fn run<F: Form>(self) {
            let Agrees { is_bfloat } = self;
            let lows = [
                0, 1, 0xfff, 0x1000, 0x1001, 0x2000, 0x3000, 0x4000, 0x6000, 0x7fff, 0x8000,
                0x8001, 0xc000, 0xefff, 0xf000, 0xffff,
            ];
            for high in 0..=u16::MAX {
                let bytes = std::array::from_fn(|at| {
                    high.wrapping_add(at as u16 / 2).to_le_bytes()[at % 2]
                });
                let [fast, slow] =
                    [widen::<F>, widen_each].map(|it| canonical(it(&bytes, is_bfloat)));
                assert_eq!(fast, slow);
                let sums = lows.map(|low| (u32::from(high) << 16 | low).to_le_bytes());
                let sums = canonical(sums.as_flattened().try_into().unwrap());
                assert_eq!(round::<F>(&sums, is_bfloat), round_each(&sums, is_bfloat));
            }
        }
    }

    #[test]
    fn the_fast_conversions_agree_with_the_library() {
        for is_bfloat in [false, true] {
            Instructions::fastest().run(Agrees { is_bfloat });
        }
    }
}
