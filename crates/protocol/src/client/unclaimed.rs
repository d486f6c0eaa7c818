//! The calls whose results the program has yet to claim, since it has heard that a wait for them failed.
//!
//! Such a call still counts in its step, but nothing is written to its array. If a later call of the group succeeded, the
//! program would take that array for a sum. So later calls stand behind an unclaimed one, until the program waits for it again
//! or gives it up.
//!
//! A new call is refused meanwhile. It may be the program's next bucket, or a retry of any earlier one with a copy, and nothing
//! tells the two apart. A retry would put that input in the peers' next sum too.

use std::collections::BTreeMap;

use super::{CallId, ErrorKind, Failure};
use crate::{GroupId, Step};

#[derive(Clone, Copy, Debug)]
pub(super) struct UnclaimedCall {
    pub step: Step,
    /// See [`super::Intent::array`].
    pub array: Option<usize>,
    /// The program has dropped every handle, so it can't wait again.
    pub is_forgotten: bool,
}

impl UnclaimedCall {
    /// The error of a later call, of which `fate` says what became.
    pub fn obstacle(&self, fate: &str) -> Failure {
        let remedy = match self.is_forgotten {
            true => "Its handle has been dropped, so its result is lost: call rejoin(), or close",
            false => "Wait on its handle, which its error has too, or give it up by rejoin()",
        };
        let text = format!(
            "{fate}. The wait for step {} of this group has failed, but that call still counts in its \
             step, and its result is not in its array. {remedy}",
            self.step
        );
        Failure::new(ErrorKind::Config, text).at(self.step)
    }
}

/// Calls that stand behind each other: those of one group, with no rejoin and no iteration between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Line {
    pub era: u64,
    pub group: GroupId,
}

#[derive(Default)]
pub(super) struct Unclaimed(BTreeMap<(Line, CallId), UnclaimedCall>);

impl Unclaimed {
    pub fn insert(&mut self, line: Line, id: CallId, call: UnclaimedCall) {
        self.0.insert((line, id), call);
    }

    /// Returns whether the call was unclaimed.
    pub fn remove(&mut self, line: Line, id: CallId) -> bool {
        self.0.remove(&(line, id)).is_some()
    }

    /// Those that stand ahead of `id`, nearest first.
    pub fn ahead_of(&self, line: Line, id: CallId) -> impl Iterator<Item = &UnclaimedCall> {
        let earlier = self.0.range(..(line, id)).rev();
        earlier.take_while(move |((other, _), _)| *other == line).map(|(_, call)| call)
    }

    /// No call of an earlier era is left.
    pub fn forget_before(&mut self, era: u64) {
        self.0.retain(|(line, _), _| line.era >= era);
    }
}
