//! The mount that a folder is on. It tells a folder that has been deleted from one that is only out of reach.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::note;

/// The kinds that only one host can have mounted.
const LOCAL: [&str; 9] =
    ["btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"];
const SHARED: [&str; 8] =
    ["beegfs", "ceph", "cifs", "glusterfs", "gpfs", "lustre", "nfs", "wekafs"];
/// The kind of note that says which launch has last saved on a mount.
const USED: &str = "-used";

static AT_START: OnceLock<Start> = OnceLock::new();

/// What a process knew at its first `init`.
struct Start {
    mounts: Vec<Mount>,
    launch: u32,
    is_replacement: AtomicBool,
}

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

    /// The network file system that this host's `/etc/fstab` puts the folder on, if that isn't mounted. It needs no earlier
    /// job's note. A host's own disks may well be listed and never fitted.
    pub fn awaited(folder: &Path) -> Option<Mount> {
        let table = fs::read_to_string("/etc/fstab").ok()?;
        let mount = Mount::among(&Vec::from_iter(table.lines().filter_map(parse_planned)), folder)?;
        // FUSE may give it another kind than the table does.
        let is_bare = || {
            Mount::of(folder)
                .is_none_or(|it| it.kind == "autofs" || it.point.len() < mount.point.len())
        };
        (mount.is_missing() && is_bare()).then_some(mount)
    }

    pub fn is_local(&self) -> bool {
        LOCAL.contains(&self.kind.as_str())
    }

    pub fn is_missing(&self) -> bool {
        // This wakes an automounter.
        let _ = fs::read_dir(&self.point);
        all().is_some() && Mount::of(Path::new(&self.point)).as_ref() != Some(self)
    }
}

/// Comes in `init`.
pub(crate) fn note_mounts(launch: u32, is_restarted: bool) {
    AT_START.get_or_init(|| Start {
        mounts: all().unwrap_or_default(),
        launch,
        is_replacement: is_restarted.into(),
    });
}

/// This process has joined a job that began without it, though its launcher may be new.
pub(crate) fn note_late_start() {
    AT_START.get().inspect(|it| it.is_replacement.store(true, Relaxed));
}

/// For a library's own checkpoints: fails if the folder's file system has been unmounted since the first `init`, or
/// since this host last saved there, or has yet to be mounted.
#[doc(hidden)]
pub fn check_mount(folder: &Path) -> io::Result<()> {
    let Some(start) = AT_START.get() else { return Ok(()) };
    // Between launches, another file system may have been put in its place on purpose.
    let counts = |(launch, mount): &(u32, Mount)| {
        *launch == start.launch && start.is_replacement.load(Relaxed)
            || start.mounts.iter().all(|it| it.point != mount.point)
    };
    let (used, file) = last_used(folder).filter(|it| counts(&it.0)).unzip();
    let mounts = Vec::from_iter(start.mounts.iter().cloned().chain(used.map(|it| it.1)));
    let mount = Mount::among(&mounts, folder).filter(|it| it.kind != "autofs");
    if let Some(mount) = &mount {
        note::keep(&(start.launch, mount.clone()), note::on_host(mount.point.as_ref(), USED));
    }
    let missing = mount.filter(Mount::is_missing).or_else(|| Mount::awaited(folder));
    missing.map_or(Ok(()), |Mount { point, .. }| {
        let remedy = file.map(|it| format!(". If that is meant, delete {}", it.display()));
        Err(io::Error::other(format!(
            "{point} is no longer mounted, so {folder:?} is on this host's own disk{}",
            remedy.unwrap_or_default()
        )))
    })
}

/// The nearest mount above the folder on which this host has saved, with the launch that did, and the note's file.
fn last_used(folder: &Path) -> Option<((u32, Mount), PathBuf)> {
    let folder = folder.ancestors().find_map(|it| it.canonicalize().ok())?;
    folder.ancestors().find_map(|it| note::newest(note::on_host(it, USED)))
}

fn all() -> Option<Vec<Mount>> {
    let table = fs::read("/proc/thread-self/mounts").ok()?;
    Some(String::from_utf8_lossy(&table).lines().filter_map(parse).collect())
}

fn parse_planned(line: &str) -> Option<Mount> {
    let fields = Vec::from_iter(line.split_whitespace());
    let has = |option| fields.get(3).is_some_and(|it| it.split(',').any(|it| it == option));
    let mount = parse(&fields.join(" ")).filter(|_| !fields[0].starts_with('#'))?;
    let is_shared = SHARED.contains(&mount.kind.as_str()) || has("_netdev");
    (is_shared && !has("noauto")).then_some(mount)
}

fn parse(line: &str) -> Option<Mount> {
    let mut fields = line.split(' ').skip(1);
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let point =
        escapes.iter().fold(fields.next()?.to_owned(), |it, (from, to)| it.replace(from, to));
    Some(Mount { point, kind: fields.next()?.replace("nfs4", "nfs") })
}

/// For a launcher: whether `path` leads to the folder with this id, and that has a whole checkpoint.
#[doc(hidden)]
pub fn has_whole_checkpoint(path: &str, id: u64, shards: u32) -> bool {
    let Ok(path) = super::path::resolve(path) else { return false };
    let marks = super::mark::Mark::all_in(&path).unwrap_or_default();
    let folder =
        super::Folder { path, shard: 0, shards, job: String::new(), progress: Default::default() };
    marks.iter().any(|it| driftsum_protocol::digest(it) == id)
        && folder.list().is_ok_and(|it| it.whole(shards).next().is_some())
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
