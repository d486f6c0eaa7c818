//! How a replica that has missed iterations gets them back, while the job goes on without it.
//!
//! | part | one for each local rank that | decides |
//! |---|---|---|
//! | [`Keeper`] | can make records | when it makes them, which are kept, and what a follower is told |
//! | [`Puller`] | is behind | what to fetch, from whom, and whether the rank is current |
//!
//! The feed only moves bytes between states that it is told the names of. It changes no rank's state, and no commit or view
//! waits for it.

mod download;
mod keeper;
mod pace;
mod puller;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use self::keeper::{Keeper, Kept, Scene};
pub(crate) use self::puller::Standing;
use self::puller::{Env, Puller};
use crate::local::FeedNotice;
use crate::view::{Replicas, View};
use crate::wire::feed::{Answer, Body, Fetch, MAX_FETCH_BYTES, Message};
use crate::wire::status::{Catching, FeedCounts};
use crate::{AgentId, Item, Label, Memory, Rank, StateName, Time};

/// What the feed needs to know of the network.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    /// How long acks take at present.
    pub ack_delay: Duration,
    /// The size of the pieces that this host sends. It is not 0.
    pub piece_bytes: u64,
}

/// A message for an agent, which may be this one, with its payload.
pub(crate) struct Letter<V> {
    pub to: AgentId,
    pub message: Message,
    pub payload: Option<V>,
}

/// A follower's last question, if its answer is yet to change.
struct Waiter {
    agent: AgentId,
    question: Message,
    answer: Answer,
}

struct Follower<B> {
    puller: Puller<B>,
    /// The ranks that it may ask in the installed view, the best first.
    keepers: Vec<Rank>,
}

/// One host's keepers and pullers.
pub(crate) struct Feed<M: Memory> {
    view: Option<Arc<View>>,
    /// The newest state that this host knows to be committed in that view's run.
    head: StateName,
    keepers: BTreeMap<Rank, Keeper<M::Input>>,
    /// By follower. Telling it of a change at once only saves it the wait until it asks again.
    waiters: BTreeMap<Rank, Waiter>,
    /// Some of them may be due another answer.
    has_changed: bool,
    followers: BTreeMap<Rank, Follower<M::Buffer>>,
    tickets: u32,
    counts: FeedCounts,
    letters: VecDeque<Letter<M::Value>>,
    /// The followers whose standing has changed, or that have an item to take.
    news: BTreeSet<Rank>,
}

impl<M: Memory> Feed<M> {
    pub fn new() -> Self {
        Feed {
            view: None,
            head: StateName::default(),
            keepers: BTreeMap::new(),
            waiters: BTreeMap::new(),
            has_changed: false,
            followers: BTreeMap::new(),
            tickets: 0,
            counts: FeedCounts::default(),
            letters: VecDeque::new(),
            news: BTreeSet::new(),
        }
    }

    /// A view is about to be installed. `has_voted` says whether a local rank awaits the outcome of its vote for a state.
    pub fn handle_view(&mut self, view: &Arc<View>, has_voted: impl Fn(Rank, StateName) -> bool) {
        let old = self.view.replace(view.clone()).filter(|old| old.run == view.run);
        let Some(replicas) = &view.replicas else { return };
        self.has_changed = true;
        match old.as_ref().and_then(|old| old.replicas.as_ref()) {
            Some(old) => {
                if !old.present_ranks().minus(&replicas.present_ranks()).is_empty() {
                    self.keepers.values_mut().for_each(Keeper::want);
                }
                self.handle_commit(view.state, has_voted);
            }
            None => {
                self.head = view.state;
                self.waiters.clear();
                self.keepers.values_mut().for_each(Keeper::clear);
                self.followers.values_mut().for_each(|it| it.puller.handle_new_run());
                self.news.extend(self.followers.keys());
            }
        }
        for (&rank, Follower { puller, keepers }) in &mut self.followers {
            *keepers = keepers_of(view, rank);
            puller.handle_keepers(keepers, |it| view.agent(view.layout.home(it)).is_some());
        }
    }

    /// The agent has left its run, and has no view.
    pub fn handle_reset(&mut self) {
        self.view = None;
        self.keepers.values_mut().for_each(Keeper::clear);
        self.waiters.clear();
        self.followers.clear();
    }

