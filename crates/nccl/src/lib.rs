//! `libnccl-net-driftsum.so`: a network plugin for NCCL that wraps another, and takes messages round a slow or dead NIC.
//!
//! The rules are in [`driftsum_detour`]. This crate only drives them.
//!
//! | module | holds |
//! |---|---|
//! | [`check`] | `driftsum nccl-check` |
//! | `exports` | the tables that NCCL looks for, in versions 10 to 12 |
//! | `plugin` | one process's connections, and the thread that attends to them while NCCL doesn't |
//! | `connection` | a sender or a receiver, with its lanes and its line to the peer |
//! | `control` | authenticated notes over UDP |
//! | `lanes`, `opening` | the wrapped plugin's connections, and the threads that open, probe and close them |
//! | `inner` | the wrapped plugin, whatever its version |
//! | `tcp` | a plugin to wrap, for clusters that have none |
//! | `abi` | NCCL's types |

mod abi;
pub mod check;
mod connection;
mod control;
mod exports;
mod fused;
mod gpu;
mod inner;
mod lanes;
mod opening;
mod plugin;
mod tcp;

use std::fmt::Display;
use std::io::Write;
use std::sync::{Mutex, MutexGuard};

use driftsum_detour::Time;
use driftsum_ipc::Token;
use driftsum_ipc::variables::given;
pub use inner::INNER_VARIABLE;
use rustix::time::{ClockId, clock_gettime};

/// The plugin's name. With `NCCL_NET` set to it, NCCL fails where it would else fall back on its own transports.
pub const NAME: &std::ffi::CStr = c"Detour";

/// All of a host's processes read the same time from this clock.
fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    Time::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn token() -> Token {
    let variable = |name| given(name).unwrap_or_default();
    Token::new(variable("DRIFTSUM_TOKEN")).for_job(variable("DRIFTSUM_JOB"))
}

/// Writes a line to standard error. NCCL's own log is off by default, and its error codes carry no reason.
fn say(line: impl Display) {
    let _ = std::io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Says why something has failed, and passes its error code on.
fn explain(code: abi::Code, reason: impl Display) -> abi::Code {
    say(format_args!("driftsum's plugin for NCCL: {reason}"));
    code
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread has panicked")
}

/// This host's addresses that other hosts may reach, one for each NIC and IPv4 if it has both. Loopback comes last.
fn interfaces() -> std::io::Result<Vec<if_addrs::Interface>> {
    let mut nics = if_addrs::get_if_addrs()?;
    nics.retain(|nic| nic.ip().is_ipv4() || !nic.is_link_local());
    nics.sort_by_key(|it| (it.is_loopback(), it.name.len(), it.name.clone(), it.ip().is_ipv6()));
    nics.dedup_by(|a, b| a.name == b.name);
    Ok(nics)
}

/// Whether an interface is of a kind that leads to no other host.
fn is_local(nic: &if_addrs::Interface) -> bool {
    nic.is_loopback() || ["docker", "virbr"].iter().any(|it| nic.name.starts_with(it))
}
