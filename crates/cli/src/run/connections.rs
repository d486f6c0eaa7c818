//! The starter's connections to the launchers of `--via`. One thread serves them all, and no host holds up another.

use std::ffi::OsStr;
use std::io::{self, ErrorKind, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGQUIT, SIGTERM};
use signal_hook::iterator::Signals;

use super::hostfile::Host;
use super::say;

/// ssh's exit code if it has no connection, or has lost it. The launcher may still be running then.
pub const NO_CONNECTION: u8 = 255;

const TICK: Duration = Duration::from_millis(50);
const PROBE_EVERY: Duration = Duration::from_secs(15);
/// A host that has answered none of so many probes in a row is given up.
const PROBES: u32 = 2;
/// How long launchers have to end after a second Ctrl-C.
const LAST_WAIT: Duration = Duration::from_secs(5);
/// A login that is refused shows a live host, so only these count as no answer.
const UNREACHABLE: [&str; 3] = ["No route to host", "timed out", "unreachable"];

/// A process of `--via`'s command, which ends when this is dropped.
struct Login(Child);

impl Login {
    fn start(
        shell: &[String],
        host: &Host,
        line: &OsStr,
        output: fn() -> Stdio,
    ) -> io::Result<Login> {
        let mut command = Command::new(&shell[0]);
        command.args(&shell[1..]).arg(host.name()).arg(line);
        // In a session of its own, ssh isn't ended by Ctrl-C or with the terminal, and fails where it would ask for a password.
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        command.stdin(Stdio::piped()).stdout(output()).stderr(output()).spawn().map(Login)
    }

    fn has_no_answer(mut self) -> bool {
        let (Ok(Some(status)), Some(errors)) = (self.0.try_wait(), &mut self.0.stderr) else {
            return true;
        };
        let mut text = Vec::new();
        // What it has started may hold the pipe open.
        if rustix::io::ioctl_fionbio(&*errors, true).is_ok() {
            let _ = io::Read::read_to_end(errors, &mut text);
        }
        !status.success()
            && UNREACHABLE.iter().any(|it| String::from_utf8_lossy(&text).contains(it))
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Connection<'a> {
    shell: &'a [String],
    host: &'a Host,
    index: usize,
    login: Login,
    unsent: Vec<u8>,
    probe: Option<Login>,
    unanswered: u32,
    code: Option<u8>,
}

impl<'a> Connection<'a> {
    /// Runs `line` on a host. Its launcher starts nothing until [`follow`] has sent it the `handover`.
    pub fn open(
        shell: &'a [String],
        host: &'a Host,
        index: usize,
        line: &OsStr,
        handover: &[u8],
    ) -> io::Result<Self> {
        let (login, unsent) = (Login::start(shell, host, line, Stdio::inherit)?, handover.into());
        rustix::io::ioctl_fionbio(login.0.stdin.as_ref().expect("it is a pipe"), true)?;
        Ok(Connection { shell, host, index, login, unsent, probe: None, unanswered: 0, code: None })
    }

    fn poll(&mut self) {
        if let Some(input) = self.login.0.stdin.as_mut().filter(|_| !self.unsent.is_empty()) {
            match input.write(&self.unsent) {
                Ok(bytes) => _ = self.unsent.drain(..bytes),
                Err(error) if error.kind() == ErrorKind::BrokenPipe => self.unsent.clear(),
                Err(_) => {}
            }
        }
        if let Some(status) = self.login.0.try_wait().transpose() {
            let code = status.ok().and_then(|it| it.code().or(it.signal().map(|it| 128 + it)));
            self.end(code.map_or(NO_CONNECTION, |code| code as u8));
        }
    }

    /// ssh takes hours to notice that an idle connection's host has lost power.
    fn probe(&mut self) {
        let is_silent = self.probe.take().is_some_and(Login::has_no_answer);
        self.unanswered = if is_silent { self.unanswered + 1 } else { 0 };
        if self.unanswered == PROBES {
            return self.end(NO_CONNECTION);
        }
        // It is no signal, but a host that has booted since answers it with a reset.
        self.unsent.push(0);
        self.probe = Login::start(self.shell, self.host, "true".as_ref(), Stdio::piped).ok();
    }

    fn end(&mut self, code: u8) {
        let (host, index) = (&self.host.address, self.index);
        match *self.code.insert(code) {
            0 => {}
            NO_CONNECTION => say(&format!("there is no connection to {host} (index {index})")),
            _ => say(&format!("the launcher of {host} (index {index}) has exited with {code}")),
        }
    }
}

/// Passes signals on until all launchers have ended or are out of reach. Gives their exit codes as a shell would.
pub fn follow(mut all: Vec<Connection>, mut signals: Signals) -> Vec<u8> {
    let (mut probed_at, mut is_stopping, mut deadline) = (Instant::now(), false, None);
    loop {
        let exited = all.iter().filter(|it| it.code.is_some_and(|it| it != NO_CONNECTION)).count();
        let mut open = Vec::from_iter(all.iter_mut().filter(|it| it.code.is_none()));
        if open.is_empty() {
            return all.iter().flat_map(|it| it.code).collect();
        }
        let now = Instant::now();
        for signal in signals.pending() {
            open.iter_mut().for_each(|it| it.unsent.push(signal as u8));
            if is_stopping && [SIGINT, SIGQUIT].contains(&signal) {
                deadline.get_or_insert(now + LAST_WAIT);
            }
            is_stopping |= [SIGINT, SIGQUIT, SIGTERM].contains(&signal);
        }
        if deadline.is_some_and(|it| it <= now) {
            open.iter_mut().for_each(|it| it.end(NO_CONNECTION));
        } else if now >= probed_at + PROBE_EVERY {
            probed_at = now;
            // While most launchers run, the job may outlast a cut, and so must its connections.
            if exited >= open.len() {
                open.iter_mut().for_each(|it| it.probe());
            }
        } else {
            open.iter_mut().for_each(|it| it.poll());
            thread::sleep(TICK);
        }
    }
}
