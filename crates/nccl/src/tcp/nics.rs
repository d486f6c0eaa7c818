//! The NICs that the plugin for TCP offers.

use std::ffi::{CString, c_int};
use std::net::IpAddr;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use driftsum_ipc::nics::is_public;
use driftsum_ipc::variables::given;

const VARIABLE: &str = "NCCL_SOCKET_IFNAME";
/// For a NIC that doesn't tell its speed.
const USUAL_MBIT_PER_S: c_int = 10_000;

pub struct Nic {
    pub name: CString,
    pub address: IpAddr,
    pub pci_path: Option<CString>,
    pub mbit_per_s: c_int,
}

pub fn list() -> Result<Vec<Nic>, String> {
    let mut nics = crate::interfaces().map_err(|it| format!("cannot list the NICs: {it}"))?;
    match given(VARIABLE) {
        Some(filter) => nics.retain(|nic| allows(&filter, &nic.name)),
        None if nics.iter().all(crate::is_local) => nics.retain(|nic| nic.is_loopback()),
        None => {
            nics.retain(|nic| !crate::is_local(nic));
            if !nics.iter().all(|nic| is_public(nic.ip())) {
                nics.retain(|nic| !is_public(nic.ip()));
            }
        }
    }
    if nics.is_empty() {
        return Err(format!("no NIC with an address matches {VARIABLE}"));
    }
    let describe = |nic: &if_addrs::Interface| {
        let folder = Path::new("/sys/class/net").join(&nic.name);
        let speed = std::fs::read_to_string(folder.join("speed")).unwrap_or_default();
        let device = folder.join("device").canonicalize().ok();
        Nic {
            name: CString::new(nic.name.clone()).unwrap_or_default(),
            address: nic.ip(),
            pci_path: device.and_then(|path| CString::new(path.into_os_string().into_vec()).ok()),
            mbit_per_s: speed.trim().parse().ok().filter(|&it| it > 0).unwrap_or(USUAL_MBIT_PER_S),
        }
    };
    Ok(nics.iter().map(describe).collect())
}

/// Messages are plain text, so they reach another host by a public address only if the user has chosen the NICs.
pub fn check_path(ours: IpAddr, theirs: IpAddr, nics: &[Nic]) -> Result<(), String> {
    let is_here = nics.iter().any(|nic| nic.address == theirs);
    if is_here || !(is_public(ours) || is_public(theirs)) || given(VARIABLE).is_some() {
        return Ok(());
    }
    Err(format!(
        "the path from {ours} to {theirs} is public, and messages are not encrypted. To use it all \
         the same, name its NIC in {VARIABLE}"
    ))
}

/// As NCCL reads the variable: prefixes, or whole names after `=`, and all but those after `^`.
fn allows(filter: &str, name: &str) -> bool {
    let (excludes, filter) = filter.strip_prefix('^').map_or((false, filter), |it| (true, it));
    let matches = match filter.strip_prefix('=') {
        Some(names) => names.split(',').any(|it| it == name),
        None => filter.split(',').any(|it| !it.is_empty() && name.starts_with(it)),
    };
    matches != excludes
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_public_path_is_refused() {
        let [ours, private, public] =
            ["10.0.0.1", "10.0.0.2", "203.0.113.1"].map(|it| it.parse().unwrap());
        assert!(super::check_path(ours, private, &[]).is_ok());
        assert!(super::check_path(ours, public, &[]).is_err());
    }

    #[test]
    fn a_filter_has_prefixes_or_names_and_may_exclude() {
        let filters = ["eth", "ib,eth1", "=eth1", "^eth1", "^=eth1", "ib,"];
        let verdicts = filters.map(|filter| super::allows(filter, "eth10"));
        assert_eq!(verdicts, [true, true, false, false, true, false]);
    }
}
