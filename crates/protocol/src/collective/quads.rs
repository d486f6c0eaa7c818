//! How every host of a row hears from every other in two hops, with few messages.
//!
//! A *quad* is four neighbouring positions, and so a subtree of the sum. A host tells the rest of its quad, and then
//! speaks for the whole quad to one host of each other quad. Of 32 hosts, each sends 10 messages and not 31.
//! `row` always lists the positions that take part, ascending.

use std::ops::Range;

const WIDTH: u32 = 4;

/// The positions of the quad that `at` lies in.
pub(super) fn span(at: u32) -> Range<u32> {
    let first = at - at % WIDTH;
    first..first.saturating_add(WIDTH)
}

/// Those of them that take part.
pub(super) fn members(row: &[u32], at: u32) -> &[u32] {
    let Range { start, end } = span(at);
    &row[row.partition_point(|&it| it < start)..row.partition_point(|&it| it < end)]
}

/// The hosts of other quads that hear about `me`'s quad from `me`.
pub(super) fn listeners(row: &[u32], me: u32) -> impl Iterator<Item = u32> {
    let quad = members(row, me);
    row.iter()
        .copied()
        .filter(move |at| !quad.contains(at) && quad[*at as usize % quad.len()] == me)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_hears_about_every_other_quad_exactly_once() {
        for present in 1u32..1 << 12 {
            let row = &Vec::from_iter((0..12).filter(|at| present >> at & 1 == 1));
            for (&host, &other) in row.iter().flat_map(|a| row.iter().map(move |b| (a, b))) {
                let tells = |mate: &&u32| listeners(row, **mate).any(|it| it == host);
                let tellers = members(row, other).iter().filter(tells).count();
                assert_eq!(tellers, usize::from(span(host) != span(other)));
            }
        }
    }
}
