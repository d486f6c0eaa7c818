//! Messages that search for a host that no chain of lanes reaches.

use super::*;
use crate::faults::Family;

/// A message that is overdue is sent again on another rail, and relays pass on both copies. If each search began with all
/// the copies of the last, they would multiply until the hosts did nothing else.
///
/// No relay is sought for a host that has missed the latest liveness round. So a search lasts only if the cut comes in the
/// middle of a round, as this family's cuts often do.
#[test]
fn copies_do_not_multiply_among_hosts_that_are_cut_off() {
    run_regression_from(Family::Cuts.first_seed(), &[], |case| {
        let topology = &mut case.cluster.topology;
        topology.rails = 2;
        topology.nic_bytes_per_s = vec![topology.nic_bytes_per_s[0]; 2 * case.cluster.hosts.len()];
    })
    .reach(&["copies of a relayed message have come back"]);
}
