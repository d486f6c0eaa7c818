//! Logs what a slow start-up is waiting for, long before it times out, and in the end which NICs were chosen.

use std::time::Duration;

use driftsum_ipc::{Options, REPORT_START_AFTER};
use driftsum_protocol::{Fault, Time};

use crate::net::{Diagnosis, NetworkSetup};

/// Each report comes this many times later than the last, so that a long wait doesn't fill the log.
const BACKOFF: u32 = 4;

pub struct StartReport {
    job: String,
    began: Time,
    /// When the next report is due, counted from `began`. Nothing once the job runs.
    after: Option<Duration>,
    /// The chosen NICs in words, until they have been logged.
    nics: Option<String>,
}

impl StartReport {
    pub fn new(now: Time, options: &Options, setup: &NetworkSetup) -> StartReport {
        let rails = setup.names.nics.iter().zip(setup.me.rails.iter());
        let rails =
            Vec::from_iter(rails.map(|(name, address)| format!("{name} ({})", address.ip())));
        let nics = Some(format!("{} uses the NICs {}", setup.names.host, rails.join(", ")));
        StartReport {
            job: options.token.job().into(),
            began: now,
            after: Some(REPORT_START_AFTER),
            nics,
        }
    }

    /// Logs the chosen NICs, once. When they are chosen no rank is connected yet, so the line would be lost.
    pub fn log_nics(&mut self) {
        if let Some(nics) = self.nics.take() {
            tracing::info!("{nics}");
        }
    }

    /// Counts the start-up from now.
    pub fn begin(&mut self, now: Time) {
        (self.began, self.after) = (now, Some(REPORT_START_AFTER));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.after.map(|after| self.began + after)
    }

    /// If a report is due, logs the fault that `trouble` returns. That is `None` once this host has joined the job.
    pub fn poll(
        &mut self,
        now: Time,
        trouble: impl FnOnce() -> Option<Fault>,
        diagnosis: &Diagnosis,
    ) {
        let Some(after) = self.after.take_if(|after| self.began + *after <= now) else { return };
        let Some(fault) = trouble() else { return };
        tracing::warn!("still starting after {after:?}: {}", self.explain(fault, diagnosis));
        self.after = after.checked_mul(BACKOFF);
    }

    /// Adds the likely cause to a fault of start-up. The node knows who is absent, but only the network knows why.
    pub fn explain(&self, fault: Fault, diagnosis: &Diagnosis) -> Fault {
        let absent = match &fault {
            Fault::NeverCame { absent } => absent.clone(),
            Fault::NoSeed { .. } => Default::default(),
            _ => return fault,
        };
        let (cause, job) = (diagnosis.describe(), &self.job);
        let text = format!("{fault}. Likely cause: {cause}. This job's name is {job:?}");
        Fault::NotStarted { text, absent }
    }
}
