//! What a rank makes sure of before its job may use a folder. A mistake here would otherwise show only on the day that the
//! job has to resume.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use std::{mem, thread};

use driftsum_protocol::digest;
use parking_lot::Mutex;
use rustix::fs::Access;

use super::folder::sync_folder;
use super::format::{Flaw, VERSION};
use super::{Folder, programs};

/// Holds the format's version and a random number. Ranks that read different ones don't share the folder.
const MARK: &str = ".driftsum";
/// Each live job locks the byte of this empty file that its name chooses.
const LOCK: &str = ".driftsum-lock";
/// How long the rank that has created the mark may take to fill it.
const MARK_WITHIN: Duration = Duration::from_secs(10);
const RETRY_EVERY: Duration = Duration::from_millis(50);

/// The folders of the jobs that this process has trained and closed.
static FINISHED: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// A folder that is this job's to use.
pub(crate) struct Claim {
    pub folder: Folder,
    program: String,
    mark: Vec<u8>,
    lock: Mutex<Option<File>>,
}

impl Claim {
    /// Makes the folder if there is none. Another job that is using it gets `patience` to end.
    pub fn new(folder: Folder, program: String, patience: Duration) -> io::Result<Claim> {
        fs::create_dir_all(&folder.path)?;
        rustix::fs::access(&folder.path, Access::WRITE_OK)?;
        let random = u64::from_le_bytes(driftsum_ipc::random());
        let mark = mark(&folder, format!("format {VERSION}\n{random:016x}\n").as_bytes())?;
        let text = String::from_utf8_lossy(&mark);
        let version = text.lines().next().and_then(|it| it.strip_prefix("format ")?.parse().ok());
        if let Some(later) = version.filter(|&it| it > VERSION) {
            return Err(io::Error::other(Flaw::LaterFormat(later)));
        }
        if FINISHED.lock().contains(&digest(&mark)) {
            return Err(io::Error::other(
                "this process has finished a job there, whose state this one would resume. Give \
                 each job its own folder, with init(checkpoints=...)",
            ));
        }
        let lock = lock(&folder, Instant::now() + patience)?;
        if folder.list()?.whole(folder.shards).next().is_some() {
            programs::check(&folder, &program)?;
        }
        Ok(Claim { folder, program, mark, lock: Mutex::new(lock) })
    }

    /// Makes the checkpoints of this run, which the rank is in, its program's. `is_afresh`: the run begins from nothing.
    pub fn note_program(&self, run: u64, is_afresh: bool) -> io::Result<()> {
        programs::note(&self.folder, &self.program, run, is_afresh)
    }

    /// The same on all ranks that share the folder, whatever its path is on each.
    pub fn id(&self) -> u64 {
        digest(&self.mark)
    }

    /// Comes before each write. The folder may have been deleted since, or another may have taken its place.
    pub fn renew(&self) -> io::Result<()> {
        fs::create_dir_all(&self.folder.path)?;
        let is_same = mark(&self.folder, &self.mark)? == self.mark;
        let text = "it is no longer the folder that the job began with";
        is_same.then_some(()).ok_or_else(|| io::Error::other(text))
    }

    /// The program has closed a job that has trained, so its next `init` begins another.
    pub fn finish(&self) {
        FINISHED.lock().insert(self.id());
    }

    /// Lets other jobs use the folder.
    pub fn release(&self) {
        self.lock.lock().take();
    }
}

/// The folder's mark, which becomes `ours` if it has none. Not every file system has links, so it is written in place.
fn mark(folder: &Folder, ours: &[u8]) -> io::Result<Vec<u8>> {
    let (path, deadline) = (folder.path.join(MARK), Instant::now() + MARK_WITHIN);
    match File::create_new(&path) {
        Ok(mut file) => {
            let written = file.write_all(ours).and_then(|()| file.sync_all());
            written.inspect_err(|_| _ = fs::remove_file(&path))?;
            // The folder may be new too. Its parents need not be ours to open.
            folder.path.ancestors().for_each(|it| _ = sync_folder(it));
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    loop {
        match fs::read(&path)? {
            found if found.is_empty() && !ours.is_empty() && Instant::now() < deadline => {
                thread::sleep(RETRY_EVERY)
            }
            found => return Ok(found),
        }
    }
}

/// Fails if a live job of another name has the folder. It does nothing on a file system without locks.
///
/// These are POSIX locks, which end with their process, and which a forked worker doesn't inherit.
fn lock(folder: &Folder, deadline: Instant) -> io::Result<Option<File>> {
    let path = folder.path.join(LOCK);
    let opened = File::options().read(true).write(true).create(true).truncate(false).open(path);
    let Ok(file) = opened else { return Ok(None) };
    let control = |command, kind: i32, start: libc::off_t, len: libc::off_t| {
        // SAFETY: zeros are a valid `flock`, which is what both commands take.
        unsafe {
            let mut range =
                libc::flock { l_type: kind as _, l_start: start, l_len: len, ..mem::zeroed() };
            (libc::fcntl(file.as_raw_fd(), command, &raw mut range) == 0).then_some(range.l_type)
        }
    };
    let is_held = |start, len| {
        let found = control(libc::F_GETLK, libc::F_WRLCK, start, len);
        found.is_some_and(|kind| i32::from(kind) != libc::F_UNLCK)
    };
    let own = (digest(&folder.job) % (1 << 30)) as libc::off_t + 1;
    // A length of 0 reaches to the end.
    let is_in_use = || is_held(0, own) || is_held(own + 1, 0);
    while is_in_use() && Instant::now() < deadline {
        thread::sleep(RETRY_EVERY);
    }
    // One rank of each replica is enough, and spares the file server.
    if folder.shard == 0 {
        control(libc::F_SETLK, libc::F_RDLCK, own, 1);
    }
    if is_in_use() {
        return Err(io::Error::other(format!(
            "another job is using it. Give each job its own folder. If that job is dead for sure, \
             delete {LOCK} there"
        )));
    }
    Ok(Some(file))
}
