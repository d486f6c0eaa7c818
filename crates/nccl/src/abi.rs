//! Versions 10 to 12 of NCCL's interface for network plugins. Only the order and the types of the fields matter.
//!
//! Version 10 came with NCCL 2.26, 11 with 2.28, and 12 with 2.30. `connect`, `accept`, `isend` and `irecv` leave their
//! result null to be called again.

use std::ffi::{c_char, c_int, c_void};

/// 0 for success.
pub type Code = c_int;
pub type Result<T> = std::result::Result<T, Code>;

pub const SYSTEM_ERROR: Code = 2;
pub const INTERNAL_ERROR: Code = 3;
pub const INVALID_USAGE: Code = 5;
pub const REMOTE_ERROR: Code = 6;

pub const HOST_MEMORY: c_int = 1;
pub const GPU_MEMORY: c_int = 2;
pub const DMA_BUF: c_int = 4;

/// What a listener tells a sender. NCCL carries it there, and passes the same copy to each retry of `connect`.
pub type Handle = [u8; 128];

/// A pointer that only its maker follows. NCCL itself passes these between threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Pointer(pub *mut c_void);

// SAFETY: it is only an address, and following it takes `unsafe`.
unsafe impl Send for Pointer {}
// SAFETY: as above.
unsafe impl Sync for Pointer {}

impl Pointer {
    pub const NULL: Pointer = Pointer(std::ptr::null_mut());

    pub const fn to<T>(target: *const T) -> Pointer {
        Pointer(target.cast_mut().cast())
    }

    pub fn boxed<T>(value: T) -> Pointer {
        Pointer::to(Box::into_raw(Box::new(value)))
    }

    /// # Safety
    /// It must point to a `T` that lives for `'a`.
    pub unsafe fn follow<'a, T>(self) -> &'a T {
        // SAFETY: our caller vouches for that.
        unsafe { &*self.0.cast() }
    }

    /// # Safety
    /// It must come from [`Pointer::boxed`] of a `T`, and not be used again.
    pub unsafe fn unbox<T>(self) -> Box<T> {
        // SAFETY: our caller vouches for that.
        unsafe { Box::from_raw(self.0.cast()) }
    }

    pub fn unless_null(self) -> Option<Pointer> {
        (self != Pointer::NULL).then_some(self)
    }
}

/// Where a function puts a result. It may be null or unaligned.
#[repr(transparent)]
pub struct Out<T>(*mut T);

impl<T> Out<T> {
    /// The place must stay valid until the function that is given this returns.
    pub fn at(place: *mut T) -> Out<T> {
        Out(place)
    }

    pub fn cast<U>(self) -> Out<U> {
        Out(self.0.cast())
    }

    /// # Safety
    /// The caller of the C function must have passed a valid place, and filled it.
    pub unsafe fn get(&self) -> T {
        // SAFETY: our caller vouches for that.
        unsafe { self.0.read_unaligned() }
    }

    /// Stores a success, and returns the outcome's code.
    ///
    /// # Safety
    /// The caller of the C function must have passed null or a valid place.
    pub unsafe fn set(&self, outcome: Result<T>) -> Code {
        match outcome {
            // SAFETY: our caller vouches for the place.
            Ok(value) if !self.0.is_null() => unsafe { self.0.write_unaligned(value) },
            Ok(_) => {}
            Err(code) => return code,
        }
        0
    }
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Config {
    pub traffic_class: c_int,
}

impl Default for Config {
    fn default() -> Config {
        Config { traffic_class: -1 }
    }
}

/// The fields with which a device's properties begin in every version.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Basics {
    pub name: *const c_char,
    pub pci_path: *const c_char,
    pub guid: u64,
    pub memory_kinds: c_int,
    pub registration_is_global: c_int,
    pub force_flush: c_int,
    pub mbit_per_s: c_int,
    pub port: c_int,
    pub latency_us: f32,
    pub most_connections: c_int,
    pub most_grouped_receives: c_int,
    pub offload_kind: c_int,
    pub offload_version: c_int,
}

/// The physical devices of which a device consists.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Parts<const N: usize> {
    pub count: c_int,
    pub devices: [c_int; N],
}

impl<const N: usize> Parts<N> {
    pub fn one(device: c_int) -> Self {
        Parts { count: 1, devices: [device; N] }
    }