    /// The ranks are about to be told of the commit that made this state.
    pub fn handle_commit(&mut self, to: StateName, has_voted: impl Fn(Rank, StateName) -> bool) {
        if to.count <= self.head.count {
            return;
        }
        let from =
            Some(std::mem::replace(&mut self.head, to)).filter(|it| it.count + 1 == to.count);
        // The view that readmits the last follower has every replica, but that one still needs the record of its cut.
        let is_whole = self.has_moved() && self.replicas().is_some_and(Replicas::are_all_present);
        for (&rank, keeper) in &mut self.keepers {
            keeper.handle_commit(from.filter(|_| has_voted(rank, to)), is_whole);
        }
        self.has_changed = true;
    }

    /// A message has come from an agent, which may be this one.
    pub fn handle_message(
        &mut self,
        (now, memory, link): (Time, &mut M, Link),
        from: AgentId,
        message: Message,
        payload: Option<M::Value>,
    ) {
        let Message { run, follower, keeper, ticket, body } = message;
        let Some((view, replicas)) = self.view.as_ref().zip(self.replicas()) else { return };
        let share_a_shard =
            [follower, keeper].iter().all(|&it| view.layout.find_home(it).is_some())
                && follower % replicas.size() == keeper % replicas.size();
        if run != view.run || !share_a_shard {
            return;
        }
        match body {
            Body::Fetch(_) => self.answer(memory, link, from, message, None),
            Body::Answer(answer) => self.with_puller((now, memory, link), follower, |it, env| {
                it.handle_answer(env, (keeper, ticket), answer, payload)
            }),
        }
    }

    /// Runs timers, and tells waiting followers what has changed.
    pub fn advance(&mut self, (now, memory, link): (Time, &mut M, Link)) {
        if std::mem::take(&mut self.has_changed) {
            for Waiter { agent, question, answer } in
                std::mem::take(&mut self.waiters).into_values()
            {
                self.answer(memory, link, agent, question, Some(answer));
            }
        }
        let is_due = |it: &Follower<_>| it.puller.poll_timeout().is_some_and(|at| at <= now);
        let due = self.followers.iter().filter(|it| is_due(it.1)).map(|it| *it.0);
        for rank in Vec::from_iter(due) {
            self.with_puller((now, memory, link), rank, Puller::advance);
        }
    }

    /// When [`Feed::advance`] must next be called.
    pub fn poll_timeout(&self) -> Option<Time> {
        let has_work = self.has_changed && !self.waiters.is_empty() || !self.news.is_empty();
        let pullers = self.followers.values().filter_map(|it| it.puller.poll_timeout());
        pullers.chain(has_work.then_some(Time::ZERO)).min()
    }

    /// Whether there can be nothing to do, as in any job whose ranks don't follow.
    pub fn is_unused(&self) -> bool {
        let has_output = !self.letters.is_empty() || !self.news.is_empty();
        self.keepers.is_empty()
            && self.followers.is_empty()
            && self.waiters.is_empty()
            && !has_output
    }

    pub fn poll_letter(&mut self) -> Option<Letter<M::Value>> {
        self.letters.pop_front()
    }

    /// The next thing to tell a rank. Take these before any rank is told of a commit.
    pub fn poll_notice(&mut self) -> Option<(Rank, FeedNotice<M::Buffer>)> {
        self.keepers.iter_mut().find_map(|(&rank, keeper)| Some((rank, keeper.poll_notice()?)))
    }

    /// A rank whose [`Feed::standing`] has changed, or that has an item to [take](Feed::take).
    pub fn poll_news(&mut self) -> Option<Rank> {
        self.news.pop_first()
    }

    fn replicas(&self) -> Option<&Replicas> {
        self.view.as_ref()?.replicas.as_ref()
    }

    /// Whether an iteration has committed in the installed view.
    fn has_moved(&self) -> bool {
        self.view.as_ref().is_some_and(|view| self.head.count > view.commits())
    }
}

// Keeping.
impl<M: Memory> Feed<M> {
    /// A rank says that it can make and replay records.
    pub fn handle_follows(&mut self, rank: Rank) {
        self.keepers.entry(rank).or_insert_with(Keeper::new);
    }

