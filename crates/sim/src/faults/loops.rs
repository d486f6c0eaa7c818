//! Turns a seed into a training loop over many small groups, and faults that take out whole groups.

use std::ops::RangeInclusive;

use driftsum_protocol::{Group, Host, Place, Rank, Signature};

use super::draw::{self, Case, Kind, Strike, Taste, Trigger};
use crate::dice::Dice;
use crate::program::{Planned, Program, Round, Training};
use crate::world::Cluster;

/// The seeds from this one on draw training loops.
pub const FIRST_LOOP_SEED: u64 = 1_000_000_000;

/// Fewer hosts seldom outlive a wave, and more only add groups that no fault comes near.
const HOSTS: RangeInclusive<usize> = 3..=8;

pub fn draw(dice: &mut Dice) -> Case {
    let mut cluster = std::iter::repeat_with(|| draw::cluster(dice))
        .find(|cluster| HOSTS.contains(&cluster.hosts.len()))
        .expect("there is always another draw");
    if dice.chance(45) {
        cluster.settings.max_missing = 0;
    }
    let program = program(dice, &cluster);
    let mut strikes = Vec::new();
    for _ in 0..dice.pick(&[0, 1, 1, 1, 2, 3]) {
        strikes.extend(wave(dice, &cluster, &program));
    }
    if strikes.is_empty() || dice.chance(40) {
        strikes.extend(draw::strikes(dice, &cluster));
    }
    Case { cluster, program, strikes }
}

fn program(dice: &mut Dice, cluster: &Cluster) -> Program {
    let world_size = cluster.settings.world_size;
    let mut groups = vec![Group::world(world_size)];
    let mut turns = vec![vec![0]; dice.pick(&[1, 1, 2])];
    for layer in layers(dice, world_size) {
        let first = groups.len();
        for ranks in layer {
            groups.push(Group { ranks: ranks.into(), name: format!("group {}", groups.len()) });
        }
        turns.extend(vec![Vec::from_iter(first..groups.len()); dice.pick(&[1, 1, 2])]);
    }
    dice.shuffle(&mut turns);
    // Any order will do, as long as all ranks keep to the same one.
    let mut order = turns.concat();
    if dice.chance(30) {
        dice.shuffle(&mut order);
    }
    let most_bytes = dice.spread(64, 1 << 17);
    let cycle = cycle(dice, &groups, &order, most_bytes);
    let training = Training {
        waits_in_block: cycle[0].window == 1 || dice.chance(50),
        reads_every_lag: cycle.len() > 1 || dice.chance(50),
    };
    // The world's step alone can't tell a rank which of several blocks it is in.
    let state_bytes = (cycle.len() > 1 || dice.chance(50)).then(|| dice.spread(1, 1 << 20));
    let training = Some(training);
    let rest = draw::program(dice, cluster);
    let copy_chunk_bytes = rest.copy_chunk_bytes.max(most_bytes / 8);
    Program { groups, training, cycle, state_bytes, copy_chunk_bytes, ..rest }
}

/// Sets of groups that share no rank, such as a job's rows.
fn layers(dice: &mut Dice, world_size: u32) -> Vec<Vec<Vec<Rank>>> {
    let mut ranks = Vec::from_iter(0..world_size);
    if dice.chance(30) {
        dice.shuffle(&mut ranks);
    }
    let rows = |ranks: &[Rank], width| Vec::from_iter(ranks.chunks(width).map(<[Rank]>::to_vec));
    let mut layers = if dice.chance(50) {
        let width = dice.within(2..=4) as usize;
        let column = |at| Vec::from_iter(ranks.iter().copied().skip(at).step_by(width));
        vec![rows(&ranks, width), (0..width.min(ranks.len())).map(column).collect()]
    } else {
        vec![rows(&ranks, 2), rows(&ranks[1..], 2)]
    };
    if dice.chance(25) {
        layers.push(rows(&ranks, 1));
    }
    let share = dice.pick(&[60, 100, 100]);
    for layer in &mut layers {
        layer.retain(|_| dice.chance(share));
        layer.iter_mut().for_each(|ranks| ranks.sort_unstable());
    }
    layers
}

/// Blocks that call groups in this order. Only one of them calls the world.
fn cycle(dice: &mut Dice, groups: &[Group], order: &[usize], most_bytes: u64) -> Vec<Round> {
    let taste = Taste { most_bytes, variety: dice.chance(15), mistakes: false };
    // If all calls look alike, no mismatch betrays a wrong step.
    let common = draw::signature(dice, 1, Taste { variety: false, ..taste }, Place::Alone);
    let is_uniform = dice.chance(50);
    let calls = order.iter().enumerate().map(|(at, &group)| {
        let earlier = order[..at].iter().filter(|&&other| other == group).count() as u32;
        // A sum shows best who is a member.
        let taste = Taste { variety: taste.variety && (group, earlier) != (0, 0), ..taste };
        let place = Place::Within(earlier);
        let own = draw::signature(dice, groups[group].ranks.len() as u32, taste, place);
        let signature = if is_uniform { Signature { place, ..common } } else { own };
        Planned { group, signature, deviant: None }
    });
    let whole =
        Round { calls: calls.collect(), is_iteration: true, window: dice.pick(&[1, 1, 2, 8]) };
    let mut local = whole.clone();
    local.calls.retain(|call| call.group != 0);
    let mut cycle = vec![local; dice.pick(&[0, 0, 0, 0, 1, 3])];
    cycle.push(whole);
    dice.shuffle(&mut cycle);
    cycle
}

/// Strikes every rank of a group, and perhaps of some that overlap it, in the middle of an iteration.
fn wave(dice: &mut Dice, cluster: &Cluster, program: &Program) -> Vec<Strike> {
    use Kind::*;
    let Program { groups, .. } = program;
    let first = usize::from(groups.len() > 1 && dice.chance(95));
    let mut victims = dice.pick(&groups[first..]).ranks.to_vec();
    for _ in 0..dice.pick(&[0, 0, 1, 2]) {
        let overlaps = |group: &&Group| group.ranks.iter().any(|rank| victims.contains(rank));
        let neighbours = Vec::from_iter(groups[1..].iter().filter(overlaps));
        if !neighbours.is_empty() {
            victims.extend(dice.pick(&neighbours).ranks.iter());
        }
    }
    victims.sort_unstable();
    victims.dedup();
    dice.shuffle(&mut victims);

    let first = victims[0];
    let own = (0..groups.len()).filter(|&at| groups[at].index_of(first).is_some());
    let group = dice.pick(&Vec::from_iter(own));
    let call = Trigger::Call(first, group, dice.below(8).into());
    let all =
        [KillRank, KillRank, KillRank, KillRank, PauseRank, Rejoin, CloseRank, PauseHost, KillHost];
    let kinds = [dice.pick(&all[..6]), dice.pick(&all)];
    let kinds = &kinds[..dice.within(1..=2) as usize];
    let patience_us = cluster.settings.patience.as_micros() as u64;
    let most_delay_us = dice.pick(&[100, 10_000, 300_000]);
    let strike = |&rank: &Rank| {
        let kind = dice.pick(kinds);
        let is_long = matches!(kind, PauseRank | PauseHost) || dice.chance(30);
        Strike {
            kind,
            trigger: if rank == first { call } else { Trigger::PreviousBegins },
            delay: dice.micros(1, most_delay_us),
            length: Some(dice.micros(if is_long { patience_us } else { 1000 }, 3 * patience_us)),
            host: cluster.hosts.iter().position(|it| it.contains(&rank)).map(|at| at as Host),
            rank: Some(rank),
        }
    };
    victims.iter().map(strike).collect()
}
