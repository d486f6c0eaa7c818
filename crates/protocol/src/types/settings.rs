//! What a node is told when it starts.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Checkpoints, Fault, Launch, MAX_RANKS, PeerAddress};

/// The default limit for a silent host in a transactional job.
const USUAL_SILENCE: Duration = Duration::from_secs(2);

/// The settings on which all ranks of a job must agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// How many ranks the job has.
    pub world_size: u32,
    /// How many ranks a step may lack.
    pub max_missing: u32,
    /// How long an absent rank may hold up a step before it is dropped, if `max_missing` allows.
    pub patience: Duration,
    /// The same for a host whose agent answers nobody, if the user has set that. See [`Settings::silence_limit`].
    pub silence: Option<Duration>,
    /// Go on without a host that makes steps this many times slower, if `max_missing` allows.
    pub max_slowdown: Option<f64>,
    /// How many ranks hold one copy of the model. Setting it makes the job transactional.
    pub replica_size: Option<u32>,
    /// Set if the job saves itself.
    pub checkpoints: Option<Checkpoints>,
}

// No setting is NaN.
impl Eq for Settings {}

impl Settings {
    /// Whether settings from another host are sound enough to take over.
    pub(crate) fn fit(&self) -> bool {
        self.check().is_ok()
            && self.world_size <= MAX_RANKS
            && self.patience <= Duration::MAX / 1024
            && !self.max_slowdown.is_some_and(f64::is_nan)
    }

    /// How long a host may be silent before the job goes on without it. An agent answers whatever its ranks do, so this can be
    /// far shorter than `patience`. By default it is so only where no harm comes of a mistake: a replica heals and returns.
    pub fn silence_limit(&self) -> Duration {
        self.own_silence_limit().map_or(self.patience, |it| it.min(self.patience))
    }

    /// Whether hosts look for silent ones even while no step waits. They do wherever silence has a limit of its own.
    pub(crate) fn keeps_watch(&self) -> bool {
        self.own_silence_limit().is_some()
    }

    fn own_silence_limit(&self) -> Option<Duration> {
        let limit = self.silence.or(self.replica_size.map(|_| USUAL_SILENCE));
        limit.filter(|_| self.max_missing > 0)
    }

    /// What to tell a user whose ranks have these settings and those.
    pub fn remedy(&self, other: &Settings) -> &'static str {
        match self.checkpoints.zip(other.checkpoints) {
            Some((ours, theirs)) if ours.folder != theirs.folder => {
                "They see different folders, but all hosts must share that of DRIFTSUM_CHECKPOINTS"
            }
            _ => "Give every rank the same settings",
        }
    }

    /// Fails if no job could run with these settings.
    pub fn check(&self) -> Result<(), Fault> {
        match self.replica_size {
            Some(size) if size == 0 || !self.world_size.is_multiple_of(size) => {
                Err(Fault::Config(format!(
                    "a world of {} ranks is no whole number of replicas of {size}. Check \
                     DRIFTSUM_REPLICA_SIZE",
                    self.world_size
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Everything that one node needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// This agent.
    pub me: PeerAddress,
    /// Addresses of some or all hosts, in the user's order. This host may be among them.
    pub seeds: Vec<SocketAddr>,
    /// The job-wide settings. With a `launch` they are only a guess, until the first rank or the job has said.
    pub settings: Settings,
    /// Set if a launcher restarts this host's ranks. The agent then stays until the job is over or the launcher leaves.
    pub launch: Option<Launch>,
    /// The longest that any call waits. An agent whose ranks crashed keeps its vote for at most this long.
    pub timeout: Duration,
}

impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Settings {
            world_size, max_missing, patience, silence, max_slowdown, replica_size, ..
        } = self;
        write!(f, "world_size={world_size}, max_missing={max_missing}, patience={patience:?}")?;
        silence.map_or(Ok(()), |limit| write!(f, ", silence={limit:?}"))?;
        replica_size.map_or(Ok(()), |size| write!(f, ", replica_size={size}"))?;
        if let Some(Checkpoints { folder, every }) = self.checkpoints {
            write!(f, ", checkpoints=(the folder {folder:016x}), checkpoint_every={every:?}")?;
        }
        max_slowdown.map_or(Ok(()), |factor| write!(f, ", max_slowdown={factor}"))
    }
}
