//! The answer to an operator's question.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::roster::LastSeen;
use super::{Hardware, HostReport, Names};
use crate::view::View;
use crate::{Host, Rail, Seat, Stall};

impl Names {
    pub(super) fn nic(&self, rail: Rail) -> &str {
        self.nics.get(rail).map_or("?", String::as_str)
    }

    pub(super) fn hardware(&self, rail: Rail) -> Hardware {
        self.hardware.get(rail).cloned().unwrap_or_default()
    }
}

/// As a remark to end a line with, or nothing if there is no address.
impl std::fmt::Display for Hardware {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (&self.mac, &self.pci) {
            (Some(mac), Some(pci)) => write!(f, " (MAC {mac}, PCI {pci})"),
            (Some(mac), None) => write!(f, " (MAC {mac})"),
            (None, Some(pci)) => write!(f, " (PCI {pci})"),
            (None, None) => Ok(()),
        }
    }
}

/// Whom a question is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// Only the host that is asked, which sends no message for it.
    Host,
    /// Every host.
    Job,
}

/// All that the host that was asked could learn. [`super::Status::from`] makes sense of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    pub(crate) scope: Scope,
    pub(crate) view: Option<Arc<View>>,
    /// Why this host is not in a running job, if it isn't.
    pub(crate) problem: Option<String>,
    pub(crate) stall: Option<Stall>,
    pub(crate) spares: Vec<Seat>,
    pub(crate) reports: Vec<HostReport>,
    /// What this host remembers of those that sent no report.
    pub(crate) absent: BTreeMap<Host, LastSeen>,
}
