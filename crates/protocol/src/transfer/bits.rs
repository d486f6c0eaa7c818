//! Sets of up to 128 small numbers.

/// Some columns of a row, or some rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Set(pub u128);

impl Set {
    pub const EMPTY: Set = Set(0);

    pub fn first(count: u32) -> Set {
        Set(u128::MAX >> (u128::BITS - count))
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, at: u32) -> bool {
        self.0.checked_shr(at).is_some_and(|rest| rest & 1 == 1)
    }

    pub fn with(self, at: u32) -> Set {
        Set(self.0 | 1 << at)
    }

    pub fn without(self, at: u32) -> Set {
        Set(self.0 & !(1 << at))
    }

    pub fn and(self, bits: u128) -> Set {
        Set(self.0 & bits)
    }

    /// Says whether it was there.
    pub fn remove(&mut self, at: u32) -> bool {
        std::mem::replace(self, self.without(at)).contains(at)
    }

    pub fn iter(mut self) -> impl Iterator<Item = u32> {
        std::iter::from_fn(move || {
            let at = (!self.is_empty()).then(|| self.0.trailing_zeros())?;
            self = self.without(at);
            Some(at)
        })
    }
}

impl Extend<u32> for Set {
    fn extend<I: IntoIterator<Item = u32>>(&mut self, members: I) {
        *self = members.into_iter().fold(*self, Set::with);
    }
}

impl FromIterator<u32> for Set {
    fn from_iter<I: IntoIterator<Item = u32>>(members: I) -> Set {
        members.into_iter().fold(Set::EMPTY, Set::with)
    }
}
