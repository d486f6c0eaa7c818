//! Shows that a live launch uses the folder, with neither locks nor a common clock.
//!
//! A few ranks each keep an empty file, `.live-LAUNCH-RANK-MACHINE-PID-RANDOM`, and change its time twice a second. Another
//! launch watches those. It may take a paused launch for dead, but that is safe: it makes its own files before it lists the
//! checkpoints, and a writer looks for such files after its rename. So the save is seen, or else it is not confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use driftsum_protocol::{Bits, MAX_RANKS};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use super::RETRY_EVERY;
use super::folder::{is_full, is_gone, names_in, refresh};
use super::mark::Mark;
use crate::session::sweeper::{main_thread_has_ended, with_signals_blocked};

const PREFIX: &str = ".live-";
const RENEW_EVERY: Duration = Duration::from_millis(500);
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

/// One rank's file, which a thread renews until this is dropped.
pub(super) struct Lease {
    keep_going: mpsc::Sender<BTreeSet<String>>,
    ended: mpsc::Receiver<()>,
}

impl Lease {
    pub fn take(folder: &Path, mark: &Mark, rank: u32) -> io::Result<Lease> {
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
        let keep = move || {
            while let news @ (Ok(_) | Err(RecvTimeoutError::Timeout)) =
                stop.recv_timeout(RENEW_EVERY)
                && !(has_proc && main_thread_has_ended())
            {
                earlier = news.unwrap_or(earlier);
                let _ = renew(&folder, &path, &mark, &earlier);
            }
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
fn renew(folder: &Path, path: &Path, mark: &Mark, earlier: &BTreeSet<String>) -> io::Result<()> {
    // Once the disk has room, a replacement would draw a length that the job doesn't have.
    if mark.had_no_room() && mark.is_on(folder) {
        let _ = mark.insist(folder);
    }
    if path.exists()
        || mark.is_on(folder)
            && mark.other_launches(folder)?.is_subset(earlier)
            && of_others(folder, mark.launch)?.is_empty()
    {
        File::create(path)?.set_modified(SystemTime::now())?;
    }
    Ok(())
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

/// The ranks of this launch whose leases may be live. It doesn't wait: a lease counts until this process has seen it expire.
pub(super) fn live_ranks(folder: &Path, launch: u32) -> io::Result<Bits> {
    static SEEN: Mutex<BTreeMap<PathBuf, (SystemTime, Instant)>> = Mutex::new(BTreeMap::new());
    let own = format!("{PREFIX}{launch:08x}-");
    let live = |name: &String| {
        let rank = name.strip_prefix(&own)?.split('-').next()?.parse().ok();
        let rank = rank.filter(|&it| it < MAX_RANKS && has_ended(name) != Some(true))?;
        let (path, now) = (folder.join(name), Instant::now());
        let time = File::open(&path).and_then(|it| it.metadata()?.modified()).ok()?;
        let mut seen = SEEN.lock();
        let last = seen.entry(path).or_insert((time, Instant::now()));
        if last.0 != time {
            *last = (time, Instant::now());
        }
        (now < last.1 + EXPIRES_AFTER).then_some(rank)
    };
    Ok(names_in(folder)?.iter().filter_map(live).collect())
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
