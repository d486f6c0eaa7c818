//! Duties follow backlog: a host that would finish later than a row-mate passes work to it.

use crate::Step;
use crate::team::Team;
use crate::wire::Load;

/// A mate must still finish first with this many more slices' worth of work, so that noise moves nothing.
const MARGIN_SLICES: u32 = 2;
/// If everyone picked the very idlest mate, they would swamp it. The best of a few at random is nearly as good.
const CANDIDATES: u32 = 3;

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

/// A direction through a host's NICs. Gathering loads the way in, and fanning out the way out.
#[derive(Clone, Copy)]
pub(super) enum Way {
    Out,
}

impl Way {
    fn of(self, load: &mut Load) -> &mut u32 {
        match self {
            Way::Out => &mut load.outward,
        }
    }
}

/// What this host knows of its row-mates' share of one step.
pub(super) struct Duties {
    /// The other columns of this row that take part.
    pub mates: Set,
    /// The rows that take part, this one included.
    pub rows: Set,
    row_start: u32,
    loads: Vec<Load>,
    random: u64,
}

impl Duties {
    pub fn new(team: &Team, step: Step) -> Duties {
        let (grid, row) = (&team.grid, team.grid.row_of(team.me));
        let row_start = row * grid.width();
        let mates = grid.rows()[row as usize].iter().filter(|&&at| at != team.me);
        let rows = (0..).zip(grid.rows()).filter(|(_, present)| !present.is_empty());
        Duties {
            mates: mates.fold(Set::EMPTY, |set, at| set.with(at - row_start)),
            rows: rows.fold(Set::EMPTY, |set, (row, _)| set.with(row)),
            row_start,
            loads: vec![Load::default(); grid.width() as usize],
            random: step << 20 ^ u64::from(team.me),
        }
    }

    /// Until they say otherwise, mates have as much to do as this host had at the start.
    pub fn assume(&mut self, load: Load) {
        self.loads.fill(load);
    }

    pub fn hear(&mut self, at: u32, load: Load) {
        if let Some(known) = self.loads.get_mut(at.wrapping_sub(self.row_start) as usize) {
            *known = load;
        }
    }

    /// Counts work that was just passed to a mate, which its own word won't show for a while.
    pub fn charge(&mut self, column: u32, way: Way, frames: u32) {
        let load = way.of(&mut self.loads[column as usize]);
        *load = load.saturating_add(frames);
    }

    /// One of `among` that would finish before this host, whose load is `mine`, even with more to do.
    pub fn heir(&mut self, among: Set, mut mine: Load, way: Way) -> Option<u32> {
        let margin = MARGIN_SLICES * (self.mates.len() + 1);
        let (load, column) = self.idlest(among, way)?;
        (load.saturating_add(margin) < *way.of(&mut mine)).then_some(column)
    }

    fn idlest(&mut self, mut among: Set, way: Way) -> Option<(u32, u32)> {
        let candidates = (0..CANDIDATES).map_while(|_| {
            let column = among.iter().nth(self.draw().checked_rem(among.len())? as usize)?;
            among.remove(column);
            Some((*way.of(&mut self.loads[column as usize]), column))
        });
        candidates.min_by_key(|&(load, _)| load)
    }

    /// Knuth's linear congruential generator: choices need only differ between hosts, and replay in the simulator.
    fn draw(&mut self) -> u32 {
        self.random =
            self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random >> 32) as u32
    }
}
