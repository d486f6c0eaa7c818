//! A set of hosts or ranks that is safe to decode: it holds no length that a peer could inflate.

use serde::{Deserialize, Serialize};

/// A set of small numbers.
#[derive(Clone, Debug, Default, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "`eq` gives what the derived one would")]
pub struct Bits(Vec<u64>);

/// The derived one calls `memcmp`. With AVX-512 that is very slow for an empty vector, whose address is not mapped.
impl PartialEq for Bits {
    fn eq(&self, other: &Bits) -> bool {
        self.0.iter().eq(&other.0)
    }
}

impl Bits {
    /// All numbers from 0 to `limit - 1`.
    pub fn below(limit: u32) -> Bits {
        let word = |first: u32| u64::MAX >> (64 - (limit - first).min(64));
        Bits((0..limit).step_by(64).map(word).collect())
    }

    /// Adds a number, and says whether it is new.
    pub fn insert(&mut self, at: u32) -> bool {
        let new = !self.contains(at);
        let word = at as usize / 64;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (at % 64);
        new
    }

    /// Adds all of another set, and says whether any of it is new.
    pub fn merge(&mut self, other: &Bits) -> bool {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        let mut new = 0;
        for (mine, theirs) in self.0.iter_mut().zip(&other.0) {
            new |= theirs & !*mine;
            *mine |= theirs;
        }
        new != 0
    }

    /// Whether the number is in the set.
    pub fn contains(&self, at: u32) -> bool {
        self.word(at as usize / 64) >> (at % 64) & 1 == 1
    }

    /// The numbers of this set that are not in the other.
    pub fn minus(&self, other: &Bits) -> Bits {
        let mut words: Vec<_> = (0..).zip(&self.0).map(|(i, word)| word & !other.word(i)).collect();
        while words.pop_if(|word| *word == 0).is_some() {}
        Bits(words)
    }

    /// The numbers that are in both sets.
    pub fn and(&self, other: &Bits) -> Bits {
        self.minus(&self.minus(other))
    }

    /// How many numbers it holds.
    pub fn len(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// Its numbers, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        (0u32..).zip(&self.0).flat_map(|(i, &word)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|&rest| rest != 0).map(move |rest| i * 64 + rest.trailing_zeros())
        })
    }

    /// Whether a set from outside holds only numbers below `limit`, and no more room than they need.
    pub fn fits(&self, limit: u32) -> bool {
        self.0.len() <= limit.div_ceil(64) as usize
            && self.word(limit as usize / 64) >> (limit % 64) == 0
    }

    fn word(&self, i: usize) -> u64 {
        self.0.get(i).copied().unwrap_or(0)
    }
}

impl FromIterator<u32> for Bits {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Bits {
        let mut bits = Bits::default();
        for at in numbers {
            bits.insert(at);
        }
        bits
    }
}
