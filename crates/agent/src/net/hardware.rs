//! The addresses by which an operator finds a NIC in a switch's tables, and in its host's slots.

use std::fs;
use std::path::Path;

use driftsum_protocol::health::Hardware;

/// Those of a network interface or an RDMA port, as far as it has any.
pub fn find(name: &str) -> Hardware {
    let device = super::nics::device(name);
    let mac = mac(device);
    let [net, rdma] = ["net", "infiniband"].map(|it| Path::new("/sys/class").join(it).join(device));
    // In a network namespace, /sys may still show the machine's own NIC of the same name.
    let is_ours = fs::read_to_string(net.join("address"))
        .is_ok_and(|address| mac.as_ref().is_none_or(|mac| mac == address.trim()));
    let path = fs::canonicalize(if is_ours { net } else { rdma }.join("device"));
    Hardware { mac, pci: path.ok().and_then(|path| pci(&path)) }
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
