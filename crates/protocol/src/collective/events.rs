//! What the steps tell the rest of the node.

use std::ops::Range;
use std::sync::Arc;

use super::{CommitLog, GroupView, Record};
use crate::{Bits, GroupId, SaveMark, Step};

/// What the rest of the node must hear of, in order.
pub(crate) enum Event<B> {
    /// A step has opened, so there may be a wait to watch.
    Opened,
    /// These ranks, by the group's numbering, have called a step that is taking long.
    Arrivals(GroupId, Step, Bits),
    /// This host takes no further part in the attempt that was carried over, so the view has to end.
    Halted,
    Block(Block<B>),
    Committed(Committed<B>),
    /// The commit that brings the job to this count has this mark. It comes just before `IterationCommitted`.
    Marked(Step, SaveMark),
    /// Follows the `Committed` of an iteration's votes. `ends_view`: a view change was waiting for this commit.
    IterationCommitted {
        number: Step,
        ends_view: bool,
    },
}

/// Part of a result that is not yet committed. Ranks may start copying it out.
pub(crate) struct Block<B> {
    pub group_view: Arc<GroupView>,
    pub step: Step,
    pub attempt: u64,
    pub result: B,
    pub bytes: Range<u64>,
}

/// A step whose outcome every host holds.
pub(crate) struct Committed<B> {
    pub group_view: Arc<GroupView>,
    pub step: Step,
    pub record: Record<B>,
}

/// An event for each step that a log has released.
pub(super) fn committed_events<B>(
    log: &CommitLog<B>,
    released: Vec<(Step, Record<B>)>,
) -> impl Iterator<Item = Event<B>> {
    released.into_iter().map(|(step, record)| {
        let group_view = log.group_view().expect("only a participant holds results").clone();
        Event::Committed(Committed { group_view, step, record })
    })
}
