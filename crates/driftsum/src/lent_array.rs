//! The memory behind an [`ArrayLoan`]: a shared array into which the agent stores a call's result.

use std::io;

use driftsum_ipc::{Segment, Span};
use driftsum_protocol::client::{ArrayLoan, LentArray};

use crate::Region;
use crate::shared::Pages;
use crate::staging::Exported;

/// A smaller result is still in the cache when its step commits, and is copied in no time.
pub(crate) const LEAST_BYTES: usize = 1 << 20;

/// A loan, with the memory that it is about.
#[derive(Debug)]
pub(crate) struct InPlace {
    pub loan: ArrayLoan,
    pub array: Array,
}

/// The part of a shared buffer that one call has lent.
#[derive(Debug)]
pub(crate) struct Array {
    pages: Pages,
    pub bytes: Exported,
    /// Output: the call's buffers must put the input back.
    pub must_restore: bool,
}

impl Array {
    pub fn new(pages: Pages, bytes: Exported) -> Array {
        Array { pages, bytes, must_restore: false }
    }

    /// The pages that the agent writes to, mapped anew. The region lasts as long as the segment.
    pub fn old_pages(&self) -> io::Result<(Segment, Region)> {
        let (segment, span @ Span { len, .. }) =
            (self.bytes.export.segment.map_again()?, self.bytes.span());
        let region = Region::new(segment.locate(span).expect("it is the same file"), len as usize);
        Ok((segment, region))
    }
}

impl LentArray for Array {
    fn is_shared(&self) -> bool {
        self.pages.are_shared()
    }

    fn take_back(&mut self) {
        self.pages.take_back();
        if self.is_shared() {
            return;
        }
        let Exported { export, offset, len, .. } = &self.bytes;
        // SAFETY: the program leaves these bytes alone until the call has given them back.
        unsafe { export.segment.copy_pages(*offset..offset + len) }
    }

    fn restore(&mut self) {
        self.must_restore = true;
    }
}
