//! Every interleaving of the rules for offers, formations and spares, which `crates/protocol/SAFETY.md` states.
//!
//! This is a model of the rules, and the simulator checks the code. There is no network and no clock. Any set of live
//! hosts may act together at any moment, which covers every split, pause, firewall and wrong suspicion. A view change
//! is one turn, which the other models justify. So is a formation: one that fails half way is a [`Turn::Leave`] by each
//! host that had consented. It shows that recovery is possible, and not that it comes.

mod change;
mod formation;
mod host;
mod world;

use stateright::{Model, Property};

use self::world::{CHECKPOINT, LAST_ITERATION, Life, Name, Set, View, members, size};
pub use self::world::{Violation, World};

/// The shape of a job, and the bounds of its exploration. Each place has one rank.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    /// How many hosts have ranks.
    pub places: u8,
    /// How many more the hostfile lists.
    pub spares: u8,
    /// The ranks of a replica.
    pub shards: u8,
    /// How many ranks an iteration may lack.
    pub max_missing: u8,
    /// How many views there may be, in all runs together.
    pub views: u8,
    /// How often a host may lose power, a rank may die, or an agent may leave its run.
    pub faults: u8,
    /// A rule that is weakened, to show that it is needed.
    pub mutant: Option<Mutant>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// Any majority of the hostfile may form a run.
    MajorityOfTheHostfileDecides,
    /// The absent need only be too few to commit.
    OnlyCountsWhoCouldCommit,
    /// The absent need only be too few to change a view.
    OnlyCountsWhoCouldChangeAView,
    /// An absent host is taken for dead, so nobody has to give up on it.
    ResetsProveDeath,
    /// Every run starts from the checkpoint.
    FormationIgnoresMemory,
    /// A pending vote is no part of an offer.
    FormationIgnoresVotes,
    /// A host that has booted counts as knowing of no newer commit.
    BootedHostsAreTrusted,
    /// A host that gets no place in a formation stays in its old run.
    OldRunIsNotLeft,
    /// A host drops its state when it takes another place.
    StateGoesWithThePlace,
    /// A rank may forget a vote that stands.
    VoteCanBeFreed,
}

/// One thing that happens. A `usize` is a host.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Turn {
    Vote(usize),
    Commit { view: u8 },
    Update(usize),
    Heal(usize),
    Finish(usize),
    FreeVote(usize),
    PowerCut(usize),
    RankDies(usize),
    Boot(usize),
    Leave(usize),
    Change { hosts: Set, joiner: Option<(usize, u8)>, present: Set },
    Form { hosts: Set, from: Name, gives_up: bool },
}

type Successors = Vec<(Turn, World)>;

impl Job {
    fn has(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// Whether the ranks of `hosts` hold every shard of a state, if need be as pending votes.
    fn covers(&self, world: &World, hosts: Set, name: Name, by_votes: bool) -> bool {
        let holders = members(hosts)
            .map(|host| world.hosts[host])
            .filter(|it| it.state == Some(name) || by_votes && it.holds(name));
        let places = holders.filter_map(|it| it.place);
        (0..self.shards).all(|shard| places.clone().any(|place| place % self.shards == shard))
    }

    fn newest_lives(&self, world: &World) -> bool {
        self.covers(world, world.those(|it| it.life != Life::Down), world.newest, true)
    }

    /// Those of `places` whose whole replica is among them.
    fn whole_replicas(&self, places: Set) -> Set {
        let replicas = (0..self.places / self.shards)
            .map(|replica| ((1 << self.shards) - 1) << (replica * self.shards));
        replicas.filter(|replica| places & replica == *replica).sum()
    }

    /// Looks only at the first view, which saves most of the time.
    fn may_outlive_a_host(&self, world: &World) -> bool {
        let has_lost_a_place = size(world.those(|it| it.place.is_some())) < self.places;
        let has_dead_host = world.those(|it| it.life == Life::Down) != 0;
        let keeps_state = |(turn, _): &(Turn, World)| matches!(*turn, Turn::Form { from, gives_up: false, .. } if from == world.newest);
        (world.last_view == 0 && world.newest != CHECKPOINT && has_lost_a_place && has_dead_host)
            && self.successors(world).iter().any(keeps_state)
    }

    fn successors(&self, world: &World) -> Successors {
        let mut out = Successors::new();
        for host in members(world.those(|_| true)) {
            self.host_turns(world, host, &mut out);
        }
        for view in 0..=world.last_view {
            out.extend(commit(world, view));
        }
        if world.last_view + 1 < self.views {
            self.changes(world, &mut out);
            self.formations(world, &mut out);
        }
        if self.newest_lives(world) {
            for (turn, next) in &mut out {
                if !next.gave_up && !may_lose_state(world, *turn) && !self.newest_lives(next) {
                    next.violation = Some(Violation::LiveStateIsDropped);
                }
            }
        }
        out
    }
}

/// An iteration commits once every present rank has voted, while all of their agents are in the view.
fn commit(world: &World, number: u8) -> Option<(Turn, World)> {
    let view = world.views[number as usize];
    let committers =
        world.those(|it| it.life == Life::Up && it.view == Some(number) && it.is_in(view.present));
    let is_complete = committers.count_ones() == view.present.count_ones();
    if view.present == 0 || view.voted != view.present || !is_complete {
        return None;
    }
    let mut next = world.clone();
    next.newest = view.head.after(number);
    next.views[number as usize] = View { head: next.newest, voted: 0, ..view };
    next.finishers = if next.newest.count == LAST_ITERATION { committers } else { 0 };
    if view.run != world.last_run {
        next.violation = Some(Violation::TwoRunsCommit);
    } else if view.head != world.newest {
        next.violation = Some(Violation::HistoryForks);
    }
    Some((Turn::Commit { view: number }, next))
}

/// Whether the newest state may die in this turn through no fault of the rules. A formation has a check of its own.
fn may_lose_state(world: &World, turn: Turn) -> bool {
    match turn {
        Turn::PowerCut(_) | Turn::RankDies(_) | Turn::Form { .. } => true,
        // The rank's run has been succeeded, and what it learns there no longer counts.
        Turn::Update(host) | Turn::Heal(host) => {
            world.hosts[host].view.is_some_and(|it| world.views[it as usize].run != world.last_run)
        }
        // A rank has died after its vote.
        Turn::Commit { view } => {
            let voted = world.views[view as usize].voted;
            world.those(|it| it.view == Some(view) && it.is_in(voted) && it.state.is_none()) != 0
        }
        _ => false,
    }
}

impl Model for Job {
    type State = World;
    /// Finding a turn takes most of the work of its outcome, so the two stay together.
    type Action = (Turn, World);

    fn init_states(&self) -> Vec<World> {
        vec![World::first(self.places, self.spares)]
    }

    fn actions(&self, world: &World, actions: &mut Successors) {
        *actions = self.successors(world);
    }

    fn next_state(&self, _: &World, (_, next): Self::Action) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no rule is violated", |_, it: &World| it.violation.is_none()),
            Property::sometimes(OUTLIVES_A_HOST, Job::may_outlive_a_host),
        ]
    }
}

/// The name of the property that shows that the rules are not safe merely by never forming a run.
pub const OUTLIVES_A_HOST: &str = "a run forms beside a dead host, and keeps a trained state";
