//! An agent's side of one rank's iterations: it binds each attempt to a view, and tells how the attempt ended.

use super::{Attempt, Entry, Notice, Request};
use crate::view::View;
use crate::{Epoch, Fault, Rank, Step};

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
    Inside(Attempt),
    Voted(Attempt),
}

/// One incarnation of a rank, as its agent follows it through iterations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gate {
    position: Position,
    /// The view whose attempt it has aborted, and which it may not enter again.
    barred: Option<Epoch>,
}

impl Gate {
    /// Whether the rank waits to enter. If it is no member, the agent then asks for it to be admitted.
    pub fn is_waiting(&self) -> bool {
        self.position == Position::Waiting
    }

    /// The attempt that takes the rank's provisional calls. Without one they are answered as aborted.
    pub fn attempt(&self) -> Option<Attempt> {
        match self.position {
            Position::Inside(attempt) => Some(attempt),
            _ => None,
        }
    }

    /// The rank has said something. A vote or an abort for an attempt that has ended counts for nothing.
    pub fn handle_request(&mut self, request: Request) -> Option<Duty> {
        match (request, self.position) {
            (Request::Enter, Position::Outside | Position::Inside(_)) => {
                self.position = Position::Waiting;
                None
            }
            (Request::Vote, Position::Inside(attempt)) => {
                self.position = Position::Voted(attempt);
                Some(Duty::Vote(attempt.number))
            }
            (Request::Abort(cause), Position::Inside(attempt) | Position::Voted(attempt)) => {
                self.barred = Some(attempt.epoch);
                Some(Duty::Abort(cause))
            }
            _ => None,
        }
    }

    /// The agent has released the commit of this iteration, in the view that is installed.
    pub fn handle_commit(&mut self, number: Step) -> Option<Notice> {
        matches!(self.position, Position::Voted(attempt) if attempt.number == number).then(|| {
            self.position = Position::Outside;
            Notice::Committed
        })
    }

    /// The agent has installed a newer view, which ends any attempt.
    pub fn handle_view(&mut self, view: &View) -> Option<Notice> {
        let committed = match self.position {
            Position::Outside | Position::Waiting => return None,
            Position::Inside(_) => false,
            // After a view that this agent missed, the iteration may have been made again without the rank.
            Position::Voted(Attempt { epoch, number }) => {
                epoch.wrapping_add(1) == view.epoch && number < view.commits()
            }
        };
        self.position = Position::Outside;
        Some(if committed { Notice::Committed } else { Notice::Aborted })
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
        self.position = Position::Inside(attempt);
        // The view says who lacks the state only until its first commit, after which every present rank has it.
        let heal = replicas.heal(attempt, rank).filter(|_| number == view.commits());
        let (from, to) = (view.state_after(number), view.state_after(number + 1));
        Some(Notice::Entered(Entry { attempt, from, to, missing: replicas.missing(), heal }))
    }
}
