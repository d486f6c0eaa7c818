//! Telling a newcomer at which step a group goes on, so that all its groups start in the same iteration.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Node;
use crate::local::{Notice, Role};
use crate::search::{Facts, Finding, Search};
use crate::seat::{Calls, Phase, Seat};
use crate::wire::{Bearing, PastMessage, Question};
use crate::{AgentId, Card, Group, GroupId, Memory, Moment, Rank, Step, Time};

/// How many hosts are asked at once. Nearly always any one of them knows.
const ASKED: usize = 16;
/// However small `patience` is, a group gets this long to reach a moment.
const LEAST_WAIT: Duration = Duration::from_secs(2);

impl<M: Memory> Node<M> {
    pub(super) fn locate(&mut self, now: Time, rank: Rank, group: GroupId, at: Option<Moment>) {
        at.into_iter().for_each(|moment| self.check_beginning(now, moment));
        let (until, is_restarting) = (self.search_deadline(now), self.is_restarting(group));
        let is_stalled = self.is_stalled();
        let Some(calls) = self.calls_mut(rank, group) else { return };
        let was_tried = at.is_some() && at <= calls.dead_end;
        let afresh = was_tried && is_restarting && is_stalled;
        (calls.sought, calls.tentative) = (at, false);
        calls.search = Some(Search::new(at, until, afresh));
        // The group's members have a later state. If they turn out not to, the same moment gets another try.
        if let Some(moment) = at.filter(|_| was_tried && !is_restarting) {
            calls.dead_end = None;
            self.seats.entry(rank).and_modify(|seat| _ = seat.setbacks.note(moment));
            return self.end_search(rank, group, None);
        }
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
        let bearing = self.bearing(now, group, asked);
        self.history.reserve(now);
        self.tell_past(now, to, PastMessage::Bearing(group.id(), asked, bearing), None);
    }

    pub(super) fn hear_bearing(
        &mut self,
        now: Time,
        from: AgentId,
        group: GroupId,
        Question { rank, at }: Question,
        bearing: Bearing,
    ) {
        // A host that has replaced another knows of no recent boundary by itself.
        if let (Bearing::Unaware { resume, .. }, Some(ledger)) =
            (bearing, self.ledgers.get_mut(&group))
        {
            ledger.hear_of_boundary(resume);
        }
        let Some(facts) = self.facts(group) else { return };
        let Some(search) = self.open_search(rank, group).filter(|search| search.at == at) else {
            return;
        };
        match search.hear(from, bearing, &facts) {
            Finding::Pending => {}
            Finding::Place { moment, step, tentative } => {
                self.calls_mut(rank, group).into_iter().for_each(|it| it.tentative = tentative);
                self.end_search(rank, group, Some((moment, step)));
            }
            Finding::TooLate => self.turn_away(now, rank, group),
            Finding::TooEarly => {
                if let Some((seat, moment)) = self.seats.get_mut(&rank).zip(at) {
                    seat.meet_dead_end(group, moment);
                }
                self.end_search(rank, group, None);
            }
            Finding::Outdated => self.end_search(rank, group, None),
        }
    }

    fn facts(&self, group: GroupId) -> Option<Facts> {
        let (view, ledger) = self.view.as_ref().zip(self.ledgers.get(&group))?;
        let world = self.ledgers.get(&GroupId::WORLD)?;
        Some(Facts {
            hosts: self.hosts_of(group).iter().map(|card| card.id).collect(),
            completed: ledger.completed,
            floor: ledger.floor,
            has_member: ledger.group.ranks.iter().any(|&rank| view.has(rank)),
            is_restarting: self.is_restarting(group),
            is_stalled: world.stalled,
            last_boundary: (group == GroupId::WORLD).then(|| Moment::at(world.resume)),
            world_floor: Moment::at(world.floor),
            horizon: self.horizon.moment,
        })
    }

