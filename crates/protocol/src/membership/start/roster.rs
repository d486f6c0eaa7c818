//! Rosters: which agents hold which ranks, before there is a view.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::types::Bits;
use crate::view::View;
use crate::{Fault, Incarnation, MAX_HOSTS, PeerAddress, Rank, Settings};

/// What one agent says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub addr: PeerAddress,
    /// Grows with every change, since an agent that has moved is in two subtrees for a while.
    pub version: u64,
    /// Its ranks, ascending.
    pub incarnations: Vec<(Rank, Incarnation)>,
}

impl Entry {
    fn fits(&self, world_size: u32) -> bool {
        self.addr.fits()
            && self.incarnations.is_sorted_by(|a, b| a.0 < b.0)
            && self.incarnations.last().is_some_and(|incarnation| incarnation.0 < world_size)
    }

    /// The host that a view gives this agent, if it gives it exactly these ranks.
    pub fn host_in(&self, view: &View) -> Option<u32> {
        let host = view.layout.home(self.incarnations.first()?.0);
        let ranks = view.layout.hosts()[host as usize].iter();
        let members = ranks.filter_map(|&rank| Some((rank, view.members[rank as usize]?)));
        (view.agent(host) == Some(&self.addr) && members.eq(self.incarnations.iter().copied()))
            .then_some(host)
    }
}

/// The agents of a subtree that have ranks, ordered by their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(Arc<[Arc<Entry>]>);

/// Two agents that claim one rank.
#[derive(Clone, PartialEq, Eq)]
pub struct Clash(Rank, [PeerAddress; 2]);

impl Roster {
    /// An agent's own entry and those of its children's subtrees.
    pub fn gather<'a>(
        own: &'a Arc<Entry>,
        children: impl Iterator<Item = &'a Roster>,
        world_size: u32,
    ) -> Roster {
        let mut entries: Vec<_> = children.flat_map(|roster| roster.0.iter()).collect();
        entries.extend(Some(own).filter(|own| !own.incarnations.is_empty()));
        entries.sort_by_key(|entry| (entry.addr.id, std::cmp::Reverse(entry.version)));
        entries.dedup_by_key(|entry| entry.addr.id);
        // One more entry than there are ranks is enough to show a clash.
        Roster(entries.into_iter().take(world_size as usize + 1).cloned().collect())
    }

    pub fn fits(&self, world_size: u32) -> bool {
        self.0.len() <= world_size as usize + 1 && self.0.iter().all(|entry| entry.fits(world_size))
    }

    pub fn len(&self) -> u32 {
        self.0.len() as u32
    }

    /// The ranks that have come, and one that has come twice, if any has.
    pub fn count(&self) -> (Bits, Option<Clash>) {
        let (mut came, mut clash) = (Bits::default(), None);
        for entry in self.0.iter() {
            for &(rank, _) in &entry.incarnations {
                if !came.insert(rank) && clash.is_none() {
                    let first = self
                        .0
                        .iter()
                        .find(|e| e.incarnations.iter().any(|incarnation| incarnation.0 == rank));
                    clash =
                        first.map(|first| Clash(rank, [first.addr.clone(), entry.addr.clone()]));
                }
            }
        }
        (came, clash)
    }

    /// The error for a job with more hosts than the data path can name, if this is one.
    pub fn excess(&self) -> Option<Fault> {
        let hosts = self.len();
        (hosts > MAX_HOSTS).then(|| {
            Fault::Config(format!(
                "the job has {hosts} hosts, but may have at most {MAX_HOSTS}. Ranks on one machine \
                 share a host unless DRIFTSUM_HOST tells them apart"
            ))
        })
    }

    /// The first view, given that every rank has come once.
    pub fn view(&self) -> Option<View> {
        View::first(&Vec::from_iter(
            self.0.iter().map(|entry| (&entry.addr, &entry.incarnations[..])),
        ))
    }
}

impl Clash {
    pub fn claimants(&self) -> &[PeerAddress] {
        &self.1
    }

    pub fn fault(&self) -> Fault {
        let Clash(rank, [one, other]) = self;
        Fault::Config(format!(
            "two processes claim rank {rank}, on the hosts at {} and {}. Give every process its \
             own DRIFTSUM_RANK",
            one.rails[0], other.rails[0]
        ))
    }
}

/// The error for two hosts whose settings differ, if they do.
pub fn settings_differ(
    one: (&PeerAddress, &Settings),
    other: (&PeerAddress, &Settings),
) -> Option<Fault> {
    let values = |settings: &Settings| {
        [
            ("WORLD_SIZE", settings.world_size.to_string()),
            ("REPLICA_SIZE", settings.replica_size.map_or("unset".into(), |size| size.to_string())),
            ("MAX_MISSING", settings.max_missing.to_string()),
            ("PATIENCE", format!("{:?}", settings.patience)),
            ("MAX_SLOWDOWN", settings.max_slowdown.map_or("off".into(), |times| times.to_string())),
        ]
    };
    let ((name, this), (_, that)) =
        values(one.1).into_iter().zip(values(other.1)).find(|(a, b)| a != b)?;
    let hint = if name == "WORLD_SIZE" { ", or every `driftsum run` the same -n" } else { "" };
    Some(Fault::SettingsDiffer(format!(
        "ranks disagree on {}: it is {this} on the host at {}, but {that} on the host at {}. Give \
         every rank the same DRIFTSUM_{name}{hint}",
        name.to_lowercase(),
        one.0.rails.first()?,
        other.0.rails.first()?
    )))
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;
    use crate::AgentId;

    fn roster(hosts: u32) -> Roster {
        let rails: Arc<[SocketAddr]> = [([127, 0, 0, 1], 1).into()].into();
        let entry = |rank: Rank| {
            let addr = PeerAddress {
                id: AgentId(rank.into()),
                rack: None,
                order: Default::default(),
                rails: rails.clone(),
            };
            Arc::new(Entry { addr, version: 0, incarnations: vec![(rank, Incarnation(0))] })
        };
        Roster((0..hosts).map(entry).collect())
    }

    #[test]
    fn a_job_with_too_many_hosts_is_refused() {
        for (hosts, fits) in [(MAX_HOSTS, true), (MAX_HOSTS + 1, false)] {
            assert_eq!(roster(hosts).excess().is_none(), fits);
            assert_eq!(roster(hosts).view().unwrap().fits(hosts), fits);
        }
    }
}
