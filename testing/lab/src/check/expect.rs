//! What a scenario's `expect` asks for, beyond the promises.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, Round, Rule};
use crate::record::FaultInterval;
use crate::scenario::{Expect, Fault};
use crate::show::list;

/// A rank whose fault ended this long before the last step must be in that step.
const COMEBACK_S: f64 = 5.0;
/// With followers, a replica that calls this long after the first may be left out.
const LEAST_GRACE_S: f64 = 0.2;

/// A fault that allows one rank to be missing from steps, until that rank has been seen in a step
/// again.
struct Exemption<'a> {
    rank: usize,
    interval: &'a FaultInterval,
    back: bool,
}

impl<'a> Checker<'a> {
    pub(super) fn expectations(&mut self, rounds: &[Round]) {
        for incident in &self.record.incidents {
            self.flag(Rule::Expected, incident.clone());
        }
        let mut exemptions = self.exemptions();
        let mut touched: BTreeSet<_> = exemptions.iter().map(|exemption| exemption.rank).collect();
        if self.scenario.expect == Expect::All {
            exemptions.clear();
            touched = self.killed_in_transactions();
        }
        if self.has_followers() {
            let missing = self.record.commits.iter().map(|it| &self.record.rank_lists[it.missing]);
            touched.extend(missing.flatten());
        }
        let all = self.record.steps * self.scenario.buckets;
        let due = if self.scenario.expect == Expect::Stall { self.stall(rounds) } else { all };
        self.stops(rounds, &touched);
        self.completed(rounds, due, &touched);
        self.members(rounds, &mut exemptions);
        if self.scenario.expect == Expect::Survivors {
            self.came_back(rounds, &exemptions);
        }
    }

    /// Any replica may then be out for a while, since a busy machine can make it late. `members` checks that it was.
    fn has_followers(&self) -> bool {
        let scenario = self.scenario;
        scenario.transactions && scenario.followers && scenario.max_missing >= scenario.groups()
    }

    /// Whether some rank of this one's replica had not called the step within the least grace.
    fn was_late(&self, rank: usize, number: u64, rounds: &[Round]) -> bool {
        let rounds = &rounds[rounds.partition_point(|it| it.number < number)..];
        let rounds = rounds.iter().take_while(|it| it.number == number);
        let due =
            rounds.clone().map(Round::first_called).fold(f64::INFINITY, f64::min) + LEAST_GRACE_S;
        let in_time = |mate| {
            rounds.clone().flat_map(|it| &it.calls).any(|it| it.rank == mate && it.called <= due)
        };
        !self.scenario.with_replicas(&[rank]).into_iter().all(in_time)
    }

