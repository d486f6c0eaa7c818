//! Finds the settings of this user's jobs, so that `driftsum status` and a repair need none.
//!
//! `driftsum run` keeps those that it made up in its temporary folder, and `--via` and deploy/slurm.sbatch keep theirs
//! in `~/.driftsum`. All write lines of `NAME=value`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{env, fs};

use driftsum_ipc::variables::given;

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
    let submitted = list(&records());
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

/// What a line of its record says of the job of this name.
pub fn recorded(name: &str, line: &str) -> Option<String> {
    let is_meant = |job: &KnownJob| job.0.get("DRIFTSUM_JOB").is_some_and(|it| it == name);
    find().into_iter().filter(is_meant).find_map(|mut job| job.0.remove(line))
}

/// A file in `~/.driftsum` that only this user can read. It outlives its writer, as the job may.
pub struct Record(PathBuf);

impl Record {
    pub fn write(stem: &str, variables: &[(&str, String)]) -> io::Result<Record> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(records())?;
        let path = records().join(format!("{stem}.env"));
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        variables.iter().try_for_each(|(name, value)| writeln!(file, "{name}={value}"))?;
        Ok(Record(path))
    }

    pub fn remove(self) {
        let _ = fs::remove_file(self.0);
    }
}

fn records() -> PathBuf {
    env::home_dir().unwrap_or_default().join(".driftsum")
}

fn list(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
