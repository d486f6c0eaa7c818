//! Lanes whose packets overtake each other, as they do on the several connections of a fast lane.

use super::*;
use crate::faults::Family;

const OVERTAKING: Duration = Duration::from_millis(2);

#[test]
fn every_promise_holds_under_any_fault() {
    let families = [Family::Plain, Family::Training, Family::Exchanges, Family::Racks];
    for seed in families.into_iter().flat_map(|family| family.seeds(0..SEEDS / 2)) {
        let run = run_adjusted(seed, None, |case| case.cluster.overtaking = OVERTAKING);
        if let Err(violation) = run.outcome {
            panic!("\nbroken: {:?} in a regression case\nseed {seed}: {violation}", violation.rule);
        }
    }
}

/// A later message has been acknowledged, and an earlier one is lost with the lane. It must be sent again.
#[test]
fn a_lane_breaks_with_an_overtaken_message_on_its_way() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2]], 0);
        case.cluster.overtaking = 5 * OVERTAKING;
        case.cluster.settings.max_slowdown = None;
        let reset = |round| PlannedFault {
            delay: 10 * OVERTAKING,
            ..planned(Kind::Reset, Trigger::Round(round), ms(10))
        };
        case.schedule = (1..4).map(reset).collect();
    })
    .reach(&["a lane goes down with a packet held up"]);
}
