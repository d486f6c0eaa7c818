//! Why a call failed, in words that name the step, the ranks concerned and the remedy.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Rank, Signature, Step};

/// Some of the job's ranks, ascending. Prints as `ranks 0-3, 9`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranks(pub Vec<Rank>);

impl FromIterator<Rank> for Ranks {
    fn from_iter<I: IntoIterator<Item = Rank>>(ranks: I) -> Self {
        let mut ranks = Vec::from_iter(ranks);
        ranks.sort_unstable();
        ranks.dedup();
        Ranks(ranks)
    }
}

impl fmt::Display for Ranks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0.len() {
            0 => "no ranks",
            1 => "rank ",
            _ => "ranks ",
        })?;
        for (i, run) in self.0.chunk_by(|a, b| a.wrapping_add(1) == *b).enumerate() {
            write!(f, "{}{}", if i == 0 { "" } else { ", " }, run[0])?;
            if let [_, .., last] = run {
                write!(f, "-{last}")?;
            }
        }
        Ok(())
    }
}

/// An error that an agent reports to a rank. Ranks are numbered across the job, also in a group's errors.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Fault {
    #[error(
        "the job has not started: {absent} never came. Check that every rank was launched and can \
         reach a seed, or raise DRIFTSUM_TIMEOUT"
    )]
    NeverCame { absent: Ranks },

    #[error("no seed answered (tried {seeds}). Check DRIFTSUM_SEEDS, DRIFTSUM_PORT and firewalls")]
    NoSeed { seeds: String },

    #[error(
        "the job is running, but has not admitted this host in time. It may have lost its quorum or \
         be waiting for another silent host, or this host may exceed max_slowdown: see \
         `driftsum status`, and try again"
    )]
    NotAdmitted,

    #[error(
        "step {step} timed out{}. Its outcome is unknown: wait again, or raise DRIFTSUM_TIMEOUT",
        waiting_for(absent, silent)
    )]
    Timeout {
        step: Step,
        /// Ranks that are not known to have made the call.
        absent: Ranks,
        /// Ranks whose hosts do not answer.
        silent: Ranks,
    },

    #[error(
        "step {step} cannot complete without {missing}, since max_missing is {max_missing}. \
         Restart what is missing, or raise DRIFTSUM_MAX_MISSING"
    )]
    TooManyMissing { step: Step, missing: Ranks, max_missing: u32 },

    #[error(
        "step {step} has no quorum: the hosts of {unreachable} do not answer. Repair the network, or \
         start the job there again. If a host is dead for sure, say so with `driftsum evict`"
    )]
    NoQuorum { step: Step, unreachable: Ranks },

    #[error(
        "step {step} cannot run: the group of {ranks} has lost all its members, or more than \
         max_missing that can't come back to it. Restart the job"
    )]
    GroupLost { step: Step, ranks: Ranks },

    #[error(
        "this rank was dropped from the job, which went on without it, so its call for step {step} \
         may or may not be in a sum. Call rejoin()"
    )]
    FellBehind { step: Step },

    #[error(
        "rank {rank} has been out of the job, and a subgroup of a plain job never takes a rank back. \
         Set replica_size, and make the calls inside iteration()"
    )]
    LeftGroup { rank: Rank },

    #[error("this attempt at iteration {iteration} was aborted. Enter the next one")]
    Aborted { iteration: Step },

    #[error(
        "a call outside an iteration can only follow a commit, and iteration {iteration} has not \
         committed. Make the call inside an iteration, or only after one that committed"
    )]
    Uncommitted { iteration: Step },

    #[error(
        "a call outside an iteration needs every rank of its group, but since the last commit the \
         job has been without {away}. The group works again after the next commit with all its ranks"
    )]
    GroupBroken { away: Ranks },

    #[error(
        "rank {rank} can't enter an iteration until all of its replica is in the job, which lacks \
         {absent}. Restart what is missing, or raise DRIFTSUM_TIMEOUT"
    )]
    ReplicaAbsent { rank: Rank, absent: Ranks },

    #[error(
        "the job's state is lost: no live rank holds some shard of it, after at least {committed} \
         iterations. Start the job again, and load a checkpoint"
    )]
    StateLost { committed: Step },

    #[error("the job has finished, after {committed} iterations")]
    Finished { committed: Step },

    #[error("iteration {iteration} failed {attempts} times, the last time in rank {rank}: {cause}")]
    KeepsFailing { iteration: Step, attempts: u32, rank: Rank, cause: String },

    #[error(
        "step {step} was skipped: rank {} called {}, but rank {} called {}. Make every rank \
         issue the same calls in the same order",
        one.0, one.1, other.0, other.1
    )]
    Mismatch { step: Step, one: (Rank, Signature), other: (Rank, Signature) },

    /// Each side's rank, and its number of elements.
    #[error(
        "step {step} was skipped: in all_to_all, rank {} sends {} elements to rank {}, which expects {}. \
         Make the splits agree",
        sender.0, sender.1, receiver.0, receiver.1
    )]
    SplitsDiffer { step: Step, sender: (Rank, u64), receiver: (Rank, u64) },

    #[error(
        "step {step} was skipped: {signature} needs {missing}. Call it again once all are back"
    )]
    Incomplete { step: Step, signature: Signature, missing: Ranks },

    #[error(
        "step {step} was skipped: the host of rank {rank} has no memory for {signature}. Use \
         smaller buffers or fewer calls at once, or raise its limits, such as `ulimit -v`"
    )]
    OutOfMemory { step: Step, rank: Rank, signature: Signature },

    /// Ranks were started with different settings. The text says which.
    #[error("{0}")]
    SettingsDiffer(String),

    /// Any other mistake in how the job was started or called. The text gives the remedy.
    #[error("{0}")]
    Config(String),

    /// A peer does not hold the job's token.
    #[error("{0}")]
    Auth(String),

    /// The rank finds this out by itself, when it calls on its agent.
    #[error(
        "rank {rank} got no answer from its host's agent in time. The agent may be stopped, or the \
         machine overloaded: try again, or raise DRIFTSUM_TIMEOUT"
    )]
    NoAgent { rank: Rank },

    #[error(
        "this process has closed the job, or an earlier launch has finished on this host, so rank \
         {rank} waits for a new one, but other ranks of the old one are still open. To return to a \
         running job, leave it with abort(), or use rejoin()"
    )]
    StillOpen { rank: Rank },

    #[error(
        "step {step} cannot complete: it needs {ranks}, which left the job for good (closed it, \
         exited, or died where no replacement can enter). Look there for the first error, and \
         check that all ranks make the same number of calls"
    )]
    Departed { step: Step, ranks: Ranks },

    /// [`Fault::NeverCame`] or [`Fault::NoSeed`], to which the agent has added the likely cause.
    #[error("{text}")]
    NotStarted { text: String, absent: Ranks },

    #[error(
        "two processes claim rank {rank}. Give each its own DRIFTSUM_RANK, or end the one that is \
         left over from an earlier launch"
    )]
    RankTaken { rank: Rank },
}

fn waiting_for(absent: &Ranks, silent: &Ranks) -> String {
    match (absent.0.is_empty(), silent.0.is_empty()) {
        (true, true) => " while its data was still on the way".into(),
        (false, true) => format!(" waiting for {absent} to call it, as far as this host has heard"),
        (true, false) => format!(" waiting for the silent hosts of {silent}"),
        (false, false) => {
            format!(" waiting for {absent} to call it, and for the silent hosts of {silent}")
        }
    }
}
