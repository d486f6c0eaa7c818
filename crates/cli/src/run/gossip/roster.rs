//! What launchers tell each other. Each field has a rule that merges two copies, whatever their order.

use std::collections::BTreeMap;

use driftsum_ipc::Progress;
use serde::{Deserialize, Serialize};

/// A line of the hostfile.
pub type HostIndex = u32;

/// A run of consecutive ranks that share a host. Place N begins on host N, and the hosts after the last place are spares.
pub type Place = u32;

/// An upper bound on the ticks since something was last seen. It grows by one with each tick and each hop. Without the
/// hops, two launchers that tick at different moments could hand each other the same age for ever.
pub type Age = u8;

/// Why a job is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ending {
    /// The state is lost, and the job may not start again.
    StateLost,
    /// The job was to start again, but too few hosts are left.
    TooFewHosts,
    /// Some rank has ended successfully.
    Finished,
}

/// The last news of one host's launcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// Drawn by each launcher as it starts. `None` if none has been heard of on that host.
    pub id: Option<u32>,
    pub age: Age,
    /// The launcher has said that it exits.
    pub has_left: bool,
    /// A bit for each of its first 32 ranks, set while that rank is in the job.
    pub joined: u32,
}

impl Peer {
    /// Whether the host's rank with this index is known not to be in the job.
    pub fn lacks(&self, index: u32) -> bool {
        self.joined.checked_shr(index).is_some_and(|bits| bits & 1 == 0)
    }
}

/// A host's title to a place. The greater one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Title {
    /// How often the place has changed hands.
    pub term: u32,
    pub host: HostIndex,
}

/// One launcher's picture of the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// How often the whole job has been started again.
    pub run: u32,
    /// Since any launcher had a rank in this run. `None` until one has joined, and always in a plain job.
    pub worked: Option<Age>,
    pub ending: Option<Ending>,
    /// The furthest that any rank had come when it finished. A rank that has come as far was not out.
    pub finished: Option<Progress>,
    pub peers: Vec<Peer>,
    /// The places that have changed hands.
    pub moved: BTreeMap<Place, Title>,
}

impl Roster {
    pub fn new(hosts: usize) -> Roster {
        let peers = vec![Peer { id: None, age: Age::MAX, has_left: false, joined: 0 }; hosts];
        Roster { run: 0, worked: None, ending: None, finished: None, peers, moved: BTreeMap::new() }
    }

    pub fn title(&self, place: Place) -> Title {
        self.moved.get(&place).copied().unwrap_or(Title { term: 0, host: place })
    }

    pub fn grow_older(&mut self) {
        let ages = self.peers.iter_mut().map(|peer| &mut peer.age).chain(&mut self.worked);
        ages.for_each(|age| *age = age.saturating_add(1));
    }

    pub fn merge(&mut self, mut other: Roster) {
        other.grow_older();
        if other.run > self.run {
            (self.run, self.worked) = (other.run, other.worked);
        } else if other.run == self.run {
            self.worked = self.worked.into_iter().chain(other.worked).min();
        }
        for (ours, theirs) in self.peers.iter_mut().zip(other.peers) {
            if ours.id == theirs.id {
                let has_left = ours.has_left || theirs.has_left;
                *ours = Peer { has_left, ..if theirs.age < ours.age { theirs } else { *ours } };
            } else if ours.id.is_none() || theirs.age < ours.age && self.ending.is_none() {
                // Once the job is over, a new launcher on a host belongs to the next launch of the same command.
                *ours = theirs;
            }
        }
        self.ending = self.ending.max(other.ending);
        self.finished = self.finished.max(other.finished);
        for (place, title) in other.moved {
            self.moved.insert(place, title.max(self.title(place)));
        }
    }
}
