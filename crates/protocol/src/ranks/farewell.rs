//! When a host that has to leave may let its ranks go.
//!
//! The host has the job *pause* at its next commit, and waits for its ranks to ask for the next iteration. They then save
//! what has no other copy, and the launcher is told that it may end them. The pause lasts until the host has gone, so
//! neither the loss of its ranks nor that of its vote can abort an attempt.
//!
//! No time limit ends a rank that is busy between iterations, or that is saving. A drain is refused instead, and a notice is
//! held until the scheduler kills.
//!
//! A program that handles the launcher's signal may train on for a while. The job then pauses again at each commit.

use std::time::Duration;

use crate::membership::Stance;
use crate::{Leave, Rank, Time};

/// How often a leaving host takes stock.
const REVIEW_EVERY: Duration = Duration::from_millis(20);

/// How long the host waits for the view that pauses the job, once no commit has to come first.
const VIEW_WITHIN: Duration = Duration::from_secs(1);

/// A rank that still waits to enter this long after the signal has handled it, and wants another iteration.
const SURVIVES_AFTER: Duration = Duration::from_secs(1);

/// How things stand on this host.
#[derive(Clone, Copy, Default)]
pub(crate) struct Situation {
    /// The installed view pauses the job for this host.
    pub is_paused: bool,
    /// The job runs, and its next commit will be followed by such a view.
    pub awaits_commit: bool,
    /// Every rank here waits to enter an iteration, so its `update` and the calls that follow are done.
    pub is_at_rest: bool,
    pub is_in_attempt: bool,
    /// A rank that is at work after a commit, and waits for no silent host.
    pub busy: Option<Rank>,
    /// When any rank's program last showed that it runs.
    pub heard: Time,
}

/// What would become of the state if this host's ranks ended now. The greatest of several counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Safety {
    Safe,
    /// The job would suffer for this reason, and waiting won't help.
    Unsafe(String),
    Saving,
}

/// One wait for the job to come to rest.
struct Pause {
    began: Time,
    at_rest_since: Option<Time>,
    /// It waits for no commit any more, so no rank here may enter.
    is_urgent: bool,
    /// The wait is over, and only the state has yet to be made safe.
    is_due: bool,
    has_warned: bool,
}

impl Pause {
    fn new(began: Time) -> Pause {
        Pause { began, at_rest_since: None, is_urgent: false, is_due: false, has_warned: false }
    }
}

/// One host's way out of its job.
#[derive(Default)]
pub(crate) struct Farewell {
    leave: Leave,
    /// The host will be ended whatever that costs. An operator's request may be refused instead.
    is_forced: bool,
    /// The operator's request was granted. The ranks never train on, since a program that took their signal for the job's
    /// end would stop all others too.
    is_drained: bool,
    /// The request is the launcher's, which has given a rank up.
    pub is_unfit: bool,
    pause: Option<Pause>,
    /// When the launcher passed the signal on.
    signalled: Option<Time>,
    reviewed: Time,
    /// When the last three iterations committed, the latest first.
    commits: [Option<Time>; 3],
}

impl Farewell {
    pub fn leave(&self) -> &Leave {
        &self.leave
    }

    pub fn is_forced(&self) -> bool {
        self.is_forced
    }

