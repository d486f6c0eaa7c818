//! Frames and handshakes, without sockets.

use std::io::{self, Read, Write};

use driftsum_ipc::Token;
use driftsum_protocol::wire::Packet;
use driftsum_protocol::{AgentId, PeerAddress};
use proptest::prelude::*;

use super::handshake::{Authenticated, Failure, Handshake, Purpose};
use super::{Format, FrameReader, FrameWriter};
use crate::memory::Block;

const KEY: [u8; 32] = [7; 32];

const FORMATS: [Format; 2] = [Format::Clear, Format::Encrypted];

type Payloads = Vec<Option<Vec<u8>>>;

/// A stream that moves a few bytes at a time, and is often not ready.
struct Trickle<I> {
    bytes: Vec<u8>,
    portions: I,
}

impl<I: Iterator<Item = usize>> Trickle<I> {
    fn portion(&mut self, most: usize) -> io::Result<usize> {
        let portion = self.portions.next().map(|portion| portion.min(most));
        portion.filter(|&portion| portion > 0).ok_or(io::ErrorKind::WouldBlock.into())
    }
}

impl<I: Iterator<Item = usize>> Read for Trickle<I> {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        let len = self.portion(room.len().min(self.bytes.len()))?;
        room[..len].copy_from_slice(self.bytes.drain(..len).as_slice());
        Ok(len)
    }
}

impl<I: Iterator<Item = usize>> Write for Trickle<I> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let len = self.portion(bytes.len())?;
        self.bytes.extend(&bytes[..len]);
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn trickle(bytes: Vec<u8>, portions: &[usize]) -> Trickle<impl Iterator<Item = usize>> {
    Trickle { bytes, portions: portions.iter().copied().chain([1000]).cycle() }
}

fn empty_packet() -> Packet {
    Packet::decode(&[0; 32]).unwrap()
}

fn write(format: Format, payloads: &Payloads, portions: &[usize]) -> Vec<u8> {
    let (mut writer, mut stream) = (FrameWriter::new(format, KEY), trickle(Vec::new(), portions));
    for turn in payloads.chunks(20) {
        for payload in turn {
            let payload = payload.as_deref().map(|bytes| Block::copy_of(bytes).into());
            writer.push(&empty_packet(), payload).unwrap();
        }
        writer.flush(&mut stream).unwrap();
    }
    while !writer.is_empty() {
        writer.flush(&mut stream).unwrap();
    }
    stream.bytes
}

/// What arrives, and whether the lane is still up.
fn read(format: Format, bytes: Vec<u8>, portions: &[usize]) -> (Payloads, bool) {
    read_with(FrameReader::new(format, KEY), bytes, portions)
}

fn read_with(mut reader: FrameReader, bytes: Vec<u8>, portions: &[usize]) -> (Payloads, bool) {
    let (mut stream, mut is_up) = (trickle(bytes, portions), true);
    while is_up && !stream.bytes.is_empty() {
        is_up = reader.fill(&mut stream).is_ok();
    }
    let payloads =
        reader.frames.iter().map(|(_, payload)| Some(payload.as_ref()?.bytes().to_vec()));
    (payloads.collect(), is_up)
}

proptest! {
    #[test]
    fn frames_survive_being_cut_anywhere(
        sizes in prop::collection::vec(prop::option::of(prop_oneof![0..40usize, 0..100_000usize]), 0..50),
        portions in prop::collection::vec(prop_oneof![0..30usize, 0..200_000usize], 0..9),
    ) {
        let payload = |size| (0..size).map(|at| (at * 31 + size) as u8).collect();
        let payloads: Payloads = sizes.into_iter().map(|size| size.map(payload)).collect();
        for format in FORMATS {
            let reader = || FrameReader::new(format, KEY);
            for reader in [reader(), reader().reading_whole_payloads()] {
            let (arrived, is_up) = read_with(reader, write(format, &payloads, &portions), &portions);
            prop_assert!(is_up && arrived == payloads);
            }
        }
    }
}

#[test]
fn any_flipped_bit_ends_the_lane_at_once_and_delivers_nothing_wrong() {
    let payloads = vec![None, Some(vec![1; 50]), Some(Vec::new()), None];
    for format in FORMATS {
        let intact = write(format, &payloads, &[]);
        for bit in 0..8 * intact.len() {
            let mut bytes = intact.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let (arrived, is_up) = read(format, bytes, &[]);
            assert!(!is_up && payloads[..3].starts_with(&arrived), "{format:?}, bit {bit}");
        }
    }
}

