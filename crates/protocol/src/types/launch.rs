//! What an agent and the launcher of its host tell each other. Launchers don't talk among themselves: all that one
//! knows of other hosts comes from its agent, as [`Orders`].

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Electorate, Term};
use crate::{Fault, Generation, Head, Host, Rank, Ranks, Settings, Step, Time};

/// A line of the hostfile, counted from 0. A seat is a machine, and a *place* ([`Host`]) is the ranks that it runs.
/// In a job without launchers each place is its own seat.
pub type Seat = u32;

/// What a launcher that restarts ranks tells its agent at the start. All but `seat` and the last two fields are the
/// same on every host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// This host's line. The agent that had it before is dead: the launcher is the witness.
    pub seat: Seat,
    /// How many ranks each line can run.
    pub slots: Vec<u32>,
    /// A digest of each line's address.
    pub names: Vec<u64>,
    /// How many places the job has. Place p has `slots[p]` consecutive ranks, and begins on seat p.
    pub places: u32,
    /// `--host-timeout`: how long a place is empty before a spare gets it.
    pub host_timeout: Duration,
    /// `--give-up-after`: how long a stalled job waits for absent hosts that may hold its state. By default that is half
    /// of its ranks' `timeout`, but a transactional job with no whole checkpoint waits for ever.
    pub give_up_after: Option<Duration>,
    /// `--restart-job`: a job that can't go on starts again. So does any plain job whose ranks can't be replaced singly.
    pub restarts_job: bool,
    /// The last [`Orders::record`] that an earlier agent gave this launcher, or else [`Record::new`].
    pub record: Record,
    /// The local ranks whose processes are older than this agent and still run. They may hold state, so the job gives
    /// nothing up until each has connected or exited.
    pub survivors: Ranks,
}

impl Launch {
    /// The ranks of a place.
    pub fn ranks(&self, place: Host) -> std::ops::Range<Rank> {
        let first = self.slots[..place as usize].iter().sum();
        first..first + self.slots[place as usize]
    }

    /// The ranks of each place.
    pub fn layout(&self) -> Vec<Vec<Rank>> {
        let mut ranks = 0..;
        let slots = self.slots.iter().take(self.places as usize);
        slots.map(|&slots| ranks.by_ref().take(slots as usize).collect()).collect()
    }
}

/// Which seat has which place, and how often the job has gone back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seating {
    /// `DRIFTSUM_RUN`: how often all ranks have been started again.
    pub restarts: u32,
    /// The seat that has each place, or had it last.
    pub seats: Vec<Seat>,
    /// The ranks have been started only to resume from this folder. If it has no checkpoint, the job is lost.
    pub only_from: Option<u64>,
}

/// What an agent leaves with its launcher, for the next agent of the same job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub(crate) assignment: Option<Assignment>,
    pub(crate) known: Head,
    pub(crate) settings: Option<Settings>,
    /// The host is a spare, and has voted for no commit after `known`.
    pub(crate) remembers: bool,
    /// The local ranks that have left for good.
    pub(crate) finished: Ranks,
    /// An earlier launcher on this host may have been in the job, and this one has heard of no run.
    pub(crate) may_have_forgotten: bool,
    pub(crate) electorate: Electorate,
    /// The newest plan that an agent here has consented to.
    pub(crate) promised: Generation,
}

/// The part of a [`Record`] that other hosts rely on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Oath {
    pub(crate) is_listed: bool,
    pub(crate) term: Term,
    pub(crate) promised: Generation,
}

impl Record {
    /// The job's settings, once it has run.
    pub fn settings(&self) -> Option<&Settings> {
        self.settings.as_ref()
    }

    /// The record for a launcher's first agent. `is_first`: it is certain that no launcher of this job has run on its host.
    pub fn new(is_first: bool) -> Record {
        // Until a job's first plan, its electors are the first launchers of its hosts.
        let electorate = Electorate { is_listed: is_first, ..Electorate::default() };
        Record { may_have_forgotten: !is_first, electorate, ..Record::default() }
    }

