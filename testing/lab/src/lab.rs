//! `driftsum lab`.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use crate::error::{Context, Error, Result};
use crate::measure::Summary;
use crate::python;
use crate::run::{Job, Library};
use crate::scenario::{Collective, Scenario, generate};
use crate::show::{page, say, text, trace, warn};

/// The options of `driftsum lab`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario's file. With --chaos, the cluster and workload to use
    #[arg(required_unless_present_any = ["random", "rough", "chaos"])]
    scenario: Option<PathBuf>,
    /// Draw a cluster and moving stragglers from a seed
    #[arg(long, value_name = "SEED", conflicts_with_all = ["scenario", "chaos"])]
    random: Option<u32>,
    /// Draw the same on starved hosts, bonds, capped flows, slow spines or lossy sites
    #[arg(long, value_name = "SEED", conflicts_with_all = ["scenario", "random", "chaos"])]
    rough: Option<u32>,
    /// Draw crashes, pauses, partitions and slow links from a seed
    #[arg(long, value_name = "SEED")]
    chaos: Option<u32>,
    /// How long the chaos lasts
    #[arg(long, requires = "chaos", default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Run this many steps, whatever the scenario says
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    steps: Option<u32>,
    /// Override a key of the scenario, such as `buckets=8`. May be given several times
    #[arg(long = "set", value_name = "KEY=VALUE")]
    changes: Vec<String>,
    /// Borrow each result from shared memory, in place of having it written to the buffer
    #[arg(long)]
    borrow: bool,
    /// What to sum with
    #[arg(long, value_enum, default_value = "driftsum")]
    library: Library,
    /// The interpreter for the ranks [default: the one beside this command, else python3]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
    /// Print only one line, of the main figures
    #[arg(long, conflicts_with = "json")]
    brief: bool,
    /// Also print each step's wait, floor and faults
    #[arg(long, conflicts_with = "json")]
    table: bool,
    /// Write a page with each step's wait, the faults, and a heat map of NIC rates
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
    /// Write a trace that Perfetto opens
    #[arg(long, value_name = "FILE.json")]
    trace: Option<PathBuf>,
    /// Keep what each rank and its agent wrote, in this folder
    #[arg(long, value_name = "FOLDER")]
    logs: Option<PathBuf>,
    /// Print the scenario, and don't run it
    #[arg(long)]
    print: bool,
    /// Run this program as the ranks, in the scenario's cluster and under its faults. A rank prints
    /// the line `step N` to start the events up to step N
    #[arg(last = true, conflicts_with_all = ["library", "python", "json", "brief", "borrow", "table", "steps", "report", "trace"])]
    command: Vec<OsString>,
}

/// Runs the command. The exit code says whether the scenario passed.
pub fn run(args: Args) -> Result<ExitCode> {
    let (name, scenario) = args.scenario()?;
    if args.print {
        say(toml::to_string(&scenario).context("printing the scenario")?.trim_end())?;
        return Ok(ExitCode::SUCCESS);
    }
    let python = args.python.clone().unwrap_or_else(python::find);
    if (args.borrow || scenario.transactions) && args.library != Library::Driftsum {
        return Err(Error::Scenario("only Driftsum has borrowed results and transactions".into()));
    }
    let scatters = scenario.collective == Collective::ReduceScatter;
    if scatters && (args.borrow || args.library != Library::Driftsum) {
        return Err(Error::Scenario("`reduce_scatter` is for Driftsum, without --borrow".into()));
    }
    let (logs, borrow) = (args.logs.clone(), args.borrow);
    let job = Job { logs, borrow, ..Job::new(scenario, args.library, python) };
    if !args.command.is_empty() {
        let crashes = Job { command: args.command, ..job }.run_command()?;
        crashes.iter().for_each(warn);
        return Ok(if crashes.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    if !args.json && !args.brief {
        say(format_args!("{name}: {}\n{}\n", job.scenario.about, text::cluster(&job)))?;
    }
    let record = job.run()?;
    let summary = Summary::new(&name, &job, &record);
    if !summary.passed {
        text::logs(&record).lines().for_each(warn);
    }
    if args.table {
        say(text::steps(&summary))?;
    }
    match args.json {
        true => say(serde_json::to_string(&summary).context("writing JSON")?)?,
        false if args.brief => say(text::brief(&summary))?,
        false => say(text::summary(&summary))?,
    }
    if let Some(path) = &args.report {
        fs::write(path, page::render(&job, &record, &summary)?).context(path.display())?;
    }
    if let Some(path) = &args.trace {
        fs::write(path, trace::render(&job.scenario, &record)).context(path.display())?;
    }
    Ok(if summary.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn scenario(&self) -> Result<(String, Scenario)> {
        let file = self.scenario.as_deref().map(Scenario::load).transpose()?;
        let random =
            self.random.map(|seed| (format!("random-{seed}"), generate::speed(seed.into())));
        let rough = self.rough.map(|seed| (format!("rough-{seed}"), generate::rough(seed.into())));
        let (name, mut scenario) = match (file, random.or(rough), self.chaos) {
            (_, Some(drawn), _) => drawn,
            (file, _, Some(seed)) => {
                let cluster = file.unwrap_or_else(generate::chaos_cluster);
                let seconds = self.duration.as_secs_f64();
                (format!("chaos-{seed}"), generate::chaos(cluster, seed.into(), seconds))
            }
            (file, None, None) => {
                let name = self.scenario.as_deref().and_then(|path| path.file_stem());
                let file = file.ok_or_else(|| Error::Scenario("none was given".into()))?;
                (name.unwrap_or_default().to_string_lossy().into_owned(), file)
            }
        };
        scenario.steps = self.steps.map_or(scenario.steps, u64::from);
        Ok((name, scenario.with(&self.changes)?))
    }
}
