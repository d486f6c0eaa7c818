//! This test limits its whole process, so it must be the only one in this file.
#![cfg(target_env = "gnu")]

use driftsum_agent::memory::{Block, HostMemory, free_idle_blocks};
use driftsum_protocol::Memory;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const HELD_BYTES: usize = 384 << 20;

fn limit_addresses(more_bytes: u64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmSize:")).unwrap();
    let mapped = line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10;
    let limit = Rlimit { current: Some(mapped + more_bytes), ..getrlimit(Resource::As) };
    setrlimit(Resource::As, limit).unwrap();
}

#[test]
fn idle_blocks_of_one_size_make_room_for_those_of_another() {
    limit_addresses(640 << 20);
    let mut in_use = Vec::new();
    for size in [64 << 10, 32 << 10, 16 << 10] {
        let mut blocks = Vec::from_iter((0..HELD_BYTES / size).map(|_| Block::new(size)));
        // A few blocks stay, so the heap keeps its addresses when the others are freed.
        let mut nth = 0..;
        blocks.retain(|_| nth.next().unwrap() % 100 == 0);
        in_use.push(blocks);
    }
    free_idle_blocks();
    assert!(HostMemory::default().reserve_windows(256 << 20));
}
