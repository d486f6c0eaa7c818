//! The socket between `driftsum run --restart` and the agents of its host. It is all that a launcher hears of its job.
//!
//! The launcher listens, and agents call, whether it has started them or a rank has. A program may run several jobs, so
//! there may be several. An agent may be in a container, under another user, so the two prove to each other that they know
//! the launcher's key: [`Challenge`], [`Proof`], [`Proof`]. Then the agent sends its [`Options`], and gets a [`Briefing`].
//! From there on it sends [`ToLauncher`], and receives [`FromLauncher`].

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use driftsum_protocol::local::EndsBy;
use driftsum_protocol::{Duty, Fate, Fault, Launch, Orders, Rank, Ranks};
use rustix::io::Errno;
use rustix::net::{self, SocketAddrUnix};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::auth::{self, Challenge, Nonce, Side};
use crate::launch::{self, new_socket};
use crate::{Options, Receiver, Sender, Token, random, split, version};

/// Holds the launcher's key. It is the same for all launchers of one launch on one host, and for no others.
pub const KEY_VARIABLE: &str = "DRIFTSUM_LAUNCHER";

/// How often the launcher has started this rank before.
pub const RESTARTS_VARIABLE: &str = "DRIFTSUM_RESTARTS";

/// The number of the signal with which the launcher asks a hung rank to print its stack.
pub const STACK_SIGNAL_VARIABLE: &str = "DRIFTSUM_STACK_SIGNAL";

/// An agent's launcher.
#[derive(Clone, Serialize, Deserialize)]
pub struct Launcher {
    /// See [`KEY_VARIABLE`].
    pub key: String,
    /// Tells the jobs of this launch from those of others, whatever names the program gives them.
    pub launch: String,
    /// The launcher has started this agent before any rank could say what the program passes to `init`.
    pub is_guess: bool,
}

/// One side's proof that it knows the key.
#[derive(Serialize, Deserialize)]
pub struct Proof {
    nonce: Nonce,
    proof: [u8; 32],
}

impl Proof {
    /// If this is the agent's true answer to `challenge`, returns the launcher's own proof.
    pub fn check(&self, key: &str, challenge: &Nonce) -> Option<Proof> {
        let is_true = prove(key, Side::Agent, challenge, &self.nonce) == self.proof;
        let proof = prove(key, Side::Launcher, challenge, &self.nonce).into();
        is_true.then_some(Proof { nonce: self.nonce, proof })
    }
}

/// The launcher's answer to a new agent. It waits while an earlier agent has the new one's port.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "an agent is briefed once")]
pub enum Briefing {
    /// The job's ranks are the launcher's. The descriptor of a pipe comes along, for the log of an agent without ranks.
    Serve {
        /// For the node.
        launch: Launch,
        /// The hostfile's lines.
        seeds: Vec<String>,
        /// `--hang-timeout`.
        hang_timeout: Option<Duration>,
    },
    /// The job has other ranks than the launcher's, so the agent serves it as if there were no launcher.
    Apart,
    /// The agent gives its ranks this fault, and exits.
    Refuse(Fault),
}

/// From a launcher to an agent.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromLauncher {
    /// A rank's process has exited. Answered by [`ToLauncher::Fate`], unless the agent has other ranks in mind by now.
    #[allow(missing_docs)]
    Exited { rank: Rank, succeeded: bool, duty: Duty },
    /// The launcher has had SIGTERM, and holds it back until [`Orders::leave`] is granted. The ranks may have had it too,
    /// so one that closes from now on has not finished the job.
    Notice,
    /// A signal has asked the ranks to stop, so one that closes from now on has not finished the job.
    Stopping,
    /// The program has begun another job. An agent that no rank has used exits. Any other counts the ranks that had
    /// closed as finished, however their processes have ended.
    Superseded,
    /// Exit without a word to the other hosts. The job's ranks are being started anew, for another agent.
    Dismissed,
    /// The ranks have ended, and the launcher exits. The end of the connection means the same.
    Leaving,
    /// A rank keeps failing here. The host asks to leave as a drained one does, if that loses nothing.
    Unfit,
    /// This rank has used up its restarts.
    GivenUp(Rank),
    /// A spare has looked into the job's folder, which otherwise only ranks do. Says whether it has a whole checkpoint.
    SeesCheckpoint(bool),
}

