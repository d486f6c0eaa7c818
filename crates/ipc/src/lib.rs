//! What a rank and its host's agent share: a Unix socket for control, and sealed shared memory for data.
//!
//! A rank calls [`connect`], which starts the agent if there is none. From then on it sends [`ToAgent`] and receives
//! [`ToRank`]. Bytes are named by [`Span`]s of [`Segment`]s that their creator has attached. Nothing has a name in
//! the file system, so the kernel cleans up after any kind of death.

pub mod auth;
mod busy_poll;
mod channel;
pub mod checksum;
mod commons;
mod copy;
mod daemon;
pub mod headroom;
mod launch;
pub mod launcher;
pub mod lifetime;
mod mapping;
mod message;
mod nearby;
pub mod nics;
pub mod nodelist;
mod options;
pub mod pass;
mod segment;
pub mod variables;
mod version;

pub use busy_poll::{BusyPoll, LastCall};
pub use channel::{Receiver, Sender, split};
pub use commons::{Commons, Visit};
pub use copy::{Stores, copy_part};
pub use daemon::spawn as spawn_daemon;
pub use launch::{
    Connection, LIFELINE_VARIABLE, PriorRuns, claim_port, connect, inherit, listen_for_rank,
    socket_address, start_agent,
};
pub use mapping::HUGE_PAGE_BYTES;
pub use message::{MAX_SEGMENTS, Manifest, SegmentId, Silence, Span, ToAgent, ToRank};
pub use nearby::{find_program, is_trusted};
pub use options::{
    DEFAULT_PORT, FALLBACK_PORTS, MAX_JOB_NAME_BYTES, Options, REPORT_START_AFTER, RUN_VARIABLE,
    Token, Transport, fingerprint,
};
pub use segment::{Attachment, Segment};
pub use version::{WIRE_VERSION, version};

/// Bytes from the kernel's generator: for nonces, incarnations and tokens.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("Linux always has randomness");
    bytes
}
