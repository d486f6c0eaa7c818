//! Which of this host's NICs are slow.
//!
//! A NIC is slow if frames for nearly all neighbours queue longer at it than at its siblings, and yet it carries less.
//! [`Witnesses`] has the votes on that. Their evidence adds up, so a grave fault is named soon, and a mild one later.
//! Routing keeps the queue short at a NIC that it takes for slow. How little that NIC carries then shows how grave it is.
//! A NIC that loses packets counts as slow too, though TCP may make up for nearly all of it.
//!
//! If it has no siblings, or all are slow, the neighbours' NICs must do as the yardstick. A host that is short of
//! processors looks much the same then, so that takes more votes. Under `max_slowdown`, the transport's estimate may
//! stand in for those: every step is held up until the verdict comes.
//!
//! Unless the user has listed the NICs, some may be meant for other things. A management network is slow on every host
//! and always was, which is no fault.

use std::time::Duration;

use super::Who;
use super::verdict::{Change, History, Samples, Verdict};
use super::witnesses::{Lag, USUAL_LAG, Witnesses};
use crate::transport::{LaneReading, NicReading};
use crate::wire::status::{NicFinding, SlowInterval};
use crate::{Rail, Time};

/// Equal rails may seem to differ by up to this factor. Ethernet's common speeds mostly differ by 4.
const LIKE_RATES: f32 = 3.0;
/// The fewest votes that change a verdict, so that one stall doesn't, and the number that the neighbours' yardstick takes.
const LEAST_VOTES: usize = 3;
const VOTES_BY_NEIGHBOURS: f32 = 12.0;
/// A NIC that carries this share of what the busiest one does is not slow, however long its queue.
const FAIR_SHARE: f32 = 0.9;

/// Bytes in and out, and the time that they took.
#[derive(Clone, Copy, Default)]
struct Work {
    bytes: [u64; 2],
    time: Duration,
}

impl Work {
    fn add(&mut self, more: Work) {
        self.bytes = [0, 1].map(|way| self.bytes[way] + more.bytes[way]);
        self.time += more.time;
    }

    /// Of the busier direction, since a queue in either slows both.
    fn rate(&self) -> f32 {
        self.bytes[0].max(self.bytes[1]) as f32 / self.time.as_secs_f32().max(f32::EPSILON)
    }
}

#[derive(Clone, Default)]
struct Nic {
    moved: [u64; 2],
    line: f32,
    /// The best that NICs of its rail have ever done.
    best_line: f32,
    /// Its rail may be slower than the others by design.
    is_lesser: bool,
    /// See [`NicReading::is_spared`].
    is_spared: bool,
    /// All that it did in this window, and what it did in that time with frames in flight or lanes down.
    work: Work,
    busy: Work,
    /// What this host's busiest NIC did in that time.
    meanwhile: Work,
    /// The sum of `busy` over the votes against it in the present slow interval.
    slow: Work,
    expected: f32,
    /// The last unusual loss in that interval.
    lost_per_mille: Option<u8>,
    /// By what share of its rail's rate it fell short in each of the latest votes, or 0 if it wasn't in doubt.
    shortfalls: [f32; LEAST_VOTES],
    verdict: Verdict,
    spells: u64,
}

pub(crate) struct Nics {
    nics: Vec<Nic>,
    witnesses: Witnesses,
    window: Samples,
    /// The user has listed them.
    are_listed: bool,
    past: History<NicFinding>,
    /// The host exceeds `max_slowdown` by the transport's estimate.
    is_suspected: bool,
}

impl Nics {
    pub fn new(rails: usize, are_listed: bool) -> Nics {
        Nics {
            nics: vec![Nic::default(); rails],
            witnesses: Witnesses::new(rails),
            window: Samples::default(),
            are_listed,
            past: History::default(),
            is_suspected: false,
        }
    }

    pub fn slow(&self) -> impl Iterator<Item = Rail> {
        (0..self.nics.len()).filter(|&rail| self.nics[rail].verdict.slow_since.is_some())
    }

