//! The wrapped plugin, whatever its version.

use std::ffi::{CStr, c_int};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, OnceLock};

use driftsum_ipc::variables::given;
use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};

use crate::abi::{
    Basics, Calls, Code, Config, Handle, INVALID_USAGE, Init11, Out, Parts, Pointer, Properties10,
    Properties11, Properties12, Result, Table10, Table11, Tail12,
};
use crate::{NAME, lock, tcp};

/// Names the plugin to wrap.
pub const INNER_VARIABLE: &str = "DRIFTSUM_NCCL_INNER";

/// NCCL never runs two of `init` and `finalize` at once, so neither may we. It says whether `init` has ever succeeded.
static IS_STARTED: Mutex<bool> = Mutex::new(false);

/// A device of the wrapped plugin.
#[derive(Clone, Debug)]
pub struct Device {
    /// NCCL's name for it.
    pub index: c_int,
    /// The first physical device of which it consists. The plugin replaces that by the device's place on the board.
    pub nic: usize,
    /// What an operator calls it.
    pub name: String,
    /// The bytes a second that it claims.
    pub nominal_rate: f32,
    /// A set of [`crate::abi::HOST_MEMORY`] and its like.
    pub memory_kinds: c_int,
}

/// One end of a connection of the wrapped plugin.
#[derive(Clone, Copy)]
pub struct End {
    pub pointer: Pointer,
    pub sends: bool,
}

/// Memory that can be registered.
pub struct Region {
    pub data: Pointer,
    pub size: usize,
    pub kind: c_int,
    /// With the region's offset in it.
    pub dma_buf: Option<(OwnedFd, u64)>,
}

/// The wrapped plugin, started for one communicator.
///
/// Its methods are as safe as the pointers that they are given: each must be one that this plugin has handed out and
/// not taken back, and memory must outlive the requests on it. One thread at a time may use an [`End`].
pub struct Inner {
    version: u32,
    /// Only a [`Table10`] in version 10.
    table: Pointer,
    context: Pointer,
    /// The devices before any was fused.
    physical: c_int,
}

fn check(code: Code) -> Result<()> {
    if code == 0 { Ok(()) } else { Err(code) }
}

/// Makes a call that has a result.
fn ask<T: Default>(call: impl FnOnce(Out<T>) -> Code) -> Result<T> {
    let mut value = T::default();
    check(call(Out::at(&raw mut value))).map(|()| value)
}

/// The newest table of the plugin that the environment names, and its version.
fn load() -> std::result::Result<(Pointer, u32), String> {
    let has_rdma = || std::fs::read_dir("/sys/class/infiniband").is_ok_and(|it| it.count() > 0);
    let path = match given(INNER_VARIABLE) {
        None if has_rdma() => {
            return Err(format!(
                "this host has RDMA devices, which plain TCP would waste. Set {INNER_VARIABLE} to \
                 the path of their plugin for NCCL, or else to `tcp`"
            ));
        }
        Some(path) if path != "tcp" => path,
        _ => return Ok((Pointer::to(&raw const tcp::TABLE), 10)),
    };
    // SAFETY: the user has asked for this library, as NCCL would have loaded it.
    let library = unsafe { Library::open(Some(&path), RTLD_NOW | RTLD_LOCAL) };
    let library = library.map_err(|error| format!("cannot load {INNER_VARIABLE}: {error}"))?;
    let library = std::mem::ManuallyDrop::new(library);
    let table_of = |version| {
        // SAFETY: only the symbol's address is taken.
        let symbol =
            unsafe { library.get::<Pointer>(format!("ncclNetPlugin_v{version}").as_bytes()) };
        Some((*symbol.ok()?, version))
    };
    let (table, version) = [12, 11, 10].into_iter().find_map(table_of).ok_or_else(|| {
        format!("{INNER_VARIABLE} is {path}, which has none of ncclNetPlugin_v10 to _v12")
    })?;
    // SAFETY: every table begins with the plugin's name.
    let name =
        unsafe { table.follow::<Pointer>().unless_null().map(|it| CStr::from_ptr(it.0.cast())) };
    if name == Some(NAME) {
        return Err(format!(
            "{INNER_VARIABLE} must name the cluster's own plugin, and not this one"
        ));
    }
    if name.is_some_and(|it| it == c"OFI" || it.to_bytes().ends_with(b"Libfabric")) {
        return Err(format!(
            "{path} is AWS's plugin, which can't be wrapped: it aborts all of an endpoint's \
             connections when a detour closes one. Run without --nccl-detour"
        ));
    }
    Ok((table, version))
}

