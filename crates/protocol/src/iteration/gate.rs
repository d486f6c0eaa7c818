//! An agent's side of one rank's iterations: it binds each attempt to a view, and tells how the attempt ended.

use super::{Attempt, Entry, Notice, Request};
use crate::view::View;
use crate::{Epoch, Fault, Holding, Rank, StateName, Step};

/// What a rank's request leaves for the rest of the agent to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Duty {
    /// Put the rank's vote into the commit of this iteration.
    Vote(Step),
    /// Ask for a view change, for this cause.
    Abort(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Position {
    #[default]
    Outside,
    Waiting,
    /// In an attempt that leads from one state to the next.
    Inside(StateName, StateName),
    /// It has voted for the attempt that leads to this state.
    Voted(StateName),
}

/// One incarnation of a rank, as its agent follows it through iterations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gate {
    position: Position,
    /// The view whose attempt it has aborted, and which it may not enter again.
    barred: Option<Epoch>,
    holding: Holding,
}

impl Gate {
    /// For a rank that holds this. If that includes a vote, the rank is owed its outcome.
    pub fn new(holding: Holding) -> Gate {
        let position = holding.vote.map_or(Position::Outside, Position::Voted);
        Gate { position, barred: None, holding }
    }

    /// What the rank holds, or will once it has acted on the notices that it was sent.
    pub fn holding(&self) -> Holding {
        self.holding
    }

    /// The rank has been told that it is a founder, and so holds this state.
    pub fn handle_founded(&mut self, state: StateName) {
        self.holding.found(state);
    }

    /// Whether the rank has applied a commit, and has begun no attempt since.
    pub fn is_at_rest(&self) -> bool {
        let has_committed =
            self.holding.state.is_some_and(|it| it.count > 0 && it.epoch == self.holding.epoch);
        self.position == Position::Outside
            && has_committed
            && self.barred != Some(self.holding.epoch)
    }

    /// Whether the rank waits to enter. If it is no member, the agent then asks for it to be admitted.
    pub fn is_waiting(&self) -> bool {
        self.position == Position::Waiting
    }

    /// The attempt that takes the rank's provisional calls. Without one they are answered as aborted.
    pub fn attempt(&self) -> Option<Attempt> {
        match self.position {
            Position::Inside(_, to) => Some(Attempt { epoch: to.epoch, number: to.count - 1 }),
            _ => None,
        }
    }

    /// The rank has said something. A vote or an abort for an attempt that has ended counts for nothing.
    pub fn handle_request(&mut self, request: Request) -> Option<Duty> {
        match (request, self.position) {
            (Request::Enter, Position::Outside | Position::Inside(..)) => {
                self.position = Position::Waiting;
                None
            }
            // The attempt may have ended meanwhile, but the rank can't have entered another.
            (Request::Loaded, _) => {
                self.holding.known.state.into_iter().for_each(|from| self.holding.load(from));
                None
            }
            (Request::Vote, Position::Inside(from, to)) => {
                self.position = Position::Voted(to);
                self.holding.vote(from, to);
                Some(Duty::Vote(to.count - 1))
            }
            (Request::Abort(cause), Position::Inside(_, to) | Position::Voted(to)) => {
                self.barred = Some(to.epoch);
                Some(Duty::Abort(cause))
            }
            _ => None,
        }
    }

    /// The agent has released the commit of this iteration, in the view that is installed.
    pub fn handle_commit(&mut self, number: Step) -> Option<Notice> {
        matches!(self.position, Position::Voted(to) if to.count == number + 1)
            .then(|| self.end_attempt(true))
    }

    /// The agent has installed a view, which ends any attempt in an earlier one.
    pub fn handle_view(&mut self, view: &View) -> Option<Notice> {
        match self.position {
            Position::Outside | Position::Waiting => None,
            Position::Inside(..) => Some(self.end_attempt(false)),
            // The vote is from another agent's time, and this one has yet to see that view end.
            Position::Voted(to) if to.run == view.run && to.epoch >= view.epoch => None,
            Position::Voted(to) if view.state == to => Some(self.end_attempt(true)),
            // Only a formation can tell.
            Position::Voted(_) if !view.knows_commits() => None,
            // Either it has not committed, or the job has committed more without this rank.
            Position::Voted(_) => Some(self.end_attempt(false)),
        }
    }

    fn end_attempt(&mut self, committed: bool) -> Notice {
        self.position = Position::Outside;
        self.holding.settle(committed);
        if committed { Notice::Committed } else { Notice::Aborted }
    }

    /// Tells a waiting rank that it will never enter.
    pub fn deny(&mut self, fault: Fault) -> Option<Notice> {
        self.is_waiting().then(|| {
            self.position = Position::Outside;
            Notice::Denied(fault)
        })
    }

    /// Lets a waiting rank in, if it can. `next` is the iteration that the agent's `view` would commit next: nothing
    /// if this incarnation is no member of it, or if the agent will prepare no more commits in it.
    pub fn poll_entry(&mut self, view: &View, rank: Rank, next: Option<Step>) -> Option<Notice> {
        let replicas = view.replicas.as_ref().filter(|_| self.is_waiting())?;
        if let Some(fault) = replicas.fault(view.commits()) {
            return self.deny(fault);
        }
        let number =
            next.filter(|_| replicas.takes_part(rank) && self.barred != Some(view.epoch))?;
        let attempt = Attempt { epoch: view.epoch, number };
        // The view says who lacks the state only until its first commit, after which every present rank has it.
        let heal = replicas.heal(attempt, rank).filter(|_| number == view.commits());
        let (from, to) = (view.state_after(number), view.state_after(number + 1));
        self.position = Position::Inside(from, to);
        self.holding.enter(from, to);
        Some(Notice::Entered(Entry { attempt, from, to, missing: replicas.missing(), heal }))
    }
}
