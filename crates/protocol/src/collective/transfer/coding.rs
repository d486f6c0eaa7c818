//! Tells the driver what a frame holds, so that it can compress it. The transport chooses the coder.

use super::plan::End;
use super::{Context, Transfer};
use crate::wire::Part;
use crate::{Coder, Coding, Memory, PayloadKind};

/// A shorter payload saves less time on the wire than its coding adds to a small call.
const LEAST_BYTES: u64 = 4 << 10;

impl<M: Memory> Transfer<M> {
    /// Decides how a frame's payload travels, and returns about how many bytes that saves.
    pub(super) fn code(
        &self,
        memory: &mut M,
        (slice, part): (u32, Part),
        value: &mut M::Value,
        coder: Option<Coder>,
    ) -> u64 {
        let bytes = memory.value_bytes(value);
        let coding = coder.filter(|_| bytes >= LEAST_BYTES).map(|coder| {
            let (slice, dtype) = (self.plan.slice(slice), self.header.signature.dtype);
            let kind = match part {
                Part::Leaf { .. } => PayloadKind::Leaf,
                Part::Row { .. } => PayloadKind::Row,
                _ if slice.from == End::Everyone => PayloadKind::Result,
                _ => PayloadKind::Copy,
            };
            Coding {
                coder,
                kind,
                dtype: if bytes > slice.bytes() { dtype.widened() } else { dtype },
            }
        });
        memory.set_coding(value, coding);
        bytes - memory.wire_bytes(value)
    }
}

impl<M: Memory> Context<'_, M> {
    /// Prepares a value that will go to several hosts, so that it is coded once for all of them.
    pub(super) fn code_once(&mut self, mut value: M::Value) -> M::Value {
        if self.transport.is_coding() {
            self.memory.share_coding(&mut value);
        }
        value
    }
}
