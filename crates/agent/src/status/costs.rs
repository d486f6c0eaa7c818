//! What faults have cost the job, as far as this host has seen. It only watches the views, and what ranks ask and are told.
//!
//! The counts are about the whole job, since a host that has died can't count its own loss. So hosts that were there
//! throughout have about the same, and a query takes their maximum. A second is put down to at most one cause.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use driftsum_protocol::iteration::{self, Attempt};
use driftsum_protocol::local::{Notice, Request};
use driftsum_protocol::view::View;
use driftsum_protocol::{GroupId, Rank, Step, Time};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

const WAIT_BUCKETS_S: [f64; 16] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1., 2.5, 5., 10., 30., 60., 300.];

/// The job ran without some ranks. Each second counts by their share of the job.
const ABSENT: &str = "absent";
/// Too many ranks were missing for any step to complete.
const STALLED: &str = "stalled";
/// In a plain job, calls waited for ranks that were then dropped or replaced.
const DETECTION: &str = "detection";
/// An attempt at an iteration was thrown away. That includes its wait for the fault to be detected.
const ABORTED: &str = "aborted";
/// An iteration in which state moved took longer than the last in which none did.
const HEALING: &str = "healing";

/// The counts. A clone shares them, which is how the thread that serves metrics reads them.
#[derive(Clone)]
pub(crate) struct Costs {
    waits: Histogram,
    lost: Family<[(&'static str, &'static str); 1], Counter<f64, AtomicU64>>,
    aborts: Counter,
    heals: Counter,
    departures: Counter,
    restarts: Counter,
    job_restarts: Counter,
}

impl Costs {
    fn new() -> Costs {
        let (lost, aborts, heals, departures, restarts, job_restarts) = Default::default();
        let waits = Histogram::new(WAIT_BUCKETS_S);
        let costs = Costs { waits, lost, aborts, heals, departures, restarts, job_restarts };
        // Prometheus sees no increase in a series that first appears with the fault.
        for cause in [ABSENT, STALLED, DETECTION, ABORTED, HEALING] {
            costs.lose(cause, Duration::ZERO, 0.0);
        }
        costs
    }

    pub fn register(&self, page: &mut Registry) {
        let Costs { waits, lost, aborts, heals, departures, restarts, job_restarts } = self.clone();
        page.register("wait_seconds", "How long this host's calls took to complete", waits);
        page.register("lost_seconds", "The job's time that faults have cost", lost);
        page.register("aborts", "Attempts at an iteration that were thrown away", aborts);
        page.register("heals", "Ranks that have been given the job's state", heals);
        page.register("rank_departures", "Ranks that have left or were dropped", departures);
        page.register("rank_restarts", "Ranks that have come back", restarts);
        page.register(
            "job_restarts",
            "How often the whole job has been started again",
            job_restarts,
        );
    }

    /// `share` of the job's ranks have lost this time.
    fn lose(&self, cause: &'static str, time: Duration, share: f64) {
        self.lost.get_or_create(&[("cause", cause)]).inc_by(time.as_secs_f64() * share);
    }
}

/// The installed view, as far as costs go.
struct Period {
    view: Arc<View>,
    began: Time,
    /// The time before this has been counted.
    counted: Time,
    is_stalled: bool,
    /// The share of the job's ranks that take part.
    working: f64,
}

/// The attempt that this host's ranks are in.
struct OpenAttempt {
    attempt: Attempt,
    began: Time,
    working: f64,
    /// How many ranks of the job receive the state in it.
    heals: u64,
}

/// Keeps the [`Costs`].
pub(crate) struct Ledger {
    costs: Costs,
    max_missing: u32,
    period: Option<Period>,
    /// When each unanswered call was made.
    calls: HashMap<(Rank, GroupId, Step), Time>,
    open: Option<OpenAttempt>,
    /// How long the last iteration took in which no state moved.
    usual_iteration: Option<Duration>,
}

impl Ledger {
    pub fn new(max_missing: u32) -> Ledger {
        let (period, calls, open, usual_iteration) = Default::default();
        Ledger { costs: Costs::new(), max_missing, period, calls, open, usual_iteration }
    }

    pub fn set_max_missing(&mut self, max_missing: u32) {
        self.max_missing = max_missing;
    }

    pub fn costs(&self) -> Costs {
        self.costs.clone()
    }

    /// Counts the time that has passed in this view. Call it before the costs are read.
    pub fn catch_up(&mut self, now: Time) {
        let Some(period) = &mut self.period else { return };
        let passed = now.saturating_sub(std::mem::replace(&mut period.counted, now));
        match period.is_stalled {
            true => self.costs.lose(STALLED, passed, 1.0),
            false => self.costs.lose(ABSENT, passed, 1.0 - period.working),
        }
    }

