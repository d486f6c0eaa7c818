//! The sender's side of [back-pressure](super::super::back_pressure): frames that lie past a peer's limit wait apart.
//!
//! They count towards no backlog there, as if their ranks had yet to call.

use std::collections::{BTreeMap, BTreeSet};

use super::{Kind, Priority, QueuedFrame, Scheduler};
use crate::wire::Position;
use crate::{GroupId, Host, Step};

/// Whose limit holds a frame back.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(in super::super) enum Heeds {
    /// It has no payload, or has a result that its receiver stores or passes on.
    #[default]
    Nobody,
    Receiver,
    /// It is a copy for all, at its source. Whoever passes it on keeps nothing back, so the source waits for every host.
    Everyone,
}

/// One group's limits, and the frames that wait for them to rise.
pub(super) struct Limits<V> {
    /// Each with the serial number of its news.
    by_host: BTreeMap<Host, (u64, Position)>,
    least: Position,
    frames: BTreeMap<(Host, Position, Priority), QueuedFrame<V>>,
    /// Those of the frames that are rows' sums.
    sums: BTreeSet<(Priority, Host)>,
}

impl<V> Limits<V> {
    fn of(&self, host: Host) -> Position {
        self.by_host.get(&host).map_or(Position::END, |it| it.1)
    }

    fn hold_back(&self, to: Host, at: Priority, frame: &QueuedFrame<V>) -> bool {
        match frame.heeds {
            Heeds::Nobody => false,
            Heeds::Receiver => at.position() >= self.of(to),
            Heeds::Everyone => at.position() >= self.least,
        }
    }
}

impl Priority {
    fn is_row_sum(self) -> bool {
        matches!(self.kind, Kind::Row(_))
    }

    /// Room for copies comes a whole step at a time.
    fn position(self) -> Position {
        Position { step: self.step, slice: if self.kind == Kind::Result { 0 } else { self.slice } }
    }
}

impl<V> Scheduler<V> {
    /// Follows a peer's news of its limit, unless later news is known. Returns the peers for which more frames may leave.
    pub(in super::super) fn set_limit(
        &mut self,
        (from, group): (Host, GroupId),
        serial: u64,
        limit: Position,
    ) -> Vec<Host> {
        let (by_host, frames, sums) = Default::default();
        let none = Limits { by_host, least: Position::END, frames, sums };
        let limits = self.limits.entry(group).or_insert(none);
        if limits.by_host.get(&from).is_some_and(|known| known.0 >= serial) {
            return Vec::new();
        }
        let (old, old_least) = (limits.of(from), limits.least);
        limits.by_host.insert(from, (serial, limit));
        limits.least = limits.by_host.values().map(|it| it.1).min().unwrap_or(limit);
        let is_for_all = limits.least != old_least;
        let hosts = if is_for_all { 0..self.queues.len() as Host } else { from..from + 1 };
        match limit < old {
            true => hosts.for_each(|to| self.set_apart(to, group)),
            false => return hosts.filter(|&to| self.let_go(to, group)).collect(),
        }
        Vec::new()
    }

    /// The peers that have set a limit for a group.
    pub(in super::super) fn limiting(&self, group: GroupId) -> impl Iterator<Item = Host> {
        let all = self.limits.get(&group).into_iter().flat_map(|it| &it.by_host);
        all.filter(|(_, (_, limit))| *limit != Position::END).map(|(&host, _)| host)
    }

    /// The first of a group's row sums that has yet to leave for one of these peers.
    pub(in super::super) fn first_row_sum(
        &self,
        group: GroupId,
        peers: impl Iterator<Item = Host>,
    ) -> Option<Position> {
        let first_for = |to: Host| {
            let flow = self.queues.get(to as usize)?.flows.get(&group)?;
            flow.keys().take_while(|at| !at.can_wait).copied().find(|at| at.is_row_sum())
        };
        let apart = self.limits.get(&group).and_then(|it| it.sums.first()).map(|it| it.0);
        peers.filter_map(first_for).chain(apart).min().map(Priority::position)
    }

    /// Keeps a frame apart if it lies past a limit, and otherwise returns it.
    pub(super) fn unless_held_back(
        &mut self,
        (to, group, at): (Host, GroupId, Priority),
        frame: QueuedFrame<V>,
    ) -> Option<QueuedFrame<V>> {
        let limits = self.limits.get_mut(&group).filter(|it| it.hold_back(to, at, &frame));
        let Some(limits) = limits else { return Some(frame) };
        limits.frames.insert((to, at.position(), at), frame);
        limits.sums.extend(at.is_row_sum().then_some((at, to)));
        // `set_limit` looks at the peers that have a queue.
        self.queue(to);
        None
    }

    pub(super) fn withdraw_held_back(
        &mut self,
        (to, group, at): (Host, GroupId, Priority),
    ) -> Option<QueuedFrame<V>> {
        let limits = self.limits.get_mut(&group)?;
        limits.sums.remove(&(at, to));
        limits.frames.remove(&(to, at.position(), at))
    }

    pub(super) fn withdraw_held_back_step(&mut self, to: Host, group: GroupId, step: Step) {
        let apart = self.apart(to, group, Position { step, slice: 0 });
        for at in Vec::from_iter(apart.take_while(|at| at.step == step)) {
            self.withdraw_held_back((to, group, at));
        }
    }

    /// The frames that are held back from a peer, from this position on.
    fn apart(&self, to: Host, group: GroupId, from: Position) -> impl Iterator<Item = Priority> {
        let least = Priority { can_wait: false, step: 0, slice: 0, kind: Kind::Leaf };
        let limits = self.limits.get(&group).into_iter();
        let keys = limits.flat_map(move |it| it.frames.range((to, from, least)..));
        keys.take_while(move |(key, _)| key.0 == to).map(|(key, _)| key.2)
    }

    fn set_apart(&mut self, to: Host, group: GroupId) {
        let flow = self.queues.get(to as usize).and_then(|it| it.flows.get(&group));
        let limits = &self.limits[&group];
        let past = flow.into_iter().flatten().filter(|(at, it)| limits.hold_back(to, **at, it));
        for at in Vec::from_iter(past.map(|(&at, _)| at)) {
            let frame = self.withdraw(to, group, at).expect("it was just listed");
            self.push(to, group, at, frame);
        }
    }

    /// Queues the frames that no limit holds back any more, and says whether there were any.
    fn let_go(&mut self, to: Host, group: GroupId) -> bool {
        let limits = &self.limits[&group];
        let below = self.apart(to, group, Position::START);
        let below = below.take_while(|at| at.position() < limits.of(to));
        let is_free =
            |&at: &Priority| !limits.hold_back(to, at, &limits.frames[&(to, at.position(), at)]);
        let free = Vec::from_iter(below.filter(is_free));
        for &at in &free {
            let frame = self.withdraw_held_back((to, group, at)).expect("it was just listed");
            self.push(to, group, at, frame);
        }
        !free.is_empty()
    }
}