    /// Whether it has said so.
    pub fn follows(&self, rank: Rank) -> bool {
        self.keepers.contains_key(&rank)
    }

    /// A rank's process begins a new incarnation.
    pub fn handle_incarnation(&mut self, rank: Rank) {
        let follows = self.follows(rank);
        self.forget(rank);
        if follows {
            self.handle_follows(rank);
        }
    }

    /// A rank's process has gone.
    pub fn forget(&mut self, rank: Rank) {
        self.stop(rank);
        self.has_changed |= self.keepers.remove(&rank).is_some();
    }

    /// A rank asks to enter. It has spent so long `in_calls` in all.
    pub fn handle_enter(&mut self, rank: Rank, in_calls: Duration) {
        if let Some(keeper) = self.keepers.get_mut(&rank) {
            keeper.handle_enter(in_calls);
            self.has_changed = true;
        }
    }

    /// A rank makes a call with so many bytes, which may need the memory that is kept for followers.
    pub fn handle_call(&mut self, memory: &mut M, rank: Rank, bytes: u64) {
        self.keepers.entry(rank).and_modify(|keeper| keeper.pace.handle_call(bytes));
        self.make_room(memory);
    }

    /// A rank offers an item with this CRC, or says that it can't make it.
    pub fn handle_offer(
        &mut self,
        memory: &mut M,
        rank: Rank,
        (item, to, crc): (Item, StateName, u32),
        input: Option<M::Input>,
        in_calls: Duration,
    ) {
        let Some(keeper) = self.keepers.get_mut(&rank) else { return };
        let kept = input.filter(|input| memory.is_readable(input)).map(|input| {
            let bytes = memory.input_bytes(&input);
            let label = Label { item, to, crc, sums: keeper.pace.time_for(bytes, in_calls) };
            Kept { label, bytes, input }
        });
        keeper.handle_offer(item, kept);
        self.has_changed = true;
        self.make_room(memory);
    }

    /// Frees the oldest items for as long as they take more memory than the host can spare.
    fn make_room(&mut self, memory: &mut M) {
        let kept = self.kept_bytes();
        let limit = if kept > 0 { memory.backlog_bytes(kept) } else { return };
        while self.kept_bytes() > limit
            && let Some(largest) = self.keepers.values_mut().max_by_key(|it| it.bytes())
        {
            tracing::debug!(limit, "a record makes room");
            largest.free_oldest();
        }
    }

    /// The memory that all kept items take.
    pub fn kept_bytes(&self) -> u64 {
        self.keepers.values().map(Keeper::bytes).sum()
    }

    /// Answers a question, unless the answer is the `last` one again.
    fn answer(
        &mut self,
        memory: &mut M,
        link: Link,
        agent: AgentId,
        question: Message,
        last: Option<Answer>,
    ) {
        let Body::Fetch(Fetch { item, to, offset, bytes }) = question.body else { return };
        let (rank, has_moved) = (question.keeper, self.has_moved());
        let Some(replicas) = self.replicas() else { return };
        let is_present = replicas.is_present(rank);
        let is_holder = is_present && (has_moved || replicas.is_current(rank));
        let scene = Scene { run: question.run, head: self.head, is_present, is_holder };
        let keeper = self.keepers.get_mut(&rank).ok_or(Answer::Gone);
        // A follower that has died asks no more, and its last question must not keep records coming.
        let found = keeper.and_then(|it| it.find(item, to, scene, last.is_none()));
        let mut say = |answer, payload| {
            let message = Message { body: Body::Answer(answer), ..question };
            self.letters.push_back(Letter { to: agent, message, payload });
        };
        self.waiters.remove(&question.follower);
        match found {
            Ok(&Kept { label, ref input, bytes: total }) => {
                let end = total.min(offset.saturating_add(bytes.min(MAX_FETCH_BYTES).into()));
                for offset in (offset..end).step_by(link.piece_bytes as usize) {
                    let piece = memory.read(input, offset..end.min(offset + link.piece_bytes));
                    say(Answer::Piece { label, total, offset }, Some(piece));
                }
                if total == 0 {
                    say(Answer::Piece { label, total, offset }, None);
                }
            }
            Err(answer) => {
                if last != Some(answer) {
                    say(answer, None);
                }
                if matches!(answer, Answer::Current | Answer::NotYet) {
                    self.waiters.insert(question.follower, Waiter { agent, question, answer });
                }
            }
        }
    }
}

