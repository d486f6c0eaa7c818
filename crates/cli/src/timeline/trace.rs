//! The records in the Trace Event format, which Perfetto opens. Each host is a process, with a track for its training steps,
//! one for what it mostly did in each part of them, and counters for its traffic.

use std::io::{self, Write};

use driftsum_protocol::record::{Entry, HostRecord, Moment};
use serde_json::{Value, json};

use super::findings;

/// A large job has millions of events, so each is written as it is made.
pub fn write(hosts: &[HostRecord], out: &mut impl Write) -> io::Result<()> {
    let began = hosts.iter().filter_map(|it| Some(it.steps.first()?.began));
    let start = began.fold(f64::INFINITY, f64::min);
    out.write_all(b"[")?;
    let mut separator = "";
    for (nth, record) in hosts.iter().enumerate() {
        // Processes and threads share one range of numbers.
        let host = Tracks { record, start, process: 3 * nth + 1 };
        for event in
            host.names().into_iter().chain(record.steps.iter().flat_map(|it| host.events(it)))
        {
            writeln!(out, "{}{event}", std::mem::replace(&mut separator, ","))?;
        }
    }
    out.write_all(b"]\n")
}

struct Tracks<'a> {
    record: &'a HostRecord,
    start: Moment,
    process: usize,
}

const STEPS: usize = 1;
const CAUSES: usize = 2;

impl Tracks<'_> {
    fn names(&self) -> [Value; 3] {
        let pid = self.process;
        let name = |kind, track: usize, name: &str| json!({ "ph": "M", "pid": pid, "tid": pid + track, "name": kind, "args": { "name": name } });
        [
            name("process_name", 0, &findings::host_name(self.record)),
            name("thread_name", STEPS, "training steps"),
            name("thread_name", CAUSES, "mostly"),
        ]
    }

    fn events(&self, entry: &Entry) -> Vec<Value> {
        let end = entry.committed.unwrap_or(self.record.now);
        let name = entry.step.map_or("under way".to_owned(), |it| format!("step {it}"));
        let facts = json!({ "time_s": entry.time_s, "culprits": entry.culprits, "ranks": entry.ranks, "groups": entry.groups });
        let mut events = vec![
            self.slice(STEPS, &name, entry.began, end, facts),
            self.slice(CAUSES, "outside calls", entry.began, entry.first_call, json!({})),
        ];
        let mut from = entry.first_call;
        for span in &entry.spans {
            if let Some((&cause, _)) = span.time_s.iter().max_by(|a, b| a.1.total_cmp(b.1)) {
                let times = json!({ "time_s": span.time_s });
                events.push(self.slice(CAUSES, findings::words(cause), from, span.until, times));
            }
            let mbit = |bytes: u64| (bytes as f64 * 8e-6 / (span.until - from).max(1e-6)).round();
            events.push(self.traffic(from, mbit(span.sent_bytes), mbit(span.received_bytes)));
            from = span.until;
        }
        events.push(self.traffic(from, 0.0, 0.0));
        events
    }

    fn slice(&self, track: usize, name: &str, from: Moment, until: Moment, args: Value) -> Value {
        let (pid, ts) = (self.process, self.microseconds(from));
        let dur = (self.microseconds(until) - ts).max(0);
        json!({ "ph": "X", "pid": pid, "tid": pid + track, "name": name, "ts": ts, "dur": dur, "args": args })
    }

    fn traffic(&self, from: Moment, sent: f64, received: f64) -> Value {
        let args = json!({ "sent": sent, "received": received });
        json!({ "ph": "C", "pid": self.process, "name": "Mbit/s", "ts": self.microseconds(from), "args": args })
    }

    fn microseconds(&self, moment: Moment) -> i64 {
        ((moment - self.start) * 1e6).round() as i64
    }
}
