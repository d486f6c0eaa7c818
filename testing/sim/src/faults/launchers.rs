//! Puts launchers and spares into a job, and draws the family of jobs that lose half of their hosts or all agents at once.

use std::time::Duration;

use driftsum_protocol::Host;
use driftsum_simnet::Rng;

use super::draw::{Case, Kind, PlannedFault, Reach, Trigger};
use super::training;
use crate::rank::Exception;
use crate::world::Launchers;

/// A launcher that holds nothing, and hears of no job, exits after `timeout`. Runs wait for that.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Longer than any run.
const NEVER: Duration = Duration::from_secs(3600);

/// Starts a case's ranks by launchers, with up to three spares. A hostfile can only give each host consecutive ranks.
pub fn mix_in(case: &mut Case, rng: &mut Rng) {
    if !case.cluster.hosts.concat().is_sorted() {
        return;
    }
    let patience = case.cluster.settings.patience;
    let restarts_job = rng.chance(75);
    let launchers = Launchers {
        spares: rng.pick(&[0, 0, 1, 1, 2, 3]),
        host_timeout: patience + rng.micros(500_000, 5_000_000),
        give_up_after: if rng.chance(30) { rng.micros(5_000_000, 15_000_000) } else { NEVER },
        restarts_ranks: case.program.training.is_some() || !restarts_job || rng.chance(50),
        restarts_job,
    };
    launch(case, launchers);
    for fault in &mut case.schedule {
        fault.kind = match fault.kind {
            Kind::PauseRank if rng.chance(30) => Kind::HangRank,
            Kind::KillHost if rng.chance(20) => Kind::Drain,
            Kind::Rejoin if rng.chance(20) => Kind::KillAgent,
            kind => kind,
        };
        if fault.kind == Kind::HangRank {
            fault.length = None;
        }
    }
}

/// Gives a case these launchers, and their spares a place in the network.
pub fn launch(case: &mut Case, launchers: Launchers) {
    let cluster = &mut case.cluster;
    let topology = &mut cluster.topology;
    let nics = vec![topology.nic_bytes_per_s[0]; launchers.spares as usize * topology.rails];
    topology.nic_bytes_per_s.extend(nics);
    if let Some(&rack) = topology.switches.racks.last() {
        topology.switches.racks.extend((0..launchers.spares).map(|_| rack));
    }
    // With less, launchers would give up before a spare may take a place.
    cluster.timeout = cluster.timeout.clamp(3 * launchers.host_timeout, LONGEST_TIMEOUT);
    cluster.launchers = Some(launchers);
    cluster.seeds = (0..cluster.host_count()).collect();
}

/// A small job that meets up to four outages, each of which may be more than any view change can get over.
pub fn outages(rng: &mut Rng) -> Case {
    let mut case = small_job(rng, 8);
    case.schedule.truncate(rng.pick(&[0, 0, 0, 1, 3]));
    if case.program.training.is_none() || rng.chance(75) {
        mix_in(&mut case, rng);
    }
    for number in 0..rng.within(1..=4) {
        let outage = outage(rng, &case, number == 0);
        case.schedule.extend(outage);
    }
    case
}

/// A job that can't do without a host that is away, so that spares form a new run. Faults strike as the agents consent, and
/// often that host returns at the same moment.
pub fn consents(rng: &mut Rng) -> Case {
    use Kind::*;
    let most_hosts = rng.pick(&[2, 2, 3, 4, 6]);
    let mut case = small_job(rng, most_hosts);
    let settings = &mut case.cluster.settings;
    settings.max_missing = if rng.chance(80) { 0 } else { settings.max_missing };
    let patience = settings.patience;
    let launchers = Launchers {
        spares: rng.within(1..=3),
        host_timeout: patience + rng.micros(500_000, 2_000_000),
        give_up_after: rng.micros(3_000_000, 8_000_000),
        restarts_ranks: true,
        restarts_job: rng.chance(90),
    };
    launch(&mut case, launchers);
    let (hosts, places) = (case.cluster.host_count(), case.cluster.hosts.len());
    case.schedule = match rng.chance(70) {
        true => vec![PlannedFault {
            kind: rng.pick(&[PauseHost, FullIsolation, Reject(Reach::Host)]),
            trigger: Trigger::Round(rng.within(1..=5).into()),
            delay: rng.micros(1, 200_000),
            length: Some(Duration::from_secs(20)),
            host: Some(rng.below(places)),
            rank: None,
        }],
        false => outage(rng, &case, true),
    };
    let (mut count, delay_us) = (0, case.cluster.topology.delay.as_micros() as u64);
    for _ in 0..rng.within(1..=4) {
        count += rng.log_uniform(1, hosts.into()) as u32;
        let kinds = [
            FullIsolation,
            Isolation,
            DeadPath,
            Partition,
            PauseHost,
            Reset,
            KillAgent,
            KillRank,
            PowerCut,
        ];
        case.schedule.push(PlannedFault {
            kind: rng.pick(&kinds),
            trigger: Trigger::Consent { count, heals: rng.chance(60) },
            delay: rng.micros(1, 2 * delay_us),
            length: Some(rng.micros(100_000, 8_000_000)),
            host: rng.chance(40).then(|| rng.below(hosts as usize)),
            rank: None,
        });
    }
    case
}

