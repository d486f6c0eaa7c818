//! What an agent is told by the rank that starts it.

use std::fmt;
use std::num::NonZero;
use std::time::Duration;

use driftsum_protocol::Settings;
use serde::{Deserialize, Serialize};

use crate::launcher::Launcher;

/// Where agents listen unless told otherwise. It is below every usual range of ephemeral ports.
pub const DEFAULT_PORT: u16 = 14_600;

/// How many ports, from [`DEFAULT_PORT`] up, agents share when several run in one network namespace.
pub const FALLBACK_PORTS: u16 = 64;

/// A start-up that has taken this long logs what it is waiting for.
pub const REPORT_START_AFTER: Duration = Duration::from_secs(5);

/// The longest name of a job, in bytes. A handshake has to hold one.
pub const MAX_JOB_NAME_BYTES: usize = 512;

/// What every handshake checks: the secret, the job's name, and whether the job encrypts. Several jobs may share a secret,
/// and an empty one confines the job to loopback and to its own user.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Token {
    secret: String,
    job: String,
    encrypts: bool,
    allows_plain_text: bool,
    launcher: Option<Launcher>,
}

impl Token {
    /// Wraps a secret, so that it is never printed. The job has no name yet.
    pub fn new(secret: impl Into<String>) -> Token {
        Token { secret: secret.into(), ..Token::default() }
    }

    /// The same secret, for the job of this name.
    pub fn for_job(self, name: impl Into<String>) -> Token {
        Token { job: name.into(), ..self }
    }

    /// A word that only this job can make, and which tells nothing of its secret.
    pub fn badge(&self) -> String {
        let key = self.key("driftsum 2027-01 badge");
        blake3::keyed_hash(&key, self.job.as_bytes()).to_hex()[..32].to_owned()
    }

    /// The same token, with `DRIFTSUM_ENCRYPT` on or off.
    pub fn with_encryption(self, encrypts: bool) -> Token {
        Token { encrypts, ..self }
    }

    /// See [`Token::allows_plain_text`].
    pub fn allowing_plain_text(self, allows_plain_text: bool) -> Token {
        Token { allows_plain_text, ..self }
    }

    /// Whether the user has set `DRIFTSUM_ENCRYPT` to `off`, so that not even a public address calls for encryption.
    pub fn allows_plain_text(&self) -> bool {
        self.allows_plain_text
    }

    /// The same token, for ranks that a launcher with this key restarts. `launch` is the name that it has given the job.
    pub fn under(self, key: String, launch: &str, world_size: u32) -> Token {
        let launch = fingerprint(&format!("{world_size} {launch}"));
        Token { launcher: Some(Launcher { key, launch, is_guess: false }), ..self }
    }

    /// See [`Launcher::is_guess`].
    pub fn as_guess(self) -> Token {
        Token { launcher: self.launcher.map(|it| Launcher { is_guess: true, ..it }), ..self }
    }

    /// See [`Launcher::is_guess`].
    pub fn is_guess(&self) -> bool {
        self.launcher.as_ref().is_some_and(|it| it.is_guess)
    }

    /// See [`Token::under`].
    pub fn launcher(&self) -> Option<&Launcher> {
        self.launcher.as_ref()
    }

    /// `DRIFTSUM_ENCRYPT`.
    pub fn encrypts(&self) -> bool {
        self.encrypts
    }

    /// `DRIFTSUM_JOB`, or empty. No key depends on it, so that two jobs with one secret can report each other's names.
    pub fn job(&self) -> &str {
        &self.job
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

/// A short hash, which replaces a long or secret text in a job's name.
pub fn fingerprint(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..16].to_owned()
}

/// The variable in which `driftsum run` counts how often it has started the whole job again.
pub const RUN_VARIABLE: &str = "DRIFTSUM_RUN";

/// What carries payloads between hosts. Hosts need not agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transport {
    /// TCP only.
    #[default]
    Tcp,
    /// InfiniBand or RoCE v2 where both ends have it, and else TCP. This is experimental.
    Rdma,
}

/// Everything that an agent needs. Ranks with the same user, `token`, `host`, `port` and `lifetime` share one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// `DRIFTSUM_TOKEN`, `DRIFTSUM_JOB` and `DRIFTSUM_ENCRYPT`.
    pub token: Token,
    /// `DRIFTSUM_SEEDS`, each a name or an address with an optional port. None means this machine.
    pub seeds: Vec<String>,
    /// `DRIFTSUM_NICS`, split at its commas. None means all that reach other hosts.
    pub nics: Vec<String>,
    /// `DRIFTSUM_PORT`, which is also that of seeds that name none.
    pub port: Option<u16>,
    /// `DRIFTSUM_PUBLIC_ADDRESS`: `addr[:port]`, at which other hosts reach that port.
    pub public_address: Option<String>,
    /// `DRIFTSUM_HOST`, which splits a network namespace into several hosts.
    pub host: Option<String>,
    /// See [`crate::lifetime`]. With `None`, ranks share the agent whatever containers they are in.
    pub lifetime: Option<String>,
    /// `DRIFTSUM_RACK`.
    pub rack: Option<String>,
    /// The job-wide settings.
    pub settings: Settings,
    /// `DRIFTSUM_TIMEOUT`.
    pub timeout: Duration,
    /// `DRIFTSUM_METRICS_PORT`.
    pub metrics_port: Option<u16>,
    /// `DRIFTSUM_THREADS`.
    pub threads: Option<NonZero<u32>>,
    /// `DRIFTSUM_TRANSPORT`.
    pub transport: Transport,
    /// Whether `DRIFTSUM_COMPRESS` is `auto`.
    pub compresses: bool,
}

impl Options {
    /// A hash of what an agent can't change once it has started, apart from what names its socket.
    pub fn setup(&self) -> [u8; 32] {
        let Options { token, nics, rack, settings, metrics_port, threads, transport, .. } = self;
        let fixed =
            (token.encrypts, nics, rack, settings.world_size, metrics_port, threads, transport);
        let fixed = (fixed, self.compresses, &self.public_address, token.allows_plain_text);
        blake3::hash(&postcard::to_stdvec(&fixed).expect("plain data always encodes")).into()
    }
}
