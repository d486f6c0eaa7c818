//! Finds what earlier ranks have left running on this host.
//!
//! Their agent would refuse the ranks of another place, and holds the port that the next run's needs. Their helpers may hold
//! a GPU. Neither is the launcher's child, and they may come from an earlier launcher, but all have inherited one variable.

use std::fs::{self, DirEntry};
use std::path::PathBuf;

use rustix::process::{Pid, Signal, kill_process};

/// Its value is the same for all launchers of one job on one host, and for no others.
pub const MARK_VARIABLE: &str = "DRIFTSUM_LAUNCHER";

/// Kills every process that has this mark.
pub fn kill(mark: &str) {
    for pid in find(MARK_VARIABLE, mark) {
        let _ = kill_process(pid, Signal::KILL);
    }
}

/// The processes that were started with this variable.
pub fn find(name: &str, value: &str) -> Vec<Pid> {
    let own = PathBuf::from(std::process::id().to_string());
    if fs::read_link("/proc/self").ok() != Some(own) {
        // This /proc belongs to another PID namespace, so its numbers would name the wrong processes.
        return Vec::new();
    }
    let wanted = format!("{name}={value}");
    let pid_if_marked = |entry: DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let environment = fs::read(entry.path().join("environ")).ok()?;
        environment.split(|&byte| byte == 0).any(|it| it == wanted.as_bytes()).then_some(pid)
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(pid_if_marked).collect()
}
