//! Keeps borrowed results on loan for a forked child, which copies nothing.

use std::fs::File;
use std::io;
use std::sync::Arc;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use crate::agent_channel::Loan;

/// A file and a writable mapping of it, which children inherit. The file can't be sealed until the last process with the
/// mapping has dropped it, exited or run another program.
///
/// A pipe would tell that too, but a child may close all its descriptors and go on reading.
pub(crate) fn mapped_file() -> io::Result<(File, MmapRaw)> {
    let file = File::from(memfd_create("heir", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(1)?;
    MmapRaw::map_raw(&file).map(|mapping| (file, mapping))
}

/// A child and its descendants, which hold a [`mapped_file`].
pub(super) struct Heir {
    witness: File,
    mapping: Option<MmapRaw>,
    _loans: Vec<Arc<Loan>>,
}

impl Heir {
    pub fn new(loans: Vec<Arc<Loan>>) -> io::Result<Heir> {
        let (witness, mapping) = mapped_file()?;
        Ok(Heir { mapping: Some(mapping), witness, _loans: loans })
    }

    /// For the parent, after the fork.
    pub fn leave_to_child(&mut self) {
        self.mapping = None;
    }

    pub fn has_ended(&self) -> bool {
        fcntl_add_seals(&self.witness, SealFlags::WRITE).is_ok()
    }
}
