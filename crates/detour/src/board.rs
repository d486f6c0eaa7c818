//! What all the ranks of a host know about its NICs, and about the paths that lead to them.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use driftsum_protocol::health::NcclReading;
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::turnstile::Turnstile;

/// The most NICs of one host.
pub const MOST_NICS: usize = 32;

/// For how long a NIC's latest rate is a yardstick for its siblings. After that its best is.
const RATE_LASTS: Duration = Duration::from_secs(2);
/// The time between a failed probe and the next.
const PROBE_GAP: Duration = Duration::from_millis(250);
/// Another rank takes over the probing of a path after this, in case the first has died.
const PROBE_LEASE: Duration = Duration::from_secs(5);
/// One probe may pass by luck, on bytes that were buffered while its thread had no processor.
const PASSES: u32 = 2;
/// A path that turns slow this soon after it recovered waits twice as long for its first probe.
const RELAPSE: Duration = Duration::from_secs(1);

/// Lies in memory that a host's ranks share, and starts as zeros. It has no locks, so a rank may die at any moment. A race
/// may misjudge a path, which costs time and never a byte.
#[derive(Default)]
#[repr(C)]
pub struct Board {
    host: AtomicU64,
    /// Counts the messages that have been placed one by one.
    placements: AtomicU64,
    nics: [Nic; MOST_NICS],
    /// A hash table of the paths that are or have been unwell.
    paths: [[Path; 32]; 32],
}

#[derive(Default)]
#[repr(C, align(128))]
struct Nic {
    /// These three are a [`Meter`] for each [`Way`].
    bytes: [AtomicU64; 2],
    waiting: [AtomicU64; 2],
    avoided: AtomicU64,
    /// What it last received in a second of being waited for, until when that counts, and the most that it ever has.
    rate: AtomicU64,
    rate_expires: AtomicU64,
    best_rate: AtomicU64,
    /// The rate of the unwell path to it that was measured last.
    slow_rate: AtomicU64,
    nominal_rate: AtomicU64,
    /// [`Board::placements`] when it was last chosen to receive a message.
    last_placement: AtomicU64,
    turnstile: Turnstile,
    /// A hash of its name, or 0 if the place is free.
    key: AtomicU64,
    name: [AtomicU8; 32],
}

#[derive(Default)]
#[repr(C)]
struct Path {
    key: AtomicU64,
    /// The probes that it has yet to pass. 0 if it is well.
    owed: AtomicU32,
    relapses: AtomicU32,
    rate: AtomicU64,
    /// In microseconds: when the next probe is due, or else when it recovered.
    time: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) enum Way {
    In,
    Out,
}

/// What all connections have done with one direction of a NIC. Counters only grow, so a rank that dies leaves no debt.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Meter {
    /// The sizes of the messages that have arrived.
    pub bytes: u64,
    /// At each beat, each lane adds the size of the message that it is moving. This has both directions.
    pub waiting: [u64; 2],
    /// At each beat, each connection that avoids this NIC as its home adds 1, whichever its direction.
    pub avoided: u64,
}

impl Meter {
    pub(crate) fn since(self, earlier: Meter) -> Meter {
        Meter {
            bytes: self.bytes.saturating_sub(earlier.bytes),
            waiting: [0, 1].map(|way| self.waiting[way].saturating_sub(earlier.waiting[way])),
            avoided: self.avoided.saturating_sub(earlier.avoided),
        }
    }
}

pub(crate) fn micros(time: Time) -> u64 {
    time.as_micros() as u64
}

impl Board {
    /// The number by which other hosts know this one. The first caller's random `proposal` wins.
    pub fn host(&self, proposal: u64) -> u64 {
        self.host.compare_exchange(0, proposal, Relaxed, Relaxed).err().unwrap_or(proposal)
    }

    /// The place of the NIC with this name, unless the board is full. Ranks may number a host's NICs differently.
    pub fn place(&self, name: &str, nominal_rate: f32) -> Option<usize> {
        let key = BuildHasherDefault::<DefaultHasher>::new().hash_one(name).max(1);
        let claim = |nic: &Nic| nic.key.compare_exchange(0, key, Relaxed, Relaxed).err();
        let place = self.nics.iter().position(|nic| claim(nic).is_none_or(|it| it == key))?;
        self.nics[place].nominal_rate.store(nominal_rate as u64, Relaxed);
        self.nics[place].name.iter().zip(name.bytes()).for_each(|(to, it)| to.store(it, Relaxed));
        Some(place)
    }

    /// What an operator is told of each NIC.
    pub fn readings(&self) -> Vec<NcclReading> {
        let nics = self.nics.iter().take_while(|nic| nic.key.load(Relaxed) != 0);
        let reading = |(place, nic): (usize, &Nic)| {
            let name = nic.name.iter().map(|byte| byte.load(Relaxed)).take_while(|&it| it != 0);
            NcclReading {
                name: name.map(char::from).collect(),
                moved: nic.bytes.each_ref().map(|bytes| bytes.load(Relaxed)),
                avoided: nic.avoided.load(Relaxed),
                rate: nic.slow_rate.load(Relaxed) as f32,
                expected: self.yardstick(Time::MAX, place, nic.nominal_rate.load(Relaxed) as f32),
            }
        };
        nics.enumerate().map(reading).collect()
    }

    pub(crate) fn turnstile(&self, nic: usize) -> &Turnstile {
        &self.nics[nic].turnstile
    }

