//! The hosts, and the views that any of them knows of.

pub const MOST_HOSTS: usize = 6;

/// Some hosts, as bits.
pub type Set = u8;

pub fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..MOST_HOSTS).filter(move |it| set >> it & 1 == 1)
}

pub fn size(set: Set) -> u8 {
    set.count_ones() as u8
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host {
    pub has_long_file: bool,
    pub is_up: bool,
    /// The newest view in its launcher's record.
    pub view: Option<u8>,
    pub votes: bool,
    /// It has agreed to a later term since, and missed the outcome.
    pub is_in_doubt: bool,
    /// The views for which this launcher counts as an elector, as bits.
    pub elects: u16,
    /// What gossip says of each seat, under the rule that believes it. Odd means dead.
    pub deaths: [u8; MOST_HOSTS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct View {
    /// Whether no run has formed since, and whether no term has begun. Only the checks read these.
    pub is_of_newest_run: bool,
    pub is_of_newest_term: bool,
    pub lineage: u8,
    /// Stands for the generation and for the count of restarts. Both grow from run to run, and a boot resets both.
    pub number: u8,
    pub voters: u8,
    /// Less those that have said that they leave.
    pub electors: u8,
    /// The places that are not closed.
    pub open: u8,
    /// One of its committers has reported to a view change.
    pub is_wedged: bool,
    /// None of the last view's had.
    pub is_stranded: bool,
}

/// What must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A run can commit after a later one has formed.
    TwoRunsCommit,
    /// A host of the newest run leaves it for an older one, or a formation prefers an older one.
    OlderRunWins,
    /// A formation is sure that no later term has begun, and one has.
    IsWronglySure,
}

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(super) hosts: [Host; MOST_HOSTS],
    /// In the true order of their making.
    pub(super) views: Vec<View>,
    /// Nothing follows a world that has one.
    pub violation: Option<Violation>,
}

impl World {
    pub(super) fn broken(violation: Violation) -> World {
        World { hosts: Default::default(), views: Vec::new(), violation: Some(violation) }
    }

    pub(super) fn those(&self, test: impl Fn(&Host) -> bool) -> Set {
        (0..MOST_HOSTS).filter(|&it| test(&self.hosts[it])).map(|it| 1 << it).sum()
    }

    pub(super) fn view_of(&self, host: &Host) -> Option<View> {
        host.view.map(|it| self.views[it as usize])
    }

    pub(super) fn voters(&self, view: usize) -> Set {
        self.those(|it| it.votes && it.view == Some(view as u8))
    }

    pub(super) fn electors(&self, view: usize) -> Set {
        self.those(|it| it.elects >> view & 1 == 1)
    }

    /// These hosts merge their deaths, and see each other alive. Gives the seats that they take for dead.
    pub(super) fn gossip(&mut self, hosts: Set) -> Set {
        let mut dead = 0;
        for seat in 0..MOST_HOSTS {
            let word = members(hosts).map(|it| self.hosts[it].deaths[seat]).max().unwrap_or(0);
            let word = word + (word & hosts >> seat & 1);
            members(hosts).for_each(|it| self.hosts[it].deaths[seat] = word);
            dead |= (word & 1) << seat;
        }
        dead
    }

    /// Drops the views that no host knows, and numbers the rest anew.
    pub(super) fn forget_views(&mut self) {
        let is_known = |&at: &u8| self.those(|it| it.view == Some(at)) != 0;
        let kept = Vec::from_iter((0..self.views.len() as u8).filter(is_known));
        for host in &mut self.hosts {
            host.view = host.view.map(|at| kept.partition_point(|&it| it < at) as u8);
            host.elects = (0..).zip(&kept).map(|(new, old)| (host.elects >> old & 1) << new).sum();
        }
        let views = Vec::from_iter(kept.iter().map(|&it| self.views[it as usize]));
        let first = |lineage| views.iter().take_while(|it| it.lineage != lineage).count() as u8;
        self.views = views.iter().map(|&it| View { lineage: first(it.lineage), ..it }).collect();
    }
}
