//! Turns a seed into a transactional job: replicas, a training loop over many groups, and faults that take out whole
//! groups or strike while state moves.

use driftsum_protocol::{Group, Host, Rank};
use driftsum_simnet::Rng;

use super::draw::{self, CallMix, Case, Kind, PlannedFault, Trigger};
use crate::program::{Planned, Program, Round, Training};
use crate::rank::Exception;
use crate::world::Cluster;

/// The seeds from this one on draw training loops.
pub const FIRST_LOOP_SEED: u64 = 1_000_000_000;

pub fn draw(rng: &mut Rng) -> Case {
    // Fewer hosts seldom outlive a fault.
    let least_hosts = if rng.chance(5) { 1 } else { 3 };
    draw_on(rng, least_hosts)
}

pub fn draw_on(rng: &mut Rng, least_hosts: usize) -> Case {
    let layout = || if rng.chance(50) { regular_layout(rng) } else { any_layout(rng) };
    let (hosts, size) = std::iter::repeat_with(layout)
        .find(|(hosts, _)| hosts.len() >= least_hosts)
        .expect("there is always another draw");
    let mut cluster = draw::cluster(rng, hosts);
    let settings = &mut cluster.settings;
    let replicas = settings.world_size / size;
    let spare = rng.pick(&[0, 0, 1, 1, 1, 2, replicas / 2, replicas]).min(replicas - 1);
    settings.replica_size = Some(size);
    settings.max_missing = spare * size + if rng.chance(10) { rng.below(size as usize) } else { 0 };
    let program = program(rng, &cluster, size);
    let mut schedule = Vec::new();
    for _ in 0..rng.pick(&[0, 0, 1, 1, 1, 2, 3]) {
        schedule.extend(group_failure(rng, &cluster, &program));
    }
    if schedule.is_empty() || rng.chance(40) {
        schedule.extend(draw::schedule(rng, &cluster));
    }
    for _ in 0..rng.pick(&[0, 0, 1, 1, 2, 3]) {
        schedule.push(targeted_fault(rng, &cluster));
    }
    Case { cluster, program, schedule }
}

/// Equal hosts, each with part of one replica or with several whole ones. Gives the replicas' size too.
fn regular_layout(rng: &mut Rng) -> (Vec<Vec<Rank>>, u32) {
    let (size, per_host) =
        rng.pick(&[(1, 1), (1, 1), (1, 2), (2, 1), (2, 2), (2, 4), (3, 1), (4, 2)]);
    let replicas = rng.pick(&[2, 3, 3, 3, 3, 4, 4, 4, 5, 6]) * u32::div_ceil(per_host, size);
    let ranks = Vec::from_iter(0..replicas * size);
    (ranks.chunks(per_host as usize).map(<[Rank]>::to_vec).collect(), size)
}

/// A plain job's layout, whose hosts have no regard for replicas.
fn any_layout(rng: &mut Rng) -> (Vec<Vec<Rank>>, u32) {
    let hosts = draw::hosts(rng);
    let world_size = hosts.concat().len() as u32;
    let least_replicas =
        rng.pick(&[1, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4]).min(world_size);
    let sizes = (1..=world_size / least_replicas).filter(|&size| world_size.is_multiple_of(size));
    (hosts, rng.pick(&Vec::from_iter(sizes)))
}

