//! The processes of one place's ranks in one run: starts them, signals them, and starts them again when it is told to.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use driftsum_ipc::launcher::{KEY_VARIABLE, Report, STACK_SIGNAL_VARIABLE};
use driftsum_protocol::local::EndsBy;
use driftsum_protocol::{Fate, Rank as Number, Ranks as Numbers};
use rustix::process::{Pid, Signal, set_parent_process_death_signal};
use signal_hook::low_level::signal_name;

use super::budget::Budget;
use super::lifeline::Lifeline;
use super::output::{Relays, Sink};
use super::say;
use super::share::{Share, Variables};
use super::standby::{Candidate, Line, Program, Standby, Standbys};

/// Keeps a rank that fails at once from spinning.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// A process that has been in a job for this long doesn't fail at once. It gets a standby, and is replaced with no delay.
const SETTLED_AFTER: Duration = Duration::from_secs(10);

/// Asks a rank for its stack. A process that has no handler ignores it.
const STACK_SIGNAL: Signal = Signal::URG;

/// How long a hung rank has to print its stack, or to show that it has woken.
const STACK_WITHIN: Duration = Duration::from_secs(1);
/// How long a doomed rank is spared. The replicas that have its shard may have lost ranks at the same time.
const NEWS_WITHIN: Duration = Duration::from_millis(500);

/// What a shell reports for a program that it can't start.
const NOT_STARTED: i32 = 127;

/// The report lists only a rank's last exits, since a long job has many.
const EXITS_SHOWN: usize = 12;

struct Process {
    child: Child,
    lifeline: Lifeline,
    /// It has one if it was a standby.
    line: Option<Line>,
    began: Instant,
    joined_at: Option<Instant>,
    /// The names of the jobs that it has been in.
    jobs: BTreeSet<String>,
    /// See [`Report::too_late`].
    is_too_late: bool,
    /// When it was asked for its stack, if it has been hung ever since.
    hung_since: Option<Instant>,
    /// It is to be killed for another rank's sake, as soon as it has no last copy of a shard.
    doomed_since: Option<Instant>,
}

impl Process {
    fn new(child: Child, lifeline: Lifeline, line: Option<Line>) -> Process {
        Process {
            child,
            lifeline,
            line,
            began: Instant::now(),
            joined_at: None,
            jobs: BTreeSet::new(),
            is_too_late: false,
            hung_since: None,
            doomed_since: None,
        }
    }

    fn has_settled(&self) -> bool {
        self.joined_at.is_some_and(|at| at.elapsed() >= SETTLED_AFTER)
    }
}

enum State {
    Due(Instant),
    Running(Process),
    /// The process has exited at this time, and the agent has yet to say what follows.
    Asking(Instant),
    /// The rank has failed, and waits for the job to end or to start again as a whole.
    Idle,
    /// The rank has failed, and its job can't take it back.
    Failed,
    /// The rank has failed more often than `--max-restarts` allows.
    GivenUp,
    Ended,
}

struct Rank {
    number: Number,
    state: State,
    /// The exit status of each of the rank's processes, oldest first.
    exits: Vec<ExitStatus>,
    /// How the last process that was in a job has failed. A later one that takes part in none doesn't make up for that.
    failure_in_job: Option<ExitStatus>,
    budget: Budget,
    /// The last exit was not the rank's own fault.
    is_excused: bool,
    /// See [`SETTLED_AFTER`].
    had_settled: bool,
    /// The job has finished without it, which is no failure.
    was_out: bool,
    /// It has been started again since the job finished, in case the program has another.
    has_looked_ahead: bool,
    /// What it has told the agents of all its jobs.
    ends_by: Option<EndsBy>,
    /// The longest that a process of this rank has taken to join a job, or has been given for that.
    slowest_start: Option<Duration>,
}

impl Rank {
    fn process(&self) -> Option<&Process> {
        if let State::Running(process) = &self.state { Some(process) } else { None }
    }

    fn signal(&self, signal: Signal) {
        self.process().inspect(|it| it.lifeline.signal(&it.child, signal));
    }

