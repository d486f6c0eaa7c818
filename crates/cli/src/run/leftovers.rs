//! Finds what earlier ranks have left running on this host.
//!
//! Their helpers may hold a GPU, or the port of a store. They are not the launcher's children, and may come from an earlier
//! launcher, but all have inherited its key.

use std::fs::{self, DirEntry};
use std::path::PathBuf;

use driftsum_ipc::launcher::KEY_VARIABLE;
use rustix::process::{Pid, Signal, kill_process};

/// Kills every process that was started with this launcher's key.
pub fn kill(key: &str) {
    for pid in find(KEY_VARIABLE, key) {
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