fn program(rng: &mut Rng, cluster: &Cluster, size: u32) -> Program {
    let world_size = cluster.settings.world_size;
    let mut groups = vec![Group::world(world_size)];
    // With one shard, the world is its group.
    let mut turns =
        vec![vec![0]; if size == 1 { rng.within(1..=3) } else { rng.below(2) } as usize];
    let mut layers = if size > 1 { mesh(world_size, size) } else { Vec::new() };
    if world_size <= 16 && rng.chance(30) {
        layers.extend(self::layers(rng, world_size));
    }
    for layer in layers {
        let first = groups.len();
        for ranks in layer {
            groups.push(Group { ranks: ranks.into(), name: format!("group {}", groups.len()) });
        }
        turns.extend(vec![Vec::from_iter(first..groups.len()); rng.pick(&[1, 1, 2])]);
    }
    rng.shuffle(&mut turns);
    // Any order will do, as long as all ranks keep to the same one.
    let mut order = turns.concat();
    if rng.chance(30) {
        rng.shuffle(&mut order);
    }
    let most_bytes = rng.log_uniform(64, (1 << 19) / cluster.hosts.len().max(4) as u64);
    let cycle = cycle(rng, cluster, &groups, &order, most_bytes);
    let pieces = rng.within(1..=3);
    let training = Some(Training {
        set_up: outside_calls(rng, &groups, most_bytes),
        state: (0..pieces).map(|_| rng.log_uniform(1, 8 * most_bytes)).collect(),
        load: rng.micros(1, 100_000),
        update: rng.micros(1, 100_000),
        waits_for_results: rng.chance(50),
        has_worker: rng.chance(30),
        reads_members: most_bytes.is_multiple_of(3),
        keeps_first_result: most_bytes.is_multiple_of(2),
        disk: Default::default(),
        hooks: None,
    });
    let rest = draw::program(rng, cluster);
    let copy_chunk_bytes = rest.copy_chunk_bytes.max(most_bytes / 8);
    Program { groups, training, cycle, copy_chunk_bytes, ..rest }
}

/// Each replica's ranks, and each shard's.
fn mesh(world_size: u32, size: u32) -> Vec<Vec<Vec<Rank>>> {
    let replica = |replica| Vec::from_iter(replica * size..(replica + 1) * size);
    let shard = |shard| Vec::from_iter((shard..world_size).step_by(size as usize));
    vec![(0..world_size / size).map(replica).collect(), (0..size).map(shard).collect()]
}

/// Sets of groups that share no rank, such as a job's rows.
fn layers(rng: &mut Rng, world_size: u32) -> Vec<Vec<Vec<Rank>>> {
    let mut ranks = Vec::from_iter(0..world_size);
    if rng.chance(30) {
        rng.shuffle(&mut ranks);
    }
    let rows = |ranks: &[Rank], width| Vec::from_iter(ranks.chunks(width).map(<[Rank]>::to_vec));
    let mut layers = if rng.chance(50) {
        let width = rng.within(2..=4) as usize;
        let column = |at| Vec::from_iter(ranks.iter().copied().skip(at).step_by(width));
        vec![rows(&ranks, width), (0..width.min(ranks.len())).map(column).collect()]
    } else {
        vec![rows(&ranks, 2), rows(&ranks[1..], 2)]
    };
    if rng.chance(25) {
        layers.push(rows(&ranks, 1));
    }
    let share = rng.pick(&[60, 100, 100]);
    for layer in &mut layers {
        layer.retain(|_| rng.chance(share));
        layer.iter_mut().for_each(|ranks| ranks.sort_unstable());
    }
    layers
}

/// Iterations that call groups in this order. Only one of them calls the world, unless that is all there is.
fn cycle(
    rng: &mut Rng,
    cluster: &Cluster,
    groups: &[Group],
    order: &[usize],
    most_bytes: u64,
) -> Vec<Round> {
    let mix = CallMix { most_bytes, variety: rng.chance(40), mistakes: rng.chance(1) };
    // If all calls have one signature, a call that lands in the wrong step raises no `Mismatch`, and the oracle has to
    // catch it.
    let common = draw::signature(rng, 1, CallMix { variety: false, ..mix });
    let is_uniform = rng.chance(50);
    let size = cluster.settings.replica_size.unwrap_or(1);
    let calls = order.iter().map(|&group| {
        let ranks = &groups[group].ranks;
        // Most collectives need every rank of their group, and would fail for as long as a replica is out.
        let is_whole = cluster.settings.max_missing < size
            || ranks.iter().all(|rank| rank / size == ranks[0] / size);
        let mix = CallMix { variety: mix.variety && is_whole || mix.mistakes, ..mix };
        let own = draw::signature(rng, ranks.len() as u32, mix);
        let mismatch = (mix.mistakes && rng.chance(10)).then(|| (rng.pick(ranks), common));
        Planned { group, signature: if is_uniform { common } else { own }, mismatch }
    });
    let (calls, window) = (calls.collect(), rng.pick(&[1, 1, 2, 8]));
    let whole = Round { calls, window, after: outside_calls(rng, groups, most_bytes) };
    let mut local = whole.clone();
    local.calls.retain(|call| call.group != 0);
    local.after.truncate(rng.below(2) as usize);
    let mut cycle = vec![local; rng.pick(&[0, 0, 0, 0, 1, 3])];
    cycle.push(whole);
    rng.shuffle(&mut cycle);
    cycle
}

