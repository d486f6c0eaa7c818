//! The plan of a step: which bytes move, how they are cut into slices, and who owns each slice to begin with.
//!
//! Every collective is a list of routes, each from its sources to its destinations:
//!
//! | | to everyone | to one rank |
//! |---|---|---|
//! | **from everyone, summed** | `all_reduce`, `barrier` | `reduce_scatter` |
//! | **from one rank** | `broadcast`, `all_gather` | `send`, `gather`, `scatter`, `all_to_all` |
//!
//! Every host computes the plan for itself from the step's header and the view, and leaves out only the copies between
//! two other hosts. No measured speed goes into the plan, so hosts agree on it without exchanging a message.

use std::ops::Range;

use crate::collective::GroupView;
use crate::grid::Grid;
use crate::wire::StepHeader;
use crate::{Collective, Host, Op, Reduction, Signature, Splits};

/// One end of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum End {
    Everyone,
    /// The group's rank with this index.
    Rank(usize),
}

/// A run of bytes, or a slice of one.
#[derive(Clone, Debug)]
pub(super) struct Route {
    pub from: End,
    pub to: End,
    /// Its bytes in a source's input. Of another host's input, only their number counts.
    pub input: Range<u64>,
    /// Where they go in this host's result, if a rank here gets them.
    pub offset: Option<u64>,
}

impl Route {
    /// An empty sum. Whoever holds it knows that every member has made the same call.
    pub const BARRIER: Route =
        Route { from: End::Everyone, to: End::Everyone, input: 0..0, offset: Some(0) };

    pub fn bytes(&self) -> u64 {
        self.input.end - self.input.start
    }
}

/// A call's routes, ascending by their ends. So the first is a sum for everyone, and copies follow all sums.
///
/// `splits` has an entry for each local member if the call's sizes are uneven.
fn routes(group_view: &GroupView, signature: &Signature, splits: &[&Splits]) -> Vec<Route> {
    let (ranks, element) = (group_view.group.ranks.len(), signature.dtype.bytes());
    let (whole, part) = (0..signature.count * element, signature.part_bytes(ranks));
    let nth_part = |n: usize| n as u64 * part..(n as u64 + 1) * part;
    let local = || group_view.local_indices();
    let is_local = |index: usize| group_view.homes[index] == group_view.me;
    let mut routes = vec![Route::BARRIER];
    let mut add = |from, to, input| routes.push(Route { from, to, input, offset: None });
    let mut copy = |from: usize, to: usize, input: Range<u64>| {
        if is_local(from) || is_local(to) {
            add(End::Rank(from), End::Rank(to), input);
        }
    };
    match signature.collective {
        Collective::AllReduce(_) | Collective::Barrier => {
            return vec![Route { input: whole, ..Route::BARRIER }];
        }
        Collective::ReduceScatter(_) => {
            (0..ranks).for_each(|to| add(End::Everyone, End::Rank(to), nth_part(to)));
        }
        Collective::Broadcast { root } => add(End::Rank(root as usize), End::Everyone, whole),
        Collective::AllGather => {
            (0..ranks).for_each(|from| add(End::Rank(from), End::Everyone, whole.clone()));
        }
        Collective::UnevenAllGather { .. } => {
            for (from, count) in splits[0].receives.iter().enumerate() {
                add(End::Rank(from), End::Everyone, 0..count * element);
            }
        }
        Collective::Send { from, to } => copy(from as usize, to as usize, whole),
        Collective::Gather { root } => {
            (0..ranks).for_each(|from| copy(from, root as usize, whole.clone()));
        }
        Collective::Scatter { root } => {
            (0..ranks).for_each(|to| copy(root as usize, to, nth_part(to)));
        }
        Collective::AllToAll => {
            for (here, other) in local().flat_map(|here| (0..ranks).map(move |it| (here, it))) {
                copy(here, other, nth_part(other));
                if !is_local(other) {
                    copy(other, here, nth_part(here));
                }
            }
        }
        Collective::UnevenAllToAll => {
            for (here, Splits { sends, receives }) in local().zip(splits) {
                let mut end = 0;
                for (other, (sent, received)) in sends.iter().zip(receives).enumerate() {
                    let start = end;
                    end += sent * element;
                    copy(here, other, start..end);
                    if !is_local(other) {
                        copy(other, here, 0..received * element);
                    }
                }
            }
        }
    }
    // A host's result has its ranks' outputs end to end, and each of those has its sources' bytes end to end.
    routes.sort_unstable_by_key(|route| (route.to, route.from));
    let mut end = 0;
    for route in routes.iter_mut().filter(|route| group_view.is_here(route.to)) {
        route.offset = Some(end);
        end += route.bytes();
    }
    routes.sort_unstable_by_key(|route| (route.from, route.to));
    routes
}

impl GroupView {
    /// The group's own numbers for the members on this host.
    pub(super) fn local_indices(&self) -> impl Iterator<Item = usize> {
        self.local.iter().filter_map(|&(_, rank)| self.group.index_of(rank))
    }

