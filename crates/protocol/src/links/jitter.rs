//! How much delay is put down to the scheduling of both ends' processes, and not to a queue or a fault.
//!
//! A lane keeps that much more in flight, and nothing is overdue before it has passed. For most hosts it is a
//! millisecond, which costs little. But a very fast host moves a whole step in that time: all of it would be in the
//! network's queues before a slow NIC could show. Such a host allows only the noise that it sees.

use std::time::Duration;

pub(super) const MOST: Duration = Duration::from_millis(1);
/// The least is the time in which a host moves this much.
const LEAST_BYTES: f32 = (4 << 20) as f32;
/// Under load, a frame waits for the unluckiest of those ahead of it, and so does its receipt.
const IDLE_ROUND_TRIPS: u32 = 2;

/// The jitter of a host that can move `bytes_per_second`, which is 0 if that isn't known yet.
///
/// Round trips on idle lanes have no queue in them, so they can't feed on themselves. But they miss the stalls of a
/// busy process, which show as the scatter of the frames' round trips. Zero stands for one that wasn't measured.
pub(super) fn estimate(
    bytes_per_second: f32,
    idle_rtts: impl Iterator<Item = Duration>,
    scatters: impl Iterator<Item = Duration>,
) -> Duration {
    let least = Duration::try_from_secs_f32(LEAST_BYTES / bytes_per_second).unwrap_or(MOST);
    if least >= MOST {
        return MOST;
    }
    match (median(idle_rtts), median(scatters)) {
        (Some(idle), Some(scatter)) => (IDLE_ROUND_TRIPS * idle).max(scatter).clamp(least, MOST),
        _ => MOST,
    }
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times.filter(|time| !time.is_zero()));
    let middle = times.len() / 2;
    (!times.is_empty()).then(|| *times.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn micros(gbit: f32, idle_us: &[u64], scatters_us: &[u64]) -> u128 {
        let times = |us: &[u64]| Vec::from(us).into_iter().map(Duration::from_micros);
        estimate(gbit * 1e9 / 8.0, times(idle_us), times(scatters_us)).as_micros()
    }

    #[test]
    fn only_a_fast_host_with_steady_round_trips_allows_less() {
        assert_eq!(micros(0.0, &[1], &[1]), 1000);
        assert_eq!(micros(25.0, &[1], &[1]), 1000);
        assert_eq!(micros(200.0, &[0], &[1]), 1000);
        assert_eq!(micros(200.0, &[1], &[1]), 167);
        assert_eq!(micros(200.0, &[1], &[0, 0, 90, 300, 5000]), 300);
        assert_eq!(micros(200.0, &[200], &[1]), 400);
        assert_eq!(micros(200.0, &[900], &[1]), 1000);
    }
}
