//! Wires the feed to the ranks and to the transport.

use super::Node;
use crate::feed::{Feed, Letter, Link};
use crate::local::{FeedRequest, Notice};
use crate::ranks::LocalRanks;
use crate::transport::QueuedMessage;
use crate::wire::{Message, feed};
use crate::{AgentId, Memory, Rank, StateName, Time, tuning};

/// A smaller piece would cost more to handle than to send.
const LEAST_PIECE_BYTES: u64 = 32 << 10;

impl<M: Memory> Node<M> {
    pub(super) fn route_feed(&mut self, now: Time, rank: Rank, request: FeedRequest<M::Input>) {
        match request {
            FeedRequest::Follows => {
                self.feed.handle_follows(rank);
                self.admit(now, rank);
            }
            FeedRequest::StopsFollowing => {
                self.feed.forget(rank);
                self.admit(now, rank);
            }
            FeedRequest::Offer { item, to, bytes, crc } => {
                let in_calls = self.recorder.time_in_calls(now, rank);
                self.feed.handle_offer(&mut self.memory, rank, (item, to, crc), bytes, in_calls);
            }
            FeedRequest::Replayed(_) => {
                self.ranks.handle_replayed(rank);
                self.admit(now, rank);
            }
        }
    }

    pub(super) fn tell_feed(
        &mut self,
        now: Time,
        from: AgentId,
        message: feed::Message,
        payload: Option<M::Value>,
    ) {
        let link = self.link();
        self.feed.handle_message((now, &mut self.memory, link), from, message, payload);
        pass_on_notices(&mut self.feed, &mut self.ranks);
    }

    pub(super) fn run_feed(&mut self, now: Time) {
        while !self.feed.is_unused() {
            let link = self.link();
            self.feed.advance((now, &mut self.memory, link));
            while let Some(letter) = self.feed.poll_letter() {
                self.post_letter(now, letter);
            }
            pass_on_notices(&mut self.feed, &mut self.ranks);
            let Some(rank) = self.feed.poll_news() else { return };
            self.admit(now, rank);
        }
    }

    fn post_letter(&mut self, now: Time, Letter { to, message, payload }: Letter<M::Value>) {
        if to == self.config.me.id {
            return self.tell_feed(now, to, message, payload);
        }
        // A follower's agent need not be in the view, but then it has just been heard from.
        let in_view = || self.view()?.agents.iter().flatten().find(|it| it.id == to);
        let Some(addr) = self.transport.addr(to).or_else(in_view).cloned() else { return };
        let bytes = payload.as_ref().map_or(0, |it| self.memory.value_bytes(it));
        let msg = QueuedMessage::new(Message::Feed(Box::new(message)), payload, bytes);
        self.transport.post(now, &addr, msg);
    }

    /// Pieces are about as large as the steps' frames, so that a lane's round trip means the same for both.
    fn link(&self) -> Link {
        let frame_bytes = (self.transport.rates().nic * tuning::FRAME_TIME.as_secs_f32()) as u64;
        let piece_bytes =
            frame_bytes.clamp(LEAST_PIECE_BYTES, tuning::MAX_FRAME_BYTES).next_power_of_two();
        Link { ack_delay: self.transport.ack_delay(), piece_bytes }
    }
}

/// Whether a local rank awaits the outcome of its vote for a state.
pub(super) fn has_voted<M: Memory>(ranks: &LocalRanks<M>) -> impl Fn(Rank, StateName) -> bool {
    |rank, state| ranks.get(rank).is_some_and(|local| local.gate.holding().vote == Some(state))
}

/// A rank must know whether to make a record before it hears of the commit.
pub(super) fn pass_on_notices<M: Memory>(feed: &mut Feed<M>, ranks: &mut LocalRanks<M>) {
    while let Some((rank, notice)) = feed.poll_notice() {
        ranks.notify(rank, Notice::Feed(notice));
    }
}
