//! Finds the job's agents by probing seeds.
//!
//! If the user chose no port, an agent takes the first free one in the default range. So a probe that finds something
//! else *walks* on to the next port, until it finds the job.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc::TryRecvError;
use std::time::Duration;

use driftsum_ipc::{DEFAULT_PORT, FALLBACK_PORTS};
use driftsum_protocol::{Fault, Time};

use super::detours::Detours;
use super::diagnosis::{NEEDS_TOKEN, encryption_differs, versions_differ};
use super::seeds::{Lookups, Seed};

/// On another machine, a walk stops after this many closed ports in a row. Agents take the lowest free port, so gaps are
/// short, and a longer walk would look like a port scan.
const MAX_GAP_ELSEWHERE: u16 = 4;

/// The node knows nothing of seeds whose names resolved late, so they are probed on a timer of our own.
const PROBE_LATE_SEEDS_EVERY: Duration = Duration::from_millis(500);

/// Agents that are launched together begin to listen within milliseconds of each other, and the node repeats a probe only
/// after 50 ms or more. So while this agent is younger than this, a seed that refuses is tried again on a timer of our own.
const YOUTH: Duration = Duration::from_millis(250);

/// See [`Search::ask_around`].
const ASKED_AT_ONCE: usize = 8;

/// What a seed probe found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    Peer,
    Myself,
    OtherToken,
    OtherVersion(u8),
    /// An agent of this job, with the opposite `DRIFTSUM_ENCRYPT`.
    OtherEncryption,
    /// An agent with our token, of the job of this name.
    OtherJob(String),
    /// Something that is not an agent, or that sends nothing.
    Stranger,
    /// It was not probed, since the job has no token and the address is not loopback.
    NeedsToken,
    ClosedPort,
    Nothing,
}

/// The seed probes that are under way, and what they have shown.
pub struct Search {
    seeds: Vec<Seed>,
    own_addresses: Vec<IpAddr>,
    detours: Detours,
    /// The addresses that [`Detours`] has guessed. Whatever is there but our own job means nothing.
    guesses: BTreeSet<IpAddr>,
    lookups: Option<Lookups>,
    late_seeds: Vec<Seed>,
    next_late_probe: Time,
    /// The seeds that have refused since the last retry. See [`YOUTH`].
    refused: BTreeSet<SocketAddr>,
    next_retry: Time,
    /// The probes in progress. The value is the number of closed ports that the walk has just passed, or `None` if no
    /// walk continues from this probe.
    under_way: BTreeMap<SocketAddr, Option<u16>>,
    rejections: BTreeSet<SocketAddr>,
    other_versions: BTreeMap<SocketAddr, u8>,
    other_encryption: Option<SocketAddr>,
    /// The job has no token, and a seed's name has resolved late to another machine.
    needs_token: bool,
    has_found_job: bool,
    /// How many seeds [`Search::ask_around`] has probed.
    asked: usize,
    /// Output: the addresses to probe next. The caller drains this.
    pub probes: Vec<SocketAddr>,
    /// Output: the name and `encrypt` that another host's agent has for this launch's job.
    pub sibling: Option<(String, bool)>,
}

impl Search {
    pub fn new(
        seeds: Vec<Seed>,
        lookups: Lookups,
        own_addresses: Vec<IpAddr>,
        detours: Detours,
    ) -> Search {
        Search {
            seeds,
            own_addresses,
            detours,
            guesses: BTreeSet::new(),
            lookups: Some(lookups),
            late_seeds: Vec::new(),
            next_late_probe: Time::ZERO,
            refused: BTreeSet::new(),
            next_retry: Time::ZERO,
            under_way: BTreeMap::new(),
            rejections: BTreeSet::new(),
            other_versions: BTreeMap::new(),
            other_encryption: None,
            needs_token: false,
            has_found_job: false,
            asked: 0,
            probes: Vec::new(),
            sibling: None,
        }
    }

    pub fn probe_seed(&mut self, address: SocketAddr) {
        let roams = |seed: &Seed| seed.roams && seed.address == address;
        let walks = self.seeds.iter().chain(&self.late_seeds).any(roams);
        if !self.under_way.contains_key(&address)
            && let Some(guess) = self.detours.advance(address.ip())
            && !self.is_seed(guess)
        {
            self.guesses.insert(guess);
            self.visit(SocketAddr::new(guess, address.port()), walks.then_some(0));
        }
        self.visit(address, walks.then_some(0));
    }

    /// The index of the NIC by which a probe must leave, if it takes a detour.
    pub fn nic_for(&self, address: SocketAddr) -> Option<u32> {
        self.detours.nic_for(address.ip()).map(|nic| nic.index)
    }

    /// Probes the next few seeds, since a peer that may be behind NAT has failed to answer so often. It may be one of them,
    /// or they may know where it is. Once all have been asked a few times, it asks only now and then.
    pub fn ask_around(&mut self, failures: usize) {
        if failures < 16 + self.seeds.len() / ASKED_AT_ONCE || failures.is_multiple_of(16) {
            for _ in 0..self.seeds.len().min(ASKED_AT_ONCE) {
                self.asked += 1;
                self.probe_seed(self.seeds[self.asked % self.seeds.len()].address);
            }
        }
    }

    pub fn is_guess(&self, address: SocketAddr) -> bool {
        self.guesses.contains(&address.ip())
    }

    /// Another agent of the job has been heard from, in whatever way.
    pub fn met_peer(&mut self) {
        self.has_found_job = true;
    }

