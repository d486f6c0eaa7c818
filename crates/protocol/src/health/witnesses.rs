//! What the lanes to a host's neighbours say about its NICs.
//!
//! A lane is judged only by the frames that it carried in the last window. Their mean round trip is, by Little's law,
//!
//! ```text
//! round trip = the integral over time of the bytes in flight / the bytes delivered
//! ```
//!
//! So a lane that carried nothing says nothing, and one that is stuck says "for ever". The yardstick is the frames on the
//! other lanes to the same neighbour. They have the same processors at both ends, so waiting for those slows all alike.
//! Only those from the same moments count. Lone frames all take the quickest lane, and the others are used only in bursts.
//!
//! One lane can't tell this host's NIC from the far one. So the neighbours vote, and a vote stays open until nearly all agree.
//! But routing spares a NIC that it takes for slow, and most of its lanes then carry nothing. Their votes are not waited for.

use std::collections::BTreeMap;

use super::median;
use crate::transport::{LaneReading, LaneTotals};
use crate::{Host, Rail};

/// Frames on healthy NICs of one host queue up to about this many times as long on one as on another.
pub(super) const USUAL_LAG: f32 = 1.25;
/// Is added to both sides of that ratio, so that times too short to matter can't make it large.
const LEAST_S: f32 = 1e-4;
/// A lane lags behind the far NIC's other lanes if it queues this many times as long, and longer by more than the
/// scheduling of threads may explain. The two hosts' processors differ, so this takes a wider margin.
const FAR_LAG: f32 = 3.0;
const SCHEDULING_S: f32 = 2e-3;
/// A NIC is at fault if it loses this many packets in a thousand, and this many times as many as its siblings. Loss on
/// all of them is congestion.
const LEAST_LOSS_PER_MILLE: u8 = 10;
const UNUSUAL_LOSS: f32 = 8.0;
/// The share of the bytes sent to a neighbour that is remembered from one window to the next.
const MEMORY: f32 = 0.95;
/// A neighbour has a vote if it has lately been sent at least this share of what the second busiest has.
const LEAST_SHARE: f32 = 1.0 / 8.0;
/// So many neighbours decide on a NIC that routing spares. Fewer might all be slow themselves.
const QUORUM: usize = 4;

/// How far behind a lane is, or most lanes of a NIC are.
#[derive(Clone, Copy)]
pub(super) struct Lag {
    /// How many times as long its frames queue as on the other NICs. It is 1 if there is none to compare with.
    pub by_siblings: f32,
    /// They queue much longer than is usual at the far NIC.
    pub by_neighbours: bool,
    /// The far NIC is slow, which hides whether this one is.
    is_far_end: bool,
}

impl Lag {
    const NONE: Lag = Lag { by_siblings: 1.0, by_neighbours: false, is_far_end: false };
}

#[derive(Clone, Copy, Default)]
struct Lane {
    /// As of the last sample.
    totals: LaneTotals,
    /// What it has done in this window, and what the other lanes to its neighbour did while it was in use.
    own: LaneTotals,
    siblings: LaneTotals,
    /// What it last said in the open vote on its NIC.
    lag: Option<Lag>,
    lost_per_mille: Option<u8>,
}

struct Neighbour {
    /// The bytes that it has lately been sent, on all rails.
    bytes: f32,
    lanes: Vec<Lane>,
}

pub(super) struct Witnesses {
    rails: usize,
    neighbours: BTreeMap<Host, Neighbour>,
}

impl Witnesses {
    pub fn new(rails: usize) -> Witnesses {
        Witnesses { rails, neighbours: BTreeMap::new() }
    }

    pub fn sample(&mut self, readings: &[LaneReading]) {
        for readings in readings.chunk_by(|a, b| a.host == b.host) {
            let new = || Neighbour { bytes: 0.0, lanes: vec![Lane::default(); self.rails] };
            self.neighbours.entry(readings[0].host).or_insert_with(new).sample(readings);
        }
    }

    /// Has each lane that was in use in this window cast its vote. `readings` are those of the last sample.
    pub fn end_window(&mut self, readings: &[LaneReading]) {
        self.neighbours.retain(|&host, _| readings.iter().any(|it| it.host == host));
        self.neighbours.values_mut().for_each(|it| it.bytes *= MEMORY);
        for reading in readings {
            let neighbour = self.neighbours.get_mut(&reading.host).expect("it has been sampled");
            neighbour.lanes[reading.rail].end_window(reading);
        }
    }

