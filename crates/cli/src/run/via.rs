//! `driftsum run --via ssh`: one command names a launch, and starts every host's launcher.
//!
//! The process that the user has typed is the *starter*. It runs its own command line on each host, with `--started-as INDEX`.
//! Any user can read a command line, so the token and the other variables travel on standard input, in a [`Handover`]. Each byte
//! after that is a signal for the launcher. No launcher needs the starter, so the job goes on if the starter dies.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io::{self, IsTerminal, Read};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, thread};

use anyhow::{Context, ensure};
use driftsum_ipc::variables::given;
use driftsum_ipc::version;
use rustix::process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::Signals;

use super::connections::{self, Connection, NO_CONNECTION};
use super::hostfile::Host;
use super::{name, say};
use crate::known_jobs::{self, Record};

/// SIGHUP is not among them, so closing the terminal ends only the starter.
const PASSED_ON: [i32; 5] = [SIGINT, SIGTERM, SIGQUIT, SIGUSR1, SIGUSR2];

/// The line of a job's record that has its [`Surroundings`], as JSON.
const SURROUNDINGS: &str = "SURROUNDINGS";

/// Variables that describe a machine or a login, so each host keeps its own. A name that ends in `_` is a prefix.
const NOT_SENT: [&str; 14] = [
    "HOME",
    "USER",
    "LOGNAME",
    "SHELL",
    "HOSTNAME",
    "TMPDIR",
    "DISPLAY",
    "KRB5CCNAME",
    "SSH_",
    "XDG_",
    "DBUS_",
    "SLURM_",
    "DRIFTSUM_HOST",
    "DRIFTSUM_RACK",
];

/// What the starter tells each launcher.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// The hostfile as the starter has read it, so that no other host needs a copy.
    pub hosts: Vec<Host>,
    /// The token, if it is not the user's own. The launcher records it for `driftsum status`.
    pub drawn_token: Option<String>,
    /// The name or the token is new, so no host can have been in this launch before.
    pub is_new: bool,
    surroundings: Surroundings,
}

impl Handover {
    /// What a job's record needs for a repair, besides its name and token.
    pub fn for_repairs(&self) -> (&'static str, String) {
        let mut kept = self.surroundings.clone();
        kept.variables.retain(|(name, _)| name != "DRIFTSUM_TOKEN");
        (SURROUNDINGS, serde_json::to_string(&kept).expect("plain data always encodes"))
    }
}

/// Where a launch was typed. A repaired host must get the same, or its ranks would compute something else.
#[derive(Clone, Serialize, Deserialize)]
struct Surroundings {
    directory: OsString,
    variables: Vec<(OsString, OsString)>,
}

/// Starts the launchers of all `hosts`, or for a repair `only` one, and waits for them. `shell` is a command such as `ssh`.
pub fn start(
    shell: &str,
    hosts: Vec<Host>,
    only: Option<usize>,
    has_new_name: bool,
) -> anyhow::Result<ExitCode> {
    let shell = shlex::split(shell).filter(|words| !words.is_empty());
    let shell = shell.context("--via must be a command, such as `ssh` or `ssh -p 2222`")?;
    let (job, token, launch) = match only {
        None => (given("DRIFTSUM_JOB").unwrap_or_else(name::draw), name::unique(), None),
        Some(_) => job_to_repair()?,
    };
    let drawn_token = given("DRIFTSUM_TOKEN").is_none().then_some(token);
    let mut variables = BTreeMap::from_iter(env::vars_os().filter(|(name, _)| is_sent(name)));
    let mut directory = env::current_dir().context("there is no working directory")?.into();
    if let Some(launch) = launch {
        variables.retain(|name, _| name.as_bytes().starts_with(b"DRIFTSUM_"));
        variables.extend(launch.variables);
        directory = launch.directory;
    }
    variables.insert("DRIFTSUM_JOB".into(), job.clone().into());
    variables.extend(drawn_token.iter().map(|token| ("DRIFTSUM_TOKEN".into(), token.into())));
    let handover = Handover {
        hosts,
        is_new: only.is_none() && (has_new_name || drawn_token.is_some()),
        drawn_token,
        surroundings: Surroundings { directory, variables: variables.into_iter().collect() },
    };
    let record = only.is_none().then(|| announce(&job, &handover)).flatten();

    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let signals = Signals::new(PASSED_ON)?;
    let message = postcard::to_stdvec(&(version(), &handover))?;
    let program = env::current_exe()?.into_os_string();
    let open = |index: usize| {
        let words =
            ["exec".into(), program.clone(), "run".into(), format!("--started-as={index}").into()];
        let (host, line) =
            (&handover.hosts[index], quote(words.into_iter().chain(own_arguments())));
        Connection::open(&shell, host, index, &line, &message).with_context(|| {
            format!("cannot run {} for {}, so no host is started. Each takes one of `ulimit -u`'s processes", shell[0], host.address)
        })
    };
    let indices = only.map_or(0..handover.hosts.len(), |index| index..index + 1);
    let codes = Result::from_iter(indices.map(open)).map(|all| connections::follow(all, signals));
    if let Some(record) =
        record.filter(|_| !codes.as_ref().is_ok_and(|it| it.contains(&NO_CONNECTION)))
    {
        record.remove();
    }
    Ok(verdict(&codes?).into())
}

