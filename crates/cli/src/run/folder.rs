//! The launcher's private folder, from which `driftsum status` learns the settings that the launcher has made up.

use std::fs::{self, DirEntry, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::{Builder, TempDir};

/// The folder is in one of [`roots`], and its name begins so.
pub const PREFIX: &str = "driftsum-run-";

/// Holds lines of `NAME=value`.
pub const JOB_FILE: &str = "job.env";

/// A folder that only this user can read. It is removed when the launcher exits.
pub struct Folder {
    _path: TempDir,
    /// Keeps systemd-tmpfiles from removing a long job's file for its age.
    _lock: File,
}

impl Folder {
    pub fn new(variables: &[(&str, String)]) -> io::Result<Folder> {
        let [first, second] = roots();
        Self::new_in(&first, variables).or_else(|_| Self::new_in(&second, variables))
    }

    fn new_in(root: &Path, variables: &[(&str, String)]) -> io::Result<Folder> {
        let private = Permissions::from_mode(0o700);
        let path = Builder::new().prefix(PREFIX).permissions(private).tempdir_in(root)?;
        let _lock = File::open(path.path())?;
        // Some file systems have no locks.
        let _ = _lock.try_lock();
        let lines = variables.iter().map(|(name, value)| format!("{name}={value}\n"));
        fs::write(path.path().join(JOB_FILE), String::from_iter(lines))?;
        Ok(Folder { _path: path, _lock })
    }
}

/// The second is for a launcher that can't write to the first.
fn roots() -> [PathBuf; 2] {
    [std::env::temp_dir(), "/dev/shm".into()]
}

/// What this user has in the temporary directories, with names that begin so. Anybody can make such a name there.
pub fn own_entries(prefix: &str) -> impl Iterator<Item = DirEntry> + use<> {
    let (prefix, user) = (prefix.to_owned(), rustix::process::geteuid().as_raw());
    let entries = roots().into_iter().flat_map(fs::read_dir).flatten().flatten();
    entries.filter(move |entry| {
        entry.file_name().to_string_lossy().starts_with(&prefix)
            && entry.metadata().is_ok_and(|it| it.uid() == user && !it.is_symlink())
    })
}