#[test]
fn a_frame_cannot_be_repeated_or_left_out() {
    for format in FORMATS {
        let two = write(format, &vec![None, None], &[]);
        let (first, second) = two.split_at(two.len() / 2);
        assert_eq!(read(format, [first, first].concat(), &[]), (vec![None], false));
        assert_eq!(read(format, second.to_vec(), &[]), (vec![], false));
    }
}

#[test]
fn framing_takes_at_most_20_bytes() {
    let framing =
        |payload| write(Format::Clear, &vec![payload], &[]).len() - empty_packet().encoded_bytes();
    assert_eq!((framing(None), framing(Some(Vec::new()))), (16, 20));
}

#[test]
fn encrypted_frames_show_only_their_lengths_and_never_repeat() {
    let two = write(Format::Encrypted, &vec![Some(vec![0; 100]); 2], &[]);
    let (first, second) = two.split_at(two.len() / 2);
    assert_eq!(first.len(), 44 + empty_packet().encoded_bytes() + 100);
    let lengths = Format::Encrypted.prefix_bytes();
    assert!(first[lengths..].windows(4).zip(second[lengths..].windows(4)).all(|(a, b)| a != b));
}

#[test]
fn encrypted_payloads_cannot_change_places() {
    let mut bytes = write(Format::Encrypted, &vec![Some(vec![1; 50]), Some(vec![2; 50])], &[]);
    let half = bytes.len() / 2;
    let (first, second) = bytes.split_at_mut(half);
    first[half - 50..].swap_with_slice(&mut second[half - 50..]);
    assert_eq!(read(Format::Encrypted, bytes, &[]), (vec![], false));
}

type Verdict = Result<Option<Authenticated>, Failure>;

fn addr(id: u64) -> PeerAddress {
    PeerAddress {
        id: AgentId(id),
        rack: None,
        order: Default::default(),
        rails: ["127.0.0.1:1".parse().unwrap(); 2].into(),
    }
}

fn dialler(token: &str) -> Handshake {
    Handshake::dial(&Token::new(token), addr(1), Purpose::Lane(AgentId(2), 1))
}

fn listener(token: &str) -> Handshake {
    Handshake::accept(&Token::new(token), addr(2))
}

fn hear(side: &mut Handshake, message: &[u8]) -> Verdict {
    let mut verdicts = message.iter().map(|byte| side.receive(&[*byte]));
    verdicts.find(|verdict| !matches!(verdict, Ok(None))).unwrap_or(Ok(None))
}

/// Runs a handshake, and lets `meddle` at each of its three messages. Returns the two sides' verdicts.
fn shake(
    mut dialler: Handshake,
    mut listener: Handshake,
    mut meddle: impl FnMut(usize, &mut Vec<u8>),
) -> (Verdict, Verdict) {
    let mut pass = |number, from: &mut Handshake, to: &mut Handshake| {
        let mut message = std::mem::take(&mut from.outgoing);
        meddle(number, &mut message);
        hear(to, &message)
    };
    if let Err(failure) = pass(0, &mut listener, &mut dialler) {
        return (Err(failure), Ok(None));
    }
    let accepted = pass(1, &mut dialler, &mut listener);
    (pass(2, &mut listener, &mut dialler), accepted)
}

fn failures((dialled, accepted): (Verdict, Verdict)) -> (Option<Failure>, Option<Failure>) {
    (dialled.err(), accepted.err())
}

fn recording() -> Vec<Vec<u8>> {
    let mut messages = Vec::new();
    let _ = shake(dialler("secret"), listener("secret"), |_, said| messages.push(said.clone()));
    messages
}

#[test]
fn holders_of_the_token_agree_on_fresh_keys() {
    let keys = || {
        let (dialled, accepted) = shake(dialler("secret"), listener("secret"), |_, _| {});
        let (dialled, accepted) = (dialled.unwrap().unwrap(), accepted.unwrap().unwrap());
        assert_eq!((dialled.peer, accepted.peer), (addr(2), addr(1)));
        assert_eq!(
            (dialled.keys.send, dialled.keys.receive),
            (accepted.keys.receive, accepted.keys.send)
        );
        assert_ne!(dialled.keys.send, dialled.keys.receive);
        dialled.keys.send
    };
    assert_ne!(keys(), keys());
    assert!(!recording().concat().windows(6).any(|bytes| bytes == b"secret"));
}

