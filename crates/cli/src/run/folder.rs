//! The launcher's private folder: what `driftsum status` needs to know, and a restart directory for each set of ranks.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use tempfile::TempDir;

/// The folder is in the temporary directory, and its name begins so.
pub const PREFIX: &str = "driftsum-run-";

/// Holds lines of `NAME=value`.
pub const JOB_FILE: &str = "job.env";

/// A folder that only this user can read. It is removed when the launcher exits.
pub struct Folder {
    path: TempDir,
    /// systemd-tmpfiles removes old files from /tmp, which a long job's would be, unless their folder is locked.
    _lock: File,
    sets: u32,
}

impl Folder {
    /// Without a writable temporary directory there is none, and the job runs without.
    pub fn new(variables: &[(&str, String)]) -> Option<Folder> {
        let private = Permissions::from_mode(0o700);
        let path = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir().ok()?;
        let _lock = File::open(path.path()).ok()?;
        let _ = _lock.try_lock();
        let lines = variables.iter().map(|(name, value)| format!("{name}={value}\n"));
        fs::write(path.path().join(JOB_FILE), String::from_iter(lines)).ok()?;
        Some(Folder { path, _lock, sets: 0 })
    }

    /// A path that no earlier ranks have used, so that new ones start with no past.
    pub fn fresh_path(&mut self) -> PathBuf {
        self.sets += 1;
        self.path.path().join(self.sets.to_string())
    }
}
