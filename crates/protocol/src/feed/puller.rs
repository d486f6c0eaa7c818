//! Fetches what one local rank needs to catch up: the records after its state, or else a snapshot and those after that.
//!
//! An item comes wholly from one keeper, since two replicas' bytes may differ under one name.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::download::{Download, FIRST_BYTES};
use crate::wire::feed::{Answer, Fetch};
use crate::{Item, Label, Memory, Rank, StateName, Time};

/// How many items may wait for the rank, counting one that is on its way.
const MOST_HELD: usize = 2;
/// A keeper says when its answer changes. In case that is lost, it is asked again after this long.
const ASK_AGAIN: Duration = Duration::from_millis(250);
/// A keeper that has let so many questions go unanswered is left for the next. It takes more if that wastes what it has sent
/// or has begun to copy.
const SILENCES: u32 = 1;
const SILENCES_IN_AN_ITEM: u32 = 4;
/// Each silence doubles the wait for an answer, up to so many times, so that any link is quick enough in the end.
const MOST_DOUBLINGS: u32 = 4;
/// If so many snapshots have not brought the rank up to date, the keepers have too little room for the records in between,
/// and the job has to wait for a heal.
const MOST_SNAPSHOTS: u32 = 2;
/// Each keeper takes an iteration to decline a snapshot. If so many have, the rest would too.
const MOST_DECLINES: u32 = 3;
/// A host keeps up if a record takes at most half as long again as the keeper's sums, and this much more.
const SLACK: Duration = Duration::from_millis(100);

/// How a rank that follows is getting on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Nothing is being fetched for it.
    Idle,
    /// There are records for it to replay, or it is not yet known that there are none.
    Behind,
    /// The job's open iteration began from the rank's own state.
    Current {
        /// Its last record came about as quickly as the keeper's sums go.
        keeps_up: bool,
    },
    /// It has no state, or no keeper has its next record. A snapshot is on its way.
    NeedsSnapshot,
    /// No keeper can bring it up to date.
    Unserved,
}

/// What a puller needs of its surroundings.
pub(super) struct Env<'a, M> {
    pub now: Time,
    pub memory: &'a mut M,
    /// The rank that follows.
    pub rank: Rank,
    /// The ranks to ask, the best first.
    pub keepers: &'a [Rank],
    /// How long acks take at present.
    pub ack_delay: Duration,
    /// The last ticket that this agent has drawn.
    pub tickets: &'a mut u32,
    /// Output: each question, with its keeper and its ticket.
    pub fetches: &'a mut Vec<(Rank, u32, Fetch)>,
}

/// One try at getting an item from one keeper.
struct Try<B> {
    keeper: Rank,
    ticket: u32,
    /// When it was last asked for the item's beginning, and how long its quickest answer to that took.
    asked: Time,
    round_trip: Option<Duration>,
    /// What it has said since, if that was no piece.
    answer: Option<Answer>,
    has_answered: bool,
    /// When to ask again, and how often that has been for want of an answer.
    deadline: Time,
    silences: u32,
    download: Option<Download<B>>,
}

pub(super) struct Puller<B> {
    /// The state that the rank has, or will have once it has applied what was taken.
    base: Option<StateName>,
    /// Whole items. Each leads on from the one before, and the first from `base`.
    ready: VecDeque<(Label, B)>,
    /// What comes after those.
    item: Item,
    current: Option<Try<B>>,
    /// The keeper says that the job's open iteration began from the state that `item` names.
    is_at_head: bool,
    /// The keepers that have said `Gone` of `item`, and those that were passed over for being slow to give it.
    gone: BTreeSet<Rank>,
    passed: BTreeSet<Rank>,
    /// The keeper of the last item. It is the one that is sure to go on making records.
    last_keeper: Option<Rank>,
    doublings: u32,
    /// How many snapshots have been begun since the rank was last current.
    snapshots: u32,
    /// How many keepers have made it wait for a snapshot, and then had none.
    declines: u32,
    /// No more can be fetched until the rank has taken what is ready.
    is_paused: bool,
    is_unserved: bool,
    keeps_up: bool,
}

