//! The five promises, checked against every answer that any rank gets.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use driftsum_protocol::local::Completed;
use driftsum_protocol::{
    Collective, DataType, Fault, Incarnation, Op, Rank, Ranks, Signature, Time,
};

use super::log::FaultLog;
use super::views::Views;
use super::{Rule, Verdict, outputs, require};
use crate::memory::symbolic::{Buffer, Formula, Piece, Symbolic, Term};
use crate::memory::{Call, StepName, digest};
use crate::program::splits;
use crate::trace::mark;
use crate::world::World;

/// What came of a step, which must be the same for everyone.
#[derive(Debug, PartialEq)]
enum Outcome {
    Skipped,
    /// The formula of each part of the result: one for a sum or a broadcast, and one for each rank for a gather. Empty
    /// if the formulas differ from rank to rank.
    Completed {
        missing: Ranks,
        parts: Option<Vec<Rc<Term>>>,
    },
}

/// The early results that a rank has copied for one call: their attempt, and their buffer.
type Copied = BTreeMap<u64, Rc<Buffer>>;

#[derive(Default)]
pub struct Promises {
    /// Each step's outcome, and the first rank that got it.
    outcomes: BTreeMap<StepName, (Rank, Outcome)>,
    /// What has been asked of each step, and by whom.
    calls: BTreeMap<StepName, Vec<(Rank, Signature)>>,
    copied: BTreeMap<(Incarnation, StepName), Copied>,
    /// When each step was first called, and when it first failed for lack of memory at each rank's host.
    opened: BTreeMap<StepName, Time>,
    starved: BTreeMap<(StepName, Rank), Time>,
}

impl Promises {
    pub fn called(&mut self, now: Time, call: Call) {
        self.opened.entry(call.step).or_insert(now);
        let calls = self.calls.entry(call.step).or_default();
        // Ranks that rejoin without end would make the list, and each check of it, ever longer.
        if !calls.contains(&(call.rank, call.signature)) {
            calls.push((call.rank, call.signature));
        }
    }

    /// When a step was first called.
    pub fn opened(&self, step: StepName) -> Time {
        self.opened[&step]
    }

    /// How many steps have completed or been skipped.
    pub fn steps(&self) -> u64 {
        self.outcomes.len() as u64
    }

    /// Whether some rank has had this step's result, or has been told that it was skipped.
    pub fn has_ended(&self, step: StepName) -> bool {
        self.outcomes.contains_key(&step)
    }

    /// The digest of a step's result, if it has one.
    pub fn digest(&self, step: StepName) -> Option<u64> {
        match self.outcomes.get(&step)? {
            (_, Outcome::Completed { parts, .. }) => parts.as_ref().map(digest),
            (_, Outcome::Skipped) => None,
        }
    }

    /// Checks an early copy of part of a result. Stored bytes never change, so the copy is right if they were already
    /// stored and the buffer turns out to be the final one.
    pub fn partial(
        &mut self,
        call: Call,
        attempt: u64,
        result: Rc<Buffer>,
        bytes: Range<u64>,
    ) -> Verdict {
        let is_hole = |piece: &Piece| piece.term.is_hole();
        require(!result.pieces(bytes.clone()).iter().any(is_hole), Rule::NeverPartial, || {
            format!("{call} was told to copy {bytes:?} before those bytes were there")
        })?;
        let copied = self.copied.entry((call.incarnation, call.step)).or_default();
        let is_same = Rc::ptr_eq(copied.entry(attempt).or_insert(result.clone()), &result);
        require(is_same, Rule::SameBits, || format!("{call} has two buffers for one attempt"))
    }

