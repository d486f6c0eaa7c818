//! When the program's hooks for following run: those that make records and snapshots for other replicas, and those that apply
//! them. `journal/design/followers.md` has the rules.
//!
//! A record's first half is taken between a commit and `update`. All else happens while the program enters an iteration,
//! which is where a heal's `save` and `load` run too.

use super::{BlockId, Client, Driver, Need};
use crate::local::{FeedNotice, FeedRequest, Request};
use crate::{Incarnation, Item, Label, Rank, StateName};

pub(super) struct Following<B> {
    has_hooks: bool,
    /// See [`Client::set_following`].
    is_on: bool,
    /// See [`FeedNotice::MakeRecords`].
    makes_records: bool,
    /// The states before and after the last commit, if the agent is owed its record.
    unsealed: Option<(StateName, StateName)>,
    /// The program could not make its last record. A snapshot would then lead nowhere, so newcomers must heal.
    is_opaque: bool,
    owes_snapshot: bool,
    /// What the agent has given to replay, until the driver takes it.
    given: Option<(Label, B)>,
    /// While the driver runs a hook: the incarnation that has asked for it.
    hook_of: Option<Incarnation>,
}

impl<B> Default for Following<B> {
    fn default() -> Self {
        let (has_hooks, is_on, makes_records, unsealed, is_opaque, owes_snapshot, given, hook_of) =
            Default::default();
        Following {
            has_hooks,
            is_on,
            makes_records,
            unsealed,
            is_opaque,
            owes_snapshot,
            given,
            hook_of,
        }
    }
}

impl<B> Following<B> {
    pub fn is_in_hook(&self) -> bool {
        self.hook_of.is_some()
    }

    /// The program's state is lost, perhaps in a hook.
    pub fn resign(&mut self) {
        (self.unsealed, self.given, self.hook_of) = (None, None, None);
    }

    /// The vote for the attempt that leads `from` one state `to` the next has committed.
    pub fn handle_commit(&mut self, from: StateName, to: StateName) {
        self.unsealed = self.makes_records.then_some((from, to));
    }

    /// Whoever has asked is gone, or has forgotten.
    pub fn end_incarnation(&mut self) {
        (self.unsealed, self.given) = (None, None);
    }

    /// The agent is new, or has forgotten this rank.
    pub fn forget_requests(&mut self) {
        (self.makes_records, self.owes_snapshot) = (false, false);
    }
}

impl<D: Driver> Client<D> {
    /// The program of this rank has given its hooks. All ranks of a replica must do so at the same point, between iterations.
    pub fn follow(&mut self, rank: Rank) {
        if self.is_transactional() && !std::mem::replace(&mut self.following.has_hooks, true) {
            self.join_barriers(rank);
        }
        self.set_following(true);
    }

    /// A program with hooks does without them for a while, or uses them again. Ranks may differ in that, so it still makes barriers.
    /// If it stops during a replay, that has failed, and the rank heals.
    pub fn set_following(&mut self, is_on: bool) {
        let following = &mut self.following;
        if !following.has_hooks || std::mem::replace(&mut following.is_on, is_on) == is_on {
            return;
        }
        following.forget_requests();
        following.unsealed = None;
        if self.is_connected() {
            let request = if is_on { FeedRequest::Follows } else { FeedRequest::StopsFollowing };
            self.request(Request::Feed(request));
        }
    }

    /// After a commit: whether the driver must take the first half of a record, before it runs `update`.
    pub fn must_record(&self, block: BlockId) -> bool {
        self.is_open(block) && self.following.unsealed.is_some()
    }

    /// Answers a [`Need::Make`], with the item's bytes and their CRC. There are none if the program or the driver can't make it.
    pub fn handle_made(&mut self, item: Item, to: StateName, made: Option<(D::Input, u32)>) {
        if item != Item::Snapshot {
            self.following.is_opaque = made.is_none();
        }
        if self.following.hook_of.take() == Some(self.standing.incarnation()) {
            self.offer_item(item, to, made);
        }
    }

    /// The item of a [`Need::Replay`]. Until [`Client::handle_replayed`], the rank has no state that it could save.
    pub fn begin_replay(&mut self) -> (Label, D::Output) {
        self.following.hook_of = Some(self.standing.incarnation());
        self.participant.begin_replay();
        self.saves.applied_in = None;
        self.following.given.take().expect("the wait has just asked for a replay")
    }

    /// The program has the state that the item leads `to`. If its hook has failed, or the bytes were damaged, the driver must
    /// [resign](Client::resign) instead.
    pub fn handle_replayed(&mut self, to: StateName) {
        if !self.following.is_on {
            return self.resign();
        }
        self.participant.replayed(to);
        self.blocks.reach(to.count);
        self.saves.waiting_since = None;
        if self.saves.applied_in.take().is_some() {
            self.saves.updated_to = Some(to);
        }
        // Otherwise the agent that gave the item is gone, and the next is offered the new state.
        if self.following.hook_of.take() == Some(self.standing.incarnation()) {
            self.request(Request::Feed(FeedRequest::Replayed(to)));
        }
    }

    /// The hook that is due while the program enters. A record is sealed before the rank asks to enter.
    pub(super) fn poll_hook(&mut self) -> Option<Need> {
        if let Some((from, to)) = self.following.unsealed.take() {
            return Some(self.make(Item::RecordAfter(from), to));
        }
        if let Some(&(label, _)) = self.following.given.as_ref() {
            let state = self.participant.holding().state;
            let fits =
                label.item == Item::Snapshot || state.map(Item::RecordAfter) == Some(label.item);
            if fits && self.participant.entry().is_none() {
                return Some(Need::Replay);
            }
            self.resign();
        }
        std::mem::take(&mut self.following.owes_snapshot).then_some(())?;
        match self.whole_state().filter(|_| !self.following.is_opaque) {
            Some(state) => Some(self.make(Item::Snapshot, state)),
            None => {
                let state = self.participant.holding().known.state.unwrap_or_default();
                self.offer_item(Item::Snapshot, state, None);
                None
            }
        }
    }

    pub(super) fn handle_feed(&mut self, notice: FeedNotice<D::Output>) {
        match notice {
            FeedNotice::MakeRecords(_) | FeedNotice::MakeSnapshot if !self.following.is_on => {}
            FeedNotice::MakeRecords(makes) => self.following.makes_records = makes,
            FeedNotice::MakeSnapshot => self.following.owes_snapshot = true,
            // It was meant for the incarnation that the rank has given up.
            FeedNotice::Replay(..) if self.standing.is_rejoining() => {}
            FeedNotice::Replay(label, bytes) => self.following.given = Some((label, bytes)),
        }
    }

    /// A new agent must be told, before the rank asks it to enter.
    pub(super) fn say_follows(&mut self) {
        if self.following.is_on && self.is_connected() {
            self.request(Request::Feed(FeedRequest::Follows));
        }
    }

    fn make(&mut self, item: Item, to: StateName) -> Need {
        self.following.hook_of = Some(self.standing.incarnation());
        Need::Make(item, to)
    }

    fn offer_item(&mut self, item: Item, to: StateName, made: Option<(D::Input, u32)>) {
        if self.is_connected() {
            let (bytes, crc) = made.map_or((None, 0), |(bytes, crc)| (Some(bytes), crc));
            self.request(Request::Feed(FeedRequest::Offer { item, to, bytes, crc }));
        }
    }
}
