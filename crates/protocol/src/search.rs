//! What a newcomer makes of the answers that it gets, when it asks where a group goes on.

use std::collections::BTreeMap;

use crate::wire::Bearing;
use crate::{AgentId, Moment, Step, Time};

/// A question that one of this host's ranks waits on.
#[derive(Default)]
pub(crate) struct Search {
    /// The moment at which it wants to start. Without one, it asks which moment the group's members are at.
    pub at: Option<Moment>,
    pub until: Time,
    pub turn: usize,
    /// The last host to say that its ranks are before that moment.
    pub laggard: Option<AgentId>,
    /// It has failed to go through this iteration on the group's old steps, so it takes new ones.
    afresh: bool,
    /// The hosts that can't tell, and how many steps each knows to have completed.
    unaware: BTreeMap<AgentId, Step>,
    /// How many steps the asker's host knew to have completed when the first of them answered.
    completed_then: Step,
    /// What one host could tell, while the others have yet to be heard. That host is counted among the unaware.
    told: Option<Step>,
    /// One of them has seen the group, but only later.
    passed: bool,
    /// Its moment may be that of members who were admitted behind results that are gone.
    doubted: bool,
}

/// What the asker's own host knows of the group, and of the job.
pub(crate) struct Facts {
    pub hosts: Vec<AgentId>,
    pub completed: Step,
    /// No newcomer starts before this step.
    pub floor: Step,
    pub has_member: bool,
    /// It is a subgroup, and no member has been in any of its steps.
    pub is_restarting: bool,
    /// Too many ranks are missing for the world to go on.
    pub is_stalled: bool,
    /// Where to start if no member is in any iteration. Only the world has such a place.
    pub last_boundary: Option<Moment>,
    /// The iterations before this one are beyond repair.
    pub world_floor: Moment,
    /// Those before this one have been given up.
    pub horizon: Moment,
}

/// What the answers so far come to.
pub(crate) enum Finding {
    Pending,
    /// If `tentative`, no host has seen the group at that moment, and it merely goes on where it stopped.
    Place {
        moment: Moment,
        step: Step,
        tentative: bool,
    },
    /// The group is held up before the moment.
    TooLate,
    /// The group has gone past the moment, and left no trace of it.
    TooEarly,
    /// The rank has to look for a moment again, which is no fault of this group.
    Outdated,
}

impl Search {
    pub fn new(at: Option<Moment>, until: Time, afresh: bool) -> Self {
        Search { at, until, afresh, ..Search::default() }
    }

    /// Forgets which hosts have answered.
    pub fn ask_again(&mut self) {
        self.unaware.clear();
        self.told = None;
    }

    pub fn has_heard(&self, host: AgentId) -> bool {
        self.unaware.contains_key(&host)
    }

    /// Takes in one host's answer.
    pub fn hear(&mut self, from: AgentId, bearing: Bearing, facts: &Facts) -> Finding {
        if let Bearing::Later | Bearing::Stuck = bearing {
            self.laggard = Some(from);
        }
        match self.at {
            Some(moment) => self.hear_of_step(moment, from, bearing, facts),
            None => self.hear_of_moment(from, bearing, facts),
        }
    }

    fn hear_of_moment(&mut self, from: AgentId, bearing: Bearing, facts: &Facts) -> Finding {
        let found = match bearing {
            Bearing::At(moment, _) if moment >= facts.world_floor => Some(moment),
            Bearing::At(moment, _) => facts.last_boundary.or(Some(moment)),
            Bearing::Later | Bearing::Stuck => return Finding::Pending,
            Bearing::Unaware { completed, .. } if self.is_last(from, completed, facts) => {
                facts.last_boundary
            }
            Bearing::Unaware { .. } => return Finding::Pending,
        };
        let Some(moment) = found.map(|it| it.max(facts.horizon)) else { return Finding::Outdated };
        Finding::Place { moment, step: moment.world, tentative: false }
    }

    fn hear_of_step(
        &mut self,
        moment: Moment,
        from: AgentId,
        bearing: Bearing,
        facts: &Facts,
    ) -> Finding {
        // The newcomer learned its moment just before that iteration was given up.
        if moment < facts.world_floor.max(facts.horizon) {
            return Finding::Outdated;
        }
        let is_held_up = facts.is_restarting && facts.is_stalled;
        let step = match bearing {
            // Its members were admitted behind that step too. Where the group goes on is known once they have given up.
            Bearing::At(_, step) if step < facts.floor && facts.has_member && !is_held_up => {
                self.doubted = true;
                return Finding::Pending;
            }
            Bearing::At(_, step) if step < facts.floor && self.doubted => {
                tracing::debug!("a newcomer followed members that have given up");
                return Finding::Outdated;
            }
            Bearing::At(_, step) if step < facts.floor && facts.is_restarting && !self.afresh => {
                tracing::debug!("a newcomer takes new steps, since the old ones are gone");
                self.afresh = true;
                step
            }
            // Any other host may have started the group in another iteration, so all are heard.
            Bearing::At(_, step) if facts.is_restarting => {
                self.told = Some(step);
                step
            }
            Bearing::At(_, step) => {
                return Finding::Place { moment, step: step.max(facts.floor), tentative: false };
            }
            Bearing::Later => return Finding::Pending,
            // Those members are about to hear that they have to rejoin.
            Bearing::Stuck if moment == facts.horizon => return Finding::Pending,
            Bearing::Stuck => return Finding::TooLate,
            Bearing::Unaware { completed, passed, .. } => {
                self.passed |= passed;
                completed
            }
        };
        if !self.is_last(from, step, facts) {
            return Finding::Pending;
        }
        let afresh = self.afresh && facts.is_restarting;
        match self.told {
            Some(step) if !afresh => Finding::Place { moment, step, tentative: false },
            None if self.passed && !afresh => Finding::TooEarly,
            // No rank is at work in the group, so it goes on where it stopped.
            _ => {
                let step = self.unaware.values().copied().fold(facts.completed, Step::max);
                // A step that has completed meanwhile may be in this very iteration.
                if step > self.completed_then && facts.has_member {
                    self.ask_again();
                    return Finding::Pending;
                }
                Finding::Place { moment, step, tentative: facts.is_restarting }
            }
        }
    }

    /// Notes that a host has answered, and says whether all have now.
    fn is_last(&mut self, from: AgentId, completed: Step, facts: &Facts) -> bool {
        if self.unaware.is_empty() {
            self.completed_then = facts.completed;
        }
        self.unaware.insert(from, completed);
        facts.hosts.iter().all(|&host| self.has_heard(host))
    }
}
