//! What ties one group's steps to another's: a clock that all ranks read alike without talking.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Step;
use crate::history::MAX_RECORDS;

/// An iteration boundary, named so that every rank gives it the same name, whichever groups it is in.
///
/// All ranks make the world's calls and enter the same `iteration()` blocks, so those are what counts. Lone calls
/// to other groups don't.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    /// The world's next step.
    pub world: Step,
    /// How many blocks have passed since the last iteration that called the world.
    pub blocks: u64,
}

impl Moment {
    /// The end of an iteration that leaves the world at this step.
    pub fn at(world: Step) -> Moment {
        Moment { world, blocks: 0 }
    }

    /// The least moment after this one.
    pub fn next(self) -> Moment {
        Moment { blocks: self.blocks.saturating_add(1), ..self }
    }
}

/// The moments at which each of a group's recent steps was the next one, as far as this host's ranks have shown.
#[derive(Default)]
pub(crate) struct Timeline {
    steps: BTreeMap<Step, Range<Moment>>,
    /// The last answer of [`Timeline::last_begun_by`], from which the next search goes on.
    begun: Step,
}

impl Timeline {
    pub fn note(&mut self, step: Step, moments: Range<Moment>) {
        if moments.is_empty() {
            return;
        }
        let known = self.steps.entry(step).or_insert(moments.clone());
        *known = known.start.min(moments.start)..known.end.max(moments.end);
        if self.steps.len() > MAX_RECORDS {
            self.steps.pop_first();
        }
    }

    /// Where the group goes on from `moment`, unless steps before that have yet to complete.
    /// Lone calls share a moment, and those that are over are passed over.
    pub fn step_at(&self, moment: Moment, completed: Step) -> Option<Step> {
        let found = self.steps.range(..=completed).rev().find(|(_, it)| it.contains(&moment));
        found.map(|(&step, _)| step)
    }

    /// The same for a moment that the group has passed, without a search through all that came before.
    pub fn recent_step_at(&self, moment: Moment, completed: Step) -> Option<Step> {
        let mut recent = self.steps.range(..=completed).rev().take_while(|(_, it)| it.end > moment);
        recent.find(|(_, it)| it.contains(&moment)).map(|(&step, _)| step)
    }

    /// The last step that was the next one at `moment` or earlier. It never goes back.
    pub fn last_begun_by(&mut self, moment: Moment) -> Step {
        let begun = self.steps.range(self.begun..).take_while(|(_, it)| it.start <= moment);
        self.begun = begun.last().map_or(self.begun, |(&step, _)| step);
        self.begun
    }

    /// Whether the group was seen after `moment`.
    pub fn has_passed(&self, moment: Moment) -> bool {
        self.steps.values().any(|moments| moments.start > moment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_found_only_for_moments_that_were_seen_and_once_it_is_due() {
        let at = Moment::at;
        let mut timeline = Timeline::default();
        timeline.note(4, at(2)..at(5).next());
        timeline.note(7, at(5).next()..at(6).next());
        assert_eq!([2, 5, 6].map(|it| timeline.step_at(at(it), 7)), [Some(4), Some(4), Some(7)]);
        assert_eq!(timeline.step_at(at(6), 6), None, "step 6 may need the newcomer");
        assert_eq!((timeline.step_at(at(1), 7), timeline.has_passed(at(1))), (None, true));
        assert_eq!((timeline.step_at(at(7), 7), timeline.has_passed(at(7))), (None, false));
        assert_eq!([1, 5, 9].map(|it| timeline.last_begun_by(at(it))), [0, 4, 7]);
    }
}
