//! What a launcher leaves for the next launch of the same command on its host.
//!
//! The two have one job name, and the other hosts may still be in the first one's job. The second must stay out of that job,
//! unless it has been started to replace this host's ranks there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{env, fs};

use driftsum_ipc::fingerprint;
use serde::{Deserialize, Serialize};

use super::folder;

/// A shell changes these by itself, or a repair does, and no program computes something else because of them.
const HARMLESS: [&str; 8] =
    ["_", "PWD", "OLDPWD", "SHLVL", "COLUMNS", "LINES", "TMPDIR", "CUDA_VISIBLE_DEVICES"];

/// What the next launcher reads.
#[derive(Serialize, Deserialize)]
pub struct Note {
    pub last: Option<LastLaunch>,
    /// A later launch that has not said how it has ended, since it runs or was killed.
    pub open: Option<OpenLaunch>,
}

/// A launcher notes this before it starts a rank, since it may be killed at any moment.
#[derive(Serialize, Deserialize)]
pub struct OpenLaunch {
    /// Its ranks record there which run they have joined. A launcher that is killed leaves it behind.
    pub folder: PathBuf,
    /// Other launchers count it as part of their job, whether or not its ranks have joined.
    pub is_known: bool,
    pub id: Option<u32>,
    pub origin: Origin,
    /// See [`LastLaunch::shunned`].
    #[serde(default)]
    pub shunned: Vec<u32>,
}

impl Note {
    /// The last launch that has been in a job.
    pub fn resolve(self) -> Option<LastLaunch> {
        let Some(OpenLaunch { folder, is_known, id, origin, shunned }) = self.open else {
            return self.last;
        };
        let run = match (folder::joined_run(&folder), self.last) {
            (Some(run), _) => Some(run),
            (None, last) if !is_known => return last,
            // A repair whose ranks never got in. The job may still be waiting for them.
            (None, Some(LastLaunch::Unfinished { run, .. })) => run,
            (None, _) => None,
        };
        Some(LastLaunch::Unfinished { run, id, origin, shunned })
    }
}

/// How a launch has ended on this host.
#[derive(Clone, Serialize, Deserialize)]
pub enum LastLaunch {
    /// It has done its part of this run.
    Finished {
        run: u64,
        #[serde(default)]
        shunned: Vec<u32>,
    },
    /// It has failed or was stopped, so its job may be waiting for this host. A spare knows no `run`, and a launcher has an
    /// `id` only with `--restart`.
    Unfinished {
        run: Option<u64>,
        id: Option<u32>,
        origin: Origin,
        #[serde(default)]
        shunned: Vec<u32>,
    },
}

impl LastLaunch {
    /// The ids of this host's still earlier launchers, whose jobs it has stayed out of. Those may run on even now, since
    /// spares can take the places of the hosts that they are on.
    pub fn shunned(&self) -> &[u32] {
        let (Self::Finished { shunned, .. } | Self::Unfinished { shunned, .. }) = self;
        shunned
    }
}

/// How a launcher was started, apart from its command.
#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    session: Option<String>,
    /// A hash of each variable, and of the working directory.
    inputs: BTreeMap<String, String>,
}

impl Origin {
    /// `salt` is a secret, since variables may hold passwords.
    pub fn of_this_process(salt: &str) -> Origin {
        let variables = env::vars_os().map(|(name, value)| (name.display().to_string(), value));
        // The agents compare those of our own settings that must agree.
        let variables =
            variables.filter(|(it, _)| !HARMLESS.contains(&&**it) && !it.starts_with("DRIFTSUM_"));
        let directory = env::current_dir().unwrap_or_default().into_os_string();
        let inputs = variables.chain([("the working directory".to_owned(), directory)]);
        let inputs = inputs.map(|(name, value)| (name, fingerprint(&format!("{salt}{value:?}"))));
        Origin { session: session(), inputs: inputs.collect() }
    }

    /// The inputs that the user is known to have changed since `earlier`.
    ///
    /// That is known only within one session, such as a shell with its scripts. Each login and each start of a service has
    /// variables of its own, and a repaired host must get back in with those.
    pub fn changes_since<'a>(&'a self, earlier: &'a Origin) -> Vec<&'a str> {
        if self.session.is_none() || self.session != earlier.session {
            return Vec::new();
        }
        let names = BTreeSet::from_iter(self.inputs.keys().chain(earlier.inputs.keys()));
        let has_changed = |name: &&String| self.inputs.get(*name) != earlier.inputs.get(*name);
        names.into_iter().filter(has_changed).map(String::as_str).collect()
    }
}

/// Names this process's session. Its number alone comes again after a reboot, and in each new container.
fn session() -> Option<String> {
    // Fields are numbered as in proc(5). The second is the program's name, which may hold spaces.
    let field = |process: &str, number: usize| {
        let text = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        Some(text.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.to_owned())
    };
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let (number, container_began) = (field("self", 6)?, field("1", 22));
    Some(format!("{number} {container_began:?} {boot}"))
}
