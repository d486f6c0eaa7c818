//! How packets and payloads lie on a lane.
//!
//! | bytes | field |
//! |---|---|
//! | 8 | tag: keyed BLAKE3 of the head, with the lane's count of frames in place of the tag |
//! | 6 | the packet's length (25 bits), and the payload's plus one, or 0 if there is none |
//! | 2 | a check on those, so that a damaged length doesn't leave the reader waiting |
//! | 0 or 4 | the payload's CRC-32C |
//! | | the packet, which ends the *head* |
//! | | the payload |

use driftsum_protocol::wire::{MAX_PACKET_BYTES, MAX_PAYLOAD_BYTES};

const TAG_BYTES: usize = 8;
const LENGTHS_END: usize = TAG_BYTES + 6;
const CRC_BYTES: usize = 4;
const PACKET_LENGTH_BITS: u32 = 25;

/// The part of a head that says how long the rest is.
pub const PREFIX_BYTES: usize = LENGTHS_END + 2;

/// The checksum of payloads and of handshake messages.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The lengths of a frame's parts.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub packet_bytes: usize,
    pub payload_bytes: Option<usize>,
}

impl Shape {
    /// Reads the start of a head. Nothing if it is damaged.
    pub fn read(prefix: &[u8; PREFIX_BYTES]) -> Option<Shape> {
        let word = u64::from_le_bytes(*prefix.last_chunk()?);
        let lengths = word & ((1 << 48) - 1);
        let shape = Shape {
            packet_bytes: (lengths & ((1 << PACKET_LENGTH_BITS) - 1)) as usize,
            payload_bytes: ((lengths >> PACKET_LENGTH_BITS) as usize).checked_sub(1),
        };
        (shape.is_allowed() && shape.word() == word).then_some(shape)
    }

    /// Fills in the lengths of a head.
    pub fn write(self, head: &mut [u8]) {
        head[TAG_BYTES..PREFIX_BYTES].copy_from_slice(&self.word().to_le_bytes());
    }

    pub fn is_allowed(self) -> bool {
        self.packet_bytes <= MAX_PACKET_BYTES && self.payload_bytes <= Some(MAX_PAYLOAD_BYTES)
    }

    /// Where the packet starts.
    pub fn framing_bytes(self) -> usize {
        PREFIX_BYTES + self.payload_bytes.map_or(0, |_| CRC_BYTES)
    }

    pub fn head_bytes(self) -> usize {
        self.framing_bytes() + self.packet_bytes
    }

    fn word(self) -> u64 {
        let payload = self.payload_bytes.map_or(0, |bytes| bytes as u64 + 1);
        let lengths = self.packet_bytes as u64 | payload << PACKET_LENGTH_BITS;
        lengths | u64::from(checksum(&lengths.to_le_bytes())) << 48
    }
}

/// The checksum that a head promises for its payload.
pub fn promised_checksum(head: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*head.get(PREFIX_BYTES..)?.first_chunk()?))
}

/// Tags the frames that go one way on one lane, so that none can be forged, repeated, dropped or reordered.
pub struct Seal {
    key: [u8; 32],
    frames: u64,
}

impl Seal {
    pub fn new(key: [u8; 32]) -> Seal {
        Seal { key, frames: 0 }
    }

    /// Completes the next head, whose lengths and packet are in place.
    pub fn close(&mut self, head: &mut [u8], payload: Option<&[u8]>) {
        if let Some(payload) = payload {
            head[PREFIX_BYTES..][..CRC_BYTES].copy_from_slice(&checksum(payload).to_le_bytes());
        }
        let tag = self.next_tag(head);
        head[..TAG_BYTES].copy_from_slice(&tag.to_le_bytes());
    }

    /// Whether this is the next head, as it was sent. The tag is overwritten.
    pub fn verify(&mut self, head: &mut [u8]) -> bool {
        let tag = head.first_chunk().copied().map(u64::from_le_bytes);
        tag == Some(self.next_tag(head))
    }

    fn next_tag(&mut self, head: &mut [u8]) -> u64 {
        head[..TAG_BYTES].copy_from_slice(&self.frames.to_le_bytes());
        self.frames += 1;
        let hash = blake3::keyed_hash(&self.key, head);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
