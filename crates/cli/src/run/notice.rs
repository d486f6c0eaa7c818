//! SIGTERM as a notice. The launcher holds the signal back until its agents say that the ranks have come to a commit, and
//! have saved whatever has no other copy.
//!
//! A scheduler may signal the ranks too. Those that would die of it call at a socket first, and live for as long as the
//! launcher keeps their connections open: see [`driftsum_ipc::launcher::reprieve_address`].

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use driftsum_ipc::launcher::Report;
use driftsum_protocol::Leave;
use rustix::net::{SocketFlags, accept_with};
use rustix::process::Pid;

/// How a shell reports SIGTERM.
pub const PRE_EMPTED: u8 = 128 + libc::SIGTERM as u8;

/// A rank's SIGTERM was meant for it alone if the launcher has had none this much later.
const ALONE_AFTER: Duration = Duration::from_secs(1);

/// An agent that hasn't taken note in this time is stopped, or can't be started.
const NOTED_WITHIN: Duration = Duration::from_secs(5);

/// How long ranks that have all closed may take to exit, before they get the signal.
const EXIT_WITHIN: Duration = Duration::from_secs(10);

/// Any user can call, so only this many connections are kept.
const MOST_CALLERS: usize = 512;

enum Stage {
    None,
    /// An agent last showed at this time that it knows of the signal. Unless that went to all processes, the launcher `owes` it to the ranks.
    Held {
        noted_at: Instant,
        owes: bool,
    },
    Over,
}

pub struct Notice {
    stage: Stage,
    listener: OwnedFd,
    callers: Vec<(OwnedFd, Instant)>,
    /// See [`Notice::screen`].
    put_off: Vec<((Pid, ExitStatus), Instant)>,
    /// See [`Notice::lets_finish`].
    finishing_since: Option<Instant>,
}

impl Notice {
    pub fn new(listener: OwnedFd) -> Notice {
        Notice {
            stage: Stage::None,
            listener,
            callers: Vec::new(),
            put_off: Vec::new(),
            finishing_since: None,
        }
    }

    pub fn is_held(&self) -> bool {
        matches!(self.stage, Stage::Held { .. })
    }

    /// Whether it is held, and the ranks have not had it or have put it off.
    pub fn is_kept_from_ranks(&self) -> bool {
        matches!(self.stage, Stage::Held { owes, .. } if owes || !self.callers.is_empty())
    }

    /// Holds the first SIGTERM back, and any that follows meanwhile. Says whether it does.
    pub fn hold(&mut self, is_owed: bool) -> bool {
        match &mut self.stage {
            Stage::None => {
                self.stage = Stage::Held { noted_at: Instant::now(), owes: is_owed };
            }
            Stage::Held { owes, .. } => *owes &= is_owed,
            Stage::Over => {}
        }
        self.is_held()
    }

    /// Whether the signal has been held for long enough, by these reports of the agents.
    pub fn is_due(&mut self, reports: &[&Report]) -> bool {
        let Stage::Held { noted_at, .. } = &mut self.stage else { return false };
        let leaves = || reports.iter().map(|it| &it.orders.leave);
        let saves_itself =
            |it: &&Report| it.orders.record.settings().is_some_and(|it| it.checkpoints.is_some());
        if leaves().any(|it| *it == Leave::Pending) {
            *noted_at = Instant::now();
        } else if noted_at.elapsed() >= NOTED_WITHIN && reports.iter().any(saves_itself) {
            super::say(
                "the agent does not answer, so the ranks have yet to save. Send SIGINT to end them even so",
            );
            *noted_at = Instant::now();
        }
        !reports.is_empty() && leaves().all(|it| *it == Leave::Granted)
            || noted_at.elapsed() >= NOTED_WITHIN
    }

    /// All ranks have closed unsignalled. Says whether they may still be left to exit.
    pub fn lets_finish(&mut self) -> bool {
        self.finishing_since.get_or_insert_with(Instant::now).elapsed() < EXIT_WITHIN
    }

    /// Gives the exits that count by now. A scheduler's signal ends a rank's shell script at once, and may have yet to reach the
    /// launcher. The rank itself lives on, so its agent must not be told that it has gone.
    pub fn screen(
        &mut self,
        mut exits: Vec<(Pid, ExitStatus)>,
        is_outlived: impl Fn(Pid) -> bool,
    ) -> Vec<(Pid, ExitStatus)> {
        let is_early = matches!(self.stage, Stage::None);
        let is_in_doubt = |&mut (pid, status): &mut (Pid, ExitStatus)| {
            let is_term =
                status.signal() == Some(libc::SIGTERM) || status.code() == Some(PRE_EMPTED.into());
            is_early && is_term && is_outlived(pid)
        };
        self.put_off.extend(exits.extract_if(.., is_in_doubt).map(|it| (it, Instant::now())));
        let due = self.put_off.extract_if(.., |(_, at)| !is_early || at.elapsed() >= ALONE_AFTER);
        due.map(|it| it.0).chain(exits).collect()
    }

    /// Holds no signal back from now on. Says whether the ranks are owed one.
    pub fn end(&mut self) -> bool {
        self.callers.clear();
        matches!(std::mem::replace(&mut self.stage, Stage::Over), Stage::Held { owes: true, .. })
    }

    /// Takes the ranks' calls, and hangs up on those that have no reason to live on.
    pub fn answer_callers(&mut self) {
        let calls = std::iter::from_fn(|| accept_with(&self.listener, SocketFlags::CLOEXEC).ok());
        self.callers.extend(calls.take(MOST_CALLERS).map(|it| (it, Instant::now())));
        self.callers.truncate(MOST_CALLERS);
        self.callers.retain(|(_, at)| match self.stage {
            Stage::None => at.elapsed() < ALONE_AFTER,
            Stage::Held { .. } => true,
            Stage::Over => false,
        });
    }
}

impl AsFd for Notice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}
