//! What a user's jobs last saw at a path. It is kept outside the folder, since an empty path can't show that a job is new.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::folder::{publish, sync_folder};
use super::mark::Mark;
use super::mount::Mount;

/// In postcard's encoding. A later release may add fields only at its end.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Note {
    pub mark: Mark,
    pub mount: Option<Mount>,
    /// The iterations of the newest whole checkpoint, or 0.
    pub saved: u64,
}

impl Note {
    /// The newest note of this folder, and its file.
    pub fn read(folder: &Path) -> Option<(Note, PathBuf)> {
        let dated = files(folder).filter(|it| is_private(it));
        let (_, file) =
            dated.filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it))).max()?;
        Some((postcard::from_bytes(&fs::read(&file).ok()?).ok()?, file))
    }

    /// A job that has nowhere to keep its note goes on without.
    pub fn write(&self, folder: &Path) {
        if Note::read(folder).is_none_or(|(last, _)| last != *self)
            && let Some(written) = files(folder).find(|file| self.write_to(file).is_ok())
        {
            let others = files(folder).filter(|it| *it != written && is_private(it));
            others.for_each(|file| _ = fs::remove_file(file));
        }
    }

    fn write_to(&self, file: &Path) -> io::Result<()> {
        let notes = file.parent().expect("it is in a folder");
        DirBuilder::new().recursive(true).mode(0o700).create(notes)?;
        is_private(file).then_some(()).ok_or(io::ErrorKind::PermissionDenied)?;
        let bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        publish(file, |draft| io::Write::write_all(draft, &bytes))?;
        sync_folder(notes)
    }
}

/// In the home, or for a job that can't write there, on the host.
fn files(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let home = std::env::home_dir().filter(|it| it.is_dir());
    let home = home.map(|it| it.join(".local/state/driftsum/folders"));
    let own = format!("driftsum-folders-{}", geteuid().as_raw());
    let local = [std::env::temp_dir(), "/dev/shm".into()].map(|it| it.join(&own));
    let name = driftsum_ipc::fingerprint(&PathBuf::from_iter(folder).to_string_lossy());
    home.into_iter().chain(local).map(move |it| it.join(&name))
}

/// Anybody can make a name in a temporary directory.
fn is_private(file: &Path) -> bool {
    let notes = file.parent().and_then(|it| it.symlink_metadata().ok());
    notes.is_some_and(|it| it.uid() == geteuid().as_raw())
}
