//! The tables that NCCL looks for.
//!
//! Each function here is safe to call as NCCL's interface says: with pointers that this plugin has handed out and not
//! taken back, and with valid places for results. That is all that any `unsafe` operation in this file relies on.
#![allow(unsafe_op_in_unsafe_fn, non_upper_case_globals)]

use std::ffi::{c_int, c_void};
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use driftsum_detour::{BEAT, MOST_REQUESTS};

use crate::abi::{
    Calls, Code, Config, Handle, INTERNAL_ERROR, INVALID_USAGE, Out, Parts, Pointer, Properties10,
    Properties11, Properties12, Result, SYSTEM_ERROR, Table, Table10, Table11,
};
use crate::connection::Connection;
use crate::control::EndId;
use crate::inner::{Inner, Region};
use crate::lanes::Buffer;
use crate::plugin::{Plugin, Shared};
use crate::{NAME, explain, fused, lock};

const CALLS: Calls = Calls {
    accept,
    register,
    register_dma_buf: Some(register_dma_buf),
    deregister,
    isend,
    irecv,
    iflush: Some(iflush),
    test,
    close_sender: close,
    close_receiver: close,
    close_listener,
    offload: [Pointer::NULL; 2],
};

// These are mutable only for `fuse`, which `init` takes away if the wrapped plugin lacks it. NCCL looks at it later.
#[unsafe(no_mangle)]
static mut ncclNetPlugin_v10: Table10 = Table {
    name: Pointer::to(NAME.as_ptr()),
    init: init_10,
    devices,
    properties: properties::<10>,
    listen: listen_10,
    connect: connect_10,
    calls: CALLS,
    fuse: Some(fuse::<4>),
};
#[unsafe(no_mangle)]
static mut ncclNetPlugin_v11: Table11 = newer_table::<11, 4>();
#[unsafe(no_mangle)]
static mut ncclNetPlugin_v12: Table11 = newer_table::<12, 8>();

const fn newer_table<const VERSION: u32, const PARTS: usize>() -> Table11 {
    Table11 {
        table: Table {
            name: Pointer::to(NAME.as_ptr()),
            init,
            devices,
            properties: properties::<VERSION>,
            listen,
            connect,
            calls: CALLS,
            fuse: Some(fuse::<PARTS>),
        },
        finalize: Some(finalize),
        set_attributes: Some(set_attributes),
    }
}

/// A communicator's context.
#[derive(Clone)]
struct Context {
    inner: Arc<Inner>,
    config: Config,
}

/// Version 10 has one context for the whole process.
static ONLY_CONTEXT: OnceLock<Result<Context>> = OnceLock::new();
/// For the functions that are given no context.
static STARTED: Mutex<Vec<Weak<Inner>>> = Mutex::new(Vec::new());
/// How many contexts have yet to be finalized.
static CONTEXTS: AtomicUsize = AtomicUsize::new(0);
/// How many connections NCCL has yet to close.
static ENDS: AtomicUsize = AtomicUsize::new(0);
/// NCCL has closed an unfinished connection since a communicator last ended, and has posted nothing since.
static IS_ABORTING: AtomicBool = AtomicBool::new(false);

struct Listener {
    id: EndId,
    has_accepted: AtomicBool,
}

/// What NCCL holds of a connection: a place for each of its requests.
struct End([Request; MOST_REQUESTS]);

struct Request {
    connection: Shared,
    number: AtomicU64,
    size: AtomicUsize,
}

impl End {
    fn hand_out(connection: Option<Shared>) -> Pointer {
        connection.map_or(Pointer::NULL, |connection| {
            ENDS.fetch_add(1, Relaxed);
            Pointer::boxed(End(std::array::from_fn(|_| {
                let (number, size) = Default::default();
                Request { connection: connection.clone(), number, size }
            })))
        })
    }

    fn connection(&self) -> std::sync::MutexGuard<'_, Connection> {
        lock(&self.0[0].connection)
    }

    fn post(&self, buffer: Buffer) -> Result<Pointer> {
        if IS_ABORTING.load(Relaxed) {
            IS_ABORTING.store(false, Relaxed);
        }
        let Some(number) = self.connection().post(buffer)? else { return Ok(Pointer::NULL) };
        let request = &self.0[number as usize % MOST_REQUESTS];
        request.number.store(number, Relaxed);
        request.size.store(buffer.size, Relaxed);
        Ok(Pointer::to(request))
    }

    fn register(&self, region: Region) -> Result<Pointer> {
        Ok(Pointer(std::ptr::without_provenance_mut(self.connection().lanes.register(region)?)))
    }

    /// NCCL is about to free memory, which a lane that is closing may still touch.
    fn wait_for_closing_lanes(&self) {
        let closing = self.connection().lanes.closing.clone();
        while !closing.is_over() {
            std::thread::sleep(BEAT / 50);
        }
    }
}

