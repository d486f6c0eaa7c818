//! Mutations that leave a packet decodable, which random byte edits rarely do.

use driftsum_protocol::wire::Packet;

pub struct Mutator {
    every: usize,
    state: u64,
}

impl Mutator {
    pub fn new(every: u8, seed: u32) -> Mutator {
        Mutator { every: usize::from(every % 32) + 1, state: seed.into() }
    }

    /// Nearly all of a packet is varints, so each byte below 128 ends a number.
    pub fn tamper(&mut self, packet: &mut Vec<u8>) {
        if self.below(self.every) > 0 {
            return;
        }
        let mut numbers: Vec<_> = packet.split_inclusive(|&byte| byte < 128).collect();
        let at = self.below(numbers.len());
        let old: u128 = postcard::from_bytes(numbers[at]).unwrap_or(0);
        let new = match self.below(5) {
            0 => old.wrapping_add(1),
            1 => old.saturating_sub(1),
            2 => self.below(16) as u128,
            3 => 1 << self.below(66),
            _ => u128::MAX >> [0, 64, 96, 112, 121][self.below(5)],
        };
        let new = postcard::to_stdvec(&new).unwrap();
        numbers[at] = &new;
        let mutated = numbers.concat();
        if Packet::decode(&mutated).is_some() {
            *packet = mutated;
        }
    }

    fn below(&mut self, limit: usize) -> usize {
        self.state = self.state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.state >> 33) as usize % limit
    }
}

/// Raises the bytes that a packet's sender says it has queued for the receiver. A host that hears this from all of its
/// contacts takes its row for slow, and passes its turns as the top row on.
pub fn claim_backlog(packet: &mut Vec<u8>) {
    /// A link report, up to and with that number.
    type Report = ((u32, u16, [u32; 2], bool, u32, u32, u32, Vec<u32>, [u8; 3], bool, u8), u64);
    let ((before, _), after) = postcard::take_from_bytes::<Report>(packet).unwrap();
    *packet = [&postcard::to_stdvec(&(before, 1_u64 << 30)).unwrap(), after].concat();
}
