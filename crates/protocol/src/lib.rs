//! Driftsum's protocol, as state machines with no sockets, clock, threads or `unsafe`.
//!
//! A [`Node`] is one host's share of a job. Its driver (the agent, or the simulator) reports each input and the time
//! through a `handle_*` method, then calls [`Node::poll`] until there is nothing left to do. A node never touches a
//! gradient's bytes: it only names them, through [`Memory`]. `docs/internals/tour.md` follows one slice and one recovery.
//!
//! Each module owns its state, and imports only from those below it. `tests/layers.rs` checks that.
//!
//! | module | owns |
//! |---|---|
//! | `node` | no protocol state: it routes each input to its machine, and each machine's events to the others |
//! | `stragglers` | how long each step has waited, for whom, and which local ranks to drop |
//! | `ranks` | this host's ranks, their unanswered calls, and the notices that they are owed |
//! | `feed` | the records and snapshots that are kept for followers, and those that are being fetched |
//! | `collective` | the steps under way: plans, partial sums, rebalancing, and commit |
//! | [`health`] | what an operator is told |
//! | [`record`] | where each training step's time went |
//! | `transport` | lanes, congestion control, hedging and relays |
//! | [`client`] | a rank's side: the order of its calls, their deadlines, its votes, rejoining and closing |
//! | [`local`], [`wire`] | the messages between a rank and its agent, and between agents |
//! | [`membership`] | start-up, failure detection, and agreement on views |
//! | [`iteration`] | a rank's way through a transaction: enter, heal, vote, commit |
//! | [`view`] | the agreed state of a job |
//! | `types`, `tuning` | ids, errors, the grid, and constants |

#![forbid(unsafe_code)]

pub mod client;
mod collective;
mod feed;
pub mod health;
pub mod iteration;
pub mod local;
pub mod membership;
mod node;
mod ranks;
pub mod record;
mod stragglers;
mod transport;
mod tuning;
mod types;
pub mod view;
pub mod wire;

pub use collective::commit;
#[doc(hidden)]
pub use collective::rehearsal;
pub use node::{Node, Output};
pub use types::*;
