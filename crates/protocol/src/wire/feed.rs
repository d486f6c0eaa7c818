//! How a follower's host fetches a record or a snapshot. Each question stands alone, and may be repeated.

use serde::{Deserialize, Serialize};

use crate::{Item, Label, Rank, StateName};

/// The most that one question is answered with.
pub(crate) const MAX_FETCH_BYTES: u32 = 16 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    /// Messages of another run are never acted on.
    pub run: u64,
    pub follower: Rank,
    /// The rank whose items are meant. It has the follower's shard.
    pub keeper: Rank,
    /// The follower's host draws a new one each time that it begins an item, and an answer repeats it.
    pub ticket: u32,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Fetch(Fetch),
    Answer(Answer),
}

/// Asks for some bytes, which the keeper cuts into pieces that suit its NICs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub item: Item,
    /// The state that the item must lead to, once the follower has some of it.
    pub to: Option<StateName>,
    pub offset: u64,
    /// Fewer come only if the item ends there.
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// The payload is the bytes at `offset` of an item that has `total`.
    Piece { label: Label, total: u64, offset: u64 },
    /// The job's open iteration began from the state that the follower has named, so there is no record after it yet.
    Current,
    /// The item is being made.
    NotYet,
    /// This keeper doesn't have the item, and never will.
    Gone,
    /// The snapshot that the follower has part of is gone, since the records after it have come to outweigh it. So the
    /// follower's link is too slow for the job at present.
    Outrun,
}
