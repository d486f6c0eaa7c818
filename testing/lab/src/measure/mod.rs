//! The figures of a run.

pub mod floor;
pub mod outage;
mod reaction;
mod share;
pub mod timeline;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::check::{Round, Violation, check};
use crate::record::{Agents, Call, Record};
use crate::run::{Job, Library};
use crate::scenario::Scenario;
use floor::{Limits, latest};
use outage::{Outage, outages};
use reaction::Reactions;
use share::{Share, shares};

/// One completed step of the scenario. Times are on the record's clock.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Step {
    pub step: u64,
    /// The first rank's call.
    pub began: f64,
    /// The last member's call.
    pub arrived: f64,
    /// The first return, or in a transactional job the first update.
    pub completed: f64,
    /// The slowest member's return.
    pub ended: f64,
    pub wait_s: f64,
    pub floor_s: f64,
    pub tight_floor_s: f64,
    pub blind_floor_s: f64,
    /// The least that has to cross the network: 2 (H - 1) S, or half that for a reduce-scatter.
    pub ideal_bytes: u64,
    pub missing: Vec<usize>,
    /// From the last vote to the slowest rank's update.
    pub commit_s: Option<f64>,
    /// The most attempts at it that any one rank gave up.
    pub aborts: usize,
    /// The ranks that loaded a state for it.
    pub healed: Vec<usize>,
    pub faults: Vec<String>,
}

impl Step {
    pub fn ratio(&self) -> Option<f64> {
        divide(self.wait_s, self.floor_s)
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Statistics {
    pub count: usize,
    pub mean: f64,
    pub median: f64,
    pub p99: f64,
    pub worst: f64,
}

impl Statistics {
    fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let (count, worst) = (values.len(), *values.last()?);
        let at = |share: f64| values[(count as f64 * share).ceil() as usize - 1];
        let mean = values.iter().sum::<f64>() / count as f64;
        Some(Self { count, mean, median: at(0.5), p99: at(0.99), worst })
    }

    fn in_ms(seconds: impl IntoIterator<Item = f64>) -> Option<Self> {
        Self::of(seconds.into_iter().map(|seconds| seconds * 1e3))
    }
}

/// Waits over one of the further floors: of the means, and of single steps.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ratios {
    pub ratio: f64,
    pub step_ratio: Statistics,
}

impl Ratios {
    fn of(steps: &[Step], floor: fn(&Step) -> f64) -> Option<Self> {
        Some(Self {
            ratio: divide(
                steps.iter().map(|step| step.wait_s).sum(),
                steps.iter().map(floor).sum(),
            )?,
            step_ratio: Statistics::of(
                steps.iter().filter_map(|step| divide(step.wait_s, floor(step))),
            )?,
        })
    }
}

/// What `--json` prints. `docs/internals/lab.md` defines each figure.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub scenario: String,
    pub library: Library,
    pub hosts: usize,
    pub ranks: usize,
    pub passed: bool,
    pub violations: Vec<Violation>,
    pub steps_completed: usize,
    pub results_checked: usize,
    pub digest: String,
    pub wait_ms: Option<Statistics>,
    pub floor_ms: Option<Statistics>,
    pub ratio: Option<f64>,
    pub step_ratio: Option<Statistics>,
    pub tight: Option<Ratios>,
    pub blind: Option<Ratios>,
    pub gap_ms: Option<Statistics>,
    pub commit_ms: Option<Statistics>,
    pub outages: Vec<Outage>,
    pub startup_s: Option<f64>,
    pub wire_over_ideal: Option<f64>,
    pub gbit_s_a_host: Option<f64>,
    pub agent_cpu_s_a_gb: Option<f64>,
    pub queue_drops: u64,
    pub shares: Vec<Share>,
    pub reaction_ms: Option<Statistics>,
    pub recovery_ms: Option<Statistics>,
    pub faults: BTreeMap<String, usize>,
    pub faults_overdue_ms: Option<Statistics>,
    pub errors: BTreeMap<String, usize>,
    pub load_average: Option<f64>,
    pub agents: Vec<Agents>,
    pub steps: Vec<Step>,
}

