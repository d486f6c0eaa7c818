//! Rows of any length: one for each site or rack.
//!
//! Such a row is seldom a subtree of the sum, and adding all of its leaves together would change the bits. So it is cut
//! into *blocks*, the largest subtrees that lie within it, and each block's sum crosses to the top row by itself.

use std::ops::Range;

use super::{FLAT_HOSTS, Grid, MAX_COLUMNS, MAX_WIDTH, SHORT};

/// 256 / the golden ratio. Its multiples are spread evenly over the values of a byte.
const GOLDEN_STEP: u64 = 159;

/// The first position that is present in each row and block. But the first row begins at 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Ragged {
    pub rows: Vec<u32>,
    pub blocks: Vec<u32>,
}

/// The index of the row or block that a position lies in.
pub(super) fn index_in(starts: &[u32], at: u32) -> u32 {
    starts.partition_point(|&start| start <= at).saturating_sub(1) as u32
}

/// The same places, but a run of very few hosts counts as part of the larger run before it, or else of the first.
///
/// The hosts of a row share the contacts with all other rows. A host with a row to itself would need lanes to every host of
/// the job, would own every slice, and would have nobody to relieve it.
pub(crate) fn absorb_small<P: Copy + PartialEq>(
    mut places: Vec<P>,
    present: impl Fn(u32) -> bool,
) -> Vec<P> {
    if places.iter().all(|&place| place == places[0]) {
        return places;
    }
    let usual = Grid::new(places.len() as u32, present);
    let present = usual.rows.concat();
    let runs = Vec::from_iter(present.chunk_by(|&a, &b| places[a as usize] == places[b as usize]));
    // Each of its hosts then has at most two usual rows' worth of contacts.
    let is_large = |run: &[u32]| 2 * usual.width as usize * run.len() >= present.len();
    let Some(first) = runs.iter().find(|run| is_large(run)) else { return places };
    let mut place = places[first[0] as usize];
    for run in runs {
        if is_large(run) {
            place = places[run[0] as usize];
        }
        run.iter().for_each(|&at| places[at as usize] = place);
    }
    places
}

impl Grid {
    /// The same hosts, with a row for each run of them that is in one place. Nothing if that makes too many rows.
    pub(super) fn with_a_row_for_each(&self, places: &[impl PartialEq]) -> Option<Grid> {
        let (present, longest) = (self.rows.concat(), self.width.max(FLAT_HOSTS));
        let runs = present.chunk_by(|&a, &b| places[a as usize] == places[b as usize]);
        let rows = Vec::from_iter(runs.flat_map(|run| cut(run, longest)).map(<[u32]>::to_vec));
        let mut ragged = Ragged { rows: rows.iter().map(|it| it[0]).collect(), blocks: Vec::new() };
        *ragged.rows.first_mut()? = 0;
        ragged.add_blocks(&present);
        let fits = (2..=2 * FLAT_HOSTS).contains(&(rows.len() as u32))
            && ragged.blocks.len() as u32 <= MAX_WIDTH;
        let width = rows.iter().map(Vec::len).max()? as u32;
        let grid = Grid { hosts: self.hosts, width, rows, ragged: Some(Box::new(ragged)) };
        let has_short_rows =
            (0..grid.rows.len() as u32).all(|row| grid.columns(row) <= MAX_COLUMNS);
        (fits && has_short_rows).then_some(grid)
    }

    /// Whether the rows are of any length, and so have no columns in common.
    pub fn is_ragged(&self) -> bool {
        self.ragged.is_some()
    }

    /// The host of a ragged row whose `turn` it is.
    ///
    /// Each row shares the numbers from 0 to 1 out among its hosts, and a turn stands for one such number in all rows. So a
    /// host has turns in common with few hosts of another row: its [`Grid::partners`].
    pub fn host_in_turn(&self, row: u32, turn: u64) -> u32 {
        let (present, width) = (&self.rows[row as usize], u64::from(self.width));
        let point = turn % width * 256 + turn / width * GOLDEN_STEP % 256;
        present[(point * present.len() as u64 / (width * 256)) as usize]
    }

    /// The indices in `row` of the hosts whose shares overlap that of `from`.
    pub(super) fn overlapping(&self, from: u32, row: u32) -> Range<usize> {
        let (own, theirs) = (&self.rows[self.row_of(from) as usize], self.rows[row as usize].len());
        let index = index_in(own, from) as usize;
        index * theirs / own.len()..((index + 1) * theirs).div_ceil(own.len())
    }

    /// A top row sends one result where it would send a sum for each block. So of two rows, the one with more blocks takes
    /// more turns, and as much crosses in one direction as in the other. Of more rows, the short ones take no turn: their
    /// few hosts would each take in far more sums than the others.
    pub(super) fn ragged_tops(&self) -> Vec<u32> {
        let rows = 0..self.rows.len() as u32;
        let turns = |row| self.blocks(row).skip(1).map(move |_| row);
        let weighted = Vec::from_iter(rows.clone().flat_map(turns));
        let is_long = |&row: &u32| 2 * self.rows[row as usize].len() >= self.width as usize;
        match rows.len() {
            2 if !weighted.is_empty() => weighted,
            2 => rows.collect(),
            _ => rows.filter(is_long).collect(),
        }
    }

    /// See [`Grid::traffic_between`].
    pub(super) fn ragged_traffic(&self, places: &[impl PartialEq]) -> u64 {
        let (tops, place) = (self.tops(), |row: u32| &places[self.rows[row as usize][0] as usize]);
        let frames = |&top: &u32| -> usize {
            let far = (0..self.rows.len() as u32).filter(|&row| place(row) != place(top));
            far.map(|row| self.blocks(row).len() + 1).sum()
        };
        (500_000 * tops.iter().map(frames).sum::<usize>() / tops.len()) as u64
    }
}

