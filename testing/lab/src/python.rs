//! Which Python the ranks run in.

use std::path::PathBuf;

/// The one that this command was installed with, if it lies beside it; else the one on the PATH.
pub fn find() -> PathBuf {
    // The name comes first: a virtual environment's interpreter is a link to one outside it.
    let commands = [std::env::args_os().next().map(PathBuf::from), std::env::current_exe().ok()];
    let beside = commands.into_iter().flatten().map(|command| command.with_file_name("python3"));
    beside
        .filter(|path| path.components().count() > 1)
        .find(|path| driftsum_ipc::is_trusted(path))
        .unwrap_or("python3".into())
}
