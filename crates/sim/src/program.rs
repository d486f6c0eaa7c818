//! The application that the simulated ranks run: rounds of computing and calling, over and over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use driftsum_protocol::{Group, Moment, Rank, Signature, Step};

/// One call of a round, made by every rank of its group.
#[derive(Clone, Debug)]
pub struct Planned {
    /// An index into [`Program::groups`].
    pub group: usize,
    pub signature: Signature,
    /// A rank that asks for something else, by mistake.
    pub deviant: Option<(Rank, Signature)>,
}

/// The calls between one spell of computing and the next.
#[derive(Clone, Debug)]
pub struct Round {
    pub calls: Vec<Planned>,
    /// Whether they form one iteration. Otherwise each is its own.
    pub is_iteration: bool,
    /// How many of them may be unanswered at once.
    pub window: usize,
}

/// Ranks that take longer to compute.
#[derive(Clone, Debug)]
pub struct Lateness {
    pub ranks: Vec<Rank>,
    pub rounds: Range<u64>,
    pub delay: Duration,
}

/// A view has shown a group without any member.
#[derive(Clone, Debug)]
pub struct Halt {
    /// An index into [`Program::groups`].
    pub group: usize,
    /// The step at which it stopped.
    pub step: Step,
    /// The first step since then to which a member has contributed in its proper round.
    pub made_up: Option<Step>,
    /// It has ended for good, so every call from `step` on fails.
    pub lost: bool,
}

/// The habits of a program that is a training loop.
///
/// Its round is its own count of iterations, and it calls at whatever steps the library gives it. Any other program is
/// tied to steps: each has its round, and a newcomer makes up the rounds that one of its groups has missed.
#[derive(Clone, Copy, Debug)]
pub struct Training {
    /// It leaves a block once all results are in, and not at the last call.
    pub waits_in_block: bool,
    /// It skips its compute if any of its groups lags, and not only if the world does.
    pub reads_every_lag: bool,
}

/// What every rank runs.
#[derive(Clone, Debug)]
pub struct Program {
    /// The world comes first.
    pub groups: Vec<Group>,
    pub training: Option<Training>,
    /// The groups that ranks no longer call.
    pub abandoned: BTreeSet<usize>,
    /// Where groups have stood still for lack of any member, and so may have missed rounds.
    pub halts: Vec<Halt>,
    /// Repeated until `rounds` have been run.
    pub cycle: Vec<Round>,
    pub rounds: u64,
    pub compute: Duration,
    /// The most that chance adds to `compute`.
    pub compute_jitter: Duration,
    pub lateness: BTreeMap<usize, Lateness>,
    /// How fast a rank copies to and from shared memory.
    pub copy_bytes_per_s: f64,
    /// How much input a rank copies before it tells its agent.
    pub copy_chunk_bytes: u64,
    /// The size of the state that newcomers take from a live rank, if they take any.
    pub state_bytes: Option<u64>,
}

impl Program {
    pub fn round(&self, round: u64) -> &Round {
        &self.cycle[(round % self.cycle.len() as u64) as usize]
    }

    /// The step of a group's first call at or after the start of `round`.
    pub fn first_step(&self, group: usize, round: u64) -> Step {
        let count = |rounds: &[Round]| {
            rounds.iter().flat_map(|round| &round.calls).filter(|call| call.group == group).count()
        };
        let (cycles, rest) = (round / self.cycle.len() as u64, round as usize % self.cycle.len());
        cycles * count(&self.cycle) as u64 + count(&self.cycle[..rest]) as u64
    }

    /// The round in which a group makes a step, and the call. Nothing if the group makes no calls.
    pub fn locate(&self, group: usize, step: Step) -> Option<(u64, &Planned)> {
        let per_cycle = self.first_step(group, self.cycle.len() as u64);
        let skipped = step.checked_div(per_cycle)? * self.cycle.len() as u64;
        let rounds = (skipped..).zip(&self.cycle);
        let calls = rounds.flat_map(|(at, round)| round.calls.iter().map(move |call| (at, call)));
        calls.filter(|(_, call)| call.group == group).nth((step % per_cycle) as usize)
    }

    /// The moment at which a round begins.
    pub fn moment(&self, round: u64) -> Moment {
        let calls_world = |at: &u64| self.round(*at).calls.iter().any(|call| call.group == 0);
        let since = (0..round).rev().take_while(|at| !calls_world(at));
        let blocks = since.filter(|&at| self.round(at).is_iteration).count() as u64;
        Moment { world: self.first_step(0, round), blocks }
    }

    /// The round that moves the clock on from `moment`.
    pub fn round_at(&self, moment: Moment) -> u64 {
        let before = moment.world.checked_sub(1).and_then(|step| self.locate(0, step));
        let mut rounds = before.map_or(0, |(round, _)| round)..self.rounds;
        rounds.find(|round| self.moment(round + 1) > moment).unwrap_or(self.rounds)
    }

    pub fn halts_of(&self, group: usize) -> impl Iterator<Item = &Halt> {
        self.halts.iter().filter(move |halt| halt.group == group)
    }

    /// Whether a call to this step can only fail, whichever iteration it is made in.
    pub fn is_lost(&self, group: usize, step: Step) -> bool {
        self.halts_of(group).any(|halt| halt.lost && step >= halt.step)
    }

    pub fn extra_delay(&self, rank: Rank, round: u64) -> Duration {
        let applies = |late: &&Lateness| late.rounds.contains(&round) && late.ranks.contains(&rank);
        self.lateness.values().filter(applies).map(|late| late.delay).sum()
    }

    pub fn copy_time(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.copy_bytes_per_s)
    }
}
