//! Which experiment a folder's checkpoints belong to. Another would resume them, and their settings would override its own.
//!
//! Each is known by its program's arguments. They may hold a secret, so only their digest is kept, in the name of an empty
//! file, `.arguments-RUN-DIGEST`. Arguments that differ within a run, as by a host's name, tell nothing and aren't compared.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::folder::names_in;

const PREFIX: &str = ".arguments-";
/// In place of a run. A launcher may restart a rank that has been refused, and that must not let it in.
const REFUSED: &str = "refused";
/// The usual options for a process's place in its job. A job of one host can't show that they differ among ranks.
const PLACES: [&str; 3] = ["--local-rank", "--node-rank", "--machine-rank"];

pub(super) fn digest(arguments: &[OsString]) -> String {
    let (mut rest, mut texts) = (arguments.iter().map(|it| it.to_string_lossy()), Vec::new());
    while let Some(text) = rest.next() {
        let name = text.split('=').next().unwrap_or_default().replace('_', "-");
        if !PLACES.contains(&name.as_str()) {
            texts.push(text);
        } else if !text.contains('=') {
            rest.next();
        }
    }
    driftsum_ipc::fingerprint(&texts.join("\0"))
}

/// For a folder that has a checkpoint. Only a launch's start is checked: a wrapper may give a replacement other arguments.
pub(super) fn check(
    folder: &Path,
    digest: &str,
    is_restarted: bool,
    is_running: impl FnOnce() -> io::Result<bool>,
) -> io::Result<()> {
    let (refused, notes): (Vec<_>, Vec<_>) = notes(folder)?.partition(|it| it.0 == REFUSED);
    let fits = |(run, noted): &(String, String)| {
        noted == digest || notes.iter().any(|it| it.0 == *run && it.1 != *noted)
    };
    let is_replacement = is_restarted && refused.iter().all(|it| it.1 != digest);
    if notes.is_empty() || notes.iter().any(fits) || is_replacement || is_running()? {
        return Ok(());
    }
    let _ = File::create(folder.join(format!("{PREFIX}{REFUSED}-{digest}")));
    Err(io::Error::other(format!(
        "it has the checkpoints of a run with other arguments, whose saved settings would override \
         this one's. To start afresh, name another folder. To go on from them, delete the files \
         {PREFIX}* there"
    )))
}

/// Notes that this run has a rank with these arguments, and forgets the earlier runs.
pub(super) fn note(folder: &Path, digest: &str, run: u64) -> io::Result<()> {
    let run = format!("{run:016x}");
    let (own, earlier): (Vec<_>, Vec<_>) = notes(folder)?.partition(|it| it.0 == run);
    if own.len() < 2 && own.iter().all(|it| it.1 != digest) {
        File::create(folder.join(format!("{PREFIX}{run}-{digest}")))?;
    }
    for (run, digest) in earlier {
        // Other ranks do the same.
        let _ = fs::remove_file(folder.join(format!("{PREFIX}{run}-{digest}")));
    }
    Ok(())
}

/// Each file's run and digest.
fn notes(folder: &Path) -> io::Result<impl Iterator<Item = (String, String)>> {
    Ok(names_in(folder)?.into_iter().filter_map(|file| {
        let (run, digest) = file.strip_prefix(PREFIX)?.split_once('-')?;
        Some((run.into(), digest.into()))
    }))
}
