//! Runs a scenario on real processes, and records what happens.

pub mod bare;
mod command;
mod control;
mod injector;
mod launch;
mod listener;
mod mpi;
mod processes;
mod recorder;
mod starver;

use std::ffi::OsString;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::data::Data;
use crate::error::{Context, Result};
use crate::fabric::Fabric;
use crate::record::{Record, Traffic, now};
use crate::sandbox;
use crate::scenario::{Fault, Scenario};
use bare::Bare;
use control::ControlFile;
use injector::Injector;
use launch::Ranks;
use listener::{Message, RankEvent};
use processes::ProcessScanner;
use recorder::Recorder;

/// How long stragglers and ranks that are closing get, once the last step has completed.
const WIND_DOWN_S: f64 = 20.0;
/// Added to the longest standstill that the scenario could explain, before it is called a hang.
const HANG_MARGIN_S: f64 = 30.0;
const TICK_S: f64 = 0.05;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Library {
    Driftsum,
    /// PyTorch's Gloo, with a process group for each rail
    Gloo,
    /// Open MPI over every rail, with its own choice of algorithm
    Mpi,
    /// Open MPI over every rail, told to use its ring
    MpiRing,
    /// Plain sockets that move the same bytes and sum nothing: the most that TCP can do here
    Tcp,
}

impl fmt::Display for Library {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Driftsum => "Driftsum",
            Self::Gloo => "Gloo",
            Self::Mpi => "Open MPI",
            Self::MpiRing => "Open MPI's ring",
            Self::Tcp => "Bare TCP",
        })
    }
}

/// A scenario, and how to run it.
#[derive(Clone)]
pub struct Job {
    pub scenario: Scenario,
    pub library: Library,
    pub python: PathBuf,
    /// Whether ranks borrow their results, in place of having them written to their buffers.
    pub borrow: bool,
    /// Where to keep every process's whole output.
    pub logs: Option<PathBuf>,
    /// The user's own rank program and its arguments. Empty for the lab's.
    pub command: Vec<OsString>,
}

impl Job {
    pub fn new(mut scenario: Scenario, library: Library, python: PathBuf) -> Self {
        if library != Library::Driftsum {
            // Other libraries add in orders of their own, and are to be checked bit for bit too.
            scenario.data = Data::Whole;
        }
        Self { scenario, library, python, borrow: false, logs: None, command: Vec::new() }
    }

    pub fn run(&self) -> Result<Record> {
        self.in_sandbox(|folder, fabric| match self.library {
            Library::Tcp => self.move_bytes(folder, fabric),
            _ => self.supervise(folder, Some(fabric)),
        })
    }

    /// Runs `command` as the ranks, and returns what went wrong with them.
    pub fn run_command(&self) -> Result<Vec<String>> {
        self.in_sandbox(|folder, fabric| command::supervise(self, folder, fabric))
    }

