//! The hosts' records, for people. All must be by one clock.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use driftsum_protocol::Host;
use driftsum_protocol::record::{Cause, Entry, HostRecord, Moment, Times};

use super::blame::{self, Business, Suspect, Totals};
use crate::status::section;

/// How many suspects are listed, and how many slow steps.
const MOST_LISTED: usize = 5;
/// A suspect is listed if it has cost this share of the time, and a cause if it has taken this share.
const LEAST_SUSPECT: f64 = 0.05;
const LEAST_CAUSE: f64 = 0.005;
/// A step is listed as slow if it took this many times as long as the middle one.
const SLOW_FROM: f64 = 1.5;
/// A slow step's suspect must account for this share of its delay.
const LEAST_EXPLAINED: f64 = 0.5;

/// Each host was asked for its `last` so many entries.
pub fn describe(hosts: &[HostRecord], silent: &[Host], last: usize) -> String {
    let mut answered = format!("{} of {} answered", hosts.len(), hosts.len() + silent.len());
    if let Some(first) = silent.first() {
        answered += &format!("; the first that did not is host {first}");
    }
    let Some(window) = common_window(hosts, last) else {
        return section("hosts", vec![answered]) + &section("steps", Vec::new());
    };
    let suspects = worst(hosts, &window).take(MOST_LISTED).map(|it| suspect(&it));
    [
        section("hosts", vec![answered]),
        section(
            "since",
            vec![format!("{} ({:.1}s)", date(window.start), window.end - window.start)],
        ),
        section("time", shares(hosts, &window)),
        section("suspects", suspects.collect()),
        section("slow steps", slow_steps(hosts, &window)),
    ]
    .concat()
}

/// From when no host's answer lacks entries, until now.
fn common_window(hosts: &[HostRecord], last: usize) -> Option<Range<Moment>> {
    let began = |host: &HostRecord| Some(host.steps.first()?.began);
    let cut = hosts.iter().filter(|it| it.steps.len() >= last).filter_map(began).reduce(f64::max);
    let start = cut.or_else(|| hosts.iter().filter_map(began).reduce(f64::min))?;
    Some(start..hosts.iter().map(|it| it.now).reduce(f64::min)?).filter(|it| !it.is_empty())
}

fn worst<'a>(
    hosts: &'a [HostRecord],
    window: &Range<Moment>,
) -> impl Iterator<Item = Suspect<'a>> + use<'a> {
    let least = LEAST_SUSPECT * (window.end - window.start);
    blame::suspects(hosts, window).into_iter().take_while(move |it| it.excess_s >= least)
}

/// Each cause's share of all hosts' time, the largest first.
fn shares(hosts: &[HostRecord], window: &Range<Moment>) -> Vec<String> {
    let mut times = Times::new();
    for (cause, s) in hosts.iter().flat_map(|host| Totals::of(host, window).causes) {
        *times.entry(cause).or_default() += s;
    }
    let whole: f64 = times.values().sum();
    let mut times = Vec::from_iter(times.into_iter().filter(|it| it.1 >= LEAST_CAUSE * whole));
    times.sort_by(|a, b| b.1.total_cmp(&a.1));
    times.iter().map(|&(cause, s)| format!("{:3.0}% {}", 100.0 * s / whole, words(cause))).collect()
}

/// By the steps of the host that has made the most calls, the slowest first.
fn slow_steps(hosts: &[HostRecord], window: &Range<Moment>) -> Vec<String> {
    let calls = |host: &&HostRecord| host.steps.iter().map(|it| it.calls).sum::<u64>();
    let Some(host) = hosts.iter().max_by_key(calls) else { return Vec::new() };
    let extent = |entry: &Entry| entry.began..entry.committed.unwrap_or(host.now);
    let took = |entry: &Entry| extent(entry).end - entry.began;
    // In a plain job an entry is one call of many, and is compared with those of the same group.
    let group =
        |entry: &Entry| entry.groups.first().map(|it| it.name.clone()).filter(|_| !host.iterates);
    let usual = |entry: &Entry| {
        blame::median(host.steps.iter().filter(|it| group(it) == group(entry)).map(took))
    };
    let recent = host.steps.iter().filter(|it| extent(it).end > window.start);
    let mut slow = Vec::from_iter(recent.filter(|it| took(it) >= SLOW_FROM * usual(it)));
    slow.sort_by(|a, b| took(b).total_cmp(&took(a)));
    let describe = |entry: &Entry| {
        let name = match (entry.step, group(entry)) {
            (None, _) => "the step under way".to_owned(),
            (Some(step), Some(group)) => format!("step {step} of {group}"),
            (Some(step), None) if host.iterates => format!("training step {step}"),
            (Some(step), None) => format!("step {step}"),
        };
        let explains = |it: &Suspect| it.excess_s >= LEAST_EXPLAINED * (took(entry) - usual(entry));
        let why = match worst(hosts, &extent(entry)).next().filter(explains) {
            _ if entry.view_changes > 0 => "the job's members or hosts changed".to_owned(),
            Some(worst) => suspect(&worst),
            None => "no host or rank stands out".to_owned(),
        };
        format!(
            "{name}, from {}: {:.2}s, not {:.2}s; {why}",
            date(entry.began),
            took(entry),
            usual(entry)
        )
    };
    slow.into_iter().take(MOST_LISTED).map(describe).collect()
}

