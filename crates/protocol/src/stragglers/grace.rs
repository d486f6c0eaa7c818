//! How long a rank that can follow may hold the other replicas up: for about as long as going on without it would cost.
//!
//! A late replica misses two iterations, each of which then lacks one share in R. `journal/design/followers.md` has the
//! figures for other graces.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Step, Time};

/// The grace, in shares of an iteration's time. A shorter one loses much where lateness has a long tail.
const SHARES: f32 = 1.5;
/// A starved host is stopped for up to 100 ms at a time, and must stay in.
const LEAST: Duration = Duration::from_millis(250);
/// The iterations whose median time counts. So one that had a stall or a heal in it changes nothing.
const SAMPLES: usize = 3;

/// How long this host's iterations take.
#[derive(Default)]
pub(super) struct Grace {
    last_commit: Option<(Step, Time)>,
    times: VecDeque<Duration>,
}

impl Grace {
    pub fn handle_commit(&mut self, now: Time, number: Step) {
        let last = self.last_commit.replace((number, now));
        self.times.extend(last.filter(|it| it.0 + 1 == number).map(|(_, at)| now - at));
        self.times.drain(..self.times.len().saturating_sub(SAMPLES));
    }

    /// The grace among so many replicas, if the attempt can go on without the late one. It is unknown until two
    /// iterations have committed, since the first may also compile.
    pub fn among(&self, replicas: u32) -> Option<Duration> {
        Some(self.iteration()?.mul_f32(SHARES / replicas.max(1) as f32).max(LEAST))
    }

    /// The work that an abort would throw away, if the attempt has been held up `since` then.
    pub fn at_stake(&self, since: Time) -> Duration {
        let began = self.last_commit.map_or(since, |(_, at)| at);
        since.saturating_sub(began).min(self.iteration().unwrap_or_default())
    }

    fn iteration(&self) -> Option<Duration> {
        let mut times = Vec::from(self.times.clone());
        times.sort_unstable();
        times.get(times.len().saturating_sub(1) / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(commits: &[(Step, u64)]) -> Grace {
        let mut grace = Grace::default();
        commits.iter().for_each(|&(number, s)| grace.handle_commit(Time::from_secs(s), number));
        grace
    }

    #[test]
    fn the_grace_is_a_share_of_a_usual_iteration() {
        assert_eq!(after(&[(0, 0)]).among(4), None);
        assert_eq!(after(&[(0, 0), (1, 8), (2, 60)]).among(4), Some(Duration::from_secs(3)));
        let grace = after(&[(0, 0), (1, 8), (2, 68), (3, 76)]);
        assert_eq!([4, 512].map(|it| grace.among(it)), [Duration::from_secs(3), LEAST].map(Some));
    }

    #[test]
    fn the_time_for_which_a_host_was_out_is_no_iteration() {
        let grace = after(&[(0, 0), (1, 8), (2, 16), (3, 24), (6, 48), (9, 72)]);
        assert_eq!(grace.among(4), Some(Duration::from_secs(3)));
    }

    #[test]
    fn no_more_than_an_iteration_is_at_stake() {
        let grace = after(&[(0, 0), (1, 8), (2, 16), (3, 24)]);
        assert_eq!([29, 99].map(|s| grace.at_stake(Time::from_secs(s)).as_secs()), [5, 8]);
    }
}
