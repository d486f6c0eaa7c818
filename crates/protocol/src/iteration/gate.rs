//! An agent's side of one rank's iterations: it binds each attempt to a view, carries it over to the next if the rank
//! depends on no replica that may be lost, and tells how it ended.

use super::{Entry, Notice, Request};
use crate::view::View;
use crate::{Epoch, Fault, Holding, Item, Label, Rank, StateName, Step};

/// What a rank's request leaves for the rest of the agent to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Duty {
    /// Put the rank's vote into the commit of this iteration.
    Vote(Step),
    /// Ask for a view change, for this cause.
    Abort(String),
    /// The same, since a checkpoint's file can't be read.
    LacksFile,
    /// Take no further part in the attempt, and ask for a view change.
    Redo,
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
    ties: Ties,
    /// It has been sent a record or a snapshot, and has yet to say that it has applied that.
    is_replaying: bool,
}

/// What ties a rank to the members of its open attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ties {
    has_read_members: bool,
    /// It has been given the result of a step with other replicas.
    has_shared_result: bool,
    /// How many [`Notice::CarriedOver`] it has yet to answer.
    unheard: u32,
}

impl Gate {
    /// For a rank that holds this. If that includes a vote, the rank is owed its outcome.
    pub fn new(holding: Holding) -> Gate {
        let position = holding.vote.map_or(Position::Outside, Position::Voted);
        Gate { position, holding, ..Gate::default() }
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
            && self.barred < Some(self.holding.epoch)
    }

    /// Whether the rank waits to enter. If it is no member, the agent then asks for it to be admitted.
    pub fn is_waiting(&self) -> bool {
        self.position == Position::Waiting
    }

    /// Whether the rank is in an attempt that it has voted for, or may yet vote for.
    pub fn is_in_attempt(&self) -> bool {
        match self.position {
            Position::Outside | Position::Waiting => false,
            Position::Inside(_, to) => self.barred != Some(to.epoch),
            Position::Voted(_) => true,
        }
    }

    /// The iteration that takes the rank's provisional calls. Without one they are answered as aborted.
    pub fn iteration(&self) -> Option<Step> {
        match self.position {
            Position::Inside(_, to) => Some(to.count - 1),
            _ => None,
        }
    }

