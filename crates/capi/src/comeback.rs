//! How a rank that was dropped or restarted gets back in step.

use std::ffi::c_void;

use driftsum::{Iteration, Part};

use crate::comm::{create, driftsum_comm};
use crate::status::{attempt, driftsum_status};
use crate::{array, given};

/// Several calls that belong together.
pub struct driftsum_iteration {
    _open: Iteration,
}

/// Points to the program's state as of the last iteration boundary, and returns whether it could.
/// The library copies the bytes before the call in which it asked returns.
pub type driftsum_save = Option<
    unsafe extern "C" fn(context: *mut c_void, data: *mut *const c_void, bytes: *mut usize) -> bool,
>;

/// Takes over the state that a live rank saved, and returns whether it could.
pub type driftsum_load =
    Option<unsafe extern "C" fn(context: *mut c_void, data: *const c_void, bytes: usize) -> bool>;

/// How many of the group's steps have completed without this rank. While it is above 0, skip the
/// next iteration's compute and just make its calls.
#[unsafe(no_mangle)]
pub extern "C" fn driftsum_lag(comm: Option<&driftsum_comm>) -> u64 {
    comm.map_or(0, |comm| comm.0.lag())
}

/// Begins an iteration. Ranks are admitted, and state is saved, only between iterations.
/// Outside one, each call is its own.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftsum_iteration_begin(
    comm: Option<&driftsum_comm>,
    out: *mut *mut driftsum_iteration,
) -> driftsum_status {
    let begin = || Ok(driftsum_iteration { _open: given(comm, "comm")?.0.iteration() });
    // SAFETY: the rule for pointers.
    unsafe { create(out, begin) }
}

/// Ends an iteration, and frees it.
#[unsafe(no_mangle)]
pub extern "C" fn driftsum_iteration_end(iteration: Option<Box<driftsum_iteration>>) {
    drop(iteration);
}

/// Offers this rank's state to newcomers. `save` runs inside the program's own calls to the
/// library, so change the state only after an iteration's last result is in.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftsum_share_state(
    comm: Option<&driftsum_comm>,
    save: driftsum_save,
    context: *mut c_void,
) -> driftsum_status {
    // As a number, since only `save` follows it, and on whichever thread is in the library.
    let context = context.expose_provenance();
    attempt(|| {
        let save = given(save, "save")?;
        given(comm, "comm")?.0.share_state(move || {
            let (mut data, mut bytes) = (std::ptr::null(), 0);
            let context = std::ptr::with_exposed_provenance_mut(context);
            // SAFETY: the program gave us this function for this context.
            if !unsafe { save(context, &mut data, &mut bytes) } {
                return Err("the `save` callback failed".into());
            }
            // SAFETY: `save` vouches for these bytes until the current call returns.
            let state = unsafe { array(data.cast::<u8>(), bytes, "data") }?;
            Ok(vec![Box::new(state) as Part])
        })
    })
}

/// Gives up all unfinished calls, passes a live rank's state to `load` unless that is NULL, and
/// goes on from driftsum_step. It does nothing in a rank that has missed nothing, so a program may
/// call it on every start.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftsum_rejoin(
    comm: Option<&driftsum_comm>,
    load: driftsum_load,
    context: *mut c_void,
) -> driftsum_status {
    attempt(|| {
        let comm = &given(comm, "comm")?.0;
        let Some(load) = load else { return comm.rejoin() };
        comm.rejoin_with(|parts| {
            let [state] = parts else { return Err("the state was not saved through C".into()) };
            // SAFETY: the program gave us this function for this context, and `state` is live.
            let loaded = unsafe { load(context, state.as_ptr().cast(), state.len()) };
            if loaded { Ok(()) } else { Err("the `load` callback failed".into()) }
        })
    })
}
