//! This test measures its whole process, so it must be the only one in this file.
#![cfg(target_env = "gnu")]

use driftsum_agent::memory::{Block, free_idle_blocks};

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

#[test]
fn blocks_that_the_pool_has_freed_go_back_to_the_kernel() {
    let frame = vec![1; 256 << 10];
    // Once glibc has unmapped a block, it takes smaller ones from its heap.
    drop(std::hint::black_box(Block::new(1 << 20)));
    free_idle_blocks();
    let before = resident_mib();
    let mut blocks = Vec::from_iter((0..200).map(|_| Block::copy_of(&frame)));
    // A heap shrinks only from its top.
    let _newest = std::hint::black_box(blocks.pop());
    drop(blocks);
    free_idle_blocks();
    assert!(resident_mib() < before + 8);
}
