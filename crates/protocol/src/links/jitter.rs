//! How much delay is put down to the scheduling of both ends' processes, and not to a queue or a fault.
//!
//! A lane keeps that much more in flight, and nothing is overdue before it has passed. For most hosts it is a
//! millisecond, which costs little. But a very fast host moves a whole step in that time: all of it would be in the
//! network's queues before a slow NIC could show. Such a host allows only what it sees its round trips vary by.

use std::time::Duration;

pub(super) const MOST: Duration = Duration::from_millis(1);
/// The least is the time in which a host moves this much.
const LEAST_BYTES: f32 = (4 << 20) as f32;
/// In between, it is this many times the median lane's scatter. Queues scatter too, so more would feed on itself.
const SCATTERS: u32 = 3;

/// The jitter of a host that can move `bytes_per_second`, which is 0 if that isn't known yet.
pub(super) fn estimate(
    bytes_per_second: f32,
    scatters: impl Iterator<Item = Duration>,
) -> Duration {
    let least = Duration::try_from_secs_f32(LEAST_BYTES / bytes_per_second).unwrap_or(MOST);
    if least >= MOST {
        return MOST;
    }
    let mut scatters = Vec::from_iter(scatters.filter(|scatter| !scatter.is_zero()));
    if scatters.is_empty() {
        return MOST;
    }
    let middle = scatters.len() / 2;
    (SCATTERS * *scatters.select_nth_unstable(middle).1).clamp(least, MOST)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn micros(gbit: f32, scatters_us: &[u64]) -> u128 {
        estimate(gbit * 1e9 / 8.0, scatters_us.iter().copied().map(Duration::from_micros))
            .as_micros()
    }

    #[test]
    fn only_a_fast_host_with_steady_round_trips_allows_less() {
        assert_eq!(micros(0.0, &[1]), 1000);
        assert_eq!(micros(25.0, &[1]), 1000);
        assert_eq!(micros(200.0, &[]), 1000);
        assert_eq!(micros(200.0, &[1]), 167);
        assert_eq!(micros(200.0, &[0, 0, 90, 100, 5000]), 300);
        assert_eq!(micros(200.0, &[900]), 1000);
    }
}