    pub fn answered(
        &mut self,
        world: &World<Symbolic>,
        (log, views): (&FaultLog, &Views),
        call: Call,
        answer: &Result<Completed<Rc<Buffer>>, Fault>,
    ) -> Verdict {
        let copied = self.copied.remove(&(call.incarnation, call.step)).unwrap_or_default();
        if copied.len() > 1 {
            mark("a step is done again after part of its result has come".into());
        }
        let outcome = match answer {
            Ok(completed) => {
                let early = copied.get(&completed.attempt);
                require(
                    early.is_none_or(|it| Rc::ptr_eq(it, &completed.result)),
                    Rule::SameBits,
                    || format!("{call} copied early from another buffer of the same attempt"),
                )?;
                self.completed(world, call, completed)?
            }
            Err(fault) if let Some(is_true) = is_cut_off(world, views, call, fault) => {
                return require(is_true, Rule::Errors, || format!("{call} got: {fault}"));
            }
            Err(fault) => {
                require(self.justifies(world, log, call, fault), Rule::Errors, || {
                    format!("{call} got: {fault}")
                })?;
                Outcome::Skipped
            }
        };
        match self.outcomes.get(&call.step) {
            Some((first, known)) => require(*known == outcome, Rule::SameBits, || {
                format!("{call} got {outcome}, but rank {first} got {known}")
            }),
            None => {
                self.outcomes.insert(call.step, (call.rank, outcome));
                Ok(())
            }
        }
    }

    fn justifies(
        &mut self,
        world: &World<Symbolic>,
        log: &FaultLog,
        call: Call,
        fault: &Fault,
    ) -> bool {
        let was_called = |asked| self.calls[&call.step].contains(asked);
        match fault {
            Fault::Mismatch { one, other, .. } => {
                one.1 != other.1 && (was_called(one) || was_called(other))
            }
            Fault::SplitsDiffer { sender, receiver, .. } => {
                let group = &world.program.groups[call.step.group];
                let given = |rank: Rank| {
                    let calls = self.calls[&call.step].iter().filter(move |it| it.0 == rank);
                    calls.filter_map(move |(_, it)| {
                        Some(splits(it, group.index_of(rank)?, group.ranks.len()))
                    })
                };
                let entry = |counts: &[u64], rank| counts.get(group.index_of(rank)?).copied();
                sender.1 != receiver.1
                    && given(sender.0).any(|it| entry(&it.sends, receiver.0) == Some(sender.1))
                    && given(receiver.0).any(|it| entry(&it.receives, sender.0) == Some(receiver.1))
            }
            Fault::Incomplete { signature, missing, .. } => {
                !missing.0.is_empty()
                    && !matches!(
                        signature.collective,
                        Collective::AllReduce(_) | Collective::Barrier
                    )
            }
            Fault::OutOfMemory { rank, .. } => {
                let failed = *self.starved.entry((call.step, *rank)).or_insert(world.now());
                let during = self.opened[&call.step]..failed;
                world.hosts_of(*rank).any(|host| log.lacked_memory(host, &during))
            }
            _ => false,
        }
    }

    /// Checks one rank's result by itself.
    fn completed(
        &self,
        world: &World<Symbolic>,
        call: Call,
        completed: &Completed<Rc<Buffer>>,
    ) -> Verdict<Outcome> {
        let missing = &completed.missing;
        let ranks = &world.program.groups[call.step.group].ranks;
        let members: Vec<Rank> = ranks.iter().copied().filter(|r| !missing.0.contains(r)).collect();
        let lacking = (ranks.len() - members.len()) as u32;
        require(lacking <= world.cluster.settings.max_missing, Rule::NeverPartial, || {
            format!("{call} completed without {missing}, which is over the limit")
        })?;
        let needed = match call.signature.collective {
            Collective::AllReduce(_) | Collective::Barrier => members.clone(),
            Collective::Broadcast { root } => vec![ranks[root as usize]],
            _ => ranks.to_vec(),
        };
        require(needed.iter().all(|rank| members.contains(rank)), Rule::NeverPartial, || {
            format!("{call} completed without {missing}")
        })?;
        self.check_members(call, &members)?;

        let is_mistaken = call.signature.collective == Collective::UnevenAllToAll
            && call.signature.count % 2 == 1;
        require(!is_mistaken, Rule::ExactSum, || {
            format!("{call} completed, though splits differ")
        })?;
        let index = ranks.binary_search(&call.rank).expect("its own group");
        let mut runs = outputs::runs(&call.signature, index, ranks.len());
        runs.retain(|(_, run)| !run.is_empty());
        let contributors: Option<Vec<Rank>> =
            runs.iter().map(|(from, _)| Some(ranks[(*from)?])).collect();
        let contributors = contributors.unwrap_or(needed);

        check_place(world, call, completed)?;
        let parts = parts(call, completed, runs.into_iter().map(|(_, run)| run))?;
        let origins: Vec<&Call> = parts.iter().flat_map(|part| part.origins()).collect();
        if !parts.is_empty() {
            let shown = || format!("{call} got {}", show(&parts));
            let inputs = check_inputs(call, &origins, &contributors, &shown)?;
            let is_in = origins.contains(&&call);
            require(!contributors.contains(&call.rank) || is_in, Rule::ExactlyOnce, || {
                format!("{}, which lacks its own input", shown())
            })?;
            let expected = expected(call.signature, inputs, &world.cluster.hosts, ranks);
            require(parts == expected, Rule::ExactSum, || {
                format!("{}, and not {}", shown(), show(&expected))
            })?;
        }
        let parts = outputs::have_one_formula(call.signature.collective).then_some(parts);
        Ok(Outcome::Completed { missing: missing.clone(), parts })
    }