fn outside_calls(rng: &mut Rng, groups: &[Group], most_bytes: u64) -> Vec<Planned> {
    let mix = CallMix { most_bytes, variety: rng.chance(50), mistakes: false };
    let count = rng.pick(&[0, 0, 0, 1, 2, 4]);
    let call = |_| {
        let group = if rng.chance(30) { 0 } else { rng.below(groups.len()) as usize };
        let signature = draw::signature(rng, groups[group].ranks.len() as u32, mix);
        Planned { group, signature, mismatch: None }
    };
    (0..count).map(call).collect()
}

/// A fault that hits a rank just as it sends its state, receives one or votes.
fn targeted_fault(rng: &mut Rng, cluster: &Cluster) -> PlannedFault {
    use Kind::*;
    let patience_us = cluster.settings.patience.as_micros() as u64;
    let vote = Trigger::Vote(rng.below(10).into());
    let raises = [Exception::InBody, Exception::InCallback].map(Raise);
    let kinds = [KillRank, KillHost, KillAgent, PauseRank, PauseHost, Isolation, DeadPath, Rejoin];
    PlannedFault {
        kind: rng.pick(&[&kinds[..], &raises].concat()),
        trigger: rng.pick(&[Trigger::Donating, Trigger::Receiving, vote]),
        delay: rng.micros(1, 10_000),
        length: Some(rng.micros(patience_us / 16, 3 * patience_us)),
        host: None,
        rank: None,
    }
}

/// Faults that hit all or most ranks of a group, and perhaps of overlapping groups, in the middle of an iteration.
fn group_failure(rng: &mut Rng, cluster: &Cluster, program: &Program) -> Vec<PlannedFault> {
    use Kind::*;
    let Program { groups, .. } = program;
    let first = usize::from(groups.len() > 1 && rng.chance(95));
    let mut victims = rng.pick(&groups[first..]).ranks.to_vec();
    for _ in 0..rng.pick(&[0, 0, 1, 2]) {
        let overlaps = |group: &&Group| group.ranks.iter().any(|rank| victims.contains(rank));
        let neighbours = Vec::from_iter(groups[1..].iter().filter(overlaps));
        if !neighbours.is_empty() {
            victims.extend(rng.pick(&neighbours).ranks.iter());
        }
    }
    victims.sort_unstable();
    victims.dedup();
    rng.shuffle(&mut victims);
    // If the world is the only group, usually pick a smaller set of victims, as if the job had subgroups.
    if groups.len() == 1 && rng.chance(90) {
        victims.truncate(rng.within(1..=4) as usize);
    }
    // Usually spare the first replica, since the run is soon over if no replica survives.
    let size = cluster.settings.replica_size.unwrap_or(1);
    if rng.chance(95) && victims.iter().any(|rank| rank / size != 0) {
        victims.retain(|rank| rank / size != 0);
    }

    let first = victims[0];
    let own = (0..groups.len()).filter(|&at| groups[at].index_of(first).is_some());
    let group = rng.pick(&Vec::from_iter(own));
    let call = Trigger::Call(first, group, rng.below(8).into());
    let all =
        [KillRank, KillRank, KillRank, KillRank, PauseRank, Rejoin, CloseRank, PauseHost, KillHost];
    let kinds = [rng.pick(&all[..6]), rng.pick(&all)];
    let kinds = &kinds[..rng.within(1..=2) as usize];
    let patience_us = cluster.settings.patience.as_micros() as u64;
    let most_delay_us = rng.pick(&[100, 10_000, 300_000]);
    let planned = |&rank: &Rank| {
        let kind = rng.pick(kinds);
        let is_long = matches!(kind, PauseRank | PauseHost) || rng.chance(30);
        PlannedFault {
            kind,
            trigger: if rank == first { call } else { Trigger::PreviousBegins },
            delay: rng.micros(1, most_delay_us),
            length: Some(rng.micros(if is_long { patience_us } else { 1000 }, 3 * patience_us)),
            host: cluster.hosts.iter().position(|it| it.contains(&rank)).map(|at| at as Host),
            rank: Some(rank),
        }
    };
    victims.iter().map(planned).collect()
}
