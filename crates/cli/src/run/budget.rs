//! A limit on restarts that suits a job of any length.

use std::time::Duration;

/// A token bucket. It stops a rank that fails again and again, but never one that fails now and then for a month.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    limit: u32,
    decay: Duration,
    /// When every restart so far will have been forgiven, in time since the launcher began.
    clear_at: Duration,
}

impl Budget {
    /// Allows `limit` restarts in a row, and forgives one in each `decay`.
    pub fn new(limit: u32, decay: Duration) -> Budget {
        Budget { limit, decay, clear_at: Duration::ZERO }
    }

    /// How many restarts it allows in a row.
    pub fn limit(&self) -> u32 {
        self.limit
    }

    /// Counts a restart, if one is left.
    pub fn spend(&mut self, now: Duration) -> bool {
        let owed = self.clear_at.saturating_sub(now).saturating_add(self.decay);
        let is_allowed = self.limit > 0 && owed <= self.decay.saturating_mul(self.limit);
        if is_allowed {
            self.clear_at = now.saturating_add(owed);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn in_a_row(budget: &mut Budget, now: Duration) -> usize {
        (0..100).take_while(|_| budget.spend(now)).count()
    }

    #[test]
    fn one_restart_is_forgiven_in_each_period_and_none_is_saved_up() {
        let mut budget = Budget::new(3, HOUR);
        let left = [0, 1, 2, 6, 1000].map(|halves| in_a_row(&mut budget, HOUR * halves / 2));
        assert_eq!(left, [3, 0, 1, 2, 3]);
        assert_eq!(in_a_row(&mut Budget::new(0, HOUR), HOUR), 0);
    }

    #[test]
    fn a_failure_each_hour_goes_on_for_a_month_but_one_each_timeout_does_not() {
        let lasts = |gap: Duration| {
            let mut budget = Budget::new(10, HOUR);
            (0..720).take_while(|&count| budget.spend(gap * count)).count()
        };
        assert_eq!((lasts(HOUR), lasts(HOUR / 6)), (720, 11));
    }
}