    pub(crate) fn meter(&self, nic: usize, way: Way) -> Meter {
        let Nic { bytes, waiting, avoided, .. } = &self.nics[nic];
        Meter {
            bytes: bytes[way as usize].load(Relaxed),
            waiting: waiting.each_ref().map(|it| it.load(Relaxed)),
            avoided: avoided.load(Relaxed),
        }
    }

    pub(crate) fn count_arrival(&self, nic: usize, way: Way, size: usize) {
        self.nics[nic].bytes[way as usize].fetch_add(size as u64, Relaxed);
    }

    pub(crate) fn count_waiting(&self, nic: usize, way: Way, size: u32) {
        self.nics[nic].waiting[way as usize].fetch_add(size.into(), Relaxed);
    }

    pub(crate) fn count_avoidance(&self, nic: usize) {
        self.nics[nic].avoided.fetch_add(1, Relaxed);
    }

    pub(crate) fn last_placement(&self, nic: usize) -> u64 {
        self.nics[nic].last_placement.load(Relaxed)
    }

    pub(crate) fn count_placement(&self, nic: usize) {
        self.nics[nic].last_placement.store(self.placements.fetch_add(1, Relaxed) + 1, Relaxed);
    }

    /// A NIC has been seen to receive at this rate. With a time, that was all that its own ranks could get from it then.
    pub(crate) fn handle_rate(&self, nic: usize, rate: f32, now: Option<Time>) {
        self.nics[nic].best_rate.fetch_max(rate as u64, Relaxed);
        if let Some(now) = now {
            self.nics[nic].rate.store(rate as u64, Relaxed);
            self.nics[nic].rate_expires.store(micros(now + RATE_LASTS), Relaxed);
        }
    }

    /// The rate to expect of a NIC: the median of its siblings' rates, and at most `nominal`. If processors or the fabric
    /// hold all NICs back alike, none is slow, and no detour would help.
    pub(crate) fn yardstick(&self, now: Time, nic: usize, nominal: f32) -> f32 {
        let mut rates = self.nics.each_ref().map(|it| {
            let is_fresh = micros(now) < it.rate_expires.load(Relaxed);
            if is_fresh { &it.rate } else { &it.best_rate }.load(Relaxed)
        });
        rates[nic] = 0;
        rates.sort_unstable();
        let known = &rates[rates.partition_point(|&rate| rate == 0)..];
        known.get(known.len() / 2).map_or(nominal, |&rate| nominal.min(rate as f32))
    }

    fn bucket(&self, key: u64) -> &[Path] {
        &self.paths[(key % self.paths.len() as u64) as usize]
    }

    fn path(&self, key: u64) -> Option<&Path> {
        self.bucket(key).iter().find(|path| path.key.load(Relaxed) == key)
    }

    fn unwell_path(&self, key: u64) -> Option<&Path> {
        self.path(key).filter(|path| path.owed.load(Relaxed) > 0)
    }

    /// The rate of a path that is slow or dead.
    pub(crate) fn rate_if_unwell(&self, key: u64) -> Option<f32> {
        self.unwell_path(key).map(|path| path.rate.load(Relaxed) as f32)
    }

    /// Records that a path to `nic` is slow or dead. Returns whether that is news.
    pub(crate) fn condemn(&self, now: Time, key: u64, nic: usize, rate: f32) -> bool {
        let path = self.path(key).unwrap_or_else(|| {
            let oldest = self.bucket(key).iter().min_by_key(|path| path.time.load(Relaxed));
            let path = oldest.expect("a bucket has entries");
            path.owed.store(0, Relaxed);
            path.time.store(0, Relaxed);
            path.key.store(key, Relaxed);
            path
        });
        path.rate.store(rate as u64, Relaxed);
        self.nics[nic].slow_rate.store(rate as u64, Relaxed);
        self.nics[nic].rate_expires.store(0, Relaxed);
        if path.owed.swap(PASSES, Relaxed) > 0 {
            return false;
        }
        let recovered = path.time.load(Relaxed);
        let is_relapse = recovered > 0 && micros(now.saturating_sub(RELAPSE)) < recovered;
        let relapses = if is_relapse { path.relapses.load(Relaxed).min(5) + 1 } else { 0 };
        path.relapses.store(relapses, Relaxed);
        path.time.store(micros(now + PROBE_GAP * (1 << relapses)), Relaxed);
        true
    }

    /// Whether the caller should probe this path now. Only one caller is told so.
    pub(crate) fn claim_probe(&self, now: Time, key: u64) -> bool {
        let lease = |due| (due <= micros(now)).then_some(micros(now + PROBE_LEASE));
        self.unwell_path(key).is_some_and(|it| it.time.try_update(Relaxed, Relaxed, lease).is_ok())
    }

    /// Records a probe's result. Returns whether the path has now recovered.
    pub(crate) fn handle_probe(
        &self,
        now: Time,
        key: u64,
        nic: usize,
        rate: f32,
        has_passed: bool,
    ) -> bool {
        self.handle_rate(nic, rate, None);
        let Some(path) = self.unwell_path(key) else { return false };
        let owed = if has_passed { path.owed.load(Relaxed).saturating_sub(1) } else { PASSES };
        if !has_passed {
            self.nics[nic].slow_rate.store(rate as u64, Relaxed);
        }
        path.rate.store(rate as u64, Relaxed);
        path.time.store(micros(if has_passed { now } else { now + PROBE_GAP }), Relaxed);
        path.owed.store(owed, Relaxed);
        owed == 0
    }
}
