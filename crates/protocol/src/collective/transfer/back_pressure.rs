//! Keeps what peers send within this host's [`budget`](super::budget).
//!
//! Peers send freely until told otherwise, so with ample memory nothing here costs a message. A host whose spare memory
//! runs low gives a group's peers a *limit*: a position in the group's steps, from which on they hold their frames back.
//! The limit is the end of the group's window, which covers the first slices that the host has yet to finish.
//!
//! A leaf or a copy that comes anyway and finds no room is dropped, and its source is asked for it again. That is always
//! possible, since an input can be read until the commit. A row's sum exists only once, so it is held back but never
//! dropped. SAFETY.md shows why this can't deadlock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::plan::End;
use super::{Context, Transfer};
use crate::collective::GroupView;
use crate::transport::QueuedMessage;
use crate::wire::{Frame, GroupMessage, Limit, Message, Owner, Part, Position, StepHeader};
use crate::{GroupId, Host, Memory, Step};

/// The open steps of all groups.
pub(super) type Steps<M> = BTreeMap<(GroupId, Step), Box<Transfer<M>>>;

/// The limits that this host has set.
#[derive(Default)]
pub(super) struct BackPressure {
    groups: BTreeMap<GroupId, Limited>,
    /// The groups that [`review`] must look at.
    due: BTreeSet<GroupId>,
    /// Numbers this host's news, since messages may overtake each other.
    serial: u64,
}

/// A group that has a limit.
struct Limited {
    view: Arc<GroupView>,
    limit: Position,
    /// The middle of the window. The limit rises once all slices before it are finished.
    middle: Position,
    /// Something other than a slice's progress has changed where the limit belongs.
    is_stale: bool,
    /// The peers that must know the limit, each with the last that it was told.
    told: BTreeMap<Host, Option<Position>>,
    /// The frames to ask for again, by their source.
    dropped: BTreeMap<Host, Vec<(StepHeader, Frame)>>,
}

impl BackPressure {
    /// One of a group's slices may have been finished.
    pub fn touch(&mut self, group: GroupId) {
        if self.groups.contains_key(&group) {
            self.due.insert(group);
        }
    }

    /// A group's step has been called or has ended, or a slice has come into its window.
    pub fn outdate(&mut self, group: GroupId) {
        if let Some(limited) = self.groups.get_mut(&group) {
            limited.is_stale = true;
            self.due.insert(group);
        }
    }

    fn limited(&mut self, view: &Arc<GroupView>) -> &mut Limited {
        self.due.insert(view.tag.group);
        self.groups.entry(view.tag.group).or_insert_with(|| Limited {
            view: view.clone(),
            limit: Position::END,
            middle: Position::END,
            is_stale: true,
            told: BTreeMap::new(),
            dropped: BTreeMap::new(),
        })
    }
}

impl Limited {
    /// Has the limit told to every host that may send partial sums here.
    fn tell_neighbours(&mut self) {
        let GroupView { grid, me, hosts, .. } = &*self.view;
        for at in grid.neighbours(*me).chain(grid.callers(*me)) {
            self.told.entry(hosts[at as usize]).or_default();
        }
    }
}

/// A partial sum has been taken in. If it lies past the window, stops the peers, and drops a leaf that has no room.
pub(super) fn check_sum<M: Memory>(
    cx: &mut Context<M>,
    steps: &mut Steps<M>,
    (group, at): (GroupId, Position),
) {
    measure(cx);
    let Some(transfer) = steps.get(&(group, at.step)).filter(|_| cx.budget.is_tight()) else {
        return;
    };
    let view = transfer.group_view.clone();
    cx.pressure.limited(&view);
    if at >= update_limit(cx, steps, group) {
        cx.pressure.limited(&view).tell_neighbours();
        if cx.budget.is_exceeded(cx.memory) {
            let transfer = steps.get_mut(&(group, at.step)).expect("it was just read");
            transfer.drop_leaf(cx, at.slice);
        }
    }
}

