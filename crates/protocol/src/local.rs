//! What a rank and its host's agent say to each other. The channel between them is reliable and ordered.
//!
//! `I` stands for bytes that the rank hands over, and `B` for bytes that the agent hands back.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::wire::status::Trouble;
use crate::{
    Fault, Group, GroupId, Incarnation, Item, Label, Listing, Rank, Ranks, Signature, Splits,
    StateName, Step, iteration,
};

/// The most calls that a rank may have unanswered in one group. A client holds back any more.
pub const MAX_CALLS_IN_FLIGHT: usize = 4096;

/// How often a rank sends [`Request::Waiting`] while its program waits.
pub const WAITING_EVERY: Duration = Duration::from_millis(100);

/// From a rank to its agent. Only `Explain`, `NoReplacements` and `Close` may come before [`Notice::Ready`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Request<I> {
    /// The rank will use this group, inside iterations or outside. It gets no answer. The world needs no `Join`.
    Join(Group),
    /// Binds the group's next step to these bytes, irrevocably. The first `filled` bytes of `input` are already there.
    ///
    /// `step` is the rank's own number for the call, one more than that of any unanswered call to `group`. In a
    /// plain job it is the group's step if the rank counts the world's from `Ready` or `Rejoined`, and others from 0.
    /// In a transactional job, `group` and the signature's iteration come from [`iteration::Participant::call`].
    Call { group: GroupId, step: Step, signature: Signature, splits: Splits, input: I, filled: u64 },
    /// More of a call's input is there. It lets the network start while the rank still copies.
    Filled { group: GroupId, step: Step, filled: u64 },
    /// A wait for this group has run out: for start-up or a rejoin, the world; for entering or for a vote's outcome,
    /// [`GroupId::COMMITS`]. Answered at once by [`Notice::Stuck`].
    Explain { group: GroupId },
    /// The rank begins a new incarnation. Its unanswered calls and its attempt are forgotten, and its groups stay.
    /// Answered by [`Notice::Rejoined`], and nothing but `Explain`, `Join` and `Close` may be sent until then.
    Rejoin { incarnation: Incarnation },
    /// From the rank's [`iteration::Participant`].
    Iteration(iteration::Request),
    /// The rank is done, and leaves on purpose.
    Close,
    /// The rank's calls have ended, but only its exit code will say whether it has finished. `Close` follows, or else the
    /// connection ends. Then [`crate::Node::handle_rank_exited`] decides, and without a launcher it is a crash.
    Closing,
    /// Nobody will restart a rank of this job, so one that dies has left for good.
    NoReplacements,
    /// A call to this group has waited a while. Answered by [`Notice::Stuck`] only with a [`Fault::Departed`].
    Probe { group: GroupId },
    /// The rank's program is waiting for an answer, and so is not to blame for the steps that it has yet to call.
    /// An unanswered call alone doesn't show that: the rank may have posted it ahead, and then have frozen.
    Waiting,
    /// The rank also waits for the rest of its replica in another library, where the agent can't see it.
    TiedToReplica,
    /// Undoes `Join`. The rank has no unanswered call to this group, and may join it again.
    Leave(GroupId),
    /// Answers [`Notice::Save`]: the rank's shard of this state is on the disk. Nothing if it had none, or the write failed.
    Saved(Option<StateName>),
    /// The program is saving a checkpoint of its own, or no longer is. While it keeps saying so it is not late, for up to
    /// half of `timeout`, and each time it gets [`Notice::Away`]. If it falls silent for `patience`, it is late.
    Writing(bool),
    /// The program's save finds no trace of this rank in its folder. If that is saving too, it gets [`Notice::Sought`].
    Seek(Rank),
    /// Answers [`Notice::List`], unless the folder can't be read.
    Listed(Listing),
    /// Which of these groups have a step that another member has called, and the rank has not? It needn't have joined them.
    /// Answered at once by [`Notice::Peeked`].
    Peek { ticket: u64, groups: Vec<GroupId> },
    /// After [`Notice::HostLeaves`]: the program is between iterations, and waits to enter one of another job. So it will come
    /// no further, and answers [`Notice::Save`] where it is. It is repeated like `Waiting`.
    WaitingElsewhere,
    /// The disk has long been silent, so the answer to [`Notice::Save`] may never come. It is repeated.
    WriteHangs,
    /// For the launcher's exit code: why the program closes, if the rank knows.
    Ends(EndsBy),
    /// About following, and about serving the followers of the rank's shard.
    Feed(FeedRequest<I>),
}