impl<B> Puller<B> {
    pub fn new(state: Option<StateName>) -> Self {
        Puller {
            base: state,
            ready: VecDeque::new(),
            item: state.map_or(Item::Snapshot, Item::RecordAfter),
            current: None,
            is_at_head: false,
            gone: BTreeSet::new(),
            passed: BTreeSet::new(),
            last_keeper: None,
            doublings: 0,
            snapshots: 0,
            declines: 0,
            is_paused: false,
            is_unserved: false,
            keeps_up: false,
        }
    }

    /// The rank has this state. If that is not the one that was expected, whatever has been fetched is of no use.
    pub fn set_state(&mut self, state: Option<StateName>) {
        if state != self.base {
            *self = Puller { snapshots: self.snapshots, ..Puller::new(state) };
        }
    }

    /// The job may have gone back, so all that was fetched is discarded.
    pub fn handle_new_run(&mut self) {
        *self = Puller::new(self.base);
    }

    /// The next item for the rank.
    pub fn take(&mut self) -> Option<(Label, B)> {
        let (label, bytes) = self.ready.pop_front()?;
        self.base = Some(label.to);
        self.is_paused &= !self.ready.is_empty();
        Some((label, bytes))
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn standing(&self) -> Standing {
        let next = self.ready.front().map_or(self.item, |(label, _)| label.item);
        match next {
            _ if self.is_unserved => Standing::Unserved,
            Item::Snapshot => Standing::NeedsSnapshot,
            _ if self.is_at_head && self.ready.is_empty() => {
                Standing::Current { keeps_up: self.keeps_up }
            }
            Item::RecordAfter(_) => Standing::Behind,
        }
    }

    /// When [`Puller::advance`] must next be called.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.current.as_ref().map(|it| it.deadline).or(self.wants_more().then_some(Time::ZERO))
    }

    /// A view has come. `has_agent` says whether a keeper's host is still in the job.
    pub fn handle_keepers(&mut self, keepers: &[Rank], has_agent: impl Fn(Rank) -> bool) {
        // A keeper that was only late still has its items, and what it has begun to send is worth having.
        let is_of_use = |it: &Try<B>| {
            keepers.contains(&it.keeper) || it.download.is_some() && has_agent(it.keeper)
        };
        if self.current.take_if(|it| !is_of_use(it)).is_some() {
            self.is_at_head = false;
        }
    }

    /// Asks whatever is due.
    pub fn advance<M: Memory<Buffer = B>>(&mut self, env: &mut Env<M>) {
        if self.current.as_ref().is_some_and(|it| env.now >= it.deadline) {
            self.handle_deadline(env);
        }
        while self.current.is_none() && self.wants_more() {
            match self.choose_keeper(env.keepers) {
                Some(keeper) => self.begin(env, keeper),
                None => self.give_up_item(),
            }
        }
    }

