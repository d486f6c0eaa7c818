//! Results that are read where the agent has put them.

use std::fmt;
use std::ops::{Deref, Range};
use std::sync::Arc;

use crate::agent_channel::Loan;
use crate::fork::InheritedLoan;
use crate::{Element, Region};

/// This rank's part of a result, in read-only shared memory: see [`Report::result`](crate::Report::result).
///
/// The bytes stay as they are until the last clone is dropped, also if the agent dies or the communicator is closed.
/// Until then the agent can't use their room for another result. A forked child counts as a clone until it ends.
#[derive(Clone)]
pub struct Borrowed {
    part: Region,
    _loan: Arc<InheritedLoan>,
}

impl Borrowed {
    pub(crate) fn new(loan: Loan, part: Range<usize>) -> Borrowed {
        let part = loan.region.get(part).expect("the result's size was checked on arrival");
        Borrowed { part, _loan: Arc::new(InheritedLoan::new(loan)) }
    }

    /// The bytes as elements.
    ///
    /// # Panics
    /// It may, if the call had elements of another size.
    pub fn elements<T: Element>(&self) -> &[T] {
        // SAFETY: any bytes are a valid `Element`.
        let (before, elements, after) = unsafe { self.align_to() };
        assert!(before.is_empty() && after.is_empty(), "the result has elements of another size");
        elements
    }
}

impl Deref for Borrowed {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the loan keeps the bytes mapped, and the agent writes to none that are on loan.
        unsafe { self.part.as_slice() }
    }
}

impl PartialEq for Borrowed {
    fn eq(&self, other: &Borrowed) -> bool {
        self[..] == other[..]
    }
}

impl Eq for Borrowed {}

impl fmt::Debug for Borrowed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Borrowed").field("bytes", &self.len()).finish_non_exhaustive()
    }
}