    fn search(&mut self, now: Time, rank: Rank, id: GroupId) {
        let Some(group) = self.ledgers.get(&id).map(|ledger| ledger.group.clone()) else { return };
        let Some(at) = self.open_search(rank, id).map(|search| search.at) else { return };
        let asked = Question { rank, at };
        if at.is_none()
            && let Some(lead) = self.take_lead(rank).filter(|it| it.id != self.config.me.id)
        {
            // The others are asked at the next look.
            self.tell_past(now, &lead, PastMessage::Where(group, asked), None);
            return self.watch.wake(now);
        }
        let own = self.bearing(now, &group, asked);
        self.hear_bearing(now, self.config.me.id, id, asked, own);

        let (me, mut hosts) = (self.config.me.id, self.hosts_of(id));
        let Some(search) = self.open_search(rank, id) else { return };
        if at.is_some() && now >= search.until {
            tracing::debug!(rank, "a group doesn't reach a newcomer's iteration");
            return self.turn_away(now, rank, id);
        }
        hosts.retain(|host| host.id != me && !search.has_heard(host.id));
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

    /// The first of a subgroup's steps that a newcomer may be brought back to. Ranks of other groups may still be in any
    /// iteration since the last one that the world has seen them all in.
    pub(super) fn first_needed(&mut self, group: GroupId) -> Option<Step> {
        let world = self.ledgers.get(&GroupId::WORLD).filter(|_| group != GroupId::WORLD)?;
        let moment = Moment::at(world.resume);
        let ledger = self.ledgers.get_mut(&group).filter(|ledger| ledger.has_iterations)?;
        Some(ledger.timeline.last_begun_by(moment))
    }

    /// What this host can say about a group.
    fn bearing(&mut self, now: Time, group: &Group, asked: Question) -> Bearing {
        let (id, Question { rank: asker, at }) = (group.id(), asked);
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

        let (mut passed, is_local) = (false, self.seats.contains_key(&asker));
        if let Some(ledger) = self.ledgers.get_mut(&id) {
            for (step, moments) in seats().filter_map(|seat| seat.upcoming(id)) {
                ledger.timeline.note(step, moments);
            }
            match ledger.timeline.step_at(moment, completed) {
                Some(step) => return Bearing::At(moment, step),
                // Hosts differ in how many of its steps they know of, and the asker's must have no result for this one.
                None if ledger.lost && is_local => return Bearing::At(moment, completed),
                None if ledger.lost => return Bearing::Later,
                None => passed = ledger.timeline.has_passed(moment),
            }
        }
        // A member that has closed would never get there, and only a view without it settles where the group stopped.
        let has_quit = |(_, seat): &(&Rank, &Seat<_>)| {
            (seat.role, seat.phase) == (Role::Member, Phase::Closed)
                && seat.unfinished().is_some_and(|it| it < moment)
        };
        if let Some((&rank, _)) = self.seats.iter().filter(in_group).find(has_quit) {
            self.membership.rank_needed(now, rank);
            return Bearing::Later;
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
            let is_placed = seat.upcoming(id).is_some() || sought(seat).is_some();
            seat.role == Role::Member || is_placed && seat.phase != Phase::Closed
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

    /// The agents of a group's hosts.
    pub(super) fn hosts_of(&self, group: GroupId) -> Vec<Card> {
        let Some((view, ledger)) = self.view.as_ref().zip(self.ledgers.get(&group)) else {
            return Vec::new();
        };
        let hosts = BTreeSet::from_iter(ledger.group.ranks.iter().map(|&it| view.layout.home(it)));
        hosts.into_iter().filter_map(|host| view.agents[host as usize].clone()).collect()
    }

    fn calls_mut(&mut self, rank: Rank, group: GroupId) -> Option<&mut Calls<M::Input>> {
        self.seats.get_mut(&rank)?.groups.get_mut(&group)
    }

    fn open_search(&mut self, rank: Rank, group: GroupId) -> Option<&mut Search> {
        self.calls_mut(rank, group)?.search.as_mut()
    }

    /// The host that a rank should follow first, once.
    pub(super) fn take_lead(&mut self, rank: Rank) -> Option<Card> {
        let (lead, view) = self.seats.get_mut(&rank)?.lead.take().zip(self.view.as_ref())?;
        view.agent(view.host_of(lead)?).cloned()
    }

    fn search_deadline(&self, now: Time) -> Time {
        now + self.config.settings.patience.max(LEAST_WAIT)
    }

    /// A group can't go on from where a rank wants to start. The rank looks elsewhere, unless it has done so in vain.
    fn turn_away(&mut self, now: Time, rank: Rank, group: GroupId) {
        let Some(&mut Search { at, laggard, .. }) = self.open_search(rank, group) else { return };
        if !at.is_some_and(|moment| self.insist(now, rank, moment)) {
            self.seats.entry(rank).and_modify(|seat| seat.lead = laggard);
            return self.end_search(rank, group, None);
        }
        let until = self.search_deadline(now);
        if let Some(search) = self.open_search(rank, group) {
            search.until = until;
        }
        self.watch.wake(now);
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
