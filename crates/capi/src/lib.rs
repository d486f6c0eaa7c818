//! Driftsum's C interface. The comments here become those of `include/driftsum.h`.

// The types have C's names, and the header's first comment gives the one rule for all pointers.
#![allow(non_camel_case_types, clippy::missing_safety_doc)]

mod codes;
mod collectives;
mod comm;
mod iteration;
mod status;

use std::ffi::{CStr, c_char};

use driftsum::{Error, ErrorKind, Result};

fn invalid(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidArgument, message)
}

/// Pointers to single values come in as `Option<&T>`, which has the same representation.
fn given<T>(pointer: Option<T>, name: &str) -> Result<T> {
    pointer.ok_or_else(|| invalid(format!("`{name}` is NULL")))
}

/// # Safety
/// `start` must be null, or point to `count` values that outlive `'a`.
unsafe fn array<'a, T>(start: *const T, count: usize, name: &str) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    given((!start.is_null()).then_some(()), name)?;
    // SAFETY: it isn't null, and the caller vouches for the rest.
    Ok(unsafe { std::slice::from_raw_parts(start, count) })
}

/// # Safety
/// `start` must be null, or point to a C string that outlives `'a`.
unsafe fn text<'a>(start: *const c_char, name: &str) -> Result<&'a str> {
    given((!start.is_null()).then_some(()), name)?;
    // SAFETY: it isn't null, and the caller vouches for the rest.
    unsafe { CStr::from_ptr(start) }.to_str().map_err(|_| invalid(format!("`{name}` is not UTF-8")))
}
