//! Calls on untyped memory, for bindings to other languages.

use std::any::Any;
use std::ops::Range;

use driftsum_protocol::{Collective, DataType, Origin, Signature, Sizes, Splits};

use crate::{Error, Result};

/// Some of the caller's bytes. Making one is safe: promises about it are made when a call is submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Region {
    start: *mut u8,
    len: usize,
}

// SAFETY: a region is only an address. Whoever reads or writes through it answers for that.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    /// No bytes.
    pub const EMPTY: Region = Region::new(std::ptr::null_mut(), 0);

    /// `len` bytes from `start`, which needs no alignment.
    pub const fn new(start: *mut u8, len: usize) -> Region {
        Region { start, len }
    }

    pub(crate) fn of<T>(slice: &[T]) -> Region {
        Region::new(slice.as_ptr().cast_mut().cast(), size_of_val(slice))
    }

    pub(crate) fn of_mut<T>(slice: &mut [T]) -> Region {
        Region::new(slice.as_mut_ptr().cast(), size_of_val(slice))
    }

    pub(crate) fn len(self) -> usize {
        self.len
    }

    pub(crate) fn as_ptr(self) -> *mut u8 {
        self.start
    }

    pub(crate) fn addresses(self) -> Range<usize> {
        self.start.addr()..self.start.addr().saturating_add(self.len)
    }

    /// Some of these bytes, if the range lies within them.
    pub(crate) fn get(self, bytes: Range<usize>) -> Option<Region> {
        let fits = bytes.start <= bytes.end && bytes.end <= self.len;
        fits.then(|| Region::new(self.start.wrapping_add(bytes.start), bytes.len()))
    }

    /// Some of these bytes. The range must lie within them.
    pub(crate) fn part(self, bytes: Range<usize>) -> Region {
        self.get(bytes).expect("the range fits")
    }

    /// # Safety
    /// The bytes must be readable, and not change, for `'a`.
    pub(crate) unsafe fn as_slice<'a>(self) -> &'a [u8] {
        if self.len == 0 {
            return &[];
        }
        // SAFETY: our caller's promise, and only an empty region may be null.
        unsafe { std::slice::from_raw_parts(self.start, self.len) }
    }
}

/// Any collective, for [`Communicator::call`](crate::Communicator::call) and
/// [`Communicator::submit`](crate::Communicator::submit).
#[derive(Debug)]
pub struct RawCall {
    /// What to do.
    pub collective: Collective,
    /// The type of the elements. A barrier's doesn't matter.
    pub dtype: DataType,
    /// This rank's contribution. For a broadcast it is the same as `output`, on every rank. Any other rank that has
    /// nothing to give passes no bytes.
    pub input: Region,
    /// Where this rank's part of the result goes. It may overlap `input`. Without one, the call borrows the result:
    /// see [`Report::result`](crate::Report::result).
    pub output: Option<Region>,
    /// The sizes of an uneven collective's parts.
    pub splits: Splits,
    /// Where in the program the call is made.
    pub origin: Origin,
    /// Whatever keeps both regions alive. It is dropped, on any thread, once they are no longer needed.
    pub owner: Option<Box<dyn Any + Send>>,
}

impl RawCall {
    /// A call whose regions the caller keeps alive.
    pub fn new(collective: Collective, dtype: DataType, input: Region, output: Region) -> RawCall {
        RawCall { output: Some(output), ..RawCall::borrowing(collective, dtype, input) }
    }

    /// The same, but it borrows its result.
    pub fn borrowing(collective: Collective, dtype: DataType, input: Region) -> RawCall {
        let (splits, origin) = (Splits::default(), Origin::default());
        RawCall { collective, dtype, input, output: None, splits, origin, owner: None }
    }

    /// What the call asks of a group of `ranks`, and its sizes for this rank, which has number `index` in it.
    pub(crate) fn signature(&self, index: usize, ranks: usize) -> Result<(Signature, Sizes)> {
        let RawCall { collective, mut dtype, ref splits, .. } = *self;
        if collective == Collective::Barrier {
            dtype = DataType::U8;
        }
        let (input, output) = (self.input.len as u64, self.output.map(|it| it.len as u64));
        let count = match collective {
            Collective::Send { from, .. } if from as usize != index => {
                output.unwrap_or(0) / dtype.bytes()
            }
            Collective::Scatter { root } if root as usize != index => {
                (output.unwrap_or(0) / dtype.bytes()).saturating_mul(ranks as u64)
            }
            Collective::UnevenAllGather { .. } => {
                splits.receives.iter().copied().fold(0, u64::saturating_add)
            }
            Collective::UnevenAllToAll => 0,
            _ => input / dtype.bytes(),
        };
        let signature =
            Signature { origin: self.origin, ..Signature::new(collective, dtype, count) };
        let must_have = |what: &str, wanted: u64, given: u64| {
            let [wanted, given] = [wanted, given].map(|bytes| bytes / dtype.bytes());
            format!("among {ranks} ranks the {what} must have {wanted} elements, not {given}")
        };
        let null = |region: Region| region.start.is_null() && region.len > 0;
        let is_in_place = matches!(collective, Collective::Broadcast { .. });
        let problem = match signature.sizes(index, ranks, splits) {
            _ if null(self.input) || self.output.is_some_and(null) => "a buffer is null".into(),
            _ if !input.is_multiple_of(dtype.bytes()) => {
                format!("{input} bytes are no whole number of elements")
            }
            None => why_invalid(&signature, ranks),
            Some(sizes) if sizes.input != input && !is_in_place => {
                must_have("input", sizes.input, input)
            }
            Some(sizes) => match output.filter(|&given| given != sizes.output) {
                Some(given) => must_have("output", sizes.output, given),
                None => return Ok((signature, sizes)),
            },
        };
        Err(Error::argument(format!("{signature}: {problem}")))
    }
}

/// Explains why a call is invalid for a group of this many `ranks`.
fn why_invalid(signature: &Signature, ranks: usize) -> String {
    use Collective::*;
    let most = Signature::MAX_RESULT_BYTES;
    match signature.collective {
        _ if signature.result_bytes(ranks) > most => {
            format!("a result may have at most {most} bytes")
        }
        Broadcast { root } | Gather { root } | Scatter { root } if root as usize >= ranks => {
            format!("the root must be below the group's size, {ranks}")
        }
        Send { .. } => format!("both ranks must be below the group's size, {ranks}"),
        UnevenAllToAll | UnevenAllGather { .. } => {
            format!("it needs a size for each of {ranks} ranks, and at most {most} bytes in all")
        }
        _ => format!("the input can't be split among {ranks} ranks"),
    }
}
