//! Keeps a pre-emption from saving some shards before a commit, and the others after it.
//!
//! A rank that runs the plain API's `save` in its vote can't run `update` afterwards. So it does that only once the checkpoint
//! is sure to be whole: each shard has a file, or a holder that has left `.pledge-SHARD`. A pledge binds its rank even if the
//! vote then commits, unless some rank hears of the commit first. Whoever makes `.choice` decides which it is.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};

use driftsum_protocol::StateName;

use super::Folder;
use super::folder::{names_in, parse_shard, refresh};

const PLEDGE: &str = ".pledge-";
/// A folder if the state is saved, and a file if it is updated. So one exclusive call makes it, and says which.
const CHOICE: &str = ".choice";

impl Folder {
    /// Offers this rank's shard of `state`. Says whether the rank must save it now.
    pub fn pledge(&self, state: StateName) -> io::Result<bool> {
        let subfolder = self.subfolder(state);
        unless_it_exists(fs::create_dir(&subfolder))?;
        unless_it_exists(File::create_new(subfolder.join(format!("{PLEDGE}{}", self.shard))))?;
        refresh(&subfolder);
        let shard_of = |name: &String| match name.strip_prefix(PLEDGE) {
            Some(shard) => shard.parse().ok(),
            None => parse_shard(name).map(|it| it.0),
        };
        let shards = BTreeSet::from_iter(names_in(&subfolder)?.iter().filter_map(shard_of));
        if (0..self.shards).all(|it| shards.contains(&it)) {
            unless_it_exists(fs::create_dir(subfolder.join(CHOICE)))?;
        }
        Ok(subfolder.join(CHOICE).is_dir())
    }

    /// The vote of a rank that has pledged has committed. Says whether it must save `state` even so.
    pub fn holds_to_pledge(&self, state: StateName) -> bool {
        let choice = self.subfolder(state).join(CHOICE);
        File::create_new(&choice).is_err() && choice.is_dir()
    }
}

fn unless_it_exists<T>(made: io::Result<T>) -> io::Result<()> {
    made.map(drop)
        .or_else(|it| if it.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(it) })
}
