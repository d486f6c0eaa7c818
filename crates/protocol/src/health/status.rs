//! A job's status, worked out from its hosts' reports by whoever asked. These are the fields of `--json`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::Serialize;

use super::groups::{given_name, label, unique_name};
use super::roster::LastSeen;
use super::{
    Catching, Census, FeedCounts, Flaw, FlawKind, Hardware, HostReport, LateRank, Progress,
    RankStall, Scope, SlowInterval, lateness,
};
use crate::view::{Ending, View};
use crate::{Epoch, GroupId, Host, Rail, Rank, Ranks, Seat, Stall, Step};

/// How a job is doing. Ranks and hosts are numbered across the job.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Why the host that was asked is not in a running job. The rest is then empty, or only its last view.
    pub problem: Option<String>,
    /// What the job waits for, if it can't go on with the hosts that it has.
    pub stall: Option<Stall>,
    /// Each seat's address, in a job whose launchers restart ranks. The agent adds them.
    pub hostfile: Vec<String>,
    /// The seats that wait to take a dead host's ranks.
    pub spares: Vec<Seat>,
    /// How often the members or the agents have changed.
    pub epoch: Epoch,
    /// The ranks that steps wait for.
    pub members: Vec<Rank>,
    /// The others.
    pub missing: Vec<Rank>,
    /// Nothing unless the job has a `replica_size`.
    pub replicas: Option<ReplicaStatus>,
    /// The ranks that have missed iterations, and are catching up while the job goes on.
    pub followers: Vec<Follower>,
    /// The hosts that were asked about, ascending.
    pub hosts: Vec<HostStatus>,
    /// The NICs that have never reached another host, though they should.
    pub dead_nics: Vec<FlawedNic>,
    /// Those that work only by going round a fault in the network's set-up.
    pub impaired_nics: Vec<FlawedNic>,
    /// The NICs that are slow, and then those that were lately, the latest first.
    pub slow_nics: Vec<SlowNic>,
    /// The same for paths.
    pub slow_paths: Vec<SlowPath>,
    /// The ranks that are often late, the costliest first.
    pub late_ranks: Vec<LateRank>,
    /// The other ranks that have lately held the job up for long, the longest first.
    pub rank_stalls: Vec<RankStall>,
    /// The ranks that seem to hang, ascending.
    pub hung_ranks: Vec<HungRank>,
    /// The oldest step that has not completed, of each group.
    pub steps: Vec<StepStatus>,
}

/// A rank that has made no call for `patience` or more, and that holds the job up or was dropped from it.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct HungRank {
    pub rank: Rank,
    pub for_s: f64,
}

/// A rank that is catching up by itself.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Follower {
    pub rank: Rank,
    pub stage: Catching,
}

/// The copies of the model.
#[derive(Clone, Debug, Serialize)]
pub struct ReplicaStatus {
    /// The ranks in each.
    pub size: u32,
    /// Those that have all their ranks.
    pub present: Vec<u32>,
    /// The others. Their remaining ranks are idle.
    pub absent: Vec<u32>,
    /// No iteration can run: too many replicas are absent, or the run has ended.
    pub stalled: bool,
    /// The ranks have begun to leave on purpose, and no more iterations will run.
    pub finished: bool,
    /// Why the run has ended, if it has failed.
    pub failure: Option<String>,
}

/// One position in the job's layout.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct HostStatus {
    pub host: Host,
    /// The line of the hostfile that has its ranks. It differs from `host` once a spare has taken over.
    pub seat: Seat,
    /// Nothing unless it answered.
    pub name: Option<String>,
    /// Nothing if the job has gone on without its agent.
    pub address: Option<SocketAddr>,
    /// If it did not answer: its name when it last answered the host that was asked, if it ever has.
    pub last_name: Option<String>,
    /// Its address, or else the one that it had, if the host that was asked was in the job then.
    pub last_address: Option<SocketAddr>,
    /// It is still in the job, but did not answer.
    pub silent: bool,
    pub ranks: Vec<Rank>,
    pub nics: Vec<Nic>,
    /// How many more bytes its NICs would have received without compression.
    pub saved_bytes: u64,
    #[serde(flatten)]
    pub feed: FeedCounts,
}

/// What a NIC has done since its agent started. Only the bytes of frames count.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Nic {
    pub name: String,
    #[serde(flatten)]
    pub hardware: Hardware,
    /// False if the agent chose it, and it has yet to reach another host.
    pub in_use: bool,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub slow_spells: u64,
}

