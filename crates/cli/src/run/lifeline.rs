//! Ends all of a rank's processes if its launcher is killed.
//!
//! The kernel's signal for a parent's death reaches only the child. That is often a shell script, and the real rank would go
//! on with nobody to watch it. But a pipe can signal a whole process group when its other end closes.
//!
//! Processes that have left the group are known by a variable, and the [`watchdog`] kills those.

use std::cell::Cell;
use std::fs;
use std::io::{self, PipeReader, PipeWriter};
use std::iter::successors;
use std::os::fd::AsRawFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus};

use driftsum_ipc::{LIFELINE_VARIABLE, random};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, getpgid, kill_process, kill_process_group};

use super::{leftovers, watchdog};

/// Linux's number, which the libc crate lacks.
const F_SETSIG: i32 = 10;

/// These handle a signal just to run a trap for `EXIT`, and don't pass it on.
const SHELLS: [&str; 6] = ["sh", "bash", "dash", "ksh", "zsh", "busybox"];

/// Under whatever name it runs, bash handles all of these once it has a trap for `EXIT`. It leaves SIGURG and SIGPROF alone,
/// unlike a program in Go, or one that handles every signal.
const EXIT_TRAP: [Signal; 5] =
    [Signal::ILL, Signal::TRAP, Signal::SYS, Signal::XCPU, Signal::VTALARM];

/// A pipe that only the launcher can write to, and whose closing kills a process group.
pub struct Lifeline {
    reader: PipeReader,
    _writer: PipeWriter,
    /// The value of [`LIFELINE_VARIABLE`].
    mark: String,
    last_signal: Cell<Option<Signal>>,
}

impl Lifeline {
    /// `command` must make its own process group.
    pub fn attach(command: &mut Command) -> io::Result<Lifeline> {
        let (reader, _writer) = io::pipe()?;
        let number = reader.as_raw_fd();
        let arm = move || {
            // SAFETY: these calls change only a descriptor of ours. The rank inherits it, and so keeps the pipe in being.
            unsafe {
                libc::fcntl(number, libc::F_SETFD, 0);
                libc::fcntl(number, libc::F_SETOWN, -libc::getpid());
                libc::fcntl(number, F_SETSIG, libc::SIGKILL);
                libc::fcntl(number, libc::F_SETFL, libc::O_ASYNC);
            }
            Ok(())
        };
        // SAFETY: the closure only makes system calls, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(arm) };
        let mark = format!("{:032x}", u128::from_ne_bytes(random()));
        command.env(LIFELINE_VARIABLE, &mark);
        watchdog::watch(&mark);
        Ok(Lifeline { reader, _writer, mark, last_signal: Cell::new(None) })
    }

    /// Signals the child's process group.
    pub fn signal(&self, child: &Child, signal: Signal) {
        self.last_signal.set(Some(signal));
        // It fails only if the rank has just ended, which the launcher will see.
        let _ = kill_process_group(Pid::from_child(child), signal);
    }

    /// Signals the rank's processes in other groups too.
    pub fn signal_all(&self, child: &Child, signal: Signal) {
        self.signal(child, signal);
        let is_apart = |pid: &Pid| getpgid(Some(*pid)) != Ok(Pid::from_child(child));
        for pid in leftovers::find(LIFELINE_VARIABLE, &self.mark).into_iter().filter(is_apart) {
            let _ = kill_process(pid, signal);
        }
    }

    /// Whether any of the rank's processes still runs.
    pub fn has_survivors(&self) -> bool {
        !leftovers::find(LIFELINE_VARIABLE, &self.mark).is_empty()
    }

    /// If our signal has ended the child, sends it to the rank's processes in other groups too. They don't get it sooner, since
    /// a child that handles the signal may pass it on itself, or shield a helper from it on purpose. The same goes
    /// for a rank that handles it under a script which doesn't.
    pub fn handle_exit(&self, child: &Child, status: ExitStatus) {
        let sent = self.last_signal.get().filter(|it| Some(it.as_raw()) == status.signal());
        let Some(signal) = sent else { return };
        let found = leftovers::find(LIFELINE_VARIABLE, &self.mark).into_iter();
        let family = Vec::from_iter(found.filter_map(|pid| Descendant::read(pid, signal)));
        let parent_of = |it: &&Descendant| family.iter().find(|other| Some(other.pid) == it.parent);
        for process in family.iter().filter(|it| it.group != Pid::from_child(child).as_raw_pid()) {
            let mut line = successors(Some(process), parent_of).take(family.len());
            if !line.any(|it| it.handles_signal && it.group != process.group) {
                let _ = kill_process(process.pid, signal);
            }
        }
    }
}

/// What /proc says about one of a rank's processes.
struct Descendant {
    pid: Pid,
    parent: Option<Pid>,
    group: i32,
    handles_signal: bool,
}

impl Descendant {
    fn read(pid: Pid, signal: Signal) -> Option<Descendant> {
        let status = fs::read(format!("/proc/{}/status", pid.as_raw_pid())).ok()?;
        let status = String::from_utf8_lossy(&status);
        let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
        let handled = field("SigCgt:").and_then(|it| u64::from_str_radix(it, 16).ok());
        let program = fs::read_link(format!("/proc/{}/exe", pid.as_raw_pid())).ok()?;
        // The kernel adds this once the file is gone, as after an upgrade.
        let name = program.file_name()?.to_string_lossy();
        let handles = |it: Signal| handled.is_some_and(|bits| bits >> (it.as_raw() - 1) & 1 == 1);
        let is_shell = SHELLS.contains(&name.trim_end_matches(" (deleted)"))
            || EXIT_TRAP.into_iter().all(handles)
                && !handles(Signal::URG)
                && !handles(Signal::PROF);
        Some(Descendant {
            pid,
            parent: Pid::from_raw(field("PPid:")?.parse().ok()?),
            // SAFETY: the call only reads a number.
            group: unsafe { libc::getpgid(pid.as_raw_pid()) },
            handles_signal: handles(signal) && !is_shell,
        })
    }
}

/// What a rank has left running on purpose, such as an upload, may go on.
impl Drop for Lifeline {
    fn drop(&mut self) {
        let _ = fcntl_setfl(&self.reader, OFlags::empty());
        watchdog::release(&self.mark);
    }
}
