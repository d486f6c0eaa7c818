//! Finds the settings of this user's jobs, so that `driftsum status` needs none.
//!
//! `driftsum run` keeps those that it made up in its temporary folder, and deploy/slurm.sbatch keeps its own in
//! `~/.driftsum`. Both write lines of `NAME=value`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use crate::run::folder::{JOB_FILE, PREFIX, own_entries};

/// The variables with which to ask one job.
#[derive(Default)]
pub struct KnownJob(BTreeMap<String, String>);

impl KnownJob {
    /// The environment wins over the file.
    pub fn variable(&self, name: &str) -> Option<String> {
        given(name).or_else(|| self.0.get(name).cloned())
    }

    /// Whether the user has named another job than this.
    fn is_excluded(&self) -> bool {
        let differs =
            |name| self.0.get(name).is_some_and(|it| given(name).is_some_and(|x| x != *it));
        ["DRIFTSUM_JOB", "DRIFTSUM_TOKEN", "DRIFTSUM_PORT"].into_iter().any(differs)
    }
}

/// The jobs that the user may mean, the newest first. Some may have ended.
pub fn find() -> Vec<KnownJob> {
    let launched = own_entries(PREFIX).map(|it| it.path().join(JOB_FILE));
    let submitted = list(&env::home_dir().unwrap_or_default().join(".driftsum"));
    let mut files = Vec::from_iter(launched.chain(submitted).filter_map(|path| {
        // Heed nothing that another user has made.
        let is_ours = |it: &fs::Metadata| it.uid() == rustix::process::geteuid().as_raw();
        fs::symlink_metadata(path.parent()?).ok().filter(is_ours)?;
        Some((fs::metadata(&path).ok()?.modified().ok()?, fs::read_to_string(path).ok()?))
    }));
    files.sort_by_key(|&(written, _)| Reverse(written));
    let jobs = files.iter().map(|(_, text)| {
        let pairs = text.lines().filter_map(|it| it.split_once('=').filter(|it| !it.1.is_empty()));
        KnownJob(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect())
    });
    jobs.filter(|job| !job.is_excluded()).collect()
}

fn given(name: &str) -> Option<String> {
    env::var(name).ok().filter(|text| !text.is_empty())
}

fn list(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
