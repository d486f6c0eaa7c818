//! Which of a shard's holders writes its file, when all want to, as at a pre-emption. If all wrote, they would share the disk's
//! bandwidth, and none might finish in time.
//!
//! A turn is a file that names its writer's draft. The others wait while that draft grows. If it stands still, one of them takes
//! the next turn. Each writer has a draft of its own, so a turn that is wrongly shared or passed over only costs time.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::progress::Progress;
use crate::clock;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// It ends when it is dropped.
pub(super) struct Turn(Option<PathBuf>);

impl Turn {
    /// Waits until this rank should write `draft`, or until `path` exists. The first writer may stand still for `patience`,
    /// and each later one twice as long, since no file grows while it is synced.
    pub fn take(path: &Path, draft: &Path, mut patience: Duration, progress: &Progress) -> Turn {
        let (mut number, mut seen) = (0, (None, clock::now()));
        while !path.exists() {
            let turn = path.with_extension(format!("turn-{number}"));
            match File::create_new(&turn) {
                Ok(mut file) => {
                    let _ = file.write_all(draft.file_name().unwrap_or_default().as_bytes());
                    return Turn(Some(turn));
                }
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                // The write will say what is wrong.
                Err(_) => break,
            }
            let size = size_of_draft(&turn);
            if size != seen.0 {
                seen = (size, clock::now());
            } else if clock::now() - seen.1 >= patience {
                (number, patience, seen) = (number + 1, 2 * patience, (None, clock::now()));
            }
            progress.note();
            std::thread::sleep(LOOK_EVERY);
        }
        Turn(None)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = self.0.as_ref().map(fs::remove_file);
    }
}

/// NFS gives a file's present size only to one who opens it.
fn size_of_draft(turn: &Path) -> Option<u64> {
    let draft = turn.with_file_name(OsStr::from_bytes(&fs::read(turn).ok()?));
    File::open(draft).ok()?.metadata().ok().filter(|it| it.is_file()).map(|it| it.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_waited_for_until_it_ends_or_stands_still() {
        let folder = tempfile::tempdir().unwrap();
        let [path, first, second] = ["shard", "a.part", "b.part"].map(|it| folder.path().join(it));
        let for_ever = Duration::from_secs(3600);
        let turn = Turn::take(&path, &first, for_ever, &Progress::default());
        let next = Turn::take(&path, &second, Duration::ZERO, &Progress::default());
        assert!(turn.0.is_some() && next.0.is_some() && turn.0 != next.0);
        drop(next);
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| Turn::take(&path, &second, for_ever, &Progress::default()));
            std::thread::sleep(3 * LOOK_EVERY);
            assert!(!waiter.is_finished());
            drop(turn);
            assert!(waiter.join().unwrap().0.is_some());
        });
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
