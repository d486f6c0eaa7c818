//! Marks for what the protocol's own log doesn't say: how views differ, which errors ranks get, and which faults overlap.
//! With them a regression case can show that it still meets the circumstances that it was written for.

use driftsum_protocol::view::View;
use driftsum_protocol::{Fault, Host, Rank};

use crate::memory::symbolic::Symbolic;
use crate::trace::mark;
use crate::world::{InjectedFault, World};

/// The views with which a job closes are marked apart, since every case has those.
pub fn new_view(world: &World<Symbolic>, old: &View, view: &View, is_closing: bool) {
    let mut changes = Vec::new();
    for host in (0..old.agents.len() as Host).filter(|&it| old.agent(it) != view.agent(it)) {
        let ranks = || old.layout.hosts()[host as usize].iter().copied();
        let is_absent = |rank| old.replicas.as_ref().is_some_and(|it| !it.is_present(rank));
        changes.push(match (old.agent(host), view.agent(host)) {
            (None, _) => "admits a host",
            (Some(_), Some(_)) => "replaces a host's agent",
            (Some(_), None) if !ranks().any(|it| old.has(it)) => "evicts a host without members",
            (Some(_), None) if ranks().all(is_absent) => "evicts a host of an absent replica",
            (Some(was), None) if world.is_running(was) => "evicts a live host",
            (Some(_), None) => "evicts a dead host",
        });
    }
    for (rank, (&was, &is)) in (0 as Rank..).zip(old.members.iter().zip(&view.members)) {
        let home = world.home(rank);
        changes.extend(match (was, is) {
            _ if was == is || old.agent(home) != view.agent(home) => None,
            (None, _) => Some("admits a rank"),
            (Some(_), Some(_)) => Some("replaces a rank"),
            (Some(_), None) if world.member(old, rank).is_some() => Some("drops a live rank"),
            (Some(_), None) => Some("drops a rank that has gone"),
        });
    }
    let has = |verb| changes.iter().any(|change| change.starts_with(verb));
    let does_both = has("admits") && (has("drops") || has("evicts"));
    changes.extend(does_both.then_some("takes some in as it leaves others out"));
    let has_lost = |view: &View| view.cuts.values().filter(|cut| cut.lost).count();
    changes.extend((has_lost(view) > has_lost(old)).then_some("loses a group"));
    changes.extend(view.members.iter().all(Option::is_none).then_some("has no members"));
    changes.extend(view.replicas.iter().any(|it| it.is_stalled()).then_some("is stalled"));
    let which = if is_closing { "closing view" } else { "view" };
    changes.into_iter().for_each(|change| mark(format!("a {which} {change}")));
}

pub fn error(fault: &Fault) {
    mark(format!("a rank gets {}", variant(fault)));
}

pub fn fault<'a>(fault: &InjectedFault, active: impl Iterator<Item = &'a InjectedFault>) {
    let name = |fault: &InjectedFault| match fault {
        InjectedFault::Network(impairment) => variant(impairment),
        fault => variant(fault),
    };
    active.for_each(|other| mark(format!("{} during {}", name(fault), name(other))));
}

fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}
