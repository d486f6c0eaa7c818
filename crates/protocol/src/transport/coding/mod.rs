//! Compression, as the transport sees it: which coder each peer's frames get, and what has been saved.
//!
//! Windows and rates count bytes *on the wire*, since those are what a NIC carries. The steps' queues, the backlogs and
//! all limits on memory count *raw* bytes, since a frame's coded size is not known until it leaves. Where the two meet,
//! the recent ratio between them converts one to the other.

mod policy;

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use self::policy::{Policy, Sample};
use super::lane::Lane;
use super::{Queue, QueuedMessage, Transport};
use crate::{Coder, LaneId, Time, tuning};

/// The least time between two looks at a lane's socket, each of which takes a system call.
const SAMPLE_EVERY: Duration = Duration::from_millis(1);

/// The host's side of it.
#[derive(Default)]
pub(super) struct Compression {
    /// Nothing while compression is off.
    policy: Option<Policy>,
    /// EWMAs of the raw bytes of the frames sent, and of the bytes saved on them.
    recent: [f32; 2],
    /// The raw bytes sent since the last sample.
    sent_bytes: u64,
    /// When the last sample was taken, and of which lane.
    sampled: Option<(Time, LaneId)>,
    /// On all the frames that have arrived. Unlike the sizes of those that leave, theirs are exact.
    pub saved_bytes: u64,
}

impl Compression {
    pub fn handle_send<V>(&mut self, msg: &QueuedMessage<V>) {
        self.sent_bytes += msg.raw_bytes();
        for (recent, bytes) in self.recent.iter_mut().zip([msg.raw_bytes(), msg.saved]) {
            *recent += (bytes as f32 - *recent) / tuning::SAMPLE_FRAMES;
        }
    }

    /// The share of the raw bytes that has lately been saved.
    fn saving(&self) -> f32 {
        let [raw, saved] = self.recent;
        if saved < 1.0 { 0.0 } else { saved / raw }
    }
}

/// One peer's side of it.
#[derive(Clone, Copy, Default)]
pub(super) struct PeerCoding {
    pub coder: Option<Coder>,
    saving: f32,
}

impl PeerCoding {
    /// A step's queue in bytes on the wire.
    pub fn on_wire(self, queue: Queue) -> Queue {
        let [bytes, frame_bytes, remaining_bytes] =
            [queue.bytes, queue.frame_bytes, queue.remaining_bytes]
                .map(|raw| raw - (raw as f32 * self.saving) as u64);
        Queue { bytes, frame_bytes, remaining_bytes, ..queue }
    }
}

impl<V> Transport<V> {
    /// See [`crate::Node::allow_compression`].
    pub fn allow_compression(&mut self) {
        self.compression.policy.get_or_insert_default();
    }

    /// Whether frames for some peer may be coded.
    pub fn is_coding(&self) -> bool {
        self.compression.policy.as_ref().is_some_and(Policy::is_coding)
    }

    /// The bytes that compression has saved on the frames that have arrived.
    pub fn saved_bytes(&self) -> u64 {
        self.compression.saved_bytes
    }

    /// A frame has arrived that was so much shorter than its value.
    pub fn count_saved(&mut self, bytes: u64) {
        self.compression.saved_bytes += bytes;
    }

    /// How many raw bytes a byte on the wire has lately carried.
    pub fn gain(&self) -> f32 {
        1.0 / (1.0 - self.compression.saving())
    }

    /// The frames in flight as part of a backlog.
    pub fn raw_bytes_in_flight(&self) -> u64 {
        (self.bytes_in_flight as f64 * f64::from(self.gain())) as u64
    }

    /// Shows the policy where the next busy lane's frames wait, and chooses each peer's coder if that ends a period.
    /// `backlog` is as in [`crate::Node::measure_lanes`].
    pub fn choose_coders(&mut self, now: Time, backlog: impl FnOnce(LaneId) -> Option<u64>) {
        let Compression { policy: Some(_), sampled, .. } = self.compression else { return };
        if self.bytes_in_flight == 0 || sampled.is_some_and(|(at, _)| now < at + SAMPLE_EVERY) {
            return;
        }
        let (last, last_lane) = sampled.unwrap_or((now, LaneId(0)));
        let Some((lane, in_flight, base_rtt)) = self.next_busy_lane(now, last_lane) else { return };
        let in_network = backlog(lane.id).map_or(in_flight, |bytes| bytes.min(in_flight));
        let on_path = in_flight as f32 * base_rtt.div_duration_f32(lane.delay(now)).min(1.0);
        let id = lane.id;
        let sample = Sample {
            took: (now - last).min(tuning::MAX_ESTIMATE_GAP),
            sent_bytes: std::mem::take(&mut self.compression.sent_bytes),
            at_links: in_network.saturating_sub(on_path as u64),
            at_threads: in_flight - in_network,
            rate: self.estimates.rates.host,
        };
        self.compression.sampled = Some((now, id));
        let saving = self.compression.saving();
        let policy = self.compression.policy.as_mut().expect("compression is on");
        if policy.handle_sample(sample) {
            for peer in self.peers.values_mut() {
                let coder = policy.choose(peer.speed.min(self.estimates.speed));
                peer.coding = PeerCoding { coder, saving: coder.map_or(0.0, |_| saving) };
            }
        }
    }

    /// The first lane after `last` that has frames from earlier turns in flight, their bytes, and its base RTT. This
    /// turn's frames have not reached a socket yet.
    fn next_busy_lane(&self, now: Time, last: LaneId) -> Option<(&Lane<V>, u64, Duration)> {
        let later = self.lanes.range((Excluded(last), Unbounded));
        later.chain(self.lanes.range(..=last)).find_map(|(id, agent)| {
            let peer = &self.peers[agent];
            let lane = peer.lanes.iter().find(|lane| lane.id == *id)?;
            let earlier = lane.in_flight.iter().take_while(|entry| entry.sent != now);
            let bytes: u64 = earlier.map(|entry| entry.msg.bytes).sum();
            (bytes > 0).then(|| (lane, bytes, peer.base_rtt.get()))
        })
    }
}
