//! Rosters: what the agents that take part in a formation offer.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::membership::deaths::Deaths;
use crate::types::{Bits, Electorate, MAX_SEATS};
use crate::view::Layout;
use crate::{
    AgentId, Epoch, Fault, Generation, Head, Holding, Host, Incarnation, Lineage, Listing,
    MAX_HOSTS, PeerAddress, Rank, Ranks, Seat, Settings, Step,
};

/// What one agent says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub addr: PeerAddress,
    /// Grows with every change of the offer. An agent consents only to a plan that names its present version.
    pub version: u64,
    pub offer: Offer,
}

/// All that a plan may rely on. It binds nobody.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The ranks that are connected, ascending.
    pub ranks: Vec<Offered>,
    /// Nothing until a rank or the job has told the agent.
    pub settings: Option<Settings>,
    pub launch: Option<Launched>,
    /// The place that its launcher runs, or without one the place that it has had in a view.
    pub place: Option<Host>,
    /// The newest state that the agent or its ranks know of, and their newest view.
    pub known: Head,
    pub epoch: Option<Epoch>,
    /// A plan's generation must exceed this.
    pub promised: Generation,
    /// It votes in its newest view.
    pub votes: bool,
    pub anchor: Option<Anchor>,
    /// It has been in a view or a formation since it started, so it has forgotten no commit that its host voted for.
    pub remembers: bool,
    /// It knows of no run, though its host may have been in one before it booted.
    pub may_have_forgotten: bool,
    /// Its address doesn't say which machine it is on.
    pub is_behind_nat: bool,
    /// One of its ranks has [`crate::Past::has_closed_one`].
    pub is_later_job: bool,
    /// Its launcher has a rank that may hold a state or have finished, and it has yet to learn which.
    pub is_unsettled: bool,
    /// It knows that its run can't go on, whoever returns.
    pub is_over: bool,
    /// It knows that the ranks can't go on either, and have to start again.
    pub is_broken: bool,
    /// It has left its run, since the folder of checkpoints showed a later one.
    pub is_outranked: bool,
    pub goes_back: GoesBack,
    /// Its own ranks that have left for good, and how many commits it knew of when it last heard that any rank had.
    pub finished: Ranks,
    pub departed_at: Option<Step>,
    /// Its own ranks that closed after a commit, and then failed.
    pub failed_after_closing: Ranks,
    pub deaths: Deaths,
    pub electorate: Electorate,
    /// A plan that it has consented to may have ended that term.
    pub is_in_doubt: bool,
    /// The `timeout` of its ranks, if it has any.
    pub timeout: Option<Duration>,
    /// The job's checkpoints, once a rank here has listed them.
    pub files: Option<Listing>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    pub rank: Rank,
    pub incarnation: Incarnation,
    pub holding: Holding,
}

/// How far an agent lets its job go back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum GoesBack {
    #[default]
    Freely,
    /// It or a living rank of its host has been in the run of a plain job that nobody has asked to start again.
    Never,
    /// Its seating has [`crate::Seating::only_from`], for this job's folder.
    OnlyToACheckpoint,
}

/// The word of a voter that it has accepted no successor to its newest view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// How many voters that view has.
    pub voters: u32,
    /// Nothing commits in that view without this agent.
    pub blocks_commits: bool,
}

/// What an agent with a launcher adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launched {
    pub seat: Seat,
    /// The `DRIFTSUM_RUN` of its ranks.
    pub restarts: u32,
    pub hostfile: Hostfile,
    /// Its ranks have another library inside their replicas.
    pub is_tied: bool,
}

/// What a launcher says of the job's hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hostfile {
    /// Of the names, slots and places, on which all launchers must agree.
    pub digest: u64,
    /// Its own among [`crate::Launch::names`].
    pub own_line: u64,
}

impl Offer {
    pub fn lineage(&self) -> Lineage {
        self.electorate.term.lineage
    }

    pub fn is_listed(&self) -> bool {
        self.electorate.is_listed && !self.is_in_doubt
    }

