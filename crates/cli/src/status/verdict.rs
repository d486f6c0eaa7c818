//! Whether a job needs an operator.

use std::collections::BTreeSet;

use driftsum_protocol::health::Status;

/// What is wrong now, in a few words each. Late ranks don't count, nor do those that are catching up by themselves, since
/// a healthy job may have some.
pub fn wrong(status: &Status) -> Vec<&'static str> {
    let replicas = status.replicas.as_ref();
    if replicas.is_some_and(|it| it.finished) {
        return Vec::new();
    }
    let has_slow_nic = status.slow_nics.iter().any(|nic| nic.spell.ended_s_ago.is_none());
    let followers = BTreeSet::from_iter(status.followers.iter().map(|it| it.rank));
    let findings = [
        ("not in a running job", status.problem.is_some()),
        ("stalled", status.stall.is_some() || replicas.is_some_and(|it| it.stalled)),
        ("hosts down", status.hosts.iter().any(|host| host.name.is_none())),
        ("ranks missing", status.missing.iter().any(|rank| !followers.contains(rank))),
        ("ranks hung", !status.hung_ranks.is_empty()),
        ("dead NICs", !status.dead_nics.is_empty()),
        ("impaired NICs", !status.impaired_nics.is_empty()),
        ("slow NICs", has_slow_nic),
        ("slow paths", status.slow_paths.iter().any(|path| path.spell.ended_s_ago.is_none())),
    ];
    findings.into_iter().filter_map(|(words, is_so)| is_so.then_some(words)).collect()
}
