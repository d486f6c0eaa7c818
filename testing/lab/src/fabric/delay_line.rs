//! A link with latency: two tap devices, joined by threads that hold each packet for a while. It
//! replaces a veth pair, and needs no `netem`, which many kernels lack.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use nix::libc;

use super::Namespace;
use crate::error::{Context, Error, Result};

/// Room for an offloaded batch and its headers.
const LARGEST_PACKET_BYTES: usize = 66 << 10;

/// Joins a new `port` in the caller's namespace to a new `nic` in a host's, or else in the same.
/// The threads last as long as the sandbox.
pub fn connect(
    port: &str,
    host: Option<&Namespace>,
    nic: &str,
    delay_s: f64,
    jitter_s: f64,
) -> Result<()> {
    let port = Arc::new(open_tap(port)?);
    let nic = Arc::new(host.map_or_else(|| open_tap(nic), |it| it.inside(|| open_tap(nic)))?);
    let delay = move || Duration::from_secs_f64(delay_s + jitter_s * fastrand::f64());
    carry(port.clone(), nic.clone(), delay);
    carry(nic, port, delay);
    Ok(())
}

/// Forwards packets in order. The shaper in front of `from` limits how many are held.
fn carry(from: Arc<File>, to: Arc<File>, delay: impl Fn() -> Duration + Send + 'static) {
    let (sender, on_the_way) = mpsc::channel();
    thread::spawn(move || {
        let mut packet = vec![0; LARGEST_PACKET_BYTES];
        while let Ok(length) = from.as_ref().read(&mut packet) {
            _ = sender.send((Instant::now() + delay(), packet[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        for (due, packet) in on_the_way {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            // A device that isn't up yet loses the packet, as a real one would.
            _ = to.as_ref().write(&packet);
        }
    });
}

fn open_tap(name: &str) -> Result<File> {
    let tap = File::options().read(true).write(true).open("/dev/net/tun");
    let tap = tap.explain(Error::Network, "`rtt_ms` and `jitter_ms` need /dev/net/tun")?;
    // An `ifreq`: the name, then the flags. The virtio header keeps offloaded batches whole.
    let mut request = [0u8; size_of::<libc::ifreq>()];
    let flags = (libc::IFF_TAP | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as u16;
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the first call copies one `ifreq` from and to `request`; the second takes a number.
    let failed = unsafe {
        libc::ioctl(tap.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) < 0
            || libc::ioctl(tap.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    if failed {
        return Err(std::io::Error::last_os_error()).explain(Error::Network, "making a tap");
    }
    Ok(tap)
}
