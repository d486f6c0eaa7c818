//! Turns a seed into a small job with `max_slowdown`, and calls that are large enough to show a link's speed.

use std::time::Duration;

use driftsum_protocol::{Collective, DataType, Op, Signature};
use driftsum_simnet::Rng;

use super::cuts;
use super::draw::{Case, Kind, PlannedFault, Trigger};
use crate::program::{Planned, Round};

/// Some links are slow, lossy or dead, mildly or badly, and blips come on top. Only a badly hit host may step out.
pub fn draw(rng: &mut Rng) -> Case {
    let mut case = draw_blips(rng);
    // Slower NICs keep the number of steps down.
    case.cluster.topology.nic_bytes_per_s.fill(rng.log_uniform(5_000_000, 50_000_000) as f64);
    for fault in case.schedule.iter_mut().step_by(4) {
        use Kind::*;
        fault.kind = rng.pick(&[SlowNic, SlowNic, SlowNic, SlowPath, Delay, Loss, DeadRail]);
        fault.length = Some(rng.micros(1_000_000, 8_000_000));
    }
    case
}

/// Every link is healthy but for short cuts and pauses. No host may step out.
pub fn draw_blips(rng: &mut Rng) -> Case {
    let mut case = cuts::draw(rng);
    let Case { cluster, program, schedule } = &mut case;
    cluster.settings.max_slowdown = Some(rng.pick(&[1.5, 2.0, 3.0]));
    cluster.settings.patience = Duration::from_secs(5);
    cluster.topology.jitter = rng.micros(1, 500);
    let (collective, count) = (Collective::AllReduce(Op::Sum), rng.log_uniform(20_000, 200_000));
    let signature = Signature::new(collective, DataType::F32, count);
    let calls = vec![Planned { group: 0, signature, mismatch: None }];
    program.cycle = vec![Round { calls, window: 1, after: Vec::new() }];
    (program.compute, program.copy_chunk_bytes) = (rng.micros(1, 30_000), 1 << 20);
    let planned = |number| {
        let trigger = match number {
            0 => Trigger::Round(6),
            _ => rng.pick(&[Trigger::PreviousBegins, Trigger::PreviousEnds]),
        };
        let kind = rng.pick(&[Kind::Isolation, Kind::PauseHost]);
        let (delay, length) = (rng.micros(100, 30_000), Some(rng.micros(10_000, 600_000)));
        PlannedFault { kind, trigger, delay, length, host: None, rank: None }
    };
    *schedule = (0..10).map(planned).collect();
    case
}
