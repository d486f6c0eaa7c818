//! The oracle of a transactional job: a current rank's state is the fold of the committed iterations.
//!
//! The fold is worked out here, from the program and from results that [`Promises`] has checked.

use std::collections::{BTreeMap, BTreeSet};

use driftsum_protocol::iteration::{Attempt, Entry};
use driftsum_protocol::view::View;
use driftsum_protocol::{Epoch, Fault, Rank, Ranks, Step};

use super::promises::Promises;
use super::views::Views;
use super::{Rule, Verdict, require};
use crate::memory::symbolic::Symbolic;
use crate::memory::{Call, State, StepName};
use crate::program::Program;
use crate::rank::Milestone;
use crate::world::World;

/// What has been seen of one attempt.
#[derive(Default)]
struct Record {
    /// How many of each rank's calls in the body have succeeded.
    results: BTreeMap<Rank, usize>,
    votes: BTreeSet<Rank>,
    /// Some rank has asked to abort it.
    given_up: bool,
}

/// The rest of the run, as far as this checker needs it.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub world: &'a World<Symbolic>,
    pub views: &'a Views,
    pub promises: &'a Promises,
}

pub struct Iterations {
    /// By iteration and epoch.
    attempts: BTreeMap<(Step, Epoch), Record>,
    /// The epoch in which each iteration committed.
    log: Vec<Epoch>,
    /// Each shard's state on entering each iteration.
    folds: Vec<Vec<State>>,
    /// The calls outside iterations that failed for a rank which was a member throughout.
    failed: BTreeMap<StepName, Rank>,
}

impl Iterations {
    pub fn new(replica_size: u32) -> Iterations {
        let folds = vec![(0..replica_size).map(State::initial).collect()];
        Iterations { attempts: BTreeMap::new(), log: Vec::new(), folds, failed: BTreeMap::new() }
    }

    pub fn commits(&self) -> Step {
        self.log.len() as Step
    }

    /// How many attempts were entered, and followed by another at the same iteration, which came before `end`.
    pub fn aborts(&self, end: Step) -> u64 {
        let end = end.min(self.commits());
        self.attempts.keys().filter(|(number, _)| *number < end).count() as u64 - end
    }

    /// How many attempts at this iteration some rank has asked to abort.
    pub fn given_up(&self, number: Step) -> usize {
        let attempts = self.attempts.range((number, 0)..(number + 1, 0));
        attempts.filter(|(_, record)| record.given_up).count()
    }

    pub fn reached(&mut self, cx: Context, rank: Rank, milestone: &Milestone) -> Verdict {
        match *milestone {
            Milestone::Entered(ref entry) => {
                self.record(entry.attempt);
                return check_entry(cx, rank, entry);
            }
            Milestone::Running(attempt, state) => {
                return self.check_state(rank, attempt.number, state);
            }
            Milestone::Voted(attempt) => drop(self.record(attempt).votes.insert(rank)),
            Milestone::GaveUp(attempt) => self.record(attempt).given_up = true,
            Milestone::Committed(attempt) => return self.commit(cx, attempt),
            Milestone::Updated(attempt, state) => {
                return self.check_state(rank, attempt.number + 1, state);
            }
            Milestone::Asked | Milestone::Forgot | Milestone::Denied(_) => {}
        }
        Ok(())
    }

    /// Checks that the cut includes every iteration that any rank has applied, and that each rank marked current has
    /// the state as of the cut.
    pub fn new_view(&mut self, cx: Context, view: &View) -> Verdict {
        let (replicas, cut) = (view.replicas.as_ref().expect("it has replicas"), view.commits());
        if replicas.ending().is_some() {
            return Ok(());
        }
        require(cut >= self.commits(), Rule::Atomic, || {
            format!("view {} undoes iteration {cut}, which some rank has applied", view.epoch)
        })?;
        if cut > self.commits() {
            self.commit(cx, Attempt { epoch: view.epoch - 1, number: cut - 1 })?;
        }
        for rank in (0..view.members.len() as Rank).filter(|&it| replicas.is_current(it)) {
            let process = cx.world.member(view, rank);
            let Some(process) = process.filter(|it| !it.is_disconnected()) else { continue };
            let is_yet_to_update = process.has_voted() && process.round + 1 == cut;
            self.check_state(rank, cut - u64::from(is_yet_to_update), process.state)?;
        }
        Ok(())
    }

    /// Checks the answer to a call. `answer` holds the ranks that the result lacks, or the error.
    pub fn answered(&mut self, cx: Context, call: Call, answer: Result<&Ranks, &Fault>) -> Verdict {
        let Some(attempt) = call.step.attempt() else { return self.outside(cx, call, answer) };
        let Ok(missing) = answer else { return Ok(()) };
        let (program, view) = (&cx.world.program, &cx.views.since(attempt.epoch)[0]);
        let ranks = program.groups[call.step.group].ranks.iter().copied();
        let absent = Ranks::from_iter(ranks.filter(|&rank| !cx.views.is_present(view, rank)));
        if program.own_groups().any(|(group, _)| group == call.step.group) {
            *self.record(attempt).results.entry(call.rank).or_default() += 1;
        }
        require(*missing == absent, Rule::Atomic, || {
            format!("{call} lacks {missing}, but its attempt lacks {absent}")
        })
    }

