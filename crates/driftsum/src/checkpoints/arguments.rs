//! The arguments with which a checkpoint was saved. They may change at a resume, as for a greater count. But so they do if
//! another experiment has been given the folder by mistake, so the user is told.
//!
//! They may hold a secret, so only their digest is kept, in the name of an empty file, `.arguments-DIGEST`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::folder::names_in;

const PREFIX: &str = ".arguments-";
/// The usual options for a process's place in its job. Any rank may read what another has saved.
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

/// Notes in a checkpoint's subfolder that one of its writers has these arguments.
pub(super) fn note(subfolder: &Path, digest: &str) -> io::Result<()> {
    // An error shows in the next line.
    let _ = fs::create_dir(subfolder);
    File::create(subfolder.join(format!("{PREFIX}{digest}"))).map(drop)
}

/// Whether all writers of a checkpoint are known to have had other arguments.
pub(super) fn differ(subfolder: &Path, digest: &str) -> bool {
    let names = names_in(subfolder).unwrap_or_default();
    let noted = Vec::from_iter(names.iter().filter_map(|it| it.strip_prefix(PREFIX)));
    !noted.is_empty() && !noted.contains(&digest)
}
