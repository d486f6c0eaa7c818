//! Shows an owner of hardware what each detour is worth there, and whether the bytes stay right.
//!
//! Each rank sends to the next through one of the plugin's connections. For the host's memory and each GPU's, the
//! connection is pinned to each NIC in turn, and timed. Then comes a drill, in which lanes are closed while messages are
//! on them. That tries the one thing that the rules take on trust: that a lane which has closed writes no more. A late
//! write has its message's own bytes, so it shows only on a guard, which stands for NCCL's next use of the memory.

mod memory;

use std::cell::Cell;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};

use self::memory::{Memory, Place};
use crate::abi::{Code, Config, DMA_BUF, GPU_MEMORY, Handle, Pointer};
use crate::connection::Connection;
use crate::inner::{Device, Inner};
use crate::lanes::Buffer;
use crate::lock;
use crate::plugin::{Plugin, Shared};

const MESSAGE_BYTES: usize = 1 << 20;
/// A round sends so many messages at once.
const MESSAGES: usize = 8;
const WORDS: usize = MESSAGES * MESSAGE_BYTES / 8;
/// How long each pair of a memory and a NIC is timed, and how long the drill with each memory lasts.
const TIMING: Duration = Duration::from_millis(200);
const DRILL: Duration = Duration::from_secs(1);
/// After each move, guards stay for twice as long as after the last, from 1 ms, and begin again after so many.
const GUARD_TIMES: usize = 6;
const GUARD: u64 = 0xa5a5_a5a5_a5a5_a5a5;
/// A NIC that delivers no message for this long is dead. All of them together get ten times as long.
const DEAD_AFTER: Duration = Duration::from_secs(3);

/// The ranks that take part, one on each host.
pub trait Ranks {
    /// This rank's number, and how many there are.
    fn place(&self) -> (usize, usize);
    /// Every rank's bytes, in order.
    fn all_gather(&self, ours: &[u8]) -> Result<Vec<u8>>;
}

fn failed(code: Code) -> anyhow::Error {
    anyhow!("the plugin has failed, with NCCL's error {code}")
}

/// Plugins call NCCL's logger without asking whether there is one.
extern "C" fn log_nothing() {}

/// Prints a table of what this rank has received. Fails if any byte was wrong.
pub fn run(ranks: &dyn Ranks) -> Result<()> {
    let callbacks = [Pointer::to(log_nothing as *const ()), Pointer::NULL];
    let inner = Inner::start(0, Config::default(), callbacks).map_err(anyhow::Error::msg)?;
    Plugin::start(&inner).map_err(anyhow::Error::msg)?;
    let devices = inner.physical_devices().map_err(failed)?;
    let reaches_gpus = devices[0].memory_kinds & (GPU_MEMORY | DMA_BUF) != 0;
    let places = if reaches_gpus { Place::all()? } else { vec![Place::Host] };
    let shape = [devices.len() as u8, places.len() as u8];
    let are_alike = ranks.all_gather(&shape)?.chunks(2).all(|theirs| theirs == shape);
    ensure!(are_alike, "the hosts must have the same numbers of NICs and of GPUs");

    let mut out = std::io::stdout();
    let width = devices.iter().map(|device| device.name.len()).fold(8, usize::max) + 1;
    let names = String::from_iter(devices.iter().map(|it| format!("{:>width$}", it.name)));
    writeln!(out, "Gbit/s to{names}  drill")?;
    let mut ring = Ring::connect(ranks, Arc::new(inner))?;
    let mut live = Vec::from_iter(0..devices.len().min(driftsum_detour::MOST_ROUTES));
    for place in places {
        let buffers = ring.allocate(place, &devices[0])?;
        let mut rates = vec![None; devices.len()];
        for &route in &live {
            rates[route] = ring.time(&buffers, route)?;
        }
        let working = Vec::from_iter(live.iter().copied().filter(|&it| rates[it].is_some()));
        ensure!(!working.is_empty(), "no NIC delivers to the memory of the {}", place.name());
        let moves = ring.drill(&buffers, &working)?;
        let cell = |rate: Option<f64>| rate.map_or("dead".into(), |it| format!("{:.2}", it * 8e-9));
        let cells = String::from_iter(rates.into_iter().map(|it| format!("{:>width$}", cell(it))));
        writeln!(out, "{:9}{cells}  {moves} moves", place.name())?;
        if matches!(place, Place::Host) {
            live = working;
        }
    }
    ring.ends.iter().for_each(|end| lock(end).close());
    Ok(writeln!(out, "Every byte was right.")?)
}

