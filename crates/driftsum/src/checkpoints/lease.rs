//! Shows that a live launch uses the folder, with neither locks nor a common clock.
//!
//! A few ranks each keep an empty file, `.live-LAUNCH-RANK-MACHINE-PID-RANDOM`, and change its time twice a second. Another
//! launch watches those. It may take a paused launch for dead, but that is safe: it makes its own files before it lists the
//! checkpoints, and a writer looks for such files after its rename. So the save is seen, or else it is not confirmed.
//!
//! Leases also reach across a cut within one launch. A file's length is the generation of its rank's run, and a rank whose
//! program closes the job leaves `.closed-LAUNCH-GENERATION-COMMITS` in its place. A program on a pre-empted host may have
//! told it to stop. So such a rank leaves `.noticed-LAUNCH-GENERATION-COMMITS`, and no closing up to there counts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use driftsum_protocol::{Generation, MAX_RANKS, Signs, Step};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use super::RETRY_EVERY;
use super::folder::{is_full, is_gone, names_in, refresh};
use super::mark::Mark;
use crate::session::sweeper::{main_thread_has_ended, with_signals_blocked};

const PREFIX: &str = ".live-";
const CLOSED: &str = ".closed-";
const NOTICED: &str = ".noticed-";
const RENEW_EVERY: Duration = Duration::from_millis(500);
/// How often a rank reads the other leases of its launch.
const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// A launch that follows a crash on other machines waits this long.
const EXPIRES_AFTER: Duration = Duration::from_secs(5);
/// A disk that hangs must not hold up a rank's exit.
const ENDS_WITHIN: Duration = Duration::from_secs(2);
/// About so many ranks keep a lease, whatever the job's size.
const KEEPERS: u32 = 8;

/// They are spread over the job, so that no one host has them all.
pub(super) fn is_keeper(rank: u32, world_size: u32) -> bool {
    rank.is_multiple_of((world_size / KEEPERS).max(1))
}

/// What a rank and the thread of its lease tell each other, with no lock.
#[derive(Default)]
pub(super) struct Standing {
    pub generation: AtomicU32,
    /// The rank's commits, once its program has closed the job.
    pub closed_at: AtomicU64,
    /// The newest run that the folder has shown.
    pub newest: AtomicU32,
}

/// One rank's file, which a thread renews until this is dropped.
pub(super) struct Lease {
    keep_going: mpsc::Sender<BTreeSet<String>>,
    ended: mpsc::Receiver<()>,
}

impl Lease {
    pub fn take(folder: &Path, mark: &Mark, rank: u32, own: Arc<Standing>) -> io::Result<Lease> {
        let stem = format!("{PREFIX}{:08x}-{rank}-", mark.launch);
        for predecessor in names_in(folder)?.iter().filter(|it| it.starts_with(&stem)) {
            let _ = fs::remove_file(folder.join(predecessor));
        }
        let (pid, random) = (std::process::id(), u32::from_le_bytes(driftsum_ipc::random()));
        let path = folder.join(format!("{stem}{}-{pid}-{random:x}", machine().unwrap_or_default()));
        // A job must be able to resume from a full disk. The thread goes on trying.
        File::create(&path).map(drop).or_else(|it| if is_full(&it) { Ok(()) } else { Err(it) })?;

        let ((keep_going, stop), (running, ended)) = (mpsc::channel(), mpsc::channel());
        let (folder, mark, has_proc) = (folder.to_owned(), mark.clone(), !main_thread_has_ended());
        let mut earlier = mark.other_launches(&folder)?;
        let mut compared_at = Instant::now();
        let keep = move || {
            while let news @ (Ok(_) | Err(RecvTimeoutError::Timeout)) =
                stop.recv_timeout(RENEW_EVERY)
                && !(has_proc && main_thread_has_ended())
            {
                earlier = news.unwrap_or(earlier);
                let _ = renew(&folder, &path, &mark, &earlier, &own);
                if compared_at.elapsed() >= COMPARE_EVERY {
                    let newest = newest_run(&folder, mark.launch).unwrap_or(0);
                    own.newest.fetch_max(newest, Ordering::Relaxed);
                    compared_at = Instant::now();
                }
            }
            let _ = note_closing(&folder, &mark, &own);
            let _ = fs::remove_file(path);
            drop(running);
        };
        with_signals_blocked(|| thread::Builder::new().name("driftsum-lease".into()).spawn(keep))?;
        Ok(Lease { keep_going, ended })
    }

