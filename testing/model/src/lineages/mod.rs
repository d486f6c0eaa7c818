//! Who may form a run, and which run is the newer, while hosts leave, boot again and bring other hostfiles.
//!
//! As in [`crate::runs`], any live hosts may act together at any time, which covers every split and pause. Every formation
//! may give the absent up. States, votes and files are left out: a run stands for its history. Views that nobody knows are
//! dropped, so the search ends with no bound on faults or views.

mod agreements;
mod world;

use stateright::{Model, Property};

use self::world::{Host, Set, View, members, size};
pub use self::world::{Violation, World};

/// The shape of a job. Each place has one rank.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    /// At most six.
    pub hosts: usize,
    /// The lines of the first hostfile. Any further hosts have a file that lists all.
    pub lines: usize,
    /// How many hosts have ranks.
    pub places: u8,
    /// How many ranks an iteration may lack.
    pub max_missing: u8,
    /// A rule that is weakened, and the violation which shows that it is needed.
    pub mutant: Option<(Mutant, Violation)>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// There are no electors. A seat is not absent if gossip says that its launcher has left.
    GossipExcuses,
    /// A host that has booted counts for the launcher that was listed.
    SeatsAreElectors,
    /// An elector that has booted counts on neither side, though a later view may have followed.
    BootsExcuse,
    /// An elector counts though it has agreed to add others.
    DoubtIsIgnored,
    /// More electors here than elsewhere are enough.
    MajorityIsEnough,
    /// A view retires hosts that may still commit.
    AnyViewRetires,
    /// Every view is taken to have most places.
    CountIgnoresClosed,
    /// The run with the greater number is the newer.
    NumbersDecide,
    /// Launchers don't compare their hostfiles.
    HostfilesMix,
}

/// What some hosts do.
pub type Turn = (&'static str, Set);

type Successors = Vec<(Turn, World)>;

impl Job {
    fn has(&self, mutant: Mutant) -> bool {
        self.mutant.is_some_and(|it| it.0 == mutant)
    }

    fn committers(&self) -> u8 {
        self.places - self.max_missing
    }

    /// So many hosts might commit, or change a view.
    fn enough(&self) -> u8 {
        let may_close =
            2 * self.committers() <= self.places && !self.has(Mutant::CountIgnoresClosed);
        let fewest_open = if may_close { self.committers() } else { self.places };
        let smallest_view = fewest_open / 2 + 1;
        self.committers().min(smallest_view / 2 + 1)
    }

    fn can_commit(&self, world: &World, at: usize) -> bool {
        let View { is_wedged, is_stranded, .. } = world.views[at];
        !is_wedged && !is_stranded && size(world.voters(at)) >= self.committers()
    }

    /// Only gossip tells one seat from another.
    fn is_symmetric(&self) -> bool {
        !self.has(Mutant::GossipExcuses)
    }

    /// Of hosts that are alike, it takes the first.
    fn subsets(&self, world: &World, set: Set) -> impl Iterator<Item = Set> + use<> {
        let is_twin = |&it: &usize| self.is_symmetric() && world.hosts[it] == world.hosts[it - 1];
        let twins: Set = members(set & set << 1).filter(is_twin).map(|it| 1 << it).sum();
        (0..=set).filter(move |it| it & !set == 0 && (it & twins) >> 1 & !it == 0)
    }

    fn may_meet(&self, world: &World, hosts: Set) -> bool {
        self.has(Mutant::HostfilesMix)
            || [0, hosts].contains(&(hosts & world.those(|it| it.has_long_file)))
    }

    fn host_turns(&self, world: &World, at: usize, out: &mut Successors) {
        let me = world.hosts[at];
        let with = |me| {
            let mut next = world.clone();
            next.hosts[at] = me;
            next
        };
        if !me.is_up {
            return out.push((("boots", 1 << at), with(Host { is_up: true, ..me })));
        }
        let elects = if self.has(Mutant::SeatsAreElectors) { me.elects } else { 0 };
        let mut down = with(Host { has_long_file: me.has_long_file, elects, ..Host::default() });
        out.push((("loses power", 1 << at), down.clone()));
        out.push((("loses its agent", 1 << at), with(Host { votes: false, ..me })));
        down.hosts[at].elects = 0;
        for view in (0..world.views.len()).filter(|it| me.elects >> it & 1 == 1) {
            down.views[view].electors -= 1;
        }
        let hears =
            |it: &&mut Host| self.has(Mutant::GossipExcuses) && me.votes && it.view == me.view;
        for peer in down.hosts.iter_mut().filter(hears) {
            peer.deaths[at] = peer.deaths[at].max((me.deaths[at] + 1) | 1);
        }
        out.push((("leaves in good order", 1 << at), down));
    }

    fn successors(&self, world: &World, out: &mut Successors) {
        (0..self.hosts).for_each(|it| self.host_turns(world, it, out));
        (0..world.views.len()).for_each(|it| self.changes(world, it, out));
        for hosts in self.subsets(world, world.those(|it| it.is_up)) {
            if size(hosts) >= self.committers() && self.may_meet(world, hosts) {
                self.form(world, hosts, out);
            }
        }
        for at in (0..world.views.len()).filter(|&it| !world.views[it].is_of_newest_run) {
            if self.can_commit(world, at) {
                out.push((("commit", world.voters(at)), World::broken(Violation::TwoRunsCommit)));
            }
        }
    }

    /// A view only ever loses voters and electors, so those that are too few for anything can be forgotten.
    fn tidy(&self, mut world: World) -> World {
        let may_count = [Mutant::SeatsAreElectors, Mutant::MajorityIsEnough, Mutant::BootsExcuse]
            .into_iter()
            .any(|it| self.has(it));
        for at in (0..world.views.len()).filter(|_| !may_count) {
            let (voters, electors) = (world.voters(at), world.electors(at));
            let (can_commit, view) = (self.can_commit(&world, at), &mut world.views[at]);
            let is_half = 2 * size(voters) == view.voters && view.voters > 0;
            let may_anchor = is_half && size(electors) >= self.enough();
            if 2 * size(voters) <= view.voters && !can_commit && !may_anchor {
                members(voters).for_each(|it| world.hosts[it].votes = false);
                *view = View { voters: 0, open: 0, is_wedged: false, is_stranded: false, ..*view };
                if size(electors) < self.enough() || view.electors - size(electors) >= self.enough()
                {
                    members(electors).for_each(|it| world.hosts[it].elects &= !(1 << at));
                    (view.electors, view.is_of_newest_term) = (0, false);
                }
            }
        }
        world.forget_views();
        if self.is_symmetric() {
            world.hosts[..self.hosts].sort();
        }
        world
    }
}

impl Model for Job {
    type State = World;
    /// Finding a turn takes most of the work of its outcome, so the two stay together.
    type Action = (Turn, World);

    fn init_states(&self) -> Vec<World> {
        let host = |at| {
            let has_long_file = (self.lines..self.hosts).contains(&at);
            Host { has_long_file, is_up: at < self.hosts, ..Host::default() }
        };
        vec![World { hosts: std::array::from_fn(host), views: Vec::new(), violation: None }]
    }

    fn actions(&self, world: &World, actions: &mut Successors) {
        if world.violation.is_none() {
            self.successors(world, actions);
        }
    }

    fn next_state(&self, _: &World, (_, next): Self::Action) -> Option<World> {
        Some(self.tidy(next))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let holds = |job: &Job, world: &World| match job.mutant {
            Some((_, sought)) => world.violation != Some(sought),
            None => world.violation.is_none(),
        };
        vec![Property::always("no rule is violated", holds)]
    }
}