pub fn small_job(rng: &mut Rng, most_hosts: usize) -> Case {
    let is_small = |case: &Case| {
        let mut calls = case.program.cycle.iter().flat_map(|round| &round.calls);
        case.cluster.hosts.len() <= most_hosts
            && case.cluster.hosts.concat().is_sorted()
            && case.cluster.topology.rails <= 2
            && calls.all(|call| call.signature.count <= 2000 && call.mismatch.is_none())
    };
    let (is_plain, least_hosts) = (rng.chance(20), rng.pick(&[1, 2, 2, 2]));
    let any = || if is_plain { Case::draw(rng) } else { training::draw_on(rng, least_hosts) };
    let mut case = std::iter::repeat_with(any).find(is_small).expect("there is always another");
    let patience = rng.micros(500_000, 2_000_000);
    (case.cluster.settings.patience, case.cluster.settings.max_slowdown) = (patience, None);
    case.program.compute = rng.micros(20_000, 200_000);
    case
}

/// One kind of fault on several hosts, at nearly one moment.
pub fn outage(rng: &mut Rng, case: &Case, is_first: bool) -> Vec<PlannedFault> {
    use Kind::*;
    let cluster = &case.cluster;
    let mut kinds = vec![PowerCut, PowerCut, KillHost, KillAgent, KillAgent, KillRank, PauseHost];
    kinds.extend([
        Partition,
        Split(rng.next_u64()),
        Isolation,
        Reject(Reach::Side),
        Reject(Reach::Host),
    ]);
    kinds.extend([PauseRank, Raise(Exception::VoteTimesOut)]);
    if cluster.launchers.is_some() {
        kinds.extend([HangRank, Drain, SparesCutOff, CloseRank]);
    }
    let (kind, count) = (rng.pick(&kinds), cluster.host_count());
    let mut victims = Vec::from_iter(0..count as Host);
    rng.shuffle(&mut victims);
    let half = (cluster.hosts.len() as u32).div_ceil(2);
    victims.truncate(match kind {
        Partition | Split(_) | Reject(_) | SparesCutOff | HangRank => 1,
        KillAgent => rng.pick(&[half, count, count]),
        _ => rng.pick(&[1, half, half, half, count - 1, count]).max(1),
    } as usize);
    let patience_us = cluster.settings.patience.as_micros() as u64;
    let vote = Trigger::Vote(rng.within(1..=5).into());
    let (trigger, delay) = match rng.below(if is_first { 2 } else { 6 }) {
        0 if case.program.training.is_some() => (vote, rng.micros(1, 10_000)),
        0 | 1 => (Trigger::Round(rng.within(1..=5).into()), rng.micros(1, 200_000)),
        2 => (Trigger::PreviousBegins, rng.micros(1000, 4 * patience_us)),
        3 => (Trigger::PreviousEnds, rng.micros(1000, 4 * patience_us)),
        _ => {
            (Trigger::Logged(rng.log_uniform(1, 30 * u64::from(count)) as u32), rng.micros(1, 2000))
        }
    };
    let (spread_us, longest_us) =
        (rng.pick(&[10, 1000, 30_000]), rng.pick(&[3_000_000, 20_000_000]));
    let lasts = kind == HangRank || matches!(kind, PowerCut | KillHost | Drain) && rng.chance(40);
    let planned = |&host: &Host| {
        let (trigger, delay) = match host == victims[0] {
            true => (trigger, delay),
            false => (Trigger::PreviousBegins, rng.micros(1, spread_us)),
        };
        let length = (!lasts).then(|| rng.micros(longest_us / 8, longest_us));
        PlannedFault { kind, trigger, delay, length, host: Some(host), rank: None }
    };
    victims.iter().map(planned).collect()
}