    /// The share of this host's bandwidth that its slow NICs have left it, in the best of the latest votes.
    ///
    /// Each NIC counts by the rate of its rail. Otherwise a rail that is slow on every host would prove each of them
    /// slow, and an unused NIC would make up for a slow one. But a rail's rate is only the best that it has been seen to
    /// do, and one slow peer keeps that low. So rails whose rates are of a like size count alike.
    pub fn proven_speed(&self) -> f32 {
        let fastest = self.nics.iter().map(|nic| nic.best_line).fold(0.0, f32::max);
        let weight =
            |nic: &Nic| if LIKE_RATES * nic.best_line > fastest { fastest } else { nic.best_line };
        let lost = |nic: &Nic| weight(nic) * nic.shortfalls.into_iter().fold(1.0, f32::min);
        let lost: f32 = self.slow().map(|rail| lost(&self.nics[rail])).sum();
        let whole: f32 = self.nics.iter().map(weight).sum();
        1.0 - lost / whole.max(f32::EPSILON)
    }

    /// Votes end only while frames move, so they may be very old. Those from before a suspicion prove nothing.
    pub fn set_suspected(&mut self, is_suspected: bool) {
        self.is_suspected = is_suspected;
        if !is_suspected {
            self.nics.iter_mut().for_each(|nic| nic.shortfalls = Default::default());
        }
    }

    /// How often a NIC has been found slow.
    pub fn count(&self, rail: Rail) -> u64 {
        self.nics[rail].spells
    }

    pub fn intervals(&self, now: Time) -> impl Iterator<Item = (NicFinding, SlowInterval)> {
        let present = self.nics.iter().enumerate().filter_map(move |(rail, nic)| {
            Some((nic.finding(rail), SlowInterval::at(now, nic.verdict.slow_since?, None)))
        });
        present.chain(self.past.intervals(now))
    }

    /// Says whether any NIC has moved. If none has, the sample tells nothing.
    pub(super) fn sample(
        &mut self,
        now: Time,
        took: Duration,
        who: Who,
        readings: impl Iterator<Item = NicReading>,
        lanes: &[LaneReading],
    ) -> bool {
        let readings = Vec::from_iter(readings);
        let fastest = readings.iter().map(|reading| reading.best_line).fold(0.0, f32::max);
        let fresh = Vec::from_iter(self.nics.iter_mut().zip(readings).map(|(nic, reading)| {
            let before = std::mem::replace(&mut nic.moved, reading.moved);
            (nic.line, nic.best_line) = (reading.line, reading.best_line);
            nic.is_spared = reading.is_spared;
            nic.is_lesser = !self.are_listed && 1.5 * nic.best_line <= fastest;
            Work { bytes: [0, 1].map(|way| reading.moved[way] - before[way]), time: took }
        }));
        let moved = fresh.iter().copied().filter(|work| work.bytes != [0; 2]);
        let Some(busiest) = moved.max_by(|a, b| a.rate().total_cmp(&b.rate())) else {
            return false;
        };
        for (rail, nic) in self.nics.iter_mut().enumerate() {
            nic.work.add(fresh[rail]);
            let is_busy = |it: &LaneReading| it.rate.is_some() || it.is_down();
            if lanes.iter().any(|lane| lane.rail == rail && is_busy(lane)) {
                nic.busy.add(fresh[rail]);
                nic.meanwhile.add(busiest);
            }
        }
        self.witnesses.sample(lanes);
        let Some(Samples { began, .. }) = self.window.add(now, false) else { return true };
        self.witnesses.end_window(lanes);
        let best = self.nics.iter().map(|nic| nic.work.rate()).fold(0.0, f32::max);
        for rail in 0..self.nics.len() {
            let nic = &mut self.nics[rail];
            let lag = self.witnesses.take_lag(rail, nic.is_spared);
            let evidence = lag.map(|lag| {
                nic.weigh(lag, self.witnesses.unusual_loss(rail), best, self.is_suspected)
            });
            (nic.work, nic.busy, nic.meanwhile) = Default::default();
            if let Some(change) = evidence.and_then(|it| nic.verdict.update(began, it)) {
                self.announce(who, rail, change);
            }
        }
        true
    }

    fn announce(&mut self, who: Who, rail: Rail, change: Change) {
        let (nic, name) = (&mut self.nics[rail], who.names.nic(rail));
        match change {
            Change::Degraded => {
                nic.spells += 1;
                let hardware = who.names.hardware(rail);
                tracing::warn!("{who}: NIC {name} is slow: {}{hardware}", nic.finding(rail));
            }
            Change::Recovered { began, ended } => {
                self.past.push(began, ended, nic.finding(rail));
                nic.slow = Work::default();
                tracing::warn!("{who}: NIC {name} has recovered after {:.1?}", ended - began);
            }
        }
    }
}

