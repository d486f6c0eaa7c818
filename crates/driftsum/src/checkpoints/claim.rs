//! What a rank makes sure of before its job may use a folder, and around each listing and write. A mistake here would
//! otherwise show only on the day that the job has to resume.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, thread};

use driftsum_protocol::{Generation, Listing, StateName, Step, digest};
use parking_lot::Mutex;
use rustix::fs::Access;

use super::lease::{self, Lease, Rivals, Standing};
use super::lock::{LOCK, Lock};
use super::mark::{self, Mark};
use super::mount::Mount;
use super::note::Note;
use super::{Folder, RETRY_EVERY, Snapshot, arguments, generations, programs};

/// The folders of the jobs that this process has trained and closed.
static FINISHED: Mutex<BTreeSet<Vec<u8>>> = Mutex::new(BTreeSet::new());

/// The rank that wants a folder.
#[derive(Clone)]
pub(crate) struct Claimant {
    pub rank: u32,
    pub world_size: u32,
    /// Stands for the job's name and token.
    pub launch: u32,
    /// Its launcher has started this rank, or the whole job, before.
    pub is_restarted: bool,
    pub program: String,
    /// Their digest.
    pub arguments: String,
    /// How long another job that is using the folder gets to end.
    pub patience: Duration,
}

/// A folder that is this job's to use.
pub(crate) struct Claim {
    pub folder: Folder,
    program: String,
    arguments: String,
    is_keeper: bool,
    mark: Mark,
    mount: Option<Mount>,
    rivals: Mutex<Rivals>,
    standing: Arc<Standing>,
    guards: Mutex<(Option<Lock>, Option<Lease>)>,
}

impl Claim {
    /// Makes the folder if there is none, unless it [is away](is_away).
    pub fn new(folder: Folder, who: Claimant) -> io::Result<Claim> {
        heed_note(&folder, &who)?;
        let path = &folder.path;
        if let Some(Mount { point, kind }) = Mount::awaited(path) {
            let text = format!(
                "/etc/fstab puts it on the {kind} file system at {point}, which is not mounted"
            );
            return Err(io::Error::new(ErrorKind::NotConnected, text));
        }
        fs::create_dir_all(path)?;
        rustix::fs::access(path, Access::WRITE_OK)?;
        mark::check_format(path)?;
        let (lock, mut rivals) = (Lock::open(&folder), Rivals::new(path, who.launch));
        let is_locked = || lock.as_ref().is_some_and(Lock::has_rival);
        let deadline = Instant::now() + who.patience;
        while is_locked() || rivals.is_any_alive()? {
            (Instant::now() < deadline).then_some(()).ok_or_else(|| in_use(is_locked()))?;
            thread::sleep(RETRY_EVERY);
        }
        if folder.list()?.whole(folder.shards).next().is_some() {
            programs::check(&folder, &who.program)?;
        }
        let mark = Mark::read_or_draw(path, who.launch)?;
        if FINISHED.lock().contains(&mark.text) {
            return Err(io::Error::other(
                "this process has finished a job there, whose state this one would resume. Give \
                 each job its own folder, with init(checkpoints=...)",
            ));
        }
        // One rank of each replica is enough, and spares the file server.
        lock.iter().filter(|_| folder.shard == 0).for_each(Lock::take);
        let is_keeper = lease::is_keeper(who.rank, who.world_size);
        let standing = Arc::<Standing>::default();
        let lease =
            is_keeper.then(|| Lease::take(path, &mark, who.rank, standing.clone())).transpose()?;
        if is_locked() || is_keeper && rivals.has_any_come()? {
            return Err(in_use(is_locked()));
        }
        let (mount, rivals, guards) = (Mount::of(path), rivals.into(), (lock, lease).into());
        let Claimant { program, arguments, .. } = who;
        Ok(Claim { folder, program, arguments, is_keeper, mark, mount, rivals, standing, guards })
    }

    /// Makes the checkpoints of this run, which has admitted the rank, its program's. `is_afresh`: it begins from nothing.
    pub fn enter(&self, run: u64, is_afresh: bool) {
        if let Ok(listing) = self.read() {
            // Each write tries again, and reports a failure.
            let _ = programs::note(&self.folder, &self.program, run, is_afresh);
            self.note(&listing);
        }
    }

