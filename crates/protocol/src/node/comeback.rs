//! Catching up: learning how far a group has come, and fetching the results that this host missed.

use super::Node;
use crate::fetch::{Fetch, piece_of};
use crate::history::Record;
use crate::links::Parcel;
use crate::membership::Bits;
use crate::seat::{Phase, Seat};
use crate::wire::{About, Content, Item, Message, PastMessage};
use crate::{Card, GroupId, Memory, Step, Time};

/// A result is fetched from at most this many hosts.
const DONORS: usize = 16;

impl<M: Memory> Node<M> {
    /// Acts on a letter about the past that `carrier` has brought, or passes it on.
    pub(super) fn route_past(&mut self, now: Time, carrier: Card, parcel: Parcel<M::Value>) {
        let Message::Past { run, from, to, .. } = parcel.letter.message else { return };
        let Some(view) = self.view.as_ref().filter(|view| view.run == run) else { return };
        if to != self.config.me.id {
            if let Some(host) = view.host_of(to).filter(|_| parcel.letter.detour.is_some()) {
                self.links.post_to(now, host, parcel);
            }
            return;
        }
        let voter = || view.agent(view.host_of(from)?).cloned();
        let sender = if carrier.id == from { Some(carrier) } else { voter() };
        if let (Some(sender), Message::Past { message, .. }) = (sender, parcel.letter.message) {
            self.hear_past(now, &sender, *message, parcel.payload);
        }
    }

    fn hear_past(&mut self, now: Time, from: &Card, message: PastMessage, value: Option<M::Value>) {
        match message {
            PastMessage::HowFar { group, newcomer, awaited } => {
                if let Some(step) = awaited {
                    self.hear_arrivals(now, group, step, &Bits::default());
                }
                if newcomer {
                    self.history.reserve(now);
                }
                self.tell_head(now, from, group);
                let votes = self.view.as_ref().is_some_and(|view| view.host_of(from.id).is_some());
                if let Some(ledger) = self.ledgers.get_mut(&group).filter(|_| votes) {
                    ledger.followers.insert(from.clone());
                }
            }
            PastMessage::Head { group, completed, resume } => {
                if let Some(ledger) = self.ledgers.get_mut(&group) {
                    let moved_on = completed > ledger.completed;
                    ledger.follow(completed, resume);
                    if moved_on {
                        self.ask_how_far(now, group);
                    }
                    self.answer(now, group);
                    self.update_ranks(now);
                }
            }
            PastMessage::Want(Item::Result(group, step), piece) => {
                self.give_result(now, from, group, step, piece)
            }
            PastMessage::Where(group, asked) => self.tell_bearing(now, from, &group, asked),
            PastMessage::Bearing(group, asked, bearing) => {
                self.hear_bearing(now, from.id, group, asked, bearing)
            }
            PastMessage::Claim(group, step, moment, place) => {
                self.hear_claim(group, step, moment, place)
            }
            PastMessage::Horizon(moment) => self.move_horizon(moment),
            PastMessage::Want(Item::State(group, ticket), piece) => {
                self.give_state(now, from, group, ticket, piece)
            }
            PastMessage::Piece(item, piece, about) => {
                if let Some(fetch) = self.fetches.get_mut(&item) {
                    fetch.take_piece(now, &mut self.memory, (from.id, piece), about, value);
                }
            }
            PastMessage::Lack { item, later } => {
                if let Some(fetch) = self.fetches.get_mut(&item) {
                    fetch.take_refusal(now, from.id, later);
                }
            }
        }
    }

    /// A rank is about to be told where to start in a group, so what this host once heard is not good enough.
    pub(super) fn find_bearings(&mut self, now: Time, group: GroupId) {
        if self.ask_how_far(now, group)
            && let Some(ledger) = self.ledgers.get_mut(&group)
        {
            ledger.adrift = true;
        }
    }

    /// Asks a host that takes part in a group, if this one doesn't and a rank here cares. Says whether it did.
    pub(super) fn ask_how_far(&mut self, now: Time, group: GroupId) -> bool {
        let following =
            self.ledgers.get(&group).is_some_and(|ledger| ledger.term.is_none() && !ledger.lost);
        let cares = self
            .seats
            .values()
            .any(|seat| seat.phase != Phase::Closed && seat.groups.contains_key(&group));
        if !(following && cares) {
            return false;
        }
        let turn = self.watch.looks();
        let Some((donor, true)) = self.donors(group, turn).into_iter().next() else { return false };
        let newcomer = self.seats.values().any(Seat::is_newcomer);
        let running = self.seats.values().filter(|seat| seat.phase == Phase::Running);
        let awaited =
            running.filter_map(|seat| Some(seat.groups.get(&group)?.waiting.front()?.step));
        let awaited = awaited.max();
        self.tell_past(now, &donor, PastMessage::HowFar { group, newcomer, awaited }, None);
        self.watch.wake(now);
        true
    }

    pub(super) fn fetch_result(&mut self, now: Time, group: GroupId, step: Step) {
        let item = Item::Result(group, step);
        if !self.fetches.contains_key(&item) {
            tracing::debug!(step, "fetching a result");
            let donors = self.donors(group, step).into_iter().map(|(card, _)| card);
            self.fetches.insert(item, Fetch::new(now, donors.collect()));
        }
    }