/// See [`Request::Feed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum FeedRequest<I> {
    /// The program can make and replay records. It may be said at any time, and holds for as long as the connection.
    Follows,
    /// A sealed record, or a snapshot, that leads `to` the committed state which the rank has. It comes before the `Enter`
    /// that begins from that state. All the bytes are there, and never change while the agent has them. There are none if the
    /// rank can't make the item.
    Offer { item: Item, to: StateName, bytes: Option<I>, crc: u32 },
    /// Answers [`FeedNotice::Replay`]: the rank now has this state.
    Replayed(StateName),
    /// Takes `Follows` back, between iterations. The rank keeps no records, is waited for like any other, and heals.
    StopsFollowing,
}

impl<I> FeedRequest<I> {
    /// The same request, with its bytes named in another way.
    pub fn try_map<J, E>(
        self,
        convert: impl FnOnce(I) -> Result<J, E>,
    ) -> Result<FeedRequest<J>, E> {
        Ok(match self {
            FeedRequest::Follows => FeedRequest::Follows,
            FeedRequest::StopsFollowing => FeedRequest::StopsFollowing,
            FeedRequest::Offer { item, to, bytes, crc } => {
                FeedRequest::Offer { item, to, bytes: bytes.map(convert).transpose()?, crc }
            }
            FeedRequest::Replayed(state) => FeedRequest::Replayed(state),
        })
    }
}

/// See [`Notice::Feed`]. Only a rank that has sent [`FeedRequest::Follows`] gets any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedNotice<B> {
    /// Whether to make a record of each iteration whose commit is told from now on. At first it is false.
    MakeRecords(bool),
    /// Offer a snapshot before the next `Enter`.
    MakeSnapshot,
    /// Apply this record, or load this snapshot. It comes only while the rank waits to enter, and one at a time. The bytes are
    /// on loan, like a result's.
    Replay(Label, B),
}

impl<B> FeedNotice<B> {
    /// The same notice, with its bytes named in another way.
    pub fn try_map<C, E>(
        self,
        convert: impl FnOnce(B) -> Result<C, E>,
    ) -> Result<FeedNotice<C>, E> {
        Ok(match self {
            FeedNotice::MakeRecords(makes) => FeedNotice::MakeRecords(makes),
            FeedNotice::MakeSnapshot => FeedNotice::MakeSnapshot,
            FeedNotice::Replay(label, bytes) => FeedNotice::Replay(label, convert(bytes)?),
        })
    }
}

/// See [`Request::Ends`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndsBy {
    /// It has had no SIGTERM, and nothing suggests that it has stopped on another notice.
    Itself,
    /// It has cut its training short while some host was being pre-empted, and another launch would go on.
    PreEmption,
}

