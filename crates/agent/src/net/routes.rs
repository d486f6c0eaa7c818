//! Asks the kernel's routing tables, as `ip route get` does. No packet is sent.
//!
//! This is one fixed request, and one number in its answer, which is less code than driving a netlink crate.

use std::net::IpAddr;

use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};

/// A `rtmsg`.
const HEAD_BYTES: usize = 12;

/// Asks for the table's own entry. Without it, any address counts as a neighbour of a NIC that is asked about.
const RTM_F_FIB_MATCH: u32 = 0x2000;

/// The index of the NIC by which a packet with these addresses leaves.
pub fn nic_for(from: IpAddr, to: IpAddr) -> Option<u32> {
    let answer = ask(from, to, None)?;
    let mut attributes = answer.get(HEAD_BYTES..)?;
    while let Some((&[a, b, c, d], value)) = attributes.split_first_chunk() {
        if u16::from_ne_bytes([c, d]) == libc::RTA_OIF {
            return value.first_chunk().copied().map(u32::from_ne_bytes);
        }
        let len = usize::from(u16::from_ne_bytes([a, b]));
        attributes = attributes.get(len.max(4).next_multiple_of(4)..)?;
    }
    None
}

/// Whether some route leads from this NIC to `to`, even if the kernel prefers another.
pub fn leads_to(nic: u32, from: IpAddr, to: IpAddr) -> bool {
    ask(from, to, Some(nic)).is_some()
}

/// The kernel's answer, if it has found a route.
fn ask(from: IpAddr, to: IpAddr, nic: Option<u32>) -> Option<Vec<u8>> {
    let (family, from, to) = match (from, to) {
        (IpAddr::V4(a), IpAddr::V4(b)) => (libc::AF_INET, a.octets().to_vec(), b.octets().to_vec()),
        (IpAddr::V6(a), IpAddr::V6(b)) => (libc::AF_INET6, a.octets().into(), b.octets().into()),
        _ => return None,
    };
    let bits = 8 * to.len() as u8;
    let mut body = vec![family as u8, bits, bits, 0, 0, 0, 0, 0];
    body.extend(nic.map_or(0, |_| RTM_F_FIB_MATCH).to_ne_bytes());
    let nic = nic.map(|index| (libc::RTA_OIF, index.to_ne_bytes().to_vec()));
    for (kind, value) in [(libc::RTA_DST, to), (libc::RTA_SRC, from)].into_iter().chain(nic) {
        body.extend([4 + value.len() as u16, kind].map(u16::to_ne_bytes).as_flattened());
        body.extend(value);
    }
    let (kind, answer) = ask_kernel(None, libc::RTM_GETROUTE, body)?;
    (kind == libc::RTM_NEWROUTE).then_some(answer)
}

/// Makes one netlink request. Returns the answer's kind and body.
pub fn ask_kernel(protocol: Option<Protocol>, kind: u16, body: Vec<u8>) -> Option<(u16, Vec<u8>)> {
    let mut request = (16 + body.len() as u32).to_ne_bytes().to_vec();
    let kind_and_flags = [kind, libc::NLM_F_REQUEST as u16];
    request.extend(kind_and_flags.map(u16::to_ne_bytes).as_flattened());
    request.extend([0; 8].into_iter().chain(body));

    let socket =
        net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, protocol);
    let (socket, mut answer) = (socket.ok()?, vec![0; 1024]);
    net::send(&socket, &request, SendFlags::empty()).ok()?;
    // The kernel has answered by the time that `send` returns.
    let (len, _) = net::recv(&socket, &mut answer[..], RecvFlags::DONTWAIT).ok()?;
    answer.truncate(len);
    let (head, body) = answer.split_at_checked(16)?;
    Some((u16::from_ne_bytes([head[4], head[5]]), body.to_vec()))
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    #[test]
    fn loopback_is_reached_by_the_first_nic_and_only_from_its_own_family() {
        let here = Ipv4Addr::LOCALHOST.into();
        assert_eq!(super::nic_for(here, here), Some(1));
        assert_eq!(super::nic_for(Ipv6Addr::LOCALHOST.into(), here), None);
    }
}
