//! Telling a newcomer at which step a group goes on, so that all its groups start in the same iteration.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use crate::local::{Notice, Role};
use crate::seat::Seat;
use crate::wire::{Bearing, PastMessage, Question};
use crate::{AgentId, Card, Group, GroupId, Memory, Moment, Rank, Step, Time};

/// How many hosts are asked at once. Nearly always any one of them knows.
const ASKED: usize = 16;
/// However small `patience` is, a group gets this long to reach a moment.
const LEAST_WAIT: Duration = Duration::from_secs(2);

/// A question that one of this host's ranks waits on.
pub(crate) struct Search {
    at: Option<Moment>,
    until: Time,
    turn: usize,
    /// The hosts that can't tell, and how many steps each knows to have completed.
    unaware: BTreeMap<AgentId, Step>,
    /// What one host could tell, while the others have yet to be heard. That host is counted among the unaware.
    told: Option<Step>,
    /// One of them has seen the group, but only later.
    passed: bool,
    /// Its moment may be that of members who were admitted behind results that are gone.
    doubted: bool,
}

impl Search {
    /// Forgets which hosts have answered.
    pub fn ask_again(&mut self) {
        self.unaware.clear();
        self.told = None;
    }
}

impl<M: Memory> Node<M> {
    pub(super) fn locate(&mut self, now: Time, rank: Rank, group: GroupId, at: Option<Moment>) {
        let Some(calls) = self.seats.get_mut(&rank).and_then(|seat| seat.groups.get_mut(&group))
        else {
            return;
        };
        let until = now + self.config.settings.patience.max(LEAST_WAIT);
        let unaware = BTreeMap::new();
        (calls.sought, calls.tentative) = (at, false);
        calls.search =
            Some(Search { at, until, turn: 0, unaware, told: None, passed: false, doubted: false });
        self.search(now, rank, group);
    }

    /// Asks again for every rank that is still waiting.
    pub(super) fn run_searches(&mut self, now: Time) {
        let open = self.seats.iter().flat_map(|(&rank, seat)| {
            let searching = seat.groups.iter().filter(|(_, calls)| calls.search.is_some());
            searching.map(move |(&group, _)| (rank, group))
        });
        for (rank, group) in Vec::from_iter(open) {
            self.search(now, rank, group);
        }
    }

    /// A host that had nobody at work in a group may have a member there in a new view, so all are asked again.
    pub(super) fn forget_bearings(&mut self) {
        let calls = self.seats.values_mut().flat_map(|seat| seat.groups.values_mut());
        calls.filter_map(|calls| calls.search.as_mut()).for_each(Search::ask_again);
    }

    pub(super) fn tell_bearing(&mut self, now: Time, to: &Card, group: &Group, asked: Question) {
        let bearing = self.bearing(group, asked);
        self.history.reserve(now);
        self.tell_past(now, to, PastMessage::Bearing(group.id(), asked, bearing), None);
    }

