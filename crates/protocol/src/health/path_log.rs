//! One line in the whole job for each change of a path.
//!
//! The lower end of a path logs it. But each end judges only the frames that it sends, so the higher end may be alone in
//! finding the path slow. It therefore tells the lower end, and the path counts as slow for as long as either says so.

use std::collections::{BTreeMap, VecDeque};

use super::Who;
use super::verdict::Change;
use crate::wire::status::{Message, PathFinding};
use crate::{Host, Time};

#[derive(Clone, Copy)]
enum End {
    Near,
    Far,
}

/// A path that the log has called slow.
struct Logged {
    since: Time,
    /// Whether each [`End`] still finds it slow.
    is_slow_at: [bool; 2],
}

#[derive(Default)]
pub(super) struct PathLog {
    logged: BTreeMap<Host, Logged>,
    outbox: VecDeque<(Host, Message)>,
}

impl PathLog {
    /// This host's own verdict has changed, as of the time `at`.
    pub fn handle_change(&mut self, at: Time, who: Who, finding: PathFinding, change: Change) {
        let PathFinding { peer, rates } = finding;
        let verdict = rates.filter(|_| change == Change::Degraded);
        match (rates, change) {
            (Some(_), _) if who.me < peer => self.update(at, who, peer, End::Near, verdict),
            (Some(_), _) => self.outbox.push_back((peer, Message::PathVerdict(verdict))),
            // Neither end of a dead path gets answers, so the lower end needs no telling.
            (None, _) if who.me > peer => {}
            (None, Change::Degraded) => tracing::warn!("{who}: the path to host {peer} is dead"),
            (None, Change::Recovered { began, ended }) => log_recovery(who, peer, began, ended),
        }
    }

    /// See [`Message::PathVerdict`].
    pub fn handle_far_verdict(
        &mut self,
        now: Time,
        who: Who,
        peer: Host,
        rates: Option<(f32, f32)>,
    ) {
        self.update(now, who, peer, End::Far, rates);
    }

    pub fn poll_message(&mut self) -> Option<(Host, Message)> {
        self.outbox.pop_front()
    }

    pub fn forget(&mut self, gone: impl Fn(Host) -> bool) {
        self.logged.retain(|&peer, _| !gone(peer));
    }

    /// An agent that has been replaced will never take its verdict back.
    pub fn forget_far_verdicts(&mut self, is_replaced: impl Fn(Host) -> bool) {
        self.logged.retain(|&peer, path| {
            path.is_slow_at[End::Far as usize] &= !is_replaced(peer);
            path.is_slow_at.contains(&true)
        });
    }

    fn update(&mut self, at: Time, who: Who, peer: Host, end: End, rates: Option<(f32, f32)>) {
        if let Some((rate, others)) = rates {
            let path = self.logged.entry(peer).or_insert_with(|| {
                let [rate, others] = [rate, others].map(|rate| rate * 8e-6);
                tracing::warn!(
                    "{who}: the path to host {peer} is slow: {rate:.0} Mbit/s, where others carry {others:.0}"
                );
                Logged { since: at, is_slow_at: [false; 2] }
            });
            path.is_slow_at[end as usize] = true;
        } else if let Some(path) = self.logged.get_mut(&peer) {
            path.is_slow_at[end as usize] = false;
            if !path.is_slow_at.contains(&true) {
                log_recovery(who, peer, path.since, at);
                self.logged.remove(&peer);
            }
        }
    }
}

fn log_recovery(who: Who, peer: Host, began: Time, ended: Time) {
    let lasted = ended.saturating_sub(began);
    tracing::warn!("{who}: the path to host {peer} has recovered after {lasted:.1?}");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::status::Names;

    const RECOVERED: Change = Change::Recovered { began: Time::ZERO, ended: Time::ZERO };

    /// Whether the log calls the path between hosts 0 and 1 slow, after each change of one end's verdict.
    fn logged<const N: usize>(changes: [(Host, Change); N]) -> [bool; N] {
        let (mut logs, names) = (<[PathLog; 2]>::default(), Names::default());
        let who = |me| Who { me, names: &names };
        changes.map(|(me, change)| {
            let finding = PathFinding { peer: 1 - me, rates: Some((1e6, 1e7)) };
            logs[me as usize].handle_change(Time::ZERO, who(me), finding, change);
            if let Some((0, Message::PathVerdict(rates))) = logs[1].poll_message() {
                logs[0].handle_far_verdict(Time::ZERO, who(0), 1, rates);
            }
            assert!(logs[1].logged.is_empty() && logs[0].outbox.is_empty());
            logs[0].logged.contains_key(&1)
        })
    }

    #[test]
    fn the_lower_end_logs_what_only_the_higher_end_has_found() {
        assert_eq!(logged([(1, Change::Degraded), (1, RECOVERED)]), [true, false]);
    }

    #[test]
    fn a_path_has_recovered_once_both_ends_say_so() {
        let changes =
            [(0, Change::Degraded), (1, Change::Degraded), (0, RECOVERED), (1, RECOVERED)];
        assert_eq!(logged(changes), [true, true, true, false]);
    }
}
