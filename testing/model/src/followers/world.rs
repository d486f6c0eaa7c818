//! The state of the model of followers.

const MAX_RANKS: usize = 6;
const MAX_ITERATIONS: usize = 4;

/// Ranks or replicas, a bit each.
pub type Set = u8;

pub(super) fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_RANKS).filter(move |it| set >> it & 1 == 1)
}

/// A sum is the set of replicas in it, since that fixes its bits.
pub(super) type Sum = Set;

/// The name of a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Name {
    /// How many iterations it has.
    pub count: u8,
    /// The view that committed the last of them.
    pub epoch: u8,
}

/// What a rank has in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    /// What the rank takes it for.
    pub name: Name,
    /// What it is: the sum that was applied in each iteration. Only the checks read this.
    pub sums: [Sum; MAX_ITERATIONS],
}

/// What leads from one state to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Record {
    pub from: Name,
    pub to: Name,
    pub sum: Sum,
}

impl State {
    pub fn after(mut self, record: Record) -> State {
        self.sums[usize::from(record.to.count) - 1] = record.sum;
        State { name: record.to, ..self }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    /// Outside any attempt. Only here can a rank apply a record, or take or load a snapshot.
    #[default]
    Between,
    Body,
    /// The body runs on, though its attempt has ended or goes on without it.
    LateBody,
    /// It has contributed. `is_sound`: from the job's state, and for this iteration alone.
    Called {
        is_sound: bool,
    },
    /// It has had the sum, and has voted.
    Voted {
        is_sound: bool,
        record: Record,
    },
    /// The attempt has committed, and `update` has yet to run.
    Due(Record),
}

/// A rank, and what its agent keeps for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rank {
    pub stage: Stage,
    pub state: Option<State>,
    /// It has asked to return.
    pub asks: bool,
    /// What it offers: the record of its open attempt, sealed ones by the count that they begin from, and a snapshot.
    pub open: Option<Record>,
    pub backlog: [Option<Record>; MAX_ITERATIONS],
    pub snapshot: Option<State>,
    /// What it has fetched: a record without its seal, and the snapshot whose first half it has.
    pub fetched: Option<Record>,
    pub piece: Option<State>,
    /// Only a mutant sets this.
    pub has_late_work: bool,
    /// Since it last contributed. Only the checks read these.
    pub has_followed: bool,
    pub was_healed: bool,
}

impl Rank {
    pub fn sealed(&self) -> impl Iterator<Item = Record> + use<> {
        self.backlog.into_iter().flatten()
    }

    /// The state that it has, once an `update` that is due has run.
    pub fn will_have(&self) -> Option<Name> {
        match self.stage {
            Stage::Due(record) => Some(record.to),
            _ => self.state.map(|it| it.name),
        }
    }

    pub fn end_attempt(&mut self) {
        match self.stage {
            Stage::Body => self.stage = Stage::LateBody,
            Stage::Called { .. } | Stage::Voted { .. } => {
                (self.stage, self.open) = (Stage::Between, None);
            }
            Stage::Between | Stage::LateBody | Stage::Due(_) => {}
        }
    }
}

/// What must never happen. The first five break the five promises, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two ranks have states of one name, with different bits.
    StatesDiffer,
    /// A committed sum is not that of the reported members.
    SumIsNotOfItsMembers,
    /// A committed sum has a contribution that was made for another iteration, or from another state.
    StaleContribution,
    /// A rank applies an iteration to any state but the one that it began from.
    OutOfOrder,
    /// An iteration lacks more than `max_missing`, or a rank applies one that has not committed.
    Partial,
    /// No rank has some shard of the job's state.
    StateIsLost,
    /// A heal, a drain, a kill or a checkpoint could count on a rank that lacks the job's state.
    HolderLacksTheState,
    /// A host keeps more records than it has memory for.
    BacklogOverflows,
    /// A follower must heal though no host has died, and it is no further behind than the backlog reaches.
    HealsForNoNeed,
    /// The replicas that take part can't go on until a follower does something.
    WaitsForAFollower,
    /// Nothing more can happen, and the job has not finished with every rank in it.
    Hangs,
}

/// All ranks, the view, and the job's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub(super) ranks: [Rank; MAX_RANKS],
    pub(super) epoch: u8,
    /// The ranks that are no members, and the replicas that have none of those, and so take part.
    pub(super) dropped: Set,
    pub(super) present: Set,
    /// The ranks that the view counts as holding the job's state.
    pub(super) holders: Set,
    /// How many iterations have committed, and what each has done.
    pub(super) count: u8,
    pub(super) history: [Option<Record>; MAX_ITERATIONS],
    pub(super) faults: u8,
    /// A host has died, or the job has gone back.
    pub(super) had_loss: bool,
    /// What the last turn has broken.
    pub violation: Option<Violation>,
}

impl World {
    pub(super) fn first(present: Set, holders: Set) -> World {
        let mut world = World { present, holders, ..World::default() };
        members(holders).for_each(|it| world.ranks[it].state = Some(State::default()));
        world
    }

    /// The fold of the job's first `count` iterations.
    pub(super) fn state_after(&self, count: u8) -> State {
        self.history.into_iter().take(count.into()).flatten().fold(State::default(), State::after)
    }

    pub(super) fn head(&self) -> Name {
        self.state_after(self.count).name
    }

    pub(super) fn is_in_history(&self, name: Name) -> bool {
        self.state_after(name.count).name == name
    }

    /// The world after one rank has changed.
    pub(super) fn with(&self, rank: usize, change: impl FnOnce(&mut Rank)) -> World {
        let mut next = self.clone();
        change(&mut next.ranks[rank]);
        next
    }
}