    fn has_joined(&self) -> bool {
        self.process().is_some_and(|it| !it.jobs.is_empty())
    }

    fn has_ended(&self) -> bool {
        matches!(self.state, State::Idle | State::Failed | State::GivenUp | State::Ended)
    }

    fn has_succeeded(&self) -> bool {
        self.exits.last().is_some_and(ExitStatus::success)
    }

    /// The exit code, as a shell reports it, if the rank has failed for good.
    fn failure(&self) -> Option<u8> {
        let status = self.failure_in_job.or(self.exits.last().copied());
        let code = status.and_then(|it| it.code().or(it.signal().map(|signal| 128 + signal)));
        Some(code.unwrap_or(1) as u8).filter(|&code| code != 0 && !self.was_out)
    }

    fn ending(&self) -> String {
        let hidden = self.exits.len().saturating_sub(EXITS_SHOWN);
        let earlier = (hidden > 0).then(|| format!("failed {hidden} times"));
        let exits = self.exits[hidden..].iter().copied().map(describe);
        let last = self.was_out.then(|| "was out when the job finished".to_owned());
        Vec::from_iter(earlier.into_iter().chain(exits).chain(last)).join(", then ")
    }
}

/// The ranks of one place in one run.
pub struct Ranks {
    /// The environment of the ranks that start from now on.
    pub share: Share,
    command: Vec<OsString>,
    /// The launcher's key, if it restarts ranks.
    key: Option<String>,
    ranks: Vec<Rank>,
    tied_replica_size: Option<u32>,
    /// Only a transactional job has them. Any other goes on without a rank, or starts again as a whole.
    standbys: Option<Standbys>,
    began: Instant,
    /// No rank is started again.
    is_stopping: bool,
}

impl Ranks {
    /// Each rank gets its own copy of `budget`.
    pub fn new(share: Share, command: Vec<OsString>, key: Option<String>, budget: Budget) -> Self {
        let began = Instant::now();
        let due = |number| Rank {
            number,
            state: State::Due(began),
            exits: Vec::new(),
            failure_in_job: None,
            budget,
            is_excused: false,
            had_settled: false,
            was_out: false,
            has_looked_ahead: false,
            ends_by: None,
            slowest_start: None,
        };
        let ranks = share.ranks.clone().map(due).collect();
        let (tied_replica_size, standbys) = (None, None);
        Ranks { share, command, key, ranks, tied_replica_size, standbys, began, is_stopping: false }
    }

    /// Whether no process runs, or is about to.
    pub fn have_ended(&self) -> bool {
        self.ranks.iter().all(Rank::has_ended)
    }

    /// Whether some rank waits for the job to end, or to start again.
    pub fn has_idle(&self) -> bool {
        self.ranks.iter().any(|it| matches!(it.state, State::Idle))
    }

    /// The exit code of the first rank that has used up its restarts.
    pub fn given_up(&self) -> Option<u8> {
        self.ranks.iter().filter(|it| matches!(it.state, State::GivenUp)).find_map(Rank::failure)
    }

    pub fn has_given_up(&self, number: Number) -> bool {
        self.ranks.iter().any(|it| it.number == number && matches!(it.state, State::GivenUp))
    }

    pub fn has_succeeded(&self) -> bool {
        self.ranks.iter().any(Rank::has_succeeded)
    }

    /// Whether every rank has closed for a reason of its own.
    pub fn end_by_themselves(&self) -> bool {
        self.ranks.iter().all(|it| it.ends_by == Some(EndsBy::Itself))
    }

    pub fn were_pre_empted(&self) -> bool {
        self.ranks.iter().any(|it| it.ends_by == Some(EndsBy::PreEmption))
    }

    /// Whether this child was a script, and the rank that it has started still runs.
    pub fn outlive(&self, pid: Pid) -> bool {
        let mut processes = self.ranks.iter().filter_map(Rank::process);
        processes.any(|it| Pid::from_child(&it.child) == pid && it.lifeline.has_survivors())
    }

