//! Which Python the ranks run in.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The one that this command was installed with, if it lies beside it; else the one on the PATH.
pub fn find() -> PathBuf {
    // The name comes first: a virtual environment's interpreter is a link to one outside it.
    let commands = [std::env::args_os().next().map(PathBuf::from), std::env::current_exe().ok()];
    // The folder may be one that anybody can write to, so the two must have one owner.
    let owner = |path: &Path| path.symlink_metadata().ok().map(|it| it.uid());
    let beside = |command: PathBuf| {
        let python = command.with_file_name("python3");
        let is_there = python.components().count() > 1 && python.exists();
        (is_there && owner(&python) == owner(&command)).then_some(python)
    };
    commands.into_iter().flatten().find_map(beside).unwrap_or("python3".into())
}
