//! Keeps jobs of other names out even while this one is suspended, and renews no [lease](super::lease). It does nothing on a
//! file system without locks.
//!
//! These are POSIX locks, which end with their process, and which a forked worker doesn't inherit. They go by the name alone,
//! since a file server may keep a dead host's lock, and a requeued job has a new token.

use std::fs::File;
use std::mem;
use std::os::fd::AsRawFd;

use driftsum_protocol::digest;

use super::Folder;

/// Each live job locks the byte of this empty file that its name chooses.
pub(super) const LOCK: &str = ".driftsum-lock";

pub(super) struct Lock {
    file: File,
    own: libc::off_t,
}

impl Lock {
    pub fn open(folder: &Folder) -> Option<Lock> {
        let path = folder.path.join(LOCK);
        let _ = File::create_new(&path);
        // Reading is all that these locks need, and all that another user's file allows.
        let file = File::open(path).ok()?;
        Some(Lock { file, own: (digest(&folder.job) % (1 << 30)) as libc::off_t + 1 })
    }

    pub fn take(&self) {
        self.control(libc::F_SETLK, libc::F_RDLCK, self.own, 1);
    }

    /// A lock of more than a byte is no job's, but that of some program which copies the folder.
    pub fn has_rival(&self) -> bool {
        // A length of 0 reaches to the end.
        [(0, self.own), (self.own + 1, 0)].into_iter().any(|(start, len)| {
            let found = self.control(libc::F_GETLK, libc::F_WRLCK, start, len);
            found.is_some_and(|it| i32::from(it.l_type) != libc::F_UNLCK && it.l_len == 1)
        })
    }

    fn control(
        &self,
        command: i32,
        kind: i32,
        l_start: libc::off_t,
        l_len: libc::off_t,
    ) -> Option<libc::flock> {
        // SAFETY: zeros are a valid `flock`, which is what both commands take.
        unsafe {
            let mut range = libc::flock { l_type: kind as _, l_start, l_len, ..mem::zeroed() };
            (libc::fcntl(self.file.as_raw_fd(), command, &raw mut range) == 0).then_some(range)
        }
    }
}
