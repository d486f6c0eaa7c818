//! The entry that is being written.

use std::collections::BTreeMap;

use super::entry::{Cause, Culprit, Entry, GroupTime, Moment, Span, Times, Who};
use super::pace::Pace;
use super::{Moved, Obstacle, SHORTEST_ENTRY};
use crate::GroupId;

/// When an entry would have more spans than this, each two become one.
pub(super) const MOST_SPANS: usize = 16;
/// How many culprits, and how many groups, an entry lists.
const MOST_LISTED: usize = 8;
/// A NIC is a culprit if the host's busiest has moved this many times as much.
const SLOW_RAIL_FROM: u64 = 2;

#[derive(Clone, Default)]
pub(super) struct Draft {
    /// Has the moments and counts so far. Its lists are filled at the end.
    pub entry: Entry,
    /// Whether `first_call` has come. Only from then on is time put down to causes.
    pub has_begun: bool,
    pub pace: Pace,
    /// Each NIC's totals when the entry began.
    moved_before: Vec<Moved>,
    span: Span,
    span_began: Moment,
    /// The last span ends at the first sample after this long.
    span_s: f64,
    /// These have at most a few keys for each neighbour, local rank and open group.
    culprits: BTreeMap<(Cause, Who), f64>,
    groups: BTreeMap<GroupId, f64>,
}

impl Draft {
    pub fn new(began: Moment, moved_before: Vec<Moved>) -> Draft {
        let entry = Entry { began, ..Entry::default() };
        Draft { entry, moved_before, span_s: SHORTEST_ENTRY.as_secs_f64(), ..Draft::default() }
    }

    /// A rank waits for the agent.
    pub fn begin(&mut self, now: Moment) {
        if !std::mem::replace(&mut self.has_begun, true) {
            (self.entry.first_call, self.span_began) = (now, now);
        }
    }

    pub fn add(&mut self, cause: Cause, s: f64) {
        if s > 0.0 {
            *self.span.time_s.entry(cause).or_default() += s;
        }
    }

    /// Of `s` seconds in calls, the agent was idle for `idle_s`.
    pub fn add_wait(&mut self, Obstacle { cause, who, group }: Obstacle, s: f64, idle_s: f64) {
        self.add(cause, idle_s);
        if let Some(who) = who.filter(|_| idle_s > 0.0) {
            *self.culprits.entry((cause, who)).or_default() += idle_s;
        }
        if let Some(group) = group {
            self.add_group(group, s);
        }
    }

    /// Waits are only sampled, so a group is also added at each call, or a quick call's entry would name none.
    pub fn add_group(&mut self, group: GroupId, s: f64) {
        *self.groups.entry(group.base()).or_default() += s;
    }

    /// With when the last of them was sent, and received.
    pub fn add_bytes(&mut self, Moved { sent, received }: Moved, last: [Moment; 2]) {
        self.span.sent_bytes += sent;
        self.span.received_bytes += received;
        self.entry.sent_all = Some(last[0]).filter(|_| sent > 0).or(self.entry.sent_all);
        self.entry.received_all =
            Some(last[1]).filter(|_| received > 0).or(self.entry.received_all);
    }

    /// All time up to `now` has been added, so a span may end here.
    pub fn mark(&mut self, now: Moment) {
        if now < self.span_began + self.span_s {
            return;
        }
        self.end_span(now);
        if self.entry.spans.len() == MOST_SPANS {
            self.entry.spans = self.entry.spans.chunks(2).map(join).collect();
            self.span_s *= 2.0;
        }
    }

    fn end_span(&mut self, now: Moment) {
        self.entry.spans.push(Span { until: now, ..std::mem::take(&mut self.span) });
        self.span_began = now;
    }

    /// `moved` has each NIC's totals at `now`.
    pub fn finish(
        mut self,
        now: Moment,
        moved: &[Moved],
        name: impl Fn(GroupId) -> String,
    ) -> Entry {
        if self.span != Span::default() || self.entry.spans.is_empty() {
            self.end_span(now);
        }
        self.entry.time_s = join(&self.entry.spans).time_s;
        let since = |(now, before): (&Moved, &Moved)| now.since(*before);
        let rails = Vec::from_iter(moved.iter().zip(&self.moved_before).map(since));
        self.blame_rails(&rails, moved);
        let culprits = costliest(self.culprits).map(|((cause, who), s)| Culprit { cause, who, s });
        self.entry.spans.shrink_to_fit();
        Entry {
            sent_bytes: rails.iter().map(|it| it.sent).collect(),
            received_bytes: rails.iter().map(|it| it.received).collect(),
            culprits: culprits.collect(),
            groups: costliest(self.groups).map(|(id, s)| GroupTime { name: name(id), s }).collect(),
            ..self.entry
        }
    }

    /// A slow NIC costs the time that the links would have saved, had it kept up with the busiest. One that has never
    /// moved anything may be meant for another network.
    fn blame_rails(&mut self, rails: &[Moved], totals: &[Moved]) {
        let in_use = || rails.iter().enumerate().filter(|it| totals[it.0] != Moved::default());
        for cause in [Cause::Sending, Cause::Receiving] {
            let bytes = |it: &Moved| if cause == Cause::Sending { it.sent } else { it.received };
            let Some(&s) = self.entry.time_s.get(&cause) else { continue };
            let most = rails.iter().map(bytes).max().unwrap_or(0);
            for (rail, moved) in in_use().filter(|it| SLOW_RAIL_FROM * bytes(it.1) < most) {
                let share = (most - bytes(moved)) as f64 / most as f64 / in_use().count() as f64;
                self.culprits.insert((cause, Who::Rail(rail)), s * share);
            }
        }
    }
}

/// Consecutive spans as one.
fn join(spans: &[Span]) -> Span {
    let mut time_s = Times::new();
    for (&cause, s) in spans.iter().flat_map(|span| &span.time_s) {
        *time_s.entry(cause).or_default() += s;
    }
    Span {
        until: spans.last().expect("there is a span to join").until,
        time_s,
        sent_bytes: spans.iter().map(|span| span.sent_bytes).sum(),
        received_bytes: spans.iter().map(|span| span.received_bytes).sum(),
    }
}

fn costliest<K>(seconds: BTreeMap<K, f64>) -> impl Iterator<Item = (K, f64)> {
    let mut all = Vec::from_iter(seconds);
    all.sort_by(|a, b| b.1.total_cmp(&a.1));
    // A list that was collected in place would keep the memory of all.
    all.truncate(MOST_LISTED);
    all.shrink_to_fit();
    all.into_iter()
}
