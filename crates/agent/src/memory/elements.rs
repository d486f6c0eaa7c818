//! The arithmetic of each element type, on as many elements as fit in a few registers.
//!
//! Every function is inlined into the loop in [`super::arithmetic`], and there the compiler makes vector instructions of it.

use std::marker::PhantomData;

use driftsum_ipc::pass::{Form, ROUND_BYTES, Round};
use driftsum_protocol::Op;

use super::halves::{self, LANES};

/// A type of which one round, as the callers have it, takes `WIDE` rounds while it is being summed.
pub trait Elements<const WIDE: usize> {
    fn widen<F: Form>(round: &Round) -> [Round; WIDE];
    fn combine(op: Op, left: &Round, right: &Round) -> Round;
    /// Makes the callers' type of the root of the sum tree.
    fn finish<F: Form>(root: &[Round; WIDE], divisor: Option<u32>) -> Round;
}

/// A type that is summed as it is.
pub struct Plain<T, const N: usize>(PhantomData<T>);

/// bfloat16, or else float16. Both are summed as float32.
pub struct Halves<const BFLOAT: bool>;

impl<T: Element<N>, const N: usize> Elements<1> for Plain<T, N> {
    #[inline(always)]
    fn widen<F: Form>(round: &Round) -> [Round; 1] {
        [*round]
    }

    #[inline(always)]
    fn combine(op: Op, left: &Round, right: &Round) -> Round {
        match op {
            Op::Sum | Op::Avg => each(left, right, T::plus),
            Op::Min => each(left, right, T::least),
            Op::Max => each(left, right, T::greatest),
        }
    }

    #[inline(always)]
    fn finish<F: Form>([root]: &[Round; 1], divisor: Option<u32>) -> Round {
        match divisor {
            Some(by) => each(root, root, |sum: T, _| sum.over(by).canonical()),
            None => each(root, root, |sum: T, _| sum.canonical()),
        }
    }
}

impl<const BFLOAT: bool> Elements<2> for Halves<BFLOAT> {
    #[inline(always)]
    fn widen<F: Form>(round: &Round) -> [Round; 2] {
        let mut wide = [[0; ROUND_BYTES]; 2];
        let outs = wide.as_flattened_mut().as_chunks_mut().0;
        for (out, narrow) in outs.iter_mut().zip(round.as_chunks().0) {
            *out = halves::widen::<F>(narrow, BFLOAT);
        }
        wide
    }

    #[inline(always)]
    fn combine(op: Op, left: &Round, right: &Round) -> Round {
        Plain::<f32, 4>::combine(op, left, right)
    }

    #[inline(always)]
    fn finish<F: Form>([low, high]: &[Round; 2], divisor: Option<u32>) -> Round {
        // The canonical NaN of float32 rounds to that of either narrow type.
        let wide = [
            Plain::<f32, 4>::finish::<F>(&[*low], divisor),
            Plain::<f32, 4>::finish::<F>(&[*high], divisor),
        ];
        let mut round = [0; ROUND_BYTES];
        for nth in 0..ROUND_BYTES / (2 * LANES) {
            round.as_chunks_mut().0[nth] =
                halves::round::<F>(&wide.as_flattened().as_chunks().0[nth], BFLOAT);
        }
        round
    }
}

#[inline(always)]
fn each<T: Element<N>, const N: usize>(a: &Round, b: &Round, op: impl Fn(T, T) -> T) -> Round {
    let mut round = [0; ROUND_BYTES];
    for ((out, a), b) in
        round.as_chunks_mut().0.iter_mut().zip(a.as_chunks().0).zip(b.as_chunks().0)
    {
        *out = op(T::get(*a), T::get(*b)).put();
    }
    round
}

/// A type of `N` bytes in which sums are held.
pub trait Element<const N: usize>: Copy {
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
