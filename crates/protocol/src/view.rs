//! A view: who votes and who is in the sum, from one agreed cut to the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    AgentId, Card, Epoch, Group, GroupId, Host, Incarnation, MAX_HOSTS, MAX_STEPS, Rank, Step,
    digest,
};

/// The ranks of each host, ascending, with hosts ordered by their lowest rank. Fixed by the first view.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    hosts: Vec<Vec<Rank>>,
    homes: Vec<Host>,
}

impl Serialize for Layout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.hosts.serialize(serializer)
    }
}

// Decoding goes through `new`, so that a layout from outside is as sound as one made here.
impl<'de> Deserialize<'de> for Layout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Layout, D::Error> {
        Layout::new(Vec::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("a layout must hold each rank once"))
    }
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
    /// The first view of a job, if these agents hold each of the ranks from 0 exactly once.
    pub fn first(hosts: &[(&Card, &[(Rank, Incarnation)])]) -> Option<View> {
        let ranks = |lives: &[(Rank, Incarnation)]| lives.iter().map(|life| life.0).collect();
        let layout = Layout::new(hosts.iter().map(|(_, lives)| ranks(lives)).collect())?;
        let mut agents = vec![None; hosts.len()];
        let mut members = vec![None; layout.homes.len()];
        for &(card, lives) in hosts {
            agents[layout.home(lives[0].0) as usize] = Some(card.clone());
            lives.iter().for_each(|&(rank, life)| members[rank as usize] = Some(life));
        }
        let group = Group::world(members.len() as u32);
        let world = Cut { group, steps: 0, admitted: BTreeMap::new(), lost: false };
        let cuts = BTreeMap::from([(GroupId::WORLD, world)]);
        let view = View { run: 0, epoch: 0, layout: Arc::new(layout), agents, members, cuts };
        Some(View { run: digest(&view), ..view })
    }

    /// Whether a view from outside is sound, and could be of a job with `world_size` ranks.
    pub fn fits(&self, world_size: u32) -> bool {
        let sound_host = |(agent, ranks): (&Option<Card>, &Vec<Rank>)| match agent {
            Some(card) => card.fits(),
            None => !ranks.iter().any(|&rank| self.has(rank)),
        };
        let sound_cut = |(&id, cut): (&GroupId, &Cut)| {
            cut.group.fits(world_size)
                && cut.group.id() == id
                && cut.steps <= MAX_STEPS
                && cut.admitted.keys().all(|&rank| rank < world_size)
        };
        self.layout.homes.len() == world_size as usize
            && self.members.len() == world_size as usize
            && self.agents.len() == self.layout.hosts.len()
            && self.agents.len() <= MAX_HOSTS as usize
            && self.agents.iter().zip(&self.layout.hosts).all(sound_host)
            && self.cuts.contains_key(&GroupId::WORLD)
            && self.cuts.iter().all(sound_cut)
    }

    /// The agent that votes for a host, if one does.
    pub fn agent(&self, host: Host) -> Option<&Card> {
        self.agents.get(host as usize)?.as_ref()
    }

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

    /// The step of one of its groups at which a rank was last admitted. Nothing if it has never had to be.
    pub fn admitted(&self, group: GroupId, rank: Rank) -> Option<Step> {
        let in_list = |cut: &Cut| cut.admitted.get(&rank).copied();
        match self.cuts.get(&group) {
            Some(cut) => in_list(cut),
            // No view has listed the group, so its cut has always been 0.
            None => in_list(self.cuts.get(&GroupId::WORLD)?).and(Some(0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_from_which_counting_would_overflow_is_refused() {
        let card = Card { id: AgentId(1), rails: ["127.0.0.1:1".parse().unwrap()].into() };
        let mut view = View::first(&[(&card, &[(0, Incarnation(1))])]).unwrap();
        assert!(view.fits(1));
        view.cuts.values_mut().for_each(|cut| cut.steps = Step::MAX);
        assert!(!view.fits(1));
    }
}
