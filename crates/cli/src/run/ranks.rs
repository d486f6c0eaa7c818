//! This host's ranks in one run: starts them, signals them, and restarts or reaps them when they exit.

use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, ExitCode, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use driftsum_ipc::{Progress, RESTART_DIR_VARIABLE, RankState, RestartDir};
use driftsum_protocol::Step;
use rustix::process::{Pid, Signal, set_parent_process_death_signal};
use signal_hook::low_level::signal_name;

use super::budget::Budget;
use super::gossip::Health;
use super::lifeline::Lifeline;
use super::output::{OutputPipe, Sink};
use super::say;
use super::share::Share;

/// Keeps a rank that fails at once from spinning.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// What a shell reports for a program that it can't start.
const NOT_STARTED: i32 = 127;

/// The report lists only a rank's last exits, since a long job has many.
const EXITS_SHOWN: usize = 12;

enum State {
    Due(Instant),
    Running { child: Child, lifeline: Lifeline },
    Ended,
}

struct Rank {
    number: u32,
    state: State,
    /// The exit status of each of the rank's processes, oldest first.
    exits: Vec<ExitStatus>,
    /// The last of those that was a failure, and how far the rank had come by then.
    last_failure: Option<(ExitStatus, Option<Progress>)>,
    /// How far the rank had come when one of its processes last exited after closing.
    closed_at: Option<Progress>,
    /// That process's exit status.
    closed_with: Option<ExitStatus>,
    restart_dir: RestartDir,
    budget: Budget,
    /// The launcher has killed the rank's process for another host's sake, so its exit is not its own fault.
    is_excused: bool,
    /// The job finished before this rank could rejoin.
    was_dismissed: bool,
    /// The rank has succeeded, but the job has gone on without it.
    left_early: bool,
}

impl Rank {
    fn signal(&self, signal: Signal) {
        if let State::Running { child, lifeline } = &self.state {
            lifeline.signal(child, signal);
        }
    }

    /// How many iterations the rank's job had committed when it finished, if it has. An earlier job doesn't count.
    fn finished_at(&self) -> Option<Step> {
        let (record, end) = (&self.restart_dir, self.restart_dir.finished()?);
        let is_own = record.progress().is_none_or(|it| it.run == end.run);
        is_own.then_some(end.committed)
    }

    /// Whether the rank's job is transactional, and has finished.
    fn is_too_late(&self) -> bool {
        self.restart_dir.shape().is_some() && self.finished_at().is_some()
    }

    /// Whether the rank has left the job on purpose, and no replacement has committed since.
    fn has_closed(&self) -> bool {
        self.closed_at.is_some() && self.closed_at == self.restart_dir.progress()
    }

    /// Whether the job is known to have finished with commits that came after `progress`.
    fn has_missed_commits(&self, progress: Option<Progress>) -> bool {
        progress.map(|it| it.committed) < self.finished_at()
    }

    /// Whether the rank missed the job's last iterations, which doesn't count as a failure. Failing after the last
    /// commit does, whether the rank was saving the model or the job has stopped half way.
    fn was_out(&self) -> bool {
        self.was_dismissed && self.has_missed_commits(self.restart_dir.progress())
    }

    /// Whether a process has exited with 0, other than after learning that the job had failed.
    fn has_succeeded(&self) -> bool {
        self.exits.iter().any(ExitStatus::success)
            && self.restart_dir.read() != Some(RankState::Failed)
    }

    /// The exit code, as a shell reports it, if the rank has failed for good.
    fn failure(&self) -> Option<u8> {
        let state = self.restart_dir.read();
        let status = match (self.exits.last(), self.last_failure) {
            _ if self.was_out() => return None,
            (None, _) => return Some(1),
            // The rank failed after its job, and its replacement has only found that job gone.
            _ if self.has_closed() && state == Some(RankState::Failed) => self.closed_with?,
            // A replacement that came too late to take the state has not done what its predecessor failed at.
            (_, Some((status, progress)))
                if state == Some(RankState::WasOut) && !self.has_missed_commits(progress) =>
            {
                status
            }
            (Some(&last), _) => last,
        };
        let code = status.code().or(status.signal().map(|signal| 128 + signal));
        Some(code.unwrap_or(1) as u8).filter(|_| !status.success())
    }

