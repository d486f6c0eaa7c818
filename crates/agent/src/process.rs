//! Living as a process that nobody watches.

use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};

/// Lets go of the rank's working directory, and makes room for lanes. The agent works without either.
pub fn settle_in() {
    let _ = std::env::set_current_dir("/");
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Schedulers signal every process of a job, and ranks may answer with a last checkpoint that needs the agent. So a
/// request to end takes effect only once the ranks have gone.
pub struct Signals {
    pipe: UnixStream,
    writer: UnixStream,
    pub asked_to_end: bool,
}

impl Signals {
    /// Hears of nothing until [`Signals::catch`] is called.
    pub fn new() -> io::Result<Signals> {
        let (pipe, writer) = UnixStream::pair()?;
        pipe.set_nonblocking(true)?;
        Ok(Signals { pipe, writer, asked_to_end: false })
    }

    pub fn catch(self) -> io::Result<Signals> {
        for signal in [SIGTERM, SIGINT, SIGHUP] {
            signal_hook::low_level::pipe::register(signal, self.writer.try_clone()?)?;
        }
        for meant_for_ranks in [SIGUSR1, SIGUSR2] {
            signal_hook::flag::register(meant_for_ranks, Arc::default())?;
        }
        Ok(self)
    }

    pub fn take(&mut self) {
        self.asked_to_end |= self.pipe.read(&mut [0; 64]).is_ok();
    }
}

impl AsFd for Signals {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pipe.as_fd()
    }
}
