//! The hosts that are about to leave on purpose. This crate's `SAFETY.md` has the argument.

use serde::{Deserialize, Serialize};

use crate::types::Bits;

/// It holds for one view only: each host says it again with its report in every view change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Farewells {
    /// Nobody may count on the copies of the state that these hosts hold.
    pub leaving: Bits,
    /// Those of them that keep the job between two iterations until they have gone.
    pub pausing: Bits,
}

impl Farewells {
    /// Adds those of other hosts, and says whether any is new.
    pub(crate) fn merge(&mut self, other: &Farewells) -> bool {
        self.leaving.merge(&other.leaving) | self.pausing.merge(&other.pausing)
    }

    /// Those of these hosts.
    pub(crate) fn of(&self, hosts: &Bits) -> Farewells {
        Farewells { leaving: self.leaving.and(hosts), pausing: self.pausing.and(hosts) }
    }

    pub(crate) fn fit(&self, hosts: u32) -> bool {
        self.leaving.fits(hosts) && self.pausing.fits(hosts)
    }
}
