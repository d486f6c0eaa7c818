//! With another library inside, the end of one rank ends its whole replica. So a host that leaves first has that replica's
//! other hosts make their shards safe, by the same rule as its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::{ASK_EVERY, HEIR_WITHIN, Node};
use crate::ranks::Safety;
use crate::transport::QueuedMessage;
use crate::wire::{MateWord, Message, Word};
use crate::{Memory, Rank, StateName, Time};

/// A host that has not asked for this long has gone, or stays after all.
const PARTING_LEASE: Duration = Duration::from_secs(2);

/// The questions of the hosts that are about to end a local rank's replica.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    first: Time,
    last: Time,
    pub is_held: bool,
}

impl<M: Memory> Node<M> {
    /// The ranks that end if this one does, itself included.
    pub(super) fn ending_with(&self, rank: Rank) -> Range<Rank> {
        self.ranks.units(self.config.settings.replica_size).of(rank)
    }

    /// Keeps only those for which another host is still asking.
    pub(super) fn forget_rescues(&mut self, now: Time) {
        self.rescues.retain(|_, it| it.parting.is_some_and(|it| now < it.last + PARTING_LEASE));
    }

    /// What would become of the shards on other hosts, if this host's ranks ended now.
    pub(super) fn ask_mates(&mut self, now: Time) -> Safety {
        let Some(view) = self.view() else { return Safety::Safe };
        let mut questions = BTreeMap::new();
        for (rank, local) in self.ranks.numbered().filter(|it| it.1.is_open() && it.1.is_tied) {
            let (mates, state) = (self.ending_with(rank), local.gate.holding().state);
            for mate in mates.clone().filter(|&it| view.has(it) && !self.membership.has_closed(it))
            {
                let host = view.layout.home(mate);
                if Some(host) != self.collectives.host() {
                    questions.entry((mates.start, host)).or_insert((mate, rank, state));
                }
            }
        }
        let ask = |(mate, of, state): (_, _, Option<_>)| {
            self.ask_mate(now, mate, of, state.unwrap_or_default())
        };
        questions.into_values().map(ask).max().unwrap_or(Safety::Safe)
    }

    fn ask_mate(&mut self, now: Time, mate: Rank, of: Rank, state: StateName) -> Safety {
        let limit = HEIR_WITHIN.max(self.config.settings.patience);
        let rescue = self.rescue_of(mate, state);
        let is_silent = now.saturating_sub(*rescue.asks_since.get_or_insert(now)) >= limit;
        let answer = rescue.answer.clone().unwrap_or(Safety::Saving);
        if rescue.ask_at <= now {
            rescue.ask_at = now + ASK_EVERY;
            let word = Word::Mate(MateWord::Parting { is_held: self.farewell.is_held() });
            self.post_to_home(now, mate, Message::Heir { heir: mate, of, state, word });
        }
        match answer {
            Safety::Saving if is_silent => Safety::Unsafe(format!(
                "rank {mate} would end too, since it is in the same replica, and its host doesn't answer"
            )),
            answer => answer,
        }
    }

    /// `state` is that of the rank `of`, whose host leaves.
    pub(super) fn handle_mate(
        &mut self,
        now: Time,
        mate: Rank,
        of: Rank,
        state: StateName,
        word: MateWord,
    ) {
        let answer = match word {
            MateWord::Parting { .. } if of >= self.config.settings.world_size => return,
            MateWord::Parting { is_held } => {
                let word = Word::Mate(match self.rescue_mates(now, of, is_held) {
                    Safety::Safe => MateWord::Safe,
                    Safety::Saving => MateWord::Saving,
                    Safety::Unsafe(_) => MateWord::Unsafe,
                });
                return self.post_to_home(now, of, Message::Heir { heir: mate, of, state, word });
            }
            MateWord::Safe => Safety::Safe,
            MateWord::Saving => Safety::Saving,
            MateWord::Unsafe => Safety::Unsafe(format!(
                "the rest of its replica would end too. The host of rank {mate} may have the last copy \
                 of a shard, and could not save it in DRIFTSUM_CHECKPOINTS"
            )),
        };
        if let Some(rescue) = self.rescues.get_mut(&mate).filter(|it| it.state == state) {
            (rescue.answer, rescue.asks_since) = (Some(answer), Some(now));
        }
    }

    /// Makes the shards of the local ranks safe that would end with the rank `of`.
    fn rescue_mates(&mut self, now: Time, of: Rank, is_held: bool) -> Safety {
        if !self.farewell.is_under_way() {
            self.forget_rescues(now);
        }
        let (mates, mut safety) = (self.ending_with(of), Safety::Safe);
        for (rank, state) in self.holders().into_iter().filter(|it| mates.contains(&it.0)) {
            let parting = &mut self.rescue_of(rank, state).parting;
            let first = parting.map_or(now, |it| it.first);
            *parting = Some(Parting { first, last: now, is_held });
            // The view that shows the heirs may still be on its way here.
            let is_due = self.view_of_pause(rank).is_some() || first + HEIR_WITHIN <= now;
            safety =
                safety.max(if is_due { self.rescue(now, rank, state) } else { Safety::Saving });
        }
        let knows_all = self.membership.unconnected_survivors().next().is_none();
        if knows_all { safety } else { Safety::Saving }
    }

    fn post_to_home(&mut self, now: Time, rank: Rank, message: Message) {
        if let Some(host) = self.view().and_then(|it| it.layout.find_home(rank))
            && Some(host) != self.collectives.host()
        {
            self.transport.post_to(now, host, QueuedMessage::control(message));
        }
    }
}
