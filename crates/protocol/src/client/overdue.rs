//! What a rank that holds a state does when one of its waits runs out.
//!
//! Few programs catch a timeout, and no rank of a stalled job can tell whether another copy of its shard will last. So under
//! a launcher it gets the error only once its shard is on the disk. Until then it saves if it can, and waits on.

use std::time::Duration;

use super::iterations::REPORT_EVERY;
use super::{CallId, Cause, Client, Driver, Failure, Told};
use crate::iteration::Stage;
use crate::{Fault, Time};

/// How often a wait that is overdue looks whether the rank's save has ended.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Overdue {
    keeps_state: bool,
    /// A wait in an attempt, or for one, has run out, and the rank has entered none since.
    pub is_out_of_time: bool,
    next_report: Time,
    report: Option<String>,
}

impl<D: Driver> Client<D> {
    /// From now on, no timeout reaches the program while its state is not on the disk.
    pub fn keep_state_through_timeouts(&mut self) {
        self.overdue.keeps_state = true;
    }

    /// What to tell the user, in the log, of a wait that goes on past its time.
    pub fn poll_report(&mut self) -> Option<String> {
        self.overdue.report.take()
    }

    /// A call's wait has run out. Afterwards the call is parked, or has a later deadline.
    pub(super) fn time_out(&mut self, now: Time, id: CallId, failure: Failure) {
        // A program that has set a shorter limit expects the error. The limits of a transfer are the library's own.
        let is_expected =
            self.calls.has_short_limit(id) && self.participant.stage() != Stage::Healing;
        let Some(more) = (!is_expected).then(|| self.prolong(now, &failure)).flatten() else {
            return self.park(id, failure, Told::Nothing);
        };
        self.calls.prolong(id, now + more);
        if self.calls.binding(id).is_some_and(|it| it.made_in.is_some()) {
            self.give_up_if_overdue();
        }
    }

    /// A wait in the open attempt has run out. A rank that must save leaves the attempt, since it saves as it enters.
    pub(super) fn give_up_if_overdue(&mut self) {
        if self.blocks.attempt().is_some() && !self.has_voted() && self.saves.is_overdue {
            self.give_up();
            self.overdue.is_out_of_time = true;
        }
    }

    /// A wait has run out, and goes on.
    pub(super) fn save_when_possible(&mut self) {
        self.saves.is_overdue =
            self.overdue.keeps_state && self.own_state().and(self.unsaved_state()).is_some();
    }

    /// How much longer a wait goes on, if the program must not get this failure yet.
    pub(super) fn prolong(&mut self, now: Time, failure: &Failure) -> Option<Duration> {
        let is_final = matches!(&failure.cause, Cause::Fault(it) if matches!(**it, Fault::Departed { .. }))
            || self.participant.failure().is_some();
        (self.overdue.keeps_state && failure.is_timeout() && !is_final).then_some(())?;
        let count = self.unsaved_state()?.count;
        if self.overdue.next_report <= now {
            self.overdue.next_report = now + REPORT_EVERY.min(self.timeout.max(LOOK_EVERY));
            self.save_when_possible();
            let until = match self.saves.is_overdue {
                true => "it has saved them, or the job goes on",
                false => "the job goes on",
            };
            self.overdue.report = Some(format!(
                "may have the last copy of {count} iterations, so it waits past `timeout` until \
                 {until}. See `driftsum status`, or end its launcher to give them up: {failure}"
            ));
        }
        let is_saving = self.saves.is_overdue || self.is_saving();
        Some(if is_saving { LOOK_EVERY } else { self.overdue.next_report - now })
    }
}
