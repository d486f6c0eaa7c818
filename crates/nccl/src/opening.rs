//! The threads on which lanes are opened, probed and closed.
//!
//! The interface forbids `connect`, `accept` and `close` to block. Those of verbs transports do all the same, for as long
//! as a NIC is dead, and on NCCL's thread that would stop every other connection.

use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, Weak};
use std::time::{Duration, Instant};

use crate::abi::{Config, HOST_MEMORY, Handle, Pointer, Result, SYSTEM_ERROR};
use crate::gpu::Gpu;
use crate::inner::{Aligned, End, Inner, Region};
use crate::lock;

/// A probe moves what a path that is well does in this time, and at least this much.
const PROBE_SECONDS: f32 = 0.004;
const LEAST_PROBE_BYTES: usize = 1 << 20;
/// How many of its messages are under way. Each lasts half of [`PROBE_SECONDS`] if it can, so that they build no long queue.
const PROBE_DEPTH: usize = 4;
/// How long a probe waits for its connection, and how long each of its two parts may take.
const PROBE_PATIENCE: Duration = Duration::from_millis(1500);

static THREADS: AtomicUsize = AtomicUsize::new(0);
static IS_EXITING: AtomicBool = AtomicBool::new(false);

/// Does some work on a new thread with this one's CUDA context, or on this one if there can be no more.
pub fn aside(work: impl FnOnce() + Send + 'static) {
    THREADS.fetch_add(1, SeqCst);
    let work = Arc::new(Mutex::new(Some(work)));
    let gpu = Gpu::of_this_thread();
    let run = move || {
        gpu.enter();
        lock(&work).take().expect("it runs once")();
        THREADS.fetch_sub(1, SeqCst);
    };
    if std::thread::Builder::new().name("driftsum-lane".into()).spawn(run.clone()).is_err() {
        run();
    }
}

/// Has all these threads give up, since the wrapped plugin's destructors are about to run. Returns whether they have.
pub fn stop_threads() -> bool {
    IS_EXITING.store(true, SeqCst);
    THREADS.load(SeqCst) == 0
}

/// Repeats an attempt, ever less often, until it has a result or `goes_on` says no for the time that has passed.
fn persist<T>(
    goes_on: impl Fn(Duration) -> bool,
    mut attempt: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(result) = attempt()? {
            return Ok(result);
        }
        if !goes_on(began.elapsed()) || IS_EXITING.load(SeqCst) {
            return Err(SYSTEM_ERROR);
        }
        match began.elapsed() / 32 {
            pause if pause < Duration::from_micros(4) => std::thread::yield_now(),
            pause => std::thread::sleep(pause.min(Duration::from_millis(10))),
        }
    }
}

/// An open connection of the wrapped plugin. Dropping it closes it, which may block.
pub struct Open {
    inner: Arc<Inner>,
    pub end: End,
    /// The wrapped plugin's name for each region that has been registered, by our own.
    pub memories: Vec<(usize, Pointer)>,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.memories.iter().for_each(|&(_, memory)| self.inner.deregister(self.end, memory));
        self.inner.close(self.end);
    }
}

pub enum Outcome {
    Open(Open),
    /// In bytes a second.
    Probed(f32),
}

/// Where a thread leaves its outcome. If nobody else holds this any more, the thread closes what it has opened.
pub type Slot = Mutex<Option<Result<Outcome>>>;

pub enum Side {
    Accept { listener: Pointer },
    Connect { device: c_int, config: Config, handle: Handle },
}

/// Starts to open a connection. With a nominal rate, that is only to probe it.
pub fn start(inner: Arc<Inner>, side: Side, probe: Option<f32>) -> Arc<Slot> {
    let slot = Arc::new(Slot::default());
    let weak = Arc::downgrade(&slot);
    aside(move || {
        let outcome = open(inner, side, &weak, probe.is_some()).and_then(|open| match probe {
            Some(nominal_rate) => time_probe(open, nominal_rate).map(Outcome::Probed),
            None => Ok(Outcome::Open(open)),
        });
        if let Some(slot) = weak.upgrade() {
            *lock(&slot) = Some(outcome);
        }
    });
    slot
}

fn open(inner: Arc<Inner>, side: Side, slot: &Weak<Slot>, is_probe: bool) -> Result<Open> {
    let end = match side {
        Side::Accept { listener } => {
            let is_wanted = |time| slot.strong_count() > 0 && !(is_probe && time > PROBE_PATIENCE);
            let end = persist(is_wanted, || inner.accept(listener));
            inner.close_listener(listener);
            end
        }
        // No call cancels a `connect`, so only going on until it ends frees what it holds.
        Side::Connect { device, config, handle } => {
            let mut handle = Aligned(handle);
            persist(|_| true, || inner.connect(device, config, &mut handle))
        }
    };
    Ok(Open { inner, end: end?, memories: Vec::new() })
}

/// Moves some scratch bytes. A first part only warms the connection up.
fn time_probe(open: Open, nominal_rate: f32) -> Result<f32> {
    let bytes = (PROBE_SECONDS * nominal_rate) as usize;
    let mut scratch = vec![0u8; (bytes / 2).clamp(8 << 10, 1 << 20)];
    // The connection must close before the scratch bytes are freed.
    let mut open = open;
    let (data, size) = (Pointer::to(scratch.as_mut_ptr()), scratch.len());
    let region = Region { data, size, kind: HOST_MEMORY, dma_buf: None };
    let memory = open.inner.register(open.end, &region)?;
    open.memories.push((0, memory));

    let transfer = |count: usize| {
        let (mut requests, began) = (Vec::new(), Instant::now());
        for next in 0..count {
            let attempt = || {
                while requests.len() < count.min(next + PROBE_DEPTH)
                    && let Some(request) = open.inner.post(open.end, (data, size, 0), memory)?
                {
                    requests.push(request);
                }
                requests.get(next).map_or(Ok(None), |&request| open.inner.test(request))
            };
            let rate_so_far = |_| (next * size) as f32 / began.elapsed().as_secs_f32();
            persist(|_| began.elapsed() < PROBE_PATIENCE, attempt).map_err(rate_so_far)?;
        }
        Ok((count * size) as f32 / began.elapsed().as_secs_f32())
    };
    let count = bytes.max(LEAST_PROBE_BYTES).div_ceil(size);
    let (Ok(rate) | Err(rate)) = transfer(count.div_ceil(4)).and_then(|_| transfer(count));
    Ok(rate)
}
