//! The folder has a subfolder for each state, with a file for each shard:
//!
//! ```text
//! has-saved
//! iteration-000001200-g1-e4-5f0c93aa7be01d22/shard-0-of-2
//!                                            shard-1-of-2
//!                                            whole
//! ```
//!
//! A file gets its name only once it is on the disk, and no file is ever written again. So a writer that dies, or finds
//! the disk full, harms nothing. `whole` only tells a checkpoint that has lost a file from one that was never finished.
//! `has-saved` does that for a folder which has lost them all, as a slow backup may. It has no dot, so `rm *` takes it too.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::{Bits, Listing, StateName, Stored};

use super::Snapshot;
use super::format::{self, Flaw, Header, Label};
use super::progress::Progress;
use super::turns::Turn;
use super::votes::Votes;

const WHOLE: &str = "whole";
const SIGN: &str = "has-saved";
const DRAFT: &str = ".part";
const DAMAGED: &str = "damaged";
/// A host that leaves may save while the job's last regular save is still being written.
const UNFINISHED_KEPT: usize = 2;
/// How long another replica's draft may stand still, before this rank writes the same shard.
const WRITER_PATIENCE: Duration = Duration::from_secs(10);

/// The job's folder, as one rank uses it.
#[derive(Clone)]
pub(crate) struct Folder {
    pub path: PathBuf,
    pub shard: u32,
    pub shards: u32,
    /// `DRIFTSUM_JOB`.
    pub job: String,
    pub progress: Arc<Progress>,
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
        let (mut entries, top) = (Vec::new(), names_in(&self.path)?);
        for state in top.iter().filter_map(|name| parse_state(name)) {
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
        let shows_a_save = entries.iter().any(|it| it.was_whole || it.shards.len() == self.shards);
        if !shows_a_save && top.iter().any(|name| name == SIGN) {
            // Even its name is lost, so it counts as the oldest that there can be.
            let state = StateName { count: 1, ..StateName::default() };
            entries.push(Stored { state, shards: Bits::default(), was_whole: true });
        }
        Ok(entries.into_iter().collect())
    }

    /// Makes the next listing show what other hosts have written.
    pub fn refresh(&self) {
        refresh(&self.path);
        let listing = self.list().unwrap_or_default();
        let unfinished = listing.entries().iter().take_while(|it| it.shards.len() < self.shards);
        unfinished.for_each(|it| refresh(&self.subfolder(it.state)));
    }

    /// Notes for good that the folder has had a whole checkpoint.
    pub(super) fn sign(&self) -> io::Result<()> {
        match File::create_new(self.path.join(SIGN)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made.and_then(|_| sync_folder(&self.path)),
        }
    }

    /// Returns once this rank's shard of `state` is on the disk, whichever rank has written it.
    pub fn write(&self, state: StateName, copy: &Snapshot) -> io::Result<()> {
        match self.write_once(state, copy) {
            Err(error) if is_full(&error) && self.tidy(1, |_| false) => {
                self.write_once(state, copy)
            }
            outcome => outcome,
        }
    }

    /// Whether this rank's write has stood still for at least this long.
    pub fn write_hangs(&self, least: Duration) -> bool {
        self.progress.stands_still(least.max(WRITER_PATIENCE))
    }

    /// Deletes what the job no longer needs. Follows every write, whether that has succeeded or not.
    pub fn tidy_up(&self) {
        self.tidy(UNFINISHED_KEPT, |state| self.is_being_finished(state));
    }