    /// The rank has said something. A vote or an abort for an attempt that has ended counts for nothing.
    pub fn handle_request(&mut self, request: Request) -> Option<Duty> {
        match (request, self.position) {
            (Request::Enter, Position::Outside | Position::Inside(..)) => {
                (self.position, self.ties) = (Position::Waiting, Ties::default());
                None
            }
            // The attempt may have ended meanwhile, but the rank can't have entered another.
            (Request::Loaded, _) => {
                self.holding.known.state.into_iter().for_each(|from| self.holding.load(from));
                None
            }
            (Request::Vote | Request::ReadMembers, Position::Inside(..))
                if self.ties.unheard > 0 =>
            {
                tracing::debug!("a rank has counted on the old members of its attempt");
                self.handle_request(Request::Redo)
            }
            (Request::Redo, Position::Inside(_, to)) => {
                self.barred = Some(to.epoch);
                Some(Duty::Redo)
            }
            (Request::LacksFile, Position::Inside(_, to)) => {
                self.barred = Some(to.epoch);
                Some(Duty::LacksFile)
            }
            (Request::ReadMembers, Position::Inside(..)) => {
                self.ties.has_read_members = true;
                None
            }
            (Request::KeepResults, _) => {
                self.ties.has_shared_result = false;
                None
            }
            (Request::Heard, _) => {
                self.ties.unheard = self.ties.unheard.saturating_sub(1);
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

    /// The agent has answered one of the attempt's calls, in a group with ranks of other replicas.
    pub fn handle_shared_result(&mut self) {
        self.ties.has_shared_result = true;
    }

    /// Whether the rank has seen who takes part in its open attempt, by a result or by asking.
    pub fn counts_on_members(&self) -> bool {
        self.ties.has_read_members || self.ties.has_shared_result
    }

    /// Whether this rank lets the open attempt of the view `epoch` be carried over, if that view ends after `commits`.
    pub fn can_go_on(&self, epoch: Epoch, commits: Step) -> bool {
        let is_free = match self.position {
            Position::Outside | Position::Waiting => true,
            Position::Inside(..) => !self.ties.has_read_members && !self.ties.has_shared_result,
            // A vote names its view.
            Position::Voted(to) => to.count <= commits,
        };
        is_free && self.barred != Some(epoch)
    }

    /// In place of [`Gate::handle_view`], if `view` carries the attempt over with this rank in it. `goes_on`: all such ranks
    /// of this host [can](Gate::can_go_on).
    pub fn carry_over(&mut self, view: &View, goes_on: bool) -> Option<Notice> {
        if !goes_on {
            // The rank would begin anew an attempt that those of other hosts are halfway through.
            self.barred = Some(view.epoch);
            return self.handle_view(view);
        }
        let (Position::Inside(from, old), Some(replicas)) = (self.position, &view.replicas) else {
            return self.handle_view(view);
        };
        let to = view.state_after(old.count);
        self.position = Position::Inside(from, to);
        self.holding.enter(from, to);
        self.ties.unheard += 1;
        Some(Notice::CarriedOver { to, missing: replicas.missing() })
    }

    /// The agent has released the commit of this iteration, in the view that is installed.
    pub fn handle_commit(&mut self, number: Step) -> Option<Notice> {
        matches!(self.position, Position::Voted(to) if to.count == number + 1)
            .then(|| self.end_attempt(true))
    }

    /// The vote has committed, though the agent has yet to release that. So the rank must wait for another view.
    pub fn handle_proof(&mut self) -> Option<Notice> {
        let Position::Voted(to) = self.position else { return None };
        self.barred = Some(to.epoch);
        Some(self.end_attempt(true))
    }

    /// The agent will never acknowledge the commit that the rank has voted for.
    pub fn handle_refusal(&mut self) -> Option<Notice> {
        let Position::Voted(to) = self.position else { return None };
        self.barred = Some(to.epoch);
        Some(self.end_attempt(false))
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
        (self.position, self.ties) = (Position::Outside, Ties::default());
        self.holding.settle(committed);
        if committed { Notice::Committed } else { Notice::Aborted }
    }

    /// Whether the rank waits to enter, and has applied all that it was sent.
    pub fn can_replay(&self) -> bool {
        self.is_waiting() && !self.is_replaying
    }

    /// Whether the rank may apply this. If so, that is from now on due, like an `update`.
    ///
    /// A count would not identify a record's state, since the job may have gone back. And a snapshot must not take back a rank
    /// that a view has marked current.
    pub fn replay(&mut self, label: &Label) -> bool {
        assert!(self.can_replay(), "a state changes only between iterations, one item at a time");
        let own = self.holding.state;
        self.is_replaying = match label.item {
            Item::RecordAfter(from) => own == Some(from),
            Item::Snapshot => own.is_none_or(|own| own.age() <= label.to.age()),
        };
        if self.is_replaying {
            self.holding.replay(label.to);
        }
        self.is_replaying
    }

    /// The rank has applied what it was sent.
    pub fn handle_replayed(&mut self) {
        self.is_replaying = false;
    }

    /// Keeps the rank from entering in this view. Returns whether that is news.
    pub fn bar(&mut self, epoch: Epoch) -> bool {
        self.barred.replace(epoch) != Some(epoch)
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
        let (from, to) = (view.state_after(number), view.state_after(number + 1));
        if self.is_replaying || replicas.catches_up(rank) && self.holding.state != Some(from) {
            return None;
        }
        let attempt = view.attempt(number);
        // The view says who lacks the state only until its first commit, after which every present rank has it.
        let heal = replicas.heal(attempt, rank).filter(|_| number == view.commits());
        let reads_file = number == view.commits() && replicas.reader(attempt, rank) == Some(rank);
        self.position = Position::Inside(from, to);
        self.holding.enter(from, to);
        let missing = replicas.missing();
        Some(Notice::Entered(Entry { attempt, from, to, missing, heal, reads_file }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiting_with(state: StateName) -> Gate {
        let mut gate = Gate::new(Holding { state: Some(state), ..Holding::default() });
        gate.handle_request(Request::Enter);
        gate
    }

    fn label(item: Item, to: StateName) -> Label {
        Label { item, to, crc: 0, sums: Default::default() }
    }

    /// After the job has gone back, two states may have one count.
    #[test]
    fn a_record_is_applied_only_to_the_state_that_it_names() {
        let state = |epoch, count| StateName { epoch, count, ..StateName::default() };
        let mut gate = waiting_with(state(3, 4));
        for from in [state(5, 4), state(3, 5), state(3, 3)] {
            let is_applied = gate.replay(&label(Item::RecordAfter(from), state(5, from.count + 1)));
            assert!(!is_applied, "\nbroken: a record is applied to another state\n");
        }
        assert!(gate.replay(&label(Item::RecordAfter(state(3, 4)), state(5, 5))));
        assert_eq!(gate.holding().state, Some(state(5, 5)));
    }

    #[test]
    fn a_snapshot_takes_no_rank_back() {
        let state = |generation, count| StateName { generation, count, ..StateName::default() };
        let mut gate = waiting_with(state(2, 4));
        for older in [state(2, 3), state(1, 9)] {
            let is_loaded = gate.replay(&label(Item::Snapshot, older));
            assert!(!is_loaded, "\nbroken: a snapshot takes a rank back\n");
        }
        assert!(gate.replay(&label(Item::Snapshot, state(3, 1))));
    }

    /// The abort may come too late for the view change. The rank would then begin anew what others are halfway through.
    #[test]
    fn an_attempt_that_its_rank_has_aborted_is_not_carried_over() {
        let state = |count| StateName { epoch: 3, count, ..StateName::default() };
        let mut gate = Gate { position: Position::Inside(state(4), state(5)), ..Gate::default() };
        assert!(gate.can_go_on(3, 4));
        for request in [Request::Abort("the body raised".into()), Request::Enter] {
            gate.handle_request(request);
            assert!(!gate.can_go_on(3, 4), "\nbroken: an aborted attempt goes on\n");
        }
        assert!(gate.can_go_on(4, 4));
    }
}
