//! The oracle of a transactional job: a current rank's state is the fold of the committed iterations.
//!
//! The fold is worked out here, from the program and from results that [`Promises`] has checked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use driftsum_protocol::iteration::{Attempt, Entry};
use driftsum_protocol::view::View;
use driftsum_protocol::{Epoch, Fault, Rank, Ranks, StateName, Step, Time};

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
    /// Whom ranks have been told that each group lacks, by a result or by asking, and may therefore count on.
    told: BTreeSet<(Rank, usize, Vec<Rank>)>,
    votes: BTreeSet<Rank>,
    last_vote: Time,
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
    /// The first view of the run.
    first: Arc<View>,
    /// When the run formed, or was last seen to commit.
    moved_at: Time,
    /// By iteration, and the epoch in which they began.
    attempts: BTreeMap<(Step, Epoch), Record>,
    /// The epoch in which each of the run's own iterations committed.
    log: Vec<Epoch>,
    /// The epoch in which each of those attempts began.
    began: Vec<Epoch>,
    /// The iteration and the epoch of each vote.
    voted: BTreeSet<(Step, Epoch)>,
    /// Each shard's state on entering each of them.
    folds: Vec<Vec<State>>,
    /// The calls outside iterations that failed for a rank which was a member throughout.
    failed: BTreeMap<StepName, Rank>,
}

impl Iterations {
    /// `state` has each shard's part of what the run begins from.
    pub fn new(now: Time, first: &Arc<View>, state: Vec<State>) -> Iterations {
        let (attempts, log, began, voted, failed) = Default::default();
        Iterations {
            first: first.clone(),
            moved_at: now,
            attempts,
            log,
            began,
            voted,
            folds: vec![state],
            failed,
        }
    }

    /// How many iterations earlier runs had committed.
    fn base(&self) -> Step {
        self.first.origin.state.map_or(0, |it| it.count)
    }

    pub fn commits(&self) -> Step {
        self.base() + self.log.len() as Step
    }

    pub fn moved_at(&self) -> Time {
        self.moved_at
    }

    /// The states that the run has had, from the one that it began with.
    pub fn states(&self) -> impl DoubleEndedIterator<Item = StateName> {
        let (base, generation) = (self.base(), self.first.origin.generation);
        let own = self.log.iter().enumerate().map(move |(at, &epoch)| StateName {
            run: self.first.run,
            generation,
            epoch,
            count: base + at as Step + 1,
        });
        std::iter::once(self.first.origin.state.unwrap_or(self.first.state)).chain(own)
    }

    pub fn tip(&self) -> StateName {
        self.states().next_back().expect("a run begins with a state")
    }

    pub fn has(&self, name: StateName) -> bool {
        self.states().any(|it| it == name)
    }

    /// Each shard's part of the state after this many commits.
    pub fn folds(&self, count: Step) -> &[State] {
        &self.folds[(count - self.base()) as usize]
    }

    /// Whether some rank has voted for the attempt that would lead to this state.
    pub fn was_voted(&self, name: StateName) -> bool {
        name.generation == self.first.origin.generation
            && name.count.checked_sub(1).is_some_and(|it| self.voted.contains(&(it, name.epoch)))
    }

    fn last_commit(&self) -> Option<&Record> {
        let &epoch = self.began.last()?;
        self.attempts.get(&(self.commits() - 1, epoch))
    }

    /// When the last vote of the run's last commit was cast.
    pub fn last_vote(&self) -> Option<Time> {
        self.last_commit().map(|it| it.last_vote)
    }

    /// Whether a rank voted for one of the run's last two commits. Before the first, every founder counts.
    pub fn is_among_the_last_voters(&self, rank: Rank) -> bool {
        let mut last = (0..self.commits()).rev().zip(self.began.iter().rev()).take(2);
        self.commits() == 0
            || last.any(|(number, &epoch)| self.attempts[&(number, epoch)].votes.contains(&rank))
    }

    pub fn last_voters(&self) -> impl Iterator<Item = Rank> {
        self.last_commit().into_iter().flat_map(|it| it.votes.iter().copied())
    }

    /// How many attempts were entered, and followed by another at the same iteration, which came before `end`.
    pub fn aborts(&self, end: Step) -> u64 {
        let end = end.clamp(self.base(), self.commits());
        self.attempts.keys().filter(|(number, _)| *number < end).count() as u64
            - (end - self.base())
    }