/// From an agent to its launcher.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToLauncher {
    /// Replaces the last one.
    Report(Box<Report>),
    /// What to do about a rank that has exited.
    Fate(Rank, Fate),
    /// The agent can't work with its options, and exits.
    Failed(Fault),
    /// The agent exits, since the ranks want one with other options. They start that themselves.
    GivesWay,
    /// The agent of a spare exits, since the launch's other hosts run this job. The launcher starts another.
    #[allow(missing_docs)]
    Found { job: String, encrypts: bool },
}

/// All that a launcher needs to know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The node's, with only those ranks left in `hung` whose time is up.
    pub orders: Orders,
    /// The number that the agents drew for the run, once there is one.
    pub run: Option<u64>,
    /// Whether any rank has connected to this agent.
    pub has_served: bool,
    /// The local ranks that are in the job.
    pub joined: Ranks,
    /// Those of them that replace a process which failed after the job's last commit, and came too late to take the state.
    pub too_late: Ranks,
    /// The size of a replica, if its ranks also wait for each other in another library.
    pub tied_replica_size: Option<u32>,
    /// The local ranks that have said why they close.
    pub ends_by: Vec<(Rank, EndsBy)>,
}

/// Opens the launcher's end. Only one process of a host can have it, and the kernel frees it when that dies.
pub fn listen(key: &str) -> io::Result<OwnedFd> {
    launch::listen(&address(key))
}

/// Opens the launcher's end of [`reprieve_address`].
pub fn listen_for_reprieves(key: &str) -> io::Result<OwnedFd> {
    launch::listen(&reprieve_address(key))
}

/// Where a rank calls that has had SIGTERM. Nothing is sent: the launcher hangs up once the rank may die.
pub fn reprieve_address(key: &str) -> SocketAddrUnix {
    named(key, "driftsum 2027-01 launcher's socket for reprieves")
}

/// Introduces a new agent to its launcher. Returns nothing if it has none, or none that it can reach or understand.
pub fn call(options: &Options) -> io::Result<Option<(Briefing, Sender, Receiver)>> {
    let Some(Launcher { key, .. }) = options.token.launcher() else { return Ok(None) };
    let socket = new_socket()?;
    match net::connect(&socket, &address(key)) {
        Err(Errno::CONNREFUSED) => return Ok(None),
        outcome => outcome?,
    }
    let (mut sender, mut receiver) = split(socket);
    let challenge: Challenge = expect(&mut receiver)?;
    if challenge.version != version() {
        return Ok(None);
    }
    let nonce = random();
    let proof = |side| prove(key, side, &challenge.nonce, &nonce);
    sender.send(&Proof { nonce, proof: proof(Side::Agent).into() })?;
    if proof(Side::Launcher) != expect::<Proof>(&mut receiver)?.proof {
        return Err(io::Error::other("another process holds the launcher's socket"));
    }
    sender.send(options)?;
    Ok(Some((expect(&mut receiver)?, sender, receiver)))
}

fn expect<T: DeserializeOwned>(receiver: &mut Receiver) -> io::Result<T> {
    receiver.receive(None)?.ok_or(io::ErrorKind::TimedOut.into())
}

fn prove(key: &str, side: Side, launcher: &Nonce, agent: &Nonce) -> blake3::Hash {
    auth::proof(&Token::new(key), side, launcher, agent)
}

fn address(key: &str) -> SocketAddrUnix {
    named(key, "driftsum 2027-01 launcher's socket")
}

/// Every user can list abstract names, so the name gives nothing of the key away.
fn named(key: &str, purpose: &str) -> SocketAddrUnix {
    let digest = blake3::Hash::from(Token::new(key).key(purpose));
    let name = format!("driftsum-run-{}", &digest.to_hex()[..32]);
    SocketAddrUnix::new_abstract_name(name.as_bytes()).expect("the name is short")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_holds_only_for_its_key_its_challenge_and_its_side() {
        let (challenge, nonce) = (random(), random());
        let agents = Proof { nonce, proof: prove("key", Side::Agent, &challenge, &nonce).into() };
        let launchers = agents.check("key", &challenge).unwrap();
        assert!(prove("key", Side::Launcher, &challenge, &nonce) == launchers.proof);
        assert!(agents.check("another", &challenge).is_none());
        assert!(agents.check("key", &random()).is_none());
        assert!(launchers.check("key", &challenge).is_none());
    }
}
