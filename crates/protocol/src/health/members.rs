//! Logs changes of members. Only the first host that was there before and after one does, so a job says it once.

use std::time::Duration;

use crate::view::View;
use crate::{Host, Rank, Ranks, Time};

/// Where ranks follow, a late one leaves and returns at little cost, and some may do so in every iteration. So the changes
/// within this time of a line get one line together.
const QUIET: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct MemberLog {
    /// Every host keeps these, since any may be the one to speak.
    quiet_until: Option<Time>,
    untold_changes: u32,
    /// The ranks that have left in those.
    leavers: crate::Bits,
}

impl MemberLog {
    /// `follows`: the job's ranks catch up by themselves.
    pub fn handle_view(&mut self, now: Time, me: Option<Host>, views: [&View; 2], follows: bool) {
        if let Some(line) = self.line_for(now, me, views, follows) {
            tracing::warn!("{line}");
        }
    }

    /// Sums up the changes that were not told, once that is due. It sets no timer, since an agent wakes every few seconds.
    pub fn catch_up(&mut self, now: Time, me: Host, view: &View) {
        if let Some(line) = self.summary(now, me, view) {
            tracing::warn!("{line}");
        }
    }

    fn line_for(
        &mut self,
        now: Time,
        me: Option<Host>,
        [old, new]: [&View; 2],
        follows: bool,
    ) -> Option<String> {
        let changed =
            |rank: &u32| old.members.get(*rank as usize) != new.members.get(*rank as usize);
        let ranks = || 0..new.members.len() as Rank;
        let left = Ranks::from_iter(ranks().filter(changed).filter(|&rank| old.has(rank)));
        let joined = Ranks::from_iter(ranks().filter(changed).filter(|&rank| new.has(rank)));
        let change = match (left.0.is_empty(), joined.0.is_empty()) {
            (true, true) => return None,
            (false, true) => format!("{left} left"),
            (true, false) => format!("{joined} joined"),
            (false, false) => format!("{left} left, {joined} joined"),
        };
        // A change that stops the job is never routine.
        let is_routine = follows && new.replicas.iter().all(|it| !it.is_stalled());
        if is_routine && self.quiet_until.is_some() {
            self.untold_changes += 1;
            self.leavers.merge(&left.0.into_iter().collect());
            return None;
        }
        self.quiet_until = self.quiet_until.or(is_routine.then_some(now + QUIET));
        let stayed = ranks().find(|rank| new.has(*rank) && !changed(rank))?;
        (Some(new.layout.home(stayed)) == me)
            .then(|| format!("members changed: {change}; {}", tally(new)))
    }

    fn summary(&mut self, now: Time, me: Host, view: &View) -> Option<String> {
        self.quiet_until.take_if(|until| now >= *until)?;
        let MemberLog { untold_changes: changes @ 1.., leavers, .. } = std::mem::take(self) else {
            return None;
        };
        self.quiet_until = Some(now + QUIET);
        let ranks = || 0..view.members.len() as Rank;
        ranks().find(|&rank| view.has(rank)).filter(|&first| view.layout.home(first) == me)?;
        let times = if changes == 1 { "once more".into() } else { format!("{changes} more times") };
        let mut line = format!("members changed {times} in {} s: {}", QUIET.as_secs(), tally(view));
        let back = Ranks::from_iter(leavers.iter().filter(|&rank| view.has(rank)));
        let missing = Ranks::from_iter(ranks().filter(|&rank| !view.has(rank)));
        for (ranks, words) in [(back, "left and came back"), (missing, "missing")] {
            if !ranks.0.is_empty() {
                line += &format!("; {ranks} {words}");
            }
        }
        Some(line)
    }
}

fn tally(view: &View) -> String {
    let (members, all) = (view.members.iter().flatten().count(), view.members.len());
    format!("{members} of {all} are in epoch {}", view.epoch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AgentId, Incarnation, PeerAddress};

    /// What the first host logs as these ranks are missing in turn, for 20 s each.
    fn lines(follows: bool, missing: &[Option<Rank>]) -> Vec<String> {
        let rails = [([127, 0, 0, 1], 1).into()].into();
        let address = PeerAddress { id: AgentId(1), rack: None, order: Default::default(), rails };
        let first = View::first(&[(&address, &[0, 1, 2].map(|it| (it, Incarnation(1))))]).unwrap();
        let (mut log, mut old, mut lines) = (MemberLog::default(), first.clone(), Vec::new());
        for (epoch, rank) in (1..).zip(missing) {
            let (now, mut new) = (epoch * Duration::from_secs(20), View { epoch, ..first.clone() });
            rank.inspect(|&rank| new.members[rank as usize] = None);
            lines.extend(log.line_for(now, Some(0), [&old, &new], follows));
            lines.extend(log.summary(now, 0, &new));
            old = new;
        }
        lines
    }

    #[test]
    fn a_job_whose_ranks_follow_logs_a_line_a_minute_and_names_all_who_were_out() {
        let missing = [Some(1), None, Some(2), Some(1), Some(1), Some(1), Some(1), None];
        assert_eq!(
            lines(true, &missing),
            [
                "members changed: rank 1 left; 2 of 3 are in epoch 1",
                "members changed 3 more times in 60 s: 2 of 3 are in epoch 4; rank 2 left and came \
                 back; rank 1 missing",
                "members changed: rank 1 joined; 3 of 3 are in epoch 8",
            ]
        );
        assert_eq!(lines(false, &missing).len(), 5);
    }
}
