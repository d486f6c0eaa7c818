//! The fused devices that NCCL sees.
//!
//! NCCL unloads a plugin with its last communicator, and takes all devices that it finds at the next for physical ones. The
//! wrapped plugin stays loaded and keeps its fused devices, so those are hidden until NCCL fuses again. Otherwise a card with two
//! ports would appear three times, and the rings could differ from those of a new process.

use std::ffi::c_int;
use std::sync::Mutex;

use crate::abi::{Parts, Result};
use crate::inner::Inner;
use crate::lock;

/// The wrapped plugin's number for each, in the order in which NCCL has made them.
static FUSED: Mutex<Vec<c_int>> = Mutex::new(Vec::new());

/// NCCL has loaded this plugin anew.
pub fn forget() {
    lock(&FUSED).clear();
}

pub fn device_count(inner: &Inner) -> c_int {
    inner.physical_count() + lock(&FUSED).len() as c_int
}

/// Returns NCCL's number for the new device.
pub fn fuse(inner: &Inner, parts: Parts<8>) -> Result<c_int> {
    let mut fused = lock(&FUSED);
    fused.push(inner.fuse(parts)?);
    Ok(inner.physical_count() + fused.len() as c_int - 1)
}

/// The wrapped plugin's number for a device of NCCL's.
pub fn inner_device(inner: &Inner, device: c_int) -> c_int {
    let index = usize::try_from(device - inner.physical_count()).ok();
    index.and_then(|it| lock(&FUSED).get(it).copied()).unwrap_or(device)
}
