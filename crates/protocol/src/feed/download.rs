//! One item on its way from one keeper: which bytes have come, and which to ask for next.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::wire::feed::MAX_FETCH_BYTES;
use crate::{Label, Time};

/// What is asked for before an item's length is known, and the least that is kept asked for.
pub(super) const FIRST_BYTES: u64 = 256 << 10;
/// The keeper is kept supplied with so much work, beyond the round trip. That bridges a moment in which either agent has no
/// processor, and is all that a step's frames between the same two hosts can find ahead of them.
const AHEAD: Duration = Duration::from_millis(20);
/// So many questions cover the window, so that it never runs much more than that share empty.
const FETCHES_A_WINDOW: u64 = 4;

pub(super) struct Download<B> {
    pub label: Label,
    pub buffer: B,
    pub total: u64,
    /// When the first piece came.
    pub began: Time,
    /// The start and end of each run of bytes that have been asked for, and have not come.
    awaited: BTreeMap<u64, u64>,
    /// All bytes before this have been asked for.
    asked: u64,
    received: u64,
    /// Those of them that have come since the last round began, and when that was.
    round: (u64, Time),
    window: u64,
}

impl<B> Download<B> {
    /// The answer to a question for the first [`FIRST_BYTES`] has begun to come.
    pub fn new(now: Time, label: Label, total: u64, buffer: B) -> Self {
        let asked = total.min(FIRST_BYTES);
        Download {
            label,
            buffer,
            total,
            began: now,
            awaited: BTreeMap::from_iter((asked > 0).then_some((0, asked))),
            asked,
            received: 0,
            round: (0, now),
            window: FETCHES_A_WINDOW * FIRST_BYTES,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.received == self.total
    }

    /// Whether a piece is to be stored. It isn't if any of it has come before, or was never asked for.
    pub fn accept(&mut self, now: Time, piece: Range<u64>, round_trip: Duration) -> bool {
        let around = self.awaited.range(..=piece.start).next_back();
        let Some((&start, &end)) = around.filter(|it| piece.end <= *it.1 && !piece.is_empty())
        else {
            return false;
        };
        self.awaited.remove(&start);
        let rests = [(start, piece.start), (piece.end, end)];
        self.awaited.extend(rests.into_iter().filter(|(start, end)| start < end));
        self.received += piece.end - piece.start;
        self.round.0 += piece.end - piece.start;
        if self.round.0 >= self.window {
            let (bytes, since) = std::mem::replace(&mut self.round, (0, now));
            let gain = (AHEAD + 2 * round_trip).div_duration_f32(now - since).min(4.0);
            self.window = ((bytes as f32 * gain) as u64)
                .clamp(FIRST_BYTES, FETCHES_A_WINDOW * u64::from(MAX_FETCH_BYTES));
        }
        true
    }

    /// The next bytes to ask for, if the window has room.
    pub fn poll_ask(&mut self) -> Option<Range<u64>> {
        let bytes =
            (self.window / FETCHES_A_WINDOW).next_multiple_of(FIRST_BYTES / FETCHES_A_WINDOW);
        let next = self.asked..self.total.min(self.asked.saturating_add(bytes));
        if next.is_empty() || self.asked - self.received >= self.window {
            return None;
        }
        self.awaited.insert(next.start, next.end);
        self.asked = next.end;
        Some(next)
    }

    /// What to ask for again, if a question or a piece may have been lost.
    pub fn awaited(&self) -> impl Iterator<Item = Range<u64>> {
        self.awaited.iter().map(|(&start, &end)| start..end)
    }
}