    /// How many attempts at this iteration some rank has asked to abort. A withdrawal that came too late to stop the commit
    /// before it counts too, since a view's report doesn't say which attempt an abort was for.
    pub fn given_up(&self, number: Step) -> usize {
        let attempts = self.attempts.range((number, 0)..(number + 1, 0));
        attempts
            .map(|(_, record)| record)
            .chain(self.last_commit())
            .filter(|it| it.given_up)
            .count()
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
            Milestone::Read(attempt, ref missing) => {
                self.record(attempt).told.insert((rank, 0, missing.0.clone()));
                // A commit checks what was read before it.
                let at = attempt.number.wrapping_sub(self.base()) as usize;
                let epoch = self.log.get(at).filter(|_| self.began[at] == attempt.epoch);
                let view = epoch.map(|&epoch| &cx.views.since(epoch)[0]);
                let view = view.filter(|view| cx.views.is_present(view, rank));
                return require(
                    view.is_none_or(|it| absent(cx, it, 0) == missing.0),
                    Rule::Atomic,
                    || {
                        format!(
                            "rank {rank} is told that the commit of {attempt:?} lacks {missing}"
                        )
                    },
                );
            }
            Milestone::Voted(attempt, epoch) => {
                self.voted.insert((attempt.number, epoch));
                let record = self.record(attempt);
                record.votes.insert(rank);
                record.last_vote = cx.world.now();
            }
            Milestone::GaveUp(attempt) => self.record(attempt).given_up = true,
            Milestone::Committed(attempt, epoch) => return self.commit(cx, attempt, epoch),
            Milestone::Updated(attempt, state) => {
                return self.check_state(rank, attempt.number + 1, state);
            }
            Milestone::Asked | Milestone::Replayed(..) | Milestone::Forgot => {}
            Milestone::Denied(_) | Milestone::AtBarrier(..) | Milestone::PastBarrier(..) => {}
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
            self.commit_in(cx, view.epoch - 1, cut - 1)?;
        }
        for rank in (0..view.members.len() as Rank).filter(|&it| replicas.is_current(it)) {
            let process = cx.world.member(view, rank);
            let Some(process) = process.filter(|it| !it.is_disconnected()) else { continue };
            // A host may pause as it forms a run, and install that long after the others have gone on to the next.
            if process.holding().known.generation > view.origin.generation {
                continue;
            }
            // What that gives is checked as it ends.
            if process.due() == Some(view.state) {
                continue;
            }
            let is_yet_to_update = process.has_voted() && process.round + 1 == cut;
            if is_yet_to_update && cut == self.base() {
                // The state before its `update` is an earlier run's, and was checked there.
                require(process.copy().vote == Some(view.state), Rule::State, || {
                    format!("rank {rank} is marked current for its vote in another attempt")
                })?;
                continue;
            }
            self.check_state(rank, cut - u64::from(is_yet_to_update), process.state)?;
        }
        Ok(())
    }

    /// Checks the answer to a call. `answer` holds the ranks that the result lacks, or the error.
    pub fn answered(&mut self, cx: Context, call: Call, answer: Result<&Ranks, &Fault>) -> Verdict {
        let Some(attempt) = call.step.attempt() else { return self.outside(cx, call, answer) };
        let Ok(missing) = answer else { return Ok(()) };
        let (group, record) = (call.step.group, self.record(attempt));
        if cx.world.program.own_groups().any(|(own, _)| own == group) {
            *record.results.entry(call.rank).or_default() += 1;
        }
        let is_of = |view: &Arc<View>| absent(cx, view, group) == missing.0;
        require(cx.views.of(attempt).iter().any(is_of), Rule::Atomic, || {
            format!("{call} lacks {missing}, as no view of its attempt does")
        })?;
        if cx.world.program.is_kept(call.step) {
            return Ok(());
        }
        record.told.insert((call.rank, group, missing.0.clone()));
        let own = record.told.range((call.rank, 0, Vec::new())..(call.rank + 1, 0, Vec::new()));
        let fits = |view: &Arc<View>| own.clone().all(|it| absent(cx, view, it.1) == it.2);
        require(cx.views.of(attempt).iter().any(fits), Rule::Atomic, || {
            format!("{call} lacks {missing}, which doesn't fit what the rank was told before")
        })
    }

    /// Checks a call outside an iteration: it includes its whole group, fails only if the group has lost a rank, and
    /// ends the same way on all survivors.
    fn outside(&mut self, cx: Context, call: Call, answer: Result<&Ranks, &Fault>) -> Verdict {
        let commit = call
            .step
            .iteration
            .checked_sub(self.base() + 1)
            .and_then(|it| self.log.get(it as usize));
        let since = commit.copied().unwrap_or(0);
        // Ranks that come from an earlier run may each have made other calls since its last commit.
        let is_inherited = commit.is_none() && self.first.origin.state.is_some();
        let has_stayed = cx.views.has_stayed(call.rank, call.incarnation, since);
        let ranks = &cx.world.program.groups[call.step.group].ranks;
        let is_justified = match answer {
            Ok(missing) => missing.0.is_empty(),
            Err(Fault::FellBehind { .. } | Fault::GroupBroken { .. }) if is_inherited => true,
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
        let own = iterations.checked_sub(self.base());
        let fold =
            own.and_then(|it| self.folds.get(it as usize)).map(|it| it[rank as usize % it.len()]);
        require(fold == Some(state), Rule::State, || {
            format!("rank {rank}'s state is not the fold of {iterations} committed iterations")
        })
    }

    /// A later run says that the attempt which leads to this state has committed.
    pub fn commit_to(&mut self, cx: Context, name: StateName) -> Verdict {
        self.commit_in(cx, name.epoch, name.count - 1)
    }

    fn commit_in(&mut self, cx: Context, epoch: Epoch, number: Step) -> Verdict {
        self.commit(cx, cx.views.since(epoch)[0].attempt(number), epoch)
    }

    /// Some rank or view says that this attempt has committed, in the view of this `epoch`.
    fn commit(&mut self, cx: Context, attempt: Attempt, epoch: Epoch) -> Verdict {
        let (number, program) = (attempt.number, &cx.world.program);
        require(cx.views.of(attempt).iter().any(|it| it.epoch == epoch), Rule::Atomic, || {
            format!("{attempt:?} commits in view {epoch}, which has not carried it over")
        })?;
        if let Some(&known) = self.log.get(number.wrapping_sub(self.base()) as usize) {
            return require(known == epoch, Rule::Atomic, || {
                format!("iteration {number} committed in epoch {known}, and in epoch {epoch}")
            });
        }
        require(number == self.commits(), Rule::InOrder, || format!("{attempt:?} commits early"))?;
        let run = self.first.run;
        let (view, record) = (&cx.views.since(epoch)[0], &*self.record(attempt));
        for rank in (0..view.members.len() as Rank).filter(|&it| cx.views.is_present(view, it)) {
            let is_its_own = |step: &StepName| program.groups[step.group].index_of(rank).is_some();
            let calls = steps_of(program, run, attempt).into_iter().filter(is_its_own).count();
            let has_results = record.results.get(&rank).copied().unwrap_or(0) == calls;
            require(has_results && record.votes.contains(&rank), Rule::Atomic, || {
                format!("{attempt:?} commits without rank {rank}'s vote, or one of its results")
            })?;
        }
        let mut told = record.told.iter().filter(|it| cx.views.is_present(view, it.0));
        let misled = told.find(|it| absent(cx, view, it.1) != it.2);
        require(misled.is_none(), Rule::Atomic, || {
            format!("{attempt:?} commits with other members than {misled:?} were told of")
        })?;
        let (steps, size) = (steps_of(program, run, attempt), cx.views.replica_size);
        let fold = |(shard, state): (Rank, &State)| {
            let shared = steps.iter().filter(|step| program.spans_shard(step.group, shard, size));
            state.update(&Vec::from_iter(shared.filter_map(|&step| cx.promises.digest(step))))
        };
        self.folds.push((0..).zip(self.folds(number)).map(fold).collect());
        self.log.push(epoch);
        self.began.push(attempt.epoch);
        self.moved_at = cx.world.now();
        Ok(())
    }
}

