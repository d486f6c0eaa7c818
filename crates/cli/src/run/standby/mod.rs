//! Starts each rank's next process ahead of time, since most of what a restart costs is Python's imports.
//!
//! This decides which ranks have a standby. One can always be done without: its rank then starts cold.

mod process;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use driftsum_ipc::headroom;
use driftsum_protocol::Rank;
use rustix::process::Pid;

pub use self::process::{Line, Program, Standby};
use super::say;
use super::share::Variables;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// How long a rank goes without, after its standby was killed or memory was short.
const RETRY_AFTER: Duration = Duration::from_secs(60);

/// This many times as much memory as the standbys take must stay available. The job may need more at any time, as for a heal.
const MEMORY_TO_SPARE: u64 = 8;

/// A standby is expected to take as much as its rank, but no more than this. PyTorch with Transformers takes about 500 MB.
const EXPECTED_BYTES: u64 = 512 << 20;

/// A rank that may be started again.
pub struct Candidate {
    pub rank: Rank,
    /// What its next process is to have.
    pub variables: Variables,
    /// Its present process, if a standby may be started beside that now.
    pub settled: Option<Pid>,
}

/// How much a rank's next standby imports. Each that finds itself unfit takes it down a step.
#[derive(Clone, Copy, Default, PartialEq)]
enum Reach {
    #[default]
    LaterImports,
    FirstImports,
    Nothing,
}

#[derive(Default)]
struct Slot {
    variables: Variables,
    standby: Option<Standby>,
    reach: Reach,
    lost_at: Option<Instant>,
}

impl Slot {
    fn give_up(&mut self) {
        self.standby.take().into_iter().for_each(Standby::kill);
        self.lost_at = Some(Instant::now());
    }

    fn is_vacant(&self) -> bool {
        let may_retry = self.lost_at.is_none_or(|at| at.elapsed() >= RETRY_AFTER);
        self.standby.is_none() && self.reach != Reach::Nothing && may_retry
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.give_up();
    }
}

/// The standbys of one host's ranks. They end when this is dropped.
pub struct Standbys {
    program: Program,
    slots: BTreeMap<Rank, Slot>,
    looked_at: Instant,
    /// A host's ranks mostly have the same trouble, which is reported once.
    said: BTreeSet<String>,
}

impl Standbys {
    pub fn new(program: Program) -> Standbys {
        Standbys {
            program,
            slots: BTreeMap::new(),
            said: BTreeSet::new(),
            looked_at: Instant::now(),
        }
    }

    /// Whether it is time to [`tend`](Self::tend) them.
    pub fn are_due(&self) -> bool {
        self.looked_at.elapsed() >= LOOK_EVERY
    }

    /// Ends the standbys that are of no more use or take too much memory, and starts one that is lacking. They start one at a
    /// time, to take no more than one processor from the job. `command` gives a rank's next command, with other words.
    pub fn tend(
        &mut self,
        candidates: &[Candidate],
        command: impl FnOnce(&[OsString], &Candidate) -> Command,
    ) {
        self.looked_at = Instant::now();
        self.slots.retain(|&rank, slot| {
            candidates.iter().any(|it| it.rank == rank && it.variables == slot.variables)
        });
        if !self.leave_room_for(0) {
            let last = self.slots.iter_mut().rfind(|it| it.1.standby.is_some());
            return last.into_iter().for_each(|(rank, slot)| {
                say(&format!("memory is short, so rank {rank} does without its standby"));
                slot.give_up();
            });
        }
        if !self.slots.values_mut().flat_map(|it| &mut it.standby).all(|it| it.line.is_ready()) {
            return;
        }
        let is_vacant = |it: &&Candidate| self.slots.get(&it.rank).is_none_or(Slot::is_vacant);
        let mut lacking = candidates.iter().filter(is_vacant);
        let Some((next, pid)) = lacking.find_map(|it| Some((it, it.settled?))) else { return };
        let has_room = self.leave_room_for(private_bytes(pid).min(EXPECTED_BYTES));
        let slot = self.slots.entry(next.rank).or_default();
        slot.variables = next.variables.clone();
        if has_room && !self.program.is_run_directly_by(pid) {
            slot.reach = Reach::Nothing;
        } else if has_room {
            let command = command(&self.program.stand_in(), next);
            let to_follow = Some(pid).filter(|_| slot.reach == Reach::LaterImports);
            slot.standby = Standby::spawn(&self.program, command, to_follow).ok();
        }
        if slot.standby.is_none() {
            slot.give_up();
        }
    }

    fn leave_room_for(&self, more_bytes: u64) -> bool {
        let standbys = self.slots.values().flat_map(|it| &it.standby);
        let bytes = more_bytes + standbys.map(|it| private_bytes(it.pid())).sum::<u64>();
        bytes == 0 || MEMORY_TO_SPARE * bytes <= headroom::available_bytes()
    }

    /// Has the rank's standby run the program, if it has one with these variables.
    pub fn release(&mut self, rank: Rank, variables: &Variables) -> Option<Standby> {
        let mut slot = self.slots.remove(&rank).filter(|it| it.variables == *variables)?;
        let mut standby = slot.standby.take()?;
        standby.release();
        Some(standby)
    }

    /// Any child of the launcher has exited.
    pub fn handle_exit(&mut self, pid: Pid) {
        for slot in self.slots.values_mut() {
            let Some(mut standby) = slot.standby.take_if(|it| it.pid() == pid) else { continue };
            let Some(why) = standby.line.excuse() else { return slot.give_up() };
            let (reach, what) = match slot.reach {
                Reach::LaterImports => (Reach::FirstImports, "does only the first imports"),
                _ => (Reach::Nothing, "can't be kept"),
            };
            slot.reach = reach;
            let text = format!("a standby {what}, so a restart takes longer: {why}");
            if self.said.insert(text.clone()) {
                say(&text);
            }
        }
    }
}

/// The memory that a process doesn't share with others through files.
fn private_bytes(pid: Pid) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid()));
    let kib = |text: String| text.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok();
    status.ok().and_then(kib).unwrap_or(0u64) << 10
}
