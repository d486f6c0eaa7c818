//! Which thread's cache holds some bytes.
//!
//! Where cores share no cache, as across a server's chiplets, another core's bytes are as far away as those in memory.

use std::num::NonZero;
use std::sync::atomic::{AtomicU32, Ordering};

/// A thread that has used some bytes lately. It is only a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home(NonZero<u32>);

impl Home {
    /// This thread.
    pub fn here() -> Home {
        static THREADS: AtomicU32 = AtomicU32::new(0);
        thread_local! {
            static HERE: Home = Home(NonZero::<u32>::MIN.saturating_add(THREADS.fetch_add(1, Ordering::Relaxed)));
        }
        HERE.with(|here| *here)
    }
}
