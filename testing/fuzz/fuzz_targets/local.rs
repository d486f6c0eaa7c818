//! Any datagrams and descriptors from a rank. Every input that comes out must be readable from end to end.
#![no_main]

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;

use driftsum_agent::memory::HostMemory;
use driftsum_agent::memory::corruption::Damage;
use driftsum_agent::ranks::RankConnection;
use driftsum_ipc::{Segment, split};
use driftsum_protocol::Memory;
use driftsum_protocol::local::{FeedRequest, Request};
use rustix::net::{self, AddressFamily, SendAncillaryMessage, SendFlags, SocketFlags, SocketType};

/// A proper segment's descriptor, and one that is no segment at all.
static DESCRIPTORS: LazyLock<[OwnedFd; 2]> = LazyLock::new(|| {
    let (near, far) = socket_pair();
    let ((mut sender, _), (_, mut receiver)) = (split(near), split(far));
    sender.push_segment(&(), &Segment::create(100).unwrap());
    sender.flush(None).unwrap();
    receiver.read().unwrap();
    [receiver.take_descriptor().unwrap(), std::fs::File::open("/dev/zero").unwrap().into()]
});

fn socket_pair() -> (OwnedFd, OwnedFd) {
    net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::empty(), None).unwrap()
}

libfuzzer_sys::fuzz_target!(|datagrams: Vec<(bool, u8, &[u8])>| {
    // A wrong checksum, or a rank's word that its result is bad, rightly ends the agent.
    if let Err(cause) = std::panic::catch_unwind(|| feed(datagrams)) {
        assert!(cause.is::<Damage>());
    }
});

fn feed(datagrams: Vec<(bool, u8, &[u8])>) {
    let (rank, agent) = socket_pair();
    let (mut connection, mut memory) = (RankConnection::new(agent), HostMemory::default());
    for (with_length, descriptor, bytes) in datagrams {
        let rights = DESCRIPTORS.get(usize::from(descriptor % 4)).map(AsFd::as_fd);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = net::SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(rights.as_slice()));
        let length = (bytes.len() as u32).to_le_bytes();
        let parts = [IoSlice::new(if with_length { &length } else { &[] }), IoSlice::new(bytes)];
        net::sendmsg(&rank, &parts, &mut control, SendFlags::empty()).unwrap();

        let Ok(true) = connection.receiver.read() else { return };
        loop {
            match connection.next_request() {
                Ok(Some(
                    Request::Call { input, .. }
                    | Request::Feed(FeedRequest::Offer { bytes: Some(input), .. }),
                )) => {
                    let all = memory.read(&input, 0..memory.input_bytes(&input));
                    assert!(all.bytes().iter().all(|&byte| byte == 0));
                }
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(_) => return,
            }
        }
    }
}
