//! Messages that have come before their view or their group is known.

use crate::transport::QueuedMessage;

/// Honest peers stay far below these bounds.
const MAX_MESSAGES: usize = 1 << 20;
const MAX_BYTES: u64 = 4 << 30;

pub(super) struct EarlyMessages<V> {
    messages: Vec<QueuedMessage<V>>,
    /// Their size, with their payloads.
    bytes: u64,
}

impl<V> EarlyMessages<V> {
    pub fn new() -> Self {
        EarlyMessages { messages: Vec::new(), bytes: 0 }
    }

    /// Keeps a message, or drops it if too many are kept already.
    pub fn keep(&mut self, msg: QueuedMessage<V>) {
        if self.messages.len() < MAX_MESSAGES && self.bytes < MAX_BYTES {
            self.bytes += msg.raw_bytes() + msg.envelope.encoded_bytes() as u64;
            self.messages.push(msg);
        }
    }

    /// Takes them all, in the order in which they came.
    pub fn take(&mut self) -> Vec<QueuedMessage<V>> {
        self.bytes = 0;
        std::mem::take(&mut self.messages)
    }
}