impl Summary {
    pub fn new(name: &str, job: &Job, record: &Record) -> Self {
        let scenario = &job.scenario;
        let rounds = Round::all(scenario, record);
        let (steps, violations) = match job.library {
            Library::Tcp => (exchanges(scenario, record), Vec::new()),
            _ => (steps(scenario, record, &rounds), check(scenario, record)),
        };
        let timed = steps.get(1..).unwrap_or_default();
        let ideal_bytes = |steps: &[Step]| steps.iter().map(|s| s.ideal_bytes).sum::<u64>() as f64;
        let waited_s = timed.iter().map(|step| step.wait_s).sum::<f64>();
        // Gloo and MPI have no agents, and a killed one takes its count with it.
        let has_agents = matches!(job.library, Library::Driftsum | Library::Tcp);
        let agents = if has_agents { &record.agents[..] } else { &[] };
        let cpu_s = agents.windows(2).map(|pair| (pair[1].cpu_s - pair[0].cpu_s).max(0.0));
        let reactions = Reactions { scenario, record, steps: &steps };
        let failures = record.calls.iter().filter_map(|call| call.failure.as_ref());
        let failures = failures.chain(record.stops.iter().map(|stop| &stop.1));
        Self {
            scenario: name.to_owned(),
            library: job.library,
            hosts: scenario.hosts,
            ranks: scenario.world_size(),
            passed: violations.is_empty(),
            violations,
            steps_completed: steps.len(),
            results_checked: record.calls.iter().filter(|call| call.answer.is_some()).count(),
            digest: digest(record, &rounds),
            wait_ms: Statistics::in_ms(timed.iter().map(|step| step.wait_s)),
            floor_ms: Statistics::in_ms(timed.iter().map(|step| step.floor_s)),
            ratio: divide(waited_s, timed.iter().map(|step| step.floor_s).sum()),
            step_ratio: Statistics::of(timed.iter().filter_map(Step::ratio)),
            tight: Ratios::of(timed, |step| step.tight_floor_s),
            blind: Ratios::of(timed, |step| step.blind_floor_s),
            gap_ms: Statistics::in_ms(
                steps.windows(2).map(|two| two[1].completed - two[0].completed),
            ),
            commit_ms: Statistics::in_ms(timed.iter().filter_map(|step| step.commit_s)),
            outages: outages(scenario, record, &steps),
            startup_s: steps.first().map(|step| step.ended - record.launched),
            wire_over_ideal: divide(record.wire_bytes as f64, ideal_bytes(&steps)),
            gbit_s_a_host: divide(ideal_bytes(timed) * 8e-9 / scenario.hosts as f64, waited_s),
            agent_cpu_s_a_gb: divide(cpu_s.sum(), ideal_bytes(timed) / 1e9),
            queue_drops: record.drops,
            shares: shares(scenario, record, timed),
            reaction_ms: Statistics::in_ms(reactions.reactions()),
            recovery_ms: Statistics::in_ms(reactions.recoveries()),
            faults: tally(record.intervals.iter().map(|s| scenario.events[s.event].fault.kind())),
            faults_overdue_ms: Statistics::in_ms(
                record.intervals.iter().map(|interval| interval.overdue_s),
            ),
            errors: tally(failures.map(|failure| failure.error.clone())),
            load_average: load_average(),
            agents: agents.to_vec(),
            steps,
        }
    }
}

fn limits<'a>(scenario: &'a Scenario, record: &'a Record) -> Limits<'a> {
    Limits::new(scenario, &record.intervals, scenario.rtt_ms / 2e3)
}

fn steps(scenario: &Scenario, record: &Record, rounds: &[Round]) -> Vec<Step> {
    let limits = limits(scenario, record);
    let step_of = |round: &Round| round.number / scenario.buckets;
    let measure = |rounds: &[Round]| {
        let step = step_of(&rounds[0]);
        let calls = || rounds.iter().flat_map(|round| round.calls.iter().copied());
        let is_included = |call: &&Call| call.answer.as_ref().is_some_and(|a| a.included);
        let mut arrivals = vec![BTreeMap::new(); scenario.groups()];
        let mut missing = Vec::new();
        for round in rounds {
            missing.extend(&record.rank_lists[round.answers().next()?.1.missing]);
            for call in round.calls.iter().copied().filter(is_included) {
                let host = arrivals[round.group].entry(scenario.host_of(call.rank));
                host.and_modify(|at: &mut f64| *at = at.max(call.called)).or_insert(call.called);
            }
        }
        missing.sort_unstable();
        missing.dedup();
        let arrivals: Vec<Vec<_>> = arrivals.into_iter().map(Vec::from_iter).collect();
        let arrived = latest(arrivals.iter().flatten().map(|arrival| arrival.1));
        let ended = latest(calls().filter(is_included).filter_map(|call| call.returned));
        let began = rounds.iter().map(Round::first_called).fold(f64::INFINITY, f64::min);
        let floors = limits.floors(&arrivals, scenario.step_bytes(step) as f64);
        arrived.is_finite().then(|| Step {
            step,
            began,
            arrived,
            completed: latest(rounds.iter().map(Round::first_returned)),
            ended,
            wait_s: ended - arrived,
            floor_s: floors.physical,
            tight_floor_s: floors.tight,
            blind_floor_s: floors.blind,
            ideal_bytes: scenario.ideal_bytes(step, arrivals.iter().map(Vec::len)),
            missing,
            faults: faults_between(scenario, record, began, ended),
            ..Step::default()
        })
    };
    let mut steps: Vec<_> =
        rounds.chunk_by(|a, b| step_of(a) == step_of(b)).filter_map(measure).collect();
    add_commits(record, &mut steps);
    steps
}

