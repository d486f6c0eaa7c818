//! One connection's lanes, and the memory that NCCL has registered for it.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicUsize};

use driftsum_detour::{Broken, COPY_ROOM, Invitation, LaneId, Lanes, Opening};

use crate::abi::{Config, HOST_MEMORY, INVALID_USAGE, Pointer, Result};
use crate::inner::{Device, End, Inner, Region};
use crate::lock;
use crate::opening::{self, Open, Outcome, Side, Slot};

/// The memory of a message.
#[derive(Clone, Copy)]
pub struct Buffer {
    pub data: Pointer,
    pub size: usize,
    pub tag: c_int,
    /// Our name for its region, or 0 if NCCL has given none.
    pub region: usize,
    /// NCCL has said that its kernel finds the data by itself.
    pub needs_no_flush: bool,
}

enum Lane {
    Opening(Arc<Slot>),
    Open(Open),
}

/// Counts the lanes that are still closing.
#[derive(Clone, Default)]
pub struct Closing(Arc<AtomicUsize>);

impl Closing {
    pub fn is_over(&self) -> bool {
        self.0.load(Acquire) == 0
    }
}

pub struct InnerLanes {
    inner: Arc<Inner>,
    config: Config,
    /// Our device on each route.
    pub devices: Vec<Device>,
    lanes: BTreeMap<LaneId, Lane>,
    regions: BTreeMap<usize, Region>,
    last_region: usize,
    /// The room for copies, and our name for its region. A lane may read it until it has closed.
    copies: Option<(Arc<[AtomicU8]>, usize)>,
    pub closing: Closing,
}

impl InnerLanes {
    pub fn new(inner: Arc<Inner>, config: Config, devices: Vec<Device>) -> InnerLanes {
        let (lanes, regions, closing) = Default::default();
        InnerLanes { inner, config, devices, lanes, regions, last_region: 0, copies: None, closing }
    }

    /// Returns our name for the region. One lane registers it at once, so that NCCL learns if it must try another way.
    /// The others do when they first need it.
    pub fn register(&mut self, region: Region) -> Result<usize> {
        let name = self.add_region(region);
        let open = self.lanes.iter().find(|(_, lane)| matches!(lane, Lane::Open(_)));
        if let Some((&lane, _)) = open {
            self.memory_on(lane, name).inspect_err(|_| drop(self.regions.remove(&name)))?;
        }
        Ok(name)
    }

    pub fn deregister(&mut self, name: usize) {
        for lane in self.lanes.values_mut() {
            let Lane::Open(open) = lane else { continue };
            for (_, memory) in open.memories.extract_if(.., |it| it.0 == name) {
                self.inner.deregister(open.end, memory);
            }
        }
        self.regions.remove(&name);
    }

    /// Like [`InnerLanes::register`], but no lane registers it yet.
    pub fn add_region(&mut self, region: Region) -> usize {
        self.last_region += 1;
        self.regions.insert(self.last_region, region);
        self.last_region
    }

    /// An open lane's end, and the wrapped plugin's name there for a region.
    fn memory_on(&mut self, lane: LaneId, region: usize) -> Result<(End, Pointer)> {
        let Some(Lane::Open(open)) = self.lanes.get_mut(&lane) else {
            unreachable!("only open lanes get messages")
        };
        let known = open.memories.iter().find(|it| it.0 == region).map(|it| it.1);
        if let Some(memory) = known.or((region == 0).then_some(Pointer::NULL)) {
            return Ok((open.end, memory));
        }
        let memory =
            self.inner.register(open.end, self.regions.get(&region).ok_or(INVALID_USAGE)?)?;
        open.memories.push((region, memory));
        Ok((open.end, memory))
    }

    fn is_on_host(&self, buffer: Buffer) -> bool {
        self.regions.get(&buffer.region).is_none_or(|region| region.kind == HOST_MEMORY)
    }
}

impl Lanes for InnerLanes {
    type Buffer = Buffer;
    type Request = Pointer;

