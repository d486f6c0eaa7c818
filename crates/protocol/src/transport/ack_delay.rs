//! How long acks take at present, whoever sends them. It tells load, which makes all late, from a fault of one path.

use std::time::Duration;

use crate::AgentId;

const PEERS: usize = 5;

/// No timer is stretched by more than a multiple of this.
const LONGEST: Duration = Duration::from_secs(2);

/// The latest delays of the last few peers that have acknowledged anything.
#[derive(Default)]
pub(super) struct AckDelay {
    samples: [(Option<AgentId>, Duration); PEERS],
    median: Duration,
}

impl AckDelay {
    pub fn observe(&mut self, from: AgentId, delay: Duration) {
        let at = self.samples.iter().position(|&(peer, _)| peer == Some(from)).unwrap_or(0);
        self.samples[at..].rotate_left(1);
        self.samples[PEERS - 1] = (Some(from), delay.min(LONGEST));
        let mut delays = self.samples.map(|(_, delay)| delay);
        delays.sort_unstable();
        self.median = delays[PEERS / 2];
    }

    /// Their median, so that no two peers can move it.
    pub fn get(&self) -> Duration {
        self.median
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_three_late_peers_to_move_it() {
        let (mut delay, late) = (AckDelay::default(), Duration::from_secs(1));
        (0..20).for_each(|ack| delay.observe(AgentId(ack % 2), late));
        assert_eq!(delay.get(), Duration::ZERO);
        delay.observe(AgentId(2), late);
        assert_eq!(delay.get(), late);
    }
}