    /// Whether the rank's process is alive, and has been admitted to the job.
    fn has_joined(&self) -> bool {
        matches!(self.state, State::Running { .. })
            && !matches!(self.restart_dir.read(), None | Some(RankState::Restarted))
    }

    /// Whether any of `others` are in this rank's replica.
    fn is_mate_of(&self, others: &Range<u32>) -> bool {
        self.restart_dir.shape().is_some_and(|(_, size)| {
            (others.start / size..=(others.end - 1) / size).contains(&(self.number / size))
        })
    }

    fn ending(&self) -> String {
        let hidden = self.exits.len().saturating_sub(EXITS_SHOWN);
        let earlier = (hidden > 0).then(|| format!("failed {hidden} times"));
        let exits = self.exits[hidden..].iter().copied().map(describe);
        let last = self.was_out().then(|| "was out when the job finished".to_owned());
        Vec::from_iter(earlier.into_iter().chain(exits).chain(last)).join(", then ")
    }
}

/// The ranks of one place in one run, and their output.
pub struct Ranks {
    share: Share,
    command: Vec<OsString>,
    ranks: Vec<Rank>,
    pub relays: Vec<OutputPipe>,
    began: Instant,
    /// No rank is started again.
    is_stopping: bool,
}

impl Ranks {
    /// Each rank gets a restart directory in `folder`, and its own copy of `budget`.
    pub fn new(
        share: Share,
        command: Vec<OsString>,
        budget: Budget,
        folder: Option<&Path>,
    ) -> Self {
        let began = Instant::now();
        let due = |number: u32| {
            let made = folder.map(|folder| RestartDir::create(&folder.join(number.to_string())));
            Rank {
                number,
                state: State::Due(began),
                exits: Vec::new(),
                last_failure: None,
                closed_at: None,
                closed_with: None,
                restart_dir: made.and_then(Result::ok).unwrap_or_default(),
                budget,
                is_excused: false,
                was_dismissed: false,
                left_early: false,
            }
        };
        let ranks = share.ranks.clone().map(due).collect();
        Ranks { share, command, ranks, relays: Vec::new(), began, is_stopping: false }
    }

    /// The ranks take the place of another host's. If they find no job, they must not begin one.
    pub fn mark_as_replacements(&self) {
        for rank in &self.ranks {
            rank.restart_dir.write(RankState::Restarted);
            rank.restart_dir.add_unknown_jobs();
        }
    }

    /// How far the job had come, if it has [finished](Health::Finished) here.
    pub fn finished(&self) -> Option<Progress> {
        self.ranks[0].restart_dir.finished().filter(|_| self.health() == Health::Finished)
    }

    /// The job has committed beyond [`Ranks::finished`], so the ranks that still run are looked after as before. If any has
    /// been given up meanwhile, or none is left, the host's part stays finished.
    pub fn go_on(&mut self) {
        let has_ended = |rank: &Rank| matches!(rank.state, State::Ended);
        let is_sound = |it: &Rank| !it.was_dismissed && has_ended(it) == it.has_succeeded();
        if !self.have_ended() && self.ranks.iter().all(is_sound) {
            self.ranks.iter_mut().for_each(|rank| rank.left_early = rank.has_succeeded());
            self.ranks[0].restart_dir.unfinish();
        }
    }

    /// How far each rank has come.
    pub fn progress(&self) -> Vec<Progress> {
        self.ranks.iter().filter_map(|rank| rank.restart_dir.progress()).collect()
    }

    pub fn have_ended(&self) -> bool {
        self.ranks.iter().all(|rank| matches!(rank.state, State::Ended))
    }

    /// A rank that has finished early may have exited without closing.
    pub fn have_closed(&self) -> bool {
        self.ranks.iter().all(|rank| rank.has_closed() || rank.left_early)
    }

