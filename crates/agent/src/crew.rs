//! Extra threads for fast links. The node stays on the loop's thread, and hands them reads, writes and sums.

use std::collections::VecDeque;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use driftsum_protocol::Time;

use crate::lock;

/// Less than this many bytes are handled sooner than a sleeping thread could start on them.
pub const WORTH_A_THREAD_BYTES: usize = 64 << 10;

/// How long the loop is watched before it is judged.
const WINDOW: Duration = Duration::from_millis(10);

/// A loop that receives less than this is not held up by bytes, however busy it seems: it is short of a processor,
/// and more threads would make that worse.
const FAST_BYTES_PER_SECOND: f64 = 250e6;

/// Threads end, and the loop goes back to doing everything itself, after this long without need.
const KEEP_FOR: Duration = Duration::from_secs(60);

/// A quarter of the processors at most, since the ranks need them too.
const SHARE_OF_CORES: usize = 4;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Board {
    jobs: VecDeque<Job>,
    threads: usize,
    idle: usize,
}

/// Judges whether the loop needs help, and starts a thread whenever a job finds none free.
#[derive(Default)]
pub struct Crew {
    board: Arc<(Mutex<Board>, Condvar)>,
    /// None while the loop copes.
    most_threads: usize,
    last_fast: Time,
    window_start: Time,
    busy: Duration,
    bytes: usize,
}

impl Crew {
    /// A crew that helps from the start, however slow the machine.
    #[cfg(test)]
    pub fn of(most_threads: usize) -> Crew {
        Crew { most_threads, ..Crew::default() }
    }

    /// Whether work should be handed over.
    pub fn is_hired(&self) -> bool {
        self.most_threads > 0
    }

    /// Takes note of a turn of the loop, in which `bytes` were received.
    pub fn observe(&mut self, began: Time, now: Time, bytes: usize) {
        self.busy += now - began;
        self.bytes += bytes;
        let window = now - self.window_start;
        if window < WINDOW {
            return;
        }
        if self.bytes as f64 >= FAST_BYTES_PER_SECOND * window.as_secs_f64() {
            self.last_fast = now;
            if self.busy * 4 >= window * 3 && !self.is_hired() {
                let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
                self.most_threads = (cores / SHARE_OF_CORES).max(cores.min(4) - 1);
                tracing::debug!(
                    "the loop is saturated: using up to {} more threads",
                    self.most_threads
                );
            }
        } else if now > self.last_fast + KEEP_FOR {
            self.most_threads = 0;
        }
        (self.window_start, self.busy, self.bytes) = (now, Duration::ZERO, 0);
    }

    /// Has another thread do `job`. Jobs start in order.
    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        let mut board = lock(&self.board.0);
        if board.jobs.len() >= board.idle && board.threads < self.most_threads {
            let (shared, builder) = (self.board.clone(), std::thread::Builder::new());
            let thread = builder.name("driftsum-crew".into()).spawn(move || work(&shared));
            board.threads += usize::from(thread.is_ok());
        }
        if board.threads == 0 {
            drop(board);
            return job();
        }
        board.jobs.push_back(Box::new(job));
        let anyone_asleep = board.idle > 0;
        drop(board);
        if anyone_asleep {
            self.board.1.notify_one();
        }
    }
}

fn work((shared, posted): &(Mutex<Board>, Condvar)) {
    loop {
        let mut board = lock(shared);
        board.idle += 1;
        let waited = posted.wait_timeout_while(board, KEEP_FOR, |board| board.jobs.is_empty());
        let (mut board, _) = waited.unwrap_or_else(PoisonError::into_inner);
        board.idle -= 1;
        let Some(job) = board.jobs.pop_front() else { return board.threads -= 1 };
        drop(board);
        // The job survives a dead agent, but not one that limps on with a hole in a result.
        catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|_| std::process::abort());
    }
}
