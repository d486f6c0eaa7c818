//! Who talks to whom. Hosts form rows, so that each has O(sqrt(hosts)) neighbours.

mod ragged;

use std::ops::Range;

pub(crate) use self::ragged::absorb_small;
use self::ragged::{Ragged, index_in};

/// Up to this many hosts form a single row. More lanes than that would overflow a switch port's buffer.
const FLAT_HOSTS: u32 = 32;

/// The narrowest row by default. Row peers take over the work of a late or slow host, and fewer would fall behind.
const LEAST_WIDTH: u32 = 16;

/// The widest block, and the most rows.
const MAX_WIDTH: u32 = 128;

/// A last block with at most `width / SHORT` hosts is folded into the row before it.
const SHORT: u32 = 4;

/// The widest row, with a block folded in.
pub(crate) const MAX_COLUMNS: u32 = MAX_WIDTH + MAX_WIDTH / SHORT;

/// Positions `0..hosts` in blocks of a power of two, so that each block is a subtree of the sum. Some may be absent.
///
/// Each block is a row. But the few hosts of a short last block would be the contacts of everyone, so they are
/// *folded* into the row before, as extra columns. Rows that follow sites or racks may be *ragged* instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Grid {
    hosts: u32,
    width: u32,
    rows: Vec<Vec<u32>>,
    ragged: Option<Box<Ragged>>,
}

impl Grid {
    /// The grid of `hosts` positions, of which those that pass `present` are there.
    pub fn new(hosts: u32, present: impl Fn(u32) -> bool) -> Grid {
        let across =
            if hosts <= FLAT_HOSTS { hosts } else { ((hosts - 1).isqrt() + 1).max(LEAST_WIDTH) };
        Grid::with_width(hosts, across.next_power_of_two(), present)
    }

    /// The same, but with other rows if that keeps clearly more of the traffic inside `places`, which are each host's site
    /// or rack. Any rows give the same bits, since every block is a subtree of the sum.
    pub fn following(places: &[impl PartialEq], present: impl Fn(u32) -> bool) -> Grid {
        let hosts = places.len() as u32;
        let mut grid = Grid::new(hosts, &present);
        if places.iter().all(|place| *place == places[0]) {
            return grid;
        }
        let usual = grid.traffic_between(places);
        let widths = (1..grid.width.ilog2()).rev().map(|log| 1 << log);
        for width in widths.take_while(|&width| hosts <= width * 2 * FLAT_HOSTS) {
            // Narrow rows cost two more hops, and have fewer hosts to relieve a slow one.
            let narrower = Grid::with_width(hosts, width, &present);
            if 4 * narrower.traffic_between(places) < 3 * grid.traffic_between(places) {
                grid = narrower;
            }
        }
        let bar = grid.traffic_between(places).min(usual * 4 / 5);
        grid.with_a_row_for_each(places)
            .filter(|it| it.ragged_traffic(places) < bar)
            .unwrap_or(grid)
    }

    /// Half of what crosses from one place to another in an all-reduce, in parts per million of a buffer. A host exchanges
    /// 1 / row of the buffer with each row peer, and 1 / (row x rows) with each contact.
    fn traffic_between(&self, places: &[impl PartialEq]) -> u64 {
        let pairs =
            self.rows.iter().flatten().flat_map(|&a| self.neighbours(a).map(move |b| (a, b)));
        let share = |(a, b)| {
            let rows = if self.row_of(a) == self.row_of(b) { 1 } else { self.rows.len() };
            1_000_000 / (self.rows[self.row_of(a) as usize].len() * rows) as u64
        };
        pairs.filter(|&(a, b)| places[a as usize] != places[b as usize]).map(share).sum()
    }

    fn with_width(hosts: u32, width: u32, present: impl Fn(u32) -> bool) -> Grid {
        let rest = hosts % width;
        let folds = hosts > width && rest <= width / SHORT;
        let count = if folds { hosts / width } else { hosts.div_ceil(width) };
        let end = |row| if row + 1 == count { hosts } else { (row + 1) * width };
        let row = |row| (row * width..end(row)).filter(|&at| present(at)).collect();
        Grid { hosts, width, rows: (0..count).map(row).collect(), ragged: None }
    }

    /// How many positions a block spans, or how many hosts the longest ragged row has.
    pub fn width(&self) -> u32 {
        self.width
    }

    /// The position of a row's first column.
    pub fn start(&self, row: u32) -> u32 {
        self.ragged.as_ref().map_or(row * self.width, |it| it.rows[row as usize])
    }

    /// How many columns a row has, with any that were folded in.
    pub fn columns(&self, row: u32) -> u32 {
        let is_last = row as usize + 1 == self.rows.len();
        let end = if is_last { self.hosts } else { self.start(row + 1) };
        (end - self.start(row)).max(if self.is_ragged() { 0 } else { self.width })
    }

    /// The blocks in which a host of `row` is present.
    pub fn blocks(&self, row: u32) -> Range<u32> {
        let present = &self.rows[row as usize];
        let ends = present.first().zip(present.last());
        ends.map_or(0..0, |(&first, &last)| self.block_of(first)..self.block_of(last) + 1)
    }

    /// The block that a position lies in.
    pub fn block_of(&self, at: u32) -> u32 {
        self.ragged.as_ref().map_or(at / self.width, |it| index_in(&it.blocks, at))
    }

    /// A position that stands for a block in the sum tree.
    pub fn block_start(&self, block: u32) -> u32 {
        self.ragged.as_ref().map_or(block * self.width, |it| it.blocks[block as usize])
    }

