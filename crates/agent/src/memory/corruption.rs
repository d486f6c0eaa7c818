//! Turns corrupt memory into a crash of the agent, which the job survives.
//!
//! Every value has a CRC from its making. Whoever uses its bytes last compares them with it, after that use:
//!
//! | use | who checks |
//! |---|---|
//! | an operand of a sum | the thread that adds, before anything can read the sum |
//! | a frame's payload | the receiver, who hangs up if it is wrong. The sender then checks its own: see [`suspect_all`] |
//! | a slice of a result | the rank, against the CRCs that were recorded as the slices were stored |
//! | the same, if it goes straight to a rank's array, or lands as it is read | the thread that stores it there |
//!
//! A rank's input is also checked each time that it is sent or stored, since the rank's checksums are not of slices.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use driftsum_ipc::checksum::{CHANGED_INPUT_EXIT_CODE, CORRUPT_EXIT_CODE};

static SUSPICIONS: AtomicU32 = AtomicU32::new(0);

/// Which bytes no longer have their CRC.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// An input that the program itself can write to.
    SharedArray,
    /// An input that only the library writes to.
    CopyOfInput,
    /// A frame that has arrived, or a sum.
    Value,
    /// A result, according to a rank.
    Result,
}

/// Has every value that exists now checked before it is next sent. It is called when a lane breaks, since the cause may be
/// a corrupt payload, which would otherwise be sent and refused for ever.
pub fn suspect_all() {
    SUSPICIONS.fetch_add(1, Ordering::Relaxed);
}

/// How often [`suspect_all`] has been called.
pub(super) fn suspicions() -> u32 {
    SUSPICIONS.load(Ordering::Relaxed)
}

/// Ends the process. Other threads run on while the log is written, but whatever needs this thread's work waits for it.
pub fn stop(damage: Damage) -> ! {
    if cfg!(test) {
        panic!("damaged: {damage:?}");
    }
    if cfg!(fuzzing) {
        // Unlike a panic, this is no finding.
        std::panic::resume_unwind(Box::new(damage));
    }
    // Several threads may find damage at once, and one line is enough.
    static FINDER: Mutex<()> = Mutex::new(());
    let _first = FINDER.lock();
    let corrupt = |what| {
        tracing::error!(
            "memory is corrupt: {what} no longer has its checksum. The agent ends, so that no rank \
             gets a wrong result. Test this host's memory"
        );
        CORRUPT_EXIT_CODE
    };
    let code = match damage {
        Damage::CopyOfInput => corrupt("the copy of a rank's input"),
        Damage::Value => corrupt("a sum or a frame that the agent holds"),
        Damage::Result => corrupt("a result in shared memory"),
        Damage::SharedArray => {
            tracing::error!(
                "a shared array changed while its call was in flight. The agent ends, so that no rank \
                 gets a wrong result. If the program left the array alone, test this host's memory"
            );
            CHANGED_INPUT_EXIT_CODE
        }
    };
    crate::log::flush();
    // SAFETY: it only ends the process, and runs no handlers that other threads could disturb.
    unsafe { libc::_exit(code.into()) }
}

#[cfg(test)]
mod array_tests;
#[cfg(test)]
mod tests;
