//! `driftsum check`: tries a cluster's network before a job, and fails if something is wrong with it.
//!
//! It is a job itself, so it starts as the real one will. A job goes round faults, though, and so hides them. So each host's
//! agent also dials the others on each NIC by itself, and times that. [`survey`] runs these trials, [`reach`] and [`speed`]
//! say whose fault a bad one is, and [`report`] prints the outcome.

mod reach;
mod report;
mod speed;
mod start;
mod survey;
#[cfg(test)]
mod tests;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use driftsum_agent::net::Trial;
use driftsum_agent::status::{HostNics, NicFacts};
use driftsum_ipc::variables;
use driftsum_protocol::{Host, Rail};
use serde::{Deserialize, Serialize};

use crate::status::UNHEALTHY;
use crate::{own_job, warn};

/// The options of `driftsum check`.
#[derive(clap::Args)]
#[command(
    after_help = "Without --hostfile, launch it as you would the job: `srun driftsum check`. It exits with 3 if it finds a fault, and with 1 if it cannot run."
)]
pub struct Args {
    /// The hosts, as for `driftsum run`. Give --via, or else run this on each, with the same DRIFTSUM_TOKEN.
    #[arg(long, value_name = "FILE")]
    hostfile: Option<PathBuf>,

    /// Start it on every host through this command, such as `ssh`.
    #[arg(long, value_name = "COMMAND", requires = "hostfile")]
    via: Option<String>,

    /// Which of the hostfile's hosts this is, from 0 [default: the one whose address is local]
    #[arg(long, value_name = "INDEX", requires = "hostfile", conflicts_with = "via")]
    host_index: Option<usize>,

    /// A host that has not come after this long is absent [default: 30s, or DRIFTSUM_TIMEOUT if that is less]
    #[arg(long, value_name = "TIME", value_parser = time)]
    wait: Option<Duration>,

    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,

    /// --hostfile passes on how many ranks each host has.
    #[arg(long, hide = true, value_delimiter = ',')]
    slots: Vec<u32>,
}

/// One of the job's NICs.
type Nic = (Host, Rail);

/// A trial, and who made it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Link {
    from: Nic,
    to: Nic,
    trial: Trial,
    /// The agent's port did not answer, but another one at the same address did.
    other_port_answers: bool,
}

/// Something that is wrong, or that is only worth knowing.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Finding {
    kind: Kind,
    text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    AbsentHost,
    WrongSum,
    DeadNic,
    DeadPath,
    BlockedPort,
    WrongMtu,
    SlowNic,
    SlowPath,
    ImpairedNic,
    /// No fault.
    Note,
}

/// What each host has said of itself, in the order of the job's layout.
struct Hosts(Vec<HostNics>);

impl Hosts {
    fn nic(&self, (host, rail): Nic) -> &NicFacts {
        &self.0[host as usize].nics[rail]
    }

    fn has(&self, (host, rail): Nic) -> bool {
        rail < self.0[host as usize].nics.len()
    }

    fn nics(&self) -> impl Iterator<Item = Nic> {
        self.0.iter().flat_map(|it| (0..it.nics.len()).map(|rail| (it.host, rail)))
    }

    fn is_listed(&self, (host, _): Nic) -> bool {
        self.0[host as usize].are_listed
    }

    /// As `driftsum status` names it.
    fn host_name(&self, host: Host) -> String {
        match &self.0[host as usize] {
            HostNics { name, nics, .. } if !nics.is_empty() => {
                format!("host {host} ({name}, {})", nics[0].own.address)
            }
            _ => format!("host {host}"),
        }
    }

    fn name(&self, nic: Nic) -> String {
        format!("{} of {}", self.nic(nic).own.name, self.host_name(nic.0))
    }

    /// A finding about one NIC, which ends with the addresses that lead to its switch port and its slot.
    fn blame(&self, kind: Kind, nic: Nic, what: &str) -> Finding {
        Finding { kind, text: format!("{}: {what}{}", self.name(nic), self.nic(nic).hardware) }
    }
}

/// Succeeds if nothing is wrong.
pub fn main(args: &Args) -> anyhow::Result<ExitCode> {
    if let Some(hostfile) = &args.hostfile {
        return Err(start::launch(hostfile, args));
    }
    let (report, is_first) = match start::join(args)? {
        Ok((comm, options)) => {
            let report = survey::run(&comm, &options).inspect_err(|_| comm.abort())?;
            if comm.rank() == 0 {
                let _ = io::stdout().write_all(report.describe(args.json).as_bytes());
            }
            // A launcher may end all ranks when the first of them fails.
            comm.barrier()?;
            (report, comm.rank() > 0 && own_job::place(&comm).1)
        }
        Err(report) => {
            let _ = io::stdout().write_all(report.describe(args.json).as_bytes());
            (report, false)
        }
    };
    if report.wrong().is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    if is_first {
        warn("driftsum: the check has failed. Rank 0 has printed why");
    }
    Ok(UNHEALTHY.into())
}

fn time(text: &str) -> Result<Duration, &'static str> {
    variables::duration(text).ok_or("it must be a time such as 30, 2.5s or 10m")
}
