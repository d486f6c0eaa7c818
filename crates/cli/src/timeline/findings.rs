//! What the hosts' records show, for the summary and the page. All must be by one clock.

use std::ops::Range;

use driftsum_protocol::record::{Cause, Entry, HostRecord, Moment, Times};

use super::blame::{self, Suspect, Totals};

/// A suspect is named if it has cost this share of the time.
const LEAST_SUSPECT: f64 = 0.05;
/// A step is slow if it took this many times as long as the middle one.
const SLOW_FROM: f64 = 1.5;
/// A slow step's suspect must account for this share of its delay.
const LEAST_EXPLAINED: f64 = 0.5;

/// One training step of the job, by the host that has made the most calls.
pub struct JobStep<'a> {
    pub entry: &'a Entry,
    pub name: String,
    pub extent: Range<Moment>,
    pub usual_s: f64,
}

impl JobStep<'_> {
    pub fn took_s(&self) -> f64 {
        self.extent.end - self.extent.start
    }

    pub fn is_slow(&self) -> bool {
        self.took_s() >= SLOW_FROM * self.usual_s
    }

    /// Who held it up. For a slow step, that is someone who explains much of the delay.
    pub fn why(&self, hosts: &[HostRecord]) -> String {
        let delay_s = if self.is_slow() { self.took_s() - self.usual_s } else { 0.0 };
        let explains = |it: &Suspect| it.excess_s >= LEAST_EXPLAINED * delay_s;
        match worst(hosts, &self.extent).next().filter(explains) {
            _ if self.entry.view_changes > 0 => "the job's members or hosts changed".to_owned(),
            Some(worst) => worst.to_string(),
            None => "no host or rank stands out".to_owned(),
        }
    }
}

/// From when no host's answer lacks entries, until the newest record was read. Each was asked for `last` entries.
pub fn common_window(hosts: &[HostRecord], last: usize) -> Option<Range<Moment>> {
    let began = |host: &HostRecord| Some(host.steps.first()?.began);
    let cut = hosts.iter().filter(|it| it.steps.len() >= last).filter_map(began).reduce(f64::max);
    let start = cut.or_else(|| hosts.iter().filter_map(began).reduce(f64::min))?;
    Some(start..hosts.iter().map(|it| it.now).reduce(f64::max)?).filter(|it| !it.is_empty())
}

/// The suspects that are worth naming, the costliest first.
pub fn worst<'a>(
    hosts: &'a [HostRecord],
    window: &Range<Moment>,
) -> impl Iterator<Item = Suspect<'a>> + use<'a> {
    let least = LEAST_SUSPECT * (window.end - window.start);
    blame::suspects(hosts, window).into_iter().take_while(move |it| it.excess_s >= least)
}

/// The share of these hosts' time that each cause took.
pub fn shares(hosts: &[HostRecord], window: &Range<Moment>) -> Vec<(Cause, f64)> {
    let mut times = Times::new();
    for (cause, s) in hosts.iter().flat_map(|host| Totals::of(host, window).causes) {
        *times.entry(cause).or_default() += s;
    }
    let whole: f64 = times.values().sum();
    times.into_iter().map(|(it, s)| (it, s / whole)).filter(|it| it.1 > 0.0).collect()
}

/// The steps that end within `window`, the oldest first.
pub fn steps<'a>(hosts: &'a [HostRecord], window: &Range<Moment>) -> Vec<JobStep<'a>> {
    let calls = |host: &&HostRecord| host.steps.iter().map(|it| it.calls).sum::<u64>();
    let Some(host) = hosts.iter().max_by_key(calls) else { return Vec::new() };
    let end = |entry: &Entry| entry.committed.unwrap_or(host.now);
    // In a plain job an entry is one call of many, and is compared with those of the same group.
    let group =
        |entry: &'a Entry| entry.groups.first().map(|it| &it.name).filter(|_| !host.iterates);
    let describe = |entry: &'a Entry| {
        let name = match (entry.step, group(entry)) {
            (None, _) => "the step under way".to_owned(),
            (Some(step), Some(group)) => format!("step {step} of {group}"),
            (Some(step), None) if host.iterates => format!("training step {step}"),
            (Some(step), None) => format!("step {step}"),
        };
        let alike = host.steps.iter().filter(|&it| group(it) == group(entry));
        let usual_s = blame::median(alike.map(|it| end(it) - it.began));
        JobStep { entry, name, extent: entry.began..end(entry), usual_s }
    };
    host.steps.iter().filter(|it| end(it) > window.start).map(describe).collect()
}

/// A cause, in words that follow "the host was".
pub fn words(cause: Cause) -> &'static str {
    match cause {
        Cause::Computing => "computing in the agent",
        Cause::RunQueue => "waiting for a processor",
        Cause::Stolen => "stopped, or stolen by a hypervisor",
        Cause::LocalRank => "waiting for a rank of the same host",
        Cause::Sending => "sending",
        Cause::Receiving => "receiving",
        Cause::Peer => "waiting for a peer",
        Cause::Commit => "waiting for the commit",
        Cause::ViewChange => "waiting for a view change, or for missing ranks",
        Cause::OutsideCalls => "outside calls",
    }
}

pub fn host_name(record: &HostRecord) -> String {
    match record.host {
        Some(host) => format!("host {host} ({})", record.name),
        None => record.name.clone(),
    }
}
