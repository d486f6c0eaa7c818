//! Messages that have come before their view or their group is known.

use crate::Memory;
use crate::transport::QueuedMessage;
use crate::wire::{GroupMessage, Message, Part, Way};

/// Honest peers stay far below these bounds.
const MAX_MESSAGES: usize = 1 << 20;
const MAX_BYTES: u64 = 4 << 30;

/// Beyond `spare memory / this`, frames that their source can send again are kept without their payload.
const SPARE_SHARE: u64 = 8;

pub(super) struct EarlyMessages<V> {
    messages: Vec<Early<V>>,
    /// Their size, with their payloads.
    bytes: u64,
}

pub(super) struct Early<V> {
    pub msg: QueuedMessage<V>,
    /// It is a frame whose payload has been dropped.
    pub is_dropped: bool,
}

impl<V> EarlyMessages<V> {
    pub fn new() -> Self {
        EarlyMessages { messages: Vec::new(), bytes: 0 }
    }

    /// Keeps a message, or drops it if too many are kept already.
    pub fn keep(&mut self, memory: &mut impl Memory, Early { mut msg, mut is_dropped }: Early<V>) {
        let wanted = (self.bytes + msg.raw_bytes()) * SPARE_SHARE;
        if can_be_sent_again(&msg) && wanted > memory.spare_bytes(wanted) {
            (msg, is_dropped) = (QueuedMessage::control(msg.envelope.message), true);
        }
        if self.messages.len() < MAX_MESSAGES && self.bytes < MAX_BYTES {
            self.bytes += msg.raw_bytes() + msg.envelope.encoded_bytes() as u64;
            self.messages.push(Early { msg, is_dropped });
        }
    }

    /// Takes them all, in the order in which they came.
    pub fn take(&mut self) -> Vec<Early<V>> {
        self.bytes = 0;
        std::mem::take(&mut self.messages)
    }
}

/// Whether a message has a payload for this host that its source reads from an input. A result that comes so early is a copy,
/// since a sum would need this host's leaf.
fn can_be_sent_again<V>(msg: &QueuedMessage<V>) -> bool {
    let Message::Group(_, GroupMessage::Frame(header, frame)) = &msg.envelope.message else {
        return false;
    };
    let is_read = match frame.part {
        Part::Leaf { .. } => header.way == Way::Owners,
        Part::Result { .. } | Part::Piece { .. } => true,
        Part::Row { .. } | Part::Quad { .. } => false,
    };
    is_read && msg.payload.is_some() && msg.envelope.relay.is_none()
}