    pub fn resize<const M: usize>(self) -> Parts<M> {
        let devices = std::array::from_fn(|at| self.devices.get(at).copied().unwrap_or(0));
        Parts { count: self.count.min(M as c_int), devices }
    }
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Properties<const N: usize, Tail> {
    pub basics: Basics,
    pub parts: Parts<N>,
    pub most_p2p_bytes: usize,
    pub most_collective_bytes: usize,
    pub tail: Tail,
}

impl<const N: usize, Tail> Properties<N, Tail> {
    pub fn convert<const M: usize, Other>(self, tail: Other) -> Properties<M, Other> {
        let Properties { basics, parts, most_p2p_bytes, most_collective_bytes, .. } = self;
        Properties { basics, parts: parts.resize(), most_p2p_bytes, most_collective_bytes, tail }
    }
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Tail12 {
    pub most_multi_requests: c_int,
    pub rail: i16,
    pub plane: i16,
}

pub type Properties10 = Properties<4, [u8; 0]>;
/// Its tail is [`Tail12::most_multi_requests`].
pub type Properties11 = Properties<4, c_int>;
pub type Properties12 = Properties<8, Tail12>;

type Close = unsafe extern "C" fn(Pointer) -> Code;

/// A plugin's functions. Three of them differ between versions.
#[derive(Clone, Copy)]
#[repr(C)]
#[allow(clippy::type_complexity)]
pub struct Table<Init, Listen, Connect> {
    pub name: Pointer,
    pub init: Init,
    pub devices: unsafe extern "C" fn(Out<c_int>) -> Code,
    pub properties: unsafe extern "C" fn(c_int, Out<c_void>) -> Code,
    pub listen: Listen,
    pub connect: Connect,
    pub calls: Calls,
    pub fuse: Option<unsafe extern "C" fn(Out<c_int>, *const c_void) -> Code>,
}

/// The functions that are the same in every version.
#[derive(Clone, Copy)]
#[repr(C)]
#[allow(clippy::type_complexity)]
pub struct Calls {
    pub accept: unsafe extern "C" fn(Pointer, Out<Pointer>, Out<Pointer>) -> Code,
    pub register: unsafe extern "C" fn(Pointer, Pointer, usize, c_int, Out<Pointer>) -> Code,
    pub register_dma_buf: Option<
        unsafe extern "C" fn(Pointer, Pointer, usize, c_int, u64, c_int, Out<Pointer>) -> Code,
    >,
    pub deregister: unsafe extern "C" fn(Pointer, Pointer) -> Code,
    pub isend: unsafe extern "C" fn(
        Pointer,
        Pointer,
        usize,
        c_int,
        Pointer,
        Pointer,
        Out<Pointer>,
    ) -> Code,
    pub irecv: unsafe extern "C" fn(
        Pointer,
        c_int,
        *mut Pointer,
        *mut usize,
        *mut c_int,
        *mut Pointer,
        *mut Pointer,
        Out<Pointer>,
    ) -> Code,
    pub iflush: Option<
        unsafe extern "C" fn(
            Pointer,
            c_int,
            *mut Pointer,
            *mut c_int,
            *mut Pointer,
            Out<Pointer>,
        ) -> Code,
    >,
    pub test: unsafe extern "C" fn(Pointer, Out<c_int>, Out<c_int>) -> Code,
    pub close_sender: Close,
    pub close_receiver: Close,
    pub close_listener: Close,
    /// Two optional functions for plugins that bring GPU code of their own.
    pub offload: [Pointer; 2],
}

pub type Table10 = Table<
    unsafe extern "C" fn(Pointer, Pointer) -> Code,
    unsafe extern "C" fn(c_int, Out<Handle>, Out<Pointer>) -> Code,
    unsafe extern "C" fn(c_int, *const Config, Out<Handle>, Out<Pointer>, Out<Pointer>) -> Code,
>;

pub type Init11 = unsafe extern "C" fn(Out<Pointer>, u64, *const Config, Pointer, Pointer) -> Code;

/// Also that of version 12. From 11 on, `init` is called for each communicator, and gives it a context.
#[derive(Clone, Copy)]
#[repr(C)]
#[allow(clippy::type_complexity)]
pub struct Table11 {
    pub table: Table<
        Init11,
        unsafe extern "C" fn(Pointer, c_int, Out<Handle>, Out<Pointer>) -> Code,
        unsafe extern "C" fn(Pointer, c_int, Out<Handle>, Out<Pointer>, Out<Pointer>) -> Code,
    >,
    pub finalize: Option<Close>,
    pub set_attributes: Option<unsafe extern "C" fn(Pointer, Pointer) -> Code>,
}

const _: () = assert!(size_of::<Table10>() == 20 * 8 && size_of::<Table11>() == 22 * 8);
const _: () = assert!(size_of::<Properties10>() == 104 && size_of::<Properties12>() == 128);
