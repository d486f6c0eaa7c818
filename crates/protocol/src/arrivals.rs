//! Who has called a step that is taking long. Hosts pass this around only then, so a quick step costs nothing.

/// One bit for each of a group's ranks.
#[derive(Clone)]
pub(crate) struct Arrivals {
    words: Vec<u64>,
    /// How many there were when the neighbours were last told.
    told: u32,
}

impl Arrivals {
    pub fn new(ranks: usize) -> Arrivals {
        Arrivals { words: vec![0; ranks.div_ceil(64)], told: 0 }
    }

    pub fn insert(&mut self, index: usize) {
        self.words[index / 64] |= 1 << (index % 64);
    }

    pub fn contains(&self, index: usize) -> bool {
        self.words[index / 64] >> (index % 64) & 1 == 1
    }

    pub fn merge(&mut self, words: &[u64]) {
        self.words.iter_mut().zip(words).for_each(|(mine, theirs)| *mine |= theirs);
    }

    pub fn count(&self) -> u32 {
        self.words.iter().map(|word| word.count_ones()).sum()
    }

    /// All the bits, if there are more than the last time.
    pub fn news(&mut self) -> Option<Vec<u64>> {
        let count = self.count();
        (std::mem::replace(&mut self.told, count) < count).then(|| self.words.clone())
    }
}
