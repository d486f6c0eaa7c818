//! When the loop does all the work itself, although it has workers.
//!
//! A lone call of a megabyte is a chain of a few frames, each of which waits for the one before. Workers find little to do
//! side by side, and every hand-over adds a wake-up to the chain. See journal/measurements/the-serial-limit.md.

use std::time::Duration;

use super::LEAST_TASK_BYTES;

/// With more than this in a host's open calls, workers gain more than their wake-ups cost.
const MOST_OPEN_BYTES: u64 = 1536 << 10;

/// Small calls that take longer than this are not waiting for wake-ups. The host may meanwhile be relaying other hosts'
/// large calls, and needs its workers for those.
const LONGEST: Duration = Duration::from_millis(10);

/// Whether to bypass the workers, given the sizes of the host's open calls and the time since its latest call.
pub(super) fn is_quicker(open_calls: impl Iterator<Item = u64>, since_call: Duration) -> bool {
    // The least size also bounds how many calls are visited.
    let mut sizes = open_calls.map(|bytes| bytes.max(LEAST_TASK_BYTES as u64));
    let add = |all: u64, bytes| all.checked_add(bytes).filter(|&all| all <= MOST_OPEN_BYTES);
    since_call < LONGEST && sizes.try_fold(0, add).is_some_and(|all| all > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_few_small_calls_bypass_the_workers() {
        let bypasses = |calls: &[u64]| is_quicker(calls.iter().copied(), Duration::ZERO);
        assert!(bypasses(&[MOST_OPEN_BYTES]) && bypasses(&[4, MOST_OPEN_BYTES / 2]));
        assert!(!bypasses(&[MOST_OPEN_BYTES / 2; 3]) && !bypasses(&[4, u64::MAX]));
        assert!(!is_quicker(std::iter::repeat(0), Duration::ZERO));
    }

    #[test]
    fn a_host_that_only_works_for_others_uses_its_workers() {
        assert!(!is_quicker(std::iter::empty(), Duration::ZERO));
        assert!(!is_quicker(std::iter::once(4), LONGEST));
    }
}
