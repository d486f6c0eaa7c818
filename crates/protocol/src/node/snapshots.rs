//! Carrying the application's state from a live rank to one that rejoins.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;
use crate::fetch::{Fetch, piece_of};
use crate::local::{Bookmark, Notice, Role};
use crate::seat::Phase;
use crate::wire::{About, Content, Item, PastMessage};
use crate::{Card, GroupId, Memory, Rank, Time};

/// A snapshot that nobody has asked for in this long is thrown away.
const KEEP: Duration = Duration::from_secs(5);
/// The most snapshots that a host keeps for others at once.
const MAX_OFFERS: usize = 64;

/// A snapshot that one of this host's ranks has been asked for.
struct Offer<I> {
    rank: Rank,
    asked: Time,
    saved: Option<(Bookmark, I)>,
}

/// One of this host's ranks, waiting for a snapshot.
struct Wish<B> {
    ticket: u64,
    tries: u32,
    /// A donor saves only between calls, so one that is slow to start gets twice as long each time.
    until: Time,
    slow_donors: u32,
    fetched: Option<(Bookmark, B)>,
}

pub(super) struct Snapshots<M: Memory> {
    offers: BTreeMap<u64, Offer<M::Input>>,
    wishes: BTreeMap<Rank, Wish<M::Buffer>>,
}

impl<M: Memory> Snapshots<M> {
    pub fn new() -> Self {
        Snapshots { offers: BTreeMap::new(), wishes: BTreeMap::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.offers.is_empty() && self.wishes.is_empty()
    }

    pub fn forget_rank(&mut self, rank: Rank) {
        self.wishes.remove(&rank);
        self.offers.retain(|_, offer| offer.rank != rank || offer.saved.is_some());
    }

    pub fn saved(&mut self, ticket: u64, bookmark: Bookmark, bytes: M::Input) {
        if let Some(offer) = self.offers.get_mut(&ticket) {
            offer.saved.get_or_insert((bookmark, bytes));
        }
    }

    pub fn fetched(&mut self, ticket: u64, bookmark: Bookmark, state: M::Buffer) {
        if let Some(wish) = self.wishes.values_mut().find(|wish| wish.ticket == ticket) {
            wish.fetched = Some((bookmark, state));
        }
    }
}

impl<M: Memory> Node<M> {
    /// The snapshot for a rank that rejoins, once it has come. Until then, keeps a donor working on it.
    pub(super) fn snapshot_for(
        &mut self,
        now: Time,
        rank: Rank,
        group: GroupId,
    ) -> Option<(Bookmark, M::Buffer)> {
        let first = self.seats.get(&rank)?.incarnation.0;
        let new = Wish { ticket: first, tries: 0, until: now, slow_donors: 0, fetched: None };
        let wish = self.snapshots.wishes.entry(rank).or_insert(new);
        if wish.fetched.is_some() {
            return self.snapshots.wishes.remove(&rank)?.fetched;
        }
        if let Some(fetch) = self.fetches.get(&Item::State(group, wish.ticket)) {
            if !fetch.is_ignored() && (fetch.has_begun() || now < wish.until) {
                return None;
            }
            tracing::debug!(rank, "giving up on a snapshot's donor");
            wish.slow_donors += 1;
            self.fetches.remove(&Item::State(group, wish.ticket));
        }
        // Two donors would save different bytes, so each try has a ticket of its own.
        let turn = wish.tries;
        (wish.ticket, wish.tries) = (wish.ticket.wrapping_add(1), turn + 1);
        wish.until = now
            + self.config.settings.patience.max(KEEP).saturating_mul(1 << wish.slow_donors.min(8));
        let item = Item::State(group, wish.ticket);
        let donor = self.take_lead(rank).or_else(|| self.state_donor(rank, group, turn));
        self.fetches.insert(item, Fetch::new(now, Vec::from_iter(donor)));
        None
    }

