//! Who talks to whom. Hosts form rows, so that each has O(sqrt(hosts)) neighbours.

/// Up to this many hosts form a single row. More lanes than that would overflow a switch port's buffer.
const FLAT_HOSTS: u32 = 32;

/// The widest row, and the most rows: a set of either fits in one word.
pub const MAX_WIDTH: u32 = 128;

/// Positions `0..hosts` in rows of a power of two, so that each row is a subtree of the sum. Some may be absent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Grid {
    width: u32,
    rows: Vec<Vec<u32>>,
}

impl Grid {
    /// The grid of `hosts` positions, of which those that pass `present` are there.
    pub fn new(hosts: u32, present: impl Fn(u32) -> bool) -> Grid {
        let across = if hosts <= FLAT_HOSTS { hosts } else { (hosts - 1).isqrt() + 1 };
        let width = across.next_power_of_two();
        let row = |start| (start..hosts.min(start + width)).filter(|&at| present(at)).collect();
        Grid { width, rows: (0..hosts).step_by(width as usize).map(row).collect() }
    }

    /// How many positions a row spans.
    pub fn width(&self) -> u32 {
        self.width
    }

    /// The positions that are present in each row, ascending.
    pub fn rows(&self) -> &[Vec<u32>] {
        &self.rows
    }

    /// How many hosts the fullest row has, and at least 1.
    pub fn widest(&self) -> usize {
        self.rows.iter().map(Vec::len).fold(1, usize::max)
    }

    /// The row that a position lies in.
    pub fn row_of(&self, at: u32) -> u32 {
        at / self.width
    }

    /// The host that `from` turns to in `row`: the one in its column, or else one that depends on its own row, so
    /// that the work of an absent host is spread out. Nothing if the row is empty.
    pub fn contact(&self, from: u32, row: u32) -> Option<u32> {
        let present = self.rows.get(row as usize)?;
        let column = from % self.width;
        let same_column = row * self.width + column;
        if present.binary_search(&same_column).is_ok() {
            return Some(same_column);
        }
        let turn = ((column + self.row_of(from)) as usize).checked_rem(present.len())?;
        Some(present[turn])
    }

    /// The rest of `me`'s row, and its contact in each other row. Two such hops reach everyone.
    pub fn neighbours(&self, me: u32) -> impl Iterator<Item = u32> {
        let my_row = self.row_of(me);
        let mates = self.rows[my_row as usize].iter().copied().filter(move |&at| at != me);
        let other_rows = (0..self.rows.len() as u32).filter(move |&row| row != my_row);
        mates.chain(other_rows.filter_map(move |row| self.contact(me, row)))
    }

    /// The hosts of other rows whose contact in `me`'s row is `me`.
    pub fn callers(&self, me: u32) -> impl Iterator<Item = u32> {
        let my_row = self.row_of(me);
        let calls =
            move |&at: &u32| self.row_of(at) != my_row && self.contact(at, my_row) == Some(me);
        self.rows.iter().flatten().copied().filter(calls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_hops_reach_every_host_that_is_present() {
        for hosts in [1, 2, 7, 32, 33, 125, 300] {
            let present = |at: u32| at % 11 != 3;
            let grid = Grid::new(hosts, present);
            let near: Vec<_> = grid.neighbours(0).chain([0]).collect();
            let far: Vec<_> = near.iter().flat_map(|&at| grid.neighbours(at)).chain([0]).collect();
            assert!((0..hosts).all(|at| far.contains(&at) == present(at)), "{hosts} hosts");
        }
    }

    #[test]
    fn the_largest_job_has_rows_that_fit_a_word() {
        let grid = Grid::new(MAX_WIDTH * MAX_WIDTH, |_| true);
        assert_eq!((grid.width(), grid.rows().len()), (MAX_WIDTH, MAX_WIDTH as usize));
    }
}