    /// Even a step without bytes completes only once each member has made this very call.
    fn check_members(&self, call: Call, members: &[Rank]) -> Verdict {
        let calls = &self.calls[&call.step];
        let mut called: Vec<Rank> = (calls.iter())
            .filter(|(_, signature)| *signature == call.signature)
            .map(|&(rank, _)| rank)
            .collect();
        called.sort_unstable();
        let absent = members.iter().find(|rank| called.binary_search(rank).is_err());
        require(absent.is_none(), Rule::ExactSum, || {
            format!("{call} completed, though its member {absent:?} never made that call")
        })?;
        require(members.contains(&call.rank), Rule::ExactlyOnce, || {
            format!("{call} completed without its own rank")
        })
    }
}

/// A result holds the one output that all ranks share, or else those of its host's ranks end to end.
fn check_place(world: &World<Symbolic>, call: Call, completed: &Completed<Rc<Buffer>>) -> Verdict {
    let ranks = &world.program.groups[call.step.group].ranks;
    let is_in = |rank: Rank| match outputs::are_equal(call.signature.collective) {
        true => rank == call.rank,
        false => world.home(rank) == world.home(call.rank),
    };
    let bytes_below = |limit: Rank| -> u64 {
        let indices = (0..ranks.len()).filter(|&at| ranks[at] < limit && is_in(ranks[at]));
        indices.map(|at| outputs::bytes(&call.signature, at, ranks.len())).sum()
    };
    let (offset, bytes) = (completed.offset, completed.result.bytes);
    require(
        (offset, bytes) == (bytes_below(call.rank), bytes_below(Rank::MAX)),
        Rule::ExactSum,
        || format!("{call} got {bytes} bytes, its own from {offset}"),
    )
}

/// The formula of each part of an output. A part must cover its range of the inputs with one formula and no gaps.
fn parts(
    call: Call,
    completed: &Completed<Rc<Buffer>>,
    runs: impl Iterator<Item = Range<u64>>,
) -> Verdict<Vec<Rc<Term>>> {
    let (mut parts, mut at) = (Vec::<Rc<Term>>::new(), completed.offset);
    for run in runs {
        let mut source = run.start;
        for piece in completed.result.pieces(at..at + (run.end - run.start)) {
            let shown =
                || format!("{call} got, at byte {at}, {} from byte {}", piece.term, piece.source);
            require(!piece.term.is_hole(), Rule::NeverPartial, shown)?;
            require(piece.source == source, Rule::ExactSum, shown)?;
            match parts.last() {
                Some(first) if source > run.start => {
                    require(*first == piece.term, Rule::ExactSum, || {
                        format!("{}, but before it {first}", shown())
                    })?
                }
                _ => parts.push(piece.term.clone()),
            }
            (at, source) = (at + piece.bytes, source + piece.bytes);
        }
    }
    Ok(parts)
}