    /// For a launch that has found the folder to be its own, after these other launches had come.
    pub fn renew_now(&self, earlier: BTreeSet<String>) {
        let _ = self.keep_going.send(earlier);
    }

    /// Spares the next launch its wait.
    pub fn end(self) {
        drop(self.keep_going);
        let _ = self.ended.recv_timeout(ENDS_WITHIN);
    }
}

/// A launch that has lost its lease to another must not keep that one's replacements out, even while that has no rank.
fn renew(
    folder: &Path,
    path: &Path,
    mark: &Mark,
    earlier: &BTreeSet<String>,
    own: &Standing,
) -> io::Result<()> {
    // Once the disk has room, a replacement would draw a length that the job doesn't have.
    if mark.had_no_room() && mark.is_on(folder) {
        let _ = mark.insist(folder);
    }
    if path.exists()
        || mark.is_on(folder)
            && mark.other_launches(folder)?.is_subset(earlier)
            && of_others(folder, mark.launch)?.is_empty()
    {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        // A full disk may refuse the length, and the lease must live all the same.
        let _ = file.set_len(own.generation.load(Ordering::Relaxed).into());
        file.set_modified(SystemTime::now())?;
    }
    Ok(())
}

fn note_closing(folder: &Path, mark: &Mark, own: &Standing) -> io::Result<()> {
    let closed = (own.generation.load(Ordering::Relaxed), own.closed_at.load(Ordering::Relaxed));
    leave_note(CLOSED, folder, mark, closed)
}

/// A rank has made this commit since its host had SIGTERM.
pub(super) fn note_notice(folder: &Path, mark: &Mark, at: (Generation, Step)) -> io::Result<()> {
    leave_note(NOTICED, folder, mark, at)
}

/// Only the furthest note of a kind is of use, and only to its own launch.
fn leave_note(kind: &str, folder: &Path, mark: &Mark, at: (Generation, Step)) -> io::Result<()> {
    if at.1 > 0 && mark.is_on(folder) {
        File::create(folder.join(format!("{kind}{:08x}-{}-{}", mark.launch, at.0, at.1)))?;
        for name in names_in(folder)?.iter().filter(|it| it.starts_with(kind)) {
            if parse_note(kind, name, mark.launch) < Some(at) {
                let _ = fs::remove_file(folder.join(name));
            }
        }
    }
    Ok(())
}

fn parse_note(kind: &str, name: &str, launch: u32) -> Option<(Generation, Step)> {
    let (generation, commits) =
        name.strip_prefix(&format!("{kind}{launch:08x}-"))?.split_once('-')?;
    Some((generation.parse().ok()?, commits.parse().ok()?))
}

/// Watches the leases of all launches but one.
pub(super) struct Rivals {
    folder: PathBuf,
    launch: u32,
    /// Each lease's time, and since when this process has seen that.
    seen: BTreeMap<String, (SystemTime, Instant)>,
}

impl Rivals {
    pub fn new(folder: &Path, launch: u32) -> Rivals {
        Rivals { folder: folder.into(), launch, seen: BTreeMap::new() }
    }

    /// Returns as soon as one is renewed, or once all have expired.
    pub fn is_any_alive(&mut self) -> io::Result<bool> {
        loop {
            let (now, mut is_in_doubt) = (Instant::now(), false);
            let names = of_others(&self.folder, self.launch)?;
            for name in names.iter().filter(|it| has_ended(it) != Some(true)) {
                let path = self.folder.join(name);
                // Opening asks the server, whereas NFS may give a time from its cache.
                let found =
                    File::open(&path).and_then(|it| it.metadata()).or_else(|_| path.metadata());
                let time = match found {
                    Err(error) if is_gone(&error) => continue,
                    found => found?.modified()?,
                };
                let last = self.seen.entry(name.clone()).or_insert((time, Instant::now()));
                if last.0 != time {
                    *last = (time, Instant::now());
                    return Ok(true);
                }
                is_in_doubt |= now < last.1 + EXPIRES_AFTER;
            }
            if !is_in_doubt {
                names.iter().for_each(|name| _ = fs::remove_file(self.folder.join(name)));
                return Ok(false);
            }
            thread::sleep(RENEW_EVERY + RETRY_EVERY);
        }
    }

