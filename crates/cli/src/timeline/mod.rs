//! `driftsum timeline`: where the time of a job's latest training steps went, from its agents' records.

mod blame;
mod findings;
mod page;
mod saved;
mod summary;
mod trace;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::Context;
use driftsum_agent::status::{AskError, Contact};
use driftsum_protocol::Host;
use driftsum_protocol::health::{Scope, Status};
use driftsum_protocol::record::{ENTRIES_KEPT, HostRecord, Timeline};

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

    /// Also write a page for a browser, with every step and the worst hosts.
    #[arg(long, value_name = "FILE.html")]
    page: Option<PathBuf>,

    /// Also write a trace of all hosts, which ui.perfetto.dev opens.
    #[arg(long, value_name = "FILE.json")]
    trace: Option<PathBuf>,

    /// Ask no job, and read its folder DRIFTSUM_TIMELINES, or a file that --json has printed.
    #[arg(long, value_name = "PATH", conflicts_with_all = ["address", "local"])]
    from: Option<PathBuf>,

    /// Read only that host's record, and ask no other host.
    #[arg(long)]
    local: bool,

    /// How many of the latest training steps to read.
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=ENTRIES_KEPT as i64))]
    last: u16,
}

pub fn main(args: &Args) -> anyhow::Result<ExitCode> {
    let last = args.last.into();
    let timeline = match &args.from {
        Some(path) => saved::read(path, last)?,
        None => ask(args)?,
    };
    if let Some(path) = &args.page {
        let page = page::render(&timeline, last)?;
        fs::write(path, page).with_context(|| format!("can't write {path:?}"))?;
    }
    if let Some(path) = &args.trace {
        let written = File::create(path).map(BufWriter::new).and_then(|mut file| {
            trace::write(&timeline.hosts, &mut file)?;
            file.flush()
        });
        written.with_context(|| format!("can't write {path:?}"))?;
    }
    let text = match args.json {
        true => serde_json::to_string(&timeline)? + "\n",
        false => summary::describe(&timeline.hosts, &timeline.silent, last),
    };
    // A reader that has had enough closes the pipe.
    let _ = io::stdout().write_all(text.as_bytes());
    Ok(ExitCode::SUCCESS)
}

fn ask(args: &Args) -> anyhow::Result<Timeline> {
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
    Ok(match status.problem {
        _ if args.local => Timeline { hosts: vec![read(&contact)?], silent: Vec::new() },
        Some(problem) if status.hosts.is_empty() => anyhow::bail!(problem),
        _ => gather(&contact, &status, &read),
    })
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
