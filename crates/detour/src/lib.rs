//! The rules of Driftsum's network plugin for NCCL, with no sockets, clock, threads or `unsafe`.
//!
//! NCCL opens one-way connections, and matches sends with receives by their order. Here a connection is a [`Sender`] and
//! a [`Receiver`], with a *route* for each pair of NICs that could join them. Route 0, *home*, is the pair that NCCL
//! chose. A *lane* is a connection of the wrapped plugin on one route, which the driver provides through [`Lanes`].
//!
//! The receiver decides which lane each message takes, and says so in a [`Plan`]. The sender answers with a [`Report`].
//! Each of these notes holds its writer's whole state, so notes may be lost, repeated or reordered. While home is well,
//! one plan covers all future messages, and no message waits for a note.
//!
//! These rules keep the bytes right, whatever is believed about any NIC's health:
//!
//! 1. NCCL gets a send's buffer back only when the message has arrived, or has been copied. So it can be sent again.
//! 2. A message leaves a lane only when the lane is closed, and no receive is posted until closing has ended. So no late
//!    write lands in memory that NCCL has used again.
//! 3. No message is placed on a lane behind a later one, since the wrapped plugin too matches by order alone.
//! 4. A message in GPU memory has arrived only when it has been flushed through the NIC that wrote it.

#![forbid(unsafe_code)]

mod attention;
mod board;
mod copies;
mod notes;
mod receiver;
mod routes;
mod sender;
mod turnstile;
mod watch;

use std::time::Duration;

pub use board::{Board, MOST_NICS, Meter};
pub use copies::COPY_ROOM;
pub use driftsum_protocol::Time;
pub use notes::{Invitation, LaneId, Plan, Report};
pub use receiver::Receiver;
pub use routes::{HealthChange, Route};
pub use sender::Sender;

/// How many requests NCCL may have open on one connection.
pub const MOST_REQUESTS: usize = 32;
/// The most routes of one connection.
pub const MOST_ROUTES: usize = 16;
/// The route that NCCL chose.
pub const HOME: usize = 0;
/// How often a sender reports while any message has yet to arrive. Each such report is a *beat*.
pub const BEAT: Duration = Duration::from_millis(5);
/// How often it does while nobody waits for acknowledgements, and they keep up. Small messages cost less than a beat.
pub const QUIET_BEAT: Duration = Duration::from_millis(30);

/// How often a note is repeated to a peer that has long been silent.
const REPEAT: Duration = Duration::from_millis(100);
/// A peer has gone if a lane has broken and it leaves this many notes unanswered, which takes about 10 s. Silence
/// alone proves nothing, since the peer may be paused.
const MOST_UNANSWERED: u64 = 120;

/// The time until a note is repeated, after so many have gone unanswered.
fn repeat_after(unanswered: u64) -> Duration {
    if unanswered < 20 { BEAT } else { REPEAT }
}

/// The wrapped plugin has reported an error on a lane.
#[derive(Clone, Copy, Debug)]
pub struct Broken;

/// Why a connection can't go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// One end has closed it.
    Closed,
    /// A lane has broken, and the other end does not answer.
    PeerGone,
    /// The other end answers, but lane after lane breaks before it delivers anything, or none has ever opened.
    NoLaneWorks,
}

/// How far a lane has come since [`Lanes::listen`] or [`Lanes::connect`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Opening {
    /// Ask again.
    UnderWay,
    /// It takes messages.
    Open,
    /// It was a probe, and has moved scratch bytes at this rate, in bytes a second.
    Probed(f32),
}

/// One connection's lanes. No method may block.
pub trait Lanes {
    /// Names the memory of a message.
    type Buffer: Copy;
    /// Names a send, receive or flush that is under way.
    type Request: Copy;

    /// Starts to open a receiver's lane. Returns the handle with which the sender connects.
    fn listen(&mut self, lane: LaneId, route: usize, probe: Option<f32>)
    -> Result<Vec<u8>, Broken>;
    /// Starts to open a sender's lane. A probe's sending end runs and closes by itself.
    fn connect(&mut self, invitation: &Invitation);
    /// Asked until the answer is no longer [`Opening::UnderWay`].
    fn opening(&mut self, lane: LaneId) -> Result<Opening, Broken>;
    /// Starts to close a lane, which voids its requests. It may go on writing while [`Lanes::is_closing`].
    fn close(&mut self, lane: LaneId);
    /// Whether any lane has yet to finish closing.
    fn is_closing(&self) -> bool;
    /// Starts a send or a receive, unless the lane has no room for one now.
    fn post(&mut self, lane: LaneId, buffer: Self::Buffer)
    -> Result<Option<Self::Request>, Broken>;
    /// Starts to make `size` received bytes visible to the GPU, unless the buffer needs no flush.
    fn flush(
        &mut self,
        lane: LaneId,
        buffer: Self::Buffer,
        size: usize,
    ) -> Result<Option<Self::Request>, Broken>;
    /// The size of the message, once the request has ended. The end of a send may mean only that it is buffered.
    fn test(&mut self, request: Self::Request) -> Result<Option<usize>, Broken>;
    /// Copies a message to this offset in a space of [`COPY_ROOM`] bytes, unless it is in a GPU's memory.
    fn copy(&mut self, buffer: Self::Buffer, offset: usize) -> Option<Self::Buffer>;
}
