//! `driftsum evict`: the operator's word that a host is dead.
//!
//! A job can't tell a dead host from one that is cut off and trains on, or holds the newest state. So it may wait for one,
//! until somebody who knows says so.

use std::net::{IpAddr, ToSocketAddrs};
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, bail, ensure};
use driftsum_agent::status::{Contact, split_address};
use driftsum_protocol::Seat;
use driftsum_protocol::health::{HostStatus, Status};

use super::finder;

/// The options of `driftsum evict`.
#[derive(clap::Args)]
#[command(
    after_help = "Make sure first that the host is off, or that its launcher and ranks have ended. If it is only cut off, the job may run twice. The job is found as for `driftsum status`."
)]
pub struct Args {
    /// The dead hosts, each by its name or address, or by its place in the hostfile, from 0.
    #[arg(value_name = "HOST", required = true)]
    hosts: Vec<String>,

    /// A live host of the job, as `addr[:port]` [default: this machine, or else DRIFTSUM_SEEDS]
    #[arg(long, value_name = "ADDR")]
    ask: Option<String>,
}

/// Fails, and evicts nobody, if any of the hosts is unknown or answers.
pub fn main(args: &Args) -> anyhow::Result<ExitCode> {
    let (agent, status) = finder::find(args.ask.as_deref(), true)?;
    let seats = args.hosts.iter().map(|host| seat_of(host, &status));
    let seats = seats.collect::<anyhow::Result<Vec<_>>>()?;
    // A dead host takes seconds not to answer, so all are tried at once.
    thread::scope(|scope| {
        let (agent, status) = (&agent, &status);
        let tries = seats.iter().map(|&seat| scope.spawn(move || answers(seat, agent, status)));
        for (host, answers) in args.hosts.iter().zip(Vec::from_iter(tries)) {
            let answers = answers.join().expect("no panic");
            ensure!(
                !answers,
                "{host} answers, so it is not dead. To take it out, use `driftsum drain`, or end its launcher"
            );
        }
        Ok(())
    })?;
    for (host, seat) in args.hosts.iter().zip(seats) {
        agent.evict(seat).with_context(|| format!("cannot evict {host}"))?;
        crate::warn(format_args!("driftsum: the job now takes {host} for dead"));
    }
    Ok(ExitCode::SUCCESS)
}

/// Whether the job hears this seat's agent, or this process does.
fn answers(seat: Seat, agent: &Contact, status: &Status) -> bool {
    let host = status.hosts.iter().find(|it| it.seat == seat);
    let line = status.hostfile.get(seat as usize).cloned();
    let address = line.or_else(|| Some(host?.last_address?.to_string()));
    host.is_some_and(|it| it.name.is_some())
        || status.spares.contains(&seat)
        || address.is_some_and(|it| agent.reach(&it, seat, status).is_some())
}

pub(super) fn seat_of(host: &str, status: &Status) -> anyhow::Result<Seat> {
    if let Ok(seat) = host.parse::<Seat>() {
        // `status` numbers hosts by their ranks, which a spare may have taken over.
        let is_clear = status.hosts.get(seat as usize).is_none_or(|it| it.seat == seat);
        ensure!(is_clear, "a spare has taken over, so {seat} may mean two hosts. Give its address");
        let count = status.hostfile.len().max(status.hosts.len());
        ensure!((seat as usize) < count, "there is no host {seat}: the job has {count}");
        return Ok(seat);
    }
    if let Some(seat) = status.hostfile.iter().position(|line| line == host) {
        return Ok(seat as Seat);
    }
    let (name, port) = split_address(host).context("a host is a name, an address or a number")?;
    let ips = resolve(name);
    let is_line = |line: &str| {
        split_address(line).is_some_and(|(theirs, their_port)| {
            let is_same = || theirs == name || resolve(theirs).iter().any(|ip| ips.contains(ip));
            (port.is_none() || port == their_port) && is_same()
        })
    };
    let is_host = |it: &&HostStatus| {
        let is_named = [&it.name, &it.last_name].into_iter().flatten().any(|it| it == host);
        let address = it.last_address.filter(|it| port.is_none_or(|port| port == it.port()));
        is_named || address.is_some_and(|it| ips.contains(&it.ip()))
    };
    let lines = (0..).zip(&status.hostfile).filter(|(_, line)| is_line(line));
    let mut seats = Vec::from_iter(lines.map(|(seat, _)| seat));
    if seats.is_empty() {
        seats.extend(status.hosts.iter().filter(is_host).map(|it| it.seat));
    }
    match seats[..] {
        [seat] => Ok(seat),
        [] => bail!("{host} is no host of this job. `driftsum status` names those that are absent"),
        _ => bail!("{host} may mean {} hosts. Give its address and port", seats.len()),
    }
}

fn resolve(name: &str) -> Vec<IpAddr> {
    (name, 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()).collect()
}
