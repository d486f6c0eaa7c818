//! The state of the model of runs.

use std::hash::{Hash, Hasher};

const MAX_HOSTS: usize = 5;
const MAX_VIEWS: usize = 4;
pub(super) const LAST_ITERATION: u8 = 2;

/// Hosts or places, a bit each.
pub type Set = u8;

pub(super) fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_HOSTS).filter(move |it| set >> it & 1 == 1)
}

pub(super) fn subsets(set: Set) -> impl Iterator<Item = Set> {
    (1..=set).filter(move |it| it & !set == 0)
}

pub(super) fn size(set: Set) -> u8 {
    set.count_ones() as u8
}

/// The name of a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    /// How many iterations it has.
    pub count: u8,
    /// The view that committed the last of them.
    pub view: u8,
}

/// What a rank has when its program starts.
pub(super) const CHECKPOINT: Name = Name { count: 0, view: 0 };

impl Name {
    pub(super) fn after(self, view: u8) -> Name {
        Name { count: self.count + 1, view }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Life {
    Up,
    Down,
    Finished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Host {
    pub life: Life,
    /// The view in which its agent votes.
    pub view: Option<u8>,
    pub place: Option<u8>,
    pub state: Option<Name>,
    /// What its state becomes if its vote commits.
    pub vote: Option<Name>,
    /// The newest state that it knows of, after the generation of the run in which it learnt that.
    pub known: (u8, Name),
    /// It has booted, and has been in no view since.
    pub forgot: bool,
}

impl Host {
    pub const BOOTED: Host = Host {
        life: Life::Up,
        view: None,
        place: None,
        state: None,
        vote: None,
        known: (0, CHECKPOINT),
        forgot: true,
    };

    pub fn holds(&self, name: Name) -> bool {
        self.state == Some(name) || self.vote == Some(name)
    }

    pub fn is_in(&self, places: Set) -> bool {
        self.place.is_some_and(|it| places >> it & 1 == 1)
    }

    /// Learns a run's newest commit, which decides its vote.
    pub fn learn(&mut self, generation: u8, head: Name) {
        if self.vote.take() == Some(head) {
            self.state = Some(head);
        }
        (self.known, self.forgot) = ((generation, head), false);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct View {
    /// What the hosts can tell of the run's age.
    pub generation: u8,
    /// Its true age, which only the checks read.
    pub run: u8,
    /// How many agents vote in it.
    pub agents: u8,
    pub present: Set,
    pub voted: Set,
    /// The last commit.
    pub head: Name,
    /// Nobody knows the count of commits, so the run makes no more.
    pub is_over: bool,
}

/// What must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A run commits after a newer one has formed.
    TwoRunsCommit,
    /// A commit doesn't follow the newest.
    HistoryForks,
    /// A run forms after all ranks of the last commit have finished.
    FinishedJobRunsAgain,
    /// A formation passes over a living state, though nobody has given up on a host.
    GoesBackWhileTheStateLives,
    /// A live rank throws away the last copy of a shard of the newest state.
    LiveStateIsDropped,
}

/// All hosts and views, and what the checks need of the past.
#[derive(Clone, Debug, PartialEq)]
pub struct World {
    pub(super) hosts: [Host; MAX_HOSTS],
    /// The hosts that exist.
    listed: Set,
    pub(super) views: [View; MAX_VIEWS],
    pub(super) last_view: u8,
    pub(super) faults: u8,
    pub(super) last_run: u8,
    pub(super) newest: Name,
    pub(super) gave_up: bool,
    /// The hosts that committed the last iteration.
    pub(super) finishers: Set,
    /// What the last turn has broken.
    pub violation: Option<Violation>,
}

impl World {
    pub(super) fn first(places: u8, spares: u8) -> World {
        let spare = Host { known: (1, CHECKPOINT), forgot: false, ..Host::BOOTED };
        let mut hosts = [spare; MAX_HOSTS];
        for (place, host) in (0..places).zip(&mut hosts) {
            (host.view, host.place, host.state) = (Some(0), Some(place), Some(CHECKPOINT));
        }
        let mut views = [View::default(); MAX_VIEWS];
        views[0] = View { generation: 1, agents: places, present: (1 << places) - 1, ..views[0] };
        World {
            hosts,
            listed: (1 << (places + spares)) - 1,
            views,
            last_view: 0,
            faults: 0,
            last_run: 0,
            newest: CHECKPOINT,
            gave_up: false,
            finishers: 0,
            violation: None,
        }
    }

    pub(super) fn those(&self, test: impl Fn(&Host) -> bool) -> Set {
        members(self.listed).filter(|&it| test(&self.hosts[it])).map(|it| 1 << it).sum()
    }
}

/// The checker visits one world of each hash. Hosts are interchangeable, and a view without voters no longer matters.
impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut hosts: [_; MAX_HOSTS] =
            std::array::from_fn(|it| (self.hosts[it], self.finishers >> it & 1));
        hosts.sort_unstable();
        let views: [_; MAX_VIEWS] = std::array::from_fn(|view| {
            self.hosts.iter().any(|it| it.view == Some(view as u8)).then_some(self.views[view])
        });
        (hosts, views, self.last_view, self.faults).hash(hasher);
        (self.last_run, self.newest, self.gave_up, self.violation).hash(hasher);
    }
}
