//! What the steps do about hosts that have stopped answering, and may soon be left out.
//!
//! An attempt can be carried over to the next view only while no host has acknowledged a sum across replicas. In a sharded
//! job most such sums don't have the silent host in them, so they would end before the view does, and every replica would
//! compute again. So their acknowledgements are held back. Their data still moves, and the commit needs the silent host
//! anyway, so this costs nothing if it answers after all.

use std::collections::BTreeSet;

use super::{Collectives, Env, GroupView};
use crate::{Bits, GroupId, Memory};

#[derive(Default)]
pub(super) struct Doubts {
    /// The hosts in doubt. While anything is held back, none is added, so every hold ends within the limit for silence.
    hosts: Bits,
    /// The groups that have a result which is not acknowledged for that reason.
    held: BTreeSet<GroupId>,
}

impl Doubts {
    /// An acknowledgement in this group is held back.
    pub fn hold(&mut self, group: GroupId) {
        if self.held.insert(group) {
            tracing::debug!("holding a sum back for a host in doubt");
        }
    }
}

impl<M: Memory> Collectives<M> {
    /// Names the hosts that the job will go on without, unless they answer soon.
    pub fn set_doubted(&mut self, env: &mut Env<M>, hosts: Bits) {
        if self.doubts.held.is_empty() {
            self.doubts.hosts = hosts;
            return;
        }
        self.doubts.hosts = self.doubts.hosts.and(&hosts);
        if self.doubts.hosts.is_empty() {
            tracing::debug!("the hosts for which a sum was held back have answered");
            for group in std::mem::take(&mut self.doubts.held) {
                self.advance_commit(env, group);
            }
        }
    }

    /// The hosts in doubt that a step here is waiting for.
    pub fn awaited(&self) -> Bits {
        let Doubts { hosts, held } = &self.doubts;
        if hosts.is_empty() || !held.is_empty() {
            return hosts.clone();
        }
        let is_awaited = |&host: &_| self.transfers.group_views().any(|it| it.takes_part(host));
        hosts.iter().filter(is_awaited).collect()
    }

    /// Whether acknowledging a step of this group would keep the attempt from going on without a host in doubt.
    pub(super) fn must_hold_back(&self, env: &Env<M>, group_view: &GroupView) -> bool {
        let group = group_view.tag.group;
        // An attempt in which state moves is never carried over.
        let is_healing = || {
            let replicas = self.view.as_ref().and_then(|view| view.replicas.as_ref());
            !self.has_committed_iteration() && replicas.is_some_and(|it| it.need_healing())
        };
        !self.doubts.hosts.is_empty()
            && group.is_provisional()
            && group_view.spans_replicas
            && group_view.local.iter().all(|&(_, rank)| self.needs_commit(env, group, rank))
            && !is_healing()
    }
}
