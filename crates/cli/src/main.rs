//! The `driftsum` command.

mod bench;
mod run;
mod status;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use driftsum_lab::{demo, lab, warn};
use driftsum_sim::command as sim;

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
    Demo(demo::Args),
    /// Start ranks, and keep the rest running when one dies.
    Run(run::Args),
    /// Run a scenario on a shaped cluster, check every promise, and report wait against floor.
    Lab(lab::Args),
    /// Run the real protocol code on a simulated network, from a seed.
    Sim(sim::Args),
    /// Time all-reduces on the cluster that this is launched on, and check every answer.
    Bench(bench::Args),
    /// Ask any host how its whole job is doing: members, slow links, late ranks, stuck steps.
    Status(status::Args),
    /// Serve one host's ranks. The first of them starts this.
    #[command(hide = true)]
    Agent,
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Demo(args) => demo::run(args).map_err(Into::into),
        Command::Agent => Ok(driftsum_agent::main()),
        Command::Bench(args) => bench::main(args),
        Command::Status(args) => status::main(&args),
        Command::Run(args) => run::main(args),
        Command::Lab(args) => lab::run(args).map_err(Into::into),
        Command::Sim(args) => sim::main(args).map_err(Into::into),
    };
    outcome.unwrap_or_else(|error| {
        warn(format_args!("driftsum: {error:#}"));
        ExitCode::FAILURE
    })
}
