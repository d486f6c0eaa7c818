//! The protocol's processor time for one frame, at both ends: `cargo bench -p driftsum-sim --bench frames`.

use divan::Bencher;
use driftsum_sim::frames::{Job, Shape};

#[divan::bench(args = [1, 80, 1000, 4000], sample_size = 50_000, sample_count = 20)]
fn calls_a_group(bencher: Bencher, calls: u64) {
    time_frames(bencher, Shape { calls, ..Shape::SHARDS });
}

#[divan::bench(args = [1, 8, 64], sample_size = 50_000, sample_count = 20)]
fn groups_a_host(bencher: Bencher, groups: u32) {
    time_frames(bencher, Shape { groups, ..Shape::SHARDS });
}

#[divan::bench(args = [2, 8, 32, 128, 512], sample_size = 50_000, sample_count = 20)]
fn hosts(bencher: Bencher, hosts: u32) {
    time_frames(
        bencher,
        Shape { hosts, groups: 1, calls: 8, call_bytes: 3_500_000, ..Shape::SHARDS },
    );
}

/// A call of one frame has nothing to share its own cost with.
#[divan::bench(args = [16_384, 200_000, 3_500_000], sample_size = 50_000, sample_count = 20)]
fn bytes_a_call(bencher: Bencher, call_bytes: u64) {
    time_frames(bencher, Shape { call_bytes, ..Shape::SHARDS });
}

fn time_frames(bencher: Bencher, shape: Shape) {
    let mut job = Job::start(shape);
    bencher.bench_local(|| job.deliver_frame());
}

fn main() {
    divan::main();
}
