//! What launchers tell each other. Each field has a rule that merges two copies, whatever their order.

use std::collections::BTreeMap;

use driftsum_ipc::Progress;
use driftsum_protocol::Step;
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

/// Whether a launcher has said that it exits, and why. The greater one is the later news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    Here,
    Left,
    /// It has done its part. No spare takes its place in this run, and the next launcher on its host is another launch's.
    Finished,
}

/// Two counts of commits in one job of the agents. That job has finished unless `reached` is the higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finish {
    /// The furthest that any rank had come when it finished. A rank that has come as far was not out.
    pub committed: Step,
    /// The furthest that any rank is known to have come.
    pub reached: Step,
}

/// The last news of one host's launcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// Drawn by each launcher as it starts. `None` if none has been heard of on that host.
    pub id: Option<u32>,
    pub age: Age,
    pub presence: Presence,
    /// A bit for each of its first 32 ranks, set while that rank is in the job.
    pub joined: u32,
    /// All ranks of its place have left the run on purpose, and have done nothing in it since.
    pub has_closed: bool,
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

/// A title that was won while the agents' quorum may have been out of reach. The greater one is the later news.
///
/// It ends with a higher title: by one term if the place is given back, and by two if its winner is confirmed. So a launcher that
/// gives a place back on old news, as after a pause, can't unseat a spare that works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Trial {
    pub title: Title,
    pub run: u32,
}

/// One launcher's picture of the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// How often the whole job has been started again.
    pub run: u32,
    /// Since any launcher had a rank in this run. `None` until one has joined, and always in a plain job.
    pub worked: Option<Age>,
    /// An ending that nothing can take back. See also [`Roster::ending`].
    pub verdict: Option<Ending>,
    /// For each [`Progress::run`] in which a rank has finished.
    pub finishes: BTreeMap<u64, Finish>,
    pub peers: Vec<Peer>,
    /// The places that have changed hands.
    pub moved: BTreeMap<Place, Title>,
    /// The last trial of each place that has had one.
    pub trials: BTreeMap<Place, Trial>,
}

impl Roster {
    pub fn new(hosts: usize) -> Roster {
        let (age, presence) = (Age::MAX, Presence::Here);
        let peers = vec![Peer { id: None, age, presence, joined: 0, has_closed: false }; hosts];
        let (finishes, moved, trials) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        Roster { run: 0, worked: None, verdict: None, finishes, peers, moved, trials }
    }

    /// Where a rank has finished, unless another has committed an iteration since. That rank has then only left early.
    pub fn finished(&self) -> Option<Progress> {
        let last = self.finishes.iter().filter(|(_, it)| it.reached <= it.committed);
        last.map(|(&run, it)| Progress { committed: it.committed, run }).max()
    }

    /// Why the job is over, as far as is known now.
    pub fn ending(&self) -> Option<Ending> {
        self.finished().map(|_| Ending::Finished).or(self.verdict)
    }

    pub fn title(&self, place: Place) -> Title {
        self.moved.get(&place).copied().unwrap_or(Title { term: 0, host: place })
    }

    /// Whether the place's host must give it back if the previous one turns out to be alive.
    pub fn is_on_trial(&self, place: Place) -> bool {
        self.trials.get(&place) == Some(&Trial { title: self.title(place), run: self.run })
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
        let is_over = self.ending().is_some();
        for (ours, theirs) in self.peers.iter_mut().zip(other.peers) {
            // Once the job or a host's part is over, a new launcher there belongs to the next launch of the same command.
            let is_open = !is_over && ours.presence != Presence::Finished;
            let is_later = theirs.age < ours.age || theirs.presence == Presence::Finished;
            if ours.id == theirs.id {
                let presence = ours.presence.max(theirs.presence);
                *ours = Peer { presence, ..if theirs.age < ours.age { theirs } else { *ours } };
            } else if ours.id.is_none() || is_open && is_later {
                *ours = theirs;
            }
        }
        self.verdict = self.verdict.max(other.verdict);
        for (run, theirs) in other.finishes {
            let ours = self.finishes.entry(run).or_default();
            ours.committed = ours.committed.max(theirs.committed);
            ours.reached = ours.reached.max(theirs.reached);
        }
        for (place, title) in other.moved {
            self.moved.insert(place, title.max(self.title(place)));
        }
        for (place, theirs) in other.trials {
            let ours = self.trials.entry(place).or_insert(theirs);
            *ours = theirs.max(*ours);
        }
    }
}
