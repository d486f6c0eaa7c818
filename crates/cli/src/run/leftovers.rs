//! Finds what earlier ranks have left running on this host.
//!
//! Their agent would refuse the ranks of another place, and holds the port that the next run's needs. Their helpers may hold
//! a GPU. Neither is the launcher's child, and they may come from an earlier launcher, but all have inherited one variable.

use std::fs;
use std::path::PathBuf;

use rustix::process::{Pid, Signal, kill_process};

/// Its value is the same for all launchers of one job on one host, and for no others.
pub const MARK_VARIABLE: &str = "DRIFTSUM_LAUNCHER";

/// Kills every process that has this mark.
pub fn kill(mark: &str) {
    let own = PathBuf::from(std::process::id().to_string());
    if fs::read_link("/proc/self").ok() != Some(own) {
        // This /proc belongs to another PID namespace, so its numbers would name the wrong processes.
        return;
    }
    let mark = format!("{MARK_VARIABLE}={mark}");
    for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let pid = entry.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        let Some(pid) = pid else { continue };
        let environment = fs::read(entry.path().join("environ")).unwrap_or_default();
        if environment.split(|&byte| byte == 0).any(|variable| variable == mark.as_bytes()) {
            let _ = kill_process(pid, Signal::KILL);
        }
    }
}
