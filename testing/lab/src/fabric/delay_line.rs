//! A link with latency: two tap devices, joined by threads that hold each packet for a while. It
//! replaces a veth pair, and needs no `netem`, which many kernels lack.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use nix::libc;

use super::kernel::Kernel;
use super::{Namespace, host_at};
use crate::error::{Context, Error, Result};

/// Room for an offloaded batch and its headers.
const LARGEST_PACKET_BYTES: usize = 66 << 10;
/// Where a packet has its sender's address: after the virtio header, Ethernet's, and 12 bytes of IP's.
const SOURCE_OFFSET: usize = 10 + 14 + 12;

/// One direction of a link.
#[derive(Clone, Default)]
pub struct Line {
    pub delay_s: f64,
    pub jitter_s: f64,
    /// A further delay, by the host that sent the packet. It lets one sender's packets pass another's.
    pub sender_delays: Vec<Duration>,
    /// That of the host at one end. No packet passes while it is stopped.
    pub kernel: Option<Arc<Kernel>>,
    /// The bytes a second at which the packets that it has held then leave, if not all at once.
    pub catching_up_rate: Option<f64>,
}

/// Joins a new `port` in the caller's namespace to a new `nic` in a host's, or else in the same.
/// The threads last as long as the sandbox.
pub fn connect(
    port: &str,
    host: Option<&Namespace>,
    nic: &str,
    [to_nic, to_port]: [Line; 2],
) -> Result<()> {
    let port = Arc::new(open_tap(port)?);
    let nic = Arc::new(host.map_or_else(|| open_tap(nic), |it| it.inside(|| open_tap(nic)))?);
    to_nic.carry(port.clone(), nic.clone());
    to_port.carry(nic, port);
    Ok(())
}

impl Line {
    /// If not, a veth will do.
    pub fn holds_packets(&self) -> bool {
        self.delay_s + self.jitter_s > 0.0
            || !self.sender_delays.is_empty()
            || self.kernel.is_some()
    }

    /// The shaper in front of `from` limits how many packets are held.
    fn carry(self, from: Arc<File>, to: Arc<File>) {
        let (sender, on_the_way) = mpsc::channel();
        let line = self.clone();
        thread::spawn(move || {
            let (mut packet, mut due) = (vec![0; LARGEST_PACKET_BYTES], Instant::now());
            while let Ok(length) = from.as_ref().read(&mut packet) {
                let delay = Duration::from_secs_f64(line.delay_s + line.jitter_s * fastrand::f64());
                let lag = line.kernel.as_ref().map_or(Duration::ZERO, |kernel| kernel.lag());
                due = due.max(Instant::now() + delay + lag);
                let packet = packet[..length].to_vec();
                _ = sender.send((due + line.sender_delay(&packet), packet));
            }
        });
        thread::spawn(move || self.deliver(&on_the_way, &to));
    }

    fn sender_delay(&self, packet: &[u8]) -> Duration {
        let source = packet.get(SOURCE_OFFSET..).and_then(|rest| rest.first_chunk::<4>());
        let delay = source.and_then(|&source| self.sender_delays.get(host_at(source.into())?));
        delay.copied().unwrap_or_default()
    }

    fn deliver(&self, on_the_way: &Receiver<(Instant, Vec<u8>)>, mut to: &File) {
        // By when each is due, and then by its number.
        let (mut waiting, mut numbers) = (BTreeMap::new(), 0u64..);
        // While packets that the kernel has held are leaving, when the next one may.
        let mut free_at = Instant::now();
        loop {
            let due = waiting.first_key_value().map(|((due, _), _)| free_at.max(*due));
            let wait = due.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
            // Without delays by sender, no later packet can be due sooner.
            if due.is_some() && self.sender_delays.is_empty() {
                thread::sleep(wait);
            } else if let Ok((due, packet)) = on_the_way.recv_timeout(wait) {
                waiting.insert((due, numbers.next()), packet);
                continue;
            }
            let Some(((due, _), packet)) = waiting.pop_first() else { return };
            if self.kernel.as_ref().is_some_and(|kernel| kernel.wait_until_running()) {
                free_at = Instant::now();
            }
            if let Some(rate) = self.catching_up_rate.filter(|_| free_at > due) {
                free_at += Duration::from_secs_f64(packet.len() as f64 / rate);
            }
            // A device that isn't up yet loses the packet, as a real one would.
            _ = to.write(&packet);
        }
    }
}

fn open_tap(name: &str) -> Result<File> {
    let tap = File::options().read(true).write(true).open("/dev/net/tun");
    let tap = tap.explain(Error::Network, "delays and stolen time need /dev/net/tun")?;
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
