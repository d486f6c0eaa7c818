//! The record of where each training step's time went on this host. Nothing here has any effect on a step.
//!
//! Whether a rank is in a call is followed exactly. What the calls wait for is *sampled*, as by a profiler: once so much
//! time has been spent in calls, the node looks at its steps, and that time is put down to the `Obstacle` that it finds.
//! It looks before it takes a turn's inputs, so it sees the state in which it has just slept, however long that was.
//! Only the time in which the agent was idle goes to the obstacle. The driver's [`Usage`] accounts for the rest.
//!
//! journal/design/the-record-of-steps.md has the options, and what the record costs.

mod draft;
mod entry;
mod pace;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::draft::Draft;
pub use self::entry::{
    Cause, Culprit, Entry, GroupTime, HostRecord, Moment, RankTime, Span, Timeline, Times, Who,
};
use crate::{GroupId, Rank, Step, Time};

/// How many entries a host keeps.
pub const ENTRIES_KEPT: usize = 1024;

/// The time in calls between two samples. No timer is set for it: a node that sleeps waits for the same thing throughout.
const SAMPLE_EVERY: Duration = Duration::from_millis(20);
/// An entry takes in further steps until it is this long, so that small calls neither cost much nor flush the record.
const SHORTEST_ENTRY: Duration = Duration::from_millis(100);
/// In a plain job that always has some call unanswered, the first answer after this long ends an entry.
const LONGEST_ENTRY: Duration = Duration::from_secs(60);
/// Links that have moved nothing for this long are not what sets the pace.
const QUIET_AFTER: Duration = Duration::from_millis(100);

/// How the agent has fared for processors over some time. In the rest of that time it had nothing to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// See [`Cause::Computing`].
    pub computing: Duration,
    /// See [`Cause::RunQueue`].
    pub run_queue: Duration,
    /// See [`Cause::Stolen`].
    pub stolen: Duration,
}

/// The causes of [`Usage`], in the order in which they get their share of a time that is too short for all.
const BUSY: [Cause; 3] = [Cause::Stolen, Cause::RunQueue, Cause::Computing];

/// What the unanswered calls wait for at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Obstacle {
    pub cause: Cause,
    pub who: Option<Who>,
    pub group: Option<GroupId>,
}

/// The bytes of frames that have gone through a NIC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Moved {
    pub sent: u64,
    pub received: u64,
}

impl Moved {
    fn since(self, before: Moved) -> Moved {
        Moved { sent: self.sent - before.sent, received: self.received - before.received }
    }
}

/// What the recorder reads of the rest of the node.
pub(crate) trait Scene {
    /// Each NIC's totals, which only grow.
    fn moved(&self) -> impl Iterator<Item = Moved>;
    /// `is_moving`: some frame has lately come, or has been acknowledged.
    fn obstacle(&self, is_moving: bool) -> Obstacle;
    /// What the user calls a group.
    fn name(&self, group: GroupId) -> String;
}

/// What has happened to a local rank.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// The job runs, or the rank has begun a new incarnation.
    Ready,
    Called(GroupId),
    /// A call is answered. In a plain job, this is its number.
    Answered(Option<Step>),
    /// It has voted, or has asked to enter an iteration.
    Waits,
    /// That wait is over. This iteration has committed, if any.
    Released(Option<Step>),
    Gone,
}

/// One local rank.
#[derive(Clone, Copy, Default)]
struct Caller {
    unanswered: u32,
    waits: bool,
    /// Its time outside calls in this entry, up to `counted`.
    outside: Duration,
    counted: Time,
    /// Its time in calls since it was ready, up to `counted`.
    inside: Duration,
}

impl Caller {
    fn is_in_call(&self) -> bool {
        self.unanswered > 0 || self.waits
    }

    fn count(&mut self, now: Time) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.counted, now));
        *(if self.is_in_call() { &mut self.inside } else { &mut self.outside }) += passed;
    }

    fn as_of(mut self, now: Time) -> Caller {
        self.count(now);
        self
    }
}

pub(crate) struct Recorder {
    entries: VecDeque<Entry>,
    draft: Draft,
    began: Time,
    callers: BTreeMap<Rank, Caller>,
    /// How many of them are in a call.
    in_calls: usize,
    /// All time before this has been counted.
    now: Time,
    /// The totals over all NICs, when each last grew, and how much of them the draft has been given.
    moved: Moved,
    last_sent: Time,
    last_received: Time,
    settled: Moved,
    /// The totals at the last sample.
    sampled: Moved,
    /// The time since the last sample that the draft has yet to be given: in calls, and outside them.
    owed: Duration,
    owed_outside: Duration,
    /// The time in calls since the last sample, which may reach back into earlier entries, and its part for each of [`BUSY`].
    unsampled: Duration,
    busy: [Duration; 3],
    /// When the driver last gave its usage, and the time in calls since.
    measured: Time,
    unmeasured: Duration,
    /// Whether the driver gives its usage at all.
    is_measured: bool,
    /// What the last sample found, with the share of each of [`BUSY`]. It also stands for the end of an entry.
    sample: (Obstacle, [f64; 3]),
}