    /// Whether some rank has failed, and will not be started again.
    pub fn have_given_up(&self) -> bool {
        let is_final = |rank: &Rank| {
            matches!(rank.state, State::Ended) && !rank.was_dismissed && !rank.left_early
        };
        !self.is_stopping && self.ranks.iter().any(is_final) && !self.is_over()
    }

    /// When the next rank is to be started.
    pub fn next_due(&self) -> Option<Instant> {
        let due = |rank: &Rank| if let State::Due(at) = rank.state { Some(at) } else { None };
        self.ranks.iter().filter_map(due).min()
    }

    /// What the ranks know of the job.
    pub fn health(&self) -> Health {
        let has_finished =
            |rank: &Rank| rank.has_succeeded() && !rank.left_early || rank.was_dismissed;
        // The exit of a rank that was asked to stop says nothing about the job.
        if !self.is_stopping && self.ranks.iter().any(has_finished) {
            Health::Finished
        } else {
            self.health_of_the_rest()
        }
    }

    /// The same, if the job has gone on without the ranks that have finished.
    pub fn health_of_the_rest(&self) -> Health {
        // A rank that catches the error may write a checkpoint, or begin a new job itself, so wait for its exit.
        let is_lost = |rank: &Rank| {
            matches!(rank.state, State::Ended) && rank.restart_dir.read() == Some(RankState::Failed)
        };
        if self.replica_size().is_none() {
            Health::Unknown
        } else if !self.is_stopping && self.ranks.iter().any(is_lost) {
            Health::Lost
        } else if self.ranks.iter().any(Rank::has_joined) {
            Health::Working
        } else {
            Health::Unknown
        }
    }

    /// A bit for each of the first 32 ranks, set if it is in the job.
    pub fn joined(&self) -> u32 {
        let ranks = (0..u32::BITS).zip(&self.ranks);
        ranks.filter(|(_, it)| it.has_joined()).map(|(at, _)| 1 << at).sum()
    }

    /// Known once a rank has called `init`, but not in a plain job, or in one that has other launches' ranks too.
    pub fn replica_size(&self) -> Option<u32> {
        let shape = self.ranks.iter().find_map(|rank| rank.restart_dir.shape());
        shape.filter(|&(world_size, _)| world_size == self.share.world_size).map(|(_, size)| size)
    }

    fn max_restarts(&self) -> u32 {
        self.ranks[0].budget.limit()
    }

    pub fn start_due(&mut self) -> anyhow::Result<()> {
        for index in 0..self.ranks.len() {
            if matches!(self.ranks[index].state, State::Due(at) if at <= Instant::now()) {
                let number = self.ranks[index].number;
                let spawned = self.spawn(index).with_context(|| {
                    format!("cannot start {} as rank {number}", self.command[0].display())
                });
                match spawned {
                    Ok(state) => self.ranks[index].state = state,
                    Err(error) if self.ranks[index].exits.is_empty() => return Err(error),
                    // The program's file system may be away for a moment. That is no reason to end the other ranks.
                    Err(error) => {
                        say(&format!("{error:#}"));
                        self.settle(index, ExitStatus::from_raw(NOT_STARTED << 8), &[]);
                    }
                }
            }
        }
        Ok(())
    }

    fn spawn(&mut self, index: usize) -> io::Result<State> {
        let Rank { number: rank, ref exits, ref restart_dir, .. } = self.ranks[index];
        if let Some(RankState::Running | RankState::Closed) = restart_dir.read() {
            restart_dir.write(RankState::Restarted);
        }
        let (stdout, stdout_end) = io::pipe()?;
        let (stderr, stderr_end) = io::pipe()?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).envs(self.share.environment(rank, exits.len() as u32));
        command.envs(restart_dir.path().map(|folder| (RESTART_DIR_VARIABLE, folder)));
        // torchrun's name for it. `Replica` reads it, to refuse what only a restarted rank would fail at.
        command.env("TORCHELASTIC_MAX_RESTARTS", self.max_restarts().to_string());
        command.stdin(Stdio::null()).stdout(stdout_end).stderr(stderr_end);
        // Give each rank its own process group, so that it gets Ctrl-C once, from us, and not also from the terminal.
        command.process_group(0);
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let lifeline = Lifeline::attach(&mut command)?;
        let child = command.spawn()?;

