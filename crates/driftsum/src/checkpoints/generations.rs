//! The generations of the newest runs that have used a folder, each as an empty file, `.generation-NUMBER`.
//!
//! A paused host may save long after all others have forgotten its run. Later runs must outrank that save before it exists.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use driftsum_protocol::{Bits, Generation, StateName, Stored};

use super::folder::{names_in, sync_folder};

const PREFIX: &str = ".generation-";

/// Makes every run that lists the folder from now on take a greater generation.
pub(super) fn note(folder: &Path, generation: Generation) -> io::Result<()> {
    let mut older = noted(folder)?;
    // The last one stays, since a listing that is under way may miss the new file.
    if older.pop().unwrap_or(0) < generation {
        File::create(file(folder, generation))?;
        sync_folder(folder)?;
        older.into_iter().for_each(|it| _ = fs::remove_file(file(folder, it)));
    }
    Ok(())
}

/// The save that the newest run may yet make, as a checkpoint that has no file so far.
pub(super) fn foreseen(folder: &Path) -> io::Result<Option<Stored>> {
    Ok(noted(folder)?.pop().map(|generation| Stored {
        state: StateName { generation, count: 1, ..StateName::default() },
        shards: Bits::default(),
        was_whole: false,
    }))
}

/// Ascending.
fn noted(folder: &Path) -> io::Result<Vec<Generation>> {
    let names = names_in(folder)?;
    let all = names.iter().filter_map(|it| it.strip_prefix(PREFIX)?.parse().ok());
    let mut sound = Vec::from_iter(all.filter(|&it: &Generation| it < Generation::MAX / 2));
    sound.sort_unstable();
    Ok(sound)
}

fn file(folder: &Path, generation: Generation) -> PathBuf {
    folder.join(format!("{PREFIX}{generation}"))
}