// Pulling.
impl<M: Memory> Feed<M> {
    /// This rank is behind, and has this state or will have once it has applied what was [taken](Feed::take). It may be said
    /// any number of times.
    pub fn pull(&mut self, _now: Time, rank: Rank, state: Option<StateName>) {
        let Some(view) = &self.view else { return };
        let new = || Follower { puller: Puller::new(state), keepers: keepers_of(view, rank) };
        self.followers.entry(rank).or_insert_with(new).puller.set_state(state);
    }

    /// The rank needs nothing any more.
    pub fn stop(&mut self, rank: Rank) {
        self.followers.remove(&rank);
    }

    /// The item that leads on from the state that was last given to [`Feed::pull`], once it is whole.
    pub fn take(&mut self, rank: Rank) -> Option<(Label, M::Buffer)> {
        let (label, bytes) = self.followers.get_mut(&rank)?.puller.take()?;
        match label.item {
            Item::RecordAfter(_) => self.counts.replayed_iterations += 1,
            Item::Snapshot => self.counts.loaded_snapshots += 1,
        }
        Some((label, bytes))
    }

    pub fn standing(&self, rank: Rank) -> Standing {
        self.followers.get(&rank).map_or(Standing::Idle, |it| it.puller.standing())
    }

    fn with_puller(
        &mut self,
        (now, memory, link): (Time, &mut M, Link),
        rank: Rank,
        input: impl FnOnce(&mut Puller<M::Buffer>, &mut Env<M>),
    ) {
        let Some((view, follower)) = self.view.as_ref().zip(self.followers.get_mut(&rank)) else {
            return;
        };
        let (Follower { puller, keepers }, fetches) = (follower, &mut Vec::new());
        let (before, tickets) = ((puller.standing(), puller.has_ready()), &mut self.tickets);
        let ack_delay = link.ack_delay;
        input(puller, &mut Env { now, memory, rank, keepers, ack_delay, tickets, fetches });
        if (puller.standing(), puller.has_ready()) != before {
            self.news.insert(rank);
        }
        for &mut (keeper, ticket, fetch) in fetches {
            let agent = view.agent(view.layout.home(keeper)).expect("a keeper has an agent");
            let body = Body::Fetch(fetch);
            let message = Message { run: view.run, follower: rank, keeper, ticket, body };
            self.letters.push_back(Letter { to: agent.id, message, payload: None });
        }
    }
}

// For an operator.
impl<M: Memory> Feed<M> {
    /// Whether any rank of this host can follow.
    pub fn has_keepers(&self) -> bool {
        !self.keepers.is_empty()
    }

    pub fn followers(&self) -> Vec<(Rank, Catching)> {
        let stage = |rank| match self.standing(rank) {
            Standing::NeedsSnapshot => Some((rank, Catching::Snapshot)),
            Standing::Behind => Some((rank, Catching::Records)),
            Standing::Current { .. } => Some((rank, Catching::Current)),
            Standing::Idle | Standing::Unserved => None,
        };
        self.followers.keys().copied().filter_map(stage).collect()
    }

    pub fn counts(&self) -> FeedCounts {
        FeedCounts { backlog_bytes: self.kept_bytes(), ..self.counts }
    }
}

/// The present ranks with a follower's shard, in the order in which it asks them.
///
/// One on its own host comes first, since that needs no network. Otherwise each follower begins with the replica after its own.
/// If its next few are absent too, it skips as many, so that a rack of followers spreads over as many keepers.
fn keepers_of(view: &View, follower: Rank) -> Vec<Rank> {
    let Some(replicas) = &view.replicas else { return Vec::new() };
    let (size, ranks) = (replicas.size(), view.members.len() as u32);
    let others = || (1..ranks / size).map(|ahead| (follower + ahead * size) % ranks);
    let mut keepers = Vec::from_iter(others().filter(|&it| replicas.is_present(it)));
    let absent = others().take_while(|&it| !replicas.is_present(it)).count();
    let skipped = absent.checked_rem(keepers.len()).unwrap_or(0);
    keepers.rotate_left(skipped);
    keepers.sort_by_key(|&it| view.layout.home(it) != view.layout.home(follower));
    keepers
}
