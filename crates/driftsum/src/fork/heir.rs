//! Keeps borrowed results on loan for a forked child, which copies nothing.

use std::fs::File;
use std::io;
use std::sync::Arc;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use crate::agent_channel::Loan;

/// A child and its descendants.
///
/// They inherit a writable mapping of a file, which can't be sealed until the last has exited or run another program.
/// A pipe would tell that too, but a child may close all its descriptors and go on reading.
pub(super) struct Heir {
    witness: File,
    mapping: Option<MmapRaw>,
    _loans: Vec<Arc<Loan>>,
}

impl Heir {
    pub fn new(loans: Vec<Arc<Loan>>) -> io::Result<Heir> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let witness = File::from(memfd_create("heir", flags)?);
        witness.set_len(1)?;
        Ok(Heir { mapping: Some(MmapRaw::map_raw(&witness)?), witness, _loans: loans })
    }

    /// For the parent, after the fork.
    pub fn leave_to_child(&mut self) {
        self.mapping = None;
    }

    pub fn has_ended(&self) -> bool {
        fcntl_add_seals(&self.witness, SealFlags::WRITE).is_ok()
    }
}
