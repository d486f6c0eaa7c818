//! Which of this host's NICs the plugin for NCCL has found slow.
//!
//! The plugin judges paths, and a path has a NIC at each end. The one to blame is avoided by connections and carries
//! nothing else, while the NIC at the other end goes on working with other peers.

use super::verdict::{Change, History, Verdict};
use crate::Time;
use crate::wire::status::{HostReport, NicFinding, SlowInterval};

/// The readings in a row that change a verdict.
const READINGS: f32 = 3.0;

/// What the plugin's ranks on this host have done with one NIC.
#[derive(Clone, Debug, Default)]
pub struct NcclReading {
    /// The wrapped plugin's name for it.
    pub name: String,
    /// The bytes in and out.
    pub moved: [u64; 2],
    /// Grows while any connection that NCCL has put on this NIC goes round it.
    pub avoided: u64,
    /// What an unwell path to it was last found to move, in bytes a second.
    pub rate: f32,
    /// What it should move.
    pub expected: f32,
}

#[derive(Clone, Default)]
struct Nic {
    reading: NcclReading,
    verdict: Verdict,
    spells: u64,
}

impl Nic {
    fn finding(&self, index: usize) -> NicFinding {
        let NcclReading { rate, expected, .. } = self.reading;
        NicFinding { rail: index, rate, expected, lost_per_mille: None }
    }
}

#[derive(Default)]
pub(crate) struct NcclNics {
    nics: Vec<Nic>,
    past: History<NicFinding>,
}

impl NcclNics {
    pub fn observe(&mut self, now: Time, readings: Vec<NcclReading>) {
        self.nics.resize(readings.len(), Nic::default());
        for (index, (nic, reading)) in self.nics.iter_mut().zip(readings).enumerate() {
            let before = std::mem::replace(&mut nic.reading, reading);
            let has_moved = nic.reading.moved != before.moved;
            if !has_moved && nic.reading.avoided == before.avoided {
                continue;
            }
            let contradicts = has_moved == nic.verdict.slow_since.is_some();
            match nic.verdict.update(now, if contradicts { 1.0 / READINGS } else { -1.0 }) {
                Some(Change::Degraded) => nic.spells += 1,
                Some(Change::Recovered { began, ended }) => {
                    self.past.push(began, ended, nic.finding(index));
                }
                None => {}
            }
        }
    }

    /// Lists these NICs after the agent's own, so that the status and the metrics cover them with no more ado.
    pub fn add_to(&self, now: Time, mut report: HostReport) -> HostReport {
        let first = report.counts.len();
        for nic in &self.nics {
            report.names.nics.push(format!("nccl:{}", nic.reading.name));
            report.counts.push((nic.reading.moved, nic.spells));
        }
        let present = self.nics.iter().enumerate().filter_map(|(index, nic)| {
            Some((nic.finding(index), SlowInterval::at(now, nic.verdict.slow_since?, None)))
        });
        for (finding, spell) in present.chain(self.past.intervals(now)) {
            report.slow_nics.push((NicFinding { rail: first + finding.rail, ..finding }, spell));
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_avoided_nic_that_carries_nothing_is_blamed_until_it_carries_again() {
        let mut nics = NcclNics::default();
        let mut slow_at = |second: u64| {
            let counts = [(second, second), (second.max(6), second), (0, 0)];
            let reading =
                |(moved, avoided)| NcclReading { moved: [moved; 2], avoided, ..Default::default() };
            nics.observe(Time::from_secs(second), counts.map(reading).into());
            let report = nics.add_to(Time::from_secs(second), HostReport::default());
            let slow = report.slow_nics.iter().filter(|(_, spell)| spell.ended_s_ago.is_none());
            String::from_iter(slow.map(|(finding, _)| finding.rail.to_string()))
        };
        let verdicts = Vec::from_iter((1..=9).map(&mut slow_at));
        assert_eq!(verdicts, ["", "", "", "1", "1", "1", "1", "1", ""]);
    }
}
