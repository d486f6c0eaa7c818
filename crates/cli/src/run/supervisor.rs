//! Starts this host's ranks, passes signals on to them, and sees each to its end.

use std::ffi::OsString;
use std::io;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitCode, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getrlimit, kill_process_group, set_parent_process_death_signal,
    setrlimit,
};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::backend::SignalDelivery;
use signal_hook::iterator::exfiltrator::SignalOnly;
use signal_hook::low_level::signal_name;

use super::output::{Relay, Sink};
use super::share::Share;

/// Keeps a rank that fails at once from spinning.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// These end the job: no rank is started again, and a second one kills the ranks outright.
const STOP_SIGNALS: [i32; 4] = [SIGINT, SIGTERM, SIGHUP, SIGQUIT];

enum State {
    Due(Instant),
    Running(Child),
    Ended,
}

struct Rank {
    number: u32,
    state: State,
    /// How each of its processes ended, the first one first.
    lives: Vec<ExitStatus>,
}

/// The ranks of this host, and their output.
pub struct Supervisor {
    share: Share,
    command: Vec<OsString>,
    max_restarts: u32,
    ranks: Vec<Rank>,
    relays: Vec<Relay>,
    signals: SignalDelivery<UnixStream, SignalOnly>,
    stopped_by: Option<i32>,
}

impl Supervisor {
    pub fn new(share: Share, command: Vec<OsString>, max_restarts: u32) -> io::Result<Self> {
        // Each rank takes two pipes, and the usual soft limit is 1,024 descriptors.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
        let (read, write) = UnixStream::pair()?;
        let caught = STOP_SIGNALS.into_iter().chain([SIGCHLD, SIGUSR1, SIGUSR2]);
        let signals = SignalDelivery::with_pipe(read, write, SignalOnly, caught)?;
        let due = |number| Rank { number, state: State::Due(Instant::now()), lives: Vec::new() };
        let ranks = share.ranks.clone().map(due).collect();
        let relays = Vec::new();
        Ok(Supervisor { share, command, max_restarts, ranks, relays, signals, stopped_by: None })
    }

