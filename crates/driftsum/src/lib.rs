//! Multi-host all-reduce that keeps its speed when links or ranks fall behind.
//!
//! ```no_run
//! use driftsum::Op;
//!
//! # fn main() -> driftsum::Result<()> {
//! let comm = driftsum::init()?;
//! let mut gradient = vec![1.0f32; 1 << 20];
//! let report = comm.all_reduce(&mut gradient, Op::Sum)?;
//! assert_eq!(gradient[0], report.members().count() as f32);
//! # Ok(()) }
//! ```
//!
//! Start one such process for each rank, with `driftsum run`, `srun`, `mpirun` or `torchrun`. The first on each host
//! runs the `driftsum` executable as that host's agent, which does all the networking.
//!
//! - [`Options`] holds the settings, and [`Communicator`] the collectives.
//! - Every step gives a [`Report`] of who is in it, or an [`Error`] and leaves the caller's buffers as they were.
//! - With [`Options::replica_size`], each [`Communicator::iteration`] is a transaction, and a rank that was dropped or
//!   restarted takes the state of another: see [`Communicator::share_state`]. With [`Communicator::share_updates`] it
//!   catches up while the others go on.
//! - Bindings for other languages use [`RawCall`].

mod agent_channel;
mod borrowed;
mod buffers;
mod call;
mod checkpoints;
mod clock;
mod collectives;
mod communicator;
mod copier;
mod element;
mod error;
mod exchanges;
mod follow;
mod fork;
mod handle;
mod heal;
mod identity;
mod iteration;
mod launchers;
mod lent_array;
mod mistakes;
mod options;
mod pace;
mod parcel;
mod raw;
mod report;
mod reprieve;
mod session;
mod shared;
mod staging;
mod warnings;

pub use borrowed::Borrowed;
pub use checkpoints::mount::{check_mount, has_whole_checkpoint};
pub use clock::running_time;
pub use communicator::Communicator;
pub use driftsum_protocol::client::ErrorKind;
pub use driftsum_protocol::{Collective, DataType, Op, Origin, Rank, Splits, Step};
pub use element::{Element, dtype_named};
pub use error::{BoxError, Error, Result};
pub use follow::Updates;
pub use half::{bf16, f16};
pub use handle::{Handle, Pending};
pub use heal::Part;
pub use iteration::Iteration;
pub use options::Options;
pub use raw::{RawCall, Region};
pub use report::Report;
pub use reprieve::leave_sigterm_to;
pub use session::expect_no_exit_code;
pub use shared::SharedBuffer;

/// Joins the job that the environment describes. It is short for `Options::new().init()`.
pub fn init() -> Result<Communicator> {
    Options::new().init()
}
