//! A wrapped plugin and its network. It takes every liberty that NCCL's interface allows.
//!
//! Memory is cells, each standing for up to a whole message. Busy wires share each NIC equally.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use driftsum_detour::{Broken, COPY_ROOM, Invitation, LaneId, Lanes, Opening, Time};
use driftsum_simnet::Rng;

pub const SENDER: usize = 0;
pub const RECEIVER: usize = 1;
/// Sizes are multiples of this, and the room for copies has a cell for each.
pub const UNIT: usize = 1024;
pub const GARBAGE: u64 = u64::MAX;

#[derive(Clone, Copy, Default)]
pub struct Manner {
    /// A send ends once it is buffered, as with TCP. If not, a lane opens even on a dead NIC, as with verbs.
    pub buffers: bool,
    pub refusal_percent: u32,
    pub break_percent: u32,
    pub longest_close: Duration,
}

#[derive(Clone, Copy)]
pub struct Buffer {
    pub first_cell: usize,
    pub cells: usize,
    pub size: usize,
    pub is_on_gpu: bool,
    /// The message for which NCCL has lent it.
    pub number: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Cell {
    pub value: u64,
    /// The message for which NCCL has lent it to a receiver.
    pub lent_for: Option<u64>,
    /// The wire whose write the GPU can't see yet.
    pub unflushed: Option<Key>,
}

/// A connection, and one of its lanes.
type Key = (usize, LaneId);

struct Transfer {
    buffer: Buffer,
    /// What a send has read.
    value: Option<u64>,
    request: usize,
}

#[derive(Default)]
struct Wire {
    /// The sender's and the receiver's, numbered across hosts.
    nics: [usize; 2],
    is_probe: bool,
    is_called: bool,
    is_open: bool,
    /// A broken wire moves nothing, but perhaps only one end is told.
    is_broken_for: [bool; 2],
    listened: Time,
    closed_at: [Option<Time>; 2],
    queues: [VecDeque<Transfer>; 2],
    /// Of the first message.
    moved: f64,
    /// Each request's size, once it has ended.
    requests: Vec<Option<usize>>,
}

pub struct Wires {
    pub now: Time,
    /// Each NIC's bytes a second.
    pub rates: Vec<f64>,
    pub cells: Vec<Cell>,
    pub manner: Manner,
    pub late_writes: usize,
    pub lanes_opened: usize,
    /// A lane over a dead NIC fails to open, as it does on a LAN.
    pub tells_unreachable: bool,
    rng: Rng,
    wires: BTreeMap<Key, Wire>,
}

impl Wires {
    pub fn new(rates: Vec<f64>, manner: Manner, rng: Rng) -> Wires {
        let (now, cells, wires) = Default::default();
        Wires {
            now,
            rates,
            cells,
            manner,
            late_writes: 0,
            lanes_opened: 0,
            tells_unreachable: false,
            rng,
            wires,
        }
    }

    /// Returns the first of so many new cells.
    pub fn allocate(&mut self, count: usize) -> usize {
        self.cells.resize(self.cells.len() + count, Cell::default());
        self.cells.len() - count
    }

    pub fn break_all(&mut self) {
        self.wires.values_mut().for_each(|wire| wire.is_broken_for = [true; 2]);
    }

    pub fn run_until(&mut self, now: Time) {
        let seconds = (now - std::mem::replace(&mut self.now, now)).as_secs_f64();
        let Wires { wires, cells, rates, rng, manner, .. } = self;
        let lives = |wire: &Wire, side: usize| wire.closed_at[side].is_none_or(|at| now < at);
        wires.retain(|_, wire| lives(wire, RECEIVER) || wire.is_called && lives(wire, SENDER));
        let is_busy = |wire: &Wire| {
            let can_read = |send: &Transfer| send.value.is_some() || lives(wire, SENDER);
            let can_write = !wire.queues[RECEIVER].is_empty() && lives(wire, RECEIVER);
            can_write
                && wire.is_broken_for == [false; 2]
                && wire.queues[SENDER].front().is_some_and(can_read)
        };
        let mut users = vec![[0.0; 2]; rates.len()];
        for wire in wires.values().filter(|wire| is_busy(wire)) {
            (0..2).for_each(|side| users[wire.nics[side]][side] += 1.0);
        }
        for (&key, wire) in wires {
            let is_reachable = !manner.buffers || wire.nics.iter().all(|&nic| rates[nic] > 0.0);
            wire.is_open |= wire.is_called && is_reachable && rng.chance(50);
            let share = |side: usize| rates[wire.nics[side]] / users[wire.nics[side]][side];
            if is_busy(wire) {
                wire.moved += seconds * share(SENDER).min(share(RECEIVER));
            }
            while is_busy(wire) && wire.moved > wire.queues[SENDER][0].buffer.size as f64 {
                let [send, receive] = wire.queues.each_mut().map(|it| it.pop_front().unwrap());
                let value = send.value.unwrap_or_else(|| read(cells, send.buffer));
                let cell = &mut cells[receive.buffer.first_cell];
                self.late_writes += usize::from(cell.lent_for != Some(receive.buffer.number));
                (cell.value, cell.unflushed) = (value, receive.buffer.is_on_gpu.then_some(key));
                wire.moved = if is_busy(wire) { wire.moved - send.buffer.size as f64 } else { 0.0 };
                if rng.chance(manner.break_percent) {
                    wire.is_broken_for =
                        rng.pick(&[[true, true], [false, true], [!manner.buffers, manner.buffers]]);
                } else {
                    wire.requests[send.request] = Some(send.buffer.size);
                    wire.requests[receive.request] = Some(send.buffer.size);
                }
            }
            if manner.buffers && lives(wire, SENDER) {
                for send in wire.queues[SENDER].iter_mut().rev().take_while(|it| it.value.is_none())
                {
                    send.value = Some(read(cells, send.buffer));
                    wire.requests[send.request] = Some(send.buffer.size);
                }
            }
        }
    }
}

fn read(cells: &[Cell], buffer: Buffer) -> u64 {
    let values = cells[buffer.first_cell..][..buffer.cells].iter().map(|cell| cell.value);
    values.reduce(|a, b| if a == b { a } else { GARBAGE }).unwrap_or(GARBAGE)
}

/// What one end of one connection sees.
pub struct SimLanes {
    wires: Rc<RefCell<Wires>>,
    connection: usize,
    side: usize,
    routes: Vec<[usize; 2]>,
    first_copy: usize,
    closing_until: Time,
}

impl SimLanes {
    pub fn new(
        wires: &Rc<RefCell<Wires>>,
        connection: usize,
        side: usize,
        routes: &[[usize; 2]],
    ) -> Self {
        let first_copy = wires.borrow_mut().allocate(COPY_ROOM / UNIT);
        let (wires, routes) = (wires.clone(), routes.into());
        SimLanes { wires, connection, side, routes, first_copy, closing_until: Time::ZERO }
    }
}

impl Lanes for SimLanes {
    type Buffer = Buffer;
    type Request = (LaneId, usize);

