//! The application that the simulated ranks run: rounds of computing and calling, over and over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use driftsum_protocol::{Collective, Group, Rank, Signature, Splits, Step};

use crate::memory::{StepName, digest};
use crate::world::DiskTraits;

/// One call of a round, made by every rank of its group.
#[derive(Clone, Debug)]
pub struct Planned {
    /// An index into [`Program::groups`].
    pub group: usize,
    pub signature: Signature,
    /// A rank that makes a different call by mistake, and that call.
    pub mismatch: Option<(Rank, Signature)>,
}

/// The sizes that the group's rank `index` gives with a call. They look random, are 0 for a third of the pairs, and
/// are otherwise up to the signature's count. If that is odd, one rank of an all-to-all expects an element too many.
pub fn splits(signature: &Signature, index: usize, ranks: usize) -> Splits {
    let size = |from: usize, to: usize| match digest((signature.count, from, to)) {
        bits if bits % 3 == 0 => 0,
        bits => bits / 3 % (signature.count + 1),
    };
    let each = |size: &dyn Fn(usize) -> u64| (0..ranks).map(size).collect();
    match signature.collective {
        Collective::UnevenAllGather { .. } => {
            Splits { sends: Vec::new(), receives: each(&|from| size(from, 0)) }
        }
        Collective::UnevenAllToAll => {
            let mistaken = [0, 1].map(|end| digest((signature.count, end)) as usize % ranks);
            let extra = |from| signature.count % 2 * u64::from([from, index] == mistaken);
            let receives = each(&|from| size(from, index) + extra(from));
            Splits { sends: each(&|to| size(index, to)), receives }
        }
        _ => Splits::default(),
    }
}

/// The calls between one compute and the next. In a transactional job, a round is an iteration.
#[derive(Clone, Debug)]
pub struct Round {
    pub calls: Vec<Planned>,
    /// How many of them may be unanswered at once.
    pub window: usize,
    /// The calls that follow the iteration, outside it.
    pub after: Vec<Planned>,
}

/// Ranks that take longer to compute.
#[derive(Clone, Debug)]
pub struct Lateness {
    pub ranks: Vec<Rank>,
    pub rounds: Range<u64>,
    pub delay: Duration,
}

/// How the training loop of a transactional job behaves.
#[derive(Clone, Debug, Default)]
pub struct Training {
    /// The calls that every process makes before its first iteration.
    pub set_up: Vec<Planned>,
    /// The sizes of the pieces in which a rank's state travels, in bytes.
    pub state: Vec<u64>,
    /// How long `load` takes, and `update`.
    pub load: Duration,
    pub update: Duration,
    /// Whether a rank waits for all its results before it leaves an iteration's block.
    pub waits_for_results: bool,
    /// A worker thread submits the calls, so those of an aborted attempt may be submitted during the next.
    pub has_worker: bool,
    /// Ranks ask who takes part, before some of their calls.
    pub reads_members: bool,
    /// A blocking call of the world that begins a body holds among fewer replicas too, as `Replica`'s own first call does.
    pub keeps_first_result: bool,
    /// Only a job with checkpoints uses it.
    pub disk: DiskTraits,
    /// Set if ranks can follow.
    pub hooks: Option<Hooks>,
}

/// How a program records its iterations for followers.
#[derive(Clone, Copy, Debug)]
pub struct Hooks {
    pub record_bytes: u64,
    /// The percentage of records and snapshots that a rank can't make.
    pub failures: u64,
}