    /// The outcome of the vote on a NIC, if the lanes that have yet to vote can't overturn it. The next vote then opens.
    pub fn take_lag(&mut self, rail: Rail, is_spared: bool) -> Option<Lag> {
        let mut votes = Vec::from_iter(self.voters().map(|it| it.lanes[rail].lag));
        // Slow far NICs abstain, or they would outvote the few neighbours that can tell. But one alone accuses nobody.
        let can_tell = |vote: &Option<Lag>| vote.is_none_or(|it| !it.is_far_end);
        if votes.iter().filter(|it| can_tell(it)).count() >= 2 {
            votes.retain(can_tell);
        }
        if is_spared && votes.iter().flatten().filter(|it| !it.is_far_end).count() >= QUORUM {
            votes.retain(Option::is_some);
        }
        let count = |says: fn(&&Lag) -> bool| votes.iter().flatten().filter(says).count();
        // A slow NIC delays the frames for every neighbour. A bare majority may just be two of three that are slow
        // themselves, and have yet to say so. So an accusation may overrule only fewer than a quarter of the voters.
        let overruled = votes.len().checked_sub(1)? / 4;
        let mut lags = Vec::from_iter(votes.iter().map(|it| it.unwrap_or(Lag::NONE).by_siblings));
        lags.sort_by(f32::total_cmp);
        let lag = Lag {
            by_siblings: lags[overruled],
            by_neighbours: 2 * count(|it| it.by_neighbours) > votes.len(),
            is_far_end: false,
        };
        let is_cleared = count(|it| it.by_siblings <= USUAL_LAG) > overruled;
        (lag.by_siblings > USUAL_LAG || is_cleared).then(|| {
            self.neighbours.values_mut().for_each(|it| it.lanes[rail].lag = None);
            lag
        })
    }

    /// The thousandths of their packets that most lanes of a NIC lose, if that is far more than on the other NICs.
    pub fn unusual_loss(&self, rail: Rail) -> Option<u8> {
        let on = |rail: Rail| self.voters().map(move |it| it.lanes[rail].lost_per_mille);
        let lost = median(on(rail))?.filter(|&it| it >= LEAST_LOSS_PER_MILLE)?;
        // A sample holds only a few losses, so most lanes may show none on a rail that loses as much. Their mean does.
        let others = (0..self.rails).filter(|&other| other != rail);
        let shares = Vec::from_iter(others.flat_map(on).flatten().map(f32::from));
        let usual = shares.iter().sum::<f32>() / shares.len() as f32;
        (f32::from(lost) > UNUSUAL_LOSS * usual).then_some(lost)
    }

    /// The neighbours that this host works with. Those of a group that seldom calls would never get round to voting.
    /// There are two at least, if there can be, since one alone would accuse both ends of a slow link.
    fn voters(&self) -> impl Iterator<Item = &Neighbour> {
        let mut bytes = Vec::from_iter(self.neighbours.values().map(|it| it.bytes));
        bytes.sort_by(|a, b| b.total_cmp(a));
        let least = LEAST_SHARE * bytes.get(1).unwrap_or(&0.0);
        self.neighbours.values().filter(move |it| it.bytes >= least)
    }
}

impl Neighbour {
    fn sample(&mut self, readings: &[LaneReading]) {
        let done = Vec::from_iter(readings.iter().map(|it| {
            let before = std::mem::replace(&mut self.lanes[it.rail].totals, it.totals);
            (it, it.totals.since(before))
        }));
        for &(reading, own) in &done {
            self.bytes += own.delivered as f32;
            if own.byte_seconds > 0.0 || reading.is_down() {
                let lane = &mut self.lanes[reading.rail];
                lane.own.add(own);
                let siblings = done.iter().filter(|(other, _)| other.rail != reading.rail);
                siblings.for_each(|&(_, it)| lane.siblings.add(it));
            }
        }
    }
}

impl Lane {
    fn end_window(&mut self, reading: &LaneReading) {
        self.lost_per_mille = reading.lost_per_mille;
        let [own, siblings] = [&mut self.own, &mut self.siblings].map(|totals| {
            let round_trip_s = std::mem::take(totals).round_trip_s()?;
            Some((round_trip_s - reading.base_rtt.as_secs_f64()).max(0.0) as f32)
        });
        let Some(queued_s) = reading.is_down().then_some(f32::INFINITY).or(own) else { return };
        let there_s = reading.usual_there.map(|it| it.as_secs_f32());
        let usual_s = siblings.filter(|it| it.is_finite());
        let times = usual_s.map_or(1.0, |it| (queued_s + LEAST_S) / (it + LEAST_S));
        // A lag may be the far NIC's, as when a switch is slow. It is if that NIC's other lanes queue even longer.
        let is_far_end = times > USUAL_LAG && there_s.is_some_and(|it| it > USUAL_LAG * queued_s);
        self.lag = Some(Lag {
            by_siblings: if is_far_end { 1.0 } else { times },
            by_neighbours: there_s.is_some_and(|it| queued_s > FAR_LAG * it + SCHEDULING_S),
            is_far_end,
        });
    }
}
