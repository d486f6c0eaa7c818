//! Which paths from this host are slow or dead, though the NICs at both ends are well.
//!
//! Lanes keep little in flight, so a slow path's queue is only somewhat longer than others. It must also carry much
//! less than this host's other paths do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::path_log::PathLog;
use super::verdict::{Change, History, Samples, Verdict};
use super::{Who, median};
use crate::transport::LaneReading;
use crate::wire::status::{PathFinding, SlowInterval};
use crate::{Host, Time};

/// How many windows in a row it takes to change the verdict on a path.
const WINDOWS: f32 = 6.0;
/// A rate is smoothed over about this many samples.
const SMOOTHING: f32 = 16.0;
/// How long a path is unanswered before it is reported dead. By then, if the far host itself is stopped or cut off, its
/// other neighbours report trouble too.
const DEAD_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Path {
    window: Samples,
    verdict: Verdict,
    /// Smoothed over the samples in which it was in use.
    rate: f32,
    /// This path's rate and the median of the other paths', in the last suspect sample.
    rates: (f32, f32),
}

pub(crate) struct Paths {
    /// By then a liveness round has shown whether such a host is silent, and its paths are not to blame.
    silent_after: Duration,
    paths: BTreeMap<Host, Path>,
    dead: BTreeMap<Host, Time>,
    past: History<PathFinding>,
    pub(super) log: PathLog,
}

impl Paths {
    pub fn new(patience: Duration) -> Paths {
        let (paths, dead, past, log) = Default::default();
        Paths { silent_after: DEAD_AFTER + patience / 4, paths, dead, past, log }
    }

    /// The far ends of the paths that are slow or dead, ascending.
    pub fn slow(&self) -> impl Iterator<Item = Host> {
        let peers = self.present().map(|(finding, _)| finding.peer);
        BTreeSet::from_iter(peers).into_iter()
    }

    pub fn intervals(&self, now: Time) -> impl Iterator<Item = (PathFinding, SlowInterval)> {
        let present =
            self.present().map(move |(what, since)| (what, SlowInterval::at(now, since, None)));
        present.chain(self.past.intervals(now))
    }

    /// Ends the slow intervals of the paths to hosts that have gone.
    pub fn forget(&mut self, now: Time, gone: impl Fn(Host) -> bool) {
        for (finding, since) in Vec::from_iter(self.present().filter(|(it, _)| gone(it.peer))) {
            self.past.push(since, now, finding);
        }
        self.paths.retain(|&peer, _| !gone(peer));
        self.dead.retain(|&peer, _| !gone(peer));
        self.log.forget(gone);
    }

    /// Compares each path's quickest lane with the quickest NIC of each end.
    pub(super) fn sample(&mut self, now: Time, who: Who, lanes: &[LaneReading]) {
        let usual_on = |rail| median(lanes.iter().filter(|it| it.rail == rail).map(|it| it.queued));
        let rails = BTreeSet::from_iter(lanes.iter().map(|lane| lane.rail));
        let Some(usual_here) = rails.into_iter().filter_map(usual_on).min() else { return };
        let rates = self.paths.values().map(|path| path.rate as u64);
        let others =
            median(rates.filter(|&rate| rate > 0).map(Reverse)).map_or(0.0, |it| it.0 as f32);
        for lanes in lanes.chunk_by(|a, b| a.host == b.host) {
            let there = lanes.iter().filter_map(|lane| lane.usual_there).min();
            let queued = lanes.iter().map(|lane| lane.queued).min();
            let Some((there, queued)) = there.zip(queued) else { continue };
            // Half as long again. A healthy path between two busy relays crosses two full queues, and takes a third longer
            // than their others. A higher bar would miss slow paths on hosts where waiting for a processor adds to all.
            let (peer, lingers) = (lanes[0].host, queued / 3 > usual_here.max(there) / 2);
            let path = self.paths.entry(peer).or_default();
            // Not their sum, since lanes that happen to be idle would make the path look slow.
            let Some(best) = lanes.iter().filter_map(|lane| lane.rate).reduce(f32::max) else {
                continue;
            };
            let rate = best * lanes.len() as f32;
            path.rate += (rate - path.rate) / SMOOTHING;
            let suspect = lingers && 2.0 * path.rate < others;
            if suspect {
                path.rates = (path.rate, others);
            }
            let Some(window) = path.window.add(now, suspect) else { continue };
            let contradicts = match path.verdict.slow_since {
                Some(_) => window.is_mostly_clear(),
                None => window.is_mostly_suspect(),
            };
            let evidence = if contradicts { 1.0 / WINDOWS } else { -1.0 };
            if let Some(change) = path.verdict.update(window.began, evidence) {
                let finding = PathFinding { peer, rates: Some(path.rates) };
                let since = path.verdict.slow_since.unwrap_or(now);
                self.announce(since, who, finding, change);
            }
        }
    }

