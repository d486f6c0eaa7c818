//! Why a job may not be starting, as far as this host's attempts to connect can tell.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use driftsum_protocol::AgentId;

use super::NetworkSetup;
use super::connector::Obstacle;
use super::search::Found;

/// The error for a job without a token that would talk to another machine.
pub(super) const NEEDS_TOKEN: &str = "this job reaches beyond loopback, so it needs a secret. Set \
    DRIFTSUM_TOKEN to the same random string on every host";

/// How many addresses a diagnosis names.
const MAX_CLUES: usize = 3;

/// What start-up has seen go wrong.
pub struct Diagnosis {
    /// The likely causes on this host's side, in words.
    own_side: String,
    is_certain: bool,
    seeds: BTreeSet<SocketAddr>,
    /// The last failure at each address.
    failures: BTreeMap<SocketAddr, Found>,
    /// Machines where an agent of this job has been found. Failures at their other ports are ignored.
    settled: BTreeSet<IpAddr>,
    /// The last agent of this job that no rail has reached, with the last address that was tried.
    undialable: Option<(AgentId, SocketAddr, Obstacle)>,
    /// The last machine with an agent of this job that had the opposite `DRIFTSUM_ENCRYPT`.
    other_encryption: Option<IpAddr>,
}

impl Diagnosis {
    pub fn new(setup: &NetworkSetup) -> Diagnosis {
        let seeds = BTreeSet::from_iter(setup.seeds.iter().map(|seed| seed.address));
        let is_loopback_only = setup.me.rails.iter().all(|rail| rail.ip().is_loopback());
        let remote = seeds.iter().find(|seed| !seed.ip().is_loopback());
        let own_side = match (is_loopback_only, remote) {
            (true, Some(seed)) => format!(
                "this host listens on loopback only, but the seed {seed} is another machine. \
                 Unset DRIFTSUM_NICS, or name a NIC that reaches it"
            ),
            (true, None) => "ranks that are slow to start; or ranks on other machines, since this \
                host listens on loopback only. For those, check DRIFTSUM_NICS, DRIFTSUM_SEEDS and \
                DRIFTSUM_TOKEN"
                .to_owned(),
            (false, _) => format!(
                "ranks that are slow to start, a firewall between them and {}, or another \
                 DRIFTSUM_JOB or version of Driftsum there. Their hosts' logs say which",
                setup.me.rails[0]
            ),
        };
        let (failures, settled) = Default::default();
        let is_certain = is_loopback_only && remote.is_some();
        Diagnosis {
            own_side,
            is_certain,
            seeds,
            failures,
            settled,
            undialable: None,
            other_encryption: None,
        }
    }

    /// Records the outcome of probing a seed's port, or one of the fallback ports after it.
    pub fn probed(&mut self, address: SocketAddr, found: &Found) {
        self.failures.remove(&address);
        match found {
            Found::Peer => drop(self.settled.insert(address.ip())),
            Found::Myself | Found::NeedsToken => {}
            Found::OtherEncryption => self.rejected_for_encryption(address),
            // Most fallback ports are closed, which is no sign of trouble.
            Found::ClosedPort | Found::Nothing if !self.seeds.contains(&address) => {}
            _ => drop(self.failures.insert(address, found.clone())),
        }
    }

    /// A handshake with an agent of this job has failed over `DRIFTSUM_ENCRYPT`, whichever side dialled.
    pub fn rejected_for_encryption(&mut self, peer: SocketAddr) {
        let ip = peer.ip().to_canonical();
        if self.other_encryption.replace(ip) != Some(ip) {
            tracing::warn!("{}", encryption_differs(ip));
        }
    }

    pub fn dial_failed(&mut self, agent: AgentId, address: SocketAddr, obstacle: Obstacle) {
        self.undialable = Some((agent, address, obstacle));
    }

    pub fn lane_opened(&mut self, agent: AgentId) {
        self.undialable.take_if(|(failed, ..)| *failed == agent);
    }

    /// The likely causes, with the most telling first.
    pub fn describe(&self) -> String {
        if let Some(ip) = self.other_encryption {
            return encryption_differs(ip);
        }
        if self.is_certain {
            return self.own_side.clone();
        }
        let open =
            self.failures.iter().filter(|(address, _)| !self.settled.contains(&address.ip()));
        let mut clues = Vec::from_iter(open.map(|(address, found)| clue(*address, found)));
        clues.extend(self.undialable.map(|(_, address, obstacle)| {
            let text = format!(
                "an agent of this job is known, but {} (check DRIFTSUM_NICS on both hosts, \
                 firewalls, and behind NAT DRIFTSUM_PUBLIC_ADDRESS)",
                obstacle.at(address)
            );
            (0, text)
        }));
        clues.sort();
        let mut texts = Vec::from_iter(clues.into_iter().take(MAX_CLUES).map(|(_, text)| text));
        // Other jobs on this machine are no reason to rule out the usual causes.
        if self.failures.keys().all(|address| address.ip().is_loopback()) || texts.is_empty() {
            texts.push(self.own_side.clone());
        }
        texts.join("; or ")
    }
}

pub fn encryption_differs(peer: IpAddr) -> String {
    format!(
        "this host and an agent of the same job at {peer} disagree on DRIFTSUM_ENCRYPT. Set it the \
         same on every rank"
    )
}

pub fn versions_differ(address: SocketAddr, theirs: u8) -> String {
    format!(
        "the agent at {address} speaks wire version {theirs}, but this host runs Driftsum {}. \
         Install one version everywhere",
        driftsum_ipc::version()
    )
}

/// A failure's priority (lowest first) and its description.
fn clue(address: SocketAddr, found: &Found) -> (u8, String) {
    match found {
        Found::OtherVersion(theirs) => (1, versions_differ(address, *theirs)),
        Found::OtherJob(name) => {
            (2, format!("the agent at {address} belongs to the job {name:?} (see DRIFTSUM_JOB)"))
        }
        Found::OtherToken => (3, format!("the agent at {address} has another DRIFTSUM_TOKEN")),
        Found::Nothing => {
            (4, format!("{address} does not answer (a firewall, no route, or the host is down)"))
        }
        Found::ClosedPort => {
            let text = format!(
                "{address} refuses connections (its ranks have yet to start, a firewall rejects \
                 them, or DRIFTSUM_PORT or DRIFTSUM_NICS is different there)"
            );
            (6, text)
        }
        _ => (5, format!("what listens at {address} is no agent of Driftsum")),
    }
}
