//! When a rank that is out of the sum may ask to be let back in.
//!
//! A rank that is catching up skips its compute, and calls with buffers that hold no gradient. Only the client knows
//! which calls those are, so it alone can keep them out of a sum. The argument has two halves:
//!
//! - the rank applies only while no such call can be made or can still count ([`Comeback::apply`]);
//! - from then on, until it hears that it was a member and has been dropped again, its lag reads 0, so the user has
//!   no reason to skip compute.

use std::collections::BTreeMap;

use crate::local::{Role, Standing};
use crate::{GroupId, Place, Step};

/// After this many iterations without a new least lag, skipping compute is evidently no help.
const FUTILE_ITERATIONS: u32 = 64;

/// Whether the rank has promised that all its calls carry real data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Promise {
    /// It has not.
    #[default]
    None,
    /// It has applied. Standings that call it an outsider were sent before the agent knew.
    Sent,
    /// It is a member.
    Kept,
}

/// The rank's place in one group's steps.
#[derive(Debug, Default)]
struct Track {
    standing: Option<Standing>,
    /// The step of the next call.
    next: Step,
    /// How many steps are known to have completed, from standings and from answers.
    completed: Step,
    /// The step after this life's last call.
    called_until: Step,
    /// The step after the last call that may have had no gradient in it.
    junk_until: Step,
    /// The group's calls so far in the open iteration.
    calls: u32,
    /// The user's last reading of the lag was above 0.
    told_to_skip: bool,
}

impl Track {
    fn is_stalled(&self) -> bool {
        self.standing.is_some_and(|standing| standing.stalled)
    }
}

/// How catching up goes. A rank gains only the compute that it skips, so it may never catch members that have none.
/// It then applies from where it is, and they wait while it is handed the rest.
#[derive(Debug, Default)]
struct Chase {
    least_lag: Option<u64>,
    iterations_since: u32,
}

impl Chase {
    fn note(&mut self, lag: u64) {
        if self.least_lag.is_none_or(|least| lag < least) {
            *self = Chase { least_lag: Some(lag), iterations_since: 0 };
        } else {
            self.iterations_since = self.iterations_since.saturating_add(1);
        }
    }

    fn is_futile(&self) -> bool {
        self.iterations_since >= FUTILE_ITERATIONS
    }
}

/// An iteration that has made its first call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Iteration {
    Real,
    Junk,
}

/// Counts a rank's steps and iterations, and decides when it applies. It has no I/O and no clock.
#[derive(Debug, Default)]
pub struct Comeback {
    tracks: BTreeMap<GroupId, Track>,
    promise: Promise,
    /// The user is inside `iteration()`.
    in_block: bool,
    iteration: Option<Iteration>,
    /// The rank has called or rejoined, so it has all the state that it wants.
    settled: bool,
    /// It has given up this life's calls.
    withdrawn: bool,
    chase: Chase,
    /// It has had to do so since it was last a member. One group can be ahead of the step that the others are stuck
    /// in, and skipping compute for that group's sake would only end the same way again.
    needed: bool,
}

impl Comeback {
    /// Forgets all about a life that has ended. The user stays inside any `iteration()` block.
    pub fn restart(&mut self) {
        *self = Comeback {
            in_block: self.in_block,
            needed: self.needed || self.withdrawn,
            ..Comeback::default()
        };
    }

    /// The rank has taken whatever state it needed.
    pub fn settle(&mut self) {
        self.settled = true;
    }

    /// Whether the rank is a member that has not made a call yet.
    pub fn is_untouched_member(&self) -> bool {
        self.is_member() && !self.settled
    }

    /// Whether steps wait for this rank, as far as it knows.
    pub fn is_member(&self) -> bool {
        self.promise == Promise::Kept
    }

    /// Sets the step of a group's next call.
    pub fn start(&mut self, group: GroupId, next: Step) {
        self.track(group).next = next;
    }

    /// The step of a group's next call.
    pub fn next(&self, group: GroupId) -> Step {
        self.tracks.get(&group).map_or(0, |track| track.next)
    }

    /// What the agent last said about a group.
    pub fn standing(&self, group: GroupId) -> Option<Standing> {
        self.tracks.get(&group)?.standing
    }

    /// Takes in a standing. A rank is in all its groups or in none, so the world's speaks for all.
    pub fn hear(&mut self, group: GroupId, standing: Standing) {
        let track = self.track(group);
        track.standing = Some(standing);
        track.completed = track.completed.max(standing.completed);
        if group == GroupId::WORLD {
            self.needed &= standing.role != Role::Member;
            self.promise = match (standing.role, self.promise) {
                (Role::Member, _) => Promise::Kept,
                (Role::Applicant, _) => Promise::Sent,
                (Role::Outsider | Role::Adrift, Promise::Kept) => Promise::None,
                (Role::Outsider | Role::Adrift, unchanged) => unchanged,
            };
        }
    }