impl Recorder {
    pub fn new(now: Time, rails: usize) -> Recorder {
        Recorder {
            entries: VecDeque::new(),
            draft: Draft::new(now.as_secs_f64(), vec![Moved::default(); rails]),
            began: now,
            callers: BTreeMap::new(),
            in_calls: 0,
            now,
            moved: Moved::default(),
            last_sent: now,
            last_received: now,
            settled: Moved::default(),
            sampled: Moved::default(),
            owed: Duration::ZERO,
            owed_outside: Duration::ZERO,
            unsampled: Duration::ZERO,
            busy: Default::default(),
            measured: now,
            unmeasured: Duration::ZERO,
            is_measured: false,
            sample: (Obstacle { cause: Cause::Peer, who: None, group: None }, [0.0; 3]),
        }
    }

    /// Counts the time up to `now`. Call it before any input that may change the scene.
    #[inline]
    pub fn advance(&mut self, now: Time, scene: &impl Scene) {
        if now > self.now {
            self.count(now, scene);
            // An agent may be stopped in the middle of a turn. Only its usage shows that, so the sample waits for the next turn.
            if !self.is_measured {
                self.sample_if_due(scene);
            }
        }
    }

    /// As [`Recorder::advance`]. `usage` gives the agent's since it was last called, which is only now and then.
    pub fn measure(&mut self, now: Time, scene: &impl Scene, usage: impl FnOnce() -> Usage) {
        self.is_measured = true;
        self.count(now.max(self.now), scene);
        // What the agent does for its peers between this host's calls must not count towards the next.
        let is_stale = self.in_calls == 0 && self.now >= self.measured + SAMPLE_EVERY;
        if is_stale || self.unsampled >= SAMPLE_EVERY {
            let Usage { computing, run_queue, stolen } = usage();
            let mut left = std::mem::take(&mut self.unmeasured);
            for (busy, used) in self.busy.iter_mut().zip([stolen, run_queue, computing]) {
                *busy += used.min(left);
                left = left.saturating_sub(used);
            }
            self.measured = self.now;
        }
        self.sample_if_due(scene);
    }

    pub fn handle_view(&mut self) {
        self.draft.entry.view_changes += 1;
    }

    /// The node has forgotten all its ranks.
    pub fn forget_ranks(&mut self) {
        self.callers.clear();
        self.in_calls = 0;
    }

    pub fn handle_event(&mut self, now: Time, scene: &impl Scene, rank: Rank, event: Event) {
        self.advance(now, scene);
        let now = self.now;
        if let Event::Ready | Event::Gone = event {
            self.in_calls -=
                usize::from(self.callers.remove(&rank).is_some_and(|it| it.is_in_call()));
        }
        if let Event::Ready = event {
            // Start-up is no part of the first step.
            if self.callers.is_empty() && !self.draft.has_begun {
                self.begin_entry(scene);
            }
            self.callers.insert(rank, Caller { counted: now, ..Caller::default() });
        }
        let Some(caller) = self.callers.get_mut(&rank) else { return };
        caller.count(now);
        self.in_calls -= usize::from(caller.is_in_call());
        let entry = &mut self.draft.entry;
        match event {
            Event::Called(group) => {
                caller.unanswered += 1;
                (entry.calls, entry.last_call) = (entry.calls + 1, Some(now.as_secs_f64()));
                self.draft.begin(now.as_secs_f64());
                self.draft.add_group(group, 0.0);
            }
            Event::Answered(_) => {
                // An answer may have been queued for the rank's last incarnation.
                caller.unanswered = caller.unanswered.saturating_sub(1);
                entry.answered = Some(now.as_secs_f64());
            }
            Event::Waits | Event::Released(_) => caller.waits = matches!(event, Event::Waits),
            Event::Ready | Event::Gone => {}
        }
        self.in_calls += usize::from(caller.is_in_call());
        let is_over = || {
            self.in_calls == 0
                || now.as_secs_f64() >= self.draft.entry.first_call + LONGEST_ENTRY.as_secs_f64()
        };
        match event {
            Event::Answered(Some(step)) if is_over() => self.end_entry(step, scene),
            Event::Released(Some(iteration)) => self.end_entry(iteration, scene),
            _ => {}
        }
    }

