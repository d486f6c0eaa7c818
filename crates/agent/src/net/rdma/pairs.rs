//! One lane's queue pairs: one for each direction, which its sender sets up when it first has a payload.
//!
//! A message is a frame as on TCP, but with its head padded to a fixed size. The first message is an empty probe, and
//! payloads go by TCP until that has been acknowledged. Once they go by a pair, its failure is the lane's.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use driftsum_protocol::wire::Packet;

use super::nic::Nic;
use super::verbs::{Completion, HEAD_BYTES, Message, Pair, Pinned, Receives};
use super::{Fallback, fall_back};
use crate::lock;
use crate::memory::{Block, Value};
use crate::net::frame::{self, Format, HeadMac, Shape};
use crate::net::lane::PrimaryConnection;
use crate::net::transport::{Frame, Transport};

/// The pause after a pair could not be set up.
const REDIAL_AFTER: Duration = Duration::from_secs(1);

/// A pair that completes nothing for this long counts as failed. The device's own timeout for a dead path is longer, and
/// it would wait for ever on a stopped process.
const STALLED_AFTER: Duration = Duration::from_secs(5);

pub struct Pairs {
    pub(super) nic: Arc<Nic>,
    pub(super) primary: Arc<PrimaryConnection>,
    outgoing: Mutex<Outgoing>,
    incoming: Mutex<Option<Receiver>>,
}

enum Outgoing {
    /// There is no pair. One may be dialled from this time on. `None` while a dial is in progress, if the peer has no
    /// RDMA, or if the lane is broken.
    Absent(Option<Instant>),
    Connected(Sender),
}

struct Sender {
    pair: Pair,
    mac: HeadMac,
    /// The peer has acknowledged the empty first message, so the pair works.
    is_proved: bool,
    /// When it last completed something, or stopped being idle.
    moved: Instant,
}

struct Receiver {
    pair: Pair,
    mac: HeadMac,
    is_used: bool,
}

impl Pairs {
    pub(super) fn new(nic: Arc<Nic>, primary: Arc<PrimaryConnection>) -> Pairs {
        let outgoing = Outgoing::Absent(Some(Instant::now())).into();
        Pairs { nic, primary, outgoing, incoming: Mutex::default() }
    }

    /// Whether a frame should go by a queue pair. Tiny payloads don't, since their memory is not worth registering.
    pub fn takes((packet, payload): &Frame) -> bool {
        let shape = |size| Shape {
            format: Format::Clear,
            packet_bytes: packet.encoded_bytes(),
            payload_bytes: Some(size),
            is_coded: false,
            is_lent: false,
        };
        let size = payload.as_ref().map_or(0, Value::size);
        size >= Block::LEAST_REUSED_BYTES && shape(size).head_bytes() <= HEAD_BYTES
    }

    /// Whether [`Transport::send`] may be called. It stays so until the lane breaks.
    pub fn is_ready(&self) -> bool {
        matches!(&*lock(&self.outgoing), Outgoing::Connected(sender) if sender.is_proved)
    }

    /// Whether the caller should dial the peer now, to set up a pair.
    pub fn starts_dialling(&self) -> bool {
        let Outgoing::Absent(from) = &mut *lock(&self.outgoing) else { return false };
        self.nic.is_usable() && from.take_if(|from| *from <= Instant::now()).is_some()
    }

    /// An attempt to set up a pair has come to nothing.
    pub fn dial_failed(&self) {
        *lock(&self.outgoing) = Outgoing::Absent(Some(Instant::now() + REDIAL_AFTER));
    }

    pub(super) fn start_sending(self: &Arc<Self>, pair: Pair, mac: HeadMac) -> io::Result<()> {
        self.nic.route(pair, self, |mut pair| {
            // If the probe can't be posted, it counts as stalled.
            let _ = pair.send([None]);
            let sender = Sender { pair, mac, is_proved: false, moved: Instant::now() };
            *lock(&self.outgoing) = Outgoing::Connected(sender);
        })
    }

    pub(super) fn start_receiving(self: &Arc<Self>, pair: Pair, mac: HeadMac) -> io::Result<()> {
        self.nic.route(pair, self, |pair| {
            let receiver = Receiver { pair, mac, is_used: false };
            self.retire(lock(&self.incoming).replace(receiver));
        })
    }

    /// Handles a completion that is not a receive on the current queue. It is ignored unless it is for this lane's send.
    pub(super) fn sent(&self, completion: &Completion) {
        let outgoing = &mut *lock(&self.outgoing);
        let Outgoing::Connected(sender) = outgoing else { return };
        if !sender.pair.release(completion) {
            return;
        }
        match completion.outcome().and_then(|_| sender.pair.send([])) {
            Ok(()) => (sender.is_proved, sender.moved) = (true, Instant::now()),
            Err(error) => self.sending_failed(outgoing, &error),
        }
    }