fn add_commits(record: &Record, steps: &mut [Step]) {
    let mut commits = BTreeMap::<_, Vec<_>>::new();
    record.commits.iter().for_each(|commit| commits.entry(commit.step).or_default().push(commit));
    for step in steps {
        let Some(commits) = commits.get(&step.step) else { continue };
        let updates = || commits.iter().map(|commit| commit.at);
        step.completed = updates().fold(f64::INFINITY, f64::min);
        step.commit_s = Some(latest(updates()) - latest(commits.iter().map(|commit| commit.voted)));
        step.healed = commits.iter().filter(|it| it.healed).map(|it| it.rank).collect();
        step.healed.sort_unstable();
        let aborts = record.aborts.iter().filter(|abort| abort.1 == step.step);
        step.aborts = tally(aborts.map(|abort| abort.0)).into_values().max().unwrap_or(0);
    }
}

/// The steps of bare TCP, which all hosts begin at once.
fn exchanges(scenario: &Scenario, record: &Record) -> Vec<Step> {
    let limits = limits(scenario, record);
    let measure = |(step, &(began, ended)): (u64, &(f64, f64))| {
        let arrival = |ranks: &Vec<usize>| (scenario.host_of(ranks[0]), began);
        let group = |group| scenario.layout(group).iter().map(arrival).collect();
        let arrivals: Vec<Vec<_>> = (0..scenario.groups()).map(group).collect();
        let floors = limits.floors(&arrivals, scenario.step_bytes(step) as f64);
        Step {
            step,
            began,
            arrived: began,
            completed: ended,
            ended,
            wait_s: ended - began,
            floor_s: floors.physical,
            tight_floor_s: floors.tight,
            blind_floor_s: floors.blind,
            ideal_bytes: scenario.ideal_bytes(step, arrivals.iter().map(Vec::len)),
            faults: faults_between(scenario, record, began, ended),
            ..Step::default()
        }
    };
    (0..).zip(&record.exchanges).map(measure).collect()
}

fn faults_between(scenario: &Scenario, record: &Record, from: f64, until: f64) -> Vec<String> {
    // An event that ends with a step's first call had no part in that step.
    let ends_with_the_call = |event: usize, until: f64| {
        let event = &scenario.events[event];
        event.for_steps.is_some() && event.after_ms == 0.0 && until < from + 0.02
    };
    let intervals =
        record.intervals.iter().filter(|interval| interval.from < until && interval.until > from);
    let mut events: Vec<_> =
        intervals.filter(|s| !ends_with_the_call(s.event, s.until)).map(|s| s.event).collect();
    events.sort_unstable();
    events.dedup();
    events.into_iter().map(|event| scenario.events[event].fault.to_string()).collect()
}

/// A hash of every result, for telling whether two runs gave the same bits.
fn digest(record: &Record, rounds: &[Round]) -> String {
    let mut hasher = blake3::Hasher::new();
    for (_, answer) in rounds.iter().filter_map(|round| round.answers().next()) {
        let period = record.periods[answer.period].iter();
        hasher.update(&period.flat_map(|bits| bits.to_le_bytes()).collect::<Vec<_>>());
    }
    hasher.finalize().to_hex()[..16].to_owned()
}

fn tally<T: Ord>(names: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    counts
}

fn divide(a: f64, b: f64) -> Option<f64> {
    Some(a / b).filter(|quotient| quotient.is_normal())
}

fn load_average() -> Option<f64> {
    std::fs::read_to_string("/proc/loadavg").ok()?.split(' ').next()?.parse().ok()
}
