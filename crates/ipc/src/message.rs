//! The messages between a rank and its agent, after authentication.

use driftsum_protocol::local::{Notice, Request};
use serde::{Deserialize, Serialize};

/// How many segments a rank may have attached at once. Linux lets a process have 65,530 mappings, which covers 8 ranks.
pub const MAX_SEGMENTS: usize = 7500;

/// Names a segment among those of the process that created it. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u64);

/// Some bytes of a segment that the sender has attached. An empty span needs no segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// Which segment.
    pub segment: SegmentId,
    /// Where the bytes start.
    pub offset: u64,
    /// How many there are.
    pub len: u64,
}

impl Span {
    /// No bytes.
    pub const EMPTY: Span = Span { segment: SegmentId(0), offset: 0, len: 0 };
}

/// From a rank to its agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToAgent {
    /// Spans may name this segment from now on. Its descriptor comes along: see [`crate::Sender::push_segment`].
    Attach(SegmentId),
    /// No later span names this segment. Calls that are in flight keep it alive.
    Detach(SegmentId),
    /// The rank has finished reading a span that was lent to it. It must send one for each `Done` with a non-empty
    /// result, but may delay it until the next flush.
    Release(Span),
    /// For the node.
    Request(Request<Span>),
    /// Carries a `memfd`. Spans that are on loan when the connection ends stay valid while any process has that mapped
    /// for writing, since the application or its forked children may still be reading them.
    Lease,
    /// Whether the rank wants `Partial` notices, as it does at first. Each one wakes it.
    Partials(bool),
    /// A hint that a result of this many bytes is likely to be needed, so that the agent can get its pages ready.
    Expect(u64),
    /// What it means from now on if the connection ends with no `Close`, as it does when the process calls `_exit`.
    IfSilent(Silence),
    /// Comes just before each `Call` and `Filled`, and is about that call. An `Offer` with bytes has one too, or several whose
    /// prefixes follow each other.
    Manifest(Manifest),
    /// A result did not have its [`ToRank::Checksum`]. The agent ends.
    BadResult,
}

/// What the agent needs to guard a call's bytes against corrupt memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The [`crate::checksum::Prefixes`] of the blocks that have been filled since the call's last manifest.
    pub prefixes: Vec<u32>,
    /// Whether the input is the program's own shared array, and no copy.
    pub is_programs_array: bool,
    /// How much of the host's result will be this rank's.
    pub output_bytes: u64,
    /// With a `Call` that is a sum: the shared array into which the agent may store the result. It may be the input. If the
    /// agent does so, the call's notices have an empty span for a result.
    pub array: Option<Span>,
}

/// See [`ToAgent::IfSilent`]. A rank that has closed puts its `Close` off while its process may be failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Silence {
    /// The rank has crashed. This holds at first.
    Crash,
    /// The rank has closed.
    Close,
}

/// From an agent to one of its ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToRank {
    /// Spans may name this segment from now on. Its descriptor comes along: see [`crate::Receiver::take_segment`].
    Attach(SegmentId),
    /// No later span names this segment, and none of it is on loan. Unmapping it frees the memory.
    Detach(SegmentId),
    /// From the node. The span of a `Partial` is not on loan: if its attempt is given up, it may change at any time.
    Notice(Notice<Span>),
    /// The first message. The segment of the agent's [`crate::headroom::Reservations`] comes along.
    Reservations(SegmentId),
    /// Comes just before each `Done` with a result. It is what the rank's part contributes to the CRC of the host's whole
    /// result: see [`crate::checksum::shift`].
    Checksum(u32),
    /// The agent is done with the bytes of an `Offer`, so the rank may write to them again if it has kept them.
    Returned(Span),
}
