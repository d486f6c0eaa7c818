//! What hosts report about themselves when an operator asks. None of it has any effect on a sum.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Host, Rail, Rank, Ranks, Step, Time};

/// Tells inquiries apart: who began one, and when by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket(pub Host, pub Time);

/// Best effort: a host that doesn't answer in time is reported as silent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks for the receiver's own report.
    AskHost(Ticket),
    /// Asks for the reports of the receiver's whole row.
    AskRow(Ticket),
    Reports(Ticket, Vec<HostReport>),
    /// Comes unasked from the higher end of a path, since the lower end logs for both. It has the
    /// [`PathFinding::rates`] if the sender has found the path slow, and nothing if the path has recovered.
    PathVerdict(Option<(f32, f32)>),
}

/// One host's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostReport {
    pub host: Host,
    pub names: Names,
    /// For each NIC, the bytes in and out, and how often it has been found slow.
    pub counts: Vec<([u64; 2], u64)>,
    /// How much larger the frames that came in would have been without compression.
    pub saved_bytes: u64,
    /// The rails that have yet to reach another host, unless the user has listed them.
    pub unused_nics: Vec<Rail>,
    pub flaws: Vec<Flaw>,
    pub slow_nics: Vec<(NicFinding, SlowInterval)>,
    pub slow_paths: Vec<(PathFinding, SlowInterval)>,
    pub waits: Vec<WaitRecord>,
    pub groups: Vec<Progress>,
    /// It has stopped acknowledging steps, for a view change.
    pub wedged: bool,
    /// The local ranks that seem to hang, each with the time since it was last heard.
    pub hung: Vec<(Rank, Duration)>,
    /// The local ranks that are catching up by themselves.
    pub followers: Vec<(Rank, Catching)>,
    pub feed: FeedCounts,
}

/// How far a follower has come in catching up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Catching {
    /// It needs a whole state, which is on its way.
    Snapshot,
    /// It has iterations to replay.
    Records,
    /// It lacks only the open iteration.
    Current,
}

/// What a host has done for followers since its agent started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCounts {
    /// The records that its own ranks were given to replay.
    pub replayed_iterations: u64,
    /// The snapshots that they were given.
    pub loaded_snapshots: u64,
    /// The memory that it now keeps for other replicas.
    pub backlog_bytes: u64,
}

/// What people call a host and its NICs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    /// The host's.
    pub host: String,
    /// The interfaces', in rail order.
    pub nics: Vec<String>,
    /// In the same order.
    pub hardware: Vec<Hardware>,
}

/// The addresses of a NIC's hardware. A virtual NIC may lack either.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hardware {
    /// Such as `0c:42:a1:00:00:01`.
    pub mac: Option<String>,
    /// Such as `0000:3b:00.1`.
    pub pci: Option<String>,
}

/// What the driver has found wrong with a NIC while it dialled lanes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Flaw {
    pub rail: Rail,
    pub kind: FlawKind,
    /// The evidence and the remedy, in words.
    pub text: String,
}

/// The gravest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlawKind {
    /// It has reached no other host, though it should.
    Dead,
    /// Some lane of it works only with small packets.
    Mtu,
    /// Some lane of it runs through another NIC.
    Routing,
    /// It has reached no other host, and may be meant for another network.
    Unused,
}

/// How far a host has come in a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub group: GroupId,
    pub name: String,
    pub completed: Step,
    pub prepared: Step,
    /// The first step that each local member has yet to call.
    pub called: Vec<(Rank, Step)>,
    /// How long ago a local member first called step `completed`, if any has.
    pub waited: Option<Duration>,
    /// The hosts that take part, if a call to a subgroup waits. No view need list that group.
    pub hosts: Vec<Host>,
    /// The ranks without which no step may complete.
    pub lacks: Ranks,
}

/// What was measured of a slow NIC, in bytes a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NicFinding {
    pub rail: Rail,
    pub rate: f32,
    pub expected: f32,
    /// The thousandths of its packets that it loses, if that is unusual.
    pub lost_per_mille: Option<u8>,
}

/// What was measured of a path.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PathFinding {
    pub peer: Host,
    /// The bytes a second that it carries, and that this host's other paths do. Nothing if it is dead.
    pub rates: Option<(f32, f32)>,
}

/// A rank's waits in consecutive steps of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WaitRecord {
    pub rank: Rank,
    pub group: GroupId,
    pub next: Step,
    pub waits: VecDeque<Wait>,
}

/// For how many milliseconds a rank waited before a step committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// Since it called that step.
    pub in_call_ms: u32,
    /// In all its calls to any group since the step before committed, or `in_call_ms` if that is longer.
    pub in_all_calls_ms: u32,
}

/// A time during which something was slow. Ages need no common clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowInterval {
    /// How long ago it began.
    pub began_s_ago: f64,
    /// How long ago it ended, if it has.
    pub ended_s_ago: Option<f64>,
}

/// What is wrong with one host's links. Empty in a healthy job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    /// The names of its NICs that are slow or dead.
    pub slow_nics: Vec<String>,
    /// The hosts to which its path is slow or dead.
    pub slow_paths: Vec<Host>,
}
