//! The files in which a job saves itself. The protocol decides when to write, what to read and what to delete.
//!
//! | part | owns |
//! |---|---|
//! | `arguments` | whether a launch has the arguments of the run that it resumes |
//! | `claim` | that all ranks have one folder, and that no other job uses it |
//! | `folder` | the files' names, and the order of writes, syncs and renames |
//! | `format` | the bytes of one file |
//! | `generations` | that a run outranks earlier ones which have yet to save |
//! | `lease`, `lock` | two ways to see that another job is alive |
//! | `mark`, `mount`, `note` | how a job tells its folder from whatever else is at that path |
//! | `opening` | `init`'s wait for the folder |
//! | `path` | which folder a setting names |
//! | `pledges` | whether ranks that wait in a vote save, or update |
//! | `programs` | which programs may resume from it |
//! | `snapshot` | the quick copy of the state, from which the file is written |
//! | `votes` | whether most replicas have the state that a file has |
//! | `turns` | which of a shard's holders writes its file |

mod arguments;
mod claim;
mod folder;
mod format;
mod generations;
mod lease;
mod lock;
mod mark;
pub(crate) mod mount;
mod note;
mod opening;
mod path;
mod pledges;
mod programs;
mod progress;
mod snapshot;
#[cfg(test)]
mod tests;
mod turns;
mod votes;

pub(crate) use self::claim::Claim;
pub(crate) use self::folder::{Folder, Unread};
pub(crate) use self::format::Header;
pub(crate) use self::snapshot::Snapshot;

const RETRY_EVERY: std::time::Duration = std::time::Duration::from_millis(50);