    /// A seed probe has ended.
    pub fn found(&mut self, address: SocketAddr, found: Found) {
        if self.is_seed(address.ip()) {
            self.detours.probed(address.ip(), found != Found::Nothing);
        }
        match found {
            _ if self.is_guess(address) => {}
            Found::OtherToken => self.note_rejection(address),
            Found::OtherVersion(theirs) => drop(self.other_versions.insert(address, theirs)),
            Found::OtherEncryption => self.other_encryption = Some(address),
            Found::NeedsToken if !self.is_here(address) => {
                self.needs_token |= self.late_seeds.iter().any(|seed| seed.address == address);
            }
            Found::Peer => self.late_seeds.retain(|seed| seed.address.ip() != address.ip()),
            Found::ClosedPort if self.seeds.iter().any(|seed| seed.address == address) => {
                self.refused.insert(address);
            }
            _ => {}
        }
        let Some(gap) = self.under_way.remove(&address).flatten() else { return };
        match found {
            Found::Peer | Found::OtherEncryption | Found::NeedsToken | Found::Nothing => {}
            Found::ClosedPort if gap >= MAX_GAP_ELSEWHERE && !self.is_here(address) => {}
            Found::ClosedPort => self.walk_past(address, gap + 1),
            Found::Myself
            | Found::OtherToken
            | Found::OtherJob(_)
            | Found::OtherVersion(_)
            | Found::Stranger => self.walk_past(address, 0),
        }
    }

    /// A probe has connected but has had no answer yet. It keeps waiting, while the walk moves on to the next port.
    pub fn stalled(&mut self, address: SocketAddr) {
        if self.under_way.get_mut(&address).and_then(Option::take).is_some() {
            self.walk_past(address, 0);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let retry = (!self.refused.is_empty()).then_some(self.next_retry);
        retry.into_iter().chain(self.has_late_seeds().then_some(self.next_late_probe)).min()
    }

    /// `now` is the agent's age.
    pub fn expire(&mut self, now: Time) {
        if now >= YOUTH || self.has_found_job {
            self.refused.clear();
        }
        if now >= self.next_retry && !self.refused.is_empty() {
            self.next_retry = now + (now / 2).max(Duration::from_millis(1));
            std::mem::take(&mut self.refused).into_iter().for_each(|seed| self.visit(seed, None));
        }
        if !self.has_late_seeds() || now < self.next_late_probe {
            return;
        }
        self.next_late_probe = now + PROBE_LATE_SEEDS_EVERY;
        while let Some(lookups) = &self.lookups {
            match lookups.try_recv() {
                Ok(seed) => self.late_seeds.push(seed),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => self.lookups = None,
            }
        }
        self.late_seeds.clone().into_iter().for_each(|seed| self.probe_seed(seed.address));
    }

    /// The job has started, so the node needs no more seeds than it has.
    pub fn job_started(&mut self) {
        self.has_found_job = true;
        self.detours = Detours::default();
        self.lookups = None;
        self.late_seeds.clear();
    }

    /// The likely reason why the job has not been found, if the only agents that answered have another token.
    pub fn wrong_token(&self) -> Option<Fault> {
        let address = self.rejections.first().filter(|_| !self.has_found_job)?;
        Some(Fault::Auth(format!(
            "the agent at {address} holds a different token, and no other was found. Give every \
             rank the same DRIFTSUM_TOKEN"
        )))
    }

    /// Why waiting is pointless: a seed needs a token, the job has been found with the opposite `DRIFTSUM_ENCRYPT`, or every
    /// seed's port is held by an agent with another token or version.
    pub fn fatal_error(&self) -> Option<Fault> {
        if self.needs_token {
            return Some(Fault::Config(NEEDS_TOKEN.into()));
        }
        if let Some(address) = self.other_encryption.filter(|_| !self.has_found_job) {
            return Some(Fault::Config(encryption_differs(address.ip())));
        }
        let is_taken = |Seed { roams, address, .. }: &Seed| {
            !roams
                && (self.rejections.contains(address) || self.other_versions.contains_key(address))
        };
        if self.has_found_job || self.has_late_seeds() || !self.seeds.iter().all(is_taken) {
            return None;
        }
        let version = self.other_versions.first_key_value();
        let version = version.map(|(&address, &theirs)| versions_differ(address, theirs));
        version.map(Fault::Config).or_else(|| self.wrong_token())
    }

    fn is_seed(&self, ip: IpAddr) -> bool {
        self.seeds.iter().chain(&self.late_seeds).any(|seed| seed.address.ip() == ip)
    }

    fn has_late_seeds(&self) -> bool {
        self.lookups.is_some() || !self.late_seeds.is_empty()
    }

    fn note_rejection(&mut self, address: SocketAddr) {
        // On one machine, meeting other jobs' agents is normal, and needs no warning.
        if self.rejections.insert(address) && !self.has_found_job && !self.is_here(address) {
            tracing::warn!("the agent at {address} has another DRIFTSUM_TOKEN; still looking");
        }
    }

    fn visit(&mut self, address: SocketAddr, gap: Option<u16>) {
        match self.under_way.get(&address) {
            Some(None) if gap.is_some() => self.walk_past(address, 0),
            Some(_) => {}
            None => {
                self.under_way.insert(address, gap);
                self.probes.push(address);
            }
        }
    }

    fn walk_past(&mut self, mut address: SocketAddr, gap: u16) {
        address.set_port(address.port() + 1);
        if address.port() < DEFAULT_PORT + FALLBACK_PORTS {
            self.visit(address, Some(gap));
        }
    }

    fn is_here(&self, address: SocketAddr) -> bool {
        address.ip().is_loopback() || self.own_addresses.contains(&address.ip())
    }
}