/// A NIC that is dead or impaired.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct FlawedNic {
    pub host: Host,
    pub nic: String,
    #[serde(flatten)]
    pub hardware: Hardware,
    #[serde(flatten)]
    pub flaw: Flaw,
}

/// A NIC that is or was slow.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct SlowNic {
    pub host: Host,
    pub rail: Rail,
    pub nic: String,
    #[serde(flatten)]
    pub hardware: Hardware,
    /// What it moved while it had frames in flight.
    pub mbit_s: f64,
    /// What others like it have reached.
    pub expected_mbit_s: f64,
    /// The share of its packets that it loses, if that is far more than its host's other NICs do.
    pub loss_percent: Option<f64>,
    #[serde(flatten)]
    pub spell: SlowInterval,
}

/// A path that is or was slow or dead, on all rails.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct SlowPath {
    /// Its ends, ascending.
    pub hosts: [Host; 2],
    pub dead: bool,
    /// What it carries, unless it is dead.
    pub mbit_s: Option<f64>,
    /// What the other paths of one of its ends do.
    pub others_mbit_s: Option<f64>,
    #[serde(flatten)]
    pub spell: SlowInterval,
}

/// A group's oldest step that has not completed.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct StepStatus {
    /// `world`, or else a subgroup's name and a digest of its ranks. The name ends before any remark in parentheses.
    pub group: String,
    /// Only the name that the user gave it, which may be empty.
    pub name: String,
    /// That name and the group's ranks, for people.
    pub label: String,
    /// Whether `step` counts the job's iterations, and not a group's calls.
    pub is_training_step: bool,
    pub step: Step,
    /// How long ago it was first called. 0 if nobody has yet.
    pub waited_s: f64,
    pub waiting_for: WaitingFor,
}

/// What keeps a step from completing. If several things do, it is the first of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum WaitingFor {
    /// More ranks are missing than `max_missing` allows.
    MissingRanks { ranks: Vec<Rank> },
    /// Nobody has called it: all are computing.
    FirstCall,
    /// These hosts do not answer.
    SilentHosts { hosts: Vec<Host> },
    /// The hosts are agreeing on new members.
    ViewChange,
    /// These members have not called it.
    Calls { ranks: Vec<Rank> },
    /// These hosts don't have all of the result. If none, their acknowledgements are on the way.
    Data { hosts: Vec<Host> },
}

impl From<Census> for Status {
    fn from(Census { scope, view, problem, stall, spares, reports, absent }: Census) -> Status {
        let Some(view) = view else {
            return Status { problem, stall, spares, ..Status::default() };
        };
        let (members, missing) =
            (0..view.members.len() as Rank).partition(|&rank| view.has_in(rank, GroupId::WORLD));
        let hosts = hosts(scope, &view, &reports, &absent);
        let waits = Vec::from_iter(reports.iter().flat_map(|report| &report.waits));
        let (late_ranks, rank_stalls) =
            lateness::judge(if scope == Scope::Job { &waits } else { &[] });
        let hung = reports.iter().flat_map(|report| &report.hung);
        let hung = hung.map(|&(rank, time)| HungRank { rank, for_s: time.as_secs_f64() });
        let followers = reports.iter().flat_map(|report| &report.followers);
        let (dead_nics, impaired_nics) =
            flawed_nics(&view, &reports).partition(|it| it.flaw.kind == FlawKind::Dead);
        Status {
            problem,
            stall,
            hostfile: Vec::new(),
            spares,
            hung_ranks: hung.collect(),
            epoch: view.epoch,
            members,
            missing,
            replicas: replicas(&view),
            followers: followers.map(|&(rank, stage)| Follower { rank, stage }).collect(),
            dead_nics,
            impaired_nics,
            slow_nics: slow_nics(&reports),
            slow_paths: slow_paths(&reports, &hosts),
            late_ranks,
            rank_stalls,
            steps: steps(&view, &reports, &hosts),
            hosts,
        }
    }
}