    /// `unanswered` are the hosts that this one doesn't hear from, and since when.
    pub(super) fn check_dead(
        &mut self,
        now: Time,
        who: Who,
        mut unanswered: BTreeMap<Host, Time>,
        troubles_most: impl Fn(Host) -> bool,
        silent: impl FnOnce() -> Vec<Host>,
    ) {
        let back = self.dead.extract_if(.., |peer, _| !unanswered.contains_key(peer));
        for (peer, began) in Vec::from_iter(back) {
            let change = Change::Recovered { began, ended: now };
            self.announce(began, who, PathFinding { peer, rates: None }, change);
        }
        unanswered.retain(|&peer, &mut since| {
            now >= since + DEAD_AFTER
                && !self.dead.contains_key(&peer)
                && (now >= since + self.silent_after || !troubles_most(peer))
        });
        if unanswered.is_empty() {
            return;
        }
        let silent = silent();
        for (peer, since) in unanswered.into_iter().filter(|(peer, _)| !silent.contains(peer)) {
            self.dead.insert(peer, since);
            self.announce(since, who, PathFinding { peer, rates: None }, Change::Degraded);
        }
    }

    fn present(&self) -> impl Iterator<Item = (PathFinding, Time)> {
        let slow = self.paths.iter().filter_map(|(&peer, path)| {
            Some((PathFinding { peer, rates: Some(path.rates) }, path.verdict.slow_since?))
        });
        slow.chain(
            self.dead.iter().map(|(&peer, &since)| (PathFinding { peer, rates: None }, since)),
        )
    }

    fn announce(&mut self, since: Time, who: Who, finding: PathFinding, change: Change) {
        let at = match change {
            Change::Degraded => since,
            Change::Recovered { began, ended } => {
                self.past.push(began, ended, finding);
                ended
            }
        };
        self.log.handle_change(at, who, finding, change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::status::Names;

    /// The paths that are named after 10 s in which the path to host 2 runs at a tenth of 1 Gbit/s. Every round trip
    /// also includes a wait for a processor. A lane's window stays the same, so that wait lowers its rate.
    fn named(for_a_processor: Duration) -> Vec<Host> {
        let lane = |host, on_the_path_ms| {
            let queued = Duration::from_millis(on_the_path_ms) + for_a_processor;
            LaneReading {
                host,
                rail: 0,
                queued,
                usual_there: Some(Duration::from_millis(3) + for_a_processor),
                rate: Some(125e3 / queued.as_secs_f32()),
                base_rtt: Duration::from_micros(50),
                totals: Default::default(),
                lost_per_mille: None,
            }
        };
        let (mut paths, names) = (Paths::new(Duration::from_secs(10)), Names::default());
        for now in (0..1000).map(|sample| Time::from_millis(10 * sample)) {
            paths.sample(now, Who { me: 1, names: &names }, &[lane(0, 3), lane(2, 10), lane(3, 3)]);
        }
        paths.slow().collect()
    }

    #[test]
    fn a_slow_path_is_named_if_waits_for_a_processor_are_short() {
        assert_eq!(named(Duration::ZERO), [2]);
        assert_eq!(named(Duration::from_millis(2)), [2]);
    }

    /// An open fault, so this passes for as long as it shows. The slow path's queue is 1.4 times the others', as in
    /// runs that were logged on a busy machine.
    #[test]
    fn still_open_long_waits_for_a_processor_hide_a_slow_path() {
        assert!(named(Duration::from_millis(15)).is_empty(), "the fault no longer shows");
    }
}