    fn listen(
        &mut self,
        lane: LaneId,
        route: usize,
        probe: Option<f32>,
    ) -> Result<Vec<u8>, Broken> {
        let all = &mut *self.wires.borrow_mut();
        let (nics, is_probe, listened) = (self.routes[route], probe.is_some(), all.now);
        let closed_at = [is_probe.then_some(listened), None];
        let wire = Wire { nics, is_probe, listened, closed_at, ..Wire::default() };
        all.wires.insert((self.connection, lane), wire);
        all.lanes_opened += 1;
        Ok(Vec::new())
    }

    fn connect(&mut self, invitation: &Invitation) {
        if let Some(wire) =
            self.wires.borrow_mut().wires.get_mut(&(self.connection, invitation.lane))
        {
            wire.is_called = true;
        }
    }

    fn opening(&mut self, lane: LaneId) -> Result<Opening, Broken> {
        let all = self.wires.borrow();
        let wire = all.wires.get(&(self.connection, lane)).ok_or(Broken)?;
        let rate = all.rates[wire.nics[SENDER]].min(all.rates[wire.nics[RECEIVER]]);
        if all.tells_unreachable && rate == 0.0 && self.side == SENDER {
            return Err(Broken);
        }
        let probe_seconds = (2e6 / rate).min(1.5);
        Ok(match wire.is_probe {
            true if (all.now - wire.listened).as_secs_f64() > probe_seconds => {
                Opening::Probed(rate as f32)
            }
            false if wire.is_open => Opening::Open,
            _ => Opening::UnderWay,
        })
    }

    fn close(&mut self, lane: LaneId) {
        let all = &mut *self.wires.borrow_mut();
        let at = all.now + all.rng.up_to(all.manner.longest_close);
        if let Some(wire) = all.wires.get_mut(&(self.connection, lane)) {
            assert!(wire.closed_at[self.side].replace(at).is_none(), "a lane is closed once");
            self.closing_until = self.closing_until.max(at);
        }
    }

    fn is_closing(&self) -> bool {
        self.wires.borrow().now < self.closing_until
    }

    fn post(&mut self, lane: LaneId, buffer: Buffer) -> Result<Option<Self::Request>, Broken> {
        let all = &mut *self.wires.borrow_mut();
        let wire = all.wires.get_mut(&(self.connection, lane)).unwrap();
        assert!(wire.is_open && wire.closed_at[self.side].is_none(), "only open lanes are used");
        if all.rng.chance(all.manner.refusal_percent) {
            return Ok(None);
        }
        let request = wire.requests.len();
        wire.requests.push(None);
        wire.queues[self.side].push_back(Transfer { buffer, value: None, request });
        Ok(Some((lane, request)))
    }

    fn flush(
        &mut self,
        lane: LaneId,
        buffer: Buffer,
        _: usize,
    ) -> Result<Option<Self::Request>, Broken> {
        let (all, key) = (&mut *self.wires.borrow_mut(), (self.connection, lane));
        all.cells[buffer.first_cell].unflushed.take_if(|writer| *writer == key);
        let requests = &mut all.wires.get_mut(&key).unwrap().requests;
        Ok(buffer.is_on_gpu.then(|| {
            requests.push(Some(0));
            (lane, requests.len() - 1)
        }))
    }

    fn test(&mut self, (lane, request): Self::Request) -> Result<Option<usize>, Broken> {
        let all = &mut *self.wires.borrow_mut();
        let wire = &all.wires[&(self.connection, lane)];
        assert!(wire.closed_at[self.side].is_none(), "closing a lane voids its requests");
        match wire.is_broken_for[self.side] {
            true => Err(Broken),
            false => {
                Ok(wire.requests[request].filter(|_| !all.rng.chance(all.manner.refusal_percent)))
            }
        }
    }

    fn copy(&mut self, buffer: Buffer, offset: usize) -> Option<Buffer> {
        assert!(offset + buffer.size <= COPY_ROOM);
        let cells = &mut self.wires.borrow_mut().cells;
        let copy = Buffer {
            first_cell: self.first_copy + offset / UNIT,
            cells: buffer.size / UNIT,
            ..buffer
        };
        (!buffer.is_on_gpu).then(|| {
            let value = read(cells, buffer);
            cells[copy.first_cell..][..copy.cells].iter_mut().for_each(|cell| cell.value = value);
            copy
        })
    }
}