#[test]
fn jobs_that_share_a_token_learn_each_others_names_and_stay_apart() {
    let token = |job| Token::new("secret").for_job(job);
    let meet = |job, purpose| {
        let dialler = Handshake::dial(&token(job), addr(1), purpose);
        failures(shake(dialler, Handshake::accept(&token("b"), addr(2)), |_, _| {}))
    };
    let other = |job: &str| Some(Failure::OtherJob(job.into()));
    let status = Purpose::Status(driftsum_protocol::health::Scope::Job);
    for purpose in [Purpose::ProbeSeed, Purpose::Lane(AgentId(2), 1), status] {
        assert_eq!(meet("a", purpose), (other("b"), other("a")));
        assert_eq!(meet("b", purpose), (None, None));
        assert_eq!(meet("", purpose) == (None, None), purpose == status);
    }
}

#[test]
fn both_sides_see_that_only_one_of_them_encrypts() {
    let token = |encrypts| Token::new("secret").with_encryption(encrypts);
    for encrypts in [false, true] {
        let meet = |purpose| {
            let dialler = Handshake::dial(&token(encrypts), addr(1), purpose);
            failures(shake(dialler, Handshake::accept(&token(!encrypts), addr(2)), |_, _| {}))
        };
        let other = Some(Failure::OtherEncryption);
        assert_eq!(meet(Purpose::Lane(AgentId(2), 1)), (other.clone(), other));
        assert_eq!(meet(Purpose::Status(driftsum_protocol::health::Scope::Job)), (None, None));
    }
}

/// The challenge travels in the clear, and only the Noise prologue protects it.
#[test]
fn a_challenge_with_its_checksum_repaired_gets_nobody_in() {
    let forge = |number, message: &mut Vec<u8>| {
        if number == 0 {
            let (rest, crc) = message.split_last_chunk_mut().unwrap();
            *rest.last_mut().unwrap() ^= 1;
            *crc = super::frame::checksum(&rest[4..]).to_le_bytes();
        }
    };
    let wrong = Some(Failure::WrongToken);
    assert_eq!(
        failures(shake(dialler("secret"), listener("secret"), forge)),
        (wrong.clone(), wrong)
    );
}

#[test]
fn both_sides_see_a_wrong_token() {
    let wrong = Some(Failure::WrongToken);
    assert_eq!(
        failures(shake(dialler("one"), listener("other"), |_, _| {})),
        (wrong.clone(), wrong)
    );
}

#[test]
fn a_recording_gets_past_neither_side() {
    let recording = recording();
    assert_eq!(hear(&mut listener("secret"), &recording[1]).err(), Some(Failure::WrongToken));
    let replayed = [&recording[0][..], &recording[2]].concat();
    assert_eq!(hear(&mut dialler("secret"), &replayed).err(), Some(Failure::WrongToken));
}

#[test]
fn a_diallers_own_proof_cannot_be_reflected() {
    let mut dialler = dialler("secret");
    assert!(hear(&mut dialler, &recording()[0]).is_ok());
    let proof = std::mem::take(&mut dialler.outgoing);
    assert_eq!(hear(&mut dialler, &proof).err(), Some(Failure::WrongToken));
}

#[test]
fn another_agent_at_the_address_is_noticed_whatever_its_token() {
    let successor = Handshake::accept(&Token::new("other"), addr(3));
    assert_eq!(shake(dialler("secret"), successor, |_, _| {}).0.err(), Some(Failure::WrongAgent));
}

/// Either of those would be taken for a fact about the peer.
#[test]
fn damage_is_never_taken_for_a_wrong_token_or_agent() {
    for (target, message) in recording().iter().enumerate() {
        for bit in 0..8 * message.len() {
            let flip = |number, message: &mut Vec<u8>| {
                if number == target {
                    message[bit / 8] ^= 1 << (bit % 8);
                }
            };
            let (dialled, accepted) = failures(shake(dialler("secret"), listener("secret"), flip));
            assert_eq!(
                dialled.xor(accepted),
                Some(Failure::Malformed),
                "message {target}, bit {bit}"
            );
        }
    }
}
