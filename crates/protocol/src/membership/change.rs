//! What a view change is made from (wishes and wedge reports), and what it decides.
//!
//! Wishes and reports merge like sets, so they can travel by any route, any number of times.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::{Bits, Electorate};
use crate::view::{Cut, View};
use crate::{Card, Group, GroupId, Host, Incarnation, MAX_STEPS, Rank, Step};

/// The most bytes of groups that one view change may gather. It bounds what peers can make a host hold.
const MAX_REPORT_BYTES: usize = 64 << 20;

/// What hosts want of the next view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wishes {
    /// Hosts whose agents are known to be dead.
    pub dead: Bits,
    /// Hosts that nobody has heard from for `patience`. One that reports after all is a survivor.
    pub silent: Bits,
    /// Agents to admit, each in place of whichever agent its host has now.
    pub joins: BTreeMap<Host, Card>,
    /// Members that are known to be dead.
    pub drops: BTreeSet<Rank>,
    /// Ranks that are on their way back, but can't apply until the job moves. They are no reason for a change.
    pub returning: BTreeSet<Rank>,
    /// Members to drop if `max_missing` allows.
    pub late: BTreeSet<Rank>,
    /// Outsiders that have caught up.
    pub admits: BTreeMap<Rank, Incarnation>,
    /// A group waits to be listed. Every change lists all groups that are reported, so any will do.
    pub listing: bool,
}

impl Wishes {
    /// Adds other wishes, and says whether any is new.
    pub fn merge(&mut self, other: &Wishes) -> bool {
        let ranks = |it: &Wishes| it.drops.len() + it.returning.len() + it.late.len();
        let ranks_before = ranks(self);
        self.returning.extend(&other.returning);
        self.drops.extend(&other.drops);
        self.late.extend(&other.late);
        (ranks(self) > ranks_before)
            | (other.listing && !std::mem::replace(&mut self.listing, true))
            | self.dead.merge(&other.dead)
            | self.silent.merge(&other.silent)
            | merge_greatest(&mut self.joins, &other.joins)
            | merge_greatest(&mut self.admits, &other.admits)
    }

    pub(super) fn fits(&self, electorate: &Electorate) -> bool {
        let mut ranks =
            self.drops.iter().chain(&self.returning).chain(&self.late).chain(self.admits.keys());
        self.dead.fits(electorate.hosts())
            && self.silent.fits(electorate.hosts())
            && self.joins.iter().all(|(&host, card)| host < electorate.hosts() && card.fits())
            && ranks.all(|&rank| rank < electorate.world_size())
    }
}

/// Rival wishes for one place are settled arbitrarily. If the wrong one wins, the next view puts it right.
fn merge_greatest<V: Clone + Ord>(mine: &mut BTreeMap<u32, V>, theirs: &BTreeMap<u32, V>) -> bool {
    let mut changed = false;
    for (key, value) in theirs {
        if mine.get(key) < Some(value) {
            mine.insert(*key, value.clone());
            changed = true;
        }
    }
    changed
}

/// The wedge reports of some hosts, folded together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reports {
    /// The hosts that have wedged and reported.
    pub hosts: Bits,
    groups: BTreeMap<GroupId, GroupReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct GroupReport {
    /// The group, unless the view lists it already.
    unlisted: Option<Group>,
    /// The hosts that named it.
    hosts: Bits,
    /// The least of their reports.
    steps: Step,
}

impl Reports {
    /// One host's report. What it says of groups in which it takes no part is left out.
    pub fn of(view: &View, me: Host, prepared: Vec<(Group, Step)>) -> Reports {
        let hosts = Bits::from_iter([me]);
        let my_ranks = &view.layout.hosts()[me as usize];
        let mut groups = BTreeMap::new();
        for (group, steps) in prepared {
            if my_ranks.iter().any(|&rank| view.has(rank) && group.index_of(rank).is_some()) {
                let id = group.id();
                let unlisted = (!view.cuts.contains_key(&id)).then_some(group);
                groups.insert(id, GroupReport { unlisted, hosts: hosts.clone(), steps });
            }
        }
        Reports { hosts, groups }
    }