    /// Checks a call outside an iteration: it includes its whole group, fails only if the group has lost a rank, and
    /// ends the same way on all survivors.
    fn outside(&mut self, cx: Context, call: Call, answer: Result<&Ranks, &Fault>) -> Verdict {
        let commit = call.step.iteration.checked_sub(1).and_then(|it| self.log.get(it as usize));
        let since = commit.copied().unwrap_or(0);
        let has_stayed = cx.views.has_stayed(call.rank, call.incarnation, since);
        let ranks = &cx.world.program.groups[call.step.group].ranks;
        let is_justified = match answer {
            Ok(missing) => missing.0.is_empty(),
            Err(Fault::FellBehind { .. }) => !has_stayed,
            Err(Fault::GroupBroken { .. }) => {
                self.failed.extend(has_stayed.then_some((call.step, call.rank)));
                !has_stayed || ranks.iter().any(|&rank| !cx.views.is_unbroken(rank, since))
            }
            Err(_) => true,
        };
        require(is_justified, Rule::Errors, || format!("{call} got {answer:?}"))?;
        let failed = self.failed.get(&call.step).filter(|_| cx.promises.has_ended(call.step));
        require(failed.is_none(), Rule::SameBits, || {
            format!("{} ended for some rank, but was broken off for {failed:?}", call.step)
        })
    }

    fn record(&mut self, attempt: Attempt) -> &mut Record {
        self.attempts.entry((attempt.number, attempt.epoch)).or_default()
    }

    fn check_state(&self, rank: Rank, iterations: Step, state: State) -> Verdict {
        let fold = self.folds.get(iterations as usize).map(|it| it[rank as usize % it.len()]);
        require(fold == Some(state), Rule::State, || {
            format!("rank {rank}'s state is not the fold of {iterations} committed iterations")
        })
    }

    /// Some rank or view says that this attempt has committed.
    fn commit(&mut self, cx: Context, attempt: Attempt) -> Verdict {
        let (Attempt { epoch, number }, program) = (attempt, &cx.world.program);
        if let Some(&known) = self.log.get(number as usize) {
            return require(known == epoch, Rule::Atomic, || {
                format!("iteration {number} committed in epoch {known}, and in epoch {epoch}")
            });
        }
        require(number == self.commits(), Rule::InOrder, || format!("{attempt:?} commits early"))?;
        let (view, record) = (&cx.views.since(epoch)[0], &*self.record(attempt));
        for rank in (0..view.members.len() as Rank).filter(|&it| cx.views.is_present(view, it)) {
            let is_its_own = |step: &StepName| program.groups[step.group].index_of(rank).is_some();
            let calls = steps_of(program, attempt).into_iter().filter(is_its_own).count();
            let has_results = record.results.get(&rank).copied().unwrap_or(0) == calls;
            require(has_results && record.votes.contains(&rank), Rule::Atomic, || {
                format!("{attempt:?} commits without rank {rank}'s vote, or one of its results")
            })?;
        }
        let (steps, size) = (steps_of(program, attempt), cx.views.replica_size);
        let fold = |(shard, state): (Rank, &State)| {
            let shared = steps.iter().filter(|step| program.spans_shard(step.group, shard, size));
            state.update(&Vec::from_iter(shared.filter_map(|&step| cx.promises.digest(step))))
        };
        self.folds.push((0..).zip(&self.folds[number as usize]).map(fold).collect());
        self.log.push(epoch);
        Ok(())
    }
}

/// The steps of an attempt's body, in all groups.
fn steps_of(program: &Program, attempt: Attempt) -> BTreeSet<StepName> {
    let mut steps = BTreeSet::new();
    for call in &program.round(attempt.number).calls {
        let (iteration, epoch) = (attempt.number, Some(attempt.epoch));
        let names = (0..).map(|index| StepName { iteration, epoch, group: call.group, index });
        let next = { names }.find(|name| !steps.contains(name));
        steps.extend(next);
    }
    steps
}

/// Checks that an attempt lacks exactly the absent replicas, and no more than `max_missing` ranks.
fn check_entry(cx: Context, rank: Rank, entry: &Entry) -> Verdict {
    let (Entry { attempt, missing, .. }, settings) = (entry, &cx.world.cluster.settings);
    let view = &cx.views.since(attempt.epoch)[0];
    let absent = (0..settings.world_size).filter(|&rank| !cx.views.is_present(view, rank));
    let shown = || format!("rank {rank} entered {attempt:?} without {missing}");
    require(*missing == absent.collect() && !missing.0.contains(&rank), Rule::Atomic, shown)?;
    require(missing.0.len() <= settings.max_missing as usize, Rule::NeverPartial, shown)
}