impl Nic {
    fn finding(&self, rail: Rail) -> NicFinding {
        let Nic { expected, lost_per_mille, .. } = *self;
        NicFinding { rail, rate: self.slow.rate(), expected, lost_per_mille }
    }

    /// The evidence against the verdict, from a vote that closed in this window. `best` is the busiest NIC's rate in it.
    fn weigh(&mut self, lag: Lag, lost: Option<u8>, best: f32, is_suspected: bool) -> f32 {
        let (work, busy) = (self.work, self.busy);
        let falls_short =
            !busy.time.is_zero() && (!self.is_lesser || 4.0 * busy.rate() < self.best_line);
        let carries_less = falls_short && work.rate() < FAIR_SHARE * best;
        let times = match lag.by_siblings {
            times if !carries_less => times.min(1.0),
            // So few frames would cross a healthy NIC sooner than those that queue at its siblings.
            times if self.is_spared && times > 1.0 => {
                times.max(self.meanwhile.rate() / busy.rate() / LIKE_RATES)
            }
            times => times,
        };
        let most = 1.0 / LEAST_VOTES as f32;
        let by_delay = match falls_short && lag.by_neighbours && 3.0 * best < self.line {
            true if is_suspected => most,
            true => (times / USUAL_LAG).ln().max(1.0 / VOTES_BY_NEIGHBOURS),
            false => (times / USUAL_LAG).ln(),
        };
        let against = if lost.is_some() { most } else { by_delay };

        if !self.verdict.is_suspect() {
            (self.slow, self.expected, self.lost_per_mille) = Default::default();
        }
        if against > 0.0 {
            self.slow.add(busy);
            self.lost_per_mille = lost.or(self.lost_per_mille);
            self.expected = self.expected.max(self.line).max(self.meanwhile.rate());
        }
        self.shortfalls.rotate_right(1);
        let shortfall = (1.0 - busy.rate() / self.expected.min(self.best_line)).max(0.0);
        self.shortfalls[0] = if by_delay > 0.0 && is_suspected { shortfall } else { 0.0 };

        // A short queue alone proves no recovery: lanes soon learn to keep little waiting at a slow NIC.
        let has_room = 2 * busy.time < work.time || busy.rate() > 2.0 * self.slow.rate();
        let keeps_up = (!lag.by_neighbours && has_room && 2.0 * work.rate() > best)
            || 3.0 * work.rate() > 2.0 * self.expected;
        match self.verdict.slow_since {
            None => against.min(most),
            // It must come within half the usual margin, or a NIC at the edge would be named again and again.
            Some(_) if keeps_up => (-2.0 * against - USUAL_LAG.ln()).min(most),
            Some(_) => -1.0,
        }
    }
}

