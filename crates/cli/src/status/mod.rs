//! `driftsum status`: asks one host about its whole job.

pub mod drain;
pub mod evict;
pub mod finder;
mod text;
mod verdict;

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use driftsum_protocol::health::Status;

pub use self::text::{dead_nics, section};
use crate::warn;

const WATCH_EVERY: Duration = Duration::from_secs(1);
const LOOKUP_TIME: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// The exit code for a job with something wrong. 1 means that no host answered, and 2 a mistake in the arguments.
pub const UNHEALTHY: u8 = 3;

/// The options of `driftsum status`.
#[derive(clap::Args)]
#[command(
    after_help = "It finds your jobs of `driftsum run` on this machine, and those of the Slurm recipe. For any other, set the job's DRIFTSUM_TOKEN, and DRIFTSUM_PORT if it has one. DRIFTSUM_JOB chooses among jobs."
)]
pub struct Args {
    /// Any host of the job, as `addr[:port]` [default: this machine, or else DRIFTSUM_SEEDS]
    #[arg(value_name = "ADDR")]
    address: Option<String>,

    /// Print one line of JSON, and exit with 0 whatever it says. Its field `wrong` has the verdict.
    #[arg(long)]
    json: bool,

    /// Ask again every second, until interrupted.
    #[arg(long)]
    watch: bool,
}

/// Fails if something is wrong with the job, except with `--json`, whose reader judges for itself.
pub fn main(args: &Args) -> anyhow::Result<ExitCode> {
    let mut status = ask(args)?;
    while print(args, &mut status).is_ok() && args.watch {
        status = loop {
            std::thread::sleep(WATCH_EVERY);
            match ask(args) {
                Ok(status) => break status,
                Err(error) => warn(format_args!("driftsum: {error:#}")),
            }
        };
    }
    let is_fine = args.json || args.watch || verdict::wrong(&status).is_empty();
    Ok(if is_fine { ExitCode::SUCCESS } else { UNHEALTHY.into() })
}

fn ask(args: &Args) -> anyhow::Result<Status> {
    Ok(finder::find(args.address.as_deref(), !args.watch)?.1)
}

/// Asks DNS for the names of the dead hosts that the agent knows only by their addresses.
fn look_up_names(status: &mut Status) {
    let hosts = status.hosts.iter_mut().filter(|it| it.name.is_none() && it.last_name.is_none());
    let lookups = Vec::from_iter(hosts.filter_map(|host| {
        let (ip, (sender, receiver)) = (host.last_address?.ip(), std::sync::mpsc::channel());
        // A lookup can't be cancelled, so it gets a thread that can be left behind.
        std::thread::Builder::new()
            .spawn(move || sender.send(dns_lookup::lookup_addr(&ip)))
            .ok()?;
        Some((host, receiver))
    }));
    let deadline = Instant::now() + LOOKUP_TIME;
    for (host, receiver) in lookups {
        let answer = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        host.last_name = answer.ok().and_then(Result::ok);
    }
}

fn print(args: &Args, status: &mut Status) -> io::Result<()> {
    #[derive(serde::Serialize)]
    struct Line<'a> {
        #[serde(flatten)]
        status: &'a Status,
        wrong: Vec<&'static str>,
    }
    look_up_names(status);
    let mut out = io::stdout().lock();
    if args.json {
        let line = Line { status, wrong: verdict::wrong(status) };
        return writeln!(out, "{}", serde_json::to_string(&line)?);
    }
    let (before, after) = match args.watch {
        true if out.is_terminal() => (CLEAR_SCREEN, ""),
        true => ("", "\n"),
        false => ("", ""),
    };
    write!(out, "{before}{}{after}", text::describe(status, SystemTime::now()))
}
