//! Faults that are known, and not yet fixed. Each test passes for as long as its fault shows, so that CI lists it. Whoever
//! fixes one turns its test into a regression case.

use super::*;

/// A packet counts as a sign of life only when all of it has arrived. A NIC that suddenly slows to 40 KB/s takes longer
/// than this `patience` over the frames that are already queued, so its host is evicted, though it is sending all along.
/// In a few runs the step also stands still for over 1.6 s after the NIC has recovered, which has not been traced.
#[test]
fn still_open_a_host_whose_frames_take_longer_than_patience_is_evicted() {
    let evicts = |seed| {
        let run = run_adjusted(seed, None, |case| {
            reshape(case, &[&[0], &[1], &[2], &[3], &[4]], 1);
            case.cluster.topology.nic_bytes_per_s.fill(2e6);
            case.program.cycle[0].calls[0].signature.count = 100_000;
            (case.program.compute, case.program.copy_chunk_bytes) = (Duration::ZERO, 1 << 20);
            case.cluster.settings.patience = Duration::from_millis(500);
            case.schedule = vec![at_once(Kind::SlowNic, 1, ms(3000))];
        });
        let Err(violation) = run.outcome else { return false };
        let is_evicted = violation.detail.ends_with("evicts host 1");
        assert!(
            is_evicted || violation.detail.contains("stands still"),
            "seed {seed}: {violation}"
        );
        is_evicted
    };
    let evictions = (0..SEEDS).filter(|&seed| evicts(seed)).count();
    assert!(evictions > 0, "the fault no longer shows");
}
