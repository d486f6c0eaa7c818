//! Finds the programs that were installed together with this one.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Whether a file that we have only guessed at may be run. It may lie where anybody can write, as in `/tmp`, so it
/// must belong to this user, to root, or to the owner of the running program. A link counts as its maker's.
pub fn is_trusted(path: &Path) -> bool {
    let owner = |path: &Path| path.symlink_metadata().ok().map(|it| it.uid());
    let installer = std::env::current_exe().ok().and_then(|program| owner(&program));
    let trusted = [Some(rustix::process::geteuid().as_raw()), Some(0), installer];
    path.is_file() && owner(path).is_some_and(|owner| trusted.contains(&Some(owner)))
}

/// The trusted program of this name in the first `folders` above the running one. Otherwise only the name, which
/// leaves it to the `PATH`.
pub fn find_program(name: &str, folders: usize) -> PathBuf {
    let program = std::env::current_exe().unwrap_or_default();
    let mut nearby = program.ancestors().skip(1).take(folders).map(|folder| folder.join(name));
    nearby.find(|path| is_trusted(path)).unwrap_or_else(|| name.into())
}