    /// Whether a rank of this host is at that end of a route.
    pub(super) fn is_here(&self, end: End) -> bool {
        self.home_of(end).is_none_or(|home| home == self.me)
    }

    /// The position of the only host at that end of a route.
    pub(super) fn home_of(&self, end: End) -> Option<u32> {
        if let End::Rank(index) = end { Some(self.homes[index]) } else { None }
    }
}

pub(super) struct Plan {
    pub slices: u32,
    /// Slices below this index are summed. The rest are copied.
    pub summed: u32,
    /// How many slices this host's result has, and how many bytes.
    pub kept: u32,
    pub result_bytes: u64,
    /// Each with its first slice. Those from one rank to another are numbered differently on each host.
    routes: Vec<(u32, Route)>,
    signature: Signature,
    slice_bytes: u64,
    /// Shifts the owners, so that one host doesn't own every tiny step. It must not depend on the call: ranks that
    /// made different calls find out because they all send slice 0 to the same owner.
    shift: u64,
}

impl Plan {
    /// `splits` are those of the local members. Without them, the step carries no data, and is only a barrier.
    pub fn new(group_view: &GroupView, header: StepHeader, splits: Option<&[&Splits]>) -> Plan {
        let routes =
            splits.map_or(vec![Route::BARRIER], |it| routes(group_view, &header.signature, it));
        Plan::of_routes(group_view.tag.group.0, header, routes)
    }

    fn of_routes(group: u64, header: StepHeader, routes: Vec<Route>) -> Plan {
        let StepHeader { step, signature, slice_size, .. } = header;
        let mut plan = Plan {
            slices: 0,
            summed: 0,
            kept: 0,
            result_bytes: 0,
            routes: Vec::new(),
            signature,
            slice_bytes: slice_size.bytes_of(signature.dtype),
            shift: step.wrapping_add(group) % (1 << 32),
        };
        for route in routes {
            // Even an empty route has a slice, so that its size is confirmed.
            let count = route.bytes().div_ceil(plan.slice_bytes).max(1) as u32;
            let first = plan.slices;
            plan.slices = first.saturating_add(count);
            if route.from == End::Everyone {
                plan.summed = plan.slices;
            }
            if route.offset.is_some() {
                plan.kept = plan.kept.saturating_add(count);
                plan.result_bytes += route.bytes();
            }
            plan.routes.push((first, route));
        }
        plan
    }

    /// Whether the group view has all the ranks that a call needs.
    pub fn possible(signature: &Signature, group_view: &GroupView) -> bool {
        let missing = &group_view.absent.0;
        match signature.collective {
            Collective::AllReduce(_) | Collective::Barrier => true,
            Collective::Broadcast { root } => {
                !missing.contains(&group_view.group.ranks[root as usize])
            }
            _ => missing.is_empty(),
        }
    }

    /// An input's slices ascend by their place in it, so that they can leave while the rest is still being filled.
    pub fn slice(&self, index: u32) -> Route {
        let (first, route) = self.find(index);
        let skipped = (u64::from(index - first) * self.slice_bytes).min(route.bytes());
        let start = route.input.start + skipped;
        let input = start..route.input.end.min(start + self.slice_bytes);
        Route { input, offset: route.offset.map(|offset| offset + skipped), ..*route }
    }

    /// How far into the step a slice lies, in bytes, if all routes advance together. A round of an all-reduce's slices,
    /// one for each of so many `owners`, shares a place.
    pub fn place(&self, slice: u32, owners: u32) -> u64 {
        let nth = slice - self.first_of_route(slice);
        let slices = match self.routes.len() as u64 - 1 {
            0 => (nth - nth % owners).into(),
            beside_the_barrier => u64::from(nth) * beside_the_barrier,
        };
        slices.saturating_mul(self.slice_bytes)
    }

    /// About as many bytes as all of its routes have.
    pub fn bytes(&self) -> u64 {
        u64::from(self.slices) * self.slice_bytes
    }

    pub fn route_of(&self, slice: u32) -> &Route {
        &self.find(slice).1
    }

    pub fn first_of_route(&self, slice: u32) -> u32 {
        self.find(slice).0
    }