    /// A call has been answered, so its step is over.
    pub fn answered(&mut self, group: GroupId, step: Step) {
        let track = self.track(group);
        track.completed = track.completed.max(step.saturating_add(1));
    }

    /// The lag, for the user, who may skip compute because of it.
    pub fn read_lag(&mut self, group: GroupId) -> u64 {
        let lag = self.tracks.get(&group).map_or(0, |track| self.lag(track));
        self.track(group).told_to_skip = lag > 0;
        if lag > 0 && self.iteration.is_some() {
            self.iteration = Some(Iteration::Junk);
        }
        lag
    }

    /// Whether the next call is the first of an iteration.
    pub fn at_boundary(&self) -> bool {
        self.iteration.is_none()
    }

    /// Enters `iteration()`.
    pub fn open_block(&mut self) {
        self.in_block = true;
    }

    /// Leaves `iteration()`.
    pub fn close_block(&mut self) {
        self.in_block = false;
        // A block without calls uses up no reading of the lag: the user may still act on it.
        if self.iteration.is_some() {
            self.end_iteration();
        }
    }

    /// Gives a call its step and its place. The driver asks [`Comeback::apply`] afterwards.
    pub fn call(&mut self, group: GroupId) -> (Step, Place) {
        let skipped = |track: &Track| track.told_to_skip || self.lag(track) > 0;
        let iteration = self.iteration.unwrap_or_else(|| {
            if self.tracks.values().any(skipped) { Iteration::Junk } else { Iteration::Real }
        });
        (self.iteration, self.settled) = (Some(iteration), true);

        let in_block = self.in_block;
        let track = self.track(group);
        let (step, earlier) = (track.next, track.calls);
        track.next += 1;
        track.called_until = track.next;
        track.calls = earlier.saturating_add(1);
        if iteration == Iteration::Junk {
            track.junk_until = track.next;
        }
        if in_block {
            return (step, Place::Within(earlier));
        }
        self.end_iteration();
        (step, Place::Alone)
    }

    /// Whether to send an application now. If so, it counts as sent.
    pub fn apply(&mut self) -> bool {
        // A rank that waits in a stalled step can't catch up in its other groups, and the step may need this very rank.
        let is_blocked = self
            .tracks
            .values()
            .any(|track| track.is_stalled() && track.called_until > track.completed);
        let caught_up = |track: &Track| {
            track.standing.is_some_and(|standing| standing.role == Role::Outsider)
                && !track.told_to_skip
                && track.junk_until <= track.completed
                && (self.lag(track) == 0 || self.chase.is_futile() || is_blocked)
        };
        let applies = self.promise == Promise::None
            && self.settled
            && !self.withdrawn
            && self.iteration != Some(Iteration::Junk)
            && self.tracks.values().all(caught_up);
        if applies {
            (self.promise, self.chase) = (Promise::Sent, Chase::default());
        }
        applies
    }

    /// Whether to withdraw now. If so, it counts as done.
    ///
    /// A step that is stalled waits for this rank's data, which a junk call can never give, and the rank can't apply
    /// until that call is over. Only giving the call up breaks the circle.
    pub fn withdraw(&mut self) -> bool {
        let stranded = |track: &Track| track.is_stalled() && track.junk_until > track.completed;
        let withdraws = !self.withdrawn && self.tracks.values().any(stranded);
        self.withdrawn |= withdraws;
        withdraws
    }

    fn lag(&self, track: &Track) -> u64 {
        let Some(standing) = track.standing else { return 0 };
        // The others may be blocked in the middle of an iteration, and need this rank's real data for the rest.
        // An iteration spans groups, so one that is stalled holds up them all.
        let stalled = self.tracks.values().any(Track::is_stalled);
        let awaited =
            stalled && self.at_boundary() && (self.needed || track.next >= standing.resume);
        if self.promise != Promise::None || awaited {
            return 0;
        }
        track.completed.saturating_sub(track.next)
    }

    fn end_iteration(&mut self) {
        if self.iteration.take() == Some(Iteration::Junk) {
            self.chase.note(
                self.tracks.values().map(|track| self.lag(track)).fold(0, u64::saturating_add),
            );
        }
        for track in self.tracks.values_mut() {
            (track.calls, track.told_to_skip) = (0, false);
        }
    }

    fn track(&mut self, group: GroupId) -> &mut Track {
        self.tracks.entry(group).or_default()
    }
}

#[cfg(test)]
mod tests;