    /// The rows that take turns to add up the blocks' sums.
    pub fn tops(&self) -> Vec<u32> {
        if self.is_ragged() {
            return self.ragged_tops();
        }
        // A row with few hosts has enough to do already.
        let nearly_full = (self.widest().min(self.width as usize) * 7).div_ceil(8);
        (0..).zip(&self.rows).filter(|it| it.1.len() >= nearly_full).map(|it| it.0).collect()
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
        if let Some(ragged) = &self.ragged {
            return index_in(&ragged.rows, at) + u32::from(at >= self.hosts);
        }
        let block = at / self.width;
        block - u32::from(block as usize == self.rows.len() && at < self.hosts)
    }

    /// A position's place in its row.
    pub fn column_of(&self, at: u32) -> u32 {
        at - self.start(self.row_of(at))
    }

    /// Whether two positions share a row or a column.
    pub fn are_in_line(&self, a: u32, b: u32) -> bool {
        self.row_of(a) == self.row_of(b) || a % self.width == b % self.width
    }

    /// The hosts of `row` with which `from` exchanges sums and results. Only ragged rows have more than one.
    ///
    /// Otherwise it is the one in its column, or else one that depends on its own row, so that the work of an absent host
    /// is spread out. An extra column counts as the one that it was folded from.
    pub fn partners(&self, from: u32, row: u32) -> &[u32] {
        let Some(present) = self.rows.get(row as usize).filter(|it| !it.is_empty()) else {
            return &[];
        };
        if self.is_ragged() {
            return &present[self.overlapping(from, row)];
        }
        let column = from % self.width;
        let in_turn = |_| (column + self.row_of(from)) as usize % present.len();
        let index = present.binary_search(&(row * self.width + column)).unwrap_or_else(in_turn);
        &present[index..=index]
    }

    /// The one of those that `from` turns to for everything else. Nothing if the row is empty.
    pub fn contact(&self, from: u32, row: u32) -> Option<u32> {
        let partners = self.partners(from, row);
        partners.get(partners.len() / 2).copied()
    }

    /// The rest of `me`'s row, and its partners in each other row. Two such hops reach everyone.
    pub fn neighbours(&self, me: u32) -> impl Iterator<Item = u32> {
        let my_row = self.row_of(me);
        let peers = self.rows[my_row as usize].iter().copied().filter(move |&at| at != me);
        let other_rows = (0..self.rows.len() as u32).filter(move |&row| row != my_row);
        peers.chain(other_rows.flat_map(move |row| self.partners(me, row)).copied())
    }

    /// The hosts of other rows whose contact in `me`'s row is `me`.
    pub fn callers(&self, me: u32) -> impl Iterator<Item = u32> {
        let my_row = self.row_of(me);
        let may_call = move |column: &u32| {
            let contact = my_row * self.width + column;
            self.is_ragged() || contact == me || !self.has(contact)
        };
        let in_column = |column| (column..self.hosts).step_by(self.width as usize);
        (0..self.width).filter(may_call).flat_map(in_column).filter(move |&at| {
            self.row_of(at) != my_row && self.has(at) && self.contact(at, my_row) == Some(me)
        })
    }

    fn has(&self, at: u32) -> bool {
        self.rows[self.row_of(at) as usize].binary_search(&at).is_ok()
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
    fn callers_are_those_whose_contact_it_is() {
        for (hosts, site) in
            [7, 33, 35, 66, 125, 260].into_iter().flat_map(|it| [(it, it), (it, 13)])
        {
            let sites = Vec::from_iter((0..hosts).map(|at| at / site));
            let grid = Grid::following(&sites, |at| at % 11 != 3);
            let everyone = || grid.rows().iter().flatten().copied();
            for me in everyone() {
                let row = grid.row_of(me);
                let calls = |&at: &u32| grid.row_of(at) != row && grid.contact(at, row) == Some(me);
                let mut callers = Vec::from_iter(grid.callers(me));
                callers.sort_unstable();
                assert_eq!(callers, Vec::from_iter(everyone().filter(calls)), "{me} of {hosts}");
            }
        }
    }

    #[test]
    fn no_host_of_a_short_last_block_is_a_funnel() {
        for hosts in (33..300).chain([1000, 1025, 1041, 4033, 4097, 4128, 4129, 8193, 16_257]) {
            let grid = Grid::new(hosts, |_| true);
            let most = (0..hosts).map(|at| grid.callers(at).count()).max().unwrap();
            assert!(most <= 4 * grid.rows().len(), "{most} callers among {hosts} hosts");
        }
    }

    #[test]
    fn rows_follow_racks_where_that_spares_the_uplinks() {
        let width = |hosts: u32, rack_of: fn(u32) -> u32| {
            Grid::following(&Vec::from_iter((0..hosts).map(rack_of)), |at| at != 5).width()
        };
        assert_eq!(width(16, |at| at / 8), 8);
        assert_eq!(width(16, |at| at / 4), 4);
        assert_eq!(width(48, |at| at / 12), 12);
        assert_eq!(width(512, |at| at / 16), 16);
        assert_eq!(width(16, |_| 0), 16, "one rack");
        assert_eq!(width(16, |at| at), 16, "a rack each");
        assert_eq!(width(16, |at| at % 4), 16, "no block lies in a rack");
    }

    #[test]
    fn the_largest_job_has_rows_that_fit_a_set() {
        let grid = Grid::new(crate::MAX_HOSTS, |_| true);
        assert_eq!((grid.width(), grid.rows().len() as u32), (MAX_WIDTH, MAX_WIDTH));
        let columns = |hosts| Grid::new(hosts, |_| true).widest() as u32;
        assert_eq!(
            (crate::MAX_HOSTS - MAX_WIDTH..crate::MAX_HOSTS).map(columns).max(),
            Some(MAX_COLUMNS)
        );
    }
}