    pub fn has_joined(&self) -> bool {
        self.ranks.iter().any(Rank::has_joined)
    }

    /// The ranks whose present process has been in this job.
    pub fn members_of(&self, job: &str) -> Numbers {
        let is_member = |rank: &&Rank| rank.process().is_some_and(|it| it.jobs.contains(job));
        self.ranks.iter().filter(is_member).map(|it| it.number).collect()
    }

    /// Whether some rank's present process has not been in this job.
    pub fn has_newcomer_to(&self, job: &str) -> bool {
        self.ranks.iter().filter_map(Rank::process).any(|it| !it.jobs.contains(job))
    }

    /// Each rank whose last process has exited, and whether with 0.
    pub fn exited(&self) -> impl Iterator<Item = (Number, bool)> {
        let has_exited = |it: &&Rank| it.process().is_none() && !it.exits.is_empty();
        self.ranks.iter().filter(has_exited).map(|it| (it.number, it.has_succeeded()))
    }

    /// The ranks that have waited this long to be told their fate.
    pub fn asking_for(&self, time: Duration) -> Vec<Number> {
        let is_asking = |it: &&Rank| matches!(it.state, State::Asking(at) if at.elapsed() >= time);
        self.ranks.iter().filter(is_asking).map(|it| it.number).collect()
    }

    /// Starts the ranks whose time has come. Returns those that could not be started again.
    pub fn start_due(&mut self, relays: &mut Relays) -> anyhow::Result<Vec<Number>> {
        let mut failed = Vec::new();
        for index in 0..self.ranks.len() {
            if matches!(self.ranks[index].state, State::Due(at) if at <= Instant::now()) {
                let (spawned, rank) = (self.spawn(index, relays), &mut self.ranks[index]);
                let (program, number) = (self.command[0].display(), rank.number);
                match spawned.with_context(|| format!("cannot start {program} as rank {number}")) {
                    Ok(process) => rank.state = State::Running(process),
                    Err(error) if rank.exits.is_empty() => return Err(error),
                    // The program's file system may be away for a moment. That is no reason to end the other ranks.
                    Err(error) => {
                        say(&format!("{error:#}"));
                        rank.exits.push(ExitStatus::from_raw(NOT_STARTED << 8));
                        rank.state = State::Asking(Instant::now());
                        failed.push(number);
                    }
                }
            }
        }
        self.tend_standbys();
        Ok(failed)
    }

    fn spawn(&mut self, index: usize, relays: &mut Relays) -> io::Result<Process> {
        let Rank { number, ref exits, budget, .. } = self.ranks[index];
        let variables = self.share.environment(number, exits.len() as u32);
        let width = (self.share.world_size - 1).to_string().len();
        let prefix = format!("[{number:width$}] ");
        let standby = self.standbys.as_mut().and_then(|it| it.release(number, &variables));
        if let Some(Standby { child, lifeline, line, outputs: [output, errors] }) = standby {
            relays.adopt(output, Sink::Stdout, &prefix)?;
            relays.adopt(errors, Sink::Stderr, &prefix)?;
            return Ok(Process::new(child, lifeline, Some(line)));
        }
        let mut command = command(&self.command, &variables, self.key.as_deref(), budget);
        command.stdin(Stdio::null()).stdout(relays.open(Sink::Stdout, &prefix)?);
        command.stderr(relays.open(Sink::Stderr, &prefix)?);
        let lifeline = Lifeline::attach(&mut command)?;
        Ok(Process::new(command.spawn()?, lifeline, None))
    }

