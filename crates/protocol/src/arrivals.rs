//! Who has called a step that is taking long. Hosts pass this around only then, so a quick step costs nothing.

use crate::membership::Bits;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// By the group's own numbering.
    pub ranks: Bits,
    /// How many there were when the neighbours were last told.
    told: u32,
}

impl Arrivals {
    /// All of them, if there are more than the last time.
    pub fn news(&mut self) -> Option<Bits> {
        let count = self.ranks.len();
        (std::mem::replace(&mut self.told, count) < count).then(|| self.ranks.clone())
    }
}
