//! The files in which a job saves itself. The protocol decides when to write, what to read and what to delete.
//!
//! | part | owns |
//! |---|---|
//! | `claim` | that all ranks have one folder, and that no other job uses it |
//! | `folder` | the files' names, and the order of writes, syncs and renames |
//! | `format` | the bytes of one file |
//! | `programs` | which programs may resume from it |
//! | `snapshot` | the quick copy of the state, from which the file is written |

mod claim;
mod folder;
mod format;
pub(crate) mod programs;
mod snapshot;
#[cfg(test)]
mod tests;

pub(crate) use self::claim::Claim;
pub(crate) use self::folder::{Folder, Unread};
pub(crate) use self::format::Header;
pub(crate) use self::snapshot::Snapshot;