/// What every rank runs.
#[derive(Clone, Debug)]
pub struct Program {
    /// The world comes first. Those that the library makes for itself are added as they come up.
    pub groups: Vec<Group>,
    /// Present if the job is transactional.
    pub training: Option<Training>,
    /// Repeated until `rounds` have been run.
    pub cycle: Vec<Round>,
    pub rounds: u64,
    pub compute: Duration,
    /// The upper limit of a random addition to `compute`.
    pub compute_jitter: Duration,
    pub lateness: BTreeMap<usize, Lateness>,
    /// A rank makes its calls to these groups first in each round, and goes on without their answers, as a pipeline
    /// posts its receives.
    pub posted_ahead: BTreeSet<(Rank, usize)>,
    /// Ranks join a group for a call, and leave it whenever it has none in flight, as they do for a message's tag.
    pub leaves_groups: bool,
    /// Most sums are in place, on shared arrays that the agent may store into.
    pub has_shared_arrays: bool,
    /// How fast a rank copies to and from shared memory.
    pub copy_bytes_per_s: f64,
    /// How much input a rank copies before it tells its agent.
    pub copy_chunk_bytes: u64,
}

impl Program {
    pub fn round(&self, round: u64) -> &Round {
        &self.cycle[(round % self.cycle.len() as u64) as usize]
    }

    /// In a plain job: the round in which the world makes a step, and the call's position in that round.
    pub fn locate(&self, step: Step) -> Option<(u64, usize)> {
        let rounds = (0..).zip(&self.cycle);
        let calls = rounds.flat_map(|(round, it)| {
            let positions = it.calls.iter().enumerate().filter(|(_, call)| call.group == 0);
            positions.map(move |(position, _)| (round, position))
        });
        let calls = Vec::from_iter(calls);
        let cycles = step.checked_div(calls.len() as u64)?;
        let (round, position) = calls[(step % calls.len() as u64) as usize];
        Some((cycles * self.cycle.len() as u64 + round, position))
    }

    /// The groups that the program itself calls.
    pub fn own_groups(&self) -> impl Iterator<Item = (usize, &Group)> {
        let set_up = self.training.iter().flat_map(|training| &training.set_up);
        let calls = self.cycle.iter().flat_map(|round| round.calls.iter().chain(&round.after));
        let count = calls.chain(set_up).map(|call| call.group + 1).max().unwrap_or(0);
        self.groups.iter().enumerate().take(count)
    }

    /// A group's index in `groups`, where it is added if it is new.
    pub fn index_of(&mut self, group: &Group) -> usize {
        self.groups.iter().position(|known| known == group).unwrap_or_else(|| {
            self.groups.push(group.clone());
            self.groups.len() - 1
        })
    }

    /// Whether a group has every rank that holds the same shard as this one.
    pub fn spans_shard(&self, group: usize, rank: Rank, replica_size: u32) -> bool {
        let world = rank % replica_size..self.groups[0].ranks.len() as Rank;
        world.step_by(replica_size as usize).all(|it| self.groups[group].index_of(it).is_some())
    }

    /// Whether its ranks can follow.
    pub fn has_hooks(&self) -> bool {
        self.training.iter().any(|it| it.hooks.is_some())
    }

    /// See [`Training::reads_members`].
    pub fn reads_members_before(&self, rank: Rank, step: StepName) -> bool {
        self.training.iter().any(|it| it.reads_members) && digest((rank, step)).is_multiple_of(4)
    }

    /// See [`Program::has_shared_arrays`].
    pub fn lends_array(&self, rank: Rank, step: StepName, signature: &Signature) -> bool {
        self.has_shared_arrays
            && matches!(signature.collective, Collective::AllReduce(_))
            && signature.count > 0
            && !digest((step, rank)).is_multiple_of(8)
    }

    /// See [`Training::keeps_first_result`].
    pub fn is_kept(&self, step: StepName) -> bool {
        let Round { calls, window, .. } = self.round(step.iteration);
        self.training.iter().any(|it| it.keeps_first_result)
            && (step.epoch.is_some() && step.group == 0 && step.index == 0)
            && (*window == 1 && self.posted_ahead.is_empty())
            && calls.first().is_some_and(|first| first.group == 0)
    }

    pub fn extra_delay(&self, rank: Rank, round: u64) -> Duration {
        let applies = |late: &&Lateness| late.rounds.contains(&round) && late.ranks.contains(&rank);
        self.lateness.values().filter(applies).map(|late| late.delay).sum()
    }

    pub fn copy_time(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.copy_bytes_per_s)
    }
}
