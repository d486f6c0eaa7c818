//! Keeps a vote whose wait has failed, so that a program which frees its iteration does not lose its state.
//!
//! The next `driftsum_iteration_begin` waits for the outcome, and runs `update` late. The program has run meanwhile, so
//! that is done only if the attempt's results are unchanged, and `update`'s context is known to be alive. Otherwise
//! the rank counts as crashed, and loads the state of another.

use std::ffi::c_void;
use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};

use driftsum::{Iteration, Result};

/// The program's `update`. Its context is kept as a number, since only that function follows it.
#[derive(Clone, Copy)]
pub(crate) struct Update(pub unsafe extern "C" fn(*mut c_void) -> bool, pub usize);

impl Update {
    fn run(self) -> bool {
        // SAFETY: the program gave us this function for this context.
        unsafe { self.0(std::ptr::with_exposed_provenance_mut(self.1)) }
    }
}

struct Vote {
    iteration: Arc<Iteration>,
    update: Update,
    /// The digest of the attempt's results when the wait failed.
    results: Option<u64>,
}

/// One for each rank.
#[derive(Default)]
pub(crate) struct OpenVote {
    vote: Mutex<Option<Vote>>,
    /// The context of `save` and `load`, which the program keeps alive for good.
    pub lasting_context: AtomicUsize,
}

impl OpenVote {
    /// Commits, and keeps the vote if the wait for its outcome fails.
    pub fn commit(&self, iteration: &Arc<Iteration>, update: Update) -> Result<bool> {
        let failed = "the `update` callback failed";
        let outcome = iteration.commit(|| update.run().then_some(()).ok_or(failed.into()));
        if outcome.is_err() && iteration.is_open() {
            let results = digest_results(iteration);
            self.replace(Some(Vote { iteration: iteration.clone(), update, results }));
        }
        outcome
    }

    /// Waits for the outcome of the vote that was kept, if there is one. Returns whether `update` has run.
    pub fn settle(&self) -> Result<bool> {
        let Some(vote) = self.replace(None).filter(|it| it.iteration.is_open()) else {
            return Ok(false);
        };
        let mut is_unsafe = false;
        let outcome = vote.iteration.commit(|| {
            is_unsafe = ![0, self.lasting_context.load(SeqCst)].contains(&vote.update.1)
                || vote.results.is_none()
                || vote.results != digest_results(&vote.iteration);
            let has_run = !is_unsafe && vote.update.run();
            has_run.then_some(()).ok_or("the `update` callback failed".into())
        });
        if vote.iteration.is_open() {
            self.replace(Some(vote));
        }
        if is_unsafe { Ok(false) } else { outcome }
    }

    fn replace(&self, vote: Option<Vote>) -> Option<Vote> {
        std::mem::replace(&mut self.vote.lock().unwrap_or_else(PoisonError::into_inner), vote)
    }
}

/// Reads through the kernel, which gives an error where the program has unmapped a buffer.
fn digest_results(iteration: &Iteration) -> Option<u64> {
    let (memory, mut hasher) = (File::open("/proc/self/mem").ok()?, DefaultHasher::new());
    let mut buffer = vec![0; 1 << 20];
    for output in iteration.outputs()? {
        for start in output.clone().step_by(buffer.len()) {
            let len = buffer.len().min(output.end - start);
            memory.read_exact_at(&mut buffer[..len], start as u64).ok()?;
            hasher.write(&buffer[..len]);
        }
    }
    Some(hasher.finish())
}
