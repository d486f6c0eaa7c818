//! Plain data and pure functions that every other module uses. It imports nothing from them.

mod bits;
mod checkpoints;
mod coding;
mod electorate;
mod fault;
mod feed;
pub mod grid;
mod holding;
mod ids;
mod launch;
mod memory;
mod rails;
mod set;
mod settings;
mod signature;

pub use self::bits::Bits;
pub use self::checkpoints::{Checkpoints, Listing, SaveMark, Signs, Stored};
pub use self::coding::{Coder, Coding, PayloadKind};
pub(crate) use self::electorate::{Electorate, MAX_SEATS, Term};
pub use self::electorate::{Electors, Lineage};
pub use self::fault::{Fault, Ranks};
pub use self::feed::{Item, Label};
pub use self::holding::{Generation, Head, Holding, Past, StateName};
pub use self::ids::*;
pub use self::launch::*;
pub use self::memory::{
    Landing, Memory, Reduction, ResultName, SPARE_BYTES, WINDOW_BYTES, pairwise,
};
pub use self::rails::RailOrder;
pub(crate) use self::set::Set;
pub use self::settings::{Config, Settings};
pub use self::signature::{Collective, DataType, Op, Origin, Signature, Sizes, Splits};