    /// No standby is started while some rank is starting, since the job may be waiting for that.
    fn tend_standbys(&mut self) {
        let Some(standbys) = self.standbys.as_mut().filter(|it| it.are_due()) else { return };
        let is_calm = self.ranks.iter().all(|it| it.has_joined() || it.has_ended());
        let candidate = |rank: &Rank| {
            let restarts = rank.exits.len() + usize::from(rank.process().is_some());
            let settled = rank.process().filter(|it| is_calm && it.has_settled());
            Candidate {
                rank: rank.number,
                variables: self.share.environment(rank.number, restarts as u32),
                settled: settled.map(|it| Pid::from_child(&it.child)),
            }
        };
        let candidates =
            Vec::from_iter(self.ranks.iter().filter(|it| !it.has_ended()).map(candidate));
        let (key, budget) = (self.key.as_deref(), self.ranks[0].budget);
        standbys.tend(&candidates, |words, it| command(words, &it.variables, key, budget));
    }

    /// If this was a rank's process, and the rank might be started again, returns its number. [`Ranks::settle`] must follow.
    pub fn handle_exit(&mut self, pid: Pid, status: ExitStatus) -> Option<Number> {
        let is_it = |it: &Process| Pid::from_child(&it.child) == pid;
        self.standbys.iter_mut().for_each(|it| it.handle_exit(pid));
        let rank = self.ranks.iter_mut().find(|rank| rank.process().is_some_and(is_it))?;
        if let State::Running(Process { line: Some(line), .. }) = &mut rank.state
            && !line.has_taken_over()
            && !self.is_stopping
        {
            // The program has not begun, so this counts as no restart.
            rank.state = State::Due(Instant::now());
            return None;
        }
        let process = rank.process()?;
        process.lifeline.handle_exit(&process.child, status);
        let given =
            process.hung_since.filter(|_| process.jobs.is_empty()).map(|at| at - process.began);
        let took_part = rank.has_joined() && !process.is_too_late;
        (rank.is_excused, rank.had_settled) =
            (process.doomed_since.is_some(), process.has_settled());
        rank.slowest_start = rank.slowest_start.max(given);
        if took_part {
            rank.failure_in_job = Some(status).filter(|it| !it.success());
        }
        rank.exits.push(status);
        rank.state = if self.is_stopping { State::Ended } else { State::Asking(Instant::now()) };
        Some(rank.number).filter(|_| !self.is_stopping)
    }

    /// Does with a rank that has exited what the agent says, as far as `--max-restarts` allows.
    pub fn settle(&mut self, number: Number, fate: Fate) {
        // While a rank is missing for good, the others would time out and start again for ever.
        let may_be_free = self.given_up().is_none();
        let is_asking =
            |it: &&mut Rank| it.number == number && matches!(it.state, State::Asking(_));
        let Some(rank) = self.ranks.iter_mut().find(is_asking) else { return };
        if rank.has_succeeded() || rank.was_out {
            return rank.state = State::Ended;
        }
        let is_free = may_be_free && (rank.is_excused || fate == Fate::RestartFreely);
        // A replacement must not meet the old processes of its replica in another library. They are killed during the delay.
        let is_at_once = rank.had_settled && self.tied_replica_size.is_none_or(|it| it == 1);
        let delay = if is_at_once { Duration::ZERO } else { RESTART_DELAY };
        let next;
        (rank.state, next) = match fate {
            Fate::Leave => (State::Idle, ""),
            Fate::Fail => (State::Failed, "; it is too late to start it again"),
            _ if is_free || rank.budget.spend(self.began.elapsed()) => {
                (State::Due(Instant::now() + delay), "; starting it again")
            }
            _ => (State::GivenUp, "; any others go on"),
        };
        let status = *rank.exits.last().expect("a rank asks after an exit");
        say(&format!("rank {number} {}{next}", describe(status)));
        if matches!(rank.state, State::Due(_)) && !rank.is_excused {
            self.doom_mates(&(number..number + 1), false);
        }
    }

    /// The program has begun another job, which needs every rank.
    pub fn revive(&mut self) {
        for rank in &mut self.ranks {
            (rank.was_out, rank.has_looked_ahead) = (false, false);
            if matches!(rank.state, State::Idle | State::Failed)
                && rank.budget.spend(self.began.elapsed())
            {
                say(&format!("starting rank {} again, for the next job", rank.number));
                rank.state = State::Due(Instant::now());
            }
        }
    }

