//! Which programs a folder's checkpoints belong to. Any other would go on from a state that isn't its own, if that fits.
//!
//! A program is known by its file's name. Its path and its job's name may differ after a requeue. A job's
//! ranks may run several programs, so each has an empty file in the folder, `.program-RUN-NAME`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::Folder;
use super::folder::names_in;

const PREFIX: &str = ".program-";
/// With the prefix and the run, so many characters of any kind fit a file's name.
const MOST_CHARACTERS: usize = 56;

struct Note {
    file: String,
    run: u64,
    program: String,
}

pub(crate) fn name(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.chars().take(MOST_CHARACTERS).collect()
}

/// For a folder that has a checkpoint. Without notes, as from an earlier release, any program may resume.
pub(super) fn check(folder: &Folder, program: &str) -> io::Result<()> {
    let owners = BTreeSet::from_iter(notes(folder)?.into_iter().map(|it| it.program));
    if owners.is_empty() || owners.contains(program) {
        return Ok(());
    }
    let owners = Vec::from_iter(owners.iter().map(|it| format!("{it:?}"))).join(" and ");
    Err(io::Error::other(format!(
        "it has the checkpoints of {owners}, and this program is {program:?}. To start afresh, \
         name another folder. To go on from them, delete the files {PREFIX}* there"
    )))
}

/// Notes that `program` is in this run. If that has begun from nothing, earlier runs have left nothing to own.
pub(super) fn note(folder: &Folder, program: &str, run: u64, is_afresh: bool) -> io::Result<()> {
    let mut notes = notes(folder)?;
    for stale in notes.extract_if(.., |it| is_afresh && it.run != run) {
        // Other ranks do the same.
        let _ = fs::remove_file(folder.path.join(stale.file));
    }
    if notes.iter().all(|it| it.program != program) {
        File::create(folder.path.join(format!("{PREFIX}{run:016x}-{program}")))?;
    }
    Ok(())
}

fn notes(folder: &Folder) -> io::Result<Vec<Note>> {
    let parse = |file: String| {
        let (run, program) = file.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Note { run: u64::from_str_radix(run, 16).ok()?, program: program.into(), file })
    };
    Ok(names_in(&folder.path)?.into_iter().filter_map(parse).collect())
}
