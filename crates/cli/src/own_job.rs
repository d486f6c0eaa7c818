//! For the commands that run as the ranks of a job: joining it, and asking its agents what they have seen.

use driftsum::{Communicator, Options};
use driftsum_agent::status::{Contact, HostNics};
use driftsum_ipc::variables::given;
use driftsum_protocol::Host;

/// The launcher's settings, with this executable as the agent.
pub fn options() -> anyhow::Result<Options> {
    let agent = [std::env::current_exe()?.into_os_string(), "agent".into()];
    let options = Options::new().agent_command(agent).checkpoints("");
    // Small whole numbers shrink far more than gradients do, which would flatter the network.
    Ok(if given("DRIFTSUM_COMPRESS").is_none() { options.compress("off") } else { options })
}

/// This rank's host, and whether it is the first rank there.
pub fn place(comm: &Communicator) -> (Host, bool) {
    let mut hosts = (0..).zip(comm.layout());
    let (host, ranks) = hosts.find(|(_, it)| it.contains(&comm.rank())).expect("each has a host");
    (host, ranks[0] == comm.rank())
}

/// This rank's agent, as an operator reaches it. The job was joined with `options`.
pub fn agent(comm: &Communicator, options: &Options) -> anyhow::Result<(Contact, HostNics)> {
    let (agent, _) = options.agent_in(&given)?;
    Ok(Contact::of_host(place(comm).0, agent.port, &agent.token)?)
}