    /// The world is lost, so no state is worth waiting for. The rank is told so unasked.
    pub(super) fn refuse_state(&mut self, now: Time, rank: Rank) {
        let (group, fault) = (GroupId::WORLD, self.explain(now, rank, GroupId::WORLD));
        self.notify(rank, Notice::Stuck { group, fault });
        self.snapshots.forget_rank(rank);
        self.seats.entry(rank).and_modify(|seat| seat.phase = Phase::Behind);
    }

    /// Drops the snapshots, and the wishes for them, that nobody is waiting for any more.
    pub(super) fn expire_snapshots(&mut self, now: Time) {
        let Snapshots { offers, wishes } = &mut self.snapshots;
        offers.retain(|_, offer| now < offer.asked + KEEP);
        wishes
            .retain(|rank, _| self.seats.get(rank).is_some_and(|seat| seat.phase != Phase::Closed));
        let wished = |ticket| wishes.values().any(|wish| wish.ticket == ticket);
        self.fetches.retain(|item, _| !matches!(*item, Item::State(_, ticket) if !wished(ticket)));
    }

    pub(super) fn give_state(
        &mut self,
        now: Time,
        to: &Card,
        group: GroupId,
        ticket: u64,
        piece: u32,
    ) {
        let item = Item::State(group, ticket);
        self.history.reserve(now);
        if piece == 0
            && !self.snapshots.offers.contains_key(&ticket)
            && self.snapshots.offers.len() < MAX_OFFERS
        {
            let mut sharers =
                Vec::from_iter(self.seats.keys().copied().filter(|&rank| self.shares(rank)));
            let is_in_group = |rank: &Rank| self.seats[rank].groups.contains_key(&group);
            if sharers.iter().any(is_in_group) {
                sharers.retain(is_in_group);
            }
            if let Some(turn) = ticket.checked_rem(sharers.len() as u64) {
                let rank = sharers[turn as usize];
                self.snapshots.offers.insert(ticket, Offer { rank, asked: now, saved: None });
                tracing::debug!(rank, "asking for a snapshot");
                self.notify(rank, Notice::WantState { ticket });
                self.watch.wake(now);
            }
        }
        let coming =
            self.snapshots.offers.get(&ticket).is_some_and(|offer| self.shares(offer.rank));
        let offer = self.snapshots.offers.get_mut(&ticket).and_then(|offer| {
            offer.asked = now;
            offer.saved.as_ref()
        });
        let Some((bookmark, input)) = offer else {
            return self.tell_past(now, to, PastMessage::Lack { item, later: coming }, None);
        };
        let bytes = self.memory.input_bytes(input);
        let Some(range) = piece_of(bytes, piece) else { return };
        let value = (!range.is_empty()).then(|| self.memory.read(input, range));
        let about =
            (piece == 0).then(|| About { bytes, content: Content::State(bookmark.clone()) });
        self.tell_past(now, to, PastMessage::Piece(item, piece, about), value);
    }

    fn shares(&self, rank: Rank) -> bool {
        let seat = self.seats.get(&rank);
        seat.is_some_and(|seat| {
            seat.sharing && seat.role == Role::Member && seat.phase == Phase::Running
        })
    }

    /// The hosts that have members, in turn, starting with `rank`'s own. Those of `group`, if it has any.
    fn state_donor(&self, rank: Rank, group: GroupId, turn: u32) -> Option<Card> {
        let view = self.view.as_ref()?;
        let (hosts, home) = (view.layout.hosts(), view.layout.home(rank) as usize);
        let in_turn = (0..hosts.len()).map(|offset| (home + offset) % hosts.len());
        let group = self.ledgers.get(&group).map(|ledger| &ledger.group);
        let group = group.filter(|group| group.ranks.iter().any(|&rank| view.has(rank)));
        let gives =
            |&rank: &Rank| view.has(rank) && group.is_none_or(|it| it.index_of(rank).is_some());
        let live = Vec::from_iter(in_turn.filter(|&host| hosts[host].iter().any(gives)));
        view.agents[live[(turn as usize).checked_rem(live.len())?]].clone()
    }
}