        let width = (self.share.world_size - 1).to_string().len();
        let prefix = format!("[{rank:width$}] ");
        self.relays.push(OutputPipe::new(stdout, Sink::Stdout, prefix.clone())?);
        self.relays.push(OutputPipe::new(stderr, Sink::Stderr, prefix)?);
        Ok(State::Running { child, lifeline })
    }

    /// Deals with the ranks that have exited. `vacant` has the ranks of each host that is gone.
    pub fn handle_exits(&mut self, exits: &[(Pid, ExitStatus)], vacant: &[Range<u32>]) {
        let mut ended = Vec::new();
        for (index, rank) in self.ranks.iter_mut().enumerate() {
            if let State::Running { child, lifeline } = &mut rank.state
                && let Some(&(_, status)) = exits.iter().find(|it| it.0 == Pid::from_child(child))
            {
                lifeline.handle_exit(child, status);
                ended.push((index, status));
            }
        }
        // Print the ranks' remaining output before our own messages about their exits.
        self.relays.retain_mut(|relay| ended.is_empty() || relay.pump());
        for (index, status) in ended {
            // The gossip learns of commits only at its next tick.
            let is_beyond = |end: Progress| {
                self.progress().iter().any(|it| it.run == end.run && it.committed > end.committed)
            };
            if self.finished().is_some_and(is_beyond) {
                self.go_on();
            }
            self.settle(index, status, vacant);
        }
    }

    /// Decides what becomes of a rank whose process has ended, and of the others.
    fn settle(&mut self, index: usize, status: ExitStatus, vacant: &[Range<u32>]) {
        let (is_over, may_restart) = (self.is_over(), self.max_restarts() > 0);
        let rank = &mut self.ranks[index];
        let rank_state = rank.restart_dir.read();
        rank.exits.push(status);
        rank.state = State::Ended;
        // A spare may yet replace a rank that was asked to stop.
        if status.success() && !self.is_stopping {
            rank.restart_dir.set_succeeded();
        }
        if rank_state == Some(RankState::Closed) {
            (rank.closed_at, rank.closed_with) = (rank.restart_dir.progress(), Some(status));
        }
        match rank.restart_dir.progress() {
            progress if !status.success() => rank.last_failure = Some((status, progress)),
            Some(progress) if rank.has_succeeded() => rank.restart_dir.finish(progress),
            _ => {}
        }
        let is_too_late = may_restart && rank.is_too_late();
        rank.was_dismissed |=
            rank_state == Some(RankState::WasOut) || is_too_late && !status.success();
        if status.success() || rank.was_dismissed || self.is_stopping {
            return;
        }
        // A rank can't work while part of its replica has no host, and times out again and again until it has.
        let is_free = std::mem::take(&mut rank.is_excused)
            || vacant.iter().any(|others| rank.is_mate_of(others));
        let restarts = !is_over && (is_free || rank.budget.spend(self.began.elapsed()));
        let next = match rank_state {
            _ if restarts => "starting it again",
            Some(RankState::Failed) => "the job cannot go on",
            _ => "any others go on",
        };
        say(&format!("rank {} {}; {next}", rank.number, describe(status)));
        if restarts {
            rank.state = State::Due(Instant::now() + RESTART_DELAY);
            let number = rank.number;
            self.end_replica(&(number..number + 1), is_free);
        }
    }

    /// No rank is restarted once any rank has succeeded or has learned that the job is over, since there is no job to
    /// rejoin. But see [`Ranks::go_on`].
    fn is_over(&self) -> bool {
        self.ranks.iter().any(|rank| {
            rank.exits.iter().any(ExitStatus::success) && !rank.left_early
                || matches!(rank.restart_dir.read(), Some(RankState::WasOut | RankState::Failed))
        })
    }

    /// Kills the other ranks of the `failed` ranks' replicas, so that all restart together. This is for replicas whose
    /// ranks also communicate through another library.
    fn end_replica(&mut self, failed: &Range<u32>, is_free: bool) {
        let is_tied = self.ranks.iter().any(|it| it.is_mate_of(failed) && it.restart_dir.is_tied());
        for rank in self.ranks.iter_mut().filter(|rank| is_tied && rank.is_mate_of(failed)) {
            // Spare a rank that is still starting up: it has not connected to the failed one, and may be waiting for the
            // replacements.
            if rank.has_joined() && rank.restart_dir.read() == Some(RankState::Running) {
                rank.is_excused = is_free;
                rank.signal(Signal::KILL);
            }
        }
    }

    /// The ranks `moved` of a transactional job have a new host. Restarts those here that would look for them on the old
    /// one, in another library or in PyTorch's store.
    pub fn follow(&mut self, moved: &Range<u32>) {
        for rank in self.ranks.iter_mut().filter(|it| matches!(it.state, State::Running { .. })) {
            let never_joined = rank.restart_dir.progress().is_none();
            if never_joined || rank.restart_dir.is_tied() && rank.is_mate_of(moved) {
                rank.is_excused = true;
                rank.signal(Signal::KILL);
            }
        }
    }

    /// Sets the environment of the ranks that start from now on.
    pub fn set_share(&mut self, share: Share) {
        self.share = share;
    }

    /// Once a transactional job has finished, ends the ranks that have not joined yet. They would wait for ever for a new
    /// job. Either a process here has heard of the end, or else other launchers have, and `is_gone` says so. `end` is how far
    /// the job had come, as far as they know.
    pub fn dismiss_those_out(&mut self, is_gone: bool, end: Option<Progress>) {
        end.filter(|_| is_gone).inspect(|&end| self.ranks[0].restart_dir.finish(end));
        let has_heard = |rank: &Rank| !rank.exits.is_empty() && rank.is_too_late();
        for rank in self.ranks.iter_mut().filter(|it| is_gone || has_heard(it)) {
            let is_out = matches!(rank.restart_dir.read(), None | Some(RankState::Restarted));
            match rank.state {
                State::Due(_) => (rank.state, rank.was_dismissed) = (State::Ended, true),
                State::Running { .. } if is_out => {
                    rank.was_dismissed = true;
                    rank.signal(Signal::KILL);
                }
                _ => {}
            }
        }
    }

    pub fn signal(&self, signal: Signal) {
        self.ranks.iter().for_each(|rank| rank.signal(signal));
    }

    /// Starts no rank any more.
    pub fn stop(&mut self) {
        self.is_stopping = true;
        for rank in self.ranks.iter_mut().filter(|rank| matches!(rank.state, State::Due(_))) {
            rank.state = State::Ended;
        }
    }

    /// Kills the ranks that have not joined, and so will not hear from their agent that the run is over.
    pub fn kill_newcomers(&self) {
        self.ranks.iter().filter(|it| !it.has_joined()).for_each(|it| it.signal(Signal::KILL));
    }

    /// Kills the ranks that have not been told that the job has failed. Those that have may be saving their state.
    pub fn kill_unaware(&self) {
        let is_unaware = |rank: &&Rank| rank.restart_dir.read() != Some(RankState::Failed);
        self.ranks.iter().filter(is_unaware).for_each(|rank| rank.signal(Signal::KILL));
    }

    /// Says how each rank ended, and returns the exit code of the first that failed for good.
    pub fn report(&self) -> ExitCode {
        let mut endings = Vec::<(String, Vec<u32>)>::new();
        for rank in &self.ranks {
            let ending = rank.ending();
            match endings.iter_mut().find(|(other, _)| *other == ending) {
                Some((_, ranks)) => ranks.push(rank.number),
                None => endings.push((ending, vec![rank.number])),
            }
        }
        for (ending, ranks) in endings {
            say(&format!("{}: {ending}", driftsum_protocol::Ranks(ranks)));
        }
        self.ranks.iter().find_map(Rank::failure).map_or(ExitCode::SUCCESS, ExitCode::from)
    }
}

fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal().and_then(signal_name)) {
        (Some(0), _) => "finished".to_owned(),
        (Some(code), _) => format!("failed with exit code {code}"),
        (None, name) => format!("died of {}", name.unwrap_or("a signal")),
    }
}