    /// The route from one rank to another, with its first slice.
    pub fn route(&self, from: usize, to: usize) -> Option<(u32, &Route)> {
        let ends = (End::Rank(from), End::Rank(to));
        let found = self.routes.binary_search_by_key(&ends, |(_, it)| (it.from, it.to)).ok()?;
        Some((self.routes[found].0, &self.routes[found].1))
    }

    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        self.routes.iter().map(|(_, route)| route)
    }

    /// The slices of this host's result, route by route.
    pub fn kept_slices(&self) -> impl Iterator<Item = Range<u32>> {
        let ends = self.routes.iter().skip(1).map(|it| it.0).chain([self.slices]);
        let kept = self.routes.iter().zip(ends).filter(|((_, route), _)| route.offset.is_some());
        kept.map(|(&(first, _), end)| first..end)
    }

    fn find(&self, slice: u32) -> &(u32, Route) {
        &self.routes[self.routes.partition_point(|&(first, _)| first <= slice) - 1]
    }

    pub fn reduction(&self, slice: &Route) -> Reduction {
        let op = match self.signature.collective {
            Collective::AllReduce(op) | Collective::ReduceScatter(op) => op,
            _ => Op::Sum,
        };
        let dtype = self.signature.dtype;
        Reduction { dtype, op, elements: slice.bytes() / dtype.bytes() }
    }

    /// The row whose owner of a slice also adds up the rows' sums.
    pub fn top(&self, group_view: &GroupView, slice: u32) -> u32 {
        if let Some(home) = group_view.home_of(self.route_of(slice).to) {
            return group_view.grid.row_of(home);
        }
        let round = (u64::from(slice) + self.shift) / u64::from(group_view.grid.width());
        group_view.row.tops[(round % group_view.row.tops.len() as u64) as usize]
    }

    /// The first owner of a slice in a row that is not empty.
    ///
    /// A sum for one rank is gathered in the column of that rank's host, so it ends up where it is needed.
    pub fn owner(&self, group_view: &GroupView, row: u32, slice: u32) -> u32 {
        let grid = &group_view.grid;
        let home = group_view.home_of(self.route_of(slice).to);
        if let Some(home) = home.filter(|_| grid.is_ragged()) {
            let partners = grid.partners(home, row);
            return partners[slice as usize % partners.len()];
        }
        let in_line = home.map(|home| row * grid.width() + grid.column_of(home));
        let is_there = |at: &u32| grid.rows()[row as usize].binary_search(at).is_ok();
        in_line.filter(is_there).unwrap_or_else(|| self.owner_in_turn(grid, row, slice))
    }

    /// The job's host in another row to which this one sends a slice's sum or result: its first owner, if that is a partner.
    pub fn partner(&self, group_view: &GroupView, row: u32, slice: u32) -> Option<Host> {
        let at = match group_view.grid.partners(group_view.me, row) {
            [] => return None,
            &[only] => only,
            several => Some(self.owner(group_view, row, slice))
                .filter(|owner| several.contains(owner))
                .unwrap_or(several[slice as usize % several.len()]),
        };
        Some(group_view.hosts[at as usize])
    }

    fn owner_in_turn(&self, grid: &Grid, row: u32, slice: u32) -> u32 {
        let present = &grid.rows()[row as usize];
        let (turn, width) = (u64::from(slice) + self.shift, u64::from(grid.width()));
        let nth = |n: u64| present[(n % present.len() as u64) as usize];
        if grid.rows().len() == 1 {
            return nth(turn);
        }
        if grid.is_ragged() {
            return grid.host_in_turn(row, turn);
        }
        // The same column in every row, so that a row's sum needs one hop. Empty columns are dealt out evenly.
        // Extra columns take their share out of all the others.
        let columns = u64::from(grid.columns(row));
        let column = Some(turn % columns).filter(|&extra| extra >= width).unwrap_or(turn % width);
        match present.binary_search(&(row * grid.width() + column as u32)) {
            Ok(found) => present[found],
            Err(before) => {
                nth(turn / columns * (columns - present.len() as u64) + column - before as u64)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::DataType;
    use crate::wire::{SliceSize, Way};

    fn header(step: u64, collective: Collective, count: u64) -> StepHeader {
        let signature = Signature::new(collective, DataType::F16, count);
        let slice_size = SliceSize::of(4096);
        StepHeader { step, signature, witness: 0, slice_size, way: Way::Owners }
    }

    proptest! {
        #[test]
        fn slices_cover_the_result_exactly_once(count in 0u64..100_000, kind in 0usize..3) {
            let collective =
                [Collective::AllReduce(Op::Sum), Collective::AllGather, Collective::Broadcast { root: 2 }][kind];
            let call = header(0, collective, count);
            let plan = Plan::new(&GroupView::of_hosts(5), call, Some(&[]));
            prop_assert_eq!(plan.result_bytes, call.signature.result_bytes(5));
            let mut slices: Vec<_> = (0..plan.slices).map(|index| plan.slice(index)).collect();
            slices.sort_by_key(|slice| (slice.offset, slice.bytes()));
            let mut covered = 0;
            for slice in slices {
                prop_assert_eq!(slice.offset, Some(covered));
                covered += slice.bytes();
            }
            prop_assert_eq!(covered, plan.result_bytes);
        }

        #[test]
        fn a_row_s_hosts_start_with_equal_shares(hosts in 2u32..200, gone in 2u32..9, step in 0u64..99) {
            let grid = Grid::new(hosts, |at| at % gone != 1);
            let call = header(step, Collective::AllReduce(Op::Sum), 1 << 24);
            let plan = Plan::of_routes(0, call, vec![Route { input: 0..2 << 24, ..Route::BARRIER }]);
            for (row, present) in (0..).zip(grid.rows()) {
                for &host in present {
                    let owned = (0..plan.slices).filter(|&at| plan.owner_in_turn(&grid, row, at) == host).count();
                    prop_assert!(owned.abs_diff(plan.slices as usize / present.len()) <= 2);
                }
            }
        }
    }
}