fn replicas(view: &View) -> Option<ReplicaStatus> {
    let replicas = view.replicas.as_ref()?;
    let (size, finished) = (replicas.size(), replicas.ending() == Some(&Ending::Finished));
    let all = 0..(view.members.len() as u32).checked_div(size)?;
    let (present, absent) = all.partition(|replica| replicas.is_present(replica * size));
    let failure = replicas.fault(view.commits()).filter(|_| !finished).map(|it| it.to_string());
    Some(ReplicaStatus { size, present, absent, stalled: replicas.is_stalled(), finished, failure })
}

fn hosts(
    scope: Scope,
    view: &View,
    reports: &[HostReport],
    absent: &BTreeMap<Host, LastSeen>,
) -> Vec<HostStatus> {
    let reports = BTreeMap::from_iter(reports.iter().map(|report| (report.host, report)));
    let describe = |(host, ranks): (Host, &Vec<Rank>)| {
        let report = reports.get(&host);
        let address = view.agent(host).and_then(|addr| addr.rails.first().copied());
        let nics = report.iter().flat_map(|report| report.names.nics.iter().zip(&report.counts));
        let nics =
            nics.enumerate().map(|(rail, (name, &([received_bytes, sent_bytes], slow_spells)))| {
                Nic {
                    name: name.clone(),
                    hardware: report.map(|it| it.names.hardware(rail)).unwrap_or_default(),
                    in_use: report.is_some_and(|report| !report.unused_nics.contains(&rail)),
                    received_bytes,
                    sent_bytes,
                    slow_spells,
                }
            });
        (scope == Scope::Job || report.is_some()).then(|| HostStatus {
            host,
            seat: view.seating.seats.get(host as usize).copied().unwrap_or(host),
            name: report.map(|report| report.names.host.clone()),
            address,
            last_name: absent.get(&host).and_then(|seen| seen.name.clone()),
            last_address: address.or_else(|| absent.get(&host)?.address),
            silent: address.is_some() && report.is_none(),
            ranks: ranks.clone(),
            nics: nics.collect(),
            saved_bytes: report.map_or(0, |report| report.saved_bytes),
            feed: report.map(|report| report.feed).unwrap_or_default(),
        })
    };
    (0..).zip(view.layout.hosts()).filter_map(describe).collect()
}

/// A host can't tell whether a routed NIC that reaches nobody is dead, or meant for something else. It is dead if most of the
/// NICs that it is paired with do reach somebody.
fn flawed_nics(view: &View, reports: &[HostReport]) -> impl Iterator<Item = FlawedNic> {
    const WITNESSES: usize = 8;
    let is_alone = move |host, rail: Rail| {
        let others = reports.iter().filter(|other| other.host != host).take(WITNESSES);
        let partners = others.filter_map(|other| {
            let far = (*view.agent(host)?.pair_rails(view.agent(other.host)?).get(rail)?)?;
            let mut flaws = other.flaws.iter().filter(|it| it.rail == far);
            let has_failed = flaws.any(|it| matches!(it.kind, FlawKind::Dead | FlawKind::Unused));
            Some(if has_failed || other.unused_nics.contains(&far) { -1 } else { 1 })
        });
        partners.sum::<i32>() > 0
    };
    reports.iter().flat_map(move |HostReport { host, names, flaws, .. }| {
        flaws.iter().filter_map(move |flaw @ &Flaw { rail, kind, .. }| {
            let kind = match kind {
                FlawKind::Unused => is_alone(*host, rail).then_some(FlawKind::Dead)?,
                kind => kind,
            };
            let (nic, hardware) = (names.nic(rail).to_owned(), names.hardware(rail));
            Some(FlawedNic { host: *host, nic, hardware, flaw: Flaw { kind, ..flaw.clone() } })
        })
    })
}

fn mbit_s(bytes_s: f32) -> f64 {
    (f64::from(bytes_s) * 8e-5).round() / 10.0
}

fn latest_first(a: &SlowInterval, b: &SlowInterval) -> std::cmp::Ordering {
    a.ended_s_ago.unwrap_or(-1.0).total_cmp(&b.ended_s_ago.unwrap_or(-1.0))
}

fn slow_nics(reports: &[HostReport]) -> Vec<SlowNic> {
    let mut nics = Vec::from_iter(reports.iter().flat_map(|report| {
        report.slow_nics.iter().map(move |&(finding, spell)| SlowNic {
            host: report.host,
            rail: finding.rail,
            nic: report.names.nic(finding.rail).to_owned(),
            hardware: report.names.hardware(finding.rail),
            mbit_s: mbit_s(finding.rate),
            expected_mbit_s: mbit_s(finding.expected),
            loss_percent: finding.lost_per_mille.map(|it| f64::from(it) / 10.0),
            spell,
        })
    }));
    nics.sort_by(|a, b| latest_first(&a.spell, &b.spell));
    nics
}

