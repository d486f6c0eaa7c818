//! The receiving half of a connection.
//!
//! Small frames come in one read, through a buffer that all connections share. The rest of a large payload is read straight
//! into its value. Between reads a lane keeps only the frame that it is in the middle of.

use std::cell::RefCell;
use std::io::{self, IoSliceMut, Read};
use std::sync::Arc;

use driftsum_protocol::LaneId;
use driftsum_protocol::wire::Packet;

use super::Event;
use super::frame::{Format, PayloadCheck, Protection, Shape};
use super::transport::Frame;
use crate::memory::{Block, Landings};

const SCRATCH_BYTES: usize = 64 << 10;

/// After a payload this large, another is likely. The reader then reads only a little past the current frame, so that
/// most of the next payload goes straight to its own buffer.
const LARGE_PAYLOAD_BYTES: usize = 64 << 10;
const LOOK_AHEAD_BYTES: usize = 1 << 10;

/// The most that is read from one connection in a turn, so that the others are not starved.
const TURN_BYTES: usize = 1 << 20;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_BYTES]);
}

/// Turns a lane's bytes into intact frames.
pub struct FrameReader {
    protection: Protection,
    /// The start of a head whose rest has not come.
    head: Vec<u8>,
    unfinished: Option<Unfinished>,
    expects_large: bool,
    reads_whole: bool,
    landings: Option<Arc<Landings>>,
    /// The frames that have arrived, for the caller to take.
    pub frames: Vec<Frame>,
    /// The packets of those whose lent payloads have failed their CRCs.
    garbled: Vec<Packet>,
}

struct Unfinished {
    packet: Packet,
    check: PayloadCheck,
    /// It is shorter than `len` while it only holds the bytes that came with the head.
    payload: Block,
    len: usize,
    filled: usize,
    shape: Shape,
}

impl FrameReader {
    /// A reader for frames that were protected with this key.
    pub fn new(format: Format, key: [u8; 32]) -> FrameReader {
        let (head, frames) = (Vec::new(), Vec::new());
        FrameReader {
            protection: Protection::new(format, key),
            head,
            unfinished: None,
            expects_large: false,
            reads_whole: false,
            landings: None,
            frames,
            garbled: Vec::new(),
        }
    }

    /// Makes a read end at the head of a large frame. The thread that reads next can then take the whole payload, into a
    /// block that is in its own cache.
    pub fn reading_whole_payloads(self) -> FrameReader {
        FrameReader { reads_whole: true, ..self }
    }

    /// Has it store the slices of these results as it checks them.
    pub fn landing_in(self, landings: Arc<Landings>) -> FrameReader {
        FrameReader { landings: Some(landings), ..self }
    }

    /// Reads what a non-blocking stream has, and returns how many bytes that was. Any error ends the lane.
    pub fn fill(&mut self, mut stream: impl Read) -> io::Result<usize> {
        SCRATCH.with_borrow_mut(|scratch| {
            let mut total = 0;
            while total < TURN_BYTES {
                if let Some(frame) = self.unfinished.as_mut().filter(|it| it.payload.len() < it.len)
                {
                    if total > 0 {
                        break;
                    }
                    let start = std::mem::replace(&mut frame.payload, Block::new(frame.len));
                    frame.payload[..frame.filled].copy_from_slice(&start[..frame.filled]);
                }
                let ahead = if self.expects_large || self.reads_whole {
                    LOOK_AHEAD_BYTES
                } else {
                    SCRATCH_BYTES
                };
                let direct = self.unfinished.as_mut().map(Unfinished::room).unwrap_or_default();
                let direct_bytes = direct.len();
                let room = &mut [IoSliceMut::new(direct), IoSliceMut::new(&mut scratch[..ahead])];
                let got = match stream.read_vectored(room) {
                    Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    Err(error) if super::is_retryable(&error) => break,
                    outcome => outcome?,
                };
                total += got;
                self.advance_payload(got.min(direct_bytes))?;
                self.parse(&mut scratch[..got.saturating_sub(direct_bytes)])?;
                if got < direct_bytes + ahead {
                    break;
                }
            }
            Ok(total)
        })
    }