/// What to send, and where to receive, each with its region.
type Buffers = [(Memory, usize); 2];

struct Ring<'a> {
    ranks: &'a dyn Ranks,
    /// To the next rank, and from the one before.
    ends: [Shared; 2],
    /// Counts the rounds that are checked. It decides their bytes.
    salt: u64,
    /// One message's worth of [`GUARD`], and how often it has been used.
    guard: Vec<u64>,
    guarded: Cell<usize>,
}

impl Ring<'_> {
    fn connect(ranks: &dyn Ranks, inner: Arc<Inner>) -> Result<Ring<'_>> {
        let (plugin, (rank, count)) = (Plugin::get(), ranks.place());
        let (listener, handle) = plugin.listen(inner.clone(), 0).map_err(failed)?;
        let mut handle: Handle = ranks.all_gather(&handle)?.as_chunks().0[(rank + 1) % count];
        let mut connect = || plugin.connect(inner.clone(), (0, Config::default()), &mut handle);
        let sender = std::iter::repeat_with(|| connect().transpose()).flatten().next();
        let sender = sender.expect("the attempts have no end").map_err(failed)?;
        // Once every rank has connected, each has a caller.
        ranks.all_gather(&[0])?;
        let receiver = std::iter::repeat_with(|| plugin.accept(listener)).flatten().next();
        Ok(Ring {
            ranks,
            ends: [sender, receiver.expect("nor have these")],
            salt: 0,
            guard: vec![GUARD; MESSAGE_BYTES / 8],
            guarded: Cell::new(0),
        })
    }

    fn allocate(&self, place: Place, device: &Device) -> Result<Buffers> {
        let one = |end: &Shared| {
            let memory = Memory::new(place, WORDS)?;
            let region = lock(end).lanes.add_region(memory.region(device.memory_kinds)?);
            anyhow::Ok((memory, region))
        };
        Ok([one(&self.ends[0])?, one(&self.ends[1])?])
    }

    fn is_so_anywhere(&self, is_so_here: bool) -> Result<bool> {
        Ok(self.ranks.all_gather(&[is_so_here.into()])?.contains(&1))
    }

    /// The bytes a second on one route, unless it is dead for any rank.
    fn time(&mut self, buffers: &Buffers, route: usize) -> Result<Option<f64>> {
        lock(&self.ends[1]).pin(Some(route));
        let is_dead = self.checked_round(buffers, |_| None)?;
        if self.is_so_anywhere(is_dead)? {
            return Ok(None);
        }
        let mut rounds = 1;
        loop {
            let began = Instant::now();
            self.transfer(buffers, rounds, |_| None)?;
            let took = began.elapsed();
            if self.is_so_anywhere(2 * took > TIMING)? {
                return Ok(Some((rounds * WORDS * 8) as f64 / took.as_secs_f64()));
            }
            rounds *= 2;
        }
    }

    /// Returns how often messages were moved to another lane.
    fn drill(&mut self, buffers: &Buffers, routes: &[usize]) -> Result<usize> {
        let (began, mut moves) = (Instant::now(), 0);
        lock(&self.ends[1]).pin(Some(routes[0]));
        while !self.is_so_anywhere(began.elapsed() > DRILL)? {
            self.checked_round(buffers, |arrived| {
                (arrived % 3 == 1).then(|| {
                    moves += 1;
                    routes[moves % routes.len()]
                })
            })?;
        }
        Ok(moves)
    }

    /// One round of [`Ring::transfer`] with new bytes, each of which is checked.
    fn checked_round(
        &mut self,
        buffers: &Buffers,
        next_route: impl FnMut(usize) -> Option<usize>,
    ) -> Result<bool> {
        self.salt += 1;
        let word = |index| (self.salt << 32 | index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let words = Vec::from_iter((0..WORDS).map(word).map(|it| it ^ it >> 32));
        buffers[0].0.write(&words)?;
        let is_dead = self.transfer(buffers, 1, next_route)?;
        let wrong = buffers[1].0.read()?.iter().zip(&words).filter(|(a, b)| a != b).count();
        ensure!(wrong == 0, "{wrong} of {WORDS} words were WRONG. Don't use --nccl-detour here");
        Ok(is_dead)
    }

    /// Closes the lanes under the `open` receives, the first of which is for this slot, and sees to it that they write no
    /// more. Returns how many of those had arrived.
    fn move_rest(
        &self,
        end: &mut Connection,
        route: usize,
        open: &[u64],
        (memory, first_slot): (&Memory, usize),
    ) -> Result<usize> {
        end.pin(Some(route));
        let mut arrived = 0;
        // A new lane gets receives only at the test after the one that has asked for it.
        while arrived < open.len() && end.test(open[arrived]).map_err(failed)?.0 {
            arrived += 1;
        }
        let words = self.guard.len();
        let slot = |index| memory.part((first_slot + index) % MESSAGES * words, words);
        let (slots, began) = (Vec::from_iter((arrived..open.len()).map(slot)), Instant::now());
        while !end.lanes.closing.is_over() {
            ensure!(began.elapsed() < 10 * DEAD_AFTER, "a lane does not close");
            std::thread::yield_now();
        }
        slots.iter().try_for_each(|slot| slot.write(&self.guard))?;
        let turn = self.guarded.replace(self.guarded.get() + 1);
        std::thread::sleep(Duration::from_millis(1 << (turn % GUARD_TIMES)));
        for slot in slots {
            ensure!(
                slot.read()? == self.guard,
                "a lane wrote after it had closed, so sums could be WRONG. Don't use --nccl-detour here"
            );
        }
        Ok(arrived)
    }

    /// Sends and receives some rounds. After each arrival, `next_route` may move the rest. Returns whether the pinned
    /// route was dead, so that the rules had to find another.
    fn transfer(
        &self,
        buffers: &Buffers,
        rounds: usize,
        mut next_route: impl FnMut(usize) -> Option<usize>,
    ) -> Result<bool> {
        let (total, mut moved, mut is_dead) = (rounds * MESSAGES, Instant::now(), false);
        let (mut numbers, mut done) = ([Vec::new(), Vec::new()], [0; 2]);
        while done != [total; 2] {
            for (side, (memory, region)) in buffers.iter().enumerate() {
                let (mut end, numbers) = (lock(&self.ends[side]), &mut numbers[side]);
                if numbers.len() < total.min(done[side] + MESSAGES) {
                    let (size, region) = (MESSAGE_BYTES, *region);
                    let data =
                        Pointer(memory.data.0.wrapping_byte_add(numbers.len() % MESSAGES * size));
                    let buffer = Buffer { data, size, tag: 0, region, needs_no_flush: false };
                    numbers.extend(end.post(buffer).map_err(failed)?);
                }
                let Some(&number) = numbers.get(done[side]) else { continue };
                if end.test(number).map_err(failed).context("a message did not arrive")?.0 {
                    (done[side], moved) = (done[side] + 1, Instant::now());
                    if let Some(route) = (side == 1).then(|| next_route(done[side])).flatten() {
                        let open = &numbers[done[side]..];
                        done[side] +=
                            self.move_rest(&mut end, route, open, (memory, done[side]))?;
                    }
                }
            }
            if moved.elapsed() > 10 * DEAD_AFTER {
                bail!("no NIC delivers anything");
            } else if moved.elapsed() > DEAD_AFTER && !std::mem::replace(&mut is_dead, true) {
                lock(&self.ends[1]).pin(None);
            }
            std::thread::yield_now();
        }
        Ok(is_dead)
    }
}