    /// A keeper has answered. A piece comes with its bytes, unless the item is empty.
    pub fn handle_answer<M: Memory<Buffer = B>>(
        &mut self,
        env: &mut Env<M>,
        (keeper, ticket): (Rank, u32),
        answer: Answer,
        payload: Option<M::Value>,
    ) {
        let is_meant = |it: &&mut Try<B>| (it.keeper, it.ticket) == (keeper, ticket);
        let Some(current) = self.current.as_mut().filter(is_meant) else { return };
        let took = env.now.saturating_sub(current.asked);
        current.round_trip = Some(current.round_trip.map_or(took, |least| least.min(took)));
        let has_waited = std::mem::replace(&mut current.has_answered, true);
        match answer {
            Answer::Piece { label, total, offset } => {
                self.handle_piece(env, (label, total), offset, payload)
            }
            Answer::Gone => {
                self.declines += u32::from(has_waited && self.item == Item::Snapshot);
                self.strike(keeper);
            }
            // A heal over this link would stop the job for as long, and then slow every sum. So the rank stays out, and tries again.
            Answer::Outrun => {
                tracing::debug!(env.rank, keeper, "a snapshot has been outrun");
                self.snapshots = self.snapshots.saturating_sub(1);
                self.turn_to(self.item);
            }
            // Lanes reorder, so these may come after the pieces that have outdated them.
            Answer::Current | Answer::NotYet if current.download.is_some() => {}
            Answer::Current | Answer::NotYet => {
                (current.answer, current.silences) = (Some(answer), 0);
                current.deadline = env.now + ASK_AGAIN;
                self.is_at_head = answer == Answer::Current;
                if matches!(self.standing(), Standing::Current { .. }) {
                    (self.snapshots, self.declines) = (0, 0);
                }
            }
        }
        self.advance(env);
    }

    fn handle_piece<M: Memory<Buffer = B>>(
        &mut self,
        env: &mut Env<M>,
        (label, total): (Label, u64),
        offset: u64,
        payload: Option<M::Value>,
    ) {
        let (is_sound, deadline) = (self.leads_on(label), self.deadline(env));
        let current = self.current.as_mut().expect("a piece belongs to a try");
        let keeper = current.keeper;
        if !is_sound {
            return self.strike(keeper);
        }
        self.is_at_head = false;
        if current.download.is_none() {
            let Some(buffer) = env.memory.allocate_for(total, &|rank| rank == env.rank) else {
                self.current = None;
                return self.pause_or_give_up();
            };
            current.download = Some(Download::new(env.now, label, total, buffer));
            self.snapshots += u32::from(label.item == Item::Snapshot);
        }
        let download = current.download.as_mut().expect("it has just been begun");
        if (download.label, download.total) != (label, total) {
            // The keeper has made the item anew between two answers to the first question.
            return;
        }
        let round_trip = current.round_trip.unwrap_or_default().min(ASK_AGAIN);
        if let Some(value) = payload {
            let piece = offset..offset.saturating_add(env.memory.value_bytes(&value));
            if download.accept(env.now, piece, round_trip) {
                env.memory.store(&download.buffer, offset, &value);
                (current.deadline, current.silences) = (deadline, 0);
            }
        }
        while let Some(bytes) = download.poll_ask() {
            env.fetches.push((keeper, current.ticket, fetch(label.item, Some(label.to), bytes)));
        }
        if let Some(Download { buffer, began, .. }) = current.download.take_if(|it| it.is_whole()) {
            let took = env.now - began;
            tracing::debug!(env.rank, keeper, ?label.item, total, ?took, "a follower has an item");
            if label.item != Item::Snapshot {
                self.keeps_up = took <= label.sums.saturating_add(label.sums / 2 + SLACK);
            }
            (self.last_keeper, self.doublings) = (Some(keeper), 0);
            self.ready.push_back((label, buffer));
            self.turn_to(Item::RecordAfter(label.to));
        }
    }

    /// Whether an item is the one that was asked for, and would take the rank forward.
    fn leads_on(&self, label: Label) -> bool {
        label.item == self.item
            && match self.item {
                Item::RecordAfter(from) => from.count.checked_add(1) == Some(label.to.count),
                Item::Snapshot => self
                    .base
                    .is_none_or(|own| own.run != label.to.run || own.count < label.to.count),
            }
    }