    pub(super) fn hear_bearing(
        &mut self,
        from: AgentId,
        group: GroupId,
        Question { rank, at }: Question,
        bearing: Bearing,
    ) {
        let hosts = self.hosts_of(group);
        let floor = self.ledgers.get(&group).map_or(0, |ledger| ledger.floor);
        let mut ranks = self.ledgers.get(&group).into_iter().flat_map(|it| it.group.ranks.iter());
        let has_member = ranks.any(|&rank| self.view.as_ref().is_some_and(|view| view.has(rank)));
        // A host that has replaced another knows of no recent boundary by itself.
        if let (Bearing::Unaware { resume, .. }, Some(ledger)) =
            (bearing, self.ledgers.get_mut(&group))
        {
            ledger.hear_of_boundary(resume);
        }
        let is_restarting = at.is_some() && self.is_restarting(group);
        let world = self.ledgers.get(&GroupId::WORLD);
        let is_given_up = at.zip(world).is_some_and(|(at, world)| at.world < world.floor);
        let Some(search) = self.open_search(rank, group).filter(|search| search.at == at) else {
            return;
        };
        let has_heard_all =
            |search: &Search| hosts.iter().all(|host| search.unaware.contains_key(&host.id));
        let mut tentative = false;
        let found = match bearing {
            // The newcomer learned its moment just before that iteration was found to be beyond repair.
            _ if is_given_up => None,
            // Its members were admitted behind that step too. Where the group goes on is known once they have given up.
            Bearing::At(_, step) if at.is_some() && step < floor && has_member => {
                return search.doubted = true;
            }
            Bearing::At(_, step) if step < floor && search.doubted => {
                tracing::debug!(rank, "a newcomer followed members that have given up");
                None
            }
            // Any other host may have started the group in another iteration.
            Bearing::At(moment, step) if is_restarting => {
                search.unaware.insert(from, step);
                search.told = Some(step.max(floor));
                if !has_heard_all(search) {
                    return;
                }
                Some((moment, step.max(floor)))
            }
            Bearing::At(moment, step) if at.is_some() => Some((moment, step.max(floor))),
            Bearing::At(_, step) if group == GroupId::WORLD && step < floor => {
                self.last_known(group)
            }
            Bearing::At(moment, step) => Some((moment, step)),
            Bearing::Later => return,
            Bearing::Stuck => None,
            Bearing::Unaware { completed, passed, .. } => {
                search.unaware.insert(from, completed);
                search.passed |= passed;
                if !has_heard_all(search) {
                    return;
                }
                // No rank is at work in the group, so it goes on where it stopped.
                let step = search.unaware.values().copied().fold(0, Step::max);
                tentative = is_restarting && search.told.is_none();
                match (search.told, search.passed, at) {
                    (Some(told), _, Some(moment)) => Some((moment, told)),
                    (_, true, _) => None,
                    (_, false, Some(moment)) => Some((moment, step)),
                    (_, false, None) => self.last_known(group),
                }
            }
        };
        if let Some(calls) = self.seats.get_mut(&rank).and_then(|it| it.groups.get_mut(&group)) {
            calls.tentative = tentative && found.is_some();
        }
        self.end_search(rank, group, found);
    }

    fn search(&mut self, now: Time, rank: Rank, id: GroupId) {
        let Some(group) = self.ledgers.get(&id).map(|ledger| ledger.group.clone()) else { return };
        let Some(at) = self.open_search(rank, id).map(|search| search.at) else { return };
        let asked = Question { rank, at };
        let own = self.bearing(&group, asked);
        self.hear_bearing(self.config.me.id, id, asked, own);

        let (me, mut hosts) = (self.config.me.id, self.hosts_of(id));
        let Some(search) = self.open_search(rank, id) else { return };
        if at.is_some() && now >= search.until {
            tracing::debug!(rank, "a group doesn't reach a newcomer's iteration");
            return self.end_search(rank, id, None);
        }
        hosts.retain(|host| host.id != me && !search.unaware.contains_key(&host.id));
        let first = (rank as usize + search.turn * ASKED).checked_rem(hosts.len()).unwrap_or(0);
        hosts.rotate_left(first);
        search.turn += 1;
        for host in hosts.iter().take(ASKED) {
            self.tell_past(now, host, PastMessage::Where(group.clone(), asked), None);
        }
        self.watch.wake(now);
    }

    /// Where a newcomer would start in a group that has run ahead of a call that members here have made to another.
    pub(super) fn earliest_bearing(&self, group: GroupId) -> Option<Step> {
        let members = self.seats.values().filter(|seat| seat.role == Role::Member);
        let others = members.flat_map(|seat| &seat.groups).filter(|(of, _)| **of != group);
        let moment = others.filter_map(|(_, calls)| Some(calls.waiting.front()?.moment)).min()?;
        if group == GroupId::WORLD {
            return Some(moment.world);
        }
        let ledger = self.ledgers.get(&group)?;
        ledger.timeline.recent_step_at(moment, ledger.completed)
    }