    /// Whether the launcher holds a signal back, which it does for as long as a save can still come.
    pub fn is_held(&self) -> bool {
        self.is_forced && self.leave == Leave::Pending
    }

    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Whether a drained host's rank that waited to enter at this time has outlived its signal.
    pub fn must_dismiss(&self, waited: Time) -> bool {
        self.is_drained && self.signalled.is_some_and(|at| at + SURVIVES_AFTER <= waited)
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.leave, Leave::Pending | Leave::Granted)
    }

    pub fn stance(&self) -> Stance {
        match &self.pause {
            Some(pause) if pause.is_urgent => Stance::Hurrying,
            Some(_) => Stance::Pausing,
            None if self.is_under_way() => Stance::Leaving,
            None => Stance::Staying,
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pause.as_ref().map(|_| self.reviewed + REVIEW_EVERY)
    }

    pub fn begin(&mut self, now: Time, is_forced: bool) {
        self.is_forced |= is_forced;
        if !self.is_under_way() {
            (self.leave, self.pause) = (Leave::Pending, Some(Pause::new(now)));
        }
    }

    /// Ends the wait with this answer, and lets the job go on.
    pub fn answer(&mut self, leave: Leave) {
        (self.leave, self.pause, self.is_unfit) = (leave, None, false);
    }

    pub fn handle_signalled(&mut self, now: Time) {
        if self.is_under_way() {
            self.leave = Leave::Granted;
            self.signalled.get_or_insert(now);
        }
    }

    pub fn handle_commit(&mut self, now: Time) {
        self.commits = [Some(now), self.commits[0], self.commits[1]];
    }

    /// Takes stock, and says whether it is time to make the state safe. If so, [`Farewell::conclude`] follows.
    pub fn review(&mut self, now: Time, job: Situation, patience: Duration) -> bool {
        self.reviewed = now;
        if self.pause.is_none() && self.signalled.is_some() && job.is_in_attempt {
            self.pause = Some(Pause::new(now));
        }
        let limit = patience + 2 * self.usual_iteration();
        let Some(pause) = &mut self.pause else { return false };
        let is_stuck = job.is_at_rest && !job.awaits_commit;
        pause.at_rest_since = is_stuck.then(|| pause.at_rest_since.unwrap_or(now));
        let overdue_at = pause.began + limit;
        // Only ranks that are about to be ended are worth an aborted attempt.
        let may_hurry = self.is_forced && self.leave == Leave::Pending;
        if let Some(rank) = job.busy.filter(|_| may_hurry && overdue_at <= now)
            && !std::mem::replace(&mut pause.has_warned, true)
        {
            tracing::warn!(
                "rank {rank} is busy between iterations, and gets SIGTERM once it has done. Send the \
                 launcher SIGINT to end it now"
            );
        }
        let last_chance = pause.at_rest_since.unwrap_or(Time::MAX).min(overdue_at) + VIEW_WITHIN;
        pause.is_due |= job.is_paused && job.is_at_rest || last_chance <= now;
        pause.is_urgent |= may_hurry && (pause.is_due || overdue_at <= now);
        pause.is_urgent |= pause.is_due && job.is_paused;
        pause.is_due
    }

    /// Grants or refuses the leave, and ends the pause if the ranks outlive the signal.
    pub fn conclude(
        &mut self,
        now: Time,
        job: Situation,
        safety: Safety,
        (patience, timeout): (Duration, Duration),
    ) {
        let Some(Pause { began, .. }) = self.pause else { return };
        let is_held = self.is_held();
        let danger = match safety {
            _ if is_held && job.busy.is_some() => return,
            // The other ranks wait meanwhile, and must not time out.
            Safety::Saving if is_held || now < began.saturating_add(timeout / 2) => return,
            Safety::Saving => {
                Some("its ranks have not saved their state within half of `timeout`".into())
            }
            Safety::Unsafe(why) => Some(why),
            Safety::Safe => None,
        };
        match danger.filter(|_| self.leave == Leave::Pending) {
            Some(why) if !self.is_forced => {
                tracing::debug!(why, "refuses to be drained");
                return self.answer(Leave::Refused(why));
            }
            Some(why) => tracing::warn!("this host has to leave, though {why}"),
            None => {}
        }
        self.leave = Leave::Granted;
        self.is_drained |= !self.is_forced;
        let trains_on = |at| !self.is_drained && job.is_at_rest && at + SURVIVES_AFTER <= job.heard;
        if self.signalled.is_some_and(|at| trains_on(at) || at + SURVIVES_AFTER + patience <= now) {
            tracing::debug!("ends a pause, since its ranks outlive the signal");
            self.pause = None;
        }
    }

    /// The shorter of the last two, since one may have included a stall.
    fn usual_iteration(&self) -> Duration {
        let lengths = self.commits.windows(2).filter_map(|pair| Some(pair[0]? - pair[1]?));
        lengths.min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);
    const LIMITS: (Duration, Duration) = (PATIENCE, Duration::from_secs(600));

    fn running() -> Situation {
        Situation { awaits_commit: true, is_in_attempt: true, ..Situation::default() }
    }

    fn paused(heard: u64) -> Situation {
        let heard = Time::from_secs(heard);
        Situation { is_paused: true, is_at_rest: true, heard, ..Situation::default() }
    }

    fn begun(is_forced: bool) -> Farewell {
        let mut farewell = Farewell::default();
        farewell.begin(Time::ZERO, is_forced);
        farewell
    }

    fn step(it: &mut Farewell, second: u64, job: Situation, safety: Safety) -> (Leave, Stance) {
        if it.review(Time::from_secs(second), job, PATIENCE) {
            it.conclude(Time::from_secs(second), job, safety, LIMITS);
        }
        (it.leave().clone(), it.stance())
    }

    #[test]
    fn the_wait_for_a_commit_grows_with_the_length_of_an_iteration() {
        let mut it = Farewell::default();
        [0, 500, 530].into_iter().for_each(|at| it.handle_commit(Time::from_secs(at)));
        it.begin(Time::from_secs(531), true);
        assert_eq!(step(&mut it, 600, running(), Safety::Safe), (Leave::Pending, Stance::Pausing));
        assert_eq!(step(&mut it, 601, running(), Safety::Safe), (Leave::Pending, Stance::Hurrying));
        assert_eq!(step(&mut it, 602, running(), Safety::Saving).0, Leave::Pending);
        assert_eq!(step(&mut it, 603, running(), Safety::Safe).0, Leave::Granted);
    }

    #[test]
    fn only_an_operator_is_refused() {
        let unsaved = || Safety::Unsafe("no folder".into());
        let refused = (Leave::Refused("no folder".into()), Stance::Staying);
        assert_eq!(step(&mut begun(false), 1, paused(1), unsaved()), refused);
        assert_eq!(step(&mut begun(true), 1, paused(1), unsaved()).0, Leave::Granted);
    }

    #[test]
    fn ranks_that_outlive_the_signal_train_on_from_pause_to_pause() {
        let mut it = begun(true);
        assert_eq!(step(&mut it, 5, paused(5), Safety::Safe), (Leave::Granted, Stance::Hurrying));
        it.handle_signalled(Time::from_secs(5));
        assert_eq!(step(&mut it, 7, paused(5), Safety::Safe).1, Stance::Hurrying);
        assert_eq!(step(&mut it, 7, paused(7), Safety::Safe).1, Stance::Leaving);
        assert_eq!(step(&mut it, 7, running(), Safety::Safe).1, Stance::Pausing);
        assert_eq!(step(&mut it, 8, paused(8), Safety::Saving).1, Stance::Hurrying);
        assert_eq!(step(&mut it, 9, paused(9), Safety::Safe).1, Stance::Leaving);
    }
}
