//! Linux refuses to pass a descriptor while its user has over `ulimit -n` in flight. This test has a process to
//! itself, since it gives up root, which is exempt.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{Resource, Rlimit, setrlimit};

#[test]
fn descriptors_beyond_the_users_limit_wait_their_turn() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), maximum: Some(64) }).unwrap();
    // SAFETY: it takes no pointer. It fails for a user that is ordinary already.
    unsafe { libc::setuid(61_234) };
    let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
    let (near, far) = socketpair(family, kind, SocketFlags::CLOEXEC, None).unwrap();
    let ((mut sender, _), (_, mut receiver)) =
        (driftsum_ipc::split(near), driftsum_ipc::split(far));
    let file = Arc::new(OwnedFd::from(std::io::pipe().unwrap().0));
    (0..200u32).for_each(|number| sender.push_descriptor(&number, file.clone()));
    for number in 0..200u32 {
        sender.flush(Some(Duration::ZERO)).unwrap();
        assert_eq!(receiver.receive(Some(Duration::ZERO)).unwrap(), Some(number));
        receiver.take_descriptor().unwrap();
    }
}
