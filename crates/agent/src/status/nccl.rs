//! Reads what the plugin for NCCL knows of this host's NICs, if any of the job's ranks has loaded it.

use std::time::Duration;

use driftsum_detour::Board;
use driftsum_ipc::{Token, Visit};
use driftsum_protocol::{Memory, Node, Time};

const READ_EVERY: Duration = Duration::from_secs(1);

/// Ranks come and go, and their board with them. So it asks for the board anew each time, and takes the answer the next.
#[derive(Default)]
pub struct NcclReader {
    visit: Option<Visit<Board>>,
    next: Time,
}

impl NcclReader {
    pub fn poll(&mut self, now: Time, token: &Token, node: &mut Node<impl Memory>) {
        if now < self.next {
            return;
        }
        // SAFETY: a board consists of atomic integers.
        if let Some(Ok(board)) = self.visit.take().map(|visit| unsafe { visit.finish() }) {
            node.observe_nccl(now, board.readings());
        }
        (self.visit, self.next) = (Visit::begin(token).ok(), now + READ_EVERY);
    }

    /// A job without the plugin is not woken for this.
    pub fn deadline(&self) -> Option<Time> {
        self.visit.as_ref().map(|_| self.next)
    }
}
