//! What a user's jobs last saw at a path. It is kept outside the folder, since an empty path can't show that a job is new.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::folder::{publish, sync_folder};
use super::mark::Mark;
use super::mount::Mount;

/// A home that is a mount may go away with the folder, and other hosts write there. So each host keeps a copy of its note.
const COPY: &str = "-copy";

/// In postcard's encoding. A later release may add fields only at its end.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Note {
    pub mark: Mark,
    pub mount: Option<Mount>,
    /// The iterations of the newest whole checkpoint, or 0.
    pub saved: u64,
    /// The host's name, if the folder is on its own disk. Another host may have another folder at that path.
    only_on: Option<String>,
}

impl Note {
    pub fn new(mark: Mark, mount: Option<Mount>, saved: u64) -> Note {
        let only_on = mount.as_ref().is_none_or(Mount::is_local).then(host_name);
        Note { mark, mount, saved, only_on }
    }

    /// The newest note of this folder that concerns this host or launch, and its file.
    pub fn read(folder: &Path, launch: u32) -> Option<(Note, PathBuf)> {
        let applies = |(it, _): &(Note, PathBuf)| {
            it.mark.launch == launch || it.only_on.as_ref().is_none_or(|it| *it == host_name())
        };
        match newest(files(folder)) {
            Some(found) if applies(&found) => Some(found),
            // Whoever has deleted the note need not do so on every host.
            None if in_home().is_some_and(|it| it.is_dir()) => None,
            _ => newest(on_host(folder, COPY)).filter(applies),
        }
    }

    /// A job that has nowhere to keep its note goes on without.
    pub fn write(&self, folder: &Path) {
        keep(self, files(folder));
        if in_home().is_some_and(|it| Mount::of(&it).is_some() && it.is_dir()) {
            keep(self, on_host(folder, COPY));
        }
    }
}

/// What the newest of these files holds, and that file.
pub(super) fn newest<T: DeserializeOwned>(files: Vec<PathBuf>) -> Option<(T, PathBuf)> {
    let dated = files.into_iter().filter(|it| is_private(it));
    let (_, file) =
        dated.filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it))).max()?;
    Some((postcard::from_bytes(&fs::read(&file).ok()?).ok()?, file))
}

/// Writes the first of these files that it can, and deletes the others.
pub(super) fn keep<T: Serialize + DeserializeOwned + PartialEq>(note: &T, files: Vec<PathBuf>) {
    if newest::<T>(files.clone()).is_none_or(|(last, _)| last != *note)
        && let Some(written) = files.iter().find(|file| write_to(file, note).is_ok())
    {
        let others = files.iter().filter(|it| *it != written && is_private(it));
        others.for_each(|file| _ = fs::remove_file(file));
    }
}

fn write_to(file: &Path, note: &impl Serialize) -> io::Result<()> {
    let notes = file.parent().expect("it is in a folder");
    DirBuilder::new().recursive(true).mode(0o700).create(notes)?;
    is_private(file).then_some(()).ok_or(io::ErrorKind::PermissionDenied)?;
    let bytes = postcard::to_stdvec(note).map_err(io::Error::other)?;
    publish(file, |draft| io::Write::write_all(draft, &bytes))?;
    sync_folder(notes)
}

/// In the home, or for a job that can't write there, on the host.
fn files(folder: &Path) -> Vec<PathBuf> {
    let home = in_home().map(|it| it.join(name_of(folder)));
    home.into_iter().chain(on_host(folder, "")).collect()
}

fn in_home() -> Option<PathBuf> {
    let home = std::env::home_dir().filter(|it| it.is_dir());
    home.map(|it| it.join(".local/state/driftsum/folders"))
}

/// Where this host may keep a note of one kind about a path.
pub(super) fn on_host(path: &Path, kind: &str) -> Vec<PathBuf> {
    let own = format!("driftsum-folders-{}/{}{kind}", geteuid().as_raw(), name_of(path));
    [std::env::temp_dir(), "/dev/shm".into()].map(|it| it.join(&own)).into()
}

fn name_of(path: &Path) -> String {
    driftsum_ipc::fingerprint(&PathBuf::from_iter(path).to_string_lossy())
}

fn host_name() -> String {
    fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default()
}

/// Anybody can make a name in a temporary directory.
fn is_private(file: &Path) -> bool {
    let notes = file.parent().and_then(|it| it.symlink_metadata().ok());
    notes.is_some_and(|it| it.uid() == geteuid().as_raw())
}