    /// The job has finished, and only a process can find out whether the program has another. Each idle rank gets one try.
    pub fn look_ahead(&mut self) {
        for rank in self.ranks.iter_mut().filter(|it| matches!(it.state, State::Idle)) {
            if !std::mem::replace(&mut rank.has_looked_ahead, true)
                && rank.budget.spend(self.began.elapsed())
            {
                say(&format!("starting rank {} again, in case another job follows", rank.number));
                rank.state = State::Due(Instant::now());
            }
        }
    }

    /// The ranks `gone` have failed, or `have_moved` to another host. Those that would wait for them in another library
    /// have to start again too. After a move, so do those that are starting, and may look for a store on the old host: a
    /// store is always with a lower rank.
    pub fn doom_mates(&mut self, gone: &Range<Number>, have_moved: bool) {
        let replicas = |size| gone.start / size..=(gone.end - 1) / size;
        for Rank { number, state, .. } in &mut self.ranks {
            let is_mate = self
                .tied_replica_size
                .is_some_and(|size| replicas(size).contains(&(*number / size)));
            if let State::Running(process) = state {
                let is_lost = have_moved && gone.start < *number;
                if process.doomed_since.is_none()
                    && if process.jobs.is_empty() { is_lost } else { is_mate }
                {
                    let gone = Numbers(gone.clone().collect());
                    say(&format!("rank {number} has to start again, to meet the new {gone}"));
                    process.doomed_since = Some(Instant::now());
                }
            }
        }
    }

    pub fn handle_joined(&mut self, job: &str, joined: &Numbers, too_late: &Numbers) {
        for rank in self.ranks.iter_mut().filter(|it| joined.0.contains(&it.number)) {
            if let State::Running(process) = &mut rank.state {
                let took = process.jobs.is_empty().then(|| process.began.elapsed());
                rank.slowest_start = rank.slowest_start.max(took);
                process.joined_at.get_or_insert_with(Instant::now);
                process.jobs.insert(job.to_owned());
                process.is_too_late = too_late.0.contains(&rank.number);
            }
        }
    }

    /// Kills the ranks that are hung or doomed. The last copy of a shard is never killed.
    ///
    /// No agent sees a replacement that hangs before `init`. It gets twice its rank's slowest start, and `hang_timeout`. So
    /// each try gets longer than the last, and a start that has only become slow succeeds in the end.
    pub fn follow(&mut self, reports: &[&Report], hang_timeout: Duration) {
        let tied = reports.iter().find_map(|it| it.tied_replica_size);
        self.tied_replica_size = tied.or(self.tied_replica_size);
        let mut settings = reports.iter().filter_map(|it| it.orders.record.settings());
        let may_restart = !self.is_stopping && self.ranks[0].budget.limit() > 0;
        if self.standbys.is_none() && may_restart && settings.any(|it| it.replica_size.is_some()) {
            self.standbys = Program::parse(&self.command).map(Standbys::new);
        }
        for Rank { number, state, slowest_start, ends_by, .. } in &mut self.ranks {
            let count =
                |by| reports.iter().filter(|it| it.ends_by.contains(&(*number, by))).count();
            if count(EndsBy::PreEmption) > 0 {
                *ends_by = Some(EndsBy::PreEmption);
            } else if !reports.is_empty() {
                *ends_by = Some(EndsBy::Itself).filter(|&it| count(it) == reports.len());
            }
            let State::Running(process) = state else { continue };
            let orders = || reports.iter().map(|it| &it.orders);
            let is_overdue = |it: Duration| process.began.elapsed() > 2 * it + hang_timeout;
            let is_awaited = process.jobs.is_empty() && orders().any(|it| it.verdict.is_none());
            let is_hung = is_awaited && slowest_start.is_some_and(is_overdue)
                || orders().any(|it| it.hung.iter().any(|hung| hung.rank == *number));
            // With no agent to ask, any rank that has joined may have the last copy.
            let is_precious = orders().any(|it| it.last_copies.0.contains(number))
                || reports.is_empty() && !process.jobs.is_empty();
            if is_hung && process.hung_since.is_none() {
                let next = match is_precious {
                    true => "It has the last copy of its shard, so the job waits for it",
                    false => "Killing it. If it was only busy, raise --hang-timeout",
                };
                say(&format!("rank {number} hangs. {next}"));
                process.lifeline.signal_all(&process.child, STACK_SIGNAL);
            }
            process.hung_since = is_hung.then(|| process.hung_since.unwrap_or_else(Instant::now));
            let is_due = process.hung_since.is_some_and(|at| at.elapsed() >= STACK_WITHIN);
            // One that is still starting holds nothing. If it were spared, it could join, and be killed at work.
            let spared = if process.jobs.is_empty() { Duration::ZERO } else { NEWS_WITHIN };
            let is_doomed = process.doomed_since.is_some_and(|at| at.elapsed() >= spared);
            if (is_due || is_doomed) && !is_precious {
                process.lifeline.signal(&process.child, Signal::KILL);
            }
        }
    }