/// Moves the limits that are due, tells the peers, and asks for the dropped frames again.
pub(super) fn review<M: Memory>(cx: &mut Context<M>, steps: &mut Steps<M>) {
    cx.budget.release(cx.memory);
    measure(cx);
    while let Some(&group) = cx.pressure.due.first() {
        let limit = update_limit(cx, steps, group);
        let BackPressure { groups, due, serial } = &mut *cx.pressure;
        let Limited { view, told, dropped, .. } = groups.get_mut(&group).expect("it is due");
        *serial += 1;
        for (&host, known) in told {
            let dropped = dropped.remove(&host).unwrap_or_default();
            if known.replace(limit) != Some(limit) || !dropped.is_empty() {
                let news = Limit { from: view.me, serial: *serial, limit, dropped };
                let news = Message::Group(view.tag, GroupMessage::Limit(Box::new(news)));
                cx.transport.post_to(cx.now, host, QueuedMessage::control(news));
            }
        }
        due.remove(&group);
        if limit == Position::END {
            groups.remove(&group);
        }
    }
}

/// Follows a peer's news of its limit, and queues the frames that it has dropped.
pub(super) fn handle_limit<M: Memory>(
    cx: &mut Context<M>,
    steps: &mut Steps<M>,
    view: &GroupView,
    news: Limit,
) {
    let group = view.tag.group;
    let takes_part = view.grid.rows().iter().any(|row| row.binary_search(&news.from).is_ok());
    if !takes_part || news.from == view.me {
        return;
    }
    let from = view.hosts[news.from as usize];
    let was_limiting = cx.scheduler.limiting(group).any(|host| host == from);
    for host in cx.scheduler.set_limit((from, group), news.serial, news.limit) {
        cx.transport.mark_dirty(cx.now, host);
    }
    if !was_limiting {
        let past = steps.range((group, news.limit.step)..=(group, Step::MAX));
        past.for_each(|(_, transfer)| transfer.show_to(cx, from));
    }
    for (header, frame) in news.dropped {
        // A step that has started again has sent everything anew.
        let open = steps.get_mut(&(group, header.step));
        if let Some(transfer) = open.filter(|it| it.header.choice() == header.choice()) {
            transfer.send_again(cx, from, frame);
        }
    }
}

fn measure<M: Memory>(cx: &mut Context<M>) {
    if cx.budget.measure(cx.memory) {
        let BackPressure { groups, due, .. } = &mut *cx.pressure;
        groups.values_mut().for_each(|it| it.is_stale = true);
        due.extend(groups.keys());
    }
}

/// Brings a group's limit up to date, and returns it.
fn update_limit<M: Memory>(cx: &mut Context<M>, steps: &mut Steps<M>, group: GroupId) -> Position {
    let of_group = (group, 0)..=(group, Step::MAX);
    let Limited { ref view, limit: old, middle, is_stale, .. } = cx.pressure.groups[&group];
    let (middle, limit) = if cx.budget.is_tight() {
        let unfinished = steps.range_mut(of_group.clone()).find_map(|(_, it)| it.unfinished());
        let is_wide = view.row.rows.len() > 1;
        let unsent = is_wide.then(|| cx.scheduler.first_row_sum(group, view.neighbours()));
        let front = unfinished.into_iter().chain(unsent.flatten()).min().unwrap_or(Position::END);
        if !is_stale && front < middle {
            return old;
        }
        // With no step open, the next call or frame will move the limit.
        let open = steps.range(of_group).map(|(_, it)| &**it);
        window(open, front, cx.budget.window(group)).unwrap_or((Position::END, old))
    } else if is_stale {
        let turned_away = steps.range(of_group).find(|(_, it)| it.is_turned_away);
        (Position::END, turned_away.map_or(Position::END, |(_, it)| it.position(0)))
    } else {
        return old;
    };
    // A slice that moves here pushes later ones out of the window.
    if limit < old {
        let mut has_dropped = false;
        for (_, transfer) in steps.range_mut((group, limit.step)..=(group, old.step)).rev() {
            has_dropped |= transfer.drop_leaves(cx, limit..old);
        }
        if has_dropped && old != Position::END {
            tracing::debug!(limit.step, "a slice has pushed others out of the window");
        }
    }
    let limited = cx.pressure.groups.get_mut(&group).expect("it was just read");
    (limited.middle, limited.limit, limited.is_stale) = (middle, limit, false);
    limit
}

