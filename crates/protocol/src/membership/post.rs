//! What an agent keeps for its launcher: which ranks to run, what has become of them, and how the job has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::start::{Hostfile, Launched};
use crate::view::View;
use crate::{Assignment, Host, Launch, Rank, Seating, Step, Time, Verdict, digest};

/// How long a new agent looks for a job that runs already, before its launcher starts the ranks of its own line.
pub(super) const FIRST_LOOK: Duration = Duration::from_millis(500);

pub(super) struct Post {
    pub launch: Launch,
    pub hostfile: Hostfile,
    /// See [`Assignment::discards`].
    pub discards: u32,
    /// Nothing until the agent has found the job, or has looked for long enough.
    pub assignment: Option<Assignment>,
    pub began: Time,
    /// The ranks that aren't connected, and that may hold a state or have finished, each with when to stop waiting.
    pub unsettled: BTreeMap<Rank, Time>,
    /// The ranks whose processes are older than this agent, and have yet to exit.
    pub elders: BTreeSet<Rank>,
    /// The ranks that have left for good.
    pub finished: BTreeSet<Rank>,
    /// The ranks that closed after a commit, and then failed.
    pub failed_after_closing: BTreeSet<Rank>,
    /// How many commits each rank had applied when it was last connected.
    pub reached: BTreeMap<Rank, Step>,
    /// How many commits the job had made when a view first gave this agent its place.
    pub seated_at: Option<Step>,
    /// A rank of a plain job has failed, and the others can't go on without starting again.
    pub is_broken: bool,
    /// Some rank here has had another library inside its replica.
    pub is_tied: bool,
    pub verdict: Option<Verdict>,
    /// When there was last no verdict.
    pub open_at: Time,
    /// When the job last ran, or had all the hosts that it needs.
    pub hope_at: Time,
    pub has_left: bool,
}

impl Post {
    pub fn new(now: Time, launch: Launch) -> Post {
        Post {
            hostfile: Hostfile {
                digest: digest(&(&launch.names, &launch.slots, launch.places)),
                own_line: launch.names.get(launch.seat as usize).copied().unwrap_or_default(),
            },
            discards: launch.record.assignment.as_ref().map_or(0, |it| it.discards),
            assignment: launch.record.assignment.clone(),
            began: now,
            unsettled: launch.survivors.0.iter().map(|&rank| (rank, Time::MAX)).collect(),
            elders: launch.survivors.0.iter().copied().collect(),
            finished: launch.record.finished.0.iter().copied().collect(),
            failed_after_closing: BTreeSet::new(),
            reached: BTreeMap::new(),
            seated_at: None,
            is_broken: false,
            is_tied: false,
            verdict: None,
            open_at: Time::ZERO,
            hope_at: now,
            has_left: false,
            launch,
        }
    }

    /// The assignment of a job that has just been launched.
    pub fn first_assignment(&self) -> Assignment {
        let Launch { seat, places, .. } = self.launch;
        let seating = Seating { restarts: 0, only_from: None, seats: (0..places).collect() };
        Assignment::new((seat < places).then_some(seat), seating)
    }

    /// The place that the launcher runs, or would run if it had to decide now.
    pub fn place(&self) -> Option<Host> {
        let Launch { seat, places, .. } = self.launch;
        self.assignment.as_ref().map_or((seat < places).then_some(seat), |it| it.place)
    }

    pub fn restarts(&self) -> u32 {
        self.assignment.as_ref().map_or(0, |it| it.seating.restarts)
    }

    pub fn offer(&self) -> Launched {
        let Post { hostfile, is_tied, .. } = *self;
        Launched { seat: self.launch.seat, restarts: self.restarts(), hostfile, is_tied }
    }

    /// Whether this host has the slots for a place.
    pub fn can_run(&self, place: Host) -> bool {
        let slots = |seat| self.launch.slots.get(seat as usize);
        place < self.launch.places && slots(place) <= slots(self.launch.seat)
    }

    /// The place that a seating names this host for.
    pub fn place_in(&self, seating: &Seating) -> Option<Host> {
        let place = seating.seats.iter().position(|&seat| seat == self.launch.seat)?;
        Some(place as Host).filter(|&place| self.can_run(place))
    }

    /// The place to run under a view in which this agent has no vote. Its ranks may hold what the job needs, so it keeps
    /// its own place until the agent that has taken that shows a later commit.
    pub fn place_outside(&self, view: &View) -> Option<Host> {
        let own =
            self.assignment.as_ref().filter(|it| it.seating.restarts == view.seating.restarts);
        own.and_then(|it| it.place).or(self.place_in(&view.seating))
    }

    /// Says whether the launcher has to end the ranks that it runs.
    pub fn assign(&mut self, mut new: Assignment) -> bool {
        let Seating { seats, .. } = &mut new.seating;
        let is_seat = |&seat: &u32| (seat as usize) < self.launch.slots.len();
        if seats.len() != self.launch.places as usize || !seats.iter().all(is_seat) {
            *seats = (0..self.launch.places).collect();
        }
        new.discards = self.discards;
        let differs = |old: Assignment| old.duty() != new.duty();
        let is_change = self.assignment.replace(new.clone()).is_some_and(differs);
        if is_change {
            tracing::debug!(?new.place, new.seating.restarts, "the launcher gets other ranks to run");
            self.unsettled.clear();
            self.launch.survivors.0.clear();
            self.elders.clear();
            self.finished.clear();
            self.failed_after_closing.clear();
            self.reached.clear();
            self.seated_at = None;
            self.is_broken = false;
        }
        is_change
    }

    /// The ranks of an earlier agent that have neither connected nor exited.
    pub fn survivors(&self) -> impl Iterator<Item = Rank> {
        self.launch.survivors.0.iter().copied()
    }

    /// The most commits that any process of this rank can have applied, if that is known. One may have run under an earlier
    /// launcher, or on another host.
    pub fn most_reached(&self, rank: Rank) -> Option<Step> {
        let record = &self.launch.record;
        let was_ours = record.assignment.as_ref().is_some_and(|it| it.place == self.place());
        // A rank that only an earlier agent knew may have had all that the record has, and one commit more.
        let recorded = record.known.state.filter(|_| was_ours).map(|state| state.count + 1);
        self.reached.get(&rank).copied().or(recorded.into_iter().chain(self.seated_at).min())
    }

    /// A rank has connected, or exited.
    pub fn settle(&mut self, rank: Rank) {
        self.unsettled.remove(&rank);
        self.launch.survivors.0.retain(|&it| it != rank);
    }

    /// Whether the launcher runs this rank.
    pub fn runs(&self, rank: Rank) -> bool {
        self.place().is_some_and(|place| self.launch.ranks(place).contains(&rank))
    }

    /// Whether it has a place, all of whose ranks have left for good.
    pub fn is_done(&self) -> bool {
        let has_finished = |rank| self.finished.contains(&rank);
        self.place().is_some_and(|place| self.launch.ranks(place).all(has_finished))
    }

    /// Whether the launcher has ranks, or will start them again.
    pub fn is_at_work(&self) -> bool {
        self.place().is_some() && !self.is_done() && self.verdict.is_none() && !self.has_left
    }
}
