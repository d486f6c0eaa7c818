//! The name of a launch on the hosts of a hostfile.
//!
//! Launchers that have one name are one launch, so starting a launcher again under its name is a repair. A name that each
//! host derived from the command would make two launches of that command one job, and sum them together. So the name is
//! made once, by whatever starts all of the launchers: the user, Slurm, or [`via`](super::via).

use std::ffi::OsString;
use std::fs::File;
use std::io::ErrorKind;

use anyhow::{bail, ensure};
use driftsum_ipc::variables::given;
use driftsum_ipc::{fingerprint, random};

use super::hostfile::Host;

const HOW_TO_NAME: &str = "Either set DRIFTSUM_JOB to the same value on every host, and to a new \
    one for each launch; or type the command once with `--via ssh`, which makes a name and starts \
    every host's launcher";

/// 128 random bits, in hexadecimal.
pub fn unique() -> String {
    format!("{:032x}", u128::from_ne_bytes(random()))
}

/// A name that no other launch has.
pub fn draw() -> String {
    format!("run-{}", unique())
}

/// The name that this launcher shares with those of the other `hosts`.
pub fn of_launch(hosts: &[Host], command: &[OsString]) -> anyhow::Result<String> {
    if let Some(name) = given("DRIFTSUM_JOB") {
        return Ok(name);
    }
    if hosts.len() == 1 {
        return Ok(draw());
    }
    let Some(step) = slurm_step(hosts.len()) else {
        bail!(
            "a launch on several hosts needs a name, or it could be summed with another launch. \
             {HOW_TO_NAME}"
        );
    };
    // A step's script may launch several commands.
    let addresses = Vec::from_iter(hosts.iter().map(|host| &host.address));
    let name = format!("slurm-{step}-{}", fingerprint(&format!("{addresses:?}{command:?}")));
    ensure!(
        is_first_in_task(&name),
        "this Slurm step has launched this command before, and the two launches could be summed \
         together. Give each its own `srun`. {HOW_TO_NAME}"
    );
    Ok(name)
}

/// Slurm's job, restart count and step, if the step has one task for each host, and so has started all launchers.
fn slurm_step(hosts: usize) -> Option<String> {
    given("SLURM_STEP_NUM_TASKS").filter(|tasks| *tasks == hosts.to_string())?;
    let restarts = given("SLURM_RESTART_COUNT").unwrap_or("0".to_owned());
    Some(format!("{}.{restarts}.{}", given("SLURM_JOB_ID")?, given("SLURM_STEP_ID")?))
}

/// Slurm starts a task once. But a task that is a script may start several launchers, so each of those leaves an empty file.
fn is_first_in_task(name: &str) -> bool {
    let Some(script) = given("SLURM_TASK_PID").filter(|it| *it != std::process::id().to_string())
    else {
        return true;
    };
    let claim = File::create_new(format!("/dev/shm/driftsum-{name}-{script}"));
    !claim.is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
}
