//! Whose data a step lacks, for the record. Nothing here changes any state.

use super::Transfer;
use super::plan::End;
use crate::Memory;
use crate::record::Who;

/// How many of the slices that this host gathers are looked at.
const MOST_GATHERS: usize = 8;

impl<M: Memory> Transfer<M> {
    /// Who owes this host the next part of the step, as far as it can tell.
    ///
    /// A late host keeps every owner in its row from finishing. So this host's own slices, which show the very leaf that
    /// is missing, are better evidence than the owner of a result that has not come.
    pub fn laggard(&self) -> Option<Who> {
        let view = &self.group_view;
        let at = |position: u32| view.hosts[position as usize];
        let mut kept = self.plan.kept_slices();
        let slice = kept.find_map(|slices| self.result.first_lacking(slices))?;
        if self.swaps(slice) {
            return self.swap.as_ref()?.laggard(at);
        }
        let own = || self.gathers.range(slice..).take(MOST_GATHERS).map(|it| it.1.lacking());
        if let Some(column) = own().find_map(|(leaves, _)| leaves.and(view.row.peers).iter().next())
        {
            return Some(Who::Host(view.host_in(column)));
        }
        if let Some(block) = own().find_map(|(_, rows)| rows.and(view.row.far_blocks).iter().next())
        {
            return view.contact(view.grid.row_of(view.grid.block_start(block))).map(Who::RowOf);
        }
        let source = match self.plan.route_of(slice).from {
            End::Rank(index) => at(view.homes[index]),
            End::Everyone => self.owner(slice),
        };
        (source != at(view.me)).then_some(Who::Host(source))
    }
}