    /// Takes the installed view, which need not be new. It must come before any notice that follows from it.
    pub fn handle_view(&mut self, now: Time, view: Option<&Arc<View>>) {
        let known = self.period.as_ref().map(|period| period.view.epoch);
        let Some(view) = view.filter(|view| Some(view.epoch) != known) else { return };
        self.catch_up(now);
        let counted = &self.costs.job_restarts;
        counted.inc_by(u64::from(view.seating.restarts).saturating_sub(counted.get()));
        if let Some(old) = &self.period {
            let changed = || old.view.members.iter().zip(&view.members).filter(|(a, b)| a != b);
            let left = changed().filter(|(before, _)| before.is_some()).count();
            self.costs.departures.inc_by(left as u64);
            self.costs.restarts.inc_by(changed().filter(|(_, now)| now.is_some()).count() as u64);
            let was_held_up = left > 0 && view.replicas.is_none() && !old.is_stalled;
            if let Some(&oldest) = self.calls.values().min().filter(|_| was_held_up) {
                self.costs.lose(DETECTION, now.saturating_sub(oldest.max(old.began)), old.working);
            }
        }
        let (missing, is_stalled) = match &view.replicas {
            Some(replicas) => (replicas.missing().0.len(), replicas.is_stalled()),
            None => {
                let missing = view.members.iter().filter(|member| member.is_none()).count();
                (missing, missing > self.max_missing as usize)
            }
        };
        let working = 1.0 - missing as f64 / view.members.len() as f64;
        self.period =
            Some(Period { view: view.clone(), began: now, counted: now, is_stalled, working });
    }

    pub fn handle_request<I>(&mut self, now: Time, rank: Rank, request: &Request<I>) {
        match *request {
            Request::Call { group, step, .. } => _ = self.calls.insert((rank, group, step), now),
            Request::Rejoin { .. } | Request::Close => self.forget(rank),
            _ => {}
        }
    }

    /// A rank's calls will get no answers.
    pub fn forget(&mut self, rank: Rank) {
        self.calls.retain(|&(caller, ..), _| caller != rank);
    }

    pub fn handle_notice<B>(&mut self, now: Time, rank: Rank, notice: &Notice<B>) {
        match notice {
            Notice::Done { group, step, outcome } => {
                let made = self.calls.remove(&(rank, *group, *step));
                if let Some(made) = made.filter(|_| outcome.is_ok()) {
                    self.costs.waits.observe(now.saturating_sub(made).as_secs_f64());
                }
            }
            Notice::Refused(_) => self.forget(rank),
            Notice::Iteration(iteration::Notice::Entered(entry)) => self.enter(now, entry.attempt),
            Notice::Iteration(iteration::Notice::Committed) => self.commit(now),
            Notice::Iteration(iteration::Notice::Aborted) if !self.goes_on_without(rank) => {
                // Each local rank is told, and the first counts.
                let Some(open) = self.open.take() else { return };
                self.costs.aborts.inc();
                self.costs.lose(ABORTED, now.saturating_sub(open.began), open.working);
            }
            _ => {}
        }
    }

    /// Whether the job's attempt has been carried over, and has only ended for this rank's replica.
    fn goes_on_without(&self, rank: Rank) -> bool {
        self.period.as_ref().is_some_and(|Period { view, .. }| {
            view.carries_over() && view.replicas.iter().all(|it| !it.takes_part(rank))
        })
    }

    fn enter(&mut self, now: Time, attempt: Attempt) {
        let is_new = self.open.as_ref().is_none_or(|open| open.attempt != attempt);
        let Some(Period { view, working, .. }) = self.period.as_ref().filter(|_| is_new) else {
            return;
        };
        // State moves only in a view's first iteration.
        let replicas = view.replicas.as_ref().filter(|_| attempt.number == view.commits());
        let heals = replicas.map_or(0, |replicas| {
            let ranks = 0..view.members.len() as Rank;
            let is_empty = |&rank: &Rank| replicas.is_present(rank) && !replicas.is_current(rank);
            ranks.filter(is_empty).filter(|&rank| !replicas.catches_up(rank)).count()
        });
        self.open =
            Some(OpenAttempt { attempt, began: now, working: *working, heals: heals as u64 });
    }

    fn commit(&mut self, now: Time) {
        let Some(open) = self.open.take() else { return };
        let took = now.saturating_sub(open.began);
        if open.heals == 0 {
            return self.usual_iteration = Some(took);
        }
        self.costs.heals.inc_by(open.heals);
        let usual = self.usual_iteration.unwrap_or(took);
        self.costs.lose(HEALING, took.saturating_sub(usual), open.working);
    }
}
