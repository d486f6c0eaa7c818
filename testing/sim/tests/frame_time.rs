//! A frame costs the protocol little more processor time in a huge job than in a small one.

use std::time::Duration;

use driftsum_sim::frames::{Job, Shape};
use rustix::time::{ClockId, clock_gettime};

/// Enough for every timer that runs ten times a second to have its share.
const FRAMES: u32 = 10_000;
const SAMPLES: usize = 21;

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn time_a_frame(job: &mut Job) -> Duration {
    job.wake_all();
    let before = thread_time();
    (0..FRAMES).for_each(|_| job.deliver_frame());
    (thread_time() - before) / FRAMES
}

/// One set of 8 hosts does the same work in both jobs. Only the thread's own time counts, and each sample is compared with
/// the one just before it, so other work on the machine slows both alike.
#[test]
fn a_frame_costs_about_the_same_at_128_ranks_and_at_16384() {
    let mut jobs = [16, 2048]
        .map(|hosts| Job::start(Shape { idle_hosts: hosts - 8, rails: 2, ..Shape::SHARDS }));
    let mut samples = [(); SAMPLES].map(|()| jobs.each_mut().map(time_a_frame));
    let ratio = |&[small, large]: &[Duration; 2]| large.div_duration_f64(small);
    samples.sort_by(|a, b| ratio(a).total_cmp(&ratio(b)));
    let median = &samples[SAMPLES / 2];
    println!("a frame takes {median:?}: a ratio of {:.2}", ratio(median));
    assert!(ratio(median) <= 1.5, "something visits every rank, host or lane for each frame");
}
