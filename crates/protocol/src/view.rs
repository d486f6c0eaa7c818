//! A view: who votes and who is in the sum, from one agreed cut to the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AgentId, Card, Epoch, Group, GroupId, Host, Incarnation, Rank, Step};

/// The ranks of each host, ascending, with hosts ordered by their lowest rank. Fixed by the first view.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    hosts: Vec<Vec<Rank>>,
    homes: Vec<Host>,
}

impl Layout {
    /// The layout in which these sets of ranks share hosts, if they hold each of the ranks from 0 exactly once.
    pub fn new(mut hosts: Vec<Vec<Rank>>) -> Option<Layout> {
        hosts.iter_mut().for_each(|ranks| ranks.sort_unstable());
        hosts.sort_unstable();
        let mut homes = vec![None; hosts.iter().map(Vec::len).sum()];
        for (host, ranks) in (0..).zip(&hosts) {
            ranks.first()?;
            for &rank in ranks {
                *homes.get_mut(rank as usize)? = Some(host);
            }
        }
        Some(Layout { hosts, homes: homes.into_iter().collect::<Option<_>>()? })
    }

    /// The ranks of each host.
    pub fn hosts(&self) -> &[Vec<Rank>] {
        &self.hosts
    }

    /// The host that a rank of the job belongs to.
    pub fn home(&self, rank: Rank) -> Host {
        self.homes[rank as usize]
    }
}

/// What a view says about one group. A group that the view doesn't list has a cut of 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    /// The group.
    pub group: Group,
    /// How many of its steps were committed before this view. The view computes the steps from this one on.
    pub steps: Step,
    /// For each rank that was admitted after the first view, `steps` of the view that last admitted it.
    pub admitted: BTreeMap<Rank, Step>,
    /// No survivor took part in the group, so it has ended for good.
    pub lost: bool,
}

/// The agreed state of a job.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    /// A hash of the first view, which names the run.
    pub run: u64,
    /// How many views came before.
    pub epoch: Epoch,
    /// Which ranks belong to which host.
    pub layout: Arc<Layout>,
    /// The agent that votes for each host, if one does.
    pub agents: Vec<Option<Card>>,
    /// The incarnation of each rank that is a member. A member's host always has an agent.
    pub members: Vec<Option<Incarnation>>,
    /// The groups that any host has reported.
    pub cuts: BTreeMap<GroupId, Cut>,
}

impl View {
    /// The host that an agent votes for.
    pub fn host_of(&self, agent: AgentId) -> Option<Host> {
        let votes = |card: &Option<Card>| card.as_ref().is_some_and(|card| card.id == agent);
        self.agents.iter().position(votes).map(|host| host as Host)
    }

    /// Whether some incarnation of this rank is a member.
    pub fn has(&self, rank: Rank) -> bool {
        self.members.get(rank as usize).is_some_and(Option::is_some)
    }

    /// How many of a group's steps were committed before this view.
    pub fn cut(&self, group: GroupId) -> Step {
        self.cuts.get(&group).map_or(0, |cut| cut.steps)
    }
}
