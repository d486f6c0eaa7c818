//! The `driftsum` command.

mod bench;
mod check;
mod known_jobs;
mod nccl_check;
mod own_job;
mod run;
mod status;
mod testing;
mod timeline;

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// All-reduce that keeps its speed when links or ranks fall behind.
#[derive(Parser)]
#[command(name = "driftsum", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Sum on several hosts of this machine, with a late rank, a slow link and a crash.
    Demo,
    /// Start ranks, and keep the rest running when one dies.
    Run(run::Args),
    /// Run a scenario on a shaped cluster, check every promise, and report wait against floor.
    Lab,
    /// Run the real protocol code on a simulated network, from a seed.
    Sim,
    /// Before a job: time every NIC, and name a dead or slow one, a wrong MTU, a blocked port or an absent host.
    Check(check::Args),
    /// Time all-reduces on the cluster that this is launched on, and check every answer.
    Bench(bench::Args),
    /// Ask any host how its whole job is doing: members, slow links, late ranks, stuck steps.
    Status(status::Args),
    /// Show where the time of a job's latest training steps went, and whom they waited for.
    Timeline(timeline::Args),
    /// Tell a job that waits for a host that the host is dead.
    Evict(status::evict::Args),
    /// Take a live host out of its job at a commit, and give its ranks to a spare.
    Drain(status::drain::Args),
    /// Check the bytes of the plugin for NCCL, and time each NIC with each GPU. Launch it as one rank on each of two hosts.
    NcclCheck,
    /// Serve one host's ranks. The first of them starts this.
    #[command(hide = true)]
    Agent,
    /// End a killed launcher's ranks. The launcher starts this.
    #[command(hide = true)]
    Watchdog,
}

fn main() -> ExitCode {
    dispatch().unwrap_or_else(|error| {
        warn(format_args!("driftsum: {error:#}"));
        ExitCode::FAILURE
    })
}

fn dispatch() -> anyhow::Result<ExitCode> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1));
    if testing::serves(&arguments) {
        return Err(testing::exec(arguments));
    }
    match Cli::parse().command {
        Command::Agent => Ok(driftsum_agent::main()),
        Command::Watchdog => Ok(run::watchdog::main()),
        Command::Check(args) => check::main(&args),
        Command::Bench(args) => bench::main(args),
        Command::Status(args) => status::main(&args),
        Command::Timeline(args) => timeline::main(&args),
        Command::Evict(args) => status::evict::main(&args),
        Command::Drain(args) => status::drain::main(&args),
        Command::NcclCheck => nccl_check::main(),
        Command::Run(args) => run::main(args),
        // These variants exist to be listed by `--help`.
        Command::Demo | Command::Lab | Command::Sim => Err(testing::exec(arguments)),
    }
}

/// Like `eprintln!`, but survives a closed stream, and makes a single write because ranks may share the stream.
fn warn(line: impl Display) {
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}
