//! `driftsum drain`: takes a live host out of its job, if that costs no attempt and no state.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use driftsum_agent::status::AskError;

use super::evict::seat_of;
use super::finder;

/// How long the host's ranks have to exit once they have been told to.
const GONE_WITHIN: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How often the request is made again if its answer is lost.
const MOST_REPEATS: u32 = 10;

/// The exit code if the host may yet leave. 1 promises that nothing has changed.
const UNKNOWN: u8 = 3;

/// The options of `driftsum drain`.
#[derive(clap::Args)]
#[command(
    after_help = "The host leaves at the job's next commit, and a spare takes its ranks if one is free. This returns once the host has gone. The job is found as for `driftsum status`."
)]
pub struct Args {
    /// The host, by its name or address, or by its place in the hostfile, from 0.
    #[arg(value_name = "HOST")]
    host: String,

    /// A live host of the job, as `addr[:port]` [default: this machine, or else DRIFTSUM_SEEDS]
    #[arg(long, value_name = "ADDR")]
    ask: Option<String>,
}

/// Fails, and leaves the job as it was, if that would stall or lose state without the host.
pub fn main(Args { host, ask }: &Args) -> anyhow::Result<ExitCode> {
    let (any, status) = finder::find(ask.as_deref(), true)?;
    let seat = seat_of(host, &status)?;
    let line = status.hostfile.get(seat as usize).context(
        "only a host under `driftsum run --hostfile` with `--restart` or `--restart-job` can be drained",
    )?;
    let agent = any.reach(line, seat, &status).with_context(|| {
        format!("{host} does not answer. If it is dead for sure, say so with `driftsum evict`")
    })?;
    // The agent keeps a request whose answer is lost, and gives the same answer to the next.
    let mut answer = agent.drain();
    for _ in 0..MOST_REPEATS {
        if !matches!(answer, Ok(()) | Err(AskError::Refused(_))) {
            std::thread::sleep(LOOK_EVERY);
            answer = agent.drain();
        }
    }
    match answer {
        Ok(()) => {}
        Err(AskError::Refused(why)) => bail!("cannot drain {host}: {why}"),
        Err(error) => {
            return unknown(&format!(
                "{host} was asked to leave, and its answer is lost: {error}. See `driftsum status`"
            ));
        }
    }
    let granted = Instant::now();
    while any.reach(line, seat, &status).is_some() {
        if granted.elapsed() >= GONE_WITHIN {
            return unknown(&format!(
                "the ranks of {host} have had SIGTERM, but still run. The host leaves once they exit"
            ));
        }
        std::thread::sleep(LOOK_EVERY);
    }
    crate::warn(format_args!("driftsum: {host} has left the job"));
    Ok(ExitCode::SUCCESS)
}

fn unknown(why: &str) -> anyhow::Result<ExitCode> {
    crate::warn(format_args!("driftsum: {why}"));
    Ok(ExitCode::from(UNKNOWN))
}
