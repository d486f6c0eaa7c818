//! A spare's look into the job's folder of checkpoints.
//!
//! A job gives a silent host up only beside a whole checkpoint. Ranks list the folder, but only spares may be left.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use driftsum_protocol::Settings;

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Looks from a thread, since a disk may hang.
#[derive(Default)]
pub struct Lookout {
    answer: Option<Receiver<bool>>,
    began: Option<Instant>,
}

impl Lookout {
    /// Whether the folder has a whole checkpoint, each time that a look has ended.
    pub fn poll(&mut self, settings: &Settings) -> Option<bool> {
        if let Some(answer) = &self.answer {
            return answer.try_recv().ok().inspect(|_| self.answer = None);
        } else if self.began.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return None;
        }
        self.began = Some(Instant::now());
        let path = std::env::var("DRIFTSUM_CHECKPOINTS").ok()?;
        let (id, shards) = (settings.checkpoints?.folder, settings.replica_size?);
        let (sender, answer) = mpsc::channel();
        let look = move || sender.send(driftsum::has_whole_checkpoint(&path, id, shards));
        self.answer = thread::Builder::new().spawn(look).ok().map(|_| answer);
        None
    }
}
