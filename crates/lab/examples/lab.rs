//! The lab on its own, without building the library: enough for `--library gloo` or `mpi`.

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: driftsum_lab::lab::Args,
}

fn main() -> ExitCode {
    driftsum_lab::lab::run(Command::parse().args).unwrap_or_else(|error| {
        eprintln!("error: {error}");
        ExitCode::from(2)
    })
}
