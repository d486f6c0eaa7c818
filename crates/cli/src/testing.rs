//! Hands a subcommand to `driftsum-testing`, which holds the lab and the simulator.
//!
//! This executable is also the agent that runs on every production host, so it links neither.

use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::process::CommandExt;
use std::process::Command;

const PROGRAM: &str = "driftsum-testing";

/// Whether a command line runs one of its subcommands, or asks for `help` on one.
pub fn serves(arguments: &[OsString]) -> bool {
    let subcommand = arguments.iter().find(|word| *word != "help");
    subcommand.is_some_and(|word| ["demo", "lab", "sim"].iter().any(|name| word == name))
}

/// Replaces this process with the `driftsum-testing` beside it, or else with the one on the PATH.
/// Returns only if that fails.
pub fn exec(arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> anyhow::Error {
    let program = driftsum_ipc::find_program(PROGRAM, 1);
    // Usage messages show argv[0], and the lab looks for Python beside it.
    let name = env::args_os().next().unwrap_or_default();
    let error = Command::new(program).arg0(name).args(arguments).exec();
    anyhow::anyhow!(
        "this command needs `{PROGRAM}`, beside `driftsum` or on the PATH: {error}. \
         `pip install` provides it, and so does `cargo build --package {PROGRAM}`"
    )
}
