//! What a follower fetches: records of the iterations that it has missed, and snapshots of the state.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::StateName;

/// Something that leads a follower to a newer state of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Item {
    /// The change that one committed iteration made to this state. It may be applied to no other.
    RecordAfter(StateName),
    /// A whole state, which replaces whatever the follower had.
    Snapshot,
}

/// All that is known of a record or a snapshot without its bytes, which only ranks understand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    /// What it is.
    pub item: Item,
    /// The committed state that it leads to.
    pub to: StateName,
    /// The CRC-32C that its bytes had in the rank that made it. The rank that uses it checks that.
    pub crc: u32,
    /// How long that rank's sums have lately taken, or would take if they were as large as this.
    pub sums: Duration,
}
