//! Memory to send from and receive into: the host's, or a GPU's through the CUDA driver.

use std::ffi::{c_int, c_uint};
use std::os::fd::{FromRawFd, OwnedFd};

use anyhow::{Result, ensure};
use libloading::Library;

use crate::abi::{DMA_BUF, GPU_MEMORY, HOST_MEMORY, Pointer};
use crate::inner::Region;

/// Calls a function of the CUDA driver. Each argument is given with its type.
macro_rules! cuda {
    ($driver:expr, $name:literal $(, $value:expr => $type:ty)*) => {
        // SAFETY: each use spells out the function's documented signature, and passes only memory that it owns.
        unsafe { $driver.get::<unsafe extern "C" fn($($type),*) -> c_int>($name.as_bytes()).map(|it| it($($value),*)) }
            .map_err(anyhow::Error::from)
            .and_then(|code| succeeded($name, code))
    };
}

fn succeeded(name: &str, code: c_int) -> Result<()> {
    ensure!(code == 0, "{name} has failed, with CUDA's error {code}");
    Ok(())
}

#[derive(Clone, Copy)]
pub enum Place {
    Host,
    Gpu { driver: &'static Library, index: c_int, context: Pointer },
}

impl Place {
    /// The host, and then each GPU if there is a driver.
    pub fn all() -> Result<Vec<Place>> {
        // SAFETY: this is NVIDIA's driver, which NCCL loads in the same way.
        let Ok(driver) = (unsafe { Library::new("libcuda.so.1") }) else {
            return Ok(vec![Place::Host]);
        };
        let (driver, mut count) = (&*Box::leak(Box::new(driver)), 0);
        if cuda!(driver, "cuInit", 0 => c_uint).is_ok() {
            cuda!(driver, "cuDeviceGetCount", &mut count => *mut c_int)?;
        }
        let gpus = (0..count).map(|index| {
            let (mut device, mut context) = (0, Pointer::NULL);
            cuda!(driver, "cuDeviceGet", &mut device => *mut c_int, index => c_int)?;
            cuda!(driver, "cuDevicePrimaryCtxRetain", &mut context => *mut Pointer, device => c_int)?;
            Ok(Place::Gpu { driver, index, context })
        });
        [Ok(Place::Host)].into_iter().chain(gpus).collect()
    }

    pub fn name(self) -> String {
        match self {
            Place::Host => "host".into(),
            Place::Gpu { index, .. } => format!("GPU {index}"),
        }
    }

    /// For a GPU, makes it this thread's and returns the driver.
    fn enter(self) -> Result<Option<&'static Library>> {
        let Place::Gpu { driver, context, .. } = self else { return Ok(None) };
        cuda!(driver, "cuCtxSetCurrent", context => Pointer).map(|()| Some(driver))
    }
}

/// It is never freed, since a failed check may leave a lane writing to it.
pub struct Memory {
    place: Place,
    pub data: Pointer,
    words: usize,
}

impl Memory {
    pub fn new(place: Place, words: usize) -> Result<Memory> {
        let mut data = Pointer::NULL;
        match place.enter()? {
            Some(it) => cuda!(it, "cuMemAlloc_v2", &mut data => *mut Pointer, 8 * words => usize)?,
            None => data = Pointer::to(vec![0u64; words].leak().as_mut_ptr()),
        }
        Ok(Memory { place, data, words })
    }

    /// As NCCL would register it with a device that takes these kinds of memory.
    pub fn region(&self, memory_kinds: c_int) -> Result<Region> {
        let (data, size) = (self.data, 8 * self.words);
        let Some(driver) = self.place.enter()? else {
            return Ok(Region { data, size, kind: HOST_MEMORY, dma_buf: None });
        };
        let mut descriptor = -1;
        let has_descriptor = memory_kinds & DMA_BUF != 0
            && cuda!(driver, "cuMemGetHandleForAddressRange", &mut descriptor => *mut c_int,
                     data => Pointer, size => usize, 1 => c_int, 0 => u64)
            .is_ok();
        // SAFETY: the driver has just opened it for us.
        let dma_buf = has_descriptor.then(|| (unsafe { OwnedFd::from_raw_fd(descriptor) }, 0));
        Ok(Region { data, size, kind: GPU_MEMORY, dma_buf })
    }

    /// Some of its words.
    pub fn part(&self, first: usize, words: usize) -> Memory {
        assert!(first + words <= self.words);
        Memory { place: self.place, data: Pointer(self.data.0.wrapping_byte_add(8 * first)), words }
    }

    /// No message may be under way.
    pub fn write(&self, words: &[u64]) -> Result<()> {
        assert_eq!(words.len(), self.words);
        let Some(driver) = self.place.enter()? else {
            // SAFETY: it is ours, and has that size.
            unsafe { self.data.0.cast::<u64>().copy_from(words.as_ptr(), self.words) };
            return Ok(());
        };
        cuda!(driver, "cuMemcpyHtoD_v2", self.data => Pointer, words.as_ptr() => *const u64, 8 * self.words => usize)?;
        cuda!(driver, "cuCtxSynchronize")
    }

    /// No message may be under way.
    pub fn read(&self) -> Result<Vec<u64>> {
        let mut words = vec![0u64; self.words];
        let to = words.as_mut_ptr();
        match self.place.enter()? {
            Some(it) => {
                cuda!(it, "cuMemcpyDtoH_v2", to => *mut u64, self.data => Pointer, 8 * self.words => usize)?
            }
            // SAFETY: it is ours, and has that size.
            None => unsafe { to.copy_from(self.data.0.cast(), self.words) },
        }
        Ok(words)
    }
}
