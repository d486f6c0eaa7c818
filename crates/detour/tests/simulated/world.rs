//! Hosts in a ring, with connections to the next on every NIC. It plays NCCL's part and the driver's, and checks each message.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use driftsum_detour::{
    BEAT, Board, Failure, HealthChange, MOST_REQUESTS, Plan, Receiver, Report, Route, Sender, Time,
};
use driftsum_simnet::{EventQueue, Rng};

use crate::wires::{Buffer, GARBAGE, Manner, RECEIVER, SENDER, SimLanes, Wires};

#[derive(Clone)]
pub struct Setup {
    pub hosts: usize,
    pub nics: usize,
    /// Of each NIC.
    pub channels: usize,
    pub rate: f64,
    pub nominal_rate: f64,
    /// How often ends are polled.
    pub tick: Duration,
    pub manner: Manner,
    /// Of each connection.
    pub messages: u64,
    /// Messages take these sizes in turn.
    pub sizes: Vec<usize>,
    pub is_on_gpu: bool,
    /// How many requests each end keeps open.
    pub depth: usize,
    /// A message is produced only once the one so many before it has been received, as in a ring.
    pub lead: u64,
    /// Each end is paused for up to this long, about half of the time.
    pub longest_pause: Duration,
    /// Each end is late with every 16th message by up to this, while it goes on polling.
    pub most_late: Duration,
    pub note_loss_percent: u32,
    pub longest_note_delay: Duration,
}

enum Event {
    Tick,
    Plan(usize, Plan),
    Report(usize, Report),
}

/// NCCL's side of one end.
struct End {
    lanes: SimLanes,
    first_cell: usize,
    posted: u64,
    open: VecDeque<u64>,
    /// The present or next pause.
    pause: std::ops::Range<Time>,
    late_until: Time,
    next_round: Time,
    is_closed: bool,
}

impl End {
    fn done(&self) -> u64 {
        self.posted - self.open.len() as u64
    }

    fn buffer(&self, setup: &Setup, number: u64) -> Buffer {
        let first_cell = self.first_cell + number as usize % setup.depth;
        let size = setup.sizes[number as usize % setup.sizes.len()];
        Buffer { first_cell, cells: 1, size, is_on_gpu: setup.is_on_gpu, number }
    }

    fn runs(&mut self, now: Time, setup: &Setup, rng: &mut Rng) -> bool {
        if now >= self.pause.end {
            let start = now + rng.up_to(setup.longest_pause);
            self.pause = start..start + rng.up_to(setup.longest_pause);
        }
        !self.pause.contains(&now)
    }

    fn next_buffer(&self, now: Time, setup: &Setup) -> Option<Buffer> {
        let has_room = self.posted < setup.messages && self.open.len() < setup.depth;
        (has_room && now >= self.late_until).then(|| self.buffer(setup, self.posted))
    }

    fn handle_post(&mut self, now: Time, setup: &Setup, rng: &mut Rng, number: Option<u64>) {
        self.open.extend(number);
        self.posted += u64::from(number.is_some());
        if number.is_some_and(|it| it % 16 == 15) {
            self.late_until = now + rng.up_to(setup.most_late);
        }
    }

    fn closes(&mut self, setup: &Setup) -> bool {
        self.done() == setup.messages && !std::mem::replace(&mut self.is_closed, true)
    }

    /// Whether the driver's own thread advances it now.
    fn is_attended(&mut self, now: Time) -> bool {
        let is_due = self.open.is_empty() && now >= self.next_round;
        self.next_round = if is_due { now + BEAT } else { self.next_round };
        is_due
    }
}

struct Connection<'a> {
    sender: Sender<'a, SimLanes>,
    receiver: Receiver<'a, SimLanes>,
    ends: [End; 2],
}

pub struct World<'a> {
    setup: Setup,
    pub wires: Rc<RefCell<Wires>>,
    connections: Vec<Connection<'a>>,
    events: EventQueue<Event>,
    rng: Rng,
    pub changes: Vec<HealthChange>,
    /// Each with the side that was told of it.
    pub failures: Vec<(usize, Failure)>,
    pub notes: usize,
}