    /// Whether each shard has a file or a draft. Nobody can tell a slow sync from one that hangs.
    fn is_being_finished(&self, state: StateName) -> bool {
        let names = names_in(&self.subfolder(state)).unwrap_or_default();
        let stems = names.iter().filter_map(|name| match name.ends_with(DRAFT) {
            true => name.split('.').next(),
            false => Some(name),
        });
        Bits::from_iter(stems.filter_map(parse_shard).map(|it| it.0)).len() == self.shards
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
        let votes = self.votes(state);
        let outcome = outcome.and_then(|read| match votes.uphold(read.0.crc) {
            Some(false) => Err(Flaw::Damage("most replicas had another state than its writer")),
            None if votes.dispute(read.0.crc) => Err(Flaw::Damage(
                "the replicas had different states, and none had a majority. To resume from it even \
                 so, give it its name back, and delete the `.votes-*` beside it",
            )),
            _ => Ok(read),
        });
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
            Flaw::Io(error) => Unread {
                text: format!(
                    "the checkpoint's file {shown} can't be read: {error}. To resume from the older \
                     checkpoint, move that file away"
                ),
                is_set_aside: false,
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

    /// Sets this shard's file aside, if it is the copy with this CRC.
    pub fn withdraw(&self, state: StateName, crc: u32) -> bool {
        let path = self.file(state);
        self.crc_of(state) == Some(crc)
            && fs::rename(&path, path.with_extension(DAMAGED)).is_ok()
            && sync_folder(&self.subfolder(state)).is_ok()
    }

    fn crc_of(&self, state: StateName) -> Option<u32> {
        let label = Label::new(state, self.shard, self.shards);
        Some(format::read_header(&File::open(self.file(state)).ok()?, label).ok()?.crc)
    }

    fn votes(&self, state: StateName) -> Votes {
        Votes::read(&self.subfolder(state), self.shard)
    }

    fn write_once(&self, state: StateName, copy: &Snapshot) -> io::Result<()> {
        let (subfolder, path) = (self.subfolder(state), self.file(state));
        match fs::create_dir(&subfolder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made?,
        }
        if let Some((rank, digest)) = copy.vote {
            Votes::cast(&subfolder, self.shard, rank, copy.crc, digest);
        }
        let label = Label::new(state, self.shard, self.shards);
        let draft = draft_of(&path);
        let _turn = Turn::take(&path, &draft, WRITER_PATIENCE, &self.progress);
        let write = || {
            publish_from(&draft, &path, |file| {
                format::write(file, label, &self.job, copy, &self.progress)?;
                file.sync_all()?;
                let text = "most replicas have another state. Check this host's memory";
                let is_outvoted = self.votes(state).uphold(copy.crc) == Some(false);
                if is_outvoted { Err(io::Error::other(text)) } else { Ok(()) }
            })
        };
        if !path.exists() {
            write()?;
        }
        let votes = self.votes(state);
        if votes.uphold(copy.crc) == Some(true)
            && self.crc_of(state).and_then(|it| votes.uphold(it)) == Some(false)
        {
            write()?;
        }
        sync_folder(&subfolder)?;
        sync_folder(&self.path)
    }

    /// Says whether it has deleted anything. Other ranks may be doing the same, so errors mean little.
    fn tidy(&self, unfinished: usize, may_become_whole: impl Fn(StateName) -> bool) -> bool {
        let Ok(listing) = self.list() else { return false };
        if let Some(newest) = listing.whole(self.shards).next().map(|it| self.subfolder(it)) {
            let _ = File::create_new(newest.join(WHOLE));
            // Another writer's rename may not be on the disk yet.
            if sync_folder(&newest).is_err() {
                return false;
            }
            let _ = self.sign();
        }
        let mut obsolete = listing.obsolete(self.shards, unfinished);
        let newest = listing.whole(self.shards).next().map(|it| it.age());
        let is_news =
            |it: StateName| it.generation == listing.generation() && Some(it.age()) > newest;
        obsolete.retain(|&it| !(is_news(it) && may_become_whole(it)));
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

pub(super) fn parse_shard(name: &str) -> Option<(u32, u32)> {
    let (shard, shards) = name.strip_prefix("shard-")?.split_once("-of-")?;
    Some((shard.parse().ok()?, shards.parse().ok()?)).filter(|(shard, shards)| shard < shards)
}

pub(super) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}

/// Writes a file that gets its name only once it is on the disk.
pub(super) fn publish(
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    publish_from(&draft_of(path), path, fill)
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_extension(format!("{}{DRAFT}", unique()))
}

fn publish_from(
    draft: &Path,
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let written =
        File::create_new(draft).and_then(|mut file| fill(&mut file).and_then(|()| file.sync_all()));
    let renamed = written.and_then(|()| fs::rename(draft, path));
    renamed.inspect_err(|_| _ = fs::remove_file(draft))
}

/// NFS remembers for a minute which names a folder has, unless this host changes it too.
pub(super) fn refresh(folder: &Path) {
    let path = folder.join(format!(".look-{}", unique()));
    let _ = File::create_new(&path).map(drop).and_then(|()| fs::remove_file(path));
}

fn unique() -> String {
    format!("{:016x}", u64::from_le_bytes(driftsum_ipc::random()))
}

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

pub(super) fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

/// Some network file systems can't do this, and need not.
pub(super) fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        Err(it) if matches!(it.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
        outcome => outcome,
    }
}
