//! All hosts of the lab share one kernel, which can't be stopped for one of them. So the delay lines of a host whose
//! time is stolen hold its packets in its place.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use crate::scenario::NicState;

/// What a host's kernel would be doing for one NIC.
#[derive(Default)]
pub struct Kernel {
    state: Mutex<NicState>,
    changed: Condvar,
}

impl Kernel {
    pub fn set(&self, state: NicState) {
        *self.state() = state;
        self.changed.notify_all();
    }

    /// How long it takes to attend to a packet.
    pub fn lag(&self) -> Duration {
        self.state().lag
    }

    /// Returns whether it had to wait.
    pub fn wait_until_running(&self) -> bool {
        let state = self.state();
        let was_stopped = state.is_stopped;
        drop(self.changed.wait_while(state, |state| state.is_stopped));
        was_stopped
    }

    fn state(&self) -> MutexGuard<'_, NicState> {
        self.state.lock().expect("no thread panics while it holds a kernel's state")
    }
}