unsafe fn start(communicator: u64, config: Config, callbacks: [Pointer; 2]) -> Result<Context> {
    let inner = Inner::start(communicator, config, callbacks);
    let inner = inner.and_then(|inner| Plugin::start(&inner).map(|()| Arc::new(inner)));
    let inner = inner.map_err(|reason| explain(INVALID_USAGE, reason))?;
    let mut started = lock(&STARTED);
    if started.is_empty() && !inner.can_fuse() {
        ncclNetPlugin_v10.fuse = None;
        ncclNetPlugin_v11.table.fuse = None;
        ncclNetPlugin_v12.table.fuse = None;
    }
    started.retain(|it| it.strong_count() > 0);
    started.push(Arc::downgrade(&inner));
    Ok(Context { inner, config })
}

fn any_inner() -> Result<Arc<Inner>> {
    lock(&STARTED).iter().find_map(Weak::upgrade).ok_or(INVALID_USAGE)
}

unsafe extern "C" fn init(
    context: Out<Pointer>,
    communicator: u64,
    config: *const Config,
    logger: Pointer,
    profiler: Pointer,
) -> Code {
    let config = config.as_ref().copied().unwrap_or_default();
    let started = start(communicator, config, [logger, profiler]);
    if CONTEXTS.fetch_add(started.is_ok().into(), Relaxed) == 0 {
        fused::forget();
    }
    context.set(started.map(Pointer::boxed))
}

unsafe extern "C" fn init_10(logger: Pointer, profiler: Pointer) -> Code {
    fused::forget();
    let context = ONLY_CONTEXT.get_or_init(|| start(0, Config::default(), [logger, profiler]));
    context.as_ref().err().copied().unwrap_or(0)
}

fn end_communicator(is_last: bool) {
    if !IS_ABORTING.swap(false, Relaxed) && is_last {
        crate::plugin::finish_if_forked();
    }
}

unsafe extern "C" fn finalize(context: Pointer) -> Code {
    end_communicator(CONTEXTS.fetch_sub(1, Relaxed) == 1);
    drop(context.unbox::<Context>());
    0
}

unsafe extern "C" fn set_attributes(context: Pointer, attributes: Pointer) -> Code {
    context.follow::<Context>().inner.set_attributes(attributes)
}

unsafe extern "C" fn devices(count: Out<c_int>) -> Code {
    count.set(any_inner().map(|inner| fused::device_count(&inner)))
}

/// NCCL sees the wrapped plugin's devices. So it picks the same rings as without us, and adds in the same order.
unsafe extern "C" fn properties<const VERSION: u32>(device: c_int, out: Out<c_void>) -> Code {
    let theirs = any_inner().and_then(|it| it.properties(fused::inner_device(&it, device)));
    let ours = theirs.map(|mut it| {
        // A group's sends match by their tags, in an order that each plugin decides, so they could not be numbered.
        it.basics.most_grouped_receives = 1;
        it.tail.most_multi_requests = 1;
        // Each lane registers memory for itself.
        it.basics.registration_is_global = 0;
        it
    });
    match VERSION {
        10 => out.cast::<Properties10>().set(ours.map(|it| it.convert([]))),
        11 => out.cast::<Properties11>().set(ours.map(|it| it.convert(1))),
        _ => out.cast::<Properties12>().set(ours),
    }
}

unsafe extern "C" fn fuse<const PARTS: usize>(device: Out<c_int>, parts: *const c_void) -> Code {
    device.set(
        any_inner().and_then(|it| fused::fuse(&it, parts.cast::<Parts<PARTS>>().read().resize())),
    )
}

unsafe extern "C" fn listen(
    context: Pointer,
    device: c_int,
    handle: Out<Handle>,
    listener: Out<Pointer>,
) -> Code {
    let inner = &context.follow::<Context>().inner;
    let outcome = Plugin::get().listen(inner.clone(), fused::inner_device(inner, device));
    listener.set(outcome.map(|(id, ticket)| {
        handle.set(Ok(ticket));
        Pointer::boxed(Listener { id, has_accepted: AtomicBool::new(false) })
    }))
}

unsafe extern "C" fn listen_10(device: c_int, handle: Out<Handle>, listener: Out<Pointer>) -> Code {
    let Some(Ok(context)) = ONLY_CONTEXT.get() else { return INVALID_USAGE };
    listen(Pointer::to(context), device, handle, listener)
}

unsafe extern "C" fn connect(
    context: Pointer,
    device: c_int,
    handle: Out<Handle>,
    sender: Out<Pointer>,
    _offload: Out<Pointer>,
) -> Code {
    let (Context { inner, config }, mut ticket) = (context.follow(), handle.get());
    let device = fused::inner_device(inner, device);
    let outcome = Plugin::get().connect(inner.clone(), (device, *config), &mut ticket);
    handle.set(Ok(ticket));
    sender.set(outcome.map(End::hand_out))
}

