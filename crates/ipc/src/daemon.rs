//! Starts a program as a daemon, without `fork`.
//!
//! A daemon is the child of a middle process that has ended. Forking a process that has loaded PyTorch takes tens of
//! milliseconds, and more the larger it is, since its page tables are copied. So the middle process shares the caller's
//! memory instead, as the child of `vfork` does. `std::process::Command` can only fork for that.

use std::ffi::{CString, OsString, c_char, c_int, c_void};
use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::ptr::{null, null_mut};
use std::{env, io, mem};

use rustix::io::{fcntl_dupfd_cloexec, retry_on_intr};
use rustix::process::{Pid, WaitOptions, waitpid};

const STACK_BYTES: usize = 256 << 10;

/// All that the middle process needs, made ahead so that it allocates nothing.
struct Plan {
    arguments: Vec<*mut c_char>,
    environment: Vec<*mut c_char>,
    stdin: OwnedFd,
    stdout: OwnedFd,
    /// Output: why the program could not be run, or 0.
    errno: c_int,
}

/// Runs `command` (a program and its arguments), reparented and in a session of its own. It inherits standard error, and
/// the environment but for the `hidden` variables.
pub fn spawn(command: &[OsString], stdin: BorrowedFd, hidden: &[&str]) -> io::Result<()> {
    if command.is_empty() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let arguments = c_strings(command.iter().map(|it| it.as_bytes().to_vec()))?;
    let variables = env::vars_os().filter(|(name, _)| !hidden.iter().any(|it| name == it));
    let environment =
        c_strings(variables.map(|(name, value)| [name.as_bytes(), value.as_bytes()].join(&b'=')))?;
    let mut plan = Plan {
        arguments: pointers(&arguments),
        environment: pointers(&environment),
        // Above the standard streams, in case the caller has closed those.
        stdin: fcntl_dupfd_cloexec(stdin, 3)?,
        stdout: fcntl_dupfd_cloexec(File::create("/dev/null")?, 3)?,
        errno: 0,
    };
    let mut stack = Vec::<u128>::with_capacity(STACK_BYTES / size_of::<u128>());
    let top = stack.spare_capacity_mut().as_mut_ptr_range().end;
    // SAFETY: `CLONE_VFORK` suspends this thread until the middle process has ended. So the plan and the stack outlive that
    // process, and it alone uses them and this thread's `errno`. With all signals blocked, no handler runs in it.
    let middle = unsafe {
        let (mut all, mut caller_mask) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut caller_mask);
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
        let pid = libc::clone(run_middle, top.cast(), flags, (&raw mut plan).cast());
        let middle = Pid::from_raw(pid.max(0)).ok_or_else(io::Error::last_os_error);
        libc::pthread_sigmask(libc::SIG_SETMASK, &caller_mask, null_mut());
        middle?
    };
    // A caller that ignores SIGCHLD has no child to wait for, which is no failure.
    let _ = retry_on_intr(|| waitpid(Some(middle), WaitOptions::empty()));
    if plan.errno == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(plan.errno)) }
}

extern "C" fn run_middle(plan: *mut c_void) -> c_int {
    // SAFETY: `spawn` passes its plan, whose lists end in null. None of these calls takes a lock or uses the heap, and this
    // process has its own copy of the descriptors.
    unsafe {
        let plan = &mut *plan.cast::<Plan>();
        libc::setsid();
        libc::dup2(plan.stdin.as_raw_fd(), libc::STDIN_FILENO);
        libc::dup2(plan.stdout.as_raw_fd(), libc::STDOUT_FILENO);
        // Close inherited descriptors, since launchers wait for their pipes to close. Before Linux 5.11 this fails, and
        // they stay open.
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
        let mut attributes = mem::zeroed();
        libc::posix_spawnattr_init(&mut attributes);
        // No signal is blocked in the program, whichever the calling thread blocks.
        libc::posix_spawnattr_setsigmask(&mut attributes, &mem::zeroed());
        libc::posix_spawnattr_setflags(&mut attributes, libc::POSIX_SPAWN_SETSIGMASK as _);
        let (arguments, environment) = (plan.arguments.as_ptr(), plan.environment.as_ptr());
        plan.errno =
            libc::posix_spawnp(&mut 0, *arguments, null(), &attributes, arguments, environment);
    }
    0
}

fn c_strings(texts: impl Iterator<Item = Vec<u8>>) -> io::Result<Vec<CString>> {
    texts.map(|text| Ok(CString::new(text)?)).collect()
}

fn pointers(texts: &[CString]) -> Vec<*mut c_char> {
    texts.iter().map(|text| text.as_ptr().cast_mut()).chain([null_mut()]).collect()
}