    /// The record for the first agent of the next job, where a program runs several in turn.
    pub fn for_next_job(&self) -> Record {
        Record {
            assignment: self.assignment.clone(),
            electorate: self.electorate.for_next_job(),
            ..Record::new(!self.may_have_forgotten)
        }
    }
}

/// The ranks that a launcher should be running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// This host's place. Nothing for a spare.
    pub place: Option<Host>,
    /// Where the other places are, and `DRIFTSUM_RUN`.
    pub seating: Seating,
    /// How often this host's ranks have turned out to be of a run that the job had given up.
    pub discards: u32,
}

/// A place, `DRIFTSUM_RUN` and [`Assignment::discards`]. The same processes may run for as long as it stays the same.
pub type Duty = (Option<Host>, u32, u32);

impl Assignment {
    /// The assignment of a host that has discarded nothing.
    pub fn new(place: Option<Host>, seating: Seating) -> Assignment {
        Assignment { place, seating, discards: 0 }
    }

    /// See [`Duty`].
    pub fn duty(&self) -> Duty {
        (self.place, self.seating.restarts, self.discards)
    }
}

/// What a launcher should be doing now. The driver reads it after each turn, and passes it on if it has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// Nothing for up to half a second at first, while the agent looks for a job that runs already.
    ///
    /// Whenever its [`Duty`] changes, the launcher kills all of its ranks, and starts those of the
    /// place, if there is one. It doesn't report those exits. A place is taken away only once its ranks hold nothing that
    /// the job may need.
    pub assignment: Option<Assignment>,
    /// Once this is set, the launcher starts no more ranks, and exits when they have.
    pub verdict: Option<Verdict>,
    /// The local ranks that have been mute for `patience` or more, and that hold the job up or were dropped from it.
    pub hung: Vec<Hung>,
    /// The local ranks that hold a shard which no other rank that answers is known to hold. The launcher kills none.
    pub last_copies: Ranks,
    /// Whether a spare answers that has no place yet.
    pub has_spare: bool,
    /// Whether the launcher may end its ranks, once it or the operator has asked.
    pub leave: Leave,
    /// For [`Launch::record`].
    pub record: Record,
}

/// How far a host has come in leaving a job that has not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leave {
    /// Nobody has asked it to.
    #[default]
    Unasked,
    /// It waits for a commit, or for its ranks to save.
    Pending,
    /// The launcher should end its ranks now, and exit.
    Granted,
    /// It stays, for this reason. Only an operator is ever refused.
    Refused(String),
}

/// How a job has ended, as far as one host is concerned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The ranks that took part have all left for good, or in a plain job this host is a spare and some place has.
    Finished {
        /// How many iterations were committed, as far as this host knows.
        committed: Step,
        /// The local ranks that the job has committed without. Their failures are none of the job's, and any that still
        /// runs and is [`Hung`] may be killed.
        out: Ranks,
    },
    /// A formation has found that the job can't go on, and may not go back. The ranks get this fault too.
    Lost(Fault),
    /// This host holds no state, and for `timeout` has heard of no run that could go on. The text says what it lacked.
    NoJob(String),
}

/// A local rank that seems to hang. The launcher decides how long to wait before it kills one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hung {
    /// Which.
    pub rank: Rank,
    /// Since when, on the agent's clock.
    pub since: Time,
    /// No other rank that answers is known to hold its shard, so it must not be killed.
    pub is_last_copy: bool,
}

/// What the launcher does about a rank that has exited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Start it again, and count that against `--max-restarts`.
    Restart,
    /// Start it again, and don't count that: its wait for other ranks had run out.
    RestartFreely,
    /// Don't start it. It has succeeded, or else the next [`Orders`] start all ranks again or end the job.
    Leave,
    /// Don't start it, and count it as having failed for good: it or another rank had finished.
    Fail,
}

/// What a job that can't go on is waiting for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// What has to happen.
    pub need: Need,
    /// The seats that take no part in forming the next run, and are not known to be dead.
    pub absent: Vec<Seat>,
}