/// The middle and the end of a window of so many bytes that begins at `front`, unless no step is `open`.
///
/// It has at least one slice, and ends before the first step that this host's ranks have yet to call.
fn window<'a, M: Memory + 'a>(
    open: impl Iterator<Item = &'a Transfer<M>>,
    front: Position,
    bytes: u64,
) -> Option<(Position, Position)> {
    let (mut taken, mut middle, mut end) = (0, Position::END, None);
    for transfer in open {
        if !transfer.has_contributions {
            return Some((Position::END, transfer.position(0)));
        }
        end = Some(Position { step: transfer.header.step + 1, slice: 0 });
        let first = if transfer.header.step == front.step { front.slice } else { 0 };
        let slices = (first..transfer.plan.summed).take_while(|_| end > Some(front));
        for slice in slices.filter(|&slice| transfer.gathers_bytes(slice)) {
            let (before, at) = (taken, transfer.position(slice));
            taken += transfer.most_waiting_bytes(slice);
            if before > 0 && taken > bytes / 2 {
                middle = middle.min(at);
            }
            if before > 0 && taken > bytes {
                return Some((middle, at));
            }
        }
    }
    end.map(|end| (Position::END, end))
}

// The receiver's side.
impl<M: Memory> Transfer<M> {
    /// Reserves all that this host needs to finish the step, and says whether there was room.
    pub(super) fn reserve_window(&mut self, cx: &mut Context<M>) -> bool {
        let group = self.group_view.tag.group;
        // Any slice may move here. The first of a reduce-scatter is its empty barrier, and none is larger than the second.
        let largest = (0..self.plan.summed.min(2)).map(|it| self.most_waiting_bytes(it)).max();
        let slice_bytes = largest.unwrap_or(0);
        let step_bytes = slice_bytes.saturating_mul(self.plan.summed.into());
        (self.uncalled, self.is_turned_away) = Default::default();
        cx.pressure.outdate(group);
        cx.budget.widen(cx.memory, group, (step_bytes, slice_bytes))
    }

    /// Says whether there is room for a frame, unless it is a partial sum, which [`check_sum`] looks at later. If not, its
    /// source is asked to send it again once this host's ranks have called.
    pub(super) fn admits(&mut self, cx: &mut Context<M>, frame: Frame, value: &M::Value) -> bool {
        let is_copy = matches!(frame.part, Part::Result { .. } | Part::Piece { .. });
        // Until the sizes of an uneven step are known, its frames are kept as they came.
        let bytes = match self.deferred {
            Some(_) => cx.memory.held_bytes(value),
            None if is_copy && self.result.buffer().is_none() => {
                self.result.bytes - self.uncalled.bytes()
            }
            None => 0,
        };
        if bytes == 0
            || !self.is_turned_away && cx.budget.try_add(cx.memory, &mut self.uncalled, bytes)
        {
            return true;
        }
        if !std::mem::replace(&mut self.is_turned_away, true) {
            tracing::debug!(self.header.step, "no room for a step that no rank here has called");
            let limited = cx.pressure.limited(&self.group_view);
            limited.is_stale = true;
            if self.deferred.is_some() {
                limited.tell_neighbours();
            }
        }
        self.handle_dropped(cx, frame);
        false
    }

    /// Sees to it that a frame whose payload this host has dropped comes again.
    pub fn handle_dropped(&mut self, cx: &mut Context<M>, frame: Frame) {
        match self.deferred.is_some() && matches!(frame.part, Part::Result { .. }) {
            // Only the plan tells whose it is.
            true => self.dropped.push(frame),
            false => self.ask_again(cx, frame),
        }
    }

    /// Has the source of a dropped frame send it again, once the limit allows.
    pub(super) fn ask_again(&self, cx: &mut Context<M>, frame: Frame) {
        let view = &self.group_view;
        let source = match frame.part {
            Part::Leaf { column } if view.row.peers.contains(column.into()) => {
                Some(view.grid.start(view.row.index) + u32::from(column))
            }
            Part::Piece { from, .. } => view.homes.get(from as usize).copied(),
            Part::Result { .. } => view.home_of(self.plan.route_of(frame.slice).from),
            _ => None,
        };
        // No honest peer sends a frame without one.
        let Some(source) = source.filter(|&at| at != view.me) else { return };
        let (source, limited) = (view.hosts[source as usize], cx.pressure.limited(view));
        limited.told.entry(source).or_default();
        limited.dropped.entry(source).or_default().push((self.header, frame));
    }

    /// This host has more to gather for a slice than it knew of.
    pub(super) fn reopen(&mut self, cx: &mut Context<M>, slice: u32) {
        self.finished = self.finished.min(slice);
        let group = self.group_view.tag.group;
        if cx.pressure.groups.get(&group).is_some_and(|it| self.position(slice) < it.limit) {
            cx.pressure.outdate(group);
        }
    }

