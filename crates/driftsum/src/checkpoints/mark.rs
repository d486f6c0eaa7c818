//! What a job knows its folder by. A path is not enough: without its mount, it leads to the host's own disk.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::RETRY_EVERY;
use super::folder::{is_full, names_in, sync_folder};
use super::format::{Flaw, VERSION};

/// Holds the format's version and a random number.
const MARK: &str = ".driftsum";
/// Copies of a folder have its mark, so each launch adds a file of a random length. It needs no block of the disk.
const LAUNCH: &str = ".launch-";
/// An earlier launch may only be paused, so its file stays for a while.
const LAUNCHES_KEPT: usize = 8;
/// The length of a launch that began while the disk took no new file. None that is drawn is so great.
const NO_ROOM: u64 = (1 << 16) + 1;
/// How long the rank that has created one of these files may take to fill it.
const FILLED_WITHIN: Duration = Duration::from_secs(10);

/// Ranks that read different ones don't share the folder.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub text: Vec<u8>,
    /// Stands for the job's name and token.
    pub launch: u32,
    length: u64,
}

impl Mark {
    pub fn is_in(folder: &Path) -> bool {
        folder.join(MARK).is_file()
    }

    /// The marks of the launches that have lately used a folder. It writes nothing.
    pub fn all_in(folder: &Path) -> io::Result<Vec<Mark>> {
        let text = fs::read(folder.join(MARK))?;
        let mark = |name: &String| {
            let launch = u32::from_str_radix(name.strip_prefix(LAUNCH)?, 16).ok()?;
            let length = folder.join(name).metadata().ok()?.len();
            Some(Mark { text: text.clone(), launch, length })
        };
        Ok(names_in(folder)?.iter().filter_map(mark).collect())
    }

    /// An error of the disk proves nothing.
    pub fn is_gone_from(folder: &Path) -> bool {
        folder.join(MARK).try_exists().is_ok_and(|exists| !exists)
    }

    /// Makes whatever is missing of the folder and its mark.
    pub fn read_or_draw(folder: &Path, launch: u32) -> io::Result<Mark> {
        let random = u64::from_le_bytes(driftsum_ipc::random());
        let text = format!("format {VERSION}\n{random:016x}\n").into_bytes();
        let mark = Mark { text, launch, length: 1 + random % (1 << 16) };
        forget_old_launches(folder, &mark);
        mark.offer(folder)
    }

    /// Puts each part of this mark where the folder has none. Gives the mark that it then has.
    pub fn offer(&self, folder: &Path) -> io::Result<Mark> {
        fs::create_dir_all(folder)?;
        let text = fill_once(&folder.join(MARK), |mut file| file.write_all(&self.text))?;
        let length = match fill_once(&self.launch_file(folder), |file| file.set_len(self.length)) {
            Err(error) if is_full(&error) => NO_ROOM,
            zeros => zeros?.len() as u64,
        };
        Ok(Mark { text, launch: self.launch, length })
    }

    /// Whether this folder has the mark, or is a copy of one that had it in any launch.
    pub fn was_on(&self, folder: &Path) -> bool {
        fs::read(folder.join(MARK)).is_ok_and(|text| text == self.text)
    }

    pub fn is_on(&self, folder: &Path) -> bool {
        let launch = File::open(self.launch_file(folder)).and_then(|file| file.metadata());
        (self.had_no_room() || launch.is_ok_and(|it| it.len() == self.length))
            && self.was_on(folder)
    }

    /// For a rank that is in the job. One that is not may have drawn a length while the file was missing.
    pub fn insist(&self, folder: &Path) -> io::Result<()> {
        let path = self.launch_file(folder);
        File::options().write(true).create(true).truncate(false).open(path)?.set_len(self.length)
    }

    pub fn had_no_room(&self) -> bool {
        self.length == NO_ROOM
    }

    /// Whether this launch has come to the folder, and no other.
    pub fn is_only_launch_in(&self, folder: &Path) -> bool {
        self.launch_file(folder).exists()
            && self.other_launches(folder).is_ok_and(|it| it.is_empty())
    }

    /// The files of the last few.
    pub fn other_launches(&self, folder: &Path) -> io::Result<BTreeSet<String>> {
        let is_other =
            |it: &String| it.starts_with(LAUNCH) && folder.join(it) != self.launch_file(folder);
        Ok(names_in(folder)?.into_iter().filter(is_other).collect())
    }

    /// In place, so that no rank finds the folder without a mark and draws a third.
    pub fn overwrite(&self, folder: &Path) -> io::Result<()> {
        let mut file = File::options().write(true).open(folder.join(MARK))?;
        file.write_all(&self.text)?;
        file.set_len(self.text.len() as u64)?;
        file.sync_all()
    }

    fn launch_file(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{LAUNCH}{:08x}", self.launch))
    }
}

/// Other ranks do the same, so errors mean little.
fn forget_old_launches(folder: &Path, mark: &Mark) {
    let mut names = Vec::from_iter(mark.other_launches(folder).unwrap_or_default());
    if names.len() > LAUNCHES_KEPT {
        names.sort_by_cached_key(|it| folder.join(it).metadata().and_then(|it| it.modified()).ok());
        names.iter().rev().skip(LAUNCHES_KEPT).for_each(|it| _ = fs::remove_file(folder.join(it)));
    }
}

/// Fails if a later release has made the folder.
pub(super) fn check_format(folder: &Path) -> io::Result<()> {
    let text = fs::read_to_string(folder.join(MARK)).unwrap_or_default();
    let version = text.lines().next().and_then(|it| it.strip_prefix("format ")?.parse().ok());
    let later = version.filter(|&it| it > VERSION);
    later.map_or(Ok(()), |it| Err(io::Error::other(Flaw::LaterFormat(it))))
}

/// The bytes of a file that the first rank to come fills. Not every file system has links, so it is written in place.
fn fill_once(path: &Path, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<Vec<u8>> {
    match File::create_new(path) {
        Ok(file) => {
            let written = fill(&file).and_then(|()| file.sync_all());
            written.inspect_err(|_| _ = fs::remove_file(path))?;
            // The folder may be new too. Its parents need not be ours to open.
            path.ancestors().skip(1).for_each(|it| _ = sync_folder(it));
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    let deadline = Instant::now() + FILLED_WITHIN;
    loop {
        match fs::read(path)? {
            found if found.is_empty() && Instant::now() < deadline => thread::sleep(RETRY_EVERY),
            found => return Ok(found),
        }
    }
}
