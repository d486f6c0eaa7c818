//! The launcher's private folder: what `driftsum status` needs to know, and a restart directory for each set of ranks.
//!
//! Folders are also how launches of one command on one host know of each other. A folder's name has the launch's tag. It is
//! locked while its launcher runs, and a launcher that has been in a job leaves a small file behind.

use std::fs::{self, DirEntry, File, Metadata, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use driftsum_ipc::RestartDir;
use tempfile::{Builder, TempDir};

use super::last_launch::{LastLaunch, Note};

/// The folder is in one of [`roots`], and its name begins so.
pub const PREFIX: &str = "driftsum-run-";

/// Holds lines of `NAME=value`.
pub const JOB_FILE: &str = "job.env";

/// A file whose name begins so holds a [`Note`].
const FINISHED_PREFIX: &str = "driftsum-finished-";

/// Where such a file goes, if it can. The next launch must find it, and may have another `TMPDIR`.
const FINISHED_ROOT: &str = "/tmp";

/// Such a file is needed until the other hosts have finished too. Later launchers remove it after this long.
const KEEP_FINISHED: Duration = Duration::from_secs(7 * 24 * 3600);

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
    /// `tag` is the same for all launches of one command on this host.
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

    pub fn path(&self) -> &Path {
        self.path.path()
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

    /// How the last launch with this tag has ended. Other hosts may still be in its job.
    pub fn last_launch(&self) -> Option<LastLaunch> {
        let read = |entry: DirEntry| serde_json::from_slice(&fs::read(entry.path()).ok()?).ok();
        finished_entries(&self.finished_prefix()).find_map(read).and_then(Note::resolve)
    }

    /// See [`Folder::last_launch`].
    pub fn set_note(&self, note: &Note) -> io::Result<()> {
        let prefix = self.finished_prefix();
        let outdated = Vec::from_iter(finished_entries(FINISHED_PREFIX).filter(|entry| {
            let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
            let is_old = matches!(age, Ok(Ok(age)) if age > KEEP_FINISHED);
            is_old || entry.file_name().to_string_lossy().starts_with(&prefix)
        }));
        let root = self.path.path().parent().expect("the folder is in a root");
        let write_in = |root: &Path| {
            let mut file = Builder::new().prefix(&prefix).tempfile_in(root)?;
            file.write_all(&serde_json::to_vec(note)?)?;
            file.keep()?;
            Ok(())
        };
        if note.last.is_some() || note.open.is_some() {
            write_in(FINISHED_ROOT.as_ref()).or_else(|_: io::Error| write_in(root))?;
        }
        // Only now, so that a launcher which is killed in between leaves one of the two.
        for entry in outdated {
            let _ = fs::remove_file(entry.path());
        }
        Ok(())
    }

    fn finished_prefix(&self) -> String {
        format!("{FINISHED_PREFIX}{}-", self.tag)
    }
}

/// The number that the agents drew for the last job that a rank has joined, from the records in a launcher's folder.
pub fn joined_run(folder: &Path) -> Option<u64> {
    // If the folder has been removed, anybody can have made another in its place.
    fs::symlink_metadata(folder).ok().filter(is_own)?;
    let sets = (1..).map_while(|set: u32| fs::read_dir(folder.join(set.to_string())).ok());
    let run = |rank: DirEntry| Some(RestartDir::open(Some(rank.path())).progress()?.run);
    sets.filter_map(|ranks| ranks.flatten().find_map(run)).last()
}

/// The second is for a launcher that can't write to the first.
fn roots() -> [PathBuf; 2] {
    [std::env::temp_dir(), "/dev/shm".into()]
}

/// What this user has in the temporary directories, with names that begin so. Anybody can make such a name there.
pub fn own_entries(prefix: &str) -> impl Iterator<Item = DirEntry> + use<> {
    own_entries_in(roots().into(), prefix)
}

fn finished_entries(prefix: &str) -> impl Iterator<Item = DirEntry> + use<> {
    own_entries_in(vec![FINISHED_ROOT.into()], prefix).chain(own_entries(prefix))
}

fn own_entries_in(roots: Vec<PathBuf>, prefix: &str) -> impl Iterator<Item = DirEntry> + use<> {
    let prefix = prefix.to_owned();
    let entries = roots.into_iter().flat_map(fs::read_dir).flatten().flatten();
    entries.filter(move |entry| {
        entry.file_name().to_string_lossy().starts_with(&prefix)
            && entry.metadata().is_ok_and(|it| is_own(&it))
    })
}

fn is_own(metadata: &Metadata) -> bool {
    metadata.uid() == rustix::process::geteuid().as_raw() && !metadata.is_symlink()
}
