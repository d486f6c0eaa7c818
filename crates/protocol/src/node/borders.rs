//! When to ask for other borders between sites.
//!
//! A view change discards the steps that are under way, and better rows are never worth that. So a host keeps its findings
//! until the job is between steps, or until a view changes for some other reason.

use super::Node;
use crate::{GroupId, Memory, Time};

/// How a host stands towards the steps of a plain job.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Activity {
    #[default]
    NoStepYet,
    InSteps,
    /// Its last open step has committed in this turn. So every host of that group has just finished it too.
    JustFinished,
    /// Other hosts may have begun the next step, though none of their frames has come here.
    Idle,
}

impl Activity {
    fn next(self, has_open_steps: bool) -> Activity {
        match self {
            _ if has_open_steps => Activity::InSteps,
            Activity::NoStepYet => Activity::NoStepYet,
            Activity::InSteps => Activity::JustFinished,
            Activity::JustFinished | Activity::Idle => Activity::Idle,
        }
    }
}

impl<M: Memory> Node<M> {
    pub(super) fn run_survey(&mut self, now: Time) {
        self.transport.survey(now);
        self.activity = self.activity.next(self.collectives.has_open_steps());
        let Some(view) = self.view().filter(|_| self.transport.wants_other_borders()) else {
            return;
        };
        let is_between_steps = match &view.replicas {
            // This host then marks the vote as the view's last, and no rank enters the next iteration before the change.
            Some(_) => (self.collectives.logs().get(&GroupId::COMMITS))
                .is_some_and(|log| self.collectives.is_open(GroupId::COMMITS, log.prepared())),
            None => matches!(self.activity, Activity::NoStepYet | Activity::JustFinished),
        };
        if is_between_steps {
            self.membership.correct_borders(self.transport.wrong_borders());
        }
    }
}