    /// Whether it is of an older lineage than `newest`, though its numbers don't show that.
    pub fn is_astray(&self, newest: Lineage) -> bool {
        self.lineage().is_foreign_to(newest) && self.known.generation >= newest.born
    }

    pub fn seat(&self) -> Option<Seat> {
        Some(self.launch?.seat)
    }

    /// Whether it has been in a run, or a rank of it has. A mistake on another host must not end such an agent.
    pub fn has_stake(&self) -> bool {
        self.known.generation > 0 && self.known.state.is_some()
    }
}

impl Entry {
    fn fits(&self) -> bool {
        let Offer { ranks, settings, .. } = &self.offer;
        let world_size = settings.as_ref().map_or(0, |settings| settings.world_size);
        self.addr.fits()
            && settings.iter().all(Settings::fit)
            && self.offer.seat().is_none_or(|seat| seat < MAX_SEATS)
            && self.offer.electorate.retired.fits(MAX_SEATS)
            && ranks.is_sorted_by(|a, b| a.rank < b.rank)
            && ranks.last().is_none_or(|last| last.rank < world_size)
    }

    /// Whether a formation has any use for this agent.
    fn takes_part(&self) -> bool {
        !self.offer.ranks.is_empty() || self.offer.launch.is_some() || self.offer.place.is_some()
    }

    /// The place whose ranks it runs.
    pub fn place_in(&self, layout: &Layout) -> Option<Host> {
        let by_ranks = || layout.find_home(self.offer.ranks.first()?.rank);
        let place = self.offer.place.or_else(|| by_ranks().filter(|_| self.offer.launch.is_none()));
        place.filter(|&place| (place as usize) < layout.hosts().len())
    }
}

/// The agents of a subtree that take part, ordered by their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(Arc<[Arc<Entry>]>);

/// Bounds what peers can make an agent hold, and leaves room for spares and for showing that a job is too large.
const MAX_ENTRIES: usize = 2 * MAX_HOSTS as usize;

/// Two agents that claim one rank.
#[derive(Clone, PartialEq, Eq)]
pub struct Clash(Rank, [PeerAddress; 2]);

