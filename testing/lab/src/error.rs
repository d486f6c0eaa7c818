use std::fmt::Display;

use serde::{Deserialize, Serialize};

/// Why the lab could not run a scenario. A scenario that runs and fails is not an error.
#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The scenario makes no sense.
    #[error("bad scenario: {0}")]
    Scenario(String),
    /// The kernel would not give the lab namespaces of its own.
    #[error(
        "cannot make namespaces: {0}\nThe lab needs root, or unprivileged user namespaces: check \
         the sysctls user.max_user_namespaces and kernel.apparmor_restrict_unprivileged_userns. \
         A container needs --privileged."
    )]
    Namespaces(String),
    /// The test network could not be built or changed.
    #[error(
        "cannot shape the network: {0}\nThe lab needs iproute2 (nftables too, for lost packets \
         and links that hash), and a kernel with veth, bridge, sch_tbf and sch_htb."
    )]
    Network(String),
    /// Anything else that the operating system refused.
    #[error("{0}")]
    System(String),
}

pub type Result<T> = std::result::Result<T, Error>;

/// Says what the lab was doing when a call failed.
pub trait Context<T>: Sized {
    fn explain(self, kind: fn(String) -> Error, what: impl Display) -> Result<T>;

    fn context(self, what: impl Display) -> Result<T> {
        self.explain(Error::System, what)
    }
}

impl<T, E: Display> Context<T> for std::result::Result<T, E> {
    fn explain(self, kind: fn(String) -> Error, what: impl Display) -> Result<T> {
        self.map_err(|cause| kind(format!("{what}: {cause}")))
    }
}
