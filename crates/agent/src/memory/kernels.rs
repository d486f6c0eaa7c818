//! The inner loops of sums, each compiled for plain x86-64 and for AVX2. Both give the same bits.

use driftsum_protocol::{DataType, Op, Reduction};
use multiversion::multiversion;

use super::halves::{self, Half, LANES, Narrow, WithHalf};

const PREFETCH_BYTES: usize = 2048;

type Wide = [u8; 4 * LANES];

/// The inner loops for one type and operation. Each writes its first argument.
#[derive(Clone, Copy)]
pub struct Kernels {
    pub pair: fn(&mut [u8], &[u8], &[u8]),
    /// The same for two operands of 16-bit floats.
    pub pair_narrow: fn(&mut [u8], &[u8], &[u8]),
    pub fold: fn(&mut [u8], &[u8]),
    pub widen: fn(&mut [u8], &[u8]),
    pub finish: fn(&mut [u8], &[u8], Option<u32>),
}

impl Kernels {
    pub fn of(Reduction { dtype, op, .. }: Reduction) -> Kernels {
        match dtype {
            DataType::F32 => Kernels::plain::<f32, _>(op),
            DataType::F64 => Kernels::plain::<f64, _>(op),
            DataType::F16 => halves::choose::<false, _>(op),
            DataType::Bf16 => halves::choose::<true, _>(op),
            DataType::I8 => Kernels::plain::<i8, _>(op),
            DataType::I16 => Kernels::plain::<i16, _>(op),
            DataType::I32 => Kernels::plain::<i32, _>(op),
            DataType::I64 => Kernels::plain::<i64, _>(op),
            // No call that fits reduces an opaque type.
            DataType::U8 | DataType::Opaque { .. } => Kernels::plain::<u8, _>(op),
            DataType::U16 => Kernels::plain::<u16, _>(op),
            DataType::U32 => Kernels::plain::<u32, _>(op),
            DataType::U64 => Kernels::plain::<u64, _>(op),
        }
    }

    fn plain<T: Element<N>, const N: usize>(op: Op) -> Kernels {
        macro_rules! applying {
            ($op:expr) => {
                Kernels {
                    pair: |out, left, right| pair(out, left, right, $op),
                    pair_narrow: |_, _, _| unreachable!("only 16-bit floats are widened"),
                    fold: |out, other| fold(out, other, $op),
                    widen: <[u8]>::copy_from_slice,
                    finish: finish_plain::<T, N>,
                }
            };
        }
        match op {
            Op::Sum | Op::Avg => applying!(T::plus),
            Op::Min => applying!(T::least),
            Op::Max => applying!(T::greatest),
        }
    }
}

impl WithHalf<Kernels> for Op {
    fn apply<H: Half>(self) -> Kernels {
        let pair_narrow: fn(&mut [u8], &[u8], &[u8]) = match self {
            Op::Sum | Op::Avg => |out, a, b| pair_narrow::<H, _>(out, a, b, f32::plus),
            Op::Min => |out, a, b| pair_narrow::<H, _>(out, a, b, f32::least),
            Op::Max => |out, a, b| pair_narrow::<H, _>(out, a, b, f32::greatest),
        };
        let widen =
            |out: &mut [u8], part: &[u8]| self::pair_narrow::<H, _>(out, part, part, |a, _| a);
        Kernels { pair_narrow, widen, finish: finish_half::<H>, ..Kernels::plain::<f32, _>(self) }
    }
}

#[multiversion(targets("x86_64+avx2+f16c"))]
fn pair<T: Element<N>, const N: usize>(out: &mut [u8], a: &[u8], b: &[u8], op: impl Fn(T, T) -> T) {
    for ((out, a), b) in out.as_chunks_mut().0.iter_mut().zip(a.as_chunks().0).zip(b.as_chunks().0)
    {
        *out = op(T::get(*a), T::get(*b)).put();
    }
}

#[multiversion(targets("x86_64+avx2+f16c"))]
fn fold<T: Element<N>, const N: usize>(out: &mut [u8], other: &[u8], op: impl Fn(T, T) -> T) {
    for (out, other) in out.as_chunks_mut().0.iter_mut().zip(other.as_chunks().0) {
        *out = op(T::get(*out), T::get(*other)).put();
    }
}

#[multiversion(targets("x86_64+avx2+f16c"))]
fn finish_plain<T: Element<N>, const N: usize>(out: &mut [u8], root: &[u8], divisor: Option<u32>) {
    assert_eq!(out.len(), root.len(), "a root has as many elements as its slice");
    let pairs = out.as_chunks_mut().0.iter_mut().zip(root.as_chunks().0);
    match divisor {
        Some(by) => pairs.for_each(|(out, sum)| *out = T::get(*sum).over(by).canonical().put()),
        None => pairs.for_each(|(out, sum)| *out = T::get(*sum).canonical().put()),
    }
}

