//! Estimates how much more memory this process can use. Linux overcommits shared memory and kills a process later, so we
//! check before allocating.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::{fs, io};

use rustix::process::{Pid, Resource, getrlimit};

use crate::Segment;

/// A process takes at most `available / this` before it checks again, since the host's other processes are allocating
/// too.
pub const SHARE: u64 = 64;

/// The margin left free for frames and sockets is `min(buffer bytes, this)`.
pub const MARGIN_BYTES: u64 = 128 << 20;

/// The reservations of the agent to which this process last connected.
static AGENTS_RESERVATIONS: Mutex<Weak<Reservations>> = Mutex::new(Weak::new());

/// How many bytes an agent has reserved for results, and not yet written. The kernel counts them as free, so the agent
/// tells its ranks, in a segment of one word.
#[derive(Debug)]
pub struct Reservations(pub Segment);

impl Reservations {
    /// The agent's end.
    pub fn create() -> io::Result<Reservations> {
        Segment::create_sparse(size_of::<u64>() as u64).map(Reservations)
    }

    /// A rank's end. Until it is dropped, the agent's reserved bytes don't count as available to this process.
    pub fn respect(segment: Segment) -> Arc<Reservations> {
        let it = Arc::new(Reservations(segment));
        *AGENTS_RESERVATIONS.lock().unwrap_or_else(PoisonError::into_inner) = Arc::downgrade(&it);
        it
    }

    /// For the agent.
    pub fn set(&self, bytes: u64) {
        self.word().store(bytes, Ordering::Relaxed);
    }

    fn word(&self) -> &AtomicU64 {
        // SAFETY: a segment has at least one page, and all access is atomic. A relaxed load works on a read-only page.
        unsafe { AtomicU64::from_ptr(self.0.as_ptr().cast()) }
    }
}

/// How much must be available for buffers of so many bytes.
pub fn with_margin(bytes: u64) -> u64 {
    bytes.saturating_add(bytes.min(MARGIN_BYTES))
}

/// What this process could still take.
pub fn available_bytes() -> u64 {
    let agents = AGENTS_RESERVATIONS.lock().unwrap_or_else(PoisonError::into_inner).upgrade();
    let reserved = agents.map_or(0, |it| it.word().load(Ordering::Relaxed));
    unused_bytes().saturating_sub(reserved)
}

/// The least of what the machine and each enclosing control group have left, as far as can be told.
fn unused_bytes() -> u64 {
    // A fuzzer is steered by the branches that an input takes, so those must not depend on the machine.
    if cfg!(fuzzing) {
        return 16 << 30;
    }
    let machine = field(Path::new("/proc/meminfo"), "MemAvailable:").map(|kib| kib << 10);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    groups.lines().filter_map(left_in_hierarchy).chain(machine).min().unwrap_or(u64::MAX)
}

/// Whether the kernel refuses to overcommit, so that touching an unreserved page can raise SIGBUS.
pub fn is_strict() -> bool {
    number(Path::new("/proc/sys/vm/overcommit_memory")) == Some(2)
}

/// Whether `ulimit -d` is set. It counts all of a private mapping, written or not, and no shared one.
pub fn limits_private_memory() -> bool {
    getrlimit(Resource::Data).current.is_some()
}

/// How many more addresses this process may map. `None` if unused ones cost nothing, so that a segment may be far larger
/// than the part of it that is used.
pub fn available_addresses() -> Option<u64> {
    let Some(limit) = getrlimit(Resource::As).current else {
        return (is_strict() || getrlimit(Resource::Fsize).current.is_some()).then_some(u64::MAX);
    };
    let mapped_kib = field(Path::new("/proc/self/status"), "VmSize:").unwrap_or(0);
    Some(limit.saturating_sub(mapped_kib << 10))
}

/// How many more addresses another process may map, if it has a limit.
pub fn addresses_of(process: Pid) -> Option<u64> {
    let folder = Path::new("/proc").join(process.as_raw_nonzero().to_string());
    let limit = field(&folder.join("limits"), "Max address space")?;
    Some(limit.saturating_sub(field(&folder.join("status"), "VmSize:")? << 10))
}

fn left_in_hierarchy(line: &str) -> Option<u64> {
    let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
    let (root, limit, usage, prefix) = match controllers {
        "" => ("/sys/fs/cgroup", "memory.max", "memory.current", ""),
        "memory" => {
            ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_")
        }
        _ => return None,
    };
    let left = |group: &Path| {
        let group = Path::new(root).join(group);
        let (limit, usage) = (number(&group.join(limit))?, number(&group.join(usage))?);
        let cached = |list| field(&group.join("memory.stat"), &format!("{prefix}{list}_file "));
        let reclaimable = cached("active").unwrap_or(0) + cached("inactive").unwrap_or(0);
        Some(limit.saturating_sub(usage.saturating_sub(reclaimable)))
    };
    Path::new(group).ancestors().filter_map(left).min()
}

fn number(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

fn field(file: &Path, name: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