    /// Returns once every rank has ended, with the exit code of the first that failed for good.
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        while self.ranks.iter().any(|rank| !matches!(rank.state, State::Ended)) {
            self.start_due()?;
            self.relay_until_woken()?;
            for signal in self.signals.pending() {
                match signal {
                    SIGCHLD => self.reap()?,
                    other => self.pass_on(other),
                }
            }
        }
        // The agent may hold a pipe open for a while yet, so this doesn't wait for their ends.
        self.relays.clear();
        Ok(self.report())
    }

    fn start_due(&mut self) -> anyhow::Result<()> {
        for index in 0..self.ranks.len() {
            if matches!(self.ranks[index].state, State::Due(at) if at <= Instant::now()) {
                let Rank { number, ref lives, .. } = self.ranks[index];
                let child = self.spawn(number, lives.len() as u32).with_context(|| {
                    format!("cannot start {} as rank {number}", self.command[0].display())
                })?;
                self.ranks[index].state = State::Running(child);
            }
        }
        Ok(())
    }

    fn spawn(&mut self, rank: u32, restarts: u32) -> io::Result<Child> {
        let (stdout, stdout_end) = io::pipe()?;
        let (stderr, stderr_end) = io::pipe()?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).envs(self.share.environment(rank, restarts));
        command.stdin(Stdio::null()).stdout(stdout_end).stderr(stderr_end);
        // In a group of its own, a rank gets the terminal's Ctrl-C once, from us.
        command.process_group(0);
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = command.spawn()?;

        let width = (self.share.world_size - 1).to_string().len();
        let prefix = format!("[{rank:width$}] ");
        self.relays.push(Relay::new(stdout, Sink::Stdout, prefix.clone())?);
        self.relays.push(Relay::new(stderr, Sink::Stderr, prefix)?);
        Ok(child)
    }

    /// Sleeps until there is output, a signal, or a rank to start again.
    fn relay_until_woken(&mut self) -> io::Result<()> {
        let due = self.ranks.iter().filter_map(|rank| match rank.state {
            State::Due(at) => Timespec::try_from(at.saturating_duration_since(Instant::now())).ok(),
            _ => None,
        });
        let mut watched = Vec::from_iter(self.relays.iter().map(|r| PollFd::new(r, PollFlags::IN)));
        watched.push(PollFd::new(self.signals.get_read(), PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut watched, due.clone().min().as_ref()))?;

        let mut ready =
            Vec::from_iter(watched.iter().map(|fd| !fd.revents().is_empty())).into_iter();
        self.relays.retain_mut(|relay| ready.next() != Some(true) || relay.pump());
        Ok(())
    }

    fn reap(&mut self) -> io::Result<()> {
        let mut ended = Vec::new();
        for (index, rank) in self.ranks.iter_mut().enumerate() {
            if let State::Running(child) = &mut rank.state {
                ended.extend(child.try_wait()?.map(|status| (index, status)));
            }
        }
        // Their last words come before our verdict.
        self.relays.retain_mut(Relay::pump);
        for (index, status) in ended {
            let restart = !status.success() && self.may_restart(&self.ranks[index]);
            let rank = &mut self.ranks[index];
            rank.lives.push(status);
            rank.state =
                if restart { State::Due(Instant::now() + RESTART_DELAY) } else { State::Ended };
            if !status.success() && self.stopped_by.is_none() {
                let next = if restart { "starting it again" } else { "any others go on" };
                say(&format!("rank {} {}; {next}", rank.number, describe(status)));
            }
        }
        Ok(())
    }

    /// Once a rank has finished its work, there is no job left to come back to.
    fn may_restart(&self, rank: &Rank) -> bool {
        let finished = self.ranks.iter().any(|rank| rank.lives.iter().any(ExitStatus::success));
        self.stopped_by.is_none() && !finished && rank.lives.len() < self.max_restarts as usize
    }

    fn pass_on(&mut self, signal: i32) {
        let stop = STOP_SIGNALS.contains(&signal);
        let insist = stop && self.stopped_by.replace(signal).is_some();
        let signal = Signal::from_named_raw(signal).filter(|_| !insist).unwrap_or(Signal::KILL);
        for rank in &mut self.ranks {
            match &rank.state {
                // It fails only if the rank has just ended, which `reap` will see.
                State::Running(child) => drop(kill_process_group(Pid::from_child(child), signal)),
                State::Due(_) if stop => rank.state = State::Ended,
                _ => {}
            }
        }
    }

    fn report(&self) -> ExitCode {
        let mut endings = Vec::<(String, Vec<u32>)>::new();
        for rank in &self.ranks {
            let ending = Vec::from_iter(rank.lives.iter().copied().map(describe)).join(", then ");
            match endings.iter_mut().find(|(other, _)| *other == ending) {
                Some((_, ranks)) => ranks.push(rank.number),
                None => endings.push((ending, vec![rank.number])),
            }
        }
        for (ending, ranks) in endings {
            say(&format!("{}: {ending}", driftsum_protocol::Ranks(ranks)));
        }
        let mut last_lives = self.ranks.iter().filter_map(|rank| rank.lives.last());
        last_lives.find(|status| !status.success()).map_or(ExitCode::SUCCESS, |status| {
            // As a shell reports it.
            let code = status.code().or(status.signal().map(|signal| 128 + signal));
            ExitCode::from(code.unwrap_or(1) as u8)
        })
    }
}

fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal().and_then(signal_name)) {
        (Some(0), _) => "finished".to_owned(),
        (Some(code), _) => format!("failed with exit code {code}"),
        (None, name) => format!("died of {}", name.unwrap_or("a signal")),
    }
}

fn say(text: &str) {
    driftsum_lab::warn(format_args!("driftsum run: {text}"));
}