/// See [`Stall`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Too many hosts are absent: they may be cut off, and go on by themselves. They must return, or be evicted.
    #[default]
    AbsentHosts,
    /// The folder of checkpoints contradicts the operator's word that some hosts are dead.
    EvictedHosts,
    /// Too few hosts are left for the job's ranks.
    MoreHosts,
    /// The absent hosts have `patience` to return, or `--host-timeout` if spares have to take their places.
    Time,
    /// An absent host or a busy rank may hold the newest state. It has `--give-up-after` to offer that.
    State,
    /// Ranks have yet to start.
    Ranks,
    /// No run can begin any more: all ranks of some place have finished without one.
    Nothing,
    /// Some rank has to say what the folder of checkpoints holds.
    Listing,
    /// That folder has had a whole checkpoint, and has none now.
    Checkpoint,
    /// Most hosts of a plain job have died, and it may not start again.
    Quorum,
    /// No host here knows of a state, but they may have booted since a run whose state an absent host still holds.
    History,
    /// Hosts hold states of runs that knew nothing of each other, and too few are left to show which is the newer.
    Choice,
    /// The folder of checkpoints shows that a later run is alive, on hosts that are out of reach.
    LaterRun,
    /// It shows that such hosts have gone on, and closed the job.
    ClosedElsewhere,
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let absent = Ranks(self.absent.clone()).to_string().replace("rank", "host");
        let evict = "If a host is dead for sure, say so with `driftsum evict`";
        match self.need {
            Need::EvictedHosts => write!(
                f,
                "the job waits until the evicted hosts stop using its folder of checkpoints, since \
                 they may only be cut off. End their launchers, or repair the network"
            ),
            Need::LaterRun => write!(
                f,
                "these hosts have stopped, since the folder of checkpoints shows that others run \
                 the job without them. Repair the network, or end the launchers on one side"
            ),
            Need::ClosedElsewhere => write!(
                f,
                "the folder of checkpoints shows that other hosts have trained on and closed the \
                 job. End this launcher. To train again from here, delete .closed-* there"
            ),
            Need::AbsentHosts => write!(
                f,
                "the job waits for {absent}, which may be cut off and go on alone. Repair the \
                 network, or start the job there again. {evict}"
            ),
            Need::MoreHosts if self.absent.is_empty() => {
                write!(f, "the job has too few hosts left. Start it on one that it has lost")
            }
            Need::MoreHosts => write!(f, "the job waits for {absent}, and has no spare to use"),
            Need::Time if self.absent.is_empty() => write!(f, "the job is about to go on"),
            Need::Time => write!(f, "the job waits for {absent}, and will soon go on without"),
            Need::State if self.absent.is_empty() => {
                write!(f, "the job waits for ranks that may hold its state to reach their agents")
            }
            Need::State => {
                write!(f, "the job waits for its state, which may be on {absent}. {evict}")
            }
            Need::History => {
                let seats = Vec::from_iter(self.absent.iter().map(Seat::to_string)).join(" ");
                write!(
                    f,
                    "the job waits for {absent}, which may hold its state if it has run before. To \
                     start without that, type `driftsum evict {seats}` on any other of its hosts"
                )
            }
            Need::Choice => write!(
                f,
                "the job's hosts hold the states of two runs, and can't tell which is the newer. Start \
                 the launchers again on the hosts whose state is to be given up"
            ),
            Need::Nothing => write!(f, "the ranks of some host have exited before the job began"),
            Need::Quorum => write!(
                f,
                "most of the job's agents have died, so it can't go on. With --restart-job it would start again"
            ),
            Need::Listing => {
                write!(f, "the job waits for ranks to list the folder of DRIFTSUM_CHECKPOINTS")
            }
            Need::Checkpoint => write!(
                f,
                "the job can't resume, since every checkpoint in DRIFTSUM_CHECKPOINTS has a damaged \
                 or missing file. Restore the files, or use an empty folder to start from iteration 0"
            ),
            Need::Ranks => write!(f, "the job waits for ranks to start"),
        }
    }
}