    /// Decodes a received head into its packet and its payload's length and CRC. `None` for the empty first message, or
    /// on failure.
    pub(super) fn received(
        &self,
        completion: &Completion,
        mut head: Block,
    ) -> Option<(Packet, usize, u32)> {
        let mut incoming = lock(&self.incoming);
        let receiver = incoming.as_mut().filter(|it| it.pair.number() == completion.pair())?;
        receiver.is_used = true;
        let bytes = completion.outcome().inspect_err(|error| self.primary.fail(error)).ok()?;
        let len = Some(bytes).filter(|&bytes| bytes > 0)?.checked_sub(HEAD_BYTES);
        let opened = len.and_then(|len| open(&mut receiver.mac, &mut head[..HEAD_BYTES], len));
        if opened.is_none() {
            let damaged = "a packet was damaged on the way";
            self.primary.fail(&io::Error::new(io::ErrorKind::InvalidData, damaged));
        }
        opened
    }

    /// Fails the lane if this queue pair is stalled or unusable. Returns whether the lane still has that pair.
    pub(super) fn tend(&self, pair: u32, receives: Option<&Arc<Receives>>) -> bool {
        if let Some(receiver) = lock(&self.incoming).as_ref().filter(|it| it.pair.number() == pair)
        {
            if !receiver.pair.takes_from(receives) {
                self.primary.fail(&io::Error::other("its receive queue has been retired"));
            }
            return true;
        }
        let outgoing = &mut *lock(&self.outgoing);
        let Outgoing::Connected(sender) = outgoing else { return false };
        let is_that_pair = sender.pair.number() == pair;
        if !sender.pair.is_idle() && sender.moved.elapsed() > STALLED_AFTER {
            self.sending_failed(outgoing, &io::Error::other("no message is acknowledged"));
        }
        is_that_pair
    }

    fn sending_failed(&self, outgoing: &mut Outgoing, error: &io::Error) {
        if matches!(outgoing, Outgoing::Connected(sender) if sender.is_proved) {
            *outgoing = Outgoing::Absent(None);
            return self.primary.fail(error);
        }
        fall_back(Fallback::Path(self.nic.port.name(), self.primary.address, error));
        *outgoing = Outgoing::Absent(Some(Instant::now() + REDIAL_AFTER));
    }

    fn retire(&self, receiver: Option<Receiver>) {
        receiver.into_iter().for_each(|it| self.nic.retire(it.pair, it.is_used));
    }

    /// Registers a payload where it lies. Older kernels refuse a rank's memory, which is read-only here.
    fn pin(&self, payload: Value) -> io::Result<Pinned<Value>> {
        let copy = |_| self.nic.device.pin_value(Block::copy_of(payload.bytes()).into());
        self.nic.needs(self.nic.device.pin_value(payload.clone()).or_else(copy))
    }

    /// A message whose head has yet to be signed, with that head's length and the payload's checksum.
    fn prepare(&self, (packet, payload): Frame) -> io::Result<(Message, usize, u32)> {
        let mut payload = payload.ok_or(io::ErrorKind::InvalidInput)?;
        payload.lend();
        let (checksum, payload_bytes) = (payload.checksum(), Some(payload.size()));
        let packet_bytes = packet.encoded_bytes();
        let shape = Shape {
            format: Format::Clear,
            packet_bytes,
            payload_bytes,
            is_coded: false,
            is_lent: false,
        };
        let mut bytes = Vec::with_capacity(HEAD_BYTES);
        bytes.resize(shape.framing_bytes(), 0);
        packet.encode(&mut bytes);
        shape.write(&mut bytes);
        bytes.resize(HEAD_BYTES, 0);
        let mut head = Block::new(Block::LEAST_REUSED_BYTES);
        head[..HEAD_BYTES].copy_from_slice(&bytes);
        let head = self.nic.needs(self.nic.device.pin_block(head))?;
        Ok((Some((head, self.pin(payload)?)), shape.head_bytes(), checksum))
    }
}

impl Transport for Pairs {
    /// A rank's input is sent without a copy, and may change before the device reads it. The CRC is computed now, so in
    /// that case the frame arrives marked as garbled, and wrong bytes are never accepted.
    fn send(&self, frames: Vec<Frame>) {
        let prepared = frames.into_iter().map(|frame| self.prepare(frame));
        self.primary.check(prepared.collect::<io::Result<Vec<_>>>().and_then(|prepared| {
            let Outgoing::Connected(sender) = &mut *lock(&self.outgoing) else { return Ok(()) };
            if sender.pair.is_idle() {
                sender.moved = Instant::now();
            }
            sender.pair.send(prepared.into_iter().map(|(mut message, len, checksum)| {
                if let Some((head, _)) = &mut message {
                    sender.mac.sign(&mut head.bytes_mut()[..len], Some(checksum));
                }
                message
            }))
        }));
    }
}

impl Drop for Pairs {
    fn drop(&mut self) {
        let receiver = lock(&self.incoming).take();
        self.retire(receiver);
    }
}

/// Reads the next head of a pair, which came with a payload of `len` bytes.
fn open(mac: &mut HeadMac, head: &mut [u8], len: usize) -> Option<(Packet, usize, u32)> {
    let shape = Shape::read(Format::Clear, head).filter(|it| it.payload_bytes == Some(len))?;
    let head = head.get_mut(..shape.head_bytes())?;
    mac.verify(head).then_some(())?;
    let packet = Packet::decode(&head[shape.framing_bytes()..])?;
    Some((packet, len, frame::promised_checksum(head)?))
}
