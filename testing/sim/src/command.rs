//! `driftsum sim`.

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use driftsum_lab::scenario::{Each, Scenario, generate};
use indicatif::ProgressBar;
use tracing::Level;

use crate::faults::{Family, run_seed, sweep};
use crate::speed::{Machines, Timed, run_apart, run_scenario};
use crate::trace::say;

/// The command's arguments.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Time this lab scenario. Without one, draw clusters and faults from seeds, and check every promise.
    #[arg(group = "timed")]
    scenario: Option<PathBuf>,
    /// Time the scenario that `driftsum lab --random` draws from this seed.
    #[arg(long, value_name = "SEED", group = "timed")]
    random: Option<u32>,
    /// Time the scenario that `driftsum lab --rough` draws from this seed.
    #[arg(long, value_name = "SEED", group = "timed")]
    rough: Option<u32>,
    /// Run this one seed, and print what happens. For a scenario, it seeds the jitter.
    #[arg(long)]
    seed: Option<u64>,
    /// How much to print of one run: `info` (faults), `debug` (ranks and nodes) or `trace` (every packet).
    #[arg(long, value_name = "LEVEL", conflicts_with = "seeds")]
    log: Option<Level>,

    /// Which kind of job to draw. The seeds are then counted from this family's first.
    #[arg(long, value_enum, default_value = "plain")]
    #[arg(conflicts_with_all = ["timed", "seed"], help_heading = "Many seeds")]
    family: Family,
    /// Run these seeds.
    #[arg(long, value_name = "A..B", value_parser = range, default_value = "0..1000")]
    #[arg(conflicts_with_all = ["timed", "seed"], help_heading = "Many seeds")]
    seeds: Range<u64>,
    /// How many seeds to run at once. [default: one a core]
    #[arg(long, short, help_heading = "Many seeds")]
    jobs: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 20, help_heading = "Many seeds")]
    most_failures: usize,
    /// List the protocol's log statements, and in how many seeds each ran.
    #[arg(long, help_heading = "Many seeds")]
    marks: bool,

    /// Run only this many of the scenario's steps.
    #[arg(long, requires = "timed", help_heading = "A scenario")]
    steps: Option<u64>,
    /// Override a key of the scenario, such as `buckets=8`. May be given several times.
    #[arg(long = "set", value_name = "KEY=VALUE", requires = "timed", help_heading = "A scenario")]
    changes: Vec<String>,
    /// Give every NIC this speed.
    #[arg(long, requires = "timed", help_heading = "A scenario")]
    rail_mbit: Option<NonZero<u32>>,
    /// Give the scenario this many hosts, if it has fewer.
    #[arg(long, requires = "timed", help_heading = "A scenario")]
    #[arg(value_parser = clap::value_parser!(u16).range(..=16384))]
    hosts: Option<u16>,
    /// Simulate a sharded job's independent sets of hosts each by itself, on all cores.
    #[arg(long, requires = "timed", conflicts_with_all = ["account", "log"], help_heading = "A scenario")]
    apart: bool,
    /// Also show how busy each host was through this step's wait.
    #[arg(long, value_name = "STEP", requires = "account", help_heading = "A scenario")]
    timeline: Option<u64>,
    #[command(flatten, next_help_heading = "A scenario")]
    machines: Machines,
}

impl Args {
    fn cores(&self) -> usize {
        self.jobs.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get)
    }
}

pub(crate) fn range(text: &str) -> Result<Range<u64>, String> {
    let (start, end) = text.split_once("..").ok_or("expected a range, such as 0..1000")?;
    let number = |text: &str| text.replace('_', "").parse().map_err(|error| format!("{error}"));
    Ok(number(start)?..number(end)?)
}

/// Runs the command.
pub fn main(args: Args) -> Result<ExitCode, driftsum_lab::Error> {
    let file = args.scenario.as_deref().map(Scenario::load).transpose()?;
    let random = args.random.map(|seed| generate::speed(seed.into()));
    let rough = args.rough.map(|seed| generate::rough(seed.into()));
    let passed = match (file.or(random).or(rough), args.seed) {
        (Some(scenario), _) => {
            let scenario = scenario.with(&args.changes)?;
            if scenario.transactions {
                let why =
                    "the simulator times only plain jobs. Use `driftsum lab` for `transactions`";
                return Err(driftsum_lab::Error::Scenario(why.into()));
            }
            time(scenario, &args).map_err(|why| driftsum_lab::Error::Scenario(why.into()))?
        }
        (None, Some(seed)) => replay(seed, args.log.unwrap_or(Level::DEBUG)),
        (None, None) => search(&args),
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn time(mut scenario: Scenario, args: &Args) -> Result<bool, &'static str> {
    scenario.steps = scenario.steps.min(args.steps.unwrap_or(u64::MAX));
    if let Some(mbit) = args.rail_mbit {
        scenario.rail_mbit = Each::Same(mbit.get().into());
    }
    if let Each::Same(_) = scenario.ranks_per_host {
        scenario.hosts = scenario.hosts.max(args.hosts.unwrap_or(0).into());
    }
    say(Timed::HEADING);
    let seed = args.seed.unwrap_or(scenario.seed);
    let show = |step: &Timed| {
        say(step);
        if let Some(account) = &step.account {
            say(account);
            if args.timeline == Some(step.step) {
                say(account.timeline());
            }
        }
    };
    let report = if args.apart {
        let report = run_apart(&scenario, &args.machines, seed, args.cores())?;
        report.steps.iter().for_each(show);
        report
    } else {
        run_scenario(&scenario, &args.machines, seed, args.log, show)
    };
    say(&report);
    Ok(report.stopped.is_none())
}

fn replay(seed: u64, level: Level) -> bool {
    let run = run_seed(seed, Some(level));
    say(format_args!("{} steps, {} views, {} events", run.steps, run.views, run.events));
    match &run.outcome {
        Ok(ending) => say(format_args!("seed {seed} passed at {:.3?}: {ending:?}", run.end)),
        Err(violation) => say(format_args!("seed {seed} failed at {:.6?}: {violation}", run.end)),
    }
    run.outcome.is_ok()
}

fn search(args: &Args) -> bool {
    let cores = args.cores();
    let bar = ProgressBar::new(args.seeds.end.saturating_sub(args.seeds.start));
    let (started, seeds) = (Instant::now(), args.family.seeds(args.seeds.clone()));
    let total = sweep(seeds, cores, args.most_failures, |seed, run| {
        bar.inc(1);
        if let Err(violation) = &run.outcome {
            let text = violation.to_string();
            bar.suspend(|| {
                say(format_args!("seed {seed}: {:.200}", text.lines().next().unwrap_or("")))
            });
        }
    });
    bar.finish_and_clear();
    for (mark, seeds) in total.marks.iter().filter(|_| args.marks) {
        say(format_args!("{seeds:9} {mark}"));
    }
    say(format_args!("{total}. It took {:.1?} on {cores} cores.", started.elapsed()));
    if let Some(seed) = total.failures.keys().next() {
        say(format_args!("To see what happened: driftsum sim --seed {seed}"));
    }
    total.failures.is_empty()
}
