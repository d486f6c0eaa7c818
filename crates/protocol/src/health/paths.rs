//! Which paths from this host are slow or dead, though the NICs at both ends are well.
//!
//! [`PathGauge`] says how a path looks in one sample. Here those samples add up to a verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::path_gauge::{Looks, PathGauge, Usual};
use super::path_log::PathLog;
use super::verdict::{Change, History, Samples, Verdict};
use super::{Who, median};
use crate::transport::LaneReading;
use crate::wire::status::{PathFinding, SlowInterval};
use crate::{Host, Time};

/// How many windows it takes to change the verdict on a path. One that isn't suspect cancels two that were.
const WINDOWS: f32 = 6.0;
/// A slow path also looks well when the others have slowed down, for lack of processors. So unless its rate has grown by
/// this factor, it takes this many windows to recover.
const RECOVERY: f32 = 1.5;
const WINDOWS_AT_THE_SAME_RATE: f32 = 60.0;
/// How long a path is unanswered before it is reported dead. By then, if the far host itself is stopped or cut off, its
/// other neighbours report trouble too.
const DEAD_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Path {
    gauge: PathGauge,
    window: Samples,
    verdict: Verdict,
    /// This path's rate and the median of the other paths', in the last suspect sample.
    rates: (f32, f32),
}

impl Path {
    fn sample(&mut self, now: Time, looks: Looks, usual: Usual) -> Option<Change> {
        if looks == Looks::Slow {
            self.rates = (self.gauge.rate(), usual.rate);
        }
        let is_slow = self.verdict.slow_since.is_some();
        let is_suspect = if is_slow { looks != Looks::Well } else { looks == Looks::Slow };
        let window = self.window.add(now, is_suspect)?;
        let has_sped_up = self.gauge.rate() > RECOVERY * self.rates.0;
        let evidence = match is_slow {
            false if window.is_mostly_suspect() => 1.0 / WINDOWS,
            false => -2.0 / WINDOWS,
            true if !window.is_mostly_clear() => -1.0,
            true if has_sped_up => 1.0 / WINDOWS,
            true => 1.0 / WINDOWS_AT_THE_SAME_RATE,
        };
        self.verdict.update(window.began, evidence)
    }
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
        let usual = Usual::of(self.paths.values().map(|path| &path.gauge));
        for lanes in lanes.chunk_by(|a, b| a.host == b.host) {
            let peer = lanes[0].host;
            let path = self.paths.entry(peer).or_default();
            if let Some(looks) = path.gauge.sample(lanes, usual_here, usual)
                && let Some(change) = path.sample(now, looks, usual)
            {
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
    use crate::transport::Busy;
    use crate::wire::status::Names;

    /// A lane with 125 kB in flight, whose frames take so long on the path, and then wait for processors. The kernel
    /// sees a tenth of that wait.
    fn lane(host: Host, on_the_path_ms: u64, wait_ms: u64) -> LaneReading {
        let queued = Duration::from_millis(on_the_path_ms + wait_ms);
        let rate = 125e3 / queued.as_secs_f32();
        let busy_ms = on_the_path_ms as f32 + wait_ms as f32 / 10.0;
        LaneReading {
            host,
            rail: 0,
            queued,
            usual_there: Some(Duration::from_millis(2 + wait_ms)),
            rate: Some(rate),
            busy: Some(Busy { bytes: rate, seconds: busy_ms / queued.as_millis() as f32 }),
            base_rtt: Duration::from_micros(50),
            totals: Default::default(),
            lost_per_mille: None,
        }
    }

    /// The lanes of host 1, whose other paths take 2 ms.
    fn to_host_2(on_the_path_ms: u64, wait_ms: u64) -> [LaneReading; 3] {
        [lane(0, 2, wait_ms), lane(2, on_the_path_ms, wait_ms), lane(3, 2, wait_ms)]
    }

    /// The paths that are named after 4 s of each of these readings in turn.
    fn named(phases: &[[LaneReading; 3]]) -> Vec<Host> {
        let (mut paths, names) = (Paths::new(Duration::from_secs(10)), Names::default());
        for (sample, lanes) in (0..).zip(phases.iter().flat_map(|it| [it; 400])) {
            paths.sample(Time::from_millis(10 * sample), Who { me: 1, names: &names }, lanes);
        }
        paths.slow().collect()
    }

    #[test]
    fn waits_for_a_processor_hide_no_slow_path() {
        for wait_ms in [0, 2, 15, 25] {
            assert_eq!(named(&[to_host_2(10, wait_ms)]), [2], "{wait_ms} ms");
        }
    }

    #[test]
    fn without_the_kernel_a_slow_path_is_named_only_if_those_waits_are_short() {
        let untimed = |wait_ms| to_host_2(10, wait_ms).map(|it| LaneReading { busy: None, ..it });
        assert_eq!(named(&[untimed(2)]), [2]);
        assert_eq!(named(&[untimed(15)]), [0; 0]);
    }

    #[test]
    fn a_path_is_not_blamed_for_two_full_queues_nor_for_a_slow_host_at_its_end() {
        assert_eq!(named(&[to_host_2(4, 0)]), [0; 0]);
        let mut lanes = to_host_2(13, 0);
        lanes[1].usual_there = Some(Duration::from_millis(10));
        assert_eq!(named(&[lanes]), [0; 0]);
    }

    #[test]
    fn a_path_recovers_soon_if_it_speeds_up_and_late_if_the_others_slow_down() {
        let (slow, starved) = (to_host_2(10, 0), to_host_2(10, 200));
        assert_eq!(named(&[slow, to_host_2(2, 0)]), [0; 0]);
        assert_eq!(named(&[slow, starved]), [2]);
        assert_eq!(named(&[slow, starved, starved, starved]), [0; 0]);
    }
}