    /// The newest checkpoint, if it was saved with other arguments. Only a few ranks of a large job look.
    pub fn saved_with_other_arguments(&self) -> Option<PathBuf> {
        let newest = self.is_keeper.then(|| self.folder.newest())??;
        Some(self.folder.subfolder(newest)).filter(|it| arguments::differ(it, &self.arguments))
    }

    /// The same on all ranks that share the folder, whatever its path is on each.
    pub fn id(&self) -> u64 {
        digest(&self.mark)
    }

    /// For a formation. Whatever stands in for the folder gives an error, and never an empty listing.
    pub fn list(&self) -> io::Result<Listing> {
        self.renew()?;
        // A formation counts every file that any rank has seen.
        if self.is_keeper {
            self.folder.refresh();
        }
        let foreseen = generations::foreseen(&self.folder.path)?;
        let listing = Listing::from_iter(self.read()?.entries().iter().cloned().chain(foreseen));
        Ok(listing.with_signs(lease::signs(&self.folder.path, self.mark.launch)?))
    }

    /// This rank is in a run of that generation. A job must be able to go on beside a full disk, so this may do nothing.
    pub fn note_generation(&self, generation: Generation) {
        self.standing.generation.fetch_max(generation, Ordering::Relaxed);
        if self.mark.is_on(&self.folder.path) {
            let _ = generations::note(&self.folder.path, generation);
        }
    }

    /// Whether a lease has shown a later run than this rank's, since this was last asked. It doesn't touch the disk.
    pub fn has_seen_a_later_run(&self) -> bool {
        let own = self.standing.generation.load(Ordering::Relaxed);
        (1..self.standing.newest.swap(0, Ordering::Relaxed)).contains(&own)
    }

    /// Succeeds only if a job that resumes would find the file. `generation` gives that of the rank's present run.
    pub fn write(
        &self,
        state: StateName,
        copy: &Snapshot,
        generation: impl FnOnce() -> Generation,
    ) -> io::Result<()> {
        self.renew()?;
        // At the start, since a pause may come at any line.
        let earlier = self.mark.other_launches(&self.folder.path)?;
        self.check_is_alone()?;
        programs::note(&self.folder, &self.program, state.run, false)?;
        let _ = arguments::note(&self.folder.subfolder(state), &self.arguments);
        let written = self.folder.write(state, copy);
        self.check_is_alone()?;
        self.folder.tidy_up();
        let listing = self.read()?;
        written?;
        self.note(&listing);
        let newest = listing.whole(self.folder.shards).next();
        let is_twin = |it: StateName| it.generation == state.generation && it.run != state.run;
        if let Some(newest) = newest.filter(|it| it.age() >= state.age())
            && (is_twin(newest) || newest.generation > generation().max(state.generation))
        {
            return Err(io::Error::other(format!(
                "another run has saved {}, from which the job would resume. If that run was a \
                 mistake, delete its checkpoints",
                self.folder.subfolder(newest).display()
            )));
        }
        self.guards.lock().1.iter().for_each(|it| it.renew_now(earlier.clone()));
        Ok(())
    }

    /// See [`Folder::pledge`]. A job with one shard needs nobody else's.
    pub fn pledge(&self, state: StateName) -> bool {
        self.folder.shards == 1
            || self.renew().and_then(|()| self.folder.pledge(state)).unwrap_or(false)
    }

    /// The program has closed a job that has trained, so its next `init` begins another. `done_at` are its commits,
    /// unless the next launch is to go on.
    pub fn finish(&self, done_at: Option<Step>) {
        self.standing.closed_at.store(done_at.unwrap_or(0), Ordering::Relaxed);
        FINISHED.lock().insert(self.mark.text.clone());
    }

    /// The program has made this commit since its host had SIGTERM, and so may have told all ranks to stop.
    pub fn note_notice(&self, generation: Generation, commits: Step) {
        let _ = lease::note_notice(&self.folder.path, &self.mark, (generation, commits));
    }

    /// Lets other jobs use the folder.
    pub fn release(&self) {
        let (_lock, lease) = std::mem::take(&mut *self.guards.lock());
        lease.into_iter().for_each(Lease::end);
    }

