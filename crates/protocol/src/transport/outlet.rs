//! How much may wait in one of this host's own NICs.
//!
//! Every lane may hold a frame, so with many peers a NIC's queue would be long, and in no useful order. Its host keeps
//! that queue short instead, and [chooses](super::turns) each frame as late as it can.
//!
//! The bytes in flight would overstate the queue, since they include frames that are stuck at a slow peer, and acks that
//! wait behind incoming frames. Two facts give a closer bound:
//!
//! - A NIC sends in order. So an ack from any peer shows that all earlier frames have left, whoever they were for.
//! - Links are full duplex. So while a byte came in, a byte could go out.
//!
//! A short queue runs dry if the agent has to wait for a processor. So the limit grows whenever that has happened.

use std::time::Duration;

use super::window;
use crate::Time;

/// What a queue that has run dry adds to its stretch, the most stretch, and the share of it that each frame takes off.
/// So a queue that runs dry once in 100 frames is two and a half times as long.
const STRETCH_STEP: f32 = 0.6;
const MOST_STRETCH: f32 = 7.0;
const STRETCH_DECAY: f32 = 1.0 / 256.0;

#[derive(Clone, Default)]
pub(super) struct Outlet {
    /// Counts of bytes: all that were handed to the NIC, those up to the latest that has been acknowledged, and those
    /// that have left.
    sent: u64,
    acked: u64,
    left: u64,
    /// The bytes that have left but can't have been acknowledged yet: the bandwidth-delay product.
    path_bytes: u64,
    queue_bytes: u64,
    /// How many times `queue_bytes` are allowed on top.
    stretch: f32,
    /// Frames were left waiting for it.
    is_awaited: bool,
    /// When the limit lapses. The latest frames may all be for peers that will never answer.
    until: Time,
}

/// Where a frame stood in its NIC's queue.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    sent: u64,
    held: u64,
}

impl Outlet {
    /// If no frame fits now, the time at which one will, even without an ack.
    pub fn full_until(&self, now: Time) -> Option<Time> {
        let queue_bytes = ((1.0 + self.stretch) * self.queue_bytes as f32) as u64;
        let is_full = self.sent - self.left > self.path_bytes + queue_bytes;
        (is_full && now < self.until).then_some(self.until)
    }

    /// It is 0 while the agent keeps up, and grows as that is short of processor time.
    pub fn stretch(&self) -> f32 {
        self.stretch
    }

    pub fn set_limit(&mut self, queue_bytes: u64, until: Time) {
        (self.queue_bytes, self.until) = (queue_bytes, until);
    }

    /// Frames have to wait for room.
    pub fn handle_wait(&mut self) {
        self.is_awaited = true;
    }

    /// The host has come back to hand it more frames.
    pub fn handle_turn(&mut self) {
        if std::mem::take(&mut self.is_awaited) && self.left == self.sent {
            self.stretch = (self.stretch + STRETCH_STEP).min(MOST_STRETCH);
        }
    }

    pub fn handle_send(&mut self, bytes: u64) -> Mark {
        self.sent += bytes;
        if bytes > 0 {
            self.stretch *= 1.0 - STRETCH_DECAY;
        }
        Mark { sent: self.sent, held: self.sent - self.left }
    }

    pub fn handle_receive(&mut self, bytes: u64) {
        self.left = self.sent.min(self.left + bytes);
    }

    pub fn handle_ack(&mut self, mark: Mark, rtt: Duration, base_rtt: Duration) {
        if mark.sent > self.acked {
            (self.acked, self.left) = (mark.sent, self.left.max(mark.sent));
            self.path_bytes = window::path_bytes(mark.held, rtt, base_rtt);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAPSE: Time = Time::from_secs(1);

    fn full() -> (Outlet, [Mark; 4]) {
        let mut outlet = Outlet::default();
        outlet.set_limit(3500, LAPSE);
        let marks = [1000; 4].map(|bytes| outlet.handle_send(bytes));
        assert_eq!(outlet.full_until(Time::ZERO), Some(LAPSE));
        (outlet, marks)
    }

    fn frames_that_fit(mut outlet: Outlet) -> usize {
        let send = || outlet.full_until(Time::ZERO).is_none().then(|| outlet.handle_send(1000));
        std::iter::from_fn(send).count()
    }

    #[test]
    fn frames_that_are_stuck_elsewhere_take_no_room() {
        let (mut outlet, marks) = full();
        outlet.handle_ack(marks[2], Duration::from_millis(5), Duration::ZERO);
        assert_eq!(frames_that_fit(outlet), 3);
    }

    #[test]
    fn a_nic_sends_as_fast_as_it_receives_while_its_acks_wait() {
        let (mut outlet, _) = full();
        outlet.handle_receive(2000);
        assert_eq!(frames_that_fit(outlet.clone()), 2);
        outlet.handle_receive(1 << 30);
        assert_eq!(frames_that_fit(outlet), 4);
    }

    #[test]
    fn a_long_path_is_filled_on_top_of_the_queue() {
        let ((mut outlet, marks), rtt) = (full(), Duration::from_millis(40));
        outlet.handle_ack(marks[3], rtt, rtt);
        assert_eq!(frames_that_fit(outlet), 9);
    }

    #[test]
    fn a_queue_grows_only_once_it_has_run_dry_with_frames_waiting() {
        let fit = [(true, 3000), (false, 4000), (true, 4000)].map(|(is_awaited, bytes)| {
            let (mut outlet, _) = full();
            if is_awaited {
                outlet.handle_wait();
            }
            outlet.handle_receive(bytes);
            outlet.handle_turn();
            frames_that_fit(outlet)
        });
        assert_eq!(fit, [3, 4, 6]);
    }

    #[test]
    fn peers_that_never_answer_do_not_shut_a_nic() {
        assert_eq!(full().0.full_until(LAPSE), None);
    }
}
