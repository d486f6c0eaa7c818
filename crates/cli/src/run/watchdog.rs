//! A process that outlives a killed launcher, to kill what the kernel won't: the processes of its ranks that have left their
//! process group, as under `timeout` or `setsid`.
//!
//! The launcher sends it a line for each [lifeline](super::lifeline): `+MARK` as the rank starts, and `-MARK` when that has
//! exited. The pipe's end tells it that the launcher has gone.

use std::collections::BTreeSet;
use std::io::{self, PipeWriter, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::sync::LazyLock;
use std::time::Duration;

use driftsum_ipc::launcher::KEY_VARIABLE;
use driftsum_ipc::{LIFELINE_VARIABLE, spawn_daemon};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Signal, kill_process};

use super::{leftovers, say};

/// A process may fork before it is killed, so the search is repeated. One that is stuck in the kernel never goes.
const MOST_SEARCHES: usize = 100;
const SEARCH_EVERY: Duration = Duration::from_millis(20);

static PIPE: LazyLock<Option<PipeWriter>> = LazyLock::new(|| {
    start().inspect_err(|error| say(&format!("cannot start a watchdog: {error}"))).ok()
});

/// Has the processes with this mark killed if the launcher dies.
pub fn watch(mark: &str) {
    send(&format!("+{mark}\n"));
}

/// Undoes [`watch`].
pub fn release(mark: &str) {
    send(&format!("-{mark}\n"));
}

/// The ranks matter more than the watchdog, so one that is dead or stopped is ignored.
fn send(line: &str) {
    let _ = PIPE.as_ref().map(|mut pipe| pipe.write_all(line.as_bytes()));
}

fn start() -> io::Result<PipeWriter> {
    let (reader, writer) = io::pipe()?;
    fcntl_setfl(&writer, OFlags::NONBLOCK)?;
    let command = [std::env::current_exe()?.into(), "watchdog".into()];
    // If this launcher is itself a rank, its watchdog must not be killed with it.
    spawn_daemon(&command, reader.as_fd(), &["DRIFTSUM_TOKEN", LIFELINE_VARIABLE, KEY_VARIABLE])?;
    Ok(writer)
}

/// The watchdog's own program.
pub fn main() -> ExitCode {
    let mut marks = BTreeSet::new();
    for line in io::stdin().lines().map_while(Result::ok) {
        marks.extend(line.strip_prefix('+').map(str::to_owned));
        marks.remove(line.strip_prefix('-').unwrap_or_default());
    }
    for _ in 0..MOST_SEARCHES {
        let found =
            Vec::from_iter(marks.iter().flat_map(|it| leftovers::find(LIFELINE_VARIABLE, it)));
        if found.is_empty() {
            break;
        }
        for pid in found {
            let _ = kill_process(pid, Signal::KILL);
        }
        std::thread::sleep(SEARCH_EVERY);
    }
    ExitCode::SUCCESS
}