    fn read(&self) -> io::Result<Listing> {
        let listing = self.folder.list()?;
        self.mark.is_on(&self.folder.path).then_some(listing).ok_or_else(replaced)
    }

    /// A folder that has been deleted under the job is made again, or its state could never be saved. But only on its own mount.
    fn renew(&self) -> io::Result<()> {
        let path = &self.folder.path;
        if self.mark.is_on(path) {
            return Ok(());
        }
        if Mount::of(path) != self.mount {
            return Err(io::Error::other("its file system is no longer mounted there"));
        }
        let has_saved = Note::read(path, self.mark.launch).is_none_or(|(note, _)| note.saved > 0);
        // A repaired host can't know that its launch is under way, and has taken the path for a new folder's.
        if Mark::is_in(path)
            && !self.mark.was_on(path)
            && self.mark.is_only_launch_in(path)
            && self.folder.newest().is_none()
        {
            has_saved.then(|| self.folder.sign()).transpose()?;
            self.mark.overwrite(path)?;
        }
        restore(&self.folder, &self.mark, has_saved)?;
        self.mark.insist(path)?;
        let (lock, lease) = &mut *self.guards.lock();
        lease.iter().for_each(|it| it.renew_now(BTreeSet::new()));
        *lock = lock.take().map(drop).and_then(|()| Lock::open(&self.folder)).inspect(Lock::take);
        Ok(())
    }

    fn check_is_alone(&self) -> io::Result<()> {
        let text = "another job has taken the folder over, while this one was paused or cut off";
        if self.rivals.lock().has_any_come()? { Err(io::Error::other(text)) } else { Ok(()) }
    }

    fn note(&self, listing: &Listing) {
        let saved = listing.whole(self.folder.shards).next().map_or(0, |it| it.count);
        Note::new(self.mark.clone(), self.mount.clone(), saved).write(&self.folder.path);
    }
}

/// Keeps a job from taking the path for that of a new folder, unless the old one has been deleted before its launch.
fn heed_note(folder: &Folder, who: &Claimant) -> io::Result<()> {
    let Some((Note { mark, mount, saved, .. }, file)) = Note::read(&folder.path, who.launch) else {
        return Ok(());
    };
    let is_own = mark.launch == who.launch;
    let Some(Mount { point, kind }) = mount.clone().filter(Mount::is_missing) else {
        match Mark::is_gone_from(&folder.path) {
            true if is_own && who.is_restarted => restore(folder, &mark, saved > 0)?,
            // Other hosts may mount it in another way, and then can't tell that it has been deleted.
            true => _ = fs::remove_file(file),
            false => {}
        }
        return Ok(());
    };
    // Even a checkpoint that has lost a file shows that this is no old copy of the folder.
    let listing = folder.list().unwrap_or_default();
    let found = listing.entries().iter().map(|it| it.state.count).max().unwrap_or(0);
    let has_moved = mark.was_on(&folder.path) && found >= saved;
    if has_moved || saved == 0 && !is_own {
        return Ok(());
    }
    let text = format!(
        "it was on the {kind} file system at {point}, which is not mounted, and had {saved} \
         iterations. Mount that. To do without it, delete {}",
        file.display()
    );
    Err(io::Error::new(ErrorKind::NotConnected, text))
}

/// Gives a live job's folder its mark back. A job that has had a checkpoint must not begin from nothing there.
fn restore(folder: &Folder, mark: &Mark, has_saved: bool) -> io::Result<()> {
    if has_saved && !Mark::is_in(&folder.path) {
        fs::create_dir_all(&folder.path)?;
        folder.sign()?;
    }
    (mark.offer(&folder.path)?.text == mark.text).then_some(()).ok_or_else(replaced)
}

/// Whether the folder is out of reach, and may come back.
pub(super) fn is_away(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotConnected | ErrorKind::StaleNetworkFileHandle)
}

fn replaced() -> io::Error {
    io::Error::other("it is no longer the folder that the job began with")
}

fn in_use(is_locked: bool) -> io::Error {
    let unlock = format!(". If that job is dead for sure, delete {LOCK} there");
    let remedy = if is_locked { &unlock } else { "" };
    io::Error::other(format!("another job is using it. Give each job its own folder{remedy}"))
}