    /// Asks for pieces, and deals with the fetches that have ended.
    pub(super) fn run_fetches(&mut self, now: Time) {
        self.fetch_alarm = None;
        let mut items = Vec::from_iter(self.fetches.keys().copied());
        while let Some(item) = items.pop() {
            while let Some((donor, piece)) =
                self.fetches.get_mut(&item).and_then(|fetch| fetch.ask(now))
            {
                self.tell_past(now, &donor, PastMessage::Want(item, piece), None);
                while let Some((message, value)) = self.loopback.pop_front() {
                    self.hear_past(now, &self.config.me.clone(), message, value);
                }
            }
            if self.end_fetch(now, item) {
                items = Vec::from_iter(self.fetches.keys().copied());
            }
        }
        self.fetch_alarm = self.fetches.values().filter_map(|fetch| fetch.deadline(now)).min();
    }

    pub(super) fn tell_past(
        &mut self,
        now: Time,
        to: &Card,
        message: PastMessage,
        value: Option<M::Value>,
    ) {
        if to.id == self.config.me.id {
            return self.loopback.push_back((message, value));
        }
        if let Some(run) = self.view.as_ref().map(|view| view.run) {
            let (from, message) = (self.config.me.id, Box::new(message));
            let parcel = self.parcel(Message::Past { run, from, to: to.id, message }, value);
            self.links.post(now, to, parcel);
        }
    }

    /// Some other hosts of a group, and whether each takes part. Those that do come first, in an order that
    /// changes with `turn`, and they are this host's neighbours by number, so that followers spread out.
    pub(super) fn donors(&self, group: GroupId, turn: u64) -> Vec<(Card, bool)> {
        let Some((view, ledger)) = self.view.as_ref().zip(self.ledgers.get(&group)) else {
            return Vec::new();
        };
        let me = self.seats.keys().next().map_or(0, |&rank| view.layout.home(rank));
        let ranks = ledger.group.ranks.iter().map(|&rank| (view.layout.home(rank), view.has(rank)));
        let mut hosts = Vec::from_iter(ranks);
        hosts.sort_unstable_by_key(|&(host, member)| (host, !member));
        hosts.dedup_by_key(|&mut (host, _)| host);
        hosts.sort_by_key(|&(host, takes_part)| (!takes_part, host ^ me));
        let card = |(host, takes_part): (u32, bool)| {
            Some((view.agents[host as usize].clone()?, takes_part))
        };
        let others =
            hosts.into_iter().filter_map(card).filter(|(card, _)| card.id != self.config.me.id);
        let mut donors = Vec::from_iter(others.take(DONORS));
        let taking_part = donors.partition_point(|&(_, takes_part)| takes_part);
        donors[..taking_part]
            .rotate_left(turn.checked_rem(taking_part as u64).unwrap_or(0) as usize);
        donors
    }

    /// Says whether the fetch has ended.
    fn end_fetch(&mut self, now: Time, item: Item) -> bool {
        let Some(fetch) =
            self.fetches.get(&item).filter(|fetch| fetch.finished().is_some() || fetch.failed())
        else {
            return false;
        };
        let (whole, is_hopeless) = (fetch.finished().cloned(), fetch.is_hopeless());
        self.fetches.remove(&item);
        match (item, whole) {
            (
                Item::Result(group, step),
                Some((About { bytes, content: Content::Result(verdict) }, buffer)),
            ) => {
                let attempt = self.transfers.next_attempt();
                self.history.insert(
                    group,
                    step,
                    Record { verdict, result: Some(buffer), bytes, attempt },
                );
                self.answer(now, group);
                self.history.trim(now);
            }
            (Item::Result(group, step), _) if is_hopeless => self.do_without(now, group, step),
            (Item::Result(group, step), _) => self.give_up_on_result(now, group, step),
            (
                Item::State(_, ticket),
                Some((About { content: Content::State(mark), .. }, buffer)),
            ) => {
                self.snapshots.fetched(ticket, mark, buffer);
                self.update_ranks(now);
            }
            (Item::State(..), _) => {}
        }
        true
    }

    /// Steps have completed. With older news, a rank could take itself for caught up when it is many steps behind.
    pub(super) fn tell_followers(&mut self, now: Time, group: GroupId) {
        let followers =
            self.ledgers.get_mut(&group).map(|ledger| std::mem::take(&mut ledger.followers));
        for follower in followers.unwrap_or_default() {
            self.tell_head(now, &follower, group);
        }
    }

    fn tell_head(&mut self, now: Time, to: &Card, group: GroupId) {
        let (completed, resume) = match self.ledgers.get(&group) {
            Some(ledger) if ledger.term.is_some() => (ledger.completed, ledger.resume),
            Some(_) => return,
            // No step of a group completes without every host that takes part in it.
            None => (0, 0),
        };
        self.tell_past(now, to, PastMessage::Head { group, completed, resume }, None);
    }

    fn give_result(&mut self, now: Time, to: &Card, group: GroupId, step: Step, piece: u32) {
        let item = Item::Result(group, step);
        let Some(record) = self.history.get(group, step) else {
            let later = self
                .ledgers
                .get(&group)
                .is_some_and(|ledger| ledger.term.is_some() && step >= ledger.completed);
            return self.tell_past(now, to, PastMessage::Lack { item, later }, None);
        };
        let Some(bytes) = piece_of(record.bytes, piece) else { return };
        let result = record.result.as_ref().filter(|_| !bytes.is_empty());
        let value = result.map(|result| self.memory.load(result, bytes));
        let about = (piece == 0).then(|| About {
            bytes: record.bytes,
            content: Content::Result(record.verdict.clone()),
        });
        if piece == 0 {
            self.history.reserve(now);
            self.tell_head(now, to, group);
        }
        self.tell_past(now, to, PastMessage::Piece(item, piece, about), value);
    }
}
