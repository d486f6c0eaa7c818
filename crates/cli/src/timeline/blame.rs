//! Who held a job up in some stretch of time, by its hosts' records.
//!
//! Ranks that wait for each other all take equally long, and each host names only the next in a chain of waits. So the
//! rule looks at the other side: the suspect is whoever spent the most time on its own business, beyond what is usual.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use driftsum_protocol::record::{Cause, HostRecord, Moment, Times, Who};
use driftsum_protocol::{Rail, Rank};

use super::findings::host_name;

/// What a host or rank may spend time on that is not waiting for others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Business {
    OutsideCalls(Rank),
    /// Computing in the agent, waiting for a processor, or being stopped.
    Processors,
    Links,
    /// What one slow NIC has added to the time on the links.
    Nic(Rail),
}

#[derive(Clone, Copy)]
pub struct Suspect<'a> {
    pub host: &'a HostRecord,
    pub business: Business,
    /// How much longer that took than for the middle host or rank.
    pub excess_s: f64,
}

impl fmt::Display for Suspect<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (host, excess_s) = (host_name(self.host), self.excess_s);
        match self.business {
            Business::OutsideCalls(rank) => {
                write!(
                    f,
                    "rank {rank} on {host}: {excess_s:.2}s longer outside calls than the middle rank"
                )
            }
            Business::Processors => {
                write!(
                    f,
                    "{host}: {excess_s:.2}s longer computing, starved or stopped than the middle host"
                )
            }
            Business::Links => {
                write!(
                    f,
                    "{host}: {excess_s:.2}s longer on its links than the middle host for as many bytes"
                )
            }
            Business::Nic(rail) => {
                let nic = self.host.nics.get(rail).map_or("?", String::as_str);
                write!(
                    f,
                    "{nic} of {host}: {excess_s:.2}s lost, since it moved far less than the host's other NICs"
                )
            }
        }
    }
}

/// One host's seconds within a stretch of time.
#[derive(Default)]
pub struct Totals {
    pub causes: Times,
    outside: BTreeMap<Rank, f64>,
    nics: BTreeMap<Rail, f64>,
    bytes: f64,
}

impl Totals {
    /// A piece of the record that lies partly within `window` counts in proportion.
    pub fn of(record: &HostRecord, window: &Range<Moment>) -> Totals {
        let within =
            |from: Moment, to: Moment| (to.min(window.end) - from.max(window.start)).max(0.0);
        let share = |from, to| if to > from { within(from, to) / (to - from) } else { 0.0 };
        let mut totals = Totals::default();
        let ended =
            record.steps.partition_point(|it| it.committed.is_some_and(|it| it <= window.start));
        let entries = (1..).zip(&record.steps).skip(ended.saturating_sub(1));
        for (nth, entry) in entries.take_while(|(_, it)| it.began < window.end) {
            let end = entry.committed.unwrap_or(record.now);
            // A host whose ranks all hang has no open entry.
            let after = if nth == record.steps.len() { within(end, record.now) } else { 0.0 };
            let (idle, in_calls) =
                (within(entry.began, entry.first_call) + after, share(entry.first_call, end));
            if idle + in_calls == 0.0 {
                continue;
            }
            *totals.causes.entry(Cause::OutsideCalls).or_default() += idle;
            let mut from = entry.first_call;
            for span in &entry.spans {
                let share = share(std::mem::replace(&mut from, span.until), span.until);
                totals.bytes += (span.sent_bytes + span.received_bytes) as f64 * share;
                span.time_s
                    .iter()
                    .for_each(|(&it, s)| *totals.causes.entry(it).or_default() += s * share);
            }
            for rank in &entry.ranks {
                let since_first_call = (rank.outside_s - (entry.first_call - entry.began)).max(0.0);
                *totals.outside.entry(rank.rank).or_default() += idle + since_first_call * in_calls;
            }
            for culprit in &entry.culprits {
                if let Who::Rail(rail) = culprit.who {
                    *totals.nics.entry(rail).or_default() += culprit.s * in_calls;
                }
            }
        }
        totals
    }

    fn sum(&self, causes: &[Cause]) -> f64 {
        causes.iter().filter_map(|cause| self.causes.get(cause)).sum()
    }
}

/// Everything that took longer than usual within `window`, the costliest first.
pub fn suspects<'a>(hosts: &'a [HostRecord], window: &Range<Moment>) -> Vec<Suspect<'a>> {
    let totals = Vec::from_iter(hosts.iter().map(|host| (host, Totals::of(host, window))));
    let processors = |it: &Totals| it.sum(&[Cause::Computing, Cause::RunQueue, Cause::Stolen]);
    let links = |it: &Totals| it.sum(&[Cause::Sending, Cause::Receiving]);
    let all = || totals.iter().map(|it| &it.1);
    let usual_outside = median(all().flat_map(|it| it.outside.values().copied()));
    let usual_processors = median(all().map(processors));
    // Hosts that wait for a late one take on its duties. That keeps their links busy, but holds nobody up.
    let usual_pace = median(all().filter(|it| it.bytes > 0.0).map(|it| links(it) / it.bytes));
    let mut suspects = Vec::new();
    for (host, totals) in &totals {
        let mut add = |business, excess_s| suspects.push(Suspect { host, business, excess_s });
        totals
            .outside
            .iter()
            .for_each(|(&rank, s)| add(Business::OutsideCalls(rank), s - usual_outside));
        totals.nics.iter().for_each(|(&rail, &s)| add(Business::Nic(rail), s));
        add(Business::Processors, processors(totals) - usual_processors);
        add(
            Business::Links,
            links(totals) - usual_pace * totals.bytes - totals.nics.values().sum::<f64>(),
        );
    }
    suspects.retain(|it| it.excess_s > 0.0);
    suspects.sort_by(|a, b| b.excess_s.total_cmp(&a.excess_s));
    suspects
}

/// The middle value, or the lower of the two. It is 0 if there is none.
pub fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let Some(middle) = values.len().checked_sub(1).map(|last| last / 2) else { return 0.0 };
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}