    /// What this host can say about a group.
    fn bearing(&mut self, group: &Group, Question { rank: asker, at }: Question) -> Bearing {
        let id = group.id();
        if let Some(objection) = at.and_then(|moment| self.give_way(id, asker, moment)) {
            return objection;
        }
        let in_group = |&(&rank, _): &(&Rank, &Seat<_>)| group.index_of(rank).is_some();
        let seats = || self.seats.iter().filter(in_group).map(|(_, seat)| seat);
        let members = || seats().filter(|seat| seat.role == Role::Member);
        let (completed, resume) =
            self.ledgers.get(&id).map_or((0, 0), |it| (it.completed, it.resume));
        let Some(moment) = at else {
            return match members().filter_map(Seat::unfinished).min() {
                Some(moment) => Bearing::At(moment, moment.world),
                None => Bearing::Unaware { completed, resume, passed: false },
            };
        };

        let mut passed = false;
        if let Some(ledger) = self.ledgers.get_mut(&id) {
            for (step, moments) in seats().filter_map(|seat| seat.upcoming(id)) {
                ledger.timeline.note(step, moments);
            }
            match ledger.timeline.step_at(moment, completed) {
                Some(step) => return Bearing::At(moment, step),
                None if ledger.lost => return Bearing::At(moment, completed),
                None => passed = ledger.timeline.has_passed(moment),
            }
        }
        let is_awaited = self.view.as_ref().is_some_and(|view| view.has(asker));
        let is_stuck = |of: &GroupId| {
            (*of == id && is_awaited) || self.ledgers.get(of).is_some_and(|ledger| ledger.stalled)
        };
        let mut calls = members().flat_map(|seat| &seat.groups).filter(|(of, _)| is_stuck(of));
        if calls.any(|(_, calls)| calls.waiting.front().is_some_and(|call| call.moment < moment)) {
            return Bearing::Stuck;
        }
        let sought = |seat: &Seat<_>| seat.groups.get(&id)?.sought;
        let is_at_work = |seat: &Seat<_>| {
            seat.role == Role::Member || seat.upcoming(id).is_some() || sought(seat).is_some()
        };
        let is_behind =
            |seat: &Seat<_>| seat.unfinished().or(sought(seat)).is_some_and(|it| it < moment);
        match seats().any(|seat| is_at_work(seat) && is_behind(seat)) || self.is_losing(group) {
            true => Bearing::Later,
            false => Bearing::Unaware { completed, resume, passed },
        }
    }

    /// Whether a member of a group has gone from this host, and no view says so yet. Only that view settles where the
    /// group has stopped.
    fn is_losing(&self, group: &Group) -> bool {
        let Some((view, host)) = self.view.as_ref().zip(self.host) else { return false };
        let is_gone = |rank| self.seats.get(rank).is_none_or(|seat| seat.role != Role::Member);
        let mut ranks = view.layout.hosts()[host as usize].iter();
        ranks.any(|rank| view.has(*rank) && group.index_of(*rank).is_some() && is_gone(rank))
    }

    /// Where to start if no member of a group is in any iteration.
    fn last_known(&self, group: GroupId) -> Option<(Moment, Step)> {
        let world = self.ledgers.get(&GroupId::WORLD).filter(|_| group == GroupId::WORLD)?;
        Some((Moment::at(world.resume), world.resume))
    }

    /// The agents of a group's hosts.
    fn hosts_of(&self, group: GroupId) -> Vec<Card> {
        let Some((view, ledger)) = self.view.as_ref().zip(self.ledgers.get(&group)) else {
            return Vec::new();
        };
        let hosts = BTreeSet::from_iter(ledger.group.ranks.iter().map(|&it| view.layout.home(it)));
        hosts.into_iter().filter_map(|host| view.agents[host as usize].clone()).collect()
    }

    fn open_search(&mut self, rank: Rank, group: GroupId) -> Option<&mut Search> {
        self.seats.get_mut(&rank)?.groups.get_mut(&group)?.search.as_mut()
    }

    pub(super) fn end_search(&mut self, rank: Rank, group: GroupId, found: Option<(Moment, Step)>) {
        if let Some(calls) = self.seats.get_mut(&rank).and_then(|seat| seat.groups.get_mut(&group))
            && let Some(Search { at, .. }) = calls.search.take()
        {
            calls.sought = found.and(at);
            self.notify(rank, Notice::Located { group, at, found });
        }
    }
}
