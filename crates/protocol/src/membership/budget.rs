//! One host's budget for liveness messages: whom to tell next, and when.
//!
//! Nothing here holds a message, only who is owed one, so each gets the newest state. A host sends one message a tick,
//! and a few more as a round opens. A peer that has not acknowledged the last one gets no other. And the tick stretches
//! with the time that acknowledgements take, so load makes a host send less, and nothing makes it send more.

use std::collections::BTreeMap;
use std::time::Duration;

use super::HEARD_EVERY;
use crate::view::View;
use crate::{AgentId, Host, Time};

/// A host with at most this many peers tells them all as a round opens. Any other tells `BURST`.
pub(super) const FEW: usize = 8;
const BURST: usize = 4;

/// The longest tick.
const SLOWEST: Duration = Duration::from_millis(500);

/// Whether a peer has yet to be told the newest roll.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owed {
    Nothing,
    InTurn,
    First,
}

struct Peer {
    host: Host,
    owed: Owed,
    /// It has had a message in this round.
    told: bool,
    heard: Time,
    /// When the message left that it has yet to acknowledge.
    asked: Option<Time>,
    /// It is probed even while nothing waits.
    is_watched: bool,
}

pub(super) struct Budget {
    /// In the order of their turns.
    peers: Vec<Peer>,
    places: BTreeMap<AgentId, usize>,
    turn: usize,
    tick: Duration,
    sent_at: Time,
    /// How many messages may yet go without waiting for a tick.
    burst: usize,
    /// How long acknowledgements take at present.
    ack_delay: Duration,
    /// Derived from the peers, since they are needed at every turn of the agent's loop.
    next: Option<usize>,
    oldest_asked: Option<Time>,
    oldest_watched: Option<Time>,
}

impl Budget {
    pub fn new(now: Time, tick: Duration) -> Budget {
        let (peers, places, turn, burst, ack_delay, next) = Default::default();
        let (oldest_asked, oldest_watched, sent_at) = (None, None, now);
        Budget {
            peers,
            places,
            turn,
            tick,
            sent_at,
            burst,
            ack_delay,
            next,
            oldest_asked,
            oldest_watched,
        }
    }

    /// Gives a voter the last turn.
    pub fn add(&mut self, now: Time, host: Host, is_watched: bool, view: &View) {
        let agent = view.agent(host).expect("a voter has an agent").id;
        self.places.insert(agent, self.peers.len());
        let owed = Owed::Nothing;
        self.peers.push(Peer { host, owed, told: false, heard: now, asked: None, is_watched });
    }

    pub fn ack_delay(&self) -> Duration {
        self.ack_delay
    }

    pub fn set_ack_delay(&mut self, delay: Duration) {
        self.ack_delay = delay;
    }

    pub fn host_of(&self, agent: AgentId) -> Option<Host> {
        self.places.get(&agent).map(|&at| self.peers[at].host)
    }

    /// There is news for every peer, each in its turn.
    pub fn tell_all(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.owed = peer.owed.max(Owed::InTurn));
        self.derive();
    }

    /// These peers go before all that wait for their turn.
    pub fn tell_first(&mut self, is_first: impl Fn(Host) -> bool) {
        self.peers.iter_mut().filter(|it| is_first(it.host)).for_each(|it| it.owed = Owed::First);
        self.derive();
    }

    pub fn handle_new_round(&mut self) {
        self.burst = if self.peers.len() <= FEW { self.peers.len() } else { BURST };
        self.peers.iter_mut().for_each(|peer| (peer.told, peer.owed) = (false, Owed::InTurn));
        self.derive();
    }

    /// Nothing is left to find out. A few of those that have heard nothing from here in this round still will.
    pub fn wind_down(&mut self) {
        let count = self.peers.len();
        let mut left = if count <= FEW { count } else { BURST };
        for at in (0..count).map(|it| (self.turn + it) % count) {
            let peer = &mut self.peers[at];
            match peer.owed {
                Owed::InTurn if !peer.told && left > 0 => left -= 1,
                Owed::InTurn => peer.owed = Owed::Nothing,
                Owed::First | Owed::Nothing => {}
            }
        }
        self.derive();
    }

    pub fn handle_heard(&mut self, now: Time, agent: AgentId) {
        let Some(peer) = self.places.get(&agent).map(|&at| &mut self.peers[at]) else { return };
        peer.heard = now;
        if peer.asked.take().is_some() {
            self.derive();
        }
    }

    pub fn heard_since(&self, time: Time) -> impl Iterator<Item = Host> {
        self.peers.iter().filter(move |peer| peer.heard > time).map(|peer| peer.host)
    }

    /// Whether to probe this peer, which is not done if it has just been heard, or still owes an answer.
    pub fn probe(&mut self, now: Time, host: Host) -> bool {
        let is_quiet = |it: &Peer| it.asked.is_none() && it.heard + HEARD_EVERY <= now;
        let Some(peer) = self.peers.iter_mut().find(|it| it.host == host && is_quiet(it)) else {
            return false;
        };
        peer.asked = Some(now);
        self.derive();
        true
    }

    /// From when some peer is overdue by `slack`, beyond what the others take.
    pub fn overdue_at(&self, slack: Duration, only_watched: bool) -> Option<Time> {
        let oldest = if only_watched { self.oldest_watched } else { self.oldest_asked };
        oldest.map(|at| at + slack + 2 * self.ack_delay)
    }

    /// The peer to tell now.
    pub fn poll(&mut self, now: Time) -> Option<Host> {
        let at = self.next.filter(|_| self.poll_timeout().is_some_and(|at| at <= now))?;
        (self.sent_at, self.burst) = (now, self.burst.saturating_sub(1));
        let peer = &mut self.peers[at];
        if std::mem::replace(&mut peer.owed, Owed::Nothing) == Owed::InTurn {
            self.turn = at + 1;
        }
        peer.told = true;
        peer.asked = (peer.heard + HEARD_EVERY <= now).then_some(now);
        let host = peer.host;
        self.derive();
        Some(host)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let tick = (self.ack_delay / 2).min(SLOWEST).max(self.tick);
        self.next.map(|_| self.sent_at + if self.burst > 0 { Duration::ZERO } else { tick })
    }

    fn derive(&mut self) {
        let count = self.peers.len();
        let find = |owed| {
            let mut turns = (0..count).map(|it| (self.turn + it) % count);
            turns.find(|&at| self.peers[at].owed == owed && self.peers[at].asked.is_none())
        };
        self.next = find(Owed::First).or_else(|| find(Owed::InTurn));
        self.oldest_asked = self.peers.iter().filter_map(|peer| peer.asked).min();
        let watched = self.peers.iter().filter(|peer| peer.is_watched);
        self.oldest_watched = watched.filter_map(|peer| peer.asked).min();
    }
}
