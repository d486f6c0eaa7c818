//! The launcher's private folder: what `driftsum status` needs to know, and a restart directory for each set of ranks.
//!
//! A folder's name has its launch's tag, and it is locked while its launcher runs. So a second launcher of that launch on this
//! host can tell that it is one too many.

use std::fs::{self, DirEntry, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tempfile::{Builder, TempDir};

/// The folder is in one of [`roots`], and its name begins so.
pub const PREFIX: &str = "driftsum-run-";

/// Holds lines of `NAME=value`.
pub const JOB_FILE: &str = "job.env";

/// A launcher that has just been killed may hold its lock for a moment more.
const WAIT_FOR_LOCK: Duration = Duration::from_secs(5);

/// A folder that only this user can read. It is removed when the launcher exits.
pub struct Folder {
    path: TempDir,
    /// Also keeps systemd-tmpfiles from removing a long job's files for their age.
    _lock: File,
    tag: String,
    sets: u32,
}

impl Folder {
    /// `tag` is the same for all launchers of one launch on this host.
    pub fn new(tag: &str, variables: &[(&str, String)]) -> io::Result<Folder> {
        let [first, second] = roots();
        Self::new_in(&first, tag, variables).or_else(|_| Self::new_in(&second, tag, variables))
    }

    fn new_in(root: &Path, tag: &str, variables: &[(&str, String)]) -> io::Result<Folder> {
        let (prefix, private) = (format!("{PREFIX}{tag}-"), Permissions::from_mode(0o700));
        let path = Builder::new().prefix(&prefix).permissions(private).tempdir_in(root)?;
        let _lock = File::open(path.path())?;
        // It waits only for another launcher's look at it. Some file systems have no locks.
        let _ = _lock.lock();
        let lines = variables.iter().map(|(name, value)| format!("{name}={value}\n"));
        fs::write(path.path().join(JOB_FILE), String::from_iter(lines))?;
        Ok(Folder { path, _lock, tag: tag.to_owned(), sets: 0 })
    }

    /// A path that no earlier ranks have used, so that new ones start with no past.
    pub fn fresh_path(&mut self) -> PathBuf {
        self.sets += 1;
        self.path.path().join(self.sets.to_string())
    }

    /// Whether another launcher with this tag is running. Of two that start at once, at least one sees the other.
    pub fn has_a_twin(&self) -> bool {
        let is_twin = |entry: DirEntry| {
            let is_locked =
                |it: File| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock));
            Some(&*entry.file_name()) != self.path.path().file_name()
                && File::open(entry.path()).is_ok_and(is_locked)
        };
        let deadline = Instant::now() + WAIT_FOR_LOCK;
        while own_entries(&format!("{PREFIX}{}-", self.tag)).any(is_twin) {
            if Instant::now() >= deadline {
                return true;
            }
            std::thread::sleep(WAIT_FOR_LOCK / 50);
        }
        false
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
