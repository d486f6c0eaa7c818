//! One rank's side of the job, shared by all its groups and threads.
//!
//! There is no reader thread. Whichever thread waits reads the socket for everyone ([`pump`]), so a blocking call costs
//! one send, one poll and one receive. Only asynchronous calls need the [`background`] thread.

mod background;
mod life;
mod place;
mod pump;
mod submit;
mod wait;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Instant;

use driftsum_protocol::local::{Bookmark, Boundary, Comeback, Request};
use driftsum_protocol::{Fault, Group, GroupId, Rank, Step};
use parking_lot::{Condvar, Mutex, MutexGuard};

pub(crate) use self::submit::Caller;
use crate::call::Call;
use crate::fork::Process;
use crate::link::{Inbox, Loan, Outbox};
use crate::options::Resolved;
use crate::shared::Registry;
use crate::snapshot::Save;
use crate::staging::Staging;
use crate::{Error, ErrorKind, Result};

type Locked<'a> = MutexGuard<'a, State>;

pub(crate) struct Session {
    pub options: Resolved,
    pub shared: Registry,
    process: Process,
    state: Mutex<State>,
    /// A call's status or the phase has changed, or the inbox is free.
    changed: Condvar,
    /// The background thread has something to do.
    work: Condvar,
    staging: Mutex<Staging>,
    save: Mutex<Option<Save>>,
    /// Held for the length of a `rejoin`.
    rejoining: Mutex<()>,
}

enum Phase {
    /// The agent has yet to say that the job runs.
    Starting,
    Running,
    /// The agent has yet to say that the new life has begun.
    Rejoining {
        with_state: bool,
    },
    /// It has, and the rank has yet to take its place.
    Rejoined {
        state: Option<Loan>,
    },
    /// Calls fail like this until the rank rejoins.
    Stranded(Error),
    /// So they do here, and there is no agent either.
    Lost(Error),
    Closed,
}

/// A group's unanswered calls, oldest first.
struct Queue {
    group: Group,
    calls: VecDeque<Arc<Call>>,
    /// When the agent was last asked what they wait for, and what it said.
    inquiry: Option<(Instant, Option<Fault>)>,
    located: Option<place::Located>,
    /// As in the last answer. It sets the [`Pace`](crate::pace::Pace) of the next call.
    host_rate: f32,
}

struct State {
    phase: Phase,
    outbox: Outbox,
    /// Absent while a thread reads, and once the agent is gone.
    inbox: Option<Inbox>,
    /// Counts the lives that have ended.
    life: u64,
    /// The run of the job that the agent serves, once it has said.
    run: Option<u64>,
    layout: Vec<Vec<Rank>>,
    /// This life was in the job's first view.
    founder: bool,
    queues: BTreeMap<GroupId, Queue>,
    /// The calls whose input is being copied bit by bit.
    paced: Vec<Weak<Call>>,
    /// How many groups have been made with these ranks and this name.
    ordinals: BTreeMap<Group, u32>,
    /// The boundary at which this life began. A snapshot also gives the steps of its donor's groups there.
    origin: Option<Bookmark>,
    comeback: Comeback,
    /// A standing has been read, and newer ones may be queued behind it. A rank that was stopped finds a long row of
    /// them, and by the first it has caught up. If it applied then, everyone would wait while it computed the rest.
    reading: bool,
    boundary: Boundary,
    /// How many `iteration()` blocks are open. Only the outermost counts.
    blocks: usize,
    /// The open block began in an earlier life, and this one has made no call in it.
    stale_block: bool,
    sharing: bool,
    /// Newcomers' requests for the application's state.
    tickets: Vec<u64>,
    background: background::Background,
}

impl Queue {
    fn new(group: Group) -> Queue {
        Queue { group, calls: VecDeque::new(), inquiry: None, located: None, host_rate: 0.0 }
    }
}

impl State {
    /// Fails unless the rank can make calls.
    fn check_running(&self) -> Result<()> {
        match &self.phase {
            Phase::Running => Ok(()),
            Phase::Stranded(error) => Err(error.clone()),
            _ => self.check_connected().and(Err(unfinished_rejoin())),
        }
    }

    fn check_connected(&self) -> Result<()> {
        match &self.phase {
            Phase::Lost(error) => Err(error.clone()),
            Phase::Closed => Err(closed()),
            _ => Ok(()),
        }
    }

    fn check_open(&self) -> Result<()> {
        if let Phase::Closed = self.phase { Err(closed()) } else { Ok(()) }
    }

    /// Applies to be a member if the time has come, and sends what is queued.
    fn flush(&mut self) -> bool {
        let is_informed = matches!(self.phase, Phase::Running) && !self.reading;
        if is_informed && self.comeback.apply() {
            self.outbox.push(Request::Apply);
        }
        if is_informed && self.comeback.withdraw() {
            self.outbox.push(Request::Withdraw);
        }
        self.outbox.flush()
    }

    fn queue(&mut self, group: GroupId) -> &mut Queue {
        self.queues.get_mut(&group).expect("a group is never forgotten")
    }
}

impl Session {
    /// Whether this is a forked child's copy, whose locks may be held by threads that it doesn't have.
    pub fn is_forked(&self) -> bool {
        self.process != Process::current()
    }

    pub fn check_process(&self) -> Result<()> {
        let text = "a forked child can't use its parent's communicator. Make calls in the parent";
        if self.is_forked() { Err(Error::new(ErrorKind::Closed, text)) } else { Ok(()) }
    }

    /// Runs `f` on the state, except in a forked child.
    fn with_state<T: Default>(&self, f: impl FnOnce(&mut Locked<'_>) -> T) -> T {
        if self.is_forked() { T::default() } else { f(&mut self.state.lock()) }
    }

    pub fn step(&self, group: GroupId) -> Step {
        self.with_state(|state| state.comeback.next(group))
    }

    pub fn lag(&self, group: GroupId) -> u64 {
        self.with_state(|state| {
            self.catch_up(state);
            state.comeback.read_lag(group)
        })
    }

    pub fn layout(&self) -> Vec<Vec<Rank>> {
        self.with_state(|state| state.layout.clone())
    }

    pub fn is_founder(&self) -> bool {
        self.with_state(|state| state.founder)
    }

    pub fn agent_pid(&self) -> u32 {
        self.with_state(|state| state.outbox.agent_pid)
    }

    pub fn open_block(&self) {
        self.with_state(|state| {
            state.blocks += 1;
            state.comeback.open_block();
        });
    }

    pub fn close_block(&self) {
        self.with_state(|state| {
            state.blocks -= 1;
            if state.blocks == 0 {
                state.comeback.close_block();
                if !std::mem::take(&mut state.stale_block) && matches!(state.phase, Phase::Running)
                {
                    state.boundary.close_block();
                    let moment = state.boundary.moment();
                    state.outbox.push(Request::Reached(moment));
                }
                state.flush();
            }
        });
    }
}

fn closed() -> Error {
    Error::new(ErrorKind::Closed, "the communicator is closed")
}

fn unfinished_rejoin() -> Error {
    Error::new(ErrorKind::FellBehind, "this rank's rejoin has not finished. Call rejoin() again")
}
