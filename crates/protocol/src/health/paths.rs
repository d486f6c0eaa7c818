//! Which paths from this host are slow or dead, though the NICs at both ends are well.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::verdict::{Change, Past, Spell, Verdict, Window};
use super::{Who, stands_out};
use crate::links::LaneReading;
use crate::{Host, Time};

/// How many windows in a row it takes to change the verdict on a path.
const WINDOWS: u32 = 6;
/// By now, a host that is itself stopped or cut off is known to be silent, and its paths are not blamed.
const DEAD_AFTER: Duration = Duration::from_secs(3);

/// What was measured of a path.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub peer: Host,
    /// How long frames queue on it, and on the other paths of its ends. Nothing if it is dead.
    pub queued: Option<(Duration, Duration)>,
}

#[derive(Default)]
struct Path {
    window: Window,
    verdict: Verdict,
    /// Smoothed over the suspect samples.
    queued: (Duration, Duration),
}

#[derive(Default)]
pub(crate) struct Paths {
    paths: BTreeMap<Host, Path>,
    dead: BTreeMap<Host, Time>,
    past: Past<Finding>,
}

impl Paths {
    /// The far ends of the paths that are slow or dead, ascending.
    pub fn slow(&self) -> impl Iterator<Item = Host> {
        let peers = self.present().map(|(finding, _)| finding.peer);
        std::collections::BTreeSet::from_iter(peers).into_iter()
    }

    pub fn spells(&self, now: Time) -> impl Iterator<Item = (Finding, Spell)> {
        let present = self.present().map(move |(what, since)| (what, Spell::at(now, since, None)));
        present.chain(self.past.spells(now))
    }

    /// Ends the spells of the paths to hosts that have gone.
    pub fn forget(&mut self, now: Time, gone: impl Fn(Host) -> bool) {
        for (finding, since) in Vec::from_iter(self.present().filter(|(it, _)| gone(it.peer))) {
            self.past.push(since, now, finding);
        }
        self.paths.retain(|&peer, _| !gone(peer));
        self.dead.retain(|&peer, _| !gone(peer));
    }

    /// Compares each path's quickest lane with the quickest NIC of each end, which is `usual_here` at this one.
    pub(super) fn sample(
        &mut self,
        now: Time,
        who: Who,
        usual_here: Duration,
        lanes: &[LaneReading],
    ) {
        for lanes in lanes.chunk_by(|a, b| a.host == b.host) {
            let there = lanes.iter().filter_map(|lane| lane.usual_there).min();
            let queued = lanes.iter().map(|lane| lane.queued).min();
            let in_use = lanes.iter().any(|lane| lane.has_frames);
            let Some((there, queued)) = there.zip(queued) else { continue };
            let (peer, usual) = (lanes[0].host, usual_here.max(there));
            let suspect = stands_out(queued, usual);
            // An idle path's figures may be old. If they are good, though, that is why its frames have gone.
            if suspect && !in_use {
                continue;
            }
            let path = self.paths.entry(peer).or_default();
            if suspect {
                let smooth = |old: Duration, new: Duration| old - old / 16 + new / 16;
                path.queued = (smooth(path.queued.0, queued), smooth(path.queued.1, usual));
            }
            let Some(window) = path.window.add(now, suspect) else { continue };
            let contradicts = match path.verdict.slow_since {
                Some(_) => window.is_mostly_clear(),
                None => window.is_mostly_suspect(),
            };
            if let Some(change) = path.verdict.weigh(window, contradicts, WINDOWS) {
                let finding = Finding { peer, queued: Some(path.queued) };
                self.announce(who, finding, change);
            }
        }
    }

    /// `unanswered` are the hosts that this one doesn't hear from, and since when.
    pub(super) fn check_dead(
        &mut self,
        now: Time,
        who: Who,
        mut unanswered: BTreeMap<Host, Time>,
        silent: impl FnOnce() -> Vec<Host>,
    ) {
        let back = self.dead.extract_if(.., |peer, _| !unanswered.contains_key(peer));
        for (peer, began) in Vec::from_iter(back) {
            let change = Change::Recovered { began, ended: now };
            self.announce(who, Finding { peer, queued: None }, change);
        }
        unanswered
            .retain(|peer, since| now >= *since + DEAD_AFTER && !self.dead.contains_key(peer));
        if unanswered.is_empty() {
            return;
        }
        let silent = silent();
        for (peer, since) in unanswered.into_iter().filter(|(peer, _)| !silent.contains(peer)) {
            self.dead.insert(peer, since);
            self.announce(who, Finding { peer, queued: None }, Change::Degraded);
        }
    }

    fn present(&self) -> impl Iterator<Item = (Finding, Time)> {
        let slow = self.paths.iter().filter_map(|(&peer, path)| {
            Some((Finding { peer, queued: Some(path.queued) }, path.verdict.slow_since?))
        });
        slow.chain(self.dead.iter().map(|(&peer, &since)| (Finding { peer, queued: None }, since)))
    }

    fn announce(&mut self, who: Who, finding: Finding, change: Change) {
        let news = match (change, finding.queued) {
            (Change::Recovered { began, ended }, _) => {
                self.past.push(began, ended, finding);
                format!("has recovered after {:.1?}", ended - began)
            }
            (Change::Degraded, Some((queued, usual))) => {
                format!("is slow: frames queue for {queued:.1?}, elsewhere for {usual:.1?}")
            }
            (Change::Degraded, None) => "is dead".to_owned(),
        };
        // A round trip is the same from both ends, so one of them says it.
        if who.me < finding.peer {
            tracing::warn!("{who}: the path to host {} {news}", finding.peer);
        }
    }
}