    /// The job has ended, without the ranks `out`. No rank is started again, unless the program begins another job.
    pub fn handle_end(&mut self, out: &[Number]) {
        for rank in &mut self.ranks {
            rank.was_out = out.contains(&rank.number) && !rank.has_succeeded();
            if matches!(rank.state, State::Due(_)) {
                rank.state = State::Idle;
            }
        }
    }

    /// Kills the ranks that were not in the job when it ended, and would wait in vain for another. The others may be saving.
    pub fn kill_newcomers(&self) {
        self.ranks.iter().filter(|it| !it.has_joined()).for_each(|it| it.signal(Signal::KILL));
    }

    /// Kills the ranks that the job has finished without.
    pub fn kill_those_out(&self) {
        self.ranks.iter().filter(|it| it.was_out).for_each(|it| it.signal(Signal::KILL));
    }

    pub fn signal(&self, signal: Signal) {
        self.ranks.iter().for_each(|rank| rank.signal(signal));
    }

    /// Starts no rank any more.
    pub fn stop(&mut self) {
        (self.is_stopping, self.standbys) = (true, None);
        for rank in self.ranks.iter_mut().filter(|it| it.process().is_none()) {
            rank.state = State::Ended;
        }
    }

    /// Says how each rank ended, and returns the exit code of the first that failed for good.
    pub fn report(&self) -> Option<u8> {
        let mut endings = Vec::<(String, Vec<u32>)>::new();
        for rank in self.ranks.iter().filter(|it| !it.exits.is_empty()) {
            let ending = rank.ending();
            match endings.iter_mut().find(|(other, _)| *other == ending) {
                Some((_, ranks)) => ranks.push(rank.number),
                None => endings.push((ending, vec![rank.number])),
            }
        }
        for (ending, ranks) in endings {
            say(&format!("{}: {ending}", Numbers(ranks)));
        }
        self.ranks.iter().find_map(Rank::failure)
    }
}

/// What starts a rank's process, but for its lifeline and its standard streams.
fn command(
    words: &[OsString],
    variables: &Variables,
    key: Option<&str>,
    budget: Budget,
) -> Command {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).envs(variables.iter().cloned());
    // torchrun's name for it. A rank reads it to learn that it will be restarted if it fails.
    command.env("TORCHELASTIC_MAX_RESTARTS", budget.limit().to_string());
    command.env_remove(KEY_VARIABLE);
    if let Some(key) = key {
        command.env(KEY_VARIABLE, key);
        command.env(STACK_SIGNAL_VARIABLE, STACK_SIGNAL.as_raw().to_string());
    }
    // Give each rank its own process group, so that it gets Ctrl-C once, from us, and not also from the terminal.
    command.process_group(0);
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command
}

fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal().and_then(signal_name)) {
        (Some(0), _) => "finished".to_owned(),
        (Some(code), _) => format!("failed with exit code {code}"),
        (None, name) => format!("died of {}", name.unwrap_or("a signal")),
    }
}