    fn exemptions(&self) -> Vec<Exemption<'a>> {
        let of = |interval: &'a FaultInterval| {
            let ranks = self.scenario.events[interval.event].fault.touches(self.scenario);
            self.scenario.with_replicas(&ranks).into_iter().map(move |rank| Exemption {
                rank,
                interval,
                back: false,
            })
        };
        self.record
            .intervals
            .iter()
            .filter(|interval| !self.is_brief_pause(interval))
            .flat_map(of)
            .collect()
    }

    /// A rank that dies after its vote is in that iteration, but never tells of it.
    fn killed_in_transactions(&self) -> BTreeSet<usize> {
        let faults = self
            .record
            .intervals
            .iter()
            .map(|interval| &self.scenario.events[interval.event].fault);
        let kills = faults.filter(|fault| fault.kills() && self.scenario.transactions);
        kills.flat_map(|fault| fault.touches(self.scenario)).collect()
    }

    /// A pause that is much shorter than `patience` doesn't allow a rank to be missing.
    fn is_brief_pause(&self, interval: &FaultInterval) -> bool {
        let fault = &self.scenario.events[interval.event].fault;
        let of_event = self.record.intervals.iter().filter(|other| other.event == interval.event);
        let length_s: f64 = of_event.map(|other| other.until - other.from).sum();
        matches!(fault, Fault::PauseRank { .. } | Fault::PauseHost { .. })
            && length_s < self.scenario.patience_s / 2.0
    }

    /// The first `due` steps complete, on every rank that no fault touched and without an error.
    fn completed(&mut self, rounds: &[Round], due: u64, touched: &BTreeSet<usize>) {
        let done = rounds.iter().filter(|r| r.number < due && r.first_returned().is_finite());
        let done = done.count() as u64 / self.scenario.groups() as u64;
        if done < due {
            self.flag(Rule::Expected, format!("only {done} of {due} steps completed"));
        }
        let mut answered = vec![0; self.scenario.world_size()];
        let mut errors = BTreeMap::<_, (&str, Vec<_>)>::new();
        for call in self.record.calls.iter().filter(|call| call.number < due) {
            answered[call.rank] += u64::from(call.answer.is_some());
            // All ranks make the same calls, so no fault can make them differ.
            let is_exempt = |error: &str| touched.contains(&call.rank) && error != "Mismatch";
            if let Some(failure) = call.failure.as_ref().filter(|it| !is_exempt(&it.error)) {
                let alike = errors.entry((call.number, &failure.error));
                alike.or_insert((&failure.message, Vec::new())).1.push(call.rank);
            }
        }
        for ((number, error), (message, ranks)) in errors {
            let detail = format!("step {number}, ranks {}: {error}: {message}", list(&ranks));
            self.flag(Rule::Expected, detail);
        }
        let is_short = |rank: &usize| !touched.contains(rank) && answered[*rank] < done;
        let short: Vec<_> = (0..answered.len()).filter(is_short).collect();
        if !short.is_empty() {
            self.flag(Rule::Expected, format!("ranks {} missed completed steps", list(&short)));
        }
    }

    /// No rank is left out of a step, unless a fault has struck it and it hasn't come back since.
    fn members(&mut self, rounds: &[Round], exemptions: &mut [Exemption]) {
        let mut reported = BTreeSet::new();
        for round in rounds {
            let Some(members) = round.members(self.record) else { continue };
            let (called, returned) = (round.first_called(), round.first_returned());
            let mut absent = self.scenario.layout(round.group).concat();
            absent.retain(|rank| members.binary_search(rank).is_err());
            for exemption in exemptions.iter_mut().filter(|exemption| !exemption.back) {
                if exemption.interval.from - exemption.interval.overdue_s <= returned {
                    absent.retain(|&rank| rank != exemption.rank);
                }
                // A suspicion raised during the fault may take `patience` to run its course.
                exemption.back = called > exemption.interval.until + self.scenario.patience_s + 1.0
                    && members.binary_search(&exemption.rank).is_ok();
            }
            absent.retain(|&rank| {
                !(self.has_followers() && self.was_late(rank, round.number, rounds))
            });
            absent.retain(|&rank| reported.insert(rank));
            if !absent.is_empty() {
                let (step, ranks) = (round.number, list(&absent));
                self.flag(Rule::Expected, format!("step {step} lacks healthy ranks {ranks}"));
            }
        }
    }

    fn came_back(&mut self, rounds: &[Round], exemptions: &[Exemption]) {
        let last = rounds.iter().rfind(|round| round.members(self.record).is_some());
        let Some(round) = last else { return };
        let groups = rounds.iter().filter(|other| other.number == round.number);
        let members: BTreeSet<_> =
            groups.filter_map(|it| it.members(self.record)).flatten().collect();
        let cannot = |rank: usize| {
            let too_late = round.first_called() - COMEBACK_S;
            exemptions
                .iter()
                .any(|exemption| exemption.rank == rank && exemption.interval.until > too_late)
        };
        let mut absent: Vec<_> = exemptions.iter().map(|exemption| exemption.rank).collect();
        absent.retain(|&rank| !members.contains(&rank) && !cannot(rank));
        // A follower that has come back may be late again.
        let is_back = |it: &Exemption| {
            let mut commits = self.record.commits.iter();
            self.has_followers()
                && commits.any(|own| own.rank == it.rank && own.voted > it.interval.until)
        };
        absent.retain(|&rank| !exemptions.iter().filter(|it| it.rank == rank).all(is_back));
        if !absent.is_empty() {
            self.flag(Rule::Expected, format!("ranks {} never came back", list(&absent)));
        }
    }

    /// Checks that nothing completes once too many ranks are lost for good, and that the others
    /// are told. Returns how many steps had to complete before that.
    fn stall(&mut self, rounds: &[Round]) -> u64 {
        let mut lost = BTreeSet::new();
        let mut lasting = self.exemptions().into_iter().filter(|e| e.interval.until.is_infinite());
        let fatal = lasting.find(|e| lost.insert(e.rank) && lost.len() > self.scenario.max_missing);
        let Some(passed) = fatal.map(|exemption| exemption.interval.from) else {
            self.flag(Rule::Expected, "the run ended before `max_missing` was passed".into());
            return self.record.steps * self.scenario.buckets;
        };
        let completed = |round: &&Round| round.first_returned().is_finite();
        if let Some(round) = rounds.iter().filter(completed).find(|r| r.first_called() > passed) {
            let detail = format!("step {} began and completed beyond the limit", round.number);
            self.flag(Rule::NothingPartial, detail);
        }
        if !self.record.calls.iter().any(|c| c.failure.as_ref().is_some_and(|f| f.at > passed)) {
            self.flag(Rule::Expected, "no rank got an error when the limit was passed".into());
        }
        // The step in flight at that moment may go either way.
        let begun = rounds.iter().filter(|round| round.first_called() <= passed);
        let in_flight = begun.map(|round| round.number / self.scenario.buckets).max();
        in_flight.unwrap_or(0) * self.scenario.buckets
    }
}
