//! The hosts' records in a few lines, for people.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use driftsum_protocol::Host;
use driftsum_protocol::record::{HostRecord, Moment};

use super::findings::{self, JobStep};
use crate::status::section;

/// How many suspects are listed, and how many slow steps.
const MOST_LISTED: usize = 5;
/// A cause is listed if it has taken this share of the time.
const LEAST_CAUSE: f64 = 0.005;

/// Each host was asked for its `last` so many entries.
pub fn describe(hosts: &[HostRecord], silent: &[Host], last: usize) -> String {
    let mut answered = format!("{} of {} answered", hosts.len(), hosts.len() + silent.len());
    if let Some(first) = silent.first() {
        answered += &format!("; the first that did not is host {first}");
    }
    let Some(window) = findings::common_window(hosts, last) else {
        return section("hosts", vec![answered]) + &section("steps", Vec::new());
    };
    let suspects = findings::worst(hosts, &window).take(MOST_LISTED).map(|it| it.to_string());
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

/// The largest comes first.
fn shares(hosts: &[HostRecord], window: &Range<Moment>) -> Vec<String> {
    let mut shares = findings::shares(hosts, window);
    shares.retain(|it| it.1 >= LEAST_CAUSE);
    shares.sort_by(|a, b| b.1.total_cmp(&a.1));
    shares
        .iter()
        .map(|&(it, share)| format!("{:3.0}% {}", 100.0 * share, findings::words(it)))
        .collect()
}

/// The slowest comes first.
fn slow_steps(hosts: &[HostRecord], window: &Range<Moment>) -> Vec<String> {
    let mut slow = findings::steps(hosts, window);
    slow.retain(JobStep::is_slow);
    slow.sort_by(|a, b| b.took_s().total_cmp(&a.took_s()));
    let describe = |step: &JobStep| {
        let (from, took_s, why) = (date(step.extent.start), step.took_s(), step.why(hosts));
        format!("{}, from {from}: {took_s:.2}s, not {:.2}s; {why}", step.name, step.usual_s)
    };
    slow.iter().take(MOST_LISTED).map(describe).collect()
}

fn date(moment: Moment) -> impl std::fmt::Display {
    let since = Duration::try_from_secs_f64(moment).unwrap_or_default();
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since)
}

#[cfg(test)]
mod tests {
    use driftsum_protocol::record::{Cause, Entry, RankTime, Span, Times};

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