    fn in_sandbox<T: Serialize + DeserializeOwned>(
        &self,
        work: impl FnOnce(&Path, &Fabric) -> Result<T>,
    ) -> Result<T> {
        sandbox::run(|| {
            let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).context("reading limits")?;
            setrlimit(Resource::RLIMIT_NOFILE, most, most).context("raising limits")?;
            let folder = Path::new(sandbox::SCRATCH).join("lab");
            std::fs::create_dir(&folder).context("making a scratch folder")?;
            work(&folder, &Fabric::build(&self.scenario)?)
        })
    }

    /// Runs with all hosts on loopback, for a machine that allows no namespaces. Only faults of
    /// single ranks have any effect.
    pub fn run_on_loopback(&self) -> Result<Record> {
        self.supervise(tempfile::tempdir().context("making a scratch folder")?.path(), None)
    }

    fn supervise(&self, folder: &Path, fabric: Option<&Fabric>) -> Result<Record> {
        let scenario = &self.scenario;
        let control = ControlFile::create(folder, scenario)?;
        let messages = listener::listen(folder)?;
        let ranks = Ranks::prepare(self, folder, fabric)?;
        let scanner = ProcessScanner::new(scenario, fabric, &ranks);
        let progress = progress_bar(scenario);
        ranks.start_all()?;

        let injector = Injector::new(scenario, fabric, &ranks, &scanner, &control);
        let supervisor =
            Supervisor { scenario, ranks: &ranks, scanner: &scanner, control: &control, progress };
        let record =
            self.under_faults(fabric, injector, |steps| supervisor.run(&messages, steps))?;
        Ok(Record { logs: ranks.log_tails(), ..record })
    }

    fn move_bytes(&self, folder: &Path, fabric: &Fabric) -> Result<Record> {
        let bare = Bare::new(&self.scenario, fabric)?;
        let (trial_bytes, trial_drops) = fabric.totals()?;
        let control = ControlFile::create(folder, &self.scenario)?;
        let ranks = Ranks::prepare(self, folder, Some(fabric))?;
        let scanner = ProcessScanner::new(&self.scenario, Some(fabric), &ranks);
        let injector = Injector::new(&self.scenario, Some(fabric), &ranks, &scanner, &control);
        let record = self.under_faults(Some(fabric), injector, |steps| bare.run(steps))?;
        let (wire_bytes, drops) = (record.wire_bytes - trial_bytes, record.drops - trial_drops);
        Ok(Record { wire_bytes, drops, ..record })
    }

    /// Runs `work`, which tells the injector of each step, and adds what the network saw.
    fn under_faults(
        &self,
        fabric: Option<&Fabric>,
        injector: Injector,
        work: impl FnOnce(Sender<(u64, f64)>) -> Result<Record>,
    ) -> Result<Record> {
        thread::scope(|scope| {
            let (steps, reached) = mpsc::channel();
            let (sampling, stop) = mpsc::channel::<()>();
            let injector = scope.spawn(|| injector.run(reached));
            let sampler = scope.spawn(move || sample_traffic(&self.scenario, fabric, &stop));
            let record = work(steps);
            drop(sampling);
            let intervals = injector.join().expect("the injector doesn't panic")?;
            let traffic = sampler.join().expect("the sampler doesn't panic")?;
            let (wire_bytes, drops) = fabric.map_or(Ok((0, 0)), Fabric::totals)?;
            Ok(Record { intervals, traffic, wire_bytes, drops, ..record? })
        })
    }
}

/// Follows the ranks from step to step, and decides when the run is over.
struct Supervisor<'a> {
    scenario: &'a Scenario,
    ranks: &'a Ranks<'a>,
    scanner: &'a ProcessScanner<'a>,
    control: &'a ControlFile,
    progress: ProgressBar,
}