    fn handle_deadline<M>(&mut self, env: &mut Env<M>) {
        let current = self.current.as_mut().expect("a deadline belongs to a try");
        let answer = current.answer.take().filter(|_| current.download.is_none());
        if answer.is_none() {
            current.silences += 1;
            self.doublings = (self.doublings + 1).min(MOST_DOUBLINGS);
        }
        let is_snapshot = self.item == Item::Snapshot;
        let is_invested = current.download.is_some() || is_snapshot && current.has_answered;
        let is_silent =
            current.silences >= if is_invested { SILENCES_IN_AN_ITEM } else { SILENCES };
        // Every keeper makes the same record, and this one's rank may be the late one. But only this one makes the snapshot.
        let is_late = answer == Some(Answer::NotYet) && !is_snapshot;
        let is_another = |it: &Rank| *it != current.keeper && !self.gone.contains(it);
        if (is_silent || is_late) && env.keepers.iter().any(is_another) {
            self.passed.insert(current.keeper);
            (self.current, self.is_at_head) = (None, false);
        } else {
            self.ask(env);
        }
    }

    fn wants_more(&self) -> bool {
        self.ready.len() < MOST_HELD && !self.is_paused && !self.is_unserved
    }

    fn choose_keeper(&mut self, keepers: &[Rank]) -> Option<Rank> {
        let is_in_vain = self.snapshots >= MOST_SNAPSHOTS || self.declines >= MOST_DECLINES;
        if self.item == Item::Snapshot && is_in_vain {
            return None;
        }
        // The last keeper may have the record even if it has since been dropped, but it would not say that the rank is current.
        let last = self.last_keeper.filter(|it| keepers.contains(it));
        let left = || last.iter().chain(keepers).copied().filter(|it| !self.gone.contains(it));
        let fresh = left().find(|it| !self.passed.contains(it));
        let first = left().next();
        if fresh.is_none() {
            self.passed.clear();
        }
        fresh.or(first)
    }

    fn begin<M>(&mut self, env: &mut Env<M>, keeper: Rank) {
        *env.tickets = env.tickets.wrapping_add(1);
        self.current = Some(Try {
            keeper,
            ticket: *env.tickets,
            asked: env.now,
            round_trip: None,
            answer: None,
            has_answered: false,
            deadline: env.now,
            silences: 0,
            download: None,
        });
        self.ask(env);
    }

    /// Asks for the item's beginning, or again for all that is awaited.
    fn ask<M>(&mut self, env: &mut Env<M>) {
        let deadline = self.deadline(env);
        let current = self.current.as_mut().expect("a question belongs to a try");
        let mut ask = |to, bytes| {
            env.fetches.push((current.keeper, current.ticket, fetch(self.item, to, bytes)));
        };
        match &current.download {
            Some(download) => download.awaited().for_each(|it| ask(Some(download.label.to), it)),
            None => {
                ask(None, 0..FIRST_BYTES);
                current.asked = env.now;
            }
        }
        current.deadline = deadline;
    }

    fn deadline<M>(&self, env: &Env<M>) -> Time {
        env.now + ASK_AGAIN * (1 << self.doublings) + 2 * env.ack_delay
    }

    /// This keeper can't give the item.
    fn strike(&mut self, keeper: Rank) {
        self.gone.insert(keeper);
        (self.current, self.is_at_head) = (None, false);
    }

    /// No keeper can.
    fn give_up_item(&mut self) {
        if self.ready.is_empty() && self.item != Item::Snapshot {
            self.turn_to(Item::Snapshot);
        } else {
            self.pause_or_give_up();
        }
    }

    /// What is ready may be all that the rank needs, and it frees memory as it goes.
    fn pause_or_give_up(&mut self) {
        (self.is_paused, self.is_unserved) = (!self.ready.is_empty(), self.ready.is_empty());
        self.turn_to(self.item);
    }

    fn turn_to(&mut self, item: Item) {
        (self.item, self.current, self.is_at_head) = (item, None, false);
        self.gone.clear();
        self.passed.clear();
    }
}

fn fetch(item: Item, to: Option<StateName>, bytes: Range<u64>) -> Fetch {
    Fetch { item, to, offset: bytes.start, bytes: (bytes.end - bytes.start) as u32 }
}
