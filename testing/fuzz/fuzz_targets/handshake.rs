//! Anything that a stranger might say to either side of a handshake. None of it may be agreed to. Nor may a
//! token holder's message that was altered on the way, even with its checksum repaired.
#![no_main]

use driftsum_agent::net::handshake::{Handshake, Purpose};
use driftsum_ipc::Token;
use driftsum_protocol::{AgentId, PeerAddress};

/// A message with the right length and checksum, which the fuzzer would take long to find.
fn well_formed(body: &[u8]) -> Vec<u8> {
    let (len, checksum) = (body.len() as u16, crc_fast::crc32_iscsi(body));
    [&len.to_le_bytes(), &(!len).to_le_bytes(), body, &checksum.to_le_bytes()].concat()
}

fn address(id: u64) -> PeerAddress {
    PeerAddress {
        id: AgentId(id),
        rack: None,
        order: Default::default(),
        rails: [([127, 0, 0, 1], 1).into()].into(),
    }
}

/// Feeds a stream to one side, and returns whether that side has accepted its peer.
fn is_accepted(side: &mut Handshake, mut stream: &[u8]) -> bool {
    while let Some(bytes) = stream.split_off(..side.wanted_bytes()) {
        match side.receive(bytes) {
            Ok(None) => {}
            verdict => return verdict.is_ok(),
        }
    }
    false
}

/// Runs a real handshake, but adds `mask` to the body of message number `target`.
fn alter(token: &Token, target: u8, mask: &[u8]) {
    let mut from = Handshake::accept(token, address(1));
    let mut to = Handshake::dial(token, address(2), Purpose::Lane(AgentId(1), 0));
    let mut is_intact = true;
    for number in 0..3 {
        let mut message = std::mem::take(&mut from.outgoing);
        if number == target {
            let mut body = message[4..message.len() - 4].to_vec();
            body.iter_mut().zip(mask).for_each(|(byte, change)| *byte ^= change);
            is_intact = mask.iter().take(body.len()).all(|&change| change == 0);
            message = well_formed(&body);
        }
        assert_eq!(is_accepted(&mut to, &message), is_intact && number > 0);
        std::mem::swap(&mut from, &mut to);
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(bool, &[u8])>)| {
    let token = &Token::new("secret");
    // Few inputs take this branch, since its Diffie-Hellman is slow.
    if let (target @ 253.., [(_, mask)]) = (input.0, &input.1[..]) {
        alter(token, target - 253, mask);
    }
    let mut handshake = match input.0 % 3 {
        0 => Handshake::accept(token, address(1)),
        1 => Handshake::dial(token, address(1), Purpose::ProbeSeed),
        _ => Handshake::dial(token, address(1), Purpose::Lane(AgentId(2), 0)),
    };
    let say =
        |&(wrap, bytes): &(bool, &[u8])| if wrap { well_formed(bytes) } else { bytes.to_vec() };
    let stream: Vec<u8> = input.1.iter().flat_map(say).collect();
    assert!(!is_accepted(&mut handshake, &stream));
});