    /// The same, for a rank that has just written what a rival must either see or be seen by.
    pub fn has_any_come(&mut self) -> io::Result<bool> {
        refresh(&self.folder);
        self.is_any_alive()
    }
}

/// What the folder shows of this launch. It doesn't wait: a lease counts until this process has seen it expire.
pub(super) fn signs(folder: &Path, launch: u32) -> io::Result<Signs> {
    static SEEN: Mutex<BTreeMap<PathBuf, (SystemTime, Instant)>> = Mutex::new(BTreeMap::new());
    let (now, mut signs) = (Instant::now(), Signs::default());
    for Found { path, rank, generation, time } in of_launch(folder, launch)? {
        let mut seen = SEEN.lock();
        let last = seen.entry(path).or_insert((time, Instant::now()));
        if last.0 != time {
            *last = (time, Instant::now());
        }
        if now < last.1 + EXPIRES_AFTER {
            signs.live.insert(rank);
            signs.generation = signs.generation.max(generation);
        }
    }
    // A rank makes its note before it removes its lease, so in this order one of the two is seen.
    Ok(Signs { closed: furthest_closing(folder, launch)?, ..signs })
}

/// At least [`Signs::newest`]. It takes no lock, which a forked child would inherit.
fn newest_run(folder: &Path, launch: u32) -> io::Result<Generation> {
    let leases = of_launch(folder, launch)?.into_iter().map(|it| it.generation);
    Ok(leases.fold(furthest_closing(folder, launch)?.0, Generation::max))
}

fn furthest_closing(folder: &Path, launch: u32) -> io::Result<(Generation, Step)> {
    let names = names_in(folder)?;
    let furthest = |kind| names.iter().filter_map(|it| parse_note(kind, it, launch)).max();
    Ok(furthest(CLOSED).filter(|&it| Some(it) > furthest(NOTICED)).unwrap_or_default())
}

/// A lease whose process is not known to have ended.
struct Found {
    path: PathBuf,
    rank: u32,
    generation: Generation,
    time: SystemTime,
}

fn of_launch(folder: &Path, launch: u32) -> io::Result<Vec<Found>> {
    let own = format!("{PREFIX}{launch:08x}-");
    let read = |name: &String| {
        let rank = name.strip_prefix(&own)?.split('-').next()?.parse().ok();
        let rank = rank.filter(|&it| it < MAX_RANKS && has_ended(name) != Some(true))?;
        let path = folder.join(name);
        let file = File::open(&path).and_then(|it| it.metadata()).ok()?;
        Some(Found {
            path,
            rank,
            generation: file.len().try_into().ok()?,
            time: file.modified().ok()?,
        })
    };
    Ok(names_in(folder)?.iter().filter_map(read).collect())
}

fn of_others(folder: &Path, launch: u32) -> io::Result<Vec<String>> {
    let (mut names, own) = (names_in(folder)?, format!("{PREFIX}{launch:08x}-"));
    names.retain(|it| it.starts_with(PREFIX) && !it.starts_with(&own));
    Ok(names)
}

/// Nothing unless the lease is that of a process on this machine.
fn has_ended(name: &str) -> Option<bool> {
    let mut fields = name.split('-').skip(3);
    (fields.next()? == machine()?).then_some(())?;
    let pid = fields.next()?.parse().ok().filter(|&it| it > 0)?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    Some(
        status.contains("\nState:\tZ")
            || test_kill_process(Pid::from_raw(pid)?) == Err(Errno::SRCH),
    )
}

/// The same for processes that know each other by the same ids.
fn machine() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let namespace = fs::read_link("/proc/self/ns/pid").ok()?;
    Some(driftsum_ipc::fingerprint(&format!("{boot}{}", namespace.display())))
}
