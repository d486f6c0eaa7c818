//! Telling a clogged link from a silent host.
//!
//! If a NIC suddenly slows down a thousandfold, the frames that are already queued for it take seconds, and every probe
//! and answer waits behind them. No whole packet gets through, but bytes do, and the kernel counts those. So a host looks
//! now and then at the counts of its quiet peers. If one has grown, both ends are alive, and it tells the peer so.
//!
//! TCP may give such a connection up, and the next can't open until the queue has drained. So the evidence is kept for a while.
//! So is that of the last frames which did get through, if they took long.

use std::time::Duration;

use super::stall::STALL_TIMEOUT;
use super::{FrameSource, Transport};
use crate::{AgentId, LaneId, Settings, Time};

/// How often a host looks within the limit for silence.
const LOOKS: u32 = 8;

/// About one full packet. If a proxy has swallowed part of a frame, later acks and probes pass for the rest of it, and
/// they must not keep a host in the job that can never get a frame.
const LEAST_BYTES: u64 = 1000;

/// An ack that comes within this time shows that nothing is clogged any more.
const QUICK: Duration = Duration::from_millis(100);

/// A link that still carries frames, but keeps an ack waiting for this long, is clogged.
const SLOW: Duration = Duration::from_millis(400);

/// A look that comes this late means that this host itself was stopped.
const STOPPED: Duration = Duration::from_secs(1);

/// What a host knows of the bytes that trickle between it and one peer.
#[derive(Default)]
pub(super) struct Trickle {
    /// When it last looked, and all the bytes that the peer's lanes had received.
    sample: Option<(Time, u64)>,
    /// When this host last found a trickle.
    found_here: Option<Time>,
    /// When either end first and last did, since the last quick ack. A stop of this host moves the first to its end.
    found: Option<(Time, Time)>,
}

impl Trickle {
    /// Whether the packets that leave now must tell the peer.
    pub fn is_news(&self, now: Time) -> bool {
        self.found_here == Some(now)
    }

    pub fn handle_ack(&mut self, delay: Duration) {
        self.found.take_if(|_| delay < QUICK);
    }

    /// A frame or its ack has come, by a lane on which some message has waited so long.
    pub fn handle_frame(&mut self, now: Time, delay: Duration) {
        self.handle_report(now, delay >= SLOW);
    }

    pub fn handle_report(&mut self, now: Time, trickles: bool) {
        if trickles {
            self.found = Some((self.found.map_or(now, |(first, _)| first), now));
        }
    }

    /// Whether the last trickle still counts, as it does for at `least` so long. A full queue also drops packets, and the longer
    /// it has held them up, the longer TCP waits before it sends them again.
    fn is_recent(&self, now: Time, least: Duration) -> bool {
        let lasts = |span: Duration| (2 * span).min(STALL_TIMEOUT).max(least);
        self.found.is_some_and(|(first, last)| now < last + lasts(last.max(first) - first))
    }

    /// Says whether bytes have come since the last look, though the last whole packet was `heard` before that.
    fn look(&mut self, now: Time, heard: Time, bytes: u64) -> bool {
        let has_grown =
            |(at, before): (Time, u64)| heard <= at && bytes.saturating_sub(before) >= LEAST_BYTES;
        if self.sample.replace((now, bytes)).is_some_and(has_grown) {
            self.found_here = Some(now);
            self.handle_report(now, true);
        }
        self.is_news(now)
    }
}

impl<V> Transport<V> {
    /// See [`crate::Node::count_arrivals`]. Returns the peers that count as heard.
    pub fn find_clogged(
        &mut self,
        now: Time,
        settings: &Settings,
        source: &impl FrameSource<V>,
        mut received_bytes: impl FnMut(LaneId) -> u64,
    ) -> Vec<AgentId> {
        let gap = (settings.silence_limit() / LOOKS).max(QUICK / 4);
        self.look_at = Some(now + gap);
        let is_quiet = |heard: Time| heard + gap / 4 <= now;
        // Frames may be on their way for a step that this host knows nothing of. If it hears anybody, they have room.
        let hears_nobody = self.peers.values().all(|peer| is_quiet(peer.heard));
        // So a clogged host is left out no sooner than `patience` after its last bytes.
        let lasts = gap + settings.patience - settings.silence_limit();
        let mut clogged = Vec::new();
        for (&agent, peer) in &mut self.peers {
            let Some(host) = peer.host else { continue };
            if is_quiet(peer.heard) && (hears_nobody || source.is_busy(host) || !peer.drained()) {
                let bytes = peer.lanes.iter().map(|lane| received_bytes(lane.id)).sum();
                if peer.trickle.look(now, peer.heard, bytes) {
                    tracing::debug!(host, "bytes trickle in");
                    peer.lanes.iter_mut().for_each(|lane| lane.ack_due = Some(now));
                    self.dirty.insert(agent);
                }
            }
            clogged.extend(peer.trickle.is_recent(now, lasts).then_some(agent));
        }
        clogged
    }

    /// Whether it is time for [`Transport::find_clogged`]. It never is in a job that can lack nobody, and so evicts nobody.
    pub fn is_look_due(&mut self, now: Time, settings: &Settings) -> bool {
        if self.look_at.take_if(|at| *at <= now).is_some_and(|at| at + STOPPED <= now) {
            // The acks that it has just read, or is about to, were late by its own fault. They show no clog that has lasted.
            for Trickle { found, .. } in self.peers.values_mut().map(|peer| &mut peer.trickle) {
                *found = found.map(|(_, last)| (now, last));
            }
        }
        self.look_at.is_none() && settings.max_missing > 0
    }
}
