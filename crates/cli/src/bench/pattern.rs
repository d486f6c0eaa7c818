//! Contributions that every rank can work out, and so check any sum of.
//!
//! They are small whole numbers that depend on the rank, the step and the position, so a sum is
//! exact in any order, and one that lacks a rank, counts one twice, or is stale, shows.

use driftsum::{Element, Rank, Step, bf16, f16};

/// A prime, so that a slice in the wrong place doesn't land on a copy of itself.
const PERIOD: usize = 4093;

/// An element type that the benchmark can fill and check.
pub trait Number: Element + PartialEq {
    /// The nearest value.
    fn from_whole(whole: u32) -> Self;
}

macro_rules! numbers {
    ($($number:ty: $convert:expr),*) => {$(
        impl Number for $number {
            fn from_whole(whole: u32) -> Self {
                $convert(whole)
            }
        }
    )*};
}

numbers! {
    f32: |whole| whole as f32,
    f64: f64::from,
    f16: |whole| f16::from_f32(whole as f32),
    bf16: |whole| bf16::from_f32(whole as f32),
    i32: u32::cast_signed,
    i64: i64::from
}

/// Fills `buffer` with a rank's contribution to a step.
pub fn fill<T: Number>(buffer: &mut [T], rank: Rank, step: Step) {
    let period = sum([rank], step, buffer.len());
    for chunk in buffer.chunks_mut(PERIOD) {
        chunk.copy_from_slice(&period[..chunk.len()]);
    }
}

/// How many elements of `buffer` differ from the sum of the members' contributions to a step.
pub fn count_wrong<T: Number>(
    buffer: &[T],
    members: impl IntoIterator<Item = Rank>,
    step: Step,
) -> u64 {
    let period = sum::<T>(members, step, buffer.len());
    let wrong = |chunk: &[T]| chunk.iter().zip(&period).filter(|(got, due)| got != due).count();
    buffer.chunks(PERIOD).map(wrong).sum::<usize>() as u64
}

fn sum<T: Number>(ranks: impl IntoIterator<Item = Rank>, step: Step, count: usize) -> Vec<T> {
    let mut sums = vec![0; count.min(PERIOD)];
    for rank in ranks {
        let mut random = generator(0, rank, step);
        sums.iter_mut().for_each(|sum| *sum += random.u32(1..=8));
    }
    sums.into_iter().map(T::from_whole).collect()
}

/// Random numbers that are the same on every machine for one seed, rank and step.
pub fn generator(seed: u64, rank: Rank, step: Step) -> fastrand::Rng {
    let mix = |mixed, part| fastrand::Rng::with_seed(mixed ^ part).u64(..);
    fastrand::Rng::with_seed([seed, rank.into(), step].into_iter().fold(0, mix))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn added(ranks: &[Rank], step: Step) -> Vec<f32> {
        let (mut total, mut part) = (vec![0.0; 10_000], vec![0.0f32; 10_000]);
        for &rank in ranks {
            fill(&mut part, rank, step);
            total.iter_mut().zip(&part).for_each(|(total, part)| *total += part);
        }
        total
    }

    #[test]
    fn only_the_right_sum_passes() {
        let wrong = |sum: &[f32]| count_wrong(sum, [0, 1, 3], 7);
        assert_eq!(wrong(&added(&[3, 0, 1], 7)), 0);
        for ranks in [&[0, 1][..], &[0, 1, 2], &[0, 1, 3, 3]] {
            assert!(wrong(&added(ranks, 7)) > 0, "{ranks:?}");
        }
        assert!(wrong(&added(&[0, 1, 3], 6)) > 0, "a stale sum");

        let mut sum = added(&[0, 1, 3], 7);
        sum[9_999] += 1.0;
        assert_eq!(wrong(&sum), 1);
        sum.copy_within(0..1024, 4096);
        assert!(wrong(&sum) > 1, "a slice in the wrong place");
    }
}