pub fn boards(setup: &Setup) -> Vec<Board> {
    (0..setup.hosts).map(|_| Board::default()).collect()
}

impl<'a> World<'a> {
    pub fn new(setup: &Setup, boards: &'a [Board], mut rng: Rng) -> World<'a> {
        let Setup { hosts, nics, .. } = *setup;
        let wires = Wires::new(vec![setup.rate; hosts * nics], setup.manner, rng.fork());
        let wires = Rc::new(RefCell::new(wires));
        let connection = |index: usize| {
            let (host, next) = (index / nics % hosts, (index / nics + 1) % hosts);
            let order = Vec::from_iter((0..nics).map(|route| (index + route) % nics));
            let pairs =
                Vec::from_iter(order.iter().map(|nic| [host, next].map(|it| it * nics + nic)));
            let nominal_rate = setup.nominal_rate as f32;
            let routes =
                Vec::from_iter(order.iter().map(|&to| Route { from: to, to, nominal_rate }));
            let end = |side| {
                let first_cell = wires.borrow_mut().allocate(MOST_REQUESTS);
                let (posted, open, pause, late_until, next_round, is_closed) = Default::default();
                let lanes = SimLanes::new(&wires, index, side, &pairs);
                End { lanes, first_cell, posted, open, pause, late_until, next_round, is_closed }
            };
            Connection {
                receiver: Receiver::new(&boards[next], (host as u64 + 1) << 32, &routes),
                sender: Sender::new(
                    &boards[host],
                    order.iter().map(|&it| (it, nominal_rate)).collect(),
                ),
                ends: [SENDER, RECEIVER].map(end),
            }
        };
        let connections = (0..hosts * nics * setup.channels).map(connection).collect();
        let (mut events, changes, failures): (EventQueue<Event>, _, _) = Default::default();
        events.after(setup.tick, Event::Tick);
        World { setup: setup.clone(), wires, connections, events, rng, changes, failures, notes: 0 }
    }

    pub fn now(&self) -> Time {
        self.events.now()
    }

    /// Leaves one connection, whose home is NIC 0.
    pub fn keep_first_connection(&mut self) {
        self.connections.truncate(1);
    }

    /// NICs are numbered across hosts.
    pub fn set_speed(&mut self, nic: usize, factor: f64) {
        self.wires.borrow_mut().rates[nic] = factor * self.setup.rate;
    }

    /// Stops one side of every connection for so long.
    pub fn pause(&mut self, side: usize, time: Duration) {
        let now = self.now();
        self.connections.iter_mut().for_each(|it| it.ends[side].pause = now..now + time);
    }

    /// Returns whether every connection has delivered all its messages and wound up.
    pub fn run_for(&mut self, time: Duration) -> bool {
        let deadline = self.now() + time;
        while !self.connections.iter().all(|it| it.sender.is_over() && it.receiver.is_over()) {
            if self.now() >= deadline {
                return false;
            }
            let event = self.events.pop().expect("ticks never end");
            self.handle(event);
        }
        true
    }

    fn handle(&mut self, event: Event) {
        let now = self.now();
        let (index, side) = match event {
            Event::Plan(index, _) => (index, SENDER),
            Event::Report(index, _) => (index, RECEIVER),
            Event::Tick => return self.tick(now),
        };
        let Connection { sender, receiver, ends } = &mut self.connections[index];
        if ends[side].pause.contains(&now) {
            return self.events.at(ends[side].pause.end, event);
        }
        ends[side].next_round = now;
        match event {
            Event::Plan(_, plan) if !sender.is_over() => {
                sender.handle_plan(&mut ends[side].lanes, plan)
            }
            Event::Report(_, report) if !receiver.is_over() => receiver.handle_report(report),
            _ => false,
        };
    }

    fn tick(&mut self, now: Time) {
        self.wires.borrow_mut().run_until(now);
        for index in 0..self.connections.len() {
            for (side, poll) in [Self::poll_sender, Self::poll_receiver].into_iter().enumerate() {
                if !self.connections[index].ends[side].runs(now, &self.setup, &mut self.rng) {
                    continue;
                }
                let outcome = poll(self, now, index);
                self.send_notes(now, index, side);
                if let Err(failure) = outcome {
                    self.failures.push((side, failure));
                    self.connections[index].ends[side].pause = now..Time::MAX;
                }
            }
        }
        self.events.after(self.setup.tick, Event::Tick);
    }

    fn poll_sender(&mut self, now: Time, index: usize) -> Result<(), Failure> {
        let World { setup, wires, rng, .. } = self;
        let Connection { sender, ends: [end, other], .. } = &mut self.connections[index];
        if let Some(buffer) = end.next_buffer(now, setup)
            && buffer.number < other.done() + setup.lead
        {
            wires.borrow_mut().cells[buffer.first_cell].value = buffer.number;
            let number = sender.post(now, &mut end.lanes, buffer, buffer.size)?;
            end.handle_post(now, setup, rng, number);
        }
        if let Some(&number) = end.open.front()
            && sender.test(now, &mut end.lanes, number)?
        {
            wires.borrow_mut().cells[end.buffer(setup, number).first_cell].value = GARBAGE;
            end.open.pop_front();
        }
        if end.closes(setup) {
            sender.let_go_of_buffers(now, &mut end.lanes, |_| true);
            sender.close(now, &mut end.lanes);
        } else if end.is_attended(now) {
            sender.advance(now, &mut end.lanes);
        }
        Ok(())
    }

    fn poll_receiver(&mut self, now: Time, index: usize) -> Result<(), Failure> {
        let World { setup, wires, rng, .. } = self;
        let Connection { receiver, ends: [_, end], .. } = &mut self.connections[index];
        if let Some(buffer) = end.next_buffer(now, setup) {
            wires.borrow_mut().cells[buffer.first_cell].lent_for = Some(buffer.number);
            let number = receiver.post(now, &mut end.lanes, buffer)?;
            end.handle_post(now, setup, rng, number);
        }
        if let Some(&number) = end.open.front()
            && let Some(size) = receiver.test(now, &mut end.lanes, number)?
        {
            let buffer = end.buffer(setup, number);
            let cell = std::mem::take(&mut wires.borrow_mut().cells[buffer.first_cell]);
            let is_right = size == buffer.size && (size == 0 || cell.value == number);
            assert!(is_right, "broken: each receive gets the bytes of its own send");
            assert!(cell.unflushed.is_none(), "broken: the GPU sees a message that has arrived");
            end.open.pop_front();
        }
        assert!(
            wires.borrow().late_writes == 0,
            "broken: nothing writes to a receive that has ended"
        );
        if end.closes(setup) {
            receiver.close(&mut end.lanes);
        } else if end.is_attended(now) {
            receiver.advance(now, &mut end.lanes);
        }
        Ok(())
    }

    fn send_notes(&mut self, now: Time, index: usize, side: usize) {
        let Connection { sender, receiver, .. } = &mut self.connections[index];
        self.changes.extend(receiver.poll_change());
        if let Some(report) = (side == SENDER).then(|| sender.poll_report()).flatten() {
            self.send(|| Event::Report(index, report.clone()));
        } else if let Some(plan) = (side == RECEIVER).then(|| receiver.poll_plan(now)).flatten() {
            self.send(|| Event::Plan(index, plan.clone()));
        }
    }

    /// A note may be lost or overtaken, and is as often doubled as lost.
    fn send(&mut self, note: impl Fn() -> Event) {
        self.notes += 1;
        let percent = self.setup.note_loss_percent;
        for _ in 0..1 + usize::from(self.rng.chance(percent)) {
            if !self.rng.chance(percent) {
                self.events.after(self.rng.up_to(self.setup.longest_note_delay), note());
            }
        }
    }
}
