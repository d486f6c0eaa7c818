//! Every interleaving of the rules for followers, which `journal/design/followers.md` states.
//!
//! This is a model of the rules and not of the code, which the simulator checks. There is no network and no clock: any
//! replica may be left out at any moment, and any rank may take no turn for as long as the others can go on. A view change and
//! a commit are one turn each, which the other models justify.
//!
//! Faults are bounded, and every other turn gets something done. So every path ends, which a test checks, and to show progress
//! it is enough that each ends with the job finished and whole.

mod feed;
mod iteration;
mod views;
mod world;

use stateright::{Model, Property};

use self::world::{Set, Stage, members};
pub use self::world::{Violation, World};

/// The shape of a job, and the bounds of its exploration. Each rank has a host of its own.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    /// How many replicas there are.
    pub replicas: u8,
    /// The ranks of a replica.
    pub shards: u8,
    /// How many replicas an iteration may lack.
    pub max_missing: u8,
    /// How many iterations the job makes.
    pub iterations: u8,
    /// How many sealed records a host has memory for.
    pub backlog: u8,
    /// How often a replica may be left out, a host may die, or the job may go back.
    pub faults: u8,
    /// A rule that is weakened, to show that it is needed.
    pub mutant: Option<Mutant>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// A rank adds what a late body has made to its next contribution.
    LateWorkIsKept,
    /// A rank that has returned runs its body before it has caught up.
    BodyBeforeCatchingUp,
    /// A late replica is left out whatever `max_missing` says.
    LeavesOutTooMany,
    /// An attempt goes on without a replica whose contribution some rank has seen.
    CarriesOverAfterASum,
    /// A follower applies a record before its seal has come.
    AppliesWithoutASeal,
    /// A seal fits the parts of any attempt at its iteration.
    SealFitsByCount,
    /// A follower takes any record with the next count, whichever state that began from.
    FollowsByCount,
    /// A follower goes on with the oldest record that is left.
    SkipsAGap,
    /// The pieces of any two snapshots fit together.
    PiecesOfAnySnapshot,
    /// A replica that was left out still counts as a holder after a commit.
    FollowerStaysAHolder,
    /// A replica counts as a holder as soon as it has returned.
    ReturnerIsAHolder,
    /// A commit waits rather than push out a record that a follower needs.
    FullBacklogHoldsCommits,
    /// Records are freed as soon as a view has every replica.
    FreesRecordsAtTheReturn,
    /// A rank that has returned stays in, though the records that it needs have gone.
    ReturnerNeverStepsOut,
}

/// One thing that happens. A `usize` is a rank.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Turn {
    Enter(usize),
    Call(usize),
    Vote(usize),
    Commit,
    Update(usize),
    Fetch(usize),
    Apply(usize),
    TakeSnapshot(usize),
    FetchPiece(usize),
    Ask(usize),
    Admit(usize),
    StepOut(usize),
    LeaveOut(usize),
    Kill(usize),
    GoBack,
    /// Nothing happens, and something should.
    Wait,
}

type Successors = Vec<(Turn, World)>;