    /// Adds other reports, and says whether any is new.
    pub fn merge(&mut self, other: &Reports) -> bool {
        // A host reports once, so there is no news without a new host.
        if !self.hosts.merge(&other.hosts) {
            return false;
        }
        for (&id, theirs) in &other.groups {
            match self.groups.entry(id) {
                Entry::Vacant(entry) => drop(entry.insert(theirs.clone())),
                Entry::Occupied(mut entry) => {
                    let mine = entry.get_mut();
                    mine.hosts.merge(&theirs.hosts);
                    mine.steps = mine.steps.min(theirs.steps);
                }
            }
        }
        true
    }

    /// Whether reports from outside can be merged into these.
    pub(super) fn can_take(&self, other: &Reports, electorate: &Electorate) -> bool {
        let new = || other.groups.iter().filter(|(id, _)| !self.groups.contains_key(id));
        let bytes = |(_, report): (_, &GroupReport)| {
            let group = report.unlisted.as_ref().map_or(0, |g| 4 * g.ranks.len() + g.name.len());
            size_of::<GroupReport>() + electorate.hosts() as usize / 8 + group
        };
        other.hosts.fits(electorate.hosts())
            && other.groups.values().all(|report| report.hosts.fits(electorate.hosts()))
            && other.groups.values().all(|report| report.steps <= MAX_STEPS)
            && new().all(|(&id, report)| names_group(electorate, id, report.unlisted.as_ref()))
            && new().chain(&self.groups).map(bytes).sum::<usize>() <= MAX_REPORT_BYTES
    }

    /// Where each group stands once only `survivors` are left, for the groups in which that is news.
    fn cuts(&self, view: &View, survivors: &Bits) -> BTreeMap<GroupId, NewCut> {
        let listed =
            view.cuts.iter().filter(|(_, cut)| !cut.lost).map(|(id, cut)| (id, &cut.group));
        let unlisted = self.groups.iter().filter_map(|(id, r)| Some((id, r.unlisted.as_ref()?)));
        let mut cuts = BTreeMap::new();
        for (&id, group) in listed.chain(unlisted) {
            let members = group.ranks.iter().filter(|&&rank| view.has(rank));
            let taking_part: Bits = members.map(|&rank| view.layout.home(rank)).collect();
            let surviving = taking_part.minus(&taking_part.minus(survivors));
            // If nobody took part, no step was made and the previous cut is still exact.
            let lost = surviving.is_empty() && !taking_part.is_empty();
            // A survivor that has never heard of the group has acknowledged nothing in it.
            let report = self.groups.get(&id).filter(|r| surviving.minus(&r.hosts).is_empty());
            let least = report.filter(|_| !lost).map_or(0, |report| report.steps);
            let steps = least.max(view.cut(id));
            let unlisted = (!view.cuts.contains_key(&id)).then(|| group.clone());
            if lost || steps != view.cut(id) || unlisted.is_some() {
                cuts.insert(id, NewCut { unlisted, steps, lost });
            }
        }
        cuts
    }
}

fn names_group(electorate: &Electorate, id: GroupId, unlisted: Option<&Group>) -> bool {
    let listed = electorate.view.cuts.contains_key(&id);
    unlisted.map_or(listed, |g| !listed && g.fits(electorate.world_size()) && g.id() == id)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct NewCut {
    unlisted: Option<Group>,
    steps: Step,
    lost: bool,
}

/// The difference between one view and the next: the value that Paxos chooses.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    leave: Bits,
    joins: BTreeMap<Host, Card>,
    drops: BTreeSet<Rank>,
    admits: BTreeMap<Rank, Incarnation>,
    cuts: BTreeMap<GroupId, NewCut>,
    #[serde(skip)]
    outcome: Outcome,
}

/// The view that a change leads to, made once. Hosts that share a process share it, as thousands do in a simulation.
#[derive(Clone, Debug, Default)]
struct Outcome(OnceLock<Arc<View>>);

impl PartialEq for Outcome {
    fn eq(&self, _: &Outcome) -> bool {
        true
    }
}

impl Eq for Outcome {}