    /// Drops the leaf of a slice that came last, and says whether there was one.
    fn drop_leaf(&mut self, cx: &mut Context<M>, slice: u32) -> bool {
        let Some((column, leaf)) = self.take_back_leaf(slice) else { return false };
        if !std::mem::replace(&mut self.has_dropped, true) {
            tracing::debug!(self.header.step, "dropping leaves for lack of memory");
        }
        cx.budget.handle_refusal(cx.memory.held_bytes(&leaf));
        self.recount(cx, slice);
        let part = Part::Leaf { column: column as u8 };
        self.ask_again(cx, Frame { slice, part, owner: Owner::default(), top: None });
        true
    }

    /// Drops the leaves at these positions, the latest first, for as long as the budget is exceeded. Says whether it dropped any.
    fn drop_leaves(&mut self, cx: &mut Context<M>, positions: Range<Position>) -> bool {
        if !cx.budget.is_exceeded(cx.memory) {
            return false;
        }
        let slices =
            self.gathers.keys().rev().filter(|&&it| positions.contains(&self.position(it)));
        let mut has_dropped = false;
        for slice in Vec::from_iter(slices.copied()) {
            while cx.budget.is_exceeded(cx.memory) && self.drop_leaf(cx, slice) {
                has_dropped = true;
            }
        }
        has_dropped
    }

    /// The first slice that this host has yet to gather. In a step that its ranks have yet to call, that is the first of all.
    fn unfinished(&mut self) -> Option<Position> {
        let is_open = |&slice: &u32| {
            !self.has_contributions
                || self.gathers_bytes(slice) && !self.result.holds(slice) && !self.is_summed(slice)
        };
        let found = (self.finished..self.plan.summed).find(is_open);
        self.finished = found.unwrap_or(self.plan.summed);
        found.map(|slice| self.position(slice))
    }

    fn gathers_bytes(&self, slice: u32) -> bool {
        self.owns(slice) && self.most_waiting_bytes(slice) > 0
    }

    /// What may wait at a slice's owner: a leaf from each row peer, and every row's sum, since any top row may move here.
    fn most_waiting_bytes(&self, slice: u32) -> u64 {
        let (row, dtype) = (&self.group_view.row, self.header.signature.dtype);
        let sums = if row.rows.len() > 1 { row.blocks.len() } else { 0 };
        let frames = if self.swaps(slice) { 0 } else { row.peers.len() + sums };
        u64::from(frames) * self.plan.slice(slice).bytes() / dtype.bytes() * dtype.widened().bytes()
    }

    fn position(&self, slice: u32) -> Position {
        Position { step: self.header.step, slice }
    }
}

// The sender's side.
impl<M: Memory> Transfer<M> {
    /// Opens a step with copies at a peer whose limit may keep all of them away. Its ranks may be waiting to see who sends.
    pub(super) fn show_to(&self, cx: &mut Context<M>, host: Host) {
        if self.has_contributions && self.plan.slices > self.plan.summed {
            let news = GroupMessage::Moved(self.header, Vec::new());
            let news = Message::Group(self.group_view.tag, news);
            cx.transport.post_to(cx.now, host, QueuedMessage::control(news));
        }
    }

    fn send_again(&mut self, cx: &mut Context<M>, to: Host, Frame { slice, part, .. }: Frame) {
        let slice = match part {
            Part::Piece { from, to, .. } => {
                let route = self.plan.route(from as usize, to as usize);
                route.map_or(u32::MAX, |(first, _)| first.saturating_add(slice))
            }
            _ => slice,
        };
        if slice >= self.offered {
            return;
        }
        let route = self.plan.slice(slice);
        match (part, route.from, route.to) {
            (Part::Leaf { .. }, End::Everyone, _) => {
                cx.scheduler.credit(self.group_view.tag.group, route.bytes());
                self.send_leaf(cx, slice);
            }
            (Part::Piece { .. }, End::Rank(_), End::Rank(_)) => self.publish_copy(cx, slice),
            // The receiver is still the one to pass it on.
            (Part::Result { .. }, End::Rank(_), End::Everyone) => {
                if let Some(value) = self.read_copy(cx.memory, slice) {
                    self.askers.insert(to);
                    self.send(cx, to, slice, part, value);
                }
            }
            _ => {}
        }
    }
}
