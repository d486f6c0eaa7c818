//! Many seeds, on many cores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, thread};

use super::{Ending, Run, Violation, run_seed};

/// What came of many seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// The seeds that broke a rule.
    pub failures: BTreeMap<u64, Violation>,
    /// How many of the others ended in each way.
    pub endings: BTreeMap<Ending, u64>,
    /// For each of the protocol's log statements that ran, in how many seeds it did.
    pub marks: BTreeMap<String, u64>,
    steps: u64,
    views: u64,
    events: u64,
}

/// Runs each of `seeds`, and calls `each` as it ends. Stops early once `most_failures` seeds have failed.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    most_failures: usize,
    each: impl Fn(u64, &Run) + Sync,
) -> Sweep {
    let (next, total) = (AtomicU64::new(seeds.start), Mutex::new(Sweep::default()));
    let work = || {
        let unclaimed = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in unclaimed.take_while(|seed| seeds.contains(seed)) {
            let run = run_seed(seed, None);
            each(seed, &run);
            let mut total = total.lock().expect("adding up doesn't panic");
            total.add(seed, run);
            if total.failures.len() >= most_failures {
                return;
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    total.into_inner().expect("adding up doesn't panic")
}

/// How many threads a test should sweep on: `RUST_TEST_THREADS`, or one a core.
pub fn test_threads() -> usize {
    let wanted = std::env::var("RUST_TEST_THREADS").ok().and_then(|it| it.parse().ok());
    wanted.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from))
}

impl Sweep {
    fn add(&mut self, seed: u64, run: Run) {
        match run.outcome {
            Ok(ending) => *self.endings.entry(ending).or_default() += 1,
            Err(violation) => drop(self.failures.insert(seed, violation)),
        }
        run.marks.into_keys().for_each(|mark| *self.marks.entry(mark).or_default() += 1);
        self.steps += run.steps;
        self.views += run.views;
        self.events += run.events;
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Sweep { steps, views, events, endings, .. } = self;
        let (passed, failed) = (endings.values().sum::<u64>(), self.failures.len());
        write!(f, "{passed} seeds passed and {failed} failed, with {steps} steps, {views} views ")?;
        write!(f, "and {events} events. Endings: {endings:?}")
    }
}

#[cfg(test)]
mod tests {
    use super::{sweep, test_threads};

    /// This is a unit test, like the regression cases, so that each mutation needs only one executable to be built.
    #[test]
    #[ignore = "run by testing/mutations/run"]
    fn the_seeds_in_the_environment_pass() {
        let seeds = crate::command::range(&std::env::var("SEEDS").unwrap()).unwrap();
        if let Some((seed, violation)) =
            sweep(seeds, test_threads(), 1, |_, _| {}).failures.pop_first()
        {
            panic!("\nbroken: {:?} in seed {seed}\n{violation}", violation.rule);
        }
    }
}
