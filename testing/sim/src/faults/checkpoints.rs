//! Jobs that save themselves: their family of seeds, and what must hold of the runs that begin from their files.

use std::time::Duration;

use driftsum_protocol::view::View;
use driftsum_protocol::{Checkpoints, StateName};
use driftsum_simnet::Rng;

use super::draw::Case;
use super::history::Facts;
use super::{Rule, Verdict, launchers, require};
use crate::memory::symbolic::Symbolic;
use crate::trace::mark;
use crate::world::{DiskTraits, InjectedFault, World};

/// A formation may miss a file that is younger than this.
const SEEN_WITHIN: Duration = Duration::from_secs(4);

/// A transactional job under outages, whose disk may be slow, full or unsound.
pub fn draw(rng: &mut Rng) -> Case {
    let any = || if rng.chance(80) { launchers::outages(rng) } else { launchers::consents(rng) };
    let case = std::iter::repeat_with(any).find(|it| it.program.training.is_some());
    let mut case = case.expect("there is always another");
    let disk = DiskTraits {
        write: rng.micros(100, 1_000_000),
        failures: rng.pick(&[0, 0, 20]),
        damages: rng.pick(&[0, 0, 50]),
    };
    give_a_folder(&mut case, rng.micros(1000, 1_000_000), disk);
    case
}

pub fn give_a_folder(case: &mut Case, every: Duration, disk: DiskTraits) {
    case.cluster.settings.checkpoints = Some(Checkpoints { folder: 1, every });
    case.program.training.as_mut().expect("a plain job has no state to save").disk = disk;
}

/// The newest checkpoint that has been whole for `age`, and can be read.
pub fn newest(world: &World<Symbolic>, age: Duration) -> Option<StateName> {
    world.sound_files(age).whole(world.cluster.settings.replica_size?).next()
}

/// What was saved is never lost: no run begins from less than the newest checkpoint, or says that there is no state.
pub fn check_first_view(Facts { world, log }: Facts, view: &View) -> Verdict {
    // The plan's author, or the host that has to start it, may have been stopped since the folder was listed.
    let delays = log.intervals(|it| {
        use InjectedFault::*;
        matches!(it, Network(_) | Reject(_) | PauseHost(_) | PauseRank(_) | HangRank(_))
    });
    let lately = delays.iter().filter(|it| it.end.saturating_add(SEEN_WITHIN) >= world.now());
    let age = lately.map(|it| world.now() - it.start).max().unwrap_or_default() + SEEN_WITHIN;
    let (Some(saved), Some(replicas)) = (newest(world, age), &view.replicas) else { return Ok(()) };
    mark("a run begins beside a checkpoint".into());
    let is_right = match (replicas.ending(), view.origin.state) {
        // Ranks that have closed may have trained to the end, which must not be done again.
        (Some(_), _) => {
            world.program.rounds < u64::MAX
                || !log.intervals(|it| matches!(it, InjectedFault::CloseRank(_))).is_empty()
        }
        // An absent host may have saved the one iteration that the others do again.
        (None, Some(state)) => state.age() >= saved.age() || state.count + 1 >= saved.count,
        (None, None) => false,
    };
    require(is_right, Rule::Loss, || {
        format!("{:?} passes over the checkpoint {saved:?}", view.origin)
    })
}
