//! The way down: from a slice's result to every host.

use super::bits::Set;
use super::duties::Way;
use super::{Context, Transfer};
use crate::Memory;
use crate::wire::Part;

impl<M: Memory> Transfer<M> {
    /// This host is the first to hold a result, and must see that everyone gets it.
    pub(super) fn publish(&mut self, cx: &mut Context<M>, slice: u32, value: Option<M::Value>) {
        self.fan_out(cx, slice, value, Set::ALL, Set::ALL);
    }

    /// Stores a result, and discharges the duty that came with it: to get it to `columns` of this row, and to all of
    /// `rows`. Each host is named in the duty of exactly one copy, so a second copy is only ever a repeat.
    pub(super) fn fan_out(
        &mut self,
        cx: &mut Context<M>,
        slice: u32,
        value: Option<M::Value>,
        columns: Set,
        rows: Set,
    ) {
        if !self.result.fill(cx.memory, slice, self.plan.slice(slice).offset, value.as_ref()) {
            return;
        }
        let columns = self.duties.mates.and(columns);
        let rows = self.duties.rows.and(rows).without(self.row);
        let copy = |columns: Set, rows: Set| Part::Result { columns, rows };

        // One copy to a mate who has time passes on the whole duty, and costs no more bytes in all.
        if let Some(heir) = self.heir(cx, columns, Way::Out) {
            let rest = columns.without(heir);
            self.duties.charge(heir, Way::Out, rest.len() + rows.len());
            return self.send(cx, self.mate(heir), slice, copy(rest, rows), value);
        }
        // Whoever is awkward to serve from here is served by a mate, for the same price.
        let (mut columns, mut rows) = (columns, rows);
        let (far_columns, far_rows) = self.duties.better_served_by_others(columns, rows);
        if !(far_columns.is_empty() && far_rows.is_empty())
            && let Some(helper) = self.duties.idlest(columns, Way::Out)
        {
            self.duties.charge(helper, Way::Out, far_columns.len() + far_rows.len());
            self.send(cx, self.mate(helper), slice, copy(far_columns, far_rows), value.clone());
            (columns, rows) = (columns.without(helper).and(!far_columns), rows.and(!far_rows));
        }
        for row in rows.iter() {
            if let Some(contact) = self.team.grid.contact(self.team.me, row) {
                let whole_row = Set::first(self.team.grid.columns(row));
                self.send(cx, contact, slice, copy(whole_row, Set::EMPTY), value.clone());
            }
        }
        for column in columns.iter() {
            self.send(cx, self.mate(column), slice, copy(Set::EMPTY, Set::EMPTY), value.clone());
        }
    }
}
