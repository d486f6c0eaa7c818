//! Probing seeds, a few at a time and each agent in its own order, so that no seed is a funnel.

use std::net::SocketAddr;
use std::time::Duration;

use super::Action;
use super::message::Actions;
use crate::{AgentId, Time, digest};

const FIRST_GAP: Duration = Duration::from_millis(50);

/// Hosts that start together often probe a seed just before it listens. A job with fewer ranks than this can't swamp its
/// seeds, and so waits only a proportional part of [`FIRST_GAP`].
const FULL_GAP_RANKS: u32 = 128;

/// If a large job has few seeds, its agents wait this long for each rank of the job before they probe a seed again. At eight
/// ranks a host, that brings a seed about 2,000 probes a second. More would only delay its answers to the first ones.
const GAP_A_RANK: Duration = Duration::from_micros(60);

/// How often and how widely an agent probes.
#[derive(Clone, Copy)]
pub(super) struct ProbeRate {
    /// The most seeds to try at once.
    pub batch: usize,
    /// The longest wait between tries.
    pub gap: Duration,
    /// Whether the first tries come sooner than that.
    pub eager: bool,
}

pub(super) struct Seeds {
    addresses: Vec<SocketAddr>,
    next: usize,
    /// How many tries there have been since the search began. Each is wider and later than the last.
    tries: u32,
    tried_at: Time,
    first_gap: Duration,
    /// The least wait for each probe of a try, and how many the last try had.
    gap_a_probe: Duration,
    probes: u32,
}

impl Seeds {
    pub fn new(now: Time, me: AgentId, addresses: Vec<SocketAddr>, world_size: u32) -> Seeds {
        let next = digest(&me) as usize % addresses.len().max(1);
        let gap_a_probe = GAP_A_RANK * world_size / addresses.len().max(1) as u32;
        let first_gap = match world_size {
            1..FULL_GAP_RANKS => FIRST_GAP * world_size / FULL_GAP_RANKS,
            _ => FIRST_GAP,
        };
        Seeds { addresses, next, tries: 0, tried_at: now, first_gap, gap_a_probe, probes: 0 }
    }

    pub fn begin_again(&mut self) {
        self.tries = 0;
    }

    /// Seed probes if that is due, and says whether it was.
    pub fn poll(&mut self, now: Time, probe_rate: ProbeRate, out: &mut Actions) -> bool {
        if now < self.poll_timeout(probe_rate) {
            return false;
        }
        self.probes = probe_rate.batch.min(1 << self.tries).min(self.addresses.len()) as u32;
        for _ in 0..self.probes {
            self.next = (self.next + 1) % self.addresses.len();
            out.push(Action::ProbeSeed(self.addresses[self.next]));
        }
        (self.tries, self.tried_at) = ((self.tries + 1).min(16), now);
        true
    }

    pub fn poll_timeout(&self, probe_rate: ProbeRate) -> Time {
        let early = self.first_gap * ((1 << self.tries) - 1);
        let gap = if probe_rate.eager { early.min(probe_rate.gap) } else { probe_rate.gap };
        self.tried_at + gap.max(self.gap_a_probe * self.probes)
    }

    /// The seeds, as an error message names them.
    pub fn describe(&self) -> String {
        let first: Vec<_> = self.addresses.iter().take(4).map(ToString::to_string).collect();
        match self.addresses.len() - first.len() {
            0 => first.join(", "),
            more => format!("{} and {more} more", first.join(", ")),
        }
    }
}
