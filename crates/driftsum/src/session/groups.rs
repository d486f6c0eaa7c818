//! Making groups, telling the agent of them, and freeing those that nothing refers to any more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use driftsum_protocol::local::Request;
use driftsum_protocol::{Group, GroupId};

use super::{Session, State};
use crate::Result;

/// Unused groups are kept until the job's ranks may have this many between them, so that messages which reuse their
/// tags cost nothing extra. But no rank keeps fewer or more than these bounds.
const KEPT: usize = 1 << 16;
const KEPT_PER_RANK: (usize, usize) = (32, 1024);

/// Whether making a group again gives the same one.
#[derive(Clone, Copy)]
pub(crate) enum Reuse {
    Yes,
    No,
}

/// The groups that this rank has made, and not yet freed.
#[derive(Default)]
pub(super) struct Subgroups {
    /// Each one's token, which its communicators hold.
    made: BTreeMap<GroupId, Weak<()>>,
    /// Those that the agent knows of.
    joined: BTreeSet<GroupId>,
    /// How many were left when unused ones were last freed.
    survivors: usize,
    /// How many groups have ever been made with each list of ranks and name, by their digest. Ranks drop a group at
    /// different times, so they would disagree on which is the nth if this were ever forgotten.
    ordinals: BTreeMap<GroupId, u64>,
}

impl Subgroups {
    /// A new agent knows of no group.
    pub fn handle_new_agent(&mut self) {
        self.joined.clear();
    }
}

impl Session {
    /// Makes a group, which lasts at least as long as the token that this returns. An ordinal is added to its
    /// name, to distinguish it from earlier groups of the same ranks and name.
    pub fn make_group(&self, mut group: Group, reuse: Reuse) -> Result<(GroupId, Arc<()>)> {
        self.check_process()?;
        let mut state = self.state.lock();
        // This works without an agent: the next call reports the loss.
        state.check_open()?;
        // Reusable groups get ordinal 0, and all others count from 1, so their names never collide.
        group.name.push('#');
        let ordinal = match reuse {
            Reuse::Yes => 0,
            Reuse::No => {
                *state.subgroups.ordinals.entry(group.id()).and_modify(|it| *it += 1).or_insert(1)
            }
        };
        group.name += &ordinal.to_string();
        let id = group.id();
        let known = state.subgroups.made.get(&id).map(Weak::upgrade);
        let token = known.clone().flatten().unwrap_or_default();
        if known.is_none() {
            let world_size = self.options.agent.settings.world_size as usize;
            let kept = (KEPT / world_size).clamp(KEPT_PER_RANK.0, KEPT_PER_RANK.1);
            if state.subgroups.made.len() >= kept.max(2 * state.subgroups.survivors) {
                state.free_unused_groups();
            }
            state.add_group(group);
        }
        state.subgroups.made.insert(id, Arc::downgrade(&token));
        Ok((id, token))
    }
}

impl State {
    /// Tells the agent of a group before the first call to it. So one that is never called costs the agent nothing.
    pub(super) fn join_group(&mut self, id: GroupId) {
        if self.subgroups.made.contains_key(&id) && self.subgroups.joined.insert(id) {
            let group = self.queue(id).group.clone();
            self.to_agent.push(Request::Join(group));
        }
    }

    /// Frees the groups that have neither a communicator nor an unfinished call.
    fn free_unused_groups(&mut self) {
        let of_block = self.block.iter().flat_map(|block| block.calls.values());
        let busy = BTreeSet::from_iter(self.calls().chain(of_block).map(|call| call.group.base()));
        let Subgroups { made, joined, survivors, .. } = &mut self.subgroups;
        for (id, _) in made.extract_if(.., |id, it| it.strong_count() == 0 && !busy.contains(id)) {
            self.queues.remove(&id);
            self.queues.remove(&id.provisional());
            if joined.remove(&id) {
                self.to_agent.push(Request::Leave(id));
            }
        }
        *survivors = made.len();
        self.flush();
    }
}