impl std::fmt::Display for NicFinding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.0} of {:.0} Mbit/s", self.rate * 8e-6, self.expected * 8e-6)?;
        let percent = self.lost_per_mille.map(|it| f32::from(it) / 10.0);
        percent.map_or(Ok(()), |it| write!(f, ", losing {it}% of its packets"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::Names;
    use crate::transport::LaneTotals;

    const TOOK: Duration = Duration::from_millis(10);

    /// A lane to host 1 that has delivered so many bytes, with so many in flight all along.
    fn lane(rail: Rail, now: Time, delivered: u64, in_flight: u64) -> LaneReading {
        let byte_seconds = in_flight as f64 * now.as_secs_f64();
        LaneReading {
            host: 1,
            rail,
            queued: Duration::from_secs(3),
            usual_there: Some(Duration::from_millis(1)),
            rate: (in_flight > 0).then_some(1.0),
            busy: None,
            base_rtt: Duration::ZERO,
            lost_per_mille: None,
            totals: LaneTotals { delivered, byte_seconds },
        }
    }

    /// The verdict after ten seconds in which only rail 0 moves anything.
    fn slow_with(queued: Duration, in_flight: u64) -> Vec<Rail> {
        let (mut nics, names) = (Nics::new(2, true), Names::default());
        for sample in 1..=1000 {
            let (now, moved) = (TOOK * sample, [4096 * u64::from(sample), 0]);
            let other = LaneReading { queued, ..lane(1, now, 0, in_flight) };
            let lanes = [lane(0, now, moved[0], 400), other];
            let readings = moved.map(|bytes| NicReading {
                moved: [bytes; 2],
                line: 0.0,
                best_line: 0.0,
                is_used: true,
                is_spared: false,
            });
            nics.sample(now, TOOK, Who { me: 0, names: &names }, readings.into_iter(), &lanes);
        }
        nics.slow().collect()
    }

    #[test]
    fn a_nic_is_blamed_if_it_is_stuck_or_cut_off_but_not_if_it_is_only_unused() {
        let long = Duration::from_secs(3);
        assert_eq!(slow_with(long, 1), [1]);
        assert_eq!(slow_with(Duration::MAX, 0), [1]);
        assert_eq!(slow_with(long, 0), [0; 0]);
    }

    /// The verdict after half a second in which routing spares rail 1. That carries a tenth of what rail 0 does, for
    /// only so many of 15 neighbours, and its frames take so many times as long.
    fn slow_while_spared(guests: u32, times: f64) -> Vec<Rail> {
        let (mut nics, names) = (Nics::new(2, true), Names::default());
        for sample in 1..=50 {
            let moved = [300_000, 30_000].map(|bytes| bytes * u64::from(sample));
            let to = |host, rail: Rail| {
                let (users, round_trip_s) = [(15, 0.01), (guests, 0.01 * times)][rail];
                let delivered = if host <= users { moved[rail] / u64::from(users) } else { 0 };
                let totals =
                    LaneTotals { delivered, byte_seconds: delivered as f64 * round_trip_s };
                LaneReading { host, totals, ..lane(rail, TOOK * sample, 0, delivered.min(1)) }
            };
            let lanes = Vec::from_iter((1..=15).flat_map(|host| [to(host, 0), to(host, 1)]));
            let readings = (0..2).map(|rail| NicReading {
                moved: [moved[rail]; 2],
                line: 3e7,
                best_line: 3e7,
                is_used: true,
                is_spared: rail == 1,
            });
            nics.sample(TOOK * sample, TOOK, Who { me: 0, names: &names }, readings, &lanes);
        }
        nics.slow().collect()
    }

    #[test]
    fn a_spared_nic_is_named_though_few_neighbours_use_it_and_its_queue_is_short() {
        assert_eq!(slow_while_spared(5, 3.0), [1]);
        assert_eq!(slow_while_spared(5, 1.2), [1]);
    }

    #[test]
    fn a_spared_nic_is_not_named_if_its_frames_are_prompt_or_on_the_word_of_three() {
        assert_eq!(slow_while_spared(5, 0.9), [0; 0]);
        assert_eq!(slow_while_spared(3, 3.0), [0; 0]);
    }

    /// The proven speed of a suspected host after ten seconds. Each NIC has its rail's rate, and the rate that it
    /// moves at, in MB/s. Frames queue at those that move less than 100.
    fn proven_speed(are_listed: bool, rates: &[(f32, u64)]) -> f32 {
        let (mut nics, names) = (Nics::new(rates.len(), are_listed), Names::default());
        nics.set_suspected(true);
        for sample in 1..=1000 {
            let used = rates.iter().enumerate().filter(|(_, (line, _))| *line > 0.0);
            let lanes = Vec::from_iter(used.map(|(rail, &(_, rate))| {
                let in_flight = rate * if rate < 100 { 100_000 } else { 1000 };
                lane(rail, TOOK * sample, rate * 10_000 * u64::from(sample), in_flight)
            }));
            let readings = rates.iter().map(|&(line, rate)| NicReading {
                moved: [rate * 10_000 * u64::from(sample); 2],
                line: 1e6 * line,
                best_line: 1e6 * line,
                is_used: line > 0.0,
                is_spared: false,
            });
            nics.sample(TOOK * sample, TOOK, Who { me: 0, names: &names }, readings, &lanes);
        }
        nics.proven_speed()
    }

    #[test]
    fn rails_that_are_slow_on_every_host_prove_nothing_against_one() {
        assert!(proven_speed(true, &[(100.0, 100), (10.0, 10), (10.0, 10), (10.0, 10)]) > 0.99);
    }

    #[test]
    fn a_rail_that_has_yet_to_show_its_rate_counts_in_full() {
        assert!(proven_speed(true, &[(120.0, 120), (300.0, 3)]) > 0.5);
    }

    #[test]
    fn unused_and_minor_nics_do_not_make_up_for_a_slow_one() {
        assert!(proven_speed(false, &[(100.0, 10), (0.0, 0)]) < 0.11);
        assert!(proven_speed(false, &[(100.0, 10), (1.0, 1)]) < 0.11);
    }
}