/// In a launcher that a starter has run: takes on the starter's directory and variables, and from then on its signals.
/// It must be called before any thread is started.
pub fn take_over() -> anyhow::Result<Handover> {
    ensure!(!io::stdin().is_terminal(), "--via's command must not make a terminal. Use `ssh -T`");
    let mut scratch = vec![0; 16 << 20];
    let unreadable = "the handover of `driftsum run --via` is missing. Does --via's command \
                      pass standard input on?";
    let (theirs, _): (String, _) =
        postcard::from_io((io::stdin(), &mut scratch[..])).context(unreadable)?;
    ensure!(theirs == version(), "this host runs Driftsum {}, and not {theirs}", version());
    let (handover, _): (Handover, _) =
        postcard::from_io((io::stdin(), &mut scratch[..])).context(unreadable)?;
    let directory = PathBuf::from(&handover.surroundings.directory);
    env::set_current_dir(&directory)
        .with_context(|| format!("every host needs the directory {}", directory.display()))?;
    for (name, value) in &handover.surroundings.variables {
        // SAFETY: the process has no other thread yet.
        unsafe { env::set_var(name, value) };
    }
    thread::spawn(|| {
        let numbers = io::stdin().lock().bytes().map_while(Result::ok);
        for signal in numbers.filter_map(|number| Signal::from_named_raw(number.into())) {
            let _ = kill_process(getpid(), signal);
        }
    });
    Ok(handover)
}

/// The name, the token and the surroundings of the running job that the user has named.
fn job_to_repair() -> anyhow::Result<(String, String, Option<Surroundings>)> {
    let job = given("DRIFTSUM_JOB").context(
        "--via with --host-index repairs one host of a running job. Set DRIFTSUM_JOB to the name \
         that its launch has printed",
    )?;
    let token = given("DRIFTSUM_TOKEN").or_else(|| known_jobs::recorded(&job, "DRIFTSUM_TOKEN"));
    let token = token.with_context(|| {
        format!(
            "the token of {job} is not known here. Type this where the job was started or on one \
             of its hosts, or set DRIFTSUM_TOKEN"
        )
    })?;
    let launch =
        known_jobs::recorded(&job, SURROUNDINGS).and_then(|it| serde_json::from_str(&it).ok());
    if launch.is_none() {
        say(&format!(
            "the launch of {job} is not known here, so the host gets this shell's variables"
        ));
    }
    Ok((job, token, launch))
}

/// Prints the line for a repair, and records what that and `driftsum status` need.
fn announce(job: &str, handover: &Handover) -> Option<Record> {
    say(&format!(
        "to repair a host, put its place in the hostfile, from 0, for INDEX:\n  \
         DRIFTSUM_JOB={} driftsum run --host-index INDEX {}",
        quote([job.into()]).display(),
        quote(own_arguments()).display()
    ));
    let seeds = Vec::from_iter(handover.hosts.iter().map(|host| host.address.as_str())).join(",");
    let mut variables = vec![("DRIFTSUM_JOB", job.to_owned()), ("DRIFTSUM_SEEDS", seeds)];
    variables.extend(given("DRIFTSUM_PORT").map(|port| ("DRIFTSUM_PORT", port)));
    variables.extend(handover.drawn_token.clone().map(|token| ("DRIFTSUM_TOKEN", token)));
    variables.push(handover.for_repairs());
    let explain = |error| say(&format!("only the job's hosts will know its token: {error}"));
    Record::write(&name::unique(), &variables).map_err(explain).ok()
}

/// The first launcher's code that is not 0. A lost connection counts only if no launcher has said more.
fn verdict(codes: &[u8]) -> u8 {
    let failures = codes.iter().copied().filter(|&code| code != 0);
    failures.min_by_key(|&code| code == NO_CONNECTION).unwrap_or(0)
}

/// What follows `driftsum run` on this process's command line.
fn own_arguments() -> impl Iterator<Item = OsString> {
    env::args_os().skip(2)
}

fn quote(words: impl IntoIterator<Item = OsString>) -> OsString {
    let words = Vec::from_iter(words);
    let line = shlex::bytes::try_join(words.iter().map(|word| word.as_bytes()));
    OsString::from_vec(line.expect("an argument has no NUL"))
}

fn is_sent(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    !NOT_SENT.iter().any(|it| name == *it || it.ends_with('_') && name.starts_with(it))
}
