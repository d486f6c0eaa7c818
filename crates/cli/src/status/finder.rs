//! Finds an agent of the job that the user means.

use anyhow::Context;
use driftsum_agent::status::Contact;
use driftsum_ipc::{Token, nodelist};
use driftsum_protocol::health::{Scope, Status};

use crate::known_jobs::{self, KnownJob};
use crate::warn;

/// How many of a job's hosts are tried, in turn. Each that is down takes three seconds.
const MOST_TRIES: usize = 6;

type Answer = (Contact, Status);

/// Asks the job that the environment describes, or else the newest of this user's that answers. With `says_which`, a choice
/// among several is reported.
pub fn find(address: Option<&str>, says_which: bool) -> anyhow::Result<Answer> {
    find_within(Scope::Job, address, says_which)
}

/// The same, but the status is only of this `scope`.
pub fn find_within(
    scope: Scope,
    address: Option<&str>,
    says_which: bool,
) -> anyhow::Result<Answer> {
    ask_job(scope, address, &KnownJob::default()).or_else(|error| {
        let jobs = known_jobs::find();
        let answer = jobs.iter().find_map(|job| Some((job, ask_job(scope, address, job).ok()?)));
        let (job, answer) = answer.ok_or(error)?;
        let name = job.variable("DRIFTSUM_JOB");
        if says_which && jobs.iter().any(|other| other.variable("DRIFTSUM_JOB") != name) {
            let name = name.unwrap_or_default();
            warn(format_args!("driftsum: this is the job {name}. DRIFTSUM_JOB chooses another"));
        }
        Ok(answer)
    })
}

fn ask_job(scope: Scope, address: Option<&str>, job: &KnownJob) -> anyhow::Result<Answer> {
    let variable = |name| job.variable(name);
    let token = Token::new(variable("DRIFTSUM_TOKEN").unwrap_or_default())
        .for_job(variable("DRIFTSUM_JOB").unwrap_or_default());
    let port = variable("DRIFTSUM_PORT").map(|text| text.parse()).transpose();
    let port = port.context("DRIFTSUM_PORT is not a port")?;
    let at = |place: &str| {
        Contact::find(place, port, &token, scope).with_context(|| format!("cannot ask {place}"))
    };
    let answer = match address {
        Some(address) => at(address)?,
        None => {
            let seeds = variable("DRIFTSUM_SEEDS").unwrap_or_default();
            let seeds =
                nodelist::expand(&seeds).context("DRIFTSUM_SEEDS is not a list of hosts")?;
            spread(&seeds).fold(at("localhost"), |outcome, seed| outcome.or_else(|_| at(seed)))?
        }
    };
    // A spare can't collect reports, but it knows which hosts can.
    let (_, status) = &answer;
    if scope == Scope::Host || status.problem.is_none() || status.stall.is_some() {
        return Ok(answer);
    }
    let lines = status.hostfile.clone();
    let mut others = spread(&lines).filter_map(|line| at(line).ok());
    Ok(others.find(|(_, status)| status.problem.is_none()).unwrap_or(answer))
}

/// A few of the hosts, from all over the list, since neighbours tend to fail together.
fn spread(hosts: &[String]) -> impl Iterator<Item = &str> {
    hosts.iter().step_by(hosts.len().div_ceil(MOST_TRIES).max(1)).map(String::as_str)
}