unsafe extern "C" fn connect_10(
    device: c_int,
    config: *const Config,
    handle: Out<Handle>,
    sender: Out<Pointer>,
    offload: Out<Pointer>,
) -> Code {
    let Some(Ok(Context { inner, .. })) = ONLY_CONTEXT.get().cloned() else { return INVALID_USAGE };
    let context = Context { inner, config: config.as_ref().copied().unwrap_or_default() };
    connect(Pointer::to(&context), device, handle, sender, offload)
}

unsafe extern "C" fn accept(listener: Pointer, receiver: Out<Pointer>, _: Out<Pointer>) -> Code {
    let listener = listener.follow::<Listener>();
    let connection = Plugin::get().accept(listener.id);
    let connection = connection.filter(|_| !listener.has_accepted.swap(true, Relaxed));
    receiver.set(Ok(End::hand_out(connection)))
}

unsafe extern "C" fn close_listener(listener: Pointer) -> Code {
    let Listener { id, has_accepted } = *listener.unbox();
    if let Some(unwanted) = Plugin::get().close_listener(id).filter(|_| !has_accepted.into_inner())
    {
        lock(&unwanted).close();
    }
    0
}

unsafe extern "C" fn register(
    end: Pointer,
    data: Pointer,
    size: usize,
    kind: c_int,
    memory: Out<Pointer>,
) -> Code {
    memory.set(end.follow::<End>().register(Region { data, size, kind, dma_buf: None }))
}

unsafe extern "C" fn register_dma_buf(
    end: Pointer,
    data: Pointer,
    size: usize,
    kind: c_int,
    offset: u64,
    descriptor: c_int,
    memory: Out<Pointer>,
) -> Code {
    if descriptor < 0 {
        return register(end, data, size, kind, memory);
    }
    // NCCL closes its descriptor at once, and lanes may open much later.
    let Ok(file) = BorrowedFd::borrow_raw(descriptor).try_clone_to_owned() else {
        return SYSTEM_ERROR;
    };
    let region = Region { data, size, kind, dma_buf: Some((file, offset)) };
    memory.set(end.follow::<End>().register(region))
}

unsafe extern "C" fn deregister(end: Pointer, memory: Pointer) -> Code {
    let end = end.follow::<End>();
    end.connection().deregister(memory.0.addr());
    end.wait_for_closing_lanes();
    0
}

unsafe extern "C" fn isend(
    end: Pointer,
    data: Pointer,
    size: usize,
    tag: c_int,
    memory: Pointer,
    _profile: Pointer,
    request: Out<Pointer>,
) -> Code {
    let buffer = Buffer { data, size, tag, region: memory.0.addr(), needs_no_flush: true };
    request.set(end.follow::<End>().post(buffer))
}

unsafe extern "C" fn irecv(
    end: Pointer,
    count: c_int,
    data: *mut Pointer,
    sizes: *mut usize,
    tags: *mut c_int,
    memories: *mut Pointer,
    _profiles: *mut Pointer,
    request: Out<Pointer>,
) -> Code {
    if count != 1 {
        return explain(INTERNAL_ERROR, "grouped receives are not offered");
    }
    // That is how NCCL marks a message of its protocols LL and LL128, whose flags the kernel polls.
    let needs_no_flush = request.get().0.addr() == 1;
    let region = memories.as_ref().map_or(0, |memory| memory.0.addr());
    let buffer = Buffer { data: *data, size: *sizes, tag: *tags, region, needs_no_flush };
    request.set(end.follow::<End>().post(buffer))
}

/// Each message has had its flush. That must use the NIC that wrote it, whose lane may be gone by now.
unsafe extern "C" fn iflush(
    _end: Pointer,
    _count: c_int,
    _data: *mut Pointer,
    _sizes: *mut c_int,
    _memories: *mut Pointer,
    request: Out<Pointer>,
) -> Code {
    request.set(Ok(Pointer::NULL))
}

unsafe extern "C" fn test(request: Pointer, is_done: Out<c_int>, size: Out<c_int>) -> Code {
    let request = request.follow::<Request>();
    let outcome = lock(&request.connection).test(request.number.load(Relaxed));
    if let Ok((true, received)) = outcome {
        size.set(Ok(received.unwrap_or(request.size.load(Relaxed)) as c_int));
    }
    is_done.set(outcome.map(|(is_done, _)| is_done.into()))
}

unsafe extern "C" fn close(end: Pointer) -> Code {
    let end = end.unbox::<End>();
    IS_ABORTING.fetch_or(end.connection().is_unfinished(), Relaxed);
    end.connection().close();
    end.wait_for_closing_lanes();
    // Version 10 has no `finalize`, so only the connections show that its communicators have ended.
    if ENDS.fetch_sub(1, Relaxed) == 1 && ONLY_CONTEXT.get().is_some() {
        end_communicator(!Plugin::get().is_connecting());
    }
    0
}
