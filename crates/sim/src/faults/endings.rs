//! The only ways in which a run may end unfinished, each with the proof that it requires.

use driftsum_protocol::view::View;
use driftsum_protocol::{Host, Rank, Step};

use super::causes::Causes;
use super::promises::Promises;
use super::{Rule, Verdict, require};
use crate::memory::Call;
use crate::memory::symbolic::Symbolic;
use crate::world::World;

/// How a run that broke no rule ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// Everyone came back and finished.
    Finished,
    /// Half of a view's agents died, which ends a run.
    QuorumLost,
    /// No member of the world survived, which ends a run.
    WorldLost,
    /// Every agent died, and their replacements began a new run.
    StartedOver,
    /// An unfinished iteration was lost with all its members. A real job begins another, but this program can't.
    IterationLost,
}

/// A view whose only witnesses have died is of no help: the rest still need a majority of the one before.
pub fn has_quorum(world: &World<Symbolic>) -> bool {
    let hosts = 0..world.cluster.hosts.len() as Host;
    let known = hosts.filter_map(|host| world.view_of(host)).max_by_key(|view| view.epoch);
    [known, world.view()].into_iter().flatten().all(|view| has_majority(world, view))
}

fn has_majority(world: &World<Symbolic>, view: &View) -> bool {
    let voters = (0..).zip(&view.agents).filter_map(|(host, card)| Some((host, card.as_ref()?)));
    let alive = voters.clone().filter(|(host, card)| world.agent(*host) == Some(card.id));
    2 * alive.count() > voters.count()
}

/// The world is over only if a view says so, and [`Causes`] has checked that view.
pub fn group_lost(world: &World<Symbolic>, call: Call) -> Verdict<Option<Ending>> {
    let id = world.program.groups[call.group].id();
    let is_lost = world.view().and_then(|view| view.cuts.get(&id)).is_some_and(|c| c.lost);
    require(is_lost, Rule::Errors, || format!("{call} was told that its group is lost"))?;
    Ok((call.group == 0).then_some(Ending::WorldLost))
}

/// A rank may be sent into the middle of an iteration only if nobody is left who could finish it.
pub fn misplaced(
    world: &World<Symbolic>,
    promises: &Promises,
    rank: Rank,
    group: usize,
    step: Step,
) -> Verdict<Option<Ending>> {
    // A step that is still to come has no survivors either.
    let is_lost =
        promises.has_reached(world, group, step) && !promises.has_survivor(world, group, step);
    require(is_lost, Rule::Interfaces, || {
        format!("rank {rank} was sent to mid-iteration, at step {step}")
    })?;
    Ok(Some(Ending::IterationLost))
}

/// Processes that remember nothing may start the job again, but only if nobody is left who remembers.
pub fn started_over(world: &World<Symbolic>, causes: &Causes) -> Verdict<Option<Ending>> {
    let remembers =
        |&host: &Host| world.view_of(host).is_some_and(|view| causes.is_of_the_run(view));
    let witness = (0..world.cluster.hosts.len() as Host).find(remembers);
    require(witness.is_none(), Rule::OneRun, || {
        format!("a rival run began, with {witness:?} alive")
    })?;
    Ok(Some(Ending::StartedOver))
}
