//! The mount that a folder is on. It tells a folder that has been deleted from one that is only out of reach.

use std::path::Path;
use std::sync::OnceLock;
use std::{fs, io};

use serde::{Deserialize, Serialize};

static AT_START: OnceLock<Vec<Mount>> = OnceLock::new();

/// Devices and servers' addresses differ among hosts and boots, so they are no part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Mount {
    pub point: String,
    /// Such as `nfs`. A container's volume is mounted even if its host has only the bare mount point, but is of another kind.
    pub kind: String,
}

impl Mount {
    /// Nothing for the root's file system, which can't go away, or without `/proc`.
    pub fn of(folder: &Path) -> Option<Mount> {
        Mount::among(&all()?, folder)
    }

    fn among(mounts: &[Mount], folder: &Path) -> Option<Mount> {
        let folder = folder.ancestors().find_map(|it| it.canonicalize().ok())?;
        let above = mounts.iter().filter(|it| folder.starts_with(&it.point));
        above.max_by_key(|it| it.point.len()).filter(|it| it.point != "/").cloned()
    }

    pub fn is_missing(&self) -> bool {
        // This wakes an automounter.
        let _ = fs::read_dir(&self.point);
        all().is_some() && Mount::of(Path::new(&self.point)).as_ref() != Some(self)
    }
}

/// Comes in `init`.
pub(crate) fn note_mounts() {
    AT_START.get_or_init(|| all().unwrap_or_default());
}

/// For a library's own checkpoints: fails if the folder's file system has been unmounted since the first `init`.
#[doc(hidden)]
pub fn check_mount(folder: &Path) -> io::Result<()> {
    let mount = AT_START.get().and_then(|mounts| Mount::among(mounts, folder));
    let lost = mount.filter(|it| it.kind != "autofs" && it.is_missing());
    lost.map_or(Ok(()), |Mount { point, .. }| {
        Err(io::Error::other(format!(
            "{point} is no longer mounted, so {folder:?} is on this host's own disk"
        )))
    })
}

fn all() -> Option<Vec<Mount>> {
    let table = fs::read("/proc/thread-self/mounts").ok()?;
    Some(String::from_utf8_lossy(&table).lines().filter_map(parse).collect())
}

fn parse(line: &str) -> Option<Mount> {
    let mut fields = line.split(' ').skip(1);
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let point =
        escapes.iter().fold(fields.next()?.to_owned(), |it, (from, to)| it.replace(from, to));
    Some(Mount { point, kind: fields.next()?.replace("nfs4", "nfs") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_is_the_same_through_another_server_and_version() {
        let mount = parse("a:/x /my\\040disk nfs4 rw 0 0").unwrap();
        assert_eq!(mount.point, "/my disk");
        assert_eq!(parse("b:/x /my\\040disk nfs ro 0 0"), Some(mount));
    }
}
