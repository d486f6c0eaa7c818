//! The folder has a subfolder for each state, with a file for each shard:
//!
//! ```text
//! iteration-000001200-g1-e4-5f0c93aa7be01d22/shard-0-of-2
//!                                            shard-1-of-2
//!                                            whole
//! ```
//!
//! A file gets its name only once it is on the disk, and no file is ever written again. So a writer that dies, or finds
//! the disk full, harms nothing. `whole` only tells a checkpoint that has lost a file from one that was never finished.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use driftsum_protocol::{Bits, Listing, StateName, Stored};

use super::Snapshot;
use super::format::{self, Flaw, Header, Label};

const WHOLE: &str = "whole";
const DAMAGED: &str = "damaged";
/// A host that leaves may save while the job's last regular save is still being written.
const UNFINISHED_KEPT: usize = 2;

/// The job's folder, as one rank uses it.
pub(crate) struct Folder {
    pub path: PathBuf,
    pub shard: u32,
    pub shards: u32,
    /// `DRIFTSUM_JOB`.
    pub job: String,
}

/// Why a file could not be read.
#[derive(Debug)]
pub(crate) struct Unread {
    pub text: String,
    /// No listing has the file any more, so the job will turn to another checkpoint.
    pub is_set_aside: bool,
}

impl Folder {
    /// Fails if the folder can't be read, or has the files of a job with another number of shards.
    pub fn list(&self) -> io::Result<Listing> {
        let mut entries = Vec::new();
        for state in names_in(&self.path)?.iter().filter_map(|name| parse_state(name)) {
            let mut stored = Stored { state, shards: Bits::default(), was_whole: false };
            let names = match names_in(&self.subfolder(state)) {
                Err(error) if is_gone(&error) => continue,
                names => names?,
            };
            for name in names {
                stored.was_whole |= name == WHOLE || name.ends_with(DAMAGED);
                match parse_shard(&name) {
                    Some((shard, shards)) if shards == self.shards => {
                        _ = stored.shards.insert(shard)
                    }
                    Some((_, shards)) => {
                        return Err(io::Error::other(format!(
                            "it has the checkpoints of a job with replica_size={shards}, and this \
                             job's is {}. The number of replicas may change, but not their size",
                            self.shards
                        )));
                    }
                    None => {}
                }
            }
            entries.push(stored);
        }
        Ok(entries.into_iter().collect())
    }

    /// Returns once this rank's shard of `state` is on the disk, whichever rank has written it.
    pub fn write(&self, state: StateName, copy: &Snapshot) -> io::Result<()> {
        let is_full = |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        match self.write_once(state, copy) {
            Err(error) if is_full(error.kind()) && self.tidy(1) => self.write_once(state, copy),
            outcome => outcome,
        }
    }

    /// Deletes what the job no longer needs. Follows every write, whether that has succeeded or not.
    pub fn tidy_up(&self) {
        self.tidy(UNFINISHED_KEPT);
    }

    /// The newest whole checkpoint, if there is one and the folder can be read.
    pub fn newest(&self) -> Option<StateName> {
        self.list().ok()?.whole(self.shards).next()
    }

    /// This rank's shard of `state`. A damaged file is renamed, so that no formation counts on it again.
    pub fn read(&self, state: StateName) -> Result<(Header, Vec<Vec<u8>>), Unread> {
        let (path, label) = (self.file(state), Label::new(state, self.shard, self.shards));
        let (shown, aside) = (path.display(), path.with_extension(DAMAGED));
        let outcome = File::open(&path).map_err(Flaw::Io).and_then(|it| format::read(it, label));
        outcome.map_err(|flaw| match flaw {
            Flaw::Damage(how) => Unread {
                text: format!("the checkpoint's file {shown} is damaged: {how}"),
                is_set_aside: fs::rename(&path, &aside).is_ok() || aside.exists(),
            },
            Flaw::Io(error) if is_gone(&error) => Unread {
                text: format!(
                    "the checkpoint's file {shown} is gone, or only other hosts see it. All must \
                     share the folder"
                ),
                is_set_aside: aside.exists()
                    || self.newest().is_some_and(|it| it.age() > state.age()),
            },
            flaw => Unread {
                text: format!("the checkpoint's file {shown} can't be read: {flaw}"),
                is_set_aside: false,
            },
        })
    }

    pub fn subfolder(&self, state: StateName) -> PathBuf {
        self.path.join(name_of(state))
    }

    pub(super) fn file(&self, state: StateName) -> PathBuf {
        self.subfolder(state).join(format!("shard-{}-of-{}", self.shard, self.shards))
    }

    fn write_once(&self, state: StateName, copy: &Snapshot) -> io::Result<()> {
        let (subfolder, path) = (self.subfolder(state), self.file(state));
        fs::create_dir_all(&subfolder)?;
        if !path.exists() {
            let unique = u64::from_le_bytes(driftsum_ipc::random());
            let draft = path.with_extension(format!("{unique:016x}.part"));
            let written = File::create_new(&draft).and_then(|mut file| {
                let label = Label::new(state, self.shard, self.shards);
                format::write(&mut file, label, &self.job, copy)?;
                file.sync_all()
            });
            let renamed = written.and_then(|()| fs::rename(&draft, &path));
            renamed.inspect_err(|_| _ = fs::remove_file(&draft))?;
        }
        sync_folder(&subfolder)?;
        sync_folder(&self.path)
    }

    /// Says whether it has deleted anything. Other ranks may be doing the same, so errors mean little.
    fn tidy(&self, unfinished: usize) -> bool {
        let Ok(listing) = self.list() else { return false };
        if let Some(newest) = listing.whole(self.shards).next().map(|it| self.subfolder(it)) {
            let _ = File::create_new(newest.join(WHOLE));
            // Another writer's rename may not be on the disk yet.
            if sync_folder(&newest).is_err() {
                return false;
            }
        }
        let obsolete = listing.obsolete(self.shards, unfinished);
        obsolete.iter().for_each(|&state| _ = fs::remove_dir_all(self.subfolder(state)));
        !obsolete.is_empty()
    }
}

fn name_of(StateName { generation, run, epoch, count }: StateName) -> String {
    format!("iteration-{count:09}-g{generation}-e{epoch}-{run:016x}")
}

fn parse_state(name: &str) -> Option<StateName> {
    let ["iteration", count, generation, epoch, run] = Vec::from_iter(name.split('-'))[..] else {
        return None;
    };
    let state = StateName {
        generation: generation.strip_prefix('g')?.parse().ok()?,
        run: u64::from_str_radix(run, 16).ok()?,
        epoch: epoch.strip_prefix('e')?.parse().ok()?,
        count: count.parse().ok()?,
    };
    (name_of(state) == name).then_some(state)
}

fn parse_shard(name: &str) -> Option<(u32, u32)> {
    let (shard, shards) = name.strip_prefix("shard-")?.split_once("-of-")?;
    Some((shard.parse().ok()?, shards.parse().ok()?)).filter(|(shard, shards)| shard < shards)
}

pub(super) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

/// Some network file systems can't do this, and need not.
pub(super) fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        Err(it) if matches!(it.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
        outcome => outcome,
    }
}
