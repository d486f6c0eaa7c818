//! What follows a [`InjectedFault::Notice`]: the host goes once its agent allows it, or else when its grace period is over.
//! To the other checkers that is an [`InjectedFault::Drain`], which lasts for as long as the notice was planned to.

use driftsum_protocol::{Host, Leave};

use super::{Alarm, Runner};
use crate::faults::Verdict;
use crate::faults::draw::{Kind, PlannedFault};
use crate::faults::history::Facts;
use crate::trace::mark;
use crate::world::{Departure, InjectedFault};

impl Runner {
    /// A host's agent has granted or refused its leave.
    pub(super) fn leave_answered(&mut self, host: Host, leave: &Leave) -> Verdict {
        for (id, how) in self.notices_of(host) {
            let lasts = match (leave, how) {
                (Leave::Granted, Departure::Handled(lasts)) => lasts,
                _ => self.rng.micros(1, 50_000),
            };
            self.set_alarm(lasts, Alarm::End(id));
        }
        if *leave != Leave::Granted {
            return Ok(());
        }
        let is_forced = self.notices_of(host).iter().any(|it| it.1 != Departure::Drain);
        mark(format!(
            "a host may leave {}",
            if is_forced { "on a signal" } else { "when drained" }
        ));
        let Runner { world, log, history, .. } = self;
        match is_forced && world.cluster.settings.checkpoints.is_none() {
            true => Ok(()),
            false => history.check_leave(Facts { world, log }, host),
        }
    }

    /// The notice with this id is over, so its host goes, unless that has refused or has died meanwhile.
    pub(super) fn end_notice(&mut self, id: usize, host: Host) {
        if self.world.is_leaving(host) {
            let drain = PlannedFault { kind: Kind::Drain, host: Some(host), ..self.schedule[id] };
            self.triggered.insert(self.schedule.len());
            self.schedule.push(drain);
            self.begin(self.schedule.len() - 1, None);
        }
    }

    pub(super) fn end_all_notices(&mut self) {
        for host in 0..self.world.cluster.host_count() {
            self.notices_of(host).into_iter().for_each(|(id, _)| self.end(id));
        }
    }

    fn notices_of(&self, host: Host) -> Vec<(usize, Departure)> {
        let notices = self.active.iter().filter_map(|(&id, fault)| match *fault {
            InjectedFault::Notice(at, how) if at == host => Some((id, how)),
            _ => None,
        });
        notices.collect()
    }
}