    fn listen(&mut self, lane: LaneId, route: usize, probe: Option<f32>) -> LaneResult<Vec<u8>> {
        let (listener, handle) = self.inner.listen(self.devices[route].index).or(Err(Broken))?;
        let slot = opening::start(self.inner.clone(), Side::Accept { listener }, probe);
        self.lanes.insert(lane, Lane::Opening(slot));
        Ok(handle.into())
    }

    fn connect(&mut self, invitation: &Invitation) {
        let Invitation { lane, route, probe, ref handle } = *invitation;
        let Ok(handle) = handle[..].try_into() else { return };
        let side = Side::Connect { device: self.devices[route].index, config: self.config, handle };
        let slot = opening::start(self.inner.clone(), side, probe);
        self.lanes.extend(probe.is_none().then_some((lane, Lane::Opening(slot))));
    }

    fn opening(&mut self, lane: LaneId) -> LaneResult<Opening> {
        let Some(Lane::Opening(slot)) = self.lanes.get(&lane) else { return Err(Broken) };
        let outcome = lock(slot).take().transpose().or(Err(Broken))?;
        Ok(match outcome {
            None => Opening::UnderWay,
            Some(Outcome::Probed(rate)) => Opening::Probed(rate),
            Some(Outcome::Open(open)) => {
                self.lanes.insert(lane, Lane::Open(open));
                Opening::Open
            }
        })
    }

    fn close(&mut self, lane: LaneId) {
        let Some(lane) = self.lanes.remove(&lane) else { return };
        let (closing, copies) = (self.closing.clone(), self.copies.clone());
        closing.0.fetch_add(1, Relaxed);
        opening::aside(move || {
            drop((lane, copies));
            closing.0.fetch_sub(1, Release);
        });
    }

    fn is_closing(&self) -> bool {
        !self.closing.is_over()
    }

    fn post(&mut self, lane: LaneId, buffer: Buffer) -> LaneResult<Option<Pointer>> {
        let (end, memory) = self.memory_on(lane, buffer.region).or(Err(Broken))?;
        self.inner.post(end, (buffer.data, buffer.size, buffer.tag), memory).or(Err(Broken))
    }

    fn flush(&mut self, lane: LaneId, buffer: Buffer, size: usize) -> LaneResult<Option<Pointer>> {
        if size == 0 || buffer.needs_no_flush || self.is_on_host(buffer) {
            return Ok(None);
        }
        let (end, memory) = self.memory_on(lane, buffer.region).or(Err(Broken))?;
        self.inner.flush(end, (buffer.data, size), memory).or(Err(Broken))
    }

    fn test(&mut self, request: Pointer) -> LaneResult<Option<usize>> {
        self.inner.test(request).or(Err(Broken))
    }

    fn copy(&mut self, buffer: Buffer, offset: usize) -> Option<Buffer> {
        if !self.is_on_host(buffer) {
            return None;
        }
        if self.copies.is_none() {
            // SAFETY: zeros are valid atomic integers.
            let room: Arc<[AtomicU8]> = unsafe { Arc::new_zeroed_slice(COPY_ROOM).assume_init() };
            let (data, size) = (Pointer::to(room.as_ptr()), COPY_ROOM);
            let region = self.add_region(Region { data, size, kind: HOST_MEMORY, dma_buf: None });
            self.copies = Some((room, region));
        }
        let (room, region) = self.copies.as_ref()?;
        let data = Pointer::to(room[offset..offset + buffer.size].as_ptr());
        if buffer.size > 0 {
            // SAFETY: NCCL has lent us the message, the slice has room for it, and its last message has arrived.
            unsafe {
                data.0.cast::<u8>().copy_from_nonoverlapping(buffer.data.0.cast(), buffer.size)
            };
        }
        Some(Buffer { data, region: *region, ..buffer })
    }
}

type LaneResult<T> = std::result::Result<T, Broken>;