/// Cuts a run that is much longer than `longest` at multiples of that, but not close to either end.
fn cut(run: &[u32], longest: u32) -> impl Iterator<Item = &[u32]> {
    let (first, last, margin) = (run[0], run[run.len() - 1], longest / SHORT);
    let part = move |at: u32| at.clamp(first + margin, last - margin) / longest;
    run.chunk_by(move |&a, &b| last - first < longest || part(a) == part(b))
}

impl Ragged {
    /// Descends the sum tree of these positions, as [`crate::pairwise`] does, until a subtree lies in one row.
    fn add_blocks(&mut self, present: &[u32]) {
        let Some((&first, &last)) = present.first().zip(present.last()) else { return };
        if index_in(&self.rows, first) == index_in(&self.rows, last) {
            return self.blocks.push(first);
        }
        let fork = (first ^ last).ilog2();
        let (left, right) = present.split_at(present.partition_point(|at| at >> fork & 1 == 0));
        self.add_blocks(left);
        self.add_blocks(right);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::pairwise;

    fn of_sites(sizes: &[usize], present: impl Fn(u32) -> bool) -> Option<Grid> {
        let places = sizes.iter().enumerate().flat_map(|(site, &size)| vec![site; size]);
        let places = Vec::from_iter(places);
        Grid::new(places.len() as u32, present).with_a_row_for_each(&places)
    }

    fn sum(parts: impl Iterator<Item = (u32, String)>) -> String {
        let add = &mut |a, b| format!("({a}+{b})");
        pairwise(&Vec::from_iter(parts), &mut String::clone, add).unwrap()
    }

    #[test]
    fn a_site_is_one_row_unless_it_is_large() {
        let lengths =
            |sizes| Vec::from_iter(of_sites(sizes, |_| true).unwrap().rows.iter().map(Vec::len));
        assert_eq!(lengths(&[3, 32, 1]), [3, 32, 1]);
        assert_eq!(lengths(&[30, 40, 60]), [30, 40, 26, 34]);
    }

    #[test]
    fn of_two_rows_the_one_with_more_blocks_adds_them_up() {
        assert_eq!(of_sites(&[2, 6], |_| true).unwrap().tops(), [1]);
        assert_eq!(of_sites(&[3, 13], |_| true).unwrap().tops(), [0, 1, 1]);
    }

    #[test]
    fn of_more_rows_a_short_one_adds_up_none() {
        assert_eq!(of_sites(&[21, 3, 24], |_| true).unwrap().tops(), [0, 2]);
        assert_eq!(of_sites(&[3, 3, 2], |_| true).unwrap().tops(), [0, 1, 2]);
    }

    #[test]
    fn no_host_has_many_more_neighbours_for_being_at_a_small_site() {
        for sizes in [&[21, 1, 26][..], &[1, 191], &[60, 1, 50, 2, 79], &[200, 1, 2, 8, 284, 1]] {
            let places = sizes.iter().enumerate().flat_map(|(site, &size)| vec![site; size]);
            let places = absorb_small(places.collect(), |_| true);
            let (hosts, grid) = (places.len() as u32, Grid::following(&places, |_| true));
            let most = (0..hosts).map(|at| grid.neighbours(at).count()).max().unwrap();
            let usual = Grid::new(hosts, |_| true).neighbours(0).count();
            assert!(most <= 3 * usual, "{most} neighbours for {usual} among {sizes:?}");
        }
    }

    #[test]
    fn a_small_site_keeps_its_place_in_a_small_job_or_among_its_like() {
        for places in [vec![0, 1, 1, 1, 1, 1, 1, 1], Vec::from_iter(0..48)] {
            assert_eq!(absorb_small(places.clone(), |_| true), places);
        }
    }

    proptest! {
        #[test]
        fn blocks_give_the_same_sum_and_partners_share_turns_evenly(
            sizes in prop::collection::vec(1usize..50, 2..6),
            gone in 3u32..40,
        ) {
            let Some(grid) = of_sites(&sizes, |at| at % gone != 2) else { return Ok(()) };
            let (present, rows) = (grid.rows.concat(), 0..grid.rows.len() as u32);
            let leaves = || present.iter().map(|&at| (at, at.to_string()));
            let blocks = rows.clone().flat_map(|row| grid.blocks(row).map(move |it| (row, it)));
            let sums = blocks.map(|(row, block)| {
                let is_in = |at| (grid.row_of(at), grid.block_of(at)) == (row, block);
                (grid.block_start(block), sum(leaves().filter(|leaf| is_in(leaf.0))))
            });
            prop_assert_eq!(sum(sums), sum(leaves()));

            let turns = 256 * grid.width as usize;
            for row in rows.skip(1) {
                let mut counts = vec![0usize; grid.hosts as usize];
                for turn in 0..turns as u64 {
                    let [a, b] = [0, row].map(|row| grid.host_in_turn(row, turn));
                    prop_assert!(grid.partners(a, row).contains(&b));
                    prop_assert!(grid.partners(b, 0).contains(&a));
                    counts[b as usize] += 1;
                }
                let hosts = &grid.rows[row as usize];
                let is_even = |&at: &u32| counts[at as usize].abs_diff(turns / hosts.len()) <= 1;
                prop_assert!(hosts.iter().all(is_even));
            }
        }
    }
}
