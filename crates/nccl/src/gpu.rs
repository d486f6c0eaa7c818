//! The CUDA context of NCCL's threads, for ours. A wrapped plugin may allocate GPU memory as it opens a connection.

use std::ffi::c_int;
use std::sync::OnceLock;

use driftsum_ipc::variables::given;
use libloading::os::unix::{Library, RTLD_NOW};

use crate::abi::Pointer;
use crate::inner::INNER_VARIABLE;

struct Driver {
    get: unsafe extern "C" fn(*mut Pointer) -> c_int,
    set: unsafe extern "C" fn(Pointer) -> c_int,
}

/// NCCL loads the driver before any plugin, or the wrapped one is linked to it. A process that has none needs no context.
fn driver() -> Option<&'static Driver> {
    static DRIVER: OnceLock<Option<Driver>> = OnceLock::new();
    // SAFETY: this loads nothing, the signatures are the documented ones, and the library is never closed.
    let find = |name: String| unsafe {
        let library = Library::open(Some(name), RTLD_NOW | libc::RTLD_NOLOAD).ok()?;
        let library = std::mem::ManuallyDrop::new(library);
        let (get, set) = (library.get(b"cuCtxGetCurrent"), library.get(b"cuCtxSetCurrent"));
        Some(Driver { get: *get.ok()?, set: *set.ok()? })
    };
    let names = || ["libcuda.so.1".into()].into_iter().chain(given(INNER_VARIABLE));
    DRIVER.get_or_init(|| names().find_map(find)).as_ref()
}

/// A CUDA context, or none.
#[derive(Clone, Copy)]
pub struct Gpu(Pointer);

impl Gpu {
    pub fn of_this_thread() -> Gpu {
        let mut context = Pointer::NULL;
        // SAFETY: the result has a valid place, which an error leaves alone.
        driver().map(|it| unsafe { (it.get)(&mut context) });
        Gpu(context)
    }

    /// Only for a thread of ours. If it fails, so will the call that needs the context.
    pub fn enter(self) {
        // SAFETY: NCCL's contexts are their devices' primary ones, whose handles last as long as the process.
        driver().map(|it| unsafe { (it.set)(self.0) });
    }
}