/// The ranks of one of the program's groups whose replicas a view lacks.
fn absent(cx: Context, view: &View, group: usize) -> Vec<Rank> {
    let ranks = cx.world.program.groups[group].ranks.iter().copied();
    ranks.filter(|&rank| !cx.views.is_present(view, rank)).collect()
}

/// The steps of an attempt's body, in all groups.
fn steps_of(program: &Program, run: u64, attempt: Attempt) -> BTreeSet<StepName> {
    let mut steps = BTreeSet::new();
    for call in &program.round(attempt.number).calls {
        let (iteration, epoch) = (attempt.number, Some(attempt.epoch));
        let names = (0..).map(|index| StepName { run, iteration, epoch, group: call.group, index });
        let next = { names }.find(|name| !steps.contains(name));
        steps.extend(next);
    }
    steps
}

/// Checks that an attempt lacks exactly the absent replicas, and no more than `max_missing` ranks.
fn check_entry(cx: Context, rank: Rank, entry: &Entry) -> Verdict {
    let (Entry { attempt, missing, .. }, settings) = (entry, &cx.world.cluster.settings);
    let view = &cx.views.since(entry.to.epoch)[0];
    let absent = (0..settings.world_size).filter(|&rank| !cx.views.is_present(view, rank));
    let shown = || format!("rank {rank} entered {attempt:?} without {missing}");
    require(*missing == absent.collect() && !missing.0.contains(&rank), Rule::Atomic, shown)?;
    require(missing.0.len() <= settings.max_missing as usize, Rule::NeverPartial, shown)
}