/// Requires one real input for this step from each of `contributors`, and no other.
fn check_inputs(
    call: Call,
    origins: &[&Call],
    contributors: &[Rank],
    shown: &impl Fn() -> String,
) -> Verdict<BTreeMap<Rank, Rc<Term>>> {
    let mut inputs = BTreeMap::new();
    for &&given in origins {
        require(
            (given.step, given.signature) == (call.step, call.signature),
            Rule::ExactSum,
            shown,
        )?;
        let earlier = inputs.insert(given.rank, Term::new(Formula::Input(given)));
        require(earlier.is_none(), Rule::ExactlyOnce, shown)?;
    }
    require(inputs.keys().eq(contributors), Rule::ExactlyOnce, || {
        format!("{}, but should have {}", shown(), Ranks(contributors.to_vec()))
    })?;
    Ok(inputs)
}

/// The result by its definition, worked out without any of the protocol's code.
fn expected(
    signature: Signature,
    inputs: BTreeMap<Rank, Rc<Term>>,
    hosts: &[Vec<Rank>],
    group: &[Rank],
) -> Vec<Rc<Term>> {
    let (Collective::AllReduce(op) | Collective::ReduceScatter(op)) = signature.collective else {
        return inputs.into_values().collect();
    };
    let own = |ranks: &Vec<Rank>| ranks.iter().copied().filter(|r| group.contains(r)).collect();
    let mut hosts: Vec<Vec<Rank>> =
        hosts.iter().map(own).filter(|r: &Vec<_>| !r.is_empty()).collect();
    hosts.sort_unstable();
    let sum = |level| by_pairs(op, signature.dtype, level);
    let host_sum = |ranks: &Vec<Rank>| sum(ranks.iter().map(|r| inputs.get(r).cloned()).collect());
    let root = sum(hosts.iter().map(host_sum).collect());
    let finish = |root| Term::new(Formula::Finish(op, signature.dtype, inputs.len() as u32, root));
    root.into_iter().map(finish).collect()
}

fn by_pairs(op: Op, dtype: DataType, mut level: Vec<Option<Rc<Term>>>) -> Option<Rc<Term>> {
    let add = |a, b| Term::new(Formula::Combine(op, dtype, a, b));
    while level.len() > 1 {
        level = level.chunks(2).map(|pair| pair.iter().flatten().cloned().reduce(add)).collect();
    }
    level.pop().flatten()
}

/// If `fault` claims that this call was left out of its step, whether that is true. `None` for other faults.
fn is_cut_off(world: &World<Symbolic>, views: &Views, call: Call, fault: &Fault) -> Option<bool> {
    let (view, group) = (views.latest()?, &world.program.groups[call.step.group]);
    let (is_plain, epoch) = (world.program.training.is_none(), call.step.epoch);
    Some(match fault {
        Fault::Aborted { .. } => epoch.is_some_and(|epoch| epoch < view.epoch),
        // The checker of iterations knows since when the group must have been whole.
        Fault::GroupBroken { .. } | Fault::FellBehind { .. } if !is_plain => epoch.is_none(),
        Fault::FellBehind { .. } => view.members[call.rank as usize] != Some(call.incarnation),
        Fault::LeftGroup { .. } => {
            is_plain && call.step.group > 0 && !views.has_stayed(call.rank, call.incarnation, 0)
        }
        Fault::GroupLost { .. } => {
            let gone = group.ranks.iter().filter(|&&rank| !views.is_unbroken(rank, 0)).count();
            let is_lost = view.cuts.get(&group.id()).is_some_and(|cut| cut.lost);
            let max_missing = world.cluster.settings.max_missing as usize;
            is_plain
                && (is_lost || call.step.group > 0 && gone > max_missing.min(group.ranks.len() - 1))
        }
        _ => return None,
    })
}

fn show(parts: &[Rc<Term>]) -> String {
    parts.iter().map(Rc::to_string).collect::<Vec<_>>().join(", ")
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Outcome::Skipped => write!(f, "an error"),
            Outcome::Completed { missing, parts } => {
                write!(f, "[{}] lacking {missing}", show(parts.as_deref().unwrap_or_default()))
            }
        }
    }
}
