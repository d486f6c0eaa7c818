//! What the kernel knows of a NIC: the addresses by which an operator finds it, its MTU and its link's speed.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use driftsum_ipc::nics;
use driftsum_protocol::health::Hardware;

/// Those of a network interface or an RDMA port, as far as it has any.
pub fn find(name: &str) -> Hardware {
    let device = nics::device(name);
    let rdma = || Path::new("/sys/class/infiniband").join(device);
    let path = fs::canonicalize(folder(device).unwrap_or_else(rdma).join("device"));
    Hardware { mac: mac(device), pci: path.ok().and_then(|path| pci(&path)) }
}

/// What a NIC's link has negotiated, in Mbit/s.
pub fn link_speed(name: &str) -> Option<u32> {
    fs::read_to_string(folder(nics::device(name))?.join("speed")).ok()?.trim().parse().ok()
}

pub fn mtu(name: &str) -> Option<u32> {
    let socket = std::os::unix::net::UnixDatagram::unbound().ok()?;
    // SAFETY: the structure is all integers, and zeros end its name. The call writes only the MTU in it.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        let letters = request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut();
        letters.zip(name.bytes()).for_each(|(letter, byte)| *letter = byte as _);
        let status = libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &raw mut request);
        request.ifr_ifru.ifru_mtu.try_into().ok().filter(|_| status == 0)
    }
}

/// The names of all NICs, with an address or not.
pub fn names() -> Vec<String> {
    let all = nix::ifaddrs::getifaddrs().into_iter().flatten();
    let links = all.filter(|it| it.address.is_some_and(|it| it.as_link_addr().is_some()));
    links.map(|it| it.interface_name).collect()
}

/// A NIC's folder in /sys. In a network namespace, that may still show the machine's own NIC of the same name.
fn folder(device: &str) -> Option<PathBuf> {
    let folder = Path::new("/sys/class/net").join(device);
    let address = fs::read_to_string(folder.join("address")).ok()?;
    mac(device).is_none_or(|mac| mac == address.trim()).then_some(folder)
}

fn mac(device: &str) -> Option<String> {
    let links = nix::ifaddrs::getifaddrs().ok()?.filter(|it| it.interface_name == device);
    let link = links.filter_map(|it| it.address?.as_link_addr().copied()).next()?;
    let bytes = link.addr().filter(|&bytes| link.halen() == bytes.len() && bytes != [0; 6])?;
    Some(bytes.map(|byte| format!("{byte:02x}")).join(":"))
}

/// The last PCI function on a device's path. Bridges come before it, and a bus such as virtio may come after.
fn pci(path: &Path) -> Option<String> {
    let is_function = |part: &&str| part.matches([':', '.']).eq([":", ":", "."]);
    path.to_str()?.rsplit('/').find(is_function).map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pci_address_is_the_nics_and_not_a_bridges() {
        let found = |path| pci(&Path::new("/sys/devices").join(path));
        assert_eq!(found("pci0000:3a/0000:3a:00.0/0000:3b:00.1").unwrap(), "0000:3b:00.1");
        assert_eq!(found("pci0000:00/0000:00:03.0/virtio2").unwrap(), "0000:00:03.0");
        assert_eq!(found("platform/soc/1c30000.ethernet"), None);
    }

    #[test]
    fn loopback_has_no_hardware() {
        assert_eq!(find("lo").to_string(), "");
    }
}