impl Job {
    fn has(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn ranks(&self) -> impl Iterator<Item = usize> + use<> {
        0..usize::from(self.replicas * self.shards)
    }

    fn all_replicas(&self) -> Set {
        (1 << self.replicas) - 1
    }

    fn replica_of(&self, rank: usize) -> u8 {
        rank as u8 / self.shards
    }

    fn ranks_of(&self, replicas: Set) -> Set {
        self.ranks().filter(|&it| replicas >> self.replica_of(it) & 1 == 1).map(|it| 1 << it).sum()
    }

    /// The ranks that have this one's shard, itself included.
    fn peers(&self, rank: usize) -> impl Iterator<Item = usize> + use<> {
        let shards = usize::from(self.shards);
        self.ranks().filter(move |it| it % shards == rank % shards)
    }

    fn is_present(&self, world: &World, rank: usize) -> bool {
        world.present >> self.replica_of(rank) & 1 == 1
    }

    /// Whether these ranks hold every shard.
    fn covers(&self, ranks: Set) -> bool {
        (0..self.shards.into()).all(|shard| self.peers(shard).any(|it| ranks >> it & 1 == 1))
    }

    fn is_stalled(&self, world: &World) -> bool {
        let missing = self.replicas - world.present.count_ones() as u8;
        missing > self.max_missing && !self.has(Mutant::LeavesOutTooMany)
            || !self.covers(self.ranks_of(world.present) & world.holders)
    }

    fn successors(&self, world: &World) -> Successors {
        let mut out = Successors::new();
        for rank in self.ranks() {
            out.extend(self.iterate(world, rank));
            self.follow(world, rank, &mut out);
        }
        out.extend(self.commit(world));
        self.repairs(world, &mut out);
        let stuck = self.find_stuck(world, &out);
        if world.faults < self.faults {
            self.faults(world, &mut out);
        }
        for (_, next) in &mut out {
            next.violation = next.violation.or_else(|| self.check(next));
        }
        out.extend(stuck.map(|it| (Turn::Wait, World { violation: Some(it), ..world.clone() })));
        out
    }

    /// What must hold in every state. A commit and an update check the rest.
    fn check(&self, world: &World) -> Option<Violation> {
        let holds_head = |&rank: &usize| world.ranks[rank].will_have() == Some(world.head());
        let mut states = self.ranks().filter_map(|rank| world.ranks[rank].state);
        let is_near = |rank: usize| {
            world.ranks[rank].state.is_some_and(|it| world.count - it.name.count <= self.backlog)
        };
        if states.any(|it| world.is_in_history(it.name) && it != world.state_after(it.name.count)) {
            Some(Violation::StatesDiffer)
        } else if !self.covers(self.ranks().filter(holds_head).map(|it| 1 << it).sum()) {
            Some(Violation::StateIsLost)
        } else if !members(world.holders).all(|it| holds_head(&it)) {
            Some(Violation::HolderLacksTheState)
        } else if world.ranks.iter().any(|it| it.sealed().count() > self.backlog.into()) {
            Some(Violation::BacklogOverflows)
        } else if !world.had_loss && self.ranks().any(|it| self.must_heal(world, it) && is_near(it))
        {
            Some(Violation::HealsForNoNeed)
        } else {
            None
        }
    }

    /// `turns` are all that can happen without another fault.
    fn find_stuck(&self, world: &World, turns: &Successors) -> Option<Violation> {
        let present = self.ranks_of(world.present);
        let is_whole = world.present == self.all_replicas()
            && self.ranks().all(|it| world.ranks[it].will_have() == Some(world.head()));
        let is_work = |(turn, _): &(Turn, World)| match *turn {
            Turn::Enter(it) | Turn::Call(it) | Turn::Vote(it) | Turn::Update(it) => {
                present >> it & 1 == 1
            }
            turn => turn == Turn::Commit,
        };
        let could_work = world.count < self.iterations
            && !self.is_stalled(world)
            && present & !world.holders == 0;
        if could_work && !turns.iter().any(is_work) {
            Some(Violation::WaitsForAFollower)
        } else {
            let is_finished = is_whole && world.count == self.iterations;
            (turns.is_empty() && !is_finished).then_some(Violation::Hangs)
        }
    }

    /// Whether a rank runs a body from a state that it has come to in this way.
    fn contributes(&self, world: &World, was_healed: bool) -> bool {
        let mut ranks = world.ranks.iter().filter(|it| it.stage == Stage::Body);
        ranks.any(|it| it.has_followed && it.was_healed == was_healed)
    }
}

impl Model for Job {
    type State = World;
    type Action = (Turn, World);

    fn init_states(&self) -> Vec<World> {
        vec![World::first(self.all_replicas(), self.ranks_of(self.all_replicas()))]
    }

    fn actions(&self, world: &World, actions: &mut Successors) {
        if world.violation.is_none() {
            *actions = self.successors(world);
        }
    }

    fn next_state(&self, _: &World, (_, next): Self::Action) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no rule is violated", |_, it: &World| it.violation.is_none()),
            Property::sometimes(RETURNS_WITHOUT_A_HEAL, |job: &Job, it| job.contributes(it, false)),
            Property::sometimes(FOLLOWS_FROM_A_SNAPSHOT, |job: &Job, it| job.contributes(it, true)),
        ]
    }
}

/// The names of the properties that show that the rules are not safe merely because nobody follows.
pub const RETURNS_WITHOUT_A_HEAL: &str = "a follower contributes again, with no heal";
/// See [`RETURNS_WITHOUT_A_HEAL`].
pub const FOLLOWS_FROM_A_SNAPSHOT: &str = "a rank loads a snapshot, follows, and contributes";