impl Roster {
    /// An agent's own entry and those of its children's subtrees.
    pub fn gather<'a>(own: &'a Arc<Entry>, children: impl Iterator<Item = &'a Roster>) -> Roster {
        let mut entries: Vec<_> = children.flat_map(|roster| roster.0.iter()).collect();
        entries.extend(Some(own).filter(|own| own.takes_part()));
        // An agent that has moved is in two subtrees for a while.
        entries.sort_by_key(|entry| (entry.addr.id, std::cmp::Reverse(entry.version)));
        entries.dedup_by_key(|entry| entry.addr.id);
        Roster(entries.into_iter().take(MAX_ENTRIES).cloned().collect())
    }

    pub fn fits(&self) -> bool {
        self.0.len() <= MAX_ENTRIES && self.0.iter().all(|entry| entry.fits())
    }

    pub fn len(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn entries(&self) -> &[Arc<Entry>] {
        &self.0
    }

    pub fn versions(&self) -> Vec<(AgentId, u64)> {
        self.0.iter().map(|entry| (entry.addr.id, entry.version)).collect()
    }

    /// The job's settings: those of an agent that knows of its newest run.
    pub fn settings(&self) -> Option<&Settings> {
        let known = self.0.iter().map(|entry| &entry.offer).filter(|it| it.settings.is_some());
        known.max_by_key(|offer| offer.known.generation)?.settings.as_ref()
    }

    /// Every file that some host has seen, if any has looked. A host that can't see one fails when it has to read it.
    pub fn files(&self, settings: &Settings) -> Option<Listing> {
        let offers = self.0.iter().map(|entry| &entry.offer);
        let offers = offers.filter(|offer| offer.settings.as_ref() == Some(settings));
        let mut listings = offers.filter_map(|offer| offer.files.as_ref()).peekable();
        listings.peek()?;
        let all = Listing::from_iter(listings.flat_map(Listing::entries).cloned());
        Some(all.shortened(settings.replica_size?))
    }

    /// Whether the job has yet to run, so that a mistake in how it was launched may end it.
    pub fn is_new_job(&self) -> bool {
        !self.0.iter().any(|entry| entry.offer.has_stake())
    }

    /// The ranks that have come, and one that has come twice by mistake, if any has.
    pub fn count(&self) -> (Bits, Option<Clash>) {
        let (mut came, mut clash) = (Bits::default(), None);
        for entry in self.0.iter() {
            for &Offered { rank, .. } in &entry.offer.ranks {
                if !came.insert(rank) && clash.is_none() {
                    // If two seats run one place, the plan takes it from one of them.
                    let is_rival = |other: &&Arc<Entry>| {
                        other.addr != entry.addr
                            && other.offer.seat() == entry.offer.seat()
                            && other.offer.ranks.iter().any(|it| it.rank == rank)
                    };
                    let rival = self.0.iter().find(is_rival);
                    clash = rival.map(|it| Clash(rank, [it.addr.clone(), entry.addr.clone()]));
                }
            }
        }
        (came, clash)
    }

    /// The error for hosts that were launched in different ways, if some were.
    pub fn discord(&self) -> Option<Fault> {
        let known = self.0.iter().filter_map(|it| Some((&it.addr, it.offer.settings.as_ref()?)));
        let first = known.clone().next()?;
        let other = known.clone().find(|other| other.1 != first.1);
        other.and_then(|other| settings_differ(first, other))
    }

    /// The error for a job with more hosts than the data path can name, if this is one.
    pub fn excess(&self) -> Option<Fault> {
        let hosts = self.0.iter().filter(|entry| !entry.offer.ranks.is_empty()).count() as u32;
        (hosts > MAX_HOSTS).then(|| {
            Fault::Config(format!(
                "the job has {hosts} hosts, but may have at most {MAX_HOSTS}. Ranks on one machine \
                 share a host unless DRIFTSUM_HOST tells them apart"
            ))
        })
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
        let saves = settings.checkpoints;
        [
            ("WORLD_SIZE", settings.world_size.to_string()),
            ("REPLICA_SIZE", settings.replica_size.map_or("unset".into(), |size| size.to_string())),
            ("MAX_MISSING", settings.max_missing.to_string()),
            ("PATIENCE", format!("{:?}", settings.patience)),
            ("SILENCE", settings.silence.map_or("unset".into(), |limit| format!("{limit:?}"))),
            ("MAX_SLOWDOWN", settings.max_slowdown.map_or("off".into(), |times| times.to_string())),
            (
                "CHECKPOINTS",
                saves.map_or("unset".into(), |it| format!("folder {:016x}", it.folder)),
            ),
            ("CHECKPOINT_EVERY", saves.map_or("unset".into(), |it| format!("{:?}", it.every))),
        ]
    };
    let ((name, this), (_, that)) =
        values(one.1).into_iter().zip(values(other.1)).find(|(a, b)| a != b)?;
    let hint = match name {
        "WORLD_SIZE" => {
            ", or every `driftsum run` the same -n and hostfile. A job that will grow must \
             be launched at its largest size"
        }
        "CHECKPOINTS" => ": one folder that all hosts share",
        _ => "",
    };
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

    fn roster(hosts: u32) -> Roster {
        let rails: Arc<[SocketAddr]> = [([127, 0, 0, 1], 1).into()].into();
        let entry = |rank: Rank| {
            let addr = PeerAddress {
                id: AgentId(rank.into()),
                rack: None,
                order: Default::default(),
                rails: rails.clone(),
            };
            let ranks =
                vec![Offered { rank, incarnation: Incarnation(0), holding: Holding::default() }];
            Arc::new(Entry { addr, version: 0, offer: Offer { ranks, ..Offer::default() } })
        };
        Roster((0..hosts).map(entry).collect())
    }

    #[test]
    fn a_job_with_too_many_hosts_is_refused() {
        for (hosts, fits) in [(MAX_HOSTS, true), (MAX_HOSTS + 1, false)] {
            assert_eq!(roster(hosts).excess().is_none(), fits);
        }
    }
}
