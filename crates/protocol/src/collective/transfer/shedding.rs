//! One round of shedding: which slices a host gives away, and to whom.
//!
//! In each group, the host compares its way in with its whole row's, by the [`rule`]. It gives its excess to the peers in
//! proportion to their room. So hosts that shed at the same moment fill each peer about to the level, where choosing
//! the idlest peer would swamp it.

use std::collections::BTreeMap;

use super::backlogs::Way;
use super::plan::End;
use super::rule::{self, Intake, Progress, Relief};
use super::{Context, Transfer};
use crate::Memory;
use crate::collective::GroupView;

/// The most slices of a group shed in one round, which bounds its work and its message.
const MOST_MOVES: usize = 4096;

/// A slice that this host has yet to gather.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Owned {
    /// Its step's index among the group's open ones.
    step: usize,
    slice: u32,
    /// What a move would spare this host.
    bytes: u64,
}

/// `steps` are all open ones, by group and then by number. Peers have `inward` bytes queued for this host.
pub(super) fn shed_slices<M: Memory>(
    cx: &mut Context<M>,
    steps: &mut [&mut Transfer<M>],
    inward: u64,
) {
    let mut groups =
        Vec::from_iter(steps.chunk_by_mut(|a, b| a.group_view.tag == b.group_view.tag));
    count_apart(cx, &groups);
    // Listing the slices is most of the work, and a host that keeps up has no need to.
    let is_behind = |it: Relief| it.is_pressed || it.bytes > 0.0;
    if !groups.iter().any(|steps| is_behind(relief(cx, &steps[0].group_view, inward, 0).0)) {
        return;
    }
    let lists = Vec::from_iter(groups.iter_mut().map(|steps| list_owned(steps)));
    let due: u64 = lists.iter().map(|it| bytes_of(it)).sum();
    let count = groups.len() as f32;
    for (steps, slices) in groups.into_iter().zip(lists).filter(|it| !it.1.is_empty()) {
        let (relief, columns) = relief(cx, &steps[0].group_view, inward, due);
        // Between sites, most of a backlog waits for the long path, and no row peer could take that in any sooner.
        if relief.bytes > 0.0 && (relief.is_hard_pressed || !steps[0].group_view.spans_sites) {
            let quota = bytes_of(&slices) as f32 * (relief.bytes / due as f32).min(1.0);
            let started = (steps[0].slices_a_round_trip(cx) / count).ceil() as usize;
            // With many groups, each one's quota may be a small part of a slice.
            let rounding = if count > 1.0 { cx.backlogs.draw_fraction() } else { 0.5 };
            let chosen = rule::choose_slices(slices, |it| it.bytes, started, quota, rounding);
            shed(cx, steps, chosen, &relief, &columns);
        }
    }
}

fn count_apart<M: Memory>(cx: &mut Context<M>, groups: &[&mut [&mut Transfer<M>]]) {
    cx.backlogs.apart.clear();
    for steps in groups.iter().filter(|_| groups.len() > 1) {
        let lacking: u64 = steps.iter().map(|it| it.result.lacking_bytes()).sum();
        for peer in steps[0].group_view.row_peers() {
            *cx.backlogs.apart.entry(peer).or_insert(cx.backlogs.lacking) -= lacking;
        }
    }
}

/// Each slice comes after the number of peers' leaves that it has.
fn list_owned<M: Memory>(steps: &mut [&mut Transfer<M>]) -> Vec<(u32, Owned)> {
    let mut slices = Vec::new();
    for (step, transfer) in steps.iter_mut().enumerate() {
        for (come, slice) in transfer.ungathered() {
            let spared = transfer.inputs(slice).saturating_sub(come);
            let bytes = u64::from(spared) * transfer.plan.slice(slice).bytes();
            slices.extend((bytes > 0).then_some((come, Owned { step, slice, bytes })));
        }
    }
    slices
}

fn bytes_of(slices: &[(u32, Owned)]) -> u64 {
    slices.iter().map(|(_, it)| it.bytes).sum()
}

/// The rule's answer for one group, and the columns of the peers that it has compared. Its slices still need `due` bytes.
fn relief<M: Memory>(
    cx: &Context<M>,
    view: &GroupView,
    inward: u64,
    due: u64,
) -> (Relief, Vec<u32>) {
    // For every so many leaves that an owner takes in, it is spared one result. That matters in a small group.
    let net = 1.0 - 1.0 / (view.row.peers.len() * view.row.rows.len()).max(1) as f32;
    // As a step opens, or while ranks are late, leaves are due that nobody has reported. Peers expect as many for each result.
    let unreported = (due as f32 - net * cx.backlogs.inward as f32).max(0.0);
    let unreported = unreported / cx.backlogs.lacking.max(1) as f32;
    let intake = |queued: f32, results: u64, speed| Intake {
        results: results as f32,
        leaves: net * queued + unreported * results as f32,
        speed,
    };
    let columns = Vec::from_iter(view.row.peers.and(!cx.troubled(view)).iter());
    let peers = Vec::from_iter(columns.iter().map(|&column| {
        let host = view.host_in(column);
        let standing = cx.standing(host, Way::In);
        intake(standing.backlog, cx.backlogs.lacking_at(host), standing.speed)
    }));
    let me = intake(inward as f32, cx.backlogs.lacking, cx.transport.speed());
    (Relief::new(me, &peers, cx.transport.round_trip_bytes()), columns)
}

fn shed<M: Memory>(
    cx: &mut Context<M>,
    steps: &mut [&mut Transfer<M>],
    slices: Vec<(u32, Owned)>,
    relief: &Relief,
    columns: &[u32],
) {
    let mut moves = BTreeMap::<_, Vec<_>>::new();
    let takers = relief.takers(cx.backlogs.draw_fraction()).take(MOST_MOVES);
    for ((come, Owned { step, slice, bytes }), taker) in slices.into_iter().zip(takers) {
        let transfer = &mut *steps[step];
        let returns = transfer.plan.route_of(slice).to != End::Everyone;
        let progress = Progress { come, spared: transfer.inputs(slice) - come, returns };
        if relief.is_worth_moving(progress)
            && let Some(owner) = transfer.shed(cx, slice, columns[taker])
        {
            cx.backlogs.charge(transfer.group_view.host_in(columns[taker]), Way::In, bytes);
            moves.entry(step).or_default().push((slice, owner));
        }
    }
    if !moves.is_empty() {
        let news = moves.into_iter().map(|(step, moves)| (steps[step].header, moves));
        steps[0].announce(cx, news.collect());
    }
}
