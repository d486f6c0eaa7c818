//! Whom a host probes, so that a silent host is noticed without calling the whole job's roll.
//!
//! A host watches only the next host of its row and the next of its column. Rows and columns are rings, so any set of
//! silent hosts has a member that a live host watches. One is enough to have the roll called.

use std::time::Duration;

use super::Bits;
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
    /// Probes the next of these `hosts` in the row and in the column by turns, one in each `gap`.
    pub fn of_rings(me: Host, neighbours: &Neighbours, hosts: &Bits, gap: Duration) -> Lookout {
        let next_in = |line: &[Host]| {
            let mut line = line.iter().copied().filter(|&it| hosts.contains(it));
            line.clone().find(|&it| it > me).or_else(|| line.next())
        };
        let watched = next_in(&neighbours.row).into_iter().chain(next_in(&neighbours.across));
        let watched = Vec::from_iter(watched);
        Lookout { at_once: watched.len().min(1), watched, gap, probe_at: None }
    }

    /// The same, except that a host with few neighbours probes them all.
    pub fn of_all(me: Host, neighbours: &Neighbours, voters: &Bits, gap: Duration) -> Lookout {
        match neighbours.all().count() {
            at_once @ ..=FEW => {
                Lookout { watched: neighbours.all().collect(), at_once, gap, probe_at: None }
            }
            _ => Lookout::of_rings(me, neighbours, voters, gap),
        }
    }

    pub fn watches(&self, host: Host) -> bool {
        self.watched.contains(&host)
    }

    /// The hosts to probe now.
    pub fn poll(&mut self, now: Time, is_on: bool) -> &[Host] {
        self.probe_at = is_on.then(|| self.probe_at.unwrap_or(now));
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
