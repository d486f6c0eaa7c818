//! The transport's measurements, read-only, for the operator's reports.

use std::time::Duration;

use super::peer::{Path, Peer};
use super::{Busy, Transport};
use crate::{Host, Rail, Time};

/// One of this host's NICs.
#[derive(Clone, Copy)]
pub(crate) struct NicReading {
    /// All the bytes of frames that have come in, and gone out.
    pub moved: [u64; 2],
    /// What NICs of its rail can do, in bytes a second, or 0 if that isn't known yet.
    pub line: f32,
    /// The most that they have ever done.
    pub best_line: f32,
    /// The user has listed it, or it has reached another host.
    pub is_used: bool,
    /// Routing takes it for slow, and so lets only a few frames at a time through it.
    pub is_spared: bool,
}

/// The way to one neighbour on one rail. Times leave out the round trip with empty queues.
#[derive(Clone, Copy)]
pub(crate) struct LaneReading {
    pub host: Host,
    pub rail: Rail,
    /// How long a frame sent now would queue. For ever, if there is no lane.
    pub queued: Duration,
    /// The median of that over the lanes of the far end's NIC, if it has reported one.
    pub usual_there: Option<Duration>,
    /// The bytes a second that its frames in flight make, by Little's law. Nothing if it has none.
    pub rate: Option<f32>,
    /// Nothing if the kernel can't tell, as under RDMA.
    pub busy: Option<Busy>,
    /// The round trip with empty queues.
    pub base_rtt: Duration,
    pub totals: LaneTotals,
    /// In the worse direction, if it has carried enough to tell.
    pub lost_per_mille: Option<u8>,
}

impl LaneReading {
    pub fn is_down(&self) -> bool {
        self.queued == Duration::MAX
    }
}

/// What a lane has done since it opened. Only frames count.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneTotals {
    /// The bytes that have been acknowledged.
    pub delivered: u64,
    /// The integral over time of the bytes in flight.
    pub byte_seconds: f64,
}

impl LaneTotals {
    /// What has been added to `earlier`, unless those were the totals of a lane that this one has replaced.
    pub fn since(self, earlier: LaneTotals) -> LaneTotals {
        if self.delivered < earlier.delivered || self.byte_seconds < earlier.byte_seconds {
            return self;
        }
        LaneTotals {
            delivered: self.delivered - earlier.delivered,
            byte_seconds: self.byte_seconds - earlier.byte_seconds,
        }
    }

    pub fn add(&mut self, more: LaneTotals) {
        self.delivered += more.delivered;
        self.byte_seconds += more.byte_seconds;
    }

    /// The mean round trip, if anything was in flight. It is infinite if nothing was delivered.
    pub fn round_trip_s(self) -> Option<f64> {
        (self.byte_seconds > 0.0).then(|| self.byte_seconds / self.delivered as f64)
    }
}

impl<V> Transport<V> {
    pub fn nic_readings(&self) -> impl Iterator<Item = NicReading> {
        self.nics.iter().enumerate().map(|(rail, nic)| NicReading {
            moved: nic.total,
            line: nic.line,
            best_line: nic.best_line,
            is_used: nic.is_used,
            is_spared: self.watch.weak().slow.contains(rail),
        })
    }

    /// Neighbour by neighbour, without those that don't answer and the lanes that have yet to carry a frame.
    pub fn lane_readings(&self, now: Time) -> impl Iterator<Item = LaneReading> {
        let alive = self.peers.values().filter(|peer| !matches!(peer.path, Path::Dead(_)));
        let measured = alive.filter(|peer| peer.lanes.iter().any(|lane| lane.is_measured()));
        measured.flat_map(move |peer| {
            peer.proven.iter().filter_map(move |&rail| {
                let lane = peer.lanes.iter().rfind(|lane| lane.rail == rail);
                let queued = |rtt: Duration| rtt.saturating_sub(peer.base_rtt.get());
                let usual_there = lane.map(|lane| lane.far_nic.usual).filter(|rtt| !rtt.is_zero());
                lane.is_none_or(|lane| lane.is_measured()).then_some(LaneReading {
                    host: peer.host?,
                    rail,
                    queued: lane.map_or(Duration::MAX, |lane| queued(lane.delay(now))),
                    usual_there: usual_there.map(queued),
                    rate: lane.filter(|lane| lane.has_frames() && !lane.rtt.is_zero()).map(
                        |lane| {
                            lane.bytes_in_flight as f32
                                / lane.delay(now).as_secs_f32().max(f32::EPSILON)
                        },
                    ),
                    busy: lane.and_then(|lane| lane.busy.lately()),
                    base_rtt: peer.base_rtt.get(),
                    totals: lane.map(|lane| lane.totals(now)).unwrap_or_default(),
                    lost_per_mille: lane.and_then(|lane| lane.loss.share()),
                })
            })
        })
    }

    /// Whether most of a host's other neighbours that this one hears from have trouble with it too.
    pub fn troubles_most(&self, host: Host) -> bool {
        let is_witness = |peer: &&Peer<V>| {
            peer.path == Path::Good && peer.host.is_some_and(|at| self.grid.are_in_line(at, host))
        };
        let witnesses = || self.peers.values().filter(is_witness);
        2 * witnesses().filter(|peer| peer.troubled.contains(&host)).count() > witnesses().count()
    }

    /// The neighbours that owe an answer on every rail, and since when.
    pub fn dead_paths(&self) -> impl Iterator<Item = (Host, Time)> {
        self.peers.values().filter_map(|peer| match peer.path {
            Path::Dead(since) => Some((peer.host?, since)),
            _ => None,
        })
    }
}