    /// For how long in all a rank has had a call unanswered, or has waited to enter or for its vote's outcome.
    pub fn time_in_calls(&self, now: Time, rank: Rank) -> Duration {
        self.callers.get(&rank).map_or(Duration::ZERO, |caller| caller.as_of(now).inside)
    }

    /// The `last` so many entries, of which the last may be open.
    pub fn entries(&mut self, now: Time, scene: &impl Scene, last: usize) -> Vec<Entry> {
        self.advance(now, scene);
        self.settle(scene);
        let open = self.draft.has_begun.then(|| self.finish(self.draft.clone(), scene));
        let skipped = (self.entries.len() + usize::from(open.is_some())).saturating_sub(last);
        self.entries.iter().chain(&open).skip(skipped).cloned().collect()
    }

    fn count(&mut self, now: Time, scene: &impl Scene) {
        self.count_bytes(scene);
        let passed = now - self.now;
        if self.in_calls > 0 && !passed.is_zero() {
            if !self.draft.has_begun {
                self.draft.begin(self.now.as_secs_f64());
            }
            self.owed += passed;
            self.unsampled += passed;
            self.unmeasured += passed;
        } else if self.draft.has_begun {
            self.owed_outside += passed;
        }
        self.now = now;
    }

    fn count_bytes(&mut self, scene: &impl Scene) {
        let total = scene.moved().fold(Moved::default(), |all, nic| Moved {
            sent: all.sent + nic.sent,
            received: all.received + nic.received,
        });
        if total.sent != self.moved.sent {
            self.last_sent = self.now;
        }
        if total.received != self.moved.received {
            self.last_received = self.now;
        }
        self.moved = total;
    }

    fn sample_if_due(&mut self, scene: &impl Scene) {
        if self.unsampled >= SAMPLE_EVERY && self.in_calls > 0 {
            let whole = std::mem::take(&mut self.unsampled);
            let shares = std::mem::take(&mut self.busy).map(|it| it.div_duration_f64(whole));
            let is_moving = self.now < self.last_sent.max(self.last_received) + QUIET_AFTER;
            let Moved { sent, received } =
                self.moved.since(std::mem::replace(&mut self.sampled, self.moved));
            let obstacle = self.draft.pace.judge(scene.obstacle(is_moving), sent + received, whole);
            self.sample = (obstacle, shares);
        } else if self.owed_outside < SHORTEST_ENTRY {
            return;
        }
        self.settle(scene);
        self.draft.mark(self.now.as_secs_f64());
    }

    /// Gives the draft all that it is owed, as the last sample would share it out.
    fn settle(&mut self, scene: &impl Scene) {
        self.count_bytes(scene);
        let bytes = self.moved.since(std::mem::replace(&mut self.settled, self.moved));
        self.draft
            .add_bytes(bytes, [self.last_sent, self.last_received].map(|it| it.as_secs_f64()));
        self.draft.add(Cause::OutsideCalls, std::mem::take(&mut self.owed_outside).as_secs_f64());
        let (s, (obstacle, shares)) = (std::mem::take(&mut self.owed).as_secs_f64(), self.sample);
        let mut idle_s = s;
        for (cause, share) in BUSY.into_iter().zip(shares) {
            let busy_s = (s * share).min(idle_s);
            self.draft.add(cause, busy_s);
            idle_s -= busy_s;
        }
        if s > 0.0 {
            self.draft.add_wait(obstacle, s, idle_s);
        }
    }

    fn end_entry(&mut self, step: Step, scene: &impl Scene) {
        if !self.draft.has_begun || self.now < self.began + SHORTEST_ENTRY {
            return;
        }
        self.settle(scene);
        let draft = std::mem::take(&mut self.draft);
        let (step, committed) = (Some(step), Some(self.now.as_secs_f64()));
        if self.entries.len() == ENTRIES_KEPT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry { step, committed, ..self.finish(draft, scene) });
        self.begin_entry(scene);
    }

    fn begin_entry(&mut self, scene: &impl Scene) {
        self.count_bytes(scene);
        (self.began, self.settled) = (self.now, self.moved);
        self.draft = Draft::new(self.now.as_secs_f64(), scene.moved().collect());
        for caller in self.callers.values_mut() {
            *caller = Caller { outside: Duration::ZERO, ..caller.as_of(self.now) };
        }
    }

    fn finish(&self, draft: Draft, scene: &impl Scene) -> Entry {
        let ranks = self.callers.iter().map(|(&rank, caller)| RankTime {
            rank,
            outside_s: caller.as_of(self.now).outside.as_secs_f64(),
        });
        let moved = Vec::from_iter(scene.moved());
        let entry = draft.finish(self.now.as_secs_f64(), &moved, |group| scene.name(group));
        Entry { ranks: ranks.collect(), ..entry }
    }
}
