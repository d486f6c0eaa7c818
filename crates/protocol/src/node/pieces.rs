//! Membership messages that are too large for one packet.
//!
//! A view change names every group that the job uses, and so does a view, so either may have many megabytes. Such a
//! message goes in pieces, each after the ack of the one before. Membership repeats itself much faster than that, and
//! its later messages supersede earlier ones, so only the newest waits for its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::membership::{MAX_REPORT_BYTES, Message};
use crate::wire::Piece;
use crate::{AgentId, PeerAddress, Time};

/// A message of more bytes than this is sent in pieces of this size.
const PIECE_BYTES: usize = 1 << 20;

/// It bounds what a peer can make this host hold. A view change names each group twice.
const MAX_MESSAGE_BYTES: usize = 3 * MAX_REPORT_BYTES;

/// A message that has made no headway for this long is forgotten, by its sender and by its receiver.
const ABANDONED: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Pieces {
    outgoing: BTreeMap<AgentId, Outgoing>,
    incoming: BTreeMap<AgentId, Incoming>,
    /// How many messages this agent has begun to send in pieces.
    begun: u64,
}

struct Outgoing {
    to: PeerAddress,
    serial: u64,
    bytes: Vec<u8>,
    sent: usize,
    next: Option<Message>,
    moved_at: Time,
}

struct Incoming {
    serial: u64,
    bytes: Vec<u8>,
    moved_at: Time,
}

impl Pieces {
    /// Takes a message that is too large to be sent whole, and gives any other back.
    pub fn take_if_large(
        &mut self,
        now: Time,
        to: &PeerAddress,
        message: Message,
    ) -> Option<Message> {
        let bytes =
            postcard::experimental::serialized_size(&message).expect("plain data always encodes");
        if bytes <= PIECE_BYTES {
            return Some(message);
        }
        let idle = || Outgoing {
            to: to.clone(),
            serial: 0,
            bytes: Vec::new(),
            sent: 0,
            next: None,
            moved_at: now,
        };
        self.outgoing.entry(to.id).or_insert_with(idle).next = Some(message);
        None
    }

    /// The next piece for each agent whose last piece is not `unacknowledged`.
    pub fn poll(
        &mut self,
        now: Time,
        unacknowledged: impl Fn(AgentId) -> bool,
    ) -> Vec<(PeerAddress, Piece)> {
        if self.incoming.is_empty() && self.outgoing.is_empty() {
            return Vec::new();
        }
        self.incoming.retain(|_, it| now < it.moved_at + ABANDONED);
        self.outgoing.retain(|_, it| {
            now < it.moved_at + ABANDONED && (it.sent < it.bytes.len() || it.next.is_some())
        });
        let mut pieces = Vec::new();
        for out in self.outgoing.values_mut().filter(|it| !unacknowledged(it.to.id)) {
            if let Some(next) = out.next.take_if(|_| out.sent == out.bytes.len()) {
                self.begun += 1;
                out.bytes = postcard::to_stdvec(&next).expect("plain data always encodes");
                (out.serial, out.sent) = (self.begun, 0);
            }
            let end = out.bytes.len().min(out.sent + PIECE_BYTES);
            let piece = Piece {
                serial: out.serial,
                offset: out.sent as u64,
                is_last: end == out.bytes.len(),
                bytes: out.bytes[out.sent..end].to_vec(),
            };
            (out.sent, out.moved_at) = (end, now);
            pieces.push((out.to.clone(), piece));
        }
        pieces
    }

    /// Returns the message that this piece completes. A piece may arrive again, also after later ones.
    pub fn handle_piece(&mut self, now: Time, from: AgentId, piece: Piece) -> Option<Message> {
        let fresh = || Incoming { serial: piece.serial, bytes: Vec::new(), moved_at: now };
        let known = self.incoming.entry(from).or_insert_with(fresh);
        if piece.serial > known.serial {
            *known = fresh();
        }
        let fits = known.bytes.len() + piece.bytes.len() <= MAX_MESSAGE_BYTES;
        if piece.serial != known.serial || piece.offset != known.bytes.len() as u64 || !fits {
            return None;
        }
        known.bytes.extend(piece.bytes);
        known.moved_at = now;
        let bytes = piece.is_last.then(|| std::mem::take(&mut known.bytes))?;
        postcard::from_bytes(&bytes).ok()
    }
}
