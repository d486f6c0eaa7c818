//! `driftsum timeline`: where the time of a job's latest training steps went, from its agents' records.

mod blame;
mod summary;

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::SystemTime;

use driftsum_agent::status::{AskError, Contact};
use driftsum_protocol::Host;
use driftsum_protocol::health::{Scope, Status};
use driftsum_protocol::record::{ENTRIES_KEPT, HostRecord};

use crate::status::finder;

/// How many hosts are asked at a time. Each that is down takes three seconds.
const AT_ONCE: usize = 64;

/// The options of `driftsum timeline`.
#[derive(clap::Args)]
#[command(after_help = "It finds the job as `driftsum status` does, and needs its token.")]
pub struct Args {
    /// Any host of the job, as `addr[:port]` [default: this machine, or else DRIFTSUM_SEEDS]
    #[arg(value_name = "ADDR")]
    address: Option<String>,

    /// Print every host's record, as one line of JSON.
    #[arg(long)]
    json: bool,

    /// Read only that host's record, and ask no other host.
    #[arg(long)]
    local: bool,

    /// How many of the latest training steps to read.
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=ENTRIES_KEPT as i64))]
    last: u16,
}

#[derive(serde::Serialize)]
struct Timeline {
    hosts: Vec<HostRecord>,
    /// The hosts that have gone, or did not answer.
    silent: Vec<Host>,
}

pub fn main(args: &Args) -> anyhow::Result<ExitCode> {
    let scope = if args.local { Scope::Host } else { Scope::Job };
    let (contact, status) = finder::find_within(scope, args.address.as_deref(), true)?;
    let read = |contact: &Contact| {
        let mut record = contact.record(args.last)?;
        // The hosts' clocks may differ by more than the time that an answer takes.
        if !args.json {
            record.shift(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
        }
        Ok(record)
    };
    let timeline = match status.problem {
        _ if args.local => Timeline { hosts: vec![read(&contact)?], silent: Vec::new() },
        Some(problem) if status.hosts.is_empty() => anyhow::bail!(problem),
        _ => gather(&contact, &status, &read),
    };
    let text = match args.json {
        true => serde_json::to_string(&timeline)? + "\n",
        false => summary::describe(&timeline.hosts, &timeline.silent, args.last.into()),
    };
    // A reader that has had enough closes the pipe.
    let _ = io::stdout().write_all(text.as_bytes());
    Ok(ExitCode::SUCCESS)
}

/// Asks each host itself, so that the records pass through no agent and over none of the job's lanes.
fn gather(
    contact: &Contact,
    status: &Status,
    read: &(impl Fn(&Contact) -> Result<HostRecord, AskError> + Sync),
) -> Timeline {
    let ask_every_nth = |first: usize| {
        let hosts = status.hosts.iter().skip(first).step_by(AT_ONCE);
        Vec::from_iter(hosts.filter_map(|host| {
            let record = read(&contact.beside(host.address?)).ok()?;
            // The address may lead elsewhere from here, or to a new agent.
            (record.host == Some(host.host)).then_some(record)
        }))
    };
    let mut hosts = std::thread::scope(|scope| {
        let firsts = 0..status.hosts.len().min(AT_ONCE);
        let threads = Vec::from_iter(firsts.map(|first| scope.spawn(move || ask_every_nth(first))));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().expect("asking never panics")))
    });
    hosts.sort_by_key(|record| record.host);
    let is_silent = |host: &Host| hosts.binary_search_by_key(&Some(*host), |it| it.host).is_err();
    Timeline { silent: status.hosts.iter().map(|it| it.host).filter(is_silent).collect(), hosts }
}
