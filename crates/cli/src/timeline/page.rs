//! The records as one HTML page that needs no script and no network. The markup is in `page.html`.
//!
//! A row for each of 512 hosts would hide the few that matter. So the page draws all hosts together, and then only those that
//! held the others up most.

use std::ops::Range;

use driftsum_protocol::record::{Cause, HostRecord, Moment, Timeline};
use minijinja::value::Serde;
use minijinja::{Environment, UndefinedBehavior};
use serde::Serialize;

use super::{blame, findings, summary};

/// How many hosts get a row of their own.
const MOST_ROWS: usize = 16;
/// A row's resolution in time.
const COLUMNS: usize = 320;
const TICKS: usize = 8;

/// From the bottom of a row to its top: a host's own work, the wire, and then the waits for others.
const ORDER: [Cause; 10] = [
    Cause::OutsideCalls,
    Cause::Computing,
    Cause::RunQueue,
    Cause::Stolen,
    Cause::Sending,
    Cause::Receiving,
    Cause::LocalRank,
    Cause::Peer,
    Cause::Commit,
    Cause::ViewChange,
];

#[derive(Serialize)]
struct Page {
    summary: String,
    causes: Vec<(Cause, &'static str)>,
    columns: usize,
    ticks: Vec<String>,
    rows: Vec<Row>,
    hosts: usize,
    steps: Vec<StepRow>,
}

/// A strip over time. Each column is divided among the causes.
#[derive(Serialize)]
struct Row {
    name: String,
    /// For each cause, the outline of its own share and of all above it. Each is drawn over the one before.
    layers: Vec<(Cause, String)>,
}

#[derive(Serialize)]
struct StepRow {
    name: String,
    from: String,
    took: String,
    is_slow: bool,
    /// Each cause with its words and its width, in per cent of the longest step.
    parts: Vec<(Cause, String, f64)>,
    why: String,
}

pub fn render(timeline: &Timeline, last: usize) -> anyhow::Result<String> {
    let hosts = &timeline.hosts[..];
    let mut page = Page {
        summary: summary::describe(hosts, &timeline.silent, last),
        causes: ORDER.iter().map(|&it| (it, findings::words(it))).collect(),
        columns: COLUMNS,
        ticks: Vec::new(),
        rows: Vec::new(),
        hosts: hosts.len(),
        steps: Vec::new(),
    };
    if let Some(window) = findings::common_window(hosts, last) {
        let tick_s = (window.end - window.start) / TICKS as f64;
        page.ticks = (0..TICKS).map(|it| format!("{:.1}s", tick_s * it as f64)).collect();
        page.rows.push(row("all hosts".to_owned(), hosts, &window));
        let own_row = |it| row(findings::host_name(it), std::slice::from_ref(it), &window);
        page.rows.extend(hosts_to_show(hosts, &window).into_iter().map(own_row));
        page.steps = step_rows(hosts, &window);
    }
    let mut templates = Environment::new();
    templates.set_undefined_behavior(UndefinedBehavior::Strict);
    // The name's extension turns on HTML escaping.
    Ok(templates.render_named_str("page.html", include_str!("page.html"), Serde(page))?)
}

/// The worst suspects' hosts first, and then others for as long as there is room.
fn hosts_to_show<'a>(hosts: &'a [HostRecord], window: &Range<Moment>) -> Vec<&'a HostRecord> {
    let mut shown: Vec<&HostRecord> = Vec::new();
    for host in blame::suspects(hosts, window).into_iter().map(|it| it.host).chain(hosts) {
        if shown.len() < MOST_ROWS && !shown.iter().any(|it| std::ptr::eq(*it, host)) {
            shown.push(host);
        }
    }
    shown
}

fn row(name: String, hosts: &[HostRecord], window: &Range<Moment>) -> Row {
    let at =
        |column: usize| window.start + (window.end - window.start) * column as f64 / COLUMNS as f64;
    let columns =
        Vec::from_iter((0..COLUMNS).map(|it| findings::shares(hosts, &(at(it)..at(it + 1)))));
    let outline = |layer: usize| {
        let (mut path, mut before) = ("M0 0".to_owned(), 0.0);
        for (column, shares) in columns.iter().enumerate() {
            let above = shares.iter().filter(|it| ORDER[layer..].contains(&it.0));
            let depth = above.fold(0.0, |sum, it| sum + 100.0 * it.1).round();
            if std::mem::replace(&mut before, depth) != depth {
                path += &format!("H{column}V{depth}");
            }
        }
        (ORDER[layer], format!("{path}H{COLUMNS}V0Z"))
    };
    Row { name, layers: (0..ORDER.len()).map(outline).collect() }
}

fn step_rows(hosts: &[HostRecord], window: &Range<Moment>) -> Vec<StepRow> {
    let steps = findings::steps(hosts, window);
    let longest_s = steps.iter().map(|it| it.took_s()).fold(f64::MIN_POSITIVE, f64::max);
    let describe = |step: &findings::JobStep| {
        let mut shares = findings::shares(hosts, &step.extent);
        shares.sort_by_key(|share| ORDER.iter().position(|it| *it == share.0));
        let part = |(cause, share): (Cause, f64)| {
            let s = share * step.took_s();
            (
                cause,
                format!("{s:.2}s {}", findings::words(cause)),
                (1e4 * s / longest_s).round() / 1e2,
            )
        };
        StepRow {
            name: step.name.clone(),
            from: format!("{:.1}s", (step.extent.start - window.start).max(0.0)),
            took: format!("{:.2}s", step.took_s()),
            is_slow: step.is_slow(),
            parts: shares.into_iter().map(part).collect(),
            why: step.why(hosts),
        }
    };
    steps.iter().map(describe).collect()
}