#[multiversion(targets("x86_64+avx2+f16c"))]
fn pair_narrow<H: Half, F: Fn(f32, f32) -> f32>(out: &mut [u8], a: &[u8], b: &[u8], op: F) {
    let ((outs, out_rest), (a, a_rest), (b, b_rest)) =
        (out.as_chunks_mut(), a.as_chunks(), b.as_chunks());
    for ((out, a), b) in outs.iter_mut().zip(a).zip(b) {
        prefetch(a);
        prefetch(b);
        *out = pair_lanes::<H>(a, b, &op);
    }
    if !out_rest.is_empty() {
        let last = pair_lanes::<H>(&padded(a_rest), &padded(b_rest), &op);
        out_rest.copy_from_slice(&last[..out_rest.len()]);
    }
}

#[inline(always)]
fn pair_lanes<H: Half>(a: &Narrow, b: &Narrow, op: impl Fn(f32, f32) -> f32) -> Wide {
    let (a, b, mut out) = (H::widen(a), H::widen(b), [0; _]);
    for ((out, a), b) in out.as_chunks_mut().0.iter_mut().zip(a).zip(b) {
        *out = op(a, b).put();
    }
    out
}

#[multiversion(targets("x86_64+avx2+f16c"))]
fn finish_half<H: Half>(out: &mut [u8], root: &[u8], divisor: Option<u32>) {
    assert_eq!(2 * out.len(), root.len(), "a root has as many elements as its slice");
    let ((outs, out_rest), (roots, root_rest)) = (out.as_chunks_mut(), root.as_chunks());
    for (out, root) in outs.iter_mut().zip(roots) {
        *out = finish_lanes::<H>(root, divisor);
    }
    if !out_rest.is_empty() {
        let last = finish_lanes::<H>(&padded(root_rest), divisor);
        out_rest.copy_from_slice(&last[..out_rest.len()]);
    }
}

#[inline(always)]
fn finish_lanes<H: Half>(root: &Wide, divisor: Option<u32>) -> Narrow {
    let mut sums = [0.0; LANES];
    for (sum, bytes) in sums.iter_mut().zip(root.as_chunks().0) {
        // The canonical NaN of float32 rounds to that of either narrow type.
        *sum = divisor.map_or(f32::get(*bytes), |by| f32::get(*bytes).over(by)).canonical();
    }
    H::round(&sums)
}

/// Prefetches the next strip, which is further ahead than out-of-order execution reaches in these loops.
#[inline(always)]
fn prefetch(_bytes: &Narrow) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(_bytes.as_ptr().wrapping_add(PREFETCH_BYTES).cast());
    }
}

fn padded<const N: usize>(rest: &[u8]) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..rest.len()].copy_from_slice(rest);
    bytes
}

/// A type of `N` bytes in which sums are held.
trait Element<const N: usize>: Copy {
    fn get(bytes: [u8; N]) -> Self;
    fn put(self) -> [u8; N];
    fn plus(self, other: Self) -> Self;
    fn least(self, other: Self) -> Self;
    fn greatest(self, other: Self) -> Self;
    fn over(self, members: u32) -> Self;
    fn canonical(self) -> Self;
}

macro_rules! integers {
    ($($type:ty: $bytes:literal, divided as $wide:ty;)*) => {$(
        impl Element<$bytes> for $type {
            fn get(bytes: [u8; $bytes]) -> Self { Self::from_le_bytes(bytes) }
            fn put(self) -> [u8; $bytes] { self.to_le_bytes() }
            fn plus(self, other: Self) -> Self { self.wrapping_add(other) }
            fn least(self, other: Self) -> Self { self.min(other) }
            fn greatest(self, other: Self) -> Self { self.max(other) }
            fn over(self, members: u32) -> Self { <$wide>::from(self).div_euclid(members.into()) as Self }
            fn canonical(self) -> Self { self }
        }
    )*};
}

integers! {
    i8: 1, divided as i64; i16: 2, divided as i64; i32: 4, divided as i64; i64: 8, divided as i64;
    u8: 1, divided as u32; u16: 2, divided as u32; u32: 4, divided as u32; u64: 8, divided as u64;
}

macro_rules! floats {
    ($($type:ty: $bytes:literal, nan $nan:literal;)*) => {$(
        impl Element<$bytes> for $type {
            fn get(bytes: [u8; $bytes]) -> Self { Self::from_le_bytes(bytes) }
            fn put(self) -> [u8; $bytes] { self.to_le_bytes() }
            fn plus(self, other: Self) -> Self { self + other }
            fn least(self, other: Self) -> Self {
                let mine = self.is_nan() || self < other || (self == other && self.is_sign_negative());
                if mine { self } else { other }
            }
            fn greatest(self, other: Self) -> Self { -(-self).least(-other) }
            fn over(self, members: u32) -> Self { self / members as Self }
            fn canonical(self) -> Self { if self.is_nan() { Self::from_bits($nan) } else { self } }
        }
    )*};
}

floats! { f32: 4, nan 0x7fc0_0000; f64: 8, nan 0x7ff8_0000_0000_0000; }
