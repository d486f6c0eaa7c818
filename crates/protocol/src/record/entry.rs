//! What the record says. These are the fields of `driftsum timeline --json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Host, Rail, Rank, Step};

/// A moment, in seconds. A node gives it by its own clock, and [`HostRecord::shift`] moves it to another.
pub type Moment = f64;

/// The seconds that each cause took. Those that took none are left out.
pub type Times = BTreeMap<Cause, f64>;

/// What a host's time went to. Each moment has exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The agent was at work: sums, copies, the protocol, and its system calls.
    Computing,
    /// The agent had work, but other threads had the processors.
    RunQueue,
    /// The agent had work, but was stopped, or a hypervisor had taken its processor.
    Stolen,
    /// A rank of this host had yet to make a call that another had made, or to hand over its input.
    LocalRank,
    /// Frames were queued for most peers, so this host's links set the pace.
    Sending,
    /// The same, but more was queued at the peers for this host.
    Receiving,
    /// A few peers, or the paths to them, had yet to deliver or take their frames.
    Peer,
    /// This host had the result or had voted, and some other host had not.
    Commit,
    /// The hosts were agreeing on new members, or too many ranks were missing.
    ViewChange,
    /// No rank of this host had a call unanswered.
    OutsideCalls,
}

/// Who or what was waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Who {
    /// A rank of this host.
    Rank(Rank),
    /// Another host, which may itself have been waiting. Its own record tells.
    Host(Host),
    /// Some host in the same row of the group's grid as this one.
    RowOf(Host),
    /// A NIC of this host that moved far less than the others.
    Rail(Rail),
}

/// The part of a cause's time that went to waiting for one thing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Culprit {
    pub cause: Cause,
    pub who: Who,
    pub s: f64,
}

/// A piece of an [`Entry`], which begins where the one before it ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Span {
    pub until: Moment,
    pub time_s: Times,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// For how long a rank had no call unanswered, between an entry's `began` and its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RankTime {
    pub rank: Rank,
    pub outside_s: f64,
}

/// For how long the oldest unanswered call on the host was to a group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct GroupTime {
    pub name: String,
    pub s: f64,
}

/// One training step on one host: an iteration with all its attempts, or in a plain job a run of calls that overlap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The iteration, or else the last call that was answered, by its group's count. Nothing while the entry is open.
    pub step: Option<Step>,
    /// The calls of all ranks of the host, without votes.
    pub calls: u64,
    /// When the entry before it ended.
    pub began: Moment,
    /// When a rank first waited for the agent: in a call or a vote, or to enter an iteration.
    pub first_call: Moment,
    /// When the last call was made.
    pub last_call: Option<Moment>,
    /// When the last frame that this host sent was acknowledged.
    pub sent_all: Option<Moment>,
    /// When the last frame came.
    pub received_all: Option<Moment>,
    /// When the last call was answered.
    pub answered: Option<Moment>,
    /// When the entry ended. Nothing while it is open.
    pub committed: Option<Moment>,
    /// How many views were installed.
    pub view_changes: u32,
    /// The payloads of frames, for each rail.
    pub sent_bytes: Vec<u64>,
    /// See `sent_bytes`.
    pub received_bytes: Vec<u64>,
    /// These add up to the time from `first_call` to the end.
    pub time_s: Times,
    /// The costliest come first, and the least are left out.
    pub culprits: Vec<Culprit>,
    /// The same time in a few pieces, in order.
    pub spans: Vec<Span>,
    /// Ascending.
    pub ranks: Vec<RankTime>,
    /// The costliest come first, and the least are left out.
    pub groups: Vec<GroupTime>,
}

/// One host's latest training steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostRecord {
    /// Nothing if the host is not in the job at present.
    pub host: Option<Host>,
    /// What people call the host.
    pub name: String,
    /// Its NICs, in rail order.
    pub nics: Vec<String>,
    /// Whether the job is transactional, so that its entries are iterations.
    pub iterates: bool,
    /// When the record was read.
    pub now: Moment,
    /// The oldest comes first. The last may still be open.
    pub steps: Vec<Entry>,
}

/// The records of a job's hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// In the order of the hosts.
    pub hosts: Vec<HostRecord>,
    /// The hosts that have gone, or did not answer.
    pub silent: Vec<Host>,
}

impl HostRecord {
    /// Moves every moment to another clock, which reads `now` at present.
    pub fn shift(&mut self, now: Moment) {
        let offset = now - std::mem::replace(&mut self.now, now);
        for entry in &mut self.steps {
            let Entry { began, first_call, last_call, sent_all, received_all, .. } = entry;
            let others =
                [last_call, sent_all, received_all, &mut entry.answered, &mut entry.committed];
            let ends = entry.spans.iter_mut().map(|span| &mut span.until);
            let all = [began, first_call].into_iter().chain(others.into_iter().flatten());
            all.chain(ends).for_each(|moment| *moment += offset);
        }
    }
}