/// From an agent to one of its ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Notice<B> {
    /// The job runs. A `founder` was in the first view of a run whose ranks were all new, and that began from `state`: see
    /// [`crate::Holding::found`]. Any other rank holds what it did before.
    ///
    /// In a plain job the rank is a member, and `step` is the world's next. In a transactional job `step` iterations
    /// are known to be committed, and a rank that is no founder becomes a member by asking to enter one.
    Ready { run: u64, layout: Vec<Vec<Rank>>, founder: bool, step: Step, state: StateName },
    /// The agent has moved to a new run of a transactional job, after `step` commits, which may be fewer than before.
    /// To the rank that is a view change: it keeps its incarnation and its groups, and epochs go on growing. This comes
    /// after the outcome of its attempt.
    NewRun { run: u64, step: Step },
    /// The rank cannot be in this job. Nothing follows.
    Refused(Fault),
    /// These bytes of a result, all of which is for this rank, have arrived, and may be copied early. The step may yet fail, or be
    /// done again into another buffer, so they count only if [`Notice::Done`] gives the same `attempt`.
    Partial { group: GroupId, step: Step, attempt: u64, result: B, bytes: Range<u64> },
    /// A call's answer. Answers to a group's calls come in order, and the agent is done with the input.
    Done { group: GroupId, step: Step, outcome: Result<Completed<B>, Fault> },
    /// What the group's oldest unanswered call is waiting for. That call stays bound.
    Stuck { group: GroupId, fault: Fault },
    /// The new incarnation has begun, and nothing about the old one follows. `step` is as in `Ready`.
    Rejoined { step: Step },
    /// For the rank's [`iteration::Participant`].
    Iteration(iteration::Notice),
    /// Write the state with which the rank next enters an iteration, or is waiting to, as its shard of a checkpoint.
    Save,
    /// Say which checkpoints the folder holds.
    List,
    /// The host is about to be ended. A rank that closes from now on saves its state first.
    HostLeaves,
    /// The host can't wait for a commit any longer. The rank aborts its attempt and stops waiting for that attempt's calls,
    /// so that it can save. One that still waits for its vote, or for a call between iterations, saves in that wait.
    GiveUp,
    /// These ranks have left, or have been out of the job at some time since the rank last entered an iteration.
    Away(Ranks),
    /// This rank's save is waiting for the receiver to come to its folder.
    Sought(Rank),
    /// Answers the [`Request::Peek`] with this ticket.
    Peeked { ticket: u64, groups: Vec<GroupId> },
    /// The job has no use for this state of the rank's: it has committed past it, or can never go on. It may come before
    /// `Stuck`.
    Passed(StateName),
    /// About following, and about serving the followers of the rank's shard.
    Feed(FeedNotice<B>),
}

impl<B> Notice<B> {
    /// The same notice, with its result named in another way.
    pub fn try_map<C, E>(self, convert: impl FnOnce(B) -> Result<C, E>) -> Result<Notice<C>, E> {
        Ok(match self {
            Notice::Partial { group, step, attempt, result, bytes } => {
                Notice::Partial { group, step, attempt, result: convert(result)?, bytes }
            }
            Notice::Done { group, step, outcome: Ok(completed) } => {
                let Completed { result, offset, attempt, missing, trouble, host_rate } = completed;
                let result = convert(result)?;
                let outcome =
                    Ok(Completed { result, offset, attempt, missing, trouble, host_rate });
                Notice::Done { group, step, outcome }
            }
            Notice::Done { group, step, outcome: Err(fault) } => {
                Notice::Done { group, step, outcome: Err(fault) }
            }
            Notice::Ready { run, layout, founder, step, state } => {
                Notice::Ready { run, layout, founder, step, state }
            }
            Notice::Rejoined { step } => Notice::Rejoined { step },
            Notice::NewRun { run, step } => Notice::NewRun { run, step },
            Notice::Refused(fault) => Notice::Refused(fault),
            Notice::Feed(notice) => Notice::Feed(notice.try_map(convert)?),
            Notice::Save => Notice::Save,
            Notice::Passed(state) => Notice::Passed(state),
            Notice::List => Notice::List,
            Notice::HostLeaves => Notice::HostLeaves,
            Notice::GiveUp => Notice::GiveUp,
            Notice::Away(ranks) => Notice::Away(ranks),
            Notice::Sought(by) => Notice::Sought(by),
            Notice::Peeked { ticket, groups } => Notice::Peeked { ticket, groups },
            Notice::Stuck { group, fault } => Notice::Stuck { group, fault },
            Notice::Iteration(notice) => Notice::Iteration(notice),
        })
    }
}

/// A step that completed, with this call's bytes in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Completed<B> {
    /// The outputs of all of this host's ranks.
    pub result: B,
    /// Where this rank's begins. It is 0 if they all have the same.
    pub offset: u64,
    /// Matches the [`Notice::Partial`]s that were about this very buffer.
    pub attempt: u64,
    /// The group's ranks that are not in it, by the job's numbering.
    pub missing: Ranks,
    /// What is wrong with this host's links.
    pub trouble: Trouble,
    /// The bytes a second that a healthy host can send. 0 if that isn't known, or the group needs no network.
    pub host_rate: f32,
}
