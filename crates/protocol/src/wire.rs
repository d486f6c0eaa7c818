//! What agents send each other. The driver adds framing, checksums and authentication.

use serde::{Deserialize, Serialize};

/// The longest encoded [`Packet`]. Only a whole view of a huge job comes near it.
pub const MAX_PACKET_BYTES: usize = 16 << 20;

/// The longest payload that may follow a [`Packet`].
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;

/// One message on a lane, without its payload. Most are under 100 bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {}

impl Packet {
    /// Appends the packet to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        *out = postcard::to_extend(self, std::mem::take(out)).expect("plain data always encodes");
    }

    /// How many bytes [`Packet::encode`] appends.
    pub fn encoded_bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("plain data always encodes")
    }

    /// Reads a packet, or nothing if these bytes aren't one.
    pub fn decode(bytes: &[u8]) -> Option<Packet> {
        postcard::from_bytes(bytes).ok()
    }
}