// SAFETY, of every call below: the table is the plugin's own for this version, each result has a valid place, and the
// type's documentation covers all other pointers.
#[allow(clippy::undocumented_unsafe_blocks)]
impl Inner {
    /// Loads the plugin if need be, and starts it. `callbacks` are NCCL's logger and profiler.
    pub fn start(
        communicator: u64,
        config: Config,
        [logger, profiler]: [Pointer; 2],
    ) -> std::result::Result<Inner, String> {
        static TABLE: OnceLock<std::result::Result<(Pointer, u32), String>> = OnceLock::new();
        static PHYSICAL: OnceLock<c_int> = OnceLock::new();
        let (table, version) = TABLE.get_or_init(load).clone()?;
        let mut is_started = lock(&IS_STARTED);
        // A plugin may fill in the rest of its table only in `init`, which follows the name.
        let init = table.0.cast::<Pointer>().wrapping_add(1);
        let context = match version {
            10 if *is_started => Ok(Pointer::NULL),
            10 => {
                let init = init.cast::<unsafe extern "C" fn(Pointer, Pointer) -> Code>();
                check(unsafe { (*init)(logger, profiler) }).map(|()| Pointer::NULL)
            }
            _ => ask(|out| unsafe {
                (*init.cast::<Init11>())(out, communicator, &config, logger, profiler)
            }),
        };
        let context = context.map_err(|code| {
            format!("the wrapped plugin did not start (error {code}). NCCL_DEBUG=INFO may say why")
        })?;
        *is_started = true;
        drop(is_started);
        let mut inner = Inner { version, table, context, physical: 0 };
        let count = inner.device_count().ok().filter(|&count| count > 0);
        let count = count.ok_or("the wrapped plugin has found no NIC")?;
        inner.physical = *PHYSICAL.get_or_init(|| count);
        Ok(inner)
    }

    /// For the functions that are the same in all versions.
    fn table(&self) -> &Table10 {
        unsafe { self.table.follow() }
    }

    fn newer_table(&self) -> Option<&Table11> {
        (self.version > 10).then(|| unsafe { self.table.follow() })
    }

    fn calls(&self) -> &Calls {
        &self.table().calls
    }

    pub fn device_count(&self) -> Result<c_int> {
        ask(|out| unsafe { (self.table().devices)(out) })
    }

    pub fn properties(&self, device: c_int) -> Result<Properties12> {
        fn fill<T>(inner: &Inner, device: c_int, mut it: T) -> Result<T> {
            check(unsafe { (inner.table().properties)(device, Out::at(&raw mut it).cast()) })?;
            Ok(it)
        }
        let tail = Tail12 { most_multi_requests: 1, rail: -1, plane: -1 };
        let (basics, parts) = (Basics::default(), Parts::one(device));
        let blank =
            Properties12 { basics, parts, most_p2p_bytes: 0, most_collective_bytes: 0, tail };
        Ok(match self.version {
            10 => fill::<Properties10>(self, device, blank.convert([]))?.convert(tail),
            11 => fill::<Properties11>(self, device, blank.convert(1))?.convert(tail),
            _ => fill(self, device, blank)?,
        })
    }

    fn device(&self, index: c_int) -> Result<Device> {
        let Properties12 { basics, parts, .. } = self.properties(index)?;
        let name = (!basics.name.is_null()).then(|| unsafe { CStr::from_ptr(basics.name) });
        let nic = if index < self.physical { index } else { parts.devices[0] };
        Ok(Device {
            index,
            nic: nic.clamp(0, self.physical - 1) as usize,
            name: name.unwrap_or(c"?").to_string_lossy().into(),
            nominal_rate: basics.mbit_per_s.max(1) as f32 * 125e3,
            memory_kinds: basics.memory_kinds,
        })
    }

    pub fn physical_devices(&self) -> Result<Vec<Device>> {
        (0..self.physical).map(|index| self.device(index)).collect()
    }

    /// A device, and then in turn those that may stand in for it. Those of a fused device are the other fused ones.
    pub fn device_and_siblings(&self, index: c_int) -> Result<Vec<Device>> {
        let (physical, all) = (self.physical, self.device_count()?);
        if !(0..all).contains(&index) {
            return Err(INVALID_USAGE);
        }
        let kind = if index < physical { 0..physical } else { physical..all };
        let mut devices: Vec<Device> = Vec::new();
        for index in (index..kind.end).chain(kind.start..index) {
            let device = self.device(index)?;
            if devices.iter().all(|other| other.nic != device.nic) {
                devices.push(device);
            }
        }
        Ok(devices)
    }

    pub fn can_fuse(&self) -> bool {
        self.table().fuse.is_some()
    }

    pub fn physical_count(&self) -> c_int {
        self.physical
    }

    /// The wrapped plugin is never unloaded, so it may have made this device for an earlier communicator.
    pub fn fuse(&self, parts: Parts<8>) -> Result<c_int> {
        let listed = |it: Parts<8>| Vec::from_iter(it.devices.into_iter().take(it.count as usize));
        for index in self.physical..self.device_count()? {
            if listed(self.properties(index)?.parts) == listed(parts) {
                return Ok(index);
            }
        }
        let fits = parts.count <= 4 || self.version >= 12;
        let fuse = self.table().fuse.filter(|_| fits).ok_or(INVALID_USAGE)?;
        ask(|out| unsafe { fuse(out, (&raw const parts).cast()) })
    }