    /// Takes the frames that have arrived, as events of their lane.
    pub(crate) fn take_events(&mut self, lane: LaneId) -> impl Iterator<Item = Event> {
        let whole = self.frames.drain(..).map(move |(packet, it)| Event::Frame(lane, packet, it));
        whole.chain(self.garbled.drain(..).map(move |packet| Event::Garbled(lane, packet)))
    }

    /// How many bytes of a partly received payload are still missing.
    pub fn lacking_bytes(&self) -> usize {
        self.unfinished.as_ref().map_or(0, |frame| frame.len - frame.filled)
    }

    fn parse(&mut self, mut bytes: &mut [u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let used = match &mut self.unfinished {
                Some(unfinished) => {
                    let room = unfinished.room();
                    let used = room.len().min(bytes.len());
                    room[..used].copy_from_slice(&bytes[..used]);
                    self.advance_payload(used)?;
                    used
                }
                None => self.parse_head(bytes)?,
            };
            bytes = &mut bytes[used..];
        }
        Ok(())
    }

    /// Takes some of `bytes` towards the next head, and returns how many.
    fn parse_head(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let format = self.protection.format();
        if self.head.is_empty()
            && let Some(shape) = shape_of(format, bytes)?
            && let Some(head) = bytes.get_mut(..shape.head_bytes())
        {
            self.open(shape, head)?;
            return Ok(shape.head_bytes());
        }
        let wanted = shape_of(format, &self.head)?.map_or(format.prefix_bytes(), Shape::head_bytes);
        let used = (wanted - self.head.len()).min(bytes.len());
        self.head.extend_from_slice(&bytes[..used]);
        if let Some(shape) = shape_of(format, &self.head)?
            && shape.head_bytes() == self.head.len()
        {
            let mut head = std::mem::take(&mut self.head);
            self.open(shape, &mut head)?;
        }
        Ok(used)
    }

    fn open(&mut self, shape: Shape, head: &mut [u8]) -> io::Result<()> {
        let check = self.protection.open_head(shape, head).ok_or_else(|| damaged("packet"))?;
        let packet =
            Packet::decode(&head[shape.framing_bytes()..]).ok_or_else(|| damaged("packet"))?;
        let Some(len) = shape.payload_bytes else {
            self.frames.push((packet, None));
            return Ok(());
        };
        self.expects_large = len >= LARGE_PAYLOAD_BYTES;
        let room = if self.reads_whole && self.expects_large { LOOK_AHEAD_BYTES } else { len };

        self.unfinished =
            Some(Unfinished { packet, check, shape, payload: Block::new(room), len, filled: 0 });
        self.advance_payload(0)
    }

    fn advance_payload(&mut self, bytes: usize) -> io::Result<()> {
        let is_whole = |unfinished: &mut Unfinished| {
            unfinished.filled += bytes;
            unfinished.filled == unfinished.len
        };
        if let Some(whole) = self.unfinished.take_if(is_whole) {
            let slice = whole.packet.result_slice().filter(|_| !whole.shape.is_coded);
            let land = |bytes: &[u8], crc| self.landings.as_ref()?.land(slice?, bytes, crc);
            let mut payload = self.protection.open_payload(whole.payload, whole.check, land);
            if payload.is_none() && whole.shape.is_lent {
                self.garbled.push(whole.packet);
                return Ok(());
            }
            if whole.shape.is_coded {
                payload = payload.and_then(|coded| coded.decoded(whole.packet.is_passed_on()));
            }
            self.frames.push((whole.packet, Some(payload.ok_or_else(|| damaged("payload"))?)));
        }
        Ok(())
    }
}

impl Unfinished {
    fn room(&mut self) -> &mut [u8] {
        &mut self.payload[self.filled..]
    }
}

/// The shape of the frame that starts here, once enough of it has come.
fn shape_of(format: Format, bytes: &[u8]) -> io::Result<Option<Shape>> {
    bytes
        .get(..format.prefix_bytes())
        .map(|prefix| Shape::read(format, prefix).ok_or_else(|| damaged("length")))
        .transpose()
}

fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a {what} was damaged on the way"))
}
