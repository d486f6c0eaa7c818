//! What a host knows of its peers' backlogs, and choosing a peer for a duty.
//!
//! Backlogs are those of whole hosts, across all calls and groups. Think of all hosts' queues as a matrix of senders
//! by receivers: a host's outward backlog is its row's sum, and its inward backlog is its column's. Every packet
//! carries the sender's two sums, and the one entry that the receiver needs for its own.

use std::collections::BTreeMap;

use super::Context;
use super::rule::{self, Standing};
use crate::collective::GroupView;
use crate::transport::Fitness;
use crate::types::Set;
use crate::wire::Load;
use crate::{Host, Memory, tuning};

/// A reported backlog is capped at this, so that sums of backlogs can't overflow.
const MAX_BACKLOG_BYTES: u64 = 1 << 44;

/// A direction through a host's NICs. Gathering loads the way in, and fanning out the way out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    In,
    Out,
}

/// What this host has heard of its peers' queues.
pub(crate) struct Backlogs {
    /// By host.
    heard: Vec<Load>,
    /// The bytes that peers have queued for this host.
    pub inward: u64,
    /// The bytes of results that this host still lacks. Few of them are in any queue yet.
    pub lacking: u64,
    /// For each row peer, the part of that in the groups that the two don't share. Empty while there is only one group.
    pub apart: BTreeMap<Host, u64>,
    /// What has lately waited to cross between this host and the other rows, in KiB.
    pub across_kib: u32,
    random: u64,
}

impl Backlogs {
    pub fn new(seed: u64) -> Backlogs {
        Backlogs {
            heard: Vec::new(),
            inward: 0,
            lacking: 0,
            apart: BTreeMap::new(),
            across_kib: 0,
            random: seed,
        }
    }

    pub fn heard(&self, host: Host) -> Load {
        self.heard.get(host as usize).copied().unwrap_or_default()
    }

    pub fn apart_from(&self, host: Host) -> u64 {
        self.apart.get(&host).copied().unwrap_or(0)
    }

    /// The results that a row peer lacks. In the groups that the two share it is taken to lack as many as this host: its
    /// own count would leave out the steps that its late ranks have yet to call.
    pub fn lacking_at(&self, host: Host) -> u64 {
        let shared = self.lacking.saturating_sub(self.apart_from(host));
        shared + (u64::from(self.heard(host).apart_kib) << 10)
    }

    pub fn handle_load(&mut self, from: Host, load: Load) {
        let [queued, inward, outward] =
            [load.queued, load.inward, load.outward].map(|bytes| bytes.min(MAX_BACKLOG_BYTES));
        let before = std::mem::replace(self.of(from), Load { queued, inward, outward, ..load });
        self.inward = self.inward - before.queued + queued;
    }

    /// Counts work that was just passed to a peer, since the peer's own reports won't show it for a while.
    pub(super) fn charge(&mut self, host: Host, way: Way, bytes: u64) {
        let load = self.of(host);
        *(if way == Way::In { &mut load.inward } else { &mut load.outward }) += bytes;
    }

    /// The same for work that was passed to a contact's row.
    pub(super) fn charge_across(&mut self, contact: Host, bytes: u64) {
        let load = self.of(contact);
        load.across_kib = load.across_kib.saturating_add((bytes >> 10) as u32);
    }

    fn of(&mut self, host: Host) -> &mut Load {
        if self.heard.len() <= host as usize {
            self.heard.resize(host as usize + 1, Load::default());
        }
        &mut self.heard[host as usize]
    }

    /// A random number from 0 to 1.
    pub(super) fn draw_fraction(&mut self) -> f32 {
        self.draw() as f32 / u32::MAX as f32
    }

    /// Knuth's linear congruential generator: choices need only differ between hosts, and replay in the simulator.
    fn draw(&mut self) -> u32 {
        self.random =
            self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random >> 32) as u32
    }
}

impl<M: Memory> Context<'_, M> {
    /// How a peer stands on one way, going by what is queued for it or at it.
    pub(super) fn standing(&self, host: Host, way: Way) -> Standing {
        let load = self.backlogs.heard(host);
        let bytes = if way == Way::In { load.inward } else { load.outward };
        Standing { backlog: bytes as f32, speed: self.transport.fitness(host).speed }
    }

    /// What a healthy host moves in a round trip to the group's other sites. Backlogs differ by that much without any fault.
    pub(super) fn crossing_bytes(&self, group_view: &GroupView) -> f32 {
        if group_view.spans_sites { self.transport.crossing_bytes() } else { 0.0 }
    }

    /// How this host stands on its way out.
    pub(super) fn own_outward(&self) -> Standing {
        let bytes = self.scheduler.bytes() + self.transport.raw_bytes_in_flight();
        Standing { backlog: bytes as f32, speed: self.transport.speed() }
    }

    /// Of a few random row peers in `among` with good paths, the column that would have sent `more` bytes first, and how
    /// it stands without them.
    pub(super) fn idlest(
        &mut self,
        group_view: &GroupView,
        among: Set,
        more: u64,
    ) -> Option<(u32, Standing)> {
        let mut among = among.and(!self.troubled(group_view));
        let candidates = (0..tuning::CANDIDATES).map_while(|_| {
            let column =
                among.iter().nth(self.backlogs.draw().checked_rem(among.len())? as usize)?;
            among.remove(column);
            Some((column, self.standing(group_view.host_in(column), Way::Out)))
        });
        candidates.min_by(|a, b| a.1.with(more).finish().total_cmp(&b.1.with(more).finish()))
    }

    /// The columns of this host's row to which its path is slow or dead.
    pub(super) fn troubled(&self, group_view: &GroupView) -> Set {
        let positions =
            self.transport.troubled().iter().filter_map(|&host| group_view.position(host));
        let in_row = positions.filter(|&at| group_view.grid.row_of(at) == group_view.row.index);
        in_row.map(|at| group_view.grid.column_of(at)).collect()
    }

    /// Whether a contact in another row is hard to reach, or slow.
    pub(super) fn is_bad_contact(&self, contact: Host) -> bool {
        let Fitness { speed, troubled } = self.transport.fitness(contact);
        troubled || rule::avoids_contact(self.transport.speed(), speed)
    }
}
