//! Bytes that are copied and not summed, and the check that two ranks agree on how many.
//!
//! A copy for one rank goes straight to that rank's host. If sizes are uneven, no host knows them all, so the
//! signatures can't show that they agree. Instead each piece states the size of its route, and a host holds back its
//! leaf of the step's barrier route until every route to it is confirmed. So a step whose sizes differ has no
//! result anywhere.

use super::plan::{End, Plan, Route};
use super::result::Assembly;
use super::{Context, Transfer};
use crate::wire::Part;
use crate::{Collective, Fault, Memory};

impl<M: Memory> Transfer<M> {
    /// Makes the plan of a step with uneven sizes, now that the ranks here have given theirs.
    pub(super) fn plan_uneven(&mut self, cx: &mut Context<M>) -> Result<(), Box<Fault>> {
        let splits = Vec::from_iter(self.contributions.iter().map(|own| &own.splits));
        self.plan = Plan::new(&self.group_view, self.header, Some(&splits));
        self.result = Assembly::new(self.result.attempt, &self.plan);
        cx.backlogs.lacking += self.result.lacking_bytes();
        if self.header.signature.collective != Collective::UnevenAllToAll {
            return Ok(());
        }
        let (group_view, plan) = (&self.group_view, &self.plan);
        for (own, to) in self.contributions.iter().zip(group_view.local_indices()) {
            for (from, count) in own.splits.receives.iter().enumerate() {
                let Some((first, route)) = plan.route(from, to) else { continue };
                let expected = count * self.header.signature.dtype.bytes();
                if !group_view.is_here(route.from) {
                    self.unconfirmed.insert(first);
                } else if route.bytes() != expected {
                    return Err(self.sizes_differ((from, route.bytes()), (to, expected)));
                }
            }
        }
        Ok(())
    }

    /// Sends off a slice of a local rank's input.
    pub(super) fn publish_copy(&mut self, cx: &mut Context<M>, index: u32) {
        if let Some(value) = self.read_copy(cx.memory, index) {
            self.publish(cx, index, value);
        }
    }

    /// A slice of its sender's input, if that is a local rank. An empty slice has no value.
    pub(super) fn read_copy(&self, memory: &mut M, index: u32) -> Option<Option<M::Value>> {
        let slice = self.plan.slice(index);
        let End::Rank(sender) = slice.from else { unreachable!("a copy has one sender") };
        let rank = self.group_view.group.ranks[sender];
        let own = self.contributions.iter().find(|own| own.rank == rank)?;
        Some((slice.bytes() > 0).then(|| memory.read(&own.input, slice.input)))
    }

    /// Receives the `nth` piece of a route whose size, according to the sender, is `bytes`.
    pub(super) fn take_piece(
        &mut self,
        cx: &mut Context<M>,
        ((from, to), nth): ((usize, usize), u32),
        bytes: u64,
        value: Option<M::Value>,
    ) -> Result<(), Box<Fault>> {
        let Some((first, route)) = self.plan.route(from, to) else { return Ok(()) };
        if route.bytes() != bytes && self.unconfirmed.contains(&first) {
            return Err(self.sizes_differ((from, bytes), (to, route.bytes())));
        }
        let slice = first.saturating_add(nth);
        let is_in_route = self.plan.first_of_route(slice) == first;
        if !is_in_route
            || !self.fits_result(slice, value.as_ref().map(|it| cx.memory.value_bytes(it)))
        {
            tracing::warn!(from, to, nth, "ignored a piece that doesn't fit its step");
            return Ok(());
        }
        self.keep(cx, slice, value.as_ref());
        if self.unconfirmed.remove(&first) && self.offered > 0 {
            self.send_leaf(cx, 0);
        }
        Ok(())
    }

    /// How a slice travels to the only host that needs it.
    pub(super) fn direct_part(&self, slice: u32) -> Part {
        match self.plan.route_of(slice) {
            route @ &Route { from: End::Rank(from), to: End::Rank(to), .. } => {
                Part::Piece { from: from as u32, to: to as u32, bytes: route.bytes() }
            }
            _ => Part::FINAL,
        }
    }

    fn sizes_differ(&self, sender: (usize, u64), receiver: (usize, u64)) -> Box<Fault> {
        let element = self.header.signature.dtype.bytes();
        let [sender, receiver] = [sender, receiver]
            .map(|(index, bytes)| (self.group_view.group.ranks[index], bytes / element));
        Box::new(Fault::SplitsDiffer { step: self.header.step, sender, receiver })
    }
}
