//! What a training loop relies on, beyond the five promises: nothing passes from one iteration into another.

use std::collections::{BTreeMap, BTreeSet};

use driftsum_protocol::view::View;
use driftsum_protocol::{Fault, Group, Incarnation, Rank, Step};

use super::{Rule, Verdict, require};
use crate::memory::symbolic::{Buffer, Symbolic};
use crate::memory::{Call, Origin};
use crate::world::{Observation, World};

#[derive(Default)]
pub struct Iterations {
    /// The first call that was handed each group's and step's outcome.
    first: BTreeMap<(usize, Step), Call>,
    result_bytes: u64,
    /// The latest round that any rank has reached.
    reached: u64,
    /// The lives that have been members of every view.
    unscathed: Option<BTreeSet<Incarnation>>,
    /// Some subgroup has had no member left from any of its steps.
    emptied: bool,
}

impl Iterations {
    pub fn observe(&mut self, world: &World<Symbolic>, seen: &Observation<Symbolic>) -> Verdict {
        match *seen {
            Observation::Entered { round, .. } => self.reached = self.reached.max(round),
            Observation::Left { round, .. } => self.reached = self.reached.max(round + 1),
            Observation::View(ref view) => self.new_view(world, view),
            Observation::Astray { rank, life, round } => {
                self.sent_away(world, rank, life, round)?
            }
            Observation::Answered { call, ref outcome, .. } => match outcome {
                Ok(completed) => self.handed(call, Some(&completed.result))?,
                Err(Fault::Incomplete { .. } | Fault::OutOfMemory { .. }) => {
                    self.handed(call, None)?
                }
                Err(fault) => self.failed(world, call, fault)?,
            },
            Observation::Rejoined { rank, state: Some((ref origin, ref state)) } => {
                for (donor, round) in rounds_in(state) {
                    require(
                        world.program.moment(round) == origin.moment,
                        Rule::OneIteration,
                        || {
                            format!(
                                "rank {rank} got rank {donor}'s state of round {round}, for {origin:?}"
                            )
                        },
                    )?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn new_view(&mut self, world: &World<Symbolic>, view: &View) {
        let members = BTreeSet::from_iter(view.members.iter().flatten().copied());
        self.unscathed = Some(self.unscathed.as_ref().unwrap_or(&members) & &members);
        let is_emptied = |group: &Group| {
            let (id, mut ranks) = (group.id(), group.ranks.iter());
            ranks.all(|&rank| !view.has(rank) || view.admitted(id, rank) >= Some(view.cut(id)))
        };
        self.emptied |= world.program.groups[1..].iter().any(is_emptied);
    }

    /// Which call of its iteration an input is for is part of its signature, which the promises compare.
    fn handed(&mut self, call: Call, result: Option<&Buffer>) -> Verdict {
        let first = self.first.entry((call.group, call.step)).or_insert_with(|| {
            self.result_bytes += result.map_or(0, |result| result.bytes);
            call
        });
        let mut others = result.into_iter().flat_map(rounds_in).chain([(first.rank, first.round)]);
        let Some((rank, round)) = others.find(|&(_, round)| round != call.round) else {
            return Ok(());
        };
        let detail = format!("{call} is in round {}, and rank {rank}'s in {round}", call.round);
        Err(Rule::OneIteration.broken(detail))
    }

    fn failed(&self, world: &World<Symbolic>, call: Call, fault: &Fault) -> Verdict {
        match fault {
            // No rank asks for the wrong thing, so some call was given a wrong step.
            Fault::Mismatch { .. } => {
                Err(Rule::OneIteration.broken(format!("{call} got: {fault}")))
            }
            Fault::FellBehind { .. } if !self.is_unscathed(call.incarnation) => Ok(()),
            Fault::FellBehind { .. } | Fault::Astray { .. } => {
                self.sent_away(world, call.rank, call.incarnation, call.round)
            }
            _ => Ok(()),
        }
    }

    /// Iterations can come apart only where a group's place or its results were lost. A rank that has never failed may
    /// then be made to give its iteration up, but only for a later one.
    fn sent_away(
        &self,
        world: &World<Symbolic>,
        rank: Rank,
        life: Incarnation,
        round: u64,
    ) -> Verdict {
        let has_cause = self.emptied || self.result_bytes > world.cluster.history_bytes;
        require(has_cause, Rule::Errors, || {
            format!("rank {rank} had to give up round {round}, though nothing was lost")
        })?;
        require(round < self.reached || !self.is_unscathed(life), Rule::Errors, || {
            format!("rank {rank} never failed, and had to give up round {round}, the latest")
        })
    }

    fn is_unscathed(&self, life: Incarnation) -> bool {
        self.unscathed.as_ref().is_some_and(|lives| lives.contains(&life))
    }
}

/// The ranks whose bytes are in a buffer, and the round that each was in.
fn rounds_in(buffer: &Buffer) -> BTreeSet<(Rank, u64)> {
    let pieces = buffer.pieces(0..buffer.bytes);
    let origins = pieces.iter().flat_map(|piece| piece.term.origins());
    let source = |origin: &Origin| match *origin {
        Origin::Call(Call { rank, round, .. }) | Origin::State { rank, round, .. } => (rank, round),
    };
    origins.map(source).collect()
}
