//! Starts the check's job, and names the hosts that don't come.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use driftsum::{Communicator, ErrorKind, Options};
use driftsum_ipc::variables::{self, given};
use driftsum_ipc::{RUN_VARIABLE, fingerprint, nodelist};
use driftsum_protocol::Rank;

use super::report::Report;
use super::{Args, Finding, Kind};
use crate::own_job;
use crate::run::hostfile;

const DEFAULT_WAIT: Duration = Duration::from_secs(30);

/// How long ranks wait for each other's trials, of which the failing ones take longest.
const CALL_TIMEOUT: Duration = Duration::from_secs(150);

/// Becomes `driftsum run -- driftsum check`. Returns only with an error.
pub fn launch(path: &Path, args: &Args) -> anyhow::Error {
    let command = || {
        let (hosts, itself) = (hostfile::read(path, 1)?, std::env::current_exe()?);
        let mut command = Command::new(&itself);
        command.arg("run").arg("--hostfile").arg(path);
        command.args(args.via.iter().map(|via| format!("--via={via}")));
        command.args(args.host_index.map(|index| format!("--host-index={index}")));
        let slots = Vec::from_iter(hosts.iter().map(|host| host.ranks.to_string())).join(",");
        command.arg("--").arg(itself).args(["check", "--slots", &slots]);
        command.args(args.wait.map(|wait| format!("--wait={}", wait.as_secs_f64())));
        command.args(args.json.then_some("--json"));
        // A job's name keeps two launches' sums apart. Those of two checks are the same, and nobody keeps them.
        if args.via.is_none() && given("DRIFTSUM_JOB").is_none() {
            command.env("DRIFTSUM_JOB", format!("check-{}", fingerprint(&format!("{hosts:?}"))));
        }
        anyhow::Ok(command)
    };
    command().map_or_else(|error| error, |mut command| command.exec().into())
}

/// The job and its options, or else the report on those who have not come.
pub fn join(args: &Args) -> anyhow::Result<Result<(Communicator, Options), Report>> {
    let timeout = given("DRIFTSUM_TIMEOUT").and_then(|text| variables::duration(&text));
    let wait = args.wait.unwrap_or(timeout.map_or(DEFAULT_WAIT, |it| it.min(DEFAULT_WAIT)));
    // The environment may be the real job's, but the check needs every host.
    let options = own_job::options()?.max_missing(0).set("max_slowdown", "off");
    let options = options.replacements(false).start_timeout(wait).timeout(CALL_TIMEOUT.max(wait));
    // Its replicas may need more ranks than the check has.
    let options =
        given("DRIFTSUM_REPLICA_SIZE").map_or(options.clone(), |_| options.replica_size(1));
    let world_size = options.agent_in(&given)?.0.settings.world_size;
    anyhow::ensure!(
        world_size > 1 || given(RUN_VARIABLE).or(given("SLURM_STEP_ID")).is_some(),
        "there is no other host to check. Give --hostfile, or launch this as you would the job"
    );
    match options.init() {
        Err(error) if error.kind() == ErrorKind::Timeout => {
            let hosts = hosts_of(error.ranks(), world_size, &args.slots).unwrap_or_default();
            let texts = hosts.into_iter().map(|host| format!("{host} has not been heard from"));
            let texts = texts.chain([error.to_string()]);
            let findings = texts.map(|text| Finding { kind: Kind::AbsentHost, text }).collect();
            Ok(Err(Report { findings, ..Report::default() }))
        }
        outcome => Ok(Ok((outcome?, options))),
    }
}

/// The names of the hosts of these ranks, if the launcher says which ranks each host has.
fn hosts_of(ranks: &[Rank], world_size: u32, slots: &[u32]) -> Option<Vec<String>> {
    let is_ours = given(RUN_VARIABLE).is_some();
    let names = given(if is_ours { "DRIFTSUM_SEEDS" } else { "SLURM_STEP_NODELIST" })?;
    let names = nodelist::expand(&names)?;
    let each = if is_ours { given("LOCAL_WORLD_SIZE")?.parse().ok()? } else { 1 };
    let slots = if slots.is_empty() { &vec![each; names.len()] } else { slots };
    let mut next = 0;
    let absent = names.into_iter().zip(slots).filter(|&(_, count)| {
        next += count;
        (next - count..next).any(|rank| ranks.binary_search(&rank).is_ok())
    });
    let absent = absent.map(|(name, _)| name).collect();
    (next == world_size).then_some(absent)
}
