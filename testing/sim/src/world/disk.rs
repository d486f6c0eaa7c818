//! The folder of checkpoints, which all hosts share and which outlasts them all.

use std::time::Duration;

use driftsum_protocol::{Bits, Listing, StateName, Stored, Time};

use super::{Event, Site, World};
use crate::memory::{Simulated, State};
use crate::rank::RankEvent;
use crate::trace::mark;

const LONGEST_LISTING: Duration = Duration::from_millis(50);

/// How a job's disk behaves.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskTraits {
    /// The longest that it takes to write a file.
    pub write: Duration,
    /// How many writes in a hundred fail, and how many leave a file that can't be read.
    pub failures: u32,
    pub damages: u32,
}

/// What a rank asks of the disk. It is lost if the process dies first.
pub enum DiskWork {
    Write(StateName, State),
    List,
    Read(StateName),
}

struct File {
    name: StateName,
    shard: u32,
    /// [`State::DAMAGED`] if its CRC is wrong.
    state: State,
    written: Time,
}

#[derive(Default)]
pub struct Disk {
    files: Vec<File>,
    /// Every checkpoint that has been whole, deleted or not.
    were_whole: Vec<StateName>,
}

impl Disk {
    fn list(&self, test: impl Fn(&File) -> bool) -> Listing {
        let stored = |file: &File| Stored {
            state: file.name,
            shards: Bits::from_iter([file.shard]),
            was_whole: self.were_whole.contains(&file.name),
        };
        self.files.iter().filter(|it| test(it)).map(stored).collect()
    }

    fn find(&self, name: StateName, shard: u32) -> Option<usize> {
        self.files.iter().position(|it| (it.name, it.shard) == (name, shard))
    }
}

impl<M: Simulated> World<M> {
    /// The files that can be read, and that have been there for at least `age`.
    pub fn sound_files(&self, age: Duration) -> Listing {
        self.disk.list(|it| it.state != State::DAMAGED && it.written + age <= self.now())
    }

    /// Whether a shard of a state has a file that can be read.
    pub fn is_on_disk(&self, name: StateName, shard: u32) -> bool {
        self.disk.find(name, shard).is_some_and(|at| self.disk.files[at].state != State::DAMAGED)
    }

    /// Whether all shards of a state have had files at once.
    pub fn was_saved(&self, name: StateName) -> bool {
        self.disk.were_whole.contains(&name)
    }

    pub(super) fn begin_disk_work(&mut self, site: Site, work: DiskWork) {
        let training = self.program.training.as_ref().expect("only such a job has checkpoints");
        let delay = self.rng.up_to(match work {
            DiskWork::Write(..) => training.disk.write,
            DiskWork::List => LONGEST_LISTING,
            DiskWork::Read(_) => training.load,
        });
        let started = self.slot_mut(site).started;
        self.events.after(delay, Event::Disk(site, Box::new((started, work))));
    }

    pub(super) fn end_disk_work(
        &mut self,
        site @ (_, rank): Site,
        (started, work): (Time, DiskWork),
    ) {
        if !self.slot(site).is_some_and(|it| it.process.is_some() && it.started == started) {
            return;
        }
        let shard = rank % self.shards();
        let answer = match work {
            DiskWork::Write(name, state) => RankEvent::Saved(name, self.write(name, shard, state)),
            DiskWork::List => RankEvent::Listed(self.disk.list(|_| true)),
            DiskWork::Read(name) => {
                let at = self.disk.find(name, shard);
                let sound = at.filter(|_| self.is_on_disk(name, shard));
                let state = sound.map(|at| self.disk.files[at].state);
                if let Some(at) = at.filter(|_| state.is_none()) {
                    mark("a damaged file is set aside".into());
                    self.disk.files.remove(at);
                }
                RankEvent::Read(name, state)
            }
        };
        self.deliver_to_rank(site, answer);
    }

    fn shards(&self) -> u32 {
        self.cluster.settings.replica_size.unwrap_or(1)
    }

    fn write(&mut self, name: StateName, shard: u32, state: State) -> bool {
        let (shards, written) = (self.shards(), self.now());
        let traits = self.program.training.as_ref().map(|it| it.disk).unwrap_or_default();
        if self.rng.chance(traits.failures) {
            return false;
        }
        let disk = &mut self.disk;
        // The job keeps two checkpoints, so it can get over one damaged file.
        let may_damage = disk.files.iter().all(|it| it.state != State::DAMAGED)
            && disk.list(|_| true).whole(shards).next().is_some();
        let is_damaged = may_damage && self.rng.chance(traits.damages);
        if disk.find(name, shard).is_none() {
            let state = if is_damaged { State::DAMAGED } else { state };
            disk.files.push(File { name, shard, state, written });
        }
        if disk.list(|_| true).whole(shards).any(|it| it == name) {
            mark("a checkpoint is whole".into());
            disk.were_whole.push(name);
        }
        for name in disk.list(|_| true).obsolete(shards, 2) {
            if !disk.were_whole.contains(&name) {
                mark("an unfinished checkpoint is deleted".into());
            }
            disk.files.retain(|it| it.name != name);
        }
        true
    }
}