fn suspect(&Suspect { host: record, business, excess_s }: &Suspect) -> String {
    let host = match record.host {
        Some(host) => format!("host {host} ({})", record.name),
        None => record.name.clone(),
    };
    match business {
        Business::OutsideCalls(rank) => {
            format!(
                "rank {rank} on {host}: {excess_s:.2}s longer outside calls than the middle rank"
            )
        }
        Business::Processors => {
            format!(
                "{host}: {excess_s:.2}s longer computing, starved or stopped than the middle host"
            )
        }
        Business::Links => {
            format!(
                "{host}: {excess_s:.2}s longer on its links than the middle host for as many bytes"
            )
        }
        Business::Nic(rail) => {
            let nic = record.nics.get(rail).map_or("?", String::as_str);
            format!(
                "{nic} of {host}: {excess_s:.2}s lost, since it moved far less than the host's other NICs"
            )
        }
    }
}

fn words(cause: Cause) -> &'static str {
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

fn date(moment: Moment) -> impl std::fmt::Display {
    let since = Duration::try_from_secs_f64(moment).unwrap_or_default();
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since)
}

#[cfg(test)]
mod tests {
    use driftsum_protocol::record::{RankTime, Span};

    use super::*;

    /// Five hosts of one rank make ten iterations, in which each computes for 1 s and sends for 1 s. In iteration 6, host 3
    /// spends 4 s more on `cause`, while the others wait for it.
    fn summary(cause: Cause, name: &str) -> String {
        let record = |host: Host| {
            let mut now = 0.0;
            let steps = Vec::from_iter((0..10).map(|step| {
                let extra = if step == 6 { 4.0 } else { 0.0 };
                let cause = if host == 3 { cause } else { Cause::Peer };
                let (began, first_call) = (now, now + 1.0);
                now += 2.0 + extra;
                let mut time_s = Times::from([(Cause::Sending, 1.0)]);
                *time_s.entry(cause).or_default() += extra;
                let outside_s = 1.0 + time_s.get(&Cause::OutsideCalls).unwrap_or(&0.0);
                Entry {
                    step: Some(step),
                    began,
                    first_call,
                    committed: Some(now),
                    spans: vec![Span { until: now, time_s, sent_bytes: 1, received_bytes: 1 }],
                    ranks: vec![RankTime { rank: host, outside_s }],
                    ..Entry::default()
                }
            }));
            HostRecord {
                host: Some(host),
                name: name.into(),
                nics: Vec::new(),
                iterates: true,
                now,
                steps,
            }
        };
        describe(&Vec::from_iter((0..5).map(record)), &[], 64)
    }

    #[test]
    fn a_slow_step_is_put_down_to_the_one_that_did_not_wait() {
        for (cause, words) in [
            (
                Cause::OutsideCalls,
                "rank 3 on host 3 (a): 4.00s longer outside calls than the middle rank",
            ),
            (
                Cause::Stolen,
                "host 3 (a): 4.00s longer computing, starved or stopped than the middle host",
            ),
            (
                Cause::Receiving,
                "host 3 (a): 4.00s longer on its links than the middle host for as many bytes",
            ),
        ] {
            let step = "training step 6, from 1970-01-01T00:00:12Z: 6.00s, not 2.00s";
            let summary = summary(cause, "a");
            assert!(
                summary.ends_with(&format!("suspects    {words}\nslow steps  {step}; {words}\n")),
                "{summary}"
            );
            assert!(summary.contains(" 13% waiting for a peer\n"), "{summary}");
        }
    }

    #[test]
    fn a_name_cannot_steer_the_terminal() {
        assert!(summary(Cause::Stolen, "\x1b[2J\n").contains("host 3 (\u{fffd}[2J\u{fffd})"));
    }
}
