//! Ends all of a rank's processes if its launcher is killed.
//!
//! The kernel's signal for a parent's death reaches only the child. That is often a shell script, and the real rank would go
//! on with nobody to watch it. But a pipe can signal a whole process group when its other end closes.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::fs::{OFlags, fcntl_setfl};

/// Linux's number, which the libc crate lacks.
const F_SETSIG: i32 = 10;

/// A pipe that only the launcher can write to, and whose closing kills a process group.
pub struct Lifeline {
    reader: PipeReader,
    _writer: PipeWriter,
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
        Ok(Lifeline { reader, _writer })
    }
}

/// What a rank has left running on purpose, such as an upload, may go on.
impl Drop for Lifeline {
    fn drop(&mut self) {
        let _ = fcntl_setfl(&self.reader, OFlags::empty());
    }
}
