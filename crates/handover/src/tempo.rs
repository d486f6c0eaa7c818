//! Staying awake through a run of tiny steps.
//!
//! Such a step is a chain of six messages, and waking a sleeping processor for each costs more than all the rest.

use std::time::{Duration, Instant};

/// Steps that end closer together than this are a run.
const BRISK: Duration = Duration::from_millis(3);

/// Tells a run of tiny steps from any other work, in which staying awake would only waste a processor.
#[derive(Debug, Default)]
pub struct Tempo {
    last_step: Option<Instant>,
    awake_until: Option<Instant>,
}

impl Tempo {
    /// A step has ended.
    pub fn beat(&mut self) {
        let now = Instant::now();
        let is_brisk = self.last_step.replace(now).is_some_and(|last| now - last < BRISK);
        self.awake_until = is_brisk.then(|| now + BRISK);
    }

    /// Whether to look again at once, and not sleep. If so, anything else that can run has first had its turn.
    pub fn stays_awake(&mut self) -> bool {
        self.awake_until.take_if(|until| Instant::now() >= *until);
        self.awake_until.inspect(|_| std::thread::yield_now()).is_some()
    }
}
