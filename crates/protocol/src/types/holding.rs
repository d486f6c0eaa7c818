//! Names for the states of a transactional job, and what one rank holds of them. They outlive the run that made them.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Step};

/// Orders the runs of one job: a run's generation is greater than that of any run before it. The first is 1 or more.
pub type Generation = u32;

/// One state of the model, named by the commit that made it. A run that begins from nothing names what its ranks have
/// loaded by its first view, with a count of 0.
///
/// The count alone is not enough, since an iteration may be tried again with other members, and so with other sums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateName {
    /// The generation of the run that committed it.
    pub generation: Generation,
    /// That run's own name. If all hosts forget the job, its generations count from 1 again.
    pub run: u64,
    /// The view that committed it.
    pub epoch: Epoch,
    /// How many iterations went into it.
    pub count: Step,
}

impl StateName {
    /// Orders states from the oldest to the newest. A later run's are newer even with a lower count, since the job has
    /// then gone back, and has given the others up.
    pub fn age(self) -> impl Ord {
        (self.generation, self.count, self.epoch, self.run)
    }
}

/// The newest state that some run is known to have had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    /// That run, which may have taken the state over from an earlier one. 0 if no run is known.
    pub generation: Generation,
    /// Nothing if the job is new, or has gone back to its start.
    pub state: Option<StateName>,
}

impl Head {
    /// The newer of the two. A later run wins even with a lower count, since it may have gone back to an older state. But
    /// only [`crate::Seating::restarts`] shows that the job has given up all states.
    pub fn newer(self, other: Head) -> Head {
        let has_run = |head: &Head| head.generation > 0 && head.state.is_some();
        let age = |head: &Head| (has_run(head), head.generation, head.state.map(|it| it.count));
        if age(&other) > age(&self) { other } else { self }
    }
}

/// What a rank offers to a run that forms. The rank and its agent each keep one up to date with these methods, and the
/// rank hands its own to each new agent. The default is a new process that knows of no job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holding {
    /// The state that the rank has, or will have once an `update` that is due has run.
    pub state: Option<StateName>,
    /// What that state becomes if the rank's vote commits, for as long as it doesn't know the outcome.
    pub vote: Option<StateName>,
    /// The newest state that it knows of, whether it has that or not.
    pub known: Head,
    /// The newest view that it has entered. A new run counts its epochs on from there.
    pub epoch: Epoch,
}

impl Holding {
    /// A new process in the place of one that may have been in the job. It holds nothing, but it keeps the job from
    /// beginning again at iteration 0 unnoticed.
    pub fn of_replacement() -> Holding {
        let known = Head { generation: 0, state: Some(StateName::default()) };
        Holding { known, ..Holding::default() }
    }

    /// The rank is a founder of a run that begins from this state. If that has had no iteration, it is whatever the rank has
    /// loaded. Any other is a checkpoint's, which the rank has yet to take.
    pub fn found(&mut self, state: StateName) {
        let own = Some(state).filter(|it| it.count == 0);
        (self.state, self.vote, self.epoch) = (own, None, own.map_or(0, |it| it.epoch));
        self.known = Head { generation: state.generation, state: Some(state) };
    }

    /// The rank has entered an attempt that would lead `from` one state `to` the next. Any other state that it has is
    /// about to be overwritten.
    pub fn enter(&mut self, from: StateName, to: StateName) {
        (self.state, self.vote) = (self.state.filter(|&state| state == from), None);
        (self.known, self.epoch) =
            (Head { generation: to.generation, state: Some(from) }, to.epoch);
    }

    /// The rank has loaded the state that the attempt begins from.
    pub fn load(&mut self, from: StateName) {
        self.state = Some(from);
    }

    /// The rank has applied a record, or loaded a snapshot, that leads to this state.
    pub fn replay(&mut self, to: StateName) {
        self.state = Some(to);
        self.known = self.known.newer(Head { generation: to.generation, state: Some(to) });
    }

    /// The rank has voted for that attempt, so it has the state that the attempt began from.
    pub fn vote(&mut self, from: StateName, to: StateName) {
        (self.state, self.vote) = (Some(from), Some(to));
    }

    /// The rank has the outcome of its vote, if it had cast one.
    pub fn settle(&mut self, committed: bool) {
        if let Some(state) = self.vote.take().filter(|_| committed) {
            self.state = Some(state);
            self.known =
                self.known.newer(Head { generation: state.generation, state: Some(state) });
        }
    }

    /// The rank's state is of no more use, since `load` or `update` has failed.
    pub fn resign(&mut self) {
        (self.state, self.vote) = (None, None);
    }

    /// Whether a job that has come to `head` has no use for what the rank holds.
    pub(crate) fn is_passed_by(&self, head: Head) -> bool {
        // A newer run may have begun just before this rank's last commit, and have yet to make one of its own.
        let is_ahead = |state: StateName| {
            self.state.is_some_and(|own| own.run == state.run && own.count > state.count)
        };
        let has_it = head.state.is_some_and(|state| self.has(state) || is_ahead(state));
        self.state.is_none() || !has_it && self.known.newer(head) != self.known
    }

    /// Whether the rank has this state, or would have if its vote were applied.
    pub fn has(&self, state: StateName) -> bool {
        self.state == Some(state) || self.vote == Some(state)
    }
}

/// What a process that connects to an agent says of its past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// What it holds. A rank of a plain job leaves this at the default.
    pub holding: Holding,
    /// Its `DRIFTSUM_RUN`. An agent with a launcher refuses a process that is left over from before the job went back.
    pub restarts: u32,
    /// Something restarts its ranks, and it has closed an earlier job of this name. A replacement runs the program from the
    /// top, so it would come to this job with the earlier one's code.
    pub has_closed_one: bool,
}