    pub fn set_attributes(&self, attributes: Pointer) -> Code {
        let call = self.newer_table().and_then(|it| it.set_attributes);
        call.map_or(0, |call| unsafe { call(self.context, attributes) })
    }

    /// Returns the listener, and the handle with which to connect to it.
    pub fn listen(&self, device: c_int) -> Result<(Pointer, Handle)> {
        let mut handle = Aligned([0; _]);
        let place = Out::at(&raw mut handle.0);
        let listener = ask(|out| match self.newer_table() {
            Some(it) => unsafe { (it.table.listen)(self.context, device, place, out) },
            None => unsafe { (self.table().listen)(device, place, out) },
        })?;
        Ok((listener, handle.0))
    }

    /// `handle` must not move between retries.
    pub fn connect(
        &self,
        device: c_int,
        config: Config,
        handle: &mut Aligned,
    ) -> Result<Option<End>> {
        let mut offload = Pointer::NULL;
        let (handle, offload) = (Out::at(&raw mut handle.0), Out::at(&raw mut offload));
        let end = ask(|out| match self.newer_table() {
            Some(it) => unsafe { (it.table.connect)(self.context, device, handle, out, offload) },
            None => unsafe { (self.table().connect)(device, &config, handle, out, offload) },
        })?;
        Ok(end.unless_null().map(|pointer| End { pointer, sends: true }))
    }

    pub fn accept(&self, listener: Pointer) -> Result<Option<End>> {
        let mut offload = Pointer::NULL;
        let offload = Out::at(&raw mut offload);
        let end = ask(|out| unsafe { (self.calls().accept)(listener, out, offload) })?;
        Ok(end.unless_null().map(|pointer| End { pointer, sends: false }))
    }

    pub fn register(&self, End { pointer: end, .. }: End, region: &Region) -> Result<Pointer> {
        let Region { data, size, kind, ref dma_buf } = *region;
        let Some((file, offset)) = dma_buf else {
            return ask(|out| unsafe { (self.calls().register)(end, data, size, kind, out) });
        };
        let register = self.calls().register_dma_buf.ok_or(INVALID_USAGE)?;
        ask(|out| unsafe { register(end, data, size, kind, *offset, file.as_raw_fd(), out) })
    }

    /// Starts a send or a receive. Returns its request, unless there is no room for one now.
    pub fn post(
        &self,
        end: End,
        (mut data, mut size, mut tag): (Pointer, usize, c_int),
        mut memory: Pointer,
    ) -> Result<Option<Pointer>> {
        let (calls, mut profile) = (self.calls(), Pointer::NULL);
        let request = ask(|out| match end {
            End { pointer, sends: true } => unsafe {
                (calls.isend)(pointer, data, size, tag, memory, profile, out)
            },
            End { pointer, sends: false } => unsafe {
                let (memory, profile) = (&mut memory, &mut profile);
                (calls.irecv)(pointer, 1, &mut data, &mut size, &mut tag, memory, profile, out)
            },
        })?;
        Ok(request.unless_null())
    }

    pub fn flush(
        &self,
        end: End,
        (mut data, size): (Pointer, usize),
        mut memory: Pointer,
    ) -> Result<Option<Pointer>> {
        let Some(flush) = self.calls().iflush else { return Ok(None) };
        let size = &mut (size as c_int);
        let request =
            ask(|out| unsafe { flush(end.pointer, 1, &mut data, size, &mut memory, out) })?;
        Ok(request.unless_null())
    }

    /// The message's size, once the request has ended.
    pub fn test(&self, request: Pointer) -> Result<Option<usize>> {
        let mut size = 0;
        let done = ask(|out| unsafe { (self.calls().test)(request, out, Out::at(&raw mut size)) })?;
        Ok((done != 0).then_some(size as u32 as usize))
    }

    /// This and the other ways of giving something back ignore errors. A dead NIC may cause them, and there is no remedy.
    pub fn deregister(&self, end: End, memory: Pointer) {
        unsafe { (self.calls().deregister)(end.pointer, memory) };
    }

    pub fn close(&self, end: End) {
        let close = if end.sends { self.calls().close_sender } else { self.calls().close_receiver };
        unsafe { close(end.pointer) };
    }

    pub fn close_listener(&self, listener: Pointer) {
        unsafe { (self.calls().close_listener)(listener) };
    }
}

/// A handle in which a plugin may keep any structure.
#[repr(C, align(16))]
pub struct Aligned(pub Handle);

impl Drop for Inner {
    fn drop(&mut self) {
        if let Some(finalize) = self.newer_table().and_then(|it| it.finalize) {
            let _turn = lock(&IS_STARTED);
            // SAFETY: the context is this plugin's, and nothing uses it any more.
            unsafe { finalize(self.context) };
        }
    }
}