impl Supervisor<'_> {
    fn run(&self, messages: &Receiver<Message>, injector: Sender<(u64, f64)>) -> Result<Record> {
        let mut recorder = Recorder::new(self.scenario);
        let (mut progressed, mut next_tick, mut next_census) = (now(), 0.0, 0.0);
        loop {
            if let Ok(message) = messages.recv_timeout(Duration::from_secs_f64(TICK_S)) {
                // Calls that fail and are made again would otherwise keep a stuck job going for ever.
                use RankEvent::{Aborted, Call, Failed, Stopped};
                if !matches!(message.event, Call { .. } | Failed(_) | Aborted { .. } | Stopped(_)) {
                    progressed = now();
                }
                if !self.follow(&mut recorder, message, &injector)? {
                    break;
                }
            }
            if now() < next_tick {
                continue;
            }
            next_tick = now() + TICK_S;
            if now() > next_census && recorder.settled > 0 && recorder.finished.is_none() {
                next_census = now() + 1.0;
                recorder.record.agents.extend(self.scanner.agents());
            }
            self.enforce_duration(&mut recorder)?;
            if self.is_over(&mut recorder, progressed) {
                break;
            }
        }
        // What the last ranks said just before they ended may still be on its way.
        while let Ok(message) = messages.recv_timeout(Duration::from_secs_f64(TICK_S)) {
            recorder.add(message);
            if now() > next_tick + 1.0 {
                break;
            }
        }
        self.progress.finish_and_clear();
        Ok(recorder.record)
    }

    /// Returns false if the injector has given up.
    fn follow(
        &self,
        recorder: &mut Recorder,
        message: Message,
        injector: &Sender<(u64, f64)>,
    ) -> Result<bool> {
        let (reached, settled) = (recorder.reached, recorder.settled);
        if let RankEvent::Hello { rank, pid, .. } = message.event {
            self.ranks.introduce(rank, pid);
        }
        recorder.add(message);
        if recorder.settled > settled {
            // The timed steps lie between these two counts.
            if settled == 0 || recorder.settled == recorder.record.steps {
                recorder.record.agents.extend(self.scanner.agents());
            }
            self.control.settle(recorder.settled)?;
            if self.scenario.compute_ms > 0.0 || self.scenario.is_in_lockstep() {
                recorder.wake_ranks();
            }
            if self.scenario.duration_s.is_none() {
                self.progress.set_position(recorder.settled);
            }
        }
        Ok(recorder.reached.filter(|_| recorder.reached != reached).is_none_or(|step| {
            self.progress.set_message(format!("step {}", step.0));
            injector.send(step).is_ok()
        }))
    }

    /// Ends a run that has a duration, at a step that no rank has begun yet.
    fn enforce_duration(&self, recorder: &mut Recorder) -> Result<()> {
        let (Some(duration_s), Some((step, _))) = (self.scenario.duration_s, recorder.reached)
        else {
            return Ok(());
        };
        let elapsed_s = now() - recorder.began;
        self.progress.set_position(elapsed_s as u64);
        if elapsed_s > duration_s && recorder.record.steps == self.scenario.steps {
            let steps_a_second = (step as f64 / elapsed_s) as u64;
            recorder.record.steps = self.scenario.steps.min(step + 3 + steps_a_second);
            self.control.end_at(recorder.record.steps)?;
        }
        Ok(())
    }

    fn is_over(&self, recorder: &mut Recorder, progressed: f64) -> bool {
        let incidents = &mut recorder.record.incidents;
        incidents.extend(self.ranks.collect_crashes());
        let stuck = self.ranks.running();
        let all_ended = stuck.is_empty() && !self.ranks.are_all_struck();
        if all_ended || (!incidents.is_empty() && now() > progressed + 3.0) {
            return true;
        }
        let standstill_s = now() - progressed;
        let limit_s = match recorder.finished {
            Some(_) => WIND_DOWN_S,
            None => self.longest_standstill_s(),
        };
        if standstill_s > limit_s {
            let stuck = crate::show::list(&stuck);
            incidents.push(format!("hung: ranks {stuck} got no result for {limit_s:.0} s"));
        }
        standstill_s > limit_s
    }

    fn longest_standstill_s(&self) -> f64 {
        let delays = self.scenario.events.iter().map(|event| match event.fault {
            Fault::Late { delay_ms, .. } => delay_ms / 1e3,
            _ => 0.0,
        });
        let idle_s = self.scenario.compute_ms / 1e3 + delays.fold(0.0, f64::max);
        idle_s + self.scenario.timeout_s + HANG_MARGIN_S
    }
}

/// Samples the NICs' counters until `stop` is closed. The rate is high only if there is a reaction
/// time to measure, to save processor time and memory.
fn sample_traffic(
    scenario: &Scenario,
    fabric: Option<&Fabric>,
    stop: &Receiver<()>,
) -> Result<Vec<Traffic>> {
    let Some(fabric) = fabric else { return Ok(Vec::new()) };
    let times_reactions = scenario.duration_s.is_none()
        && scenario.events.iter().any(|event| matches!(event.fault, Fault::SlowRail { .. }));
    let least_s = if times_reactions { 0.002 } else { 0.025 };
    let nics = (scenario.hosts * scenario.rails) as f64;
    let (began, mut samples) = (now(), Vec::new());
    loop {
        samples.push(fabric.traffic()?);
        let period_s = (nics * 50e-6).max(least_s).max((now() - began) / 5000.0);
        if stop.recv_timeout(Duration::from_secs_f64(period_s)) != Err(RecvTimeoutError::Timeout) {
            return Ok(samples);
        }
    }
}

fn progress_bar(scenario: &Scenario) -> ProgressBar {
    let style = ProgressStyle::with_template("{elapsed:>4} {wide_bar} {percent:>3}%  {msg:24}");
    let bar = ProgressBar::new(scenario.duration_s.map_or(scenario.steps, |s| s as u64))
        .with_style(style.expect("the template is valid"))
        .with_message(format!("starting {} ranks", scenario.world_size()));
    bar.enable_steady_tick(Duration::from_millis(250));
    bar
}
