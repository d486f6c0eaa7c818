//! Asking the agent what a wait is held up by, so that its timeout can name the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Fault, GroupId, Time};

/// The agent is asked this long before a deadline.
pub(super) const ASK_AHEAD: Duration = Duration::from_millis(50);
/// An agent that takes longer than this to reply counts as frozen.
pub(super) const REPLY_WITHIN: Duration = Duration::from_millis(500);

pub(super) enum Verdict {
    WaitUntil(Time),
    AskAndWaitUntil(Time),
    /// The time is up, for this reason.
    Stuck(Fault),
    /// The time is up, and so is that for the agent's reply.
    AgentSilent,
}

#[derive(Default)]
pub(super) struct Inquiries {
    /// When the agent was last asked about each group, and what it said. All waits in a group share one question.
    asked: BTreeMap<GroupId, (Time, Option<Fault>)>,
    is_agent_silent: bool,
}

impl Inquiries {
    /// What to do about a wait in `group`.
    pub fn check(&mut self, now: Time, group: GroupId, deadline: Time) -> Verdict {
        let ask_at = deadline.saturating_sub(ASK_AHEAD);
        if now < ask_at {
            return Verdict::WaitUntil(ask_at);
        }
        match self.asked.get(&group) {
            Some(&(asked, None)) => {
                let end = deadline.max(asked + REPLY_WITHIN);
                self.is_agent_silent |= now >= end;
                if now < end { Verdict::WaitUntil(end) } else { Verdict::AgentSilent }
            }
            Some((asked, Some(fault))) if *asked >= ask_at => {
                if now < deadline {
                    Verdict::WaitUntil(deadline)
                } else {
                    Verdict::Stuck(fault.clone())
                }
            }
            _ => {
                self.asked.insert(group, (now, None));
                Verdict::AskAndWaitUntil(now + ASK_AHEAD)
            }
        }
    }

    /// Whether the agent has been found frozen, and has said nothing since.
    pub fn is_agent_silent(&self) -> bool {
        self.is_agent_silent
    }

    /// The agent has said anything at all.
    pub fn handle_word(&mut self) {
        self.is_agent_silent = false;
    }

    pub fn handle_reason(&mut self, group: GroupId, fault: Fault) {
        if let Some((_, reason)) = self.asked.get_mut(&group) {
            *reason = Some(fault);
        }
    }

    /// A new agent owes no reply.
    pub fn handle_new_agent(&mut self) {
        self.asked.clear();
    }

    /// Returns whether the agent had been asked about this group.
    pub fn forget(&mut self, group: GroupId) -> bool {
        self.asked.remove(&group).is_some()
    }
}
