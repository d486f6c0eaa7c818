//! What an agent is told by the rank that starts it.

use std::fmt;
use std::time::Duration;

use driftsum_protocol::Settings;
use serde::{Deserialize, Serialize};

/// Where agents listen unless told otherwise. It is below every usual range of ephemeral ports.
pub const DEFAULT_PORT: u16 = 14_600;

/// How many ports, from [`DEFAULT_PORT`] up, agents share when several run in one network namespace.
pub const FALLBACK_PORTS: u16 = 64;

/// The job's secret. An empty one confines the job to loopback.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Token {
    secret: String,
    job: u64,
}

impl Token {
    /// Wraps a secret, so that it is never printed.
    pub fn new(secret: impl Into<String>) -> Token {
        Token { secret: secret.into(), job: 0 }
    }

    /// No secret, but a name that keeps this job apart from the same user's others.
    pub fn without_secret(job_name: &str) -> Token {
        let digest = blake3::hash(job_name.as_bytes());
        let job = u64::from_le_bytes(std::array::from_fn(|at| digest.as_bytes()[at]));
        Token { secret: String::new(), job }
    }

    /// Tells jobs without a secret apart. It is in no key, so that `driftsum status` needn't know it.
    pub fn job(&self) -> u64 {
        self.job
    }

    /// Whether the job has no secret.
    pub fn is_empty(&self) -> bool {
        self.secret.is_empty()
    }

    /// A key for one purpose. Keys for different purposes tell nothing about each other.
    pub fn key(&self, purpose: &str) -> [u8; 32] {
        if self.is_empty() {
            // No secret, but it keeps two users' jobs from merging by accident.
            return blake3::derive_key(purpose, &rustix::process::geteuid().as_raw().to_le_bytes());
        }
        blake3::derive_key(purpose, self.secret.as_bytes())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// Everything that an agent needs. Ranks with the same user, `token`, `host` and `port` share one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// `DRIFTSUM_TOKEN`.
    pub token: Token,
    /// `DRIFTSUM_SEEDS`, each a name or an address with an optional port. None means this machine.
    pub seeds: Vec<String>,
    /// `DRIFTSUM_NICS`, in rail order. None means those that reach the seeds.
    pub nics: Vec<String>,
    /// `DRIFTSUM_PORT`, which is also that of seeds that name none.
    pub port: Option<u16>,
    /// `DRIFTSUM_HOST`, which splits a network namespace into several hosts.
    pub host: Option<String>,
    /// The job-wide settings.
    pub settings: Settings,
    /// `DRIFTSUM_TIMEOUT`.
    pub timeout: Duration,
    /// `DRIFTSUM_HISTORY`.
    pub history_bytes: u64,
    /// `DRIFTSUM_METRICS_PORT`.
    pub metrics_port: Option<u16>,
}
