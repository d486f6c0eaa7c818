//! Python objects that Rust may drop on a thread without the GIL.
//!
//! PyO3 would queue such an object behind a mutex. If the program forks while the background thread holds that mutex,
//! the child hangs at its first call into this module. So the objects go on a stack that has no lock.

use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering};

use pyo3::prelude::*;

static DROPPED: AtomicPtr<Entry> = AtomicPtr::new(ptr::null_mut());

struct Entry {
    object: Py<PyAny>,
    next: *mut Entry,
}

/// Keeps a call's arrays alive.
pub struct Owner(Option<Py<PyAny>>);

impl Owner {
    pub fn new(object: Py<PyAny>) -> Owner {
        Owner(Some(object))
    }

    pub fn into_inner(mut self) -> Py<PyAny> {
        self.0.take().expect("only this and `drop` take it")
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        let Some(object) = self.0.take() else { return };
        let entry = Box::into_raw(Box::new(Entry { object, next: ptr::null_mut() }));
        let _ = DROPPED.fetch_update(Ordering::Release, Ordering::Relaxed, |top| {
            // SAFETY: no other thread can reach the entry until this update succeeds.
            unsafe { (*entry).next = top };
            Some(entry)
        });
    }
}

/// Releases the objects of all owners that have been dropped.
pub fn release_dropped(py: Python<'_>) {
    let mut top = DROPPED.swap(ptr::null_mut(), Ordering::Acquire);
    while !top.is_null() {
        // SAFETY: each entry came from a box, and the swap has made the whole stack ours.
        let Entry { object, next } = *unsafe { Box::from_raw(top) };
        object.drop_ref(py);
        top = next;
    }
}
