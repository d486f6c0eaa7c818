//! `driftsum demo`: four short scenarios, told plainly.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::error::{Error, Result};
use crate::measure::floor::{in_force, nic_rate};
use crate::measure::{Step, Summary};
use crate::python;
use crate::record::Record;
use crate::run::{Job, Library};
use crate::scenario::{Direction, Scenario};
use crate::show::{list, ms, say, text, warn};

/// Slow enough links that two cores can fill them.
const CLUSTER: &str = "hosts = 6\nranks_per_host = 2\nrails = 4\nrail_mbit = 100\nbytes = 8000000";
const BAR_WIDTH: f64 = 44.0;

struct Scene {
    title: &'static str,
    keys: &'static str,
    needs_shaping: bool,
}

const SCENES: [Scene; 4] = [
    Scene {
        title: "One of a host's four NICs drops to a tenth of its speed, in the middle of a step",
        keys: "steps = 6\nevents = [
            { step = 0, after_ms = 100, kind = 'slow_rail', host = 2, rail = 1, factor = 0.1 },
        ]",
        needs_shaping: true,
    },
    Scene {
        title: "Nothing is wrong, so a ring is as good as can be, and Driftsum gains nothing",
        keys: "steps = 5",
        needs_shaping: false,
    },
    Scene {
        title: "A rank is late, a different one each step, and nobody is told which",
        keys: "steps = 5\nevents = [
            { step = 1, kind = 'late', ranks = [3], delay_ms = 500, for_steps = 1 },
            { step = 2, kind = 'late', ranks = [10], delay_ms = 500, for_steps = 1 },
            { step = 3, kind = 'late', ranks = [0], delay_ms = 500, for_steps = 1 },
            { step = 4, kind = 'late', ranks = [7], delay_ms = 500, for_steps = 1 },
        ]",
        needs_shaping: false,
    },
    Scene {
        title: "Rank 5 is killed in the middle of a step, and started again 1.5 s later",
        keys: "steps = 22\ncompute_ms = 200\nmax_missing = 2\npatience_s = 2\nexpect = 'survivors'
            events = [{ step = 3, after_ms = 5, kind = 'kill_rank', rank = 5, restart_s = 1.5 }]",
        needs_shaping: false,
    },
];

/// The options of `driftsum demo`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The interpreter for the ranks [default: the one beside this command, else python3]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
}

/// Runs the command. The exit code says whether every promise held.
pub fn run(args: Args) -> Result<ExitCode> {
    let python = args.python.unwrap_or_else(python::find);
    say("12 ranks on 6 hosts, all on this machine, sum 8 MB of gradients a step.")?;
    say("A step's wait runs from the last rank's call to the slowest rank's return.")?;
    say(
        "The floor is the least wait that the links allow. The ring is an ideal one, with no overhead.",
    )?;
    let (mut shaped, mut results) = (true, 0);
    for scene in &SCENES {
        if scene.needs_shaping && !shaped {
            continue;
        }
        say(format_args!("\n{}", scene.title))?;
        let scenario = Scenario::parse(&format!("{CLUSTER}\n{}", scene.keys))?;
        let job = Job::new(scenario, Library::Driftsum, python.clone());
        let record = match shaped.then(|| job.run()) {
            None => job.run_on_loopback(),
            Some(Err(why @ (Error::Namespaces(_) | Error::Network(_)))) => {
                say(format_args!(
                    "\n{why}\nGoing on without shaped links, and so without a slow one.\n"
                ))?;
                shaped = false;
                if scene.needs_shaping {
                    continue;
                }
                job.run_on_loopback()
            }
            Some(outcome) => outcome,
        }?;
        let summary = Summary::new(scene.title, &job, &record);
        if !summary.passed {
            warn(text::logs(&record) + &text::verdict(&summary));
            return Ok(ExitCode::FAILURE);
        }
        match job.scenario.events.iter().any(|event| event.fault.kills()) {
            true => print_members(&summary)?,
            false => print_waits(&job.scenario, &record, &summary, shaped)?,
        }
        results += summary.results_checked;
    }
    say(format_args!(
        "\nAll {results} results were checked: the exact sum, and the same bits on every rank."
    ))?;
    say("`driftsum lab` runs scenarios of your own, on Gloo and Open MPI too.")?;
    Ok(ExitCode::SUCCESS)
}

fn print_waits(
    scenario: &Scenario,
    record: &Record,
    summary: &Summary,
    shaped: bool,
) -> Result<()> {
    let (Some(wait), Some(floor), Some(step)) =
        (summary.wait_ms, summary.floor_ms, summary.steps.last())
    else {
        return Ok(());
    };
    let rows = [
        ("Driftsum, measured", wait.mean),
        ("the physical floor", floor.mean),
        ("a ring, calculated", ring_s(scenario, record, step) * 1e3),
    ];
    let rows = if shaped { &rows[..] } else { &rows[..1] };
    let longest = rows.iter().map(|row| row.1).fold(0.0, f64::max);
    for (label, wait_ms) in rows {
        let bar = "█".repeat((wait_ms / longest * BAR_WIDTH).round() as usize);
        say(format_args!("  {label} {:>8}  {bar}", ms(*wait_ms)))?;
    }
    Ok(())
}

/// The best that rings over the hosts could do, with one on each rail and an equal part of the
/// buffer each. A ring can't start without its last rank, and runs at its slowest link.
fn ring_s(scenario: &Scenario, record: &Record, step: &Step) -> f64 {
    let faults = in_force(scenario, &record.intervals, step.arrived);
    let nics = (0..scenario.hosts).flat_map(|host| (0..scenario.rails).map(move |r| (host, r)));
    let rates = nics.map(|nic| nic_rate(scenario, &faults, nic, Direction::Out));
    let bytes_a_nic = step.ideal_bytes as f64 / (scenario.hosts * scenario.rails) as f64;
    bytes_a_nic / rates.fold(f64::INFINITY, f64::min)
}

fn print_members(summary: &Summary) -> Result<()> {
    for steps in summary.steps.chunk_by(|a, b| a.missing == b.missing) {
        let numbers: Vec<_> = steps.iter().map(|step| step.step as usize).collect();
        let members = match steps[0].missing.as_slice() {
            [] => format!("all {} ranks", summary.ranks),
            missing => format!("all but rank {}, and every report says so", list(missing)),
        };
        say(format_args!("  steps {:6} sum {members}", list(&numbers)))?;
    }
    if let Some(gap) = summary.gap_ms {
        let (usual, longest) = (ms(gap.median), ms(gap.worst));
        say(format_args!("  Steps usually came {usual} apart, and never more than {longest}."))?;
    }
    Ok(())
}
