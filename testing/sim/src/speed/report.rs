//! The figures of a simulated scenario, defined as the lab defines them.

use std::fmt;
use std::time::Duration;

use driftsum_lab::Floors;
use driftsum_protocol::record::HostRecord;
use driftsum_protocol::{Epoch, Time};

use super::Account;

/// One step of a scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct Timed {
    /// Its number.
    pub step: u64,
    /// The first rank's call.
    pub began: Time,
    /// From then to the last member's call.
    pub spread_s: f64,
    /// From the last member's call to the slowest member's return.
    pub wait_s: f64,
    /// The least that any exact all-reduce could have waited.
    pub floors: Floors,
    /// The least that has to cross the network.
    pub ideal_bytes: u64,
    /// How many ranks it lacked.
    pub missing: usize,
    /// The latest view when it ended.
    pub epoch: Epoch,
    /// The most control packets that any host sent and received since the step before.
    pub control: u64,
    /// Where its time went, if that was asked for.
    pub account: Option<Account>,
}

impl Timed {
    /// Goes above the lines that steps print as.
    pub const HEADING: &str =
        " step   began s     wait ms    floor ms   ratio   tight   blind  missing  view  control";
}

impl fmt::Display for Timed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timed { step, wait_s, floors, missing, epoch, control, .. } = self;
        let (began, wait, floor) = (self.began.as_secs_f64(), wait_s * 1e3, floors.physical * 1e3);
        write!(f, "{step:5} {began:9.3} {wait:11.3} {floor:11.3} {:7.3}", wait / floor)?;
        write!(f, " {:7.3} {:7.3}", wait_s / floors.tight, wait_s / floors.blind)?;
        write!(f, " {missing:8} {epoch:5} {control:8}")
    }
}

/// What came of a scenario.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// The steps that completed.
    pub steps: Vec<Timed>,
    /// Why the rest did not.
    pub stopped: Option<String>,
    /// From the launch until the first rank was told that the job runs.
    pub start_up: Duration,
    /// The most control packets that any host sent and received before the first step.
    pub start_up_control: u64,
    /// Bytes that left a NIC, headers included.
    pub wire_bytes: u64,
    /// Those of them that left their rack or site.
    pub crossed_bytes: u64,
    /// Packets with a payload.
    pub frames: u64,
    /// Packets with nothing but a lane's acknowledgements.
    pub acks: u64,
    /// Segments that found a queue full.
    pub overflows: u64,
    /// Bytes that entered NICs shared with another job, during waits: the job's own, and the other's.
    pub shared_bytes: [u64; 2],
    /// The bytes that the most starved host sent in the whole run, over the mean of all hosts.
    pub starved_sent: Option<f64>,
    /// The live agents' own records of the steps. Empty unless steps are accounted for.
    pub records: Vec<HostRecord>,
}

impl Report {
    /// The first step is not timed, unless it is the only one.
    fn timed(&self) -> &[Timed] {
        &self.steps[usize::from(self.steps.len() > 1)..]
    }

    /// The mean wait over the mean floor.
    pub fn ratio(&self) -> f64 {
        self.ratios(|floors| floors.physical).0
    }

    /// That for any of the floors, and the worst step's.
    fn ratios(&self, floor: fn(&Floors) -> f64) -> (f64, f64) {
        let steps = || self.timed().iter().map(|step| (step.wait_s, floor(&step.floors)));
        let (waits, floors) = steps().fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        (waits / floors, steps().map(|(wait, floor)| wait / floor).fold(f64::NAN, f64::max))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { start_up, start_up_control, frames, acks, overflows, .. } = self;
        writeln!(
            f,
            "start-up {start_up:.1?}, with {start_up_control} control packets on the busiest host"
        )?;
        writeln!(f, "{frames} frames, {acks} acks, {overflows} queue overflows")?;
        let [ours, theirs] = self.shared_bytes;
        if theirs > 0 {
            let share = ours as f64 / (ours + theirs) as f64;
            writeln!(f, "shares: ours {share:.2}, theirs {:.2}", 1.0 - share)?;
        }
        if let Some(share) = self.starved_sent {
            writeln!(f, "the most starved host sent {share:.2} x the mean host's bytes")?;
        }
        if let Some(why) = &self.stopped {
            writeln!(f, "stopped: {why}")?;
        }
        let timed = self.timed();
        let wait_ms = timed.iter().map(|step| step.wait_s * 1e3).sum::<f64>() / timed.len() as f64;
        for (name, (ratio, worst)) in
            [("tight", self.ratios(|it| it.tight)), ("blind", self.ratios(|it| it.blind))]
        {
            writeln!(f, "over the {name} floor {ratio:.3}, and at worst {worst:.3}")?;
        }
        let ideal_bytes: u64 = self.steps.iter().map(|step| step.ideal_bytes).sum();
        let (ratio, worst) = self.ratios(|floors| floors.physical);
        let bytes = self.wire_bytes as f64 / ideal_bytes as f64;
        write!(f, "simulated: mean wait {wait_ms:.3} ms, {ratio:.3} x the floor, ")?;
        write!(f, "worst step {worst:.3}, bytes {bytes:.3} x the ideal")
    }
}
