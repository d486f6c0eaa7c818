//! Whom a waiting host probes, so that a silent host is noticed without calling the whole job's roll.
//!
//! In a large job, a host watches only the next host of its row and the next of its column. Rows and columns are rings,
//! so any set of silent hosts has a member that a live host watches. One is enough to have the roll called.

use std::time::Duration;

use super::budget::FEW;
use super::gossip::Neighbours;
use crate::{Host, Time};

pub(super) struct Lookout {
    /// The next to be probed come first.
    watched: Vec<Host>,
    at_once: usize,
    gap: Duration,
    probe_at: Option<Time>,
}

impl Lookout {
    pub fn new(me: Host, neighbours: &Neighbours, gap: Duration) -> Lookout {
        let next_in = |line: &[Host]| line.iter().find(|&&it| it > me).or(line.first()).copied();
        let (watched, at_once) = match neighbours.all().count() {
            count @ ..=FEW => (neighbours.all().collect(), count),
            _ => (
                next_in(&neighbours.row).into_iter().chain(next_in(&neighbours.across)).collect(),
                1,
            ),
        };
        Lookout { watched, at_once, gap, probe_at: None }
    }

    /// The hosts to probe now.
    pub fn poll(&mut self, now: Time, is_waiting: bool) -> &[Host] {
        self.probe_at = is_waiting.then(|| self.probe_at.unwrap_or(now));
        if self.probe_at.is_none_or(|at| now < at) {
            return &[];
        }
        self.probe_at = Some(now + self.gap);
        self.watched.rotate_left(self.at_once);
        &self.watched[self.watched.len() - self.at_once..]
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.probe_at
    }
}
