//! The signals that a launcher gets, and which of them its ranks need from it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitOptions, wait};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::backend::SignalDelivery;
use signal_hook::iterator::exfiltrator::SignalOnly;

/// These end this host's part: no rank is started again. A second one from the keyboard kills the ranks outright.
const STOP_SIGNALS: [i32; 4] = [SIGINT, SIGTERM, SIGHUP, SIGQUIT];

/// `timeout` and some shells send one request twice. A signal that follows so soon is not a second request.
const ECHO: Duration = Duration::from_millis(500);

/// How long Slurm may take to go through a step's processes.
const SWEEP: Duration = Duration::from_millis(300);

/// What has happened since the last look.
#[derive(Default)]
pub struct News {
    /// To be sent to the ranks.
    pub signals: Vec<Signal>,
    /// Those that the ranks have had already.
    pub shared: Vec<Signal>,
    /// The children that have ended. As process 1 of a container, the launcher has orphans among them.
    pub exits: Vec<(Pid, ExitStatus)>,
}

/// Catches signals, and reaps children.
pub struct Signals {
    delivery: SignalDelivery<UnixStream, SignalOnly>,
    /// The first signal that asked the launcher to stop, and when the last came.
    stop: Option<(i32, Instant)>,
    /// `scancel` signals every process of a step, and a rank that saves on SIGTERM must not get it from us too. So under
    /// Slurm the launcher has an idle child that dies of any signal. If that dies, the ranks have had the signal.
    canary: Option<Child>,
    /// What the last canary died of, and when. A sweep may reach it before the launcher.
    swept: Option<(i32, Instant)>,
}

impl Signals {
    pub fn catch() -> io::Result<Signals> {
        let (read, write) = UnixStream::pair()?;
        let stops = STOP_SIGNALS.into_iter().filter(|&it| it != SIGHUP || !is_under_nohup());
        let caught = stops.chain([SIGCHLD, SIGUSR1, SIGUSR2]);
        let delivery = SignalDelivery::with_pipe(read, write, SignalOnly, caught)?;
        Ok(Signals { delivery, stop: None, canary: start_canary(), swept: None })
    }

    /// The signal that has asked the launcher to stop, if one has.
    pub fn stopped_by(&self) -> Option<i32> {
        self.stop.map(|(signal, _)| signal)
    }

    pub fn take(&mut self) -> News {
        let mut news = News::default();
        let mut caught = Vec::from_iter(self.delivery.pending());
        loop {
            self.reap(&mut news.exits);
            // A rank may have exited because of a signal that came to both of us just now.
            let more = Vec::from_iter(self.delivery.pending());
            caught.extend(&more);
            // Nothing else would wake the launcher for a child that has ended since the reaping.
            if !more.contains(&SIGCHLD) {
                break;
            }
        }
        for signal in caught.into_iter().filter(|&it| it != SIGCHLD) {
            let earlier = self.stop.filter(|_| STOP_SIGNALS.contains(&signal));
            if earlier.is_some_and(|(_, at)| at.elapsed() < ECHO) {
                continue;
            }
            if STOP_SIGNALS.contains(&signal) {
                self.stop = Some((self.stopped_by().unwrap_or(signal), Instant::now()));
            }
            if earlier.is_some() && matches!(signal, SIGINT | SIGQUIT) {
                news.signals.push(Signal::KILL);
            } else if !self.went_to_all(signal, &mut news.exits) {
                news.signals.extend(Signal::from_named_raw(signal));
            } else {
                news.shared.extend(Signal::from_named_raw(signal));
            }
        }
        news
    }

    fn went_to_all(&mut self, signal: i32, exits: &mut Vec<(Pid, ExitStatus)>) -> bool {
        let began = Instant::now();
        while self.canary.is_some() && began.elapsed() < SWEEP {
            if let Some((by, _)) = self.swept.take().filter(|(_, at)| at.elapsed() < SWEEP) {
                return by == signal;
            }
            std::thread::sleep(SWEEP / 30);
            self.reap(exits);
        }
        false
    }

    fn reap(&mut self, exits: &mut Vec<(Pid, ExitStatus)>) {
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            let status = ExitStatus::from_raw(status.as_raw());
            if self.canary.as_ref().map(Pid::from_child) == Some(pid) {
                self.swept = status.signal().map(|by| (by, Instant::now()));
                self.canary = status.signal().and_then(|_| start_canary());
            }
            exits.push((pid, status));
        }
    }
}

/// Whether this signal ends a rank that doesn't handle it, and is meant to.
pub fn stops(signal: Signal) -> bool {
    signal == Signal::KILL || STOP_SIGNALS.contains(&signal.as_raw())
}

impl AsFd for Signals {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.delivery.get_read().as_fd()
    }
}

/// A watchdog with nothing to watch waits for the end of its input. Its name keeps `pkill driftsum` from finding it.
fn start_canary() -> Option<Child> {
    std::env::var_os("SLURM_JOB_ID")?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0("canary").arg("watchdog").process_group(0);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().ok()
}

/// Whether SIGHUP was ignored when the launcher started. The ranks then inherit that.
fn is_under_nohup() -> bool {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only reads the present one.
    unsafe {
        let mut present: libc::sigaction = std::mem::zeroed();
        libc::sigaction(SIGHUP, std::ptr::null(), &mut present) == 0
            && present.sa_sigaction == libc::SIG_IGN
    }
}
