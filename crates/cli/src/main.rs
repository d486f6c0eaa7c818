//! The `driftsum` command.

mod run;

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
    /// Start ranks, and keep the rest running when one dies.
    Run(run::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Run(args) => run::main(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("driftsum: {error:#}");
        ExitCode::FAILURE
    })
}
