//! What this host remembers of the others, so that it can name one that no longer answers.
//!
//! A view has addresses but no names, and forgets the address of a host that has gone. Names come only with reports.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::HostReport;
use crate::Host;
use crate::view::View;

/// The last agent that held a position in the layout.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastSeen {
    /// Set if it has answered an inquiry of this host.
    pub name: Option<String>,
    /// Set once it has left the view.
    pub address: Option<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct Roster {
    hosts: BTreeMap<Host, LastSeen>,
}

impl Roster {
    pub fn handle_view(&mut self, old: &View, new: &View) {
        for (host, agents) in (0..).zip(old.agents.iter().zip(&new.agents)) {
            match agents {
                (Some(gone), None) => {
                    self.hosts.entry(host).or_default().address = gone.rails.first().copied();
                }
                // The new agent may be on a spare machine.
                (before, Some(now)) if before.as_ref().is_none_or(|it| it.id != now.id) => {
                    self.hosts.remove(&host);
                }
                _ => {}
            }
        }
    }

    /// Notes the names in an inquiry's reports, and returns what is known of the hosts that sent none.
    pub fn handle_reports(&mut self, reports: &[HostReport]) -> BTreeMap<Host, LastSeen> {
        let mut absent = self.hosts.clone();
        for report in reports {
            absent.remove(&report.host);
            self.hosts.entry(report.host).or_default().name = Some(report.names.host.clone());
        }
        absent
    }
}