/// Both ends report a path, and it is listed once. A silent host is not listed again for each path to it.
fn slow_paths(reports: &[HostReport], hosts: &[HostStatus]) -> Vec<SlowPath> {
    let is_silent = |peer| hosts.iter().any(|host| host.host == peer && host.silent);
    let mut paths = Vec::from_iter(reports.iter().flat_map(|report| {
        let spells = report.slow_paths.iter().filter(|(finding, _)| !is_silent(finding.peer));
        spells.map(|&(finding, spell)| SlowPath {
            hosts: [report.host.min(finding.peer), report.host.max(finding.peer)],
            dead: finding.rates.is_none(),
            mbit_s: finding.rates.map(|(rate, _)| mbit_s(rate)),
            others_mbit_s: finding.rates.map(|(_, others)| mbit_s(others)),
            spell,
        })
    }));
    paths.sort_by(|a, b| latest_first(&a.spell, &b.spell));
    let mut began = BTreeMap::new();
    paths.retain(|SlowPath { hosts, spell, .. }| {
        let later = began.insert(*hosts, spell.began_s_ago);
        later.is_none_or(|later| spell.ended_s_ago.is_some_and(|ended| ended > later))
    });
    paths
}

fn steps(view: &View, reports: &[HostReport], hosts: &[HostStatus]) -> Vec<StepStatus> {
    let mut groups: BTreeMap<GroupId, Vec<(&HostReport, &Progress)>> = BTreeMap::new();
    for report in reports {
        for progress in &report.groups {
            groups.entry(progress.group).or_default().push((report, progress));
        }
    }
    let describe = |(id, progresses): (GroupId, Vec<(&HostReport, &Progress)>)| {
        let (_, ahead) = *progresses.iter().max_by_key(|(_, progress)| progress.completed)?;
        let step = ahead.completed;
        let current = progresses.iter().filter(|(_, progress)| progress.completed == step);
        let waited = current.filter_map(|(_, progress)| progress.waited).max();
        let takes_part = |host: &&HostStatus| match id.is_built_in() {
            true => host.ranks.iter().any(|&rank| view.has(rank)),
            false => progresses.iter().any(|(_, progress)| progress.hosts.contains(&host.host)),
        };
        let silent = hosts.iter().filter(|host| host.silent).filter(takes_part);
        let waiting_for = if !ahead.lacks.0.is_empty() {
            WaitingFor::MissingRanks { ranks: ahead.lacks.0.clone() }
        } else if waited.is_none() {
            WaitingFor::FirstCall
        } else {
            obstacle(step, &progresses, silent.map(|host| host.host).collect())
        };
        let members = progresses.iter().flat_map(|(_, progress)| &progress.called);
        let ranks = Ranks::from_iter(members.map(|&(rank, _)| rank));
        let (group, label) = (unique_name(id, &ahead.name), label(id, &ahead.name, &ranks.0));
        let name = given_name(id, &ahead.name).to_owned();
        let is_training_step = id == GroupId::COMMITS;
        let waited_s = waited.unwrap_or_default().as_secs_f64();
        Some(StepStatus { group, name, label, is_training_step, step, waited_s, waiting_for })
    };
    groups.into_iter().filter_map(describe).collect()
}

fn obstacle(step: Step, progresses: &[(&HostReport, &Progress)], silent: Vec<Host>) -> WaitingFor {
    let called = progresses.iter().flat_map(|(_, progress)| &progress.called);
    let mut ranks = Vec::from_iter(called.filter(|(_, next)| *next <= step).map(|(rank, _)| *rank));
    ranks.sort_unstable();
    if !silent.is_empty() {
        WaitingFor::SilentHosts { hosts: silent }
    } else if progresses.iter().any(|(report, _)| report.wedged) {
        WaitingFor::ViewChange
    } else if !ranks.is_empty() {
        WaitingFor::Calls { ranks }
    } else {
        let lacking = progresses.iter().filter(|(_, progress)| progress.prepared <= step);
        WaitingFor::Data { hosts: lacking.map(|(report, _)| report.host).collect() }
    }
}