impl Hash for Outcome {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Change {
    /// The change that grants these wishes, or nothing while it must wait for more reports.
    pub fn draft(electorate: &Electorate, wishes: &Wishes, reports: &Reports) -> Option<Change> {
        let (view, max_missing) = (&electorate.view, electorate.max_missing);
        let joining: Bits = wishes.joins.keys().copied().collect();
        let survivors = reports.hosts.minus(&wishes.dead);
        // A host without members holds nothing that the cut depends on, so nobody waits for it.
        let unheard = electorate.working.minus(&reports.hosts).minus(&wishes.dead).minus(&joining);
        if !unheard.minus(&wishes.silent).is_empty() || !electorate.is_majority(&survivors) {
            return None;
        }
        if !electorate.houses_most_ranks(survivors.minus(&joining).iter().chain(joining.iter())) {
            return None;
        }

        let mut leave = wishes.silent.minus(&reports.hosts);
        leave.merge(&wishes.dead);
        leave.merge(&joining);
        let mut admits = wishes.admits.clone();
        admits.retain(|&rank, _| !leave.contains(view.layout.home(rank)));
        let mut missing = electorate.missing_without(&leave);
        missing.merge(&wishes.drops.iter().copied().collect());
        missing = missing.minus(&admits.keys().copied().collect());
        // Returning ranks can't apply until this change is made, so they mustn't be what holds it up.
        let joiners = joining.iter().flat_map(|host| electorate.ranks(host));
        let returning = joiners.chain(&wishes.returning).copied().collect();
        if !unheard.is_empty() && missing.minus(&returning).len() > max_missing {
            return None;
        }

        let mut drops = wishes.drops.clone();
        let late_hosts: Bits = wishes.late.iter().map(|&rank| view.layout.home(rank)).collect();
        for host in late_hosts.iter() {
            let ranks = electorate.ranks(host).iter().copied();
            let late = ranks.filter(|rank| wishes.late.contains(rank) && !missing.contains(*rank));
            let late: Bits = late.collect();
            if missing.len() + late.len() <= max_missing {
                missing.merge(&late);
                drops.extend(late.iter());
            }
        }
        let (joins, cuts) = (wishes.joins.clone(), reports.cuts(view, &survivors));
        Some(Change { leave, joins, drops, admits, cuts, outcome: Outcome::default() })
    }

    /// Whether a change from outside can be applied to this electorate's view.
    pub(super) fn fits(&self, electorate: &Electorate) -> bool {
        self.leave.fits(electorate.hosts())
            && self.joins.iter().all(|(&host, card)| self.leave.contains(host) && card.fits())
            && self.drops.iter().chain(self.admits.keys()).all(|&r| r < electorate.world_size())
            && self.cuts.iter().all(|(&id, cut)| names_group(electorate, id, cut.unlisted.as_ref()))
            && self.cuts.values().all(|cut| cut.steps <= MAX_STEPS)
    }

    /// The view that follows `old`, which must be the view that this change was drafted for.
    pub fn apply(&self, old: &View) -> Arc<View> {
        self.outcome.0.get_or_init(|| Arc::new(self.follow(old))).clone()
    }

    fn follow(&self, old: &View) -> View {
        let mut view = View { epoch: old.epoch.saturating_add(1), ..old.clone() };
        for host in self.leave.iter() {
            view.agents[host as usize] = self.joins.get(&host).cloned();
        }
        let homeless = self.leave.iter().flat_map(|host| &old.layout.hosts()[host as usize]);
        homeless.chain(&self.drops).for_each(|&rank| view.members[rank as usize] = None);

        for (&id, new) in &self.cuts {
            if let Some(group) = new.unlisted.clone() {
                // In every earlier view this group's cut was 0.
                let earlier = old.cuts[&GroupId::WORLD].admitted.keys();
                let earlier = earlier.filter(|&&rank| group.index_of(rank).is_some());
                let admitted = earlier.map(|&rank| (rank, 0)).collect();
                view.cuts.insert(id, Cut { group, steps: 0, admitted, lost: false });
            }
            view.cuts.entry(id).and_modify(|cut| (cut.steps, cut.lost) = (new.steps, new.lost));
        }
        for (&rank, &incarnation) in &self.admits {
            if view.agent(old.layout.home(rank)).is_some() {
                view.members[rank as usize] = Some(incarnation);
                for cut in view.cuts.values_mut().filter(|cut| cut.group.index_of(rank).is_some()) {
                    cut.admitted.insert(rank, cut.steps);
                }
            }
        }
        view
    }
}
